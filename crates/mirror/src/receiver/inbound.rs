//! Checks the frames of one stream, and applies them to a replica.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use tidewater_ownership::{BACKUPS_MAX, CopyId, Epoch, UNIT_DISKS_MAX};
use tidewater_volume::{
    COUNT_MAX, Checkpoint, CopyQueue, Inspection, PackedBlocks, ReceivedAhead, ResumeState, Runs,
    Volume, WriteOp, block_count, crash,
};

use crate::protocol::compression::decompress_frame;
use crate::protocol::error::ProtocolError;
use crate::protocol::message::{Content, CutoverMessage, Key, Message, ReceiverHello, Reply, Span};
use crate::receiver::compare::{self, Comparison};
use crate::receiver::early::Findings;
use crate::receiver::order::Order;

/// The most backlogs that a cutover message may carry, since each costs a bitmap. An honest sender
/// has one for each backup, and seven more at most: for a standby, its replacement, the source's successor
/// and four retired copies.
const INHERITED_BACKLOGS_MAX: usize = BACKUPS_MAX + 8;

/// Bounds the writes that are made together. The value is a judgement.
const PENDING_BYTES_MAX: u64 = 16 << 20;

/// What the caller of [`Inbound::apply`] must still do about a frame.
#[derive(Debug)]
pub enum Step {
    /// Nothing is left but to acknowledge the frame.
    Done {
        /// The blocks that the frame's comparisons found to differ.
        differing: Runs,
    },
    /// Call [`Inbound::save`]. It may overlap with later frames, unless
    /// [`Inbound::saves_before_next_frame`] or [`Inbound::is_barrier`] forbids that.
    Save(Checkpoint),
    /// Get ready to ask for the epoch after this one, and then acknowledge the frame.
    Prepare(Epoch),
    /// End any inspection, carry out this one if there is one, and acknowledge the frame at once.
    Inspect(Option<(u64, Arc<Inspection>)>),
    /// Every write of the source is durable here, and the copy can serve. Ask for the next epoch.
    Cutover(Box<CutoverMessage>),
}

/// The receiver's state for one stream.
///
/// The caller creates it with [`open`](Self::open), sends the hello, and then passes every frame in
/// order to [`apply`](Self::apply) or [`apply_blocks`](Self::apply_blocks). These block on the
/// disk. After an error the stream must end.
///
/// The sender is not trusted. Every range, length and count is checked before it is used, and a
/// violation is a [`ProtocolError`] and never a panic.
#[derive(Debug)]
pub struct Inbound {
    volume: Arc<Volume>,
    /// The stream's lineage and hash key, once [`Message::Start`] has arrived.
    start: Option<(u64, Key)>,
    /// How many frames have arrived.
    frames: u64,
    /// Whether this stream has sealed a recovery point. The first one is always made durable.
    has_sealed_point: bool,
    turns: CopyQueue,
    /// Whether there has been a [`Message::CatchUp`] since the last recovery point.
    is_catching_up: bool,
    /// Whether the last recovery point was a [`Message::Tail`].
    has_tail: bool,
    ahead: ReceivedAhead,
    findings: Findings,
}

/// Writes from one or more frames, which will be given to the drive together.
#[derive(Debug, Default)]
struct PendingWrites {
    writes: Vec<WriteOp>,
    cost_bytes: u64,
}

impl PendingWrites {
    fn push(&mut self, write: WriteOp, inbound: &Inbound) -> io::Result<()> {
        self.cost_bytes += write.cost_bytes();
        self.writes.push(write);
        if self.cost_bytes < PENDING_BYTES_MAX {
            return Ok(());
        }
        self.write(inbound)
    }

    fn write(&mut self, inbound: &Inbound) -> io::Result<()> {
        let Self { writes, .. } = std::mem::take(self);
        if writes.is_empty() {
            return Ok(());
        }
        (inbound.volume.replica()).apply_in_turns(writes, &inbound.turns)
    }
}

impl Inbound {
    /// Starts a stream, and returns the hello for the sender. A standby discards what an earlier
    /// stream left unfinished. No other stream may be writing to `volume`.
    pub fn open(volume: &Arc<Volume>, bytes_received: u64) -> io::Result<(Self, ReceiverHello)> {
        let replica = volume.replica();
        replica.begin_stream()?;
        // These may forget the checkpoint.
        let mut early_blocks = Runs::from_iter(replica.tail()?.blocks().iter());
        let inherited = replica.inherited()?;
        early_blocks.extend(inherited.iter().flat_map(|it| &it.early_blocks));
        let hello = ReceiverHello {
            checkpoint: replica.checkpoint(),
            point: replica.point(),
            durable: volume.durable_position(),
            open_id: volume.open_id(),
            has_data: !volume.image().is_hole(&(0..volume.size_bytes()))?,
            bytes_received,
            early_blocks,
            is_heir: inherited.is_some(),
        };
        Ok((
            Self {
                volume: Arc::clone(volume),
                start: None,
                frames: 0,
                has_sealed_point: false,
                turns: CopyQueue::default(),
                is_catching_up: false,
                has_tail: false,
                ahead: ReceivedAhead::default(),
                findings: Findings::default(),
            },
            hello,
        ))
    }

