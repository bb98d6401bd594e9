//! Both sets against a flat array of bits, with ranges that end on and beside the tree's edges.

use std::ops::Range;

use fixedbitset::FixedBitSet;
use proptest::{collection::vec, prelude::*, sample::select};
use tidewater_bitmap::{Bitmap, PackedSet, Packer, RangeSet};

const TWO_TEBIBYTES: u64 = 1 << 29;

struct Flat(FixedBitSet);

impl Flat {
    fn assign(&mut self, range: &Range<u64>, value: bool) {
        self.0
            .set_range(index(range.start)..index(range.end), value);
    }

    fn runs(&self, within: &Range<u64>) -> Vec<Range<u64>> {
        // Every bit that differs from the one before it starts or ends a run.
        let mut edges = Vec::new();
        let mut carry = 0;
        for (word_index, &word) in (0..).zip(self.0.as_slice().iter().chain(&[0])) {
            let mut differing = word ^ (word << 1 | carry);
            carry = word >> (usize::BITS - 1);
            while differing != 0 {
                edges.push(
                    word_index * u64::from(usize::BITS) + u64::from(differing.trailing_zeros()),
                );
                differing &= differing - 1;
            }
        }
        let clipped = edges
            .chunks(2)
            .map(|run| run[0].max(within.start)..run[1].min(within.end));
        clipped.filter(|run| !run.is_empty()).collect()
    }
}

fn index(bit: u64) -> usize {
    usize::try_from(bit).unwrap()
}

#[derive(Clone, Debug)]
enum Step {
    Set,
    Clear,
    Take { len_max: u64 },
    Look,
}

/// On or beside a small multiple of a power of two, or anywhere; `len` at most.
fn position(len: u64) -> impl Strategy<Value = u64> {
    let edge = (0..=len.max(1).ilog2(), 0..4u64, -2..=2i64)
        .prop_map(move |(shift, n, nudge)| (n << shift).saturating_add_signed(nudge).min(len));
    prop_oneof![4 => edge, 2 => 0..=len, 1 => len.saturating_sub(2)..=len]
}

fn steps(len: u64, count_max: usize) -> impl Strategy<Value = Vec<(Step, Range<u64>)>> {
    let range = prop_oneof![
        (position(len), position(len)).prop_map(|(a, b)| a.min(b)..a.max(b)),
        (position(len), 0..130u64).prop_map(move |(start, n)| start..(start + n).min(len)),
    ];
    let len_max = prop_oneof![position(len).prop_map(|n| n.max(1)), Just(u64::MAX)];
    let step = prop_oneof![
        3 => Just(Step::Set),
        2 => Just(Step::Clear),
        2 => len_max.prop_map(|len_max| Step::Take { len_max }),
        1 => Just(Step::Look),
    ];
    vec((step, range), 0..count_max)
}

fn check(len: u64, steps: Vec<(Step, Range<u64>)>) {
    let mut flat = Flat(FixedBitSet::with_capacity(index(len)));
    let bitmap = Bitmap::new(len);
    let mut ranges = RangeSet::new();
    for (step, range) in steps {
        match step {
            Step::Set => {
                flat.assign(&range, true);
                bitmap.set(range.clone());
                ranges.insert(range);
            }
            Step::Clear => {
                flat.assign(&range, false);
                bitmap.clear(range.clone());
                ranges.remove(range);
            }
            Step::Take { len_max } => {
                let first = flat.runs(&range).into_iter().next();
                let first =
                    first.map(|run| run.start..run.end.min(run.start.saturating_add(len_max)));
                assert_eq!(bitmap.take_run(range, len_max), first);
                flat.assign(&first.clone().unwrap_or_default(), false);
                ranges.remove(first.unwrap_or_default());
            }
            Step::Look => {
                let expected = flat.runs(&range);
                assert_eq!(
                    bitmap.contains(range.start),
                    flat.0.contains(index(range.start))
                );
                assert_eq!(bitmap.runs(range.clone()).collect::<Vec<_>>(), expected);
                assert_eq!(ranges.overlapping(range).collect::<Vec<_>>(), expected);
            }
        }
        assert_eq!(bitmap.count(), ranges.count());
    }
    let expected = flat.runs(&(0..len));
    assert_eq!(bitmap.runs(0..u64::MAX).collect::<Vec<_>>(), expected);
    assert_eq!(ranges.iter().collect::<Vec<_>>(), expected);
    assert_eq!(index(bitmap.count()), flat.0.count_ones(..));
    assert_eq!(
        (bitmap.is_empty(), ranges.is_empty()),
        (expected.is_empty(), expected.is_empty())
    );
    assert_eq!(ranges, expected.into_iter().rev().collect());
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]
    #[test]
    fn small_sets_match_a_flat_model(
        (len, steps) in position(5 << 20).prop_flat_map(|len| (Just(len), steps(len, 60)))
    ) {
        check(len, steps);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(12))]
    #[test]
    fn a_two_tebibyte_disk_matches_a_flat_model(
        (len, steps) in select(&[TWO_TEBIBYTES - 1, TWO_TEBIBYTES, TWO_TEBIBYTES + 1][..])
            .prop_flat_map(|len| (Just(len), steps(len, 40)))
    ) {
        check(len, steps);
    }
}

