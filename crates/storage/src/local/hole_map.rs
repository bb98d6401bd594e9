//! The file `holes`, with which an image's writes to [new blocks](super::new_blocks) can be undone after a reboot.
//!
//! It has a bit for each block of the image, and the data of shared blocks that are being overwritten. Two rules hold:
//!
//! 1. Before a write gives a block a new place, the block is durably *marked* as a hole, or its data is durably *saved*.
//! 2. A sync of the image ends only once the blocks that it has covered are durably neither.
//!
//! So zeroing what is marked and restoring what is saved undoes only unsynced writes, and all that have new blocks.
//! Whatever is damaged or missing undoes nothing. `journal/new-blocks.md` has the other designs.
//!
//! ```text
//! page 3n:     8 sectors, each with 4,064 bits | seal: u32
//! page 3n + 1: offset: u64 | seal: u32
//! page 3n + 2: the saved block from that offset
//! ```
//!
//! Every function blocks, unless it says otherwise. None waits for anything but the kernel, so helpers may run them.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use crc_fast::crc32_iscsi as crc;
use parking_lot::{Mutex, MutexGuard};
use rustix::fs::{FallocateFlags, SeekFrom};
use tidewater_bitmap::RangeSet;

use super::extent_map::{self, Lack};
use super::file::write_out;
use super::new_blocks::{Former, NewBlocks};
use super::{Receipt, drives};
use crate::data_hash::data_hash;
use crate::queue::read_all;
use crate::units::{BLOCK_BYTES, BlockRange, ByteRange, in_memory};
use crate::{Directory, File, is_media_error, is_out_of_space, set_log_aside_if_bad};

/// The name of the file in a copy's directory.
pub const HOLE_MAP_FILE: &str = "holes";

const SECTOR_BYTES: usize = 512;
const BITS_BYTES: usize = SECTOR_BYTES - 4;
const SECTOR_BLOCKS: u64 = 8 * BITS_BYTES as u64;
const PAGE_SECTORS: u64 = 8;
/// The holes around a write are marked with it, so that the next writes need no sync. That covers a group of this
/// many sectors, which describe 8 GiB, or as much as [`MARKING_TIME_MAX`] allows. The constants are judgements.
const GROUP_SECTORS: u64 = 512;
const MARKING_TIME_MAX: Duration = Duration::from_millis(5);
/// No more separate writes are remembered between two syncs.
const WRITTEN_RUNS_MAX: usize = 4096;
/// A write to a hole waits for the clearing of at most this many runs, which takes about 0.2 ms.
const SLICE_RUNS: usize = 64;

type Bits = [u8; BITS_BYTES];

/// The map of one open image.
#[derive(Debug)]
pub(super) struct HoleMap {
    directory: Arc<dyn Directory>,
    image: Arc<fs::File>,
    file: fs::File,
    drive: drives::Drive,
    /// It names this very file, so that neither a copy of it counts, nor an earlier one's blocks.
    salt: u32,
    /// The blocks that have been written and may still be marked. The lock is never held over I/O.
    written: Mutex<RangeSet>,
    /// The sectors that have marks, or may be about to get some. The lock is never held over I/O.
    marked: Mutex<RangeSet>,
    contents: Mutex<Contents>,
    /// How many edits are durable.
    synced: AtomicU64,
    /// Held during a sync.
    syncing: Mutex<()>,
    /// Held during [`HoleMap::clear`], so that no sync ends while another is clearing its blocks. It is taken first.
    clearing: Mutex<()>,
}

#[derive(Debug, Default)]
struct Contents {
    edits: u64,
    /// What `edits` was after the last one that marked or saved a block.
    protecting_edits: u64,
    /// The `n` of each saved block.
    saved: BTreeMap<u64, u64>,
    free_places: BTreeSet<u64>,
    /// Set once an edit has failed, after which the file must go.
    is_broken: bool,
    is_gone: bool,
}

impl HoleMap {
    /// Makes an empty map, unless the file system cannot tell one file from an earlier one.
    pub(super) fn create(
        directory: &Arc<dyn Directory>,
        image: &Arc<fs::File>,
    ) -> io::Result<Option<Self>> {
        let file = directory.create(Path::new(HOLE_MAP_FILE))?;
        directory.sync()?;
        Self::of(directory, image, &*file)
    }

