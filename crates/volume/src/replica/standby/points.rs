//! Seals recovery points, and keeps track of their tails.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use tidewater_ownership::{Position, Sequence, Validity};

use super::{Points, Replica, StagingArea};
use crate::error::VolumeError;
use crate::history::FrozenView;
use crate::replica::log::{StandbyLog, WriteBehind};
use crate::replica::tail::{Seal, TAIL_FILE, Tail};
use crate::state::{RecoveryPoint, Staging};
use crate::storage::is_corrupt;

impl Replica {
    /// Records that the stream so far equals the disk at `point`. Unless `durably` is set, a power
    /// cut may take the standby back to an earlier recovery point.
    pub fn seal_point(&self, point: RecoveryPoint, durably: bool) -> io::Result<()> {
        // A stream's first point follows the blocks of the stored tail, and so makes that needless.
        let durably = durably || self.has_stored_tail.load(SeqCst) || self.has_unproven_point();
        self.or_start_over(0, self.seal(point, None, durably))?;
        self.place.lock().leave();
        self.trust_point()?;
        self.remove_stored_tail()
    }

    /// Like [`Replica::seal_point`], for a point that may hold writes of the batches `through` a later one than its
    /// position. It must follow another point of the same stream, with no catch-up in between.
    pub fn seal_with_tail(
        &self,
        point: RecoveryPoint,
        through: Sequence,
        durably: bool,
    ) -> io::Result<()> {
        self.seal(point, Some(through), durably)
    }

    /// Makes the writes of every recovery point durable. The newest position may not be. If that needs the drive,
    /// `meanwhile` is called while it works, and must not use this replica.
    pub fn sync_sealed_writes(&self, meanwhile: impl FnOnce()) -> io::Result<()> {
        self.run_step(|inner| {
            if let StagingArea::Log(log) = &mut inner.area {
                log.sync_sealed_writes(meanwhile)?;
                self.note_durable(log);
            }
            Ok(())
        })?;
        self.expect_no_damage()
    }

    /// Returns work for another thread, if acknowledged writes have gathered in memory.
    pub fn write_behind(&self) -> Option<WriteBehind> {
        match &self.inner.try_lock()?.area {
            StagingArea::Log(log) => log.write_behind(),
            _ => None,
        }
    }

    fn seal(
        &self,
        point: RecoveryPoint,
        through: Option<Sequence>,
        mut durably: bool,
    ) -> io::Result<()> {
        self.wait_for_folding()?;
        if self.point().is_none() {
            self.sync_overwritten_if(|_| true)?;
            self.end_fill_log()?;
        }
        let mut is_spill_damaged = false;
        let has_sealed_spill = self.run_step(|inner| {
            let newest = self.point();
            let end = point.position.sequence.max(through.unwrap_or_default());
            let seal = Seal {
                point,
                through: end,
            };
            let is_new_point = newest.is_none_or(|newest| newest.position != point.position)
                || seal.end() > point.position;
            // Points with tails are too many for a look at the free space each. Their writes have had one.
            let seal_in = |log: &mut StandbyLog| match through {
                Some(_) => log.seal(seal),
                None => self
                    .expect_room_to_fold(0, log.unfolded_bytes())
                    .and_then(|()| log.seal(seal)),
            };
            match &mut inner.area {
                StagingArea::Spill(spill) => {
                    self.expect_room_to_apply(spill)?;
                    let staging = spill.sync(true)?;
                    // Once it is sealed, the last point can no longer be had back.
                    is_spill_damaged = spill.is_damaged(self.directory.limits().fold_bytes)?;
                    if is_spill_damaged {
                        return Ok(false);
                    }
                    self.store_point(point, staging)?;
                    // Whoever comes next must first apply the spill to the image.
                    inner.area = StagingArea::Unknown;
                    return Ok(true);
                }
                _ if newest.is_none() => {
                    self.image.sync()?;
                    self.store_point(point, Staging::Nothing)?;
                }
                StagingArea::Log(log)
                    if is_new_point || log.has_unsealed_writes() || log.is_catching_up() =>
                {
                    durably |= log.is_catching_up();
                    seal_in(log)?;
                }
                StagingArea::Empty if is_new_point => seal_in(self.log(inner)?)?,
                _ => {}
            }
            self.points.lock().newest = Some(point);
            if let StagingArea::Log(log) = &mut inner.area {
                self.points.lock().unsynced = log.unsynced_point();
                if durably || log.is_sync_due() {
                    log.sync_points()?;
                    self.note_durable(log);
                }
            }
            Ok(false)
        })?;
        if is_spill_damaged {
            tracing::error!("a standby's catch-up fails its checksums, and starts over");
            self.drop_catch_up()?;
            return Err(VolumeError::StagingDropped.into());
        }
        if has_sealed_spill {
            self.reset_to_last_point()?;
        }
        self.expect_no_damage()
    }

