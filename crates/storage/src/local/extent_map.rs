//! Finds where a file's data ends, and whether it is shared, at a cost that does not depend on the size
//! of the file.
//!
//! `SEEK_HOLE` has no upper bound, so in a file with no holes it walks every extent up to the end.
//! `FIEMAP` takes both a range and a number of extents.

use std::fs;
use std::io;
use std::os::fd::AsRawFd;

use rustix::process::{Resource, getrlimit};

use crate::units::ByteRange;

/// `FS_IOC_FIEMAP`.
const FIEMAP: u32 = 0xc020_660b;
/// `FIEMAP_EXTENT_UNWRITTEN`: the extent has its blocks, but may read as a hole.
const UNWRITTEN: u32 = 0x800;
/// `FIEMAP_EXTENT_SHARED`: another file, or a snapshot, has the same blocks.
const SHARED: u32 = 0x2000;
/// How many extents one call looks at. The value is a judgement.
const EXTENTS_MAX: u32 = 128;

/// The kernel's `struct fiemap`, followed by the room for its answer.
#[repr(C)]
struct Request {
    start: u64,
    length: u64,
    flags: u32,
    mapped_extents: u32,
    extent_count: u32,
    reserved: u32,
    extents: [Extent; EXTENTS_MAX as usize],
}

/// The kernel's `struct fiemap_extent`.
#[derive(Clone, Copy, Default)]
#[repr(C)]
struct Extent {
    logical: u64,
    physical: u64,
    length: u64,
    reserved_words: [u64; 2],
    flags: u32,
    reserved: [u32; 3],
}

/// Returns an offset up to which the start of `bytes` is certainly not a hole. More data may follow
/// it. Returns `None` if the file system has no map, or if the map shows no data there.
pub(super) fn data_end(file: &fs::File, bytes: &ByteRange) -> Option<u64> {
    let mut end = bytes.start;
    // In a fragmented file the second extent already lies past a hole, and the others would be walked in vain.
    for count in [2, EXTENTS_MAX] {
        let mut joined = 0;
        for extent in ask_for(file, &(end..bytes.end), count).ok()? {
            if extent.logical > end || extent.flags & UNWRITTEN != 0 {
                break;
            }
            end = end.max(extent.logical.saturating_add(extent.length));
            joined += 1;
        }
        if joined < count || end >= bytes.end {
            break;
        }
    }
    (end > bytes.start).then_some(end)
}

/// What the map says of the first data in a range.
pub(super) enum DataStart {
    At(u64),
    Nowhere,
    /// There is no map, or the range begins with unwritten blocks, whose data may be in the page cache.
    Unknown,
}

/// Looks for the first data in `bytes`. On ext4 the map comes from the same source as `SEEK_DATA`, and has buffered writes too.
pub(super) fn data_start(file: &fs::File, bytes: &ByteRange) -> DataStart {
    match ask_for(file, bytes, 1).map(|mut found| found.next()) {
        Ok(None) => DataStart::Nowhere,
        Ok(Some(first)) if first.flags & UNWRITTEN == 0 => {
            DataStart::At(first.logical.max(bytes.start))
        }
        _ => DataStart::Unknown,
    }
}

/// Returns whether any of the first extents in `bytes` has been written.
pub(super) fn has_written_blocks(file: &fs::File, bytes: &ByteRange) -> bool {
    extents(file, bytes).is_some_and(|mut found| found.any(|it| it.flags & UNWRITTEN == 0))
}

/// Returns whether any of `bytes` has blocks, written or not, as far as the file system tells.
pub(super) fn takes_space(file: &fs::File, bytes: &ByteRange) -> bool {
    ask_for(file, bytes, 1).is_ok_and(|mut found| found.next().is_some())
}

/// Like [`takes_space`], on a file system that is known to have a map.
pub(super) fn has_extent(file: &fs::File, bytes: &ByteRange) -> io::Result<bool> {
    Ok(ask_for(file, bytes, 1)?.next().is_some())
}

