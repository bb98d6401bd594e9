//! Frozen views, which go on seeing one instant of the disk while the image moves past it.

#![expect(clippy::disallowed_methods, reason = "nothing here is asynchronous")]

mod saved_sums;

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_device::{Error, Extent};
use tidewater_ownership::{CopyId, DiskId, Position};

use self::saved_sums::SavedSums;
use super::ReaderBudget;
use super::pins::Undo;
use crate::checksums::Listing;
use crate::error::VolumeError;
use crate::image::{Image, Room, WriteBatch};
use crate::state::RecoveryPoint;
use crate::storage::{Borrower, Directory, File, Operation, block_on, may_have_lost_writes};
use crate::units::{
    BlockBitmap, BlockRange, BlockSet, ByteRange, block_count, in_memory, overlap, pieces, within,
};
use crate::write_op::WriteOp;

/// About this much old data is read at a time, to be saved for a reader.
const SAVE_BYTES: u64 = 4 << 20;
/// At most this many pieces are read at a time. That keeps a drive busy, and each needs a buffer of its own.
const SAVE_PIECES: usize = 128;
/// How long a request for a reader's space waits for a save, whose image may be on a volume that hangs.
const SAVE_TIMEOUT: Duration = Duration::from_secs(2);
/// A reader lists at most about this many pieces, which take 1 MiB of memory.
const PIECES_MAX: usize = 1 << 14;
/// Why a reader is disconnected by a large trim.
const TRIMMED: &str = "the guest has trimmed much of it";

/// A read-only view of a standby or an owner at one instant, for example for a backup.
///
/// Before the copy overwrites a block, it saves the old contents in this reader's own file. If
/// that fails or would take too much space, the reader is disconnected, and every later read fails.
/// A reader never returns data from another instant.
#[derive(Debug)]
pub struct FrozenView {
    point: RecoveryPoint,
    image: Arc<Image>,
    directory: Arc<dyn Directory>,
    /// The disk's size at the recovery point. The image may grow past this.
    size_bytes: u64,
    /// The data that the `saved` blocks held at the recovery point, in the order in which it was
    /// saved. Appending is several times as fast as filling the holes of a sparse file. The file has
    /// no name, so its space is freed with the reader.
    file: Arc<dyn File>,
    saved: BlockBitmap,
    /// The pieces in `file`, by their offset in the disk.
    pieces: Mutex<BTreeMap<u64, SavedPiece>>,
    /// Once there are [`PIECES_MAX`] of those, later data is saved here. Each block is at its offset in the
    /// disk, so it takes no memory. A saved block that is in neither file was a hole.
    overflow: OnceLock<Arc<Image>>,
    /// Made when the first data is saved.
    sums: OnceLock<SavedSums>,
    /// How much of `file` and `overflow` is in use.
    pinned_bytes: AtomicU64,
    pinned_bytes_max: u64,
    /// Held while blocks are saved. A caller that has given up its wait for that may have left it running.
    saving: Mutex<()>,
    /// Why the reader has been disconnected, if it has.
    disconnected: OnceLock<String>,
    /// Present if the image was already past the reader's instant when the reader was opened.
    undo: Option<Arc<Undo>>,
    /// The only blocks that will be read, if the reader is a stream's.
    kept: OnceLock<Arc<BlockBitmap>>,
    /// Present if the reader is a tenant's, with the disk that it counts for.
    budget: OnceLock<(Arc<ReaderBudget>, DiskId)>,
}

/// Where a piece of old data ends in the disk, and where it starts in a reader's file.
#[derive(Clone, Copy, Debug)]
struct SavedPiece {
    end: u64,
    file_offset: u64,
}

/// The image, and the readers for which old blocks must be saved before it changes.
#[derive(Debug)]
pub(crate) struct CopyOnWriteImage {
    pub image: Arc<Image>,
    readers: Vec<Weak<FrozenView>>,
}

impl CopyOnWriteImage {
    pub(crate) fn new(image: &Arc<Image>) -> Self {
        Self {
            image: Arc::clone(image),
            readers: Vec::new(),
        }
    }

