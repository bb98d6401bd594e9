//! Numbers the connections to this agent, and orders their writes as [`ConnectionOrder`] says.
//!
//! NBD connections, vhost-user connections and the sessions that other hosts forward all take part.

use std::collections::HashMap;
use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, OwnedFd};
use std::pin::pin;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tidewater_device::{BlockDevice, ChangeExtent, Error, Reply, Request};
use tidewater_ownership::{
    AttachmentNumber, ConnectionNumber, ConnectionOrder, DiskId, HostName, Newcomers, Requester,
};
use tidewater_transport::LivenessProbe;
use tidewater_waits::Waits;
use tokio::sync::Notify;
use tokio::time::timeout;
use tokio_util::sync::{CancellationToken, DropGuard};

use super::shared_attachment::TcpWriters;
use crate::peer::handshake::Standing;
use crate::request_stats::Stopwatch;

/// A client whose host acknowledges nothing for this long is disconnected, if its write keeps a
/// newer connection waiting. It is a judgement, and no promise depends on it.
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);

/// The groups of connections through which guests' requests reach this agent.
#[derive(Debug, Default)]
pub(crate) struct Connections {
    groups: Mutex<HashMap<GroupKey, Weak<Group>>>,
    /// The last number that was given to a connection or to a session. It is shared by all groups,
    /// so that a group which is forgotten and made again goes on with higher numbers.
    last_number: Arc<AtomicU64>,
}

type GroupKey = (DiskId, Option<AttachmentNumber>);

/// The connections that share a disk and an attachment, or that use its plain exports.
#[derive(Debug)]
pub(crate) struct Group {
    order: Mutex<ConnectionOrder>,
    write_ended: Notify,
    /// The number of the newest connection from each relay's host, and of the newest that is no relay.
    newest_by_host: Mutex<HashMap<Option<HostName>, ConnectionNumber>>,
    newcomers: Mutex<Newcomers>,
    pub(super) tcp_writers: Mutex<TcpWriters>,
    /// Whether a connection that is no relay has begun, and `newcomers` has yet to be told.
    has_local_newcomer: AtomicBool,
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
    /// Where the requests are counted, if they are those of a guest on this host.
    waits: Option<Arc<Waits>>,
    client: Arc<Client>,
    /// Whether every write has ended that began before the connection got its number.
    is_clear: AtomicBool,
    /// How many of the connection's writes the device has, and the news that one of them has ended.
    writes_in_device: AtomicUsize,
    write_left_device: Notify,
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
}

fn next(last_number: &AtomicU64) -> u64 {
    last_number.fetch_add(1, Ordering::SeqCst) + 1
}

fn bytes_of(request: &Request) -> Range<u64> {
    match *request {
        Request::Read { offset, .. } | Request::Write { offset, .. } => {
            offset..offset.saturating_add(request.data_bytes())
        }
        Request::Zero { offset, length, .. } | Request::Extents { offset, length } => {
            offset..offset.saturating_add(length)
        }
        Request::Flush => 0..0,
    }
}

impl Connections {
    pub(crate) fn group(&self, disk: DiskId, requester: Requester) -> Arc<Group> {
        let key = (disk, requester.attachment());
        let mut groups = self.groups.lock();
        groups.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
            let group = Arc::new(Group {
                order: Mutex::default(),
                write_ended: Notify::new(),
                newest_by_host: Mutex::default(),
                newcomers: Mutex::default(),
                tcp_writers: Mutex::default(),
                has_local_newcomer: false.into(),
                retries: Mutex::default(),
                session_number: next(&self.last_number).into(),
                last_number: Arc::clone(&self.last_number),
            });
            groups.retain(|_, other| other.strong_count() > 0);
            groups.insert(key, Arc::downgrade(&group));
            group
        })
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
        };
        Ordered {
            device,
            waits: None,
            client: Arc::new(client),
            is_clear: AtomicBool::new(false),
            writes_in_device: AtomicUsize::new(0),
            write_left_device: Notify::new(),
            retrying: None.into(),
            hung_up: CancellationToken::new(),
        }
    }
}

impl Group {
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

    /// What this host, which is `here`, knows of the group's newcomers.
    pub(crate) fn newcomers(&self, here: &HostName) -> MutexGuard<'_, Newcomers> {
        let mut newcomers = self.newcomers.lock();
        if self.has_local_newcomer.swap(false, Ordering::SeqCst) {
            newcomers.note(here.clone());
        }
        newcomers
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

