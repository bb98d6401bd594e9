//! Switches a domain from a disk's original to its copy.
//!
//! Two things must change: the running QEMU, and the stored definition that the next boot uses. If the host
//! lost power after only one of them had, the guest could boot from a disk that lacks its latest writes. So
//! the guest is paused for that moment. QEMU switches only once both disks are equal, and it does not matter which one it boots
//! from. It runs again only once the stored definition durably agrees with QEMU.
//!
//! A note in the running domain's metadata says that it was paused for this reason. A service that restarts
//! finds the note, and finishes the switch without needing a controller.
//!
//! Whatever else holds the domain's XML may later give the domain its original again. The copy then has the
//! guest's only current data. So a mark on this host records the switch before the guest can write anything,
//! and no copy is ever made to a disk that has the mark.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use tidewater_api::libvirt::DomainState;
use tidewater_device::Request;
use tidewater_nbd::Client;
use tidewater_ownership::{DiskId, DiskName};
use tidewater_transport::Security;
use tokio::time::{sleep, timeout};

use super::definition::{Definition, NAMESPACE, NBD_EXTENSION, PauseNote, Stage};
use super::watermark::Watermark;
use super::{bypass, job_bytes, ordered_disk, running_xml, start_copy};
use crate::config::Host;
use crate::marks::{Mark, names_in};
use crate::service::Service;
use crate::tasks::Run;
use crate::virsh::{Outcome, Virsh};

/// libvirt syncs a definition's new file, but not the directory in which it has renamed that file.
/// The tests have no such directory, and must not sync the whole machine instead.
pub(super) const DEFINITIONS_DIRECTORY: &str = match cfg!(test) {
    true => "/tmp",
    false => crate::ends::DEFINITION_DIRECTORY,
};
/// How long a copy may take to flush before its switch is put off. It is a judgement.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(10);
/// How often a copy that begins is looked at, while its guest is paused.
const TRACKING_INTERVAL: Duration = Duration::from_millis(20);
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// The mark that says that a guest has been switched to `disk`.
pub(super) fn mark(service: &Service, disk: DiskId) -> Mark {
    let state_dir = &service.config.host.state_dir;
    Mark(state_dir.join("switched").join(disk.to_string()))
}

/// Fails unless the stored definition of `vm` could have `target` on the vhost-user `socket`.
pub(super) async fn check(virsh: &Virsh, vm: &str, target: &str, socket: &Path) -> Outcome<()> {
    let (running, stored) = (running_xml(virsh, vm).await?, stored_xml(virsh, vm).await?);
    let stored = Definition::parse(&stored)?;
    Definition::parse(&running)?.check(target, &stored)?;
    if let Some(edited) = stored.on_vhost_user(target, socket) {
        // This validates a definition as `define` does, but stores nothing.
        let validate = ["domxml-to-native", "qemu-argv", "--xml", "/dev/stdin"];
        let validated = virsh.run_with_input(&validate, &edited).await;
        validated.map_err(|why| format!("libvirt would not boot it on vhost-user: {why}"))?;
    }
    Ok(())
}

/// Switches `target` to its copy, if that is complete. The caller must not drop the future.
pub(super) async fn switch(run: &Run, vm: &str, target: &str, socket: &Path) -> Outcome<()> {
    let (service, virsh) = (&run.service, &run.virsh);
    let _editing = service.editing.lock().await;
    let xml = running_xml(virsh, vm).await?;
    let running = Definition::parse(&xml)?;
    let (Stage::Mirroring, Some(export)) =
        (running.stage(target, socket)?, running.copy_export(target))
    else {
        return Ok(());
    };
    check(virsh, vm, target, socket).await?;
    expect_writable_definitions()?;
    flush(socket, export).await?;
    // Those steps may have been slow, and the adoption may have been cancelled meanwhile.
    let disk = Some(ordered_disk(run, target)?.id);
    let pivot = async {
        pause(virsh, vm, &running, target, disk).await?;
        // The definition is about to be stored twice, and a paused guest writes nothing that could be lost.
        Watermark::remove(&service.config.host, vm)?;
        let pivot = ["blockjob", "--domain", vm, "--path", target, "--pivot"];
        virsh.run_for_long(&pivot, "").await
    };
    let pivoted = pivot.await;
    store_and_resume(service, virsh, vm, target, disk).await;
    pivoted.map(drop)
}

/// Fails if libvirt could not store a definition now, so that a switch would leave its guest paused.
fn expect_writable_definitions() -> Outcome<()> {
    let trial = Path::new(DEFINITIONS_DIRECTORY).join(".tidewater-trial");
    let written = std::fs::write(&trial, [0; 16 << 10]);
    let _absent = std::fs::remove_file(trial);
    match written {
        Err(why) if why.kind() != io::ErrorKind::NotFound => {
            Err(format!("cannot write in {DEFINITIONS_DIRECTORY}: {why}"))
        }
        _ => Ok(()),
    }
}

