//! Runs the background work on a copy's checksums, and repairs an owner's damaged blocks from its standby.
//!
//! A replica's blocks are repaired by its stream instead, which asks the owner for them.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewater_nbd::{Client, ClientError};
use tidewater_ownership::{CopyLocation, Validity};
use tidewater_version::Version;
use tidewater_volume::{BlockRange, BlockSet, Checksums, block_count, unblock};
use tokio::time::{sleep, timeout};

use super::handle::LocalCopy;
use super::point_reader::{ReadError, read_bytes};
use crate::peer::handshake::{PeerRequest, PeerResponse, dial};

/// The time between two rounds of upkeep, which is as often as a log is settled. The constants here are judgements.
const UPKEEP_INTERVAL: Duration = Duration::from_secs(2);
/// After each step of proving, its drive is left alone for this many times as long as the step took.
const PROVING_REST_FACTOR: u32 = 3;
/// The pause after an error. A drive may spend many seconds on a bad sector.
const PAUSE_MAX: Duration = Duration::from_secs(60);
/// How long a guest's read waits for a repair. It is well below the 30 s after which Linux calls a disk hung.
const GUEST_PATIENCE: Duration = Duration::from_secs(10);
/// The pause before a standby is asked again for a guest. It may have been behind, or restarting.
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// Gives a live copy checksums, once no host can go back to a version without them. Returns whether it has any.
pub(super) fn start_if_due(copy: &LocalCopy) -> bool {
    copy.volume.image().checksums().is_some_and(|sums| {
        if copy.context.has_version(Version::CHECKSUMS) && is_live(copy) {
            sums.start();
        }
        sums.is_started()
    })
}

/// Does the background work for as long as the copy is open, if it has checksums.
pub(super) async fn keep_checked(copy: &LocalCopy) {
    if let Some(sums) = copy.volume.image().checksums() {
        let work = async {
            if !sums.is_started() {
                copy.context.await_version(Version::CHECKSUMS).await;
            }
            if !start_if_due(copy) {
                return;
            }
            tokio::join!(keep_up(sums), prove(copy, sums), repair(copy, sums));
        };
        Box::pin(work).await;
    }
}

async fn run<T: Send + 'static>(
    sums: &Arc<Checksums>,
    work: impl FnOnce(&Checksums) -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    let (sums, span) = (Arc::clone(sums), tracing::Span::current());
    unblock(move || span.in_scope(|| work(&sums))).await
}

async fn keep_up(sums: &Arc<Checksums>) {
    let mut has_failed = false;
    loop {
        if sums.needs_upkeep() {
            let failure = run(sums, Checksums::keep_up).await.err();
            if let Some(error) = failure.as_ref().filter(|_| !has_failed) {
                tracing::warn!(%error, "cannot store the checksums; will try again");
            }
            has_failed = failure.is_some();
        }
        sleep(UPKEEP_INTERVAL).await;
    }
}

async fn prove(copy: &LocalCopy, sums: &Arc<Checksums>) {
    loop {
        let bytes = sums.unproven_bytes();
        if bytes > 0 && is_live(copy) {
            tracing::info!(bytes, "computing checksums");
            while sums.has_unproven_blocks() && is_live(copy) {
                let turn = copy.drive.proving.lock().await;
                let began = Instant::now();
                let result = run(sums, Checksums::prove_some).await;
                sleep(PAUSE_MAX.min(PROVING_REST_FACTOR * began.elapsed())).await;
                drop(turn);
                if let Err(error) = result {
                    tracing::warn!(%error, "cannot compute some checksums; will try again");
                    sleep(PAUSE_MAX).await;
                }
            }
            tracing::info!(
                bytes_left = sums.unproven_bytes(),
                "done computing checksums"
            );
        }
        sleep(UPKEEP_INTERVAL).await;
    }
}

/// Repairs what a scrub, a move or a backup has found.
async fn repair(copy: &LocalCopy, sums: &Arc<Checksums>) {
    let (mut tried, mut tried_at) = (Vec::new(), Instant::now());
    let mut pause = UPKEEP_INTERVAL;
    loop {
        sleep(UPKEEP_INTERVAL).await;
        let damaged = sums.damaged_blocks();
        if damaged.is_empty() || (damaged == tried && tried_at.elapsed() < pause) {
            continue;
        }
        pause = if damaged == tried {
            PAUSE_MAX.min(2 * pause)
        } else {
            UPKEEP_INTERVAL
        };
        if let Err(error) = run(sums, forget_passing_damage).await {
            tracing::debug!(%error, "cannot read the damaged blocks again");
        }
        if let Some(standby) = source_of_repairs(copy)
            && let Err(error) = fetch(copy, sums, &standby, BlockRange::new(0, u64::MAX)).await
        {
            tracing::warn!(%error, "cannot repair the image from its standby; will try again");
        }
        list_as_unreadable(copy, sums).await;
        (tried, tried_at) = (damaged, Instant::now());
    }
}

