//! Empties a standby's staging area into its image, between streams or after a crash, and moves a
//! catch-up from the log to the spill.

use std::io;
use std::path::Path;
use std::sync::atomic::Ordering::SeqCst;

use tidewater_ownership::Validity;

use super::old_journal::JOURNAL_FILES;
use super::{Folder, Inner, Points, Replica, StagingArea, expect_room};
use crate::history::Opener;
use crate::patience::is_kept_unread;
use crate::replica::log::{LOG_FILES, StandbyLog};
use crate::replica::spill::{SPILL_FILES, Spill};
use crate::state::{Cache, RecoveryPoint, Staging, State};
use crate::storage::{
    Piece, Stake, free_memory, is_corrupt, is_out_of_space, set_log_aside_if_bad,
};

impl Replica {
    /// Reads the files of a copy that is being opened.
    ///
    /// A standby that keeps what it cannot read, or has no room to fold, is opened all the same, because its owner's roll
    /// call may be waiting for it. It tells of the newest point that it has found, and fails every use until it has folded that.
    pub(super) fn load(&self) -> io::Result<()> {
        let lacks_room_to_fold = |error: &io::Error| {
            is_out_of_space(error)
                && self.folder.lock().has_found_points
                && !self.patience.is_owner()
        };
        match self.begin_stream() {
            Err(error) if is_kept_unread(&error) || lacks_room_to_fold(&error) => {
                // The owner may lack flushed writes that are in the tail.
                let tail = self.tail()?.position;
                let (point, mut points) = (self.state.get().point, self.points.lock());
                points.doubtful_tail = tail;
                (points.newest, points.durable) =
                    (points.newest.or(point), points.durable.or(point));
                *self.unread.lock() = Some(error.to_string());
                Ok(())
            }
            result => result,
        }
    }

    /// Returns why this standby has not read its files since it was opened. This never waits for I/O.
    pub fn why_unread(&self) -> Option<String> {
        self.unread.lock().clone()
    }

    /// Whether this is a retired standby that has long been unable to read its newest points. Its image alone
    /// may match no state that the disk ever had. This never waits for I/O.
    pub fn has_only_its_image(&self) -> bool {
        self.keeps_unreadable_points.load(SeqCst)
            && self.state.get().epochs.validity != Validity::Live
    }

    /// Tries again to read those files. It blocks.
    pub fn retry_reading(&self) -> io::Result<()> {
        if self.why_unread().is_some() {
            let (folder, inner) = (&mut *self.folder.lock(), &mut *self.inner.lock());
            // Otherwise a stream may have begun.
            if self.why_unread().is_some() {
                self.image.check()?;
                self.reload(folder, inner)?;
            }
        }
        Ok(())
    }

    /// Takes note of an error, after which the files must be read again.
    ///
    /// A failed sync may have dropped recovery points that had been acknowledged. The kernel reports
    /// that only once, so it is stored now, while this process still knows of those points.
    pub(super) fn distrust_staging(&self, inner: &mut Inner) {
        if let StagingArea::Log(log) = std::mem::replace(&mut inner.area, StagingArea::Unknown) {
            inner.refused_file = log.refused_file();
        }
        let may_have_lost_points = self.points.lock().unsynced.is_some();
        if may_have_lost_points
            && let Err(error) = self.state.update(|state| state.cache = Cache::Lost)
        {
            tracing::error!(%error, "cannot store that unflushed writes may have been lost");
        }
    }