    /// Opens a reader of the image, which must equal `point`.
    pub(crate) fn open_frozen_view(
        &mut self,
        directory: &Arc<dyn Directory>,
        point: RecoveryPoint,
        pinned_bytes_max: u64,
    ) -> io::Result<Arc<FrozenView>> {
        self.open_with_undo(directory, point, None, pinned_bytes_max)
    }

    /// Opens a reader of the image, which must equal `point` once any `undo` file is laid over it.
    pub(super) fn open_with_undo(
        &mut self,
        directory: &Arc<dyn Directory>,
        point: RecoveryPoint,
        undo: Option<Arc<Undo>>,
        pinned_bytes_max: u64,
    ) -> io::Result<Arc<FrozenView>> {
        let (image, name) = (&self.image, Path::new("frozen"));
        let reader = FrozenView::open(image, directory, name, point, undo, pinned_bytes_max)?;
        self.readers.retain(|reader| reader.strong_count() > 0);
        self.readers.push(Arc::downgrade(&reader));
        Ok(reader)
    }

    /// Returns the readers that are connected. Each must be shown every write before the image is.
    pub(crate) fn readers(&self) -> Vec<Arc<FrozenView>> {
        let readers = self.readers.iter().filter_map(Weak::upgrade);
        readers
            .filter(|reader| reader.disconnected.get().is_none())
            .collect()
    }

    /// Applies `writes` to the image.
    pub(super) fn apply_all(
        &mut self,
        writes: &[WriteOp],
        records: Option<Listing>,
    ) -> io::Result<()> {
        for reader in self.readers() {
            reader.prepare_for(writes);
        }
        (self.image).write_blocking(
            WriteBatch::new(writes).listed_in(records).preserved(),
            Room::Free,
        )
    }

    /// Disconnects every reader, for this reason.
    pub(crate) fn disconnect_all(&mut self, why: &str) {
        for reader in self.readers() {
            reader.disconnect(why);
        }
    }
}

impl FrozenView {
    fn open(
        image: &Arc<Image>,
        directory: &Arc<dyn Directory>,
        name: &Path,
        point: RecoveryPoint,
        undo: Option<Arc<Undo>>,
        pinned_bytes_max: u64,
    ) -> io::Result<Arc<Self>> {
        let size_bytes = (undo.as_ref()).map_or(image.size_bytes(), |undo| undo.size_bytes());
        let file = directory.create(name)?;
        directory.remove(name)?;
        file.watch_new_blocks(None)?;
        let reader = Arc::new(Self {
            point,
            image: Arc::clone(image),
            directory: Arc::clone(directory),
            size_bytes,
            file,
            saved: BlockBitmap::new(block_count(size_bytes)),
            pieces: Mutex::default(),
            overflow: OnceLock::new(),
            sums: OnceLock::new(),
            pinned_bytes: 0.into(),
            pinned_bytes_max,
            saving: Mutex::default(),
            disconnected: OnceLock::new(),
            undo,
            kept: OnceLock::new(),
            budget: OnceLock::new(),
        });
        directory
            .reserve()
            .add_borrower(Arc::<Self>::downgrade(&reader));
        Ok(reader)
    }

    /// Opens a reader for the stream to `peer`. Its instant is that of [`Self::begin_to_keep`], and only the
    /// stream knows its position.
    pub(crate) fn for_stream(
        image: &Arc<Image>,
        directory: &Arc<dyn Directory>,
        peer: CopyId,
    ) -> io::Result<Arc<Self>> {
        let point = RecoveryPoint {
            position: Position::default(),
            taken_at: 0,
        };
        let name = format!("frozen.{peer}");
        Self::open(image, directory, name.as_ref(), point, None, u64::MAX)
    }

    /// Has a stream's reader keep `blocks` as they are now, and no others.
    pub(crate) fn begin_to_keep(&self, blocks: Arc<BlockBitmap>) {
        assert!(self.kept.set(blocks).is_ok(), "a reader has one instant");
    }

    /// Whether a stream's reader keeps any block that `writes` touch.
    pub(crate) fn keeps_any_of(&self, writes: &[WriteOp]) -> bool {
        let blocks = || writes.iter().map(WriteOp::blocks);
        (self.kept.get()).is_some_and(|kept| blocks().any(|run| kept.next_run(run).is_some()))
    }

