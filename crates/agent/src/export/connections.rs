//! Numbers the connections to this agent, and orders their writes as [`ConnectionOrder`] says.
//!
//! NBD connections, vhost-user connections and the sessions that other hosts forward all take part.

use std::collections::HashMap;
use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, OwnedFd};
use std::pin::pin;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use futures_util::future::join_all;
use parking_lot::Mutex;
use tidewater_device::{BlockDevice, ChangeExtent, Error, Reply, Request};
use tidewater_ownership::{
    Attachment, AttachmentNumber, ConnectionNumber, ConnectionOrder, DiskId, HostName,
    NewcomerStage, Requester,
};
use tidewater_transport::LivenessProbe;
use tidewater_volume::Volume;
use tokio::sync::Notify;
use tokio::time::timeout;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::copy::{LocalCopy, may_have_hypervisor};
use crate::peer::handshake::Standing;

/// A client whose host acknowledges nothing for this long is disconnected, if its write keeps a
/// newer connection waiting. It is a judgement, and no promise depends on it.
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);

/// The groups of connections through which guests' requests reach this agent.
#[derive(Debug, Default)]
pub(crate) struct Connections {
    groups: Mutex<HashMap<(DiskId, Requester), Weak<Group>>>,
    /// The last number that was given to a connection or to a session. It is shared by all groups,
    /// so that a group which is forgotten and made again goes on with higher numbers.
    last_number: Arc<AtomicU64>,
    vacated: Arc<Vacated>,
}

/// For each disk, the attachment whose next guest is a new boot, because the last one has said goodbye.
type Vacated = Mutex<HashMap<DiskId, Requester>>;

/// The connections that share a disk and an attachment, or that use its plain exports.
#[derive(Debug)]
pub(super) struct Group {
    key: (DiskId, Requester),
    /// Whether the guest is known to be a new boot, and the owner has yet to hear of that.
    pub is_new_boot: AtomicBool,
    /// Whether that guest uses vhost-user.
    pub is_vhost_user: AtomicBool,
    /// Held while the owner is being told of the new boot, so that it is told only once.
    pub announcing: tokio::sync::Mutex<()>,
    vacated: Arc<Vacated>,
    order: Mutex<ConnectionOrder>,
    write_ended: Notify,
    /// The number of the newest connection from each relay's host, and of the newest that is no relay.
    newest_by_host: Mutex<HashMap<Option<HostName>, ConnectionNumber>>,
    /// One for each relay that was opened to send a write again, until that has ended. A new connection waits for
    /// them, or a series of such could have the write refused for ever. No promise about data depends on this.
    retries: Mutex<Vec<CancellationToken>>,
    /// The number that the group's new sessions to an owner get. Writes may be sent on no other.
    session_number: AtomicU64,
    last_number: Arc<AtomicU64>,
}

/// One connection's device, whose writes come after those of its dead predecessors.
#[derive(Debug)]
pub(crate) struct Ordered<D> {
    device: D,
    client: Arc<Client>,
    /// Whether every write has ended that began before the connection got its number.
    is_clear: AtomicBool,
    /// The volume of an owner to which another host forwards requests through this connection.
    volume: Option<Arc<Volume>>,
    /// Keeps new connections waiting until a write has ended here. See [`Group::retries`].
    retrying: Mutex<Option<DropGuard>>,
    hung_up: CancellationToken,
}

/// The other end of one connection: its place in the order, and when it was last known to be alive.
#[derive(Debug)]
pub(super) struct Client {
    group: Arc<Group>,
    /// The connection's number and that of the one before it, from its first read or write on.
    numbers: OnceLock<(ConnectionNumber, ConnectionNumber)>,
    /// The client was alive after this number had been given out. The lock is held during a probe.
    alive_after: tokio::sync::Mutex<ConnectionNumber>,
    socket: OnceLock<Arc<OwnedFd>>,
    probe: LivenessProbe,
    /// The host of a client that is an agent, and answers for its guest's life only once, as it opens the connection.
    relay: OnceLock<HostName>,
    has_said_goodbye: AtomicBool,
}

