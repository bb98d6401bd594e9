//! Drives both hosts' machines as an agent's task does, one message or operation at a time.

use std::io;
use std::sync::Arc;
use std::task::Poll;

use futures_util::FutureExt;
use futures_util::future::LocalBoxFuture;
use tidewater_ownership::{
    Action, Effect, EnrollmentEvent, EnrollmentOperation, Event, FailoverEvent, FailoverOperation,
    Input, Situation,
};
use tidewater_volume::Volume;

use super::{Cluster, FIRST_OWNER, STANDBY};
use crate::agent::{Message, Operation, open, persist};
use crate::disk::Fault;
use crate::registry::Request;

/// An agent retries a failed store for ever. After this many tries its process is killed instead.
const STORE_TRIES_MAX: usize = 3;

/// The state of the enrollment's operation.
pub(super) enum Enrolling {
    /// The operation waits, as a guest's flush does, until the standby has every write durably.
    Confirming(LocalBoxFuture<'static, Result<(), tidewater_device::Error>>),
    /// The operation waits for a controller's response.
    CheckingController,
    /// The operation has this result, which the machine has yet to be given.
    Ended(EnrollmentEvent),
}

impl Cluster {
    /// Lets any one compare-and-swap arrive at the registry. Sometimes its response is lost, and
    /// the request is then sent again.
    pub(super) fn deliver_request(&mut self) {
        let requests = &self.registry.requests;
        let Some(place) = fastrand::choice(0..requests.len()) else {
            return;
        };
        let change = requests[place].change.clone();
        if self.is_owner_isolated && change.requesting_copy() == Some(self.copy(FIRST_OWNER)) {
            return;
        }
        let won = self.registry.compare_and_swap(&change);
        trace!("  {change:?}: won {won}");
        if fastrand::u8(..8) == 0 {
            return;
        }
        let sender = self.registry.requests.swap_remove(place).sender;
        let record = self.registry.record().clone();
        if let Some(node) = (0..2).find(|node| self.nodes[*node].host.agent.id == sender) {
            let result = Event::CasResult {
                change,
                won,
                record,
            };
            self.send(node, result);
        }
    }

    /// Queues the current record for `node`.
    pub(super) fn send_record(&mut self, node: usize) {
        if self.can_reach_registry(node) {
            self.send(node, Event::RecordReceived(self.registry.record().clone()));
        }
    }

    /// Queues `event` for the machine of `node`.
    pub(super) fn send(&mut self, node: usize, event: Event) {
        let inbox = &mut self.nodes[node].host.agent.inbox;
        inbox.push_back(Message::Ownership(Box::new(event)));
    }

    /// Gives the machine of `node` the oldest message in its queue.
    pub(super) fn deliver_message(&mut self, node: usize) {
        let agent = &mut self.nodes[node].host.agent;
        match agent.inbox.pop_front() {
            Some(Message::Ownership(event)) => self.raise(node, *event),
            Some(Message::Result(id, event)) => {
                let current = agent.operation.take_if(|operation| operation.id == id);
                if current.is_some() {
                    self.step_machine(node, Input::Handoff(event));
                }
            }
            None => {}
        }
        self.observe(node);
    }

    /// Gives `event` to the machine of `node` at once, and carries out its effects.
    pub(super) fn raise(&mut self, node: usize, event: Event) {
        let copy = self.copy(node);
        let target = &mut self.nodes[node];
        if let Event::RecordReceived(record) | Event::CasResult { record, .. } = &event {
            let volume = &target.host.volume;
            volume.gate().learn_attachments(&record.attachments);
            if record.version > target.record.version {
                target.record = record.clone();
            }
            let is_asking = target.host.agent.machine.ownership().is_asking_for_epoch();
            let is_starting = record.owner.copy == copy && !target.has_opened && !is_asking;
            if is_starting && node == FIRST_OWNER {
                let position = volume.durable_position();
                let held = self.nodes[STANDBY].host.volume.highest_known_position();
                assert!(
                    held <= position || held.epoch > record.epoch,
                    "a sound owner is not accused"
                );
            }
        }
        self.step_machine(node, Input::Ownership(event));
    }

