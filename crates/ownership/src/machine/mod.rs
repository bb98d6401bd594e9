//! Every decision that one copy of a disk makes about ownership, as one pure state machine.
//!
//! [`CopyMachine`] joins four smaller machines:
//!
//! - [`OwnershipMachine`] decides when the write gate may be open. Safety rests on it alone.
//! - [`handoff`] runs the source's side of a handoff, with its timeouts and retries.
//! - [`enrollment`] lists a sync standby as in sync, and drops it when it is lost.
//! - [`failover`] lets an in-sync standby take the disk from an owner that is silent.
//!
//! The last three only choose when to raise the first one's events. Together they also decide when
//! a stream ends, and which stream a guest may have to wait for. The agent, the model checker and
//! the simulation all drive this same type.

pub(crate) mod enrollment;
pub(crate) mod failover;
pub(crate) mod handoff;
pub(crate) mod ownership;
pub(crate) mod timing;

use self::enrollment::{Enrollment, EnrollmentEvent, EnrollmentOperation};
use self::failover::{Failover, FailoverEvent, FailoverOperation};
use self::handoff::{Handoff, HandoffAbort, HandoffEvent, HandoffOperation};
use self::ownership::{Action, Event, OwnershipMachine};
use self::timing::Timing;
use crate::ids::{CopyId, MoveId};
use crate::record::{DiskRecord, Mode};

/// The state of one copy, from the moment that it is opened until it is closed.
///
/// # How to drive it
///
/// One task owns the machine. It passes everything that happens to [`CopyMachine::step`], and then
/// shows the machine how things stand with [`CopyMachine::observe`]. It calls `observe` again
/// whenever the [`Situation`] may have changed. Both calls return [`Effect`]s, which the task
/// carries out in order, finishing each before it takes the next input.
///
/// Work that may be slow is an *operation*. The handoff, the enrollment and the failover each have
/// at most one under way, which runs beside the task. When an effect replaces or cancels an
/// operation, the driver must never deliver the old operation's result. Whatever the old operation
/// had already sent to another thread or host may still arrive there, at any later time.
///
/// The machine reads no clock. It puts a duration into each operation that has a timeout, and a
/// timeout that fires early or late costs time but never a wrong answer.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct CopyMachine {
    timing: &'static Timing,
    ownership: OwnershipMachine,
    handoff: Handoff,
    enrollment: Enrollment,
    failover: Failover,
}

/// Something that has happened to a copy.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(
    clippy::large_enum_variant,
    reason = "an input is passed on at once, and never stored"
)]
pub enum Input {
    /// A record, a controller's response or a peer's message has arrived.
    Ownership(Event),
    /// The handoff's operation has ended.
    Handoff(HandoffEvent),
    /// The enrollment's operation has ended.
    Enrollment(EnrollmentEvent),
    /// The failover's operation has ended.
    Failover(FailoverEvent),
}

/// Something that the driver of a [`CopyMachine`] must do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Effect {
    /// Carry out an action of the [`OwnershipMachine`].
    Ownership(Action),
    /// Cancel the handoff's operation, and start this one if there is one.
    Handoff(Option<HandoffOperation>),
    /// Cancel the enrollment's operation, and start this one if there is one.
    Enrollment(Option<EnrollmentOperation>),
    /// Cancel the failover's operation, and start this one if there is one.
    Failover(Option<FailoverOperation>),
    /// Reply to no guest's request before this standby has confirmed it, until the next
    /// [`Action::Open`]. Guests go on waiting for any other standby too.
    WaitForStandby(CopyId),
    /// Stop waiting for this standby, which is retired. Guests still wait for another.
    StopWaitingFor(CopyId),
    /// Tell the stream to this replica to end, and count it as lost from now on. Do not wait for
    /// it, because its thread may be stuck. A new stream may follow once it has ended.
    EndOutbound(CopyId),
    /// Tell the rest of the host about this record, which was derived from a peer's response.
    Announce(Box<DiskRecord>),
    /// Report how an attempt at a handoff has ended.
    HandoffEnded {
        /// The move that the attempt was for.
        id: MoveId,
        /// `Ok` if the disk now belongs to another copy.
        result: Result<(), HandoffAbort>,
    },
}

/// The state of a copy's surroundings, as its driver last saw them. Any of it may be out of date.
#[derive(Clone, Copy, Debug)]
pub struct Situation<'a> {
    /// The disk's record.
    pub record: &'a DiskRecord,
    /// The streams from this copy to its replicas. A replica that is not listed counts as lost.
    pub streams: &'a [(CopyId, StreamState)],
    /// Whether a controller has answered this host lately.
    pub is_controller_in_touch: bool,
    /// Whether this copy has reached every position that the record and the controller attribute to
    /// the standby. That is false if the standby's directory was emptied or rolled back.
    pub is_current_standby: bool,
}

