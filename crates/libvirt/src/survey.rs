//! Lists the host's domains for a report.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use tidewater_api::libvirt::Domain;
use tokio::time::Instant;

use crate::virsh::{Listed, Outcome, Virsh};
use crate::xml::DomainXml;

/// The stored XML of every domain. Reading one takes a process of its own, so each survey reads only those of
/// the domains that have started or stopped, and the one that was read longest ago.
#[derive(Debug, Default)]
pub(crate) struct Survey(BTreeMap<String, Known>);

#[derive(Debug)]
struct Known {
    listed: Listed,
    xml: DomainXml,
    read_at: Instant,
}

impl Survey {
    /// Asks libvirt for its domains.
    pub(crate) async fn take(
        &mut self,
        virsh: &Virsh,
        vhost_dir: &Path,
    ) -> Outcome<BTreeMap<String, Domain>> {
        let listing = virsh.list().await?;
        let autostarted = virsh.names("--autostart").await?;
        let saved = match listing.values().all(|listed| listed.state.is_active()) {
            true => BTreeSet::new(),
            false => virsh.names("--with-managed-save").await?,
        };
        self.0.retain(|vm, _| listing.contains_key(vm));
        let oldest = self.0.iter().min_by_key(|(_, known)| known.read_at);
        let oldest = oldest.map(|(vm, _)| vm.clone());
        for (vm, listed) in listing {
            let is_known = self.0.get(&vm).is_some_and(|known| known.listed == listed);
            if is_known && oldest.as_ref() != Some(&vm) {
                continue;
            }
            match virsh.definition(&vm).await {
                Ok(text) => {
                    let xml = DomainXml::parse(&text, vhost_dir)?;
                    let read_at = Instant::now();
                    self.0.insert(
                        vm,
                        Known {
                            listed,
                            xml,
                            read_at,
                        },
                    );
                }
                // The domain may have migrated away since it was listed.
                Err(_) if virsh.state(&vm).await?.is_none() => drop(self.0.remove(&vm)),
                Err(error) => return Err(error),
            }
        }
        let describe = |(vm, known): (&String, &Known)| {
            let domain = Domain {
                state: known.listed.state,
                memory_bytes: known.xml.memory_bytes,
                autostart: autostarted.contains(vm),
                is_saved: saved.contains(vm),
                disks: known.xml.disk_names(),
            };
            (vm.clone(), domain)
        };
        Ok(self.0.iter().map(describe).collect())
    }

    /// The stored XML of each domain that has any of Tidewater's disks, as it was last read.
    pub(crate) fn definitions(&self) -> BTreeMap<String, DomainXml> {
        let ours = self
            .0
            .iter()
            .filter(|(_, known)| !known.xml.disks.is_empty());
        (ours.map(|(vm, known)| (vm.clone(), known.xml.clone()))).collect()
    }
}
