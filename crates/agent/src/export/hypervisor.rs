//! One hypervisor's connection to a disk's vhost-user socket.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use tidewater_device::{BlockDevice, Request};
use tidewater_ownership::{
    Attachment, AttachmentNumber, DiskRecord, Epoch, Guest, Process, Refusal, Reliance, Requester,
    RunId, Way, WriteSession,
};
use tidewater_transport::check_open;
use tidewater_vhost::{Arrival, ExpectedMemory, GuestState, WriteSessionId};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::connections::Ordered;
use super::owner_proxy::{Follower, OwnerProxy};
use super::runs::{Presence, Runs, Turned};
use crate::context::{CachedRecord, GuestActivity, GuestEntry};
use crate::host::{GuestConnection, Host};
use crate::threads;

/// A hypervisor that has connected and sends nothing for this long is reported. It is a judgement, which allows
/// for QEMU to allocate a large guest's memory between the two.
const FIRST_MESSAGE_TIMEOUT: Duration = Duration::from_secs(15);
/// How often the agent looks whether a hypervisor that waits for its run has hung up. It is a judgement.
const HANG_UP_INTERVAL: Duration = Duration::from_millis(250);
/// A read that the owner answers only for the holder.
const HOLDERS_READ: Request = Request::Read {
    offset: 4096,
    length: 512,
};
/// Every request under this name is refused.
const FENCED: Requester = Requester::Attached(AttachmentNumber::NONE);

/// The disk behind a socket, on whichever host its owner is.
pub(super) struct AttachedDisk {
    pub host: Arc<Host>,
    pub runs: Arc<Runs>,
}

impl AttachedDisk {
    fn cached_record(&self) -> CachedRecord {
        self.runs.cached_record(&self.host)
    }

    pub(super) fn record(&self) -> Arc<DiskRecord> {
        self.cached_record().record
    }

    fn proxy(&self, requester: Requester) -> OwnerProxy {
        OwnerProxy::new(&self.host, self.cached_record(), requester)
    }

    /// Counts a hypervisor in the reports for as long as the result is kept.
    pub(super) fn count_hypervisor(&self) -> GuestConnection {
        let DiskRecord { id, name, .. } = &*self.record();
        self.host.count_guest(*id, name)
    }
}

/// Serves one hypervisor on another thread, unless it is turned away.
pub(super) async fn serve(
    socket: tokio::net::UnixStream,
    disk: &Arc<AttachedDisk>,
    process: Option<Process>,
) -> io::Result<()> {
    let socket = socket.into_std()?;
    let hung_up = async {
        while check_open(socket.as_fd()).is_ok() {
            sleep(HANG_UP_INTERVAL).await;
        }
    };
    let entered = tokio::select! {
        biased;
        () = hung_up => return Ok(()),
        entered = disk.runs.enter(&disk.host, Way::Socket, process) => entered,
    };
    let presence = match entered {
        Ok(presence) => Some(presence),
        // A guest that has been fenced would hang without a connection, and must get errors.
        Err(Turned::Refused(Refusal::NotAttached(_) | Refusal::Fenced(_))) => None,
        Err(_) => return Ok(()),
    };
    let (disk, record) = (Arc::clone(disk), disk.record());
    let counted = disk.count_hypervisor();
    let group = disk.host.group_of_guest(&record);
    let span = tracing::info_span!("vhost", disk = %record.name);
    let serving = async move || {
        let _counted = counted;
        let hypervisor = Hypervisor {
            guest: disk.host.context.guests.add(record.id, &record.name),
            disk,
            process,
            presence: presence.into(),
            socket: Arc::new(socket.try_clone()?.into()),
            stated_size_bytes: watch::Sender::new(0),
        };
        let socket = await_first_message(socket, &hypervisor.guest).await?;
        let hypervisor = Arc::new(hypervisor);
        tidewater_vhost::serve(socket, &hypervisor).await?;
        // The hypervisor has hung up, as it does when the disk is unplugged.
        if let Some(presence) = &*hypervisor.presence.lock() {
            presence.set_leaving(true);
        }
        Ok(())
    };
    span.in_scope(|| threads::VHOST.run(group, serving)).await?
}

/// Waits until the hypervisor speaks or hangs up, and shows `guest` as mute while that takes long.
/// QEMU 7.2 never speaks on a connection that it has made again while its guest was stopped, and that guest hangs.
async fn await_first_message(socket: UnixStream, guest: &GuestEntry) -> io::Result<UnixStream> {
    let socket = tokio::net::UnixStream::from_std(socket)?;
    if (timeout(FIRST_MESSAGE_TIMEOUT, socket.readable()).await).is_err() {
        tracing::warn!("a hypervisor has connected, and does not set its disk up");
        *guest.lock() = GuestActivity::Mute;
        socket.readable().await?;
        *guest.lock() = GuestActivity::Served;
    }
    socket.into_std()
}