/// Has the damaged blocks treated as bad sectors, also those that only a write has met, and ends that for repaired ones.
async fn list_as_unreadable(copy: &LocalCopy, sums: &Checksums) {
    let damaged = BlockSet::from_iter(sums.damaged_blocks().into_iter().map(BlockRange::single));
    let volume = Arc::clone(&copy.volume);
    unblock(move || {
        volume.unreadable().note(BlockRange::default(), &damaged);
        volume.unreadable().retry(volume.image());
    })
    .await;
}

/// Reads the damaged blocks again, up to the first that is still wrong.
fn forget_passing_damage(sums: &Checksums) -> io::Result<()> {
    for block in sums.damaged_blocks().into_iter().map(BlockRange::single) {
        sums.check(block)?;
        if !damaged_in(sums, block).is_empty() {
            break;
        }
    }
    Ok(())
}

fn is_live(copy: &LocalCopy) -> bool {
    copy.volume.epochs().validity == Validity::Live
}

fn source_of_repairs(copy: &LocalCopy) -> Option<CopyLocation> {
    let record = copy
        .record_cache
        .record()
        .filter(|_| copy.volume.gate().is_open())?;
    Some(record.standby.as_ref()?.location.clone())
}

fn damaged_in(sums: &Checksums, blocks: BlockRange) -> Vec<u64> {
    let mut damaged = sums.damaged_blocks();
    damaged.retain(|block| blocks.contains(*block));
    damaged
}

/// Asks `standby` once for each damaged block among `blocks`. It fails if the standby cannot read one of them.
async fn fetch(
    copy: &LocalCopy,
    sums: &Arc<Checksums>,
    standby: &CopyLocation,
    blocks: BlockRange,
) -> Result<(), ReadError> {
    let _turn = copy.repairing.lock().await;
    let damaged = damaged_in(sums, blocks);
    if damaged.is_empty() {
        return Ok(());
    }
    let hello = copy.hello(standby, PeerRequest::Point { from: copy.id() });
    let (client, size_bytes) = match dial(&copy.context, standby, &hello).await? {
        (connection, PeerResponse::Fetch { size_bytes, .. }) => {
            (Client::over(connection), size_bytes)
        }
        (_, PeerResponse::NoPoint) => return Ok(()),
        _ => return Err(ReadError::UnexpectedResponse),
    };
    let mut result = Ok(());
    for block in damaged
        .into_iter()
        .filter(|it| *it < block_count(size_bytes))
    {
        let bytes = BlockRange::single(block).to_bytes(size_bytes.min(copy.volume.size_bytes()));
        let offset = bytes.start;
        match read_bytes(&client, bytes).await {
            Ok(data) => {
                if run(sums, move |sums| sums.repair(block, data)).await? {
                    tracing::warn!(parent: copy.span(), offset, from = %standby.host, "repaired a damaged block");
                }
            }
            Err(error @ ReadError::Nbd(ClientError::Device(_))) => result = Err(error),
            Err(error) => return Err(error),
        }
    }
    list_as_unreadable(copy, sums).await;
    result
}

impl LocalCopy {
    /// Follows a guest's read of `blocks` that has failed. Returns whether they are worth reading again.
    pub(super) async fn repair_for_guest(&self, sums: &Arc<Checksums>, blocks: BlockRange) -> bool {
        let repair = async {
            while !damaged_in(sums, blocks).is_empty() {
                match fetch(self, sums, &source_of_repairs(self)?, blocks).await {
                    Err(ReadError::Nbd(ClientError::Device(tidewater_device::Error::Io(_)))) => {
                        return None;
                    }
                    Ok(()) if damaged_in(sums, blocks).is_empty() => {}
                    _ => sleep(RETRY_INTERVAL).await,
                }
            }
            Some(())
        };
        // A read that meets a closed gate is passed on to the next owner.
        matches!(timeout(GUEST_PATIENCE, repair).await, Ok(Some(())))
            || !self.volume.gate().is_open()
    }
}
