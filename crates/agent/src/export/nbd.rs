//! Resolves the name of an NBD export to a device, and decides who may open it.

use std::io;
use std::ops::Range;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tidewater_device::{BlockDevice, ChangeExtent, Error, Reply, Request};
use tidewater_nbd::{Peer, Refusal};
use tidewater_ownership::{
    AttachmentNumber, BackupId, DiskId, DiskName, DiskRecord, Process, Requester, Role, Way,
    WriteSession,
};
use tidewater_volume::READERS_BYTES_MAX;
use tokio::time::timeout;

use super::backup::BackupDevice;
use super::callers::Caller;
use super::names::{ExportName, FOLLOW};
use super::own_copy::OwnCopy;
use super::owner_proxy::{Farewell, Follower, OwnerProxy};
use super::remote_clients::Listed;
use super::runs::{Presence, Runs, Turned, identify};
use super::seats::Answer;
use super::second_writers::Queue;
use super::shared_attachment::TcpSeat;
use crate::context::{CachedRecord, GuestActivity, GuestEntry};
use crate::copy::BackupError;
use crate::export::frozen_view::FrozenDevice;
use crate::host::cuts::await_standby_group;
use crate::host::disk::Disk;
use crate::host::fill::UploadDevice;
use crate::host::{GuestConnection, Host};
use crate::peer::access::{admit, check_disk, check_name, no_part, reads_backups};

/// How long a guest waits for an agent that is starting, or a copy that is being made. It is a
/// judgement.
const TIMEOUT: Duration = Duration::from_secs(4);

/// The exports that this host offers to the NBD server.
#[derive(Debug)]
pub(crate) struct Exports(pub Arc<Host>);

/// The device behind one NBD connection.
#[derive(Debug)]
pub(crate) struct Export {
    kind: Kind,
    thread_group: u64,
    guest: GuestEntry,
    counted: GuestConnection,
    presence: Option<Presence>,
    listed: OnceLock<Option<Listed>>,
    /// Only the client of a plain export that can be written has one.
    caller: OnceLock<(Arc<Caller>, Farewell)>,
    /// Only the client of an attachment on TCP has one.
    tcp_seat: OnceLock<TcpSeat>,
    /// Whether the export's name stops working once writes may have been lost.
    names_write_session: bool,
    /// Whether each write must be durable before its reply. A client that reconnects by a name which always works
    /// could never be told of a loss, so it must have nothing to lose.
    writes_through: AtomicBool,
}

impl Export {
    pub(super) fn caller(&self) -> Option<&Arc<Caller>> {
        let plain = self.caller.get().map(|(caller, _)| caller);
        plain.or(self.tcp_seat.get().map(|it| &it.caller))
    }

    /// Whether every owner tells this client's connection from all others.
    pub(super) fn is_named(&self) -> bool {
        (self.caller.get()).is_some_and(|(_, farewell)| farewell.is_understood())
    }

    fn note_caller(&self, host: &Arc<Host>, socket: Arc<OwnedFd>) {
        let reconnects = self.writes_through.load(Ordering::Relaxed) || self.names_write_session;
        let caller = Arc::new(Caller::of_socket(&host.context, socket, reconnects));
        let proxy = match &self.kind {
            Kind::Own(own) => {
                own.take_seat(Arc::clone(&caller), None);
                let known = host
                    .disk(own.disk())
                    .and_then(|it| it.record_cache.cached_record());
                known.map(|it| OwnerProxy::new(host, it, Requester::Plain))
            }
            Kind::Follow(proxy) if proxy.requester() == Requester::Plain => {
                proxy.set_caller(Arc::clone(&caller));
                Some(proxy.sibling())
            }
            Kind::Follow(proxy) if self.presence.as_ref().is_some_and(Presence::is_remote) => {
                let record = proxy.record();
                let group = host.connections.group(record.id, proxy.requester());
                let seat = TcpSeat::new(&host.context, record.name.clone(), group, caller);
                return drop(self.tcp_seat.set(seat));
            }
            Kind::Follow(_)
            | Kind::Frozen(_)
            | Kind::Backup(_)
            | Kind::Snapshot(_)
            | Kind::Upload(_) => None,
        };
        if let Some(proxy) = proxy {
            (self.caller).get_or_init(|| (Arc::clone(&caller), Farewell::new(proxy, caller)));
        }
    }

