//! The timeouts, retries and reasons of the handoff, the enrollment and the failover.
//!
//! The model checks that these machines are safe in any order of events. It has no clock and reads
//! no reasons, so these tests cover what it cannot see.

mod common;

use std::time::Duration;

use common::{
    ASH, BIRCH, CEDAR, FIRST, SECOND, SIZE_BYTES, add_standby, location, promote, start_move,
    uninitialized_disk,
};
use tidewater_ownership::{
    Action, Change, CopyId, CopyMachine, DiskRecord, DurableEpochs, Effect, EnrollmentEvent,
    EnrollmentOperation, Epoch, Event, FailoverEvent, FailoverOperation, HandoffAbort,
    HandoffEvent, HandoffOperation, Input, Mode, MoveStats, OwnershipMachine, Position, Role,
    Sequence, Situation, StreamState, Timing,
};

const TIMING: &Timing = &Timing::DEFAULT;

/// One copy's machine, the registry's record, and the operations that the machine has under way.
struct Rig {
    machine: CopyMachine,
    record: DiskRecord,
    stream: StreamState,
    is_controller_in_touch: bool,
    is_current_standby: bool,
    handoff: Option<HandoffOperation>,
    enrollment: Option<EnrollmentOperation>,
    failover: Option<FailoverOperation>,
    pending_cas: Option<Change>,
    are_guests_waiting: bool,
    awaited: Vec<CopyId>,
    ended_streams: Vec<CopyId>,
    announced: Option<DiskRecord>,
    ended: Option<Result<(), HandoffAbort>>,
}

impl Rig {
    fn new(copy: CopyId) -> Self {
        let ownership = OwnershipMachine::new(copy, SIZE_BYTES, DurableEpochs::default(), false);
        Self {
            machine: CopyMachine::new(ownership, TIMING),
            record: uninitialized_disk(),
            stream: StreamState::CaughtUp,
            is_controller_in_touch: true,
            is_current_standby: true,
            handoff: None,
            enrollment: None,
            failover: None,
            pending_cas: None,
            are_guests_waiting: false,
            awaited: Vec::new(),
            ended_streams: Vec::new(),
            announced: None,
            ended: None,
        }
    }

    /// Returns ash, which serves at epoch 1 and has seen `order`.
    fn owner(order: &Change) -> Self {
        let mut rig = Self::new(ASH);
        rig.step(Input::Ownership(Event::RecordReceived(rig.record.clone())));
        rig.win_cas();
        rig.order(order);
        rig
    }

    /// Returns birch, which is in sync at epoch 1 and has been told to take the disk.
    fn promoted_standby() -> Self {
        let mut owner = Self::owner(&add_standby(BIRCH, Mode::Sync));
        owner.confirm(Epoch(1));
        owner.win_cas();
        let mut rig = Self {
            record: owner.record,
            ..Self::new(BIRCH)
        };
        rig.order(&promote(FIRST, BIRCH));
        rig
    }

    fn step(&mut self, input: Input) {
        let effects = self.machine.step(input);
        self.apply(effects);
        self.observe();
    }

    fn observe(&mut self) {
        let effects = self.machine.observe(&Situation {
            record: &self.record,
            streams: &[(BIRCH, self.stream), (CEDAR, self.stream)],
            is_controller_in_touch: self.is_controller_in_touch,
            is_current_standby: self.is_current_standby,
        });
        self.apply(effects);
    }

    fn apply(&mut self, effects: Vec<Effect>) {
        for effect in effects {
            match effect {
                Effect::Handoff(operation) => self.handoff = operation,
                Effect::Enrollment(operation) => self.enrollment = operation,
                Effect::Failover(operation) => self.failover = operation,
                Effect::WaitForStandby(standby) => {
                    self.are_guests_waiting = true;
                    self.awaited.push(standby);
                }
                Effect::StopWaitingFor(standby) => self.awaited.retain(|copy| *copy != standby),
                Effect::Announce(record) => self.announced = Some(*record),
                Effect::HandoffEnded { result, .. } => self.ended = Some(result),
                Effect::Ownership(Action::CompareAndSwap(change)) => {
                    self.pending_cas = Some(change)
                }
                Effect::Ownership(Action::Open(_)) => self.are_guests_waiting = false,
                Effect::EndOutbound(replica) => self.ended_streams.push(replica),
                Effect::Ownership(_) => {}
            }
        }
    }

