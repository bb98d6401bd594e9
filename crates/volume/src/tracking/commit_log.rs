//! The commit log, which lets a flush of a few small writes wait for one durable write.
//!
//! Without it such a flush takes three steps in series: the intent, the image, and the image's sync.
//! While the commit log is *open*, each batch is instead written to it whole, data included. That
//! record is the batch's intent, and it also makes the batch's writes durable.
//!
//! Recovery puts every record into the image again, so one rule must hold: **while the log is open,
//! every batch goes through it.** The image is synced before the log is opened and before it is
//! closed, and the state file says which it is.
//!
//! A power cut may tear the last record, so damage to that one could not be noticed. Each record is
//! therefore written twice, with one write.
//!
//! ```text
//! salt: u64 | length: u32 | crc: u32 | sequence and ranges | data | zeroes up to a whole block
//! ```

use std::io;
use std::path::Path;
use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};
use crc_fast::crc32_iscsi as crc;
use tidewater_device::Buffer;
use tidewater_ownership::Sequence;

use crate::error::{Corruption, VolumeError};
use crate::storage::{
    Directory, File, Operation, block_on, is_media_error, read_each_block, reuse_or_create,
    set_log_aside_if_bad,
};
use crate::units::{BLOCK_BYTES, ByteRange, in_memory};
use crate::write_op::WriteOp;

pub(super) const COMMIT_LOG_FILE: &str = "commits";

const HEADER_BYTES: usize = 16;
/// Recovery treats a longer file as damage. It is far above
/// [`crate::storage::Limits::commit_log_bytes`].
const FILE_BYTES_MAX: u64 = 256 << 20;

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

/// A commit log that is open.
#[derive(Debug)]
pub(super) struct CommitLog {
    file: Arc<dyn File>,
    salt: u64,
    /// The part of the file that has no record yet.
    room: ByteRange,
}

impl CommitLog {
    /// Starts the file over. The caller must store `salt` in the state file before it appends.
    pub(super) fn create(directory: &dyn Directory, salt: u64) -> io::Result<Self> {
        let length = directory.limits().commit_log_bytes;
        let name = Path::new(COMMIT_LOG_FILE);
        let file = reuse_or_create(directory, name)?;
        // A commit that meets a bad sector counts as a failed flush, so the file is tried out after one.
        let is_suspect = (file.unsynced_writes()).is_some_and(|it| it.cache().failures() > 0);
        // A durable write to blocks that were never written would wait for the file system's journal.
        if file.length()? < length || is_suspect {
            let mut zeroes = Buffer::new(in_memory(length));
            zeroes.fill(0);
            let written = block_on(Arc::clone(&file).submit(Operation::write(0, zeroes.freeze())));
            written.inspect_err(|error| set_log_aside_if_bad(directory, name, error))?;
        }
        file.sync()?;
        directory.sync()?;
        Ok(Self {
            file,
            salt,
            room: 0..length,
        })
    }

    /// Starts the file over under another salt, which the caller must store before it appends.
    pub(super) fn restart(self, salt: u64) -> Self {
        Self {
            salt,
            room: 0..self.room.end,
            ..self
        }
    }

    /// Makes a batch durable. Returns `false` if there is no room for it. After an error, or if this is
    /// cancelled, there is no room for any other either.
    pub(super) async fn append(
        &mut self,
        sequence: Sequence,
        writes: &[WriteOp],
    ) -> io::Result<bool> {
        let ranges = writes.iter();
        let ranges = ranges.map(|write| (write.bytes(), !write.payload().is_empty()));
        let contents: Contents = (sequence, ranges.collect());
        let contents = postcard::to_stdvec(&contents).map_err(VolumeError::Encoding)?;
        let data_bytes: usize = writes.iter().map(|write| write.payload().len()).sum();
        let body_bytes = contents.len() + data_bytes;
        let length = ((HEADER_BYTES + body_bytes) as u64).next_multiple_of(BLOCK_BYTES);
        let offset = self.room.start;
        if offset + 2 * length > self.room.end {
            return Ok(false);
        }

        let mut record = Buffer::new(in_memory(2 * length));
        let twins = [(Twin::First, offset), (Twin::Second, offset + length)];
        for (copy, (twin, offset)) in record.chunks_mut(in_memory(length)).zip(twins) {
            let (mut header, body) = copy.split_at_mut(HEADER_BYTES);
            let mut rest = &mut *body;
            rest.put_slice(&contents);
            writes
                .iter()
                .for_each(|write| rest.put_slice(write.payload()));
            rest.fill(0);
            header.put_u64_le(self.salt);
            header.put_uint_le(body_bytes as u64, 4);
            header.put_u32_le(checksum(&body[..body_bytes], offset) ^ twin as u32);
        }

        self.room.start = self.room.end;
        let write = Operation::Write {
            offset,
            parts: vec![record.freeze()],
            durably: true,
        };
        Arc::clone(&self.file).submit(write).await?;
        self.room.start = offset + 2 * length;
        Ok(true)
    }
}

/// Returns the batches in the log that has this `salt`, in order. It fails if both copies of one are
/// damaged, other than the last, which a power cut may have torn.
pub(super) fn read(
    directory: &dyn Directory,
    salt: u64,
) -> io::Result<Vec<(Sequence, Vec<WriteOp>)>> {
    let file = directory.open(Path::new(COMMIT_LOG_FILE))?;
    let file = file.ok_or(VolumeError::CommitLogDamaged)?;
    file.claim()?;
    // The last record may not be durable yet, and recovery is about to rely on it.
    crate::storage::sync_and_evict(&*file)?;
    let length = file.length()?.min(FILE_BYTES_MAX);
    let (log, unreadable) = match block_on(Arc::clone(&file).submit(Operation::Read(0..length))) {
        Err(error) if is_media_error(&error) => {
            let mut log = Buffer::new(in_memory(length));
            let unreadable = read_each_block(&file, &mut log, 0)?;
            (log.freeze(), unreadable)
        }
        log => (log?.freeze(), Vec::new()),
    };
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
            return Err(VolumeError::CommitLogDamaged.into());
        }
        next_offset += copies * length;
        batches.push(decode(&body).ok_or(Corruption::ImpossibleStagedWrite)?);
    }
    // A bad sector just after the last record and a later one may have been the two copies of another.
    if (unreadable.iter().rev().skip(1)).any(|block| block * BLOCK_BYTES == next_offset) {
        return Err(VolumeError::CommitLogDamaged.into());
    }
    Ok(batches)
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

fn decode(body: &Bytes) -> Option<(Sequence, Vec<WriteOp>)> {
    let ((sequence, ranges), data): (Contents, _) = postcard::take_from_bytes(body).ok()?;
    let mut data = body.slice_ref(data);
    let writes = ranges.into_iter().map(|(bytes, has_data)| {
        let length = bytes.end.checked_sub(bytes.start)? * u64::from(has_data);
        let length = usize::try_from(length)
            .ok()
            .filter(|it| *it <= data.len())?;
        WriteOp::from_record(bytes, data.split_to(length))
    });
    Some((sequence, writes.collect::<Option<_>>()?))
}
