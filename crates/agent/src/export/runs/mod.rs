//! Lets one process at a time use an attachment, and tells the registry when each one's run begins and ends.
//!
//! The disk's record says which process has an attachment, so that process needs no controller to connect again.
//! A run has ended once its process has exited and its connections have closed.
//! [`tidewater_ownership::Guests`] decides who is let in.

mod guest_list;
mod guest_store;
mod old_list;
mod processes;
mod upkeep;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_device::Request;
use tidewater_ownership::{
    Attachment, AttachmentNumber, Change, DiskId, DiskRecord, Entry, Goodbye, Guest, Position,
    Process, Refusal, Requester, RunId, Way,
};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

pub(crate) use self::guest_list::{GuestList, keep_guests_stored};
pub(crate) use self::old_list::OldList;
use self::processes::has_exited;
pub(super) use self::processes::identify;
pub(crate) use self::upkeep::keep_runs;
use crate::context::{Backoff, CachedRecord, RecordCache};
use crate::host::Host;

/// A process is refused only after this long if the one before it may be on its way out, or the registry is
/// slow to say whether the refusal still holds. It is a judgement, and no promise depends on it.
const PATIENCE: Duration = Duration::from_secs(1);
/// The longest pause between two looks at a process that has no connection.
const LOOK_INTERVAL_MAX: Duration = Duration::from_millis(100);
/// A tool that only asks what a disk holds reads no further than this. It has the headers of qcow2, LUKS and GPT.
const HEADER_BYTES: u64 = 1 << 20;

/// Why a client gets no run.
#[derive(Debug, thiserror::Error)]
pub(super) enum Turned {
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error(
        "the agent cannot see the process that has connected, so it could not tell that one from a second \
         boot. Run the agent in the PID namespace of its hypervisors, with their entries in /proc readable"
    )]
    Unseen,
    #[error(
        "this process may have been idle since before the upgrade, and another has had the disk meanwhile. \
         Start it again"
    )]
    Outdated,
    #[error(
        "an earlier guest has not been seen to leave, and may only be idle. If it has gone, run `tidewater disk \
         attach --new` for this host"
    )]
    Awaited,
    #[error("the disk has been deleted")]
    Deleted,
}

/// The processes that use one disk through this host's attachments.
#[derive(Debug, Default)]
pub(crate) struct Runs {
    record_cache: RecordCache,
    users: Mutex<Vec<Arc<User>>>,
    /// Wakes the upkeep when a connection has come or gone.
    changed: Notify,
}

/// One process on one attachment.
#[derive(Debug)]
struct User {
    process: Process,
    run: RunId,
    oldest_memory: Option<RunId>,
    /// Whether another process had the attachment before, and this one has yet to boot a guest.
    is_follower: AtomicBool,
    connections: AtomicUsize,
    /// The size that its guest on vhost-user is known to have, or zero.
    told_size_bytes: AtomicU64,
    /// Whether the latest connection to end, of those that did more than look, has said goodbye.
    has_said_goodbye: AtomicBool,
}

/// One connection of a process that has been let in. Its run does not end while this is held.
#[derive(Debug)]
pub(super) struct Presence {
    host: Arc<Host>,
    runs: Arc<Runs>,
    user: Arc<User>,
    is_leaving: AtomicBool,
    /// Whether it has done more than look at the disk's header.
    is_guest: AtomicBool,
    has_written: AtomicBool,
}

/// What keeps a process out for now.
enum Obstacle {
    /// The registry must grant it this run.
    Unbound(RunId),
    Refused(Refusal),
}

impl User {
    fn is_connected(&self) -> bool {
        self.connections.load(Ordering::SeqCst) > 0
    }

    /// Whether it is connected, or is a local process that lives.
    fn is_in_sight(&self) -> bool {
        self.is_connected() || (self.process != Process::Remote && !has_exited(self.process))
    }
}

fn attached_record(host: &Host, disk: DiskId) -> Option<Arc<DiskRecord>> {
    host.attached.lock().get(&disk)?.record()
}