    /// Asks what keeps the client from writing. Returns `None` if the owner cannot be asked just now.
    pub(super) async fn ask_owner(&self) -> Option<Answer> {
        match (&self.kind, self.caller()) {
            _ if let Some(seat) = self.tcp_seat.get() => Some(seat.ask()),
            (Kind::Own(own), Some(caller)) => own.ask(&caller.connection.client),
            (Kind::Follow(proxy), _) => proxy.ask().await,
            _ => Some(None),
        }
    }

    fn set_leaving(&self, is_leaving: bool) {
        if let Some(presence) = &self.presence {
            presence.set_leaving(is_leaving);
        }
    }
}

#[derive(Debug)]
enum Kind {
    Own(OwnCopy),
    Frozen(FrozenDevice),
    Backup(BackupDevice),
    Upload(UploadDevice),
    Snapshot(super::snapshot::SnapshotDevice),
    Follow(Follower),
}

impl tidewater_nbd::Exports for Exports {
    type Device = Queue;

    fn list(&self, peer: &Peer) -> Vec<String> {
        let is_served = |disk: &Disk, record: &DiskRecord| {
            disk.roles(record)
                .iter()
                .any(|(_, role)| matches!(role, Role::Owner | Role::Standby))
        };
        let records = self.0.records().filter(|(disk, record)| {
            is_served(disk, record) && check_disk(peer.identity(), record).is_ok()
        });
        let mut names: Vec<_> = records.map(|(_, record)| record.name.to_string()).collect();
        names.sort();
        names
            .into_iter()
            .flat_map(|name| [name.clone(), format!("{FOLLOW}{name}")])
            .collect()
    }

    async fn open(&self, export: &str, peer: &Peer) -> Result<Self::Device, Refusal> {
        let ExportName {
            disk: name,
            follows,
            write_session,
            attachment,
            backup,
            upload,
            snapshot,
        } = export.parse()?;
        let client = peer
            .identity()
            .filter(|it| backup.is_none() || !reads_backups(it));
        check_name(client, &name).map_err(Refusal::Forbidden)?;
        let mut presence = None;
        let (kind, thread_group) = if let Some(id) = backup {
            let starting = || {
                Refusal::Unavailable(format!(
                    "{name} is not ready here; is a controller in reach?"
                ))
            };
            (timeout(TIMEOUT, self.await_exporter(&name, id)).await).map_err(|_| starting())?;
            let (device, group) = self.find_backup(&name, id, peer)?;
            (Kind::Backup(device), group)
        } else if let Some(id) = upload {
            let (device, group) = self.find_upload(&name, id, peer)?;
            (Kind::Upload(device), group)
        } else if let Some(id) = snapshot {
            let starting = || {
                Refusal::Unavailable(format!(
                    "{name} is not ready here; is a controller in reach?"
                ))
            };
            let opened = timeout(TIMEOUT, self.open_snapshot(&name, id, peer)).await;
            let (device, group) = opened.map_err(|_| starting())??;
            (Kind::Snapshot(device), group)
        } else if follows {
            let (proxy, entered) = self.follow(&name, write_session, attachment, peer).await?;
            presence = entered;
            let group = self.0.group_of_guest(&proxy.record());
            (Kind::Follow(Follower::new(proxy)), group)
        } else {
            let starting = || {
                Refusal::Unavailable(format!(
                    "{name} is not ready here; is a controller in reach?"
                ))
            };
            timeout(TIMEOUT, self.open_own(&name, peer))
                .await
                .map_err(|_| starting())??
        };
        let requester = match &kind {
            Kind::Follow(proxy) => proxy.requester(),
            Kind::Own(_)
            | Kind::Frozen(_)
            | Kind::Backup(_)
            | Kind::Snapshot(_)
            | Kind::Upload(_) => Requester::Plain,
        };
        let disk = match &kind {
            Kind::Follow(proxy) => proxy.record().id,
            Kind::Own(own) => own.disk(),
            // No guest writes these, so their order does not matter.
            Kind::Frozen(_) | Kind::Backup(_) | Kind::Snapshot(_) | Kind::Upload(_) => {
                DiskId::nil()
            }
        };
        let export = Export {
            kind,
            thread_group,
            guest: self.0.context.guests.add(disk, &name),
            counted: self.0.count_guest(disk, &name),
            presence,
            listed: OnceLock::new(),
            caller: OnceLock::new(),
            tcp_seat: OnceLock::new(),
            names_write_session: write_session.is_some(),
            writes_through: false.into(),
        };
        // A client that only asks about the export says no goodbye.
        export.set_leaving(true);
        let waits = (!disk.is_nil()).then(|| self.0.context.guest_waits.of(disk, &name));
        let ordered = (self.0.connections.add(disk, requester, export)).counted_in(waits);
        if let Kind::Follow(proxy) = &ordered.inner().kind {
            proxy.set_guest(ordered.client());
        }
        Ok(Queue::new(ordered))
    }

