//! Whether a move mirrors the guest's writes, or marks them for a later pass.
//!
//! Mirroring saves a read for each write, and leaves nothing to do when the pass ends. Marking
//! sends a block once however often it is rewritten, and never holds the guest back. So a move
//! mirrors for as long as that is free, then makes passes for as long as they shrink, and only
//! then mirrors at the guest's expense.

/// Mirroring is no longer free once this share of the writes are rewrites.
const REWRITES_MAX: f64 = 0.4;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Mode {
    /// Mirror, and never hold the guest back.
    #[default]
    Eager,
    Passes,
    /// Mirror, and hold the guest back if the link can't keep up with it.
    Converging,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Observation {
    pub pass: u64,
    pub bytes_remaining: u64,
    /// With this little left, another pass would gain nothing.
    pub little_bytes: u64,
    pub rewrites: f64,
    /// Whether the guest is a whole window ahead of the peer.
    pub is_outrun: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Convergence {
    mode: Mode,
    /// The pass under way, and how much there was to send when it began.
    pass: Option<(u64, u64)>,
}

impl Convergence {
    pub(crate) fn mode(&self) -> Mode {
        self.mode
    }

    /// The mode only advances. Passes go on while each leaves at most half of what it found.
    pub(crate) fn observe(&mut self, seen: Observation) -> Mode {
        let Observation { pass, bytes_remaining, .. } = seen;
        let is_new_pass = self.pass.is_none_or(|(current, _)| current != pass);
        let found = is_new_pass.then(|| self.pass.replace((pass, bytes_remaining))).flatten();
        let has_stopped_shrinking = found.is_some_and(|(_, bytes)| bytes_remaining > bytes / 2);
        if has_stopped_shrinking || bytes_remaining <= seen.little_bytes {
            self.mode = Mode::Converging;
        } else if self.mode == Mode::Eager && (seen.is_outrun || seen.rewrites > REWRITES_MAX) {
            self.mode = Mode::Passes;
        }
        self.mode
    }
}

#[cfg(test)]
mod tests {
    use super::Mode::{Converging, Eager, Passes};
    use super::*;

    fn modes<const N: usize>(steps: [(u64, u64, f64, bool); N]) -> [Mode; N] {
        let mut convergence = Convergence::default();
        steps.map(|(pass, gib, rewrites, is_outrun)| {
            convergence.observe(Observation {
                pass,
                bytes_remaining: gib << 30,
                little_bytes: 32 << 20,
                rewrites,
                is_outrun,
            })
        })
    }

    #[test]
    fn a_guest_that_scatters_its_writes_is_mirrored_from_the_start() {
        let steps = [(1, 8, 0.0, false), (1, 1, 0.3, false), (1, 0, 0.3, false)];
        assert_eq!(modes(steps), [Eager, Eager, Converging]);
    }

    #[test]
    fn a_hot_guest_gets_passes_until_one_fails_to_halve() {
        let steps = [(1, 8), (2, 4), (3, 2), (3, 9), (4, 2), (4, 1)]
            .map(|(pass, gib)| (pass, gib, 0.9, false));
        assert_eq!(modes(steps), [Passes, Passes, Passes, Passes, Converging, Converging]);
    }

    #[test]
    fn a_burst_ends_eager_mirroring_instead_of_being_held_back() {
        assert_eq!(
            modes([(1, 8, 0.0, false), (1, 7, 0.0, true), (1, 6, 0.0, false)]),
            [Eager, Passes, Passes]
        );
    }
}