    /// Like [`Self::prepare_for`], for a stream's reader, which must not hold up the guest. It is disconnected
    /// if the trims among `writes` would have it save more than data writes ever can at a time.
    pub(crate) fn prepare_stream_for(&self, writes: &[WriteOp]) {
        let bytes_max = self.directory.limits().saved_bytes();
        match self.trims_more_than(bytes_max, writes) {
            Ok(false) => self.prepare_for(writes),
            Ok(true) => self.disconnect(TRIMMED),
            Err(error) => self.disconnect(&error.to_string()),
        }
    }

    /// Saves the data in `bytes` in steps, between which other writes can go on. The reader is disconnected
    /// if that is not done by `deadline`, because the guest's trim of `bytes` is waiting. It blocks.
    pub(crate) fn save_ahead_of_trim(&self, mut bytes: ByteRange, deadline: Instant) {
        while self.disconnected.get().is_none() && !bytes.is_empty() {
            let data = match self.image.data_in(bytes.clone()).next() {
                None => return,
                Some(Err(error)) => return self.disconnect(&error.to_string()),
                Some(Ok(data)) => data,
            };
            let step = data.start..bytes.end.min(data.start + SAVE_BYTES);
            bytes.start = step.end;
            let trim = [WriteOp::zero(step)];
            if Instant::now() >= deadline && self.unsaved(trim.iter()).iter().next().is_some() {
                return self.disconnect(TRIMMED);
            }
            self.prepare_for(&trim);
        }
    }

    /// Whether a large trim has disconnected a stream's reader. That is no fault of either host.
    pub fn was_trimmed(&self) -> bool {
        self.disconnected.get().is_some_and(|why| why == TRIMMED)
    }

