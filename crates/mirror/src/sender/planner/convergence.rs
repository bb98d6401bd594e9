//! Decides whether a move mirrors the guest's writes, or marks them as dirty for a later pass.
//!
//! Mirroring saves a read for each write, and leaves nothing to do when the pass ends. Marking
//! sends a block once however often it is rewritten, and never needs backpressure. So a move
//! mirrors for as long as that costs nothing, then makes passes for as long as they shrink, and
//! only then mirrors with backpressure.
//!
//! A background move may run for hours. It mirrors whenever it can, because passes would read each of
//! the guest's writes back from the drive (`journal/preparation.md`).
//!
//! `journal/convergence.md` compares this policy with the others. Its thresholds are judgements.

use std::time::{Duration, Instant};

/// Mirroring wastes too much of the link once this share of the writes are rewrites.
const REWRITES_MAX: f64 = 0.4;
/// A guest that has filled its window may only have met a slow moment, so mirroring is tried again
/// after this long.
const RETRY_MIN: Duration = Duration::from_millis(250);
/// The wait before a retry doubles each time that mirroring lasts for less than this.
const STABLE_AFTER: Duration = Duration::from_secs(1);

/// How a move treats the guest's writes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Mode {
    /// Writes are mirrored, without backpressure.
    #[default]
    Eager,
    /// Writes are marked as dirty, and a later pass copies their blocks.
    Passes,
    /// Writes are mirrored, with backpressure if the link cannot keep up.
    Converging,
}

/// What the planner knows about a move at the start of a planning round.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Observation {
    /// The number of the pass that is under way. The first pass is 1.
    pub pass: u64,
    pub bytes_remaining: u64,
    /// Until the first pass has reached the end of the disk, `bytes_remaining` is an estimate.
    pub is_scanned: bool,
    /// The data that the guest has added ahead of the first pass, which that pass had to copy too.
    pub added_bytes: u64,
    /// The data that the first pass has left for the second on purpose.
    pub deferred_bytes: u64,
    /// With this little left, another pass would gain nothing.
    pub negligible_bytes: u64,
    /// The share of the guest's recent writes that went to blocks which it had just written.
    pub rewrites: f64,
    /// Whether the guest is a whole window ahead of the peer, or the peer is too slow to have room for it.
    pub is_window_full: bool,
}

/// The state machine that chooses a move's [`Mode`].
#[derive(Debug, Default)]
pub(crate) struct Convergence {
    mode: Mode,
    /// The pass under way, and how much there was to send when it began.
    pass: Option<(u64, u64)>,
    /// When eager mirroring will be, or was last, tried again, and the length of the wait before
    /// that.
    retry: Option<(Instant, Duration)>,
}

impl Convergence {
    pub(crate) fn mode(&self) -> Mode {
        self.mode
    }

    /// Returns the mode that a background move is to use from now on. It makes passes until little is
    /// left, and then mirrors for as long as the link has room. It never applies backpressure.
    ///
    /// Mirroring begins only while the stream `has_tokens`. On a full link its writes would only wait in
    /// memory.
    pub(crate) fn observe_in_background(
        &mut self,
        observation: Observation,
        has_tokens: bool,
    ) -> Mode {
        let is_near =
            observation.is_scanned && observation.bytes_remaining <= observation.negligible_bytes;
        let has_room = !observation.is_window_full && (has_tokens || self.mode == Mode::Eager);
        let may_mirror = is_near && has_room;
        self.mode = if may_mirror {
            Mode::Eager
        } else {
            Mode::Passes
        };
        self.mode
    }

