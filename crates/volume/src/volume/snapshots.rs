//! Keeps a copy's snapshots, each as an instant in its history and a note of what the disk's record said of it.
//!
//! Invariant: a copy holds a snapshot only with both. The note is written first, and the history then holds the instant.
//! Suppose that damage makes the history give an instant up. Its note stays, so the copy still says that it has lost that
//! snapshot. Or suppose that the copy's files are put back from a file-level backup, so that the layers may not fit the image.
//! The notes are then removed as the copy is opened, and the instants are released because they have none.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use parking_lot::Mutex;
use tidewater_ownership::{Snapshot, SnapshotId};
use tidewater_version::FILE_FORMAT_STAMPS;

use super::Volume;
use crate::error::VolumeError;
use crate::history::{FrozenView, Holder, SNAPSHOT_FILES, Terms};
use crate::state::RecoveryPoint;
use crate::storage::{Directory, Reader, Writer};
use crate::tracking::Tracker;

/// The files hold no guest's data, so their salt need not be secret.
const SALT: u64 = u64::from_le_bytes(*b"tidesnap");
const LOST: &str = "its drive could not keep the old blocks";
/// A snapshot has no limit but its drive's space.
pub(super) const TERMS: Terms = Terms {
    pinned_bytes_max: u64::MAX,
    may_last: true,
};

/// The notes of one copy's snapshots.
#[derive(Debug, Default)]
pub(super) struct SnapshotNotes {
    /// Those whose instants the history has held, unless they have been released since. The lock is never held over I/O.
    kept: Mutex<Vec<Snapshot>>,
    /// Held while the files or the holders change.
    changing: Mutex<()>,
    is_read: AtomicBool,
}

/// Durably keeps the snapshots of a copy that is not open from being restored.
pub(super) fn distrust(directory: &dyn Directory) -> io::Result<()> {
    if crate::history::exists(directory)? {
        (SNAPSHOT_FILES.iter()).try_for_each(|name| directory.remove(Path::new(name)))?;
        directory.sync()?;
    }
    Ok(())
}

/// Runs `with` on the trackers of `volumes` after those in `started`, while none of them can stop.
fn with_trackers<T>(
    volumes: &[&Arc<Volume>],
    mut started: Vec<Arc<Tracker>>,
    with: &dyn Fn(&[Arc<Tracker>]) -> io::Result<T>,
) -> io::Result<T> {
    let Some((first, rest)) = volumes.split_first() else {
        return with(&started);
    };
    first.track(|tracker| {
        started.push(Arc::clone(tracker));
        with_trackers(rest, started, with)
    })
}

impl Volume {
    /// Takes one instant of these owners' disks, and durably keeps each part as its snapshot, with the size that the disk has
    /// then. All callers must list the copies in one order. After an error some may hold theirs. It blocks.
    pub fn take_snapshots(parts: &[(Arc<Self>, Snapshot)]) -> io::Result<()> {
        let volumes = Vec::from_iter(parts.iter().map(|(volume, _)| volume));
        // A handoff's drain waits for this, and then finds that its destination lacks the snapshot.
        let inside: Option<Vec<_>> = volumes.iter().map(|it| it.gate().try_enter()).collect();
        let _inside = inside.ok_or(VolumeError::TrackingStopped)?;
        Self::note_sound(parts);
        let _taking = Vec::from_iter(
            volumes
                .iter()
                .map(|it| it.image.history().expect_snapshot()),
        );
        // A write that has been acknowledged already has no room for these snapshots, so it must come before them.
        let views = with_trackers(&volumes, Vec::new(), &|trackers| {
            Tracker::open_frozen_views(trackers, TERMS)
        })?;
        let mut parts = parts.iter().zip(&views);
        let kept =
            parts.try_for_each(|((volume, snapshot), view)| volume.keep_snapshot(snapshot, view));
        for view in views.iter().filter(|_| kept.is_err()) {
            view.disconnect("the snapshot could not be taken");
        }
        kept
    }

