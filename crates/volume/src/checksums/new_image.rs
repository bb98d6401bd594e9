//! The checksums of an image that is being filled, so that they are those of the data that its drive was given.
//!
//! No crash leaves such an image in use. So it has no log and no list in shared memory until it is finished.

use std::io;
use std::sync::Arc;

use super::log::Log;
use super::state::State;
use super::sums::SumsChange;
use super::upkeep::IDLE_SHARE;
use super::{Checksums, remove_files};
use crate::image::Image;
use crate::storage::{Directory, File, HOLE_MAP_FILE};
use crate::units::BlockRange;

impl Checksums {
    /// Returns the image of zeroes in `file`, with checksums in `directory` that replace any there.
    pub(crate) fn new_image(
        directory: &Arc<dyn Directory>,
        file: Arc<dyn File>,
        size_bytes: u64,
    ) -> io::Result<Arc<Image>> {
        let names = super::CHECKSUM_FILES.into_iter();
        remove_files(
            &**directory,
            &Vec::from_iter(names.filter(|it| *it != HOLE_MAP_FILE)),
        )?;
        let mut state = State::default();
        state
            .open
            .insert(BlockRange::covering(0..size_bytes).numbers());
        let (salt, image) = (
            directory.salt()?,
            Image::new(Arc::clone(&file), size_bytes, None),
        );
        let sums = Arc::new(Self {
            is_new: true,
            is_started: true.into(),
            ..Self::with(
                directory,
                "a new image".into(),
                file,
                size_bytes,
                salt,
                Log::Absent,
                state,
            )
        });
        let image = Arc::new(image.with_checksums(Arc::clone(&sums)));
        sums.image.get_or_init(|| Arc::downgrade(&image));
        Ok(image)
    }

    /// Notes that the blocks from `first` on, which the new image has got without a write, have these `sums`.
    pub(crate) fn note_shared(&self, first: u64, sums: Vec<u32>) {
        self.state
            .lock()
            .change(SumsChange::Written { first, sums });
    }

    /// Notes that `blocks` of the new image are zeroes.
    pub(crate) fn note_erased(&self, blocks: BlockRange) {
        self.state.lock().change(SumsChange::Zeroed(blocks));
    }

    /// Moves the new image's checksums into their table, if they take too much memory. If it `may_end` soon, so few are
    /// left that [`Checksums::finish`] is quick. It blocks.
    pub(crate) fn shed(&self, may_end: bool) -> io::Result<()> {
        let share = if may_end { IDLE_SHARE } else { 1 };
        let mut state = self.state.lock();
        state.unlogged.clear();
        if state.sums.pending.len() <= self.directory.limits().pending_sums / share {
            return Ok(());
        }
        drop(state);
        let mut upkeep = self.interrupt_upkeep()?;
        self.state.lock().generation += 1;
        self.sweep(&mut upkeep, 0)
    }

    /// Makes the new image and its checksums durable, as an orderly close would leave them. It blocks.
    pub(crate) fn finish(&self) -> io::Result<()> {
        let _upkeep = self.interrupt_upkeep()?;
        self.state.lock().regions = Default::default();
        self.settle(true)?;
        self.compact()
    }
}