    fn after(&self, change: &Change) -> DiskRecord {
        self.record
            .apply(change, 0)
            .expect("the record accepts the change")
            .record
    }

    fn order(&mut self, change: &Change) {
        self.record = self.after(change);
        self.step(Input::Ownership(Event::RecordReceived(self.record.clone())));
    }

    fn win_cas(&mut self) {
        let change = self
            .pending_cas
            .take()
            .expect("the copy has requested a compare-and-swap");
        self.record = self.after(&change);
        let record = self.record.clone();
        self.step(Input::Ownership(Event::CasResult {
            change,
            won: true,
            record,
        }));
    }

    fn serving(&self) -> Option<Epoch> {
        self.machine.ownership().serving()
    }

    /// Finishes the handoff's operations until it drains, and returns the drain's timeout.
    fn reach_drain(&mut self) -> Duration {
        loop {
            match self.handoff.expect("a handoff is under way") {
                HandoffOperation::Drain { timeout } => return timeout,
                _ => self.step(Input::Handoff(HandoffEvent::Finished)),
            }
        }
    }

    /// Finishes the handoff's operations until it cuts over, and returns the commit's timeout.
    fn reach_cutover(&mut self) -> Duration {
        self.reach_drain();
        self.step(Input::Handoff(HandoffEvent::Finished));
        match self.handoff {
            Some(HandoffOperation::CutOver { timeout, .. }) => timeout,
            other => panic!("expected a cutover, not {other:?}"),
        }
    }

    fn time_out_drain(&mut self) -> Duration {
        let timeout = self.reach_drain();
        self.step(Input::Handoff(HandoffEvent::Failed(
            HandoffAbort::DrainTimedOut(timeout),
        )));
        timeout
    }

    fn time_out_commit(&mut self) -> Duration {
        let timeout = self.reach_cutover();
        self.step(Input::Handoff(HandoffEvent::Failed(
            HandoffAbort::CommitTimedOut(timeout),
        )));
        self.win_cas();
        timeout
    }

    fn answer_cutover(&mut self, claimed: DiskRecord) {
        let known = Box::new(self.record.clone());
        self.step(Input::Handoff(HandoffEvent::Answered {
            claimed: Box::new(claimed),
            known,
        }));
    }

    fn confirm(&mut self, epoch: Epoch) {
        self.step(Input::Enrollment(EnrollmentEvent::Confirmed(Position {
            epoch,
            sequence: Sequence(7),
        })));
    }
}

fn commit_by_birch() -> Change {
    Change::Commit {
        copy: BIRCH,
        from: Epoch(1),
        id: FIRST,
        move_stats: MoveStats::default(),
    }
}

#[test]
fn the_drains_timeout_doubles_up_to_its_limit_and_the_gate_reopens_without_a_cas() {
    let mut rig = Rig::owner(&start_move(FIRST, BIRCH));
    let timeouts: Vec<_> = (0..8).map(|_| rig.time_out_drain().as_millis()).collect();
    assert_eq!(
        timeouts,
        [350, 700, 1400, 2800, 5600, 11_200, 12_000, 12_000]
    );
    assert_eq!(
        rig.ended,
        Some(Err(HandoffAbort::DrainTimedOut(TIMING.drain.max)))
    );
    assert_eq!(rig.serving(), Some(Epoch(1)));
    assert_eq!(rig.reach_cutover(), TIMING.commit.first);
}

