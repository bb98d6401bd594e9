//! Rebuilds an owner's lost copy from a standby that is listed as in sync. Both ends are here.
//!
//! A rebuild is a failover for which the data is fetched first. The standby fences the current
//! epoch, so that its recovery point is the last of that epoch. The new copy reads that point over
//! NBD, and asks the registry for the next epoch. A promotion of the standby asks for the same
//! epoch, so at most one of the two wins.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use tidewater_device::{Reply, Request};
use tidewater_nbd::{Client, ClientError};
use tidewater_ownership::{CopyLocation, Epoch, Event};
use tidewater_transport::Connection;
use tidewater_volume::{ByteRange, SnapshotReader, Volume, WriteOp, crash, pieces, unblock};
use tokio::time::error::Elapsed;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use super::error::CopyError;
use super::handle::LocalCopy;
use super::inbound::Refused;
use super::standby::is_current;
use super::task::{Command, CopyTask};
use crate::context::Backoff;
use crate::export::snapshot::SnapshotDevice;
use crate::peer::forwarding::{PacedReads, Pacer};
use crate::peer::handshake::{DialError, PeerRequest, PeerResponse, dial, send_response};
use crate::peer::socket_route::overhead;
use crate::threads;

/// The size of one read from the standby. The constants of a rebuild are judgements, and were not
/// tuned.
pub(super) const PIECE_BYTES: u64 = 1 << 20;
/// How much of the disk one request for extents covers.
pub(super) const EXTENTS_SPAN_BYTES: u64 = 1 << 30;
/// How many of those are outstanding at once. A large and empty disk's guest waits for nothing else.
const SPANS_IN_FLIGHT: u64 = 16;
/// How many reads are outstanding at once, which bounds a rebuild's memory at 16 MiB.
pub(super) const PIECES_IN_FLIGHT: usize = 16;
/// How long the standby may give no reply before the attempt starts over. It delays each read by up to 4 s
/// for its link.
pub(super) const REPLY_TIMEOUT: Duration = Duration::from_secs(15);

