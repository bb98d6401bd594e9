//! Both ends of one stream, and what is on its way between them.
//!
//! Each method is one step that a thread of the real sender or receiver takes. An error ends the
//! stream.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Instant;

use tidewater_mirror::{
    Content, Cutover, Error, Frame, Inbound, Item, Message, OtherCopies, Outbound, Reply,
    SendAllowance, Step, StepReader, VerifyMode,
};
use tidewater_ownership::{Epoch, MoveId, MoveStats, Position};
use tidewater_volume::{ByteRange, Checkpoint, CopyBatch, CopyQueue, Inspection, Runs, Volume};

use crate::lanes::Lanes;

/// What one of a handoff's operations asks of the stream's thread.
#[derive(Debug)]
pub(crate) enum Command {
    Prepare {
        operation: u64,
        from: Epoch,
        others: OtherCopies,
    },
    CutOver {
        operation: u64,
        cutover: Cutover,
    },
}

/// What the receiver asks of its copy's task.
#[derive(Clone, Copy, Debug)]
pub(crate) enum ReceiverCall {
    /// The source is about to hand over from this epoch.
    Prepare(Epoch),
    /// The cutover has arrived, and every write before it is durable.
    Commit {
        from: Epoch,
        id: MoveId,
        move_stats: MoveStats,
    },
}

/// The real sender and receiver of one connection, and the queues that replace its sockets.
#[derive(Debug)]
pub(crate) struct Stream {
    pub outbound: Outbound,
    inbound: Inbound,
    replica: Arc<Volume>,
    /// The frames that have been planned and not yet sent, by their numbers. An entry is `None` while its
    /// copy batch is being read.
    unsent: BTreeMap<usize, Option<Item>>,
    planned: usize,
    /// How many frames, or placeholders for them, have gone to the stream's own connection.
    sent: usize,
    /// The frames that are on their way to the receiver.
    lanes: Lanes,
    /// The replies that are on their way to the sender.
    replies: VecDeque<Reply>,
    /// The checkpoint that the receiver has yet to make durable.
    unsaved: Option<Checkpoint>,
    /// The checkpoint that the receiver has saved, and that the sender has yet to complete.
    saved_checkpoint: Option<u64>,
    /// Commands that the stream's thread has yet to take from its queue.
    pub commands: VecDeque<Command>,
    /// The operation that the stream has last been asked to prepare for.
    preparing: Option<u64>,
    /// The operation whose cutover has been planned, and which the replica's response is for.
    pub awaiting_response: Option<u64>,
    /// Whether the source's machine is told that the replica has caught up even when it has not. A
    /// real stream's status can be out of date in this way, and the stream must then decline to
    /// send the cutover.
    pub has_stale_status: bool,
    /// The mode of the verification that is wanted or under way.
    pub verifying: Option<VerifyMode>,
    /// The inspection that the receiver is carrying out, with its id.
    inspection: Option<(u64, Arc<Inspection>)>,
    /// How many bad sectors the replica's spill had when the verification began. Each may count as a block that differs.
    pub unreadable_blocks: u64,
    /// A step of the verification that waits to be read.
    pub unhashed: Option<StepReader>,
    /// The bytes that have been sent as data or as hashes.
    pub copied: Vec<ByteRange>,
    /// The part of those that has been sent as data.
    pub data: Vec<ByteRange>,
    /// The durable position in the last reply that the sender has received.
    pub reported_position: Position,
}

impl Stream {
    pub(crate) fn open(
        owner: &Arc<Volume>,
        replica: &Arc<Volume>,
        is_standby: bool,
        now: Instant,
    ) -> Result<Self, Error> {
        let (mut inbound, hello) = Inbound::open(replica, 0)?;
        let lanes = Lanes::new(replica, &mut inbound);
        let outbound = Outbound::open(owner, replica.identity().copy, is_standby, &hello, now);
        Ok(Self {
            outbound: outbound?,
            inbound,
            replica: Arc::clone(replica),
            unsent: BTreeMap::new(),
            planned: 0,
            sent: 0,
            lanes,
            replies: VecDeque::new(),
            unsaved: None,
            saved_checkpoint: None,
            commands: VecDeque::new(),
            preparing: None,
            awaiting_response: None,
            has_stale_status: fastrand::bool(),
            verifying: None,
            inspection: None,
            unreadable_blocks: 0,
            unhashed: None,
            copied: Vec::new(),
            data: Vec::new(),
            reported_position: hello.durable,
        })
    }

