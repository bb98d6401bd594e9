//! The one path by which an image's contents change.
//!
//! Invariant: before a block changes, its old contents have been preserved, and the log of checksums calls it open.
//! Suppose that an owner applies a batch with a write to block 7 and a trim of block 9. [`Image::write`] takes these steps:
//!
//! 1. It shows both to the [`History`](crate::history::History), which saves the two blocks if any earlier instant needs them.
//! 2. It secures the [`Room`] that the caller has asked for.
//! 3. It opens both blocks in the checksums. That takes a sync, unless a log's record lists them.
//! 4. It makes the trim, and then gives the drive the data, many requests at once.
//!
//! The first three steps may block, and so run through [`unblock`] while the batch has no request on the drive.
//! [`Image::try_write`] is the last step alone, and refuses a write for which any other has work to do.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;

use super::known_sums::KnownSums;
use super::{Image, WriteDepth};
use crate::checksums::{Intent, Listing};
use crate::drive_queue::CopyQueue;
use crate::log::DataSum;
use crate::storage::{Access, Operation, Word, file_clock, is_out_of_space, unblock};
use crate::units::{BlockRange, ByteRange};
use crate::write_op::{WriteOp, net_effect_with_sources};

/// The most data that is in flight for one batch that takes no turns, which is what a read may queue behind.
const WRITE_DEPTH_BYTES: u64 = 4 << 20;
/// Adjacent writes are joined until they have this much data, or [`JOINED_PARTS_MAX`] parts.
const JOINED_BYTES_MAX: u64 = 1 << 20;
/// A quarter of what the kernel takes in one call.
const JOINED_PARTS_MAX: usize = 256;

/// The space that a batch may take on its file system.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Room {
    /// Whatever is free. The caller has seen to the host's headroom, also for the old blocks.
    Free,
    /// What the host's reserve does not need, as for a guest's write that has not been acknowledged. A trim may still
    /// use the reserve, because on XFS it needs a few free blocks itself.
    Spare,
    /// The reserve too, for writes that have been acknowledged.
    Reserve,
}

/// Writes that are to have the effect of being made in order, and how the drive is given them.
pub(crate) struct WriteBatch<'a> {
    writes: &'a [WriteOp],
    /// Whether the checksums open whole regions, so that the next writes there need no sync. A power cut then costs
    /// those regions their checksums.
    opens_regions: bool,
    /// The durable records of a log that have these writes, and can stand for their opening.
    records: Option<Listing>,
    sums: &'a [DataSum],
    turns: Option<&'a CopyQueue>,
    depth: Option<&'a WriteDepth>,
    on_written: Option<&'a mut (dyn FnMut(u64) + Send)>,
}

impl<'a> WriteBatch<'a> {
    /// Returns a batch that is worth a sync of its own, and so opens just its own blocks.
    pub(crate) fn new(writes: &'a [WriteOp]) -> Self {
        Self {
            writes,
            opens_regions: false,
            records: None,
            sums: &[],
            turns: None,
            depth: None,
            on_written: None,
        }
    }

    /// Returns a batch of one write, which others are likely to follow.
    pub(crate) fn single(write: &'a WriteOp) -> Self {
        Self {
            opens_regions: true,
            ..Self::new(std::slice::from_ref(write))
        }
    }

    /// Returns a part of a long copy, whose requests take `turns` with the drive's guests.
    pub(crate) fn of_copy(writes: &'a [WriteOp], turns: &'a CopyQueue) -> Self {
        Self {
            opens_regions: true,
            turns: Some(turns),
            ..Self::new(writes)
        }
    }

    /// Says that the writes are among the durable `records` of a log, so that they need no sync of their own.
    pub(crate) fn listed_in(self, records: Option<Listing>) -> Self {
        Self { records, ..self }
    }

    /// Gives the batch the `sums` that its records have of all its writes, so that those need not be hashed again.
    pub(crate) fn with_sums(self, sums: &'a [DataSum]) -> Self {
        Self { sums, ..self }
    }

    /// Keeps to `depth`, and tells `on_written` the size of each part of the data that has landed.
    pub(crate) fn paced(
        self,
        depth: &'a WriteDepth,
        on_written: &'a mut (dyn FnMut(u64) + Send),
    ) -> Self {
        Self {
            depth: Some(depth),
            on_written: Some(on_written),
            ..self
        }
    }
}