    /// Makes the stream's writes to the image take turns on a drive that is shared.
    pub(crate) fn share_drive(&mut self, turns: CopyQueue) {
        self.turns = turns;
    }

    /// Lets `order` have frames compared ahead of their turn. What is applied here is then only the rest of such a frame.
    pub fn follow(&mut self, order: &Order) {
        self.findings = order.findings.clone();
    }

    /// Returns whether every [`Step::Save`] must have finished before `message` is applied.
    pub fn is_barrier(&self, message: &Message) -> bool {
        match message {
            Message::Point { .. } => self.volume.replica().point().is_none(),
            message => matches!(message, Message::Cutover(_)),
        }
    }

    /// Returns whether the next recovery point will end a catch-up, which can take long.
    pub fn is_catching_up(&self) -> bool {
        self.is_catching_up
    }

    /// Returns whether a [`Step::Save`] must finish before the next frame is applied. That is so on
    /// a standby, whose staging area must not change while it is saved.
    pub fn saves_before_next_frame(&self) -> bool {
        self.volume.replica().point().is_some()
    }

    /// Makes the frames before `checkpoint` durable, and returns the reply that says so. It blocks.
    pub fn save(volume: &Volume, checkpoint: Checkpoint) -> io::Result<Reply> {
        volume.replica().save(checkpoint)?;
        crash::point("checkpoint-before-reply");
        Ok(Reply::Saved {
            checkpoint: checkpoint.number,
            durable: volume.durable_position(),
        })
    }

    /// Returns whether guests are likely to be waiting for the next writes.
    pub(crate) fn is_awaited(&self) -> bool {
        self.has_tail && self.follows_point()
    }

    fn follows_point(&self) -> bool {
        self.has_sealed_point && !self.is_catching_up
    }

    /// Returns whether `message` may join a `batch` for [`Inbound::apply_batch`].
    pub fn may_batch(&self, batch: &[(Message, Bytes)], message: &Message) -> bool {
        match message {
            // A comparison must find every earlier point sealed.
            Message::Blocks(spans) => {
                !(spans.iter().any(Span::compares) && batch.iter().any(|(it, _)| it.is_point()))
            }
            Message::Point { durably: false, .. }
            | Message::Tail { durably: false, .. }
            | Message::Sync => self.follows_point(),
            message => matches!(message, Message::Reached(_)),
        }
    }

    /// Applies consecutive frames together, and returns the differing blocks for each of them. If there is a
    /// [`Message::Sync`] among them, the caller must call [`Inbound::sync`] before it acknowledges that one.
    ///
    /// A busy guest puts a [`Message::Reached`] or a recovery point between any two frames of blocks. The first must take
    /// effect before the blocks that follow it, and may do so earlier, so the highest is applied first. Of the points
    /// only the last is sealed, so that all share one write.
    pub fn apply_batch(&mut self, batch: Vec<(Message, Bytes)>) -> io::Result<Vec<Runs>> {
        self.start.ok_or(ProtocolError::NotStarted)?;
        let (mut reached, mut last_point) = (None, None);
        let to_blocks = |(index, (message, payload))| {
            match message {
                Message::Blocks(spans) => return (spans, payload),
                Message::Reached(position) => reached = reached.max(Some(position)),
                Message::Point { .. } | Message::Tail { .. } => last_point = Some((index, message)),
                Message::Sync => {}
                _ => unreachable!("the caller has asked `may_batch`"),
            }
            (Vec::new(), payload)
        };
        let mut frames = Vec::from_iter(batch.into_iter().enumerate().map(to_blocks));
        if let Some(position) = reached {
            self.volume.replica().note_reached(position)?;
        }
        let Some((index, point)) = last_point else {
            return self.apply_blocks(frames);
        };
        let unsealed = frames.drain(index..).skip(1).collect();
        let mut differing = self.apply_blocks(frames)?;
        self.apply(point, Bytes::new())?;
        differing.push(Runs::new());
        differing.extend(self.apply_blocks(unsealed)?);
        Ok(differing)
    }

