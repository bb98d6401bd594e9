//! Runs the operations that the source's machine asks for, and gives the orders that start a move.

use tidewater_ownership::{Attempt, CopyId, Event, HandoffAbort, HandoffEvent, HandoffOperation};
use tidewater_volume::block_count;

use super::{PEERS, Peer, World, new_copy};
use crate::agent::{Message, Operation, cutover_for, other_copies};
use crate::stream::Command;

/// A caught-up stream is prepared after a few exchanges. This leaves room for a pause and a retry.
const PREPARATION_EXCHANGES_MAX: u64 = 10;

impl World {
    /// Hands the disk to `peer`. The old owner's image takes that peer's part.
    pub fn hand_over(&mut self, peer: Peer) {
        self.converge(peer);
        self.finish_handoff(peer);
    }

    /// Like [`World::hand_over`], for a peer that lacks only the latest writes. The handoff may have begun.
    pub fn finish_handoff(&mut self, peer: Peer) {
        let destination = self.peers[peer as usize].copy();
        self.order_cutover(peer);
        self.exchange(peer);
        self.run_agents();
        assert_eq!(
            self.owner.copy(),
            destination,
            "a caught-up peer takes the disk"
        );
    }

    /// Runs a handoff to `to` until the gate is closed and the command to send the cutover is in
    /// the stream's queue, if it gets that far.
    pub fn order_cutover(&mut self, to: Peer) {
        self.prepare_handoff(to);
        self.run_agents();
    }

    /// Runs a handoff to `to` until the stream is prepared, if it gets that far. The source's
    /// machine has yet to hear of that, so the guest still runs.
    pub fn prepare_handoff(&mut self, to: Peer) {
        if self.is_guest_paused() || self.stream(to).is_none() {
            return;
        }
        self.start_move(to);
        // With the smallest slices, each block of each backlog is sent ahead in a part of its own.
        for _ in 0..PREPARATION_EXCHANGES_MAX + block_count(self.owner.volume.size_bytes()) {
            self.run_agents();
            let Some(Operation {
                id,
                work: HandoffOperation::Prepare(_),
                ..
            }) = self.operation()
            else {
                return;
            };
            self.exchange(to);
            if self
                .stream(to)
                .is_none_or(|stream| stream.is_prepared_for(id))
            {
                return;
            }
        }
    }

    /// Takes a handoff to `to` one exchange further, and starts it if need be.
    pub fn step_handoff(&mut self, to: Peer) {
        if !self.is_guest_paused() && self.stream(to).is_some() {
            self.start_move(to);
            self.run_agents();
            self.exchange(to);
        }
    }

    /// The source's operation times out, and the source serves again unless the destination wins.
    /// Its stream goes on, with whatever commands and frames are still on their way.
    pub fn give_up(&mut self) {
        self.time_out();
        self.run_agents();
    }

    /// Has the controller start a move to `to`, in place of a move to the other peer.
    pub(crate) fn start_move(&mut self, to: Peer) {
        let copy = self.peers[to as usize].copy();
        let moving = self.registry.record().moving.as_ref();
        if self.winner().is_none() && moving.is_none_or(|job| job.to.copy != copy) {
            self.registry.abort_move();
            self.registry.start_move(copy, new_copy(), false);
            self.send(None, Event::RecordReceived(self.registry.record().clone()));
        }
    }

    /// Has the controller abort the move, if there is one.
    pub fn abort_move(&mut self) {
        self.registry.abort_move();
        self.send(None, Event::RecordReceived(self.registry.record().clone()));
    }

    /// Makes the source's operation time out or fail, whatever it has done so far.
    pub(crate) fn time_out(&mut self) {
        if let Some(operation) = self.operation()
            && let Some(reason) = operation.timeout_reason()
        {
            self.finish_operation(operation.id, HandoffEvent::Failed(reason));
        }
    }

