//! Rollouts' limits, and what a host that is handed out must be free of.

use serde_json::json;

use super::*;
use crate::history::NEVER;
use crate::rollouts::history::{Patch, RolloutHistory};

impl Scenario {
    fn rollout(&mut self) -> &mut RolloutHistory {
        self.history.rollouts.entry("r".into()).or_default()
    }

    /// Records a rollout in which ash, birch and cedar have these `states`.
    fn show_rollout(&mut self, max_down: usize, canary: usize, states: [&str; 3]) {
        let hosts = ["ash", "birch", "cedar"].iter().zip(states);
        let hosts = Vec::from_iter(hosts.map(
            |(name, state)| json!({"name": name, "state": state, "error": "it stopped reporting"}),
        ));
        let options =
            json!({"max_out": 2, "max_down": max_down, "canary": canary, "keep_standbys": false});
        let shown = json!({"id": "r", "state": "running", "options": options, "hosts": hosts});
        let (span, value) = (self.tick(), serde_json::from_value(shown).unwrap());
        self.rollout().sightings.push(Seen { span, value });
    }

    fn take(&mut self, host: &str) {
        let (host, span) = (host.into(), self.tick().extended(NEVER));
        self.rollout().patches.push(Patch { host, span });
    }

    fn give_back(&mut self) {
        self.rollout().patches.last_mut().unwrap().span.end = self.tick().end;
    }
}

#[test]
fn a_second_host_goes_down_only_if_every_limit_allows_that() {
    let both = |max_down, canary, has_etcd: bool, is_in_turn, second| {
        breaches(|scenario| {
            let members = ["birch", "cedar"].into_iter().filter(|_| has_etcd);
            scenario.history.registry_hosts = members.map(Into::into).collect();
            scenario.show_rollout(max_down, canary, ["waiting"; 3]);
            scenario.take("birch");
            if is_in_turn {
                scenario.give_back();
            }
            scenario.take(second);
        })
    };
    assert_eq!(both(2, 0, false, false, "cedar"), []);
    assert_eq!(both(1, 1, true, true, "cedar"), []);
    assert_eq!(both(1, 0, false, false, "cedar"), [RolloutLimit]);
    assert_eq!(both(2, 1, false, false, "cedar"), [RolloutLimit]);
    assert_eq!(both(2, 0, true, false, "cedar"), [RolloutLimit]);
    assert_eq!(both(2, 0, false, true, "birch"), [RolloutLimit]);
}

#[test]
fn a_rollout_shows_no_more_hosts_out_than_may_be_and_none_as_done_that_was_not_patched() {
    let shown = |states| breaches(|scenario| scenario.show_rollout(1, 0, states));
    assert_eq!(shown(["draining", "ready", "waiting"]), []);
    assert_eq!(shown(["draining", "ready", "draining"]), [RolloutLimit]);
    assert_eq!(shown(["down", "ready", "waiting"]), [RolloutLimit]);
    assert_eq!(shown(["done", "waiting", "waiting"]), [RolloutFaked]);
}

#[test]
fn a_host_fails_only_by_a_fault_of_its_own_after_its_patch() {
    let failed = |host, states, has_fault: bool| {
        breaches(|scenario| {
            scenario.show_rollout(1, 0, ["waiting"; 3]);
            scenario.fault(FaultKind::Pause);
            scenario.take(host);
            scenario.give_back();
            if has_fault {
                scenario.fault(FaultKind::Pause);
            }
            scenario.show_rollout(1, 0, states);
        })
    };
    let (ash, birch) = (
        ["failed", "waiting", "waiting"],
        ["waiting", "failed", "waiting"],
    );
    assert_eq!(failed("ash", ash, true), []);
    assert_eq!(failed("ash", ash, false), [RolloutFaked]);
    assert_eq!(failed("birch", ash, true), [RolloutFaked]);
    assert_eq!(failed("birch", birch, true), [RolloutFaked]);
}

