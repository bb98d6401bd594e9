//! Failing reads excuse a difference in the replica that suffered them, and nothing more.

use serde_json::json;

use super::scenario::{Scenario, breaches};
use crate::{
    check::Breach::*,
    history::{FaultKind, FaultKind::*, Order, Outcome, SECOND},
};

const CEDAR_DIFFERS: &str = "a verification found that the copy on cedar differs from the owner";

/// Records a verification during a fault on `host`. The standby is on cedar, and a move's
/// destination is on dogwood.
fn verify_during(scenario: &mut Scenario, kind: FaultKind, host: &str, outcome: Outcome) {
    scenario.show(1, "ash", 0.0);
    let copies = [
        ("ash", "owner"),
        ("cedar", "standby"),
        ("dogwood", "incoming"),
        ("birch", "stale"),
    ]
    .map(|(host, role)| json!({"host": host, "role": role, "epoch": 1, "uri": "", "path": ""}));
    let view = scenario.disk().views.last_mut().unwrap();
    view.value.copies = serde_json::from_value(json!(copies)).unwrap();
    scenario.fault(kind);
    scenario.order(Order::Verify, outcome);
    let end = scenario.tick().end;
    let fault = scenario.history.faults.last_mut().unwrap();
    (fault.node, fault.span.end) = (Some(host.into()), end);
}

fn difference() -> Outcome {
    Outcome::Refused("the copies of db differ".into())
}

/// Kills the owner long after every other fault, and records a refused promotion.
fn refuse_promotion(scenario: &mut Scenario, why: &str) {
    scenario.now += 20 * SECOND;
    scenario.fault(Kill);
    scenario.history.faults.last_mut().unwrap().span.end += SECOND;
    scenario.show(1, "ash", 0.0);
    scenario.order(Order::Promote, Outcome::Refused(why.into()));
}

#[test]
fn a_verification_may_differ_only_while_reads_fail_on_the_host_of_a_replica() {
    let verify =
        |kind, host| breaches(|scenario| verify_during(scenario, kind, host, difference()));
    assert_eq!(verify(FailingReads, "cedar"), []);
    assert_eq!(verify(FailingReads, "dogwood"), []);
    assert_eq!(verify(FailingReads, "ash"), [VerifyFailed]);
    assert_eq!(verify(FailingReads, "birch"), [VerifyFailed]);
    assert_eq!(verify(SlowReads, "cedar"), [VerifyFailed]);
    let after_the_fault = breaches(|scenario| {
        verify_during(scenario, FailingReads, "cedar", difference());
        scenario.order(Order::Verify, difference());
    });
    assert_eq!(after_the_fault, [VerifyFailed]);
}

#[test]
fn a_verification_may_leave_blocks_out_only_while_the_owners_reads_fail() {
    let why = "the owner's drive cannot read 4096 bytes of it; no other block differs";
    let verify = |kind, host| {
        breaches(|scenario| {
            verify_during(scenario, kind, host, Outcome::Refused(why.into()));
            // Without a later view, any host may have become the owner.
            scenario.show(1, "ash", 0.0);
        })
    };
    assert_eq!(verify(FailingReads, "ash"), []);
    assert_eq!(verify(FailingReads, "birch"), [VerifyFailed]);
    assert_eq!(verify(SlowReads, "ash"), [VerifyFailed]);
}

