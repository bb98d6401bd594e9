//! Runs the first owner's handoff to its standby, which races with the standby's failover.
//!
//! The response to the cutover is always lost here. The source learns the result from the registry.

use futures_util::FutureExt;
use tidewater_ownership::{Event, HandoffAbort, HandoffEvent, HandoffOperation};

use super::{Cluster, FIRST_OWNER, STANDBY};
use crate::agent::{Message, Operation, cutover_for, other_copies};
use crate::stream::{Command, ReceiverCall};

impl Cluster {
    /// Starts the handoff's operation, or queues its result if it has one by now.
    pub(super) fn advance_handoff(&mut self) {
        let owner = &mut self.nodes[FIRST_OWNER];
        let Some(operation) = &mut owner.host.agent.operation else {
            return;
        };
        let Operation { id, work, .. } = *operation;
        let has_started = std::mem::replace(&mut operation.has_started, true);
        let volume = &owner.host.volume;
        let stream = self.link.as_mut().map(|link| &mut link.stream);
        let event = match (work, stream) {
            (HandoffOperation::Throttle(_) | HandoffOperation::BackOff(_), _) => {
                HandoffEvent::Finished
            }
            (HandoffOperation::Drain { .. }, _) => {
                if volume.gate().drained().now_or_never().is_none() {
                    return;
                }
                match volume.apply_staged() {
                    Ok(()) => HandoffEvent::Finished,
                    Err(error) => HandoffEvent::Failed(HandoffAbort::Storage(error.to_string())),
                }
            }
            (_, None) => HandoffEvent::Failed(HandoffAbort::StreamEnded),
            (_, Some(stream)) if has_started => {
                if !stream.is_prepared_for(id) {
                    return;
                }
                HandoffEvent::Finished
            }
            (HandoffOperation::Prepare(attempt), Some(stream)) => {
                return stream.commands.push_back(Command::Prepare {
                    operation: id,
                    from: attempt.from,
                    others: other_copies(&owner.record, attempt, &[]).unwrap_or_default(),
                });
            }
            (HandoffOperation::CutOver { attempt, .. }, Some(stream)) => {
                match cutover_for(volume, &owner.record, attempt, &[]) {
                    Ok((cutover, _standby_seed)) => {
                        return stream.commands.push_back(Command::CutOver {
                            operation: id,
                            cutover,
                        });
                    }
                    Err(reason) => HandoffEvent::Failed(reason),
                }
            }
        };
        self.finish_operation(id, event);
    }

    /// Makes the handoff's operation time out, whatever it has done so far.
    pub(super) fn time_out_handoff(&mut self) {
        if let Some(operation) = self.nodes[FIRST_OWNER].host.agent.operation
            && let Some(reason) = operation.timeout_reason()
        {
            self.finish_operation(operation.id, HandoffEvent::Failed(reason));
        }
    }

    /// Queues the result of the operation `id` for the first owner's machine. An operation has only
    /// one result, so any later one is dropped.
    pub(super) fn finish_operation(&mut self, id: u64, event: HandoffEvent) {
        let inbox = &mut self.nodes[FIRST_OWNER].host.agent.inbox;
        let has_ended = inbox
            .iter()
            .any(|message| matches!(message, Message::Result(ended, _) if *ended == id));
        if !has_ended {
            inbox.push_back(Message::Result(id, event));
        }
    }

    /// Passes on what the stream's receiver asks of the standby's task.
    pub(super) fn handle_call(&mut self, call: ReceiverCall) {
        let event = match call {
            ReceiverCall::Prepare(from) if from != self.registry.record().epoch => return,
            ReceiverCall::Prepare(from) => Event::Prepare(from),
            ReceiverCall::Commit {
                from,
                id,
                move_stats,
            } => {
                if let Some(link) = &mut self.link {
                    link.is_receiving = false;
                }
                Event::Cutover {
                    from,
                    id,
                    move_stats,
                }
            }
        };
        self.raise(STANDBY, event);
    }
}