    /// Takes any one of the copy batches that wait to be read, with its frame's number.
    pub(crate) fn take_copy_batch(&mut self) -> Option<(usize, CopyBatch)> {
        self.collect_items();
        let unread = (self.unsent.iter_mut()).filter(|(_, it)| matches!(it, Some(Item::Unread(_))));
        let (number, item) = fastrand::choice(unread.collect::<Vec<_>>())?;
        let Some(Item::Unread(batch)) = item.take() else {
            unreachable!("only unread batches were chosen from")
        };
        Some((*number, batch))
    }

    /// Puts the frame that was read for a copy batch back in its place in the queue.
    pub(crate) fn put_read(&mut self, number: usize, frame: Frame) {
        self.unsent.insert(number, Some(Item::Ready(frame)));
    }

    /// Reads any one copy batch, and returns whether there was one.
    pub(crate) fn read_copy_batch(&mut self) -> Result<bool, Error> {
        let Some((number, batch)) = self.take_copy_batch() else {
            return Ok(false);
        };
        let frame = self.outbound.reader().read(&batch)?;
        self.put_read(number, frame);
        Ok(true)
    }

    /// Sends frames or their placeholders in order, up to the first that must be read before it can go.
    /// The lanes then send what they have read.
    pub(crate) fn send(&mut self, now: Instant) {
        self.collect_items();
        while let Some(Some(item)) = self.unsent.get(&self.sent) {
            if self.lanes.wants(item) {
                let placeholder = item.placeholder(self.replica.size_bytes());
                self.lanes.send(placeholder.into());
            } else if let Some(frame) = self.take_frame(self.sent) {
                self.lanes.send(frame);
            } else {
                break;
            }
            self.outbound.sending(now);
            self.sent += 1;
        }
        for number in Vec::from_iter(self.unsent.range(..self.sent).map(|(number, _)| *number)) {
            if let Some(frame) = self.take_frame(number) {
                self.lanes.send_on_lane(number, frame);
            }
        }
    }

    /// Takes frame `number` for sending, if it has been read.
    fn take_frame(&mut self, number: usize) -> Option<Frame> {
        let is_read = |_: &usize, item: &mut Option<Item>| matches!(item, Some(Item::Ready(_)));
        let (_, Some(Item::Ready(frame))) =
            self.unsent.extract_if(number..=number, is_read).next()?
        else {
            unreachable!("it has been read")
        };
        if let Message::Blocks(spans) = &frame.message {
            let data = spans.iter().filter(|span| span.content == Content::Data);
            self.data.extend(data.map(|span| span.bytes.clone()));
            let copies = |content| matches!(content, Content::Data | Content::Hashes);
            let spans = spans.iter().filter(|span| copies(span.content));
            self.copied.extend(spans.map(|span| span.bytes.clone()));
        }
        Some(frame)
    }

    /// Returns whether the receiver has a frame whose turn has come.
    pub(crate) fn has_frames(&self) -> bool {
        self.lanes.has_next()
    }

    /// Returns whether the cutover has been planned, after which the sender plans nothing more.
    pub(crate) fn has_sent_cutover(&self) -> bool {
        self.awaiting_response.is_some()
    }

    pub(crate) fn is_prepared_for(&self, operation: u64) -> bool {
        self.preparing == Some(operation) && self.outbound.is_prepared()
    }

    /// Takes the oldest command. If the stream declines it, returns the operation that it was for.
    pub(crate) fn take_command(
        &mut self,
        now: Instant,
        allowance: &SendAllowance,
    ) -> Result<Option<u64>, Error> {
        match self.commands.pop_front() {
            None => {}
            Some(Command::Prepare { operation, .. } | Command::CutOver { operation, .. })
                if self.has_sent_cutover() =>
            {
                return Ok(Some(operation));
            }
            Some(Command::Prepare {
                operation,
                from,
                others,
            }) => {
                self.outbound.prepare(from, &others);
                self.outbound.expect_cutover(true);
                self.preparing = Some(operation);
            }
            Some(Command::CutOver { operation, cutover }) => {
                if !self.outbound.send_cutover(now, 0, allowance, cutover)? {
                    return Ok(Some(operation));
                }
                self.awaiting_response = Some(operation);
            }
        }
        Ok(None)
    }