/// The disk as one hypervisor's connection uses it.
struct Hypervisor {
    disk: Arc<AttachedDisk>,
    process: Option<Process>,
    /// There is none while the hypervisor has no attachment.
    presence: Mutex<Option<Presence>>,
    socket: Arc<OwnedFd>,
    guest: GuestEntry,
    /// The size that the owner has stated. It exceeds the record's if this host has missed a resize.
    stated_size_bytes: watch::Sender<u64>,
}

impl Hypervisor {
    fn requester(&self) -> Requester {
        (self.presence.lock().as_ref()).map_or(FENCED, Presence::requester)
    }

    fn run(&self) -> RunId {
        (self.presence.lock().as_ref()).map_or(RunId::UNKNOWN, Presence::run)
    }

    fn oldest_memory(&self) -> Option<RunId> {
        self.presence.lock().as_ref()?.oldest_memory()
    }

    /// Notes something about the guest, if its hypervisor has an attachment.
    fn note(&self, change: impl FnOnce(&mut Guest)) {
        if let Some(presence) = &*self.presence.lock() {
            presence.note(change);
        }
    }

    fn reliance(&self) -> Option<Reliance> {
        self.presence.lock().as_ref()?.guest()?.reliance()
    }

    /// The attachment that this hypervisor has, unless it has ended.
    fn attachment(&self) -> Option<Attachment> {
        let number = self.requester().attachment()?;
        self.disk.record().attachments.get(number).cloned()
    }

    /// Asks for the host's present attachment, for a hypervisor that has none. A fenced one is refused.
    async fn enter_again(&self, way: Way) {
        let (disk, process) = (Arc::clone(&self.disk), self.process);
        let entering = async move { disk.runs.enter(&disk.host, way, process).await };
        let entering = self.disk.host.context.runtime.spawn(entering);
        if let Ok(Ok(presence)) = AbortOnDropHandle::new(entering).await {
            *self.presence.lock() = Some(presence);
        }
    }
}

/// The id's first word is the epoch of the guest's write session. Its second holds the attachment's number in the
/// upper 32 bits. Below is the disk's part of the session, less the number of that attachment's earlier runs.
fn encode(WriteSession { since, disk }: WriteSession, run: RunId) -> WriteSessionId {
    let lower = disk.wrapping_sub(run.count.saturating_sub(1).into()) & u64::from(u32::MAX);
    [since.0, u64::from(run.attachment.0) << 32 | lower]
}

/// Reverses [`encode`]. With another run's `count`, the session is no session of this disk.
fn decode([since, second]: WriteSessionId, count: u32) -> (WriteSession, RunId) {
    let disk = second.wrapping_add(count.saturating_sub(1).into()) & u64::from(u32::MAX);
    let (since, attachment) = (Epoch(since), AttachmentNumber((second >> 32) as u32));
    (WriteSession { since, disk }, RunId { attachment, count })
}

impl tidewater_vhost::Disk for Hypervisor {
    type Device = Ordered<Follower>;

    fn name(&self) -> String {
        self.disk.record().name.to_string()
    }

    fn serial(&self) -> String {
        self.disk.record().serial()
    }

    fn size_bytes(&self) -> u64 {
        (self.disk.record().size_bytes).max(*self.stated_size_bytes.borrow())
    }

    fn arriving_size_bytes(&self) -> Option<u64> {
        (self.disk.record().told_size_bytes).filter(|_| self.expects_arrival())
    }

    fn note_told_size(&self, size_bytes: u64) {
        if let Some(presence) = &*self.presence.lock() {
            presence.note_told_size(size_bytes);
        }
    }

    async fn grown_beyond(&self, size_bytes: u64) -> u64 {
        let mut orders = self.disk.host.has_orders.subscribe();
        let mut stated = self.stated_size_bytes.subscribe();
        while self.size_bytes() <= size_bytes {
            let changed = tokio::select! {
                changed = orders.changed() => changed,
                changed = stated.changed() => changed,
            };
            changed.expect("both senders outlive this call");
        }
        // The record grows first. A guest that was told now could write where the owner has no image.
        let grown_bytes = self.size_bytes();
        OwnerProxy::ask_owner(&self.disk.host, self.disk.cached_record(), None).await;
        grown_bytes
    }

    fn grow(&self, device: &Self::Device, size_bytes: u64) {
        device.inner().grow(size_bytes);
    }

    async fn note_new_device(&self) {
        if self.attachment().is_none() {
            self.enter_again(Way::NewDevice).await;
        }
        // A migration's destination makes a device too, but its guest has a past.
        if !self.expects_arrival() {
            self.note(Guest::start_afresh);
        }
    }

