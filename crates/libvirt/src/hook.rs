//! libvirt's hook for QEMU, which has a domain's disks attached before the hypervisor starts, and handed over once
//! a guest's memory has moved.
//!
//! libvirt waits for the hook, and answers no question about the domain meanwhile. So the hook never calls
//! libvirt, and never waits for long. If it fails, libvirt refuses the domain and shows the hook's message.

use std::time::Duration;

use tidewater_api::libvirt::{Admission, Admitted, Exports, Handover, NbdExport, Stamp};
use tidewater_api::{Client, ClientError};
use tidewater_ownership::{DiskName, HostName};
use tokio::time::{sleep, timeout};

use crate::adoption::{self, bypass};
use crate::config::HookConfig;
use crate::deferred::Deferred;
use crate::handovers::{self, Arrival, Unloaded};
use crate::metadata::REFUSAL;
use crate::virsh::Outcome;
use crate::xml::{DomainXml, Nvram, Source};
use crate::{arrivals, early_saves, ends, hook_check, lives, stamps, variables};

/// How long the hook waits for a cluster that is not ready. It outlasts an election and the start of an agent.
const PATIENCE: Duration = Duration::from_secs(10);
/// How long it waits if another domain has just waited in vain. A host that boots starts its domains one after
/// another, and libvirt answers nobody until it has tried them all.
const BRIEF_PATIENCE: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(250);

/// Why libvirt must not go on with a domain.
#[derive(Debug, thiserror::Error)]
pub enum HookError {
    /// The domain may not run here.
    #[error("Tidewater refuses {0}: {1}")]
    Refused(String, String),
    /// The domain cannot run yet.
    #[error(
        "Tidewater cannot give {0} its disks yet: {1}. Try again soon. A domain that is marked for \
         autostart is started as soon as it can be"
    )]
    NotReady(String, String),
    /// One of the other two was found when the hook was asked about the domain's saved memory.
    #[error("{0}")]
    OfRestore(String),
}

/// Handles one call from libvirt, whose input is the domain's `xml`. Returns the XML that libvirt is to use
/// instead, if it has to change. `connect` is called only for a domain that has some of Tidewater's disks, so
/// nothing that is wrong with the cluster can affect any other.
pub async fn run_hook<E: ToString>(
    config: &HookConfig,
    xml: &str,
    connect: impl FnOnce() -> Result<Client, E>,
) -> Result<Option<String>, HookError> {
    let (host, vm) = (&config.host, &config.domain);
    let refused = |why: String| HookError::Refused(vm.clone(), why);
    let connect = || connect().map_err(|why| why.to_string());
    // Any refusal is followed by `stopped`, which removes the evidence.
    if config.operation == "prepare" {
        bypass::note_unseen_change(host, vm).map_err(refused)?;
    }
    let done = match (config.operation.as_str(), REFUSAL.read(xml)) {
        ("prepare", Some(message)) => {
            hook_check::note_call(host, vm);
            return Err(HookError::OfRestore(message));
        }
        (_, Some(_)) => Ok(()),
        ("prepare" | "migrate", _) => return attach(config, xml, connect).await,
        // libvirt 11.3 takes a failure of this call for a success, and deletes the saved memory. So the call
        // succeeds, and returns the XML with a note. libvirt passes that on to `prepare`, which fails.
        ("restore", _) => {
            let note = |error: HookError| REFUSAL.put(xml, &error.to_string()).ok_or(error);
            return (attach(config, xml, connect).await).or_else(|error| note(error).map(Some));
        }
        ("started", _) => note_started(config, xml, connect).await,
        ("stopped", _) => bypass::note_stop(host, vm, xml),
        ("release", _) => note_release(config, xml, connect).await,
        _ => Ok(()),
    };
    done.map(|()| None).map_err(refused)
}

