//! Keeps a standby able to show its disk as of the cuts that it has pinned.
//! [`tidewater_ownership::PinTable`] says what those are for.
//!
//! A pin starts as a place in the log. It costs nothing there, because background folding stops at
//! it. Much else needs the image to go on: a restart, a new stream, a verification, a promotion, or a
//! log that has grown too long. The copy's [history](crate::history) then takes the pin's instant, and saves each block
//! before it is overwritten.
//!
//! One rule makes a pin survive a power cut: **no write that follows a stored pin reaches the image before the history holds
//! that pin, and the list of pins says so.** A pin that only one of the two knows as such has been given up.

#[path = "../legacy/undo.rs"]
mod undo;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewater_ownership::{Cut, CutId, PINS_MAX, Position};

use self::undo::{UNDO_FILES, UndoState};
use crate::crash;
use crate::error::VolumeError;
use crate::history::{History, Holder, history_files};
use crate::image::Image;
use crate::patience::Patience;
use crate::state::{JournalOffset, RecoveryPoint};
use crate::storage::{Directory, LazySlot, Slot, Stake, is_corrupt};

const PINS_FILE: &str = "pins";

/// The cuts that are durably pinned, oldest first, each with whether it is in the log.
#[derive(Clone, Debug, Default)]
pub(super) struct PinnedCuts(Arc<Mutex<Vec<(Cut, bool)>>>);

impl PinnedCuts {
    /// Returns those that `history` has not given up. This never waits for I/O.
    pub(super) fn get(&self, history: &History) -> Vec<Cut> {
        // A cut is held from before it leaves the log until after it has left this list.
        let cuts = self.0.lock();
        let holders = history.holders();
        let kept = (cuts.iter())
            .filter(|(cut, is_in_log)| *is_in_log || holders.contains(&Holder::Pin(cut.id)));
        kept.map(|(cut, _)| cut.clone()).collect()
    }
}

/// Returns the names that the files with the pins of the copy in `directory` may have, in the order in which to move them. They
/// stay true for as long as they are kept with its image, so they may pass to another copy together with that.
pub fn pin_files(directory: &dyn Directory) -> io::Result<Vec<PathBuf>> {
    let mut names = history_files(directory)?;
    names.extend(
        UNDO_FILES
            .into_iter()
            .flatten()
            .chain([PINS_FILE])
            .map(PathBuf::from),
    );
    Ok(names)
}

/// Durably removes the pins of a copy that is not open, because its image may have changed without them.
pub(crate) fn remove_pins(directory: &dyn Directory) -> io::Result<()> {
    if directory.open(Path::new(PINS_FILE))?.is_none() {
        return Ok(());
    }
    directory.remove(Path::new(PINS_FILE))?;
    directory.sync()?;
    undo::remove_all(directory)
}

/// One pinned cut, as it is stored.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Pin {
    cut: Cut,
    /// The position of the last recovery point before the cut.
    position: Position,
    /// Where the cut lies in the log. It means nothing once the image may have gone past it.
    pub place: JournalOffset,
    undo: Option<UndoState>,
}

impl Pin {
    pub(super) fn new(cut: Cut, position: Position, place: JournalOffset) -> Self {
        Self {
            cut,
            position,
            place,
            undo: None,
        }
    }

    /// Whether no write that follows the cut has reached the image.
    pub(super) fn is_in_log(&self) -> bool {
        self.undo.is_none()
    }

    fn holder(&self) -> Holder {
        Holder::Pin(self.cut.id)
    }

    /// Describes the pinned instant for a reader.
    pub(super) fn point(&self) -> RecoveryPoint {
        RecoveryPoint {
            position: self.position,
            taken_at: self.cut.taken_at,
        }
    }
}

/// A standby's pins and their files. Only whoever may change the image uses this.
#[derive(Debug)]
pub(super) struct Pins {
    directory: Arc<dyn Directory>,
    image: Arc<Image>,
    file: LazySlot<Vec<Pin>>,
    pins: Vec<Pin>,
    published: PinnedCuts,
    patience: Patience,
    /// Set until the files have been read, and again after any error, because the device may then hold
    /// either the old list or the new one. The image must not change meanwhile.
    is_unknown: bool,
    /// Whether the file of pins may have been made or removed since the copy was opened.
    has_changed_files: bool,
}

