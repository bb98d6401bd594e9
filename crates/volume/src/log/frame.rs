//! The layout of a record in a standby's log, and in an owner's that has no stamps. Each part takes whole blocks, so that the data needs no copy.
//!
//! ```text
//! frame: head | data | parity | head again
//! head:  crc: u32 | salt: u64 | offset: u64 | settled: u64 | previous: u32 | has data: u8 | length: u32 | header
//! ```
//!
//! Any one block of a frame can be rebuilt from the others. The parity is the XOR of the data's blocks, and
//! the header's checksums say which of those is wrong.

use std::io;

use bytes::{Buf, BufMut, Bytes};
use crc_fast::crc32_iscsi as crc;
use tidewater_device::Buffer;
use tidewater_ownership::Sequence;

use super::record::{Record, RecordHeader};
use crate::error::VolumeError;
use crate::state::COUNT_MAX;
use crate::storage::zeroes;
use crate::units::{ByteRange, within};

const BLOCK: usize = 4096;
/// The length of a head's fields before the header.
const FIXED_BYTES: usize = 37;

/// What ties a frame to its log, and to its place in that.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Link {
    /// It differs each time that the file is started over, so old frames and guests' data never pass for new ones.
    pub salt: u64,
    /// Where the frame starts.
    pub offset: u64,
    /// Recovery needs no record up to this one.
    pub settled: Sequence,
    /// The checksum of the head before this one.
    pub previous: u32,
}

/// A head that has passed its checksum.
#[derive(Debug)]
pub(crate) struct Head {
    pub link: Link,
    pub checksum: u32,
    pub header: RecordHeader,
    /// Where the frame ends.
    pub end: u64,
    /// Where the data is, if the record has that.
    data: Option<ByteRange>,
}

/// Returns the room that `data_bytes` take, with their parity.
fn body_bytes(data_bytes: usize) -> usize {
    data_bytes.next_multiple_of(BLOCK) + BLOCK * usize::from(data_bytes > 0)
}

fn data_bytes(record: &Record) -> usize {
    record.data().into_iter().flatten().map(Bytes::len).sum()
}

/// Returns the length of the frame of `record`.
pub(super) fn frame_bytes(record: &Record) -> u64 {
    let head_bytes = (FIXED_BYTES + record.header.stored_bytes()).next_multiple_of(BLOCK);
    (2 * head_bytes + body_bytes(data_bytes(record))) as u64
}

/// Returns the parts of the frame of `record`, and the checksum of its head.
pub(crate) fn encode(record: &Record, parity: Parity, link: Link) -> io::Result<(Vec<Bytes>, u32)> {
    encode_sealed(record, parity, link, &[])
}

/// Like [`encode`], but the padding of each head ends with `seal`, if that fits.
pub(super) fn encode_sealed(
    record: &Record,
    parity: Parity,
    link: Link,
    seal: &[u8],
) -> io::Result<(Vec<Bytes>, u32)> {
    let header = postcard::to_stdvec(&record.header.stored()).map_err(VolumeError::Encoding)?;
    let mut head = zeroes((FIXED_BYTES + header.len()).next_multiple_of(BLOCK));
    let mut rest = &mut head[4..];
    rest.put_u64_le(link.salt);
    rest.put_u64_le(link.offset);
    rest.put_u64_le(link.settled.0);
    rest.put_u32_le(link.previous);
    rest.put_u8(record.data().is_some().into());
    rest.put_uint_le(header.len() as u64, 4);
    rest.put_slice(&header);
    if let Some(start) = rest.len().checked_sub(seal.len()) {
        rest[start..].copy_from_slice(seal);
    }
    let checksum = crc(&head[4..FIXED_BYTES + header.len()]);
    (&mut head[..4]).put_u32_le(checksum);

    let mut parts = vec![head.freeze()];
    if let Some(data) = record.data().filter(|data| !data.is_empty()) {
        parts.extend_from_slice(data);
        let padding = data_bytes(record).wrapping_neg() % BLOCK;
        parts.extend((padding > 0).then(|| zeroes(padding).freeze()));
        parts.push(parity.block.freeze());
    }
    parts.push(parts[0].clone());
    Ok((parts, checksum))
}

/// The XOR of the blocks of a record's data.
#[derive(Debug)]
pub(crate) struct Parity {
    block: Buffer,
    /// How far the last block has been filled.
    at: usize,
}

impl Default for Parity {
    fn default() -> Self {
        Self {
            block: zeroes(BLOCK),
            at: 0,
        }
    }
}

impl Parity {
    pub(super) fn of(record: &Record) -> Self {
        let mut parity = Self::default();
        (record.data().into_iter().flatten()).for_each(|part| parity.add(part));
        parity
    }

    /// Takes in the next `part` of the data.
    pub(crate) fn add(&mut self, mut part: &[u8]) {
        while !part.is_empty() {
            let piece;
            (piece, part) = part.split_at(part.len().min(BLOCK - self.at));
            xor(&mut self.block[self.at..], piece);
            self.at = (self.at + piece.len()) % BLOCK;
        }
    }
}

pub(super) fn xor(parity: &mut [u8], bytes: &[u8]) {
    (parity.iter_mut().zip(bytes)).for_each(|(sum, byte)| *sum ^= byte);
}

impl Head {
    /// Returns either copy of a head, if `bytes` start with one. They are the file from `offset` on.
    pub(crate) fn parse(bytes: &[u8], offset: u64, salt: u64) -> Option<Self> {
        let mut fields = bytes.get(..FIXED_BYTES)?;
        let checksum = fields.get_u32_le();
        let link = Link {
            salt: Some(fields.get_u64_le()).filter(|found| *found == salt)?,
            offset: fields.get_u64_le(),
            settled: Sequence(fields.get_u64_le()),
            previous: fields.get_u32_le(),
        };
        let has_data = fields.get_u8() != 0;
        let head = bytes.get(..FIXED_BYTES + fields.get_u32_le() as usize)?;
        (crc(&head[4..]) == checksum && link.offset <= offset).then_some(())?;
        let header = RecordHeader::decode(&head[FIXED_BYTES..])?;
        let data_bytes = u32::try_from(header.data_bytes()? * u64::from(has_data)).ok()?;
        let head_bytes = head.len().next_multiple_of(BLOCK) as u64;
        let start = link.offset + head_bytes;
        let second_head = start + body_bytes(data_bytes as usize) as u64;
        let is_possible = (link.settled..Sequence(COUNT_MAX)).contains(&header.sequence);
        (is_possible && [link.offset, second_head].contains(&offset)).then_some(Self {
            link,
            checksum,
            header,
            end: second_head + head_bytes,
            data: has_data.then_some(start..start + u64::from(data_bytes)),
        })
    }

    /// Returns the record, unless more than one block of it is wrong. `frame` is the file from the frame's start on.
    pub(crate) fn record(&self, frame: &Bytes) -> Option<Record> {
        let Some(data) = &self.data else {
            return Some(Record::without_data(self.header.clone()));
        };
        let data = within(data, self.link.offset);
        let body = frame.get(data.start..data.start + body_bytes(data.len()))?;
        let with = |payload| Record::from_parts(self.header.clone(), payload);
        with(frame.slice(data.clone())).or_else(|| {
            let damage = self.header.first_damage_in(&body[..data.len()])?;
            [damage.start, damage.end - 1].into_iter().find_map(|at| {
                let mut repaired = body.to_vec();
                (body.chunks(BLOCK)).for_each(|block| xor(&mut repaired[at - at % BLOCK..], block));
                with(Bytes::from(repaired).slice(..data.len()))
            })
        })
    }
}
