//! Sends an owner's snapshots to its replicas. [`tidewater_volume::SnapshotSender`] says why the steps are in this order.
//!
//! ```text
//! owner                                              replica
//!   │ Ask, with the snapshots that it holds ───────────▶│
//!   │◀────────────────── Holds, with any offer that it has not finished
//!   │ Offer ───────────────────────────────────────────▶│ takes its anchor, or finds it again
//!   │◀────────────────── Accepted, with the blocks that it has
//!   │ Blocks, again and again, and then Finish ────────▶│ keeps the snapshot
//!   │ Ask ─────────────────────────────────────────────▶│
//! ```
//!
//! The connection stays open, and the owner asks again every few seconds, since a replica may lose a snapshot at any time.

mod lost_blocks;
mod owner;
mod rebuild;
mod replica;

use std::io;

use serde::{Deserialize, Serialize};
use tidewater_mirror::DriveShare;
use tidewater_ownership::SnapshotId;
use tidewater_transport::ThreadPool;
use tidewater_volume::{AnchorState, BlockRange, SnapshotOffer};
use tokio_util::sync::CancellationToken;

pub(in crate::copy) use self::owner::{SentSnapshots, keep_sent};
pub(in crate::copy) use self::rebuild::fetch_snapshots;
pub(crate) use self::rebuild::lend_snapshots;
pub(in crate::copy) use self::replica::ReceivedSnapshots;
pub(crate) use self::replica::take_snapshots;

/// Each end gives its drive this much at a time, or a quarter while guests use that. It is a judgement.
const STEP_BYTES: u64 = 4 << 20;
/// This many steps may wait between the drive and the connection, so that neither stops while the other stalls.
const QUEUED_STEPS_MAX: usize = 2;

#[derive(Debug, Serialize, Deserialize)]
enum Request {
    /// If the owner `wants_check`, the replica first reads all its old blocks.
    Ask {
        holds: Vec<SnapshotId>,
        wants_check: bool,
    },
    Offer(Box<SnapshotOffer>),
    /// The payload has the data of the runs that are marked as having any.
    Blocks(Vec<(BlockRange, bool)>),
    /// The snapshot's differences have this many blocks.
    Finish(u64),
}

#[derive(Debug, Serialize, Deserialize)]
enum Reply {
    /// Another reply will follow.
    Busy,
    Holds {
        holds: Vec<SnapshotId>,
        unfinished: Option<u64>,
    },
    Accepted(AnchorState),
    /// This is the connection's last frame.
    Failed(String),
}

fn step_bytes(drive_share: &DriveShare) -> u64 {
    match drive_share.queue.has_guests(std::time::Instant::now()) {
        true => STEP_BYTES / 4,
        false => STEP_BYTES,
    }
}

/// Runs `work` on a thread of `pool`, until it ends or the caller is dropped. On the thread that makes the agent's decisions, the
/// transfers of all disks would share one core for their checksums and TLS.
async fn on_thread<T: Send + 'static>(
    pool: &'static ThreadPool,
    group: u64,
    work: impl Future<Output = io::Result<T>> + Send + 'static,
) -> io::Result<T> {
    let dropped = CancellationToken::new();
    let _guard = dropped.clone().drop_guard();
    let ended = pool.run(group, || dropped.run_until_cancelled_owned(work));
    ended.await?.ok_or(io::ErrorKind::Interrupted)?
}
