//! Faults of the streams to standbys, while those are relocated, or their disks are moved or promoted.

use anyhow::Result;
use tidewater_rig::{TIMEOUT, wait_for, wait_until};

use crate::{
    Claim,
    faults::{FATAL_FAULTS, Fault},
    observer,
    record::Floor,
    trial::{Trial, host_besides, pick, sleep_ms},
};

/// Several `disks` are those of the VM `web`.
pub(super) fn round(trial: &Trial, disks: &[&str]) -> Result<()> {
    let [owner, standby] = trial.hosts_of(disks[0])?;
    let third = host_besides(&[&owner, &standby]);
    let hosts = [&owner, &owner, &standby, &standby, third];
    let order = |line: &str| trial.under_faults(&hosts, 1500, || drop(trial.command(line)));
    match (fastrand::u8(..7), disks) {
        (0, [disk]) => order(&format!("move start {disk} --to {third} --wait"))?,
        (0, _) => order(&format!("vm move web --to {third} --wait"))?,
        (1, [disk]) => order(&format!("standby promote {disk}"))?,
        (1, _) => {
            order(&format!("vm protect web --to {third}"))?;
            trial.insist(&format!("vm protect web --to {third}"))?;
            await_standby_on(trial, disks[0], third)?;
        }
        (2, [_, _]) => lose_owner_as_standbys_arrive(trial, disks, &owner, third)?,
        (4, _) => crash_standby_alone(trial, disks, [&owner, &standby])?,
        (draw, _) => {
            if draw == 3 {
                // This lasts long enough for the lag to raise its alert, and the next faults meet the catch-up.
                trial.inflict(Fault::CutOffFromHosts, pick(&[&owner, &standby]))?;
                sleep_ms(7000..10_000);
                read_stopped_standbys(trial, disks);
                trial.heal()?;
            }
            trial.under_faults(&hosts, 1500, || ())?;
        }
    }
    trial.await_recovery(disks)?;
    trial.await_moves()
}

/// Reads the standby after a crash, before its owner can mend whatever the crash has torn.
fn crash_standby_alone(trial: &Trial, disks: &[&str], [owner, standby]: [&str; 2]) -> Result<()> {
    trial.inflict(pick(&[Fault::Kill, Fault::PowerCut]), standby)?;
    trial.inflict(Fault::CutOffFromHosts, owner)?;
    trial.cluster.node(standby).start()?;
    read_stopped_standbys(trial, disks);
    trial.heal()
}

fn read_stopped_standbys(trial: &Trial, disks: &[&str]) {
    let read = wait_for("a point", TIMEOUT, || {
        observer::read_stopped_standbys(trial, disks)
    });
    trial.test(Claim::StandbyKeepsItsPoint, read.is_ok(), || {
        format!("{read:?}")
    });
}

fn await_standby_on(trial: &Trial, disk: &str, host: &str) -> Result<()> {
    wait_until("the standbys to move", TIMEOUT, || {
        Ok(trial.hosts_of(disk)?[1] == host)
    })
}

/// Fails the owner just as the VM's new standbys replace the old ones. The VM must be recoverable from them.
fn lose_owner_as_standbys_arrive(
    trial: &Trial,
    disks: &[&str],
    owner: &str,
    to: &str,
) -> Result<()> {
    trial.insist(&format!("vm protect web --to {to}"))?;
    await_standby_on(trial, disks[0], to)?;
    trial.inflict(pick(&FATAL_FAULTS), owner)?;
    if fastrand::bool() {
        trial.inflict(Fault::PowerCut, to)?;
        trial.cluster.node(to).start()?;
    }
    let name = format!("rescued{}", trial.new_stamp().0);
    let rescue = trial.insist(&format!("vm recover web --as {name}"));
    trial.test(Claim::StandbyKeepsItsPoint, rescue.is_ok(), || {
        format!("{rescue:?}")
    });
    trial.heal()?;
    let pairs = Vec::from_iter(disks.iter().map(|disk| (*disk, format!("{name}-{disk}"))));
    rescue.map_or(Ok(()), |it| {
        trial.collect(Claim::VmPointIsCommon, &it, Floor::None, &pairs)
    })
}
