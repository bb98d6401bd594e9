//! What becomes of a write that the image refuses because of a bad sector.
//!
//! Invariant: a bad sector costs only its own block. Suppose that a guest flushes a write to the first sector of block 5,
//! which the drive can neither write nor read. The block is moved to another place on the drive, with that write and with
//! [marks](crate::lost_marks) for the sectors that cannot be read. Reads of those fail as before, and all else goes on.
//!
//! A drive that takes no write elsewhere either leaves the write to recovery. That gives up one that was never flushed, as
//! after a failed sync. One in the log may have been flushed, so the copy opens only once its block has been moved.

use std::io;
use std::path::Path;
use std::sync::Arc;

use tidewater_device::SECTOR_BYTES;

use crate::image::{Image, Room, TRIAL_FILE, WriteBatch};
use crate::state::{Cache, StateFile};
use crate::storage::{Directory, File, Operation, Slot, block_on, is_media_error};
use crate::units::{BLOCK_BYTES, BlockSet, in_memory, pieces, within};
use crate::write_op::WriteOp;

/// Holds the block that is being moved, because the log may have only a part of it.
const RELOCATION_FILE: &str = "relocation";
/// The salt of the log that was being replayed, the block's offset, and its contents.
type Relocation = (u64, u64, Vec<u8>);

/// Applies writes from the write buffer, or else stores that some are lost. Any that were flushed are
/// in the image already. The change index lists their blocks, so replicas are sent what the image has.
pub(super) fn apply_unflushed(
    image: &Arc<Image>,
    state: &StateFile,
    writes: &[WriteOp],
) -> io::Result<()> {
    let lacking = apply(image, writes)?;
    let Some(first) = lacking.first() else {
        return Ok(());
    };
    let (blocks, offset) = (lacking.len(), first.bytes().start);
    tracing::error!(
        blocks,
        offset,
        "the drive refuses unflushed writes, which are given up"
    );
    state.update(|state| state.cache = Cache::Lost)
}

/// Makes the writes of the log that has this `salt` durable in the image.
pub(super) fn apply_committed(
    directory: &dyn Directory,
    image: &Arc<Image>,
    salt: u64,
    mut writes: Vec<WriteOp>,
) -> io::Result<()> {
    let name = Path::new(RELOCATION_FILE);
    let stored = Slot::<Relocation>::open(directory, name)?.map(|(_, stored)| stored);
    let has_file = stored.is_some();
    if let Some((_, offset, data)) = stored.filter(|(of_log, offset, data)| {
        *of_log == salt && offset.saturating_add(data.len() as u64) <= image.size_bytes()
    }) {
        let data = data.into();
        writes.insert(0, WriteOp::Data { offset, data });
    }
    let lacking = apply(image, &writes)?;
    image.sync()?;
    // The block of an earlier attempt goes first, because the file may have its only copy.
    let mut order = Vec::from_iter(&lacking);
    order.sort_by_key(|part| !writes[0].blocks().contains(part.blocks().start));
    for part in order {
        let block = part.blocks().to_bytes(image.size_bytes());
        tracing::warn!(offset = block.start, "moving a block off a bad sector");
        let mut data = vec![0; in_memory(block.end - block.start)];
        // The bad sector may be unreadable too, so only those are read that no write replaces.
        for sector in pieces(block.clone(), SECTOR_BYTES) {
            if !writes.iter().any(|it| it.bytes().contains(&sector.start)) {
                data[within(&sector, block.start)]
                    .copy_from_slice(&image.read_or_mark(sector.clone())?);
            }
        }
        (writes.iter()).for_each(|write| write.overlay(&mut data, block.start));
        let lost = BlockSet::from_iter(image.lost_in(block.start, &data));
        let relocation: Relocation = (salt, block.start, data);
        // No crash may leave a mark unlisted. But the list forgets a block that it finds sound before the mark has landed.
        image.note_lost(&lost);
        Slot::create(directory, name, &relocation)?;
        image.relocate(directory, block.start, relocation.2.into())?;
        image.sync()?;
        image.note_lost(&lost);
    }
    image.end_relocation();
    if has_file || !lacking.is_empty() {
        directory.remove(name)?;
    }
    Ok(())
}

/// Whether bad sectors keep `writes` from an open copy's image, and the drive takes a write elsewhere.
#[expect(clippy::disallowed_methods, reason = "it blocks")]
pub(super) fn can_move_refused_blocks(
    directory: &dyn Directory,
    image: &Image,
    writes: &[WriteOp],
) -> bool {
    let lacking = image.apply_around_bad_sectors(writes).unwrap_or_default();
    if lacking.is_empty() {
        return false;
    }
    // This syncs nothing, because a failed sync would cost the guest its writes.
    let try_out = |trial: Arc<dyn File>| {
        let write = Operation::write(0, vec![0; in_memory(BLOCK_BYTES)].into());
        block_on(trial.submit(write))
    };
    let name = Path::new(TRIAL_FILE);
    let tried = directory.create(name).and_then(try_out);
    directory.remove(name).is_ok() && tried.is_ok()
}

/// Whether a crash may have come while a block was being moved.
pub(super) fn was_moving_block(directory: &dyn Directory) -> io::Result<bool> {
    Ok(directory.open(Path::new(RELOCATION_FILE))?.is_some())
}

/// Applies `writes`, and returns the parts that bad sectors have kept from the image.
fn apply(image: &Arc<Image>, writes: &[WriteOp]) -> io::Result<Vec<WriteOp>> {
    match image.write_blocking(WriteBatch::new(writes), Room::Reserve) {
        Err(error) if is_media_error(&error) => image.apply_around_bad_sectors(writes),
        result => result.map(|()| Vec::new()),
    }
}
