//! Access to the guest's memory.
//!
//! Every access is checked against the regions that the hypervisor shared. While the guest
//! migrates, the hypervisor must learn of every page that the server changes, so all writes go
//! through this module, which records them in the hypervisor's dirty log.

use std::fs::File;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};

use tokio::time::{Duration, Instant};
use vhost::vhost_user::message::VhostUserMemoryRegion;
use vm_memory::{ByteValued, Bytes, FileOffset, MmapRegion, VolatileMemory, VolatileSlice};

use crate::error::{GuestError, HypervisorError};
use crate::faults::{FaultGuard, contains};

/// The memory that one bit of the dirty log covers. The vhost-user protocol fixes this size.
const LOG_PAGE_BYTES: u64 = 4096;

/// The most regions that a hypervisor may share. The value is a judgement: regions are searched one
/// by one, and a guest with no hot-plugged memory has fewer than eight.
pub(crate) const REGIONS_MAX: usize = 64;

/// How long removed regions stay mapped. QEMU resizes a region of a running guest by removing it in
/// one message and adding it in a later one, and requests that use the region must not fail in
/// between. The value is a judgement.
const REMOVAL_DELAY: Duration = Duration::from_secs(10);

/// A contiguous range of the guest's memory.
#[derive(Clone)]
struct Region {
    guest_address: u64,
    /// The region's address in the hypervisor's process.
    hypervisor_address: u64,
    mapping: Arc<MmapRegion>,
}

impl Region {
    /// Returns the offset of `address` in the region, if it is within it and the region starts at
    /// `start`.
    fn offset_from(&self, start: u64, address: u64) -> Option<usize> {
        let offset = usize::try_from(address.checked_sub(start)?).ok()?;
        (offset < self.mapping.size()).then_some(offset)
    }
}

/// The guest's memory, mapped into this process. Addresses are guest physical addresses.
#[derive(Default)]
pub(crate) struct MappedMemory {
    regions: Vec<Region>,
    /// The regions that were removed recently, newest first. They serve only addresses that no
    /// current region has.
    removed: Vec<Region>,
    /// When the session must call [`Self::unmap_removed`].
    pub unmap_at: Option<Instant>,
    /// The dirty log. It has a bit for each page, which tells the hypervisor to send the page to
    /// the migration's destination again.
    pub log: Option<Arc<MmapRegion>>,
    /// Whether the hypervisor has turned the dirty log on, as it does during a migration.
    pub is_logging: bool,
    pub faults: FaultGuard,
    /// Lets a test see every state that a crash could leave.
    #[cfg(test)]
    pub after_store: Option<Box<dyn Fn() + Send>>,
}

/// Maps part of a file that the hypervisor shared. A range past the file's end is refused, because
/// every access there would fault.
pub(crate) fn map(file: File, offset: u64, length: u64) -> io::Result<Arc<MmapRegion>> {
    let metadata = file.metadata()?;
    if metadata.is_file() && offset.saturating_add(length) > metadata.len() {
        return Err(HypervisorError::SharedMemoryTooSmall {
            offset,
            length,
            file_bytes: metadata.len(),
        }
        .into());
    }
    let length = length.try_into().map_err(io::Error::other)?;
    MmapRegion::from_file(FileOffset::new(file, offset), length)
        .map(Arc::new)
        .map_err(io::Error::other)
}

impl MappedMemory {
    /// The same memory for another thread, which must stop using it before the map or the log changes.
    pub(crate) fn share(&self) -> Self {
        Self {
            regions: self.regions.clone(),
            removed: self.removed.clone(),
            log: self.log.clone(),
            is_logging: self.is_logging,
            faults: self.faults.clone(),
            ..Self::default()
        }
    }

    /// Replaces the whole memory map. `files` has one file for each of `regions`.
    pub(crate) fn set_regions(
        &mut self,
        regions: &[VhostUserMemoryRegion],
        files: Vec<File>,
    ) -> io::Result<()> {
        self.regions.clear();
        self.unmap_removed();
        let mut table = regions.iter().zip(files);
        table.try_for_each(|(region, file)| self.add_region(region, file))
    }

    pub(crate) fn add_region(
        &mut self,
        region: &VhostUserMemoryRegion,
        file: File,
    ) -> io::Result<()> {
        let (address, length) = (region.guest_phys_addr, region.memory_size);
        if address.checked_add(length).is_none() {
            return Err(HypervisorError::RegionWraps { address, length }.into());
        } else if self.regions.len() == REGIONS_MAX {
            return Err(HypervisorError::TooManyRegions.into());
        }
        self.regions.push(Region {
            guest_address: address,
            hypervisor_address: region.user_addr,
            mapping: map(file, region.mmap_offset, length)?,
        });
        Ok(())
    }

