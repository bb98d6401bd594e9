//! Snapshot readers, which go on seeing one recovery point while the standby moves past it.

use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Weak};

use tidewater_device::{Error, Extent};

use crate::extents::extents;
use crate::image::Image;
use crate::state::RecoveryPoint;
use crate::storage::{Directory, File};
use crate::units::{BlockBitmap, BlockRange, ByteRange, block_count, overlap, pieces, within};
use crate::write_op::WriteOp;

/// A read-only view of a standby at one recovery point, for example for a backup.
///
/// Before the standby overwrites a block, it saves the old contents in this reader's own file. If
/// that fails or would take too much space, the reader is disconnected, and every later read fails.
/// A reader never returns data from another instant.
#[derive(Debug)]
pub struct SnapshotReader {
    point: RecoveryPoint,
    image: Arc<Image>,
    /// The disk's size at the recovery point. The image may grow past this.
    size_bytes: u64,
    /// What the `saved` blocks held at the recovery point, at the same offsets as in the image. The
    /// file has no name, so its space is freed with the reader.
    file: Arc<dyn File>,
    saved: BlockBitmap,
    /// How much more data may be saved.
    room_bytes: AtomicU64,
    is_disconnected: AtomicBool,
}

/// The image, and the readers for which old blocks must be saved before it changes.
#[derive(Debug)]
pub(super) struct CopyOnWriteImage {
    pub image: Arc<Image>,
    readers: Vec<Weak<SnapshotReader>>,
}

impl CopyOnWriteImage {
    pub(super) fn new(image: &Arc<Image>) -> Self {
        Self {
            image: Arc::clone(image),
            readers: Vec::new(),
        }
    }

    /// Opens a reader of the image, which must equal `point`.
    pub(super) fn open_snapshot(
        &mut self,
        directory: &dyn Directory,
        point: RecoveryPoint,
        pinned_bytes_max: u64,
    ) -> io::Result<Arc<SnapshotReader>> {
        let name = Path::new("frozen");
        let file = directory.create(name)?;
        directory.remove(name)?;
        let reader = Arc::new(SnapshotReader {
            point,
            image: Arc::clone(&self.image),
            size_bytes: self.image.size_bytes(),
            file,
            saved: BlockBitmap::new(block_count(self.image.size_bytes())),
            room_bytes: pinned_bytes_max.into(),
            is_disconnected: false.into(),
        });
        self.readers.retain(|reader| reader.strong_count() > 0);
        self.readers.push(Arc::downgrade(&reader));
        Ok(reader)
    }

    /// Applies `write` to the image. A reader whose old blocks cannot be saved is disconnected, so
    /// that the standby never fails because of a reader.
    pub(super) fn apply(&mut self, write: &WriteOp) -> io::Result<()> {
        self.readers.retain(|reader| {
            let Some(reader) = reader.upgrade() else {
                return false;
            };
            reader
                .save(write.blocks())
                .inspect_err(|error| {
                    tracing::warn!(%error, "cannot keep a snapshot, so its reader is disconnected");
                    reader.disconnect();
                })
                .is_ok()
        });
        self.image.apply(write)
    }

    pub(super) fn disconnect_all(&mut self) {
        self.readers
            .drain(..)
            .filter_map(|reader| reader.upgrade())
            .for_each(|reader| reader.disconnect());
    }
}

impl SnapshotReader {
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
        // The image comes first. A block is saved before it changes, so one that had changed by
        // the time of this read is found below.
        let mut buffer = self.image.read(bytes.clone())?;
        for saved in self.saved_in(&bytes) {
            self.file
                .read_at(&mut buffer[within(&saved, bytes.start)], saved.start)?;
        }
        self.check().map(|()| buffer)
    }

    /// Describes the data and holes in `bytes`, or in a first part of it. A hole may be reported as
    /// data, but data is never reported as a hole. It blocks.
    pub fn extents(&self, bytes: ByteRange) -> Result<Vec<Extent>, Error> {
        let mut extents = extents(self.image.data_in(bytes.clone()), bytes.clone())?;
        let mut offset = bytes.start;
        for (index, extent) in extents.iter_mut().enumerate() {
            let range = offset..offset + extent.length;
            offset = range.end;
            let saved = self
                .file
                .seek_data(range.start)?
                .filter(|data| *data < range.end);
            if let Some(data) = saved.filter(|_| extent.hole) {
                // The image has a hole where the snapshot has data, because of a later trim. The
                // reply ends with the hole before that data, or with the data itself if there is no
                // such hole.
                let end = if data > range.start {
                    data
                } else {
                    self.file.seek_hole(data)?
                };
                *extent = Extent {
                    length: end.min(range.end) - range.start,
                    hole: data > range.start,
                };
                extents.truncate(index + 1);
                break;
            }
        }
        self.check().map(|()| extents)
    }

    fn saved_in(&self, bytes: &ByteRange) -> impl Iterator<Item = ByteRange> {
        let runs = self.saved.runs(BlockRange::covering(bytes.clone()));
        runs.filter_map(|run| overlap(&run.to_bytes(self.size_bytes()), bytes))
    }

    /// Saves those of `blocks` that have not been saved yet.
    fn save(&self, blocks: BlockRange) -> io::Result<()> {
        let Some(blocks) = blocks.overlap(self.saved.whole_disk()) else {
            return Ok(());
        };
        let mut from = blocks.start;
        for saved in self
            .saved
            .runs(blocks)
            .chain(std::iter::once(BlockRange::new(blocks.end, blocks.end)))
        {
            for data in self
                .image
                .data_in(BlockRange::new(from, saved.start).to_bytes(self.size_bytes()))
            {
                pieces(data?, 1 << 20).try_for_each(|piece| self.save_data(piece))?;
            }
            from = saved.end;
        }
        self.saved.set(blocks);
        Ok(())
    }

    fn save_data(&self, bytes: ByteRange) -> io::Result<()> {
        let room = self
            .room_bytes
            .load(Ordering::Relaxed)
            .checked_sub(bytes.end - bytes.start);
        self.room_bytes
            .store(room.ok_or(io::ErrorKind::QuotaExceeded)?, Ordering::Relaxed);
        self.file
            .write_at(&[&self.image.read(bytes.clone())?], bytes.start)
    }

    fn disconnect(&self) {
        self.is_disconnected.store(true, Ordering::SeqCst);
        if let Err(error) = self.file.set_length(0) {
            tracing::debug!(%error, "a snapshot's space stays in use until its reader has gone");
        }
    }

    fn check(&self) -> Result<(), Error> {
        if self.is_disconnected.load(Ordering::SeqCst) || self.image.failure().is_some() {
            return Err(Error::MustDisconnect(
                "the standby can no longer keep this reader's point".into(),
            ));
        }
        Ok(())
    }
}
