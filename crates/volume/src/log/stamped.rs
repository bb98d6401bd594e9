//! The layout of an owner's log, in which every sector vouches for itself.
//!
//! ```text
//! sector: 488 bytes | salt: u64 | sequence: u64 | place of its block in the frame: u16 | blocks in the frame: u16 | crc: u32
//! frame:  settled: u64 | length of the ring: u64 | has data: u8 | length of the header: u32 | header | data
//! ```
//!
//! A frame is spread over the sectors of whole blocks, and one more block has their parity. The `crc` includes the sector's place.
//!
//! Invariant: the ring has only stamped sectors, unless its drive has damaged them. Suppose that record 7 cannot be put
//! together. If one of its sectors has an older stamp, then its write never ended, and a power cut has torn it. If each is
//! either new or without a stamp, then it may have been confirmed, and the log is damaged.

use std::collections::BTreeMap;
use std::io;

use bytes::{Buf, BufMut, Bytes};
use crc_fast::crc32_iscsi as crc;
use tidewater_device::Buffer;
use tidewater_ownership::Sequence;

use super::frame::xor;
use super::reader::Found;
use super::receipt;
use super::record::{Record, RecordHeader};
use crate::error::VolumeError;
use crate::state::COUNT_MAX;
use crate::storage::zeroes;
use crate::units::{ByteRange, in_memory};

const BLOCK: usize = 4096;
const SECTOR: usize = 512;
/// What a sector and a block hold of a frame.
const SECTOR_ROOM: usize = 488;
const BLOCK_ROOM: usize = BLOCK / SECTOR * SECTOR_ROOM;
const FIXED_BYTES: usize = 21;
/// No frame is shorter.
const FRAME_MIN: usize = 2 * BLOCK;

/// What a frame says about its log.
#[derive(Clone, Copy, Debug)]
pub(super) struct Extent {
    /// Recovery replays no record up to this one.
    pub settled: Sequence,
    /// The next frame ends by this offset.
    pub ring_end: u64,
}

/// Names the frame that a sector belongs to. A sector that has never had one has no blocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Stamp {
    salt: u64,
    sequence: Sequence,
    start: usize,
    blocks: usize,
}

impl Stamp {
    /// Stamps each sector of `bytes`, which begin at the frame's start.
    fn put_on(self, bytes: &mut [u8]) {
        for (at, sector) in (0..).step_by(SECTOR).zip(bytes.chunks_exact_mut(SECTOR)) {
            let mut fields = &mut sector[SECTOR_ROOM..];
            fields.put_u64_le(self.salt);
            fields.put_u64_le(self.sequence.0);
            fields.put_uint_le((at / BLOCK) as u64, 2);
            fields.put_uint_le(self.blocks as u64, 2);
            let check = check_of(sector, self.start + at);
            sector[SECTOR - 4..].copy_from_slice(&check);
        }
    }

    /// Returns the stamp of the sector at `offset`, unless that is damaged or missing.
    fn at(log: &[u8], offset: usize) -> Option<Self> {
        let sector = log.get(offset..offset + SECTOR)?;
        let mut fields = &sector[SECTOR_ROOM..];
        (sector[SECTOR - 4..] == check_of(sector, offset)).then_some(())?;
        Some(Self {
            salt: fields.get_u64_le(),
            sequence: Sequence(fields.get_u64_le()),
            start: BLOCK * (offset / BLOCK).checked_sub(fields.get_u16_le().into())?,
            blocks: fields.get_u16_le().into(),
        })
    }

    fn end(self) -> usize {
        self.start + self.blocks * BLOCK
    }

    /// Whether the frame's place still has a sector from before it.
    fn is_torn(self, log: &[u8]) -> bool {
        let sectors = (self.start..self.end()).step_by(SECTOR);
        (sectors.filter_map(|at| Self::at(log, at))).any(|stamp| stamp != self)
    }

