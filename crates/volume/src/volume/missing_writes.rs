//! Finds the [interrupted writes](super::interrupted) that the image lacks, and recognizes them in any other copy.
//!
//! Only the last write to each byte counts. Putting that back can undo no other, wherever its data comes from.

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use tidewater_bitmap::RangeSet;

use super::Volume;
use crate::log::DataSum;
use crate::storage::is_media_error;
use crate::tracking::{PIECE_BYTES_MAX, bare_writes};
use crate::units::{ByteRange, within};

/// The end and the checksum of each missing part of a write, by its start.
#[derive(Debug, Default)]
pub struct MissingWrites(BTreeMap<u64, (u64, DataSum)>);

impl MissingWrites {
    /// Returns their bytes, in pieces that each fit a request and divide no part.
    pub fn pieces(&self) -> Vec<ByteRange> {
        let mut all = Vec::<ByteRange>::new();
        for (&start, &(end, _)) in &self.0 {
            match all.last_mut() {
                Some(last) if last.end == start && end - last.start <= PIECE_BYTES_MAX => {
                    last.end = end
                }
                _ => all.push(start..end),
            }
        }
        all
    }

    /// Returns the parts that `data`, which was read at `offset`, has.
    fn found_in(&self, offset: u64, data: &[u8]) -> Vec<ByteRange> {
        let parts = self.0.range(offset..offset + data.len() as u64);
        let is_found = |(start, (end, checksum)): &(&u64, &(u64, DataSum))| {
            data.get(within(&(**start..*end), offset))
                .is_some_and(|it| checksum.matches(it))
        };
        Vec::from_iter(parts.filter(is_found).map(|(start, (end, _))| *start..*end))
    }
}

impl Volume {
    /// Returns the interrupted writes that the image lacks. A trim needs no data, so this makes it again. The gate
    /// must not have opened yet. It blocks.
    pub fn find_missing_writes(&self) -> io::Result<MissingWrites> {
        let headers = bare_writes::load(&*self.directory, self.epochs().won)?;
        let headers = BTreeMap::from_iter(headers.iter().map(|it| (it.sequence, it)));
        let batches =
            (self.tracker()).map_or(Vec::new(), |it| it.interrupted.lock().batches.clone());
        let (mut missing, mut later) = (MissingWrites::default(), RangeSet::new());
        for (sequence, written) in batches.into_iter().rev() {
            let parts = headers.get(&sequence).map_or(Vec::new(), |it| it.parts());
            for (bytes, checksum) in parts.into_iter().rev() {
                let mut left = RangeSet::from_iter([bytes.clone()]);
                (later.overlapping(bytes.clone())).for_each(|it| left.remove(it));
                match checksum {
                    None => left.iter().try_for_each(|it| self.put_back_hole(it))?,
                    Some(checksum) if left.iter().eq([bytes.clone()]) => {
                        missing.0.insert(bytes.start, (bytes.end, checksum));
                    }
                    Some(_) => {}
                }
                later.insert(bytes);
            }
            later.extend(written);
        }
        for piece in missing.pieces() {
            match self.image.read(piece.clone()) {
                Err(error) if is_media_error(&error) => {}
                data => {
                    for found in missing.found_in(piece.start, &data?) {
                        missing.0.remove(&found.start);
                    }
                }
            }
        }
        Ok(missing)
    }

    /// Puts back those of the `missing` writes that `data`, which another copy holds at `offset`, has.
    pub fn put_back_missing(
        &self,
        missing: &MissingWrites,
        offset: u64,
        data: &Bytes,
    ) -> io::Result<()> {
        let found = RangeSet::from_iter(missing.found_in(offset, data));
        (found.iter()).try_for_each(|it| self.put_back(it.start, &data.slice(within(&it, offset))))
    }
}
