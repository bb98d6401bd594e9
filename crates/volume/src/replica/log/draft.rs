//! Makes a standby's records out of its writes, with one pass over their data.
//!
//! The data has just been written by another processor, so fetching it takes longer than hashing it. Each block is
//! therefore hashed and added to the parity before the next is touched.

use tidewater_ownership::Sequence;

use super::file::{RECORD_BYTES_MAX, RECORD_WRITES_MAX};
use crate::log::frame::Parity;
use crate::log::{DataSum, Hashing, Record, blocks_of};
use crate::write_op::WriteOp;

/// A record that has no place yet, with what its frame and its folding would otherwise compute again.
#[derive(Debug)]
pub(super) struct Draft {
    pub record: Record,
    pub sums: Vec<DataSum>,
    pub parity: Parity,
}

impl Draft {
    fn of(writes: &[WriteOp], hashing: Hashing) -> Self {
        let (mut sums, mut parity) = (Vec::new(), Parity::default());
        for block in (writes.iter()).flat_map(|it| blocks_of(it.bytes().start, it.payload())) {
            sums.push(DataSum::of(block, hashing));
            parity.add(block);
        }
        Self {
            record: Record::with_checksums(Sequence::ZERO, writes, &sums),
            sums,
            parity,
        }
    }
}

/// Divides `writes` among as few records as possible, and at least one.
pub(super) fn drafts_of(writes: Vec<WriteOp>, hashing: Hashing) -> Vec<Draft> {
    let (mut drafts, mut group, mut bytes) = (Vec::new(), Vec::new(), 0);
    for write in writes
        .into_iter()
        .flat_map(|write| write.split(RECORD_BYTES_MAX))
    {
        let length = write.payload().len() as u64;
        if bytes + length > RECORD_BYTES_MAX || group.len() == RECORD_WRITES_MAX {
            drafts.push(Draft::of(&std::mem::take(&mut group), hashing));
            bytes = 0;
        }
        bytes += length;
        group.push(write);
    }
    drafts.push(Draft::of(&group, hashing));
    drafts
}
