//! A vhost-user-blk socket for each disk that is attached to this host.
//!
//! An NBD socket lies beside it, because a running QEMU can switch a disk to NBD but not to
//! vhost-user. That is how `vm adopt` takes a disk over.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::DirBuilderExt;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use std::{fs, io};

use parking_lot::Mutex;
use tidewater_device::{BlockDevice, Request};
use tidewater_ownership::{
    Attachment, AttachmentNumber, DiskId, DiskName, DiskRecord, Epoch, NewcomerStage, Requester,
    WriteSession,
};
use tidewater_transport::check_open;
use tidewater_vhost::{GuestId, GuestState, Provenance, WriteSessionId};
use tidewater_volume::unblock;
use tokio::net::UnixListener;
use tokio::sync::watch;
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};
use tokio_util::sync::DropGuard;

use super::connections::Ordered;
use super::nbd::Exports;
use super::one_disk::OneDisk;
use super::owner_proxy::{Follower, OwnerProxy};
use super::socket_guests::{self, SocketGuests};
use super::unix::listen_unix;
use crate::context::{CachedRecord, GuestActivity, GuestEntry, RETURN_TIMEOUT, RecordCache};
use crate::host::Host;
use crate::threads;

const EXTENSION: &str = "sock";
const NBD_EXTENSION: &str = "nbd";
/// The pause after a socket could not be made, or a connection accepted. It is a judgement.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// A hypervisor that has connected and sends nothing for this long is reported. It is a judgement, which allows
/// for QEMU to allocate a large guest's memory between the two.
const FIRST_MESSAGE_TIMEOUT: Duration = Duration::from_secs(15);
/// The read that stands for an arriving guest's cache. A read of the first 4 KiB would pass for a hypervisor's.
const ARRIVAL_READ: Request = Request::Read {
    offset: 4096,
    length: 512,
};

/// One disk's listening sockets. Dropping it closes the listeners. The files stay, which tells the
/// agent's next run that a guest may return.
struct Socket {
    disk: DiskName,
    listening: [AbortHandle; 3],
}

impl Drop for Socket {
    fn drop(&mut self) {
        self.listening.iter().for_each(AbortHandle::abort);
    }
}

/// What has become of the hypervisor that had a socket before the present one.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Predecessor {
    None,
    /// It has closed its connection, so the present one is another.
    Left,
    /// Its connection has broken, so the present one may be the same.
    CutOff,
}

/// The length of the longest name of a disk that can have a socket on this host.
pub(crate) fn longest_socket_name(host: &Host) -> usize {
    /// What a Unix socket's address holds, besides its final zero.
    const LONGEST_PATH: usize = 107;
    let directory = host.context.config.vhost_dir.clone().unwrap_or_default();
    let nameless = directory.join(format!(".{EXTENSION}"));
    LONGEST_PATH.saturating_sub(nameless.as_os_str().len())
}

/// Keeps one socket open for each disk that the orders attach to this host.
pub(crate) async fn keep_sockets(host: Arc<Host>) {
    let config = &host.context.config;
    let mut orders = host.has_orders.subscribe();
    let directory = (config.vhost_dir.clone()).expect("the agent's start has chosen a directory");
    let mut sockets = HashMap::<DiskId, Socket>::new();
    host.await_first_orders().await;
    // These may have had a hypervisor before the agent started, even if their sockets' files have gone.
    let mut inherited = Vec::from_iter(host.attached.lock().keys().copied());
    loop {
        let wanted = host.attached.lock().clone();
        sockets.retain(|id, _| wanted.contains_key(id));
        inherited.retain(|id| wanted.contains_key(id));
        let mut states = BTreeMap::new();
        for (id, record_cache) in wanted {
            let Some(record) = record_cache.record() else {
                continue;
            };
            let path = directory.join(format!("{}.{EXTENSION}", record.name));
            let mut state = Ok(path.clone());
            if let Entry::Vacant(place) = sockets.entry(id) {
                let disk = Arc::new(AttachedDisk {
                    host: Arc::clone(&host),
                    record_cache,
                });
                let socket_path = path.clone();
                let is_inherited = inherited.contains(&id);
                match unblock(move || open(disk, &socket_path, is_inherited)).await {
                    Ok(socket) => {
                        place.insert(socket);
                    }
                    Err(error) => {
                        state = Err(format!("cannot listen on {}: {error}", path.display()))
                    }
                }
            }
            states.insert(record.name.clone(), state);
        }
        (host.context.guests.has_opened_sockets).store(true, Ordering::SeqCst);
        let is_retrying = states.values().any(Result::is_err);
        let before = std::mem::replace(&mut *host.sockets.lock(), states.clone());
        for (disk, state) in &before {
            let is_listening = sockets.values().any(|socket| socket.disk == *disk);
            if let Ok(path) = state
                && !is_listening
                && let Err(error) = fs::remove_file(path)
                    .and(fs::remove_file(path.with_extension(NBD_EXTENSION)))
                    .and(fs::remove_file(
                        path.with_extension(socket_guests::EXTENSION),
                    ))
            {
                tracing::debug!(path = %path.display(), %error, "cannot remove a socket");
            }
        }
        if before != states {
            host.context.report_due.notify_one();
        }
        tokio::select! {
            _ = orders.changed() => {}
            () = sleep(RETRY_INTERVAL), if is_retrying => {}
        }
    }
}