    /// Applies some of the frames of blocks that are next in line as one batch, as the real
    /// receiver does with all that have arrived. Says whether there were any.
    fn receive_blocks(&mut self) -> Result<bool, Error> {
        let batch_frames_max = fastrand::usize(1..=9);
        let mut batch = Vec::new();
        while batch.len() < batch_frames_max
            && let Some(Frame {
                message: Message::Blocks(spans),
                payload,
            }) = (self.lanes).next_if(|message| matches!(message, Message::Blocks(_)))
        {
            batch.push((spans, payload.concat().into()));
        }
        if batch.is_empty() {
            return Ok(false);
        }
        for differing in self.inbound.apply_blocks(batch)? {
            let durable = self.replica.durable_position();
            self.replies
                .push_back(Reply::Applied { differing, durable });
        }
        Ok(true)
    }

    /// Applies the next frame or batch of frames, and returns what that asks of the copy's task.
    pub(crate) fn receive(&mut self) -> Result<Option<ReceiverCall>, Error> {
        if self.lanes.run_ahead()? || self.receive_blocks()? {
            return Ok(None);
        }
        let Some(Frame { message, payload }) = self.lanes.next_if(|_| true) else {
            return Ok(None);
        };
        if matches!(message, Message::Cutover(_)) {
            self.unsaved = None;
        } else if self.inbound.is_barrier(&message) {
            self.save()?;
        }
        let mut differing = Runs::new();
        let mut call = None;
        match self.inbound.apply(message, payload.concat().into())? {
            Step::Done { differing: found } => differing = found,
            Step::Save(checkpoint) => {
                self.unsaved = Some(checkpoint);
                if self.inbound.saves_before_next_frame() {
                    self.save()?;
                }
            }
            Step::Inspect(inspection) => self.inspection = inspection,
            Step::Prepare(from) => call = Some(ReceiverCall::Prepare(from)),
            Step::Cutover(cutover) => {
                let from = cutover.checkpoint.position.epoch;
                return Ok(Some(ReceiverCall::Commit {
                    from,
                    id: cutover.id,
                    move_stats: cutover.move_stats,
                }));
            }
        }
        let durable = self.replica.durable_position();
        self.replies
            .push_back(Reply::Applied { differing, durable });
        Ok(call)
    }

    /// Lets the receiver read the next slice of its inspection, if it has one.
    pub(crate) fn inspect(&mut self) {
        if let Some((id, inspection)) = self.inspection.take() {
            inspection.read_slice(1, &CopyQueue::default());
            match inspection.result() {
                Some(doubtful) => self.replies.push_back(Reply::Inspected { id, doubtful }),
                None => self.inspection = Some((id, inspection)),
            }
        }
    }

    /// Lets the receiver make its pending checkpoint durable.
    pub(crate) fn save(&mut self) -> Result<(), Error> {
        if let Some(checkpoint) = self.unsaved.take() {
            self.replies
                .push_back(Inbound::save(&self.replica, checkpoint)?);
        }
        Ok(())
    }

    /// Lets the sender receive up to `count` replies.
    pub(crate) fn receive_replies(&mut self, count: usize, now: Instant) {
        for reply in self.replies.drain(..count.min(self.replies.len())) {
            match reply {
                Reply::Applied { differing, durable } => {
                    self.reported_position = durable;
                    self.outbound
                        .applied(&differing, now)
                        .expect("an honest reply is taken");
                }
                Reply::Saved {
                    checkpoint,
                    durable,
                } => {
                    self.reported_position = durable;
                    self.outbound.saved(checkpoint);
                    self.saved_checkpoint = Some(checkpoint);
                }
                Reply::Inspected { id, doubtful } => {
                    let taken = self.outbound.inspected(id, &doubtful);
                    taken.expect("an honest reply is taken");
                }
                other => unreachable!("{other:?} is never queued"),
            }
        }
    }

    /// Lets the sender complete the checkpoint that the receiver has saved, if there is one.
    pub(crate) fn complete_checkpoint(&mut self) -> Result<(), Error> {
        let Some(number) = self.saved_checkpoint.take() else {
            return Ok(());
        };
        Ok(self
            .outbound
            .tracker()
            .complete_checkpoint(self.outbound.peer_tracker(), number)?)
    }

    fn collect_items(&mut self) {
        while let Some(item) = self.outbound.next_item() {
            self.unsent.insert(self.planned, Some(item));
            self.planned += 1;
        }
    }
}