    /// Opens the map that `file` holds.
    pub(super) fn of(
        directory: &Arc<dyn Directory>,
        image: &Arc<fs::File>,
        file: &dyn File,
    ) -> io::Result<Option<Self>> {
        let facts = (directory.metadata(Path::new(HOLE_MAP_FILE))).filter(|it| it.created.0 != 0);
        let Some((facts, descriptor)) = facts.zip(file.descriptor()) else {
            return Ok(None);
        };
        let file = fs::File::from(descriptor.try_clone_to_owned()?);
        let (seconds, nanos) = facts.created;
        let name = [facts.inode, seconds.cast_unsigned(), nanos.into()].map(u64::to_le_bytes);
        Ok(Some(Self {
            directory: Arc::clone(directory),
            image: Arc::clone(image),
            drive: drives::drive_under(&file)?,
            file,
            salt: crc(name.as_flattened()),
            written: Mutex::default(),
            marked: Mutex::default(),
            contents: Mutex::default(),
            synced: 0.into(),
            syncing: Mutex::default(),
            clearing: Mutex::default(),
        }))
    }

    /// Whether nothing has ever been stored in this map.
    pub(super) fn is_unused(&self) -> bool {
        self.contents.lock().edits == 0
    }

    /// Returns what must be put back after a loss of unsynced writes, in the order for that.
    pub(super) fn to_undo(&self) -> io::Result<Vec<(ByteRange, Former)>> {
        let (mut parts, mut filled, mut offset) = (Vec::new(), RangeSet::new(), 0);
        while let Ok(data) = rustix::fs::seek(&self.file, SeekFrom::Data(offset)) {
            let place = data / (3 * BLOCK_BYTES);
            offset = (place + 1) * 3 * BLOCK_BYTES;
            parts.extend(unless_unreadable(self.read_saved(place))?);
            for sector in 8 * place..8 * (place + 1) {
                let Some(mut bits) = unless_unreadable(self.read_bits(sector))? else {
                    continue;
                };
                let holes = self.holes_of(sector)?;
                (bits.iter_mut().zip(holes)).for_each(|(byte, holes)| *byte &= !holes);
                if bits != [0; BITS_BYTES] {
                    let blocks = blocks_of(sector).filter(|block| is_set(&bits, *block));
                    filled.extend(blocks.map(|block| block..block + 1));
                }
            }
        }
        let bytes = |run: Range<u64>| run.start * BLOCK_BYTES..run.end * BLOCK_BYTES;
        parts.extend(filled.iter().map(|run| (bytes(run), Former::Unwritten)));
        Ok(parts)
    }

    /// Call for any change that gives `bytes` data, once that has been listed or has ended. A file system may turn a
    /// marked hole into zeroes by itself, so an overwrite counts too. This never blocks, and returns whether
    /// [`HoleMap::clear`] is due.
    pub(super) fn note_write(&self, bytes: &ByteRange) -> bool {
        let blocks = BlockRange::covering(bytes.clone()).numbers();
        let sectors = blocks.start / SECTOR_BLOCKS..blocks.end.div_ceil(SECTOR_BLOCKS);
        if self.marked.lock().overlapping(sectors).next().is_none() {
            return false;
        }
        let written = &mut *self.written.lock();
        written.insert(blocks);
        written.range_count() > WRITTEN_RUNS_MAX
    }

    /// Keeps rule 1 for a listed write that holds its range. Returns `false` if that was not possible.
    pub(super) fn protect(&self, parts: &[(ByteRange, Former)]) -> io::Result<bool> {
        let mut contents = self.contents.lock();
        if contents.is_broken {
            return Ok(false);
        }
        let mut is_whole = true;
        for (bytes, former) in parts {
            let edits = contents.edits;
            let stored = match former {
                Former::Shared(data) => self.save(&mut contents, bytes.start, data),
                Former::Hole | Former::Unwritten => self.mark(&mut contents, bytes),
            };
            if contents.edits > edits {
                contents.protecting_edits = contents.edits;
            }
            match stored {
                Ok(is_stored) => is_whole &= is_stored,
                Err(error) if is_out_of_space(&error) => return Ok(false),
                Err(error) => return self.give_up(&mut contents, &error).map(|()| false),
            }
        }
        // Marks that are durable already need not wait for the sync of a clearing.
        let is_durable = self.synced.load(SeqCst) >= contents.protecting_edits;
        drop(contents);
        match is_durable {
            true => self.drive.cache.check(),
            false => self.commit(),
        }
        .map(|()| is_whole)
    }

