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

use serde::{Deserialize, Serialize};
use tidewater_ownership::{CopyId, Position, Snapshot, SnapshotId};

use super::Volume;
use super::snapshots::TERMS;
use crate::error::VolumeError;
use crate::history::{Differences, FrozenView, Holder, Insertion, OldRun};
use crate::state::{Checkpoint, RecoveryPoint};
use crate::storage::{expect_room, is_corrupt};
use crate::tracking::ResumeState;
use crate::units::{BLOCK_BYTES, BlockBitmap, BlockRange, PackedBlocks, Runs, block_count};

/// A part of the list of the blocks that have been received covers this many.
const PART_BLOCKS: u64 = 1 << 20;
/// A check reads this much at a time.
const CHECK_BYTES: u64 = 4 << 20;

/// What an owner proposes to send.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SnapshotOffer {
    /// Tells this offer from all others, so that its transfer can be resumed.
    pub number: u64,
    /// The snapshot.
    pub snapshot: Snapshot,
    /// The next newer one that both copies hold.
    pub anchor: Option<SnapshotId>,
    /// Without that, a standby's recovery point must have reached this position.
    pub position: Position,
    /// About how much data will be sent.
    pub bytes: u64,
}

/// How far a replica had got as it took its image for the anchor.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct AnchorState {
    point: Option<Position>,
    checkpoint: Option<Checkpoint>,
    /// The blocks in which an heir's image may be ahead of its checkpoint.
    early_blocks: Runs,
}

/// The owner's end of one snapshot's transfer. Every method blocks.
#[derive(Debug)]
pub struct SnapshotSender {
    volume: Arc<Volume>,
    offer: SnapshotOffer,
    /// What the owner knew of the replica when it noted the blocks that this may lack, if its first pass was durably over.
    resume_state: Option<ResumeState>,
    lacking: Arc<BlockBitmap>,
    /// The blocks that the anchor is too small to have.
    beyond_anchor: BlockRange,
}

/// The replica's end. Every method blocks.
#[derive(Debug)]
pub struct SnapshotReceiver {
    volume: Arc<Volume>,
    offer: SnapshotOffer,
    insertion: Insertion,
    doubt_count: u64,
    /// Whether some blocks have come as marks, or the anchor's have.
    has_lost_blocks: bool,
    state: AnchorState,
}

impl Volume {
    /// Returns the snapshots that this copy holds, in the order of their layers.
    fn snapshots_in_order(&self) -> Vec<Snapshot> {
        let (notes, holders) = (self.snapshots(), self.image.history().holders());
        let note = |holder: &Holder| notes.iter().find(|it| Holder::Snapshot(it.id) == *holder);
        holders.iter().filter_map(note).cloned().collect()
    }

    /// Returns the last of those that is `wanted`. A replica that lacks it must take its image for the anchor.
    pub fn newest_snapshot(&self, wanted: impl Fn(&Snapshot) -> bool) -> Option<SnapshotId> {
        Some(self.snapshots_in_order().into_iter().rfind(wanted)?.id)
    }

    /// Returns the last that is `wanted` and that another copy, which `holds` these, lacks. It comes with the next, as its anchor.
    fn newest_lacking(
        &self,
        holds: &[SnapshotId],
        wanted: impl Fn(&Snapshot) -> bool,
    ) -> Option<(Snapshot, Option<Snapshot>)> {
        let mut in_order = self.snapshots_in_order();
        in_order.retain(wanted);
        let index = in_order.iter().rposition(|it| !holds.contains(&it.id))?;
        Some((in_order[index].clone(), in_order.get(index + 1).cloned()))
    }

    /// Whether this owner has recorded that `peer` has made a whole pass durable. This never waits for I/O.
    pub fn has_filled(&self, peer: CopyId) -> bool {
        let peer_tracker = self.tracker().and_then(|it| it.peer_tracker(peer));
        peer_tracker.is_some_and(|it| {
            it.backlog().resume_state().durable_cursor >= block_count(self.size_bytes())
        })
    }

    fn open_differences(
        &self,
        id: SnapshotId,
        anchor: Option<SnapshotId>,
        extra: Arc<BlockBitmap>,
        done: BlockBitmap,
    ) -> io::Result<Differences> {
        let view = self.open_snapshot(id)?.ok_or(VolumeError::InstantGivenUp)?;
        let (holder, anchor) = (Holder::Snapshot(id), anchor.map(Holder::Snapshot));
        Differences::new(view, holder, anchor, extra, done)
    }

