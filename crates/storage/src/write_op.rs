//! The write operation, which is the unit in which a disk is changed, staged and mirrored.

use bytes::Bytes;
use tidewater_bitmap::RangeSet;

use crate::units::{BlockRange, ByteRange, in_memory, overlap, within};

/// One change to a range of a disk's bytes. Cloning it does not copy its data.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum WriteOp {
    /// Writes data.
    Data {
        /// The first byte of the disk to be written.
        offset: u64,
        /// The new contents.
        data: Bytes,
    },
    /// Makes a range read as zeroes, and frees its space. It serves for trims too.
    Zero {
        /// The first byte of the disk to be zeroed.
        offset: u64,
        /// The number of bytes.
        length: u64,
    },
}

impl WriteOp {
    /// Returns the operation that zeroes `bytes`.
    pub fn zero(bytes: ByteRange) -> Self {
        Self::Zero {
            offset: bytes.start,
            length: bytes.end - bytes.start,
        }
    }

    /// Returns the operations that put `data` at `offset`, with each block of zeroes turned into a
    /// hole.
    pub fn sparse(offset: u64, data: &Bytes) -> impl Iterator<Item = Self> {
        const ZEROES: [u8; 4096] = [0; 4096];
        // Data that a drive has just delivered is in no cache of this processor. Looking at the first word of
        // every block, with no branch in between, lets those loads overlap (`journal/lanes-that-write.md`).
        let first_word = |block: &[u8]| block.first_chunk().map_or(0, |it| u64::from_ne_bytes(*it));
        let first_words = Vec::from_iter(data.chunks(ZEROES.len()).map(first_word));
        let is_zero =
            |(block, first): (&[u8], &u64)| *first == 0 && block == &ZEROES[..block.len()];
        let mut start = 0;
        std::iter::from_fn(move || {
            let blocks = data[start..].chunks(ZEROES.len());
            let mut blocks = blocks
                .zip(&first_words[start / ZEROES.len()..])
                .map(is_zero);
            let zero = blocks.next()?;
            let count = 1 + blocks.take_while(|next| *next == zero).count();
            let run = start..data.len().min(start + count * ZEROES.len());
            start = run.end;
            let bytes = offset + run.start as u64..offset + run.end as u64;
            Some(Self::rejoin(
                bytes,
                if zero { Bytes::new() } else { data.slice(run) },
            ))
        })
    }

    /// Returns the bytes that this write changes.
    pub fn bytes(&self) -> ByteRange {
        match self {
            Self::Data { offset, data } => *offset..offset + data.len() as u64,
            Self::Zero { offset, length } => *offset..offset + length,
        }
    }

    /// Returns every block that this write touches, even in part.
    pub fn blocks(&self) -> BlockRange {
        BlockRange::covering(self.bytes())
    }

    /// Returns the data to be written, which is empty for [`WriteOp::Zero`].
    pub fn payload(&self) -> &[u8] {
        match self {
            Self::Data { data, .. } => data,
            Self::Zero { .. } => &[],
        }
    }

    /// Returns the data to be written, unless this is a [`WriteOp::Zero`].
    pub fn data(&self) -> Option<&Bytes> {
        match self {
            Self::Data { data, .. } => Some(data),
            Self::Zero { .. } => None,
        }
    }

    /// Returns roughly what it costs to keep or to send this write: its payload and a fixed
    /// overhead. The cost is never zero, so a bound on the total cost also bounds the number of
    /// writes.
    pub fn cost_bytes(&self) -> u64 {
        self.payload().len() as u64 + 32
    }

    /// Cuts this write into writes that have at most `bytes_max` of payload each, without copying.
    pub fn split(self, bytes_max: u64) -> impl Iterator<Item = Self> {
        let mut rest = Some(self);
        std::iter::from_fn(move || match rest.take()? {
            Self::Data { offset, mut data } if data.len() as u64 > bytes_max => {
                let first = Self::Data {
                    offset,
                    data: data.split_to(in_memory(bytes_max)),
                };
                rest = Some(Self::Data {
                    offset: offset + bytes_max,
                    data,
                });
                Some(first)
            }
            last => Some(last),
        })
    }

