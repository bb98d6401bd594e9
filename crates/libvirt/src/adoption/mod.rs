//! Takes over a running domain's disks, one at a time.
//!
//! QEMU copies a disk to Tidewater over NBD, and mirrors the guest's writes meanwhile. Once the two are
//! equal, `switch` makes the running domain and its stored definition use the copy. `definition` reads and
//! edits the XML.
//!
//! No state is kept here. Each step is chosen from what libvirt says of the domain, so a service that
//! restarts carries on where the last one stopped. Until the switch the original is complete, and an
//! interrupted copy is simply made again.

mod definition;
mod switch;

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use tidewater_api::libvirt::{AdoptedDisk, DomainState, LocalDisk, Task};
use tokio::time::sleep;

use self::definition::{Definition, Stage};
pub(crate) use self::switch::finish_interrupted_switches;
use crate::tasks::Run;
use crate::virsh::{Outcome, Virsh, field};

/// How often a disk's copy is tried, and the first pause in between, which doubles each time. The pauses
/// add up to a minute, which outlasts a restart of the agent or a domain's start after its host has booted.
const ATTEMPTS: u32 = 8;
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(500);
const POLL_INTERVAL: Duration = Duration::from_millis(500);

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
    let mut disks = BTreeMap::new();
    for target in Definition::parse(&running_xml(virsh, vm).await?)?.local_disks() {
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

/// Adopts the disks that the task names. Its output is a warning for the operator, or is empty.
pub(crate) async fn adopt(run: &Run, vm: &str, targets: Vec<&String>) -> Outcome {
    let virsh = &run.virsh;
    for target in &targets {
        let mut attempts = 0;
        while let Err(error) = adopt_disk(run, vm, target).await {
            attempts += 1;
            if attempts == ATTEMPTS || run.cancelled.is_cancelled() {
                abandon_copy(run, vm, target).await;
                return Err(error);
            }
            run.show_progress(format!("trying {target} again, because {error}"));
            let delay = FIRST_RETRY_DELAY * 2u32.pow(attempts - 1);
            run.cancelled.run_until_cancelled(sleep(delay)).await;
        }
    }
    let xml = running_xml(virsh, vm).await?;
    let running = Definition::parse(&xml)?;
    Ok(match targets.iter().all(|it| running.reconnects(it)) {
        true => String::new(),
        false => format!(
            "this version of libvirt cannot reconnect to NBD. Until {vm} is shut down and started \
             again, a restart of its host's agent gives it I/O errors"
        ),
    })
}

/// Makes one attempt to take `target` from whichever stage it is in to the end.
async fn adopt_disk(run: &Run, vm: &str, target: &str) -> Outcome<()> {
    let (service, virsh) = (&run.service, &run.virsh);
    let mut has_begun = false;
    loop {
        let disk = ordered_disk(run, target)?;
        let socket = service
            .config
            .host
            .vhost_dir
            .join(format!("{}.sock", disk.name));
        let xml = running_xml(virsh, vm).await?;
        let running = Definition::parse(&xml)?;
        let stage = running.stage(target, &socket)?;
        // QEMU notices that by itself only when it next writes to the copy.
        if running
            .copy_export(target)
            .is_some_and(|it| it != disk.export)
        {
            abandon_copy(run, vm, target).await;
            return Err(format!("{} may have lost some of the copy", disk.name));
        }
        match stage {
            Stage::Switched => return switch::finish(service, vm, target).await,
            Stage::Original if has_begun => {
                return Err(format!(
                    "the copy of {target} has failed. The logs of the agent and of QEMU say why"
                ));
            }
            Stage::Original => start_copy(virsh, vm, target, &socket, &disk.export).await?,
            Stage::Copying => {
                run.show_progress(progress(virsh, vm, target).await);
                sleep(POLL_INTERVAL).await;
            }
            Stage::Mirroring => {
                run.show_progress(format!("switching {target} over"));
                switch::switch(service, vm, target, &socket).await?;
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
        _ => Err("it was called off".into()),
    }
}

async fn start_copy(
    virsh: &Virsh,
    vm: &str,
    target: &str,
    socket: &Path,
    export: &str,
) -> Outcome<()> {
    // With synchronous writes the copy keeps up with any guest, and stays equal once it is complete.
    let copy = [
        "blockcopy",
        "--domain",
        vm,
        "--path",
        target,
        "--xml",
        "/dev/stdin",
    ];
    let options = [
        "--reuse-external",
        "--transient-job",
        "--synchronous-writes",
    ];
    let destination = definition::copy_destination(socket, export);
    let arguments = [&copy[..], &options].concat();
    virsh.run_for_long(&arguments, &destination).await.map(drop)
}

/// Ends the copy of `target` if one is under way, so that the guest no longer waits for Tidewater.
async fn abandon_copy(run: &Run, vm: &str, target: &str) {
    let virsh = &run.virsh;
    let _editing = run.service.editing.lock().await;
    let xml = running_xml(virsh, vm).await.unwrap_or_default();
    if Definition::parse(&xml).is_ok_and(|running| running.copy_export(target).is_some())
        && let Err(error) = virsh.on(vm, "blockjob", &[target, "--abort"]).await
    {
        tracing::warn!(vm, target, error, "cannot end a copy");
    }
}

async fn progress(virsh: &Virsh, vm: &str, target: &str) -> String {
    let job = virsh.on(vm, "blockjob", &[target, "--info", "--raw"]).await;
    let job = job.unwrap_or_default();
    let bytes = |name| {
        let mut lines = job.lines().map(str::trim);
        lines.find_map(|line| line.strip_prefix(name)?.parse::<u64>().ok())
    };
    let percent =
        (bytes("cur=").zip(bytes("end="))).and_then(|(done, all)| (done * 100).checked_div(all));
    format!("copying {target}: {}%", percent.unwrap_or_default())
}

/// The XML of the running domain, or its stored definition if it is shut off.
async fn running_xml(virsh: &Virsh, vm: &str) -> Outcome {
    virsh.on(vm, "dumpxml", &[]).await
}
