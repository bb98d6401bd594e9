//! Saves the old blocks of the staged writes while the image takes the batches before them.
//!
//! Invariant: this only ever saves a block early. A block that the newest layer lacks has not changed since that layer's
//! instant, and no write to it is under way. Suppose that a snapshot is taken just after batch 8 has been saved ahead.
//! The image's write path then finds that the new layer lacks those blocks, and saves them again.

use std::io;
use std::sync::Arc;

use futures_util::StreamExt;
use futures_util::future::join;
use futures_util::stream::FuturesUnordered;
use tokio::sync::Notify;

use super::Tracker;
use crate::image::Room;
use crate::storage::unblock;
use crate::tracking::batch::Batch;

/// One save reads its blocks while the other appends and syncs.
const SAVES_MAX: usize = 2;

impl Tracker {
    /// Like [`Tracker::apply`], for a copy with lasting instants.
    pub(super) async fn apply_saving_ahead(&self, batches: &[Arc<Batch>]) -> io::Result<()> {
        let last = batches.last().expect("a batch is logged").sequence;
        let applied = Notify::new();
        let apply = async {
            let result = self.apply(batches).await;
            applied.notify_one();
            result
        };
        let save = async {
            let (mut taken, mut saves) = (Default::default(), FuturesUnordered::new());
            loop {
                let progress = self.progress.notified();
                if saves.len() < SAVES_MAX {
                    let writes = self.pipeline.lock().take_staged_after(last, &mut taken);
                    let (image, has_writes) = (Arc::clone(&self.image), !writes.is_empty());
                    let save = move || {
                        image
                            .history()
                            .preserve_early(&image, &writes, Room::Reserve)
                    };
                    saves.extend(has_writes.then(|| unblock(save)));
                }
                tokio::select! {
                    biased;
                    () = applied.notified() => break,
                    // An error comes again when those writes are applied.
                    Some(_) = saves.next() => {}
                    () = progress => {}
                }
            }
            // No layer may begin before these have ended.
            while saves.next().await.is_some() {}
        };
        join(apply, save).await.0
    }
}
