//! Gives a replica a snapshot that its owner holds, as the blocks in which it differs from an instant that the replica has.
//!
//! Invariant: every block in which the replica's *anchor* may differ from the snapshot is sent. The anchor is the next newer
//! snapshot that both hold, and the layers between the two list those blocks. If there is none, it is the replica's image at
//! whatever moment it gets the offer, so no stream has to stop at a cut.
//!
//! Suppose that a snapshot is taken, the guest overwrites block 7, and block 9 has yet to be copied to a move's destination.
//! The owner notes that the destination may lack block 9, and only then makes its offer. The destination takes its anchor. The
//! owner now looks up what has been overwritten since the snapshot, which covers all that the anchor can have, and sends both blocks.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_ownership::{CopyId, Position, Snapshot, SnapshotId};

use super::Volume;
use super::snapshots::TERMS;
use crate::error::VolumeError;
use crate::history::{FrozenView, Holder, Insertion};
use crate::state::{Checkpoint, RecoveryPoint};
use crate::tracking::ResumeState;
use crate::units::{BLOCK_BYTES, BlockBitmap, BlockRange, block_count};

/// About this many blocks are sent at a time.
const STEP_BLOCKS: u64 = 256;

/// What an owner proposes to send.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SnapshotOffer {
    /// The snapshot.
    pub snapshot: Snapshot,
    /// The next newer one that both copies hold.
    pub anchor: Option<SnapshotId>,
    /// Without that, a standby's recovery point must have reached this position.
    pub position: Position,
}

/// How far a replica had got as it took its image for the anchor.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct AnchorState {
    point: Option<Position>,
    checkpoint: Option<Checkpoint>,
}

/// The owner's end of one snapshot's transfer. Every method blocks.
#[derive(Debug)]
pub struct SnapshotSender {
    volume: Arc<Volume>,
    offer: SnapshotOffer,
    view: Arc<FrozenView>,
    /// What the owner knew of the replica when it noted the blocks that this may lack, if its first pass was durably over.
    resume_state: Option<ResumeState>,
    lacking: BlockBitmap,
    unsent: BlockBitmap,
}

/// The replica's end. Every method blocks.
#[derive(Debug)]
pub struct SnapshotReceiver {
    volume: Arc<Volume>,
    snapshot: Snapshot,
    insertion: Insertion,
    state: AnchorState,
    /// No block before this one may come any more.
    next_block: u64,
}

impl SnapshotSender {
    /// Begins to send `peer` the newest of the `wanted` snapshots that are not among those which it `holds`, if there is one.
    pub fn begin(
        volume: &Arc<Volume>,
        peer: CopyId,
        holds: &[SnapshotId],
        wanted: impl Fn(&Snapshot) -> bool,
    ) -> io::Result<Option<Self>> {
        let (notes, holders) = (volume.snapshots(), volume.image.history().holders());
        let note = |holder: &Holder| notes.iter().find(|it| Holder::Snapshot(it.id) == *holder);
        let in_order = Vec::from_iter(holders.iter().filter_map(note).filter(|it| wanted(it)));
        let Some(index) = in_order.iter().rposition(|it| !holds.contains(&it.id)) else {
            return Ok(None);
        };
        let (snapshot, anchor) = (
            in_order[index].clone(),
            in_order.get(index + 1).map(|it| it.id),
        );
        let view = volume
            .open_snapshot(snapshot.id)?
            .ok_or(VolumeError::InstantGivenUp)?;
        let tracker = volume.tracker().ok_or(VolumeError::TrackingStopped)?;
        let peer_tracker = tracker
            .peer_tracker(peer)
            .ok_or(VolumeError::TrackingStopped)?;
        tracker.apply_staged()?;
        let position = tracker.position(tracker.applied_sequence());

        let blocks = block_count(snapshot.size_bytes);
        let (lacking, first) = (
            BlockBitmap::new(blocks),
            peer_tracker.backlog().resume_state(),
        );
        let mut rest = BlockRange::new(0, if anchor.is_some() { 0 } else { blocks });
        while !rest.is_empty() {
            lacking.set_packed(&peer_tracker.backlog().summary_part(&mut rest), u64::MAX);
        }
        // A checkpoint may have cleared some blocks meanwhile.
        let last = peer_tracker.backlog().resume_state();
        let is_known = first.lineage == last.lineage
            && first.durable_cursor >= blocks
            && last.durable_cursor >= blocks;
        Ok(Some(Self {
            volume: Arc::clone(volume),
            offer: SnapshotOffer {
                snapshot,
                anchor,
                position,
            },
            view,
            resume_state: is_known.then_some(last),
            lacking,
            unsent: BlockBitmap::new(blocks),
        }))
    }

