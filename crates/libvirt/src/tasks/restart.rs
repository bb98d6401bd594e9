//! The tasks that follow a failover: starting a VM on its new host, and removing it from its old one.

use std::sync::atomic::Ordering;

use tidewater_api::libvirt::{DomainState, Exports};

use super::Run;
use super::migration::keep;
use crate::variables;
use crate::virsh::{Outcome, Virsh};
use crate::xml::{DomainXml, Nvram};

/// Defines `vm` as the registry has it, and starts it if `start` is set.
pub(super) async fn restart(
    run: &Run,
    vm: &str,
    start: bool,
    autostart: bool,
    exports: &Exports,
) -> Outcome<()> {
    let virsh = &run.virsh;
    if !virsh.state(vm).await?.is_some_and(DomainState::is_active) {
        let is_return = (run.service.orders.borrow().returning.iter()).any(|it| it == vm);
        let xml = define(run, vm, exports, is_return).await?;
        // Memory that was saved during an earlier stay on this host does not match the disks any more.
        virsh.on(vm, "managedsave-remove", &[]).await?;
        let hazards = hazards(&xml, run.lacks_variables.load(Ordering::Relaxed));
        if !hazards.is_empty() && !is_return {
            // The domain may be marked from an earlier stay.
            virsh.on(vm, "autostart", &["--disable"]).await?;
            return Err(format!(
                "it has {}. To start it regardless, run `virsh start {vm}` on {}. If its old host is \
                 back, run `tidewater vm move {vm} --to` that host",
                hazards.join(". It also has "),
                run.service.config.host.name
            ));
        } else if start {
            virsh.start(vm).await?;
        }
    }
    keep(virsh, vm, autostart).await
}

/// What a domain has that makes it unsafe to start on another host than the one where it last ran.
fn hazards(xml: &DomainXml, lacks_variables: bool) -> Vec<&'static str> {
    let storage = "writable storage that is not Tidewater's, which its old guest may still write, and \
                   which may have other contents here";
    let tpm = "a TPM, whose keys are on the host where it last ran. It may be empty or out of date here, \
               and a later migration to that host would overwrite those keys";
    let variables = "UEFI variables of which the registry has no copy, so it may lack its boot entries \
                     and its keys here";
    let found = [
        (xml.has_foreign_storage, storage),
        (xml.has_tpm, tpm),
        (lacks_variables && xml.nvram.is_some(), variables),
    ];
    Vec::from_iter(
        found
            .into_iter()
            .filter_map(|(has, what)| has.then_some(what)),
    )
}

/// Gives libvirt the registry's definition of `vm`, with `exports` in it. A later try of the same task keeps
/// the edits that an operator has made since. `is_return` says that the guest last ran on this host.
async fn define(run: &Run, vm: &str, exports: &Exports, is_return: bool) -> Outcome<DomainXml> {
    let (service, virsh) = (&run.service, &run.virsh);
    let host = &service.config.host;
    let exists = virsh.state(vm).await?.is_some();
    let local = async || DomainXml::parse(&virsh.definition(vm).await?, &host.vhost_dir);
    let (xml, is_new) = if exists && run.has_defined.load(Ordering::Relaxed) {
        (local().await?, false)
    } else {
        match service.client.definition(&host.name, vm).await {
            Ok(definition) => {
                let xml = DomainXml::parse(&definition.xml, &host.vhost_dir)?;
                (run.lacks_variables).store(definition.variables.is_none(), Ordering::Relaxed);
                if let (Some(Nvram::File(path)), Some(packed)) = (&xml.nvram, &definition.variables)
                    && !(is_return && path.exists())
                {
                    variables::restore(path, packed)?;
                }
                (xml, true)
            }
            // An operator has defined the domain by hand, as the error asks.
            Err(error) if error.is_not_found() && exists => {
                let xml = local().await?;
                // Such a definition is from before the VM's adoption, and names originals that are out of date.
                if xml.disks.is_empty() {
                    return Err(error.to_string());
                }
                (xml, false)
            }
            Err(error) => return Err(error.to_string()),
        }
    };
    if let Some(text) = (xml.with_exports(exports)).or_else(|| is_new.then(|| xml.text.clone())) {
        virsh.define(&text).await?;
        run.has_defined.fetch_or(is_new, Ordering::Relaxed);
    }
    Ok(xml)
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
            &[
                "--managed-save",
                "--snapshots-metadata",
                "--checkpoints-metadata",
                "--keep-nvram",
                "--keep-tpm",
            ],
        ))
        .await?;
    }
    Ok(())
}
