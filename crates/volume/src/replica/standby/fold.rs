//! Folds the log's durable recovery points into a standby's image, while its stream goes on.

use std::io;
use std::sync::Arc;

use parking_lot::MutexGuard;

use super::{Folder, Inner, Replica, StagingArea};
use crate::crash;
use crate::history::{FrozenView, Opener, Terms};
use crate::replica::log::{Segment, StandbyLog, Summed};
use crate::state::RecoveryPoint;
use crate::units::{BlockRange, ByteRange, overlap};

impl Replica {
    /// Whether [`Replica::fold_some`] has work to do.
    pub fn needs_folding(&self) -> bool {
        matches!(&self.inner.lock().area, StagingArea::Log(log) if log.needs_folding())
    }

    /// Whether that work should not wait for more.
    pub fn has_much_to_fold(&self) -> bool {
        self.inner.try_lock().is_none_or(
            |inner| matches!(&inner.area, StagingArea::Log(log) if log.has_much_to_fold()),
        )
    }

    /// Folds a bounded part of the log into the image, or retires a segment that has been
    /// folded. Returns false if there was nothing to do. The stream can go on meanwhile.
    pub fn fold_some(&self) -> io::Result<bool> {
        let mut folder = self.folder.lock();
        let result = self.fold_or_retire(&mut folder);
        if result.is_err() {
            folder.segment = None;
            self.distrust_staging(&mut self.inner.lock());
        }
        MutexGuard::unlock_fair(folder);
        result
    }

    /// Brings the image up to the newest durable recovery point and syncs it, so that little is
    /// left to do at a cutover. A copy with no recovery point does nothing.
    pub fn fold_all(&self) -> io::Result<()> {
        self.folder.lock().expects_cutover = true;
        while self.fold_some()? {}
        self.point().map_or(Ok(()), |_| self.image.sync())
    }

    /// Returns the first part of `bytes` that an unfinished catch-up has staged. Every recovery
    /// point is folded first, so before that part [`Replica::read`] sees what the image holds,
    /// including its holes.
    pub fn first_staged_in(&self, bytes: ByteRange) -> io::Result<Option<ByteRange>> {
        if self.point().is_none() {
            return Ok(None);
        }
        self.run_image_step(|folder, inner| {
            self.fold_to_newest(folder, inner)?;
            let blocks = BlockRange::covering(bytes.clone());
            let staged = match &inner.area {
                // The log's runs include trims of holes, which may be terabytes. Reading one block moves
                // the catch-up to the spill, which leaves those out.
                StagingArea::Log(log) => {
                    (log.first_of_catch_up_in(blocks)).map(|run| BlockRange::single(run.start))
                }
                StagingArea::Spill(spill) => spill.first_present_in(blocks),
                StagingArea::Empty | StagingArea::Unknown => None,
            };
            Ok(staged.and_then(|run| overlap(&run.to_bytes(self.image.size_bytes()), &bytes)))
        })
    }

    /// Opens a reader of the newest recovery point, if there is one. The reader is disconnected
    /// once more old data would have to be kept for it than its `terms` allow.
    pub fn open_frozen_view(&self, terms: impl Into<Terms>) -> io::Result<Option<Arc<FrozenView>>> {
        let folder = &mut *self.folder.lock();
        let point = self.fold_beside_stream(folder)?;
        let Some(point) = point.filter(|_| !folder.is_given_up) else {
            return Ok(None);
        };
        FrozenView::open(&self.image, Opener::Replica, point, terms.into()).map(Some)
    }

    /// Makes the image equal to the newest recovery point, which shows that the log can be read and has found room. Any
    /// stream can go on meanwhile. It blocks.
    pub fn apply_log(&self) -> io::Result<()> {
        let folder = &mut *self.folder.lock();
        match folder.is_given_up {
            true => Ok(()),
            false => self.fold_beside_stream(folder).map(drop),
        }
    }

    /// Returns the point that the image then equals.
    fn fold_beside_stream(&self, folder: &mut Folder) -> io::Result<Option<RecoveryPoint>> {
        let mut inner = self.inner.lock();
        self.prepare_for_reader(folder, &mut inner)?;
        let unfolded = self
            .sync_points(&mut inner)
            .inspect_err(|_| self.distrust_staging(&mut inner))?;
        let point = self.point();
        // The stream goes on while the image is brought to exactly that point.
        drop(inner);
        self.fold_up_to(folder, unfolded)
            .inspect_err(|_| self.distrust_staging(&mut self.inner.lock()))?;
        Ok(point)
    }