fn is_connected(users: &[Arc<User>], process: Process) -> bool {
    (users.iter()).any(|it| it.process == process && it.is_connected())
}

impl Runs {
    /// Returns the runs of the disk that `known` describes.
    pub(super) fn of(host: &Host, known: CachedRecord) -> Arc<Self> {
        let runs = Arc::clone(host.runs.lock().entry(known.record.id).or_default());
        runs.record_cache.learn(known);
        runs
    }

    /// Returns the newest record that this host has received.
    pub(super) fn cached_record(&self, host: &Host) -> CachedRecord {
        let known = || (self.record_cache.cached_record()).expect("it is known from the start");
        // The host forgets a disk that is detached, and makes a new cache if it is attached again.
        let disk = host.disk(known().record.id);
        if let Some(newest) = disk.and_then(|disk| disk.record_cache.cached_record()) {
            self.record_cache.learn(newest);
        }
        known()
    }

    fn learn(&self, host: &Host, newer: CachedRecord) {
        if let Some(disk) = host.disk(newer.record.id) {
            disk.record_cache.learn(newer.clone());
        }
        self.record_cache.learn(newer);
    }

    /// Asks the registry for `change` until it answers. Returns whether it was made.
    async fn ask(&self, host: &Host, change: Change) -> Result<bool, Turned> {
        let disk = self.cached_record(host).record.id;
        let asked = (host.context).compare_and_swap(disk, change, Position::default(), true);
        let outcome = asked.await.ok_or(Turned::Deleted)?;
        self.learn(host, outcome.cached_record);
        Ok(outcome.won)
    }

    /// Lets in a client that has come to an attachment in this `way`. `process` is `None` if
    /// the agent cannot see it. A new run waits for a controller. This must be called on the main runtime.
    pub(super) async fn enter(
        self: &Arc<Self>,
        host: &Arc<Host>,
        way: Way,
        process: Option<Process>,
    ) -> Result<Presence, Turned> {
        let entered = self.await_entry(host, way, process).await;
        // A hypervisor connects before it says that it is making a new device.
        let may_be_plugging =
            way == Way::Socket && matches!(entered, Err(Turned::Refused(Refusal::Fenced(_))));
        if let (Err(why), false) = (&entered, may_be_plugging) {
            let disk = &self.cached_record(host).record.name;
            tracing::warn!(%disk, ?process, "a client is turned away: {why}");
        }
        entered
    }

    async fn await_entry(
        self: &Arc<Self>,
        host: &Arc<Host>,
        way: Way,
        process: Option<Process>,
    ) -> Result<Presence, Turned> {
        let process = process.ok_or(Turned::Unseen)?;
        let (began, mut backoff) = (Instant::now(), Backoff::up_to(LOOK_INTERVAL_MAX));
        let (mut is_fresh, mut is_follower, mut has_ended_last) = (false, false, false);
        loop {
            let record = self.cached_record(host).record;
            match self.try_entry(host, &record, way, process, is_follower) {
                Ok(presence) => {
                    host.guest_list.await_kept().await;
                    return Ok(presence);
                }
                // The next run would take the place of the last one's end, which says where its guest has stopped.
                Err(Obstacle::Unbound(_))
                    if !has_ended_last
                        && let Some(end @ Change::EndRunAt { .. }) =
                            self.due_end(host, &record) =>
                {
                    has_ended_last = true;
                    self.ask(host, end).await?;
                }
                Err(Obstacle::Unbound(run)) => {
                    host.old_list.check(record.id, run, process)?;
                    if process == Process::Remote {
                        (host.guest_list).change(|guests| guests.expect_remote(&record, run));
                    }
                    let bind = Change::Bind {
                        host: host.context.name().clone(),
                        run,
                        process,
                    };
                    (is_fresh, is_follower) = (true, run.count > 1);
                    if !self.ask(host, bind).await? {
                        backoff.pause().await;
                    }
                }
                Err(Obstacle::Refused(refusal @ Refusal::Running(_, other))) => {
                    let is_connected = is_connected(&self.users.lock(), other);
                    // The requests of a process that has exited are about to end.
                    let waits = match other {
                        Process::Local { .. } if is_connected => has_exited(other),
                        _ => began.elapsed() < PATIENCE,
                    };
                    if !waits && other == Process::Remote && !is_connected {
                        return Err(Turned::Awaited);
                    } else if !waits {
                        return Err(refusal.into());
                    }
                    sleep(LOOK_INTERVAL_MAX / 10).await;
                }
                Err(Obstacle::Refused(refusal)) if is_fresh => return Err(refusal.into()),
                Err(Obstacle::Refused(_)) => {
                    is_fresh = true;
                    let located = timeout(PATIENCE, host.context.locate(record.id, &record.name));
                    if let Ok(Ok(newer)) = located.await {
                        self.learn(host, newer);
                    }
                }
            }
        }
    }