impl Image {
    /// Makes the writes of `batch`. No write is put over a later one, even for a moment. After an error any of
    /// them may have landed, and all have ended.
    pub(crate) async fn write(
        self: &Arc<Self>,
        batch: WriteBatch<'_>,
        room: Room,
    ) -> io::Result<()> {
        let preserves = self.must_preserve(batch.writes);
        if preserves || room == Room::Spare {
            let (image, writes) = (Arc::clone(self), batch.writes.to_vec());
            unblock(move || {
                if preserves {
                    image.preserve(&writes, room)?;
                }
                image.secure(&writes, room)
            })
            .await?;
        }
        let _intent = self
            .open_checksums(
                batch.writes,
                batch.opens_regions,
                batch.turns.is_some(),
                batch.records,
            )
            .await?;

        let turns = batch.turns;
        let request_bytes = turns.map_or(JOINED_BYTES_MAX, |it| it.request_bytes(Access::Write));
        let known = KnownSums::of(batch.writes, batch.sums);
        let (mut data, mut sums, mut trims) = (Vec::new(), Vec::new(), Vec::new());
        for (write, source) in net_effect_with_sources(batch.writes) {
            if write.data().is_none() {
                trims.push(write);
                continue;
            }
            for part in write.split(request_bytes) {
                sums.push(known.of_part(source, part.bytes()));
                data.push(part);
            }
        }
        self.write_in_order(trims, room).await?;
        if data.len() > 1 && self.file.needs_notice() {
            let runs = data.iter().map(WriteOp::bytes).collect();
            let file = Arc::clone(&self.file);
            unblock(move || file.expect_writes(&runs)).await;
        }
        let without_space = self
            .write_at_depth(&data, &sums, request_bytes, batch, room)
            .await?;
        self.write_in_order(without_space, room).await
    }

    /// Queues a guest's `write`, as [`Image::write`] would with [`Room::Spare`]. It has its place in the order of writes
    /// on return. This or its result fails with `WouldBlock` if anything must be prepared, and nothing has changed then.
    pub(crate) fn try_write(
        &self,
        write: &WriteOp,
    ) -> io::Result<impl Future<Output = io::Result<()>>> {
        let is_crowded = self.checksums.as_ref().is_some_and(|it| it.is_crowded());
        let is_ready = self.reserve.is_whole()
            && !self.must_preserve(std::slice::from_ref(write))
            && !is_crowded;
        let data = write.data().filter(|_| is_ready);
        let data = data.ok_or(io::ErrorKind::WouldBlock)?;
        Ok(self.queue_write(write.bytes().start, vec![data.clone()]))
    }

    fn must_preserve(&self, writes: &[WriteOp]) -> bool {
        (self.history.as_ref()).is_some_and(|it| it.is_touched_by(writes))
    }

    pub(super) fn preserve(&self, writes: &[WriteOp], room: Room) -> io::Result<()> {
        (self.history.as_ref()).map_or(Ok(()), |it| it.preserve(self, writes, room))
    }

    /// Has any checksums open the blocks or the regions of `writes`, which must end before the result is dropped.
    async fn open_checksums(
        &self,
        writes: &[WriteOp],
        opens_regions: bool,
        is_copy: bool,
        records: Option<Listing>,
    ) -> io::Result<Option<Intent>> {
        let Some(sums) = self.checksums.as_ref().filter(|it| it.is_started()) else {
            return Ok(None);
        };
        sums.make_room().await?;
        let may_list = self.state.as_ref().is_some_and(|it| it.allows_stamps());
        match records.filter(|_| may_list) {
            Some(records) => sums.intend_listed(writes, records).await.map(Some),
            None if opens_regions => sums.open_regions(writes, is_copy).await.map(|()| None),
            None => sums.intend(writes).await.map(Some),
        }
    }

    /// Makes `writes` one after the other, on a thread that may block.
    async fn write_in_order(self: &Arc<Self>, writes: Vec<WriteOp>, room: Room) -> io::Result<()> {
        if writes.is_empty() {
            return Ok(());
        }
        let image = Arc::clone(self);
        let make = move || match image.changes_nothing(&writes)? {
            true => Ok(()),
            false => (writes.iter()).try_for_each(|write| image.write_one(write, room)),
        };
        unblock(make).await
    }