    /// Returns the frame's contents, unless two of its blocks lack the same sector.
    fn decode(self, log: &[u8]) -> Option<(Extent, Record)> {
        let mut frame = vec![0; self.blocks * BLOCK_ROOM];
        let mut lacking = [None; BLOCK / SECTOR];
        for (number, part) in frame.chunks_exact_mut(SECTOR_ROOM).enumerate() {
            let at = self.start + number * SECTOR;
            if Self::at(log, at) == Some(self) {
                part.copy_from_slice(&log[at..][..SECTOR_ROOM]);
            } else if lacking[number % lacking.len()].replace(number).is_some() {
                return None;
            }
        }
        let mut parity = [0; BLOCK_ROOM];
        (frame.chunks_exact(BLOCK_ROOM)).for_each(|block| xor(&mut parity, block));
        for number in lacking.into_iter().flatten() {
            let at = number * SECTOR_ROOM;
            frame[at..][..SECTOR_ROOM].copy_from_slice(&parity[at % BLOCK_ROOM..][..SECTOR_ROOM]);
        }

        let mut frame = Bytes::from(frame);
        let extent = Extent {
            settled: Sequence(frame.get_u64_le()),
            ring_end: frame.get_u64_le(),
        };
        let (has_data, header_bytes) = (frame.get_u8() != 0, frame.get_u32_le() as usize);
        let header = RecordHeader::decode(frame.get(..header_bytes)?)?;
        let data_bytes = usize::try_from(header.data_bytes()?).ok()?;
        (header.sequence == self.sequence && extent.settled <= self.sequence).then_some(())?;
        if !has_data {
            return Some((extent, Record::without_data(header)));
        }
        frame.advance(header_bytes);
        let data = (data_bytes <= frame.len()).then(|| frame.slice(..data_bytes))?;
        Some((extent, Record::from_parts(header, data)?))
    }
}

/// No sector of one repeated byte has a stamp, because its CRC is above the number of any sector.
fn check_of(sector: &[u8], offset: usize) -> [u8; 4] {
    let number = u32::try_from(offset / SECTOR).expect("a log is short");
    (crc(&sector[..SECTOR - 4]) ^ number).to_le_bytes()
}

/// Returns what the `bytes` of a ring hold before they get their first frame.
pub(super) fn blank(bytes: &ByteRange) -> Bytes {
    let mut sectors = zeroes(in_memory(bytes.end - bytes.start));
    let stamp = Stamp {
        start: in_memory(bytes.start),
        ..Stamp::default()
    };
    stamp.put_on(&mut sectors);
    sectors.freeze()
}

/// Returns the length of the frame of `record`.
pub(super) fn frame_bytes(record: &Record) -> u64 {
    let data_bytes: usize = record.data().into_iter().flatten().map(Bytes::len).sum();
    let bytes = FIXED_BYTES + record.header.stored_bytes() + data_bytes;
    ((bytes.div_ceil(BLOCK_ROOM) + 1) * BLOCK) as u64
}

/// Returns the frame of `record`, which goes to `place` in the log that has this `salt`.
pub(super) fn encode(
    record: &Record,
    salt: u64,
    place: &ByteRange,
    extent: Extent,
) -> io::Result<Bytes> {
    let header = postcard::to_stdvec(&record.header.stored()).map_err(VolumeError::Encoding)?;
    let mut fixed = Vec::with_capacity(FIXED_BYTES);
    fixed.put_u64_le(extent.settled.0);
    fixed.put_u64_le(extent.ring_end);
    fixed.put_u8(record.data().is_some().into());
    fixed.put_uint_le(header.len() as u64, 4);

    let mut frame: Buffer = zeroes(in_memory(place.end - place.start));
    let data = record.data().into_iter().flatten().map(|part| &part[..]);
    let mut at = 0;
    for mut part in [&fixed[..], &header].into_iter().chain(data) {
        while !part.is_empty() {
            let piece;
            (piece, part) = part.split_at(part.len().min(SECTOR_ROOM - at % SECTOR_ROOM));
            let start = at / SECTOR_ROOM * SECTOR + at % SECTOR_ROOM;
            frame[start..][..piece.len()].copy_from_slice(piece);
            at += piece.len();
        }
    }
    let blocks = frame.len() / BLOCK;
    let (body, parity) = frame.split_at_mut((blocks - 1) * BLOCK);
    (body.chunks_exact(BLOCK)).for_each(|block| xor(parity, block));
    let stamp = Stamp {
        salt,
        sequence: record.header.sequence,
        start: in_memory(place.start),
        blocks,
    };
    stamp.put_on(&mut frame);
    Ok(frame.freeze())
}

/// The frames of which a log has any sector.
pub(super) struct Frames<'a> {
    log: &'a [u8],
    salt: u64,
    stamps: BTreeMap<Sequence, Stamp>,
}

impl<'a> Frames<'a> {
    /// Returns `None` if `log` has no sector with this `salt`.
    pub(super) fn find(log: &'a [u8], salt: u64) -> Option<Self> {
        let sectors = (in_memory(receipt::BYTES)..log.len()).step_by(SECTOR);
        let stamps = sectors.filter_map(|at| Stamp::at(log, at)).filter(|it| {
            let is_possible = (2..=log.len() / BLOCK).contains(&it.blocks);
            it.salt == salt && is_possible && it.sequence.0 < COUNT_MAX
        });
        let mut frames = BTreeMap::new();
        frames.extend(stamps.map(|stamp| (stamp.sequence, stamp)));
        (!frames.is_empty()).then_some(Self {
            log,
            salt,
            stamps: frames,
        })
    }