    /// Applies every sealed write, syncs the image, and drops everything else that is staged, apart
    /// from what checkpoints have saved of an unfinished catch-up. Only a log that has had no
    /// error goes on from where it was. Anything else is opened anew, as after a crash.
    pub(super) fn reload(&self, folder: &mut Folder, inner: &mut Inner) -> io::Result<()> {
        folder.segment = None;
        let State { staging, point, .. } = self.state.get();
        let area = std::mem::replace(&mut inner.area, StagingArea::Unknown);
        folder.pins.reload()?;
        if point.is_none() {
            // Such a copy's stream writes straight into its image.
            folder.pins.discard_all()?;
            folder.changes.discard_all()?;
        }
        let Points {
            unsynced,
            durable,
            mut doubtful_tail,
            ..
        } = *self.points.lock();
        let is_read_anew = !matches!(area, StagingArea::Log(_));
        let applied = match area {
            StagingArea::Log(log) => self.empty_log(folder, log),
            _ => self.apply_files_to_image(folder, staging),
        };
        let is_untouched = matches!(
            staging,
            Staging::Spill {
                is_sealed: false,
                ..
            }
        );
        let judge = |error| match is_untouched {
            true => self.patience.judge(error),
            false => self.patience.judge_for(Stake::RecoveryPoint, error),
        };
        let applied = applied.map_err(judge);
        (self.keeps_unreadable_points).store(applied.as_ref().is_err_and(is_kept_unread), SeqCst);
        let (point, area) = match applied {
            Ok((applied, area)) => (applied.or(point), area),
            Err(error) if is_corrupt(&error) => {
                tracing::error!(%error, "a standby's staging is damaged; it will be compared by hash");
                self.has_dropped_damage.store(true, SeqCst);
                let point = point.filter(|_| is_untouched);
                if point.is_none() {
                    (self.image.history())
                        .disconnect(Opener::Replica, "the standby's files are damaged");
                    folder.pins.discard_all()?;
                    folder.changes.discard_all()?;
                }
                self.state.update(|state| {
                    state.checkpoint = None;
                    state.point = point;
                    state.cache = Cache::Lost;
                })?;
                (point, StagingArea::Empty)
            }
            Err(error) => {
                self.distrust_staging(inner);
                return Err(error);
            }
        };
        if !staging.is_empty() && matches!(area, StagingArea::Empty) {
            self.image.sync_and_end_listing()?;
            self.state.update(|state| {
                state.point = point;
                state.staging = Staging::Nothing;
            })?;
            if let Some(name) = inner.refused_file.take() {
                set_log_aside_if_bad(
                    &*self.directory,
                    Path::new(name),
                    &rustix::io::Errno::IO.into(),
                );
            }
            self.remove_log()?;
            self.remove_files(SPILL_FILES)?;
            self.remove_files(JOURNAL_FILES)?;
        }
        if is_read_anew {
            doubtful_tail = self.tail()?.position;
        }
        if unsynced.or(durable).map(|point| point.position) > point.map(|point| point.position) {
            // The files have lost points that had been acknowledged.
            self.state.update(|state| state.cache = Cache::Lost)?;
        }
        let mut points = self.points.lock();
        // An idle standby is sent the same position with newer times, which are not stored. The
        // newest time is kept.
        let same = points
            .newest
            .filter(|newest| Some(newest.position) == point.map(|point| point.position));
        *points = Points {
            newest: same.or(point),
            durable: point,
            unsynced: None,
            doubtful_tail,
        };
        inner.area = area;
        self.unread.lock().take();
        self.patience.reset();
        Ok(())
    }

    /// Moves an unfinished catch-up out of the log and into the spill, where each block takes
    /// its space only once and can be read. This takes as long as the catch-up is large.
    pub(super) fn spill_catch_up(&self, folder: &mut Folder, inner: &mut Inner) -> io::Result<()> {
        self.fold_to_newest(folder, inner)?;
        let StagingArea::Log(log) = &mut inner.area else {
            return Ok(());
        };
        log.write_unsealed()?;
        self.move_tail_out_of(log)?;
        Self::move_pins_out_of(folder, log)?;
        // An attempt that was interrupted may have left files that take up the room.
        self.remove_files(SPILL_FILES)?;
        expect_room(&*self.directory, log.catch_up_distinct_bytes())?;
        self.image.sync_and_end_listing()?;
        let size_bytes = self.image.size_bytes();
        let mut spill = Spill::create(&*self.directory, SPILL_FILES, size_bytes)?;
        let (segment, mut records) = log.unsealed();
        while !records.is_empty() {
            let bytes_max = self.directory.limits().fold_bytes;
            let writes = segment.read(&mut records, bytes_max, size_bytes)?;
            folder.record_trims(&writes)?;
            spill.push_all(&writes, &self.image)?;
        }
        let staging = spill.sync(false)?;
        self.state.update(|state| {
            state.point = log.durable_point().or(state.point);
            state.staging = staging;
        })?;
        folder.segment = None;
        inner.area = StagingArea::Spill(spill);
        self.remove_log()
    }

