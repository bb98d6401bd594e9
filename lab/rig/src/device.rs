//! A block device that can be slow, fail, or lose its unflushed writes.
//!
//! The faults are made below the file system, so they reach a program however it does its I/O.

use std::{
    fs::File,
    io,
    ops::Range,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use parking_lot::{Condvar, Mutex, MutexGuard};
use rustix::ioctl::{Updater, ioctl};

use crate::write_cache::WriteCache;

/// What a file system asks of its device.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    /// Reads reach the device only if the page cache lacks the data: see `Node::drop_caches`.
    Read,
    /// A buffered write reaches the device when it is synced, so it is the sync that suffers.
    Write,
    /// A flush of the device's cache, which is part of every sync.
    Flush,
}

/// Something that is wrong with a node's device.
#[derive(Clone, Debug)]
pub enum DeviceFault {
    /// Each such operation takes this long, or until the fault ends. The device serves one
    /// operation at a time, so the others wait too.
    Slow(Operation, Duration),
    /// Each such operation fails. After a failed write or flush the file system usually shuts
    /// itself down, and then only a power cut brings it back.
    Failing(Operation),
    /// Reads or writes fail in the blocks that these files have when the fault begins. The file
    /// system's own blocks are spared, so it carries on, and works again when the fault ends.
    ///
    /// On ext4 there is an exception. Blocks of a sparse file whose first write failed may give
    /// read errors once they have left the cache, until they are rewritten or the node reboots.
    FailingIn(Operation, Vec<PathBuf>),
    /// The next flush fails, and every unflushed write is lost. The file system carries on unless that flush was its
    /// journal's own.
    DroppingCache,
}

/// Mounts a view of `backing` on the new file `served`, each of whose flushes takes `delay`.
pub fn serve_with_slow_flush(backing: &Path, served: &Path, delay: Duration) -> Result<()> {
    let device = Device::default();
    device.set_fault(Some(DeviceFault::Slow(Operation::Flush, delay)))?;
    File::create(served)?;
    crate::fuse::serve(backing, served, device.into())
}

/// The faults of one node's device. The FUSE server calls [`Device::admit`] before each operation.
#[derive(Debug, Default)]
pub(crate) struct Device {
    state: Mutex<State>,
    fault_changed: Condvar,
    pub(crate) cache: WriteCache,
}

/// The fault that is in force. While this is locked, no other operation reaches the device.
#[derive(Debug, Default)]
pub(crate) struct State {
    slow: Option<(Operation, Duration)>,
    /// The operation that fails, and the ranges of the device's bytes in which it does.
    failing: Option<(Operation, Vec<Range<u64>>)>,
    drops_cache: bool,
    operations_hit: u64,
}

impl State {
    /// Whether the flush that is being made must drop the cache and fail.
    pub(crate) fn take_cache_drop(&mut self) -> bool {
        self.operations_hit += u64::from(self.drops_cache);
        std::mem::take(&mut self.drops_cache)
    }
}

impl Device {
    /// Replaces the fault, and returns how many operations the previous one delayed or failed.
    pub(crate) fn set_fault(&self, fault: Option<DeviceFault>) -> Result<u64> {
        let mut next = State::default();
        match fault {
            None => {}
            Some(DeviceFault::DroppingCache) => next.drops_cache = true,
            Some(DeviceFault::Slow(operation, delay)) => next.slow = Some((operation, delay)),
            Some(DeviceFault::Failing(operation)) => {
                let everywhere = 0..u64::MAX;
                next.failing = Some((operation, vec![everywhere]));
            }
            Some(DeviceFault::FailingIn(operation, paths)) => {
                let mut ranges = Vec::new();
                for path in paths {
                    match File::open(&path) {
                        Ok(file) => ranges.extend(ranges_on_device(&file)?),
                        // The node is running, and may have removed the file.
                        Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                        Err(error) => return Err(error).context(path.display().to_string()),
                    }
                }
                next.failing = Some((operation, ranges));
            }
        }
        let previous = std::mem::replace(&mut *self.state.lock(), next);
        self.fault_changed.notify_all();
        Ok(previous.operations_hit)
    }

    /// How many operations the present fault has delayed or failed.
    pub(crate) fn operations_hit(&self) -> u64 {
        self.state.lock().operations_hit
    }

    /// Delays or fails an operation on `bytes`. The caller does it while holding the result.
    pub(crate) fn admit(
        &self,
        operation: Operation,
        bytes: Range<u64>,
    ) -> io::Result<MutexGuard<'_, State>> {
        let mut state = self.state.lock();
        if let Some((_, delay)) = state.slow.filter(|(slow, _)| *slow == operation) {
            state.operations_hit += 1;
            self.fault_changed
                .wait_until(&mut state, Instant::now() + delay);
        }
        if let Some((failing, ranges)) = &state.failing
            && *failing == operation
            && ranges
                .iter()
                .any(|range| range.start < bytes.end && bytes.start < range.end)
        {
            state.operations_hit += 1;
            return Err(io::Error::from_raw_os_error(libc::EIO));
        }
        Ok(state)
    }

    /// Keeps every operation waiting until the result is dropped.
    pub(crate) fn freeze(&self) -> MutexGuard<'_, State> {
        self.state.lock()
    }
}

/// `FS_IOC_FIEMAP`, which says where a file's extents lie on its device.
const FIEMAP: rustix::ioctl::Opcode = 0xC020_660B;
/// `FIEMAP_EXTENT_UNKNOWN`: the extent has no place on the device yet.
const PLACE_UNKNOWN: u32 = 2;
const EXTENTS_PER_CALL: u32 = 128;

/// `struct fiemap`, with room for the extents that the kernel returns.
#[repr(C)]
struct ExtentMap {
    start: u64,
    length: u64,
    flags: u32,
    found: u32,
    capacity: u32,
    reserved: u32,
    extents: [Extent; EXTENTS_PER_CALL as usize],
}

/// `struct fiemap_extent`.
#[derive(Clone, Copy, Default)]
#[repr(C)]
struct Extent {
    in_file: u64,
    on_device: u64,
    length: u64,
    reserved: [u64; 2],
    flags: u32,
    padding: [u32; 3],
}

fn ranges_on_device(file: &File) -> Result<Vec<Range<u64>>> {
    let mut ranges = Vec::new();
    let mut map = ExtentMap {
        start: 0,
        length: u64::MAX,
        flags: 0,
        found: 0,
        capacity: EXTENTS_PER_CALL,
        reserved: 0,
        extents: [Extent::default(); EXTENTS_PER_CALL as usize],
    };
    loop {
        // SAFETY: this opcode updates one `fiemap`, and at most `capacity` extents after it.
        unsafe { ioctl(file, Updater::<FIEMAP, ExtentMap>::new(&mut map)) }
            .context("cannot find a file's blocks")?;
        let found = &map.extents[..map.found as usize];
        let Some(last) = found.last() else {
            return Ok(ranges);
        };
        let placed = found
            .iter()
            .filter(|extent| extent.flags & PLACE_UNKNOWN == 0);
        ranges.extend(placed.map(|extent| extent.on_device..extent.on_device + extent.length));
        map.start = last.in_file + last.length;
    }
}
