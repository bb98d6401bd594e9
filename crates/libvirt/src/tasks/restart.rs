//! The tasks that follow a failover: starting a VM on its new host, and removing it from its old one.

use tidewater_api::libvirt::{DomainState, Exports};

use super::Run;
use crate::virsh::{Outcome, Virsh};
use crate::xml::DomainXml;

/// Defines `vm` as the registry has it, and starts it if `start` is set.
pub(super) async fn restart(
    run: &Run,
    vm: &str,
    start: bool,
    autostart: bool,
    exports: &Exports,
) -> Outcome<()> {
    let (service, virsh) = (&run.service, &run.virsh);
    let host = &service.config.host;
    let state = virsh.state(vm).await?;
    if state.is_some_and(DomainState::is_active) {
        return Ok(());
    }
    match service.client.definition(&host.name, vm).await {
        Ok(definition) => {
            let xml = DomainXml::parse(&definition.xml, &host.vhost_dir)?;
            virsh
                .define(&xml.with_exports(exports).unwrap_or(xml.text))
                .await?;
        }
        // An operator has defined the domain by hand, as the error asks.
        Err(error) if error.is_not_found() && state.is_some() => {
            let xml = DomainXml::parse(&virsh.definition(vm).await?, &host.vhost_dir)?;
            // Such a definition is from before the VM's adoption, and names originals that are out of date.
            if xml.disks.is_empty() {
                return Err(error.to_string());
            }
        }
        Err(error) => return Err(error.to_string()),
    }
    // Memory that was saved during an earlier stay on this host does not match the disks any more.
    virsh.on(vm, "managedsave-remove", &[]).await?;
    if autostart {
        virsh.on(vm, "autostart", &[]).await?;
    }
    if start {
        virsh.start(vm).await?;
    }
    Ok(())
}

/// Destroys and undefines `vm`, which has lost its disks. Its saved memory goes too, but no other file.
pub(super) async fn remove(virsh: &Virsh, vm: &str) -> Outcome<()> {
    if virsh.state(vm).await?.is_some_and(DomainState::is_active) {
        virsh.on(vm, "destroy", &[]).await?;
    }
    if virsh.state(vm).await?.is_some() {
        (virsh.on(
            vm,
            "undefine",
            &["--managed-save", "--keep-nvram", "--keep-tpm"],
        ))
        .await?;
    }
    Ok(())
}
