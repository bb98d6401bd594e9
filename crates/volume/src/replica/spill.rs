//! The spill, in which a standby stages a catch-up that does not suit the log. It is a sparse
//! file with the image's own offsets.
//!
//! However long the catch-up is, and however often a block is rewritten, each block takes its space
//! only once.

mod sums;

use std::io;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use tidewater_bitmap::RangeSet;

use self::sums::StagedSums;
use crate::checksums::sums_of;
use crate::error::Corruption;
use crate::image::{Image, Room, WriteBatch};
use crate::state::Staging;
use crate::storage::{Directory, Reader, Writer, sync_and_evict};
use crate::units::{
    BLOCK_BYTES, BlockBitmap, BlockRange, BlockSet, ByteRange, Runs, block_count, in_memory,
    overlap, within,
};
use crate::write_op::WriteOp;

/// The data, the index and the checksums.
pub(super) const SPILL_FILES: [&str; 3] = ["spill", "spill.index", "spill.sums"];

/// The payload of a record of the index whose runs are durable in the image, and are no longer staged.
const APPLIED: &[u8] = b"applied";
/// The bit of its checksum that is flipped when a damaged block is written in part.
const DAMAGED: u32 = 1;
/// Staged blocks are read back in pieces of at most this size.
pub(super) const PIECE_BYTES: u64 = 1 << 20;

/// The staged blocks, and an index file that lists them for recovery after a crash.
#[derive(Debug)]
pub(super) struct Spill {
    data: Arc<Image>,
    salt: u64,
    /// The blocks of which `data` holds the complete contents. A hole among them stands for zeroes.
    present: BlockBitmap,
    /// Those present blocks that the index does not list yet.
    unlisted: BlockSet,
    index: Writer,
    sums: StagedSums,
    /// The bytes that have been written into blocks that fail their checksums. A sender may cut a write anywhere, so
    /// it may replace such a block in parts.
    rewritten: RangeSet,
}

impl Spill {
    pub(super) fn create(
        directory: &dyn Directory,
        [data, index, sums]: [&str; 3],
        size_bytes: u64,
    ) -> io::Result<Self> {
        let [data, index] = [data, index].map(|name| directory.create(Path::new(name)));
        let data = data?;
        data.claim()?;
        data.watch_new_blocks(None)?;
        let salt = directory.salt()?;
        data.set_length(size_bytes)?;
        let sums = StagedSums::create(directory, sums)?;
        directory.sync()?;
        let present = BlockBitmap::new(block_count(size_bytes));
        let data = Arc::new(Image::new(data, size_bytes, None));
        let index = Writer::new(index?, salt);
        Ok(Self {
            data,
            salt,
            present,
            unlisted: BlockSet::default(),
            index,
            sums,
            rewritten: RangeSet::new(),
        })
    }

