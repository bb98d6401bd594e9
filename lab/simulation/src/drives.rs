//! Chooses the drives of a history, so that a new kind of fault leaves the draws of other histories alone.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;

/// How the drives of a history can fail, apart from each [`crate::Fault`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Drives {
    /// A failed sync costs only its own file writes.
    KeepingCaches,
    /// A failed sync may also make the drive drop its cache.
    #[default]
    DroppingCaches,
    /// The files beside the image also get bad sectors.
    WithBadSectors,
}

thread_local! {
    static CURRENT: Cell<Drives> = Cell::default();
    static HAS_CHECKSUMS: Cell<bool> = Cell::default();
    static IS_UPGRADING: Cell<bool> = Cell::default();
    static HAS_KEPT_BACKUPS: Cell<bool> = Cell::default();
    static SPOILT: RefCell<BTreeSet<String>> = RefCell::default();
}

/// Runs `history` with checksums on every image that this thread opens.
pub fn with_checksums<T>(history: impl FnOnce() -> T) -> T {
    let outer = HAS_CHECKSUMS.replace(true);
    let result = history();
    HAS_CHECKSUMS.set(outer);
    result
}

/// Runs `history` with copies that begin in the formats of an earlier release. Each may get later ones at any restart.
pub fn while_upgrading<T>(history: impl FnOnce() -> T) -> T {
    let outer = IS_UPGRADING.replace(true);
    let result = history();
    IS_UPGRADING.set(outer);
    result
}

/// Lets a copy that has just been opened take the formats that its cluster allows by now.
pub(crate) fn allow_formats(volume: &tidewater_volume::Volume) {
    match IS_UPGRADING.get().then(|| fastrand::u8(..8)) {
        None | Some(0) => volume.allow_newest_format(),
        Some(1) => volume.allow_previous_format(),
        Some(_) => {}
    }
}

pub(crate) fn has_checksums() -> bool {
    HAS_CHECKSUMS.get()
}

/// Runs `history` so that most of its frozen views become backups that outlast their agents.
pub fn with_kept_backups<T>(history: impl FnOnce() -> T) -> T {
    let outer = HAS_KEPT_BACKUPS.replace(true);
    let result = history();
    HAS_KEPT_BACKUPS.set(outer);
    result
}

pub(crate) fn has_kept_backups() -> bool {
    HAS_KEPT_BACKUPS.get()
}

impl Drives {
    /// Runs `history` on such drives. Returns the kinds of file that got a bad sector, which are their
    /// names without any number.
    pub fn run<T>(self, history: impl FnOnce() -> T) -> BTreeSet<String> {
        let outer = CURRENT.replace(self);
        history();
        CURRENT.set(outer);
        SPOILT.take()
    }

    pub(crate) fn current() -> Self {
        CURRENT.get()
    }

    pub(crate) fn note_spoilt(name: &str) {
        let parts = name.split('.').filter(|part| part.parse::<u8>().is_err());
        SPOILT.with_borrow_mut(|kinds| kinds.insert(Vec::from_iter(parts).join(".")));
    }
}