/// Why one attempt to read from the standby's recovery point failed.
#[derive(Debug, thiserror::Error)]
pub(super) enum ReadError {
    #[error(transparent)]
    Dial(#[from] DialError),
    #[error("the standby's response does not fit the request")]
    UnexpectedResponse,
    #[error("the standby's recovery point is of another size or epoch")]
    WrongPoint,
    #[error("the standby did not reply in time")]
    TimedOut(#[from] Elapsed),
    #[error(transparent)]
    Nbd(#[from] ClientError),
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// On a standby: fences `epoch`, and serves the recovery point that has every write acknowledged in
/// it.
pub(crate) async fn lend_point(
    copy: Arc<LocalCopy>,
    epoch: Epoch,
    connection: Connection,
) -> io::Result<()> {
    let connection = Box::new(connection);
    copy.offer(|reply| Command::LendPoint {
        epoch,
        connection,
        reply,
    })
    .await
}

impl CopyTask {
    /// Carries out [`Command::LendPoint`]. The reader takes the place of the inbound stream, so
    /// there is at most one, and the next owner ends it.
    pub(super) async fn lend_point(
        &mut self,
        epoch: Epoch,
        connection: Box<Connection>,
    ) -> Result<(), Refused> {
        let snapshot = match self.snapshot_last_point(epoch).await {
            Ok(snapshot) => snapshot,
            Err(error) => {
                let response = Box::new(PeerResponse::Refused(error.to_string()));
                return Err(Refused {
                    connection,
                    response,
                });
            }
        };
        // The new copy gets no tail, so its position must cover every flush.
        let mut point = snapshot.point();
        point.position = (self.copy.volume.replica().doubtful_tail()).unwrap_or(point.position);
        let offer = PeerResponse::Fetch {
            point,
            size_bytes: snapshot.size_bytes(),
        };
        let revoked = self.copy.context.security.revoked(connection.peer());
        let context = &self.copy.context;
        let record = self.copy.record_cache.record();
        let owner = record.as_ref().map_or(context.name(), |it| &it.owner.host);
        let pacer = Pacer::new(context, owner, overhead(&connection));
        let serve = async move |mut connection, stop: CancellationToken, _in_use| {
            send_response(&mut connection, &offer).await?;
            let device = PacedReads::new(SnapshotDevice(snapshot), pacer);
            let served = tidewater_nbd::transmit(connection, &device, revoked);
            stop.run_until_cancelled(served).await.unwrap_or(Ok(()))
        };
        self.inbound
            .start(&threads::LEND, self.copy.thread_group, *connection, serve);
        Ok(())
    }

    /// Fences `epoch`, and opens a reader of the last point of that epoch.
    async fn snapshot_last_point(
        &mut self,
        epoch: Epoch,
    ) -> Result<Arc<SnapshotReader>, CopyError> {
        self.raise(Event::Connected(epoch.next())).await;
        let is_fenced = self.machine.ownership().accepts_stream(epoch.next());
        if !is_fenced || self.copy.stopped.is_cancelled() || !is_current(&self.copy) {
            return Err(CopyError::PointNotCurrent);
        }
        self.inbound.end().await;
        let volume = Arc::clone(&self.copy.volume);
        unblock(move || volume.replica().open_snapshot(0))
            .await?
            .ok_or(CopyError::PointNotCurrent)
    }
}

/// On the owner's host: fills a copy that the record wants rebuilt, and asks for the disk.
pub(super) async fn rebuild_if_asked(copy: &LocalCopy) {
    const WORK: &str = "rebuild it from the standby";
    let mut records = copy.record_cache.subscribe();
    let mut backoff = Backoff::up_to(Duration::from_secs(1));
    loop {
        records.mark_unchanged();
        let record = copy
            .record_cache
            .record()
            .filter(|record| record.is_rebuilding(copy.id()) && !copy.may_own());
        let source = record.and_then(|record| Some((record.in_sync()?.clone(), record.epoch)));
        let Some((standby, epoch)) = source else {
            records
                .changed()
                .await
                .expect("the copy keeps its record cache alive");
            continue;
        };
        // The recovery point is stored last. From then on a compare-and-swap may be under way, so
        // the image must not change.
        let is_complete = copy.volume.replica().point().is_some();
        let fetched = if is_complete {
            Ok(())
        } else {
            fetch(copy, &standby, epoch).await
        };
        match fetched {
            Ok(()) => {
                copy.clear_error(WORK);
                copy.raise(Event::Rebuilt(epoch)).await;
            }
            Err(error) => copy.set_error(WORK, error),
        }
        backoff.pause().await;
    }
}

/// Copies the standby's recovery point into this copy, skipping holes, and seals it durably.
async fn fetch(copy: &LocalCopy, standby: &CopyLocation, epoch: Epoch) -> Result<(), ReadError> {
    let hello = copy.hello(
        standby,
        PeerRequest::Fetch {
            from: copy.id(),
            epoch,
        },
    );
    let (connection, response) = dial(&copy.context, standby, &hello).await?;
    let PeerResponse::Fetch { point, size_bytes } = response else {
        return Err(ReadError::UnexpectedResponse);
    };
    if size_bytes != copy.volume.size_bytes() || point.position.epoch != epoch {
        return Err(ReadError::WrongPoint);
    }
    tracing::info!(from = %standby.host, "rebuilding the owner's copy");
    let client = Client::over(connection);
    let volume = &copy.volume;
    // This erases what an earlier attempt fetched.
    on_blocking_thread(volume, |volume| volume.replica().reset_to_last_point()).await?;
    let erase = WriteOp::Zero {
        offset: 0,
        length: size_bytes,
    };
    on_blocking_thread(volume, move |volume| volume.replica().apply(erase)).await?;
    for part in pieces(0..size_bytes, SPANS_IN_FLIGHT * EXTENTS_SPAN_BYTES) {
        let pieces = (find_data(&client, part).await?)
            .into_iter()
            .flat_map(|bytes| pieces(bytes, PIECE_BYTES));
        let mut reads = stream::iter(pieces)
            .map(|piece| read(&client, piece))
            .buffer_unordered(PIECES_IN_FLIGHT);
        // One write at a time, so that none is still under way when an error ends this try.
        while let Some(writes) = timeout(REPLY_TIMEOUT, reads.try_next()).await?? {
            on_blocking_thread(volume, |volume| {
                writes
                    .into_iter()
                    .try_for_each(|write| volume.replica().apply(write))
            })
            .await?;
        }
    }
    crash::point("rebuilt-before-point");
    on_blocking_thread(volume, move |volume| {
        volume.replica().seal_point(point, true)
    })
    .await?;
    Ok(())
}

/// Returns the ranges within `part` that are not holes. It asks about all of its spans at once.
async fn find_data(client: &Client, part: ByteRange) -> Result<Vec<ByteRange>, ReadError> {
    let in_span = |mut span: ByteRange| async move {
        let mut found = Vec::new();
        while !span.is_empty() {
            let Layout { data, rest, .. } = layout(client, span).await?;
            found.extend(data);
            span = rest;
        }
        Ok::<_, ReadError>(found)
    };
    let found = try_join_all(pieces(part, EXTENTS_SPAN_BYTES).map(in_span)).await?;
    Ok(found.concat())
}

/// What one reply of the standby says about a span of the disk.
#[derive(Debug, Default)]
pub(super) struct Layout {
    pub data: Vec<ByteRange>,
    pub holes: Vec<ByteRange>,
    /// The end of the span, of which the reply says nothing. It is never the whole span.
    pub rest: ByteRange,
}

/// Asks where the holes are in a `span` of at most [`EXTENTS_SPAN_BYTES`].
pub(super) async fn layout(client: &Client, span: ByteRange) -> Result<Layout, ReadError> {
    let request = Request::Extents {
        offset: span.start,
        length: span.end - span.start,
    };
    let Reply::Extents(extents) = execute(client, request).await? else {
        return Err(ReadError::UnexpectedResponse);
    };
    let (mut data, mut holes, mut rest) = (Vec::new(), Vec::new(), span.clone());
    for extent in extents {
        let end = rest.start.saturating_add(extent.length).min(rest.end);
        let list = if extent.hole { &mut holes } else { &mut data };
        list.push(rest.start..end);
        rest.start = end;
    }
    match rest == span {
        true => Err(ReadError::UnexpectedResponse),
        false => Ok(Layout { data, holes, rest }),
    }
}

async fn read(client: &Client, bytes: ByteRange) -> Result<Vec<WriteOp>, ReadError> {
    let offset = bytes.start;
    Ok(WriteOp::sparse(offset, &read_bytes(client, bytes).await?).collect())
}

/// Reads a piece of at most [`PIECE_BYTES`].
pub(super) async fn read_bytes(client: &Client, bytes: ByteRange) -> Result<Bytes, ReadError> {
    let offset = bytes.start;
    let length = bytes.end - bytes.start;
    let request = Request::Read {
        offset,
        length: length
            .try_into()
            .expect("a piece is at most PIECE_BYTES long"),
    };
    match client.execute(request).await? {
        Reply::Data(data) if data.len() as u64 == length => Ok(data),
        _ => Err(ReadError::UnexpectedResponse),
    }
}

async fn execute(client: &Client, request: Request) -> Result<Reply, ReadError> {
    Ok(timeout(REPLY_TIMEOUT, client.execute(request)).await??)
}

pub(super) async fn on_blocking_thread<T: Send + 'static>(
    volume: &Arc<Volume>,
    work: impl FnOnce(&Volume) -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    let volume = Arc::clone(volume);
    unblock(move || work(&volume)).await
}

#[cfg(test)]
mod tests {
    use tidewater_device::{BlockDevice, Error, Extent};
    use tokio::net::UnixStream;
    use tokio::sync::Barrier;

    use super::*;

    /// A disk with data in the last 4 KiB of each span. It describes one extent at a time, and only once it
    /// has been asked about every span.
    struct Patient(Barrier);

    impl BlockDevice for Patient {
        fn size_bytes(&self) -> u64 {
            SPANS_IN_FLIGHT * EXTENTS_SPAN_BYTES
        }

        fn is_read_only(&self) -> bool {
            true
        }

        async fn execute(&self, request: Request) -> Result<Reply, Error> {
            let Request::Extents { length, .. } = request else {
                return Err(Error::ReadOnly);
            };
            self.0.wait().await;
            let hole = length > 4096;
            let length = if hole { length - 4096 } else { length };
            Ok(Reply::Extents(vec![Extent { length, hole }]))
        }
    }

    #[tokio::test]
    async fn a_rebuild_asks_about_many_spans_in_one_round_trip() {
        let (near, far) = UnixStream::pair().unwrap();
        let disk = Patient(Barrier::new(SPANS_IN_FLIGHT.try_into().unwrap()));
        let serving = tidewater_nbd::transmit(Connection::from(far), &disk, std::future::pending());
        let client = Client::over(near);
        let found = tokio::select! {
            ended = serving => panic!("{ended:?}"),
            found = find_data(&client, 0..disk.size_bytes()) => found.unwrap(),
        };
        let ends = (1..=SPANS_IN_FLIGHT).map(|span| span * EXTENTS_SPAN_BYTES);
        assert_eq!(found, Vec::from_iter(ends.map(|end| end - 4096..end)));
    }
}
