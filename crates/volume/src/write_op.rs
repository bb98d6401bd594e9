//! Changes to a disk, and the blocks that they touch.

use bytes::Bytes;
use tidewater_bitmap::RangeSet;

use crate::units::{BlockRange, ByteRange, in_memory, overlap, within};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum WriteOp {
    Data { offset: u64, data: Bytes },
    Zero { offset: u64, length: u64 },
}

impl WriteOp {
    pub fn zero(bytes: ByteRange) -> Self {
        Self::Zero {
            offset: bytes.start,
            length: bytes.end - bytes.start,
        }
    }

    /// `data` at `offset`, with each block of zeroes turned into a hole.
    pub fn sparse(offset: u64, data: &Bytes) -> impl Iterator<Item = Self> {
        const ZEROES: [u8; 4096] = [0; 4096];
        let is_zero = |block: &[u8]| block == &ZEROES[..block.len()];
        let mut start = 0;
        std::iter::from_fn(move || {
            let mut blocks = data[start..].chunks(ZEROES.len()).map(is_zero);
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

    pub fn bytes(&self) -> ByteRange {
        match self {
            Self::Data { offset, data } => *offset..offset + data.len() as u64,
            Self::Zero { offset, length } => *offset..offset + length,
        }
    }

    pub fn blocks(&self) -> BlockRange {
        BlockRange::covering(self.bytes())
    }

    pub fn payload(&self) -> &[u8] {
        match self {
            Self::Data { data, .. } => data,
            Self::Zero { .. } => &[],
        }
    }

    /// What it costs to keep or to send. Never zero, so that bounds on bytes bound counts too.
    pub fn cost_bytes(&self) -> u64 {
        self.payload().len() as u64 + 32
    }

    /// Cuts this edit into edits that have at most `bytes_max` of payload each, and copies nothing.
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

    /// Puts an edit together again from a log's record, unless that makes no sense.
    pub(crate) fn from_record(bytes: ByteRange, payload: Bytes) -> Option<Self> {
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

    /// Applies this edit to `buffer`, which holds the disk from `offset` on.
    pub(crate) fn overlay(&self, buffer: &mut [u8], offset: u64) {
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

/// What `edits` come to, as edits that don't overlap.
pub(crate) fn net_effect(writes: &[WriteOp]) -> Vec<WriteOp> {
    let mut covered = RangeSet::new();
    let mut net = Vec::new();
    for write in writes.iter().rev() {
        let mut visible = RangeSet::from_iter([write.bytes()]);
        covered
            .overlapping(write.bytes())
            .for_each(|hidden| visible.remove(hidden));
        covered.insert(write.bytes());
        net.extend(visible.iter().map(|part| match write {
            WriteOp::Data { offset, data } => WriteOp::Data {
                offset: part.start,
                data: data.slice(within(&part, *offset)),
            },
            WriteOp::Zero { .. } => WriteOp::zero(part),
        }));
    }
    net
}