    /// Opens the spill as it was when its index had `index_bytes`. A block that was written later
    /// is either ignored or has newer data. In both cases the sender will send it again.
    pub(super) fn open(
        directory: &dyn Directory,
        [data, index, sums]: [&'static str; 3],
        size_bytes: u64,
        salt: u64,
        index_bytes: u64,
    ) -> io::Result<Self> {
        let [data, index] = [data, index].map(|name| {
            directory
                .open(Path::new(name))?
                .ok_or_else(|| io::Error::from(Corruption::SpillFileMissing { name }))
        });
        let data = data?;
        let index = index?;
        data.claim()?;
        data.watch_new_blocks(None)?;
        if index_bytes > 0 && data.length()? < size_bytes {
            return Err(Corruption::SpillCutShort.into());
        }
        data.set_length(size_bytes)?;
        sync_and_evict(&*data)?;
        let present = BlockBitmap::new(block_count(size_bytes));
        let mut reader = Reader::new(Arc::clone(&index), salt);
        while reader.offset() < index_bytes {
            let (runs, payload) = reader.read::<Runs>()?.ok_or(Corruption::SpillIndex)?;
            let runs = runs
                .iter()
                .filter_map(|run| run.overlap(present.whole_disk()));
            match &payload[..] {
                [] => runs.for_each(|run| present.set(run)),
                APPLIED => runs.for_each(|run| present.clear(run)),
                _ => return Err(Corruption::SpillIndex.into()),
            }
        }
        // Whatever follows must not be taken for the continuation of what is written next.
        index.set_length(reader.offset())?;
        index.sync()?;
        let data = Arc::new(Image::new(data, size_bytes, None));
        let index = reader.finish()?;
        Ok(Self {
            data,
            salt,
            present,
            unlisted: BlockSet::default(),
            index,
            sums: StagedSums::open(directory, sums, salt, index_bytes)?,
            rewritten: RangeSet::new(),
        })
    }

    pub(super) fn lengthen(&self, size_bytes: u64) -> io::Result<()> {
        self.data.lengthen(size_bytes)
    }

    /// Stages `writes`, in order. A block that one covers only in part is first filled from `image`.
    pub(super) fn push_all(&mut self, writes: &[WriteOp], image: &Image) -> io::Result<()> {
        let mut staged = Vec::with_capacity(writes.len());
        for write in writes {
            let blocks = write.blocks();
            for edge in [blocks.start, blocks.end - 1] {
                let bytes = self.bytes(BlockRange::single(edge));
                let is_covered = overlap(&bytes, &write.bytes()).as_ref() == Some(&bytes);
                if !is_covered && !self.present.contains(edge) && !image.is_hole(&bytes)? {
                    staged.push(image.read_as_write(bytes)?);
                    self.add(BlockRange::single(edge));
                } else if !is_covered && !self.present.contains(edge) {
                    staged.push(WriteOp::zero(bytes));
                }
            }
            staged.push(write.clone());
            match write {
                WriteOp::Data { .. } => self.add(blocks),
                // Where the image has a hole too, there is nothing to remember.
                WriteOp::Zero { .. } => {
                    for data in image.data_in(write.bytes()) {
                        self.add(BlockRange::covering(data?));
                    }
                }
            }
        }
        self.write(&staged)
    }

    /// Makes `writes` in order, and gives their blocks checksums.
    fn write(&mut self, writes: &[WriteOp]) -> io::Result<()> {
        let (mut edges, mut whole) = (BlockSet::default(), BlockSet::default());
        for write in writes {
            let (blocks, inside) = (write.blocks(), self.blocks_inside(write));
            let ends = [blocks.start, blocks.end - 1].into_iter();
            (ends.filter(|end| !inside.contains(*end)))
                .for_each(|end| edges.insert(BlockRange::single(end)));
            whole.insert(inside);
        }
        let edges = Vec::from_iter(edges.iter().flat_map(|run| run.pieces(1)));
        let mut kept = edges.clone();
        kept.retain(|it| self.present.contains(it.start) && whole.overlapping(*it).count() == 0);
        let mut damaged = Vec::new();
        for (edge, data) in self.read_if_possible(&kept) {
            let sum = sums_of([&data[..]])[0];
            if self.sums.first_wrong(edge.start, &[sum])?.is_some() {
                damaged.push(edge);
                // The earlier parts count only if the block is still as they left it.
                if (self.sums.first_wrong(edge.start, &[sum ^ DAMAGED])?).is_some() {
                    self.rewritten.remove(self.bytes(edge));
                }
            }
        }
        damaged.retain(|block| !self.completes(*block, writes));

        self.data
            .write_blocking(WriteBatch::new(writes), Room::Free)?;
        for write in writes {
            let inside = self.blocks_inside(write);
            match write.data() {
                _ if inside.is_empty() => {}
                Some(data) => {
                    let data = &data[within(&self.bytes(inside), write.bytes().start)];
                    self.sums.note(inside.start, &sums_of([data]))?;
                }
                None => self.sums.forget(inside)?,
            }
        }
        edges.iter().try_for_each(|edge| self.sums.forget(*edge))?;
        for (edge, data) in self.read_if_possible(&edges) {
            // A damaged block goes on failing its checksum until all of it is written.
            let mark = if damaged.contains(&edge) { DAMAGED } else { 0 };
            (self.sums).note(edge.start, &[sums_of([&data[..]])[0] ^ mark])?;
        }
        Ok(())
    }

    /// Notes the parts that `writes` put into a damaged `block`, and returns whether nothing old is then left of it.
    fn completes(&mut self, block: BlockRange, writes: &[WriteOp]) -> bool {
        let bytes = self.bytes(block);
        (self.rewritten).extend(writes.iter().filter_map(|it| overlap(&it.bytes(), &bytes)));
        let is_complete = self.rewritten.overlapping(bytes.clone()).next() == Some(bytes.clone());
        if is_complete {
            self.rewritten.remove(bytes);
        }
        is_complete
    }

    /// Returns the blocks of which `write` leaves nothing as it was.
    fn blocks_inside(&self, write: &WriteOp) -> BlockRange {
        let ByteRange { start, end } = write.bytes();
        let is_at_end = end == self.data.size_bytes();
        let end = (if is_at_end {
            block_count(end)
        } else {
            end / BLOCK_BYTES
        })
        .max(block_count(start));
        BlockRange::new(block_count(start), end)
    }

    /// Returns each of `runs` with its data. What cannot be read is left to whoever needs it.
    fn read_if_possible(&self, runs: &[BlockRange]) -> Vec<(BlockRange, Bytes)> {
        let pieces = Vec::from_iter(runs.iter().map(|run| self.bytes(*run)));
        let read = self.data.read_all(&pieces).unwrap_or_default();
        runs.iter().copied().zip(read).collect()
    }

    fn first_wrong(&self, first: u64, data: &[u8]) -> io::Result<Option<u64>> {
        self.sums.first_wrong(first, &sums_of([data]))
    }

    /// Reads all that is staged back from the drive, and returns whether any of it has changed. It must be durable.
    pub(super) fn is_damaged(&self, step_bytes: u64) -> io::Result<bool> {
        self.data.file().evict(0..self.data.size_bytes());
        let mut from = 0;
        loop {
            let (holes, runs) = self.next_pieces(&mut from, step_bytes)?;
            if holes.is_empty() && runs.is_empty() {
                return Ok(false);
            } else if self
                .find_damage(&holes, &self.read_if_possible(&runs))?
                .is_some()
            {
                return Ok(true);
            }
        }
    }

    /// Returns a block among `holes` and `read` that fails its checksum.
    fn find_damage(
        &self,
        holes: &[BlockRange],
        read: &[(BlockRange, Bytes)],
    ) -> io::Result<Option<u64>> {
        let holes = holes.iter().map(|it| {
            self.sums
                .first_wrong(it.start, &vec![0; in_memory(it.len())])
        });
        let read = read
            .iter()
            .map(|(run, data)| self.first_wrong(run.start, data));
        holes.chain(read).find_map(Result::transpose).transpose()
    }

    /// Returns the first run of staged blocks among `blocks`.
    pub(super) fn first_present_in(&self, blocks: BlockRange) -> Option<BlockRange> {
        self.present.next_run(blocks)
    }

    /// Puts the staged blocks over `buffer`, which holds the image from `offset` on. They are not checked, because one
    /// that was being rewritten at a crash may be sound and fail its checksum. A comparison judges them by their contents.
    pub(super) fn overlay(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.data.check_readable()?;
        let bytes = offset..offset + buffer.len() as u64;
        for run in self.present.runs(BlockRange::covering(bytes.clone())) {
            let Some(shared) = overlap(&self.bytes(run), &bytes) else {
                continue;
            };
            let staged = self.data.read_shared(self.bytes(run))?;
            let staged = &staged[within(&shared, run.start * BLOCK_BYTES)];
            buffer[within(&shared, offset)].copy_from_slice(staged);
        }
        Ok(())
    }

    /// Makes all that is staged durable, and returns what the state file must then say.
    pub(super) fn sync(&mut self, is_sealed: bool) -> io::Result<Staging> {
        Ok(Staging::Spill {
            salt: self.salt,
            index_bytes: self.sync_index()?,
            is_sealed,
        })
    }

    /// Makes all that is staged durable, and returns the length of the index.
    pub(super) fn sync_index(&mut self) -> io::Result<u64> {
        self.data.sync()?;
        let runs: Runs = std::mem::take(&mut self.unlisted).iter().collect();
        runs.chunks(1 << 16)
            .try_for_each(|runs| self.index.append(&runs, &[]))?;
        // This record is written even if no block is new, so that the stored length ends on a
        // record.
        self.index.append(&Runs::new(), &[])?;
        let index_bytes = self.index.length();
        self.sums.sync(self.salt, index_bytes)?;
        self.index.sync()?;
        Ok(index_bytes)
    }

    /// Returns the space that the staged blocks take.
    pub(super) fn staged_bytes(&self) -> u64 {
        self.data.allocated_bytes()
    }

    /// Reads about `step_bytes` of the staged blocks from block `from` on, and advances that past them.
    /// Returns no writes once none is left.
    pub(super) fn read_from(&self, from: &mut u64, step_bytes: u64) -> io::Result<Vec<WriteOp>> {
        let (holes, runs) = self.next_pieces(from, step_bytes)?;
        let pieces = Vec::from_iter(runs.iter().map(|run| self.bytes(*run)));
        let read = Vec::from_iter(
            runs.into_iter()
                .zip(self.data.read_all_or_find_damage(&pieces)?),
        );
        if let Some(block) = self.find_damage(&holes, &read)? {
            let offset = block * BLOCK_BYTES;
            return Err(Corruption::SpillBlock { offset }.into());
        }
        let zeroes = holes
            .into_iter()
            .map(|hole| WriteOp::zero(self.bytes(hole)));
        let data = read
            .iter()
            .flat_map(|(run, data)| WriteOp::sparse(run.start * BLOCK_BYTES, data));
        Ok(zeroes.chain(data).collect())
    }

    /// Returns the holes and the data among about `step_bytes` of the staged blocks from `from` on, and advances that past them.
    fn next_pieces(&self, from: &mut u64, step_bytes: u64) -> io::Result<(Runs, Runs)> {
        let (mut holes, mut data, mut bytes) = (Runs::new(), Runs::new(), 0);
        while bytes < step_bytes
            && let Some(piece) = self.first_piece_from(*from)
        {
            *from = piece.end;
            bytes += piece.len_bytes();
            match self.data.is_hole(&self.bytes(piece))? {
                true => holes.push(piece),
                false => data.push(piece),
            }
        }
        Ok((holes, data))
    }

    fn first_piece_from(&self, block: u64) -> Option<BlockRange> {
        let (blocks, end) = (PIECE_BYTES / BLOCK_BYTES, self.present.whole_disk().end);
        // The first search is short, because finding the end of a long run would take long each time.
        let near = self
            .present
            .next_run(BlockRange::new(block, end.min(block + blocks)));
        let run = near.or_else(|| self.present.next_run(BlockRange::new(block, end)))?;
        run.before(run.start + blocks)
    }

    /// Frees the space of `blocks`, which must be durable in the image. `store` must durably record the
    /// new staging, because a hole that is still listed would stand for zeroes.
    pub(super) fn release(
        &mut self,
        blocks: BlockRange,
        store: impl FnOnce(Staging) -> io::Result<()>,
    ) -> io::Result<()> {
        self.index.append(&vec![blocks], APPLIED)?;
        store(self.sync(true)?)?;
        self.data.file().punch(self.bytes(blocks))
    }

    fn add(&mut self, blocks: BlockRange) {
        if self.present.next_run(blocks) != Some(blocks) {
            self.present.set(blocks);
            self.unlisted.insert(blocks);
        }
    }

    fn bytes(&self, blocks: BlockRange) -> ByteRange {
        blocks.to_bytes(self.data.size_bytes())
    }
}
