//! Checks that what operators have begun comes to an end once faults and commands have stopped.
//!
//! An evacuation, a return or the replacement of a standby may also be blocked, since operators cordon hosts
//! at random. It must then be listed as blocked, and an alert must name its disk or its host.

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
    harness.stop_operators();
    harness.await_stopped_operators();
    let start = harness.now();
    let ended = wait_for("everything to end", PATIENCE, || {
        revive()?;
        ensure_ended(harness).inspect_err(|_| sleep_ms(300))
    });
    let seen = Seen {
        span: harness.since(start),
        value: ended.err().map(|error| format!("{error:#}")),
    };
    harness.history.lock().endings.push(seen);
    *harness.phase.lock() = Phase::Working;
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
    for Evacuation { id, .. } in &running {
        let shown = harness.ask(|cli| cli.json::<Evacuation>(&["evacuation", "show", id]));
        let shown = shown.value?;
        let mut blocked = shown.other["blocked"].as_array().into_iter().flatten();
        ensure!(
            blocked
                .any(|it| (disks.iter())
                    .any(|disk| it["disk"] == disk.name && has_alert(&alerts, disk))),
            "an evacuation neither ends nor is blocked with an alert: {:?}, while the alerts are {alerts:?}",
            shown.other
        );
    }
    for disk in &disks {
        let Some(standby) = &disk.standby else {
            continue;
        };
        // A preparation keeps its replacements until it is started.
        let mut hosts = (prepared.iter()).filter_map(|it| it.other["hosts"].as_array());
        ensure!(
            standby.other["moving_to"].is_null()
                || hosts.any(|hosts| hosts.contains(&standby.host.as_str().into()))
                || has_alert(&alerts, disk),
            "a standby's replacement neither ends nor has an alert: {disk:?}"
        );
    }
    Ok(())
}

/// A held move waits for its operator, and whatever wants its disk waits for that move.
fn complete_held_moves(harness: &Harness) -> Result<()> {
    for job in harness.ask(|cli| cli.moves()).value? {
        let is_an_operators = job.other.get("evacuation").is_none_or(|id| id.is_null());
        if job.state == MoveState::Ready && is_an_operators {
            let order = Order::Complete(job.id.clone());
            may_fail(harness.order(&job.disk, order, |cli| cli.move_complete(&job.id, &[])));
        }
    }
    Ok(())
}

/// The disks of one host share an alert, whose message names the first and counts the others.
fn has_alert(alerts: &[Alert], disk: &Disk) -> bool {
    let shared = format!(
        " on {} has been blocked for over a minute, like ",
        disk.owner
    );
    alerts.iter().any(|alert| {
        let mut words = alert
            .message
            .split(|c: char| !c.is_alphanumeric() && c != '-');
        alert.kind == "move_stuck"
            && (alert.disk.as_ref() == Some(&disk.name)
                || words.any(|word| word == disk.name)
                || alert.message.contains(&shared))
    })
}
