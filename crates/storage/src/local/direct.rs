//! The descriptor through which a file's queued reads and writes go, past the page cache.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::future::try_join_all;
use parking_lot::Mutex;
use rustix::fs::{AtFlags, Mode, OFlags, StatxFlags};
use tidewater_device::{Buffer, SECTOR_BYTES};

use super::imported::byte_lock;
use crate::error::VolumeError;
use crate::queue::{self, Direction, Helpers, Transfer};
use crate::range_lock::{Access, RangeGuard, RangeLock};
use crate::units::{BLOCK_BYTES, ByteRange, in_memory, within};

/// The byte that a process locks while it may write to a file. It lies past any that QEMU or
/// [`super::imported`] uses.
const WRITER_BYTE: i64 = 1 << 62;
/// How long a killed process's writes are waited for, before opening fails and is tried again. They
/// end within some 60 ms unless the device has hung.
const CLAIM_TIMEOUT: Duration = Duration::from_secs(2);

/// The most parts that the kernel takes in one write.
const PARTS_MAX: usize = 1024;

/// The files that this process has open, by device and inode. A copy that is opened anew shares its
/// predecessor's descriptor, so its writes queue behind any that are still in flight.
static OPEN: Mutex<BTreeMap<(u64, u64), Weak<Direct>>> = Mutex::new(BTreeMap::new());

/// The devices whose lack of direct I/O has been logged. An imported image may be on any.
static WITHOUT_DIRECT_IO: Mutex<BTreeSet<u64>> = Mutex::new(BTreeSet::new());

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
    pub helpers: Helpers,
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
        let direct = match rustix::fs::open(&path, flags, Mode::empty()) {
            Ok(direct) => Some(direct).filter(|_| (1..=BLOCK_BYTES).contains(&block_bytes)),
            Err(rustix::io::Errno::INVAL | rustix::io::Errno::NOENT) => None,
            Err(error) => return Err(error.into()),
        };
        let is_direct = direct.is_some();
        let device = plain.metadata()?.dev();
        if !is_direct && WITHOUT_DIRECT_IO.lock().insert(device) {
            let file = fs::read_link(&path).unwrap_or_default();
            let file = file.display();
            tracing::warn!(%file, "a file system has no direct I/O, so every write there is synced");
        }
        let if_direct = |bytes: u64| if is_direct { bytes } else { 1 };
        Ok(Self {
            file: Arc::new(direct.map_or_else(|| plain.try_clone(), |file| Ok(file.into()))?),
            is_direct,
            block_bytes: if_direct(block_bytes).max(SECTOR_BYTES),
            memory_alignment: in_memory(if_direct(memory_bytes).max(1)),
            range_lock: Arc::default(),
            helpers: Helpers::of(device)?,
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

    /// Joins the queue for the device's blocks that hold `bytes`.
    pub(super) fn lock(&self, bytes: &ByteRange, access: Access) -> RangeGuard {
        self.range_lock.enqueue(self.widen(bytes), access)
    }

    /// Returns a read of `blocks`, which must be whole blocks of the device.
    pub(super) fn read(&self, blocks: &ByteRange, guard: Option<RangeGuard>) -> Transfer {
        let read = Direction::Read(self.buffer_for(blocks));
        Transfer::new(&self.file, blocks.start, read, guard)
    }

    fn buffer_for(&self, blocks: &ByteRange) -> Buffer {
        Buffer::aligned(in_memory(blocks.end - blocks.start), self.memory_alignment)
    }

    /// Returns a write of `parts` to `bytes`, which must be whole blocks of the device.
    pub(super) fn write(
        &self,
        bytes: &ByteRange,
        mut parts: Vec<Bytes>,
        durably: bool,
        guard: RangeGuard,
    ) -> Transfer {
        let is_aligned = |part: &Bytes| {
            part.as_ptr().addr().is_multiple_of(self.memory_alignment)
                && (part.len() as u64).is_multiple_of(self.block_bytes)
        };
        if parts.len() > PARTS_MAX || !parts.iter().all(is_aligned) {
            let mut joined = self.buffer_for(bytes);
            concatenate(&parts, &mut joined);
            parts = vec![joined.freeze()];
        }
        let durably = durably || !self.is_direct;
        let write = Direction::Write { parts, durably };
        Transfer::new(&self.file, bytes.start, write, Some(guard))
    }

    /// Like [`Direct::write`], for `bytes` that begin or end inside a block of the device. It reads
    /// the rest of those blocks, so `guard` must have been granted.
    ///
    /// A file whose own end is inside the last block must not grow. Such a write goes through the page
    /// cache, by way of `plain`, and is synced at once, as every write is without direct I/O. No page
    /// then changes while it is written back, which could tear a sector, and a failure is reported to
    /// the write that caused it.
    pub(super) async fn write_in_part(
        &self,
        plain: &Arc<fs::File>,
        bytes: &ByteRange,
        parts: Vec<Bytes>,
        durably: bool,
        guard: RangeGuard,
    ) -> io::Result<Transfer> {
        let blocks = self.widen(bytes);
        if blocks.end > plain.metadata()?.len() {
            let durably = true;
            let write = Direction::Write { parts, durably };
            return Ok(Transfer::new(plain, bytes.start, write, Some(guard)));
        }
        let mut edges = vec![
            blocks.start..blocks.start + self.block_bytes,
            blocks.end - self.block_bytes..blocks.end,
        ];
        edges.dedup();
        edges.retain(|edge| edge.start < bytes.start || edge.end > bytes.end);
        let read = |edge| queue::run(self.read(edge, None), self.helpers);
        let old = try_join_all(edges.iter().map(read)).await?;
        let mut whole = self.buffer_for(&blocks);
        for (edge, old) in edges.iter().zip(old) {
            whole[within(edge, blocks.start)].copy_from_slice(&old);
        }
        concatenate(&parts, &mut whole[within(bytes, blocks.start)]);
        Ok(self.write(&blocks, vec![whole.freeze()], durably, guard))
    }
}

/// Copies `parts` into `target`, which they must fill.
fn concatenate(parts: &[Bytes], mut target: &mut [u8]) {
    for part in parts {
        let filled;
        (filled, target) = target.split_at_mut(part.len());
        filled.copy_from_slice(part);
    }
    assert!(target.is_empty(), "no stale byte of a buffer is written");
}

#[cfg(test)]
impl Direct {
    /// Opens the file behind `plain` as if its device had sectors of 4 KiB.
    pub(super) fn with_large_sectors(plain: &fs::File) -> Self {
        Self {
            block_bytes: BLOCK_BYTES,
            ..Self::open(plain).unwrap()
        }
    }
}
