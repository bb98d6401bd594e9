//! The replica's end.
//!
//! Invariant: an unfinished snapshot has all that any connection has added to it, or is dropped. Suppose that the owner resumes
//! on a new connection while the old one still delivers a frame. Both have the same data, and a block is added only once.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_ownership::SnapshotId;
use tidewater_transport::Connection;
use tidewater_volume::storage::is_out_of_space;
use tidewater_volume::{
    BLOCK_BYTES, BlockRange, LaneQueue, OldRun, SnapshotOffer, SnapshotReceiver, unblock,
};
use tokio::sync::{mpsc, watch};
use tokio::time::sleep;

use super::{QUEUED_STEPS_MAX, Reply, Request, on_thread, step_bytes};
use crate::copy::backups::exchange::{Exchange, await_point};
use crate::copy::handle::LocalCopy;
use crate::threads;

/// How long an unfinished snapshot waits for its owner to connect again. It is a judgement.
const RESUME_TIMEOUT: Duration = Duration::from_secs(300);
/// How often a standby waits a few seconds for the position of an offer. It is a judgement.
const POINT_WAITS_MAX: u32 = 60;
/// A batch ends at this many runs, however little data they have.
const BATCH_RUNS_MAX: usize = 4096;

/// What a replica has of the snapshot that it is being sent.
#[derive(Debug, Default)]
pub(in crate::copy) struct ReceivedSnapshots {
    /// The lock is held over I/O.
    unfinished: Mutex<Option<SnapshotReceiver>>,
    /// How many connections there have been.
    connections: watch::Sender<u64>,
    /// The last snapshot that it had no room for, and why, unless it has accepted one since.
    pub refused: Mutex<Option<(SnapshotId, String)>>,
}

/// Runs the replica's end of one connection.
pub(crate) async fn take_snapshots(copy: Arc<LocalCopy>, connection: Connection) -> io::Result<()> {
    let mut exchange = Exchange::accept(connection).await?;
    let connections = &copy.received_snapshots.connections;
    connections.send_modify(|count| *count += 1);
    let mut later = connections.subscribe();
    let served = tokio::select! {
        served = serve(&copy, &mut exchange) => served,
        _ = later.changed() => return Ok(()),
        () = copy.stopped.cancelled() => Ok(()),
    };
    if let Err(error) = &served {
        exchange.send(&Reply::Failed(error.to_string())).await.ok();
    }
    copy.context.runtime.clone().spawn(async move {
        tokio::select! {
            _ = later.changed() => return,
            () = copy.stopped.cancelled() => {}
            () = sleep(RESUME_TIMEOUT) => {}
        }
        unblock(move || drop_unfinished(&copy)).await.ok();
    });
    served.or_else(|error| match error.kind() {
        io::ErrorKind::UnexpectedEof => Ok(()),
        _ => Err(error),
    })
}

/// Drops the unfinished snapshot, and frees its space. It blocks.
pub(super) fn drop_unfinished(copy: &LocalCopy) -> io::Result<()> {
    let had_any = copy.received_snapshots.unfinished.lock().take().is_some();
    had_any
        .then(|| copy.volume.keep_up_history())
        .transpose()
        .map(drop)
}

async fn serve(copy: &Arc<LocalCopy>, exchange: &mut Exchange) -> io::Result<()> {
    loop {
        match exchange.receive_with().await?.0 {
            Request::Ask { holds, wants_check } => {
                if wants_check {
                    check(copy, exchange).await?;
                }
                let shared = Arc::clone(copy);
                let reply = unblock(move || answer(&shared, &holds)).await?;
                exchange.send(&reply).await?;
            }
            Request::Offer(offer) => receive(copy, exchange, *offer).await?,
            Request::Blocks(_) | Request::Finish(_) => {
                return Err(io::ErrorKind::InvalidData.into());
            }
        }
    }
}

/// Reads all old blocks, and tells the owner of each step.
async fn check(copy: &Arc<LocalCopy>, exchange: &mut Exchange) -> io::Result<()> {
    let (copy, (stepped, mut steps)) = (Arc::clone(copy), watch::channel(()));
    let turns = LaneQueue::for_reading(&copy.drive_share.queue);
    let (go, may_go) = mpsc::channel::<()>(1);
    let (drive_share, mut may_go) = (Arc::clone(&copy.drive_share), may_go);
    let checked = unblock(move || {
        copy.volume.check_snapshots(|bytes, step| {
            may_go.blocking_recv().ok_or(io::ErrorKind::Interrupted)?;
            turns.in_turn(bytes, step);
            stepped.send(()).map_err(io::Error::other)
        })
    });
    let paced = async {
        loop {
            drive_share.rest().await;
            if go.send(()).await.is_err() || steps.changed().await.is_err() {
                return Ok(());
            }
            exchange.send(&Reply::Busy).await?;
        }
    };
    tokio::try_join!(checked, paced).map(drop)
}

/// Says what this copy need not be sent of all that its `owner_holds`. It blocks.
pub(super) fn answer(copy: &LocalCopy, owner_holds: &[SnapshotId]) -> io::Result<Reply> {
    let ReceivedSnapshots {
        unfinished,
        refused,
        ..
    } = &copy.received_snapshots;
    let is_unwanted = |it: &SnapshotReceiver| !owner_holds.contains(&it.offer().snapshot.id);
    if unfinished.lock().as_ref().is_some_and(is_unwanted) {
        drop_unfinished(copy)?;
    }
    // An owner that has been replaced would send nothing.
    if refused.lock().is_some() && !copy.may_own() {
        copy.volume.release_doubted_snapshots(owner_holds)?;
    }
    let unfinished = unfinished.lock();
    Ok(Reply::Holds {
        holds: copy.volume.trusted_snapshots(owner_holds)?,
        unfinished: unfinished.as_ref().map(|it| it.offer().number),
    })
}

