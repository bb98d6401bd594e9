//! An open file on a simulated disk.

use std::path::PathBuf;
use std::sync::Arc;
use std::task::Poll;
use std::{fmt, io};

use tidewater_device::{Buffer, SECTOR_BYTES};
use tidewater_volume::ByteRange;
use tidewater_volume::storage::{Completion, DriveCache, File, Operation, is_blocking};

use super::inode::Inode;
use super::{Disk, IMAGE, SilentFault, TURNS_MAX, index};

const EIO: i32 = 5;

#[derive(Debug)]
pub(super) struct Handle {
    pub disk: Disk,
    pub inode: usize,
    pub name: PathBuf,
    pub cache: Arc<DriveCache>,
}

impl Handle {
    fn with<T>(&self, work: impl FnOnce(&mut Inode) -> T) -> T {
        work(&mut self.disk.0.lock().files.inodes[self.inode])
    }

    fn operate<T>(&self, work: impl FnOnce(&mut Inode) -> T) -> io::Result<T> {
        self.disk.begin_operation()?;
        Ok(self.with(work))
    }

    fn sync_by(&self, sync: impl FnOnce(&mut Inode)) -> io::Result<()> {
        let result = self.disk.sync_by(|| self.with(sync));
        trace!("  {self}: sync: {result:?}");
        if result.is_err() && !self.disk.is_down() {
            self.with(Inode::fail_sync);
            self.disk.0.lock().has_dropped_writes |= self.name == *IMAGE;
        }
        result
    }

    fn store(&self, mut data: Vec<u8>, mut offset: u64) {
        let fault = (self.disk.0.lock().silent_fault).take_if(|(name, _)| *name == self.name);
        match fault.map(|(_, fault)| fault) {
            None => {}
            Some(SilentFault::Flipped) => {
                let at = fastrand::usize(..data.len());
                data[at] ^= 1 << fastrand::u8(..8);
            }
            Some(SilentFault::Lost) => return,
            Some(SilentFault::Misplaced(elsewhere)) => offset = elsewhere,
        }
        self.with(|inode| inode.write(&data, offset));
    }

    fn is_unreadable(&self, bytes: ByteRange) -> bool {
        let state = self.disk.0.lock();
        let mut sectors = state.unreadable_sectors.iter();
        self.name == *IMAGE && sectors.any(|sector| bytes.contains(&(sector * SECTOR_BYTES)))
    }

    fn make_readable(&self, bytes: ByteRange) {
        if self.name == *IMAGE {
            let sectors = &mut self.disk.0.lock().unreadable_sectors;
            sectors.retain(|sector| !bytes.contains(&(sector * SECTOR_BYTES)));
        }
    }

    fn take_room(&self, bytes: ByteRange) -> io::Result<()> {
        if !self.disk.is_full() && self.disk.shared_drive().is_none() {
            return Ok(());
        }
        self.disk
            .take_room(self.with(|inode| inode.unallocated_bytes(bytes)))
    }
}

impl fmt::Display for Handle {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:p}/{}", self.disk.0, self.name.display())
    }
}

/// Lets the other operations that are in flight go first, a random number of times.
///
/// That happens only while a caller blocks on them all. A guest's request would otherwise keep its
/// operation in flight through steps that the real queue makes wait for it. With checksums, those steps would wait too.
async fn take_random_time() {
    let mut turns = if is_blocking() && !crate::drives::has_checksums() {
        fastrand::u8(..TURNS_MAX)
    } else {
        0
    };
    spin_until(|| {
        let is_over = turns == 0;
        turns = turns.saturating_sub(1);
        is_over
    })
    .await;
}