    /// Keeps rule 2 for a good sync, which has `covered` these writes of `list`. The caller must still make sure that
    /// no other flush has failed meanwhile.
    pub(super) fn clear(&self, list: &NewBlocks, covered: u64) -> io::Result<()> {
        let _clearing = self.clearing.lock();
        let written = std::mem::take(&mut *self.written.lock());
        let mut blocks = list.blocks();
        blocks.extend(written.iter());
        for slice in Vec::from_iter(blocks.iter()).chunks(SLICE_RUNS) {
            let mut contents = self.contents.lock();
            if contents.is_broken {
                break;
            }
            // A write is listed before it looks at its marks, so this sees each that relies on one.
            let runs = list.without_uncovered(slice, covered);
            if let Err(error) = (runs.iter()).try_for_each(|run| self.clear_run(&mut contents, run))
            {
                return self.give_up(&mut contents, &error);
            }
            MutexGuard::unlock_fair(contents);
        }
        self.commit()
    }

    fn clear_run(&self, contents: &mut Contents, run: Range<u64>) -> io::Result<()> {
        for (sector, blocks) in by_sector(run.clone()) {
            if let Some(mut bits) = self.read_bits(sector)?
                && blocks.clone().any(|block| is_set(&bits, block))
            {
                set(&mut bits, blocks, false);
                self.write_bits(contents, sector, &bits)?;
            }
        }
        for (_, place) in contents.saved.extract_if(run, |_, _| true) {
            contents.edits += 1;
            contents.free_places.insert(place);
            let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            rustix::fs::fallocate(&self.file, flags, saved_offset(place), 2 * BLOCK_BYTES)?;
        }
        Ok(())
    }

    /// Marks the holes around `bytes`, and returns whether those include all of it. `contents` is held from the look at
    /// the image until the edit, so that no sync can cover a write to one of them in between.
    fn mark(&self, contents: &mut Contents, bytes: &ByteRange) -> io::Result<bool> {
        let mut is_whole = true;
        for (sector, blocks) in by_sector(BlockRange::covering(bytes.clone()).numbers()) {
            let has_all = |bits: &Bits| blocks.clone().all(|block| is_set(bits, block));
            let stored = self.read_bits(sector)?;
            if !stored.as_ref().is_some_and(has_all) {
                let holes = self.holes_of(sector)?;
                is_whole &= has_all(&holes);
                let mut bits = stored.unwrap_or([0; BITS_BYTES]);
                (bits.iter_mut().zip(holes)).for_each(|(byte, holes)| *byte |= holes);
                self.write_bits(contents, sector, &bits)?;
            }
            if stored.is_none() {
                self.mark_group(contents, sector)?;
            }
        }
        Ok(is_whole)
    }

    /// Marks the holes of the other sectors in the group of `sector`, beginning with its page.
    fn mark_group(&self, contents: &mut Contents, sector: u64) -> io::Result<()> {
        let (began, first) = (Instant::now(), sector - sector % GROUP_SECTORS);
        let is_in_time = || began.elapsed() < MARKING_TIME_MAX;
        let sectors = (self.image.metadata()?.len()).div_ceil(SECTOR_BLOCKS * BLOCK_BYTES);
        let (own, end) = (
            sector - sector % PAGE_SECTORS,
            sectors.min(first + GROUP_SECTORS),
        );
        let pages = (own..end)
            .chain(first..own)
            .step_by(in_memory(PAGE_SECTORS));
        for start in pages.take_while(|_| is_in_time()) {
            let page = start..end.min(start + PAGE_SECTORS);
            if self.mark_if_empty(contents, page.clone())? {
                continue;
            }
            for other in page.take_while(|_| is_in_time()) {
                if self.read_bits(other)?.is_none() {
                    self.write_bits(contents, other, &self.holes_of(other)?)?;
                }
            }
        }
        Ok(())
    }