    /// Reads the old blocks of every snapshot, and [trusts](Volume::trusted_snapshots) none if any is damaged. Each step is
    /// given to `run` with its size, and that may fail to end the check. It blocks.
    pub fn check_snapshots(
        &self,
        mut run: impl FnMut(u64, &mut dyn FnMut()) -> io::Result<()>,
    ) -> io::Result<()> {
        let all = self.snapshots_in_order();
        for (index, snapshot) in all.iter().enumerate() {
            let [extra, done] = [0, block_count(snapshot.size_bytes)].map(BlockBitmap::new);
            let next = all.get(index + 1).map(|it| it.id);
            let mut differences = self.open_differences(snapshot.id, next, extra.into(), done)?;
            let mut read = Ok(Some(Vec::new()));
            while matches!(read, Ok(Some(_))) {
                run(CHECK_BYTES, &mut || read = differences.read(CHECK_BYTES))?;
            }
            if differences.has_met_damage() || read.as_ref().is_err_and(is_corrupt) {
                tracing::error!(snapshot = %snapshot.name, "a snapshot's old blocks are damaged");
                return self.image.history().doubt_snapshots();
            }
            read?;
        }
        Ok(())
    }

    /// Returns the snapshots that this replica need not be sent by an owner that holds these. It blocks.
    pub fn trusted_snapshots(&self, owner_holds: &[SnapshotId]) -> io::Result<Vec<SnapshotId>> {
        self.restore_snapshots()?;
        self.image.history().end_doubt(owner_holds)?;
        let held = self.snapshots().into_iter().map(|it| it.id);
        Ok(held.filter(|id| !self.needs_anew(*id)).collect())
    }

    fn needs_anew(&self, id: SnapshotId) -> bool {
        self.image.history().doubts(id) && !self.image.history().is_incomplete(id)
    }

    /// Returns each of `blocks` of the snapshot `id` for an owner that has [lost it](Differences::lost_in), or nothing where this
    /// copy cannot vouch for its own. It fails if the snapshots cannot be read now. It blocks.
    pub fn lend_snapshot_blocks(
        &self,
        id: SnapshotId,
        blocks: &[(u64, Option<u32>)],
    ) -> io::Result<Vec<Vec<u8>>> {
        let (view, is_doubted) = (self.open_snapshot(id)?, self.image.history().doubts(id));
        let lend = |&(block, sum): &(u64, Option<u32>)| {
            (view.as_ref().filter(|_| sum.is_some() || !is_doubted))?.lend(block, sum)
        };
        Ok(blocks
            .iter()
            .map(|it| lend(it).unwrap_or_default())
            .collect())
    }

    /// Notes that this owner has found the snapshot `id` to lack blocks, so that it reports that as damaged. It blocks.
    pub fn note_damaged_snapshot(&self, id: SnapshotId) -> io::Result<()> {
        match self.image.history().doubts(id) {
            true => Ok(()),
            false => self.image.history().doubt_snapshots(),
        }
    }

    /// Makes room for the snapshots that `will_be_sent`, by releasing those of them that are in doubt. It blocks.
    pub fn release_doubted_snapshots(&self, will_be_sent: &[SnapshotId]) -> io::Result<()> {
        let mut doubted = Vec::from_iter(self.snapshots().iter().map(|it| it.id));
        doubted.retain(|id| will_be_sent.contains(id) && self.needs_anew(*id));
        match doubted.is_empty() {
            true => Ok(()),
            false => self.release_snapshots(|it| doubted.contains(&it.id)),
        }
    }
}