/// Has the disks attached for a boot, a migration or a restore. The last two call the hook twice, and the first
/// call stamps the XML with the runs of their successors.
async fn attach(
    config: &HookConfig,
    xml: &str,
    connect: impl FnOnce() -> Outcome<Client>,
) -> Result<Option<String>, HookError> {
    let (host, vm, operation) = (&config.host, &config.domain, config.operation.as_str());
    let refused = |why: String| HookError::Refused(vm.clone(), why);
    let is_start = operation == "prepare";
    let xml = DomainXml::parse(xml, &host.vhost_dir).map_err(refused)?;
    if is_start {
        adoption::expect_no_outdated_original(host, vm, &xml.disk_names()).map_err(refused)?;
        bypass::forget_earlier_renaming(host, vm, &xml.text).map_err(refused)?;
    }
    if xml.disks.is_empty() {
        return Ok(None);
    }
    if is_start {
        bypass::note_start(host, vm, &xml.text).map_err(refused)?;
    }
    for (disk, _) in &xml.disks {
        bypass::expect_not_bypassed(host, disk).map_err(refused)?;
    }
    let bad_name = |why| refused(format!("{why}. Change it with `virsh domrename`"));
    vm.parse::<DiskName>().map_err(bad_name)?;
    if operation == "restore" && early_saves::is_pending(host, vm) {
        let unnoted = |why| refused(format!("its saved memory is not ready, and {why}"));
        (Deferred::under(&host.run_dir).add(vm, true)).map_err(unnoted)?;
        let why = "tidewater-libvirt has yet to stamp its saved memory";
        return Err(HookError::NotReady(vm.clone(), why.to_owned()));
    }
    let client = connect().map_err(refused)?;
    let stamp = stamps::read(&xml.text);
    // An offline migration of a running domain is taken for a live one, and libvirt stores its stamp for good.
    let arrival =
        Arrival::take(host, vm, &stamp).filter(|_| is_start && stamps::stored(vm) != stamp);
    let unloaded =
        Unloaded::read(host, vm).filter(|it| operation == "restore" && it.memory == stamp);
    let request = Admission {
        vm: vm.clone(),
        disks: xml.disk_names(),
        memory_bytes: xml.memory_bytes,
        uuid: xml.uuid.clone(),
        is_migration: operation == "migrate",
        is_restore: operation == "restore",
        is_arrival: arrival.is_some(),
        exported: xml.exported(),
        memory: handovers::saved_memory(host, vm, &xml),
        stamp: unloaded.map_or(stamp, |it| it.latest),
        is_held: stamps::is_held(&xml.text),
        attempt: Some(fastrand::u64(..)),
        formatted_disk: xml.formatted_disk.clone(),
        is_without_overlays: xml.is_without_overlays(),
    };

    let deferred = Deferred::under(&host.run_dir);
    let is_hurried = deferred.has_recent() && !request.is_migration && !request.is_arrival;
    let patience = if is_hurried { BRIEF_PATIENCE } else { PATIENCE };
    let admitted = admit(&client, &host.name, &request, patience).await;
    let outcome = admitted.and_then(|disks| Ok((adapt(vm, &xml, is_start, &disks)?, disks)));
    match &outcome {
        Err(HookError::NotReady(..)) if !request.is_migration => {
            let unnoted = |why| refused(format!("the cluster is not ready, and {why}"));
            (deferred.add(vm, request.is_restore || request.is_arrival)).map_err(unnoted)?;
        }
        _ => deferred.remove(vm),
    }
    let (edited, disks) = outcome?;
    if let Some(edited) = &edited {
        bypass::note_renaming(host, vm, edited).map_err(refused)?;
    }
    if request.is_migration {
        lives::forget(host, vm);
        handovers::end_trust(host, vm).map_err(refused)?;
        if let Some(Nvram::File(path)) = &xml.nvram {
            let brought = timeout(PATIENCE, variables::bring(&client, &host.name, vm, path)).await;
            brought
                .unwrap_or(Err("no controller has sent its UEFI variables".to_owned()))
                .map_err(refused)?;
        }
    }
    if !is_start {
        let text = edited.unwrap_or(xml.text);
        return announce(config, &disks, &text).map(Some).map_err(refused);
    }
    // A domain that has never run here has no log.
    let _absent = ends::note_start(&host.run_dir, &ends::log_directory(host), vm);
    match arrival.as_ref().filter(|it| it.handover.is_none()) {
        Some(migration) => arrivals::note(host, vm, &migration.stamp).map_err(refused)?,
        None => arrivals::forget(host, vm),
    }
    let Some(mut arrival) = arrival else {
        return (handovers::end_trust(host, vm).map(|()| None)).map_err(refused);
    };
    // QEMU reads such a disk before it loads the memory, and would wait for ever.
    if let Some(handover) = (arrival.handover).take_if(|_| xml.formatted_disk.is_some()) {
        (handovers::send(host, Ok(client), &handover).await).map_err(refused)?;
        let unloaded = Unloaded {
            memory: arrival.memory.clone(),
            successors: arrival.stamp.clone(),
            latest: Stamp::new(),
        };
        unloaded.note(host, vm).map_err(refused)?;
    }
    arrival.note(host, vm).map(|()| None).map_err(refused)
}

