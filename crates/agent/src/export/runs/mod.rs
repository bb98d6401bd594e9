//! Lets one process at a time use an attachment, and tells the registry when each one's run begins and ends.
//!
//! The disk's record says which process has an attachment, so that process needs no controller to connect again.
//! A run has ended once its process has exited and its connections have closed.
//!
//! A cluster of version 9 records no runs. Until its upgrade is finished, the agent applies the same rule to the
//! processes that it has seen since it started, and then it records those that are still there.

mod old_list;
mod processes;
mod upkeep;

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_ownership::{
    Attachment, AttachmentNumber, Change, DiskRecord, Entry, Position, Process, Refusal, Requester,
    RunId,
};
use tidewater_version::Version;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

pub(crate) use self::old_list::OldList;
pub(super) use self::processes::identify;
use self::processes::{has_exited, is_older_than_agent};
pub(crate) use self::upkeep::keep_runs;
use crate::context::{Backoff, CachedRecord, RecordCache};
use crate::host::Host;

/// A process is refused only after this long if the one before it may be on its way out, or the registry is
/// slow to say whether the refusal still holds. It is a judgement, and no promise depends on it.
const PATIENCE: Duration = Duration::from_secs(1);
/// The longest pause between two looks at a process that has no connection.
const LOOK_INTERVAL_MAX: Duration = Duration::from_millis(100);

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
    attachment: Mutex<AttachmentNumber>,
    /// It is unset while the cluster records no runs.
    run: OnceLock<RunId>,
    oldest_memory: Option<RunId>,
    /// Whether another process had the attachment before, and this one has yet to boot a guest.
    is_follower: AtomicBool,
    connections: AtomicUsize,
}

/// One connection of a process that has been let in. Its run does not end while this is held.
#[derive(Debug)]
pub(super) struct Presence {
    runs: Arc<Runs>,
    user: Arc<User>,
}

/// What keeps a process out for now.
enum Obstacle {
    /// The registry must grant it this run.
    Unbound(RunId),
    Refused(Refusal),
    Outdated,
}

impl User {
    fn attachment(&self) -> AttachmentNumber {
        *self.attachment.lock()
    }

    fn is_connected(&self) -> bool {
        self.connections.load(Ordering::SeqCst) > 0
    }

    fn has_ended(&self) -> bool {
        !self.is_connected() && has_left(self.process)
    }
}

/// Whether a process that has no connection has gone. A remote client has nothing but its connections.
fn has_left(process: Process) -> bool {
    process == Process::Remote || has_exited(process)
}

fn is_connected(users: &[Arc<User>], number: AttachmentNumber, process: Process) -> bool {
    (users.iter()).any(|it| (it.attachment(), it.process) == (number, process) && it.is_connected())
}