    fn dirty_bitmap(&self, export: &str, peer: &Peer) -> Option<String> {
        let ExportName { disk, backup, .. } = export.parse().ok()?;
        let (open, _) = self.find_backup(&disk, backup?, peer).ok()?;
        open.0.changes.as_ref().map(|(since, _)| since.to_string())
    }

    fn expect_reconnects(&self, Queue { device, .. }: &Queue) {
        let export = device.inner();
        (export.writes_through).store(!export.names_write_session, Ordering::Relaxed);
    }

    fn connected(&self, Queue { device, .. }: &Queue, socket: BorrowedFd<'_>) -> io::Result<()> {
        (device.inner().listed).get_or_init(|| Listed::new(&self.0, socket));
        let socket = Arc::new(socket.try_clone_to_owned()?);
        device.inner().note_caller(&self.0, Arc::clone(&socket));
        device.set_socket(socket);
        Ok(())
    }

    fn thread_group(&self, Queue { device, .. }: &Queue) -> u64 {
        device.inner().thread_group
    }

    async fn next_thread_group(&self, Queue { device, .. }: &Queue, group: u64) -> u64 {
        match &device.inner().kind {
            Kind::Follow(follower) => follower.next_thread_group(group).await,
            _ => std::future::pending().await,
        }
    }

    async fn leave_thread(&self, Queue { device, .. }: &Queue) {
        if let Kind::Follow(follower) = &device.inner().kind {
            follower.leave_thread().await;
        }
    }
}

impl Exports {
    pub(super) fn find(&self, name: &DiskName) -> Option<(Arc<Disk>, Arc<DiskRecord>)> {
        // A disk that has been deleted stays known until its copies have gone.
        let named = self.0.records().filter(|(_, record)| record.name == *name);
        named.min_by_key(|(disk, _)| disk.deleted.is_cancelled())
    }

    pub(super) fn admit(&self, peer: &Peer, record: &DiskRecord) -> Result<(), Refusal> {
        admit(&self.0.context, peer.identity(), record).map_err(Refusal::Forbidden)
    }

    /// Waits until an agent that is starting has opened the copy that exports backup `id`, if it has that.
    async fn await_exporter(&self, name: &DiskName, id: BackupId) {
        self.0.await_record(name).await;
        if let Some((disk, record)) = self.find(name)
            && let Some(at) = record.backup(id).and_then(|it| it.exporter())
            && at.host == *self.0.context.name()
        {
            disk.await_copy(at.copy).await;
        }
    }

    /// Opens the upload of the new disk `id`, for an operator. Returns its group of threads too.
    fn find_upload(
        &self,
        name: &DiskName,
        id: DiskId,
        peer: &Peer,
    ) -> Result<(UploadDevice, u64), Refusal> {
        if peer
            .identity()
            .is_some_and(|it| it.role != tidewater_transport::Role::Operator)
        {
            return Err(Refusal::Forbidden(
                "only an operator may upload a disk".into(),
            ));
        }
        let found = self.0.records().find(|(_, record)| record.id == id);
        (found.and_then(|(disk, record)| {
            Some((disk.open_upload(&record)?, self.0.group_of_guest(&record)))
        }))
        .ok_or_else(|| {
            Refusal::NotFound(format!("{name} is not waiting for an upload on this host"))
        })
    }