    /// Reads the files again if an error has left them unknown, on behalf of anyone but the stream.
    pub(super) fn prepare_for_reader(
        &self,
        folder: &mut Folder,
        inner: &mut Inner,
    ) -> io::Result<()> {
        self.image.check()?;
        if matches!(inner.area, StagingArea::Unknown) {
            self.reload(folder, inner)?;
            // A stream that was under way has lost its place.
            inner.area = StagingArea::Unknown;
        }
        Ok(())
    }

    /// Folds for as long as the stream is too far ahead of the image. No lock may be held.
    pub(super) fn wait_for_folding(&self) -> io::Result<()> {
        let is_overdue = || match &mut self.inner.lock().area {
            StagingArea::Log(log) => log.is_fold_overdue(),
            _ => false,
        };
        while is_overdue() && self.fold_some()? {}
        Ok(())
    }

    /// Makes the image equal to the newest recovery point.
    pub(super) fn fold_to_newest(&self, folder: &mut Folder, inner: &mut Inner) -> io::Result<()> {
        let unfolded = self.sync_points(inner)?;
        self.fold_up_to(folder, unfolded)?;
        self.fold_claim.shrink_to(0);
        Ok(())
    }

    /// Makes every recovery point durable. Returns the [`StandbyLog::durable_ends`].
    fn sync_points(&self, inner: &mut Inner) -> io::Result<Vec<(Arc<Segment>, u64)>> {
        let StagingArea::Log(log) = &mut inner.area else {
            return Ok(Vec::new());
        };
        log.sync_points()?;
        self.note_durable(log);
        Ok(log.durable_ends())
    }

    /// Folds each segment up to the offset that is given with it.
    pub(super) fn fold_up_to(
        &self,
        folder: &mut Folder,
        ends: Vec<(Arc<Segment>, u64)>,
    ) -> io::Result<()> {
        for (segment, end) in ends {
            while segment.unfolded().start < end {
                self.fold_part(folder, &segment, end)?;
            }
        }
        Ok(())
    }

    fn fold_or_retire(&self, folder: &mut Folder) -> io::Result<bool> {
        let has_work = |segment: &Arc<Segment>| !segment.unfolded().is_empty();
        let segment = match folder.segment.take().filter(has_work) {
            Some(segment) => segment,
            None => {
                let inner = self.inner.lock();
                let StagingArea::Log(log) = &inner.area else {
                    return Ok(false);
                };
                if log.can_retire() {
                    drop(inner);
                    return self.sync_and_retire().map(|()| true);
                }
                log.oldest_segment()
            }
        };
        if !has_work(&segment) {
            return Ok(false);
        }
        let end = segment.unfolded().end;
        if self.stops_at_pin(folder, &segment)? {
            return Ok(false);
        }
        self.fold_part(folder, &segment, end)?;
        folder.segment = Some(segment);
        Ok(true)
    }

    /// Folds the next records of `segment`, but none past `end` or past the next pin.
    fn fold_part(&self, folder: &mut Folder, segment: &Segment, end: u64) -> io::Result<()> {
        let start = segment.unfolded().start;
        let pins = &mut folder.pins;
        pins.add(segment.take_durable_marks())?;
        pins.pass(segment.place(start))?;
        let stop = pins.places().fold(segment.place(end), Ord::min);
        let mut records = start..stop.bytes;
        let bytes_max = self.directory.limits().fold_bytes;
        let Summed { writes, sums } =
            segment.read_summed(&mut records, bytes_max, self.image.size_bytes())?;
        if !writes.is_empty() {
            folder.apply_all(&writes, &sums, segment.listing(start))?;
            crash::point("point-while-folding");
        }
        segment.note_folded(records.start);
        if let Some((sums, rest)) = self.image.checksums().zip(segment.listing(records.start)) {
            sums.note_applied(rest);
        }
        Ok(())
    }

    /// Retires the older segment, which must have been folded. The caller's lock on the folder keeps
    /// the log from being replaced during the sync.
    fn sync_and_retire(&self) -> io::Result<()> {
        self.image.sync_and_end_listing()?;
        match &mut self.inner.lock().area {
            StagingArea::Log(log) => self.retire(log),
            _ => Ok(()),
        }
    }

    /// Stores that the older segment is no longer needed. It must be durable in the image.
    pub(super) fn retire(&self, log: &mut StandbyLog) -> io::Result<()> {
        log.retire(|point, staging| {
            self.state.update(|state| {
                state.point = point.or(state.point);
                state.staging = staging;
            })
        })
    }
}
