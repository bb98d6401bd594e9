//! Has an owner that is in doubt take its last writes back from its standby. Both ends are here.
//!
//! A roll call finds no fault with an owner whose device was snapshotted between a write and its flush, if
//! the flush had yet to raise the position. The standby may then be the only copy with that write. So before
//! the owner claims its epoch, it reads the blocks that it had not synced from the standby's recovery point.
//! After a mere power cut, that only brings back writes which nobody had flushed.
//!
//! Nor does it find fault if a sync standby has restarted before it stored the position of a flush. So the owner also
//! takes over its standbys' doubtful tails.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use tidewater_mirror::wire::{FRAME_BYTES_MAX, FrameReader, FrameWriter};
use tidewater_nbd::{Client, ClientError};
use tidewater_ownership::{CopyLocation, DiskRecord, Position, Role};
use tidewater_transport::Connection;
use tidewater_volume::{ByteRange, FrozenView, Tail, Volume, VolumeError, pieces};
use tokio::time::{sleep, timeout};

use super::handle::LocalCopy;
use super::missing_writes;
use super::point_reader::{
    EXTENTS_SPAN_BYTES, Layout, PIECE_BYTES, PIECES_IN_FLIGHT, REPLY_TIMEOUT, ReadError, layout,
    on_blocking_thread, read_bytes,
};
use crate::export::frozen_view::FrozenWithMarks;
use crate::peer::forwarding::{PacedReads, Pacer};
use crate::peer::handshake::{PeerRequest, PeerResponse, dial, send_response};
use crate::peer::socket_route::overhead;
use crate::threads;

/// How many spans the standby is asked about at once. It is a judgement.
const SPANS_AT_ONCE: usize = 64;
/// The pause before an owner that cannot read from its standby asks for another roll call. It is a judgement.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// How long an owner tries to reach its standby, once an operator has said that it is not to wait.
const OVERRULED_TIMEOUT: Duration = Duration::from_secs(1);
/// How long an owner reads before it tells the operator why its disk is down. It is a judgement.
const SLOW_AFTER: Duration = Duration::from_secs(5);

