//! Keeps the definitions of this host's VMs usable: in libvirt, and in the registry for a failover.
//!
//! A disk on vhost-user has a path that never changes. But the name of an NBD export changes with each
//! migration and each power cut of the disk's owner, and libvirt lets no hook edit a domain as it boots. So
//! the stored definition is rewritten whenever the name changes.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_api::libvirt::{Definition, Exports, Identity, Orders};
use tokio::time::timeout;

use crate::adoption::bypass;
use crate::handovers;
use crate::service::Service;
use crate::variables::{self, Known};
use crate::virsh::Outcome;
use crate::xml::DomainXml;

/// How long a step that has failed waits for its next try. It is a judgement.
const RETRY_INTERVAL: Duration = Duration::from_secs(5);

/// Acts on each change of the orders or of the definitions, for as long as the service runs.
pub(crate) async fn keep_current(service: &Service) {
    let mut orders = service.orders.subscribe();
    let mut definitions = service.definitions.subscribe();
    let mut variables = BTreeMap::<String, Known>::new();
    let mut present = Vec::<String>::new();
    loop {
        let Orders {
            residents,
            identities,
            ..
        } = orders.borrow_and_update().clone();
        let known = definitions.borrow_and_update().clone();
        let is_here = |vm: &String| identities.get(vm).is_some_and(|it| it.is_resident);
        for vm in present.iter().filter(|vm| !is_here(vm)) {
            if let Err(error) = handovers::end_trust(&service.config.host, vm) {
                tracing::warn!(vm, error, "cannot end the word for a VM that has left");
            }
        }
        present = identities
            .keys()
            .filter(|vm| is_here(vm))
            .cloned()
            .collect();
        variables.retain(|vm, _| residents.contains_key(vm));
        for (vm, resident) in &residents {
            let Some(xml) = known.get(vm) else { continue };
            let is_own = |it: &Identity| it.matches(xml.uuid.as_deref(), &xml.disk_names());
            if !identities.get(vm).is_none_or(is_own) {
                continue;
            }
            let fits = xml.text.len() <= Definition::XML_BYTES_MAX;
            let definition = Definition {
                xml: if fits { &xml.text } else { "" }.to_owned(),
                variables: match &xml.nvram {
                    Some(nvram) => {
                        variables
                            .entry(vm.clone())
                            .or_default()
                            .refresh(nvram)
                            .await
                    }
                    None => None,
                },
            };
            if xml.with_exports(&resident.exports).is_some()
                && let Err(error) = redefine(service, vm, &resident.exports).await
            {
                tracing::warn!(vm, error, "cannot update the exports in a definition");
            }
            let host = &service.config.host.name;
            if resident.definition != fits.then(|| definition.digest())
                && let Err(error) = service.client.store_definition(host, vm, &definition).await
            {
                tracing::debug!(vm, %error, "cannot store a definition");
            }
        }
        let changed = async {
            tokio::select! {
                _ = orders.changed() => {}
                _ = definitions.changed() => {}
            }
        };
        let interval = match variables.is_empty() {
            true => RETRY_INTERVAL,
            false => variables::LOOK_INTERVAL,
        };
        let _elapsed = timeout(interval, changed).await;
    }
}

/// Puts `exports` in the stored definition of `vm`. That is read afresh, so that no edit of an operator is lost.
async fn redefine(service: &Service, vm: &str, exports: &Exports) -> Outcome<()> {
    let virsh = &service.virsh;
    let _editing = service.editing.lock().await;
    bypass::note_redefinition(&service.config.host, virsh, vm).await?;
    let xml = DomainXml::parse(&virsh.definition(vm).await?, &service.config.host.vhost_dir)?;
    if let Some(edited) = xml.with_exports(exports)
        && virsh.names("--persistent").await?.contains(vm)
    {
        virsh.define(&edited).await?;
        tracing::info!(vm, "the definition now names the current exports");
    }
    Ok(())
}