/// Starts listening on `path`, for a disk that `is_inherited` if it was attached before the agent started. It blocks.
fn open(disk: Arc<AttachedDisk>, path: &Path, is_inherited: bool) -> io::Result<Socket> {
    let name = disk.record().name.clone();
    let mut returning = path.exists().then(|| disk.count_hypervisor());
    // A full XFS cannot make even a socket, and a guest must be able to reconnect after a restart.
    let (listener, nbd_listener) = disk.host.context.reserve.spend(0, || {
        fs::DirBuilder::new()
            .recursive(true)
            .mode(0o750)
            .create(path.with_file_name(""))?;
        let nbd_listener = listen_unix(&path.with_extension(NBD_EXTENSION))?;
        io::Result::Ok((listen_unix(path)?, nbd_listener))
    })?;
    let exports = Arc::new(OneDisk {
        disk: name.clone(),
        exports: Exports(Arc::clone(&disk.host)),
    });
    let security = disk.host.context.security.clone();
    let serving_nbd = tokio::spawn(tidewater_nbd::serve(nbd_listener, security, exports));
    let (guests, storing) = SocketGuests::load(path);
    let storing = tokio::spawn(storing);
    let listening = tokio::spawn(async move {
        let mut predecessor = match is_inherited || returning.is_some() {
            true => Predecessor::CutOff,
            false => Predecessor::None,
        };
        // One hypervisor at a time, so that no write of one lands over a write of the next.
        loop {
            let accepted = timeout(RETURN_TIMEOUT, accept(&listener)).await;
            let serving = accepted.map(|socket| {
                serve_hypervisor(socket, Arc::clone(&disk), guests.clone(), predecessor)
            });
            drop(returning.take());
            let Ok(serving) = serving else { continue };
            let ended = serving.await;
            predecessor = match ended {
                Ok(()) => Predecessor::Left,
                Err(_) => Predecessor::CutOff,
            };
            if let Err(error) = ended {
                tracing::warn!(disk = %disk.record().name, %error, "a hypervisor's connection ended");
            }
        }
    });
    Ok(Socket {
        disk: name,
        listening: [
            listening.abort_handle(),
            serving_nbd.abort_handle(),
            storing.abort_handle(),
        ],
    })
}

async fn accept(listener: &UnixListener) -> UnixStream {
    loop {
        match listener
            .accept()
            .await
            .and_then(|(socket, _)| socket.into_std())
        {
            Ok(socket) => return socket,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a hypervisor; will try again");
                sleep(RETRY_INTERVAL).await;
            }
        }
    }
}