/// On an owner that `record` has approved: takes back what the standby has of its interrupted writes.
///
/// Returns whether the owner may go on. If it may not, it is in doubt anew. The standby may have died since it
/// answered, and the next roll call then tells the operator how to end the wait.
pub(super) async fn take_back(copy: &LocalCopy, record: &DiskRecord) -> bool {
    const WORK: &str = "read its last writes back from a replica, which it needs before it serves";
    let is_sound = |at: &CopyLocation| {
        !record.differs(at.copy) && !copy.volume.differences().get().contains(&at.copy)
    };
    // A standby that is in sync is told of each flush before the guest is, so the roll call has been exact.
    let standby = (record.standby.as_ref().map(|standby| &standby.location))
        .filter(|at| record.in_sync().is_none() && is_sound(at))
        .filter(|_| copy.volume.has_interrupted_writes());
    let won = copy.volume.epochs().won;
    let is_overruled = record.gaps.has_overruled_since(won);
    let may_lack_tail = !copy.volume.was_closed_in_order()
        && copy
            .volume
            .notes()
            .get()
            .replicas
            .may_have_trusted_tail(won);
    // A standby that guests have waited for has every flushed write, and may have given this owner later ones.
    let destination = (record.moving.as_ref())
        .filter(|job| record.role(job.to.copy) == Some(Role::Incoming))
        .filter(|_| record.in_sync().is_none() && !may_lack_tail)
        .filter(|_| copy.volume.has_interrupted_writes());
    let is_at_destination = AtomicBool::new(false);
    let disk = &record.name;
    let way_out = |saves_standby: bool| {
        let risk = "ends the wait. That loses a flushed write only if this host's storage has been rolled back";
        match destination.filter(|_| is_at_destination.load(Ordering::Relaxed)) {
            Some(job) => format!("`tidewater move abort {}` {risk}", job.id),
            None if saves_standby => format!(
                "first save the standby's data, which may be the only healthy copy, with `tidewater disk \
                 recover {disk} --as NEW`. Then `tidewater standby remove {disk}` {risk}"
            ),
            None => format!("`tidewater standby remove {disk}` {risk}"),
        }
    };
    let read = async {
        let mut reading = pin!(async {
            let mut position = copy.volume.durable_position();
            let for_point = standby.map(|at| (at, Wanted::Interrupted, true));
            let holders = (record.tail_holders()).filter(|(at, _)| may_lack_tail && is_sound(at));
            let for_tails = holders.map(|(at, must_answer)| (at, Wanted::Tail, must_answer));
            let sources = Vec::from_iter(for_point.into_iter().chain(for_tails));
            for &(at, wanted, must_answer) in &sources {
                let may_skip = is_overruled || !must_answer;
                match read_back(copy, at, wanted, &mut position, may_skip).await {
                    Err(error) if may_skip => {
                        tracing::warn!(%error, "going on without the standby's version of the last writes");
                    }
                    result => result?,
                }
            }
            if let Some(job) = destination {
                is_at_destination.store(true, Ordering::Relaxed);
                match missing_writes::read_back(copy, &job.to, is_overruled).await {
                    Err(error) if is_overruled => {
                        tracing::warn!(%error, "going on without the destination")
                    }
                    result => result?,
                }
            }
            match sources.is_empty() && destination.is_none() {
                true => Ok(()),
                false => {
                    Ok(on_blocking_thread(&copy.volume, Volume::end_interrupted_writes).await?)
                }
            }
        });
        if let Ok(result) = timeout(SLOW_AFTER, &mut reading).await {
            return result;
        }
        let why = "it is still reading. A slow link, a low cap on the replica's rack, or a stall of this \
                   host's own storage delays that";
        copy.set_error(
            WORK,
            format!("{why}. If it takes too long, {}", way_out(true)),
        );
        reading.await
    };
    let attempt = async {
        if let Err(error) = read.await {
            if !is_overruled {
                let advice = match &error {
                    ReadError::Io(error) if is_unsure(error) => {
                        format!("{error}. To keep both, {}", way_out(true))
                    }
                    ReadError::Io(_) => format!(
                        "this host's own storage refuses them: {error}. Free some space there, or repair it. \
                         Otherwise {}",
                        way_out(true)
                    ),
                    _ => format!("{error}. If that cannot be repaired, {}", way_out(false)),
                };
                copy.set_error(WORK, advice);
                sleep(RETRY_INTERVAL).await;
                copy.doubts_renewed.fetch_add(1, Ordering::Relaxed);
                copy.context.report_due.notify_one();
                return false;
            }
            tracing::warn!(%error, "going on without the standby's version of the last writes");
        }
        copy.clear_error(WORK);
        true
    };
    copy.stopped.run_until_cancelled(attempt).await == Some(true)
}

fn is_unsure(error: &io::Error) -> bool {
    let cause = error.get_ref().and_then(|it| it.downcast_ref());
    matches!(cause, Some(VolumeError::UnsureBlocks { .. }))
}

/// What an owner reads from a standby.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Wanted {
    Interrupted,
    /// Those writes and the doubtful tail, if there is one.
    Tail,
}

