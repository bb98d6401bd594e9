//! The spill, in which a standby stages a catch-up that does not suit the log. It is a sparse
//! file with the image's own offsets.
//!
//! However long the catch-up is, and however often a block is rewritten, each block takes its space
//! only once.

mod sums;

use std::io;
use std::path::Path;
use std::sync::Arc;

use self::sums::StagedSums;
use crate::error::Corruption;
use crate::image::Image;
use crate::state::Staging;
use crate::storage::{Directory, Reader, Writer, sync_and_evict};
use crate::units::{
    BLOCK_BYTES, BlockBitmap, BlockRange, BlockSet, ByteRange, Runs, block_count, in_memory,
    overlap, within,
};
use crate::write_op::WriteOp;

pub(super) const SPILL_FILES: [&str; 2] = ["spill", "spill.index"];

/// The payload of a record of the index whose runs are durable in the image, and are no longer staged.
const APPLIED: &[u8] = b"applied";
/// Staged blocks are read back in pieces of at most this size.
pub(super) const PIECE_BYTES: u64 = 1 << 20;

/// The staged blocks, and an index file that lists them for recovery after a crash.
#[derive(Debug)]
pub(super) struct Spill {
    data: Image,
    salt: u64,
    /// The blocks of which `data` holds the complete contents. A hole among them stands for zeroes.
    present: BlockBitmap,
    /// Those present blocks that the index does not list yet.
    unlisted: BlockSet,
    index: Writer,
    sums: StagedSums,
    /// Whether a block has failed its checksum.
    has_damage: bool,
}

impl Spill {
    pub(super) fn create(
        directory: &dyn Directory,
        files: [&str; 2],
        size_bytes: u64,
    ) -> io::Result<Self> {
        let [data, index] = files.map(|name| directory.create(Path::new(name)));
        let data = data?;
        data.claim()?;
        data.watch_new_blocks(None)?;
        let salt = directory.salt()?;
        data.set_length(size_bytes)?;
        directory.sync()?;
        let present = BlockBitmap::new(block_count(size_bytes));
        let data = Image::new(data, size_bytes, None);
        let index = Writer::new(index?, salt);
        Ok(Self {
            data,
            salt,
            present,
            unlisted: BlockSet::default(),
            index,
            sums: StagedSums::default(),
            has_damage: false,
        })
    }

