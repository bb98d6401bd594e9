//! Storage on this host's file system.

use std::fs;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io::{self, IoSlice, IoSliceMut};
use std::num::NonZeroU64;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use rustix::fs::{
    Advice, AtFlags, FallocateFlags, Mode, OFlags, ResolveFlags, SeekFrom, StatxFlags,
};
use rustix::io::{Errno, ReadWriteFlags};

use super::{Directory, File, data_in, ring};
use crate::buffer::ALIGNMENT;
use crate::edit::{pieces, within};

/// `STATX_MNT_ID_UNIQUE`: a mount's number, never reused until the next boot. Linux 6.8 has it.
const UNIQUE_MOUNT_ID: StatxFlags = StatxFlags::from_bits_retain(0x4000);

/// `RWF_DONTCACHE`: drop the pages that this read brings in, and no others. Linux 6.14 has it.
const UNCACHED: ReadWriteFlags = ReadWriteFlags::from_bits_retain(0x80);
/// The number of `cachestat`, which is the same on every architecture.
const CACHESTAT: libc::c_long = 451;
/// Smaller writes are cheaper in the cache, which gathers them into one sweep of the device.
const DIRECT_BYTES_MIN: usize = 64 << 10;
const VAST_BYTES_MIN: u64 = 64 << 30;
/// A write this close after other data is taken to continue it.
const NEARBY_BYTES: u64 = 64 << 10;

#[derive(Debug)]
pub struct LocalDirectory(pub PathBuf);

#[derive(Debug)]
struct LocalFile {
    file: fs::File,
    /// The same file, past the page cache. `None` where the file system has no such thing.
    direct: OnceLock<Option<fs::File>>,
    /// The same file, with no reading ahead.
    exact: OnceLock<Option<fs::File>>,
    /// Where the last read from the cache ended.
    read_until: AtomicU64,
    is_vast_on_ext4: OnceLock<bool>,
}

