//! Keeps a standby able to show its disk as of the cuts that it has pinned.
//! [`tidewater_ownership::PinTable`] says what those are for.
//!
//! A pin starts as a place in the log. It costs nothing there, because background folding stops at
//! it. Much else needs the image to go on: a restart, a new stream, a verification, a promotion, or a
//! log that has grown too long. The pin then gets an *undo file*, and from then on each block's old
//! contents are saved there before the block is overwritten.
//!
//! One rule makes a pin survive a power cut: **no write that follows a stored pin reaches the image
//! before its blocks are durable in that pin's undo file.**
//!
//! A standby that has no space for an undo file gives up its pins. It would otherwise be stuck for good,
//! since only a newer common point frees that space, and it could not be promoted either. The same goes for
//! an old block that stays unreadable, once its owner is back. A write that the drive refuses, or a read that fails only for a while, costs
//! no pin: folding fails, and is tried again.

mod undo;

use std::io;
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewater_ownership::{Cut, CutId, PINS_MAX, Position};

pub(super) use self::undo::Undo;
use self::undo::{UNDO_FILES, UndoState};
use super::patience::Patience;
use super::standby::expect_room;
use crate::crash;
use crate::error::VolumeError;
use crate::image::Image;
use crate::state::{JournalOffset, RecoveryPoint};
use crate::storage::{Directory, LazySlot, Slot, Stake, is_corrupt, is_out_of_space};
use crate::write_op::WriteOp;

const PINS_FILE: &str = "pins";
/// A scratch file, which exists only during [`Pins::check_drive`].
const PROBE_FILE: &str = "pins.probe";

/// The cuts that are durably pinned, oldest first. Reading them never waits for I/O.
pub(super) type PinnedCuts = Arc<Mutex<Vec<Cut>>>;

/// Returns the names of the files that hold a copy's pins. They stay true for as long as they are kept with its
/// image, so they may pass to another copy together with that.
pub fn pin_files() -> impl Iterator<Item = &'static str> {
    UNDO_FILES.into_iter().flatten().chain([PINS_FILE])
}

/// Durably removes the pins of a copy that is not open, because its image may have changed without them.
pub(crate) fn remove_pins(directory: &dyn Directory) -> io::Result<()> {
    if directory.open(Path::new(PINS_FILE))?.is_none() {
        return Ok(());
    }
    directory.remove(Path::new(PINS_FILE))?;
    directory.sync()?;
    (UNDO_FILES.iter().flatten()).try_for_each(|name| directory.remove(Path::new(name)))
}