    /// Lets `process` in if `record` allows that.
    fn try_entry(
        self: &Arc<Self>,
        host: &Arc<Host>,
        record: &DiskRecord,
        way: Way,
        process: Process,
        is_follower: bool,
    ) -> Result<Presence, Obstacle> {
        let (here, list) = (host.context.name(), &record.attachments);
        let mut users = self.users.lock();
        let has_gone = |other| !is_connected(&users, other) && has_exited(other);
        let entry = (host.guest_list.borrow()).entry(record, here, way, process, has_gone);
        let run = match entry {
            Entry::Bound(run) | Entry::Bind(run) => run,
            Entry::Refused(refusal) => return Err(Obstacle::Refused(refusal)),
        };
        // The record may be behind, or may have been restored.
        let is_rival = |it: &&Arc<User>| {
            it.run.attachment == run.attachment && it.process != process && it.is_in_sight()
        };
        if let Some(other) = users.iter().find(is_rival) {
            let refusal = Refusal::Running(here.clone(), other.process);
            return Err(Obstacle::Refused(refusal));
        } else if entry == Entry::Bind(run) {
            return Err(Obstacle::Unbound(run));
        }
        let is_same = |it: &User| (it.process, it.run) == (process, run);
        users.retain(|it| it.run.attachment != run.attachment || it.is_connected() || is_same(it));
        let known = users.iter().find(|it| is_same(it)).cloned();
        let user = known.unwrap_or_else(|| {
            let user = Arc::new(User {
                process,
                run,
                oldest_memory: list.get(run.attachment).and_then(Attachment::oldest_memory),
                is_follower: is_follower.into(),
                connections: 0.into(),
                told_size_bytes: 0.into(),
                has_said_goodbye: false.into(),
            });
            users.push(Arc::clone(&user));
            user
        });
        user.connections.fetch_add(1, Ordering::SeqCst);
        host.guest_list.change(|guests| {
            if is_follower {
                guests.note_grant(record, run, process);
            }
            guests.connect(record, run, process);
        });
        self.changed.notify_one();
        Ok(Presence {
            host: Arc::clone(host),
            runs: Arc::clone(self),
            user,
            is_leaving: false.into(),
            is_guest: false.into(),
            has_written: false.into(),
        })
    }
}

impl Presence {
    /// This process's run.
    pub(super) fn run(&self) -> RunId {
        self.user.run
    }

    /// Whether the client is on TCP.
    pub(super) fn is_remote(&self) -> bool {
        self.user.process == Process::Remote
    }

    /// The name under which the connection's requests go to the owner.
    pub(super) fn requester(&self) -> Requester {
        Requester::Run(self.user.run)
    }

    /// Says whether the end of this connection would mean that its client has given the disk up.
    pub(super) fn set_leaving(&self, is_leaving: bool) {
        self.is_leaving.store(is_leaving, Ordering::SeqCst);
    }

