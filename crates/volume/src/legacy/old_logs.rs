//! Reads the logs of file formats 3 and 4, for a copy that crashed before its agent was upgraded.
//!
//! Their *staging log* did the work of the write buffer. It is three files of records that were never synced.
//! Their *commit log* had the data of small flushed batches, each twice in a row:
//!
//! ```text
//! salt: u64 | length: u32 | crc: u32 | sequence and ranges | data | zeroes up to a whole block
//! ```

use std::io;
use std::path::Path;

use bytes::{Buf, Bytes};
use crc_fast::crc32_iscsi as crc;
use tidewater_ownership::Sequence;

use crate::error::{Corruption, VolumeError};
use crate::log::{Record, read_whole};
use crate::storage::{Directory, Reader, is_corrupt, read_around};
use crate::tracking::write_buffer::{BATCH_COST_BYTES_MAX, Remains};
use crate::units::{BLOCK_BYTES, ByteRange, in_memory};
use crate::write_op::WriteOp;

const STAGING_FILES: [&str; 3] = ["stage.0", "stage.1", "stage.2"];
const COMMIT_LOG_FILE: &str = "commits";
const HEADER_BYTES: usize = 16;

/// A batch's number, and for each of its writes the range and whether data follows.
type Contents = (Sequence, Vec<(ByteRange, bool)>);

/// Which of a record's copies this is. It is stored as a mask over the checksum.
#[derive(Clone, Copy, Debug)]
enum Twin {
    /// An earlier version wrote each record once.
    Only = 0,
    First = 0x5477_6e31,
    Second = 0x2b9d_04c2,
}

/// Durably removes the old logs, if there are any. The image must have all their writes.
pub(crate) fn remove(directory: &dyn Directory) -> io::Result<()> {
    let mut has_removed = false;
    for name in STAGING_FILES
        .into_iter()
        .chain([COMMIT_LOG_FILE])
        .map(Path::new)
    {
        if directory.open(name)?.is_some() {
            directory.remove(name)?;
            has_removed = true;
        }
    }
    if has_removed {
        directory.sync()
    } else {
        Ok(())
    }
}

/// Reads as much of batch `sequence` as the staging log still has, if there is such a log.
pub(crate) fn read_staged(
    directory: &dyn Directory,
    salt: u64,
    sequence: Sequence,
) -> io::Result<Option<Remains>> {
    let turns = STAGING_FILES.len() as u64;
    let Some(file) = directory.open(Path::new(STAGING_FILES[in_memory(sequence.0 % turns)]))?
    else {
        return Ok(None);
    };
    let salt = salt.wrapping_add(sequence.0);
    let mut first_salt = [0; 8];
    read_around(&file, &mut first_salt, 0)?;
    let (mut remains, mut cost_bytes) = (Remains::default(), 0);
    // A later batch has begun to take the file over.
    if u64::from_le_bytes(first_salt) == salt.wrapping_add(turns) {
        return Ok(Some(remains));
    }
    let mut reader = Reader::new(file, salt);
    let read = std::iter::from_fn(|| reader.read().transpose()).try_for_each(|record| {
        let (bytes, payload) = record?;
        let write =
            WriteOp::from_record(bytes, payload).filter(|_| cost_bytes <= BATCH_COST_BYTES_MAX);
        let write = write.ok_or(Corruption::ImpossibleStagedWrite)?;
        cost_bytes += write.cost_bytes();
        remains.writes.push(write);
        Ok(())
    });
    match read.and_then(|()| reader.finish()) {
        Err(error) if is_corrupt(&error) => remains.is_damaged = true,
        result => drop(result?),
    }
    Ok(Some(remains))
}

/// Returns the batches in the commit log that has this `salt`, in order, if there is such a file. It fails if both
/// copies of one are damaged, other than the last, which a power cut may have torn.
pub(crate) fn read_commits(
    directory: &dyn Directory,
    salt: u64,
) -> io::Result<Option<Vec<Record>>> {
    let Some(file) = directory.open(Path::new(COMMIT_LOG_FILE))? else {
        return Ok(None);
    };
    let (log, unreadable) = read_whole(&file)?;
    let length = log.len() as u64;
    let mut batches = Vec::new();
    let mut next_offset = 0;
    for offset in (0..length).step_by(in_memory(BLOCK_BYTES)) {
        let Some((body, twin)) = body_at(&log, offset, salt).filter(|_| offset >= next_offset)
        else {
            continue;
        };
        let length = ((HEADER_BYTES + body.len()) as u64).next_multiple_of(BLOCK_BYTES);
        let (expected, copies) = match twin {
            Twin::Only => (next_offset, 1),
            Twin::First => (next_offset, 2),
            Twin::Second => (next_offset + length, 2),
        };
        if offset != expected {
            return Err(VolumeError::LogDamaged.into());
        }
        next_offset += copies * length;
        batches.push(decode(&body).ok_or(Corruption::ImpossibleStagedWrite)?);
    }
    // A bad sector just after the last record and a later one may have been the two copies of another.
    if (unreadable.iter().rev().skip(1)).any(|block| block * BLOCK_BYTES == next_offset) {
        return Err(VolumeError::LogDamaged.into());
    }
    Ok(Some(batches))
}

/// Includes the offset, so that a record is valid only where it was written.
fn checksum(body: &[u8], offset: u64) -> u32 {
    crc(body) ^ crc(&offset.to_le_bytes())
}

/// Returns the body of the record at `offset`, if there is a whole one.
fn body_at(log: &Bytes, offset: u64, salt: u64) -> Option<(Bytes, Twin)> {
    let mut rest = log.slice(in_memory(offset)..);
    if rest.len() < HEADER_BYTES || rest.get_u64_le() != salt {
        return None;
    }
    let (length, check) = (rest.get_u32_le() as usize, rest.get_u32_le());
    let mask = checksum(rest.get(..length)?, offset) ^ check;
    let twins = [Twin::Only, Twin::First, Twin::Second];
    let twin = twins.into_iter().find(|twin| *twin as u32 == mask)?;
    Some((rest.slice(..length), twin))
}

fn decode(body: &Bytes) -> Option<Record> {
    let ((sequence, ranges), data): (Contents, _) = postcard::take_from_bytes(body).ok()?;
    let mut data = body.slice_ref(data);
    let writes = ranges.into_iter().map(|(bytes, has_data)| {
        let length = bytes.end.checked_sub(bytes.start)? * u64::from(has_data);
        let length = usize::try_from(length)
            .ok()
            .filter(|it| *it <= data.len())?;
        WriteOp::from_record(bytes, data.split_to(length))
    });
    Some(Record::new(sequence, &writes.collect::<Option<Vec<_>>>()?))
}