/// One pinned cut, as it is stored.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Pin {
    cut: Cut,
    /// The position of the last recovery point before the cut.
    position: Position,
    /// Where the cut lies in the log. It means nothing once there is an undo file.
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
    /// The open undo files, by their numbers.
    undos: [Option<Arc<Undo>>; PINS_MAX],
    published: PinnedCuts,
    pub patience: Patience,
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
            undos: Default::default(),
            published: Arc::clone(published),
            patience,
            is_unknown: true,
            has_changed_files: false,
        }
    }

    /// Reads the files, unless memory is known to match them. Damaged pins are discarded.
    pub(super) fn reload(&mut self) -> io::Result<()> {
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
        self.close_undos();
        self.pins.clear();
        self.file = LazySlot::Absent;
        // A creation or a removal that failed halfway may have reached only the cache.
        if self.has_changed_files {
            self.directory.sync()?;
        }
        if let Some((slot, pins)) = Slot::open(&*self.directory, Path::new(PINS_FILE))? {
            (self.file, self.pins) = (LazySlot::Open(slot), pins);
            for state in self.pins.iter().filter_map(|pin| pin.undo) {
                let undo = Undo::open(&*self.directory, state, &self.image)?;
                self.undos[state.number] = Some(Arc::new(undo));
            }
            // What was read may be what a failed sync left in the cache.
            self.store()?;
            self.remove_unused_undos()?;
        }
        self.is_unknown = false;
        self.publish();
        Ok(())
    }

    /// Durably gives up every pin. It needs no free space, and works in any state.
    pub(super) fn discard_all(&mut self) -> io::Result<()> {
        if !self.is_unknown && matches!(self.file, LazySlot::Absent) {
            return Ok(());
        }
        (self.is_unknown, self.has_changed_files) = (true, true);
        self.published.lock().clear();
        self.close_undos();
        self.pins.clear();
        self.file = LazySlot::Absent;
        self.directory.remove(Path::new(PINS_FILE))?;
        self.directory.sync()?;
        self.remove_unused_undos()?;
        self.is_unknown = false;
        Ok(())
    }

    /// Fails if the drive refuses a write to a new file too, for another reason than a lack of space.
    pub(super) fn check_drive(&self) -> io::Result<()> {
        let name = Path::new(PROBE_FILE);
        let written = self.directory.create(name).and_then(|file| {
            file.write_at(&[&[1; 4096]], 0)?;
            file.sync()
        });
        match written.and(self.directory.remove(name)) {
            Err(error) if is_out_of_space(&error) => Ok(()),
            result => result,
        }
    }

    /// Stores `arrived`, as far as there is room. Their places must be durable in the log, and no
    /// later write may be in the image.
    pub(super) fn add(&mut self, arrived: Vec<Pin>) -> io::Result<()> {
        if arrived.is_empty() {
            return Ok(());
        }
        self.change(|this| {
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
            this.remove_unused_undos()
        })
    }

    /// Returns the pin of `cut`, and its undo file if it has one.
    pub(super) fn find(&self, cut: CutId) -> Option<(Pin, Option<Arc<Undo>>)> {
        let pin = self.pins.iter().find(|pin| pin.cut.id == cut);
        let pin = pin.filter(|_| !self.is_unknown)?;
        let undo = pin.undo.and_then(|state| self.undos[state.number].clone());
        Some((pin.clone(), undo))
    }

    /// Returns the places of the pins that have no undo file, in the log's order.
    pub(super) fn places(&self) -> impl Iterator<Item = JournalOffset> {
        let in_log = self.pins.iter().filter(|pin| pin.undo.is_none());
        in_log.map(|pin| pin.place)
    }

    /// Gives an undo file to each pin up to `folded`. The image must hold exactly the writes before that
    /// place, and so equals each of those cuts.
    pub(super) fn pass(&mut self, folded: JournalOffset) -> io::Result<()> {
        let is_reached = move |pin: &Pin| pin.undo.is_none() && pin.place <= folded;
        if !self.pins.iter().any(is_reached) {
            return Ok(());
        }
        self.change(|this| {
            this.image.sync()?;
            for pin in this.pins.iter_mut().filter(|pin| is_reached(pin)) {
                let number = this.undos.iter().position(Option::is_none);
                let number = number.ok_or(io::ErrorKind::InvalidData)?;
                let (undo, state) =
                    Undo::create(&*this.directory, number, this.image.size_bytes())?;
                (this.undos[number], pin.undo) = (Some(Arc::new(undo)), Some(state));
            }
            this.store()
        })
    }

    /// Makes the pins independent of a log that has been folded up to `folded`, and that holds no
    /// later recovery point.
    pub(super) fn leave_log(&mut self, folded: JournalOffset) -> io::Result<()> {
        self.pass(folded)?;
        self.drop_those_in_log()
    }

    /// Releases the pins that have no undo file.
    pub(super) fn drop_those_in_log(&mut self) -> io::Result<()> {
        self.retain_pins(|pin| pin.undo.is_some())
    }

    /// Whether it is known that no pin is stored.
    pub(super) fn is_empty(&self) -> bool {
        !self.is_unknown && self.pins.is_empty()
    }

    /// Durably saves the blocks that `writes` are about to change, for each pin with an undo file.
    pub(super) fn save(&mut self, writes: &[WriteOp]) -> io::Result<()> {
        self.change(|this| {
            let mut has_saved = false;
            for state in this.pins.iter_mut().filter_map(|pin| pin.undo.as_mut()) {
                let undo = this.undos[state.number]
                    .as_ref()
                    .expect("a pin's undo file is open");
                let unsaved = undo.unsaved(writes, &this.image)?;
                let mut rest = &unsaved[..];
                while !rest.is_empty() {
                    let (mut bytes, bytes_max) = (0, this.directory.limits().fold_bytes);
                    let fitting = rest.iter().take_while(|piece| {
                        let fits = bytes < bytes_max;
                        bytes += piece.end - piece.start;
                        fits
                    });
                    let step;
                    (step, rest) = rest.split_at(fitting.count());
                    expect_room(&*this.directory, bytes)?;
                    undo.save(step, &this.image)?;
                }
                if !unsaved.is_empty() {
                    undo.sync(state)?;
                    has_saved = true;
                }
            }
            if has_saved {
                crash::point("undo-before-store");
                this.store()?;
            }
            Ok(())
        })
    }

    /// Runs a step that changes the files. If that finds no space or a bad sector, all pins are given up.
    fn change(&mut self, step: impl FnOnce(&mut Self) -> io::Result<()>) -> io::Result<()> {
        if std::mem::replace(&mut self.is_unknown, true) {
            return Err(VolumeError::Recovering.into());
        }
        match step(self).map_err(|error| self.patience.judge_for(Stake::CommonPoint, error)) {
            Ok(()) => self.is_unknown = false,
            Err(error) if is_corrupt(&error) => {
                tracing::error!(%error, "a standby cannot keep its common point");
                self.discard_all()?;
            }
            Err(error) if is_out_of_space(&error) => {
                tracing::error!(%error, "a standby has no space to keep its common point");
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
        *self.published.lock() = self.pins.iter().map(|pin| pin.cut.clone()).collect();
    }

    fn close_undos(&mut self) {
        let undos = std::mem::take(&mut self.undos);
        undos.into_iter().flatten().for_each(|undo| undo.close());
    }

    /// Removes the undo files of released pins. A reader that has one open can go on using it.
    fn remove_unused_undos(&mut self) -> io::Result<()> {
        for (number, files) in UNDO_FILES.iter().enumerate() {
            let mut used = self.pins.iter().filter_map(|pin| pin.undo);
            if used.all(|state| state.number != number) {
                self.undos[number] = None;
                (files.iter()).try_for_each(|name| self.directory.remove(Path::new(name)))?;
            }
        }
        Ok(())
    }
}
