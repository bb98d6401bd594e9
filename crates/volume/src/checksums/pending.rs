//! The checksums that are newer than the table's, in about 12 bytes each.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::units::{BlockRange, in_memory};

/// The blocks of one sorted list. Shorter lists would cost a sparse disk more memory, and longer ones an insertion more time.
const GROUP_BLOCKS: u64 = 4096;

/// A block's place in its group, and its checksum.
type Entry = (u16, u32);

/// A map from blocks to their checksums. A plain `BTreeMap` was too large and too slow (`journal/checksums.md`).
#[derive(Debug, Default)]
pub(super) struct Pending {
    groups: BTreeMap<u64, Vec<Entry>>,
    len: usize,
}

fn groups_of(blocks: BlockRange) -> Range<u64> {
    blocks.start / GROUP_BLOCKS..blocks.end.div_ceil(GROUP_BLOCKS)
}

/// Returns the places that `blocks` have in `group`.
fn places_in(group: u64, blocks: BlockRange) -> Range<u16> {
    let place = |block: u64| {
        let place = block.saturating_sub(group * GROUP_BLOCKS).min(GROUP_BLOCKS);
        u16::try_from(place).expect("a group is small")
    };
    place(blocks.start)..place(blocks.end)
}

/// Returns where `entries` has `places`. The fuller a list is, the less of it has to be searched.
fn find(entries: &[Entry], places: &Range<u16>) -> Range<usize> {
    let (first, missing) = (
        usize::from(places.start),
        in_memory(GROUP_BLOCKS) - entries.len(),
    );
    let least = first.saturating_sub(missing);
    let start =
        least + entries[least..first.min(entries.len())].partition_point(|it| it.0 < places.start);
    let rest = &entries[start..entries.len().min(start + places.len())];
    start..start + rest.partition_point(|it| it.0 < places.end)
}

impl Pending {
    pub(super) fn len(&self) -> usize {
        self.len
    }

    /// Gives the blocks from `first` on these `sums`.
    pub(super) fn insert(&mut self, first: u64, mut sums: &[u32]) {
        let blocks = BlockRange::new(first, first + sums.len() as u64);
        for group in groups_of(blocks) {
            let (places, part) = (places_in(group, blocks), sums);
            sums = &sums[places.len()..];
            let entries = self.groups.entry(group).or_default();
            let old = find(entries, &places);
            self.len += places.len() - old.len();
            entries.splice(old, places.zip(part.iter().copied()));
        }
    }

    pub(super) fn remove(&mut self, blocks: BlockRange) {
        let mut emptied = Vec::new();
        for (group, entries) in self.groups.range_mut(groups_of(blocks)) {
            self.len -= entries
                .drain(find(entries, &places_in(*group, blocks)))
                .len();
            emptied.extend(entries.is_empty().then_some(*group));
        }
        for group in emptied {
            self.groups.remove(&group);
        }
    }

    /// Returns those of `blocks` that have a checksum here, in order.
    pub(super) fn range(&self, blocks: BlockRange) -> impl Iterator<Item = (u64, u32)> {
        self.groups
            .range(groups_of(blocks))
            .flat_map(move |(group, entries)| {
                let found = &entries[find(entries, &places_in(*group, blocks))];
                (found.iter())
                    .map(move |(place, sum)| (group * GROUP_BLOCKS + u64::from(*place), *sum))
            })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_holds_what_a_plain_map_would() {
        let mut random = fastrand::Rng::with_seed(1);
        let (mut pending, mut plain) = (Pending::default(), BTreeMap::new());
        for _ in 0..2000 {
            let (start, length_max) = (random.u64(..3 * GROUP_BLOCKS), 1 << random.u8(..14));
            let blocks = BlockRange::new(start, start + random.u64(1..=length_max));
            let expected = plain
                .range(blocks.numbers())
                .map(|(block, sum)| (*block, *sum));
            assert!(pending.range(blocks).eq(expected));
            if random.bool() {
                let sums = Vec::from_iter(blocks.numbers().map(|_| random.u32(..)));
                pending.insert(start, &sums);
                plain.extend(blocks.numbers().zip(sums));
            } else {
                pending.remove(blocks);
                plain.retain(|block, _| !blocks.contains(*block));
            }
            assert_eq!(pending.len(), plain.len());
        }
    }
}
