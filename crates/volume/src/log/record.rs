//! The record, which is a numbered group of writes with a checksum for each block of their data.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_ownership::Sequence;

use super::data_sum::{DataSum, Hashing, blocks_of, checksums};
use crate::units::{BLOCK_BYTES, BlockRange, ByteRange, Runs, in_memory};
use crate::write_op::WriteOp;

/// Everything about a [`Record`] but its data.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordHeader {
    /// The record's number.
    pub sequence: Sequence,
    /// Whatever else must become durable together with the writes.
    pub note: Vec<u8>,
    writes: Vec<WriteHeader>,
    /// The two halves of the [`checksums`] of all the writes, in order.
    checksums: Vec<u32>,
    /// It is encoded after the header, where protocol version 10 ignores it. That version's own records end without it.
    #[serde(skip)]
    pub(crate) hashes: Vec<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct WriteHeader {
    offset: u64,
    length: u64,
    is_trim: bool,
}

/// A group of writes, as a log stores it and as a stream carries it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    /// The record's number, and the places and checksums of its writes.
    pub header: RecordHeader,
    /// The data of each write that is no trim, unless the record only says which blocks change.
    data: Option<Vec<Bytes>>,
}

impl RecordHeader {
    /// Decodes a header of this version or of the last.
    pub(super) fn decode(encoded: &[u8]) -> Option<Self> {
        let (mut header, rest) = postcard::take_from_bytes::<Self>(encoded).ok()?;
        if !rest.is_empty() {
            header.hashes = postcard::from_bytes(rest).ok()?;
        }
        Some(header)
    }

    /// Returns what must be encoded for [`Self::decode`].
    pub(super) fn stored(&self) -> (&Self, &[u32]) {
        (self, &self.hashes)
    }

    /// Returns the length of that once it is encoded.
    pub(super) fn stored_bytes(&self) -> usize {
        let size = postcard::ser_flavors::Size::default();
        postcard::serialize_with_flavor(&self.stored(), size).expect("counting cannot fail")
    }

    /// Returns the [`checksums`] of all the writes, in order.
    pub(crate) fn checksums(&self) -> impl Iterator<Item = DataSum> {
        let mut hashes = self.hashes.iter().copied();
        (self.checksums.iter()).map(move |first| DataSum::stored(*first, hashes.next()))
    }

    /// Returns the bytes that each write changes.
    pub fn ranges(&self) -> impl Iterator<Item = ByteRange> {
        (self.writes.iter()).map(|write| write.offset..write.offset.saturating_add(write.length))
    }

    /// Returns each trim, and the part of each other write in each block together with its checksum, in order.
    pub(crate) fn parts(&self) -> Vec<(ByteRange, Option<DataSum>)> {
        let (mut parts, mut checksums) = (Vec::new(), self.checksums());
        for (write, bytes) in self.writes.iter().zip(self.ranges()) {
            if write.is_trim {
                parts.push((bytes, None));
                continue;
            }
            let blocks = BlockRange::covering(bytes.clone()).numbers();
            parts.extend(blocks.zip(&mut checksums).map(|(block, checksum)| {
                let start = block * BLOCK_BYTES;
                (
                    bytes.start.max(start)..bytes.end.min(start + BLOCK_BYTES),
                    Some(checksum),
                )
            }));
        }
        parts
    }

    /// Returns one run for each write.
    pub fn blocks(&self) -> Runs {
        self.ranges().map(BlockRange::covering).collect()
    }

    /// Returns how much data the writes have, or `None` if one of them is impossible.
    pub(super) fn data_bytes(&self) -> Option<u64> {
        self.writes.iter().try_fold(0_u64, |total, write| {
            (write.offset.checked_add(write.length)).filter(|_| write.length > 0)?;
            total.checked_add(if write.is_trim { 0 } else { write.length })
        })
    }

    /// Returns the first part of `payload` that fails its checksum. It must have [`Self::data_bytes`].
    pub(super) fn first_damage_in(&self, payload: &[u8]) -> Option<std::ops::Range<usize>> {
        let mut checksums = self.checksums();
        let mut at = 0;
        for write in self.writes.iter().filter(|write| !write.is_trim) {
            for block in blocks_of(write.offset, &payload[at..][..in_memory(write.length)]) {
                if !checksums.next().is_some_and(|it| it.matches(block)) {
                    return Some(at..at + block.len());
                }
                at += block.len();
            }
        }
        None
    }
}

impl Record {
    /// Returns the record of `writes`, whose data it shares.
    pub fn new(sequence: Sequence, writes: &[WriteOp]) -> Self {
        Self::with_checksums(
            sequence,
            writes,
            &Vec::from_iter(writes.iter().flat_map(|it| checksums(it, Hashing::Apart))),
        )
    }

