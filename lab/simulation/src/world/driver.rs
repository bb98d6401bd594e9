//! Drives each host's [`CopyMachine`](tidewater_ownership::CopyMachine), as an agent's task does.
//!
//! Every decision is the machine's or the record's. This module carries out the machine's effects,
//! and moves one message at a time through the queues between the hosts and the registry.

use std::io;
use std::sync::Arc;

use tidewater_ownership::{
    Action, Change, Effect, Event, HandoffEvent, Input, Situation, StreamState,
};

use super::{HOSTS, PEERS, Peer, World};
use crate::agent::{Message, Operation, open, persist};
use crate::disk::Fault;
use crate::registry::Request;
use crate::stream::ReceiverCall;

/// A whole handoff takes fewer than ten rounds of [`World::run_agents`].
const ROUNDS_MAX: usize = 100;

impl World {
    /// Takes one step of one agent, or lets one request arrive at the registry.
    pub(crate) fn step_agents(&mut self, host: Option<Peer>) {
        match fastrand::u8(..4) {
            0 => self.deliver_request(),
            1 => self.advance_operation(),
            2 => self.deliver_message(None),
            _ => self.deliver_message(host),
        }
    }

    /// Runs the agents and the registry until they wait for a stream, or a host is down.
    pub(crate) fn run_agents(&mut self) {
        for _ in 0..ROUNDS_MAX {
            self.observe();
            self.advance_operation();
            let is_idle = self.registry.requests.is_empty()
                && HOSTS
                    .iter()
                    .all(|host| self.host(*host).agent.inbox.is_empty());
            if is_idle || HOSTS.iter().any(|host| self.disk(*host).is_down()) {
                return;
            }
            self.deliver_request();
            HOSTS
                .into_iter()
                .for_each(|host| self.deliver_message(host));
        }
        panic!("the agents come to rest");
    }

    /// Lets any one compare-and-swap arrive at the registry, and queues its answer.
    pub(super) fn deliver_request(&mut self) {
        let requests = &mut self.registry.requests;
        if requests.is_empty() || self.peers.iter().any(|peer| peer.disk.is_down()) {
            return;
        }
        let Request { change, sender } = requests.swap_remove(fastrand::usize(..requests.len()));
        let won = self.registry.compare_and_swap(&change);
        let record = self.registry.record().clone();
        let host = HOSTS
            .into_iter()
            .find(|host| self.host(*host).agent.id == sender);
        if matches!(change, Change::Commit { .. }) {
            if let Some(winner) = self.winner().filter(|_| won) {
                self.expect_fit_to_win(winner);
                // A winner that has restarted since it asked hears of its win from the record.
                if host.is_none() {
                    self.send(Some(winner), Event::RecordReceived(record.clone()));
                }
            }
            if let Some(Some(peer)) = host {
                self.respond_to_cutover(peer);
            }
        }
        if let Some(host) = host {
            self.send(
                host,
                Event::CasResult {
                    change,
                    won,
                    record,
                },
            );
        }
    }

    /// Queues `event` for the machine of `host`.
    pub(super) fn send(&mut self, host: Option<Peer>, event: Event) {
        self.host_mut(host)
            .agent
            .inbox
            .push_back(Message::Ownership(Box::new(event)));
    }

    /// Gives the machine of `host` the oldest message in its queue.
    pub(super) fn deliver_message(&mut self, host: Option<Peer>) {
        if self.disk(host).is_down() {
            return;
        }
        if host.is_some() && host == self.winner() {
            return self.exchange_roles();
        }
        let agent = &mut self.host_mut(host).agent;
        match agent.inbox.pop_front() {
            Some(Message::Ownership(event)) => self.raise(host, *event),
            Some(Message::Result(id, event)) => {
                let current = agent.operation.take_if(|operation| operation.id == id);
                if current.is_some() {
                    self.step_machine(host, Input::Handoff(event));
                }
            }
            None => {}
        }
        if self.owner.agent.machine.ownership().is_live() {
            self.observe();
        } else {
            self.exchange_roles();
        }
    }

    /// Passes on what a stream's receiver asks of its copy's task.
    pub(super) fn handle_call(&mut self, peer: Peer, call: ReceiverCall) {
        let epoch = self.registry.record().epoch;
        match call {
            ReceiverCall::Prepare(from) if from == epoch => {
                self.raise(Some(peer), Event::Prepare(from));
            }
            ReceiverCall::Prepare(_) => {}
            ReceiverCall::Commit {
                from,
                id,
                move_stats,
            } => {
                if from == epoch {
                    self.expect_fit_to_win(peer);
                }
                self.raise(
                    Some(peer),
                    Event::Cutover {
                        from,
                        id,
                        move_stats,
                    },
                );
                if !self
                    .host(Some(peer))
                    .agent
                    .machine
                    .ownership()
                    .is_asking_for_epoch()
                {
                    self.disconnect(peer);
                }
            }
        }
    }

