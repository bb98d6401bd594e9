//! Works out what the open blocks should hold, from the [list](super::written) that a killed process has left.
//!
//! Invariant: a block is taken as it is only if the agent's own write may have left it so. Suppose that the write of block 7
//! has ended, and that of block 8 has only begun. Block 7 must have its new checksum. Block 8 may be torn, and so is unproven.
//! But if the image was changed well after the last write began, then block 8 must be either the old one or the new one.

use std::io;
use std::sync::Arc;

use tidewater_bitmap::RangeSet;

use super::log::runs_of;
use super::sums::SumsChange;
use super::table::sums_of;
use super::written::{Entry, Listed};
use crate::storage::{File, FileTime, Operation, block_on, data_in, is_media_error};
use crate::units::{BlockRange, in_memory};

/// A write gives its file a time as it starts, which is within this long of its entry unless its host stalls. Even
/// then a block counts as damaged only if the kill has also torn it. The value is a judgement.
const START_NANOS: i128 = 100_000_000;
/// A guest waits while an unfinished trim is looked at, so its data beyond 256 MiB is unproven instead.
const READ_BLOCKS_MAX: u64 = 1 << 16;
const STEP_BLOCKS: u64 = 256;

impl Listed {
    /// Returns the blocks that may have changed.
    pub(super) fn blocks(&self) -> RangeSet {
        let runs = self.entries.iter().flat_map(|entry| match entry {
            Entry::Begun(blocks, _) => vec![*blocks],
            Entry::Ended(change) => change.blocks(),
        });
        runs.map(BlockRange::numbers).collect()
    }

    /// Returns the changes that make the logged checksums true of `image`, which has kept its cache and was last
    /// written at `modified`. It blocks.
    pub(super) fn into_changes(
        self,
        image: &Arc<dyn File>,
        (seconds, nanos): FileTime,
    ) -> io::Result<Vec<SumsChange>> {
        let modified = i128::from(seconds) * 1_000_000_000 + i128::from(nanos);
        let is_edited = modified > i128::from(self.began) + START_NANOS;
        let (mut changes, mut covered) = (Vec::new(), RangeSet::new());
        for entry in self.entries.into_iter().rev() {
            match entry {
                Entry::Ended(change) => {
                    covered.extend(change.blocks().into_iter().map(BlockRange::numbers));
                    changes.push(change);
                }
                Entry::Begun(blocks, sums) => {
                    let mut unfinished = RangeSet::from_iter([blocks.numbers()]);
                    (covered.overlapping(blocks.numbers())).for_each(|it| unfinished.remove(it));
                    let new_sum = |block| sums[in_memory(block - blocks.start)];
                    for run in runs_of(&unfinished) {
                        match is_edited {
                            false => changes.push(SumsChange::Unproven(run)),
                            true if sums.is_empty() => changes.extend(zeroed(image, run)?),
                            true => changes.extend(landed(image, run, new_sum)?),
                        }
                    }
                }
            }
        }
        changes.reverse();
        Ok(changes)
    }
}

/// Returns the parts of `run` that read as zeroes in `image`.
fn zeroed(image: &Arc<dyn File>, run: BlockRange) -> io::Result<Vec<SumsChange>> {
    let (mut holes, mut changes) = (RangeSet::from_iter([run.numbers()]), Vec::new());
    let mut left_blocks = READ_BLOCKS_MAX;
    for data in data_in(&**image, run.to_bytes(u64::MAX)) {
        let data = BlockRange::covering(data?);
        holes.remove(data.numbers());
        let read = BlockRange::new(data.start, data.end.min(data.start + left_blocks));
        left_blocks -= read.len();
        changes.extend(landed(image, read, |_| 0)?);
        changes.extend(
            (read != data).then(|| SumsChange::Unproven(BlockRange::new(read.end, data.end))),
        );
    }
    changes.extend(runs_of(&holes).into_iter().map(SumsChange::Zeroed));
    Ok(changes)
}

/// Returns the blocks of `run` that have in `image` the checksum which their write gives them.
#[expect(clippy::disallowed_methods, reason = "it blocks")]
fn landed(
    image: &Arc<dyn File>,
    run: BlockRange,
    new_sum: impl Fn(u64) -> u32,
) -> io::Result<Vec<SumsChange>> {
    let mut changes = Vec::new();
    for piece in run.pieces(STEP_BLOCKS) {
        match block_on(Arc::clone(image).submit(Operation::Read(piece.to_bytes(u64::MAX)))) {
            Ok(data) => {
                let found = piece.numbers().zip(sums_of([&data[..]]));
                let new = found.filter(|(block, sum)| *sum == new_sum(*block));
                changes.push(SumsChange::Scattered(new.collect()));
            }
            Err(error) if is_media_error(&error) => changes.push(SumsChange::Unproven(piece)),
            Err(error) => return Err(error),
        }
    }
    Ok(changes)
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use super::*;
    use crate::storage::{Directory, LocalDirectory};

    #[test]
    fn a_block_that_was_being_written_is_taken_as_it_is_only_if_nothing_has_written_since() {
        let folder = tempfile::tempdir().unwrap();
        let directory = LocalDirectory(folder.path().into());
        let image = directory.create(Path::new("image")).unwrap();
        image.write_at(&[&[4; 4096], &[2; 4096]], 0).unwrap();
        let sums = sums_of([&[4; 8192][..]]);
        let changed_at = |modified| {
            let entries = vec![Entry::Begun(BlockRange::new(0, 2), sums.clone())];
            let began = 50_000_000_000;
            (Listed { entries, began }.into_changes(&image, modified)).unwrap()
        };

        assert!(matches!(changed_at((50, 9))[..], [SumsChange::Unproven(run)] if run.len() == 2));
        let edited = changed_at((51, 0));
        assert!(matches!(&edited[..], [SumsChange::Scattered(it)] if *it == [(0, sums[0])]));
    }

    #[test]
    fn zeroes_that_a_long_trim_has_written_are_not_damage() {
        let folder = tempfile::tempdir().unwrap();
        let directory = LocalDirectory(folder.path().into());
        let image = directory.create(Path::new("image")).unwrap();
        image.write_at(&[&[0; 4096], &[2; 4096]], 0).unwrap();
        let entries = vec![Entry::Begun(BlockRange::new(0, 2), Vec::new())];
        let changes = (Listed { entries, began: 0 }.into_changes(&image, (1, 0))).unwrap();
        assert!(matches!(&changes[..], [SumsChange::Scattered(it)] if *it == [(0, 0)]));
    }
}
