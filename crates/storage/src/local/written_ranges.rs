//! Remembers each MiB of a file that has only written blocks, so that an overwrite need not ask the file system.
//!
//! Invariant: a range is known to be written only if no trim has ended since the question that showed it. Suppose that the
//! file system calls the first MiB written, and that a trim of its last block ends before that answer is noted. The answer
//! is then dropped. Only a file system that never shares blocks may use this, since another program's clone leaves no trace here.

use std::collections::BTreeMap;
use std::ops::Range;

use parking_lot::Mutex;

use crate::units::ByteRange;

const RANGE_BYTES: u64 = 1 << 20;

/// It takes about 0.5 MiB for each TiB that is overwritten. The lock is never held over I/O.
#[derive(Debug, Default)]
pub(super) struct WrittenRanges(Mutex<Known>);

#[derive(Debug, Default)]
struct Known {
    trims: u64,
    /// Each has two bits for 64 ranges.
    groups: BTreeMap<u64, Group>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Group {
    written: u64,
    /// The ranges that have been asked about since they last got a new block.
    asked: u64,
}

fn ranges_of(bytes: &ByteRange) -> Range<u64> {
    bytes.start / RANGE_BYTES..bytes.end.div_ceil(RANGE_BYTES)
}

impl Known {
    fn has(&self, range: u64, bits: fn(&Group) -> u64) -> bool {
        (self.groups.get(&(range / 64))).is_some_and(|it| bits(it) >> (range % 64) & 1 == 1)
    }

    fn forget(&mut self, bytes: &ByteRange) {
        let ranges = ranges_of(bytes);
        for (number, group) in (self.groups).range_mut(ranges.start / 64..=ranges.end / 64) {
            for range in ranges.start.max(number * 64)..ranges.end.min(number * 64 + 64) {
                group.written &= !(1 << (range % 64));
                group.asked &= !(1 << (range % 64));
            }
        }
    }
}

impl WrittenRanges {
    /// Whether a write to `bytes` is known to need no new block. The caller holds their range.
    pub(super) fn covers(&self, bytes: &ByteRange) -> bool {
        let known = self.0.lock();
        ranges_of(bytes).all(|range| known.has(range, |it| it.written))
    }

    /// Follows an overwrite of `bytes` that had to ask. It finds out once whether each range around them `is_written`.
    pub(super) fn learn(&self, bytes: &ByteRange, is_written: impl Fn(&ByteRange) -> bool) {
        for range in ranges_of(bytes) {
            let known = self.0.lock();
            let (was_asked, trims) = (known.has(range, |it| it.asked), known.trims);
            drop(known);
            if !was_asked {
                let is_written = is_written(&(range * RANGE_BYTES..(range + 1) * RANGE_BYTES));
                let known = &mut *self.0.lock();
                if known.trims == trims {
                    let group = known.groups.entry(range / 64).or_default();
                    group.asked |= 1 << (range % 64);
                    group.written |= u64::from(is_written) << (range % 64);
                }
            }
        }
    }

    /// Notes that `bytes` get new blocks, which may complete their ranges.
    pub(super) fn note_new_blocks(&self, bytes: &ByteRange) {
        self.0.lock().forget(bytes);
    }

    /// Call once `bytes` may have lost their blocks, and before their range is unlocked.
    pub(super) fn note_trim(&self, bytes: &ByteRange) {
        let known = &mut *self.0.lock();
        known.trims += 1;
        known.forget(bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_trim_undoes_what_is_known_and_what_is_being_found_out() {
        let (ranges, block) = (WrittenRanges::default(), 4096..8192);
        ranges.learn(&block, |whole| {
            ranges.note_trim(&(whole.end - 4096..whole.end));
            true
        });
        assert!(!ranges.covers(&block));
        ranges.learn(&block, |_| true);
        assert!(ranges.covers(&(0..RANGE_BYTES)) && !ranges.covers(&(0..RANGE_BYTES + 1)));
        ranges.note_trim(&(0..4096));
        assert!(!ranges.covers(&block));
    }

    #[test]
    fn a_range_with_a_hole_is_asked_about_again_only_once_it_has_got_a_new_block() {
        let (ranges, block) = (WrittenRanges::default(), 4096..8192);
        ranges.learn(&block, |_| false);
        ranges.learn(&block, |_| true);
        assert!(!ranges.covers(&block));
        ranges.note_new_blocks(&(0..4096));
        ranges.learn(&block, |_| true);
        assert!(ranges.covers(&block));
    }
}