fn next(last_number: &AtomicU64) -> u64 {
    last_number.fetch_add(1, Ordering::SeqCst) + 1
}

impl Connections {
    pub(super) fn group(&self, disk: DiskId, requester: Requester) -> Arc<Group> {
        let key = (disk, requester);
        let mut groups = self.groups.lock();
        groups.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
            let group = Arc::new(Group {
                key,
                is_new_boot: (self.vacated.lock().get(&disk) == Some(&requester)).into(),
                is_vhost_user: false.into(),
                announcing: tokio::sync::Mutex::default(),
                vacated: Arc::clone(&self.vacated),
                order: Mutex::default(),
                write_ended: Notify::new(),
                newest_by_host: Mutex::default(),
                retries: Mutex::default(),
                session_number: next(&self.last_number).into(),
                last_number: Arc::clone(&self.last_number),
            });
            groups.retain(|_, other| other.strong_count() > 0);
            groups.insert(key, Arc::downgrade(&group));
            group
        })
    }

    /// Whether any connection to `disk` came through this attachment.
    pub(crate) fn is_used(&self, disk: DiskId, attachment: AttachmentNumber) -> bool {
        let key = (disk, Requester::Attached(attachment));
        (self.groups.lock().get(&key)).is_some_and(|group| group.strong_count() > 0)
    }

    /// The newcomers after `boot` that have a guest, as the owner `copy` sees them. The VM may have migrated to those.
    ///
    /// A guest on vhost-user has no connection to the owner until it runs. So for such a boot the newcomers' hosts
    /// are asked too, and one that is silent is taken to have a hypervisor.
    pub(crate) async fn later_guests(
        &self,
        copy: &LocalCopy,
        boot: AttachmentNumber,
        is_vhost_user: bool,
    ) -> Vec<Attachment> {
        let attachments = copy.volume.gate().enforced_attachments();
        let boot = attachments.get(boot);
        let Some(boot) = boot.filter(|it| it.stage != NewcomerStage::SecondBoot) else {
            return Vec::new();
        };
        let with_guest = async |newcomer: &Attachment| {
            // The socket on the boot's own host is taken by that boot.
            let must_ask = is_vhost_user
                && newcomer.stage == NewcomerStage::Unread
                && newcomer.host != boot.host;
            let is_connected = self.is_used(copy.volume.identity().disk, newcomer.number)
                || (must_ask && may_have_hypervisor(copy, newcomer).await);
            is_connected.then(|| newcomer.clone())
        };
        let later = (attachments.newcomers().iter()).filter(|it| it.number > boot.number);
        let asked = Vec::from_iter(later.map(with_guest));
        join_all(asked).await.into_iter().flatten().collect()
    }

    /// Prepares the owner `copy` for a new boot through the attachment `boot`. A VM that has migrated from there
    /// has a cache which that boot's first write outdates, even if it has read nothing. So each later newcomer
    /// that has a guest counts as having read. Returns false if the copy is not the owner.
    pub(crate) async fn note_boot(
        &self,
        copy: &LocalCopy,
        boot: AttachmentNumber,
        is_vhost_user: bool,
    ) -> bool {
        let later = self.later_guests(copy, boot, is_vhost_user).await;
        let gate = copy.volume.gate();
        let marks = (later.iter()).map(|it| gate.count_as_read(Requester::Attached(it.number)));
        let marks = Vec::from_iter(marks);
        !join_all(marks).await.contains(&false)
    }

    /// Adds a connection that uses `device` on behalf of `requester`. The caller must see a sign
    /// of life before any write, which an NBD client gives by waiting for its handshake's answer.
    pub(crate) fn add<D>(&self, disk: DiskId, requester: Requester, device: D) -> Ordered<D> {
        let number = ConnectionNumber(next(&self.last_number));
        let client = Client {
            group: self.group(disk, requester),
            numbers: OnceLock::new(),
            alive_after: number.into(),
            socket: OnceLock::new(),
            probe: LivenessProbe::default(),
            relay: OnceLock::new(),
            has_said_goodbye: false.into(),
        };
        Ordered {
            device,
            client: Arc::new(client),
            is_clear: AtomicBool::new(false),
            volume: None,
            retrying: None.into(),
            hung_up: CancellationToken::new(),
        }
    }
}

