//! Summaries of measurements, for the rigs that report figures.

/// Returns the smallest of `values` that `percent` of them do not exceed, which is the nearest-rank
/// percentile. Returns `None` if there are no values.
pub fn percentile(values: impl IntoIterator<Item = f64>, percent: usize) -> Option<f64> {
    let mut values: Vec<_> = values.into_iter().collect();
    values.sort_by(f64::total_cmp);
    let rank = (values.len() * percent).div_ceil(100);
    values.get(rank.saturating_sub(1)).copied()
}
