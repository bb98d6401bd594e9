//! Says which chunk holds each range of one region of a disk. A range that it does not list is zeroes.
//!
//! At least a quarter of every chunk in a map is in use, so a restore reads at most four times its data. For example, a
//! guest has overwritten 3.5 MiB of a chunk of 4 MiB. The next backup stores the other 0.5 MiB again too, and the chunk
//! goes with the last point that needs it.

use std::ops::Range;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::bucket::Bucket;
use crate::runs::Series;

/// The span of one map. At worst its pieces take 4 MiB.
pub(crate) const REGION_BYTES: u64 = 1 << 30;

/// Offsets within a region.
pub(crate) type Span = Range<u32>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Map {
    pub(crate) chunks: Vec<Chunk>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Chunk {
    /// Its name within the series' data.
    pub(crate) name: String,
    /// The size of its contents, of which some may no longer be in use.
    pub(crate) bytes: u32,
    pub(crate) pieces: Vec<Piece>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Piece {
    pub(crate) span: Span,
    /// Where the span begins in its chunk's contents.
    pub(crate) offset: u32,
}

impl Chunk {
    pub(crate) fn used_bytes(&self) -> u64 {
        self.pieces.iter().map(|it| it.span.len() as u64).sum()
    }
}

impl Map {
    pub(crate) async fn read(bucket: &Bucket, series: &Series, name: &str) -> Result<Self> {
        Ok(postcard::from_bytes(
            &bucket.get(&series.data(name)).await?,
        )?)
    }

    pub(crate) fn data_bytes(&self) -> u64 {
        self.chunks.iter().map(Chunk::used_bytes).sum()
    }

    /// Takes out the `changed` spans, which are in order, and every chunk that `is_lost` or of which too little is then in
    /// use. Returns all that must be stored again, in order.
    pub(crate) fn forget(
        &mut self,
        mut changed: Vec<Span>,
        is_lost: impl Fn(&Chunk) -> bool,
    ) -> Vec<Span> {
        for chunk in &mut self.chunks {
            chunk.pieces = chunk
                .pieces
                .iter()
                .flat_map(|piece| piece.without(&changed))
                .collect();
        }
        let wasteful = self.chunks.extract_if(.., |it| {
            is_lost(it) || 4 * it.used_bytes() < it.bytes.into()
        });
        changed.extend(wasteful.flat_map(|it| it.pieces).map(|it| it.span));
        changed.sort_by_key(|it| it.start);
        changed.dedup_by(|next, joined| {
            let is_adjacent = next.start == joined.end;
            joined.end = if is_adjacent { next.end } else { joined.end };
            is_adjacent
        });
        changed
    }
}

impl Piece {
    fn without(&self, spans: &[Span]) -> Vec<Self> {
        let (mut left, mut start) = (Vec::new(), self.span.start);
        let mut keep = |span: Span| {
            if !span.is_empty() {
                let offset = self.offset + (span.start - self.span.start);
                left.push(Self { span, offset });
            }
        };
        for cut in overlapping(spans, &self.span) {
            keep(start..cut.start);
            start = cut.end;
        }
        keep(start..self.span.end);
        left
    }
}

/// Yields the parts of `spans`, which are in order, that lie `within`.
pub(crate) fn overlapping<'a>(
    spans: &'a [Span],
    within: &'a Span,
) -> impl Iterator<Item = Span> + 'a {
    (spans[spans.partition_point(|it| it.end <= within.start)..].iter())
        .take_while(|it| it.start < within.end)
        .map(|it| it.start.max(within.start)..it.end.min(within.end))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const SIZE: u32 = 64;

    proptest! {
        #[test]
        fn a_map_gives_the_latest_of_each_byte_and_wastes_little(rounds: Vec<(u64, u64)>) {
            let (mut map, mut disk, mut stored) = (Map::default(), [0; SIZE as usize], Vec::<Vec<usize>>::new());
            for (round, (some, others)) in rounds.into_iter().enumerate() {
                let changed = Vec::from_iter((0..SIZE).filter(|at| (some & others) >> at & 1 == 1).map(|at| at..at + 1));
                changed.iter().for_each(|it| disk[it.start as usize] = (round + 1) * 100 + it.start as usize);
                let (mut contents, mut pieces) = (Vec::new(), Vec::new());
                for span in map.forget(changed, |it| it.name.ends_with("13")) {
                    pieces.push(Piece { span: span.clone(), offset: contents.len().try_into().unwrap() });
                    contents.extend(span.map(|at| disk[at as usize]));
                }
                map.chunks.push(Chunk { name: round.to_string(), bytes: contents.len().try_into().unwrap(), pieces });
                stored.push(contents);

                let mut restored = [0; SIZE as usize];
                for chunk in &map.chunks {
                    prop_assert!(4 * chunk.used_bytes() >= chunk.bytes.into());
                    let contents = &stored[chunk.name.parse::<usize>().unwrap()];
                    for piece in &chunk.pieces {
                        for (at, value) in piece.span.clone().zip(&contents[piece.offset as usize..]) {
                            prop_assert_eq!(std::mem::replace(&mut restored[at as usize], *value), 0);
                        }
                    }
                }
                prop_assert_eq!(restored, disk);
            }
        }
    }
}