    /// Carries out each [`Message::Sync`] of the last batch. It may call `meanwhile` while the drive works.
    pub fn sync(&self, meanwhile: impl FnOnce()) -> io::Result<()> {
        self.volume.replica().sync_sealed_writes(meanwhile)
    }

    /// Applies consecutive frames of [`Message::Blocks`], with the same effect as applying them one
    /// by one, but with many writes in flight. Returns the differing blocks for each frame.
    pub fn apply_blocks(&mut self, frames: Vec<(Vec<Span>, Bytes)>) -> io::Result<Vec<Runs>> {
        let (_, key) = self.start.ok_or(ProtocolError::NotStarted)?;
        let numbers = self.frames..self.frames + frames.len() as u64;
        self.frames = numbers.end;
        let (mut pending, mut differing) = (PendingWrites::default(), Vec::new());
        for (number, (spans, payload)) in numbers.zip(frames) {
            let (spans, payload) = decompress_frame(spans, payload)?;
            // What is left of a frame that was compared early has only writes.
            let mut found = self.findings.take(number);
            found.extend(self.apply_spans(&spans, payload, &key, None, &mut pending)?);
            differing.push(found);
        }
        pending.write(self)?;
        Ok(differing)
    }

    /// Applies the next frame, and returns what is left for the caller to do.
    pub fn apply(&mut self, message: Message, payload: Bytes) -> io::Result<Step> {
        if let Message::Blocks(spans) = message {
            return Ok(Step::Done {
                differing: self.apply_blocks(vec![(spans, payload)])?.concat(),
            });
        }
        let replica = self.volume.replica();
        let frames_before = self.frames;
        self.frames += 1;
        let Some((lineage, key)) = self.start else {
            let Message::Start {
                lineage,
                resumes,
                key,
                size_bytes,
                ..
            } = message
            else {
                return Err(ProtocolError::NotStarted.into());
            };
            let ours = self.volume.size_bytes();
            if size_bytes != ours {
                return Err(ProtocolError::SizeMismatch {
                    ours,
                    theirs: size_bytes,
                }
                .into());
            }
            // Backlogs from a handoff that failed would miss this stream's writes. A standby can take
            // the disk without another cutover, and must not have them then.
            if self.volume.epochs().won == Epoch::UNINITIALIZED {
                self.volume.track_only(&[])?;
            }
            replica.forget_cutover()?;
            if !resumes {
                replica.forget_checkpoint()?;
            } else if replica
                .checkpoint()
                .is_none_or(|ours| ours.lineage != lineage)
            {
                return Err(ProtocolError::UnknownCheckpoint.into());
            }
            self.start = Some((lineage, key));
            return Ok(Step::Done {
                differing: Runs::new(),
            });
        };
        match message {
            Message::Start { .. } => return Err(ProtocolError::StartedTwice.into()),
            Message::Blocks(_) => unreachable!("applied above"),
            Message::OnLane(_) | Message::RetiredBlocksOnLane | Message::RetiredEarlyPoint => {
                return Err(ProtocolError::MissingFromLane.into());
            }
            Message::CatchUp => {
                self.is_catching_up = true;
                replica.begin_catch_up()?;
            }
            Message::Tail { .. } | Message::Sync if !self.follows_point() => {
                return Err(ProtocolError::TailTooSoon.into());
            }
            Message::Tail {
                point,
                through,
                durably,
            } => {
                self.has_tail = true;
                replica.seal_with_tail(point, through, durably)?;
            }
            Message::Sync => replica.sync_sealed_writes(|| ())?,
            Message::Point { point, durably } => {
                self.is_catching_up = false;
                self.has_tail = false;
                replica.seal_point(point, durably || !self.has_sealed_point)?;
                if !std::mem::replace(&mut self.has_sealed_point, true) {
                    self.volume.rely_on_cache()?;
                }
            }
            Message::Checkpoint(checkpoint)
                if checkpoint.lineage == lineage && checkpoint.number < COUNT_MAX =>
            {
                return Ok(Step::Save(checkpoint));
            }
            Message::Checkpoint(_) => return Err(ProtocolError::ForeignCheckpoint.into()),
            Message::Cut(cut) => {
                let is_plausible = cut.disks.len() <= UNIT_DISKS_MAX
                    && cut.disks.contains(&self.volume.identity().disk);
                if !is_plausible || !self.follows_point() {
                    return Err(ProtocolError::UnexpectedCut.into());
                }
                replica.mark_cut(cut)?;
            }
            Message::Ping => {}
            Message::Repair { id, spans } => {
                if !spans.iter().all(Span::compares) {
                    return Err(ProtocolError::InvalidComparison.into());
                }
                let differing = self.apply_spans(
                    &spans,
                    payload,
                    &key,
                    Some(id),
                    &mut PendingWrites::default(),
                )?;
                return Ok(Step::Done { differing });
            }
            Message::Reached(position) => replica.note_reached(position)?,
            Message::Prepare(epoch) => {
                self.ahead = ReceivedAhead::default();
                return replica.fold_all().map(|()| Step::Prepare(epoch));
            }
            Message::Backlogs(parts) => self.apply_backlogs(parts)?,
            Message::Fold => replica.fold_all()?,
            Message::Inspect { id, resumes } => {
                return Ok(Step::Inspect(Some((id, replica.inspect(resumes)))));
            }
            Message::EndInspection => return Ok(Step::Inspect(None)),
            Message::Cutover(cutover)
                if cutover.frames == frames_before && cutover.checkpoint.lineage == lineage =>
            {
                self.apply_cutover(&cutover)?;
                return Ok(Step::Cutover(cutover));
            }
            Message::Cutover(_) => return Err(ProtocolError::ForeignCutover.into()),
        }
        Ok(Step::Done {
            differing: Runs::new(),
        })
    }

