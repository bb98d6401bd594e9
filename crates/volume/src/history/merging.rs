//! Removes a layer that nobody wants from the middle or the end of a chain, in no more room than one batch takes.
//!
//! Invariant: a block leaves a layer only once the stored list says that the layer before has it. Suppose that layer 4 has
//! block 1, and layer 5 has blocks 1 and 2. Block 2 had not changed between their instants, so it is appended to layer 4. One
//! store of the list then makes layer 4 longer, which hides both of layer 5's blocks from every instant, and they are punched.
//! A crash at any moment leaves a chain that reads the same, and the next merge skips what layer 4 has.
//!
//! A reader may have looked a block's place up just before it was punched. [`History::punch_count`] tells it so.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Instant;

use bytes::Bytes;
use parking_lot::MutexGuard;

use super::History;
use super::appender::{Appender, OldBlocks};
use super::chain::Chain;
use super::giving_way::GIVE_WAY_TIMEOUT;
use super::layer::{Layer, Saved, sum_of};
use crate::error::VolumeError;
use crate::image::Image;
use crate::storage::{block_on, is_media_error, is_out_of_space, read_each_block};
use crate::units::{BLOCK_BYTES, in_memory};

/// A batch has this many segments, which by default is 16 MiB. Each costs up to three syncs.
const BATCH_SEGMENTS: u32 = 16;

/// How far the merges of one chain have got. Any thread may take their next step.
#[derive(Debug, Default)]
pub(super) struct Merging {
    current: Option<Merge>,
    /// The layers whose merge has failed since the last upkeep. The others go on without them.
    postponed: Vec<u32>,
    /// Since when each layer has had a block that is needed, and cannot be read.
    unreadable_since: BTreeMap<u32, Instant>,
}

#[derive(Debug)]
struct Merge {
    target: Appender,
    source: Arc<Layer>,
    /// The target durably hides this many of the source's entries.
    done: u32,
    /// Whether the later entries that it hid from the start have been punched too.
    has_punched_ahead: bool,
}

impl Merge {
    /// Returns the place of the source in `chain`, unless either layer has been given up.
    fn place_in(&self, chain: &Chain) -> Option<usize> {
        let index = chain.position(self.source.serial)?;
        let before = &chain.links[index.checked_sub(1)?].layer;
        Arc::ptr_eq(before, &self.target.layer).then_some(index)
    }
}

impl Merging {
    /// Forgets how far the merge has got, because another is about to write to its layers.
    pub(super) fn interrupt(&mut self) {
        self.current = None;
    }

    /// Lets go of the layers that have left `chain`, so that their space is freed.
    pub(super) fn follow(&mut self, chain: &Chain) {
        self.current.take_if(|it| it.place_in(chain).is_none());
    }
}

impl History {
    /// Returns a number that rises before any block is punched out of a layer. A read of a layer that fails shows damage only
    /// if this is the same as before the layers' lengths were looked up.
    pub(super) fn punch_count(&self) -> u64 {
        self.punches.load(SeqCst)
    }

    fn has_unwanted(&self) -> bool {
        let links = self.shown.lock().links.clone();
        !links.iter().all(|it| self.is_wanted(it))
    }

    /// Merges every layer that nobody wants into the one before it. Writes go on between its steps. After a failure the
    /// layer only takes space, until the next call. It blocks.
    pub(crate) fn merge_unwanted(&self, image: &Image) {
        if self.has_unwanted() {
            let mut merging = self.merging.lock();
            merging.postponed.clear();
            while self.take_step(image, &mut merging) {
                MutexGuard::bump(&mut merging);
            }
        }
    }

    /// Takes one step of that, and returns whether there was any. It blocks.
    pub(super) fn merge_some(&self, image: &Image) -> bool {
        self.has_unwanted()
            && (self.merging.try_lock_for(GIVE_WAY_TIMEOUT))
                .is_some_and(|mut it| self.take_step(image, &mut it) || !self.has_unwanted())
    }