proptest! {
    #[test]
    fn packed_bits_of_any_density_come_back_as_they_were(
        (len, seed, gap_max) in (1..100_000u64, any::<u64>(), select(&[2, 9, 200, 50_000][..])),
        is_for_speed: bool,
    ) {
        let mut random = fastrand::Rng::with_seed(seed);
        let bitmap = Bitmap::new(len);
        let mut at = 0;
        while at < len {
            let end = len.min(at + random.u64(..gap_max));
            bitmap.set(at..end);
            at = end + random.u64(..gap_max);
        }
        let mut packer = if is_for_speed { Packer::for_speed() } else { Packer::for_size() };
        let mut expected = RangeSet::new();
        for _ in 0..3 {
            let within = random.u64(..len)..random.u64(..=2 * len);
            bitmap.pack(within.clone(), &mut packer);
            expected.extend(bitmap.runs(within));
            let run = random.u64(..len)..random.u64(..=len) / 8;
            packer.push(run.clone());
            expected.insert(run);
        }
        let packed = packer.finish();
        assert_eq!(packed.runs().collect::<RangeSet>(), expected);
        let last = expected.iter().next_back().map_or(0, |run| run.end);
        assert!(packed.is_below(last) && (last == 0 || !packed.is_below(last - 1)));

        let end = random.u64(..=2 * len);
        let mut unpacked = Bitmap::new(len);
        unpacked.set_packed(&packed, end);
        unpacked.grow(len << 12);
        expected.remove(end..u64::MAX);
        assert!(unpacked.runs(0..u64::MAX).eq(expected.iter()));
        assert_eq!(unpacked.count(), expected.count());
    }

    #[test]
    fn any_bytes_can_be_unpacked(
        bytes in vec(prop_oneof![any::<u8>(), select(&[0, 1, 2, 0x80, 0x81, 0xff][..])], 0..60),
    ) {
        let packed = PackedSet::from_bytes(bytes);
        let bitmap = Bitmap::new(70_000);
        bitmap.set_packed(&packed, u64::MAX);
        let runs: RangeSet = packed.runs().collect();
        assert!(bitmap.runs(0..u64::MAX).eq(runs.overlapping(0..70_000)));
    }
}

#[test]
fn memory_follows_what_is_set() {
    let bitmap = Bitmap::new(TWO_TEBIBYTES);
    assert!(bitmap.memory_bytes() < 5 << 10);

    (0..TWO_TEBIBYTES)
        .step_by(4096)
        .for_each(|bit| bitmap.set(bit..bit + 1));
    assert!((64 << 20..70 << 20).contains(&bitmap.memory_bytes()));

    while bitmap.take_run(0..TWO_TEBIBYTES, 1).is_some() {}
    assert!(bitmap.memory_bytes() < 1 << 20);
}

#[test]
#[should_panic(expected = "is outside")]
fn a_mark_past_the_end_is_never_dropped_silently() {
    Bitmap::new(100).set(99..101);
}