    /// The hypervisor keeps the id until the guest reboots. So a fenced guest stays fenced when its
    /// hypervisor reconnects, even if the disk has been attached to this host again.
    async fn current_write_session(&self, has_arrived: bool) -> WriteSessionId {
        match self.attachment() {
            None if !has_arrived => self.enter_again(Way::Socket).await,
            Some(attachment) if has_arrived && !attachment.is_holder() => {
                let reader = self.disk.proxy(self.requester()).relying_on_nothing();
                Follower::new(reader).read_apart(HOLDERS_READ).await;
            }
            _ => {}
        }
        let stated = OwnerProxy::ask_owner(&self.disk.host, self.disk.cached_record(), None).await;
        (self.stated_size_bytes).send_modify(|known| *known = stated.size_bytes.max(*known));
        if let Some(presence) = &*self.presence.lock() {
            presence.note_new_guest();
            presence.note_write();
        }
        // A guest that was asleep when it migrated has no ring that could carry a mark.
        if !has_arrived && self.expects_arrival() {
            let handed_over = self.disk.record().reliance;
            self.note(|guest| guest.inherit(handed_over));
        }
        encode(stated.write_session, self.run())
    }

    fn has_reliance(&self) -> bool {
        self.reliance().is_some()
    }

    fn may_begin(&self, [since, _]: WriteSessionId) -> bool {
        self.reliance().is_none_or(|it| it.allows(Epoch(since)))
    }

    /// A start that may have lost flushed writes ends the attachment too.
    fn has_lost_nothing(&self, device: &Self::Device) -> bool {
        device.inner().is_flushed() && self.attachment().is_some_and(|it| it.is_holder())
    }

    async fn note_stop(&self, position: u64) {
        self.note(|guest| guest.stop(position));
        self.disk.host.guest_list.await_kept().await;
    }

    async fn outdate_stop(&self) {
        let guests = &self.disk.host.guest_list;
        guests.await_stops_outdated(self.disk.record().id).await;
    }

    fn note_passing(&self, position: u64) {
        self.note(|guest| guest.pass(position));
    }

    fn note_boot(&self) {
        if let Some(presence) = &*self.presence.lock() {
            presence.note_boot();
        }
    }

    fn expects_arrival(&self) -> bool {
        (self.presence.lock().as_ref()).is_some_and(Presence::expects_memory)
    }

    fn expected_memory(&self, id: WriteSessionId, arrival: Arrival) -> ExpectedMemory {
        let (session, own) = decode(id, self.run().count);
        let booted = self.oldest_memory().unwrap_or(own);
        let migrated = (booted.attachment.0..own.attachment.0).map(|before| RunId {
            attachment: AttachmentNumber(before + 1),
            count: 1,
        });
        // Memory that does not suit the last stop of an ended run must be from a later one.
        let outdated = (self.disk.record().last_stop)
            .filter(|(_, stop)| !stop.allows(arrival.position, arrival.has_stopped));
        let runs =
            (migrated.chain([booted])).filter(|run| outdated.is_none_or(|(ended, _)| *run > ended));
        ExpectedMemory {
            ids: Vec::from_iter(runs.map(|run| encode(session, run))),
            is_trusted: booted == RunId::UNKNOWN && outdated.is_none(),
        }
    }

    fn open(&self, id: WriteSessionId) -> Self::Device {
        let (write_session, run) = decode(id, self.run().count);
        let number = run.attachment;
        let requester = (self.presence.lock().as_ref()).and_then(|it| it.requester_for(number));
        let requester = requester.unwrap_or(FENCED);
        let proxy = self.disk.proxy(requester).relying_on(write_session);
        proxy.grow(*self.stated_size_bytes.borrow());
        let connections = &self.disk.host.connections;
        let DiskRecord { id, name, .. } = &*self.disk.record();
        let waits = self.disk.host.context.guest_waits.of(*id, name);
        let device =
            (connections.add(*id, requester, Follower::new(proxy))).counted_in(Some(waits));
        device.set_socket(Arc::clone(&self.socket));
        // The guest's requests were queued before this connection got its number.
        if check_open(self.socket.as_fd()).is_err() {
            device.hang_up();
        }
        device.start();
        device
    }

    fn run_on_another_thread(&self, work: BoxFuture<'static, ()>) {
        let group = self.disk.host.group_of_guest(&self.disk.record());
        drop(threads::VHOST_HELPER.run(group, || work));
    }

    fn poll_drive(&self) -> bool {
        let has_line = tidewater_mirror::poll_lines();
        tidewater_volume::storage::poll_ring();
        has_line
    }

    fn guest_changed(&self, state: GuestState) {
        self.note(|guest| match state {
            GuestState::Running(Some([since, _])) => guest.begin(Epoch(since)),
            GuestState::Running(None) | GuestState::Stopped => guest.halt(),
            GuestState::Failing => guest.fail(),
        });
        if state != GuestState::Stopped
            && self.presence.lock().is_none()
            && let Some(process) = self.process
        {
            let record = self.disk.record();
            (self.disk.host.guest_list).change(|guests| guests.note_refusal(&record, process));
        }
        *self.guest.lock() = match state {
            GuestState::Stopped | GuestState::Running(_) => GuestActivity::Served,
            GuestState::Failing => GuestActivity::Failing,
        };
    }
}