/// The directory with a mark for each disk on which the guest of `vm` has run, although its stored definition still
/// names the original.
fn unstored(host: &Host, vm: &str) -> PathBuf {
    host.state_dir.join("unstored").join(vm)
}

/// Refuses to start `vm` with these `disks`, if it would boot from an original that its guest has left.
pub(crate) fn expect_no_outdated_original(
    host: &Host,
    vm: &str,
    disks: &[DiskName],
) -> Outcome<()> {
    for disk in names_in(&unstored(host, vm)) {
        let mark = Mark(unstored(host, vm).join(&disk));
        if !disks.iter().any(|it| it.as_str() == disk) {
            return Err(format!(
                "its guest's latest writes are on {disk}, which an adoption could not put in its definition. Give \
                 the domain that disk with `virsh edit`. To start it without those writes, remove {}",
                mark.0.display()
            ));
        }
        mark.clear()?;
    }
    Ok(())
}

/// Pauses a guest that somebody has resumed on the copy of `target`, and bars its original.
async fn pause_again(host: &Host, virsh: &Virsh, vm: &str, target: &str) -> Outcome<()> {
    let xml = running_xml(virsh, vm).await?;
    if let Some(disk) = Definition::parse(&xml)?.nbd_disks().remove(target) {
        let marked = Mark(unstored(host, vm).join(disk.as_str())).set(target);
        virsh.on(vm, "suspend", &[]).await?;
        marked?;
    }
    Ok(())
}

/// Begins the copy of a disk that discards, with the guest paused. The caller must not drop the future.
///
/// QEMU copies only the allocated parts of such a disk, and tracks no write until it has listed them. A write
/// to a part that it had just found unallocated would never be copied.
pub(super) async fn start_copy_paused(
    run: &Run,
    vm: &str,
    target: &str,
    socket: &Path,
    export: &str,
) -> Outcome<()> {
    let (service, virsh) = (&run.service, &run.virsh);
    let _editing = service.editing.lock().await;
    flush(socket, export).await?;
    let xml = running_xml(virsh, vm).await?;
    let running = Definition::parse(&xml)?;
    let start = async {
        pause(virsh, vm, &running, target, None).await?;
        start_copy(virsh, vm, target, socket, export).await
    };
    let started = start.await;
    store_and_resume(service, virsh, vm, target, None).await;
    started
}

/// Leaves a note of why the guest is paused, and pauses it.
async fn pause(
    virsh: &Virsh,
    vm: &str,
    running: &Definition<'_>,
    target: &str,
    disk: Option<DiskId>,
) -> Outcome<()> {
    let note = PauseNote {
        target: target.to_owned(),
        disk,
        was_running: virsh.state(vm).await? == Some(DomainState::Running)
            || running.pause_note().is_some_and(|it| it.was_running),
    };
    let xml = note.to_xml();
    let set_note = [NAMESPACE, "--live", "--key", "tidewater", "--set", &xml];
    virsh.on(vm, "metadata", &set_note).await?;
    if note.was_running {
        virsh.run_for_long(&["suspend", "--domain", vm], "").await?;
    }
    Ok(())
}

/// Waits until QEMU tracks the writes to `target`, if it is beginning a copy. Until then the copy has no size,
/// which libvirt shows as 0 of 1 bytes.
async fn await_tracking(virsh: &Virsh, vm: &str, target: &str) -> Outcome<()> {
    let info = [target, "--info", "--raw"];
    while let Some((0, 0 | 1)) = job_bytes(&virsh.on(vm, "blockjob", &info).await?) {
        sleep(TRACKING_INTERVAL).await;
    }
    Ok(())
}

/// Flushes the copy on a connection of its own. That shortens the pause, and shows that the disk is being
/// served. If it were not, QEMU would wait for it while pausing the guest, and would take no other command.
/// The connection is to the disk's plain export, because the attachment serves only QEMU.
async fn flush(socket: &Path, export: &str) -> Outcome<()> {
    let socket = socket.with_extension(NBD_EXTENSION);
    let plain = export.split('@').next().unwrap_or_default();
    let uri = format!("nbd+unix:///{plain}?socket={}", socket.display());
    let flush = async {
        let client = Client::connect(&uri, &Security::insecure()).await;
        let client = client.map_err(|why| why.to_string())?;
        (client.execute(Request::Flush).await).map_err(|why| why.to_string())
    };
    let flushed = timeout(FLUSH_TIMEOUT, flush).await;
    let flushed = flushed.unwrap_or_else(|_| Err("it does not answer".into()));
    (flushed.map(drop)).map_err(|why| format!("the copy cannot be flushed: {why}"))
}