/// Serves one hypervisor on another thread. That starts at once, and carries on if the returned future
/// is dropped.
fn serve_hypervisor(
    socket: UnixStream,
    disk: Arc<AttachedDisk>,
    socket_guests: SocketGuests,
    predecessor: Predecessor,
) -> impl Future<Output = io::Result<()>> {
    let name = disk.record().name.clone();
    let _span = tracing::info_span!("vhost", disk = %name).entered();
    let counted = disk.count_hypervisor();
    disk.host.context.guests.note_return(disk.record().id);
    let group = threads::group_of_guest(&disk.host, &disk.record());
    let served = threads::VHOST.run(group, async move || {
        let _counted = counted;
        let hypervisor = Hypervisor {
            guest: disk.host.context.guests.add(disk.record().id, &name, None),
            disk,
            socket: Arc::new(socket.try_clone()?.into()),
            socket_guests,
            stated_size_bytes: watch::Sender::new(0),
            may_be_second_boot: (predecessor == Predecessor::CutOff).into(),
            announcing: None.into(),
        };
        // The guest's first request may come much later, when a migration of its own has begun.
        hypervisor.announce(predecessor == Predecessor::Left);
        let mut serving = pin!(async {
            let guest = &hypervisor.guest;
            let socket = await_first_message(socket, guest, FIRST_MESSAGE_TIMEOUT).await?;
            tidewater_vhost::serve(socket, &hypervisor).await
        });
        tokio::select! {
            served = &mut serving => served,
            () = Box::pin(hypervisor.rule_out_second_boot()) => serving.await,
        }
    });
    async move { served.await? }
}

/// Waits until the hypervisor speaks or hangs up, and shows `guest` as mute while that takes longer than `limit`.
/// QEMU 7.2 never speaks on a connection that it has made again while its guest was stopped, and that guest hangs.
async fn await_first_message(
    socket: UnixStream,
    guest: &GuestEntry,
    limit: Duration,
) -> io::Result<UnixStream> {
    let socket = tokio::net::UnixStream::from_std(socket)?;
    if timeout(limit, socket.readable()).await.is_err() {
        tracing::warn!("a hypervisor has connected, and does not set its disk up");
        *guest.lock() = GuestActivity::Mute;
        socket.readable().await?;
        *guest.lock() = GuestActivity::Unknown;
    }
    socket.into_std()
}

/// The disk behind a socket, on whichever host its owner is.
struct AttachedDisk {
    host: Arc<Host>,
    record_cache: RecordCache,
}

impl AttachedDisk {
    fn cached_record(&self) -> CachedRecord {
        // The host forgets a disk that is detached, and makes a new cache if it is attached again.
        let known = self
            .record_cache
            .cached_record()
            .expect("it was attached by a record");
        let newest = self
            .host
            .disk(known.record.id)
            .and_then(|disk| disk.record_cache.cached_record());
        newest.unwrap_or(known)
    }

    fn record(&self) -> Arc<DiskRecord> {
        self.cached_record().record
    }

    /// The attachment that a guest gets if it is bound now.
    fn attachment(&self) -> Option<Attachment> {
        let record = self.record();
        record.attachments.on(self.host.context.name()).cloned()
    }

    fn proxy(&self, number: AttachmentNumber) -> OwnerProxy {
        OwnerProxy::new(
            &self.host,
            self.cached_record(),
            Requester::Attached(number),
        )
    }

    /// Counts a hypervisor as present for as long as the result is kept.
    fn count_hypervisor(&self) -> impl Send + use<> {
        let DiskRecord { id, name, .. } = &*self.record();
        let present = self.host.context.guests.add_hypervisor(*id);
        (present, self.host.count_guest(*id, name))
    }
}

/// The disk as one hypervisor's connection uses it.
struct Hypervisor {
    disk: Arc<AttachedDisk>,
    socket: Arc<OwnedFd>,
    socket_guests: SocketGuests,
    guest: GuestEntry,
    /// The size that the owner has stated. It exceeds the record's if this host has missed a resize.
    stated_size_bytes: watch::Sender<u64>,
    /// Whether the hypervisor may have reconnected, but may also be a new boot of a VM that has migrated from here.
    may_be_second_boot: AtomicBool,
    announcing: Mutex<Option<DropGuard>>,
}

impl Hypervisor {
    /// Tells the owner of a new boot, if this hypervisor `is_new` or follows another client's goodbye.
    fn announce(&self, is_new: bool) {
        let proxy = (self.disk.attachment()).map(|it| Follower::new(self.disk.proxy(it.number)));
        *self.announcing.lock() = proxy.and_then(|it| it.announce_hypervisor(is_new));
    }

    /// A migration's destination has its hypervisor before the source's leaves this socket. So if no later attachment
    /// has a guest now, the VM has not migrated from here, and a destination that is started later is this guest's own.
    async fn rule_out_second_boot(&self) {
        if self.may_be_second_boot.load(Ordering::SeqCst)
            && let Some(attachment) = self.disk.attachment()
            && self
                .disk
                .proxy(attachment.number)
                .has_no_later_guest()
                .await
        {
            self.may_be_second_boot.store(false, Ordering::SeqCst);
            tracing::info!("a hypervisor has connected, and no VM has migrated from its socket");
        }
    }
}

