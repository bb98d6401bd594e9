//! Keeps the damage of one block to that block, and has a replica's snapshots replaced once any may be wrong.
//!
//! Invariant: a snapshot is no better than the image that it shares its blocks with. Suppose that a repair finds a standby's
//! block 7 to differ from its owner's. Its snapshots may have had the wrong block too, and the repair would save that for good.
//! So the copy *doubts* them all. It keeps each, since that may be the last, until its owner has sent it anew.
//! Nobody sends an owner's anew, so an owner reports these as damaged. A snapshot that arrives with lost blocks is doubted too.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_ownership::SnapshotId;

use super::chain::DOUBT_FILE;
use super::{History, Holder};
use crate::checksums::{remove_files, sums_of};
use crate::error::Corruption;
use crate::image::Image;
use crate::storage::{Directory, File, is_media_error, reuse_or_create};
use crate::units::{BLOCK_BYTES, BlockRange, ByteRange, in_memory, within};
use crate::write_op::WriteOp;

/// This is far more than the ids of all that a copy can hold.
const FILE_BYTES_MAX: u64 = 64 << 10;

/// What a copy doubts. Its file exists while there is any doubt, and lists the ids that are `renewed`.
#[derive(Debug)]
pub(super) struct Doubt {
    /// The snapshots that have been taken or received since the last reason for doubt, if there is any doubt. The lock is never held
    /// over I/O.
    renewed: Mutex<Option<Vec<SnapshotId>>>,
    /// How many reasons there have been. The lock is held while the file changes.
    count: Mutex<u64>,
    /// The doubted snapshots that have just been received, so that their owner has none better.
    incomplete: Mutex<Vec<SnapshotId>>,
    is_inherited: AtomicBool,
}

impl Doubt {
    pub(super) fn load(directory: &dyn Directory) -> io::Result<Self> {
        let read = |file: Arc<dyn File>| {
            let mut bytes = vec![0; in_memory(file.length()?.min(FILE_BYTES_MAX))];
            file.read_at(&mut bytes, 0)?;
            let ids = bytes.as_chunks().0.iter();
            io::Result::Ok(Vec::from_iter(
                ids.map(|it| SnapshotId(u64::from_le_bytes(*it))),
            ))
        };
        // Ids are random, so a damaged file only leaves more snapshots in doubt.
        let renewed =
            (directory.open(Path::new(DOUBT_FILE))?).map(|it| read(it).unwrap_or_default());
        Ok(Self {
            renewed: renewed.into(),
            count: 0.into(),
            incomplete: Mutex::default(),
            is_inherited: false.into(),
        })
    }
}

impl History {
    /// Durably notes that the snapshots may be wrong or damaged in some block, as may one that is being received. It blocks.
    pub(crate) fn doubt_snapshots(&self) -> io::Result<()> {
        let shown = self.shown.lock();
        let may_be_anchor = shown.links.iter().any(|it| it.holders.is_empty());
        let may_have_any = !shown.is_ready || may_be_anchor;
        drop(shown);
        if !may_have_any && !self.has_snapshots() {
            return Ok(());
        }
        let mut count = self.doubt.count.lock();
        *count += 1;
        *self.doubt.renewed.lock() = Some(Vec::new());
        self.doubt.incomplete.lock().clear();
        let file = reuse_or_create(&*self.directory, Path::new(DOUBT_FILE))?;
        if file.length()? > 0 {
            file.set_length(0)?;
            file.sync()?;
        }
        self.directory.sync()
    }

    /// Durably doubts just the snapshot `id`, which is about to be kept with lost blocks. Its reception began at this `count`. It blocks.
    pub(crate) fn note_incomplete(&self, id: SnapshotId, count: u64) -> io::Result<()> {
        let present = self.doubt.count.lock();
        let held = self.holders().into_iter().filter_map(|it| match it {
            Holder::Snapshot(other) if other != id && !self.doubts(other) => Some(other),
            _ => None,
        });
        let renewed = Vec::from_iter(held);
        let bytes = Vec::from_iter(renewed.iter().flat_map(|it| it.0.to_le_bytes()));
        *self.doubt.renewed.lock() = Some(renewed);
        let file = reuse_or_create(&*self.directory, Path::new(DOUBT_FILE))?;
        file.set_length(0)?;
        if self.patience.state.has_newest_format() {
            file.write_at(&[&bytes], 0)?;
        }
        file.sync()?;
        (self.doubt.incomplete.lock()).extend((*present == count).then_some(id));
        self.directory.sync()
    }

    /// Whether the snapshot `id` has been received with lost blocks since the last reason for doubt. This never waits for I/O.
    pub(crate) fn is_incomplete(&self, id: SnapshotId) -> bool {
        self.doubt.incomplete.lock().contains(&id)
    }

    /// Whether all the snapshots have come with the image, from a former owner. None then rests on what a checkpoint has said.
    pub(crate) fn is_inherited(&self) -> bool {
        self.doubt.is_inherited.load(SeqCst)
    }

    /// Sets that. A restart forgets it, which only has the snapshots sent again.
    pub(crate) fn set_inherited(&self, is_inherited: bool) {
        self.doubt.is_inherited.store(is_inherited, SeqCst);
    }