    fn take_step(&self, image: &Image, merging: &mut Merging) -> bool {
        loop {
            let next = self.change(image, |chain| {
                let count = chain.links.len();
                self.prune(chain);
                merging.follow(chain);
                (merging.unreadable_since).retain(|serial, _| chain.position(*serial).is_some());
                let index = (1..chain.links.len()).find(|it| {
                    let link = &chain.links[*it];
                    !self.is_wanted(link) && !merging.postponed.contains(&link.layer.serial)
                });
                // The stored list may still call the earlier layer open.
                chain.is_stored &= index.is_none() || merging.current.is_some();
                chain.store_if_changed()?;
                let pair =
                    index.map(|it| [it - 1, it].map(|it| Arc::clone(&chain.links[it].layer)));
                Ok((pair, chain.links.len() < count))
            });
            let [target, source] = match next {
                Ok((Some(pair), _)) => pair,
                Ok((None, has_dropped)) => return has_dropped,
                Err(error) => {
                    tracing::debug!(%error, "cannot free the layers that nobody wants");
                    return false;
                }
            };
            let serial = merging
                .current
                .as_ref()
                .map_or(&source, |it| &it.source)
                .serial;
            let merged = (merging.current.take())
                .map_or_else(|| self.begin_merge(image, target, source), Ok)
                .and_then(|it| self.merge_batch(image, it, &mut merging.unreadable_since));
            match merged {
                Ok(rest) => {
                    merging.current = rest;
                    return true;
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot merge a layer that is no longer needed");
                    merging.postponed.push(serial);
                }
            }
        }
    }

    fn begin_merge(
        &self,
        image: &Image,
        target: Arc<Layer>,
        source: Arc<Layer>,
    ) -> io::Result<Merge> {
        let merge = Merge {
            target: Appender::resume(target)?,
            source,
            done: 0,
            has_punched_ahead: false,
        };
        self.change(image, |chain| match merge.place_in(chain) {
            Some(_) => self.reserve.spend(0, || merge.target.erase_rest()),
            None => Ok(()),
        })?;
        Ok(merge)
    }

    /// Moves one batch, and returns the merge unless that has ended.
    fn merge_batch(
        &self,
        image: &Image,
        mut merge: Merge,
        unreadable_since: &mut BTreeMap<u32, Instant>,
    ) -> io::Result<Option<Merge>> {
        let (source, slots) = (Arc::clone(&merge.source), merge.source.slots);
        let batch_bytes = u64::from(BATCH_SEGMENTS) * source.segment_bytes();
        let is_short = self.is_short_of(batch_bytes)?;
        if is_short && !merge.has_punched_ahead {
            return self.punch_ahead(image, merge);
        }
        let (step, steps) = match is_short {
            true => (
                u32::try_from(self.short_step_bytes() / BLOCK_BYTES).unwrap_or(1),
                1,
            ),
            false => (slots, BATCH_SEGMENTS),
        };
        let (mut chain, mut end) = (self.chain.lock(), merge.done);
        for _ in 0..steps {
            MutexGuard::bump(&mut chain);
            self.make_ready(&mut chain, image)?;
            if merge.place_in(&chain).is_none() {
                return Ok(None);
            }
            let from = end;
            end = (source.length()).min((from + step).min(from - from % slots + slots));
            let old = self.read_lacking(&merge, from..end, unreadable_since)?;
            // What a batch takes of the reserve comes back as soon as the source is punched.
            let reserve = Some(&*self.reserve).filter(|it| !it.is_half_spent());
            if reserve.is_none() && !old.0.is_empty() && self.is_full_for(old.space_bytes())? {
                return Err(io::ErrorKind::StorageFull.into());
            }
            match merge.target.append_with(old, reserve) {
                Err(error) if is_out_of_space(&error) => {
                    // The space that it has taken would otherwise stay in use.
                    Appender::resume(Arc::clone(&merge.target.layer))?.erase_rest()?;
                    return Err(error);
                }
                appended => appended?,
            }
            if end == source.length() {
                break;
            }
        }
        let index = merge.place_in(&chain).expect("the lock has been held");
        merge.target.sync()?;
        merge.target.end_batch();
        let begun = std::mem::replace(&mut merge.done, end);
        let rest = if end == source.length() {
            chain.drop_merged(index, merge.target);
            None
        } else {
            let length = merge.target.layer.length();
            merge.target.publish();
            chain.is_stored &= merge.target.layer.length() == length;
            Some(merge)
        };
        self.show(&chain);
        let stored = chain.store_if_changed();
        self.show(&chain);
        stored?;
        if rest.is_some() {
            self.punch(&source, begun..end, |_| true)?;
        }
        drop((chain, source));
        self.reserve.refill().ok();
        Ok(rest)
    }