/// Notes the successors of a guest that is about to bring its memory, and returns `xml` with their stamp.
fn announce(config: &HookConfig, disks: &[Admitted], xml: &str) -> Outcome {
    let is_restore = config.operation == "restore";
    let successions = disks.iter().filter_map(|it| {
        let (disk, (from, to)) = (&it.attachment.disk, it.succession?);
        Some(((disk.clone(), from), (disk.clone(), to)))
    });
    let (from, stamp): (Stamp, Stamp) = successions.unzip();
    if stamp.len() < disks.len() {
        // libvirt stores for good what the hook returns for a domain that migrates while it is shut off.
        return match is_restore {
            true => Err("no VM is restored until `tidewater upgrade finish` has been run".into()),
            false => Ok(xml.to_owned()),
        };
    }
    let is_held = disks.iter().any(|it| it.is_held);
    let stamped = stamps::put(xml, &stamp, is_held).ok_or("its XML is unreadable")?;
    let handover = is_restore.then(|| Handover {
        vm: config.domain.clone(),
        from,
        to: Some(stamp.clone()),
    });
    let memory = stamps::read(xml);
    let arrival = Arrival {
        stamp,
        handover,
        memory,
    };
    (arrival.note(&config.host, &config.domain)).map(|()| stamped)
}

/// Handles a hypervisor that has started, and has loaded any saved memory. Its guest has yet to run.
async fn note_started(
    config: &HookConfig,
    xml: &str,
    connect: impl FnOnce() -> Outcome<Client>,
) -> Outcome<()> {
    let (host, vm) = (&config.host, &config.domain);
    let domain = DomainXml::parse(xml, &host.vhost_dir)?;
    if domain.disks.is_empty() {
        lives::forget(host, vm);
        return Ok(());
    }
    let arrival = Arrival::take(host, vm, &stamps::read(xml));
    // libvirt reverts to a snapshot's memory without calling the hook for a restore.
    if arrival.is_none() && ends::loads_memory(vm) {
        return Err(
            "it is being given memory that is not known to match its disks. Boot it anew, or \
             run `tidewater upgrade finish` if an upgrade is under way"
                .to_owned(),
        );
    }
    if arrival.is_none() {
        early_saves::note_boot(host, connect().ok(), vm, &domain).await;
    } else if let Some(handover) = arrival.and_then(|it| it.handover) {
        handovers::send(host, connect(), &handover).await?;
    }
    Unloaded::forget(host, vm)?;
    // The memory has been used up, so a failure to remove a file must not stop its guest.
    let _kept = handovers::use_up(host, vm);
    lives::note_start(host, vm);
    Ok(())
}

/// Handles a hypervisor that has ended. Only the reason shows that its guest has stopped at the memory that was
/// migrated or saved. Before version 10.5, libvirt gives that only in the domain's log.
async fn note_release(
    config: &HookConfig,
    xml: &str,
    connect: impl FnOnce() -> Outcome<Client>,
) -> Outcome<()> {
    let (host, vm, stamp) = (&config.host, &config.domain, stamps::read(xml));
    lives::note_end(host, vm);
    arrivals::forget(host, vm);
    let given = config.rest.get(1).filter(|reason| *reason != "-");
    let logged = || ends::logged(&ends::log_directory(host), &host.run_dir, vm);
    let reason = || given.cloned().unwrap_or_else(logged);
    let stamp = early_saves::note_end(host, vm, stamp, || reason() == "saved")?;
    if stamp.is_empty() {
        return Ok(());
    }
    if let Some(unloaded) = Unloaded::read(host, vm).filter(|it| it.successors == stamp) {
        return unloaded.note_failure(host, connect()?, vm).await;
    }
    match reason().as_str() {
        "saved" => {
            let xml = DomainXml::parse(xml, &host.vhost_dir)?;
            handovers::note_save(host, vm, &stamps::of_plugged_disks(&stamp, &xml))
        }
        "migrated" => {
            let handover = Handover {
                vm: vm.clone(),
                from: stamp,
                to: None,
            };
            handovers::send(host, connect(), &handover).await
        }
        _ => Ok(()),
    }
}

/// Asks the controllers for the domain's disks, until they give a final answer or `patience` has run out.
async fn admit(
    client: &Client,
    host: &HostName,
    request: &Admission,
    patience: Duration,
) -> Result<Vec<Admitted>, HookError> {
    let vm = request.vm.clone();
    let mut reason = "no controller has answered".to_owned();
    let tries = async {
        loop {
            match client.admit_domain(host, request).await {
                Err(ClientError::Unknown(why)) => reason = why,
                answer => return answer,
            }
            sleep(RETRY_DELAY).await;
        }
    };
    match timeout(patience, tries).await {
        Ok(answer) => answer.map_err(|refusal| HookError::Refused(vm, refusal.to_string())),
        Err(_) => Err(HookError::NotReady(vm, reason)),
    }
}

