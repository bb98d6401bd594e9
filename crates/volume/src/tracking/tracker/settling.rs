//! Settles the log's records: syncs the image, logs their checksums, and lists their blocks in the change index.

use std::io;
use std::sync::Arc;

use tidewater_ownership::Sequence;

use super::{Index, Tracker};
use crate::image::Image;
use crate::storage::{block_on, unblock};
use crate::tracking::change_index::Entry;

impl Tracker {
    /// Makes every applied batch durable. It blocks.
    #[expect(clippy::disallowed_methods, reason = "it blocks")]
    pub fn sync_image(&self) -> io::Result<()> {
        block_on(self.sync())
    }

    /// Makes the tracker's first sync, if that is still to come. A crash before it invalidates every backlog. It blocks.
    pub(in crate::tracking) fn sync_image_once(&self) -> io::Result<()> {
        let synced = self.pipeline.lock().synced();
        synced.map_or_else(|| self.sync_image(), |_| Ok(()))
    }

    /// Settles every batch that has been logged, so that recovery repeats none of them. It blocks.
    #[expect(clippy::disallowed_methods, reason = "it blocks")]
    pub fn record_sync(self: &Arc<Self>) -> io::Result<()> {
        block_on(self.settle())
    }

    /// See [`Tracker::sync_image`].
    pub(super) async fn sync(&self) -> io::Result<()> {
        self.sync_with(Image::sync).await
    }

    async fn sync_with(&self, sync: fn(&Image) -> io::Result<()>) -> io::Result<()> {
        let (applied, synced) = self.update(|pipeline| (pipeline.applied(), pipeline.synced()));
        // The first sync also stands for the untracked writes, of which some may still be in flight.
        if synced.is_none() {
            self.image.drained().await?;
        }
        let image = Arc::clone(&self.image);
        unblock(move || sync(&image)).await?;
        self.update(|pipeline| pipeline.note_synced(applied));
        Ok(())
    }

    /// See [`Tracker::record_sync`].
    pub(super) async fn settle(self: &Arc<Self>) -> io::Result<()> {
        self.apply_logged().await?;
        self.sync_with(Image::sync_and_shorten_listing).await?;
        let index = self.lock_index().await;
        self.with_index(index, |this, index| this.record(index, || None))
            .await
    }

    /// Makes `entries` durable in the change index with one sync, after the batches that it lacks. A power cut
    /// before then may keep only the first few. It blocks.
    ///
    /// The backlogs have all of those batches by the time that `entries` is called. So an entry that clears
    /// blocks by what a backlog says can only come before a batch that it overlooks, and never after it.
    pub(super) fn record<Entries: IntoIterator<Item = Entry>>(
        &self,
        index: &mut Index,
        entries: impl FnOnce() -> Entries,
    ) -> io::Result<()> {
        self.check_running()?;
        let (changes, synced) =
            self.update(|pipeline| (pipeline.take_changes(), pipeline.synced()));
        let mut batches = index.file.note_changes(changes);
        if index.file.is_broken() {
            self.image.sync()?;
            index.file.rewrite(&self.peer_trackers(), true)?;
            batches = None;
        }
        let newly_synced = synced.filter(|_| synced > index.synced);
        let newly_synced = newly_synced.map(|sequence| Entry::Synced { sequence });
        let samples = synced.and_then(|synced| index.file.sampler.note_synced(synced));
        let entries = batches
            .into_iter()
            .chain(newly_synced)
            .chain(samples)
            .chain(entries());
        index.file.record(&Vec::from_iter(entries))?;
        index.synced = synced;
        // The checksums need the records that they have yet to log.
        let listing = self.image.checksums().and_then(|sums| sums.listing());
        let listing = listing.filter(|it| Some(it.log) == self.listing_log());
        let settled = synced.map(|it| listing.map_or(it, |listing| it.min(Sequence(listing.from))));
        self.update(|pipeline| settled.map(|settled| pipeline.note_settled(settled)));
        Ok(())
    }
}