#[test]
fn the_commits_timeout_grows_only_from_the_second_failure_on() {
    let mut rig = Rig::owner(&start_move(FIRST, BIRCH));
    let timeouts: Vec<_> = (0..6).map(|_| rig.time_out_commit().as_millis()).collect();
    assert_eq!(timeouts, [2200, 2200, 4400, 8800, 17_000, 17_000]);
    assert_eq!(
        rig.ended,
        Some(Err(HandoffAbort::CommitTimedOut(TIMING.commit.max)))
    );
}

#[test]
fn the_next_move_starts_at_once_and_with_the_first_timeouts() {
    let mut rig = Rig::owner(&start_move(FIRST, BIRCH));
    for _ in 0..4 {
        rig.time_out_drain();
        rig.time_out_commit();
    }
    // The copy never sees the record between the two moves.
    rig.record = rig.after(&Change::Abort(FIRST));
    rig.order(&start_move(SECOND, CEDAR));
    assert!(matches!(rig.handoff, Some(HandoffOperation::Prepare(attempt)) if attempt.to == CEDAR));
    assert_eq!(rig.reach_drain(), TIMING.drain.first);
    assert_eq!(rig.reach_cutover(), TIMING.commit.first);
}

#[test]
fn a_redirected_move_does_not_inherit_the_timeouts_of_a_slow_destination() {
    let mut rig = Rig::owner(&start_move(FIRST, BIRCH));
    for _ in 0..4 {
        rig.time_out_commit();
    }
    rig.order(&Change::Redirect {
        id: FIRST,
        to: location(CEDAR),
    });
    rig.order(&Change::Admit(FIRST));
    assert_eq!(rig.reach_cutover(), TIMING.commit.first);
}

#[test]
fn a_stream_that_falls_behind_during_the_drain_reopens_the_gate() {
    let mut rig = Rig::owner(&start_move(FIRST, BIRCH));
    rig.reach_drain();
    rig.stream = StreamState::Behind;
    rig.observe();
    assert_eq!(rig.ended, Some(Err(HandoffAbort::StreamEnded)));
    assert_eq!(rig.serving(), Some(Epoch(1)));
}

#[test]
fn an_abort_after_the_cutover_keeps_the_gate_closed_until_the_source_has_won() {
    let mut rig = Rig::owner(&start_move(FIRST, BIRCH));
    rig.reach_cutover();
    rig.order(&Change::Abort(FIRST));
    assert_eq!(rig.serving(), None);
    assert_eq!(rig.ended, None);
    rig.win_cas();
    assert_eq!(rig.ended, Some(Err(HandoffAbort::Superseded)));
    assert_eq!(rig.serving(), Some(Epoch(2)));
}

#[test]
fn an_attempt_ends_its_stream_only_after_a_cutover_and_once_the_source_has_the_disk_back() {
    let mut rig = Rig::owner(&start_move(FIRST, BIRCH));
    rig.time_out_drain();
    let timeout = rig.reach_cutover();
    let timed_out = HandoffAbort::CommitTimedOut(timeout);
    rig.step(Input::Handoff(HandoffEvent::Failed(timed_out)));
    assert_eq!(rig.ended_streams, []);
    rig.win_cas();
    assert_eq!(rig.ended_streams, [BIRCH]);
}

#[test]
fn only_a_live_stream_to_a_moves_destination_may_slow_the_guest() {
    let holder = |rig: &Rig, stream| {
        let situation = Situation {
            record: &rig.record,
            streams: &[(BIRCH, stream), (CEDAR, StreamState::CaughtUp)],
            is_controller_in_touch: true,
            is_current_standby: false,
        };
        rig.machine.may_slow_guest(&situation, false)
    };
    let mut rig = Rig::owner(&add_standby(CEDAR, Mode::Async));
    assert_eq!(holder(&rig, StreamState::Behind), None);
    rig.order(&Change::StartMove(tidewater_ownership::Move {
        background: true,
        ..common::job(common::SECOND, BIRCH)
    }));
    assert_eq!(holder(&rig, StreamState::Behind), None);
    rig.order(&start_move(FIRST, BIRCH));
    assert_eq!(holder(&rig, StreamState::Behind), Some(BIRCH));
    assert_eq!(holder(&rig, StreamState::Lost), None);
}