    /// Returns the mode to use from now on. Passes go on while each leaves at most half of what it
    /// found. A move never leaves [`Mode::Converging`].
    pub(crate) fn observe(&mut self, observation: Observation, now: Instant) -> Mode {
        let Observation {
            pass,
            bytes_remaining,
            ..
        } = observation;
        let is_new_pass = self.pass.is_none_or(|(current, _)| current != pass);
        let found = is_new_pass
            .then(|| self.pass.replace((pass, bytes_remaining)))
            .flatten();
        let has_stopped_shrinking = found.is_some_and(|(ended, bytes)| match ended {
            // An heir begins at pass 0, which copies nothing.
            0 => false,
            // A pass is judged by what the guest dirtied during it, against all that it covered.
            1 => {
                bytes_remaining.saturating_sub(observation.deferred_bytes)
                    > (bytes + observation.added_bytes) / 2
            }
            _ => bytes_remaining > bytes / 2,
        });
        let is_free = !observation.is_window_full && observation.rewrites <= REWRITES_MAX;
        // Only the first pass measures rewrites.
        let may_retry = pass <= 1 && self.retry.is_some_and(|(at, _)| now >= at);
        if has_stopped_shrinking
            || (observation.is_scanned && bytes_remaining <= observation.negligible_bytes)
        {
            self.mode = Mode::Converging;
        } else if self.mode == Mode::Eager && !is_free {
            let failed = self
                .retry
                .filter(|(tried_at, _)| now < *tried_at + STABLE_AFTER);
            let wait = failed.map_or(RETRY_MIN, |(_, wait)| wait * 2);
            self.mode = Mode::Passes;
            self.retry = Some((now + wait, wait));
        } else if self.mode == Mode::Passes && is_free && may_retry {
            self.mode = Mode::Eager;
        }
        self.mode
    }
}

#[cfg(test)]
mod tests {
    use super::Mode::{Converging, Eager, Passes};
    use super::*;

    /// The steps come a fifth of a second apart.
    fn modes<const N: usize>(steps: [(u64, u64, f64, bool); N]) -> [Mode; N] {
        let mut convergence = Convergence::default();
        let mut now = Instant::now();
        steps.map(|(pass, gib, rewrites, is_window_full)| {
            let bytes_remaining = gib << 30;
            let negligible_bytes = 32 << 20;
            now += Duration::from_millis(200);
            let observation = Observation {
                pass,
                bytes_remaining,
                is_scanned: pass > 1 || gib == 0,
                added_bytes: 0,
                deferred_bytes: 0,
                negligible_bytes,
                rewrites,
                is_window_full,
            };
            convergence.observe(observation, now)
        })
    }

    #[test]
    fn a_guest_that_scatters_its_writes_is_mirrored_from_the_start() {
        let steps = [(1, 8, 0.0, false), (1, 1, 0.3, false), (1, 0, 0.3, false)];
        assert_eq!(modes(steps), [Eager, Eager, Converging]);
    }

    #[test]
    fn the_empty_pass_with_which_a_return_begins_brings_no_backpressure() {
        assert_eq!(modes([(0, 1, 0.0, false), (1, 1, 0.0, false)]), [Eager; 2]);
    }

    #[test]
    fn a_hot_guest_gets_passes_until_one_fails_to_halve() {
        let steps = [(1, 8), (2, 4), (3, 2), (3, 9), (4, 2), (4, 1)]
            .map(|(pass, gib)| (pass, gib, 0.9, false));
        assert_eq!(
            modes(steps),
            [Passes, Passes, Passes, Passes, Converging, Converging]
        );
    }

    #[test]
    fn a_background_move_mirrors_from_when_it_is_near_and_has_tokens_until_its_window_is_full() {
        let mut convergence = Convergence::default();
        let steps = [
            (1 << 30, true, false),
            (0, false, false),
            (0, true, false),
            (0, false, false),
            (0, true, true),
        ];
        let modes = steps.map(|(bytes_remaining, has_tokens, is_window_full)| {
            let observation = Observation {
                pass: 2,
                bytes_remaining,
                is_scanned: true,
                added_bytes: 0,
                deferred_bytes: 0,
                negligible_bytes: 32 << 20,
                rewrites: 1.0,
                is_window_full,
            };
            convergence.observe_in_background(observation, has_tokens)
        });
        assert_eq!(modes, [Passes, Passes, Eager, Eager, Passes]);
    }

    #[test]
    fn a_burst_interrupts_eager_mirroring_instead_of_being_held_back_and_longer_if_it_returns() {
        let bursts = [false, true, false, false, true, false, false, false];
        assert_eq!(
            modes(bursts.map(|is_window_full| (1, 8, 0.0, is_window_full))),
            [Eager, Passes, Passes, Eager, Passes, Passes, Passes, Eager]
        );
    }
}