/// Whether the cluster records runs.
fn has_runs(host: &Host, record: &DiskRecord) -> bool {
    *host.context.cluster_version.borrow() >= Some(Version::HANDOVERS)
        || (record.attachments.live().iter()).any(|it| it.run().count > 0)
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

    /// Lets in a client of an attachment's NBD `export`, or else of the vhost-user socket. `process` is `None` if
    /// the agent cannot see it. A new run waits for a controller. This must be called on the main runtime.
    pub(super) async fn enter(
        self: &Arc<Self>,
        host: &Host,
        export: Option<AttachmentNumber>,
        process: Option<Process>,
    ) -> Result<Presence, Turned> {
        let entered = self.await_entry(host, export, process).await;
        if let Err(why) = &entered {
            let disk = &self.cached_record(host).record.name;
            tracing::warn!(%disk, ?process, "a client is turned away: {why}");
        }
        entered
    }

    async fn await_entry(
        self: &Arc<Self>,
        host: &Host,
        export: Option<AttachmentNumber>,
        process: Option<Process>,
    ) -> Result<Presence, Turned> {
        let mut version = host.context.cluster_version.subscribe();
        (version.wait_for(Option::is_some).await.map(drop)).expect("the host keeps the sender");
        let (began, mut backoff) = (Instant::now(), Backoff::up_to(LOOK_INTERVAL_MAX));
        let (mut is_fresh, mut is_follower) = (false, false);
        loop {
            let record = self.cached_record(host).record;
            if process.is_none() && has_runs(host, &record) {
                return Err(Turned::Unseen);
            }
            let seen = process.unwrap_or(Process::Remote);
            match self.try_entry(host, &record, export, seen, is_follower) {
                Ok(presence) => {
                    if process.is_none() {
                        tracing::warn!("after `tidewater upgrade finish`, {}", Turned::Unseen);
                    }
                    return Ok(presence);
                }
                Err(Obstacle::Unbound(run)) => {
                    let bind = Change::Bind {
                        host: host.context.name().clone(),
                        run,
                        process: seen,
                    };
                    (is_fresh, is_follower) = (true, run.count > 1);
                    if !self.ask(host, bind).await? {
                        backoff.pause().await;
                    }
                }
                Err(Obstacle::Refused(refusal @ Refusal::Running(_, other))) => {
                    let is_connected = (self.users.lock().iter())
                        .any(|it| it.process == other && it.is_connected());
                    // The requests of a process that has exited are about to end.
                    let waits = match other {
                        Process::Local { .. } if is_connected => has_exited(other),
                        _ => began.elapsed() < PATIENCE,
                    };
                    if !waits {
                        return Err(refusal.into());
                    }
                    sleep(LOOK_INTERVAL_MAX / 10).await;
                }
                Err(Obstacle::Outdated) => return Err(Turned::Outdated),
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
        host: &Host,
        record: &DiskRecord,
        export: Option<AttachmentNumber>,
        process: Process,
        mut is_follower: bool,
    ) -> Result<Presence, Obstacle> {
        let (here, list) = (host.context.name(), &record.attachments);
        let mut users = self.users.lock();
        // A process keeps to the attachment that it has, even if the host has a newer one.
        let own = users.iter().filter(|it| it.process == process);
        let own = own
            .map(|it| it.attachment())
            .rfind(|it| list.get(*it).is_some());
        let (is_nbd, export) = (export.is_some(), export.or(own));
        let newest = export.or(list.on(here).map(|it| it.number));
        let newest = newest.ok_or_else(|| Obstacle::Refused(Refusal::NotAttached(here.clone())))?;
        let has_ended = |other| !is_connected(&users, newest, other) && has_left(other);
        let entry = has_runs(host, record).then(|| list.entry(here, export, process, has_ended));
        let (run, is_bound) = match entry {
            None => (None, true),
            Some(Entry::Bound(run)) => (Some(run), true),
            Some(Entry::Bind(run)) => (Some(run), false),
            Some(Entry::Refused(refusal)) => return Err(Obstacle::Refused(refusal)),
        };
        let number = run.map_or(newest, |run| run.attachment);
        // The record may be behind, or may have been restored.
        for other in (users.iter()).filter(|it| it.attachment() == number && it.process != process)
        {
            if !other.has_ended() {
                return Err(Obstacle::Refused(Refusal::Running(
                    here.clone(),
                    other.process,
                )));
            }
            is_follower |= run.is_none();
        }
        let follows = run.map_or(is_follower, |run| !is_bound && run.count > 1);
        if follows && host.old_list.may_list(record.id, number, process) {
            return Err(Obstacle::Outdated);
        }
        if let Some(run) = run.filter(|_| !is_bound) {
            return Err(Obstacle::Unbound(run));
        }
        let is_same =
            |it: &User| it.process == process && it.run.get().is_none_or(|own| Some(*own) == run);
        users.retain(|it| it.attachment() != number || it.is_connected() || is_same(it));
        let known = users
            .iter()
            .find(|it| it.attachment() == number && is_same(it));
        let known = known.cloned();
        let user = known.unwrap_or_else(|| {
            // Version 9 does not record that a holder began as a successor, and its agent has checked that one.
            let is_checked = run.is_none() && is_older_than_agent(process);
            let oldest_memory = list.get(number).and_then(Attachment::oldest_memory);
            let user = Arc::new(User {
                process,
                attachment: number.into(),
                run: OnceLock::new(),
                oldest_memory: oldest_memory.or(is_checked.then_some(RunId::UNKNOWN)),
                is_follower: is_follower.into(),
                connections: 0.into(),
            });
            users.push(Arc::clone(&user));
            user
        });
        if let Some(run) = run {
            user.run.get_or_init(|| run);
        } else if is_nbd {
            host.old_list.add(record.id, number);
        }
        user.connections.fetch_add(1, Ordering::SeqCst);
        host.old_list.note_client(record.id);
        self.changed.notify_one();
        let runs = Arc::clone(self);
        Ok(Presence { runs, user })
    }
}

impl Presence {
    fn attachment(&self) -> AttachmentNumber {
        self.user.attachment()
    }

    /// This process's run. Its count is 0 while the cluster records none.
    pub(super) fn run(&self) -> RunId {
        (self.user.run.get().copied()).unwrap_or(RunId {
            attachment: self.attachment(),
            count: 0,
        })
    }

    /// The name under which the connection's requests go to the owner.
    pub(super) fn requester(&self) -> Requester {
        let unrecorded = Requester::Attached(self.attachment());
        (self.user.run.get().copied()).map_or(unrecorded, Requester::Run)
    }

    /// The oldest run from which the guest may bring memory, if it may bring any.
    pub(super) fn oldest_memory(&self) -> Option<RunId> {
        self.user.oldest_memory
    }

    /// Notes that a guest in this process has begun to use the disk, and relies on nothing from before.
    pub(super) fn note_new_guest(&self) {
        self.user.is_follower.store(false, Ordering::SeqCst);
    }

    /// The requester for a guest on vhost-user that began under the attachment `number`. There is none if that
    /// is not this run's, or another process has had it since.
    pub(super) fn requester_for(&self, number: AttachmentNumber) -> Option<Requester> {
        // In version 9 a host may have a newer attachment, which the process was taken to want.
        if self.user.run.get().is_none() {
            *self.user.attachment.lock() = number;
        }
        let is_current = !self.user.is_follower.load(Ordering::SeqCst);
        (is_current && number == self.attachment()).then(|| self.requester())
    }
}

impl Drop for Presence {
    fn drop(&mut self) {
        self.user.connections.fetch_sub(1, Ordering::SeqCst);
        self.runs.changed.notify_one();
    }
}
