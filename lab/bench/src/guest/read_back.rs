//! Checks every byte that a measured guest has written, at almost no cost to that guest while it is timed.
//!
//! All its writes hold the same random bytes, apart from a tag at the start of each sector, which names the write.

use std::{collections::HashMap, mem::MaybeUninit, slice};

use anyhow::{Result, ensure};
use blkio::{Blkioq, MemoryRegion, ReqFlags};
use tidewater_rig::TIMEOUT;

const SECTOR_BYTES: usize = 512;

pub(super) fn tag(buffer: &mut [u8], write: usize) {
    for sector in buffer.chunks_exact_mut(SECTOR_BYTES) {
        sector[..8].copy_from_slice(&(write as u64).to_le_bytes());
    }
}

/// Fails unless each offset in `last_writes` holds `template` with that write's tag. `buffers` must be idle.
pub(super) fn check(
    queue: &mut Blkioq,
    buffers: &MemoryRegion,
    template: &mut [u8],
    last_writes: HashMap<u64, usize>,
) -> Result<()> {
    let length = template.len();
    let start_of = |slot: usize| (buffers.addr + slot * length) as *mut u8;
    for batch in Vec::from_iter(last_writes).chunks(buffers.len / length) {
        for (slot, (offset, _)) in batch.iter().enumerate() {
            queue.read(*offset, start_of(slot), length, slot, ReqFlags::empty());
        }
        let mut completions = Vec::from_iter(batch.iter().map(|_| MaybeUninit::uninit()));
        queue.do_io(&mut completions, batch.len(), Some(&mut { TIMEOUT }), None)?;
        for (slot, (offset, write)) in batch.iter().enumerate() {
            tag(template, *write);
            // SAFETY: these bytes are in the mapped region, and every read into it has been answered.
            let found = unsafe { slice::from_raw_parts(start_of(slot), length) };
            ensure!(
                found == template,
                "the write at byte {offset} did not read back"
            );
        }
    }
    Ok(())
}