/// Reads from one standby. The owner has the writes up to `position`, which rises if it takes a tail over.
async fn read_back(
    copy: &LocalCopy,
    standby: &CopyLocation,
    wanted: Wanted,
    position: &mut Position,
    may_skip: bool,
) -> Result<(), ReadError> {
    let from = copy.id();
    let request = match wanted {
        Wanted::Interrupted => PeerRequest::Point { from },
        Wanted::Tail => PeerRequest::Tail {
            from,
            position: *position,
        },
    };
    let (mut connection, point, size_bytes) =
        match dial_replica(copy, standby, request, may_skip).await? {
            Some((connection, PeerResponse::Fetch { point, size_bytes })) => {
                (connection, point, size_bytes)
            }
            Some(_) => return Err(ReadError::UnexpectedResponse),
            None => return Ok(()),
        };
    let volume = &copy.volume;
    let lacking = match wanted {
        Wanted::Interrupted => volume.interrupted_bytes_in(point.position),
        Wanted::Tail => {
            let mut frames = FrameReader::new(&mut connection, FRAME_BYTES_MAX);
            let (tail, _) = timeout(REPLY_TIMEOUT, frames.read::<Vec<ByteRange>>()).await??;
            tracing::info!(from = %standby.host, "taking over the tail of a standby that has restarted");
            on_blocking_thread(volume, move |volume| volume.adopt_tail(&tail)).await?
        }
    };
    let client = Client::over(connection);
    let size_bytes = size_bytes.min(volume.size_bytes());
    let runs = lacking.overlapping(0..size_bytes);
    let mut left = Vec::from_iter(runs.flat_map(|bytes| pieces(bytes, EXTENTS_SPAN_BYTES)));
    while !left.is_empty() {
        let spans = left.split_off(left.len().saturating_sub(SPANS_AT_ONCE));
        left.extend(fetch_spans(volume, &client, spans).await?);
    }
    if wanted == Wanted::Tail {
        *position = point.position;
    }
    Ok(())
}

/// Sends `request` to a replica. Returns `None` if that has nothing to lend.
pub(super) async fn dial_replica(
    copy: &LocalCopy,
    replica: &CopyLocation,
    request: PeerRequest,
    may_skip: bool,
) -> Result<Option<(Connection, PeerResponse)>, ReadError> {
    let hello = copy.hello(replica, request);
    let dialled = dial(&copy.context, replica, &hello);
    let dialled = match may_skip {
        true => timeout(OVERRULED_TIMEOUT, dialled).await?,
        false => dialled.await,
    };
    match dialled {
        Ok((_, PeerResponse::NoPoint)) => Ok(None),
        dialled => Ok(Some(dialled?)),
    }
}

/// Puts the standby's version of `spans` into the image, and returns the parts of them that are left to do.
///
/// Holes are not read, because one trim can cover the whole disk.
async fn fetch_spans(
    volume: &Arc<Volume>,
    client: &Client,
    spans: Vec<ByteRange>,
) -> Result<Vec<ByteRange>, ReadError> {
    let survey = |span: ByteRange| async move {
        match layout(client, span.clone()).await {
            Err(ReadError::Nbd(ClientError::Device(_))) => Ok(Layout {
                data: vec![span],
                ..Layout::default()
            }),
            found => found,
        }
    };
    let (mut wanted, mut holes, mut left) = (Vec::new(), Vec::new(), Vec::new());
    for found in try_join_all(spans.into_iter().map(survey)).await? {
        wanted.extend((found.data.into_iter()).flat_map(|bytes| pieces(bytes, PIECE_BYTES)));
        holes.extend(found.holes);
        left.extend(Some(found.rest).filter(|rest| !rest.is_empty()));
    }
    on_blocking_thread(volume, |volume| {
        (holes.into_iter()).try_for_each(|hole| volume.put_back_hole(hole))
    })
    .await?;
    let read = |piece: ByteRange| async move {
        match read_bytes(client, piece.clone()).await {
            // What the standby cannot read, it does not have.
            Err(ReadError::Nbd(ClientError::Device(error))) => {
                tracing::warn!(%error, ?piece, "the standby cannot read a recent write");
                Ok(None)
            }
            read => read.map(|data| Some((piece.start, data))),
        }
    };
    let mut reads = stream::iter(wanted)
        .map(read)
        .buffer_unordered(PIECES_IN_FLIGHT);
    while let Some(piece) = timeout(REPLY_TIMEOUT, reads.try_next()).await?? {
        if let Some((offset, data)) = piece {
            on_blocking_thread(volume, move |volume| volume.put_back(offset, &data)).await?;
        }
    }
    Ok(left)
}