/// Like [`takes_space`], but fails if the file system does not tell. A tmpfs has no map, and tells by its pages.
pub(super) fn is_allocated(file: &fs::File, bytes: &ByteRange) -> io::Result<bool> {
    /// `cachestat`, which has this number on every architecture since Linux 6.5.
    const CACHESTAT: libc::c_long = 451;
    if rustix::fs::fstatfs(file)?.f_type != libc::TMPFS_MAGIC {
        return Ok(ask(file, bytes)?.next().is_some());
    }
    // Allocating past this limit would kill the process there, even if the file keeps its length.
    if getrlimit(Resource::Fsize).current.is_some() {
        return Err(io::ErrorKind::Unsupported.into());
    }
    let (range, mut pages) = ([bytes.start, bytes.end - bytes.start], [0_u64; 5]);
    // SAFETY: the call reads only `range` and writes only `pages`, which have the layouts of the kernel's structs.
    if unsafe {
        libc::syscall(
            CACHESTAT,
            file.as_raw_fd(),
            &raw const range,
            &raw mut pages,
            0,
        )
    } != 0
    {
        return Err(io::Error::last_os_error());
    }
    let [in_memory, _, _, in_swap, _] = pages;
    Ok(in_memory + in_swap > 0)
}

/// Returns whether any block of `bytes` is shared with another file, as far as the file system tells.
pub(super) fn is_shared(file: &fs::File, bytes: &ByteRange) -> bool {
    let mut rest = bytes.clone();
    while let Some(found) = extents(file, &rest) {
        let mut count = 0;
        for extent in found {
            if extent.flags & SHARED != 0 {
                return true;
            }
            count += 1;
            rest.start = extent.logical.saturating_add(extent.length);
        }
        if count < EXTENTS_MAX || rest.is_empty() {
            break;
        }
    }
    false
}

/// Why a part of a file has no data in blocks of its own.
#[derive(Clone, Copy, Debug)]
pub(super) enum Lack {
    Hole,
    Unwritten,
    Shared,
}

/// Returns whether the file system has a map of `file`.
pub(super) fn exists(file: &fs::File) -> io::Result<bool> {
    match ask(file, &(0..1)) {
        Err(error) if matches!(error.raw_os_error(), Some(libc::EOPNOTSUPP | libc::ENOTTY)) => {
            Ok(false)
        }
        found => found.map(|_| true),
    }
}

/// Returns the parts of `bytes` that a write would not simply overwrite, in order.
pub(super) fn without_own_data(
    file: &fs::File,
    bytes: &ByteRange,
) -> io::Result<Vec<(ByteRange, Lack)>> {
    let (mut parts, mut rest) = (Vec::new(), bytes.clone());
    let mut count = EXTENTS_MAX;
    while count == EXTENTS_MAX && !rest.is_empty() {
        count = 0;
        for extent in ask(file, &rest)? {
            let [start, end] = [extent.logical, extent.logical.saturating_add(extent.length)]
                .map(|offset| offset.clamp(rest.start, rest.end));
            if rest.start < start {
                parts.push((rest.start..start, Lack::Hole));
            }
            if start < end && extent.flags & UNWRITTEN != 0 {
                parts.push((start..end, Lack::Unwritten));
            } else if start < end && extent.flags & SHARED != 0 {
                parts.push((start..end, Lack::Shared));
            }
            count += 1;
            rest.start = end;
        }
    }
    parts.extend((!rest.is_empty()).then_some((rest, Lack::Hole)));
    Ok(parts)
}

/// Returns the first [`EXTENTS_MAX`] extents in `bytes`, or `None` if the file system has no map.
fn extents(file: &fs::File, bytes: &ByteRange) -> Option<impl Iterator<Item = Extent> + use<>> {
    ask(file, bytes).ok()
}

fn ask(file: &fs::File, bytes: &ByteRange) -> io::Result<impl Iterator<Item = Extent> + use<>> {
    ask_for(file, bytes, EXTENTS_MAX)
}

fn ask_for(
    file: &fs::File,
    bytes: &ByteRange,
    count: u32,
) -> io::Result<impl Iterator<Item = Extent> + use<>> {
    let mut request = Request {
        start: bytes.start,
        length: bytes.end - bytes.start,
        flags: 0,
        mapped_extents: 0,
        extent_count: count.min(EXTENTS_MAX),
        reserved: 0,
        extents: [Extent::default(); EXTENTS_MAX as usize],
    };
    // SAFETY: the call writes only to `request`, which has room for `extent_count` extents.
    if unsafe { libc::ioctl(file.as_raw_fd(), FIEMAP as _, &raw mut request) } != 0 {
        return Err(io::Error::last_os_error());
    }
    Ok((request.extents.into_iter()).take(request.mapped_extents as usize))
}
