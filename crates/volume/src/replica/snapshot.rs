//! Readers that go on seeing one point while the standby moves past it.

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

#[derive(Debug)]
pub struct SnapshotReader {
    point: RecoveryPoint,
    image: Arc<Image>,
    /// The image may grow past this.
    size_bytes: u64,
    /// What the `saved` blocks held at the point, at the same offsets as in the image.
    file: Arc<dyn File>,
    saved: BlockBitmap,
    room_bytes: AtomicU64,
    is_disconnected: AtomicBool,
}

/// The image, and the readers that must be spared when it changes.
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

    /// Call while the image equals `point`.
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

    /// A reader that can't be spared is cut off. The standby never waits or fails for one.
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
    pub fn point(&self) -> RecoveryPoint {
        self.point
    }

    pub fn size_bytes(&self) -> u64 {
        self.size_bytes
    }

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
                // Trimmed since the point. Describe up to there, or this much as data.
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
