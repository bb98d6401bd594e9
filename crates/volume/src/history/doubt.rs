//! Keeps the damage of one block to that block, and has a replica's snapshots replaced once any may be wrong.
//!
//! Invariant: a snapshot is no better than the image that it shares its blocks with. Suppose that a repair finds a standby's
//! block 7 to differ from its owner's. Its snapshots may have had the wrong block too, and the repair would save that for good.
//! So the copy *doubts* them all. It keeps each, since that may be the last, until its owner has sent it anew.

use std::io;
use std::path::Path;

use bytes::Bytes;
use tidewater_ownership::SnapshotId;

use super::History;
use super::chain::DOUBT_FILE;
use crate::checksums::{remove_files, sums_of};
use crate::error::Corruption;
use crate::image::Image;
use crate::storage::{Directory, is_media_error, reuse_or_create};
use crate::units::{BLOCK_BYTES, BlockRange, ByteRange, in_memory, within};
use crate::write_op::WriteOp;

/// What a copy doubts. Only that it does outlasts a restart.
#[derive(Debug)]
pub(super) struct Doubt {
    /// The snapshots that have been received since the last reason for doubt, if there is any doubt.
    renewed: Option<Vec<SnapshotId>>,
    count: u64,
}

impl Doubt {
    pub(super) fn load(directory: &dyn Directory) -> io::Result<Self> {
        let renewed = directory.open(Path::new(DOUBT_FILE))?.map(|_| Vec::new());
        Ok(Self { renewed, count: 0 })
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
        let mut doubt = self.doubt.lock();
        (doubt.renewed, doubt.count) = (Some(Vec::new()), doubt.count + 1);
        reuse_or_create(&*self.directory, Path::new(DOUBT_FILE))?;
        self.directory.sync()
    }

    /// Whether the snapshot `id` is in doubt, if this copy holds it. It blocks.
    pub(crate) fn doubts(&self, id: SnapshotId) -> bool {
        (self.doubt.lock().renewed.as_ref()).is_some_and(|it| !it.contains(&id))
    }

    /// Returns a number that rises with each new reason for doubt. It blocks.
    pub(crate) fn doubt_count(&self) -> u64 {
        self.doubt.lock().count
    }

    /// Notes that the snapshot `id` has been received, in a transfer that began at this `count`. It blocks.
    pub(crate) fn note_renewed(&self, id: SnapshotId, count: u64) {
        let doubt = &mut *self.doubt.lock();
        (doubt.renewed.iter_mut().filter(|_| doubt.count == count)).for_each(|it| it.push(id));
    }

    /// Ends the doubt if all the `replaceable` snapshots have been renewed. It blocks.
    pub(crate) fn end_doubt(&self, replaceable: &[SnapshotId]) -> io::Result<()> {
        let renewed = &mut self.doubt.lock().renewed;
        if (renewed.as_ref()).is_some_and(|it| replaceable.iter().all(|id| it.contains(id))) {
            remove_files(&*self.directory, &[DOUBT_FILE])?;
            *renewed = None;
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
            let (mut data, unreadable) = image.read_around_bad_sectors(piece.clone())?;
            for block in unreadable {
                let bytes = BlockRange::single(block).to_bytes(piece.end);
                let offset = bytes.start;
                let old = match restored_by(image, &bytes, writes) {
                    Some(old) => old,
                    None if may_be_lost => {
                        tracing::error!(
                            offset,
                            "a snapshot has lost a block that its drive cannot read"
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

/// Returns what one of `writes` has for the block at `bytes`, if that is what the image's checksum says it should have now.
fn restored_by(image: &Image, bytes: &ByteRange, writes: &[WriteOp]) -> Option<Bytes> {
    let right = image.checksums()?.right_sum(bytes.start / BLOCK_BYTES)?;
    let covers = |it: &&WriteOp| it.bytes().start <= bytes.start && bytes.end <= it.bytes().end;
    let part = |it: &WriteOp| Some(it.data()?.slice(within(bytes, it.bytes().start)));
    (writes.iter().filter(covers).filter_map(part)).find(|it| sums_of([&it[..]]) == [right])
}
