//! Sync standbys that take over from a failed owner, one disk at a time or a whole host at once.

use std::thread;

use anyhow::Result;

use super::fences::with_attached_guest;
use crate::{
    Claim,
    faults::{FATAL_FAULTS, Fault},
    record::Command,
    trial::{Trial, host_besides, pick, sleep_ms},
};

/// Fails the owner, and gives `line` to have the standby take over. In most rounds the standby or
/// the controllers fail too, just before or during the command, which may then be refused.
fn take_over(trial: &Trial, [owner, standby]: &[String; 2], line: &str) -> Result<Command> {
    let second_fault = || match fastrand::u8(..4) {
        0 => trial.harm_control_plane(),
        _ => trial.inflict(pick(&FATAL_FAULTS), standby),
    };
    let revive_standby = || {
        let node = trial.cluster.node(standby);
        node.resume().and_then(|()| node.start())
    };
    match fastrand::u8(..5) {
        0 => {
            trial.inflict(pick(&FATAL_FAULTS), owner)?;
            Ok(trial.command(line))
        }
        3 => {
            // The owner still reaches the standby, but is not told what the controllers have decided.
            trial.inflict(Fault::CutOffFromControllers, owner)?;
            Ok(trial.command(line))
        }
        4 => {
            // The new owner loses power before any guest has made it sync.
            trial.inflict(pick(&FATAL_FAULTS), owner)?;
            trial.withhold_flushes(true);
            let command = trial.command(line);
            trial.inflict(Fault::PowerCut, standby)?;
            Ok(command)
        }
        1 => {
            // The owner gives a silent standby up after 1.5 s, and then acknowledges writes alone.
            trial.inflict(pick(&[Fault::Kill, Fault::Pause, Fault::PowerCut]), standby)?;
            sleep_ms(0..pick(&[50, 2500]));
            revive_standby()?;
            sleep_ms(0..pick(&[50, 2500]));
            trial.inflict(pick(&FATAL_FAULTS), owner)?;
            command_until_healed(trial, line, || Ok(()))
        }
        _ => {
            trial.inflict(pick(&FATAL_FAULTS), owner)?;
            command_until_healed(trial, line, || {
                sleep_ms(0..2500);
                second_fault()?;
                sleep_ms(0..1000);
                revive_standby()
            })
        }
    }
}

/// Runs `line` and `meanwhile`. If the command still waits some seconds after that, all faults are ended.
fn command_until_healed(
    trial: &Trial,
    line: &str,
    meanwhile: impl FnOnce() -> Result<()>,
) -> Result<Command> {
    thread::scope(|scope| {
        let command = scope.spawn(|| trial.command(line));
        meanwhile()?;
        let patience = trial.now() + 6.0;
        while !command.is_finished() && trial.now() < patience {
            sleep_ms(10..11);
        }
        if !command.is_finished() {
            trial.heal()?;
        }
        Ok(command.join().expect("a command does not panic"))
    })
}

/// Whether only one fault has struck since the record had `earlier` entries.
fn was_one_fault(trial: &Trial, earlier: usize) -> bool {
    trial.record().faults.len() == earlier + 1
}

/// Lets the old owner return, sometimes straight into further faults.
fn bring_back(trial: &Trial, [owner, standby]: &[String; 2]) -> Result<()> {
    sleep_ms(0..1500);
    trial.heal()?;
    if fastrand::u8(..3) == 0 {
        trial.under_faults(&[owner, standby], 2000, || ())?;
    }
    Ok(())
}

pub(super) fn promote(trial: &Trial) -> Result<()> {
    let (hosts, faults) = (trial.hosts_of("db")?, trial.record().faults.len());
    let promotion = take_over(trial, &hosts, "standby promote db")?;
    if was_one_fault(trial, faults) {
        let is_promoted = promotion.is_done() && promotion.text("owner") == hosts[1];
        trial.test(Claim::SyncStandbyCanBePromoted, is_promoted, || {
            promotion.describe()
        });
    }
    trial.count(&format!(
        "promotions that exited {}",
        promotion.code.unwrap_or(-1)
    ));
    bring_back(trial, &hosts)
}

/// Attaches the VM's disks to their owner, and fails that host over while the attached guest writes.
pub(super) fn fail_over(trial: &Trial, disks: &[&str]) -> Result<()> {
    let hosts = trial.hosts_of(disks[0])?;
    with_attached_guest(trial, disks, &hosts[0], || {
        let failover = fail_over_attached(trial, disks, &hosts)?;
        Ok(failover.is_done().then_some(failover.span.end))
    })?;
    trial.await_recovery(disks)?;
    reunite(trial, disks)
}

fn fail_over_attached(trial: &Trial, disks: &[&str], hosts: &[String; 2]) -> Result<Command> {
    let faults = trial.record().faults.len();
    let failover = take_over(
        trial,
        hosts,
        &format!("failover --host {} --wait", hosts[0]),
    )?;
    trial.count(&format!(
        "failovers that exited {}",
        failover.code.unwrap_or(-1)
    ));
    let promoted = failover.output["promoted"].as_array().map_or(0, Vec::len);
    if was_one_fault(trial, faults) {
        let is_promoted = failover.is_done() && promoted == disks.len();
        trial.test(Claim::SyncStandbyCanBePromoted, is_promoted, || {
            failover.describe()
        });
    }
    bring_back(trial, hosts)?;
    if matches!(failover.code, Some(0 | 1)) {
        let mut moved = 0;
        for disk in disks {
            moved += usize::from(trial.hosts_of(disk)?[0] == hosts[1]);
        }
        let is_whole = moved == promoted && [0, disks.len()].contains(&moved);
        trial.test(Claim::FailoverTakesWholeVms, is_whole, || {
            format!(
                "{moved} disks moved; {}: {}",
                failover.describe(),
                failover.output
            )
        });
    }
    Ok(failover)
}

/// Brings the VM's disks to one host again, if a failover was cut short.
fn reunite(trial: &Trial, disks: &[&str]) -> Result<()> {
    let [first, second] = [trial.hosts_of(disks[0])?, trial.hosts_of(disks[1])?];
    if first[0] != second[0] {
        let to = host_besides(&[&first[0], &first[1]]);
        trial.insist(&format!("vm move web --to {to} --wait"))?;
        trial.insist("vm protect web --sync")?;
    }
    Ok(())
}
