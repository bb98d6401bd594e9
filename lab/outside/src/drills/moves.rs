//! Moves whose source, destination and controllers fail during the copy or at the handoff.

use std::time::Duration;

use anyhow::Result;
use tidewater_rig::{MoveState, wait_until};

use crate::{
    Claim,
    faults::Fault,
    record::{Command, Floor},
    trial::{Trial, host_besides, pick, sleep_ms},
};

pub(super) fn round(trial: &Trial) -> Result<()> {
    let [from, standby] = trial.hosts_of("db")?;
    let to = host_besides(&[&from, &standby]);
    let begun = trial.now();
    let job = trial.insist(&format!("move start db --to {to} --hold"))?;
    let (id, hosts) = (job.text("id"), [&from, to, &from, to, &standby]);
    if fastrand::bool() {
        trial.under_faults(&hosts, 1000, || ())?;
    }
    trial.cluster.cli().wait_for_move(id, MoveState::Ready)?;
    let [held_on, _] = trial.hosts_of("db")?;
    trial.test(Claim::MovesAreHonest, held_on == from, || {
        format!("move {id} was held, and yet the disk is on {held_on}")
    });

    let (completion, abort) = match fastrand::u8(..4) {
        0 => (complete_and_cut_power(trial, id, [&from, to])?, None),
        draw => trial.under_faults(&hosts, pick(&[60, 150, 400]), || {
            let completion = trial.command(&format!("move complete {id}"));
            sleep_ms(0..50);
            let abort = (draw == 1).then(|| trial.command(&format!("move abort {id}")));
            (completion, abort)
        })?,
    };
    let is_abort_done = abort.as_ref().is_some_and(|abort| abort.is_done());
    if !completion.is_done() {
        // This is refused if the first one got through after all.
        let limit = Duration::from_secs(30);
        wait_until("an answer", limit, || {
            Ok(trial.command(&format!("move complete {id}")).code != Some(3))
        })?;
    }

    let (state, [owner, _]) = (trial.await_move(id)?, trial.hosts_of("db")?);
    let is_honest = match state {
        MoveState::Completed => owner == to && !is_abort_done,
        _ => owner == from && abort.is_some_and(|abort| abort.code != Some(1)),
    };
    trial.test(Claim::MovesAreHonest, is_honest, || {
        format!("move {id} from {from} to {to} is {state:?}, and {owner} has the disk")
    });
    if state == MoveState::Completed {
        trial.await_recovery(&["db"])?;
        recover_stale_copy(trial, id, &from, begun)?;
    }
    Ok(())
}

/// Cuts the power of the destination, and perhaps of the source, before any guest has made it sync.
fn complete_and_cut_power(trial: &Trial, id: &str, [from, to]: [&str; 2]) -> Result<Command> {
    trial.withhold_flushes(true);
    let completion = trial.command(&format!("move complete {id} --wait"));
    trial.inflict(Fault::PowerCut, to)?;
    trial.inflict(Fault::PowerCut, pick(&[from, to]))?;
    trial.heal()?;
    Ok(completion)
}

/// The copy that a move has left behind is the disk as it was at the handoff.
fn recover_stale_copy(trial: &Trial, id: &str, host: &str, begun: f64) -> Result<()> {
    let name = format!("left-{id}");
    let recovery = trial.command(&format!("disk recover db --as {name} --from {host}"));
    if recovery.is_done() {
        let floor = Floor::AcknowledgedBefore(begun);
        trial.collect(Claim::StaleCopyIsAPoint, &recovery, floor, &[("db", name)])?;
    }
    Ok(())
}