    /// Returns a backup that one of this host's copies of the disk exports, with its group of threads.
    fn find_backup(
        &self,
        name: &DiskName,
        id: BackupId,
        peer: &Peer,
    ) -> Result<(BackupDevice, u64), Refusal> {
        let found = self.find(name);
        let checked = found
            .iter()
            .filter(|_| !peer.identity().is_some_and(reads_backups));
        checked
            .map(|(_, record)| record)
            .try_for_each(|it| self.admit(peer, it))?;
        let copies = found.map(|(disk, _)| disk.copies.borrow().clone());
        for copy in copies.unwrap_or_default().into_values() {
            match copy.open_backup(id) {
                Ok(open) => {
                    return Ok((BackupDevice(open, Arc::downgrade(&copy)), copy.thread_group));
                }
                Err(BackupError::Gone) => {}
                Err(why) => {
                    let refusal = format!("this backup of {name} has been given up: {why}");
                    return Err(Refusal::NotFound(refusal));
                }
            }
        }
        Err(Refusal::NotFound(format!(
            "this backup of {name} has been ended, or has been given up"
        )))
    }

    /// Opens a proxy to the disk's owner. A client that reconnects by itself names the
    /// `write_session` that its guest relies on, and is refused if writes of that session may have
    /// been lost. A client of an attachment must also get its run.
    async fn follow(
        &self,
        name: &DiskName,
        write_session: Option<WriteSession>,
        attachment: Option<AttachmentNumber>,
        peer: &Peer,
    ) -> Result<(OwnerProxy, Option<Presence>), Refusal> {
        let context = &self.0.context;
        let (cached_record, is_current) = self.locate(name).await?;
        let host = context.name().as_str();
        let record = Arc::clone(&cached_record.record);
        self.admit(peer, &record)?;
        if record.is_being_filled() {
            let refusal = format!("{name} is still being created");
            return Err(Refusal::Unavailable(refusal));
        }
        attachment.map_or(Ok(()), |number| self.check_attachment(&record, number))?;
        let write_session = write_session.unwrap_or(record.write_session());
        if record.has_session_ended(write_session) || write_session.since > record.epoch {
            context.guests.note_refusal(name);
            return Err(Refusal::NotFound(format!(
                "writes to {name} may have been lost since this name was given out. Restart the \
                 guest with the name that `tidewater disk attach {name} --host {host}` prints"
            )));
        }
        let cert_proof = match peer {
            Peer::Authenticated(identity, cert_proof)
                if identity.role == tidewater_transport::Role::Guest =>
            {
                Some(cert_proof.clone())
            }
            // The owner would refuse it, and the guest would only find out by hanging.
            _ if context.security.is_tls() && !record.trusts(host) => {
                return Err(Refusal::Forbidden(no_part(host, name)));
            }
            _ => None,
        };
        let mut presence = None;
        if let Some(number) = attachment {
            let process = match peer {
                Peer::Unix(pid) => identify(*pid),
                Peer::Anonymous | Peer::Authenticated(..) => Some(Process::Remote),
            };
            let runs = Runs::of(&self.0, cached_record.clone());
            let refuse = |why: Turned| Refusal::Forbidden(format!("cannot open {name}: {why}"));
            presence = Some(
                runs.enter(&self.0, Way::Export(number), process)
                    .await
                    .map_err(refuse)?,
            );
        }
        let requester = (presence.as_ref()).map_or(Requester::Plain, Presence::requester);
        let proxy = OwnerProxy::new(&self.0, cached_record.clone(), requester)
            .relying_on(write_session)
            .with_cert_proof(cert_proof.clone());
        // A connection is told its size only once. The disk may have grown since an old record, and one that
        // no owner has confirmed may have an old size or none.
        if !is_current || record.provisional.is_some() || record.is_hearsay() {
            let asked = OwnerProxy::ask_owner(&self.0, cached_record, cert_proof);
            let stated = timeout(TIMEOUT, asked).await.map_err(|_| {
                Refusal::Unavailable(format!(
                    "{host} does not know the size of {name}, because neither its owner nor a controller confirms it. See `tidewater disk show {name}`"
                ))
            })?;
            proxy.grow(stated.size_bytes);
        } else {
            proxy.take_number();
        }
        Ok((proxy, presence))
    }