    /// Advances the enrollment's operation on the first owner. If `times_out`, an operation that is
    /// still waiting fails.
    pub(super) fn advance_enrollment(&mut self, times_out: bool) {
        let owner = &mut self.nodes[FIRST_OWNER];
        let event = match &mut owner.enrollment {
            None => return,
            Some(Enrolling::Ended(event)) => {
                let input = Input::Enrollment(*event);
                owner.enrollment = None;
                self.step_machine(FIRST_OWNER, input);
                return self.observe(FIRST_OWNER);
            }
            Some(_) if times_out => EnrollmentEvent::Failed,
            Some(Enrolling::CheckingController) if self.is_owner_isolated => return,
            Some(Enrolling::CheckingController) => EnrollmentEvent::Finished,
            Some(Enrolling::Confirming(wait)) => match self.pool.poll(wait) {
                Poll::Pending => return,
                Poll::Ready(Ok(())) => {
                    owner.host.volume.trust_tails(self.standby_position.epoch);
                    EnrollmentEvent::Confirmed(self.standby_position)
                }
                Poll::Ready(Err(_)) => EnrollmentEvent::Failed,
            },
        };
        owner.enrollment = Some(Enrolling::Ended(event));
    }

    /// Gives the standby's machine the result of its failover's operation. A wait for the owner's
    /// silence may end at any step, even if the owner is not silent.
    pub(super) fn advance_failover(&mut self) {
        if let Some(event) = self.nodes[STANDBY].failover_result.take() {
            self.step_machine(STANDBY, Input::Failover(event));
            self.observe(STANDBY);
        }
    }

    /// Stores and enforces the attachments that the gate of `node` has learned of.
    pub(super) fn enforce_attachments(&mut self, node: usize) {
        let volume = Arc::clone(&self.nodes[node].host.volume);
        let gate = volume.gate();
        if let Some(attachments) = gate.unenforced_attachments().now_or_never()
            && volume.store_attachments(&attachments).is_ok()
        {
            // If the former writer's writes have not ended, a later step tries again.
            gate.enforce_attachments(&attachments).now_or_never();
        }
    }

    fn can_reach_registry(&self, node: usize) -> bool {
        node == STANDBY || !self.is_owner_isolated
    }

    fn step_machine(&mut self, node: usize, input: Input) {
        if self.is_down(node) {
            return;
        }
        let no_loss_since = match &input {
            Input::Ownership(Event::CasResult { record, .. }) => Some(record.no_loss_since),
            _ => None,
        };
        let had_opened = self.nodes[node].has_opened;
        let effects = self.nodes[node].host.agent.machine.step(input);
        self.apply(node, effects);
        if self.nodes[node].has_opened && !had_opened && !self.is_down(node) {
            let since = no_loss_since.expect("only the registry's response opens a gate");
            self.check_new_owner(node, since);
        }
    }

    /// Shows the machine of `node` the record and the state of the stream, both of which may be out
    /// of date.
    fn observe(&mut self, node: usize) {
        if self.is_down(node) {
            return;
        }
        let streams = [(self.copy(STANDBY), self.reported_stream)];
        let is_controller_in_touch = self.can_reach_registry(node);
        let is_current_standby = self.is_current_standby(node);
        let target = &mut self.nodes[node];
        let effects = target.host.agent.machine.observe(&Situation {
            record: &target.record,
            streams: &streams,
            is_controller_in_touch,
            is_current_standby,
        });
        self.apply(node, effects);
    }

    /// Returns whether `node` has reached the position from which its record lists it as in sync.
    fn is_current_standby(&self, node: usize) -> bool {
        let target = &self.nodes[node];
        let standby = target.record.standby.as_ref();
        let listed = standby.and_then(|standby| standby.in_sync_from);
        let point = target.host.volume.replica().point();
        listed.is_some() && point.map(|point| point.position) >= listed
    }