    /// Returns what the replica must be told first.
    pub fn offer(&self) -> &SnapshotOffer {
        &self.offer
    }

    /// Works out what to send to a replica that has taken the offer in this `state`. Fails if it was too far behind.
    pub fn accept(&mut self, state: AnchorState) -> io::Result<()> {
        let SnapshotOffer {
            snapshot,
            anchor,
            position,
        } = &self.offer;
        if anchor.is_none() {
            let is_resumed = |(own, theirs): (ResumeState, Checkpoint)| {
                own.lineage == theirs.lineage && theirs.number >= own.durable_checkpoint.max(1)
            };
            match state.point {
                Some(point) if point >= *position && point.epoch == position.epoch => {}
                None if self
                    .resume_state
                    .zip(state.checkpoint)
                    .is_some_and(is_resumed) =>
                {
                    std::mem::swap(&mut self.unsent, &mut self.lacking);
                }
                _ => return Err(VolumeError::StandbyElsewhere.into()),
            }
            // The replica may have been sent writes that have only been staged here.
            self.volume.apply_staged()?;
        }
        let history = self.volume.image.history();
        history.mark_differences(
            Holder::Snapshot(snapshot.id),
            anchor.map(Holder::Snapshot),
            &self.unsent,
        )
    }

    /// Returns some more runs of blocks, each with the number of its first. There are none once all have been returned.
    pub fn next_runs(&mut self) -> io::Result<Vec<(u64, Bytes)>> {
        let (mut runs, mut left) = (Vec::new(), STEP_BLOCKS);
        while left > 0
            && let Some(run) = self.unsent.take_run(self.unsent.whole_disk(), left)
        {
            let data = self
                .view
                .read_with_marks(run.to_bytes(self.offer.snapshot.size_bytes));
            runs.push((run.start, data.map_err(io::Error::other)?.into()));
            left -= run.len();
        }
        self.view.check().map_err(io::Error::other).map(|()| runs)
    }
}

impl SnapshotReceiver {
    /// Takes the anchor that `offer` asks for.
    pub fn begin(volume: &Arc<Volume>, offer: &SnapshotOffer) -> io::Result<Self> {
        volume.state.raise_format(tidewater_version::FILE_FORMAT)?;
        let mut state = AnchorState::default();
        let anchor = match offer.anchor.map(Holder::Snapshot) {
            Some(holder) => FrozenView::open_held(
                &volume.image,
                holder,
                RecoveryPoint::default(),
                u64::MAX.into(),
            )?,
            None if volume.replica.has_unproven_point() => None,
            None if volume.replica.point().is_some() => {
                let view = volume.replica.open_frozen_view(TERMS)?;
                view.inspect(|it| state.point = Some(it.point().position))
            }
            None => volume
                .replica
                .open_unfinished_image(TERMS)?
                .map(|(view, checkpoint)| {
                    state.checkpoint = checkpoint;
                    view
                }),
        };
        let anchor = anchor.filter(|it| it.size_bytes() >= offer.snapshot.size_bytes);
        Ok(Self {
            volume: Arc::clone(volume),
            snapshot: offer.snapshot.clone(),
            insertion: Insertion::begin(anchor.ok_or(VolumeError::StandbyElsewhere)?)?,
            state,
            next_block: 0,
        })
    }

    /// Returns what the owner must be told next.
    pub fn state(&self) -> AnchorState {
        self.state
    }

    /// Takes one of the runs that [`SnapshotSender::next_runs`] has returned.
    pub fn add(&mut self, first: u64, data: &Bytes) -> io::Result<()> {
        let end = first
            .saturating_mul(BLOCK_BYTES)
            .saturating_add(data.len() as u64);
        let size_bytes = self.snapshot.size_bytes.min(self.insertion.size_bytes());
        if first < self.next_block
            || end > size_bytes
            || (end < size_bytes && !end.is_multiple_of(BLOCK_BYTES))
        {
            return Err(io::Error::new(
                io::ErrorKind::InvalidInput,
                "a snapshot's blocks are out of order",
            ));
        }
        self.next_block = block_count(end);
        self.insertion.add(first, data)
    }

    /// Durably keeps the snapshot, all of whose runs have been added.
    pub fn finish(self) -> io::Result<()> {
        let Self {
            volume,
            snapshot,
            insertion,
            ..
        } = self;
        volume.keep_snapshot_by(snapshot, |holder| insertion.finish(holder))
    }
}
