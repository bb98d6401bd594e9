//! A file on this host. Each kind of request chooses between the page cache, direct I/O and
//! io_uring.

use std::fs;
use std::io::{self, IoSlice, IoSliceMut};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};

use rustix::fs::{Advice, FallocateFlags, SeekFrom, XattrFlags};
use rustix::io::{Errno, ReadWriteFlags};
use tidewater_ownership::CopyId;

use super::descriptors::Descriptors;
use super::{cache, imported, ring};
use crate::storage::{File, data_in};
use crate::units::{ByteRange, pieces, within};

/// `RWF_DONTCACHE`: drop the pages that this read brings in, and no others. Linux 6.14 has it.
const UNCACHED: ReadWriteFlags = ReadWriteFlags::from_bits_retain(0x80);
/// From this size on, an image on ext4 allocates the blocks of isolated writes itself.
/// `journal/data-path.md` describes the failure that this avoids.
const HUGE_IMAGE_BYTES_MIN: u64 = 64 << 30;
/// A write this close after other data is taken to continue that data. The value is a judgement,
/// and was not measured.
const NEARBY_BYTES: u64 = 64 << 10;
/// The extended attribute that holds a file's sync counter, as eight bytes in big-endian order.
const SYNC_COUNTER_ATTRIBUTE: &str = "user.tidewater.syncs";

#[derive(Debug)]
pub(super) struct LocalFile {
    open: Descriptors,
    /// Where the last read from the page cache ended. Only a read that starts there gets
    /// read-ahead.
    read_until: AtomicU64,
    is_huge_on_ext4: OnceLock<bool>,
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

impl LocalFile {
    pub(super) fn new(file: fs::File) -> Self {
        Self {
            open: Descriptors::new(file),
            read_until: 0.into(),
            is_huge_on_ext4: OnceLock::new(),
        }
    }

    /// Allocates `bytes` ahead of a write to a huge image on ext4, if no data lies just before
    /// them.
    ///
    /// ext4 sets up to 8 MiB aside around each block that it allocates for a write. Scattered
    /// writes to a huge image soon set the whole file system aside, and then syncs become very slow
    /// or fail for lack of space. An explicit allocation is not rounded up.
    fn allocate_if_isolated(&self, bytes: ByteRange) {
        // A probe that fails only skips the allocation. The write that follows reports any real
        // fault of the file.
        let is_at_risk = self.is_huge_on_ext4.get_or_init(|| {
            let system = rustix::fs::fstatfs(&self.open.plain);
            system.is_ok_and(|system| system.f_type == libc::EXT4_SUPER_MAGIC)
                && self
                    .length()
                    .is_ok_and(|bytes| bytes >= HUGE_IMAGE_BYTES_MIN)
        });
        let is_isolated = || {
            let next_data = self.seek_data(bytes.start.saturating_sub(NEARBY_BYTES));
            next_data.is_ok_and(|data| data.is_none_or(|data| data >= bytes.end))
        };
        if *is_at_risk
            && is_isolated()
            && let Err(error) = self.allocate(bytes)
        {
            // The write that follows reports any error that matters.
            tracing::debug!(%error, "cannot allocate blocks ahead of a write");
        }
    }