#[test]
fn a_failure_is_excused_only_by_a_fault_that_explains_its_error() {
    let failed = |kind, node: &str, error: &str| {
        breaches(|scenario| {
            scenario.show_rollout(1, 0, ["waiting"; 3]);
            scenario.take("ash");
            scenario.give_back();
            scenario.fault(kind);
            scenario.history.faults[0].node = Some(node.into());
            scenario.show_rollout(1, 0, ["failed", "waiting", "waiting"]);
            scenario.rollout().sightings[1].value.hosts[0].error = Some(error.into());
        })
    };
    let (silent, rebooted) = ("it stopped reporting", "it rebooted again");
    assert_eq!(failed(FaultKind::Reboot, "etcd-0", rebooted), []);
    assert_eq!(failed(FaultKind::Partition, "controller-0", silent), []);
    assert_eq!(failed(FaultKind::Kill, "ash", rebooted), [RolloutFaked]);
    assert_eq!(failed(FaultKind::Reboot, "etcd-1", silent), [RolloutFaked]);
    assert_eq!(
        failed(FaultKind::RegistryPowerCut, "controller-0", silent),
        [RolloutFaked]
    );
}

#[test]
fn no_host_follows_a_canary_before_its_soak_has_ended() {
    let followed = |soak_seconds| {
        breaches(|scenario| {
            scenario.show_rollout(1, 1, ["waiting"; 3]);
            scenario.rollout().sightings[0]
                .value
                .safeguards
                .soak_seconds = soak_seconds;
            scenario.take("birch");
            scenario.give_back();
            scenario.take("cedar");
        })
    };
    assert_eq!(followed(0.0), []);
    assert_eq!(followed(60.0), [RolloutLimit]);
}

#[test]
fn a_host_that_is_handed_out_has_no_copy_in_use_and_no_guest_from_before() {
    let taken = |host, has_guest| {
        breaches(|scenario| {
            if has_guest {
                scenario.flush(0);
            }
            scenario.show_rollout(1, 0, ["waiting"; 3]);
            scenario.take(host);
            scenario.show(1, "ash", 0.0);
            scenario.flush(0);
        })
    };
    assert_eq!(taken("birch", false), []);
    assert_eq!(taken("birch", true), [UnsafeHost]);
    assert_eq!(taken("ash", false), [UnsafeHost]);
    assert_eq!(taken("cedar", false), [UnsafeHost]);
}

#[test]
fn a_rollout_excuses_only_the_aborts_that_it_can_have_caused() {
    let abort = |order: &str, state, error, is_running: bool| {
        breaches(|scenario| {
            scenario.history.evacuations.insert("operator's".into());
            for (state, error) in [(state, None), ("aborted", Some(error))] {
                scenario.show_move_to("birch", state, error);
                let job = &mut scenario.disk().moves.last_mut().unwrap().value;
                job.other.insert("evacuation".into(), order.into());
            }
            scenario.rollout().absent_at = if is_running { 0 } else { scenario.tick().end };
            scenario.show_rollout(1, 0, ["waiting"; 3]);
        })
    };
    let (cancelled, replaced) = ("its evacuation was cancelled", "move 7 took its place");
    assert_eq!(abort("own", "copying", cancelled, true), []);
    assert_eq!(abort("own", "copying", cancelled, false), [MoveFaked]);
    assert_eq!(abort("operator's", "copying", cancelled, true), [MoveFaked]);
    assert_eq!(abort("own", "queued", replaced, true), []);
    assert_eq!(abort("own", "copying", replaced, true), [MoveFaked]);
    assert_eq!(
        abort(
            "operator's",
            "copying",
            "birch is no longer to be filled",
            true
        ),
        []
    );
    assert_eq!(
        abort(
            "operator's",
            "copying",
            "cedar is no longer to be filled",
            true
        ),
        [MoveFaked]
    );
}