    /// Gives `event` to the machine of `host` at once, and carries out its effects.
    pub(super) fn raise(&mut self, host: Option<Peer>, event: Event) {
        if let (None, Event::RecordReceived(record) | Event::CasResult { record, .. }) =
            (host, &event)
            && record.version > self.known_record.version
        {
            self.known_record = record.clone();
        }
        self.step_machine(host, Input::Ownership(event));
    }

    fn step_machine(&mut self, host: Option<Peer>, input: Input) {
        let effects = self.host_mut(host).agent.machine.step(input);
        self.apply(host, effects);
    }

    /// Shows the owner's machine the record and the state of its streams.
    fn observe(&mut self) {
        if self.owner.disk.is_down() {
            return;
        }
        let streams = PEERS.map(|peer| {
            let state = match self.stream(peer) {
                None => StreamState::Lost,
                Some(stream) if stream.outbound.is_caught_up() => StreamState::CaughtUp,
                Some(stream) if stream.has_stale_status && self.has_faults => StreamState::CaughtUp,
                Some(_) => StreamState::Behind,
            };
            (self.host(Some(peer)).copy(), state)
        });
        let effects = self.owner.agent.machine.observe(&Situation {
            record: &self.known_record,
            streams: &streams,
            is_controller_in_touch: true,
            is_current_standby: false,
        });
        self.apply(None, effects);
    }

    /// Carries out `effects` in order. A host that cannot store its state is killed.
    fn apply(&mut self, host: Option<Peer>, effects: Vec<Effect>) {
        for effect in effects {
            if self.disk(host).is_down() {
                return;
            }
            trace!("  host {host:?}: {effect:?}");
            if let Err(error) = self.perform(host, effect) {
                trace!("  that fails: {error}");
                self.disk(host).crash(Fault::Kill);
            }
        }
    }

    fn perform(&mut self, host: Option<Peer>, effect: Effect) -> io::Result<()> {
        let volume = Arc::clone(self.volume(host));
        let agent = &mut self.host_mut(host).agent;
        match effect {
            Effect::Ownership(Action::Persist(epochs)) => persist(&volume, epochs)?,
            Effect::Ownership(Action::CompareAndSwap(change)) => {
                let request = Request {
                    change,
                    sender: agent.id,
                };
                self.registry.requests.push(request);
            }
            Effect::Ownership(Action::Open(_)) => {
                assert_eq!(host, None, "only the owner opens its gate");
                agent.standby_seed = None;
                agent.is_guest_paused = false;
                open(&volume)?;
                self.note_position();
            }
            Effect::Ownership(Action::Drain) => {
                agent.is_guest_paused = true;
                volume.gate().close();
            }
            Effect::Ownership(Action::Resume) => {
                agent.is_guest_paused = false;
                volume.gate().open();
            }
            Effect::Ownership(Action::Refuse) => volume.refuse(),
            // Here a replica changes its mind only between two streams or at a cutover, and a sender
            // ends at any later step, as one whose thread is stuck does.
            Effect::Ownership(Action::EndInbound) | Effect::EndOutbound(_) => {}
            Effect::Handoff(work) => {
                let id = fastrand::u64(..);
                agent.operation = work.map(|work| Operation::new(work, id));
            }
            Effect::Announce(record) => {
                let owner = &self.registry.record().owner;
                assert_eq!(record.owner, *owner, "a source announces the true owner");
            }
            Effect::HandoffEnded { result: Ok(()), .. } => {
                assert!(
                    self.winner().is_some(),
                    "a handoff that is reported has happened"
                );
            }
            Effect::HandoffEnded { result: Err(_), .. } => {}
            Effect::Enrollment(_)
            | Effect::Failover(_)
            | Effect::WaitForStandby(_)
            | Effect::StopWaitingFor(_) => {
                unreachable!("the simulated standby is asynchronous")
            }
        }
        Ok(())
    }

    /// Sends the record to the source as the answer to its cutover. That ends the stream.
    fn respond_to_cutover(&mut self, peer: Peer) {
        if let Some(id) = self
            .stream(peer)
            .and_then(|stream| stream.awaiting_response)
        {
            let claimed = Box::new(self.registry.record().clone());
            let known = Box::new(self.known_record.clone());
            self.finish_operation(id, HandoffEvent::Answered { claimed, known });
            self.disconnect(peer);
        }
    }
}
