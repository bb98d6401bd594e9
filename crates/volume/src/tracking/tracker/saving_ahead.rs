//! Saves the old blocks of the staged writes while the image takes the batches before them.
//!
//! Invariant: this only ever saves a block early. A block that the newest layer lacks has not changed since that layer's
//! instant, and no write to it is under way. Suppose that a snapshot is taken just after batch 8 has been saved ahead.
//! The image's write path then finds that the new layer lacks those blocks, and saves them again.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures_util::future::join;
use tokio::sync::Notify;

use super::Tracker;
use crate::storage::unblock;
use crate::tracking::batch::Batch;

impl Tracker {
    /// Like [`Tracker::apply`], for a copy with lasting instants.
    pub(super) async fn apply_saving_ahead(&self, batches: &[Arc<Batch>]) -> io::Result<()> {
        let last = batches.last().expect("a batch is logged").sequence;
        let (is_applied, applied) = (AtomicBool::new(false), Notify::new());
        let apply = async {
            let result = self.apply(batches).await;
            is_applied.store(true, Relaxed);
            applied.notify_one();
            result
        };
        let save = async {
            let mut taken = Default::default();
            loop {
                let progress = self.progress.notified();
                let writes = self.pipeline.lock().take_staged_after(last, &mut taken);
                let (image, has_writes) = (Arc::clone(&self.image), !writes.is_empty());
                let save = move || image.history().preserve_early(&image, &writes);
                // An error comes again when those writes are applied.
                if (has_writes && unblock(save).await.is_err()) || is_applied.load(Relaxed) {
                    return;
                } else if !has_writes {
                    tokio::select! {
                        biased;
                        () = applied.notified() => return,
                        () = progress => {}
                    }
                }
            }
        };
        join(apply, save).await.0
    }
}