impl Group {
    /// Notes that a hypervisor has connected over vhost-user. Returns whether the owner must hear of a new boot.
    pub(super) fn note_hypervisor(&self, is_new: bool) -> bool {
        self.is_vhost_user.store(true, Ordering::SeqCst);
        self.is_new_boot.fetch_or(is_new, Ordering::SeqCst) || is_new
    }

    /// Notes that the owner has heard of the new boot. A hypervisor's guest may use another group later.
    pub(super) fn note_announced(&self) {
        self.is_new_boot.store(false, Ordering::SeqCst);
        if self.is_vhost_user.swap(false, Ordering::SeqCst) {
            self.vacated.lock().remove(&self.key.0);
        }
    }

    /// Returns a number that is later than all that has happened so far.
    pub(super) fn now(&self) -> ConnectionNumber {
        ConnectionNumber(next(&self.last_number))
    }

    /// The number of the newest connection that `host` has not relayed. That host orders its own guests.
    fn newest_apart_from(&self, host: &HostName) -> ConnectionNumber {
        let newest = self.newest_by_host.lock();
        let others = (newest.iter()).filter(|(other, _)| other.as_ref() != Some(host));
        others.map(|(_, number)| *number).max().unwrap_or_default()
    }

    async fn await_retries(&self) {
        let open = || (self.retries.lock().iter().find(|it| !it.is_cancelled())).cloned();
        let ended = async {
            while let Some(retry) = open() {
                retry.cancelled().await;
            }
        };
        if open().is_some() && timeout(PROBE_TIMEOUT, ended).await.is_err() {
            self.retries.lock().drain(..).for_each(|it| it.cancel());
        }
    }

    pub(super) fn session_number(&self) -> u64 {
        self.session_number.load(Ordering::SeqCst)
    }

    /// Revokes the unanswered writes of the sessions with this number. The group's next write needs
    /// a session with a higher number, which the owner serves only once those writes have ended.
    pub(super) fn revoke_sessions(&self, number: u64) {
        if self.session_number() == number {
            self.session_number
                .fetch_max(next(&self.last_number), Ordering::SeqCst);
        }
    }
}

impl<D> Ordered<D> {
    pub(super) fn inner(&self) -> &D {
        &self.device
    }

    /// Names the client's socket. This must be done before the first write.
    pub(crate) fn set_socket(&self, socket: Arc<OwnedFd>) {
        self.client.socket.get_or_init(|| socket);
    }

    /// Has a write prove that its sender is alive, if it would mark a newcomer on `volume` as a second boot.
    /// The late write of an agent that has died says nothing about whether its guest still runs.
    pub(crate) fn forwarded_to(mut self, volume: Arc<Volume>) -> Self {
        self.volume = Some(volume);
        self
    }

    /// Refuses a write that needs a sign of life, instead of probing. A probe would reach only the agent that
    /// forwards the write, which then opens another connection, probes its guest, and sends the write again.
    ///
    /// A connection that continues an earlier one joins the newest. If it counted as newer, two live guests
    /// would go on ending each other's connections.
    pub(crate) fn relayed(self, through: HostName, standing: Standing) -> Self {
        let group = &self.client.group;
        self.client.relay.get_or_init(|| through);
        if standing.is_known {
            let newest = (group.order.lock()).begin_use(ConnectionNumber::default());
            self.client.numbers.get_or_init(|| (newest, newest));
        }
        if standing.has_write {
            let retry = CancellationToken::new();
            *self.retrying.lock() = Some(retry.clone().drop_guard());
            let mut retries = group.retries.lock();
            retries.retain(|it| !it.is_cancelled());
            retries.push(retry);
        }
        self
    }

