//! Takes over a running domain's disks, one at a time.
//!
//! QEMU copies a disk to Tidewater over NBD, and then the blocks that the guest has written meanwhile. Once it has
//! caught up, `switch` makes the running domain and its stored definition use the copy. `definition` reads and
//! edits the XML. `bypass` watches over the domain from then until its next boot.
//!
//! Each step is chosen from what libvirt says of the domain, so a service that restarts carries on where the
//! last one stopped. Until the switch the original is complete, and an interrupted copy is simply made again.
//! However an adoption ends, its task is done only once nothing is being copied or switched.

pub(crate) mod bypass;
mod definition;
mod renamed;
mod switch;
#[cfg(test)]
mod tests;
mod watermark;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use tidewater_api::libvirt::{AdoptedDisk, DomainState, LocalDisk, NOT_CATCHING_UP, Task};
use tokio::time::{Instant, sleep};

use self::definition::{Definition, Stage};
pub(crate) use self::switch::{expect_no_outdated_original, finish_interrupted_switches};
use crate::service::Service;
use crate::tasks::Run;
use crate::virsh::{Outcome, Virsh, field};

/// How often a disk's copy is tried, and the first pause in between, which doubles each time. The pauses
/// add up to a minute, which outlasts a restart of the agent or a domain's start after its host has booted.
const ATTEMPTS: u32 = 8;
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(500);
/// The first version of libvirt that keeps `<reconnect>` on an NBD disk.
const RECONNECTING_LIBVIRT: (u32, u32) = (9, 2);
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A copy that has come no closer to its end for this long is shown as stuck. It is a judgement.
const STALL_TIMEOUT: Duration = Duration::from_secs(60);

/// Lists the disks of `vm` that an adoption would take over, as JSON, or says why it cannot be adopted.
pub(crate) async fn inspect(virsh: &Virsh, vm: &str, vhost_dir: &Path) -> Outcome {
    match virsh.state(vm).await? {
        None => return Err("libvirt has no such domain".into()),
        Some(DomainState::ShutOff) => {
            return Err("it is shut off. Start it, or use `tidewater disk import`".into());
        }
        Some(_) if !virsh.names("--persistent").await?.contains(vm) => {
            return Err(
                "it is transient, so whatever started it would boot it from its old \
                        disks next time. Define it first"
                    .into(),
            );
        }
        Some(_) => {}
    }
    expect_reconnection(&virsh.run(&["version", "--daemon"]).await?)?;
    let mut disks = BTreeMap::new();
    let xml = running_xml(virsh, vm).await?;
    if crate::xml::DomainXml::parse(&xml, vhost_dir)?.is_novas {
        return Err("Nova runs it, and would boot it from its old disks next time".into());
    }
    for target in Definition::parse(&xml)?.local_disks() {
        switch::check(virsh, vm, &target, &vhost_dir.join("any.sock")).await?;
        let sizes = virsh.on(vm, "domblkinfo", &[&target]).await?;
        let bytes = |name| field(&sizes, name).and_then(|value| value.parse().ok());
        let disk = LocalDisk {
            size_bytes: bytes("Capacity").ok_or(format!("virsh gave no size for {target}"))?,
            allocated_bytes: bytes("Allocation").unwrap_or_default(),
        };
        disks.insert(target, disk);
    }
    serde_json::to_string(&disks).map_err(|error| error.to_string())
}

/// Refuses a libvirt that cannot tell QEMU to reconnect to NBD. `versions` is what `virsh version` prints.
fn expect_reconnection(versions: &str) -> Outcome<()> {
    let version = field(versions, "Running against daemon").unwrap_or_default();
    let mut numbers = version.split('.').map_while(|it| it.parse::<u32>().ok());
    match numbers.next().zip(numbers.next()) {
        Some(found) if found < RECONNECTING_LIBVIRT => Err(format!(
            "libvirt {version} cannot reconnect to NBD, so any restart of the agent would give the guest I/O \
             errors. Upgrade libvirt to 9.2 or later, or shut the VM down and use `tidewater disk import`"
        )),
        _ => Ok(()),
    }
}

/// Adopts `disks`. The output is a warning for the operator, or is empty. An error names the disks that have
/// been switched over.
pub(crate) async fn adopt(run: &Run, vm: &str, disks: &BTreeMap<String, AdoptedDisk>) -> Outcome {
    let mut error = match adopt_all(run, vm, disks).await {
        Ok(warning) => return Ok(warning),
        Err(error) => error,
    };
    let switched = loop {
        match wind_up(run, vm, disks).await {
            Ok(switched) => break switched,
            Err(why) if run.cancelled.is_cancelled() => return Err(why),
            Err(why) => run.show_progress(format!("it cannot be stopped yet, because {why}")),
        }
        sleep(POLL_INTERVAL).await;
    };
    if !switched.is_empty() {
        let names = switched.join(", ");
        error += &format!(". The guest has been switched over to {names}, which must be kept");
    }
    Err(error)
}

