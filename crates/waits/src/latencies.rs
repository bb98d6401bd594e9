//! The buckets into which latencies are sorted.

/// The upper bounds of the buckets, from 10 µs to 70 s. One more bucket takes all that is longer. Each bound is at
/// most 1.7 times the one before, and every power of ten is among them.
pub const FINE_BOUNDS_MICROS: [u64; 42] = {
    const FIRST: [u64; 6] = [10, 15, 20, 30, 50, 70];
    let (mut bounds, mut at) = ([0; 42], 0);
    while at < bounds.len() {
        bounds[at] = match at.checked_sub(FIRST.len()) {
            None => FIRST[at],
            Some(tenth) => 10 * bounds[tenth],
        };
        at += 1;
    }
    bounds
};

pub(crate) fn bucket_of(nanos: u64) -> usize {
    FINE_BOUNDS_MICROS.partition_point(|bound| bound * 1000 < nanos)
}

/// Adds the counts of the `fine` buckets up into those of `bounds`, which must be some of [`FINE_BOUNDS_MICROS`].
/// The result has one more bucket, for all that is longer.
pub fn coarsen(fine: &[u64], bounds: &[u64]) -> Vec<u64> {
    let mut coarse = vec![0; bounds.len() + 1];
    let fine_bounds = FINE_BOUNDS_MICROS.into_iter().chain([u64::MAX]);
    for (bound, count) in fine_bounds.zip(fine) {
        coarse[bounds.partition_point(|it| *it < bound)] += count;
    }
    coarse
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_latency_ends_in_the_same_coarse_bucket_as_if_it_had_been_sorted_there() {
        let mut fine = [0; FINE_BOUNDS_MICROS.len() + 1];
        for nanos in [0, 100_000, 100_001, 1_000_000, 1_000_001, u64::MAX] {
            fine[bucket_of(nanos)] += 1;
        }
        assert_eq!(coarsen(&fine, &[100, 1000]), [2, 2, 2]);
    }
}