    pub(super) fn client(&self) -> Arc<Client> {
        Arc::clone(&self.client)
    }

    /// Waits until every write has ended that began before this connection got its number.
    async fn await_clear(&self) {
        let (number, _) = self.client.numbers();
        let group = &self.client.group;
        loop {
            let write_ended = group.write_ended.notified();
            if group.order.lock().is_clear(number) {
                return self.is_clear.store(true, Ordering::Relaxed);
            }
            write_ended.await;
        }
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        let (disk, requester) = self.group.key;
        let mut vacated = self.group.vacated.lock();
        if *self.has_said_goodbye.get_mut() && requester != Requester::Plain {
            vacated.insert(disk, requester);
        } else if vacated.get(&disk) == Some(&requester)
            && !self.group.is_new_boot.load(Ordering::SeqCst)
        {
            vacated.remove(&disk);
        }
    }
}

impl Client {
    pub(super) fn is_alive_after(&self, since: ConnectionNumber) -> bool {
        (self.alive_after.try_lock()).is_ok_and(|after| *after >= since)
    }

    /// Waits until the client has shown that it was alive after `since` had been given out. Fails if it has gone,
    /// or can show that only once it has had a reply, since the caller holds that reply up.
    pub(super) async fn outlive(&self, since: ConnectionNumber) -> io::Result<()> {
        let began_after = {
            let mut order = self.group.order.lock();
            let newest = order.begin_use(ConnectionNumber::default());
            Some(newest).filter(|it| order.is_clear(*it))
        };
        let mut proved = pin!(self.await_sign_of_life(since, began_after.unwrap_or_default()));
        loop {
            match timeout(PROBE_TIMEOUT, &mut proved).await {
                Ok(outcome) => return outcome,
                Err(_) if self.probe.is_stuck() => return Err(io::ErrorKind::TimedOut.into()),
                Err(_) => {}
            }
        }
    }

    /// Returns the connection's number, and that of the connection which was the newest until it got one.
    fn numbers(&self) -> (ConnectionNumber, ConnectionNumber) {
        *self.numbers.get_or_init(|| {
            let mut order = self.group.order.lock();
            let number = ConnectionNumber(next(&self.group.last_number));
            let host = self.relay.get().cloned();
            self.group.newest_by_host.lock().insert(host, number);
            (number, order.begin_use(number))
        })
    }

    /// Waits until the client has shown that it was alive after `since` had been given out. The write that
    /// needs this began after `newest_writer`.
    async fn await_sign_of_life(
        &self,
        since: ConnectionNumber,
        newest_writer: ConnectionNumber,
    ) -> io::Result<()> {
        let mut alive_after = self.alive_after.lock().await;
        if *alive_after >= since {
            return Ok(());
        }
        let newest = ConnectionNumber(self.group.last_number.load(Ordering::SeqCst));
        let socket = self.socket.get().expect("it is set before any write");
        let mut confirmed = Box::pin(self.probe.confirm(socket.as_fd()));
        loop {
            match timeout(PROBE_TIMEOUT, &mut confirmed).await {
                Ok(proved) => return proved.map(|()| *alive_after = newest),
                Err(_) if self.probe.was_put_off() => {}
                Err(_) if !self.group.order.lock().is_awaited(newest_writer) => {}
                Err(elapsed) => return Err(elapsed.into()),
            }
        }
    }
}

impl<D: BlockDevice> BlockDevice for Ordered<D> {
    fn size_bytes(&self) -> u64 {
        self.device.size_bytes()
    }

    fn is_read_only(&self) -> bool {
        self.device.is_read_only()
    }