/// On a standby: serves the newest recovery point to the disk's owner, as NBD. Nothing is saved for the
/// reader, because that owner sends no stream until it has finished.
pub(crate) async fn lend_writes(
    copy: Arc<LocalCopy>,
    mut connection: Connection,
) -> io::Result<()> {
    let opened =
        on_blocking_thread(&copy.volume, |volume| volume.replica().open_frozen_view(0)).await;
    match opened.inspect_err(|error| tracing::warn!(%error, "cannot lend the recovery point")) {
        Ok(Some(frozen_view)) => lend(copy, connection, frozen_view, None).await,
        _ => send_response(&mut connection, &PeerResponse::NoPoint).await,
    }
}

/// Like [`lend_writes`], if an owner at `position` lacks this standby's doubtful tail.
pub(crate) async fn lend_tail(
    copy: Arc<LocalCopy>,
    position: Position,
    mut connection: Connection,
) -> io::Result<()> {
    match on_blocking_thread(&copy.volume, move |volume| {
        volume.replica().open_tail(position)
    })
    .await
    {
        Ok(Some((frozen_view, tail))) => lend(copy, connection, frozen_view, Some(tail)).await,
        Ok(None) => send_response(&mut connection, &PeerResponse::NoPoint).await,
        Err(error) => {
            send_response(&mut connection, &PeerResponse::Refused(error.to_string())).await
        }
    }
}

async fn lend(
    copy: Arc<LocalCopy>,
    mut connection: Connection,
    frozen_view: Arc<FrozenView>,
    tail: Option<Tail>,
) -> io::Result<()> {
    // The owner would put this image's bytes, which may be older, over flushed ones.
    if copy.volume.replica().has_unproven_point() {
        return send_response(&mut connection, &PeerResponse::NoPoint).await;
    }
    let mut point = frozen_view.point();
    point.position = tail.as_ref().map_or(point.position, |tail| tail.position);
    let offer = PeerResponse::Fetch {
        point,
        size_bytes: frozen_view.size_bytes(),
    };
    let revoked = copy.context.security.revoked(connection.peer());
    let record = copy.record_cache.record();
    let owner = (record.as_ref()).map_or(copy.context.name(), |record| &record.owner.host);
    let pacer = Pacer::new(&copy.context, owner, overhead(&connection));
    let stopped = copy.stopped.clone();
    // Removing a standby ends its owner's wait, even if the copy is kept. The owner may then still ask for a tail.
    let id = copy.id();
    let is_removed = move |record: &DiskRecord| record.retired_copy(id).is_some();
    let ends_on_removal = tail.is_none() || !record.as_deref().is_some_and(is_removed);
    let mut records = copy.record_cache.subscribe();
    let removed = async move {
        let found = records.wait_for(|it| it.as_ref().is_some_and(|it| is_removed(&it.record)));
        found.await.is_ok()
    };
    let serve = async move |mut connection| {
        send_response(&mut connection, &offer).await?;
        if let Some(tail) = tail {
            let (mut frames, runs) = (
                FrameWriter::new(&mut connection),
                Vec::from_iter(tail.bytes.iter()),
            );
            timeout(REPLY_TIMEOUT, frames.write(&runs, &[])).await??;
        }
        let device = PacedReads::new(FrozenWithMarks(frozen_view), pacer);
        let served = tidewater_nbd::transmit(connection, &device, revoked);
        tokio::select! {
            result = stopped.run_until_cancelled(served) => result.unwrap_or(Ok(())),
            true = removed, if ends_on_removal => Ok(()),
        }
    };
    threads::LEND
        .serve(copy.drive.device, connection, serve)
        .await?
}