    /// Whether the snapshot `id` is in doubt, if this copy holds it. This never waits for I/O.
    pub(crate) fn doubts(&self, id: SnapshotId) -> bool {
        (self.doubt.renewed.lock().as_ref()).is_some_and(|it| !it.contains(&id))
    }

    /// Returns a number that rises with each new reason for doubt. It blocks.
    pub(crate) fn doubt_count(&self) -> u64 {
        *self.doubt.count.lock()
    }

    /// Notes that the snapshot `id` is as sound as the image was at this `count`. It blocks.
    pub(crate) fn note_renewed(&self, id: SnapshotId, count: u64) {
        let (present, holders) = (self.doubt.count.lock(), self.holders());
        let bytes = match &mut *self.doubt.renewed.lock() {
            Some(renewed) if *present == count => {
                renewed.retain(|it| holders.contains(&Holder::Snapshot(*it)));
                renewed.push(id);
                Vec::from_iter(renewed.iter().flat_map(|it| it.0.to_le_bytes()))
            }
            _ => return,
        };
        // The previous release leaves the file's contents as they are when it has a new doubt.
        if !self.patience.state.has_newest_format() {
            return;
        }
        let stored = reuse_or_create(&*self.directory, Path::new(DOUBT_FILE))
            .and_then(|file| file.write_at(&[&bytes], 0).and_then(|()| file.sync()));
        if let Err(error) = stored {
            tracing::warn!(%error, "a sound snapshot will be in doubt after a restart");
        }
    }

    /// Ends the doubt if all of `snapshots` have been renewed. It blocks.
    pub(crate) fn end_doubt(&self, snapshots: &[SnapshotId]) -> io::Result<()> {
        let _count = self.doubt.count.lock();
        let is_over = |renewed: &Vec<_>| snapshots.iter().all(|id| renewed.contains(id));
        if self.doubt.renewed.lock().as_ref().is_some_and(is_over) {
            remove_files(&*self.directory, &[DOUBT_FILE])?;
            *self.doubt.renewed.lock() = None;
        }
        Ok(())
    }

    /// Reads the `pieces` of `image` that `writes` are about to change. A block that cannot be read is taken from a write that
    /// has its checksum, as a repair does. Any other is an error, or comes as the marks of lost sectors if it `may_be_lost`.
    pub(super) fn read_old_blocks(
        &self,
        image: &Image,
        pieces: &[ByteRange],
        writes: &[WriteOp],
        may_be_lost: bool,
    ) -> io::Result<Vec<Bytes>> {
        let read_again = |piece: &ByteRange| {
            let (mut data, unreadable) = match image.read_around_bad_sectors(piece.clone()) {
                Err(error) if may_be_lost && is_media_error(&error) => read_singly(image, piece)?,
                read => read?,
            };
            for block in unreadable {
                let bytes = BlockRange::single(block).to_bytes(piece.end);
                let offset = bytes.start;
                let old = match restored_by(image, &bytes, writes) {
                    Some(old) => old,
                    None if may_be_lost => {
                        tracing::error!(
                            offset,
                            "a snapshot or a common point has lost a block that its drive cannot read"
                        );
                        if let Err(error) = self.doubt_snapshots() {
                            tracing::warn!(%error, "the snapshot may not be replaced after a restart");
                        }
                        image.marks_for(block)?
                    }
                    None => return Err(Corruption::BadSector { offset }.into()),
                };
                data[within(&bytes, piece.start)]
                    .copy_from_slice(&old[..in_memory(bytes.end - offset)]);
            }
            Ok(data.into())
        };
        match image.read_all(pieces) {
            Err(error) if is_media_error(&error) => pieces.iter().map(read_again).collect(),
            result => result,
        }
    }
}

/// Like [`Image::read_around_bad_sectors`], but takes any number of unreadable blocks in a row for bad sectors.
fn read_singly(image: &Image, piece: &ByteRange) -> io::Result<(Vec<u8>, Vec<u64>)> {
    let (mut data, mut unreadable) = (vec![0; in_memory(piece.end - piece.start)], Vec::new());
    for block in BlockRange::covering(piece.clone()).numbers() {
        let bytes = BlockRange::single(block).to_bytes(piece.end);
        match image.read_shared(bytes.clone()) {
            Err(error) if is_media_error(&error) => unreadable.push(block),
            read => data[within(&bytes, piece.start)].copy_from_slice(&read?),
        }
    }
    Ok((data, unreadable))
}

/// Returns what one of `writes` has for the block at `bytes`, if that is what the image's checksum says it should have now.
fn restored_by(image: &Image, bytes: &ByteRange, writes: &[WriteOp]) -> Option<Bytes> {
    let right = image.checksums()?.right_sum(bytes.start / BLOCK_BYTES)?;
    let covers = |it: &&WriteOp| it.bytes().start <= bytes.start && bytes.end <= it.bytes().end;
    let part = |it: &WriteOp| Some(it.data()?.slice(within(bytes, it.bytes().start)));
    (writes.iter().filter(covers).filter_map(part)).find(|it| sums_of([&it[..]]) == [right])
}