#[test]
fn a_promotion_may_be_refused_only_for_a_difference_that_the_standbys_failing_reads_explain() {
    let refuse = |host, outcome, why| {
        breaches(|scenario| {
            verify_during(scenario, FailingReads, host, outcome);
            refuse_promotion(scenario, why);
        })
    };
    let unknown = || Outcome::Unknown("timed out".into());
    assert_eq!(refuse("cedar", difference(), CEDAR_DIFFERS), []);
    assert_eq!(refuse("cedar", unknown(), CEDAR_DIFFERS), []);
    let dogwood_differs = CEDAR_DIFFERS.replace("cedar", "dogwood");
    for (host, outcome, why) in [
        ("cedar", difference(), "no"),
        ("cedar", Outcome::Done, CEDAR_DIFFERS),
        ("cedar", Outcome::Refused("no leader".into()), CEDAR_DIFFERS),
        ("birch", unknown(), CEDAR_DIFFERS),
        ("dogwood", difference(), CEDAR_DIFFERS),
        ("cedar", difference(), &dogwood_differs),
    ] {
        assert_eq!(
            refuse(host, outcome, why),
            [PromotionRefused],
            "{host}: {why}"
        );
    }
}

#[test]
fn only_a_later_successful_verification_ends_the_excuse_for_refusing_a_promotion() {
    let refuse_after = |outcome| {
        breaches(|scenario| {
            scenario.order(Order::Verify, Outcome::Done);
            verify_during(scenario, FailingReads, "cedar", difference());
            scenario.order(Order::Verify, outcome);
            refuse_promotion(scenario, CEDAR_DIFFERS);
        })
    };
    assert_eq!(refuse_after(Outcome::Refused("no leader".into())), []);
    assert_eq!(refuse_after(Outcome::Done), [PromotionRefused]);
}

#[test]
fn a_finding_passes_to_the_former_owner_if_a_handoff_may_have_overtaken_the_verification() {
    let is_blamed = |ends_before_handoff| {
        let found = breaches(|scenario| {
            verify_during(scenario, FailingReads, "cedar", difference());
            if ends_before_handoff {
                scenario.show(1, "ash", 0.0);
            }
            scenario.order(Order::Promote, Outcome::Done);
            refuse_promotion(scenario, &CEDAR_DIFFERS.replace("cedar", "ash"));
            scenario.history.faults[1].node = Some("cedar".into());
            let view = &mut scenario.disk().views.last_mut().unwrap().value;
            (view.epoch, view.owner) = (2, "cedar".into());
            view.standby.as_mut().unwrap().host = "ash".into();
        });
        found.contains(&PromotionRefused)
    };
    assert!(!is_blamed(false));
    assert!(is_blamed(true));
}

#[test]
fn a_move_may_fail_for_a_difference_only_if_reads_have_failed_on_its_destination() {
    let fail = |kind, host: &str, error| {
        breaches(|scenario| {
            scenario.show_move_to("cedar", "queued", None);
            scenario.fault(kind);
            scenario.history.faults.last_mut().unwrap().node = Some(host.into());
            scenario.show_move_to("cedar", "failed", Some(error));
        })
    };
    let differs = "its copy on cedar was found to differ";
    assert_eq!(fail(FailingReads, "cedar", differs), []);
    assert_eq!(fail(FailingDevice, "cedar", differs), []);
    assert_eq!(fail(FailingReads, "ash", differs), [MoveFaked]);
    assert_eq!(fail(SlowReads, "cedar", differs), [MoveFaked]);
    assert_eq!(fail(FailingReads, "cedar", "gave up"), [MoveFaked]);
}

#[test]
fn a_move_that_has_not_failed_may_leave_a_finding_only_if_it_met_the_failing_reads() {
    let refuse = |to, has_ended_before| {
        breaches(|scenario| {
            scenario.show_move_to(to, "queued", None);
            scenario.order(Order::Abort("m".into()), Outcome::Done);
            if has_ended_before {
                scenario.show_move_to(to, "aborted", None);
            }
            scenario.now += 2 * SECOND;
            scenario.fault(FailingReads);
            scenario.history.faults[0].node = Some("cedar".into());
            scenario.show_move_to(to, "aborted", None);
            refuse_promotion(scenario, CEDAR_DIFFERS);
        })
    };
    assert_eq!(refuse("cedar", false), []);
    assert_eq!(refuse("cedar", true), [PromotionRefused]);
    assert_eq!(refuse("birch", false), [PromotionRefused]);
}