    /// Writes `data`, many writes at once, each of which may have its `sums`. Returns those that must be made again from the reserve.
    async fn write_at_depth(
        &self,
        data: &[WriteOp],
        mut sums: &[Option<&[DataSum]>],
        request_bytes: u64,
        mut batch: WriteBatch<'_>,
        room: Room,
    ) -> io::Result<Vec<WriteOp>> {
        assert!(
            data.is_sorted_by(|write, next| write.bytes().end <= next.bytes().start),
            "overlapping writes are never in flight together"
        );
        let (turns, full_depth) = (batch.turns, WriteDepth::default());
        let depth = batch.depth.unwrap_or(&full_depth);
        let mut runs = adjacent_runs(data, request_bytes).peekable();
        let mut without_space = Vec::new();
        let mut result = Ok(());
        let mut in_flight = FuturesUnordered::new();
        let mut bytes_in_flight = 0;
        loop {
            while let Some((run, bytes)) = runs.next_if(|_| {
                result.is_ok()
                    && in_flight.len() < depth.get()
                    && (turns.is_some() || bytes_in_flight < WRITE_DEPTH_BYTES)
            }) {
                let (queued, began) = (in_flight.len() + 1, Instant::now());
                let known;
                (known, sums) = sums.split_at(run.len());
                in_flight.push(async move {
                    let _turn = match turns {
                        Some(turns) => Some(turns.turn(Access::Write, bytes).await),
                        None => None,
                    };
                    let parts = run.iter().filter_map(WriteOp::data).cloned().collect();
                    let hashes = KnownSums::for_table(known);
                    let written = self.queue_hashed(run[0].bytes().start, parts, hashes).await;
                    depth.note_written(queued, began.elapsed(), self.is_drive_slow());
                    (run, bytes, written)
                });
                bytes_in_flight += bytes;
            }
            let Some((run, bytes, written)) = in_flight.next().await else {
                break;
            };
            bytes_in_flight -= bytes;
            match written {
                Ok(()) => batch.on_written.iter_mut().for_each(|tell| tell(bytes)),
                Err(error) if is_out_of_space(&error) && room == Room::Reserve => {
                    without_space.extend_from_slice(run);
                }
                Err(error) => result = result.and(Err(error)),
            }
        }
        result.map(|()| without_space)
    }

    /// Queues a write of consecutive `parts`. It has its place in the order of writes on return.
    pub(super) fn queue_write(
        &self,
        offset: u64,
        parts: Vec<Bytes>,
    ) -> impl Future<Output = io::Result<()>> {
        self.queue_hashed(offset, parts, None)
    }

    /// Like [`Image::queue_write`]. The parts are whole blocks if they come with their `hashes`.
    fn queue_hashed(
        &self,
        offset: u64,
        parts: Vec<Bytes>,
        hashes: Option<Vec<u32>>,
    ) -> impl Future<Output = io::Result<()>> {
        let length: u64 = parts.iter().map(|part| part.len() as u64).sum();
        assert!(
            offset + length <= self.size_bytes(),
            "a write lies within the disk"
        );
        let began = file_clock();
        let queued = self.check().map(|()| match &self.checksums {
            Some(sums) => Arc::clone(sums).queue_write(offset, parts, hashes, false),
            None => Arc::clone(&self.file).submit(Operation::Write {
                offset,
                parts,
                durably: false,
            }),
        });
        self.note_change(offset..offset + length);
        async move {
            let result = queued?.await;
            self.write_count.fetch_add(1, Ordering::Release);
            result.map(|_| self.tell_witness(began))
        }
    }

    /// Call once a change of `bytes` has been queued or made. A mark that came sooner could be taken, and the
    /// old blocks be copied, before the change.
    pub(super) fn note_change(&self, bytes: ByteRange) {
        self.failed_reads.note_write(&bytes);
        if self.is_migrating.load(Ordering::SeqCst)
            && let Some(changes) = &*self.changes.lock()
            && let Some(blocks) = BlockRange::covering(bytes).overlap(changes.whole_disk())
        {
            changes.set(blocks);
        }
    }

    /// Notes that a change which `began` at this time has been made.
    pub(super) fn tell_witness(&self, began: u64) {
        if let Some(state) = &self.state {
            state.witness().set(Word::ImageWritten, began);
        }
    }

    /// Waits until every write that was queued has ended, so that the next sync covers it.
    pub(crate) async fn drained(&self) -> io::Result<()> {
        Arc::clone(&self.file).submit(Operation::Drain).await?;
        self.write_count.fetch_add(1, Ordering::Release);
        Ok(())
    }
}

/// Groups `writes`, which are sorted data, into runs that can each be one write. Each comes with its
/// size.
fn adjacent_runs(
    mut writes: &[WriteOp],
    bytes_max: u64,
) -> impl Iterator<Item = (&[WriteOp], u64)> {
    std::iter::from_fn(move || {
        let mut bytes = writes.first()?.bytes();
        let mut count = 1;
        while let Some(next) = writes.get(count).map(WriteOp::bytes)
            && next.start == bytes.end
            && next.end - bytes.start <= bytes_max
            && count < JOINED_PARTS_MAX
        {
            bytes.end = next.end;
            count += 1;
        }
        let run;
        (run, writes) = writes.split_at(count);
        Some((run, bytes.end - bytes.start))
    })
}