/// Asks to be polled again and again, until `condition` holds.
async fn spin_until(mut condition: impl FnMut() -> bool) {
    std::future::poll_fn(|context| {
        if condition() {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
}

impl File for Handle {
    fn submit(self: Arc<Self>, operation: Operation) -> Completion {
        let mut state = self.disk.0.lock();
        let is_held = state.holds_writes
            && self.name == *IMAGE
            && matches!(operation, Operation::Write { .. });
        state.held_writes += usize::from(is_held);
        state.drains += u64::from(matches!(operation, Operation::Drain));
        drop(state);
        Box::pin(async move {
            take_random_time().await;
            match operation {
                Operation::Read(bytes) => {
                    let mut buffer = Buffer::new(index(bytes.end - bytes.start));
                    self.read_at(&mut buffer, bytes.start)?;
                    return Ok(buffer);
                }
                Operation::Write {
                    offset,
                    parts,
                    durably,
                } => {
                    spin_until(|| !is_held || !self.disk.0.lock().holds_writes).await;
                    let parts = Vec::from_iter(parts.iter().map(|part| &part[..]));
                    let written = self.write_at(&parts, offset);
                    self.disk.0.lock().held_writes -= usize::from(is_held);
                    written?;
                    if durably {
                        let length = parts.iter().map(|part| part.len() as u64).sum::<u64>();
                        self.sync_by(|inode| inode.sync_bytes(offset..offset + length))?;
                    }
                }
                Operation::Sync => self.sync()?,
                Operation::Drain => spin_until(|| self.disk.0.lock().held_writes == 0).await,
            }
            Ok(Buffer::new(0))
        })
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let bytes = offset..offset + buffer.len() as u64;
        if self.is_unreadable(bytes.clone()) || self.with(|inode| inode.refuses_read(bytes)) {
            return Err(io::Error::from_raw_os_error(EIO));
        }
        self.operate(|inode| inode.read(buffer, offset))
    }

    /// Writes to the page cache. A write that fails, or that a crash interrupts, leaves some of its
    /// first sectors written.
    fn write_at(&self, parts: &[&[u8]], offset: u64) -> io::Result<()> {
        let data = parts.concat();
        let end = offset + data.len() as u64;
        if self.with(|inode| inode.refuses_write(offset..end)) {
            return Err(io::Error::from_raw_os_error(EIO));
        }
        let was_up = !self.disk.is_down();
        let result = self
            .disk
            .begin_operation()
            .and_then(|()| self.take_room(offset..end));
        trace!("  {self}: write {offset}..{end}: {result:?}");
        if result.is_ok() {
            self.store(data, offset);
            self.make_readable(offset..end);
        } else if was_up && offset < end {
            let room_bytes = (self.disk.shared_drive()).map_or(end, |it| it.free_bytes());
            let reached = fastrand::u64(offset..end).min(offset + room_bytes);
            let reached = reached / SECTOR_BYTES * SECTOR_BYTES;
            self.with(|inode| inode.write(&data[..index(reached.saturating_sub(offset))], offset));
        }
        result
    }

    fn punch(&self, bytes: ByteRange) -> io::Result<()> {
        trace!("  {self}: punch {bytes:?}");
        self.operate(|inode| inode.punch(bytes.clone()))?;
        self.make_readable(bytes);
        Ok(())
    }

    fn allocate(&self, bytes: ByteRange) -> io::Result<()> {
        self.disk.begin_operation()?;
        self.take_room(bytes.clone())?;
        self.with(|inode| inode.allocate(bytes));
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_by(Inode::sync_data)
    }

    fn drive_cache(&self) -> Option<&Arc<DriveCache>> {
        Some(&self.cache)
    }

    fn sync_with_attributes(&self) -> io::Result<()> {
        self.sync_by(Inode::sync_with_attributes)
    }

    fn sync_counter(&self) -> io::Result<u64> {
        self.operate(|inode| inode.sync_counter())
    }

    /// As on XFS, this fails on a full disk even if the file has a counter already.
    fn set_sync_counter(&self, value: u64) -> io::Result<()> {
        self.disk.take_room(1)?;
        trace!("  {self}: set the sync counter to {value}");
        self.operate(|inode| inode.set_sync_counter(value))
    }

    fn length(&self) -> io::Result<u64> {
        self.operate(|inode| inode.length())
    }

    /// This is the only way to get space back on a full disk. What a trim or a removal frees goes
    /// at once to whatever filled it.
    fn set_length(&self, length: u64) -> io::Result<()> {
        let freed_bytes = self.operate(|inode| {
            let before = inode.allocated_bytes();
            inode.set_length(length);
            before - inode.allocated_bytes()
        })?;
        if let Some(room_bytes) = &mut self.disk.0.lock().room_bytes {
            *room_bytes += freed_bytes;
        }
        Ok(())
    }

    fn allocated_bytes(&self) -> io::Result<u64> {
        self.operate(|inode| inode.allocated_bytes())
    }

    fn seek_data(&self, offset: u64) -> io::Result<Option<u64>> {
        self.operate(|inode| inode.seek_data(offset))
    }

    fn seek_hole(&self, offset: u64) -> io::Result<u64> {
        self.disk.0.lock().hole_searches += 1;
        self.operate(|inode| inode.seek_hole(offset))
    }

    fn can_pause_hole_map(&self) -> bool {
        true
    }

    fn evict(&self, _bytes: ByteRange) {
        trace!("  {self}: evict");
        self.with(Inode::evict);
    }
}
