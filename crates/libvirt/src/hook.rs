//! libvirt's hook for QEMU, which has a domain's disks attached before the hypervisor starts.
//!
//! libvirt waits for the hook, and answers no question about the domain meanwhile. So the hook never calls
//! libvirt, and never waits for long. If it fails, libvirt refuses the domain and shows the hook's message.

use std::time::Duration;

use tidewater_api::libvirt::{Admission, Exports, NbdExport};
use tidewater_api::{Attachment, Client, ClientError};
use tidewater_ownership::{DiskName, HostName};
use tokio::time::{sleep, timeout};

use crate::adoption::bypass;
use crate::config::HookConfig;
use crate::deferred::Deferred;
use crate::xml::{DomainXml, Source};
use crate::{refusal, starts};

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
    match (config.operation.as_str(), refusal::find(xml)) {
        ("prepare", Some(message)) => Err(HookError::OfRestore(message)),
        ("stopped", Some(_)) => Ok(None),
        ("restore", _) => (handle(config, xml, connect).await)
            .or_else(|error| refusal::add(xml, &error.to_string()).map(Some).ok_or(error)),
        _ => handle(config, xml, connect).await,
    }
}

/// Like [`run_hook`], but fails at once if a restore must not go on.
async fn handle<E: ToString>(
    config: &HookConfig,
    xml: &str,
    connect: impl FnOnce() -> Result<Client, E>,
) -> Result<Option<String>, HookError> {
    let (vm, operation) = (&config.domain, config.operation.as_str());
    let refused = |why: String| HookError::Refused(vm.clone(), why);
    if operation == "stopped" {
        let noted = bypass::note_stop(&config.host, vm, xml);
        return noted.map(|()| None).map_err(refused);
    } else if !matches!(operation, "prepare" | "migrate" | "restore") {
        return Ok(None);
    }
    let xml = DomainXml::parse(xml, &config.host.vhost_dir).map_err(refused)?;
    if operation == "prepare" {
        bypass::forget_earlier_renaming(&config.host, vm, &xml.text).map_err(refused)?;
    }
    if xml.disks.is_empty() {
        return Ok(None);
    }
    if operation == "prepare" {
        bypass::note_start(&config.host, vm, &xml.text).map_err(refused)?;
    }
    for (disk, _) in &xml.disks {
        bypass::expect_not_bypassed(&config.host, disk).map_err(refused)?;
    }
    let bad_name = |why| refused(format!("{why}. Change it with `virsh domrename`"));
    vm.parse::<DiskName>().map_err(bad_name)?;
    let client = connect().map_err(|why| refused(why.to_string()))?;
    let request = Admission {
        vm: vm.clone(),
        disks: xml.disk_names(),
        memory_bytes: xml.memory_bytes,
        uuid: xml.uuid.clone(),
        is_migration: operation == "migrate",
        is_restore: operation == "restore",
        formatted_disk: xml.formatted_disk.clone(),
    };

    let deferred = Deferred::under(&config.host.run_dir);
    let is_hurried = deferred.has_recent() && !request.is_migration;
    let patience = if is_hurried { BRIEF_PATIENCE } else { PATIENCE };
    let attached = admit(&client, &config.host.name, &request, patience).await;
    let outcome = attached.and_then(|attachments| adapt(vm, &xml, operation, attachments));
    match &outcome {
        Err(HookError::NotReady(..)) if !request.is_migration => {
            let unnoted = |why| refused(format!("the cluster is not ready, and {why}"));
            deferred.add(vm).map_err(unnoted)?;
        }
        _ => deferred.remove(vm),
    }
    if outcome.is_ok() && operation == "prepare" {
        // A domain that has never run here has no log.
        let log_dir = starts::log_directory(&config.host);
        let _absent = starts::note(&config.host.run_dir, &log_dir, vm);
    }
    if let Ok(Some(edited)) = &outcome {
        bypass::note_renaming(&config.host, vm, edited).map_err(refused)?;
    }
    outcome
}

/// Asks the controllers for the domain's disks, until they give a final answer or `patience` has run out.
async fn admit(
    client: &Client,
    host: &HostName,
    request: &Admission,
    patience: Duration,
) -> Result<Vec<Attachment>, HookError> {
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
    operation: &str,
    attachments: Vec<Attachment>,
) -> Result<Option<String>, HookError> {
    let mut exports = Exports::new();
    for attachment in attachments {
        let mut sources = xml
            .disks
            .iter()
            .filter(|(disk, _)| *disk == attachment.disk);
        if sources
            .any(|(_, it)| matches!(it, Source::VhostUser(path) if *path != attachment.socket))
        {
            let (disk, socket) = (attachment.disk, attachment.socket.display());
            let why = format!(
                "the agent puts the socket of {disk} at {socket}. Give every agent the same --vhost-dir"
            );
            return Err(HookError::Refused(vm.to_owned(), why));
        }
        if operation == "restore" && xml.names_another_attachment(&attachment) {
            let why = format!(
                "its saved memory may not match its disks, because {} has not stayed attached to this \
                 host, so another guest may have written it. Discard that memory, with `virsh \
                 managedsave-remove {vm}` if libvirt keeps it, and boot the VM anew",
                attachment.disk
            );
            return Err(HookError::Refused(vm.to_owned(), why));
        }
        let export = NbdExport {
            name: attachment.nbd_export,
            address: attachment.nbd_address,
        };
        exports.insert(attachment.disk, export);
    }
    match xml.with_exports(&exports) {
        // libvirt takes new XML from the hook of a migration or a restore, but not from that of a boot.
        Some(_) if operation == "prepare" => Err(HookError::NotReady(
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

    /// Runs the hook for an adopted domain with this `disk`, and returns its refusal if it has one.
    async fn hook(directory: &tempfile::TempDir, operation: &str, disk: &str) -> String {
        let config = HookConfig {
            host: Host {
                name: "ash".parse().unwrap(),
                vhost_dir: "/vhost".into(),
                run_dir: directory.path().join("run"),
                state_dir: directory.path().join("state"),
            },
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
    async fn a_guest_whose_overlay_was_committed_boots() {
        let directory = tempfile::tempdir().unwrap();
        hook(&directory, "stopped", ON_OVERLAY).await;
        hook(&directory, "stopped", ON_NBD).await;
        let refusal = hook(&directory, "prepare", ON_VHOST_USER).await;
        assert!(refusal.contains("the controllers are asked"), "{refusal}");
    }
}