    /// Marks all blocks of the `sectors` of one page with one write, and returns `true`, if the image has none of them.
    fn mark_if_empty(&self, contents: &mut Contents, sectors: Range<u64>) -> io::Result<bool> {
        let bytes = [sectors.start, sectors.end].map(|it| it * SECTOR_BLOCKS * BLOCK_BYTES);
        // As in `holes_of`, a write that comes after the look must be noted.
        let newly_marked = {
            let mut marked = self.marked.lock();
            let mut new = RangeSet::from_iter([sectors.clone()]);
            (marked.overlapping(sectors.clone())).for_each(|old| new.remove(old));
            marked.insert(sectors.clone());
            new
        };
        if newly_marked.is_empty() {
            return Ok(false);
        } else if extent_map::has_extent(&self.image, &(bytes[0]..bytes[1]))? {
            let mut marked = self.marked.lock();
            newly_marked.iter().for_each(|run| marked.remove(run));
            return Ok(false);
        }
        let (bits, mut stored) = ([u8::MAX; BITS_BYTES], Vec::new());
        for sector in sectors.clone() {
            stored.extend_from_slice(&bits);
            stored.extend(self.seal(sector, &bits));
        }
        contents.edits += 1;
        (self.file.write_all_at(&stored, bits_offset(sectors.start))).map(|()| true)
    }

    /// Returns which of the blocks that `sector` describes have no data at all.
    fn holes_of(&self, sector: u64) -> io::Result<Bits> {
        // A write that comes after this look must be noted, since its block may be marked.
        self.marked.lock().insert(sector..sector + 1);
        let (mut bits, blocks) = ([0; BITS_BYTES], blocks_of(sector));
        let bytes = blocks.start * BLOCK_BYTES..blocks.end * BLOCK_BYTES;
        for (part, lack) in extent_map::without_own_data(&self.image, &bytes)? {
            let whole = part.start.div_ceil(BLOCK_BYTES)..part.end / BLOCK_BYTES;
            set(&mut bits, whole, !matches!(lack, Lack::Shared));
        }
        Ok(bits)
    }

    /// Saves `data`, and returns whether it consists of whole blocks, as it must for that.
    fn save(&self, contents: &mut Contents, offset: u64, data: &[u8]) -> io::Result<bool> {
        if !(offset | data.len() as u64).is_multiple_of(BLOCK_BYTES) {
            return Ok(false);
        }
        for (block, data) in (offset / BLOCK_BYTES..).zip(data.chunks(in_memory(BLOCK_BYTES))) {
            let unused = contents.saved.len() as u64;
            let place = *(contents.saved.entry(block))
                .or_insert_with(|| contents.free_places.pop_first().unwrap_or(unused));
            let offset = block * BLOCK_BYTES;
            let mut pages = offset.to_le_bytes().to_vec();
            pages.extend(self.seal(offset, data));
            pages.resize(in_memory(BLOCK_BYTES), 0);
            pages.extend(data);
            contents.edits += 1;
            self.file.write_all_at(&pages, saved_offset(place))?;
        }
        Ok(true)
    }

    fn read_saved(&self, place: u64) -> io::Result<Option<(ByteRange, Former)>> {
        let mut pages = vec![0; in_memory(2 * BLOCK_BYTES)];
        read_all(&self.file, &mut pages, saved_offset(place))?;
        let (mut header, data) = pages.split_at(in_memory(BLOCK_BYTES));
        let offset = header.get_u64_le();
        let is_intact = header.starts_with(&self.seal(offset, data));
        let former = || Former::Shared(Bytes::copy_from_slice(data));
        Ok(is_intact.then(|| (offset..offset.saturating_add(BLOCK_BYTES), former())))
    }

    fn read_bits(&self, sector: u64) -> io::Result<Option<Bits>> {
        let mut stored = [0; SECTOR_BYTES];
        read_all(&self.file, &mut stored, bits_offset(sector))?;
        let bits = stored.first_chunk::<BITS_BYTES>().copied();
        Ok(bits.filter(|bits| stored.ends_with(&self.seal(sector, bits))))
    }

    fn write_bits(&self, contents: &mut Contents, sector: u64, bits: &Bits) -> io::Result<()> {
        contents.edits += 1;
        let stored = [&bits[..], &self.seal(sector, bits)].concat();
        self.file.write_all_at(&stored, bits_offset(sector))?;
        if *bits == [0; BITS_BYTES] {
            self.marked.lock().remove(sector..sector + 1);
        }
        Ok(())
    }

    /// It is never 0, so that a hole in the file is never intact.
    fn seal(&self, number: u64, data: &[u8]) -> [u8; 4] {
        let words = [self.salt.into(), number, data_hash(data).into()].map(u64::to_le_bytes);
        crc(words.as_flattened()).max(1).to_le_bytes()
    }

