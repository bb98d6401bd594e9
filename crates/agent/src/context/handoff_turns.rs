//! Makes the handoffs that leave one host take turns.
//!
//! A guest's pause includes a sync at each end and a write to the registry. Handoffs that run together
//! wait for each other's, and twenty are ready at once when a prepared evacuation is started. A handoff
//! waits for its turn while its guest still runs. `journal/preparation.md` has the measurements.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Semaphore;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

/// How many handoffs have a turn at once. With four, twenty handoffs took no longer than with no limit,
/// and paused their guests for half as long.
const AT_ONCE: usize = 4;
/// A turn passes on after this long, so that a slow or dead destination holds up no other disk. The
/// value is a judgement, and is several times the length of a usual handoff.
const TURN_MAX: Duration = Duration::from_millis(100);

/// The turns of one host's handoffs, which are given in order of arrival.
#[derive(Debug)]
pub(crate) struct HandoffTurns(Arc<Semaphore>);

impl Default for HandoffTurns {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(AT_ONCE)))
    }
}

impl HandoffTurns {
    /// Waits for a turn, which lasts until `ended` is cancelled or its time is up.
    pub(crate) async fn take(&self, ended: CancellationToken) {
        let turn = Arc::clone(&self.0).acquire_owned().await;
        tokio::spawn(async move {
            timeout(TURN_MAX, ended.cancelled()).await.ok();
            drop(turn);
        });
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_turn_passes_on_when_its_handoff_ends_or_has_taken_too_long() {
        let turns = HandoffTurns::default();
        let began = Instant::now();
        let first = CancellationToken::new();
        turns.take(first.clone()).await;
        first.cancel();
        for _ in 0..AT_ONCE {
            turns.take(CancellationToken::new()).await;
        }
        assert_eq!(began.elapsed(), Duration::ZERO);
        turns.take(CancellationToken::new()).await;
        assert_eq!(began.elapsed(), TURN_MAX);
    }
}