    /// Opens the spill as it was when its index had `index_bytes`. A block that was written later
    /// is either ignored or has newer data. In both cases the sender will send it again.
    pub(super) fn open(
        directory: &dyn Directory,
        files: [&'static str; 2],
        size_bytes: u64,
        salt: u64,
        index_bytes: u64,
    ) -> io::Result<Self> {
        let [data, index] = files.map(|name| {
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
        let data = Image::new(data, size_bytes, None);
        let index = reader.finish()?;
        Ok(Self {
            data,
            salt,
            present,
            unlisted: BlockSet::default(),
            index,
            sums: StagedSums::default(),
            has_damage: false,
        })
    }

    pub(super) fn lengthen(&self, size_bytes: u64) -> io::Result<()> {
        self.data.lengthen(size_bytes)
    }

    /// Stages `writes`, in order. A block that one covers only in part is first filled from `image`.
    pub(super) fn push_all(&mut self, writes: &[WriteOp], image: &Image) -> io::Result<()> {
        let mut staged = Vec::with_capacity(writes.len());
        let mut edges = BlockSet::default();
        for write in writes {
            let blocks = write.blocks();
            for edge in [blocks.start, blocks.end - 1] {
                let bytes = self.bytes(BlockRange::single(edge));
                let is_covered = overlap(&bytes, &write.bytes()).as_ref() == Some(&bytes);
                if !is_covered {
                    edges.insert(BlockRange::single(edge));
                }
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
        // A block that is written in part gets a new checksum, which must not cover damage in the rest.
        let edges = Vec::from_iter(edges.iter().map(|run| self.bytes(run)));
        self.check(&edges);
        self.data.apply_all(&staged)?;
        for write in writes {
            let (offset, data) = (write.bytes().start, write.payload());
            let first = offset.div_ceil(BLOCK_BYTES);
            self.sums.forget(write.blocks());
            let aligned = data.get(in_memory(first * BLOCK_BYTES - offset)..);
            self.sums.note(first, aligned.unwrap_or_default());
        }
        (edges.iter()).for_each(|it| self.sums.forget(BlockRange::covering(it.clone())));
        for (edge, data) in edges
            .iter()
            .zip(self.data.read_all(&edges).unwrap_or_default())
        {
            self.sums.note(edge.start / BLOCK_BYTES, &data);
        }
        Ok(())
    }

    /// Notes if any of `pieces` fails its checksums. What cannot be read is left to whoever needs it.
    fn check(&mut self, pieces: &[ByteRange]) {
        let mut read = (pieces.iter()).zip(self.data.read_all(pieces).unwrap_or_default());
        self.has_damage |= read.any(|(at, data)| !self.sums.fit(at.start / BLOCK_BYTES, &data));
    }

    /// Reads all that is staged back from the drive, and returns whether any of it has changed. It must be durable.
    pub(super) fn is_damaged(&mut self, step_bytes: u64) -> bool {
        self.data.file().evict(0..self.data.size_bytes());
        let mut from = 0;
        while !self.has_damage {
            let (mut pieces, mut bytes) = (Vec::new(), 0);
            while bytes < step_bytes
                && let Some(piece) = self.first_piece_from(from)
            {
                from = piece.end;
                if !self.sums.has_any_in(piece) {
                    continue;
                }
                bytes += piece.len_bytes();
                pieces.push(self.bytes(piece));
            }
            if pieces.is_empty() {
                break;
            }
            self.check(&pieces);
        }
        self.has_damage
    }

    /// Stages `writes`, which together must cover whole blocks. After an error none of them counts.
    pub(super) fn put_all(&mut self, writes: &[WriteOp]) -> io::Result<()> {
        self.data.apply_all(writes)?;
        writes.iter().for_each(|write| self.add(write.blocks()));
        Ok(())
    }

    /// Like [`Spill::put_all`], after the drive has refused `writes`. Their blocks are freed first, so that the
    /// file system can choose other sectors. None of them may be staged already.
    pub(super) fn put_all_elsewhere(&mut self, writes: &[WriteOp]) -> io::Result<()> {
        (writes.iter()).try_for_each(|write| self.data.free_blocks(write.bytes()))?;
        self.put_all(writes)
    }

    /// Returns the first run of staged blocks among `blocks`.
    pub(super) fn first_present_in(&self, blocks: BlockRange) -> Option<BlockRange> {
        self.present.next_run(blocks)
    }

    /// Puts the staged blocks over `buffer`, which holds the image from `offset` on.
    pub(super) fn overlay(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.data.check_readable()?;
        let bytes = offset..offset + buffer.len() as u64;
        for run in self.present.runs(BlockRange::covering(bytes.clone())) {
            let Some(shared) = overlap(&self.bytes(run), &bytes) else {
                continue;
            };
            let staged = self.data.read_shared(shared.clone())?;
            buffer[within(&shared, offset)].copy_from_slice(&staged);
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

    pub(super) fn salt(&self) -> u64 {
        self.salt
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
        self.index.sync()?;
        Ok(index_bytes)
    }

    /// Returns the space that the staged blocks take.
    pub(super) fn staged_bytes(&self) -> u64 {
        self.data.allocated_bytes()
    }

    /// Returns the most space that applying the spill can take in the image.
    pub(super) fn apply_bytes_max(&self, image: &Image) -> u64 {
        self.staged_bytes()
            .min(image.size_bytes() - image.allocated_bytes())
    }

    /// Reads about `step_bytes` of the staged blocks from block `from` on, and advances that past them.
    /// Returns no writes once none is left.
    pub(super) fn read_from(&self, from: &mut u64, step_bytes: u64) -> io::Result<Vec<WriteOp>> {
        let mut writes = Vec::new();
        let mut unread = Vec::new();
        let mut bytes = 0;
        while bytes < step_bytes
            && let Some(piece) = self.first_piece_from(*from)
        {
            *from = piece.end;
            let piece = self.bytes(piece);
            bytes += piece.end - piece.start;
            if self.data.is_hole(&piece)? {
                writes.push(WriteOp::zero(piece));
            } else {
                unread.push(piece);
            }
        }
        for (piece, data) in unread
            .iter()
            .zip(self.data.read_all_or_find_damage(&unread)?)
        {
            writes.extend(WriteOp::sparse(piece.start, &data));
        }
        Ok(writes)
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