impl SnapshotSender {
    /// Begins to send `peer` the newest of the `wanted` snapshots that are not among those which it `holds`, if there is one.
    pub fn begin(
        volume: &Arc<Volume>,
        peer: CopyId,
        holds: &[SnapshotId],
        wanted: impl Fn(&Snapshot) -> bool,
    ) -> io::Result<Option<Self>> {
        let Some((snapshot, anchor)) = volume.newest_lacking(holds, wanted) else {
            return Ok(None);
        };
        let tracker = volume.tracker().ok_or(VolumeError::TrackingStopped)?;
        let peer_tracker = (tracker.peer_tracker(peer)).ok_or(VolumeError::TrackingStopped)?;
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
            resume_state: is_known.then_some(last),
            lacking: lacking.into(),
            ..Self::new(volume, snapshot, anchor, position)?
        }))
    }

    /// Like [`Self::begin`], on a standby. The other copy's image must be this one's recovery point.
    pub fn begin_on_standby(
        volume: &Arc<Volume>,
        holds: &[SnapshotId],
        wanted: impl Fn(&Snapshot) -> bool,
    ) -> io::Result<Option<Self>> {
        let Some((snapshot, anchor)) = volume.newest_lacking(holds, wanted) else {
            return Ok(None);
        };
        // This brings the image to that point, so that the layers have all that differs.
        let view = volume.replica.open_frozen_view(0)?;
        let position = view.ok_or(VolumeError::StandbyElsewhere)?.point().position;
        Self::new(volume, snapshot, anchor, position).map(Some)
    }

    fn new(
        volume: &Arc<Volume>,
        snapshot: Snapshot,
        anchor: Option<Snapshot>,
        position: Position,
    ) -> io::Result<Self> {
        let blocks = block_count(snapshot.size_bytes);
        // The layers are in another order than their instants if this copy once held a snapshot that its owner lacked.
        let smaller = anchor
            .as_ref()
            .filter(|it| it.size_bytes < snapshot.size_bytes);
        let beyond_anchor = BlockRange::new(
            smaller.map_or(blocks, |it| it.size_bytes / BLOCK_BYTES),
            blocks,
        );
        let anchor = anchor.map(|it| it.id);
        let bytes = (volume.image.history())
            .bytes_between(Holder::Snapshot(snapshot.id), anchor.map(Holder::Snapshot))?;
        Ok(Self {
            volume: Arc::clone(volume),
            offer: SnapshotOffer {
                number: volume.directory.salt()?,
                snapshot,
                anchor,
                position,
                bytes,
            },
            resume_state: None,
            lacking: BlockBitmap::new(0).into(),
            beyond_anchor,
        })
    }

    /// Returns what the replica must be told first.
    pub fn offer(&self) -> &SnapshotOffer {
        &self.offer
    }

    /// Returns what to send to a replica that has taken the offer in this `state`, and has `received` some blocks already. Fails
    /// if it was too far behind.
    pub fn accept(
        &self,
        state: &AnchorState,
        received: &[PackedBlocks],
    ) -> io::Result<Differences> {
        let SnapshotOffer {
            snapshot,
            anchor,
            position,
            ..
        } = &self.offer;
        let [extra, done] = [(); 2].map(|()| BlockBitmap::new(block_count(snapshot.size_bytes)));
        received.iter().for_each(|it| done.set_packed(it, u64::MAX));
        let mut extra = Arc::new(extra);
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
                    extra = Arc::clone(&self.lacking);
                }
                _ => return Err(VolumeError::StandbyElsewhere.into()),
            }
            // The replica may have been sent writes that have only been staged here.
            self.volume.apply_staged()?;
        }
        (state.early_blocks.iter().chain([&self.beyond_anchor]))
            .filter_map(|it| it.overlap(extra.whole_disk()))
            .for_each(|it| extra.set(it));
        self.volume
            .open_differences(snapshot.id, *anchor, extra, done)
    }
}

impl SnapshotReceiver {
    /// Takes the anchor that `offer` asks for.
    pub fn begin(volume: &Arc<Volume>, offer: &SnapshotOffer) -> io::Result<Self> {
        expect_room(&*volume.directory, offer.bytes)?;
        let doubt_count = volume.image.history().doubt_count();
        let (anchor, state) = Self::take_anchor(volume, offer)?;
        let insertion = Insertion::begin(anchor, offer.snapshot.size_bytes)?;
        Ok(Self::new(volume, offer, insertion, doubt_count, state))
    }

    /// Takes `offer` in the place of this one's. If that is a new one of the same snapshot, as after the owner's restart, the
    /// blocks that have come are kept. They are the snapshot's own, whatever the anchor is.
    pub fn resume(self, offer: &SnapshotOffer) -> io::Result<Self> {
        let volume = Arc::clone(&self.volume);
        if self.offer.number == offer.number {
            return Ok(self);
        }
        let doubt_count = volume.image.history().doubt_count();
        let is_same = self.offer.snapshot.id == offer.snapshot.id && !self.has_lost_blocks;
        if let Some(insertion) = Some(self.insertion).filter(|_| is_same) {
            let (anchor, state) = Self::take_anchor(&volume, offer)?;
            if let Some(insertion) = insertion.with_anchor(anchor) {
                // The former anchor's layer would otherwise be given every block that is added.
                volume.keep_up_history()?;
                return Ok(Self::new(&volume, offer, insertion, doubt_count, state));
            }
        }
        Self::begin(&volume, offer)
    }

