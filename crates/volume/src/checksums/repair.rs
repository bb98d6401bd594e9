//! Puts another copy's data in the place of damaged blocks. Every function here blocks, unless it says otherwise.
//!
//! Invariant: what a repair overwrites is durable in another file first. The checksum may be the one that is wrong, and the
//! block then has the only copy of a guest's write. The files are laid out as those of `disk verify --repair` are.

#![expect(clippy::disallowed_methods, reason = "nothing here is asynchronous")]

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use tidewater_device::Buffer;

use super::damage::{BlockDamage, sum_of_sectors};
use super::sums::SumsChange;
use super::table::sums_of;
use super::{Checksums, room};
use crate::storage::{Access, File, Operation, block_on, is_media_error};
use crate::units::{BLOCK_BYTES, BlockRange};

/// Each line of a list of replaced blocks has this length, so that the next one overwrites what a power cut has torn.
const LINE_BYTES: u64 = 32;
/// Listing more damage reads this many blocks at a time, which are 1 MiB.
const STEP_BLOCKS: u64 = 256;

impl Checksums {
    /// Reads damaged blocks that are not among [`Checksums::damaged_blocks`] yet, while that list has room for them.
    pub fn list_more_damage(&self) -> io::Result<()> {
        let count_max = self.directory.limits().damaged_blocks;
        let mut rest = self.all_blocks();
        for _ in 0..count_max {
            let state = self.state.lock();
            let run = state.damaged.unlisted.overlapping(rest.numbers()).next();
            let Some(run) = run.filter(|_| state.damaged.listed.len() < count_max) else {
                break;
            };
            drop(state);
            let blocks = BlockRange::new(run.start, run.end.min(run.start + STEP_BLOCKS));
            let range = self.ranges.enqueue(blocks.numbers(), Access::Read);
            block_on(range.granted());
            self.examine(blocks)?;
            rest.start = blocks.end;
        }
        self.settle_damage()
    }

    /// Whether [`Checksums::list_more_damage`] may have anything to do. This never waits for I/O.
    pub fn has_unlisted_damage(&self) -> bool {
        !self.state.lock().damaged.unlisted.is_empty()
    }

    /// Ends the damage of a partly overwritten `block` by making it `data`, and returns whether it has. That takes
    /// agreement in the overwritten sectors, or in all unless this `may_replace` the others.
    ///
    /// No checksum is known for such a block. So `data` must be from a copy that has checked it, that has every write
    /// from before the damage was found, and that has none which this image has yet to get.
    pub fn accept_current(&self, block: u64, data: &[u8], may_replace: bool) -> io::Result<bool> {
        let _upkeep = self.interrupt_upkeep()?;
        let blocks = BlockRange::single(block);
        let bytes = blocks.to_bytes(self.length.load(Ordering::Acquire));
        let range = self.ranges.enqueue(blocks.numbers(), Access::Write);
        block_on(range.granted());
        let Some(damage) = self.damage_of(block).filter(|it| it.overwritten != 0) else {
            return Ok(false);
        };
        let read = || block_on(Arc::clone(&self.file).submit(Operation::Read(bytes.clone())));
        let present = read()?;
        if present[..] != *data {
            let is_lost = self.image()?.lost_in(bytes.start, data).next().is_some();
            let fits = data.len() == present.len() && !damage.would_undo_write(data, &present);
            if !may_replace || !fits || is_lost {
                return Ok(false);
            }
            self.keep_replaced(vec![(bytes.start, Bytes::copy_from_slice(&present))])?;
            let write = Operation::write(bytes.start, Bytes::copy_from_slice(data));
            block_on(Arc::clone(&self.file).submit(write))?;
            // The drive has been wrong here before.
            if read()?[..] != *data {
                return Ok(false);
            }
        }
        let (mut state, sums) = (self.state.lock(), sums_of([data]));
        state.change(SumsChange::Written { first: block, sums });
        state.clear_damage(blocks);
        drop((state, range));
        self.settle_damage().map(|()| true)
    }

    /// Whether `block` is damaged, and some of its sectors have been written since. This never waits for I/O.
    pub fn is_partly_overwritten(&self, block: u64) -> bool {
        self.damage_of(block).is_some_and(|it| it.overwritten != 0)
    }

    fn damage_of(&self, block: u64) -> Option<BlockDamage> {
        self.state.lock().damaged.listed.get(&block).copied()
    }

    /// Lays the overwritten sectors of a damaged `block` over `data`, which is from a copy that may lack those writes.
    /// If that copy has the block as it was before its damage, [`Checksums::repair`] takes the result.
    pub fn add_overwritten(&self, block: u64, data: &mut [u8]) -> io::Result<()> {
        let blocks = BlockRange::single(block);
        let range = self.ranges.enqueue(blocks.numbers(), Access::Read);
        block_on(range.granted());
        let Some(damage) = self.damage_of(block).filter(|it| it.overwritten != 0) else {
            return Ok(());
        };
        let bytes = blocks.to_bytes(self.length.load(Ordering::Acquire));
        let present = block_on(Arc::clone(&self.file).submit(Operation::Read(bytes)))?;
        let proof = sum_of_sectors(data, u8::MAX) ^ sum_of_sectors(&present, damage.overwritten);
        damage.copy_overwritten(&present, data);
        if data.len() == present.len()
            && block_on(self.proof_of(block))? == Some(proof)
            && let Some(damage) = self.state.lock().damaged.listed.get_mut(&block)
        {
            damage.right = sum_of_sectors(data, u8::MAX);
        }
        Ok(())
    }