impl Pins {
    pub(super) fn new(
        directory: &Arc<dyn Directory>,
        image: &Arc<Image>,
        published: &PinnedCuts,
        patience: Patience,
    ) -> Self {
        Self {
            directory: Arc::clone(directory),
            image: Arc::clone(image),
            file: LazySlot::Absent,
            pins: Vec::new(),
            published: published.clone(),
            patience,
            is_unknown: true,
            has_changed_files: false,
        }
    }

    /// Reads the files, unless memory is known to match them. Damaged pins are discarded.
    pub(super) fn reload(&mut self) -> io::Result<()> {
        // The history judges its own files.
        self.image.history().load(&self.image)?;
        if !self.is_unknown {
            return Ok(());
        }
        match (self.read_files())
            .map_err(|error| self.patience.judge_for(Stake::CommonPoint, error))
        {
            Err(error) if is_corrupt(&error) => {
                tracing::error!(%error, "a standby's common point is damaged, and is given up");
                self.discard_all()
            }
            result => result,
        }
    }

    fn read_files(&mut self) -> io::Result<()> {
        self.pins.clear();
        self.file = LazySlot::Absent;
        // A creation or a removal that failed halfway may have reached only the cache.
        if self.has_changed_files {
            self.directory.sync()?;
        }
        if let Some((slot, pins)) = Slot::open(&*self.directory, Path::new(PINS_FILE))? {
            (self.file, self.pins) = (LazySlot::Open(slot), pins);
            self.import_undo_files()?;
            self.forget_given_up();
            // What was read may be what a failed sync left in the cache.
            self.store()?;
            undo::remove_all(&*self.directory)?;
        }
        self.release_layers()?;
        self.is_unknown = false;
        self.publish();
        Ok(())
    }

    /// Moves the pins that version 11 has left into the history. The list must then be stored.
    fn import_undo_files(&mut self) -> io::Result<()> {
        let is_old = |pin: &Pin| pin.undo.is_some_and(|it| it != UndoState::IN_HISTORY);
        if self.pins.iter().any(is_old) {
            // That version may have changed the image.
            self.image.history().release(&self.image, |_| true)?;
            for pin in self.pins.iter().filter(|it| is_old(it)) {
                (pin.undo.expect("it has an undo file")).import(
                    &*self.directory,
                    &self.image,
                    pin.holder(),
                )?;
            }
            (self.pins.iter_mut().filter(|it| is_old(it)))
                .for_each(|it| it.undo = Some(UndoState::IN_HISTORY));
        }
        Ok(())
    }

    /// Forgets the pins that the history has had to give up.
    fn forget_given_up(&mut self) {
        let holders = self.image.history().holders();
        (self.pins).retain(|pin| pin.is_in_log() || holders.contains(&pin.holder()));
    }

    /// Has the history release the cuts that are not pinned there.
    fn release_layers(&self) -> io::Result<()> {
        let is_pinned =
            |holder| (self.pins.iter()).any(|it| !it.is_in_log() && it.holder() == holder);
        let is_released = |holder| matches!(holder, Holder::Pin(_)) && !is_pinned(holder);
        match self.image.history().holders().into_iter().any(is_released) {
            true => self.image.history().release(&self.image, is_released),
            false => Ok(()),
        }
    }

    /// Fails unless memory is known to match the files. The image must not change otherwise.
    pub(super) fn expect_known(&self) -> io::Result<()> {
        match self.is_unknown {
            true => Err(VolumeError::Recovering.into()),
            false => Ok(()),
        }
    }

    /// Durably gives up every pin. It needs no free space, and works in any state.
    pub(super) fn discard_all(&mut self) -> io::Result<()> {
        if !self.is_unknown && matches!(self.file, LazySlot::Absent) {
            return Ok(());
        }
        (self.is_unknown, self.has_changed_files) = (true, true);
        self.published.0.lock().clear();
        self.pins.clear();
        self.file = LazySlot::Absent;
        self.directory.remove(Path::new(PINS_FILE))?;
        self.directory.sync()?;
        undo::remove_all(&*self.directory)?;
        // They stay released even so, and the next write stores that or gives up the whole history.
        if let Err(error) = self.release_layers() {
            tracing::warn!(%error, "cannot free the layers of a common point yet");
        }
        self.is_unknown = false;
        Ok(())
    }

