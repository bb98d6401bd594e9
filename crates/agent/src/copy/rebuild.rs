//! Rebuilds an owner's lost copy from a standby that is listed as in sync. Both ends are here.
//!
//! A rebuild is a failover for which the data is fetched first. The standby fences the current
//! epoch, so that its recovery point is the last of that epoch. The new copy reads that point over
//! NBD, fetches the snapshots, and asks the registry for the next epoch. A promotion of the standby asks for the same
//! epoch, so at most one of the two wins.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::try_join_all;
use futures_util::{StreamExt, stream};
use tidewater_nbd::{Client, ClientError};
use tidewater_ownership::{CopyLocation, DiskRecord, Epoch, Event};
use tidewater_transport::Connection;
use tidewater_version::Version;
use tidewater_volume::storage::is_out_of_space;
use tidewater_volume::{ByteRange, WriteOp, crash, pieces};
use tokio::time::{Instant, sleep, timeout};

use super::backups::fetch_snapshots;
use super::command::Command;
use super::handle::LocalCopy;
use super::point_reader::{
    EXTENTS_SPAN_BYTES, Layout, PIECE_BYTES, PIECES_IN_FLIGHT, REPLY_TIMEOUT, ReadError, layout,
    on_blocking_thread, read_bytes,
};
use crate::context::Backoff;
use crate::peer::handshake::{PeerRequest, PeerResponse, dial};

/// How many requests for extents are outstanding at once. A large and empty disk's guest waits for nothing else.
const SPANS_IN_FLIGHT: u64 = 16;
/// How long the pieces that the standby cannot read are asked for again. It gives a sector up after 25 s.
const UNREADABLE_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// It is a judgement, which allows for a restart of the standby's agent.
const SNAPSHOT_TRIES_MAX: u32 = 30;
const WORK: &str = "rebuild it from the standby";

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

/// On the owner's host: fills a copy that the record wants rebuilt, and asks for the disk.
pub(super) async fn rebuild_if_asked(copy: &Arc<LocalCopy>) {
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
                take_snapshots_along(copy, &standby, epoch).await;
                copy.raise(Event::Rebuilt(epoch)).await;
            }
            Err(error) => copy.set_error(WORK, error),
        }
        backoff.pause().await;
    }
}

/// Fetches the standby's snapshots. Guests wait for that, so after a few failures in a row those stay on the standby alone.
async fn take_snapshots_along(copy: &Arc<LocalCopy>, standby: &CopyLocation, epoch: Epoch) {
    let is_wanted =
        |it: Arc<DiskRecord>| it.is_rebuilding(copy.id()) && !it.snapshots.taken.is_empty();
    let mut failures = 0;
    while failures < SNAPSHOT_TRIES_MAX
        && copy.record_cache.record().is_some_and(is_wanted)
        && copy.context.has_version(Version::ADDITIONS)
        && !copy.may_own()
    {
        let count = copy.volume.snapshots().len();
        let Err(error) = Box::pin(fetch_snapshots(copy, standby, epoch)).await else {
            return;
        };
        tracing::warn!(%error, "cannot fetch the standby's snapshots");
        if is_out_of_space(&error) {
            return;
        }
        failures = if copy.volume.snapshots().len() > count {
            0
        } else {
            failures + 1
        };
        sleep(RETRY_INTERVAL).await;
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
    copy.fetch_writer(standby).await?;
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
        let data = find_data(&client, part).await?.into_iter();
        let mut left = Vec::from_iter(data.flat_map(|bytes| pieces(bytes, PIECE_BYTES)));
        let mut failing_since = None;
        while let Some(error) = fetch_pieces(copy, &client, &mut left).await? {
            if failing_since.get_or_insert_with(Instant::now).elapsed() > UNREADABLE_TIMEOUT {
                return Err(error);
            }
            copy.set_error(WORK, error);
            sleep(RETRY_INTERVAL).await;
        }
    }
    crash::point("rebuilt-before-point");
    on_blocking_thread(volume, move |volume| {
        volume.replica().seal_point(point, true)
    })
    .await?;
    Ok(())
}

/// Copies the `left` pieces, and leaves those there that the standby cannot read. Returns the error of one of those.
async fn fetch_pieces(
    copy: &LocalCopy,
    client: &Client,
    left: &mut Vec<ByteRange>,
) -> Result<Option<ReadError>, ReadError> {
    let mut reads = stream::iter(std::mem::take(left))
        .map(|piece| async move { (piece.clone(), read(client, piece).await) })
        .buffer_unordered(PIECES_IN_FLIGHT);
    let mut failure = None;
    // One write at a time, so that none is still under way when an error ends this try.
    while let Some((piece, read)) = timeout(REPLY_TIMEOUT, reads.next()).await? {
        let writes = match read {
            Err(error @ ReadError::Nbd(ClientError::Device(_))) => {
                left.push(piece);
                failure = Some(error);
                continue;
            }
            read => read?,
        };
        on_blocking_thread(&copy.volume, |volume| {
            (writes.into_iter()).try_for_each(|write| volume.replica().apply(write))
        })
        .await?;
    }
    Ok(failure)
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

async fn read(client: &Client, bytes: ByteRange) -> Result<Vec<WriteOp>, ReadError> {
    let offset = bytes.start;
    Ok(WriteOp::sparse(offset, &read_bytes(client, bytes).await?).collect())
}

#[cfg(test)]
mod tests {
    use tidewater_device::{BlockDevice, Error, Extent, Reply, Request};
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