    /// An attachment's export opens only on the attachment's host, and only until it is fenced.
    fn check_attachment(
        &self,
        record: &DiskRecord,
        number: AttachmentNumber,
    ) -> Result<(), Refusal> {
        let attachments = &record.attachments;
        let name = &record.name;
        let host = self.0.context.name();
        match attachments.get(number) {
            Some(attachment) if attachment.host == *host => Ok(()),
            Some(attachment) => Err(Refusal::Forbidden(format!(
                "this name is for the guest of {name} on {}. For a guest on {host}, use the name \
                 that `tidewater disk attach {name} --host {host}` prints",
                attachment.host
            ))),
            None if attachments.has_issued(number) => {
                self.0.context.guests.note_refusal(name);
                Err(Refusal::NotFound(format!(
                    "this attachment of {name} has been fenced or detached, and never works again. \
                 Restart the guest with the name that `tidewater disk attach` prints"
                )))
            }
            None => Err(Refusal::Unavailable(format!(
                "{host} has not heard of this attachment of {name}; is a controller in reach?"
            ))),
        }
    }

    /// Returns the disk's record, and whether it is current. The cached one is current if this host is
    /// serving the disk. It is also used, but may be old, if no controller can be reached.
    async fn locate(&self, name: &DiskName) -> Result<(CachedRecord, bool), Refusal> {
        if *self.0.has_orders.borrow() {
            self.0.await_record(name).await;
        }
        let known = self.find(name);
        let is_serving = |(disk, record): &(Arc<Disk>, Arc<DiskRecord>)| {
            disk.copy(record.owner.copy)
                .is_some_and(|copy| copy.volume.gate().is_open())
        };
        let cached_record = known
            .as_ref()
            .and_then(|(disk, _)| disk.record_cache.cached_record());
        if let Some(cached_record) = cached_record
            .clone()
            .filter(|_| known.as_ref().is_some_and(is_serving))
        {
            return Ok((cached_record, true));
        }
        match self.0.context.locate_name(name).await {
            Ok(cached_record) => Ok((cached_record, true)),
            Err(error) if error.is_not_found() => Err(Refusal::NotFound(error.to_string())),
            Err(error) => cached_record
                .map(|cached_record| (cached_record, false))
                .ok_or_else(|| Refusal::Unavailable(format!("cannot find {name}: {error}"))),
        }
    }

