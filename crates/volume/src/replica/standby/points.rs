//! Seals recovery points, and keeps the list of the early writes in them.

use std::io;
use std::path::Path;
use std::sync::atomic::Ordering::SeqCst;

use super::{Points, Replica, StagingArea};
use crate::replica::early::{self, EARLY_FILE, EarlyWrites};
use crate::replica::journal::Journal;
use crate::state::{RecoveryPoint, Staging};
use crate::storage::is_corrupt;
use crate::units::{BlockSet, Runs};

impl Replica {
    /// Records that the stream so far equals the disk at `point`. Unless `durably` is set, a power
    /// cut may take the standby back to an earlier recovery point.
    pub fn seal_point(&self, point: RecoveryPoint, durably: bool) -> io::Result<()> {
        // A stream's first point follows the blocks that the file lists, and so makes it needless.
        let replaces_list = self.has_early_file.load(SeqCst);
        self.or_start_over(0, self.seal(point, durably || replaces_list, None))?;
        self.place.lock().leave();
        self.remove_early_file()
    }

    /// Like [`Replica::seal_point`], for a point that may hold writes beyond its position. It must
    /// follow another point of the same stream, with no catch-up in between.
    pub fn seal_early_point(
        &self,
        point: RecoveryPoint,
        durably: bool,
        early: EarlyWrites,
    ) -> io::Result<()> {
        self.seal(point, durably, Some(early))
    }

    fn seal(
        &self,
        point: RecoveryPoint,
        mut durably: bool,
        early: Option<EarlyWrites>,
    ) -> io::Result<()> {
        self.wait_for_folding()?;
        let has_sealed_spill = self.run_step(|inner| {
            let newest = self.point();
            let is_new_point = newest.is_none_or(|newest| newest.position != point.position);
            match &mut inner.area {
                StagingArea::Spill(spill) => {
                    self.expect_room_to_apply(spill)?;
                    self.store_point(point, spill.sync(true)?)?;
                    // Whoever comes next must first apply the spill to the image.
                    inner.area = StagingArea::Unknown;
                    return Ok(true);
                }
                _ if newest.is_none() => {
                    self.image.sync()?;
                    self.store_point(point, Staging::Nothing)?;
                }
                StagingArea::Journal(journal)
                    if is_new_point
                        || journal.has_unsealed_writes()
                        || journal.is_catching_up() =>
                {
                    durably |= journal.is_catching_up();
                    self.seal_point_in(journal, point, early)?;
                }
                StagingArea::Empty if is_new_point => {
                    self.seal_point_in(self.journal(inner)?, point, early)?
                }
                _ => {}
            }
            self.points.lock().newest = Some(point);
            if let StagingArea::Journal(journal) = &mut inner.area
                && (durably || journal.is_sync_due())
            {
                journal.sync_points()?;
                self.note_durable(journal);
            }
            Ok(false)
        })?;
        if has_sealed_spill {
            self.reset_to_last_point()?;
        }
        self.expect_no_damage()
    }

    /// Returns the blocks that a new stream must send again, because its owner may have lost writes
    /// to them without a trace. If their list is damaged, this forgets the checkpoint instead.
    pub fn early_blocks(&self) -> io::Result<Runs> {
        let listed = match &self.inner.lock().area {
            StagingArea::Journal(journal) => self.early_blocks_with(Some(journal)),
            _ => self.early_blocks_with(None),
        };
        match listed {
            Err(error) if is_corrupt(&error) => {
                tracing::error!(%error, "a standby's list of early writes is damaged");
                self.state.update(|state| state.checkpoint = None)?;
                self.remove_early_file().map(|()| Runs::new())
            }
            listed => listed,
        }
    }

    /// Adds the journal's early writes to the list's file, so that the journal may go. All of its
    /// recovery points must be durable.
    pub(super) fn store_early_writes(&self, journal: &Journal) -> io::Result<()> {
        if journal.early_list().newest_batch().is_none() {
            return Ok(());
        }
        let blocks = self.early_blocks_with(Some(journal))?;
        self.has_early_file.store(true, SeqCst);
        early::write(&*self.directory, &blocks)
    }

    fn early_blocks_with(&self, journal: Option<&Journal>) -> io::Result<Runs> {
        let mut blocks = BlockSet::default();
        if self.has_early_file.load(SeqCst) {
            let stored = early::read(&*self.directory)?;
            stored.into_iter().for_each(|run| blocks.insert(run));
        }
        let in_journal = journal.iter().flat_map(|it| it.early_list().runs());
        in_journal.for_each(|run| blocks.insert(run));
        Ok(blocks.iter().collect())
    }

    pub(super) fn remove_early_file(&self) -> io::Result<()> {
        if self.has_early_file.load(SeqCst) {
            self.directory.remove(Path::new(EARLY_FILE))?;
            self.directory.sync()?;
            self.has_early_file.store(false, SeqCst);
        }
        Ok(())
    }

    fn seal_point_in(
        &self,
        journal: &mut Journal,
        point: RecoveryPoint,
        early: Option<EarlyWrites>,
    ) -> io::Result<()> {
        // Early points are too many for a look at the free space each. Their writes have had one.
        if early.is_none() {
            self.expect_room_to_fold(0, journal.unfolded_bytes())?;
        }
        journal.seal_point(point, early)?;
        self.points.lock().has_unsynced_point = true;
        Ok(())
    }

    /// Takes note of the journal's newest durable recovery point, after a sync.
    pub(super) fn note_durable(&self, journal: &Journal) {
        if let Some(point) = journal.durable_point() {
            let mut points = self.points.lock();
            points.durable = Some(point);
            points.has_unsynced_point = false;
        }
        // The journal's own proof that the point was durable lies in the same sector as the point.
        if let Err(error) = self.state.note_journal_end(journal.staging()) {
            tracing::warn!(%error, "cannot store where the journal ends");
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
            has_unsynced_point: false,
        };
        Ok(())
    }
}
