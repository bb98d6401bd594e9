//! The tasks that follow a failover: starting a VM on its new host, and removing it from its old one.

use tidewater_api::libvirt::{DomainState, Exports};

use super::migration::keep;
use super::{Run, ledger};
use crate::adoption::bypass;
use crate::virsh::{Outcome, Virsh};
use crate::xml::{DomainXml, Nvram};
use crate::{handovers, lives, variables};

/// Defines `vm` as the registry has it, and starts it if `start` is set. The order may be older than it seems, so
/// a guest that runs here, or that has been saved here and can go on, is left as it is.
pub(super) async fn restart(
    run: &Run,
    vm: &str,
    start: bool,
    autostart: bool,
    exports: &Exports,
) -> Outcome<()> {
    let (host, mut run) = (&run.service.config.host, run.clone());
    let state = run.virsh.state(vm).await?;
    let has_memory = handovers::has_good_memory(host, vm, &run.service.orders.borrow());
    if state.is_some_and(|state| state.is_active() || has_memory) {
        return keep(&run, vm, autostart).await;
    }
    let is_return = (run.service.orders.borrow().returning.iter()).any(|it| it == vm);
    let hazards = define(&mut run, vm, exports, is_return).await?;
    let virsh = &run.virsh;
    if !is_return && (!autostart || !hazards.is_empty()) {
        // The domain may be marked from an earlier stay.
        virsh.on(vm, "autostart", &["--disable"]).await?;
    }
    if has_memory || virsh.names("--with-managed-save").await?.contains(vm) {
        tracing::info!(vm, "a domain that was to restart has saved its memory");
    } else if !hazards.is_empty() && !is_return {
        return Err(format!(
            "it has {}. To start it regardless, run `virsh start {vm}` on {}. If its old host is \
             back, run `tidewater vm move {vm} --to` that host",
            hazards.join(". It also has "),
            host.name
        ));
    } else if start {
        virsh.start(vm).await?;
    }
    keep(&run, vm, autostart).await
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

/// Gives libvirt the registry's definition of `vm`, with `exports` in it, and returns its [`hazards`]. A later try of
/// the same task keeps the edits that an operator has made since. `is_return` says that the guest last ran on this
/// host, whose own definition is then at least as new.
async fn define(
    run: &mut Run,
    vm: &str,
    exports: &Exports,
    is_return: bool,
) -> Outcome<Vec<&'static str>> {
    let (host, client) = (&run.service.config.host, &run.service.client);
    let local = match run.virsh.state(vm).await? {
        Some(_) => Some(DomainXml::parse(
            &run.virsh.definition(vm).await?,
            &host.vhost_dir,
        )?),
        None => None,
    };
    let local_uuid = local.as_ref().and_then(|it| it.uuid.clone());
    let defined = ledger::defined(host, run.id);
    let is_first_try = !defined.is_set()?;
    let stored = client.definition(&host.name, vm).await;
    let lacks_variables = stored.as_ref().is_ok_and(|it| it.variables.is_none());
    let (xml, is_new) = match (stored, local) {
        (Ok(_), Some(local)) if is_return || !is_first_try => (local, false),
        (Ok(stored), _) => {
            let xml = DomainXml::parse(&stored.xml, &host.vhost_dir)?;
            if let (Some(Nvram::File(path)), Some(packed)) = (&xml.nvram, &stored.variables)
                && !(is_return && path.exists())
            {
                variables::restore(path, packed)?;
            }
            (xml, true)
        }
        // An operator has defined the domain by hand, as the error asks. A definition without disks is from before
        // the VM's adoption, and names originals that are out of date.
        (Err(error), Some(local)) if error.is_not_found() && !local.disks.is_empty() => {
            (local, false)
        }
        (Err(error), _) => return Err(error.to_string()),
    };
    // The same XML has been defined here too, and libvirt has made up another UUID for it.
    if local_uuid.is_some() && xml.uuid.is_some() && local_uuid != xml.uuid {
        undefine(&run.virsh, vm).await?;
        run.virsh = run.virsh.about(vm, xml.uuid.as_deref());
    }
    if let Some(text) = (xml.with_exports(exports)).or_else(|| is_new.then(|| xml.text.clone())) {
        run.virsh.define(&text).await?;
    }
    if is_first_try {
        // What is left of an earlier stay on this host does not match the disks any more.
        run.virsh.on(vm, "managedsave-remove", &[]).await?;
        handovers::end_trust(host, vm)?;
        lives::forget(host, vm);
        defined.set(vm)?;
    }
    Ok(hazards(&xml, lacks_variables))
}

/// Destroys and undefines `vm`, which has lost its disks.
pub(super) async fn remove(run: &Run, vm: &str) -> Outcome<()> {
    let (host, virsh) = (&run.service.config.host, &run.virsh);
    if virsh.state(vm).await?.is_some_and(DomainState::is_active) {
        virsh.on(vm, "destroy", &[]).await?;
    }
    if virsh.state(vm).await?.is_some() {
        for disk in DomainXml::parse(&virsh.definition(vm).await?, &host.vhost_dir)?.disk_names() {
            bypass::note_departure(host, &disk)?;
        }
        undefine(virsh, vm).await?;
    }
    lives::forget(host, vm);
    handovers::end_trust(host, vm)
}

/// Undefines `vm`. Its saved memory goes too, but no other file.
async fn undefine(virsh: &Virsh, vm: &str) -> Outcome<()> {
    let options = [
        "--managed-save",
        "--snapshots-metadata",
        "--checkpoints-metadata",
        "--keep-nvram",
        "--keep-tpm",
    ];
    virsh.on(vm, "undefine", &options).await.map(drop)
}
