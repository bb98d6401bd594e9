//! What the scenarios expect of a VM once Tidewater has finished with it.

use std::thread;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tidewater_hypervisors::{HOSTS, Site, Vm};
use tidewater_rig::{StandbyState, TIMEOUT, wait_for};

/// At this rate a migration would last about half a minute.
pub(crate) const SLOW_MBIT: u64 = 30;
pub(crate) const FAST_MBIT: u64 = 100_000;

/// Runs an operator's command, whose arguments hold no spaces, and returns its JSON.
pub(crate) fn operate(site: &Site, command: &str) -> Result<Value> {
    let arguments: Vec<_> = command.split_whitespace().collect();
    Ok(site.cli().json(&arguments)?)
}

/// Runs a command that starts an evacuation, and returns its id.
pub(crate) fn evacuation(site: &Site, command: &str) -> Result<String> {
    let evacuation = operate(site, command)?;
    Ok(evacuation["id"].as_str().context("no id")?.into())
}

/// Returns the VM's host, and fails unless libvirt and Tidewater agree on it, that host alone has
/// the VM's definition, and it owns all the VM's disks.
pub(crate) fn home_of<'a>(site: &'a Site, vm: &Vm) -> Result<&'a str> {
    let host = site.host_of(vm)?;
    let shown = operate(site, &format!("vm show {}", vm.name()))?;
    ensure!(shown["host"] == host, "it runs on {host}, but: {shown}");
    for disk in shown["disks"].as_array().context("no disks")? {
        let disk = site.cli().disk(disk.as_str().context("no name")?)?;
        ensure!(disk.owner == host, "{} is on {}", disk.name, disk.owner);
    }
    let defined = site.hosts_defining(vm)?;
    ensure!(defined == [host], "it is defined on {defined:?}");
    Ok(host)
}

/// Waits until [`home_of`] gives a host that `is_wanted`, and the VM has written there.
pub(crate) fn await_home<'a>(
    site: &'a Site,
    vm: &Vm,
    is_wanted: impl Fn(&str) -> bool,
) -> Result<&'a str> {
    let host = wait_for(&format!("{} to settle", vm.name()), TIMEOUT, || {
        let host = home_of(site, vm)?;
        ensure!(is_wanted(host), "it is on {host}");
        Ok(host)
    })?;
    vm.wait_for_more()?;
    Ok(host)
}

/// Fails unless the VM is writing, and has never been booted again.
pub(crate) fn ensure_uninterrupted(vm: &Vm) -> Result<()> {
    vm.wait_for_boot(1)
}

/// Waits until the VM has written under the sync standbys of its `disks`. One that stalls meanwhile is rightly
/// given up, in a new epoch, and only then is it waited for again. The VM still writes when this returns.
pub(crate) fn await_protected_writes(site: &Site, vm: &Vm, disks: &[&str]) -> Result<()> {
    let await_standby = |disk: &str| site.cli().wait_for_standby(disk, StandbyState::Current);
    let in_sync = each(disks, |disk| await_standby(disk))?;
    vm.wait_for_more()?;
    for before in in_sync {
        if site.cli().disk(&before.name)?.epoch > before.epoch {
            await_standby(&before.name)?;
        }
    }
    Ok(())
}

/// Whether the host has sent some of the memory of `vm`, and is sending more.
pub(crate) fn is_migrating(site: &Site, source: &str, vm: &str) -> bool {
    let job = site.host(source).shell(&format!("virsh domjobinfo {vm}"));
    job.is_ok_and(|job| {
        let mut lines = job.lines();
        job.contains("Outgoing migration")
            && lines.any(|line| line.starts_with("Memory processed:") && line.ends_with("MiB"))
    })
}

pub(crate) fn limit_links(site: &Site, mbit: u64) -> Result<()> {
    let network = site.containers().network();
    (HOSTS.iter()).try_for_each(|host| network.limit_ingress(site.host(host).place(), mbit))
}

/// Runs `work` for all `items` at once.
pub(crate) fn each<I: Sync, T: Send>(
    items: &[I],
    work: impl Fn(&I) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    thread::scope(|scope| {
        let threads = Vec::from_iter(items.iter().map(|item| scope.spawn(|| work(item))));
        let join = |thread: thread::ScopedJoinHandle<_>| thread.join().expect("it has panicked");
        threads.into_iter().map(join).collect()
    })
}

/// Fails unless `script` fails on `host`, with `reason` in its message.
pub(crate) fn ensure_refused(site: &Site, host: &str, script: &str, reason: &str) -> Result<()> {
    let refusal = site.host(host).shell(script).err();
    let refusal = refusal.with_context(|| format!("`{script}` has succeeded on {host}"))?;
    ensure!(format!("{refusal:#}").contains(reason), refusal);
    Ok(())
}

/// Waits until the running domain names a run of the disk that has the VM's name.
pub(crate) fn await_stamp(site: &Site, vm: &Vm, host: &str) -> Result<()> {
    let look = format!("virsh dumpxml {0} | grep '[> ]{0}='", vm.name());
    wait_for("the stamp", TIMEOUT, || site.host(host).shell(&look)).map(drop)
}
