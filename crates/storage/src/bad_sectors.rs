//! Tells a bad sector from a drive that fails altogether, and reads and writes around one.
//!
//! A bad sector is damage to one part of one file, and is dealt with as wrong bytes are. A drive that
//! answers nothing may come back with all its data, so its errors are passed on, and nothing is given up.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tidewater_device::Buffer;

use super::{Directory, File, Operation, block_on};
use crate::units::{BLOCK_BYTES, BlockRange, in_memory, overlap, within};

/// A block counts as a bad sector if the block this far before or after it can be read. The value is a
/// judgement, and covers a few damaged neighbours.
const PROBE_DISTANCE_BYTES: u64 = 16 * BLOCK_BYTES;

/// How many files with a bad sector one directory keeps, if they are logs. The value is a judgement.
const LOGS_SET_ASIDE_MAX: u64 = 16;
/// The same for files of a few blocks. Each block that is moved out of an image may end up in one of them, so
/// this is twice the most that one recovery moves.
const SMALL_FILES_SET_ASIDE_MAX: u64 = 512;

/// The error of a read that has met a damaged block. It counts as a bad sector, and a controller knows a
/// drive's errors by the system's words.
#[derive(Debug, thiserror::Error)]
#[error("a block of the image fails its checksum (Input/output error)")]
pub struct Mismatch;

/// Whether `error` says that a block has failed its checksum, or a drive's own integrity check.
pub fn is_mismatch(error: &io::Error) -> bool {
    error.raw_os_error() == Some(libc::EILSEQ)
        || error.get_ref().is_some_and(|it| it.is::<Mismatch>())
}

/// Whether `error` says that the device or the file system cannot read or write some blocks. Direct I/O
/// passes on the kind of failure that the drive has named.
pub fn is_media_error(error: &io::Error) -> bool {
    const CODES: [i32; 3] = [libc::EIO, libc::ENODATA, libc::EREMOTEIO];
    (error.raw_os_error()).is_some_and(|code| CODES.contains(&code)) || is_mismatch(error)
}

/// Fills `buffer` from `offset` on, with zeroes for bad sectors, and returns the numbers of their blocks.
pub fn read_around(file: &Arc<dyn File>, buffer: &mut [u8], offset: u64) -> io::Result<Vec<u64>> {
    match file.read_at(buffer, offset) {
        Err(error) if is_media_error(&error) => read_each_block(file, buffer, offset),
        result => result.map(|()| Vec::new()),
    }
}

/// Like [`read_around`], after a read has failed. It bypasses the page cache, which fails a large page as a whole.
pub fn read_each_block(
    file: &Arc<dyn File>,
    buffer: &mut [u8],
    offset: u64,
) -> io::Result<Vec<u64>> {
    let wanted = offset..offset + buffer.len() as u64;
    let mut unreadable = Vec::new();
    for block in BlockRange::covering(wanted.clone()).numbers() {
        let start = block * BLOCK_BYTES;
        let Some(bytes) = overlap(&wanted, &(start..start + BLOCK_BYTES)) else {
            continue;
        };
        let part = &mut buffer[within(&bytes, offset)];
        match read_block(file, start) {
            Ok(data) => part.copy_from_slice(&data[within(&bytes, start)]),
            Err(error) if is_media_error(&error) => {
                // Within a stretch of bad sectors the drive has answered already.
                if unreadable.is_empty() && !answers_near(file, start)? {
                    return Err(error);
                }
                part.fill(0);
                unreadable.push(block);
            }
            Err(error) => return Err(error),
        }
    }
    Ok(unreadable)
}

#[expect(clippy::disallowed_methods, reason = "it blocks")]
fn read_block(file: &Arc<dyn File>, start: u64) -> io::Result<Buffer> {
    block_on(Arc::clone(file).submit(Operation::Read(start..start + BLOCK_BYTES)))
}

/// Whether other data around the block at `start` can be read, or there is none to try.
fn answers_near(file: &Arc<dyn File>, start: u64) -> io::Result<bool> {
    let before = start.saturating_sub(PROBE_DISTANCE_BYTES);
    let after = (start + PROBE_DISTANCE_BYTES).min(file.length()?.saturating_sub(1));
    let probes = [file.seek_data(before)?, file.seek_data(after)?];
    let probes = probes.into_iter().flatten().map(|at| at - at % BLOCK_BYTES);
    let mut probes = probes.filter(|probe| *probe != start).peekable();
    Ok(probes.peek().is_none() || probes.any(|probe| read_block(file, probe).is_ok()))
}

/// Writes `parts`, after which nothing in their last block matters. The page cache reads a block of which
/// only a part is written, so a bad sector is replaced by writing all of its block.
pub(crate) fn write_over(file: &dyn File, parts: &[&[u8]], offset: u64) -> io::Result<()> {
    match file.write_at(parts, offset) {
        Err(error) if is_media_error(&error) => {
            let end = offset + parts.iter().map(|part| part.len() as u64).sum::<u64>();
            file.write_at(&[parts, &[padding_after(end)]].concat(), offset)
        }
        result => result,
    }
}

/// Renames a file whose contents do not matter, if writing it has failed with a media `error`. The next try
/// would meet the same sector in that file, and also in a new one, to which a file system gives the blocks
/// that were freed last. A drive that fails as a whole uses up the names, so they are then used again.
pub fn set_aside_if_bad(directory: &dyn Directory, name: &Path, error: &io::Error) {
    set_aside(directory, name, error, SMALL_FILES_SET_ASIDE_MAX);
}

/// Like [`set_aside_if_bad`], for a file that may be large.
pub fn set_log_aside_if_bad(directory: &dyn Directory, name: &Path, error: &io::Error) {
    set_aside(directory, name, error, LOGS_SET_ASIDE_MAX);
}

fn set_aside(directory: &dyn Directory, name: &Path, error: &io::Error, names: u64) {
    if !is_media_error(error) {
        return;
    }
    let aside = |number| PathBuf::from(format!("bad-sector.{number}"));
    let is_unused = |number: &u64| matches!(directory.open(&aside(*number)), Ok(None));
    let number = (0..names).find(is_unused);
    let number = number.map_or_else(|| directory.salt().map(|it| it % names), Ok);
    if let Err(error) = number.and_then(|number| directory.rename(name, &aside(number))) {
        tracing::debug!(%error, file = %name.display(), "cannot set a file aside");
    }
}

/// Returns the zeroes from `offset` up to the next start of a block.
pub(crate) fn padding_after(offset: u64) -> &'static [u8] {
    static ZEROES: [u8; 4096] = [0; 4096];
    &ZEROES[..in_memory(offset.next_multiple_of(BLOCK_BYTES) - offset)]
}