    /// The state file must no longer name the log.
    pub(super) fn remove_log(&self) -> io::Result<()> {
        self.state.check_open()?;
        free_memory(&*self.directory, Piece::Frames);
        self.remove_files(LOG_FILES)
    }

    /// Puts what the log's buffer holds into the log, or else admits a loss.
    ///
    /// After a loss the buffer is ignored. The files may have been rolled back, and its frames would not fit those.
    fn save_log_buffer(&self, salt: u64, first: u64) -> io::Result<()> {
        // Once the copy is closed, the buffer may belong to its next opening.
        self.state.check_open()?;
        let cache = self.state.get().cache;
        if cache == Cache::Lost
            || StandbyLog::save_buffer(&*self.directory, salt, first)?
            || cache == Cache::Empty
        {
            return Ok(());
        }
        self.state.update(|state| state.cache = Cache::Lost)
    }

    pub(super) fn remove_files<const N: usize>(&self, names: [&str; N]) -> io::Result<()> {
        (names.iter()).try_for_each(|name| self.directory.remove(Path::new(name)))
    }

    /// Applies what the files of `staging` hold sealed. Returns the last recovery point that was
    /// found in a log, and what is still staged.
    fn apply_files_to_image(
        &self,
        folder: &mut Folder,
        staging: Staging,
    ) -> io::Result<(Option<RecoveryPoint>, StagingArea)> {
        let directory = &*self.directory;
        let size_bytes = self.image.size_bytes();
        match staging {
            Staging::Nothing | Staging::CutOver => Ok((None, StagingArea::Empty)),
            Staging::Journal { salt, first, saved } => {
                self.remove_log()?;
                self.empty_journal(folder, salt, first, saved)
            }
            Staging::Log { salt, first, saved } => {
                // A crash during a catch-up's move may have left the files at its other end.
                self.remove_files(SPILL_FILES)?;
                self.remove_files(JOURNAL_FILES)?;
                self.save_log_buffer(salt, first)?;
                let log = StandbyLog::open(directory, size_bytes, salt, first, saved)?;
                self.empty_log(folder, log)
            }
            Staging::Spill {
                salt,
                index_bytes,
                is_sealed,
            } => {
                self.remove_log()?;
                let spill = Spill::open(directory, SPILL_FILES, size_bytes, salt, index_bytes)?;
                if !is_sealed {
                    return Ok((None, StagingArea::Spill(spill)));
                }
                folder.has_found_points = true;
                self.apply_spill(folder, spill)?;
                Ok((None, StagingArea::Empty))
            }
        }
    }

    /// Folds all of the log's recovery points, and returns the last. The log is still needed
    /// only if a checkpoint has saved part of a catch-up in it.
    fn empty_log(
        &self,
        folder: &mut Folder,
        mut log: StandbyLog,
    ) -> io::Result<(Option<RecoveryPoint>, StagingArea)> {
        log.sync_points()?;
        self.note_durable(&log);
        self.move_tail_out_of(&mut log)?;
        folder.has_found_points = true;
        self.fold_up_to(folder, log.durable_ends())?;
        Self::move_pins_out_of(folder, &log)?;
        let point = log.durable_point();
        if !log.rewind_to_checkpoint()? {
            return Ok((point, StagingArea::Empty));
        }
        self.image.sync_and_end_listing()?;
        self.retire(&mut log)?;
        Ok((point, StagingArea::Log(log)))
    }
}