    async fn execute(&self, request: Request) -> Result<Reply, Error> {
        if self.client.numbers.get().is_none()
            && (request.is_write() || matches!(request, Request::Read { .. }))
        {
            self.retrying.lock().take();
            let retry = self.client.group.await_retries();
            Box::pin(self.hung_up.run_until_cancelled(retry)).await;
        }
        if !request.is_write() {
            if matches!(request, Request::Read { .. }) && !self.is_clear.load(Ordering::Relaxed) {
                let clear = Box::pin(self.hung_up.run_until_cancelled(self.await_clear()));
                (clear.await).ok_or_else(|| Error::MustDisconnect("the guest has gone".into()))?;
            }
            return self.device.execute(request).await;
        }
        let (number, previous) = self.client.numbers();
        let is_relay = self.client.relay.get().is_some();
        let would_mark =
            !is_relay && (self.volume.as_ref()).is_some_and(|it| it.gate().has_reading_newcomer());
        let (newest_writer, is_clear) = {
            let mut order = self.client.group.order.lock();
            (order.begin_write(number), order.is_clear(number))
        };
        let since = if let Some(host) = self.client.relay.get() {
            self.client.group.newest_apart_from(host)
        } else if would_mark {
            ConnectionNumber(next(&self.client.group.last_number))
        } else if newest_writer == number {
            previous
        } else {
            newest_writer
        };
        let is_alive = self.client.is_alive_after(since);
        // Waiting is rare, so its future is kept out of that of every request.
        let turn = if is_alive && is_clear && !self.hung_up.is_cancelled() {
            Some(Ok(()))
        } else if is_relay && !is_alive {
            Some(Err(Error::NotOwner))
        } else {
            let turn = async {
                let proved = self.client.await_sign_of_life(since, newest_writer).await;
                proved.map_err(|error| Error::MustDisconnect(error.to_string()))?;
                self.await_clear().await;
                Ok(())
            };
            Box::pin(self.hung_up.run_until_cancelled(turn)).await
        };
        let reply = match turn {
            Some(Ok(())) => self.device.execute(request).await,
            Some(Err(error)) => Err(error),
            None => Err(Error::MustDisconnect("the guest has gone".into())),
        };
        if is_relay {
            self.retrying.lock().take();
        }
        if self.client.group.order.lock().end_write(newest_writer) {
            self.client.group.write_ended.notify_waiters();
        }
        reply
    }

    fn changes(&self, bytes: Range<u64>) -> Result<Vec<ChangeExtent>, Error> {
        self.device.changes(bytes)
    }

    fn start(&self) {
        self.device.start();
    }

    fn hang_up(&self) {
        self.hung_up.cancel();
        self.device.hang_up();
    }

    fn note_goodbye(&self) {
        self.client.has_said_goodbye.store(true, Ordering::Relaxed);
    }