#[test]
fn a_queued_move_may_slow_the_guest_only_while_the_standby_that_it_goes_to_is_compared() {
    let holder = |to, is_comparing| {
        let mut rig = Rig::owner(&add_standby(CEDAR, Mode::Async));
        rig.order(&Change::StartMove(tidewater_ownership::Move {
            admitted: false,
            ..common::job(FIRST, to)
        }));
        let situation = Situation {
            record: &rig.record,
            streams: &[(BIRCH, StreamState::Behind), (CEDAR, StreamState::Behind)],
            is_controller_in_touch: true,
            is_current_standby: false,
        };
        rig.machine.may_slow_guest(&situation, is_comparing)
    };
    assert_eq!(holder(CEDAR, true), Some(CEDAR));
    assert_eq!(holder(CEDAR, false), None);
    assert_eq!(holder(BIRCH, true), None);
}

#[test]
fn a_live_stream_to_a_sync_standby_may_slow_the_guest_and_one_to_an_async_standby_never() {
    let holders = |mode, stream| {
        let rig = Rig::owner(&add_standby(CEDAR, mode));
        rig.machine.sync_standbys_that_may_slow_guest(&Situation {
            record: &rig.record,
            streams: &[(CEDAR, stream)],
            is_controller_in_touch: true,
            is_current_standby: false,
        })
    };
    assert_eq!(holders(Mode::Sync, StreamState::Behind), [CEDAR]);
    assert_eq!(holders(Mode::Sync, StreamState::Lost), []);
    assert_eq!(holders(Mode::Async, StreamState::Behind), []);
}

#[test]
fn dropping_a_standby_interrupts_a_drain() {
    let mut rig = Rig::owner(&start_move(FIRST, BIRCH));
    rig.reach_drain();
    rig.step(Input::Ownership(Event::StandbyLost));
    rig.win_cas();
    assert_eq!(rig.serving(), Some(Epoch(2)));
    assert_eq!(rig.ended, Some(Err(HandoffAbort::Superseded)));
}

#[test]
fn a_destination_is_believed_about_its_commit_and_about_nothing_else() {
    let mut rig = Rig::owner(&start_move(FIRST, BIRCH));
    rig.reach_cutover();
    let honest = rig.after(&commit_by_birch());
    let mut forged = DiskRecord {
        version: u64::MAX,
        epoch: Epoch(99),
        ..honest.clone()
    };
    forged.retired[0].discard = true;
    rig.answer_cutover(forged);
    assert_eq!(honest.role(ASH), Some(Role::Retired));
    assert_eq!(rig.announced, Some(honest));
    assert_eq!(rig.ended, Some(Ok(())));
}

#[test]
fn an_answer_that_names_a_stranger_as_the_owner_is_a_refusal() {
    let mut rig = Rig::owner(&start_move(FIRST, BIRCH));
    rig.reach_cutover();
    rig.answer_cutover(DiskRecord {
        owner: location(CEDAR),
        ..rig.after(&commit_by_birch())
    });
    assert_eq!(rig.announced, None);
    rig.win_cas();
    assert_eq!(rig.ended, Some(Err(HandoffAbort::CommitRefused)));
}

#[test]
fn guests_wait_for_a_standby_before_it_is_listed_and_until_a_new_epoch_drops_it() {
    let mut rig = Rig::owner(&add_standby(BIRCH, Mode::Sync));
    assert!(rig.are_guests_waiting && rig.pending_cas.is_none());
    rig.confirm(Epoch(1));
    rig.win_cas();
    rig.stream = StreamState::Lost;
    rig.step(Input::Enrollment(EnrollmentEvent::Finished));

    // The owner asks for nothing until it has shown that it can hear a controller.
    assert_eq!(rig.enrollment, Some(EnrollmentOperation::CheckController));
    rig.step(Input::Enrollment(EnrollmentEvent::Failed));
    rig.step(Input::Enrollment(EnrollmentEvent::Finished));
    assert_eq!(rig.pending_cas, None);
    rig.step(Input::Enrollment(EnrollmentEvent::Finished));
    assert!(rig.are_guests_waiting);
    rig.win_cas();
    assert!(!rig.are_guests_waiting && rig.record.in_sync().is_none());
}