pub(super) async fn receive(
    copy: &Arc<LocalCopy>,
    exchange: &mut Exchange,
    offer: SnapshotOffer,
) -> io::Result<()> {
    let (id, number) = (offer.snapshot.id, offer.number);
    let point = || copy.volume.replica().point();
    let has_point =
        || offer.anchor.is_some() || point().is_none_or(|it| it.position >= offer.position);
    // A standby whose guest outruns its link may be far behind, and a later offer would only ask for a later position.
    for _ in 0..POINT_WAITS_MAX {
        if await_point(has_point).await.is_ok() {
            break;
        }
        exchange.send(&Reply::Busy).await?;
    }
    await_point(|| (copy.record_cache.record()).is_some_and(|it| it.wants_snapshot(id))).await?;
    let shared = Arc::clone(copy);
    let accepted = unblock(move || {
        let unfinished = &mut *shared.received_snapshots.unfinished.lock();
        let receiver = match unfinished.take() {
            Some(earlier) => earlier.resume(&offer)?,
            None => SnapshotReceiver::begin(&shared.volume, &offer)?,
        };
        io::Result::Ok(unfinished.insert(receiver).state())
    });
    let accepted = accepted.await;
    let refusal = accepted.as_ref().err().filter(|it| is_out_of_space(it));
    *copy.received_snapshots.refused.lock() =
        refusal.map(|_| (id, "its drive has no room for that".into()));
    let (state, received) = accepted?;
    exchange.send(&Reply::Accepted(state)).await?;
    exchange.send_blocks(&received).await?;

    let added = Box::pin(add_all(Arc::clone(copy), exchange.clone(), number));
    let count = on_thread(&threads::FILL, copy.thread_group, added).await?;
    let shared = Arc::clone(copy);
    let finish = move || {
        let mut unfinished = shared.received_snapshots.unfinished.lock();
        let receiver = unfinished.take_if(|it| it.offer().number == number);
        receiver.ok_or(io::ErrorKind::Interrupted)?.finish(count)
    };
    copy.keep_snapshot_if_wanted(id, finish).await
}

/// Adds all that the owner sends for the offer `number`, and returns its count of the blocks.
async fn add_all(copy: Arc<LocalCopy>, mut exchange: Exchange, number: u64) -> io::Result<u64> {
    let (copy, (queue, mut queued)) = (&copy, mpsc::channel(QUEUED_STEPS_MAX));
    let received = async move {
        loop {
            let place = queue.reserve().await.map_err(io::Error::other)?;
            let (runs, count) = next_batch(copy, &mut exchange).await?;
            place.send(runs);
            if let Some(count) = count {
                return Ok(count);
            }
        }
    };
    let added = async {
        while let Some(runs) = queued.recv().await {
            add(copy, number, runs).await?;
        }
        io::Result::Ok(())
    };
    tokio::try_join!(received, added).map(|(count, ())| count)
}

/// Receives some runs. If they are the last, it also returns how many blocks there have been in all.
async fn next_batch(
    copy: &LocalCopy,
    exchange: &mut Exchange,
) -> io::Result<(Vec<OldRun>, Option<u64>)> {
    let (mut runs, mut bytes) = (Vec::new(), 0);
    while bytes < step_bytes(&copy.drive_share) && runs.len() < BATCH_RUNS_MAX {
        match exchange.receive_with().await? {
            (Request::Blocks(list), mut payload) => {
                bytes += payload.len() as u64;
                for (blocks, has_data) in list {
                    let data = split_off(&mut payload, blocks, has_data);
                    let data = data.ok_or(io::ErrorKind::InvalidData)?;
                    runs.push(OldRun { blocks, data });
                }
            }
            (Request::Finish(count), _) => return Ok((runs, Some(count))),
            _ => return Err(io::ErrorKind::InvalidData.into()),
        }
    }
    Ok((runs, None))
}

fn split_off(payload: &mut Bytes, blocks: BlockRange, has_data: bool) -> Option<Bytes> {
    let count = blocks.end.checked_sub(blocks.start)? * u64::from(has_data);
    let bytes = usize::try_from(count.checked_mul(BLOCK_BYTES)?).ok()?;
    (bytes <= payload.len()).then(|| payload.split_to(bytes))
}

/// Adds `runs` to the unfinished snapshot, which must be that of the offer `number`.
async fn add(copy: &Arc<LocalCopy>, number: u64, runs: Vec<OldRun>) -> io::Result<()> {
    copy.drive_share.rest().await;
    let (copy, turns) = (
        Arc::clone(copy),
        LaneQueue::for_writing(&copy.drive_share.queue),
    );
    unblock(move || {
        let mut unfinished = copy.received_snapshots.unfinished.lock();
        let receiver = unfinished.as_mut().filter(|it| it.offer().number == number);
        let receiver = receiver.ok_or(io::ErrorKind::Interrupted)?;
        let bytes = runs.iter().map(|it| it.data.len() as u64).sum();
        let added = turns.in_turn(bytes, || receiver.add(&runs));
        unfinished.take_if(|_| added.is_err());
        drop(unfinished);
        added.inspect_err(|_| drop(copy.volume.keep_up_history()))
    })
    .await
}