    fn apply(&mut self, node: usize, effects: Vec<Effect>) {
        for effect in effects {
            if self.is_down(node) {
                return;
            }
            trace!("  node {node}: {effect:?}");
            self.perform(node, effect);
        }
    }

    fn perform(&mut self, node: usize, effect: Effect) {
        let volume = Arc::clone(&self.nodes[node].host.volume);
        match effect {
            Effect::Ownership(Action::EndInbound) => {
                if let Some(link) = self.link.as_mut().filter(|_| node == STANDBY) {
                    link.is_receiving = false;
                }
            }
            // The sender ends at any later step, as one whose thread is stuck does.
            Effect::EndOutbound(_) => {}
            Effect::Ownership(Action::Persist(epochs)) => {
                self.retry(node, |volume| persist(volume, epochs));
            }
            Effect::Ownership(Action::CompareAndSwap(change)) => {
                let sender = self.nodes[node].host.agent.id;
                self.registry.requests.push(Request { change, sender });
            }
            Effect::Ownership(Action::Open(_)) => {
                self.retry(node, open);
                if !self.is_down(node) {
                    volume.sync_acks().release();
                    self.nodes[node].has_opened = true;
                }
            }
            Effect::Ownership(Action::Refuse) => {
                assert_eq!(node, FIRST_OWNER, "only the first owner loses the disk");
                volume.refuse();
                self.link = None;
            }
            Effect::WaitForStandby(standby) => volume.sync_acks().engage(standby),
            Effect::StopWaitingFor(standby) => volume.stop_awaiting(standby),
            Effect::Enrollment(operation) => {
                self.nodes[node].enrollment = operation.map(|operation| match operation {
                    EnrollmentOperation::Confirm { .. } => {
                        let wait = async move { volume.wait_for_standby(true).await };
                        Enrolling::Confirming(wait.boxed_local())
                    }
                    EnrollmentOperation::CheckController => Enrolling::CheckingController,
                    EnrollmentOperation::Pause(_) => Enrolling::Ended(EnrollmentEvent::Finished),
                });
            }
            Effect::Failover(operation) => {
                self.nodes[node].failover_result = operation.map(|operation| match operation {
                    FailoverOperation::Inspect => self.inspect(node),
                    FailoverOperation::WatchOwner { .. } | FailoverOperation::Pause(_) => {
                        FailoverEvent::Finished
                    }
                });
            }
            Effect::Handoff(work) => {
                let operation = work.map(|work| Operation::new(work, fastrand::u64(..)));
                self.nodes[node].host.agent.operation = operation;
            }
            Effect::Ownership(Action::Drain) => volume.gate().close(),
            Effect::Ownership(Action::Resume) => volume.gate().open(),
            Effect::HandoffEnded { result, .. } => assert!(
                result.is_err() || self.has_standby_won(),
                "a handoff that is reported has happened"
            ),
            Effect::Announce(_) => unreachable!("the response to a cutover is always lost"),
        }
    }

    /// Carries out [`FailoverOperation::Inspect`].
    fn inspect(&self, node: usize) -> FailoverEvent {
        let volume = &self.nodes[node].host.volume;
        if volume.track_only(&[]).is_ok() && self.is_current_standby(node) {
            let lost_writes = volume.lost_writes();
            FailoverEvent::Current { lost_writes }
        } else {
            FailoverEvent::Unfit
        }
    }

    /// Runs `work` until it succeeds. If it keeps failing, the process on `node` is killed.
    fn retry(&self, node: usize, work: impl Fn(&Volume) -> io::Result<()>) {
        let host = &self.nodes[node].host;
        for _ in 0..STORE_TRIES_MAX {
            match work(&host.volume) {
                Ok(()) => return,
                Err(error) => trace!("  that fails: {error}"),
            }
        }
        host.disk.crash(Fault::Kill);
    }
}
