//! Checks that what operators have begun comes to an end once faults and commands have stopped.
//!
//! An evacuation, a return or the replacement of a standby may also be blocked, since operators cordon hosts
//! at random. It must then be listed as blocked, and an alert must name its disk or its host.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, ensure};
use tidewater_rig::{Alert, Disk, Evacuation, MoveState, wait_for};

use crate::{
    harness::{Harness, Phase, may_fail, sleep_ms},
    history::{Order, Seen},
};

/// An alert fires after a minute without progress. This leaves as long again, and time for the moves.
const PATIENCE: Duration = Duration::from_secs(150);

/// Stops the operators until everything has ended or has raised its alert, and records what has done neither.
/// `revive` restarts any process that has crashed.
pub(crate) fn check(harness: &Harness, revive: impl Fn() -> Result<()>) {
    await_with_operators_stopped(harness, PATIENCE, || {
        revive().and_then(|()| ensure_ended(harness))
    });
    *harness.phase.lock() = Phase::Working;
}

/// Stops the operators, waits until `ensure_ended` succeeds, and records how that went. They stay stopped.
pub(crate) fn await_with_operators_stopped(
    harness: &Harness,
    patience: Duration,
    ensure_ended: impl Fn() -> Result<()>,
) {
    harness.stop_operators();
    harness.await_stopped_operators();
    let start = harness.now();
    let ended = wait_for("everything to end", patience, || {
        ensure_ended().inspect_err(|_| sleep_ms(300))
    });
    let seen = Seen {
        span: harness.since(start),
        value: ended.err().map(|error| format!("{error:#}")),
    };
    harness.history.lock().endings.push(seen);
}

fn ensure_ended(harness: &Harness) -> Result<()> {
    complete_held_moves(harness)?;
    let listed = harness.ask(|cli| cli.json::<Vec<Evacuation>>(&["evacuation", "list"]));
    let mut open = listed.value?;
    open.retain(|evacuation| evacuation.other["ended_at"].is_null());
    let (prepared, running): (Vec<_>, Vec<_>) =
        (open.into_iter()).partition(|evacuation| evacuation.other["is_preparing"] == true);
    let alerts = harness.ask(|cli| cli.alerts()).value?;
    let disks = harness.ask(|cli| cli.disks()).value?;
    let mut evacuations = Vec::new();
    for Evacuation { id, .. } in &running {
        let shown = harness.ask(|cli| cli.json::<Evacuation>(&["evacuation", "show", id]));
        evacuations.push(shown.value?);
    }
    let is_blocked_by = |evacuation: &Evacuation, disk: &Disk| {
        let mut blocked = evacuation.other["blocked"].as_array().into_iter().flatten();
        // A disk whose move was aborted is listed too. It stays on purpose, so no alert counts it.
        blocked.any(|it| it["disk"] == disk.name && it["reason"] != "its move was aborted")
    };
    let is_being_replaced = |disk: &Disk| {
        disk.standby.as_ref().is_some_and(|standby| {
            // A preparation keeps its replacements until it is started.
            let mut hosts = (prepared.iter()).filter_map(|it| it.other["hosts"].as_array());
            !standby.other["moving_to"].is_null()
                && !hosts.any(|hosts| hosts.contains(&standby.host.as_str().into()))
        })
    };
    let unended = disks.iter().filter(|disk| {
        is_being_replaced(disk) || evacuations.iter().any(|it| is_blocked_by(it, disk))
    });
    let unended = Vec::from_iter(unended.map(|disk| (disk.name.as_str(), disk.owner.as_str())));
    let alerted = alerted(&alerts, &unended);
    for evacuation in &evacuations {
        ensure!(
            (disks.iter())
                .any(|disk| is_blocked_by(evacuation, disk) && alerted.contains(&*disk.name)),
            "an evacuation neither ends nor is blocked with an alert: {:?}, while the alerts are {alerts:?}",
            evacuation.other
        );
    }
    for disk in disks.iter().filter(|disk| is_being_replaced(disk)) {
        ensure!(
            alerted.contains(&*disk.name),
            "a standby's replacement neither ends nor has an alert: {disk:?}, while the alerts are {alerts:?}"
        );
    }
    Ok(())
}

/// A held move waits for its operator, and whatever wants its disk waits for that move.
pub(crate) fn complete_held_moves(harness: &Harness) -> Result<()> {
    for job in harness.ask(|cli| cli.moves()).value? {
        let is_an_operators = job.other.get("evacuation").is_none_or(|id| id.is_null());
        if job.state == MoveState::Ready && is_an_operators {
            let order = Order::Complete(job.id.clone());
            may_fail(harness.order(&job.disk, order, |cli| cli.move_complete(&job.id, &[])));
        }
    }
    Ok(())
}

/// Those of the `unended` disks, each given with its owner, that an alert is about.
///
/// The disks of one host share an alert, whose message names the first and counts the others. It stands for
/// the host's unnamed disks only if it counts them all.
fn alerted<'a>(alerts: &[Alert], unended: &[(&'a str, &str)]) -> BTreeSet<&'a str> {
    let stuck = || alerts.iter().filter(|alert| alert.kind == "move_stuck");
    let is_named = |disk: &str| {
        stuck().any(|alert| {
            let mut words = (alert.message).split(|c: char| !c.is_alphanumeric() && c != '-');
            alert.disk.as_deref() == Some(disk) || words.any(|word| word == disk)
        })
    };
    let is_counted = |host: &str| {
        let shared = format!(" on {host} has been blocked for over a minute, like ");
        let counted = stuck().find_map(|alert| {
            let (_, rest) = alert.message.split_once(&shared)?;
            rest.split(' ').next()?.parse::<usize>().ok()
        });
        let unnamed = (unended.iter()).filter(|(disk, owner)| *owner == host && !is_named(disk));
        counted.is_some_and(|counted| counted >= unnamed.count())
    };
    let alerted = (unended.iter()).filter(|(disk, owner)| is_named(disk) || is_counted(owner));
    alerted.map(|(disk, _)| *disk).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shared_alert_stands_only_for_as_many_disks_as_it_counts() {
        let alert = serde_json::json!({
            "kind": "move_stuck",
            "disk": null,
            "since": null,
            "message": "a on ash has been blocked for over a minute, like 1 more of that host's disks: why",
        });
        let alerts = [serde_json::from_value(alert).unwrap()];
        let of = |unended: &[(&'static str, &str)]| Vec::from_iter(alerted(&alerts, unended));
        assert_eq!(of(&[("a", "ash"), ("b", "ash")]), ["a", "b"]);
        assert_eq!(of(&[("a", "ash"), ("b", "birch")]), ["a"]);
        assert_eq!(of(&[("a", "ash"), ("b", "ash"), ("c", "ash")]), ["a"]);
    }
}
