//! An owner's part in backups: their change records, and frozen views of the owner's own image.
//!
//! A backup's *change record* is a backlog from which nothing is ever sent. So it lists every block that
//! has been written since it began, and survives crashes and handoffs as any backlog does. A backup
//! takes three steps, while the guest goes on writing:
//!
//! 1. The owner begins the new backup's change record.
//! 2. The owner or its standby opens a frozen view, at that position or a later one.
//! 3. The owner logs every write that the frozen view may hold, and then *confirms* the new record. Only
//!    after that does it read the change record of the earlier backup.
//!
//! The earlier record therefore reaches at least to the frozen view, and the new one starts no later than
//! the frozen view. Writes that are made during the steps are in both, which is harmless.
//!
//! Only a confirmed record is used. An owner that is rolled back to before step 3 could lack writes
//! that are in the backup, and have no record of them.

use std::io;
use std::sync::Arc;

use tidewater_device::ChangeExtent;
use tidewater_ownership::{BackupId, CopyId, Position};

use super::Volume;
use crate::error::VolumeError;
use crate::history::{FrozenView, Terms};
use crate::replica::StandbyChanges;
use crate::tracking::{PeerTracker, ResumeState, Tracker};
use crate::units::{BlockBitmap, BlockRange, ByteRange, PackedBlocks, block_count, overlap};

/// A change record is confirmed by completing this checkpoint, which covers no blocks.
const CONFIRMED: u64 = 1;
/// The largest record that a new owner takes over from its time as a standby. It is enough for any changes
/// to 1 TiB, and fits in one entry of the change index. The guest waits while that entry is written.
const ADOPTED_BYTES_MAX: usize = 33 << 20;
/// Bounds the size of one reply. The client asks again for the rest of its range.
const CHANGED_RUNS_MAX: usize = 1024;

impl Volume {
    /// Durably begins the change record of backup `id`, and returns a position that covers every write
    /// made so far. The backup's frozen view must be at that position or later. It blocks.
    pub fn begin_change_record(&self, id: BackupId) -> io::Result<Position> {
        self.track(|tracker| {
            // An export may have been made with the record that is there.
            if tracker.peer_tracker(id.as_peer()).is_some() {
                return Err(VolumeError::ChangeRecordExists.into());
            }
            tracker.apply_staged()?;
            // A crash before a tracker's first sync would invalidate all of its backlogs.
            tracker.sync_image()?;
            let resume_state = ResumeState {
                durable_cursor: block_count(self.size_bytes()),
                ..ResumeState::new(id.as_peer(), self.directory.salt()?, false)
            };
            tracker.reset_peer_tracker(resume_state, PackedBlocks::default())?;
            Ok(tracker.position(tracker.applied_sequence()))
        })
    }

    /// Lets later backups rely on the change record of backup `id`, whose frozen view has been opened. It
    /// blocks.
    pub fn confirm_change_record(&self, id: BackupId) -> io::Result<()> {
        let tracker = self.tracker().ok_or(VolumeError::TrackingStopped)?;
        let record = tracker.peer_tracker(id.as_peer());
        let record = record.ok_or(VolumeError::TrackingStopped)?;
        // A sync standby's frozen view may hold writes that have only been staged here.
        tracker.apply_staged()?;
        record.backlog().begin_checkpoint(CONFIRMED);
        tracker.complete_checkpoint(&record, CONFIRMED)
    }

    /// Returns the blocks that have been written since backup `id`, in parts of bounded size, or `None`
    /// if they are not known. Staged writes are left out. It blocks.
    pub fn changes_since(&self, id: BackupId) -> Option<Vec<PackedBlocks>> {
        let record = self.confirmed_record(id)?;
        // Writes to the blocks by which the disk has grown are not recorded.
        let grown = record.backlog().unscanned();
        let mut parts = Vec::from_iter((!grown.is_empty()).then(|| vec![grown].into()));
        let mut rest = BlockRange::new(0, grown.start);
        while !rest.is_empty() {
            parts.push(record.backlog().summary_part(&mut rest));
        }
        Some(parts)
    }

    /// Like [`Volume::changes_since`], for the record that `standby` has begun. It fails until a comparison by hash
    /// is durably over, because that hides from the standby each write which leaves a block as it was. It blocks.
    pub fn changes_to_share(
        &self,
        id: BackupId,
        standby: CopyId,
    ) -> io::Result<Option<Vec<PackedBlocks>>> {
        let peer_tracker = self.tracker().and_then(|it| it.peer_tracker(standby));
        let resume_state = peer_tracker.map(|it| it.backlog().resume_state());
        let blocks = block_count(self.size_bytes());
        if resume_state.is_none_or(|it| it.compare && it.durable_cursor < blocks) {
            return Err(VolumeError::StandbyElsewhere.into());
        }
        // The standby may have folded writes that have only been staged here.
        self.apply_staged()?;
        Ok(self.changes_since(id))
    }

    /// Returns whether [`Volume::changes_since`] knows the changes since backup `id`. It blocks.
    pub fn has_change_record(&self, id: BackupId) -> bool {
        self.confirmed_record(id).is_some()
    }