    /// Zeroes `bytes` on a file system that cannot punch holes.
    fn overwrite_with_zeroes(&self, bytes: ByteRange) -> io::Result<()> {
        let zeroes = vec![0; 1 << 20];
        for data in data_in(self, bytes) {
            for piece in pieces(data?, zeroes.len() as u64) {
                self.open
                    .plain
                    .write_all_at(&zeroes[within(&piece, piece.start)], piece.start)?;
            }
        }
        Ok(())
    }
}

impl File for LocalFile {
    fn read_at(&self, mut buffer: &mut [u8], mut offset: u64) -> io::Result<()> {
        while !buffer.is_empty() {
            match self.open.plain.read_at(buffer, offset) {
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
        write_all(&self.open.plain, parts, offset)
    }

    /// Reads through the page cache if that holds much of the range, or any data that the device
    /// lacks. Otherwise this uses direct I/O. A plain direct read locks writers out until it ends,
    /// so a file that is being written is read through io_uring.
    fn read_once(&self, buffer: &mut [u8], offset: u64, is_quiet: bool) -> io::Result<()> {
        let bytes = offset..offset + buffer.len() as u64;
        let is_cold = || {
            cache::usage(&self.open.plain, bytes).map_or(is_quiet, |usage| {
                usage.dirty + usage.in_write_back == 0 && usage.cached < buffer.len() as u64 / 2
            })
        };
        let direct = self.open.direct(&[buffer], offset).filter(|_| is_cold());
        let read_with_flags = |file, buffer: &mut [u8], flags| {
            rustix::io::preadv2(file, &mut [IoSliceMut::new(buffer)], offset, flags).ok()
        };
        let read = match direct {
            Some(direct) if is_quiet => read_with_flags(direct, buffer, ReadWriteFlags::empty()),
            Some(direct) => ring::try_read(direct, buffer, offset),
            None => None,
        };
        let read = read
            .or_else(|| read_with_flags(self.open.exact()?, buffer, UNCACHED))
            .unwrap_or(0);
        // If the reads above failed or fell short, this reads the rest, or reports the real error.
        self.read_at(&mut buffer[read..], offset + read as u64)
    }

    fn write_once(&self, parts: &[&[u8]], offset: u64) -> io::Result<()> {
        match self
            .open
            .direct(parts, offset)
            .map(|direct| write_all(direct, parts, offset))
        {
            // The device wants a coarser alignment.
            Some(Err(error)) if error.kind() == io::ErrorKind::InvalidInput => {
                self.write_at(parts, offset)
            }
            Some(result) => result,
            None => self.write_at(parts, offset),
        }
    }

    fn punch(&self, bytes: ByteRange) -> io::Result<()> {
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        match rustix::fs::fallocate(
            &self.open.plain,
            flags,
            bytes.start,
            bytes.end - bytes.start,
        ) {
            Err(Errno::OPNOTSUPP) => self.overwrite_with_zeroes(bytes),
            result => Ok(result?),
        }
    }

    fn allocate(&self, bytes: ByteRange) -> io::Result<()> {
        let length = bytes.end - bytes.start;
        Ok(rustix::io::retry_on_intr(|| {
            rustix::fs::fallocate(
                &self.open.plain,
                FallocateFlags::KEEP_SIZE,
                bytes.start,
                length,
            )
        })?)
    }

    fn sync(&self) -> io::Result<()> {
        self.open.plain.sync_data()
    }

    fn length(&self) -> io::Result<u64> {
        Ok(self.open.plain.metadata()?.len())
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.open.plain.set_len(length)
    }

    fn allocated_bytes(&self) -> io::Result<u64> {
        Ok(self.open.plain.metadata()?.blocks() * 512)
    }

    fn seek_data(&self, offset: u64) -> io::Result<Option<u64>> {
        match rustix::fs::seek(&self.open.plain, SeekFrom::Data(offset)) {
            Err(Errno::NXIO) => Ok(None),
            result => Ok(Some(result?)),
        }
    }

    fn seek_hole(&self, offset: u64) -> io::Result<u64> {
        match rustix::fs::seek(&self.open.plain, SeekFrom::Hole(offset)) {
            Err(Errno::NXIO) => Ok(offset),
            result => Ok(result?),
        }
    }

    fn read_cached(&self, buffer: &mut [u8], offset: u64) -> bool {
        let wanted = buffer.len();
        let slices = &mut [IoSliceMut::new(buffer)];
        let is_next = self
            .read_until
            .swap(offset + wanted as u64, Ordering::Relaxed)
            == offset;
        let file = if is_next {
            &self.open.plain
        } else {
            self.open.exact().unwrap_or(&self.open.plain)
        };
        rustix::io::preadv2(file, slices, offset, ReadWriteFlags::NOWAIT) == Ok(wanted)
    }

    fn dirty_bytes(&self, bytes: ByteRange) -> Option<u64> {
        cache::usage(&self.open.plain, bytes).map(|usage| usage.dirty)
    }

    fn write_back(&self, bytes: ByteRange) -> io::Result<()> {
        cache::sync_range(
            &self.open.plain,
            bytes,
            libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER,
        )
    }

    fn await_write_back(&self, bytes: ByteRange) -> io::Result<()> {
        let Some(file) = self.open.exact() else {
            return Ok(());
        };
        cache::sync_range(file, bytes, libc::SYNC_FILE_RANGE_WAIT_BEFORE)
    }

    fn sync_if_raced(&self, data: &[u8], offset: u64) -> io::Result<()> {
        let usage = cache::usage(&self.open.plain, offset..offset + data.len() as u64);
        let is_at_risk = usage.is_some_and(|usage| usage.in_write_back > 0);
        let Some(file) = self.open.exact().filter(|_| is_at_risk) else {
            return Ok(());
        };
        // Writing the data again with `RWF_DSYNC` is the only way to sync this range alone.
        let written =
            rustix::io::pwritev2(file, &[IoSlice::new(data)], offset, ReadWriteFlags::DSYNC)?;
        if written == data.len() {
            Ok(())
        } else {
            file.sync_data()
        }
    }

    fn lock_for(&self, copy: CopyId) -> io::Result<()> {
        imported::lock(&self.open.plain, copy)
    }

    fn sync_counter(&self) -> io::Result<u64> {
        let mut value = [0; 8];
        match rustix::fs::fgetxattr(&self.open.plain, SYNC_COUNTER_ATTRIBUTE, &mut value) {
            Ok(8) => Ok(u64::from_be_bytes(value)),
            Ok(_) | Err(Errno::NODATA | Errno::RANGE) => Ok(0),
            Err(error) => Err(error.into()),
        }
    }

    fn set_sync_counter(&self, value: u64) -> io::Result<()> {
        Ok(rustix::fs::fsetxattr(
            &self.open.plain,
            SYNC_COUNTER_ATTRIBUTE,
            &value.to_be_bytes(),
            XattrFlags::empty(),
        )?)
    }

    fn sync_with_attributes(&self) -> io::Result<()> {
        self.open.plain.sync_all()
    }

    fn prefetch(&self, bytes: ByteRange) {
        cache::advise(&self.open.plain, bytes, Advice::WillNeed);
    }

    fn evict(&self, bytes: ByteRange) {
        cache::advise(&self.open.plain, bytes, Advice::DontNeed);
    }
}