/// How far a stream from an owner has brought its replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum StreamState {
    /// The replica is disconnected, or it or the stream's thread is slower than a guest should wait
    /// for.
    Lost,
    /// The replica answers, but lacks more than the guest's latest writes.
    Behind,
    /// The replica lacks nothing but the guest's latest writes.
    CaughtUp,
}

impl Situation<'_> {
    /// Returns the state of the stream to `replica`.
    fn stream(&self, replica: CopyId) -> StreamState {
        stream_state(self.streams, replica)
    }
}

/// Returns the state of the stream to `replica`, which counts as lost if it is not listed.
fn stream_state(streams: &[(CopyId, StreamState)], replica: CopyId) -> StreamState {
    let listed = streams.iter().find(|(copy, _)| *copy == replica);
    listed.map_or(StreamState::Lost, |(_, state)| *state)
}

/// What the three smaller machines work with during one step.
struct Context<'a> {
    timing: &'a Timing,
    ownership: &'a mut OwnershipMachine,
    effects: Vec<Effect>,
}

impl Context<'_> {
    /// Passes `event` to the ownership machine, and queues the actions that it returns.
    fn raise(&mut self, event: Event) {
        let actions = self.ownership.step(event);
        self.effects
            .extend(actions.into_iter().map(Effect::Ownership));
    }
}

impl CopyMachine {
    /// Makes the machine of a copy that has just been opened.
    pub fn new(ownership: OwnershipMachine, timing: &'static Timing) -> Self {
        Self {
            timing,
            ownership,
            handoff: Handoff::default(),
            enrollment: Enrollment::default(),
            failover: Failover::default(),
        }
    }

    /// Returns the part that knows the copy's epochs and the state of its gate.
    pub fn ownership(&self) -> &OwnershipMachine {
        &self.ownership
    }

    /// Returns whether this owner may start a stream to `replica`, given its running `streams`.
    ///
    /// An owner puts a write in its image before its sync standby has confirmed it. If that standby
    /// has taken the disk, the image then matches no state that the disk was ever in. So an owner
    /// that has lost the standby that guests wait for gives its image to no further replica, until
    /// it has won a new epoch or that standby answers again.
    pub fn may_start_stream(&self, replica: CopyId, streams: &[(CopyId, StreamState)]) -> bool {
        self.enrollment.awaited().is_none_or(|standby| {
            standby == replica || stream_state(streams, standby) != StreamState::Lost
        })
    }

    /// Returns the replica whose stream may apply backpressure to the guest in `situation`. The
    /// driver must release the guest from any other stream, without the help of that stream.
    ///
    /// A queued promotion counts while the owner `is_comparing` its replicas. The hashes share a stream with
    /// the guest's writes, and would hardly advance behind a backlog of those.
    pub fn may_slow_guest(&self, situation: &Situation, is_comparing: bool) -> Option<CopyId> {
        let job = situation.record.foreground_move()?;
        let has_begun = job.admitted || (is_comparing && situation.record.is_promotion(job));
        let is_moving = has_begun && self.ownership.is_live();
        (is_moving && situation.stream(job.to.copy) != StreamState::Lost).then_some(job.to.copy)
    }

    /// Returns the sync standbys whose streams may apply backpressure too, so that they can catch up and
    /// keep up with any guest. There are two while one is being replaced.
    pub fn sync_standbys_that_may_slow_guest(&self, situation: &Situation) -> Vec<CopyId> {
        let standby = (situation.record.standby.iter())
            .filter(|standby| standby.mode == Mode::Sync && self.ownership.is_live());
        let locations = standby.flat_map(|it| it.replicas().map(|it| it.location));
        let copies = locations.map(|location| location.copy);
        Vec::from_iter(copies.filter(|copy| situation.stream(*copy) != StreamState::Lost))
    }

    /// Takes one input, and returns what must be done about it.
    #[must_use]
    pub fn step(&mut self, input: Input) -> Vec<Effect> {
        let mut context = Context {
            timing: self.timing,
            ownership: &mut self.ownership,
            effects: Vec::new(),
        };
        match input {
            Input::Ownership(event) => context.raise(event),
            Input::Handoff(event) => self.handoff.step(event, &mut context),
            Input::Enrollment(event) => self.enrollment.step(event, &mut context),
            Input::Failover(event) => self.failover.step(event, &mut context),
        }
        self.handoff.follow_ownership(&mut context);
        self.enrollment.follow_ownership(&mut context);
        context.effects
    }

    /// Starts whatever is due in `situation`, and gives up whatever has become pointless.
    #[must_use]
    pub fn observe(&mut self, situation: &Situation) -> Vec<Effect> {
        let mut context = Context {
            timing: self.timing,
            ownership: &mut self.ownership,
            effects: Vec::new(),
        };
        self.handoff.observe(situation, &mut context);
        self.enrollment.observe(situation, &mut context);
        self.failover.observe(situation, &mut context);
        context.effects
    }
}