/// The attachment that a guest was bound to, as `current_write_session` encoded it.
fn attachment_in([_, number_and_disk]: WriteSessionId) -> AttachmentNumber {
    AttachmentNumber((number_and_disk >> 32) as u32)
}

impl tidewater_vhost::Disk for Hypervisor {
    type Device = Ordered<Follower>;

    fn name(&self) -> String {
        self.disk.record().name.to_string()
    }

    fn size_bytes(&self) -> u64 {
        (self.disk.record().size_bytes).max(*self.stated_size_bytes.borrow())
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

    /// The id's first word is the epoch of the guest's write session. Its second holds the disk's
    /// part of that session in the low 32 bits, and the attachment's number above them. The
    /// hypervisor keeps the id until the guest reboots. So a fenced guest stays fenced when its
    /// hypervisor reconnects, even if the disk has been attached to this host again.
    async fn current_write_session(&self, has_arrived: bool) -> WriteSessionId {
        // A hypervisor that reconnects brings a guest that is bound already, or has used its rings.
        if self.may_be_second_boot.swap(false, Ordering::SeqCst) && !has_arrived {
            self.announce(true);
        }
        let stated = OwnerProxy::ask_owner(&self.disk.host, self.disk.cached_record(), None).await;
        (self.stated_size_bytes).send_modify(|known| *known = stated.size_bytes.max(*known));
        let WriteSession { since, disk } = stated.write_session;
        let attachment = self.disk.attachment();
        let number = (attachment.as_ref()).map_or(AttachmentNumber::NONE, |it| it.number);
        if has_arrived && attachment.is_some_and(|it| it.stage == NewcomerStage::Unread) {
            let reader = self.disk.proxy(number).relying_on(stated.write_session);
            Follower::new(reader).read_apart(ARRIVAL_READ).await;
        }
        [since.0, u64::from(number.0) << 32 | disk]
    }

    fn provenance(&self, id: WriteSessionId) -> Provenance {
        let (record, own) = (self.disk.record(), attachment_in(id));
        let lineage = record.lineage.clone().unwrap_or_default();
        let ancestors = lineage.ancestors(own, &record.attachments);
        let is_carried = record.lineage.is_some();
        Provenance {
            disk: id[1] & u64::from(u32::MAX),
            attachment: own.0,
            ancestors: ancestors.into_iter().map(|number| number.0).collect(),
            is_carried,
            needs_attachment: is_carried && !lineage.admits_founder(own, &record.attachments),
        }
    }

    fn open(&self, id: WriteSessionId) -> Self::Device {
        let [since, number_and_disk] = id;
        let disk = number_and_disk & u64::from(u32::MAX);
        let write_session = WriteSession {
            since: Epoch(since),
            disk,
        };
        let requester = Requester::Attached(attachment_in(id));
        let proxy = self.disk.proxy(attachment_in(id)).relying_on(write_session);
        proxy.grow(*self.stated_size_bytes.borrow());
        let device =
            self.disk
                .host
                .connections
                .add(self.disk.record().id, requester, Follower::new(proxy));
        device.set_socket(Arc::clone(&self.socket));
        // The guest's requests were queued before this connection got its number.
        if check_open(self.socket.as_fd()).is_err() {
            device.hang_up();
        }
        device.start();
        device
    }

    fn admit(&self, guest: GuestId, is_new: bool) -> bool {
        self.socket_guests.admit(guest, is_new)
    }

    fn note_write(&self, guest: GuestId) {
        self.socket_guests.note_write(guest);
    }

    fn poll_drive(&self) {
        tidewater_volume::storage::poll_ring();
    }

    fn guest_changed(&self, state: GuestState) {
        if matches!(state, GuestState::Running(Some(_))) {
            self.may_be_second_boot.store(false, Ordering::SeqCst);
        }
        *self.guest.lock() = match state {
            GuestState::Stopped => GuestActivity::Unknown,
            GuestState::Running(id) => GuestActivity::Running(id.map(attachment_in)),
            GuestState::Failing => GuestActivity::Failing,
        };
    }
}