    /// Has the connection's requests measured in `waits`, if there are any.
    pub(super) fn counted_in(mut self, waits: Option<Arc<Waits>>) -> Self {
        self.waits = waits;
        self
    }

    /// Names the client's socket. This must be done before the first write.
    pub(crate) fn set_socket(&self, socket: Arc<OwnedFd>) {
        self.client.socket.get_or_init(|| socket);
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

    /// Waits until every write has ended that began before this connection got its number, or each that `request` would read.
    async fn await_clear(&self, request: &Request) {
        let (number, _) = self.client.numbers();
        let group = &self.client.group;
        loop {
            let write_ended = group.write_ended.notified();
            if group.order.lock().is_clear(number) {
                return self.is_clear.store(true, Ordering::Relaxed);
            } else if !request.is_write()
                && group.order.lock().is_clear_for(number, &bytes_of(request))
            {
                return;
            }
            write_ended.await;
        }
    }

    /// Waits until the device has none of this connection's writes, or the client needs no probe after all.
    ///
    /// NBD allows only three probes between two replies. They are left to a write that the device has, because that
    /// may have to be sent again and cannot wait for its own reply. That reply then allows three more.
    async fn await_turn_to_probe(&self, since: ConnectionNumber) {
        loop {
            let write_left = self.write_left_device.notified();
            if self.writes_in_device.load(Ordering::SeqCst) == 0
                || self.client.is_alive_after(since)
            {
                return;
            }
            write_left.await;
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
            let host = self.relay.get().cloned();
            // A session that is opened after this number has been given out must find it in its stamp.
            let mut newcomers = self.group.newcomers.lock();
            match host.clone() {
                Some(host) => newcomers.note(host),
                None => self.group.has_local_newcomer.store(true, Ordering::SeqCst),
            }
            let number = ConnectionNumber(next(&self.group.last_number));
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
                // The reply to an earlier write will serve as the probe, and the client has ignored nothing.
                Err(_) if self.probe.has_been_stuck() => {}
                Err(_) if !self.group.order.lock().is_awaited(newest_writer) => {}
                Err(elapsed) => return Err(elapsed.into()),
            }
        }
    }
}

impl<D: BlockDevice> Ordered<D> {
    /// Has `run` carry out `request`, once its turn has come.
    async fn in_order<F: Future<Output = Result<Reply, Error>>>(
        &self,
        request: Request,
        run: impl FnOnce(Request) -> F,
    ) -> Result<Reply, Error> {
        let stopwatch = (self.waits.as_ref()).map(|waits| Stopwatch::start(waits, &request));
        let counted = |reply| {
            stopwatch.into_iter().for_each(|it| it.stop(&reply));
            reply
        };
        if self.client.numbers.get().is_none()
            && (request.is_write() || matches!(request, Request::Read { .. }))
        {
            self.retrying.lock().take();
            let retry = self.client.group.await_retries();
            Box::pin(self.hung_up.run_until_cancelled(retry)).await;
        }
        // A write begins only after this. Otherwise connections that begin together would each wait for the one before.
        if !self.is_clear.load(Ordering::Relaxed)
            && (request.is_write() || matches!(request, Request::Read { .. }))
        {
            let clear = Box::pin(self.hung_up.run_until_cancelled(self.await_clear(&request)));
            (clear.await).ok_or_else(|| Error::MustDisconnect("the guest has gone".into()))?;
        }
        if !request.is_write() {
            return counted(run(request).await);
        }
        let (number, previous) = self.client.numbers();
        let is_relay = self.client.relay.get().is_some();
        let write = (self.client.group.order.lock()).begin_write(number, bytes_of(&request));
        let newest_writer = write.newest_writer;
        let since = if let Some(host) = self.client.relay.get() {
            self.client.group.newest_apart_from(host)
        } else if newest_writer == number {
            previous
        } else {
            newest_writer
        };
        let is_alive = self.client.is_alive_after(since);
        // Waiting is rare, so its future is kept out of that of every request.
        let turn = if is_alive && !self.hung_up.is_cancelled() {
            Some(Ok(()))
        } else if is_relay && !is_alive {
            Some(Err(Error::NotOwner))
        } else {
            let turn = async {
                self.await_turn_to_probe(since).await;
                let proved = self.client.await_sign_of_life(since, newest_writer).await;
                proved.map_err(|error| Error::MustDisconnect(error.to_string()))
            };
            Box::pin(self.hung_up.run_until_cancelled(turn)).await
        };
        let reply = match turn {
            Some(Ok(())) => {
                self.writes_in_device.fetch_add(1, Ordering::SeqCst);
                let reply = run(request).await;
                self.writes_in_device.fetch_sub(1, Ordering::SeqCst);
                self.write_left_device.notify_waiters();
                reply
            }
            Some(Err(error)) => Err(error),
            None => Err(Error::MustDisconnect("the guest has gone".into())),
        };
        if is_relay {
            self.retrying.lock().take();
        }
        if self.client.group.order.lock().end_write(write) {
            self.client.group.write_ended.notify_waiters();
        }
        counted(reply)
    }
}

