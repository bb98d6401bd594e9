//! Removes a layer that nobody wants from the middle or the end of a chain.
//!
//! Invariant: until the list says otherwise, nothing that a merge has written counts. Suppose that layer 4 has block 1, and
//! layer 5 has blocks 1 and 2. Block 2 had not changed between their instants, so it is appended to layer 4. One store of the
//! list then makes layer 4 longer and drops layer 5. A crash before that leaves both as they were.

use std::io;
use std::sync::Arc;

use parking_lot::MutexGuard;

use super::History;
use super::appender::{Appender, OldBlocks};
use super::chain::Chain;
use super::layer::{Layer, Saved};
use crate::image::Image;
use crate::storage::{block_on, expect_room};
use crate::units::BLOCK_BYTES;

impl History {
    /// Merges every layer that nobody wants into the one before it. Writes go on between its steps. After a failure the
    /// layer only takes space, until the next call. It blocks.
    pub(crate) fn merge_unwanted(&self, image: &Image) {
        let later = self
            .shown
            .lock()
            .links
            .iter()
            .skip(1)
            .cloned()
            .collect::<Vec<_>>();
        if !later.iter().all(|it| self.is_wanted(it))
            && let Err(error) = self.try_to_merge_unwanted(image)
        {
            tracing::warn!(%error, "cannot merge a layer that is no longer needed");
        }
    }

    fn try_to_merge_unwanted(&self, image: &Image) -> io::Result<()> {
        let _merging = self.merging.lock();
        loop {
            let pair = self.change(image, |chain| {
                let index = (1..chain.links.len()).find(|it| !self.is_wanted(&chain.links[*it]));
                // The stored list may still call the earlier layer open.
                chain.is_stored &= index.is_none();
                chain.store_if_changed()?;
                Ok(index.map(|it| [it - 1, it].map(|it| Arc::clone(&chain.links[it].layer))))
            });
            let Some([target, source]) = pair? else {
                return Ok(());
            };
            let merged =
                Appender::resume(Arc::clone(&target)).and_then(|it| self.merge(image, it, &source));
            if merged.is_err() {
                // The space that it has taken would otherwise stay in use.
                let chain = self.chain.lock();
                let is_newest = chain
                    .links
                    .last()
                    .is_some_and(|it| it.layer.serial == target.serial);
                if !chain.is_closed() && !is_newest {
                    Appender::resume(target).and_then(|it| it.erase_rest()).ok();
                }
                return merged;
            }
        }
    }

    fn merge(&self, image: &Image, mut target: Appender, source: &Layer) -> io::Result<()> {
        let (mut chain, mut done) = (self.chain.lock(), None);
        loop {
            self.make_ready(&mut chain, image)?;
            // The earlier layer may have been given up meanwhile.
            let Some(index) = chain.position(source.serial).filter(|it| *it > 0) else {
                return Ok(());
            };
            let from = done.map_or_else(|| target.erase_rest().map(|()| 0), Ok)?;
            let end = source
                .length()
                .min(from - from % source.slots + source.slots);
            self.copy(source, from..end, &mut target)?;
            done = Some(end);
            if end == source.length() {
                return self.finish_merge(&mut chain, index, target);
            } else if target.has_full_batch() {
                target.sync()?;
                target.end_batch();
            }
            MutexGuard::bump(&mut chain);
        }
    }

    /// Appends those of the entries `numbers` of `source` that `target` lacks. They must lie in one segment.
    fn copy(
        &self,
        source: &Layer,
        numbers: std::ops::Range<u32>,
        target: &mut Appender,
    ) -> io::Result<()> {
        let (mut old, mut places) = (OldBlocks::default(), Vec::new());
        for (entry, number) in source.entries(numbers.clone())?.into_iter().zip(numbers) {
            let mut rest =
                (entry.saved.blocks().overlap(target.saved.whole_disk())).unwrap_or_default();
            while !rest.is_empty() {
                let present = target.saved.next_run(rest);
                match (
                    rest.before(present.map_or(rest.end, |it| it.start)),
                    entry.saved,
                ) {
                    (None, _) => {}
                    (Some(lacking), Saved::Zeroes(_)) => {
                        old.0.push((Saved::Zeroes(lacking), Default::default()))
                    }
                    (Some(_), saved) => old.0.push((saved, Default::default())),
                }
                rest.start = present.map_or(rest.end, |it| it.end);
            }
            places.resize(old.0.len(), source.place_of(number));
        }
        // A damaged block keeps the checksum that it fails.
        let reads = old
            .0
            .iter_mut()
            .zip(places)
            .filter(|((saved, _), _)| matches!(saved, Saved::Data { .. }));
        let reads = reads.map(async |((_, data), at)| {
            *data = source.submit_read(at..at + BLOCK_BYTES).await?.freeze();
            io::Result::Ok(())
        });
        block_on(futures_util::future::join_all(reads))
            .into_iter()
            .collect::<io::Result<()>>()?;
        if !old.0.is_empty() {
            expect_room(&*self.directory, old.data_bytes())?;
        }
        target.append(old)
    }

    fn finish_merge(
        &self,
        chain: &mut Chain,
        index: usize,
        mut target: Appender,
    ) -> io::Result<()> {
        target.sync()?;
        target.end_batch();
        chain.drop_merged(index, target);
        self.show(chain);
        let stored = chain.store_if_changed();
        self.show(chain);
        stored
    }
}