    /// Rebuilds a write from a log record. Returns `None` if the range is empty, or if the payload
    /// does not fit it.
    pub fn from_record(bytes: ByteRange, payload: Bytes) -> Option<Self> {
        let length = bytes.end.saturating_sub(bytes.start);
        let fits = length > 0 && [0, length].contains(&(payload.len() as u64));
        fits.then(|| Self::rejoin(bytes, payload))
    }

    fn rejoin(bytes: ByteRange, payload: Bytes) -> Self {
        if payload.is_empty() {
            Self::zero(bytes)
        } else {
            Self::Data {
                offset: bytes.start,
                data: payload,
            }
        }
    }

    /// Applies this write to `buffer`, which holds the disk from `offset` on.
    pub fn overlay(&self, buffer: &mut [u8], offset: u64) {
        let Some(shared) = overlap(&self.bytes(), &(offset..offset + buffer.len() as u64)) else {
            return;
        };
        let target = &mut buffer[within(&shared, offset)];
        match self {
            Self::Data { offset, data } => target.copy_from_slice(&data[within(&shared, *offset)]),
            Self::Zero { .. } => target.fill(0),
        }
    }
}

/// Returns writes that do not overlap, and that have the same effect as making `writes` in order.
/// They are sorted by their offsets.
pub fn net_effect(writes: &[WriteOp]) -> Vec<WriteOp> {
    Vec::from_iter(net_effect_with_sources(writes).into_iter().map(|it| it.0))
}

/// Like [`net_effect`], and each comes with the index of the one of `writes` that it is a part of.
pub fn net_effect_with_sources(writes: &[WriteOp]) -> Vec<(WriteOp, usize)> {
    let mut order: Vec<_> = writes.iter().map(WriteOp::bytes).zip(0..).collect();
    order.sort_unstable_by_key(|(bytes, _)| bytes.start);
    let mut net = Vec::with_capacity(writes.len());
    let mut rest = &mut order[..];
    while let Some((first, _)) = rest.first() {
        // A group is a chain of writes that overlap each other. Most groups have one write.
        let mut end = first.end;
        let chained = rest[1..].iter().take_while(|(bytes, _)| {
            let overlaps = bytes.start < end;
            end = end.max(bytes.end);
            overlaps
        });
        let count = 1 + chained.count();
        let group;
        (group, rest) = rest.split_at_mut(count);
        if let [(_, only)] = *group {
            net.push((writes[only].clone(), only));
        } else {
            group.sort_unstable_by_key(|(_, index)| *index);
            net.extend(visible_parts(
                group.iter().map(|(_, index)| (&writes[*index], *index)),
            ));
        }
    }
    net
}

/// Returns the parts of `writes` that no later one covers, sorted by their offsets.
fn visible_parts<'a>(
    writes: impl DoubleEndedIterator<Item = (&'a WriteOp, usize)>,
) -> Vec<(WriteOp, usize)> {
    let mut net = Vec::new();
    let mut covered = RangeSet::new();
    for (write, index) in writes.rev() {
        let mut visible = RangeSet::from_iter([write.bytes()]);
        covered
            .overlapping(write.bytes())
            .for_each(|hidden| visible.remove(hidden));
        covered.insert(write.bytes());
        let parts = visible.iter().map(|part| match write {
            WriteOp::Data { offset, data } => WriteOp::Data {
                offset: part.start,
                data: data.slice(within(&part, *offset)),
            },
            WriteOp::Zero { .. } => WriteOp::zero(part),
        });
        net.extend(parts.map(|part| (part, index)));
    }
    net.sort_unstable_by_key(|(write, _)| write.bytes().start);
    net
}
