//! A set of numbers that is stored as a few long ranges.
//!
//! The `rangemap` crate has a similar set, but is not a direct substitute. Callers here pass empty
//! ranges, on which that crate panics, and they need overlapping ranges to be clipped.

use std::{collections::BTreeMap, fmt, ops::Range};

/// A set of numbers, stored as half-open ranges.
///
/// Invariant: no range is empty, and no two ranges overlap or touch. Two sets with the same numbers
/// therefore compare equal.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct RangeSet {
    end_by_start: BTreeMap<u64, u64>,
    count: u64,
}

impl RangeSet {
    /// Makes an empty set.
    pub fn new() -> Self {
        Self::default()
    }

    /// Returns how many numbers are in the set.
    pub fn count(&self) -> u64 {
        self.count
    }

    /// Returns how many separate ranges the set has.
    pub fn range_count(&self) -> usize {
        self.end_by_start.len()
    }

    /// Returns whether the set has no numbers.
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// Adds every number in `range`, which may be empty.
    pub fn insert(&mut self, range: Range<u64>) {
        if range.is_empty() {
            return;
        }
        let Range { mut start, mut end } = range;
        while let Some(touching) = self.take_last(end, start) {
            start = start.min(touching.start);
            end = end.max(touching.end);
        }
        self.add(start..end);
    }

    /// Removes every number in `range`, which may be empty.
    pub fn remove(&mut self, range: Range<u64>) {
        if range.is_empty() {
            return;
        }
        while let Some(overlapping) = self.take_last(range.end - 1, range.start + 1) {
            self.add(overlapping.start..range.start);
            self.add(range.end..overlapping.end);
        }
    }

    /// Returns the ranges in ascending order.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = Range<u64>> {
        self.end_by_start.iter().map(|(&start, &end)| start..end)
    }

    /// Returns the ranges that overlap `within`, in ascending order and clipped to `within`.
    pub fn overlapping(&self, within: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        let Range {
            start: from,
            end: until,
        } = within;
        let straddling = self.end_by_start.range(..from).next_back();
        let inside = self.end_by_start.range(from..until.max(from));
        let candidates = straddling.into_iter().chain(inside);
        let clipped = candidates.map(move |(&start, &end)| start.max(from)..end.min(until));
        clipped.filter(|range| !range.is_empty())
    }

    /// Removes and returns the last range that starts at or before `start_max`, provided that it
    /// ends at or after `end_min`.
    fn take_last(&mut self, start_max: u64, end_min: u64) -> Option<Range<u64>> {
        let last = self.end_by_start.range(..=start_max).next_back();
        let (&start, &end) = last.filter(|(_, end)| **end >= end_min)?;
        self.end_by_start.remove(&start);
        self.count -= end - start;
        Some(start..end)
    }

    /// Stores `range` unless it is empty. It must not overlap or touch a stored range.
    fn add(&mut self, range: Range<u64>) {
        if !range.is_empty() {
            self.end_by_start.insert(range.start, range.end);
            self.count += range.end - range.start;
        }
    }
}

impl Extend<Range<u64>> for RangeSet {
    fn extend<I: IntoIterator<Item = Range<u64>>>(&mut self, ranges: I) {
        ranges.into_iter().for_each(|range| self.insert(range));
    }
}

impl FromIterator<Range<u64>> for RangeSet {
    fn from_iter<I: IntoIterator<Item = Range<u64>>>(ranges: I) -> Self {
        let mut set = Self::new();
        set.extend(ranges);
        set
    }
}

impl fmt::Debug for RangeSet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_set().entries(self.iter()).finish()
    }
}