    /// Whether the trims among `writes` remove more than `bytes_max` of the data that is yet to be saved.
    fn trims_more_than(&self, bytes_max: u64, writes: &[WriteOp]) -> io::Result<bool> {
        let trims = writes.iter().filter(|write| write.data().is_none());
        let mut bytes = 0;
        for run in self.unsaved(trims).iter() {
            for data in self.image.data_in(run.to_bytes(self.size_bytes)) {
                bytes += data.map(|data| data.end - data.start)?;
                if bytes > bytes_max {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Tells a stream's reader that `blocks` will not be read again.
    pub(crate) fn release(&self, blocks: BlockRange) {
        self.kept.get().inspect(|kept| kept.clear(blocks));
    }

    pub(super) fn count_against(&self, budget: Arc<ReaderBudget>, disk: DiskId) {
        self.budget.get_or_init(|| (budget, disk));
    }

    pub(super) fn pinned_bytes(&self) -> u64 {
        self.pinned_bytes.load(Ordering::Relaxed)
    }

    /// Estimates the memory that the reader uses. The nodes of its index are about half full.
    pub(super) fn memory_bytes(&self) -> u64 {
        let index_bytes = 2 * self.pieces.lock().len() * size_of::<(u64, SavedPiece)>();
        self.saved.memory_bytes() + index_bytes as u64
    }

    /// Like [`Self::disconnect`], for a caller that must not wait for this reader's drive.
    pub(super) fn disconnect_without_waiting(self: Arc<Self>, why: &'static str) {
        self.disconnected.get_or_init(|| why.to_owned());
        let thread = std::thread::Builder::new().name("disconnect".into());
        if let Err(error) = thread.spawn(move || self.disconnect(why)) {
            tracing::debug!(%error, "a frozen view's space stays in use until its reader has gone");
        }
    }

    /// Returns the recovery point that this reader sees.
    pub fn point(&self) -> RecoveryPoint {
        self.point
    }

    /// Returns the disk's size at that recovery point.
    pub fn size_bytes(&self) -> u64 {
        self.size_bytes
    }

    /// Reads `bytes` as they were at the recovery point. It blocks.
    pub fn read(&self, bytes: ByteRange) -> Result<Vec<u8>, Error> {
        let data = self.read_with_marks(bytes.clone())?;
        self.image.expect_none_lost(bytes.start, &data)?;
        Ok(data)
    }

    /// Like [`Self::read`], for another copy of the disk. A lost sector is no error, but reads as its mark.
    pub fn read_with_marks(&self, bytes: ByteRange) -> Result<Vec<u8>, Error> {
        // The image comes first. A block is saved before it changes, so one that had changed by
        // the time of this read is found below.
        let mut buffer = self.image.read(bytes.clone())?;
        for saved in self.saved_in(&bytes) {
            let blocks = BlockRange::covering(saved.clone()).to_bytes(self.size_bytes);
            let old = self.read_saved(blocks.clone())?;
            buffer[within(&saved, bytes.start)].copy_from_slice(&old[within(&saved, blocks.start)]);
        }
        if let Some(undo) = &self.undo {
            undo.overlay(&mut buffer, bytes.start)?;
        }
        self.check().map(|()| buffer)
    }

    /// Reads whole blocks that have been saved. The reader is disconnected if its drive has changed any.
    fn read_saved(&self, blocks: ByteRange) -> io::Result<Vec<u8>> {
        let mut old = match self.overflow.get() {
            Some(overflow) => overflow.read(blocks.clone())?,
            None => vec![0; in_memory(blocks.end - blocks.start)],
        };
        let mut rest = blocks.clone();
        while let Some((piece, file_offset)) = self.first_piece_in(&rest) {
            let read = Operation::Read(file_offset..file_offset + (piece.end - piece.start));
            let data = block_on(Arc::clone(&self.file).submit(read))?;
            old[within(&piece, blocks.start)].copy_from_slice(&data);
            rest.start = piece.end;
        }
        if let Some(sums) = self.sums.get()
            && !sums.fit(blocks.start, &old)?
            && self.failure().is_none()
        {
            tracing::error!(?blocks, "a frozen view's saved blocks fail their checksums");
            self.disconnect("its drive has damaged a block that was saved for it");
        }
        Ok(old)
    }

    /// Describes the data and holes in `bytes`, or in a first part of it. A hole may be reported as
    /// data, but data is never reported as a hole. It blocks.
    pub fn extents(&self, bytes: ByteRange) -> Result<Vec<Extent>, Error> {
        let mut extents = self.image.extents(bytes.clone())?;
        let mut offset = bytes.start;
        for (index, extent) in extents.iter_mut().enumerate() {
            let range = offset..offset + extent.length;
            offset = range.end;
            if extent.hole
                && let Some(data) = self.first_old_data_in(&range)?
            {
                // The image has a hole where the frozen view has data, because of a later trim. The
                // reply ends with the hole before that data, or with the data itself if there is no
                // such hole.
                let hole = data.start > range.start;
                let end = if hole { data.start } else { data.end };
                *extent = Extent {
                    length: end - range.start,
                    hole,
                };
                extents.truncate(index + 1);
                break;
            }
        }
        self.check().map(|()| extents)
    }

    /// Returns the first part of `bytes` in which the image may already have differed from this reader's
    /// instant when the reader was opened. Only a reader of a common point has such parts.
    pub fn first_undone_in(&self, bytes: &ByteRange) -> io::Result<Option<ByteRange>> {
        (self.undo.as_ref()).map_or(Ok(None), |undo| undo.first_saved_in(bytes))
    }

    /// Returns the first part of `bytes` that this reader does not take from the image.
    pub(crate) fn first_old_data_in(&self, bytes: &ByteRange) -> io::Result<Option<ByteRange>> {
        let own = self.first_piece_in(bytes).map(|(piece, _)| piece);
        let overflow = self.overflow.get();
        let overflown = overflow.and_then(|overflow| overflow.data_in(bytes.clone()).next());
        let all = [own, overflown.transpose()?, self.first_undone_in(bytes)?];
        Ok(all.into_iter().flatten().min_by_key(|part| part.start))
    }

    /// Returns the first part of `bytes` for which old data is saved, and its offset in the file.
    fn first_piece_in(&self, bytes: &ByteRange) -> Option<(ByteRange, u64)> {
        let pieces = self.pieces.lock();
        let straddling = pieces.range(..bytes.start).next_back();
        let mut candidates = straddling.into_iter().chain(pieces.range(bytes.clone()));
        candidates.find_map(|(start, piece)| {
            let part = overlap(&(*start..piece.end), bytes)?;
            Some((part.clone(), piece.file_offset + (part.start - start)))
        })
    }

    /// Returns the image, which has moved on from the frozen view in the parts that have been saved.
    pub(crate) fn image(&self) -> &Image {
        &self.image
    }

    /// Returns the parts of `bytes` that have been saved, because the image has changed or is about to.
    pub(crate) fn saved_in(&self, bytes: &ByteRange) -> impl Iterator<Item = ByteRange> {
        let runs = self.saved.runs(BlockRange::covering(bytes.clone()));
        runs.filter_map(|run| overlap(&run.to_bytes(self.size_bytes()), bytes))
    }

    /// Saves what `writes` are about to overwrite. If that fails, the reader is disconnected, so that
    /// no write ever fails because of a reader. It blocks.
    pub(crate) fn prepare_for(&self, writes: &[WriteOp]) {
        let saved_bytes = self.saved.set_bytes();
        if let Err(error) = self.save(writes) {
            tracing::warn!(%error, "cannot keep a frozen view, so its reader is disconnected");
            self.disconnect(&error.to_string());
        } else if let Some((budget, disk)) = self.budget.get()
            && self.saved.set_bytes() > saved_bytes
        {
            budget.enforce(*disk);
        }
    }

    /// Returns the blocks that `writes` touch, and that this reader needs but has not saved.
    fn unsaved<'a>(&self, writes: impl Iterator<Item = &'a WriteOp>) -> BlockSet {
        let mut unsaved = BlockSet::default();
        let in_disk = |write: &WriteOp| write.blocks().overlap(self.saved.whole_disk());
        for blocks in writes.filter_map(in_disk) {
            match self.kept.get() {
                Some(kept) => kept.runs(blocks).for_each(|run| unsaved.insert(run)),
                None => unsaved.insert(blocks),
            }
            self.saved.runs(blocks).for_each(|run| unsaved.remove(run));
        }
        unsaved
    }

    /// Saves the blocks that `writes` touch, unless they have been saved already.
    fn save(&self, writes: &[WriteOp]) -> io::Result<()> {
        let _saving = self.saving.lock();
        if self.disconnected.get().is_some() {
            return Ok(());
        }
        let unsaved = self.unsaved(writes.iter());
        let mut unread = Vec::new();
        let (mut unread_bytes, mut listed_to) = (0, 0);
        for run in unsaved.iter() {
            for data in self.image.data_in(run.to_bytes(self.size_bytes)) {
                // Checksums are of whole blocks, and a file system's may be smaller.
                let whole = BlockRange::covering(data?).to_bytes(self.size_bytes);
                let start = whole
                    .start
                    .max(std::mem::replace(&mut listed_to, whole.end));
                for piece in pieces(start..whole.end, 1 << 20) {
                    unread_bytes += piece.end - piece.start;
                    unread.push(piece);
                    if unread_bytes >= SAVE_BYTES || unread.len() >= SAVE_PIECES {
                        self.save_data(&std::mem::take(&mut unread))?;
                        unread_bytes = 0;
                    }
                }
            }
        }
        self.save_data(&unread)?;
        unsaved.iter().for_each(|run| self.saved.set(run));
        Ok(())
    }

    fn save_data(&self, pieces: &[ByteRange]) -> io::Result<()> {
        let bytes = pieces.iter().map(|piece| piece.end - piece.start).sum();
        let mut file_offset = self.pinned_bytes.fetch_add(bytes, Ordering::Relaxed);
        if file_offset + bytes > self.pinned_bytes_max {
            let bytes_max = self.pinned_bytes_max;
            return Err(VolumeError::FrozenViewTooLarge { bytes_max }.into());
        }
        // A write that fills a hole saves nothing, but may need the space that this reader holds.
        if file_offset + bytes > 0 {
            self.expect_room(bytes)?;
        }
        if pieces.is_empty() {
            return Ok(());
        }
        let data = self.image.read_all(pieces)?;
        let sums = self.sums()?;
        (pieces.iter().zip(&data)).try_for_each(|(piece, data)| sums.note(piece.start, data))?;
        if self.pieces.lock().len() >= PIECES_MAX {
            let writes = pieces.iter().zip(data).map(|(piece, data)| WriteOp::Data {
                offset: piece.start,
                data,
            });
            let writes = Vec::from_iter(writes);
            return (self.overflow()?).write_blocking(WriteBatch::new(&writes), Room::Free);
        }
        let write = Operation::write(file_offset, data.concat().into());
        block_on(Arc::clone(&self.file).submit(write))?;
        let mut saved = self.pieces.lock();
        for &ByteRange { start, end } in pieces {
            saved.insert(start, SavedPiece { end, file_offset });
            file_offset += end - start;
        }
        Ok(())
    }

    /// Returns the overflow file, and makes it if there is none. Only the holder of `saving` may ask.
    fn overflow(&self) -> io::Result<&Arc<Image>> {
        if let Some(overflow) = self.overflow.get() {
            return Ok(overflow);
        }
        let file = self.nameless_file()?;
        file.set_length(self.size_bytes)?;
        file.watch_new_blocks(None)?;
        Ok((self.overflow).get_or_init(|| Image::new(file, self.size_bytes, None).into()))
    }

    /// Like [`Self::overflow`], for the checksums.
    fn sums(&self) -> io::Result<&SavedSums> {
        if let Some(sums) = self.sums.get() {
            return Ok(sums);
        }
        let file = self.nameless_file()?;
        Ok(self.sums.get_or_init(|| SavedSums(file)))
    }

    fn nameless_file(&self) -> io::Result<Arc<dyn File>> {
        let name = format!("frozen.{:x}", self.directory.salt()?);
        let file = self.directory.create(name.as_ref())?;
        self.directory.remove(name.as_ref())?;
        Ok(file)
    }

    fn files(&self) -> impl Iterator<Item = &dyn File> {
        let sums = self.sums.get().map(|it| &*it.0);
        (std::iter::once(&*self.file).chain(self.overflow.get().map(|it| it.file()))).chain(sums)
    }

    fn expect_room(&self, bytes: u64) -> io::Result<()> {
        let reserve = self.directory.reserve();
        reserve.overwritten.give_way_to(bytes);
        while self.directory.free_bytes()? < bytes + reserve.headroom_bytes() {
            // Whoever only checks may hold a lock, or have a write that cannot wait.
            if bytes == 0 || !reserve.await_room(bytes) {
                return Err(VolumeError::FrozenViewWithoutRoom.into());
            }
        }
        Ok(())
    }

    /// Makes every later read fail with the reason `why`, and frees the reader's space. It blocks.
    pub fn disconnect(&self, why: &str) {
        self.disconnected.get_or_init(|| why.to_owned());
        let _saving = self.saving.lock();
        self.pieces.lock().clear();
        self.saved.clear(self.saved.whole_disk());
        self.pinned_bytes.store(0, Ordering::Relaxed);
        if let Err(error) = self.files().try_for_each(|file| file.set_length(0)) {
            tracing::debug!(%error, "a frozen view's space stays in use until its reader has gone");
        }
    }

    /// Returns why reads fail, if they do. This never blocks.
    pub fn failure(&self) -> Option<&str> {
        let disconnected = self.disconnected.get().map(String::as_str);
        // The saved blocks are never synced.
        let dropped = || {
            self.files()
                .any(may_have_lost_writes)
                .then_some("its drive has failed a flush")
        };
        (disconnected.or_else(|| self.image.failure())).or_else(dropped)
    }

    /// Fails unless all that has been read from the image so far is from this reader's instant. It blocks.
    pub(crate) fn check(&self) -> Result<(), Error> {
        self.failure().map_or(Ok(()), |why| {
            let why = format!("the frozen view has been given up: {why}");
            Err(Error::MustDisconnect(why))
        })
    }
}

impl Borrower for FrozenView {
    fn give_back_if_short(&self) {
        if self.expect_room(0).is_ok() {
            return;
        }
        // The lock makes a second caller wait until the space is really free.
        let saving = self.saving.try_lock_for(SAVE_TIMEOUT);
        if saving.is_some_and(|_saving| self.pinned_bytes.load(Ordering::Relaxed) > 0)
            && let Err(error) = self.expect_room(0)
        {
            tracing::warn!(%error, "cannot keep a frozen view, so its reader is disconnected");
            self.disconnect(&error.to_string());
        }
    }
}