    /// Punches all the blocks that the target has hidden from the start. They are what a deletion frees, and need no copying.
    fn punch_ahead(&self, image: &Image, mut merge: Merge) -> io::Result<Option<Merge>> {
        let (saved, source) = (&merge.target.saved, &merge.source);
        let is_hidden = |block| block >= saved.whole_disk().end || saved.contains(block);
        for step in source.steps(merge.done..source.length()) {
            let mut chain = self.chain.lock();
            self.make_ready(&mut chain, image)?;
            if merge.place_in(&chain).is_none() {
                return Ok(None);
            }
            self.punch(source, step, is_hidden)?;
            MutexGuard::unlock_fair(chain);
        }
        self.reserve.refill().ok();
        merge.has_punched_ahead = true;
        Ok(Some(merge))
    }

    /// Frees the data of those of the entries `numbers` whose block `is_hidden`.
    fn punch(
        &self,
        layer: &Layer,
        numbers: Range<u32>,
        is_hidden: impl Fn(u64) -> bool,
    ) -> io::Result<()> {
        // A late reader must find that a punched block fails its checksum.
        let hole_sum = sum_of(&vec![0; in_memory(BLOCK_BYTES)]);
        let mut holes = Vec::<Range<u64>>::new();
        for (entry, number) in layer.entries(numbers.clone())?.into_iter().zip(numbers) {
            let at = layer.place_of(number);
            match (entry.saved, holes.last_mut().filter(|it| it.end == at)) {
                (Saved::Data { block, sum }, _) if sum == hole_sum || !is_hidden(block) => {}
                (_, Some(hole)) => hole.end += BLOCK_BYTES,
                (Saved::Data { .. }, None) => holes.push(at..at + BLOCK_BYTES),
                (Saved::Zeroes(_), None) => {}
            }
        }
        self.punches.fetch_add(1, SeqCst);
        for hole in holes {
            // On XFS a punch needs a few free blocks itself.
            self.reserve.spend(0, || layer.file.punch(hole.clone()))?;
        }
        layer.note_punched()
    }

    /// Reads those of the source's entries `numbers` that the target lacks. They must lie in one segment.
    fn read_lacking(
        &self,
        Merge { target, source, .. }: &Merge,
        numbers: Range<u32>,
        unreadable_since: &mut BTreeMap<u32, Instant>,
    ) -> io::Result<OldBlocks> {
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
                        old.0.push((Saved::Zeroes(lacking), Bytes::new()))
                    }
                    (Some(_), saved) => old.0.push((saved, Bytes::new())),
                }
                rest.start = present.map_or(rest.end, |it| it.end);
            }
            places.resize(old.0.len(), source.place_of(number));
        }
        // A damaged block keeps the checksum that it fails.
        let reads = (old.0.iter_mut().zip(places)).filter_map(|((saved, data), at)| match saved {
            Saved::Data { sum, .. } => Some((data, at, *sum)),
            Saved::Zeroes(_) => None,
        });
        let reads = reads.map(async |(data, at, sum)| {
            (
                data,
                at,
                sum,
                source.submit_read(at..at + BLOCK_BYTES).await,
            )
        });
        for (data, at, sum, read) in block_on(futures_util::future::join_all(reads)) {
            *data = match read {
                Err(error) if is_media_error(&error) => {
                    let since =
                        (unreadable_since.entry(source.serial)).or_insert_with(Instant::now);
                    self.read_again(source, at, sum, *since)?
                }
                read => read?.freeze(),
            };
        }
        Ok(old)
    }

    /// Reads a block whose read has failed. Once that has lasted `since` long enough, a block that fails `sum` takes its place.
    fn read_again(
        &self,
        layer: &Layer,
        offset: u64,
        sum: u32,
        since: Instant,
    ) -> io::Result<Bytes> {
        let mut data = vec![0; in_memory(BLOCK_BYTES)];
        if !read_each_block(&layer.file, &mut data, offset)?.is_empty() {
            if since.elapsed() < self.directory.limits().unreadable_time {
                return Err(VolumeError::UnreadableForNow { offset }.into());
            }
            tracing::error!(
                offset,
                "a snapshot has lost a block that its drive cannot read"
            );
            data[0] = u8::from(sum_of(&data) == sum);
        }
        Ok(data.into())
    }
}