async fn adopt_all(run: &Run, vm: &str, disks: &BTreeMap<String, AdoptedDisk>) -> Outcome {
    let (service, virsh) = (&run.service, &run.virsh);
    for target in disks.keys() {
        let mut attempts = 0;
        while let Err(error) = adopt_disk(run, vm, target).await {
            attempts += 1;
            let disk = ordered_disk(run, target)?;
            if attempts == ATTEMPTS || is_forsaken(run, vm, target, &disk).await == Ok(true) {
                return Err(error);
            }
            run.show_progress(format!("trying {target} again, because {error}"));
            tokio::select! {
                () = sleep(FIRST_RETRY_DELAY * 2u32.pow(attempts - 1)) => {}
                () = until_called_off(run) => {}
            }
        }
    }
    // The domain may have been defined or started anew while a later disk was copied.
    for (target, disk) in disks {
        adopt_disk(run, vm, target).await?;
        let stored = switch::stored_xml(virsh, vm).await?;
        if Definition::parse(&stored)?.socket(target) != Some(socket_of(service, disk)) {
            return Err(format!(
                "its stored definition does not have {} as {target}. Correct it with `virsh edit` \
                 before the VM next boots",
                disk.name
            ));
        }
    }
    let xml = running_xml(virsh, vm).await?;
    let running = Definition::parse(&xml)?;
    Ok(match disks.keys().all(|it| running.reconnects(it)) {
        true => String::new(),
        false => format!(
            "this version of libvirt cannot reconnect to NBD. Until {vm} is shut down and started \
             again, a restart of its host's agent gives it I/O errors"
        ),
    })
}

/// Ends the copies and completes the switches that are under way. Returns the names of the disks that have
/// been switched over.
async fn wind_up<'a>(
    run: &Run,
    vm: &str,
    disks: &'a BTreeMap<String, AdoptedDisk>,
) -> Outcome<Vec<&'a str>> {
    let (service, virsh) = (&run.service, &run.virsh);
    let state = virsh.state(vm).await?;
    let mut switched = Vec::new();
    for (target, disk) in disks {
        if state.is_some_and(DomainState::is_active) {
            // libvirt answers this only after a command that was interrupted has begun its copy.
            let _no_such_disk = virsh.on(vm, "blockjob", &[target, "--info"]).await;
            abandon_copy(run, vm, target).await?;
        }
        if state.is_some() {
            switch::finish(run, vm, target, disk.id).await?;
        }
        if was_switched(service, disk)? {
            switched.push(disk.name.as_str());
        }
    }
    Ok(switched)
}

/// Makes one attempt to take `target` from whichever stage it is in to the end.
async fn adopt_disk(run: &Run, vm: &str, target: &str) -> Outcome<()> {
    let (service, virsh) = (&run.service, &run.virsh);
    let mut has_begun = false;
    let mut progress = Progress::new(Instant::now());
    loop {
        let disk = ordered_disk(run, target)?;
        let socket = socket_of(service, &disk);
        let xml = running_xml(virsh, vm).await?;
        let running = Definition::parse(&xml)?;
        let stage = running.stage(target, &socket)?;
        // QEMU notices that by itself only when it next writes to the copy.
        if running
            .copy_export(target)
            .is_some_and(|it| it != disk.export)
        {
            abandon_copy(run, vm, target).await?;
            return Err(format!("{} may have lost some of the copy", disk.name));
        }
        match stage {
            Stage::Switched => return switch::finish(run, vm, target, disk.id).await,
            _ if was_switched(service, &disk)? => {
                return Err(format!(
                    "{target} has been given other storage since it was switched over to {0}, which may \
                     hold the guest's only current data. Give the domain {0} again, or delete that \
                     disk if the other storage is to replace it",
                    disk.name
                ));
            }
            Stage::Original if has_begun => {
                return Err(format!(
                    "the copy of {target} has failed. The logs of the agent and of QEMU say why"
                ));
            }
            Stage::Original if running.discards(target) => {
                switch::start_copy_paused(run, vm, target, &socket, &disk.export).await?;
            }
            Stage::Original => tokio::select! {
                started = start_copy(virsh, vm, target, &socket, &disk.export) => started?,
                () = until_called_off(run) => {}
            },
            Stage::Copying => {
                let job = virsh.on(vm, "blockjob", &[target, "--info", "--raw"]).await;
                let bytes = job_bytes(&job.unwrap_or_default());
                run.show_progress(progress.describe(target, bytes, Instant::now()));
                sleep(POLL_INTERVAL).await;
            }
            Stage::Mirroring => {
                run.show_progress(format!("switching {target} over"));
                switch::switch(run, vm, target, &socket).await?;
            }
        }
        has_begun = true;
    }
}

