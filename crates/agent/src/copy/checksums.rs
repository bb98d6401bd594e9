//! Runs the background work on a copy's checksums.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewater_ownership::Validity;
use tidewater_version::Version;
use tidewater_volume::Checksums;
use tokio::time::sleep;

use super::handle::LocalCopy;
use super::mending::{keep_mended, run};
use super::unchecked::{keep_compared, note_unchecked};

/// The time between two rounds of upkeep, which is as often as a log is settled. The constants here are judgements.
pub(super) const UPKEEP_INTERVAL: Duration = Duration::from_secs(2);
/// After each step of proving or comparing, its drive is left alone for this many times as long as the step took.
pub(super) const REST_FACTOR: u32 = 3;
/// The pause after an error. A drive may spend many seconds on a bad sector.
const PAUSE_MAX: Duration = Duration::from_secs(60);
/// How often the blocks that could not be read get another try, if nothing else reads them.
const RETRY_INTERVAL: Duration = Duration::from_secs(600);

/// Gives a live copy checksums, once a controller has admitted this agent. Returns whether it has any.
pub(super) fn start_if_due(copy: &LocalCopy) -> bool {
    copy.volume.image().checksums().is_some_and(|sums| {
        if copy.context.has_version(Version::FIRST) && is_live(copy) {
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
                copy.context.await_version(Version::FIRST).await;
            }
            if !start_if_due(copy) {
                return;
            }
            tokio::join!(
                keep_up(sums),
                prove(copy, sums),
                keep_mended(copy, sums),
                keep_compared(copy)
            );
        };
        Box::pin(work).await;
    }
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
    let mut retried_at = Instant::now();
    loop {
        if retried_at.elapsed() > RETRY_INTERVAL {
            sums.retry_unreadable();
            retried_at = Instant::now();
        }
        let bytes = sums.unproven_bytes();
        if bytes > 0 && is_live(copy) && note_unchecked(copy, sums).await {
            tracing::info!(bytes, "computing checksums");
            while sums.has_unproven_blocks() && is_live(copy) {
                let turn = copy.drive.proving.lock().await;
                let began = Instant::now();
                let result = run(sums, Checksums::prove_some).await;
                sleep(PAUSE_MAX.min(REST_FACTOR * began.elapsed())).await;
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

fn is_live(copy: &LocalCopy) -> bool {
    copy.volume.epochs().validity == Validity::Live
}
