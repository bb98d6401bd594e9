//! What the scenarios share.

use std::fs;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};
use serde_json::Value;
use tidewater_hypervisors::{HOSTS, Site, Storage, Vm};
use tidewater_rig::{Container, StandbyState, TIMEOUT, wait_for, wait_until};

/// Runs an operator's command, whose arguments hold no spaces, and returns its JSON.
pub(crate) fn operate(site: &Site, command: &str) -> Result<Value> {
    let arguments: Vec<_> = command.split_whitespace().collect();
    Ok(site.cli().json(&arguments)?)
}

/// Runs a command that may be refused, for at most `seconds`. Returns its exit code, which is 124 if
/// it did not end.
pub(crate) fn attempt(site: &Site, command: &str, seconds: u64) -> i32 {
    let arguments: Vec<_> = command.split_whitespace().collect();
    let cli = site.cli().with_timeout(Duration::from_secs(seconds));
    let (code, message) = match cli.run(&arguments) {
        Ok(()) => (0, String::new()),
        Err(error) => (error.code.unwrap_or(-1), error.message),
    };
    let message = message.lines().last().unwrap_or_default();
    eprintln!("`tidewater {command}` exited {code}. {message}");
    code
}

/// Marks the failure of a check as the defect that the scenario is about.
pub(crate) fn or_defect<T>(checked: Result<T>, what: &str) -> Result<T> {
    checked.map_err(|why| anyhow!("DEFECT: {what}: {why:#}"))
}

/// Whether `condition` comes true within `seconds`.
pub(crate) fn within(seconds: u64, mut condition: impl FnMut() -> bool) -> bool {
    let deadline = Instant::now() + Duration::from_secs(seconds);
    while !condition() {
        if Instant::now() > deadline {
            return false;
        }
        sleep(Duration::from_millis(250));
    }
    true
}

pub(crate) fn pause(seconds: u64) {
    sleep(Duration::from_secs(seconds));
}

/// All that the VM has printed.
pub(crate) fn console(site: &Site, vm: &str) -> String {
    let log = site.containers().sandbox().log_path(&format!("vm-{vm}"));
    String::from_utf8_lossy(&fs::read(log).unwrap_or_default()).into_owned()
}

/// The last version that the VM has synced to `device`.
pub(crate) fn last_synced(site: &Site, vm: &str, device: &str) -> u64 {
    let (text, prefix) = (console(site, vm), format!("synced {device} "));
    let versions = text
        .lines()
        .filter_map(|line| line.trim().strip_prefix(&prefix));
    let versions = versions.filter_map(|version| version.parse().ok());
    versions.max().unwrap_or_default()
}

/// Whether the VM syncs more files to `device` within `seconds`.
pub(crate) fn writes_within(site: &Site, vm: &str, device: &str, seconds: u64) -> bool {
    let before = last_synced(site, vm, device);
    within(seconds, || last_synced(site, vm, device) > before + 1)
}

/// What `virsh domstate` says, or `absent`.
pub(crate) fn state(host: &Container, vm: &str) -> String {
    let script = format!("virsh domstate --reason '{vm}' 2>/dev/null || echo absent");
    host.shell(&script).unwrap_or_default().trim().to_owned()
}

/// Starts a domain that has no disk at all, and so is none of Tidewater's business. Returns its UUID.
pub(crate) fn start_bystander(host: &Container, name: &str) -> Result<String> {
    let uuid = host.shell(&format!(
        r#"uuid=$(cat /proc/sys/kernel/random/uuid)
        echo "<domain type='qemu'><name>{name}</name><uuid>$uuid</uuid><memory unit='MiB'>16</memory>
          <os><type arch='x86_64' machine='pc'>hvm</type></os>
          <devices><controller type='usb' model='none'/><memballoon model='none'/></devices>
          </domain>" | virsh define /dev/stdin >/dev/null
        virsh start $uuid >/dev/null; echo $uuid"#
    ))?;
    Ok(uuid.trim().to_owned())
}

/// Boots `web` on ash, from `disk_count` qcow2 images named `web0`, `web1` and so on.
pub(crate) fn start_on_qcow2(site: &Site, disk_count: usize) -> Result<Vm> {
    let image = |index| site.make_image("ash", &format!("web{index}"), "qcow2");
    let disks = (0..disk_count).map(|index| image(index).map(Storage::Qcow2));
    site.start_domain("web", "ash", &disks.collect::<Result<Vec<_>>>()?)
}