    /// Stores `arrived`, as far as there is room. Their places must be durable in the log, and no
    /// later write may be in the image.
    pub(super) fn add(&mut self, arrived: Vec<Pin>) -> io::Result<()> {
        if arrived.is_empty() {
            return Ok(());
        }
        self.change(|this| {
            this.forget_given_up();
            this.pins.extend(arrived);
            this.pins.truncate(PINS_MAX);
            this.store()?;
            crash::point("pin-after-store");
            this.publish();
            Ok(())
        })
    }

    /// Releases the pins of all cuts that are not `wanted`.
    pub(super) fn retain(&mut self, wanted: impl Fn(CutId) -> bool) -> io::Result<()> {
        self.retain_pins(|pin| wanted(pin.cut.id))
    }

    fn retain_pins(&mut self, wanted: impl Fn(&Pin) -> bool) -> io::Result<()> {
        if self.pins.iter().all(&wanted) {
            return Ok(());
        }
        self.change(|this| {
            this.pins.retain(wanted);
            this.publish();
            this.store()?;
            crash::point("pin-after-release");
            this.release_layers()?;
            this.image.history().merge_unwanted(&this.image);
            Ok(())
        })
    }

    /// Returns the pin of `cut`.
    pub(super) fn find(&self, cut: CutId) -> Option<Pin> {
        let pin = self.pins.iter().find(|pin| pin.cut.id == cut);
        pin.filter(|_| !self.is_unknown).cloned()
    }

    /// Returns the places of the pins that are in the log, in its order.
    pub(super) fn places(&self) -> impl Iterator<Item = JournalOffset> {
        let in_log = self.pins.iter().filter(|pin| pin.is_in_log());
        in_log.map(|pin| pin.place)
    }

    /// Has the history take each pin up to `folded`. The image must hold exactly the writes before that
    /// place, and so equals each of those cuts.
    pub(super) fn pass(&mut self, folded: JournalOffset) -> io::Result<()> {
        let is_reached = move |pin: &Pin| pin.is_in_log() && pin.place <= folded;
        if !self.pins.iter().any(is_reached) {
            return Ok(());
        }
        self.change(|this| {
            for pin in this.pins.iter_mut().filter(|pin| is_reached(pin)) {
                this.image.history().take(&this.image, pin.holder())?;
                pin.undo = Some(UndoState::IN_HISTORY);
            }
            this.store()?;
            this.publish();
            Ok(())
        })
    }

    /// Makes the pins independent of a log that has been folded up to `folded`, and that holds no
    /// later recovery point.
    pub(super) fn leave_log(&mut self, folded: JournalOffset) -> io::Result<()> {
        self.pass(folded)?;
        self.drop_those_in_log()
    }

    /// Releases the pins that are in the log.
    pub(super) fn drop_those_in_log(&mut self) -> io::Result<()> {
        self.retain_pins(|pin| !pin.is_in_log())
    }

    /// Whether it is known that no pin is stored.
    pub(super) fn is_empty(&self) -> bool {
        !self.is_unknown && self.pins.is_empty()
    }

    /// Runs a step that changes the files. If that finds a bad sector, all pins are given up.
    fn change(&mut self, step: impl FnOnce(&mut Self) -> io::Result<()>) -> io::Result<()> {
        self.expect_known()?;
        self.is_unknown = true;
        match step(self).map_err(|error| self.patience.judge_for(Stake::CommonPoint, error)) {
            Ok(()) => self.is_unknown = false,
            Err(error) if is_corrupt(&error) => {
                tracing::error!(%error, "a standby cannot keep its common point");
                self.discard_all()?;
            }
            Err(error) => return Err(error),
        }
        Ok(())
    }

    fn store(&mut self) -> io::Result<()> {
        self.has_changed_files = true;
        (self.file).store(&*self.directory, Path::new(PINS_FILE), &self.pins)
    }

    fn publish(&self) {
        let cuts = self.pins.iter().map(|it| (it.cut.clone(), it.is_in_log()));
        *self.published.0.lock() = cuts.collect();
    }
}
