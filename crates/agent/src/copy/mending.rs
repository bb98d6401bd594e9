//! Repairs an owner's damaged blocks from any other copy of its disk.
//!
//! The block's checksum decides which data is right, so it does not matter how old that copy is. A replica's blocks are
//! repaired by its stream instead, like its bad sectors.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tidewater_device::{BlockDevice, Error, Reply, Request};
use tidewater_ownership::{CopyLocation, Epoch};
use tidewater_volume::{
    BLOCK_BYTES, BlockRange, BlockSet, Checksums, FrozenView, Volume, block_count, unblock,
};
use tokio::time::{sleep, timeout};

use super::handle::LocalCopy;
use super::point_reader::ReadError;
use crate::export::frozen_view::FrozenDevice;
use crate::peer::handshake::{PeerRequest, PeerResponse, dial};

/// The pause between two tries at the same blocks doubles within these bounds. The constants here are judgements.
const PAUSE_MIN: Duration = Duration::from_secs(2);
const PAUSE_MAX: Duration = Duration::from_secs(60);
/// How long a guest's read waits for a repair. It is well below the 30 s after which Linux calls a disk hung.
const GUEST_PATIENCE: Duration = Duration::from_secs(10);
/// The pause before a replica is asked again for a guest. It may have been behind, or restarting.
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// A standby that lags by more than this has an alert.
const CATCH_UP_PATIENCE: Duration = Duration::from_secs(5);
/// This many blocks fit in one response.
pub(super) const LENT_BLOCKS_MAX: usize = 12;

/// Runs `work` on a thread that may block.
pub(super) async fn run<T: Send + 'static>(
    sums: &Arc<Checksums>,
    work: impl FnOnce(&Checksums) -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    let (sums, span) = (Arc::clone(sums), tracing::Span::current());
    unblock(move || span.in_scope(|| work(&sums))).await
}