/// Gives the disks sync standbys on cedar, and waits until the VM could be failed over.
pub(crate) fn protect(site: &Site, vm: &str, disks: &[&str]) -> Result<()> {
    operate(site, &format!("vm protect {vm} --to cedar --sync"))?;
    for disk in disks {
        site.cli().wait_for_standby(disk, StandbyState::Current)?;
    }
    await_definition(site, vm)
}

pub(crate) fn await_definition(site: &Site, vm: &str) -> Result<()> {
    wait_until("the definition to be stored", TIMEOUT, || {
        Ok(operate(site, &format!("vm show {vm}"))?["machine"]["has_definition"] == true)
    })
}

/// Delays the `count`th next `virsh` command of the host's libvirt service that has `argument`, until
/// [`release`] is called. This stands for a libvirt that is slow, or a copy that takes long.
pub(crate) fn hold_before(host: &Container, argument: &str, count: usize) -> Result<()> {
    host.shell(&format!(
        r#"cat >/usr/local/bin/virsh.new <<'END'
#!/bin/sh
case " $* " in *" {argument} "*)
  echo >>/run/calls
  if [ "$(wc -l </run/calls)" = {count} ]; then
    touch /run/held
    while [ -e /run/held ]; do sleep 0.1; done
  fi ;;
esac
exec /usr/bin/virsh "$@"
END
        rm -f /run/calls; chmod +x /usr/local/bin/virsh.new
        mv /usr/local/bin/virsh.new /usr/local/bin/virsh"#
    ))
    .map(drop)
}

pub(crate) fn await_held(host: &Container) -> Result<()> {
    wait_for("the service to reach the held command", TIMEOUT, || {
        host.shell("test -e /run/held")
    })
    .map(drop)
}

pub(crate) fn release(host: &Container) -> Result<()> {
    host.shell("rm -f /run/held").map(drop)
}

/// Cuts `host` off from the other two.
pub(crate) fn cut_off(site: &Site, host: &str) -> Result<()> {
    let others = HOSTS.iter().filter(|it| **it != host);
    let others: Vec<_> = others.map(|it| site.host(it).place()).collect();
    let (network, alone) = (site.containers().network(), [site.host(host).place()]);
    network.block(&alone, &others)?;
    network.block(&others, &alone)
}

pub(crate) fn limit_links(site: &Site, mbit: u64) -> Result<()> {
    let network = site.containers().network();
    (HOSTS.iter()).try_for_each(|host| network.limit_ingress(site.host(host).place(), mbit))
}

/// Waits until `source` has sent some of the memory of `web`, and is sending more.
pub(crate) fn await_migrating(site: &Site, source: &str) -> Result<()> {
    wait_until("the migration to be under way", TIMEOUT, || {
        let job = site.host(source).shell("virsh domjobinfo web")?;
        let mut lines = job.lines();
        Ok(lines.any(|line| line.starts_with("Memory processed:") && line.ends_with("MiB")))
    })
}

/// The newest version of the guest's ring of files in an image that `qemu-img` on `host` can read.
pub(crate) fn newest_version(host: &Container, format: &str, image: &str) -> Result<u64> {
    let text = host.shell(&format!(
        "qemu-img convert -U -f {format} -O raw '{image}' /tmp/look.raw
         e2fsck -fy /tmp/look.raw >/dev/null 2>&1 || true
         for n in $(seq 0 15); do debugfs -R \"cat file$n\" /tmp/look.raw 2>/dev/null | head -n 1; done |
           sort -n | tail -n 1"
    ))?;
    ensure!(!text.trim().is_empty(), "{image} has no files");
    Ok(text.trim().parse()?)
}

/// Begins a migration from ash to birch whose guest arrives paused. The scenarios aim their faults by stopping
/// birch's libvirtd while the memory is sent, so the memory must not pass through that daemon.
pub(crate) fn order_migration(site: &Site) -> Result<()> {
    site.host("ash").shell(
        "echo LIBVIRT_OPTIONS=--unencrypted-migration >>/etc/tidewater/agent.conf
         systemctl restart tidewater-libvirt",
    )?;
    operate(site, "vm move web --to birch").map(drop)
}
