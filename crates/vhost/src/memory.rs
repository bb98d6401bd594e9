//! Access to the guest's memory.
//!
//! Every access is checked against the regions that the hypervisor shared. While the guest
//! migrates, the hypervisor must learn of every page that the server changes, so all writes go
//! through this module, which records them in the hypervisor's dirty log.

use std::fs::File;
use std::io;
use std::sync::atomic::{AtomicU8, Ordering};

use vhost::vhost_user::message::VhostUserMemoryRegion;
use vm_memory::{
    ByteValued, Bytes, FileOffset, GuestAddress, GuestMemoryBackend, GuestMemoryError,
    GuestMemoryMmap, GuestRegionMmap, MmapRegion, VolatileMemory,
};

use crate::error::{GuestError, HypervisorError};
use crate::faults::{FaultGuard, contains};

/// The memory that one bit of the dirty log covers. The vhost-user protocol fixes this size.
const LOG_PAGE_BYTES: u64 = 4096;

/// The guest's memory, mapped into this process. Addresses are guest physical addresses.
#[derive(Default)]
pub(crate) struct MappedMemory {
    guest: GuestMemoryMmap,
    /// The hypervisor's description of the regions, which is kept for [`Self::translate`].
    regions: Vec<VhostUserMemoryRegion>,
    /// The dirty log. It has a bit for each page, which tells the hypervisor to send the page to
    /// the migration's destination again.
    pub log: Option<MmapRegion>,
    /// Whether the hypervisor has turned the dirty log on, as it does during a migration.
    pub is_logging: bool,
    pub faults: FaultGuard,
}

/// Maps part of a file that the hypervisor shared. A range past the file's end is refused, because
/// every access there would fault.
pub(crate) fn map(file: File, offset: u64, length: u64) -> io::Result<MmapRegion> {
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
    MmapRegion::from_file(FileOffset::new(file, offset), length).map_err(io::Error::other)
}

impl MappedMemory {
    /// Replaces the whole memory map. `files` has one file for each of `regions`.
    pub(crate) fn set_regions(
        &mut self,
        regions: &[VhostUserMemoryRegion],
        files: Vec<File>,
    ) -> io::Result<()> {
        let mut table: Vec<_> = regions.iter().zip(files).collect();
        table.sort_by_key(|(region, _)| region.guest_phys_addr);
        let mapped = table.into_iter().map(|(region, file)| {
            let mapping = map(file, region.mmap_offset, region.memory_size)?;
            let address = region.guest_phys_addr;
            let length = region.memory_size;
            GuestRegionMmap::new(mapping, GuestAddress(address))
                .ok_or_else(|| HypervisorError::RegionWraps { address, length }.into())
        });
        let mapped = mapped.collect::<io::Result<_>>()?;
        self.guest = GuestMemoryMmap::from_regions(mapped).map_err(io::Error::other)?;
        self.regions = regions.to_vec();
        Ok(())
    }

    /// Converts an address in the hypervisor's process into a guest physical address.
    pub(crate) fn translate(&self, address: u64) -> Option<u64> {
        self.regions.iter().find_map(|region| {
            let offset = address.checked_sub(region.user_addr)?;
            (offset < region.memory_size).then(|| region.guest_phys_addr + offset)
        })
    }

    /// Makes one access to the guest's memory, which fails if that memory faults or ever has.
    fn access<T>(
        &self,
        work: impl FnOnce(&GuestMemoryMmap) -> Result<T, GuestMemoryError>,
    ) -> Result<T, GuestError> {
        let is_shared = |address| self.guest.iter().any(|region| contains(region, address));
        Ok(self.faults.run(is_shared, || work(&self.guest))??)
    }

    pub(crate) fn read(&self, address: u64, into: &mut [u8]) -> Result<(), GuestError> {
        self.access(|guest| guest.read_slice(into, GuestAddress(address)))
    }

    pub(crate) fn read_value<T: ByteValued>(&self, address: u64) -> Result<T, GuestError> {
        self.access(|guest| guest.read_obj(GuestAddress(address)))
    }

    pub(crate) fn write(&self, address: u64, bytes: &[u8]) -> Result<(), GuestError> {
        self.access(|guest| guest.write_slice(bytes, GuestAddress(address)))?;
        self.mark_dirty(address, bytes.len() as u64);
        Ok(())
    }

    /// Atomically loads one of a ring's 16-bit fields. Whatever the guest wrote before it stored
    /// that field is visible afterwards.
    pub(crate) fn load_index(&self, address: u64) -> Result<u16, GuestError> {
        self.access(|guest| guest.load(GuestAddress(address), Ordering::Acquire))
            .map(u16::from_le)
    }

    /// Atomically stores one of a ring's 16-bit fields, ordered after every earlier store.
    pub(crate) fn store_index(&self, address: u64, index: u16) -> Result<(), GuestError> {
        self.access(|guest| guest.store(index.to_le(), GuestAddress(address), Ordering::Release))?;
        self.mark_dirty(address, 2);
        Ok(())
    }

    /// Atomically stores 32 bits, ordered after every earlier store.
    pub(crate) fn store_word(&self, address: u64, word: u32) -> Result<(), GuestError> {
        self.access(|guest| guest.store(word.to_le(), GuestAddress(address), Ordering::Release))?;
        self.mark_dirty(address, 4);
        Ok(())
    }

    /// Records in the dirty log, if it is on, that a range has been written. Call this after the
    /// write, or the hypervisor could send the page too early and never send it again.
    pub(crate) fn mark_dirty(&self, address: u64, length: u64) {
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