    /// Lets the stream's thread take one command.
    pub(crate) fn take_command(&mut self, peer: Peer) {
        let now = self.now;
        let allowance = self.allowance;
        if let Some(declined) = self
            .on_stream(peer, |stream| stream.take_command(now, &allowance))
            .flatten()
        {
            self.finish_operation(declined, HandoffEvent::Failed(HandoffAbort::StreamEnded));
        }
    }

    /// Starts the source's operation, or queues its result if it has one by now.
    pub(super) fn advance_operation(&mut self) {
        let Some(Operation {
            id,
            work,
            has_started,
        }) = self.operation()
        else {
            return;
        };
        self.owner.agent.operation = Some(Operation {
            id,
            work,
            has_started: true,
        });
        let event = match work {
            HandoffOperation::Prepare(attempt) if has_started => {
                let stream = self
                    .peer_with(attempt.to)
                    .and_then(|peer| self.stream(peer));
                let is_prepared = stream.is_some_and(|stream| stream.is_prepared_for(id));
                is_prepared.then_some(HandoffEvent::Finished)
            }
            _ if has_started => None,
            HandoffOperation::Prepare(attempt) => {
                let command = Command::Prepare {
                    operation: id,
                    from: attempt.from,
                    others: other_copies(&self.known_record, attempt, &self.departed())
                        .unwrap_or_default(),
                };
                self.queue_command(attempt, command)
                    .err()
                    .map(HandoffEvent::Failed)
            }
            HandoffOperation::Throttle(_) | HandoffOperation::BackOff(_) => {
                Some(HandoffEvent::Finished)
            }
            HandoffOperation::Drain { .. } => Some(match self.owner.volume.apply_staged() {
                Ok(_) => HandoffEvent::Finished,
                Err(error) => HandoffEvent::Failed(HandoffAbort::Storage(error.to_string())),
            }),
            HandoffOperation::CutOver { attempt, .. } => self
                .queue_cutover(id, attempt)
                .err()
                .map(HandoffEvent::Failed),
        };
        if let Some(event) = event {
            self.finish_operation(id, event);
        }
    }

    /// Fails the source's operation if it waits for the stream to `peer`, which has ended.
    pub(super) fn fail_operation_on(&mut self, peer: Peer) {
        if let Some(Operation {
            id,
            work,
            has_started: true,
        }) = self.operation()
            && let HandoffOperation::Prepare(attempt) | HandoffOperation::CutOver { attempt, .. } =
                work
            && self.peer_with(attempt.to) == Some(peer)
        {
            self.finish_operation(id, HandoffEvent::Failed(HandoffAbort::StreamEnded));
        }
    }

    /// Queues the result of the operation `id` for the source's machine.
    pub(super) fn finish_operation(&mut self, id: u64, event: HandoffEvent) {
        self.owner.agent.inbox.push_back(Message::Result(id, event));
    }

    pub(crate) fn peer_with(&self, copy: CopyId) -> Option<Peer> {
        PEERS
            .into_iter()
            .find(|peer| self.peers[*peer as usize].copy() == copy)
    }

    fn operation(&self) -> Option<Operation> {
        self.owner
            .agent
            .operation
            .filter(|_| !self.owner.disk.is_down())
    }

    fn queue_cutover(&mut self, operation: u64, attempt: Attempt) -> Result<(), HandoffAbort> {
        let (cutover, standby_seed) = cutover_for(
            &self.owner.volume,
            &self.known_record,
            attempt,
            &self.departed(),
        )?;
        self.owner.agent.standby_seed = standby_seed;
        self.queue_command(attempt, Command::CutOver { operation, cutover })
    }

    fn queue_command(&mut self, attempt: Attempt, command: Command) -> Result<(), HandoffAbort> {
        let peer = self.peer_with(attempt.to).ok_or(HandoffAbort::Superseded)?;
        let stream = self.streams[peer as usize]
            .as_mut()
            .ok_or(HandoffAbort::StreamEnded)?;
        stream.commands.push_back(command);
        Ok(())
    }
}
