//! Chooses the next blocks to copy from a peer's backlog, and reads them from the image.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::TryStreamExt;
use futures_util::stream::FuturesOrdered;
use parking_lot::{Mutex, MutexGuard};
use tidewater_ownership::CopyId;
use tokio::sync::Notify;

use super::backlog::Backlog;
use super::cut::CutInbox;
use crate::drive_queue::CopyQueue;
use crate::history::FrozenView;
use crate::image::Image;
use crate::storage::{Access, unblock};
use crate::units::{BLOCK_BYTES, BlockRange, ByteRange, block_count, pieces};
use crate::write_op::WriteOp;

/// The most runs in one copy batch, so that scattered blocks do not make it slow to read. The value
/// is a judgement, and was not measured.
const RUNS_MAX: usize = 128;
/// A slow drive reads one run at a time, and a peer gives up a stream that is silent for a minute.
const SLOW_RUNS_MAX: usize = 4;
/// A dirty run this long may be part of a trim, which is far quicker to skip than to read. The
/// value is a judgement, and was not measured.
const TRIM_BLOCKS_MIN: u64 = 16;
/// A stream's planning round takes less than this, unless it waits for the drive.
const LOCK_TIMEOUT: Duration = Duration::from_millis(1);

/// One peer's [`Backlog`], together with the image that its blocks are read from.
///
/// At most one stream serves the peer. It locks the backlog and calls
/// [`PeerTracker::take_copy_batch`], reads that batch without the lock through
/// [`PeerTracker::read`], and then calls [`Backlog::close_copy_batch`].
#[derive(Debug)]
pub struct PeerTracker {
    /// This is also in the backlog, whose lock may be held during I/O.
    peer: CopyId,
    image: Arc<Image>,
    backlog: Mutex<Backlog>,
    /// This too is shared with the backlog.
    pub(super) cut_inbox: CutInbox,
    /// The last extent of data that the first pass found. It only saves searching for it again.
    extent: Mutex<BlockRange>,
    /// What [`PeerTracker::map`] last returned.
    last_map: Mutex<Vec<u8>>,
    changed: Notify,
}

/// Blocks that have been taken from a backlog, and must be read with [`PeerTracker::read`].
#[derive(Debug, Default)]
pub struct CopyBatch {
    holes: Vec<BlockRange>,
    data: Vec<BlockRange>,
    /// Present if the blocks are to be sent as they were at an earlier instant.
    frozen_view: Option<Arc<FrozenView>>,
    /// How much data the first pass has skipped, to leave it for a later pass.
    pub deferred_bytes: u64,
    /// Whether the peer may have these blocks already, so that hashes should be sent instead.
    pub compare: bool,
}

/// What a pass does with the run that it has come to.
enum Next {
    Data(BlockRange),
    /// The run was a hole when it was looked at. [`PeerTracker::read`] checks that again.
    Hole(BlockRange),
    /// The guest would soon write the run again, so it has been left for a later pass.
    Deferred(BlockRange),
}

impl CopyBatch {
    /// Returns those of the batch's runs that were holes.
    pub fn holes(&self) -> &[BlockRange] {
        &self.holes
    }

    /// Returns all the blocks that the batch's frame will carry, as data or as holes.
    pub fn runs(&self) -> impl Iterator<Item = BlockRange> {
        self.holes.iter().chain(&self.data).copied()
    }

    /// Returns in how many pieces the batch's data lies.
    pub fn piece_count(&self) -> usize {
        self.data.len()
    }

    /// Returns how much must be read from the image for this batch.
    pub fn data_bytes(&self) -> u64 {
        self.data.iter().map(|run| run.len_bytes()).sum()
    }
}

impl PeerTracker {
    pub(crate) fn new(backlog: Backlog, image: &Arc<Image>) -> Arc<Self> {
        Arc::new(Self {
            peer: backlog.resume_state().peer,
            image: Arc::clone(image),
            cut_inbox: backlog.cut_inbox(),
            backlog: backlog.into(),
            extent: Mutex::default(),
            last_map: Mutex::default(),
            changed: Notify::new(),
        })
    }

    /// Returns the copy whose backlog this is.
    pub fn peer(&self) -> CopyId {
        self.peer
    }

