//! The descriptor through which a file's queued reads and writes go, past the page cache.

use std::collections::BTreeMap;
use std::fs;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use rustix::fs::{AtFlags, Mode, OFlags, StatxFlags};
use tidewater_device::{Buffer, SECTOR_BYTES};

use super::imported::byte_lock;
use crate::error::VolumeError;
use crate::storage::queue::{Direction, Transfer};
use crate::storage::range_lock::{Access, RangeLock};
use crate::units::{BLOCK_BYTES, ByteRange, in_memory};

/// The byte that a process locks while it may write to a file. It lies past any that QEMU or
/// [`super::imported`] uses.
const WRITER_BYTE: i64 = 1 << 62;
/// How long a killed process's writes are waited for, before opening fails and is tried again. They
/// end within some 60 ms unless the device has hung.
const CLAIM_TIMEOUT: Duration = Duration::from_secs(2);

/// The files that this process has open, by device and inode. A copy that is opened anew shares its
/// predecessor's descriptor, so its writes queue behind any that are still in flight.
static OPEN: Mutex<BTreeMap<(u64, u64), Weak<Direct>>> = Mutex::new(BTreeMap::new());

/// A file that is open for direct I/O, or for the nearest that its file system allows.
#[derive(Debug)]
pub(super) struct Direct {
    file: Arc<fs::File>,
    /// Whether the descriptor bypasses the page cache.
    pub is_direct: bool,
    /// What offsets and lengths must be multiples of.
    block_bytes: u64,
    /// What the addresses of buffers must be multiples of.
    memory_alignment: usize,
    pub range_lock: Arc<RangeLock>,
    is_claimed: AtomicBool,
}

impl Direct {
    /// Opens the file behind `plain` again.
    pub(super) fn of(plain: &fs::File) -> io::Result<Arc<Self>> {
        let metadata = plain.metadata()?;
        let opened = Arc::new(Self::open(plain)?);
        let mut open = OPEN.lock();
        open.retain(|_, direct| direct.strong_count() > 0);
        let shared = open.entry((metadata.dev(), metadata.ino())).or_default();
        Ok(shared.upgrade().unwrap_or_else(|| {
            *shared = Arc::downgrade(&opened);
            Arc::clone(&opened)
        }))
    }

    fn open(plain: &fs::File) -> io::Result<Self> {
        let path = format!("/proc/self/fd/{}", plain.as_raw_fd());
        let flags = OFlags::RDWR | OFlags::CLOEXEC | OFlags::DIRECT;
        // Before Linux 6.1 the alignment cannot be asked for, and no device needs more than a block.
        let (block_bytes, memory_bytes) =
            rustix::fs::statx(plain, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN)
                .ok()
                .filter(|status| status.stx_mask & StatxFlags::DIOALIGN.bits() != 0)
                .map_or((BLOCK_BYTES, BLOCK_BYTES), |status| {
                    let memory_bytes = status.stx_dio_mem_align.into();
                    (status.stx_dio_offset_align.into(), memory_bytes)
                });
        let direct = match rustix::fs::open(path, flags, Mode::empty()) {
            Ok(direct) => Some(direct).filter(|_| (1..=BLOCK_BYTES).contains(&block_bytes)),
            Err(rustix::io::Errno::INVAL | rustix::io::Errno::NOENT) => None,
            Err(error) => return Err(error.into()),
        };
        let is_direct = direct.is_some();
        let if_direct = |bytes: u64| if is_direct { bytes } else { 1 };
        Ok(Self {
            file: Arc::new(direct.map_or_else(|| plain.try_clone(), |file| Ok(file.into()))?),
            is_direct,
            block_bytes: if_direct(block_bytes).max(SECTOR_BYTES),
            memory_alignment: in_memory(if_direct(memory_bytes).max(1)),
            range_lock: Arc::default(),
            is_claimed: false.into(),
        })
    }

    /// Waits until no write of an earlier process can land, and keeps later processes waiting too.
    ///
    /// A write that is in an io_uring outlives its process. It keeps its descriptor open, and so
    /// the lock is on the very descriptor that is written through.
    pub(super) fn claim(&self) -> io::Result<()> {
        if self.is_claimed.load(Ordering::Acquire) {
            return Ok(());
        }
        let deadline = Instant::now() + CLAIM_TIMEOUT;
        let byte = WRITER_BYTE..WRITER_BYTE + 1;
        while let Err(error) = byte_lock(&self.file, libc::F_OFD_SETLK, libc::F_WRLCK, byte.clone())
        {
            if error.kind() != io::ErrorKind::WouldBlock {
                return Err(error);
            } else if Instant::now() > deadline {
                return Err(VolumeError::EarlierWriter.into());
            }
            std::thread::sleep(Duration::from_millis(5));
        }
        self.is_claimed.store(true, Ordering::Release);
        Ok(())
    }

    /// Extends `bytes` to whole blocks of the device.
    pub(super) fn widen(&self, bytes: &ByteRange) -> ByteRange {
        bytes.start - bytes.start % self.block_bytes..bytes.end.next_multiple_of(self.block_bytes)
    }

    /// Queues a read of the device's blocks that hold `bytes`.
    pub(super) fn read(&self, bytes: &ByteRange) -> Transfer {
        let blocks = self.widen(bytes);
        let length = in_memory(blocks.end - blocks.start);
        Transfer {
            file: Arc::clone(&self.file),
            offset: blocks.start,
            direction: Direction::Read(Buffer::aligned(length, self.memory_alignment)),
            guard: Some(self.range_lock.enqueue(blocks, Access::Read)),
        }
    }

    /// Queues a write of `parts` to `bytes`.
    ///
    /// A write that the device cannot take directly goes through the page cache, by way of `plain`,
    /// and is synced at once. No page then changes while it is written back, which could tear a
    /// sector, and a failure is reported to the write that caused it.
    pub(super) fn write(
        &self,
        plain: &Arc<fs::File>,
        bytes: &ByteRange,
        mut parts: Vec<Bytes>,
        durably: bool,
    ) -> Transfer {
        let blocks = self.widen(bytes);
        let is_whole = blocks == *bytes;
        let is_aligned = |part: &Bytes| {
            part.as_ptr().addr().is_multiple_of(self.memory_alignment)
                && (part.len() as u64).is_multiple_of(self.block_bytes)
        };
        if is_whole && !parts.iter().all(is_aligned) {
            let length = in_memory(bytes.end - bytes.start);
            let mut joined = Buffer::aligned(length, self.memory_alignment);
            let mut filled = 0;
            for part in parts {
                joined[filled..filled + part.len()].copy_from_slice(&part);
                filled += part.len();
            }
            parts = vec![joined.freeze()];
        }
        let is_cached = !is_whole || !self.is_direct;
        Transfer {
            file: Arc::clone(if is_whole { &self.file } else { plain }),
            offset: bytes.start,
            direction: Direction::Write {
                parts,
                durably: durably || is_cached,
            },
            guard: Some(self.range_lock.enqueue(blocks, Access::Write)),
        }
    }
}