/// Completes the switch of `target` to `disk`, if QEMU has made it.
pub(super) async fn finish(run: &Run, vm: &str, target: &str, disk: DiskId) -> Outcome<()> {
    let (service, virsh) = (&run.service, &run.virsh);
    let _editing = service.editing.lock().await;
    try_to_store_and_resume(service, virsh, vm, target, Some(disk)).await
}

/// Finishes the switches that an earlier run of the service had paused domains for.
pub(crate) async fn finish_interrupted_switches(service: Arc<Service>) {
    let virsh = &service.virsh;
    let finish_all = async || -> Outcome<()> {
        let _editing = service.editing.lock().await;
        let domains = virsh.list().await?.into_iter();
        for (vm, _) in domains.filter(|(_, listed)| listed.state.is_active()) {
            let xml = running_xml(virsh, &vm).await?;
            if let Some(note) = Definition::parse(&xml)?.pause_note() {
                store_and_resume(&service, virsh, &vm, &note.target, note.disk).await;
            }
        }
        Ok(())
    };
    // The survey warns of a libvirt that does not answer.
    while finish_all().await.is_err() {
        sleep(RETRY_DELAY).await;
    }
}

/// Keeps trying for as long as the domain runs, because its guest must stay paused until this succeeds.
async fn store_and_resume(
    service: &Service,
    virsh: &Virsh,
    vm: &str,
    target: &str,
    disk: Option<DiskId>,
) {
    while let Err(error) = try_to_store_and_resume(service, virsh, vm, target, disk).await {
        let state = virsh.state(vm).await;
        if state == Ok(Some(DomainState::Running))
            && let Err(error) = pause_again(&service.config.host, virsh, vm, target).await
        {
            tracing::error!(vm, target, error, "a guest has been resumed too early");
        }
        if state.is_ok_and(|state| !state.is_some_and(DomainState::is_active)) {
            return;
        }
        tracing::error!(
            vm,
            target,
            error,
            "a domain stays paused until its definition is stored"
        );
        sleep(RETRY_DELAY).await;
    }
}

/// Makes the stored definition use the storage that QEMU has for `target`, and then lets the guest run if
/// the adoption has paused it.
async fn try_to_store_and_resume(
    service: &Service,
    virsh: &Virsh,
    vm: &str,
    target: &str,
    disk: Option<DiskId>,
) -> Outcome<()> {
    let xml = running_xml(virsh, vm).await?;
    let running = Definition::parse(&xml)?;
    if running.is_pivoting(target) {
        return Err(format!("QEMU has yet to switch {target} over"));
    }
    if let Some(socket) = running.socket(target) {
        if let Some(disk) = disk {
            mark(service, disk)
                .set(&format!("{target} of {vm} has been switched to this disk."))?;
        }
        if let Some(note) = running.adopted_note_with(target)
            && virsh.state(vm).await?.is_some_and(DomainState::is_active)
        {
            bypass::set_note(virsh, vm, &note).await?;
        }
        let stored = stored_xml(virsh, vm).await?;
        let edited = Definition::parse(&stored)?.on_vhost_user(target, &socket);
        if let Some(edited) = edited {
            virsh.define(&edited).await?;
        }
        let synced = sync_definitions().await;
        synced.map_err(|why| format!("cannot sync {DEFINITIONS_DIRECTORY}: {why}"))?;
        if let Some(disk) = running.nbd_disks().remove(target) {
            Mark(unstored(&service.config.host, vm).join(disk.as_str())).clear()?;
        }
    }
    if let Some(note) = running.pause_note().filter(|note| note.target == target) {
        if note.disk.is_none() && running.discards(target) {
            await_tracking(virsh, vm, target).await?;
        }
        // The watch tries this again, so a full file system need not keep the guest paused.
        if let Err(error) = bypass::note_switch(&service.config.host, virsh, vm).await {
            tracing::warn!(vm, error, "cannot note a switch");
        }
        if note.was_running && virsh.state(vm).await? == Some(DomainState::Paused) {
            virsh.on(vm, "resume", &[]).await?;
        }
        virsh
            .on(vm, "metadata", &[NAMESPACE, "--live", "--remove"])
            .await?;
    }
    Ok(())
}

async fn sync_definitions() -> io::Result<()> {
    match tokio::fs::File::open(DEFINITIONS_DIRECTORY).await {
        Ok(directory) => directory.sync_all().await,
        // libvirt was built to keep its definitions elsewhere.
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            let synced = tokio::task::spawn_blocking(rustix::fs::sync).await;
            synced.map_err(io::Error::other)
        }
        Err(error) => Err(error),
    }
}

pub(super) async fn stored_xml(virsh: &Virsh, vm: &str) -> Outcome {
    virsh
        .on(vm, "dumpxml", &["--inactive", "--security-info"])
        .await
}
