//! The last few samples of one figure.

use std::collections::VecDeque;

use tidewater_api::health::{SAMPLES, Spread};

#[derive(Debug, Default)]
pub(super) struct Samples(VecDeque<u32>);

impl Samples {
    pub(super) fn add(&mut self, sample: impl TryInto<u32>) {
        self.0.truncate(SAMPLES - 1);
        self.0.push_front(sample.try_into().unwrap_or(u32::MAX));
    }

    pub(super) fn latest(&self) -> u32 {
        *self.0.front().unwrap_or(&0)
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Samples that have yet to be taken count as zero, so that little evidence accuses nothing.
    pub(super) fn spread(&self) -> Spread {
        let mut sorted: [u32; SAMPLES] = std::array::from_fn(|at| *self.0.get(at).unwrap_or(&0));
        sorted.sort_unstable();
        Spread {
            low: sorted[1],
            high: sorted[SAMPLES - self.0.len().clamp(1, 2)],
        }
    }
}
