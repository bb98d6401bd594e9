//! A host's maintenance: it is prepared, emptied, powered off the moment it is called safe, and refilled.

use std::thread;

use anyhow::{Result, ensure};
use tidewater_rig::{StandbyState, TIMEOUT, wait_for};

use crate::{
    Claim,
    faults::Fault,
    observer,
    trial::{HOSTS, Trial, host_besides, pick, sleep_ms},
};

pub(super) fn round(trial: &Trial, disks: &[&str]) -> Result<()> {
    let places = || Result::<Vec<_>>::from_iter(disks.iter().map(|disk| trial.hosts_of(disk)));
    let before = places()?;
    let host = before[fastrand::usize(..disks.len())][pick(&[0, 0, 1])].as_str();
    let targets = [HOSTS.as_slice(), &[host, host]].concat();

    let save_state = || trial.cluster.node(host).save_device();
    let saved_state = (fastrand::u8(..3) == 0).then(save_state).transpose()?;

    let mut order = format!("evacuate --host {host}");
    if fastrand::bool() {
        let prepare = format!("{order} --prepare --wait");
        trial.under_faults(&targets, 1000, || trial.command(&prepare))?;
        order = format!("evacuation start {}", trial.insist(&prepare)?.text("id"));
        let now = places()?;
        trial.test(Claim::PreparationMovesNothing, now == before, || {
            format!("preparing {host} turned {before:?} into {now:?}")
        });
    }
    let id = empty_and_power_off(trial, host, &order, &targets)?;
    check_without(trial, host, disks, &before)?;

    // The host sometimes returns with a device from before its evacuation, or with an empty one.
    if saved_state.is_some() || fastrand::u8(..5) == 0 {
        trial.replace_device(host, saved_state.as_ref())?;
    }
    *trial.closed_host.lock() = None;
    trial.heal()?;
    let line = format!("evacuation return {id} --wait");
    if !trial
        .under_faults(&targets, 3000, || trial.command(&line))?
        .is_done()
    {
        trial.insist(&line)?;
    }
    let now = places()?;
    let is_back = |(old, new): (&[String; 2], &[String; 2])| {
        (old.iter().zip(new)).all(|(old, new)| old != host || new == host)
    };
    trial.test(
        Claim::ReturnBringsDisksBack,
        before.iter().zip(&now).all(is_back),
        || {
            format!(
                "at {:.3} the return to {host} left {before:?} as {now:?}",
                trial.now()
            )
        },
    );
    Ok(())
}

/// Returns the evacuation's id. The wait for safety begins before the order, so it has every chance to
/// end too soon.
fn empty_and_power_off(trial: &Trial, host: &str, order: &str, targets: &[&str]) -> Result<String> {
    trial.withhold_flushes(fastrand::bool());
    thread::scope(|scope| {
        let faults = scope.spawn(|| {
            let evacuation = trial.insist(order);
            if fastrand::u8(..4) > 0 {
                trial.under_faults(targets, pick(&[200, 1500]), || ())?;
            }
            evacuation
        });
        // Guests leave at a random time, which may be long after the disks have.
        scope.spawn(|| {
            sleep_ms(0..pick(&[1, 10_000]));
            *trial.closed_host.lock() = Some(host.into());
        });
        let wait = trial.insist(&format!("host wait {host} --safe"))?;
        trial.power_off_safe_host(host)?;
        trial.record().safe_hosts.push((wait.span.end, host.into()));
        let evacuation = faults.join().expect("the faults do not panic")?;
        // The end of the other faults may have started the host again.
        trial.power_off_safe_host(host)?;
        Ok(evacuation.text("id").to_owned())
    })
}

/// Checks that every disk and standby works while `host` is off, even if another host then loses power.
fn check_without(trial: &Trial, host: &str, disks: &[&str], before: &[[String; 2]]) -> Result<()> {
    if fastrand::bool() {
        let other = host_besides(&[host]);
        trial.inflict(Fault::PowerCut, other)?;
        trial.cluster.node(other).start()?;
    }
    for (disk, [old_owner, old_standby]) in disks.iter().zip(before) {
        let hosts = trial.hosts_of(disk)?;
        let is_protected = old_owner != old_standby;
        let works = || {
            ensure!(hosts.iter().all(|it| it != host), "it is on {hosts:?}");
            ensure!(
                is_protected == (hosts[0] != hosts[1]),
                "it has lost its standby"
            );
            trial.audit(disk)?;
            if is_protected {
                trial
                    .cluster
                    .cli()
                    .wait_for_standby(disk, StandbyState::Current)?;
                wait_for("its standby", TIMEOUT, || {
                    observer::read_standby(trial, disk)
                })?;
            }
            Ok(())
        };
        let outcome = works();
        trial.test(Claim::SafeHostCanBePoweredOff, outcome.is_ok(), || {
            format!("{disk} at {:.3}, with {host} off: {outcome:?}", trial.now())
        });
    }
    Ok(())
}
