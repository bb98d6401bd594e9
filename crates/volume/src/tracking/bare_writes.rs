//! Remembers the checksums of the writes that were logged without their data when a copy lost its cache.
//!
//! They tell whether another copy has such a write, even if that copy cannot say which writes it has. The log
//! starts over after a recovery, so they go to a file of their own, in case the copy stops again before it serves.
//!
//! ```text
//! crc: u32 | the epoch that the copy had won, and the records' headers
//! ```

use std::io;
use std::path::Path;

use crc_fast::crc32_iscsi as crc;
use tidewater_ownership::Epoch;

use crate::error::VolumeError;
use crate::log::{Record, RecordHeader};
use crate::state::{Cache, State};
use crate::storage::{Directory, is_media_error, is_out_of_space};
use crate::units::in_memory;

pub(super) const FILE: &str = "bare-writes";

/// Stores the headers of the `records` that lack their data, if there are any. It does without them on a full drive,
/// which must not keep a disk down.
pub(super) fn store(
    directory: &dyn Directory,
    state: &State,
    records: &[Record],
) -> io::Result<()> {
    let bare = records
        .iter()
        .filter(|it| it.data().is_none())
        .map(|it| &it.header);
    let headers = Vec::from_iter(bare.filter(|it| it.ranges().next().is_some()));
    if headers.is_empty() || state.cache != Cache::Lost {
        return Ok(());
    }
    let hashes = Vec::from_iter(headers.iter().map(|it| &it.hashes));
    let value = postcard::to_stdvec(&(state.epochs.won, &headers, hashes))
        .map_err(VolumeError::Encoding)?;
    let stored = directory.create(Path::new(FILE)).and_then(|file| {
        file.write_at(&[&crc(&value).to_le_bytes(), &value], 0)?;
        file.sync()?;
        directory.sync()
    });
    match stored {
        Err(error) if is_out_of_space(&error) => Ok(()),
        stored => stored,
    }
}

/// Returns the stored headers, unless they are damaged or the copy has since won an epoch other than `won`.
pub(crate) fn load(directory: &dyn Directory, won: Epoch) -> io::Result<Vec<RecordHeader>> {
    let Some(file) = directory.open(Path::new(FILE))? else {
        return Ok(Vec::new());
    };
    let mut stored = vec![0; in_memory(file.length()?)];
    match file.read_at(&mut stored, 0) {
        Err(error) if is_media_error(&error) => return Ok(Vec::new()),
        read => read?,
    }
    let value =
        (stored.split_first_chunk()).filter(|(sum, value)| u32::from_le_bytes(**sum) == crc(value));
    let decode = postcard::take_from_bytes::<(Epoch, Vec<RecordHeader>)>;
    let decoded = value.and_then(|(_, value)| decode(value).ok());
    let Some(((_, mut headers), rest)) = decoded.filter(|((epoch, _), _)| *epoch == won) else {
        return Ok(Vec::new());
    };
    let hashes: Vec<Vec<u32>> = postcard::from_bytes(rest).unwrap_or_default();
    for (header, hashes) in headers.iter_mut().zip(hashes) {
        header.hashes = hashes;
    }
    Ok(headers)
}