/// Repairs what a scrub, a move or a backup has found.
pub(super) async fn keep_mended(copy: &LocalCopy, sums: &Arc<Checksums>) {
    let (mut tried, mut tried_at) = (Vec::new(), Instant::now());
    let mut pause = PAUSE_MIN;
    loop {
        sleep(PAUSE_MIN).await;
        if sums.has_unlisted_damage()
            && let Err(error) = run(sums, Checksums::list_more_damage).await
        {
            tracing::debug!(%error, "cannot read further damaged blocks");
        }
        let damaged = sums.damaged_blocks();
        if damaged.is_empty() || (damaged == tried && tried_at.elapsed() < pause) {
            continue;
        }
        pause = if damaged == tried {
            PAUSE_MAX.min(2 * pause)
        } else {
            PAUSE_MIN
        };
        if let Err(error) = run(sums, forget_passing_damage).await {
            tracing::debug!(%error, "cannot read the damaged blocks again");
        }
        fetch(copy, sums, BlockRange::new(0, u64::MAX)).await;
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

fn damaged_in(sums: &Checksums, blocks: BlockRange) -> Vec<u64> {
    let mut damaged = sums.damaged_blocks();
    damaged.retain(|block| blocks.contains(*block));
    damaged
}

/// On an owner: asks every other copy once for the damaged ones among `blocks`. Returns whether a replica may yet get them.
async fn fetch(copy: &LocalCopy, sums: &Arc<Checksums>, blocks: BlockRange) -> bool {
    let record = copy.record_cache.record();
    let Some(record) = record.filter(|_| copy.volume.gate().is_open()) else {
        return false;
    };
    let others = record.copies().filter(|(at, _)| at.copy != copy.id());
    let mut asked =
        FuturesUnordered::from_iter(others.map(|(at, _)| fetch_from(copy, sums, at, blocks)));
    while !damaged_in(sums, blocks).is_empty()
        && let Some(result) = asked.next().await
    {
        if let Err(error) = result {
            tracing::debug!(%error, "cannot repair the image from another copy");
        }
    }
    let may_get_them = |at: &CopyLocation| {
        let lacking = copy
            .mirror(at.copy)
            .map_or(Vec::new(), |it| it.peers_unreadable());
        lacking.iter().all(|run| run.overlap(blocks).is_none())
    };
    record.replica_locations().any(may_get_them)
}

async fn fetch_from(
    copy: &LocalCopy,
    sums: &Arc<Checksums>,
    other: &CopyLocation,
    blocks: BlockRange,
) -> Result<(), ReadError> {
    for wanted in damaged_in(sums, blocks).chunks(LENT_BLOCKS_MAX) {
        let is_current = wanted.iter().any(|it| sums.is_partly_overwritten(*it))
            && catches_up(copy, other).await;
        let (from, blocks) = (copy.id(), wanted.to_vec());
        let hello = copy.hello(other, PeerRequest::DamagedBlocks { from, blocks });
        let (_, PeerResponse::Blocks(found)) = dial(&copy.context, other, &hello).await? else {
            return Err(ReadError::UnexpectedResponse);
        };
        let is_newest_point = found.len() > wanted.len();
        // The standby may have writes that are still staged here, and a frozen view must not see those early.
        let may_replace = is_current
            && is_newest_point
            && !copy.volume.differences().get().contains(&other.copy)
            && applies_staged(&copy.volume).await;
        let lent = Vec::from_iter(wanted.iter().copied().zip(found));
        let repair = move |sums: &Checksums| {
            let (mut repaired, mut others) = (Vec::new(), Vec::new());
            let sorted = lent.into_iter().try_for_each(|(block, mut data)| {
                if is_current && sums.accept_current(block, &data, may_replace)? {
                    repaired.push(block);
                } else {
                    sums.add_overwritten(block, &mut data)?;
                    others.push((block, data.into()));
                }
                Ok(())
            });
            // A block that cannot be read must not keep the earlier ones from being repaired.
            repaired.extend(sums.repair_all(others)?);
            sorted.map(|()| repaired)
        };
        for block in run(sums, repair).await? {
            let offset = block * BLOCK_BYTES;
            tracing::warn!(parent: copy.span(), offset, from = %other.host, "repaired a damaged block");
        }
    }
    Ok(())
}

/// Brings every write so far into the image, and returns whether that has succeeded.
async fn applies_staged(volume: &Volume) -> bool {
    let tracker = volume.tracker();
    unblock(move || tracker.is_some_and(|it| it.apply_staged().is_ok())).await
}

/// Returns whether `other` is a standby that soon has every write so far.
async fn catches_up(copy: &LocalCopy, other: &CopyLocation) -> bool {
    let asked = Instant::now();
    while let Some(as_of) = copy.mirror(other.copy).and_then(|it| it.stats().as_of) {
        if as_of >= asked || asked.elapsed() > CATCH_UP_PATIENCE {
            return as_of >= asked;
        }
        sleep(RETRY_INTERVAL).await;
    }
    false
}

/// Answers an owner's `request` for damaged blocks. It blocks.
pub(crate) fn lend(volume: &Volume, request: &PeerRequest) -> PeerResponse {
    match request {
        PeerRequest::DamagedBlocks { blocks, .. } => {
            PeerResponse::Blocks(lend_blocks(volume, blocks))
        }
        PeerRequest::SnapshotBlocks {
            snapshot, blocks, ..
        } => {
            let blocks = &blocks[..blocks.len().min(LENT_BLOCKS_MAX)];
            (volume.lend_snapshot_blocks(*snapshot, blocks)).map_or_else(
                |error| PeerResponse::Refused(error.to_string()),
                PeerResponse::Blocks,
            )
        }
        _ => PeerResponse::Blocks(Vec::new()),
    }
}

/// Returns what `volume` holds in each of `blocks`, or nothing where it cannot read that. One more empty block
/// follows if they are from a standby's newest recovery point. It blocks.
fn lend_blocks(volume: &Volume, blocks: &[u64]) -> Vec<Vec<u8>> {
    // A standby's image may lack its newest recovery point.
    let frozen_view =
        match volume.epochs().won == Epoch::UNINITIALIZED && volume.replica().point().is_some() {
            true => volume.replica().open_frozen_view(u64::MAX).ok().flatten(),
            false => None,
        };
    let size_bytes = (frozen_view.as_ref()).map_or(volume.size_bytes(), |it| it.size_bytes());
    let read = |&block: &u64| {
        (block < block_count(size_bytes) && volume.given_back_file().is_none()).then_some(())?;
        let bytes = BlockRange::single(block).to_bytes(size_bytes);
        match &frozen_view {
            Some(frozen_view) => frozen_view.read_with_marks(bytes).ok(),
            None => volume.image().read(bytes).ok(),
        }
    };
    let found = (blocks.iter().take(LENT_BLOCKS_MAX)).map(|it| read(it).unwrap_or_default());
    Vec::from_iter(found.chain(frozen_view.is_some().then(Vec::new)))
}

impl LocalCopy {
    /// Carries out `request` on one of this copy's frozen views. A read waits for a repair, as a guest's does.
    pub(crate) async fn execute_on(
        &self,
        frozen_view: &Arc<FrozenView>,
        request: Request,
    ) -> Result<Reply, Error> {
        let device = FrozenDevice(Arc::clone(frozen_view));
        let reply = device.execute(request.clone()).await;
        if let (Err(Error::Io(_)), &Request::Read { offset, length }) = (&reply, &request)
            && let Some(sums) = self.volume.image().checksums()
            && let blocks = BlockRange::covering(offset..offset + u64::from(length))
            && Box::pin(self.repair_for_guest(sums, blocks)).await
        {
            return device.execute(request).await;
        }
        reply
    }

    /// Follows a guest's read of `blocks` that has failed. Returns whether they are worth reading again.
    pub(super) async fn repair_for_guest(&self, sums: &Arc<Checksums>, blocks: BlockRange) -> bool {
        // The list of damaged blocks cannot tell, because another reader may have had them repaired by now.
        if !sums.has_ever_failed() {
            return false;
        }
        let is_sound = || damaged_in(sums, blocks).is_empty();
        let repair = async {
            while !is_sound() {
                let turn = self.repairing.lock().await;
                let has_hope = fetch(self, sums, blocks).await;
                drop(turn);
                if is_sound() {
                    return list_as_unreadable(self, sums).await;
                } else if !has_hope {
                    return;
                }
                sleep(RETRY_INTERVAL).await;
            }
        };
        timeout(GUEST_PATIENCE, repair).await.ok();
        // A read that meets a closed gate is passed on to the next owner.
        is_sound() || !self.volume.gate().is_open()
    }
}