    /// Makes the edits so far durable. Callers that arrive together share one sync.
    fn commit(&self) -> io::Result<()> {
        let wanted = self.contents.lock().edits;
        let _syncing = self.syncing.lock();
        // The file then stays, because this is the very fault that it is there for.
        self.drive.cache.check()?;
        let mut contents = self.contents.lock();
        if contents.is_broken {
            let error = io::Error::other("an earlier write has failed");
            return self.give_up(&mut contents, &error);
        } else if self.synced.load(SeqCst) >= wanted {
            return Ok(());
        }
        let edits = contents.edits;
        drop(contents);
        if let Err(error) = write_out(&self.file) {
            return self.give_up(&mut self.contents.lock(), &error);
        }
        let mut receipt = Receipt::default();
        match (self.drive.cache)
            .flush_unconfirmed(|| self.drive.flusher.sync(&self.file, true, &mut receipt))
        {
            Ok(()) => self.synced.store(edits, SeqCst),
            Err(error) if is_out_of_space(&error) => {
                self.give_up(&mut self.contents.lock(), &error)?;
            }
            Err(error) => return Err(error),
        }
        Ok(())
    }

    /// Durably removes a map that may have marks which can no longer be cleared.
    fn give_up(&self, contents: &mut Contents, error: &io::Error) -> io::Result<()> {
        contents.is_broken = true;
        self.drive.cache.check()?;
        if !contents.is_gone {
            tracing::warn!(%error, "cannot keep the map of holes, so each write to one will be synced");
            let name = Path::new(HOLE_MAP_FILE);
            set_log_aside_if_bad(&*self.directory, name, error);
            self.directory.remove(name)?;
            self.directory.sync()?;
            contents.is_gone = true;
        }
        Ok(())
    }
}

fn unless_unreadable<T>(read: io::Result<Option<T>>) -> io::Result<Option<T>> {
    match read {
        Err(error) if is_media_error(&error) => Ok(None),
        read => read,
    }
}

fn bits_offset(sector: u64) -> u64 {
    sector / 8 * 3 * BLOCK_BYTES + sector % 8 * SECTOR_BYTES as u64
}

fn saved_offset(place: u64) -> u64 {
    (3 * place + 1) * BLOCK_BYTES
}

fn blocks_of(sector: u64) -> Range<u64> {
    sector * SECTOR_BLOCKS..(sector + 1) * SECTOR_BLOCKS
}

/// Returns each sector that describes any of `blocks`, with that part of them.
fn by_sector(blocks: Range<u64>) -> impl Iterator<Item = (u64, Range<u64>)> {
    (blocks.start / SECTOR_BLOCKS..blocks.end.div_ceil(SECTOR_BLOCKS)).map(move |sector| {
        let all = blocks_of(sector);
        (sector, all.start.max(blocks.start)..all.end.min(blocks.end))
    })
}

fn is_set(bits: &Bits, block: u64) -> bool {
    bits[in_memory(block % SECTOR_BLOCKS / 8)] >> (block % 8) & 1 == 1
}

/// Gives `blocks`, which one sector describes, this `value`.
fn set(bits: &mut Bits, blocks: Range<u64>, value: bool) {
    let whole = blocks.start.next_multiple_of(8)..blocks.end / 8 * 8;
    if whole.is_empty() {
        return set_in_bytes(bits, blocks, value);
    }
    let first = in_memory(whole.start % SECTOR_BLOCKS / 8);
    bits[first..][..in_memory((whole.end - whole.start) / 8)].fill(u8::MAX * u8::from(value));
    set_in_bytes(bits, blocks.start..whole.start, value);
    set_in_bytes(bits, whole.end..blocks.end, value);
}

/// Like [`set`], one byte after another.
fn set_in_bytes(bits: &mut Bits, mut blocks: Range<u64>, value: bool) {
    while !blocks.is_empty() {
        let count = (8 - blocks.start % 8).min(blocks.end - blocks.start);
        let mask = u8::MAX >> (8 - count) << (blocks.start % 8);
        let byte = &mut bits[in_memory(blocks.start % SECTOR_BLOCKS / 8)];
        *byte = if value { *byte | mask } else { *byte & !mask };
        blocks.start += count;
    }
}