    /// Puts `data` in the place of a damaged `block`, if it is what the block should hold. Returns whether it was.
    ///
    /// The data may come from any copy at any time, because the checksum decides. The disk's contents do not
    /// change, so no log, replica or frozen view needs to hear of this. A crash leaves the block listed as damaged.
    pub fn repair(&self, block: u64, data: Bytes) -> io::Result<bool> {
        Ok(self.repair_all(vec![(block, data)])? == [block])
    }

    /// Like [`Checksums::repair`] for each of `blocks`, which share one set of syncs. Returns those that were repaired.
    pub fn repair_all(&self, mut blocks: Vec<(u64, Bytes)>) -> io::Result<Vec<u64>> {
        let _upkeep = self.interrupt_upkeep()?;
        let fits = |block, data: &[u8]| {
            self.damage_of(block)
                .is_some_and(|it| [it.right] == *sums_of([data]))
        };
        blocks.retain(|(block, data)| fits(*block, &data[..]));
        // A guest may write meanwhile, but no repair replaces what it writes.
        let mut replaced = Vec::new();
        for (block, _) in &blocks {
            let bytes = BlockRange::single(*block).to_bytes(self.length.load(Ordering::Acquire));
            match block_on(Arc::clone(&self.file).submit(Operation::Read(bytes.clone()))) {
                Err(error) if is_media_error(&error) => {}
                present => replaced.push((bytes.start, present?.freeze())),
            }
        }
        self.keep_replaced(replaced)?;
        let (mut repaired, mut has_written) = (Vec::new(), false);
        let result = blocks.into_iter().try_for_each(|(block, data)| {
            let outcome = self.write_repair(block, data)?;
            has_written |= outcome.is_some();
            repaired.extend((outcome == Some(true)).then_some(block));
            Ok(())
        });
        let settled = if has_written {
            self.settle_damage()
        } else {
            Ok(())
        };
        result.and(settled).map(|()| repaired)
    }

    /// Writes `data` if it repairs `block`, and then returns whether the drive has kept it.
    fn write_repair(&self, block: u64, data: Bytes) -> io::Result<Option<bool>> {
        let blocks = BlockRange::single(block);
        let bytes = blocks.to_bytes(self.length.load(Ordering::Acquire));
        let range = self.ranges.enqueue(blocks.numbers(), Access::Write);
        block_on(range.granted());
        let damage = self.damage_of(block);
        let Some(damage) = damage.filter(|_| data.len() as u64 == bytes.end - bytes.start) else {
            return Ok(None);
        };
        let present = match damage.overwritten {
            0 => Buffer::new(0),
            _ => block_on(Arc::clone(&self.file).submit(Operation::Read(bytes.clone())))?,
        };
        if !damage.is_repaired_by(&data, &present) {
            return Ok(None);
        }
        block_on(Arc::clone(&self.file).submit(Operation::write(bytes.start, data)))?;
        // The drive has been wrong here before.
        self.examine(blocks)?;
        Ok(Some(self.damage_of(block).is_none()))
    }

    /// Makes `blocks` durable, each at its offset in the first file that has no other data there. The caller holds `upkeep`.
    fn keep_replaced(&self, mut blocks: Vec<(u64, Bytes)>) -> io::Result<()> {
        let directory = &*self.directory;
        for number in 1.. {
            if blocks.is_empty() {
                break;
            }
            let open = |ending| -> io::Result<Arc<dyn File>> {
                let name = PathBuf::from(format!("replaced-damaged-{number}.{ending}"));
                let create = || room::spend(directory, 0, || directory.create(&name));
                directory.open(&name)?.map_or_else(create, Ok)
            };
            let (file, list) = (open("raw")?, open("txt")?);
            let is_free = |(offset, data): &(u64, Bytes)| {
                let mut kept = vec![0; data.len()];
                let is_read = file.read_at(&mut kept, *offset);
                is_read.map(|()| kept == *data || kept.iter().all(|byte| *byte == 0))
            };
            let (mut lines, mut others) = (String::new(), Vec::new());
            for block in blocks {
                match is_free(&block) {
                    Ok(true) => {}
                    Err(error) if !is_media_error(&error) || file.length()? == 0 => {
                        return Err(error);
                    }
                    _ => {
                        others.push(block);
                        continue;
                    }
                }
                let (offset, data) = block;
                room::spend(directory, BLOCK_BYTES, || file.write_at(&[&data], offset))?;
                lines += &format!("{offset:<20} {:<10}\n", data.len());
            }
            blocks = others;
            if !lines.is_empty() {
                file.sync()?;
                let end = list.length()? / LINE_BYTES * LINE_BYTES;
                room::spend(directory, BLOCK_BYTES, || {
                    list.write_at(&[lines.as_bytes()], end)
                })?;
                list.sync()?;
                directory.sync()?;
            }
        }
        Ok(())
    }
}