    /// Opens this host's own copy, and returns it with its group of threads. A standby is opened as a
    /// read-only frozen view.
    async fn open_own(&self, name: &DiskName, peer: &Peer) -> Result<(Kind, u64), Refusal> {
        let host = self.0.context.name();
        let absent = || {
            Refusal::NotFound(format!(
                "{host} has no copy of {name}; {FOLLOW}{name} finds the disk wherever it is"
            ))
        };
        self.0.await_record(name).await;
        let (disk, record) = self.find(name).ok_or_else(absent)?;
        self.admit(peer, &record)?;
        // The record lists a host's live copy first, and its newest retired one last.
        let roles = disk.roles(&record);
        let live = roles
            .first()
            .filter(|(_, role)| !matches!(role, Role::Retired | Role::Discarded));
        let (id, role) = *live
            .or(roles.iter().rfind(|(_, role)| *role == Role::Retired))
            .ok_or_else(absent)?;
        let Some(copy) = disk.await_copy(id).await else {
            let why = disk.why_missing(id);
            return Err(Refusal::Unavailable(format!(
                "{host} has lost its copy of {name}: {why}"
            )));
        };
        let group = copy.thread_group;
        if role != Role::Standby || (copy.may_own() && copy.ownership().await.is_some()) {
            return Ok((Kind::Own(OwnCopy::for_plain_export(copy)), group));
        }

        // The owner may have lost the disk, and have sent writes that it will never acknowledge. A
        // failover discards a replacement for that reason, and until then nobody may read it.
        if record
            .standby
            .as_ref()
            .is_some_and(|standby| standby.location.copy != id)
        {
            return Err(Refusal::Unavailable(format!(
                "the copy of {name} on {host} has yet to replace the disk's standby"
            )));
        }
        let high_water_mark = disk
            .record_cache
            .cached_record()
            .and_then(|cached_record| cached_record.high_water_marks?.get(&id).copied());
        if Some(copy.volume.durable_position()) < high_water_mark {
            return Err(Refusal::Unavailable(format!(
                "the standby of {name} has gone back to an older recovery point, and is catching up"
            )));
        }
        await_standby_group(&self.0, &record).await;
        match copy.open_point(READERS_BYTES_MAX).await {
            Ok(Some(frozen_view)) => {
                self.0.context.readers.admit(record.id, &frozen_view);
                Ok((Kind::Frozen(FrozenDevice(frozen_view)), group))
            }
            Ok(None) if record.needs_common_point() => Err(Refusal::Unavailable(format!(
                "the standby of {name} has no point in common with its VM's other standbys yet"
            ))),
            Ok(None) => Err(Refusal::Unavailable(format!(
                "the standby of {name} has no point yet"
            ))),
            Err(error) => Err(Refusal::Unavailable(format!(
                "cannot read the standby of {name}: {error}"
            ))),
        }
    }
}

/// Calls the same method on whichever kind of export this is.
macro_rules! on_any {
    ($export:expr, $device:ident => $call:expr) => {
        match &$export.kind {
            Kind::Own($device) => $call,
            Kind::Frozen($device) => $call,
            Kind::Backup($device) => $call,
            Kind::Upload($device) => $call,
            Kind::Snapshot($device) => $call,
            Kind::Follow($device) => $call,
        }
    };
}

impl Drop for Export {
    fn drop(&mut self) {
        if let Some((_, farewell)) = self.caller.take() {
            farewell.say(match &self.kind {
                Kind::Follow(proxy) => Some(proxy),
                _ => None,
            });
        }
    }
}

impl BlockDevice for Export {
    fn size_bytes(&self) -> u64 {
        on_any!(self, device => device.size_bytes())
    }

    fn is_read_only(&self) -> bool {
        on_any!(self, device => device.is_read_only())
    }

    async fn zero_in_place(&self, bytes: Range<u64>, fua: bool) -> Result<Reply, Error> {
        let is_thin = match &self.kind {
            Kind::Follow(proxy) => proxy.record().provisioning.is_thin(),
            _ => self.counted.has_thin_disk(),
        };
        tidewater_device::zero_in_place(self, bytes, fua, is_thin).await
    }

    async fn execute(&self, mut request: Request) -> Result<Reply, Error> {
        if let Request::Write { fua, .. } | Request::Zero { fua, .. } = &mut request {
            *fua |= self.writes_through.load(Ordering::Relaxed);
        }
        (self.tcp_seat.get().filter(|_| request.is_write())).map_or(Ok(()), TcpSeat::admit)?;
        if let Some(presence) = &self.presence {
            presence.note_request(&request);
        }
        // The source of a migration flushes as it ends, which may be after it has been fenced.
        let is_flush = request == Request::Flush;
        let reply = on_any!(self, device => device.execute(request).await);
        if !is_flush && matches!(reply, Err(Error::Fenced)) && self.caller.get().is_none() {
            *self.guest.lock() = GuestActivity::Failing;
        }
        reply
    }

    fn changes(&self, bytes: Range<u64>) -> Result<Vec<ChangeExtent>, Error> {
        on_any!(self, device => device.changes(bytes))
    }

    fn note_goodbye(&self) {
        self.set_leaving(true);
        self.caller().inspect(|it| it.note_goodbye());
    }

    fn start(&self) {
        self.set_leaving(false);
        on_any!(self, device => device.start());
    }

    fn hang_up(&self) {
        self.caller().inspect(|it| it.note_hang_up());
        on_any!(self, device => device.hang_up());
    }
}