    fn probe_client(&self, send: impl FnOnce()) {
        self.client.probe.send_if_wanted(send);
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::net::UnixStream;

    use bytes::Bytes;

    use super::*;

    #[derive(Debug)]
    struct Sink;

    impl BlockDevice for Sink {
        fn size_bytes(&self) -> u64 {
            512
        }

        fn is_read_only(&self) -> bool {
            false
        }

        async fn execute(&self, _: Request) -> Result<Reply, Error> {
            Ok(Reply::Done)
        }
    }

    /// Returns a connection, and its client's end of the socket.
    fn connect(connections: &Connections) -> (Ordered<Sink>, UnixStream) {
        let (ours, theirs) = UnixStream::pair().unwrap();
        let connection = connections.add(DiskId::nil(), Requester::Plain, Sink);
        connection.set_socket(Arc::new(ours.into()));
        (connection, theirs)
    }

    #[tokio::test]
    async fn a_client_that_keeps_sending_is_not_taken_for_dead() {
        use std::io::{Read, Write};
        use std::net::{TcpListener, TcpStream};

        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut theirs = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (mut ours, _) = listener.accept().unwrap();
        let connections = Connections::default();
        let guest = connections.add(DiskId::nil(), Requester::Plain, Sink);
        guest.set_socket(Arc::new(ours.try_clone().unwrap().into()));
        let write = || Request::Write {
            offset: 0,
            data: Bytes::from_static(&[1; 512]),
            fua: false,
        };
        guest.execute(write()).await.unwrap();
        let connect = || connect(&connections);
        let ((second, _alive), (third, _also_alive)) = (connect(), connect());
        second.execute(write()).await.unwrap();

        // Nothing is ever sent to the guest, as if NBD had no bytes left, and its requests put keepalives off.
        let requests = async {
            let began = std::time::Instant::now();
            while began.elapsed() < PROBE_TIMEOUT + Duration::from_secs(1) {
                theirs.write_all(&[0]).unwrap();
                ours.read_exact(&mut [0]).unwrap();
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        };
        let (probed, waiting, ()) =
            tokio::join!(biased; guest.execute(write()), third.execute(write()), requests);
        assert_eq!((probed, waiting), (Ok(Reply::Done), Ok(Reply::Done)));
    }

    #[test]
    fn only_a_guest_that_follows_a_goodbye_is_a_new_boot() {
        let connections = Connections::default();
        let connect =
            || connections.add(DiskId::nil(), Requester::Attached(AttachmentNumber(1)), ());
        let is_new = |it: &Ordered<()>| it.client.group.is_new_boot.load(Ordering::SeqCst);
        let say_goodbye =
            |it: Ordered<()>| it.client.has_said_goodbye.store(true, Ordering::SeqCst);
        let guest = connect();
        say_goodbye(connect());
        drop(guest);
        let reconnected = connect();
        assert!(!is_new(&reconnected));
        say_goodbye(reconnected);
        assert!(is_new(&connect()));
        assert!(is_new(&connect()), "it stays so until the owner has heard");
    }

    #[tokio::test]
    async fn two_live_relays_do_not_go_on_refusing_each_other() {
        let write = || Request::Write {
            offset: 0,
            data: Bytes::from_static(&[1; 512]),
            fua: false,
        };
        let connections = Connections::default();
        let relay = |host: &str, is_known, has_write| {
            let standing = Standing {
                is_known,
                has_write,
            };
            (connect(&connections).0).relayed(host.parse().unwrap(), standing)
        };
        let first = relay("ash", false, false);
        first.execute(write()).await.unwrap();
        let sibling = relay("ash", false, false);
        for connection in [&sibling, &first] {
            connection.execute(write()).await.unwrap();
        }
        let second = relay("birch", false, false);
        second.execute(write()).await.unwrap();
        assert_eq!(first.execute(write()).await, Err(Error::NotOwner));
        let first = relay("ash", true, false);
        for connection in [&first, &second, &first] {
            connection.execute(write()).await.unwrap();
        }

        // A new connection lets a write that was refused go first.
        let (first, third) = (relay("ash", true, true), connect(&connections).0);
        let (new, retried) = tokio::join!(third.execute(write()), first.execute(write()));
        assert_eq!((new, retried), (Ok(Reply::Done), Ok(Reply::Done)));
    }

    #[tokio::test]
    async fn a_dead_clients_write_does_not_follow_any_first_request_of_another_connection() {
        let write = || Request::Write {
            offset: 0,
            data: Bytes::from_static(&[1; 512]),
            fua: false,
        };
        let read = Request::Read {
            offset: 0,
            length: 512,
        };
        for first_request in [write(), read] {
            for has_written in [false, true] {
                let connections = Connections::default();
                let (spare, _alive) = connect(&connections);
                let (doomed, client) = connect(&connections);
                if has_written {
                    doomed.execute(write()).await.unwrap();
                }
                client.shutdown(std::net::Shutdown::Both).unwrap();
                spare.execute(first_request.clone()).await.unwrap();
                assert!(doomed.execute(write()).await.is_err());
                spare.execute(write()).await.unwrap();
            }
        }
    }
}