    /// Removes a region, which stays usable for [`REMOVAL_DELAY`].
    pub(crate) fn remove_region(&mut self, region: &VhostUserMemoryRegion) -> io::Result<()> {
        let (address, length) = (region.guest_phys_addr, region.memory_size);
        let index = self.regions.iter().position(|known| {
            known.guest_address == address && known.mapping.size() as u64 == length
        });
        let index = index.ok_or(HypervisorError::NoSuchRegion { address, length })?;
        self.removed.insert(0, self.regions.remove(index));
        self.removed.truncate(REGIONS_MAX);
        self.unmap_at = Some(Instant::now() + REMOVAL_DELAY);
        Ok(())
    }

    pub(crate) fn unmap_removed(&mut self) {
        self.removed.clear();
        self.unmap_at = None;
    }

    /// Converts an address in the hypervisor's process into a guest physical address.
    pub(crate) fn translate(&self, address: u64) -> Option<u64> {
        self.regions.iter().find_map(|region| {
            let offset = region.offset_from(region.hypervisor_address, address)?;
            Some(region.guest_address + offset as u64)
        })
    }

    /// Makes one access to the guest's memory, which fails if that memory faults or ever has.
    /// `work` is given the memory from `address` to the end of its region.
    fn access<T>(
        &self,
        address: u64,
        work: impl FnOnce(VolatileSlice<'_>) -> Result<T, vm_memory::VolatileMemoryError>,
    ) -> Result<T, GuestError> {
        let mut regions = self.regions.iter().chain(&self.removed);
        let found = regions.find_map(|region| {
            let offset = region.offset_from(region.guest_address, address)?;
            Some((&region.mapping, offset))
        });
        let (mapping, offset) = found.ok_or(GuestError::OutsideMemory { address })?;
        let rest = mapping.get_slice(offset, mapping.size() - offset)?;
        let is_shared = |address| contains(mapping, address);
        Ok(self.faults.run(is_shared, || work(rest))??)
    }

    pub(crate) fn read(&self, address: u64, into: &mut [u8]) -> Result<(), GuestError> {
        let mut done = 0;
        while done < into.len() {
            done += self.access(address + done as u64, |rest| {
                rest.read(&mut into[done..], 0)
            })?;
        }
        Ok(())
    }

    pub(crate) fn read_value<T: ByteValued + Default>(
        &self,
        address: u64,
    ) -> Result<T, GuestError> {
        let mut value = T::default();
        self.read(address, value.as_mut_slice()).map(|()| value)
    }

    pub(crate) fn write(&self, address: u64, bytes: &[u8]) -> Result<(), GuestError> {
        let mut done = 0;
        while done < bytes.len() {
            let place = address + done as u64;
            let written = self.access(place, |rest| rest.write(&bytes[done..], 0))?;
            self.mark_dirty(place, written as u64);
            done += written;
        }
        Ok(())
    }

    /// Atomically loads one of a ring's 16-bit fields. Whatever the guest wrote before it stored
    /// that field is visible afterwards.
    pub(crate) fn load_index(&self, address: u64) -> Result<u16, GuestError> {
        self.access(address, |rest| rest.load(0, Ordering::Acquire))
            .map(u16::from_le)
    }

    /// Atomically loads 32 bits.
    pub(crate) fn load_word(&self, address: u64) -> Result<u32, GuestError> {
        self.access(address, |rest| rest.load(0, Ordering::Acquire))
            .map(u32::from_le)
    }

    /// Atomically stores one of a ring's 16-bit fields, ordered after every earlier store.
    pub(crate) fn store_index(&self, address: u64, index: u16) -> Result<(), GuestError> {
        self.access(address, |rest| {
            rest.store(index.to_le(), 0, Ordering::Release)
        })?;
        self.mark_dirty(address, 2);
        Ok(())
    }

    /// Atomically stores 32 bits, ordered after every earlier store.
    pub(crate) fn store_word(&self, address: u64, word: u32) -> Result<(), GuestError> {
        self.access(address, |rest| {
            rest.store(word.to_le(), 0, Ordering::Release)
        })?;
        self.mark_dirty(address, 4);
        Ok(())
    }

    /// Records in the dirty log, if it is on, that a range has been written. Call this after the
    /// write, or the hypervisor could send the page too early and never send it again.
    pub(crate) fn mark_dirty(&self, address: u64, length: u64) {
        #[cfg(test)]
        self.after_store.iter().for_each(|watch| watch());
        let Some(log) = self.log.as_ref().filter(|_| self.is_logging) else {
            return;
        };
        let end = address.saturating_add(length).div_ceil(LOG_PAGE_BYTES);
        for page in address / LOG_PAGE_BYTES..end {
            let byte = usize::try_from(page / 8).unwrap_or(usize::MAX);
            // The hypervisor sizes the log for all the memory that it migrates, so a page beyond the
            // log's end needs no mark.
            if let Ok(bits) = log.get_atomic_ref::<AtomicU8>(byte) {
                let mark = || bits.fetch_or(1 << (page % 8), Ordering::Release);
                // After a fault the next access fails, so the request is never completed.
                if self.faults.run(|at| contains(log, at), mark).is_err() {
                    return;
                }
            }
        }
    }
}