#[test]
fn an_owner_that_has_lost_its_sync_standby_starts_no_other_stream_until_it_wins_an_epoch() {
    let lost = [(BIRCH, StreamState::Lost)];
    let mut rig = Rig::owner(&add_standby(BIRCH, Mode::Sync));
    rig.confirm(Epoch(1));
    rig.win_cas();
    let answering = [(BIRCH, StreamState::Behind)];
    assert!(rig.machine.may_start_stream(CEDAR, &answering));
    assert!(!rig.machine.may_start_stream(CEDAR, &lost));
    assert!(!rig.machine.may_start_stream(CEDAR, &[]));
    assert!(rig.machine.may_start_stream(BIRCH, &[]));

    rig.stream = StreamState::Lost;
    // The first result ends the pause, and the second is the controller's answer.
    rig.step(Input::Enrollment(EnrollmentEvent::Finished));
    rig.step(Input::Enrollment(EnrollmentEvent::Finished));
    assert!(!rig.machine.may_start_stream(CEDAR, &lost));
    rig.win_cas();
    assert!(rig.machine.may_start_stream(CEDAR, &lost));
}

#[test]
fn no_guest_is_made_to_wait_for_a_standby_while_no_controller_is_in_touch() {
    let mut rig = Rig::owner(&start_move(FIRST, CEDAR));
    rig.is_controller_in_touch = false;
    rig.order(&add_standby(BIRCH, Mode::Sync));
    assert!(!rig.are_guests_waiting);
    rig.is_controller_in_touch = true;
    rig.step(Input::Enrollment(EnrollmentEvent::Finished));
    assert!(rig.are_guests_waiting);
}

#[test]
fn a_standby_has_as_long_to_confirm_as_guests_would_wait_for_it() {
    let rig = Rig::owner(&add_standby(BIRCH, Mode::Sync));
    let Some(EnrollmentOperation::Confirm { timeout, .. }) = rig.enrollment else {
        panic!("{:?}", rig.enrollment);
    };
    // The stream keeps a standby for which a guest waits up to 20 s.
    assert!(timeout.as_secs() > 20, "{timeout:?}");
}

#[test]
fn a_new_epoch_cancels_a_confirmation() {
    let mut rig = Rig::owner(&add_standby(BIRCH, Mode::Sync));
    assert!(matches!(
        rig.enrollment,
        Some(EnrollmentOperation::Confirm { .. })
    ));
    rig.stream = StreamState::Behind;
    rig.step(Input::Ownership(Event::StandbyLost));
    rig.win_cas();
    assert_eq!(rig.enrollment, None);
    assert!(!rig.are_guests_waiting);
}

#[test]
fn a_standby_that_is_not_current_fences_nobody_until_it_is() {
    let mut rig = Rig::promoted_standby();
    rig.is_current_standby = false;
    rig.step(Input::Failover(FailoverEvent::Finished));
    assert_eq!(rig.failover, Some(FailoverOperation::Pause(TIMING.retry)));
    assert!(rig.machine.ownership().accepts_stream(Epoch(1)));

    rig.is_current_standby = true;
    rig.step(Input::Failover(FailoverEvent::Finished));
    assert_eq!(rig.failover, Some(FailoverOperation::Inspect));
    assert!(!rig.machine.ownership().accepts_stream(Epoch(1)));
}

#[test]
fn a_standby_asks_for_the_disk_only_after_a_good_inspection_and_admits_lost_writes() {
    let mut rig = Rig::promoted_standby();
    rig.step(Input::Failover(FailoverEvent::Finished));
    rig.step(Input::Failover(FailoverEvent::Unfit));
    assert_eq!(rig.pending_cas, None);

    rig.step(Input::Failover(FailoverEvent::Finished));
    rig.step(Input::Failover(FailoverEvent::Current {
        lost_writes: true,
    }));
    rig.win_cas();
    assert_eq!(rig.serving(), Some(Epoch(2)));
    assert_eq!(rig.record.no_loss_since, Epoch(2));
}

