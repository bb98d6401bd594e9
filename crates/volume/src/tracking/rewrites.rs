//! Estimates, from a sample, how often a guest writes a block that it wrote not long ago.

use std::collections::HashSet;

/// One block in this many is watched. The value is a judgement, and was not measured.
const SAMPLE: u64 = 16;
/// Bounds the estimate's memory. The set of watched blocks starts over when it reaches this size.
const WATCHED_MAX: usize = 1 << 16;
/// The estimate follows about this many of the latest samples. The value is a judgement, and was
/// not measured.
const WINDOW_SAMPLES: f64 = 256.0;

/// A moving average of the share of writes that go to a recently written block.
#[derive(Debug, Default)]
pub(crate) struct Rewrites {
    written: HashSet<u64>,
    share: f64,
}

impl Rewrites {
    /// Records a write of `blocks` blocks that starts at `first_block`.
    pub(crate) fn note(&mut self, first_block: u64, blocks: u64) {
        // Long writes are few, and each matters, so all of them are watched.
        let scattered = first_block.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
        if blocks < SAMPLE && !scattered.is_multiple_of(SAMPLE) {
            return;
        }
        if self.written.len() == WATCHED_MAX {
            self.written.clear();
        }
        let is_rewrite = !self.written.insert(first_block);
        let weight = (blocks / SAMPLE).clamp(1, 16) as f64 / WINDOW_SAMPLES;
        self.share += (f64::from(is_rewrite) - self.share) * weight;
    }

    /// Returns the estimate, from 0 to 1.
    pub(crate) fn share(&self) -> f64 {
        self.share
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn share_over(blocks: u64) -> f64 {
        let mut rewrites = Rewrites::default();
        let mut random = fastrand::Rng::with_seed(1);
        (0..100_000).for_each(|_| rewrites.note(random.u64(..blocks), 1));
        rewrites.share()
    }

    #[test]
    fn a_hot_region_shows_and_uniform_writes_do_not() {
        assert!(share_over(10_000) > 0.9);
        assert!(share_over(1 << 29) < 0.01);
    }
}