    /// The oldest run from which the guest may bring memory, if it may bring any.
    pub(super) fn oldest_memory(&self) -> Option<RunId> {
        self.user.oldest_memory
    }

    /// Whether memory may still arrive. A run takes it only once, and only before any guest has booted.
    pub(super) fn expects_memory(&self) -> bool {
        self.user.oldest_memory.is_some() && !self.guest().is_some_and(|it| it.has_begun())
    }

    /// What this host remembers of the process.
    pub(super) fn guest(&self) -> Option<Guest> {
        let (record, user) = (self.runs.cached_record(&self.host).record, &self.user);
        (self
            .host
            .guest_list
            .borrow()
            .get(&record, user.run, user.process))
        .cloned()
    }

    /// Changes what this host remembers of the process.
    pub(super) fn note(&self, change: impl FnOnce(&mut Guest)) {
        let (record, user) = (self.runs.cached_record(&self.host).record, &self.user);
        self.host.guest_list.change(|guests| {
            guests.get_mut(&record, user.run, user.process).map(change);
        });
        self.runs.changed.notify_one();
    }

    /// Call this before a request over NBD runs.
    pub(super) fn note_request(&self, request: &Request) {
        match *request {
            Request::Read { offset, length } if offset + u64::from(length) <= HEADER_BYTES => {}
            Request::Extents { .. } => {}
            _ => self.is_guest.store(true, Ordering::Relaxed),
        }
        if request.is_write() {
            self.note_write();
        }
    }

    /// Call this before the connection writes.
    pub(super) fn note_write(&self) {
        if !self.has_written.load(Ordering::Relaxed) {
            let (record, user) = (self.runs.cached_record(&self.host).record, &self.user);
            (self.host.guest_list).change(|it| it.note_write(&record, user.run, user.process));
            self.has_written.store(true, Ordering::Relaxed);
        }
    }

    /// Notes that the guest in this process has been told this size.
    pub(super) fn note_told_size(&self, size_bytes: u64) {
        self.user
            .told_size_bytes
            .store(size_bytes, Ordering::SeqCst);
        self.runs.changed.notify_one();
    }

    /// Notes that firmware has taken this disk, so that the guest is booting on all its disks.
    pub(super) fn note_boot(&self) {
        self.note(Guest::halt);
        self.host.guest_list.change(|it| it.boot(self.user.process));
    }

    /// Notes that a guest in this process has begun to use the disk, and relies on nothing from before.
    pub(super) fn note_new_guest(&self) {
        self.user.is_follower.store(false, Ordering::SeqCst);
    }

    /// The requester for a guest on vhost-user that began under the attachment `number`. There is none if that
    /// is not this run's, or another process has had it since.
    pub(super) fn requester_for(&self, number: AttachmentNumber) -> Option<Requester> {
        let is_current = !self.user.is_follower.load(Ordering::SeqCst);
        (is_current && number == self.user.run.attachment).then(|| self.requester())
    }
}

impl Drop for Presence {
    fn drop(&mut self) {
        let (host, user) = (&self.host, &self.user);
        // A host that is detached gets no record that shows it. It only ceases to have the disk.
        let disk = self.runs.cached_record(host).record.id;
        let left = attached_record(host, disk).filter(|_| *self.is_leaving.get_mut());
        // No connection may begin between the count and its note.
        let _users = self.runs.users.lock();
        let is_last = user.connections.fetch_sub(1, Ordering::SeqCst) == 1;
        if *self.is_guest.get_mut() {
            (user.has_said_goodbye).store(left.is_some(), Ordering::SeqCst);
        }
        let goodbye = match (is_last, user.has_said_goodbye.load(Ordering::SeqCst)) {
            (false, _) => Goodbye::NotLast,
            (true, true) => Goodbye::Last,
            (true, false) => Goodbye::OfLook,
        };
        if let Some(record) = left {
            (host.guest_list).change(|it| it.close(&record, user.run, user.process, goodbye));
        }
        self.runs.changed.notify_one();
    }
}