#[test]
fn a_standby_whose_request_is_refused_pauses_before_it_asks_again() {
    for does_pause_end_first in [false, true] {
        let mut rig = Rig::promoted_standby();
        rig.step(Input::Failover(FailoverEvent::Finished));
        rig.step(Input::Failover(FailoverEvent::Current {
            lost_writes: false,
        }));
        let pause = Some(FailoverOperation::Pause(TIMING.retry));
        assert_eq!(rig.failover, pause);
        if does_pause_end_first {
            rig.step(Input::Failover(FailoverEvent::Finished));
            assert_ne!(rig.failover, Some(FailoverOperation::Inspect));
        }
        let refusal = Event::CasResult {
            change: rig.pending_cas.take().unwrap(),
            won: false,
            record: rig.record.clone(),
        };
        rig.step(Input::Ownership(refusal));
        if !does_pause_end_first {
            assert_eq!(rig.failover, pause);
            rig.step(Input::Failover(FailoverEvent::Finished));
        }
        assert_eq!(rig.failover, Some(FailoverOperation::Inspect));
    }
}

#[test]
fn an_aborted_promotion_stops_watching_the_owner() {
    let mut rig = Rig::promoted_standby();
    assert!(matches!(
        rig.failover,
        Some(FailoverOperation::WatchOwner { .. })
    ));
    rig.order(&Change::Abort(FIRST));
    assert_eq!(rig.failover, None);
}

#[test]
fn a_source_that_gives_up_during_another_claim_reclaims_the_disk_when_that_claim_is_refused() {
    let mut rig = Rig::owner(&start_move(FIRST, BIRCH));
    let timeout = rig.reach_cutover();

    // A delayed claim of the source's takes effect, so the source claims the epoch after it.
    let backup = rig.record.clone();
    rig.order(&Change::Claim {
        copy: ASH,
        from: Epoch(1),
        lost_writes: false,
        size_bytes: SIZE_BYTES,
    });
    let pending = rig
        .pending_cas
        .take()
        .expect("the source claims the next epoch");
    rig.step(Input::Handoff(HandoffEvent::Failed(
        HandoffAbort::CommitTimedOut(timeout),
    )));

    rig.record = backup.clone();
    rig.step(Input::Ownership(Event::CasResult {
        change: pending,
        won: false,
        record: backup,
    }));
    assert_eq!(rig.serving(), None);
    rig.win_cas();
    assert_eq!(rig.serving(), Some(Epoch(2)));
    assert_eq!(rig.ended, Some(Err(HandoffAbort::CommitTimedOut(timeout))));
}

#[test]
fn guests_pass_from_a_standby_to_its_replacement_without_another_request_to_a_controller() {
    let mut rig = Rig::owner(&add_standby(BIRCH, Mode::Sync));
    rig.confirm(Epoch(1));
    rig.win_cas();
    rig.order(&Change::RehomeStandby(Some(common::location(CEDAR))));
    rig.step(Input::Enrollment(EnrollmentEvent::Finished));
    assert_eq!(rig.awaited, [BIRCH]);

    rig.order(&Change::EnrollReplacement { copy: CEDAR });
    assert_eq!(rig.awaited, [BIRCH, CEDAR]);
    rig.confirm(Epoch(1));
    rig.win_cas();
    rig.step(Input::Enrollment(EnrollmentEvent::Finished));

    rig.is_controller_in_touch = false;
    rig.order(&Change::ReplaceStandby { with: CEDAR });
    assert_eq!(rig.awaited, [CEDAR]);
    assert_ne!(rig.enrollment, Some(EnrollmentOperation::CheckController));
    assert_eq!(rig.pending_cas, None);
}