/// Checks that the domain will find its disks where they have been attached, and returns its new XML if
/// that has to change.
fn adapt(
    vm: &str,
    xml: &DomainXml,
    is_start: bool,
    disks: &[Admitted],
) -> Result<Option<String>, HookError> {
    let mut exports = Exports::new();
    for Admitted { attachment, .. } in disks {
        let mut sources = xml
            .disks
            .iter()
            .filter(|(disk, _)| *disk == attachment.disk);
        if sources
            .any(|(_, it)| matches!(it, Source::VhostUser(path) if *path != attachment.socket))
        {
            let (disk, socket) = (&attachment.disk, attachment.socket.display());
            let why = format!(
                "the agent puts the socket of {disk} at {socket}. Give every agent the same --vhost-dir"
            );
            return Err(HookError::Refused(vm.to_owned(), why));
        }
        let export = NbdExport {
            name: attachment.nbd_export.clone(),
            address: attachment.nbd_address.clone(),
        };
        exports.insert(attachment.disk.clone(), export);
    }
    match xml.with_exports(&exports) {
        // libvirt takes new XML from the hook of a migration or a restore, but not from that of a boot.
        Some(_) if is_start => Err(HookError::NotReady(
            vm.to_owned(),
            "it names an NBD export that is out of date, which is being replaced now".to_owned(),
        )),
        edited => Ok(edited),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::Host;

    const ON_NBD: &str = "type='network'><source protocol='nbd' name='follow/web-vda@1-aa/1'/>";
    const ON_OVERLAY: &str = "type='file'><source file='/images/overlay.qcow2'/>";
    const ON_VHOST_USER: &str = "type='vhostuser'><source type='unix' path='/vhost/web-vda.sock'/>";

    fn host(directory: &tempfile::TempDir) -> Host {
        Host {
            name: "ash".parse().unwrap(),
            vhost_dir: "/vhost".into(),
            run_dir: directory.path().join("run"),
            state_dir: directory.path().join("state"),
        }
    }

    /// Runs the hook for an adopted domain with this `disk`, and returns its refusal if it has one.
    async fn hook(directory: &tempfile::TempDir, operation: &str, disk: &str) -> String {
        let config = HookConfig {
            host: host(directory),
            domain: "web".to_owned(),
            operation: operation.to_owned(),
            rest: Vec::new(),
        };
        let xml = format!(
            "<domain><name>web</name><uuid>6f1d7b1e-0000-4000-8000-000000000001</uuid><metadata>\
             <a:adopted xmlns:a='urn:tidewater:adopted'><a:disk target='vda' name='web-vda'/>\
             </a:adopted></metadata><devices><disk {disk}<target dev='vda'/></disk></devices></domain>"
        );
        let outcome = run_hook(&config, &xml, || Err("the controllers are asked")).await;
        outcome.err().map(|it| it.to_string()).unwrap_or_default()
    }

    #[tokio::test]
    async fn a_guest_that_stopped_on_an_overlay_does_not_boot_from_the_disk_below_it() {
        let directory = tempfile::tempdir().unwrap();
        assert_eq!(hook(&directory, "stopped", ON_OVERLAY).await, "");
        // libvirt also says that a domain has stopped when its start was refused.
        for _ in 0..2 {
            let refusal = hook(&directory, "prepare", ON_VHOST_USER).await;
            assert!(refusal.contains("web-vda lacks"), "{refusal}");
            hook(&directory, "stopped", ON_VHOST_USER).await;
        }
        assert_eq!(hook(&directory, "prepare", ON_OVERLAY).await, "");
    }

    #[tokio::test]
    async fn a_refused_start_on_nbd_does_not_pass_for_a_guest_that_is_back_on_its_disk() {
        let directory = tempfile::tempdir().unwrap();
        hook(&directory, "stopped", ON_OVERLAY).await;
        hook(&directory, "stopped", ON_NBD).await;
        let refusal = hook(&directory, "prepare", ON_VHOST_USER).await;
        assert!(refusal.contains("web-vda lacks"), "{refusal}");
    }

    #[tokio::test]
    async fn an_overlay_is_not_to_be_copied_once_its_vm_has_gone_on_without_it() {
        let directory = tempfile::tempdir().unwrap();
        hook(&directory, "stopped", ON_OVERLAY).await;
        bypass::note_departure(&host(&directory), &"web-vda".parse().unwrap()).unwrap();
        let refusal = hook(&directory, "prepare", ON_VHOST_USER).await;
        assert!(
            refusal.contains("would corrupt") && !refusal.contains("Copy"),
            "{refusal}"
        );
    }

    #[tokio::test]
    async fn a_guest_whose_overlay_was_committed_boots() {
        let directory = tempfile::tempdir().unwrap();
        hook(&directory, "stopped", ON_OVERLAY).await;
        lives::note_start(&host(&directory), "web");
        hook(&directory, "stopped", ON_NBD).await;
        let refusal = hook(&directory, "prepare", ON_VHOST_USER).await;
        assert!(refusal.contains("the controllers are asked"), "{refusal}");
    }
}
