//! Finds a log's unsettled records after a crash.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use tidewater_device::Buffer;
use tidewater_ownership::Sequence;

use super::frame::Head;
use super::receipt;
use super::record::Record;
use super::stamped::Frames;
use crate::error::VolumeError;
use crate::storage::{
    Directory, File, Operation, block_on, is_media_error, read_each_block, sync_and_evict,
};
use crate::units::{BLOCK_BYTES, Runs, in_memory};

/// No more of a file is read. It is far above [`crate::storage::Limits::log_bytes`].
pub(super) const FILE_BYTES_MAX: u64 = 256 << 20;

/// What a log held when its writer stopped.
#[derive(Debug)]
pub struct Found {
    /// The number of the last record that was completely written.
    pub newest: Sequence,
    /// The unsettled records up to that one, oldest first.
    pub records: Vec<Record>,
}

/// Reads the log that has this `salt`. The caller knows the records up to `settled` to be settled. Returns
/// `None` if there is no trace of such a log.
///
/// It fails if a record is beyond repair, other than a last one that a power cut may have torn. It blocks.
pub fn read(
    directory: &dyn Directory,
    name: &Path,
    salt: u64,
    settled: Sequence,
) -> io::Result<Option<Found>> {
    let Some(file) = directory.open(name)? else {
        return Ok(None);
    };
    let (log, unreadable) = read_whole(&file)?;
    if let Some(frames) = Frames::find(&log, salt) {
        return frames.read(settled, true).map(Some);
    }
    let offsets = (0..log.len()).step_by(in_memory(BLOCK_BYTES));
    let heads = offsets.filter_map(|offset| Head::parse(&log[offset..], offset as u64, salt));
    let heads = BTreeMap::from_iter(heads.map(|head| (head.header.sequence, head)));
    let Some((&last, last_head)) = heads.last_key_value() else {
        return Ok(None);
    };

    // A record is written only once the one before it is durable, so even a torn one vouches for those.
    let mut found = Found {
        newest: last,
        records: Vec::new(),
    };
    let mut previous = None;
    for sequence in settled.max(last_head.link.settled).next().through(last) {
        let is_chained = |head: &&Head| previous.is_none_or(|it| it == head.link.previous);
        let head = heads.get(&sequence).filter(is_chained);
        let head = head.ok_or(VolumeError::LogDamaged)?;
        previous = Some(head.checksum);
        let frame = head.link.offset..head.end;
        let is_bad = |block: &&u64| frame.contains(&(**block * BLOCK_BYTES));
        match head.record(&log.slice(in_memory(frame.start)..)) {
            Some(record) => found.records.push(record),
            None if sequence == last && unreadable.iter().filter(is_bad).count() < 2 => {
                found.newest = Sequence(last.0 - 1);
            }
            None => return Err(VolumeError::LogDamaged.into()),
        }
    }

    let confirmed = receipt::newest_confirmed(&log, salt, last);
    if confirmed > Some(found.newest.max(settled)) {
        return Err(VolumeError::LogDamaged.into());
    }

    // A bad sector where the next frame would start and a later one may have been its two heads.
    let may_have_wrapped = last_head.end > log.len() as u64 / 2;
    let ring_start = confirmed.map_or(0, |_| receipt::BYTES);
    let is_next = |block: &u64| {
        let offset = block * BLOCK_BYTES;
        offset == last_head.end || (offset == ring_start && may_have_wrapped)
    };
    match unreadable.iter().rev().skip(1).any(is_next) {
        true => Err(VolumeError::LogDamaged.into()),
        false => Ok(Some(found)),
    }
}

/// Returns the blocks of all records after `after`, settled or not, in the stamped log that has this `salt`. Returns `None`
/// if there is no such log, or it ends sooner. It blocks.
pub(crate) fn blocks_after(
    directory: &dyn Directory,
    name: &Path,
    salt: u64,
    after: Sequence,
) -> io::Result<Option<Runs>> {
    let Some(file) = directory.open(name)? else {
        return Ok(None);
    };
    let (log, _) = read_whole(&file)?;
    let found = Frames::find(&log, salt).map(|frames| frames.read(after, false));
    let found = found.transpose()?.filter(|found| found.newest >= after);
    Ok(found.map(|it| Vec::from_iter(it.records.iter().flat_map(|it| it.header.blocks()))))
}

/// Returns what the drive durably has of `file`, with zeroes for bad sectors, and the numbers of their blocks.
#[expect(clippy::disallowed_methods, reason = "it blocks")]
pub(crate) fn read_whole(file: &Arc<dyn File>) -> io::Result<(Bytes, Vec<u64>)> {
    file.claim()?;
    // The last record may not be durable yet, and recovery is about to rely on it.
    sync_and_evict(&**file)?;
    let length = file.length()?.min(FILE_BYTES_MAX);
    match block_on(Arc::clone(file).submit(Operation::Read(0..length))) {
        Err(error) if is_media_error(&error) => {
            let mut log = Buffer::new(in_memory(length));
            let unreadable = read_each_block(file, &mut log, 0)?;
            Ok((log.freeze(), unreadable))
        }
        log => Ok((log?.freeze(), Vec::new())),
    }
}