    fn keep_snapshot(&self, snapshot: &Snapshot, view: &FrozenView) -> io::Result<()> {
        // Clients must never see two instants under one id.
        if self.has_snapshot(|it| it.id == snapshot.id) {
            return Err(VolumeError::InstantGivenUp.into());
        }
        let snapshot = Snapshot {
            size_bytes: view.size_bytes(),
            ..snapshot.clone()
        };
        self.keep_snapshot_by(snapshot, |holder| view.keep_for(holder))
    }

    /// Writes the note of `snapshot`, and then has `keep` give its instant to the holder.
    pub(super) fn keep_snapshot_by(
        &self,
        snapshot: Snapshot,
        keep: impl FnOnce(Holder) -> io::Result<()>,
    ) -> io::Result<()> {
        self.restore_snapshots()?;
        let _changing = self.snapshot_notes.changing.lock();
        let holder = Holder::Snapshot(snapshot.id);
        let history = self.image.history();
        if history.holders().contains(&holder) && !history.doubts(snapshot.id) {
            return Err(VolumeError::InstantGivenUp.into());
        }
        let mut notes = self.snapshot_notes.kept.lock().clone();
        notes.retain(|it| it.id != snapshot.id);
        notes.push(snapshot);
        self.state.raise_format(FILE_FORMAT_STAMPS)?;
        self.write_snapshot_notes(&notes)?;
        keep(holder)?;
        *self.snapshot_notes.kept.lock() = notes;
        Ok(())
    }

    /// Writes the two files in turn, each under another name first. So a crash leaves both whole, and a bad sector one.
    fn write_snapshot_notes(&self, notes: &[Snapshot]) -> io::Result<()> {
        let draft = Path::new("snapshots.new");
        for name in SNAPSHOT_FILES {
            let mut writer = Writer::new(self.directory.create(draft)?, SALT);
            (notes.iter()).try_for_each(|note| writer.append(note, &[]).map(drop))?;
            writer.sync_records()?;
            self.directory.rename(draft, Path::new(name))?;
        }
        self.directory.sync()
    }

    /// Reads the notes, and releases the instants that have none. The copy is opened even if this fails. It blocks.
    pub fn restore_snapshots(&self) -> io::Result<()> {
        let _changing = self.snapshot_notes.changing.lock();
        if !self.are_snapshots_unread() {
            return Ok(());
        }
        let mut notes = Vec::<Snapshot>::new();
        let mut read = |name: &str| {
            for file in self.directory.open(Path::new(name))?.into_iter() {
                let mut reader = Reader::new(file, SALT);
                while let Some((note, _)) = reader.read::<Snapshot>()? {
                    notes.extend(notes.iter().all(|it| it.id != note.id).then_some(note));
                }
            }
            io::Result::Ok(())
        };
        let [first, second] = SNAPSHOT_FILES.map(&mut read);
        let history = self.image.history();
        match (first, second) {
            (Err(error), Err(_)) => return Err(error),
            (Ok(()), Ok(())) => {
                let has_no_note = |holder| matches!(holder, Holder::Snapshot(id) if notes.iter().all(|it| it.id != id));
                history.release(&self.image, has_no_note)?;
            }
            // The file that cannot be read now may have further notes.
            _ => history.load(&self.image)?,
        }
        *self.snapshot_notes.kept.lock() = notes;
        self.snapshot_notes.is_read.store(true, SeqCst);
        Ok(())
    }

    /// Returns the snapshots that this copy holds, and those that it has had to give up. This never waits for I/O.
    fn noted_snapshots(&self) -> (Vec<Snapshot>, Vec<Snapshot>) {
        let notes = self.snapshot_notes.kept.lock().clone();
        let holders = notes
            .first()
            .map(|_| self.image.history().holders())
            .unwrap_or_default();
        (notes.into_iter()).partition(|it| holders.contains(&Holder::Snapshot(it.id)))
    }

