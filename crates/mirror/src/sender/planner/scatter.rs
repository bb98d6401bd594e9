//! Tells whether a stream is copying small pieces.
//!
//! A file system takes those at a limited rate for each file, however idle its drive is. Such a stream cannot fill a fast
//! link, so the moves behind it must not wait for it.

/// A drive that fills a link of 25 Gb/s reads this much in the time that a file system needs for one piece.
const SMALL_PIECE_BYTES: u64 = 128 << 10;
/// Each batch makes the earlier ones count for one part in this many less. The value is a judgement.
const FORGETTING: u64 = 8;

/// The data of the latest copy batches, and the cost of their pieces.
#[derive(Debug, Default)]
pub(super) struct Scatter {
    data_bytes: u64,
    cost_bytes: u64,
}

impl Scatter {
    pub(super) fn count_batch(&mut self, data_bytes: u64, pieces: usize) {
        self.data_bytes = self.data_bytes - self.data_bytes / FORGETTING + data_bytes;
        // Even a dense disk has a piece for each batch, however small the rate limits make that.
        let cost_bytes = pieces.saturating_sub(1) as u64 * SMALL_PIECE_BYTES;
        self.cost_bytes = self.cost_bytes - self.cost_bytes / FORGETTING + cost_bytes;
    }

    /// Returns the rate of a plain copy that would be as much work as copying `bytes_per_second` of these pieces.
    pub(super) fn as_plain_rate(&self, bytes_per_second: u64) -> u64 {
        let scaled = bytes_per_second.saturating_mul(self.cost_bytes) / self.data_bytes.max(1);
        scaled.max(bytes_per_second)
    }

    pub(super) fn has_small_pieces(&self) -> bool {
        self.cost_bytes > self.data_bytes + FORGETTING
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn small_pieces_count_as_the_large_ones_that_would_be_as_much_work() {
        let rate_with = |pieces| {
            let mut scatter = Scatter::default();
            scatter.count_batch(512 << 10, pieces);
            scatter.as_plain_rate(100)
        };
        assert_eq!([1, 3, 33].map(rate_with), [100, 100, 800]);
    }

    #[test]
    fn the_latest_batches_decide() {
        let mut scatter = Scatter::default();
        let verdicts = [(16 << 10, 1), (512 << 10, 32), (1 << 20, 2)].map(|(bytes, pieces)| {
            (0..32).for_each(|_| scatter.count_batch(bytes, pieces));
            scatter.has_small_pieces()
        });
        assert_eq!(verdicts, [false, true, false]);
    }
}
