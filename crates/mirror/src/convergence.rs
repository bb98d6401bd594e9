//! When a move stops marking the guest's writes for a later pass, and starts mirroring them.

use tidewater_volume::{BLOCK_BYTES, Marked};

/// With this little left, another pass would gain nothing.
const LITTLE_BYTES: u64 = 32 << 20;

/// Up to this much, what the guest wrote is still in the cache when a later pass wants it.
const CACHED_BYTES: u64 = 1 << 30;
/// Writes this long, on average, are no trouble to read back.
const SCATTERED_BLOCKS_MAX: u64 = 16;

#[derive(Debug, Default)]
pub(crate) struct Convergence {
    /// The pass under way, and how much there was to send when it began.
    pass: Option<(u64, u64)>,
    has_stopped_shrinking: bool,
}

impl Convergence {
    /// Another pass pays by sending a rewritten block only once, and costs a read for each write.
    /// For many small writes that seldom meet, it is all cost.
    pub(crate) fn consider(&mut self, marked: Marked, dirty_bytes: u64) {
        let is_scattered = marked.blocks < marked.writes * SCATTERED_BLOCKS_MAX;
        let seldom_meet = dirty_bytes / BLOCK_BYTES * 5 >= marked.blocks * 4;
        let is_futile = dirty_bytes >= CACHED_BYTES && is_scattered && seldom_meet;
        self.has_stopped_shrinking |= is_futile || tidewater_volume::experiment::is("eager");
    }

    /// Passes go on for as long as each leaves at most half of what it found.
    pub(crate) fn should_mirror(&mut self, pass: u64, bytes_remaining: u64) -> bool {
        if self.pass.is_none_or(|(current, _)| current != pass) {
            let found = self.pass.replace((pass, bytes_remaining)).map(|(_, bytes)| bytes);
            self.has_stopped_shrinking |= found.is_some_and(|found| bytes_remaining > found / 2);
        }
        self.has_stopped_shrinking |= bytes_remaining <= LITTLE_BYTES;
        self.has_stopped_shrinking
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mirroring_starts_with_the_first_pass_that_fails_to_halve() {
        let mut convergence = Convergence::default();
        let passes = [(1, 8), (1, 7), (2, 4), (3, 2), (3, 9), (4, 2), (4, 1)];
        let verdicts = passes.map(|(pass, gib)| convergence.should_mirror(pass, gib << 30));
        assert_eq!(verdicts, [false, false, false, false, false, true, true]);
    }
}
