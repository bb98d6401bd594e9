//! Tells another program's changes of an open file from this process's own.
//!
//! The file's time of change is noted whenever the last of this process's changes has ended, and is compared
//! before the next begins. Only a change that overlaps one of those goes unseen. Reading the time may block, so
//! a file is not watched while guests write to it.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

use parking_lot::Mutex;

/// Watches one open file, between [`EditWatch::start`] and [`EditWatch::stop`].
#[derive(Debug)]
pub struct EditWatch {
    file: Arc<fs::File>,
    is_on: AtomicBool,
    /// How often the file has been found changed by another program.
    edits: AtomicU64,
    state: Mutex<State>,
}

#[derive(Debug, Default)]
struct State {
    /// How many of this process's changes are under way.
    changes: usize,
    /// The time of change that this process has left. It is `None` if that could not be read.
    expected: Option<(i64, i64)>,
    /// Whether an edit has been found since [`EditWatch::start`].
    is_edited: bool,
}

/// A change by this process that is under way, until this is dropped.
#[derive(Debug)]
pub(super) struct OwnChange<'a>(&'a EditWatch);

impl EditWatch {
    pub(super) fn new(file: &Arc<fs::File>) -> Self {
        Self {
            file: Arc::clone(file),
            is_on: false.into(),
            edits: 0.into(),
            state: Mutex::default(),
        }
    }

    /// Takes the file as it is now for unedited. It blocks.
    pub(crate) fn start(&self) {
        let mut state = self.state.lock();
        self.is_on.store(true, SeqCst);
        (state.expected, state.is_edited) = (self.time_of_change(), false);
    }

    /// Stops watching. This never blocks.
    pub(crate) fn stop(&self) {
        self.is_on.store(false, SeqCst);
    }

    /// Whether the file is being watched, and nothing else has changed it since that began. It blocks.
    pub(crate) fn is_unedited(&self) -> bool {
        self.edits();
        self.is_on.load(SeqCst) && !self.state.lock().is_edited
    }

    /// Returns a number that rises whenever another program has changed the file while it was watched. It
    /// blocks only while the file is watched.
    pub(crate) fn edits(&self) -> u64 {
        if self.is_on.load(SeqCst) {
            self.compare(&mut self.state.lock());
        }
        self.edits.load(SeqCst)
    }

    /// Call before the file or its attributes are changed.
    pub(super) fn begin_change(&self) -> Option<OwnChange<'_>> {
        self.is_on.load(SeqCst).then(|| {
            let mut state = self.state.lock();
            self.compare(&mut state);
            state.changes += 1;
            OwnChange(self)
        })
    }

    fn compare(&self, state: &mut State) {
        if state.changes > 0 {
            return;
        }
        let found = self.time_of_change();
        if found.is_none() || found != state.expected {
            (state.expected, state.is_edited) = (found, true);
            self.edits.fetch_add(1, SeqCst);
        }
    }

    fn time_of_change(&self) -> Option<(i64, i64)> {
        let file = self.file.metadata().ok()?;
        Some((file.ctime(), file.ctime_nsec()))
    }
}

impl Drop for OwnChange<'_> {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        state.changes -= 1;
        if state.changes == 0 {
            state.expected = self.0.time_of_change();
        }
    }
}