    fn apply_backlogs(&mut self, parts: Vec<(CopyId, PackedBlocks)>) -> io::Result<()> {
        let blocks = block_count(self.volume.size_bytes());
        if parts.len().max(self.ahead.count()) > INHERITED_BACKLOGS_MAX
            || !parts.iter().all(|(_, part)| part.fits(blocks))
        {
            return Err(ProtocolError::InvalidStandbyBacklogs.into());
        }
        self.ahead.add(&self.volume, parts)
    }

    /// Makes the source's final position durable, and takes over its backlogs.
    fn apply_cutover(&mut self, cutover: &CutoverMessage) -> io::Result<()> {
        crash::point("destination-before-sync");
        let blocks = block_count(self.volume.size_bytes());
        let is_possible = |(resume_state, unreplicated): &(ResumeState, PackedBlocks)| {
            resume_state.durable_cursor <= blocks && unreplicated.fits(blocks)
        };
        if cutover.standbys.len() > INHERITED_BACKLOGS_MAX
            || !cutover.standbys.iter().all(is_possible)
        {
            return Err(ProtocolError::InvalidStandbyBacklogs.into());
        }
        let replica = self.volume.replica();
        replica.reset_to_last_point()?;
        if replica
            .point()
            .is_some_and(|point| point.position != cutover.checkpoint.position)
        {
            return Err(ProtocolError::CutoverWithoutLastPoint.into());
        }
        replica.save_cutover(cutover.checkpoint)?;
        crash::point("destination-after-sync");
        std::mem::take(&mut self.ahead).complete(&self.volume, &cutover.standbys)
    }

    /// Applies a frame that has only digests of checksums, in the order of their blocks. Nothing is sent for the blocks that this
    /// returns, so they need not be kept.
    fn compare_sums(&self, spans: &[Span]) -> io::Result<Runs> {
        let mut end = 0;
        let with_digest = |span: &Span| {
            span.expect_within(self.volume.size_bytes())?;
            let is_in_order = std::mem::replace(&mut end, span.bytes.end) <= span.bytes.start;
            match span.content {
                Content::Sums(digest) if is_in_order => Ok((span.bytes.clone(), digest)),
                _ => Err(ProtocolError::InvalidComparison),
            }
        };
        let spans: Vec<_> = spans.iter().map(with_digest).collect::<Result<_, _>>()?;
        compare::by_sums(self.volume.replica(), &spans)
    }

    /// Applies one frame, and returns the blocks that differ. Its last writes may stay in
    /// `pending`. Those blocks are kept before anything overwrites them.
    fn apply_spans(
        &self,
        spans: &[Span],
        mut payload: Bytes,
        key: &Key,
        repair: Option<u64>,
        pending: &mut PendingWrites,
    ) -> io::Result<Runs> {
        if spans.iter().any(Span::compares) {
            self.volume.image().check_length()?;
        }
        if spans
            .iter()
            .any(|it| matches!(it.content, Content::Sums(_)))
        {
            pending.write(self)?;
            return self.compare_sums(spans);
        }
        let mut comparison = Comparison::new(&self.volume, key, &self.turns, repair);
        for span in spans {
            span.expect_within(self.volume.size_bytes())?;
            if let Some(write) = span.take_write(&mut payload)? {
                comparison.keep()?;
                pending.push(write, self)?;
            } else {
                pending.write(self)?;
                comparison.add(span, &mut payload)?;
            }
        }
        comparison.finish()
    }
}