    /// Returns the snapshots that this copy holds durably. This never waits for I/O.
    pub fn snapshots(&self) -> Vec<Snapshot> {
        self.noted_snapshots().0
    }

    /// Returns the snapshots that this copy has had to give up, each with the reason. This never waits for I/O.
    pub fn lost_snapshots(&self) -> Vec<(SnapshotId, String)> {
        Vec::from_iter(
            self.noted_snapshots()
                .1
                .iter()
                .map(|it| (it.id, LOST.to_owned())),
        )
    }

    /// Keeps the doubt about earlier snapshots from falling on those that are about to be taken.
    fn note_sound(parts: &[(Arc<Self>, Snapshot)]) {
        for (volume, Snapshot { id, .. }) in parts {
            let history = volume.image.history();
            if !volume.has_snapshot(|it| it.id == *id) {
                history.note_renewed(*id, history.doubt_count());
            }
        }
    }

    /// Returns those that it holds, and that may have wrong or missing blocks. This never waits for I/O.
    pub fn doubted_snapshots(&self) -> Vec<SnapshotId> {
        let held = self.snapshots().into_iter().map(|it| it.id);
        Vec::from_iter(held.filter(|id| self.image.history().doubts(*id)))
    }

    /// Returns how much old data is kept for the snapshots. This never waits for I/O.
    pub fn snapshot_bytes(&self) -> u64 {
        self.bytes_of_snapshots(|_| true)
    }

    /// The same for just those that `count`.
    pub fn bytes_of_snapshots(&self, counts: impl Fn(SnapshotId) -> bool) -> u64 {
        self.image.history().snapshot_bytes(counts)
    }

    /// Whether [`Volume::snapshots`] may be incomplete, because the files could not be read yet. This never waits for I/O.
    pub fn are_snapshots_unread(&self) -> bool {
        !self.snapshot_notes.is_read.load(SeqCst)
    }

    /// Opens a reader of the snapshot `id`, if this copy holds that. It blocks.
    pub fn open_snapshot(&self, id: SnapshotId) -> io::Result<Option<Arc<FrozenView>>> {
        self.restore_snapshots()?;
        let _changing = self.snapshot_notes.changing.lock();
        let (holder, point) = (Holder::Snapshot(id), RecoveryPoint::default());
        let view = FrozenView::open_held(&self.image, holder, point, u64::MAX.into())?;
        // A layer that has been received has the size of a later instant.
        let note = self.snapshots().into_iter().find(|it| it.id == id);
        Ok(view
            .zip(note)
            .map(|(view, note)| view.cut_to(note.size_bytes)))
    }

    /// Returns whether [`Volume::release_snapshots`] would have anything to do. This never waits for I/O.
    pub fn has_snapshot(&self, is_unwanted: impl Fn(&Snapshot) -> bool) -> bool {
        self.snapshot_notes.kept.lock().iter().any(is_unwanted)
    }

    /// Durably releases the snapshots that are unwanted, fails their readers, and leaves any merge to [`Volume::keep_up_history`]. It needs no
    /// free space, since their notes may stay in the files. It blocks.
    pub fn release_snapshots(&self, is_unwanted: impl Fn(&Snapshot) -> bool) -> io::Result<()> {
        let changing = self.snapshot_notes.changing.lock();
        let notes = self.snapshot_notes.kept.lock().clone();
        let (unwanted, rest): (Vec<_>, Vec<_>) = notes.into_iter().partition(is_unwanted);
        let unwanted = Vec::from_iter(unwanted.iter().map(|it| Holder::Snapshot(it.id)));
        let history = self.image.history();
        history.fail_readers_of(&unwanted, "it has been deleted");
        history.release(&self.image, |holder| unwanted.contains(&holder))?;
        if rest.is_empty() {
            (SNAPSHOT_FILES.iter()).try_for_each(|name| self.directory.remove(Path::new(name)))?;
        }
        *self.snapshot_notes.kept.lock() = rest;
        drop(changing);
        self.stop_tracking_if_unused()
    }
}
