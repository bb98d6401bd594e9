//! Numbers the connections to this agent, and orders their writes as [`ConnectionOrder`] says.
//!
//! NBD connections, vhost-user connections and the sessions that other hosts forward all take part.

use std::collections::HashMap;
use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_device::{BlockDevice, ChangeExtent, Error, Reply, Request};
use tidewater_ownership::{AttachmentNumber, ConnectionNumber, ConnectionOrder, DiskId, Requester};
use tidewater_transport::LivenessProbe;
use tidewater_volume::Volume;
use tokio::sync::Notify;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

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
}

/// The connections that share a disk and an attachment, or that use its plain exports.
#[derive(Debug)]
pub(super) struct Group {
    order: Mutex<ConnectionOrder>,
    write_ended: Notify,
    /// The number that the group's new sessions to an owner get. Writes may be sent on no other.
    session_number: AtomicU64,
    last_number: Arc<AtomicU64>,
}

/// One connection's device, whose writes come after those of its dead predecessors.
#[derive(Debug)]
pub(crate) struct Ordered<D> {
    device: D,
    group: Arc<Group>,
    /// The connection's number and that of the one before it, from its first read or write on.
    numbers: OnceLock<(ConnectionNumber, ConnectionNumber)>,
    /// Whether every write has ended that began before the connection got its number.
    is_clear: AtomicBool,
    /// The volume of an owner to which another host forwards requests through this connection.
    volume: Option<Arc<Volume>>,
    /// The client was alive after this number had been given out. The lock is held during a probe.
    alive_after: tokio::sync::Mutex<ConnectionNumber>,
    socket: OnceLock<Arc<OwnedFd>>,
    probe: LivenessProbe,
    hung_up: CancellationToken,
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
                order: Mutex::default(),
                write_ended: Notify::new(),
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

    /// Adds a connection that uses `device` on behalf of `requester`. The caller must see a sign
    /// of life before any write, which an NBD client gives by waiting for its handshake's answer.
    pub(crate) fn add<D>(&self, disk: DiskId, requester: Requester, device: D) -> Ordered<D> {
        let number = ConnectionNumber(next(&self.last_number));
        Ordered {
            device,
            group: self.group(disk, requester),
            numbers: OnceLock::new(),
            is_clear: AtomicBool::new(false),
            volume: None,
            alive_after: number.into(),
            socket: OnceLock::new(),
            probe: LivenessProbe::default(),
            hung_up: CancellationToken::new(),
        }
    }
}

impl Group {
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
        self.socket.get_or_init(|| socket);
    }

    /// Has a write prove that its sender is alive, if it would mark a newcomer on `volume` as a second boot.
    /// The late write of an agent that has died says nothing about whether its guest still runs.
    pub(crate) fn forwarded_to(mut self, volume: Arc<Volume>) -> Self {
        self.volume = Some(volume);
        self
    }

    /// Returns the connection's number, and that of the connection which was the newest until it got one.
    fn numbers(&self) -> (ConnectionNumber, ConnectionNumber) {
        *self.numbers.get_or_init(|| {
            let mut order = self.group.order.lock();
            let number = ConnectionNumber(next(&self.group.last_number));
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
                Err(_) if !self.group.order.lock().is_awaited(newest_writer) => {}
                Err(elapsed) => return Err(elapsed.into()),
            }
        }
    }

    /// Waits until every write has ended that began before this connection got its number.
    async fn await_clear(&self) {
        let (number, _) = self.numbers();
        loop {
            let write_ended = self.group.write_ended.notified();
            if self.group.order.lock().is_clear(number) {
                return self.is_clear.store(true, Ordering::Relaxed);
            }
            write_ended.await;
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
        if !request.is_write() {
            if matches!(request, Request::Read { .. }) && !self.is_clear.load(Ordering::Relaxed) {
                let clear = Box::pin(self.hung_up.run_until_cancelled(self.await_clear()));
                (clear.await).ok_or_else(|| Error::MustDisconnect("the guest has gone".into()))?;
            }
            return self.device.execute(request).await;
        }
        let (number, previous) = self.numbers();
        let would_mark = (self.volume.as_ref()).is_some_and(|it| it.gate().has_reading_newcomer());
        let (newest_writer, is_clear) = {
            let mut order = self.group.order.lock();
            (order.begin_write(number), order.is_clear(number))
        };
        let since = if would_mark {
            ConnectionNumber(next(&self.group.last_number))
        } else if newest_writer == number {
            previous
        } else {
            newest_writer
        };
        let is_alive = (self.alive_after.try_lock()).is_ok_and(|after| *after >= since);
        // Waiting is rare, so its future is kept out of that of every request.
        let turn = if is_alive && is_clear && !self.hung_up.is_cancelled() {
            Some(Ok(()))
        } else {
            let turn = async {
                self.await_sign_of_life(since, newest_writer).await?;
                self.await_clear().await;
                io::Result::Ok(())
            };
            Box::pin(self.hung_up.run_until_cancelled(turn)).await
        };
        let reply = match turn {
            Some(Ok(())) => self.device.execute(request).await,
            Some(Err(error)) => Err(Error::MustDisconnect(error.to_string())),
            None => Err(Error::MustDisconnect("the guest has gone".into())),
        };
        if self.group.order.lock().end_write(newest_writer) {
            self.group.write_ended.notify_waiters();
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

    fn probe_client(&self, send: impl FnOnce()) {
        self.probe.send_if_wanted(send);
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