    fn confirmed_record(&self, id: BackupId) -> Option<Arc<PeerTracker>> {
        let record = self.tracker()?.peer_tracker(id.as_peer())?;
        let checkpoint = record.backlog().resume_state().durable_checkpoint;
        (checkpoint == CONFIRMED).then_some(record)
    }

    /// Prepares a copy that has won an epoch to be written by a guest. The change records that it kept as a
    /// standby become an owner's, unless a cutover has brought those. It blocks.
    pub fn become_owner(&self) -> io::Result<()> {
        self.become_owner_with(false)
    }

    /// Like [`Volume::become_owner`]. If the copy `keeps_pins`, a [`crate::StandbyGroup`] can still open its VM's
    /// last common point, until [`crate::Replica::discard_pins`] is called.
    pub fn become_owner_with(&self, keeps_pins: bool) -> io::Result<()> {
        self.replica.become_owner(keeps_pins)?;
        for record in self.replica.change_records() {
            if !self.has_change_record(record.id)
                && let Err(error) = self.adopt(&record)
            {
                tracing::warn!(%error, "cannot take a backup's change record over");
            }
        }
        // They would miss the guest's writes.
        self.replica.discard_change_records()
    }

    fn adopt(&self, record: &StandbyChanges) -> io::Result<()> {
        let disk = record.blocks.whole_disk();
        let changed = record.pack(disk);
        if changed.len_bytes() > ADOPTED_BYTES_MAX {
            let bytes = changed.len_bytes();
            return Err(VolumeError::RecordTooLarge { bytes }.into());
        }
        let resume_state = ResumeState {
            durable_checkpoint: CONFIRMED,
            durable_cursor: disk.end,
            ..ResumeState::new(record.id.as_peer(), self.directory.salt()?, false)
        };
        self.track(|tracker| {
            tracker.sync_image()?;
            tracker.reset_peer_tracker(resume_state, changed).map(drop)
        })
    }

    /// Opens a reader of this owner's disk as it is now. Each block that the guest overwrites is first
    /// saved for the reader, which is disconnected once that would take more than its `terms` allow.
    ///
    /// Writes are tracked for as long as the reader is connected. Call
    /// [`Volume::stop_tracking_if_unused`] after it has gone. It blocks.
    pub fn open_owner_view(&self, terms: impl Into<Terms>) -> io::Result<Arc<FrozenView>> {
        self.track(|tracker| tracker.open_frozen_view(terms.into()))
    }

    /// Like [`Volume::open_owner_view`], but returns `None` unless the gate is open. No handoff can
    /// retire the copy before the frozen view exists.
    pub fn open_view_if_serving(
        &self,
        pinned_bytes_max: u64,
    ) -> io::Result<Option<Arc<FrozenView>>> {
        let permit = self.gate().try_enter();
        (permit.map(|_inside| self.open_owner_view(pinned_bytes_max))).transpose()
    }

    /// Like [`Volume::open_owner_view`], for one instant of all of `volumes`, which must be tracked.
    /// If there are several, their guests' writes wait until the staged ones have reached the images.
    pub fn open_owner_views(
        volumes: &[Arc<Self>],
        terms: impl Into<Terms>,
    ) -> io::Result<Vec<Arc<FrozenView>>> {
        if let [volume] = volumes {
            return Ok(vec![volume.open_owner_view(terms)?]);
        }
        let trackers: Option<Vec<_>> = volumes.iter().map(|volume| volume.tracker()).collect();
        let trackers = trackers.ok_or(VolumeError::TrackingStopped)?;
        Tracker::open_frozen_views(&trackers, terms.into())
    }
}

/// The blocks that a backup's export marks as changed.
#[derive(Debug)]
pub struct ChangedBlocks {
    pub(super) blocks: BlockBitmap,
    size_bytes: u64,
}

impl ChangedBlocks {
    /// Returns an empty set, for a disk of `size_bytes`.
    pub fn new(size_bytes: u64) -> Self {
        Self {
            blocks: BlockBitmap::new(block_count(size_bytes)),
            size_bytes,
        }
    }

    /// Adds those blocks of `part` that lie within the disk.
    pub fn add(&self, part: &PackedBlocks) {
        self.blocks.set_packed(part, u64::MAX);
    }

    /// Returns the size of the changed blocks.
    pub fn len_bytes(&self) -> u64 {
        self.blocks.set_bytes().min(self.size_bytes)
    }

    /// Describes `bytes`, or a first part of it, as alternating unchanged and changed extents.
    pub fn extents(&self, bytes: ByteRange) -> Vec<ChangeExtent> {
        let runs = self.blocks.runs(BlockRange::covering(bytes.clone()));
        let changed = runs.filter_map(|run| overlap(&run.to_bytes(self.size_bytes), &bytes));
        let end = std::iter::once(bytes.end..bytes.end);
        let mut extents = Vec::new();
        let mut offset = bytes.start;
        for run in changed.chain(end).take(CHANGED_RUNS_MAX) {
            let lengths = [(run.start - offset, false), (run.end - run.start, true)];
            extents.extend(lengths.map(|(length, is_changed)| ChangeExtent { length, is_changed }));
            offset = run.end;
        }
        extents.retain(|extent| extent.length > 0);
        extents
    }
}