    /// Locks the backlog. A stream holds this lock while it looks for holes in the image, so taking
    /// it may wait for I/O.
    pub fn backlog(&self) -> MutexGuard<'_, Backlog> {
        self.backlog.lock()
    }

    /// Returns [`Backlog::dirty_bytes`], unless that would mean to wait.
    pub fn try_dirty_bytes(&self) -> Option<u64> {
        Some(self.backlog.try_lock()?.dirty_bytes())
    }

    /// Changes the backlog. If a stream keeps the lock for long, another thread waits for it, so that
    /// this one can go on with its other disks.
    pub(crate) async fn change_backlog(
        self: &Arc<Self>,
        change: impl FnOnce(&mut Backlog) + Send + 'static,
    ) {
        if let Some(mut backlog) = self.backlog.try_lock_for(LOCK_TIMEOUT) {
            return change(&mut backlog);
        }
        let this = Arc::clone(self);
        unblock(move || change(&mut this.backlog())).await;
    }

    /// How much of each of `slices` equal parts of the disk is left to send, from 0 to 255.
    /// This never waits for the backlog's lock. While that is held, it repeats its last answer.
    pub fn map(&self, slices: u64) -> Vec<u8> {
        let mut last_map = self.last_map.lock();
        if let Some(backlog) = self.backlog.try_lock() {
            *last_map = backlog.map(slices);
        }
        last_map.clone()
    }

    /// Waits until a batch of writes has been applied. Only the stream that serves the peer may
    /// wait.
    pub async fn changed(&self) {
        self.changed.notified().await;
    }

    pub(crate) fn notify(&self) {
        self.changed.notify_one();
    }

    /// Estimates how much data, not counting holes, the first pass has yet to reach.
    pub fn unscanned_data_bytes(&self) -> io::Result<u64> {
        let unscanned = self.backlog().unscanned();
        match unscanned.start == 0 && !self.image.is_thick() {
            true => Ok(self.image.allocated_bytes()),
            false => Ok(self
                .image
                .estimate_density(self.bytes(unscanned))?
                .data_bytes),
        }
    }

    /// Takes about `bytes_max` of data from `backlog`, which must be this peer's. The caller must
    /// have emptied the mirror queue without releasing the lock since.
    pub fn take_copy_batch(&self, backlog: &mut Backlog, bytes_max: u64) -> io::Result<CopyBatch> {
        let first_pass = !backlog.unscanned().is_empty();
        let mut copy_batch = CopyBatch {
            compare: backlog.is_comparing(),
            frozen_view: backlog.frozen_view().cloned(),
            ..CopyBatch::default()
        };
        let mut blocks_left = block_count(bytes_max);
        backlog.open_copy_batch();
        for _ in 0..RUNS_MAX {
            let has_enough = self.image.is_drive_slow() && copy_batch.data.len() >= SLOW_RUNS_MAX;
            if blocks_left == 0 || has_enough {
                break;
            }
            let next = if let Some(frozen_view) = &copy_batch.frozen_view {
                self.take_owed(backlog, frozen_view, blocks_left)?
            } else if first_pass {
                self.take_unscanned(backlog, blocks_left)?
            } else {
                self.take_dirty(backlog, blocks_left)?
            };
            match next {
                None => break,
                Some(Next::Deferred(run)) => copy_batch.deferred_bytes += run.len_bytes(),
                Some(Next::Hole(run)) => copy_batch.holes.push(run),
                Some(Next::Data(run)) => {
                    blocks_left -= run.len();
                    copy_batch.data.push(run);
                }
            }
        }
        Ok(copy_batch)
    }

    fn take_unscanned(&self, backlog: &mut Backlog, blocks_max: u64) -> io::Result<Option<Next>> {
        let BlockRange { start, end } = backlog.unscanned();
        if start == end {
            return Ok(None);
        }
        let mut extent = self.extent.lock();
        if !extent.contains(start) {
            let data = self
                .image
                .unchecked_data_in(self.bytes(BlockRange::new(start, end)))
                .next()
                .transpose()?;
            *extent = data.map_or(BlockRange::new(end, end), BlockRange::covering);
        }
        if start < extent.start {
            backlog.take(BlockRange::new(start, extent.start));
            return Ok(Some(Next::Hole(BlockRange::new(start, extent.start))));
        }
        // Blocks that are compared by hash may need no sending at all, so they are never deferred.
        if let Some(end) = self
            .image
            .hot_until(start)
            .filter(|_| backlog.is_deferring && !backlog.resume_state().compare)
        {
            let run = BlockRange::new(start, end.min(extent.end));
            backlog.take(run);
            backlog.mark(run);
            return Ok(Some(Next::Deferred(run)));
        }
        let run = BlockRange::new(start, extent.end.min(start + blocks_max));
        backlog.take(run);
        Ok(Some(Next::Data(run)))
    }

    fn take_dirty(&self, backlog: &mut Backlog, blocks_max: u64) -> io::Result<Option<Next>> {
        let Some(run) = backlog.take_dirty(blocks_max) else {
            return Ok(None);
        };
        if run.len() >= TRIM_BLOCKS_MIN.min(blocks_max) {
            let data = self.image.seek_data(run.start * BLOCK_BYTES)?;
            let hole_end = data.map_or(backlog.unscanned().end, |offset| offset / BLOCK_BYTES);
            if hole_end >= run.end {
                let hole_end = if backlog.widens_holes {
                    hole_end
                } else {
                    run.end
                };
                let hole = BlockRange::new(run.start, hole_end.min(backlog.unscanned().end));
                backlog.take(hole);
                return Ok(Some(Next::Hole(hole)));
            }
        }
        Ok(Some(Next::Data(run)))
    }

    fn take_owed(
        &self,
        backlog: &mut Backlog,
        frozen_view: &FrozenView,
        blocks_max: u64,
    ) -> io::Result<Option<Next>> {
        let Some(run) = backlog.next_owed() else {
            return Ok(None);
        };
        if run.len() >= TRIM_BLOCKS_MIN {
            // The image comes first, because a block is saved before it changes.
            let data = self.image.seek_data(run.start * BLOCK_BYTES)?;
            let end = data.map_or(run.end, |offset| run.end.min(offset / BLOCK_BYTES));
            let saved =
                frozen_view.first_old_data_in(&self.bytes(BlockRange::new(run.start, end)))?;
            let end = saved.map_or(end, |saved| saved.start / BLOCK_BYTES);
            if let Some(hole) = run.before(end) {
                backlog.take_owed(hole);
                return Ok(Some(Next::Hole(hole)));
            }
        }
        let run = BlockRange::new(run.start, run.end.min(run.start + blocks_max));
        backlog.take_owed(run);
        Ok(Some(Next::Data(run)))
    }

    /// Reads a copy batch, on a thread that may block. The caller then closes it with
    /// [`Backlog::close_copy_batch`].
    pub async fn read(
        &self,
        copy_batch: &CopyBatch,
        turns: &CopyQueue,
    ) -> io::Result<Vec<WriteOp>> {
        if let Some(frozen_view) = &copy_batch.frozen_view {
            return self.read_instant(copy_batch, frozen_view, turns).await;
        }
        // The data comes first. Its reads load their pages of checksums all at once, and the holes need the same ones.
        let data = self.read_data(copy_batch, turns).await?;
        let mut writes = Vec::with_capacity(copy_batch.holes.len() + data.len());
        for &hole in &copy_batch.holes {
            // A write that landed here just before the batch was taken left no mark, so look again.
            for data in self.image.unchecked_data_in(self.bytes(hole)) {
                self.backlog().mark(BlockRange::covering(data?));
            }
            self.image.check_hole(hole).await?;
            writes.push(WriteOp::zero(self.bytes(hole)));
        }
        writes.extend(data);
        // After a failed sync, what was read may be older than what was written.
        self.image.check().map(|()| writes)
    }

    async fn read_instant(
        &self,
        copy_batch: &CopyBatch,
        frozen_view: &Arc<FrozenView>,
        turns: &CopyQueue,
    ) -> io::Result<Vec<WriteOp>> {
        for hole in &copy_batch.holes {
            self.image.check_hole(*hole).await?;
        }
        let holes = copy_batch.holes.iter();
        let mut writes = Vec::from_iter(holes.map(|hole| WriteOp::zero(self.bytes(*hole))));
        for mut write in self.read_data(copy_batch, turns).await? {
            let bytes = write.bytes();
            if let WriteOp::Data { data, .. } = &mut write
                && frozen_view.first_old_data_in(&bytes)?.is_some()
            {
                let frozen_view = Arc::clone(frozen_view);
                let saved = unblock(move || frozen_view.read_with_marks(bytes)).await;
                *data = saved.map_err(io::Error::other)?.into();
            }
            writes.push(write);
        }
        frozen_view.check().map_err(io::Error::other)?;
        copy_batch.runs().for_each(|run| frozen_view.release(run));
        self.image.check().map(|()| writes)
    }

    async fn read_data(
        &self,
        copy_batch: &CopyBatch,
        turns: &CopyQueue,
    ) -> io::Result<Vec<WriteOp>> {
        let request_bytes = turns.request_bytes(Access::Read);
        let read = async |bytes: ByteRange| {
            let _turn = turns.turn(Access::Read, bytes.end - bytes.start).await;
            io::Result::Ok((self.image.submit_read(bytes.clone()).await, bytes))
        };
        let runs = copy_batch.data.iter().map(|run| self.bytes(*run));
        let reads = runs.flat_map(|run| pieces(run, request_bytes)).map(read);
        let reads: Vec<_> = reads.collect::<FuturesOrdered<_>>().try_collect().await?;
        let mut writes = Vec::with_capacity(reads.len());
        for (read, bytes) in reads {
            let offset = bytes.start;
            let data = match read {
                Ok(data) => data.freeze(),
                Err(error) => {
                    let image = Arc::clone(&self.image);
                    let salvaged = unblock(move || image.salvage(bytes, error)).await?;
                    salvaged.ok_or(rustix::io::Errno::IO)?
                }
            };
            writes.push(WriteOp::Data { offset, data });
        }
        Ok(writes)
    }

    fn bytes(&self, blocks: BlockRange) -> ByteRange {
        blocks.to_bytes(self.image.size_bytes())
    }
}
