//! Saves the old blocks of the next batches while the image takes those before them.
//!
//! Invariant: this only ever saves a block early. A block that the newest layer lacks has not changed since that layer's
//! instant, and no write to it is under way. Suppose that a snapshot is taken just after batch 8 has been saved ahead.
//! [`Image::write`](crate::image::Image) then finds that the new layer lacks those blocks, and saves them again.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures_util::future::join;

use super::Tracker;
use crate::storage::unblock;
use crate::tracking::batch::Batch;

impl Tracker {
    /// Applies the logged `batches`, and perhaps some later ones. The caller must hold the lock for that.
    pub(super) async fn apply_saving_ahead(&self, mut batches: Vec<Arc<Batch>>) -> io::Result<()> {
        let wanted = batches.last().map(|it| it.sequence);
        while Some(self.applied_sequence()) < wanted {
            let saved = self.saved_ahead.load(Relaxed);
            let count = match batches.partition_point(|it| it.sequence.0 <= saved) {
                0 => self.first_part(&batches),
                count => count,
            };
            let (now, later) = batches.split_at(count);
            let next = &later[..self.first_part(later)];
            join(self.apply(now), self.save_ahead(next)).await.0?;
            batches = self.pipeline.lock().logged_batches();
        }
        Ok(())
    }

    /// Returns how many of `batches` fill about a third of the room for staged writes. Another third is being written
    /// meanwhile, and the last takes the guest's new writes.
    fn first_part(&self, batches: &[Arc<Batch>]) -> usize {
        let (mut bytes, bytes_max) = (0, self.directory.limits().batch_bytes * 2 / 3);
        let fits = |batch: &&Arc<Batch>| {
            let has_room = bytes <= bytes_max;
            bytes += batch.work_bytes();
            has_room
        };
        batches.iter().take_while(fits).count()
    }

    async fn save_ahead(&self, batches: &[Arc<Batch>]) {
        let Some(last) = batches.last() else {
            return;
        };
        let writes = Vec::from_iter(batches.iter().flat_map(|it| &it.writes).cloned());
        let image = Arc::clone(&self.image);
        // An error comes again when the batches are applied.
        if unblock(move || image.history().preserve_early(&image, &writes))
            .await
            .is_ok()
        {
            self.saved_ahead.store(last.sequence.0, Relaxed);
        }
    }
}