    /// Returns the records after `settled`. With `skips_settled`, those that the newest calls settled are left out too.
    pub(super) fn read(&self, mut settled: Sequence, skips_settled: bool) -> io::Result<Found> {
        let decode = |sequence| self.stamps.get(&sequence)?.decode(self.log);
        let (_, &last) = self.stamps.last_key_value().expect("there is a frame");
        let is_torn = last.is_torn(self.log) && last.decode(self.log).is_none();
        let newest = Sequence(last.sequence.0.saturating_sub(is_torn.into()));
        let extent = decode(newest).map(|(extent, _)| extent);
        if newest >= settled && !is_torn && self.may_lack_frame_after(last, extent) {
            return Err(VolumeError::LogDamaged.into());
        }
        if let Some(extent) = extent.filter(|_| skips_settled) {
            settled = settled.max(extent.settled);
        }
        let records = (settled.next().through(newest)).map(|it| Some(decode(it)?.1));
        let records = records.collect::<Option<_>>();
        let is_whole = receipt::newest(self.log, self.salt) <= Some(newest.max(settled));
        let records = records.filter(|_| is_whole);
        Ok(Found {
            newest,
            records: records.ok_or(VolumeError::LogDamaged)?,
        })
    }

    /// Whether a place at which a frame could follow `last` has lost so many stamps that it may have had one.
    fn may_lack_frame_after(&self, last: Stamp, extent: Option<Extent>) -> bool {
        let ring_end = extent.map_or(self.log.len() as u64, |it| it.ring_end);
        let may_wrap = extent.is_none() || 2 * last.end() as u64 > ring_end;
        let starts = [last.end()].into_iter();
        let mut starts = starts.chain(may_wrap.then_some(in_memory(receipt::BYTES)));
        starts.any(|start| {
            let mut sectors = (start..start + FRAME_MIN).step_by(SECTOR);
            (start + FRAME_MIN) as u64 <= ring_end
                && sectors.all(|at| Stamp::at(self.log, at).is_none())
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::log::reader::FILE_BYTES_MAX;
    use crate::write_op::WriteOp;

    #[test]
    fn no_sector_of_one_repeated_byte_has_a_stamp() {
        for byte in 0..=u8::MAX {
            let number = crc(&[byte; SECTOR - 4]) ^ u32::from_le_bytes([byte; 4]);
            assert!(u64::from(number) >= FILE_BYTES_MAX / SECTOR as u64);
        }
    }

    /// Each sector of the last frame is new, or else is as `other` has it. Returns whether the frame is found.
    fn finds_last(
        other: impl Fn(&[u8]) -> Vec<u8>,
        is_new: impl Fn(usize) -> bool,
    ) -> Option<bool> {
        let mut log = blank(&(0..64 << 10)).to_vec();
        let (mut start, data) = (receipt::BYTES, vec![7; 4096].into());
        let writes = [WriteOp::Data { offset: 0, data }];
        for sequence in [1, 2].map(Sequence) {
            let record = Record::new(sequence, &writes);
            let place = start..start + frame_bytes(&record);
            let extent = Extent {
                settled: Sequence::ZERO,
                ring_end: 64 << 10,
            };
            let frame = encode(&record, 9, &place, extent).unwrap();
            for (number, new) in frame.chunks(SECTOR).enumerate() {
                let sector = &mut log[in_memory(start) + number * SECTOR..][..SECTOR];
                let (other, is_new) = (other(sector), sequence.0 == 1 || is_new(number));
                sector.copy_from_slice(if is_new { new } else { &other });
            }
            start = place.end;
        }
        let found = Frames::find(&log, 9).unwrap().read(Sequence::ZERO, true);
        found.ok().map(|found| found.records.len() == 2)
    }

    #[test]
    fn a_torn_frame_never_passes_for_a_damaged_one_nor_the_other_way_round() {
        // The sectors of two of the eight columns take every state, and the others are all new or all not.
        for states in 0..1 << 7 {
            let is_new = |number: usize| match number % 8 {
                column @ (0 | 5) => states >> (number / 8 + column.min(3)) & 1 == 1,
                _ => states >> 6 == 1,
            };
            assert!(finds_last(<[u8]>::to_vec, is_new).is_some(), "{states:#b}");
            let erased = finds_last(|_| vec![0; SECTOR], is_new);
            assert_ne!(erased, Some(false), "{states:#b}");
        }
    }
}