impl Directory for LocalDirectory {
    fn open(&self, name: &Path) -> io::Result<Option<Arc<dyn File>>> {
        // An imported image's path was checked with its links resolved. None may appear later.
        let resolve =
            if name.is_absolute() { ResolveFlags::NO_SYMLINKS } else { ResolveFlags::empty() };
        let flags = OFlags::RDWR | OFlags::CLOEXEC;
        match rustix::fs::openat2(rustix::fs::CWD, self.0.join(name), flags, Mode::empty(), resolve)
        {
            Ok(file) => Ok(Some(Arc::new(LocalFile::new(file.into())))),
            Err(Errno::NOENT) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }

    fn create(&self, name: &Path) -> io::Result<Arc<dyn File>> {
        self.remove(name)?;
        let mut options = fs::File::options();
        options.read(true).write(true).create_new(true).mode(0o600);
        Ok(Arc::new(LocalFile::new(options.open(self.0.join(name))?)))
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        fs::rename(self.0.join(from), self.0.join(to))
    }

    fn remove(&self, name: &Path) -> io::Result<()> {
        match fs::remove_file(self.0.join(name)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }

    fn sync(&self) -> io::Result<()> {
        fs::File::open(&self.0)?.sync_all()
    }

    fn free_bytes(&self) -> io::Result<u64> {
        let space = rustix::fs::statvfs(&self.0)?;
        Ok(space.f_bavail * space.f_frsize)
    }

    /// A file system loses its cache only by being unmounted or by a reboot, and a file that was
    /// put back from a copy has another birth.
    fn cache_identity(&self, name: &Path) -> Option<u64> {
        let wanted = UNIQUE_MOUNT_ID | StatxFlags::INO | StatxFlags::BTIME;
        let file =
            rustix::fs::statx(rustix::fs::CWD, self.0.join(name), AtFlags::empty(), wanted).ok()?;
        (file.stx_mask & UNIQUE_MOUNT_ID.bits() != 0).then_some(())?;
        let boot = fs::read("/proc/sys/kernel/random/boot_id").ok()?;
        let birth = (file.stx_btime.tv_sec, file.stx_btime.tv_nsec);
        let mut hasher = DefaultHasher::new();
        (boot, file.stx_mnt_id, file.stx_ino, birth).hash(&mut hasher);
        Some(hasher.finish())
    }
}

fn write_all(file: &fs::File, parts: &[&[u8]], mut offset: u64) -> io::Result<()> {
    if let [only] = parts {
        return file.write_all_at(only, offset);
    }
    let mut slices: Vec<_> = parts.iter().map(|part| IoSlice::new(part)).collect();
    let mut left = &mut slices[..];
    while !left.is_empty() {
        let written = rustix::io::retry_on_intr(|| rustix::io::pwritev(file, left, offset))?;
        IoSlice::advance_slices(&mut left, written);
        offset += written as u64;
    }
    Ok(())
}

fn sync_range(file: &fs::File, bytes: Range<u64>, flags: libc::c_uint) -> io::Result<()> {
    let signed = |value: u64| i64::try_from(value).map_err(io::Error::other);
    let (offset, length) = (signed(bytes.start)?, signed(bytes.end - bytes.start)?);
    // SAFETY: the call takes no pointers, and the descriptor is open while `file` is borrowed.
    match unsafe { libc::sync_file_range(file.as_raw_fd(), offset, length, flags) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

impl LocalFile {
    fn new(file: fs::File) -> Self {
        Self {
            file,
            direct: OnceLock::new(),
            exact: OnceLock::new(),
            read_until: 0.into(),
            is_vast_on_ext4: OnceLock::new(),
        }
    }

    fn reopen(&self, flags: OFlags) -> Option<fs::File> {
        let path = format!("/proc/self/fd/{}", self.file.as_raw_fd());
        let flags = flags | OFlags::RDWR | OFlags::CLOEXEC;
        rustix::fs::open(path, flags, Mode::empty()).ok().map(fs::File::from)
    }

    /// The kernel takes any read that follows cached pages for part of a sequence, and fetches
    /// megabytes after it. A guest's other reads would wait behind those.
    fn exact(&self) -> Option<&fs::File> {
        let open = || {
            let file = self.reopen(OFlags::empty())?;
            rustix::fs::fadvise(&file, 0, None, Advice::Random).ok().map(|()| file)
        };
        self.exact.get_or_init(open).as_ref()
    }

    /// The file for direct I/O, if that is possible and worth it for these `parts`.
    fn direct(&self, parts: &[&[u8]], offset: u64) -> Option<&fs::File> {
        let is_aligned =
            |part: &&[u8]| (part.as_ptr().addr() | part.len()).is_multiple_of(ALIGNMENT);
        let is_large = parts.iter().map(|part| part.len()).sum::<usize>() >= DIRECT_BYTES_MIN;
        if !is_large || !offset.is_multiple_of(ALIGNMENT as u64) || !parts.iter().all(is_aligned) {
            return None;
        }
        self.direct.get_or_init(|| self.reopen(OFlags::DIRECT)).as_ref()
    }

    /// Whether the cache has none of `bytes`, if the kernel tells: Linux 6.5 does.
    fn is_uncached(&self, bytes: Range<u64>) -> Option<bool> {
        let range = [bytes.start, bytes.end - bytes.start];
        let mut pages = [0_u64; 5];
        // SAFETY: the call reads two words and writes five, the first of which counts cached pages.
        let result =
            unsafe { libc::syscall(CACHESTAT, self.file.as_raw_fd(), &range, &mut pages, 0) };
        (result == 0).then_some(pages[0] == 0)
    }

    /// ext4 sets up to 8 MiB aside around each block that it allocates for a write. Scattered
    /// writes to vast images soon set all of it aside, and then syncs crawl, or fail for lack of
    /// space. What is allocated on request is not rounded up.
    fn allocate_if_isolated(&self, bytes: Range<u64>) {
        let is_at_risk = self.is_vast_on_ext4.get_or_init(|| {
            let system = rustix::fs::fstatfs(&self.file);
            system.is_ok_and(|system| system.f_type == libc::EXT4_SUPER_MAGIC)
                && self.length().is_ok_and(|bytes| bytes >= VAST_BYTES_MIN)
        });
        let is_isolated = || {
            let next_data = self.seek_data(bytes.start.saturating_sub(NEARBY_BYTES));
            next_data.is_ok_and(|data| data.is_none_or(|data| data >= bytes.end))
        };
        if *is_at_risk && is_isolated() {
            let length = bytes.end - bytes.start;
            // Only a hint: the write finds any real error.
            let _ =
                rustix::fs::fallocate(&self.file, FallocateFlags::KEEP_SIZE, bytes.start, length);
        }
    }

    fn advise(&self, bytes: Range<u64>, advice: Advice) {
        if let Some(length) = NonZeroU64::new(bytes.end - bytes.start) {
            // Only a hint.
            let _ = rustix::fs::fadvise(&self.file, bytes.start, Some(length), advice);
        }
    }

    /// For file systems that have no holes to offer.
    fn overwrite_with_zeroes(&self, bytes: Range<u64>) -> io::Result<()> {
        let zeroes = vec![0; 1 << 20];
        for data in data_in(self, bytes) {
            for piece in pieces(data?, zeroes.len() as u64) {
                self.file.write_all_at(&zeroes[within(&piece, piece.start)], piece.start)?;
            }
        }
        Ok(())
    }
}

impl File for LocalFile {
    fn read_at(&self, mut buffer: &mut [u8], mut offset: u64) -> io::Result<()> {
        while !buffer.is_empty() {
            match self.file.read_at(buffer, offset) {
                Ok(0) => break,
                Ok(read) => {
                    buffer = &mut buffer[read..];
                    offset += read as u64;
                }
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        buffer.fill(0);
        Ok(())
    }

    fn write_at(&self, parts: &[&[u8]], offset: u64) -> io::Result<()> {
        let length: u64 = parts.iter().map(|part| part.len() as u64).sum();
        self.allocate_if_isolated(offset..offset + length);
        write_all(&self.file, parts, offset)
    }

    /// What the cache has is read from there: the device may have older bytes. A plain direct read
    /// locks writers out until it ends, so a file that is not quiet is read through the ring.
    fn read_once(&self, buffer: &mut [u8], offset: u64, is_quiet: bool) -> io::Result<()> {
        let bytes = offset..offset + buffer.len() as u64;
        let direct =
            self.direct(&[buffer], offset).filter(|_| self.is_uncached(bytes).unwrap_or(is_quiet));
        let plainly = |file, buffer: &mut [u8], flags| {
            rustix::io::preadv2(file, &mut [IoSliceMut::new(buffer)], offset, flags).ok()
        };
        let read = match direct {
            Some(direct) if is_quiet => plainly(direct, buffer, ReadWriteFlags::empty()),
            Some(direct) => ring::try_read(direct, buffer, offset),
            None => None,
        };
        let read = read.or_else(|| plainly(self.exact()?, buffer, UNCACHED)).unwrap_or(0);
        // Whatever stopped those, this reads the rest, or finds the real error.
        self.read_at(&mut buffer[read..], offset + read as u64)
    }

    fn write_once(&self, parts: &[&[u8]], offset: u64) -> io::Result<()> {
        match self.direct(parts, offset).map(|direct| write_all(direct, parts, offset)) {
            // The device wants a coarser alignment.
            Some(Err(error)) if error.kind() == io::ErrorKind::InvalidInput => {
                self.write_at(parts, offset)
            }
            Some(result) => result,
            None => self.write_at(parts, offset),
        }
    }

    fn punch(&self, bytes: Range<u64>) -> io::Result<()> {
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        match rustix::fs::fallocate(&self.file, flags, bytes.start, bytes.end - bytes.start) {
            Err(Errno::OPNOTSUPP) => self.overwrite_with_zeroes(bytes),
            result => Ok(result?),
        }
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync_data()
    }

    fn length(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.file.set_len(length)
    }

    fn allocated_bytes(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.blocks() * 512)
    }

    fn seek_data(&self, offset: u64) -> io::Result<Option<u64>> {
        match rustix::fs::seek(&self.file, SeekFrom::Data(offset)) {
            Err(Errno::NXIO) => Ok(None),
            result => Ok(Some(result?)),
        }
    }

    fn seek_hole(&self, offset: u64) -> io::Result<u64> {
        match rustix::fs::seek(&self.file, SeekFrom::Hole(offset)) {
            Err(Errno::NXIO) => Ok(offset),
            result => Ok(result?),
        }
    }

    fn read_cached(&self, buffer: &mut [u8], offset: u64) -> bool {
        let wanted = buffer.len();
        let slices = &mut [IoSliceMut::new(buffer)];
        let is_next = self.read_until.swap(offset + wanted as u64, Ordering::Relaxed) == offset;
        let file = if is_next { &self.file } else { self.exact().unwrap_or(&self.file) };
        rustix::io::preadv2(file, slices, offset, ReadWriteFlags::NOWAIT) == Ok(wanted)
    }

    fn write_back(&self, bytes: Range<u64>) -> io::Result<()> {
        sync_range(
            &self.file,
            bytes,
            libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER,
        )
    }

    /// Each descriptor hears of a failure once, so the one that syncs must not be used for this.
    fn await_write_back(&self, bytes: Range<u64>) -> io::Result<()> {
        self.exact()
            .map_or(Ok(()), |file| sync_range(file, bytes, libc::SYNC_FILE_RANGE_WAIT_BEFORE))
    }

    fn prefetch(&self, bytes: Range<u64>) {
        self.advise(bytes, Advice::WillNeed);
    }

    fn evict(&self, bytes: Range<u64>) {
        self.advise(bytes, Advice::DontNeed);
    }
}