    /// Returns the tail, whose blocks a new stream must send again. Call this after [`Replica::begin_stream`].
    /// If the tail's file is damaged, this forgets the checkpoint instead.
    pub fn tail(&self) -> io::Result<Tail> {
        let mut tail = Tail::default();
        if self.has_stored_tail.load(SeqCst) {
            match tail.add_stored(&*self.directory) {
                Err(error) if is_corrupt(&error) => {
                    tracing::error!(%error, "a standby's list of early writes is damaged");
                    self.state.update(|state| state.checkpoint = None)?;
                    self.remove_stored_tail()?;
                }
                result => result?,
            }
        }
        Ok(tail)
    }

    /// Returns how far the tail reaches, if the standby may have forgotten that its owner had logged some of it.
    /// This never waits for I/O.
    pub fn doubtful_tail(&self) -> Option<Position> {
        let points = self.points.lock();
        Some(points.doubtful_tail)
            .filter(|tail| points.newest.is_some_and(|it| it.position < *tail))
    }

    /// Opens a reader of the doubtful tail, if that has all the writes which an owner at `position` lacks.
    pub fn open_tail(&self, position: Position) -> io::Result<Option<(Arc<FrozenView>, Tail)>> {
        let is_wanted = self
            .doubtful_tail()
            .is_some_and(|tail| position.lacks_tail(tail))
            && self.point().is_some_and(|point| point.position <= position);
        // An image that was rolled back may not fit its log.
        if !is_wanted || self.state.get().epochs.validity == Validity::Quarantined {
            return Ok(None);
        }
        Ok(self.open_frozen_view(0)?.zip(Some(self.tail()?)))
    }

    /// Moves the tail to its file, so that `log` may go. All recovery points must be durable.
    pub(super) fn move_tail_out_of(&self, log: &mut StandbyLog) -> io::Result<()> {
        log.take_tail()?
            .map_or(Ok(()), |tail| self.store_tail(tail))
    }

    pub(super) fn store_tail(&self, mut tail: Tail) -> io::Result<()> {
        tail.add_stored(&*self.directory)?;
        self.has_stored_tail.store(true, SeqCst);
        tail.store(&*self.directory)
    }

    fn remove_stored_tail(&self) -> io::Result<()> {
        if self.has_stored_tail.load(SeqCst) {
            self.directory.remove(Path::new(TAIL_FILE))?;
            self.directory.sync()?;
            self.has_stored_tail.store(false, SeqCst);
        }
        Ok(())
    }

    /// Takes note of the log's newest durable recovery point, after a sync.
    pub(super) fn note_durable(&self, log: &StandbyLog) {
        if let Some(point) = log.durable_point() {
            let mut points = self.points.lock();
            points.durable = Some(point);
            points.unsynced = None;
        }
        // Nothing in the log itself shows that its last record was durable.
        if let Err(error) = self.state.note_log_end(log.staging()) {
            tracing::warn!(%error, "cannot store where the log ends");
        }
    }

    pub(super) fn store_point(&self, point: RecoveryPoint, staging: Staging) -> io::Result<()> {
        self.state.update(|state| {
            state.point = Some(point);
            state.staging = staging;
        })?;
        *self.points.lock() = Points {
            newest: Some(point),
            durable: Some(point),
            ..Points::default()
        };
        Ok(())
    }
}
