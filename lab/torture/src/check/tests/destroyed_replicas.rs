//! Tests of which histories let a disk wait for a replica that was destroyed.

use super::scenario::Scenario;
use crate::history::FaultKind;

/// One event on the host ash, while another host owns the disk.
#[derive(Clone, Copy)]
enum Event {
    /// `disk show` lists no copy on ash.
    ShowNone,
    /// `disk show` lists a copy on ash in this role.
    Show(&'static str),
    /// A move to ash is seen in this state.
    Move(&'static str),
    Destroy,
    Kill,
}

use Event::*;

fn had_replica(events: &[Event]) -> bool {
    let mut scenario = Scenario::default();
    for event in events {
        match *event {
            ShowNone => scenario.show(1, "birch", 0.0),
            Show(role) => {
                scenario.show(1, "birch", 0.0);
                scenario.with_copy("ash", role);
            }
            Move(state) => scenario.show_move_to("ash", state, None),
            Destroy => scenario.fault(FaultKind::Emptied),
            Kill => scenario.fault(FaultKind::Kill),
        }
    }
    scenario.history.had_replica_when_destroyed("db", "ash")
}

#[test]
fn a_replica_that_may_have_been_there_at_the_fault_counts() {
    assert!(had_replica(&[Show("standby"), Destroy, ShowNone]));
    assert!(had_replica(&[ShowNone, Destroy, Show("incoming")]));
    assert!(had_replica(&[ShowNone, Destroy, Move("ready"), ShowNone]));
}

#[test]
fn a_replica_that_had_gone_before_the_last_destruction_does_not_count() {
    assert!(!had_replica(&[Show("standby"), ShowNone, Destroy]));
    assert!(!had_replica(&[Move("ready"), ShowNone, Destroy]));
    assert!(!had_replica(&[Show("standby"), Destroy, ShowNone, Destroy]));
}

#[test]
fn a_replica_that_came_after_the_fault_does_not_count() {
    assert!(!had_replica(&[Destroy, ShowNone, Show("standby")]));
    assert!(!had_replica(&[Destroy, ShowNone, Move("copying")]));
    assert!(!had_replica(&[ShowNone, Destroy, Move("queued")]));
}

#[test]
fn other_copies_and_other_faults_do_not_count() {
    assert!(!had_replica(&[Show("stale"), Destroy, Move("aborted")]));
    assert!(!had_replica(&[Show("standby"), Kill, Show("standby")]));
}
