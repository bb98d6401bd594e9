//! Compares an owner with its standby in the blocks that it has taken unchecked, as after a crash.
//!
//! Damage in such a block gets a checksum like any data, and the standby may have the only sound version. The owner
//! reports each standby that it has yet to compare, so that its copy does not expire if it is replaced first.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewater_mirror::VerifyMode;
use tidewater_ownership::{CopyLocation, Epoch};
use tidewater_volume::{BlockRange, Checksums, unblock};
use tokio::time::{sleep, timeout};

use super::checksums::{REST_FACTOR, UPKEEP_INTERVAL};
use super::handle::LocalCopy;
use super::verify::compare;

/// A standby that lags by more than this, or takes longer for one part, is given no further work for now. It is the
/// lag that raises an alert.
const PATIENCE: Duration = Duration::from_secs(5);

/// Lists an owner's standbys as uncompared in the unproven blocks. Returns whether those may now get checksums.
pub(super) async fn note_unchecked(copy: &LocalCopy, sums: &Arc<Checksums>) -> bool {
    if copy.volume.epochs().won == Epoch::UNINITIALIZED {
        return true;
    }
    let Some(record) = copy.record_cache.record() else {
        return false;
    };
    let standbys = Vec::from_iter(record.standby_locations().map(|at| at.copy));
    let (volume, sums) = (Arc::clone(&copy.volume), Arc::clone(sums));
    let is_gone = move |other| record.role(other).is_none();
    let add = move || (volume.uncompared()).add(&standbys, &sums.unproven_runs(), is_gone);
    if let Err(error) = unblock(add).await {
        tracing::warn!(%error, "a restart would forget that the standby has yet to be compared");
    }
    true
}

/// Compares what is listed, for as long as the copy is open. It takes turns with the other background reads of its drive.
pub(super) async fn keep_compared(copy: &LocalCopy) {
    loop {
        while next_part(copy).is_some() {
            let turn = copy.drive.proving.lock().await;
            let began = Instant::now();
            let is_done = timeout(PATIENCE, compare_next_part(copy)).await;
            sleep(PATIENCE.min(REST_FACTOR * began.elapsed())).await;
            drop(turn);
            if is_done != Ok(Some(())) {
                break;
            }
        }
        sleep(UPKEEP_INTERVAL).await;
    }
}

/// Returns a standby that can be compared now, and the block at which to begin.
fn next_part(copy: &LocalCopy) -> Option<(CopyLocation, u64)> {
    let record = copy.record_cache.record()?;
    (copy.volume.gate().is_open() && record.foreground_move().is_none()).then_some(())?;
    record.standby_locations().find_map(|standby| {
        let from = copy.volume.uncompared().next_block(standby.copy)?;
        let mirror = copy.mirror(standby.copy)?;
        let status = *mirror.status().borrow();
        let follows = status.is_connected && mirror.stats().as_of?.elapsed() < PATIENCE;
        (follows && !status.is_lost).then(|| (standby.clone(), from))
    })
}

/// A difference is stored and reported like one that a scrub has found.
async fn compare_next_part(copy: &LocalCopy) -> Option<()> {
    let (standby, from) = next_part(copy)?;
    let part = compare(copy, &standby, VerifyMode::Scrub { from }).await;
    let end = part.ok().map(|it| it.end_block).filter(|end| *end > from)?;
    let (volume, compared) = (Arc::clone(&copy.volume), BlockRange::new(from, end));
    let note = move || volume.uncompared().note_compared(standby.copy, compared);
    (unblock(note).await)
        .inspect_err(|error| tracing::debug!(%error, "a restart would compare the standby again"))
        .ok()
}
