//! A standby's own part in a common point: marking cuts in its log, pinning them, and opening them
//! for readers. A [`crate::StandbyGroup`] does the rest.

use std::io;
use std::sync::Arc;

use tidewater_ownership::{Cut, CutId, Validity};

use super::{Folder, Replica, StagingArea};
use crate::error::VolumeError;
use crate::history::{FrozenView, Holder, Opener, Terms};
use crate::replica::log::{Segment, StandbyLog};
use crate::replica::pins::Pin;
use crate::storage::is_out_of_space;

impl Replica {
    /// Records that the stream so far equals the disk at `cut`. The cut can be pinned once a durable
    /// recovery point has followed. It is ignored before the first point, and during a catch-up.
    pub fn mark_cut(&self, cut: Cut) -> io::Result<()> {
        self.run_step(|inner| {
            if let Some(point) = self.point()
                && !matches!(inner.area, StagingArea::Spill(_))
            {
                let log = self.log(inner)?;
                // Writes that have been lost to damage would be missing from the cut.
                self.expect_no_damage()?;
                if !log.is_catching_up() {
                    log.mark_cut(cut, point.position)?;
                }
            }
            Ok(())
        })
    }

    /// Returns the cuts that are durably pinned, oldest first. This never waits for I/O.
    pub fn pinned_cuts(&self) -> Vec<Cut> {
        self.pinned_cuts.get(self.image.history())
    }

    /// Releases every pin, because the disk is no longer protected together with others, or because this is
    /// its owner and the VM has a new common point.
    pub fn discard_pins(&self) -> io::Result<()> {
        match self.with_pins(|folder, _| folder.pins.discard_all()) {
            // The pins may be what keeps the log from being folded.
            Err(error) if is_out_of_space(&error) => self.folder.lock().pins.discard_all(),
            result => result,
        }
    }

    /// Pins the marked cuts that have become durable.
    pub(in crate::replica) fn pin_marked_cuts(&self) -> io::Result<()> {
        self.with_pins(|folder, ends| {
            let marks = ends
                .iter()
                .flat_map(|(segment, _)| segment.take_durable_marks());
            folder.pins.add(marks.collect())
        })
    }

    /// Releases the pins of all cuts that are not `wanted`.
    pub(in crate::replica) fn retain_pins(&self, wanted: impl Fn(CutId) -> bool) -> io::Result<()> {
        self.with_pins(|folder, _| folder.pins.retain(wanted))
    }

    /// Like [`Replica::open_frozen_view`], for `cut`. Returns `None` unless that is pinned.
    pub(in crate::replica) fn open_cut(
        &self,
        cut: CutId,
        terms: Terms,
    ) -> io::Result<Option<Arc<FrozenView>>> {
        // The layers of a copy that was rolled back may not fit its image.
        if self.state.get().epochs.validity == Validity::Quarantined {
            return Ok(None);
        }
        self.with_pins(|folder, mut ends| {
            if let Some(pin) = folder.pins.find(cut).filter(Pin::is_in_log) {
                ends.retain(|(segment, _)| segment.place(0) <= pin.place);
                for (segment, end) in &mut ends {
                    *end = segment.place(*end).min(pin.place).bytes;
                }
                self.fold_up_to(folder, ends)?;
            }
            let Some(pin) = folder.pins.find(cut) else {
                return Ok(None);
            };
            // A reader that cannot be opened says nothing about the standby's own files.
            Ok(match pin.is_in_log() {
                true => Some(FrozenView::open(
                    &self.image,
                    Opener::Replica,
                    pin.point(),
                    terms,
                )),
                false => FrozenView::open_held(&self.image, Holder::Pin(cut), pin.point(), terms)
                    .transpose(),
            })
        })?
        .transpose()
    }

    /// Runs `step` beside the stream, and gives it the [`StandbyLog::durable_ends`].
    fn with_pins<T>(
        &self,
        step: impl FnOnce(&mut Folder, Vec<(Arc<Segment>, u64)>) -> io::Result<T>,
    ) -> io::Result<T> {
        let folder = &mut *self.folder.lock();
        if folder.shows_owners_pins {
            self.image.check()?;
            folder.pins.reload()?;
            return step(folder, Vec::new());
        } else if folder.is_given_up {
            return Err(VolumeError::NotReplica.into());
        }
        let mut inner = self.inner.lock();
        self.prepare_for_reader(folder, &mut inner)?;
        let ends = match &inner.area {
            StagingArea::Log(log) => log.durable_ends(),
            _ => Vec::new(),
        };
        drop(inner);
        step(folder, ends).inspect_err(|_| self.distrust_staging(&mut self.inner.lock()))
    }

    /// Returns whether background folding has reached a pin in `segment`, and should wait for the next
    /// common point instead of beginning a layer.
    pub(super) fn stops_at_pin(&self, folder: &mut Folder, segment: &Segment) -> io::Result<bool> {
        let pins = &mut folder.pins;
        pins.add(segment.take_durable_marks())?;
        let folded = segment.place(segment.unfolded().start);
        let is_far_ahead =
            || matches!(&self.inner.lock().area, StagingArea::Log(log) if log.is_far_ahead());
        Ok(
            pins.places().any(|place| place <= folded)
                && !folder.expects_cutover
                && !is_far_ahead(),
        )
    }

    /// Makes the pins independent of `log`, all of whose recovery points must be in the image.
    pub(super) fn move_pins_out_of(folder: &mut Folder, log: &StandbyLog) -> io::Result<()> {
        let ends = log.durable_ends();
        let (last, end) = ends.last().expect("a log has a segment");
        folder.pins.add(last.take_durable_marks())?;
        folder.pins.leave_log(last.place(*end))
    }
}
