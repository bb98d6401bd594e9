//! New disks that are made while their originals are in use: from a VM's common point, or from a template.

use anyhow::Result;

use crate::{
    Claim,
    faults::Fault,
    record::{Command, Floor},
    trial::{HOSTS, Trial, host_besides, pick, sleep_ms},
};

/// Returns a name that no disk has had.
fn new_name(trial: &Trial) -> String {
    format!("new{}", trial.new_stamp().0)
}

/// Recovers the VM during faults, and again just after them, while its standbys catch up.
pub(super) fn recover_vm(trial: &Trial, disks: &[&str]) -> Result<()> {
    let [owner, standby] = trial.hosts_of(disks[0])?;
    let third = host_besides(&[&owner, &standby]);
    let mut recoveries = Vec::new();
    let mut recover = || {
        let name = new_name(trial);
        recoveries.push((trial.command(&format!("vm recover web --as {name}")), name));
    };
    let relocation = match fastrand::u8(..5) {
        0 => Some(format!("vm move web --to {third}")),
        1 => Some(format!("vm protect web --to {third}")),
        _ => None,
    };
    match relocation {
        Some(line) => drop(trial.command(&line)),
        None if fastrand::bool() => {
            // This lasts long enough for the lag to raise its alert.
            trial.inflict(Fault::CutOffFromHosts, pick(&[&owner, &standby]))?;
            sleep_ms(7000..9000);
            recover();
            trial.heal()?;
        }
        None => {}
    }
    trial.under_faults(&[&owner, &standby, &standby], 800, || {
        sleep_ms(0..1500);
        recover();
    })?;
    sleep_ms(0..2000);
    recover();
    trial.await_recovery(disks)?;
    for (command, name) in recoveries {
        let pairs = Vec::from_iter(disks.iter().map(|disk| (*disk, format!("{name}-{disk}"))));
        collect_or_delete(trial, Claim::VmPointIsCommon, &command, Floor::None, &pairs)?;
    }
    await_moves(trial)
}

/// Copies the disk to any host, while its owner or that host fails, and sometimes while it moves.
pub(super) fn copy_template(trial: &Trial) -> Result<()> {
    let [owner, standby] = trial.hosts_of("db")?;
    let (name, host) = (new_name(trial), pick(&HOSTS));
    if fastrand::u8(..3) == 0 {
        let to = host_besides(&[&owner, &standby]);
        trial.command(&format!("move start db --to {to}"));
    }
    let line = format!("disk create {name} --from db --host {host}");
    let creation = trial.under_faults(&[&owner, host], 1200, || trial.command(&line))?;
    trial.await_recovery(&["db"])?;
    let floor = Floor::AcknowledgedBefore(creation.span.start);
    collect_or_delete(
        trial,
        Claim::TemplateCopyIsAnInstant,
        &creation,
        floor,
        &[("db", name)],
    )?;
    await_moves(trial)
}

fn collect_or_delete(
    trial: &Trial,
    claim: Claim,
    command: &Command,
    floor: Floor,
    pairs: &[(&str, String)],
) -> Result<()> {
    if command.is_done() {
        return trial.collect(claim, command, floor, pairs);
    }
    trial.count("new disks that faults prevented");
    for (_, name) in pairs {
        trial.command(&format!("disk delete {name} --force"));
    }
    Ok(())
}

fn await_moves(trial: &Trial) -> Result<()> {
    let moves = trial.cluster.cli().moves()?;
    let mut unfinished = moves.iter().filter(|job| !job.state.is_final());
    unfinished.try_for_each(|job| trial.await_move(&job.id).map(drop))
}