/// The disk as the latest orders describe it. Its export's name changes after a power cut.
fn ordered_disk(run: &Run, target: &str) -> Outcome<AdoptedDisk> {
    match run.task() {
        Some(Task::Adopt { mut disks, .. }) => {
            (disks.remove(target)).ok_or(format!("the disk for {target} has been deleted"))
        }
        _ => Err("it was cancelled".into()),
    }
}

/// Completes once the adoption has been cancelled, or has left the orders.
async fn until_called_off(run: &Run) {
    let mut orders = run.service.orders.subscribe();
    while let Some(Task::Adopt { .. }) = run.task() {
        run.cancelled.run_until_cancelled(orders.changed()).await;
    }
}

fn socket_of(service: &Service, disk: &AdoptedDisk) -> PathBuf {
    let vhost_dir = &service.config.host.vhost_dir;
    vhost_dir.join(format!("{}.sock", disk.name))
}

/// Whether this host or the registry knows that a guest has been switched to `disk`.
fn was_switched(service: &Service, disk: &AdoptedDisk) -> Outcome<bool> {
    Ok(disk.was_switched || switch::mark(service, disk.id).is_set()?)
}

/// Whether `target` was switched over to `disk`, and is no longer on it. No further try can mend that.
async fn is_forsaken(run: &Run, vm: &str, target: &str, disk: &AdoptedDisk) -> Outcome<bool> {
    let service = &run.service;
    let xml = running_xml(&run.virsh, vm).await?;
    let is_in_use = Definition::parse(&xml)?.socket(target) == Some(socket_of(service, disk));
    Ok(!is_in_use && was_switched(service, disk)?)
}

async fn start_copy(
    virsh: &Virsh,
    vm: &str,
    target: &str,
    socket: &Path,
    export: &str,
) -> Outcome<()> {
    let copy = [
        "blockcopy",
        "--domain",
        vm,
        "--path",
        target,
        "--xml",
        "/dev/stdin",
    ];
    // Synchronous writes would keep up with any guest. But QEMU corrupts its memory if such a copy fails or
    // is abandoned while the guest writes (`journal/bugs/new-abandoned-copy-crashes-qemu.md`).
    let options = ["--reuse-external", "--transient-job"];
    let destination = definition::copy_destination(socket, export);
    let arguments = [&copy[..], &options].concat();
    virsh.run_for_long(&arguments, &destination).await.map(drop)
}

/// Ends the copy of `target` if one is under way, so that the guest no longer waits for Tidewater.
async fn abandon_copy(run: &Run, vm: &str, target: &str) -> Outcome<()> {
    let virsh = &run.virsh;
    let _editing = run.service.editing.lock().await;
    let xml = running_xml(virsh, vm).await?;
    if Definition::parse(&xml)?.copy_export(target).is_some() {
        virsh.on(vm, "blockjob", &[target, "--abort"]).await?;
    }
    Ok(())
}

/// How close one copy has come to its end, and when.
struct Progress {
    least_left: u64,
    advanced_at: Instant,
}

impl Progress {
    fn new(now: Instant) -> Self {
        Self {
            least_left: u64::MAX,
            advanced_at: now,
        }
    }

    /// Takes in what [`job_bytes`] has returned, and describes the copy for an operator.
    fn describe(&mut self, target: &str, bytes: Option<(u64, u64)>, now: Instant) -> String {
        // A job that has yet to list what it must copy has nothing to do.
        let (done, all) = bytes.unwrap_or_default();
        if done < all && all - done < self.least_left {
            (self.least_left, self.advanced_at) = (all - done, now);
        }
        let percent = (done * 100).checked_div(all).unwrap_or_default();
        match now - self.advanced_at < STALL_TIMEOUT {
            true => format!("copying {target}: {percent}%"),
            false => format!(
                "{NOT_CATCHING_UP} with the guest's writes to {target}. Slow the guest with `virsh \
                 blkdeviotune --live` or pause it, and check that the new disk is served"
            ),
        }
    }
}

/// How much a block job has done and has to do in all, given what `blockjob --info --raw` prints.
fn job_bytes(job: &str) -> Option<(u64, u64)> {
    let bytes = |name| {
        let mut lines = job.lines().map(str::trim);
        lines.find_map(|line| line.strip_prefix(name)?.parse::<u64>().ok())
    };
    bytes("cur=").zip(bytes("end="))
}

/// The XML of the running domain, or its stored definition if it is shut off.
async fn running_xml(virsh: &Virsh, vm: &str) -> Outcome {
    virsh.on(vm, "dumpxml", &[]).await
}