    /// Like [`Record::new`], for writes whose [`checksums`] are known.
    pub(crate) fn with_checksums(
        sequence: Sequence,
        writes: &[WriteOp],
        checksums: &[DataSum],
    ) -> Self {
        let header_of = |write: &WriteOp| WriteHeader {
            offset: write.bytes().start,
            length: write.bytes().end - write.bytes().start,
            is_trim: write.data().is_none(),
        };
        let header = RecordHeader {
            sequence,
            note: Vec::new(),
            writes: writes.iter().map(header_of).collect(),
            checksums: checksums.iter().map(|it| it.first).collect(),
            hashes: checksums.iter().map_while(|it| it.second).collect(),
        };
        let data = Some(writes.iter().filter_map(WriteOp::data).cloned().collect());
        Self { header, data }
    }

    /// Joins a header and the concatenation of its [`Record::data`]. Returns `None` unless they fit.
    pub fn from_parts(header: RecordHeader, mut payload: Bytes) -> Option<Self> {
        let fits = header.data_bytes()? == payload.len() as u64;
        (fits && header.first_damage_in(&payload).is_none()).then_some(())?;
        let with_data = header.writes.iter().filter(|write| !write.is_trim);
        let blocks =
            |it: &WriteHeader| BlockRange::covering(it.offset..it.offset + it.length).len();
        (with_data.clone().map(blocks).sum::<u64>() == header.checksums.len() as u64)
            .then_some(())?;
        let data = with_data.map(|write| payload.split_to(in_memory(write.length)));
        let data = Some(data.collect());
        Some(Self { header, data })
    }

    /// Returns a record that only says which blocks the writes of `header` change.
    pub fn without_data(header: RecordHeader) -> Self {
        Self { header, data: None }
    }

    /// Returns the data of each write that is no trim, if the record has its data.
    pub fn data(&self) -> Option<&[Bytes]> {
        self.data.as_deref()
    }

    /// Returns the writes, if the record has its data.
    pub fn writes(&self) -> Option<Vec<WriteOp>> {
        let mut data = self.data()?.iter().cloned();
        let write_of = |&WriteHeader {
                            offset,
                            length,
                            is_trim,
                        }| match is_trim {
            true => Some(WriteOp::Zero { offset, length }),
            false => data.next().map(|data| WriteOp::Data { offset, data }),
        };
        self.header.writes.iter().map(write_of).collect()
    }
}

#[cfg(test)]
mod tests {
    use crc_fast::crc32_iscsi as crc;

    use super::*;

    /// Returns a block that ends with its own CRC, and the record of its write.
    fn self_checking(version: u8) -> (Bytes, Record) {
        let body = [version; 4092];
        let data = Bytes::from([&body[..], &crc(&body).to_le_bytes()].concat());
        let write = WriteOp::Data {
            offset: 0,
            data: data.clone(),
        };
        (data, Record::new(Sequence(1), &[write]))
    }

    #[test]
    fn an_old_version_of_a_block_with_the_same_crc_is_refused() {
        let [(old, _), (new, record)] = [1, 2].map(self_checking);
        assert_eq!(crc(&old), crc(&new));
        assert_eq!(Record::from_parts(record.header, old), None);
    }

    #[test]
    fn this_version_and_the_last_read_each_others_headers() {
        let (data, record) = self_checking(1);
        let encoded = postcard::to_stdvec(&record.header.stored()).unwrap();
        assert_eq!(RecordHeader::decode(&encoded), Some(record.header));
        let old: (Sequence, Vec<u8>, Vec<WriteHeader>, Vec<u32>) =
            postcard::from_bytes(&encoded).unwrap();
        let header = RecordHeader::decode(&postcard::to_stdvec(&old).unwrap()).unwrap();
        assert!(Record::from_parts(header, data).is_some());
    }

    #[test]
    fn a_record_has_a_checksum_for_each_block_of_the_disk_and_refuses_other_data() {
        let data = Bytes::from_iter((0..8192_u32).map(|at| at.to_le_bytes()[1]));
        let writes = [
            WriteOp::zero(0..512),
            WriteOp::Data {
                offset: 3584,
                data: data.clone(),
            },
        ];
        let record = Record::new(Sequence(1), &writes);
        let blocks = [&data[..512], &data[512..4608], &data[4608..]];
        assert_eq!(record.header.checksums, blocks.map(crc));

        let joined = |payload: Vec<u8>| Record::from_parts(record.header.clone(), payload.into());
        assert_eq!(joined(data.to_vec()).unwrap().writes().unwrap(), writes);
        assert_eq!(joined(data[1..].to_vec()), None);
        assert_eq!(joined([&data[..8191], &[0]].concat()), None);
    }
}