impl<D: BlockDevice> BlockDevice for Ordered<D> {
    fn size_bytes(&self) -> u64 {
        self.device.size_bytes()
    }

    fn is_read_only(&self) -> bool {
        self.device.is_read_only()
    }

    fn execute(&self, request: Request) -> impl Future<Output = Result<Reply, Error>> + Send {
        self.in_order(request, |request| self.device.execute(request))
    }

    /// All the steps count as one write, since no reply between them would allow another probe.
    async fn zero_in_place(&self, bytes: Range<u64>, fua: bool) -> Result<Reply, Error> {
        let (offset, length) = (bytes.start, bytes.end - bytes.start);
        let whole = Request::Zero {
            offset,
            length,
            fua,
        };
        self.in_order(whole, |_| self.device.zero_in_place(bytes, fua))
            .await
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
        self.device.note_goodbye();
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
    async fn a_client_that_has_been_sent_nothing_is_not_taken_for_dead() {
        use std::io::Write;
        use std::net::{TcpListener, TcpStream};

        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let _theirs = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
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

        // Nothing is sent to the guest for a long time, as if NBD had no bytes left before its next reply.
        let reply = async {
            tokio::time::sleep(PROBE_TIMEOUT + Duration::from_secs(1)).await;
            ours.write_all(&[0]).unwrap();
        };
        let (probed, waiting, ()) =
            tokio::join!(biased; guest.execute(write()), third.execute(write()), reply);
        assert_eq!((probed, waiting), (Ok(Reply::Done), Ok(Reply::Done)));
    }

    /// Counts its writes, and ends each once it gets a permit.
    #[derive(Debug)]
    struct Turnstile(Arc<(AtomicUsize, tokio::sync::Semaphore)>);

    impl BlockDevice for Turnstile {
        fn size_bytes(&self) -> u64 {
            1 << 30
        }

        fn is_read_only(&self) -> bool {
            false
        }

        async fn execute(&self, request: Request) -> Result<Reply, Error> {
            if let Request::Extents { length, .. } = request {
                return Ok(Reply::Extents(vec![tidewater_device::Extent {
                    length,
                    hole: false,
                }]));
            }
            let (started, permits) = &*self.0;
            started.fetch_add(1, Ordering::SeqCst);
            permits.acquire().await.unwrap().forget();
            Ok(Reply::Done)
        }
    }

    #[tokio::test]
    async fn new_connections_wait_for_a_whole_zeroing_and_not_for_each_other() {
        use futures_util::FutureExt;

        let shared = Arc::new((AtomicUsize::new(0), tokio::sync::Semaphore::new(0)));
        let (started, permits) = &*shared;
        let (connections, (ours, _alive)) = (Connections::default(), UnixStream::pair().unwrap());
        let [first, second, third] = [(); 3].map(|()| {
            let connection = connections.add(
                DiskId::nil(),
                Requester::Plain,
                Turnstile(Arc::clone(&shared)),
            );
            connection.set_socket(Arc::new(ours.try_clone().unwrap().into()));
            connection
        });
        let mut all = pin!(futures_util::future::join3(
            first.zero_in_place(0..2 << 20, false),
            second.zero_in_place(0..512, false),
            third.zero_in_place(0..512, false),
        ));
        for expected in [1, 2, 4] {
            assert!((&mut all).now_or_never().is_none());
            assert_eq!(started.load(Ordering::SeqCst), expected);
            permits.add_permits(1);
        }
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
