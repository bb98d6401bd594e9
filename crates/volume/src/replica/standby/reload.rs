//! Empties a standby's staging area into its image, between streams or after a crash.

use std::io;
use std::path::Path;

use super::{Inner, Points, Replica, StagingArea};
use crate::replica::journal::{JOURNAL_FILES, Journal};
use crate::replica::snapshot::CopyOnWriteImage;
use crate::replica::spill::{SPILL_FILES, Spill};
use crate::state::{Cache, RecoveryPoint, Staging, State};
use crate::storage::is_corrupt;

impl Replica {
    /// Applies every sealed write, syncs the image, and drops everything else that is staged, apart
    /// from an unfinished catch-up. A journal that has had no error is applied from memory.
    /// Anything else is read from its files, as after a crash.
    pub(super) fn reload(&self, inner: &mut Inner) -> io::Result<()> {
        inner.retiring = None;
        let State { staging, point, .. } = self.state.get();
        let applied = match std::mem::replace(&mut inner.area, StagingArea::Unknown) {
            StagingArea::Journal(mut journal) => {
                let applied = journal.apply_to_image(&mut inner.image)?;
                Ok((applied.or(self.points.lock().durable), StagingArea::Empty))
            }
            _ => self.apply_files_to_image(staging, &mut inner.image),
        };
        let (point, area) = match applied {
            Ok((applied, area)) => (applied.or(point), area),
            Err(error) if is_corrupt(&error) => {
                tracing::error!(%error, "a standby's staging is damaged; it will be compared by hash");
                let is_untouched = matches!(
                    staging,
                    Staging::Spill {
                        is_sealed: false,
                        ..
                    }
                );
                let point = point.filter(|_| is_untouched);
                if point.is_none() {
                    inner.image.disconnect_all();
                }
                self.state.update(|state| {
                    state.checkpoint = None;
                    state.point = point;
                    state.cache = Cache::Lost;
                })?;
                (point, StagingArea::Empty)
            }
            Err(error) => return Err(error),
        };
        if staging != Staging::Nothing && matches!(area, StagingArea::Empty) {
            self.image.sync()?;
            self.state.update(|state| {
                state.point = point;
                state.staging = Staging::Nothing;
            })?;
            for name in JOURNAL_FILES.iter().chain(&SPILL_FILES) {
                self.directory.remove(Path::new(name))?;
            }
        }
        if self.point().map(|point| point.position) > point.map(|point| point.position) {
            // A failed sync took points that had been acknowledged.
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
        };
        inner.area = area;
        Ok(())
    }

    /// Applies what the files of `staging` hold sealed. Returns the last recovery point that was
    /// found in a journal, and what is still staged.
    fn apply_files_to_image(
        &self,
        staging: Staging,
        image: &mut CopyOnWriteImage,
    ) -> io::Result<(Option<RecoveryPoint>, StagingArea)> {
        match staging {
            Staging::Nothing => Ok((None, StagingArea::Empty)),
            Staging::Journal { salt, first } => Ok((
                Journal::replay(&*self.directory, salt, first, image)?,
                StagingArea::Empty,
            )),
            Staging::Spill {
                salt,
                index_bytes,
                is_sealed,
            } => {
                let spill =
                    Spill::open(&*self.directory, self.image.size_bytes(), salt, index_bytes)?;
                if !is_sealed {
                    return Ok((None, StagingArea::Spill(spill)));
                }
                spill
                    .apply_to_image(image)
                    .map(|()| (None, StagingArea::Empty))
            }
        }
    }
}