    fn new(
        volume: &Arc<Volume>,
        offer: &SnapshotOffer,
        insertion: Insertion,
        doubt_count: u64,
        state: AnchorState,
    ) -> Self {
        Self {
            volume: Arc::clone(volume),
            offer: offer.clone(),
            insertion,
            doubt_count,
            has_lost_blocks: (offer.anchor)
                .is_some_and(|it| volume.image.history().is_incomplete(it)),
            state,
        }
    }

    fn take_anchor(
        volume: &Volume,
        offer: &SnapshotOffer,
    ) -> io::Result<(Arc<FrozenView>, AnchorState)> {
        volume.restore_snapshots()?;
        volume.image.history().merge_if_crowded(&volume.image);
        volume
            .state
            .raise_format(tidewater_version::FILE_FORMAT_STAMPS)?;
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
            None => {
                let inherited = volume.replica.inherited()?;
                state.early_blocks = inherited.map(|it| it.early_blocks).unwrap_or_default();
                let opened = volume.replica.open_unfinished_image(TERMS)?;
                state.checkpoint = opened.as_ref().and_then(|(_, checkpoint)| *checkpoint);
                opened.map(|(view, _)| view)
            }
        };
        let size_bytes = offer.snapshot.size_bytes;
        let anchor = anchor.filter(|_| volume.size_bytes() >= size_bytes);
        let anchor = anchor.filter(|it| offer.anchor.is_some() || it.size_bytes() >= size_bytes);
        Ok((anchor.ok_or(VolumeError::StandbyElsewhere)?, state))
    }

    /// Returns the offer that this has taken.
    pub fn offer(&self) -> &SnapshotOffer {
        &self.offer
    }

    /// Returns what the owner must be told next, which is also the list of the blocks that have been added.
    pub fn state(&self) -> (AnchorState, Vec<PackedBlocks>) {
        let added = &self.insertion.added;
        let parts =
            (added.whole_disk().pieces(PART_BLOCKS)).map(|it| Runs::from_iter(added.runs(it)));
        let parts = parts.filter(|it| !it.is_empty()).map(PackedBlocks::from);
        (self.state.clone(), parts.collect())
    }

    /// Takes some of what the owner's [`Differences`] have read. After an error it must be dropped.
    pub fn add(&mut self, runs: &[OldRun]) -> io::Result<()> {
        let end = block_count(self.offer.snapshot.size_bytes);
        let fits = |OldRun { blocks, data }: &OldRun| {
            blocks.start < blocks.end
                && blocks.end <= end
                && (data.is_empty() || data.len() as u64 == blocks.len_bytes())
        };
        let image = &self.volume.image;
        self.has_lost_blocks |=
            (runs.iter().filter(|it| fits(it))).any(|it| it.lost_in(image).next().is_some());
        match runs.iter().all(fits) {
            true => self.insertion.add(runs),
            false => Err(io::Error::new(
                io::ErrorKind::InvalidInput,
                "these are no blocks of the snapshot",
            )),
        }
    }

    /// Durably keeps the snapshot, if it has been given all the blocks of the owner's [count](Differences::count).
    pub fn finish(self, count: u64) -> io::Result<()> {
        let Self {
            volume,
            offer,
            insertion,
            doubt_count,
            has_lost_blocks,
            ..
        } = self;
        if insertion.added.set_bytes() / BLOCK_BYTES != count {
            return Err(io::Error::new(
                io::ErrorKind::InvalidInput,
                "the snapshot is incomplete",
            ));
        }
        let id = offer.snapshot.id;
        if has_lost_blocks {
            volume.image.history().note_incomplete(id, doubt_count)?;
        }
        volume.keep_snapshot_by(offer.snapshot, |holder| insertion.finish(holder))?;
        if !has_lost_blocks {
            volume.image.history().note_renewed(id, doubt_count);
        }
        Ok(())
    }
}
