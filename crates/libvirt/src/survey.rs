//! Lists the host's domains for a report.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::SystemTime;

use tidewater_api::libvirt::{Domain, Prerequisite, PrerequisiteId};
use tidewater_ownership::{AttachmentNumber, DiskName};
use tokio::time::Instant;

use crate::config::Host;
use crate::mobility::{self, Mobility};
use crate::virsh::{Listed, Outcome, Virsh};
use crate::xml::{DomainXml, Source};
use crate::{ends, handovers};

/// The stored XML of every domain. Reading one takes a process of its own, so each survey reads only those of
/// the domains that have started, stopped or changed as they ran, and the one that was read longest ago. The XML of
/// an active domain is read then too.
#[derive(Debug, Default)]
pub(crate) struct Survey(BTreeMap<String, Known>);

#[derive(Debug)]
struct Known {
    listed: Listed,
    /// There is none if libvirt has never shown it.
    xml: Option<DomainXml>,
    read_at: Instant,
    /// What the active domain has on NBD.
    exported: BTreeMap<DiskName, AttachmentNumber>,
    /// The disks that the active domain has, once libvirt has shown them.
    running_disks: Option<Vec<DiskName>>,
    mobility: Mobility,
    /// The domain's [`ends::last_change`] before `exported` was read.
    changed_at: Option<SystemTime>,
}

impl Known {
    /// Reads what the active domain has. If libvirt does not show that, it is taken to have what it had.
    async fn read_active(
        &mut self,
        virsh: &Virsh,
        vm: &str,
        vhost_dir: &Path,
        migrate_options: &[String],
    ) {
        self.changed_at = ends::last_change(vm);
        if !self.listed.state.is_active() {
            self.exported.clear();
            self.running_disks = None;
            self.mobility = Mobility::default();
        } else if let Ok(text) = virsh.on(vm, "dumpxml", &[]).await
            && let Ok(xml) = DomainXml::parse(&text, vhost_dir)
        {
            self.exported = xml.exported();
            self.running_disks = Some(xml.disk_names());
            self.mobility = match xml.disks.is_empty() {
                true => Mobility::default(),
                false => mobility::examine(virsh, vm, &xml, migrate_options).await,
            };
        }
    }
}

impl Survey {
    /// Asks libvirt for its domains. One whose definition cannot be read does not hide the others. `has_memory` says
    /// whether a domain has memory in a file, of which libvirt knows nothing.
    pub(crate) async fn take(
        &mut self,
        virsh: &Virsh,
        vhost_dir: &Path,
        migrate_options: &[String],
        has_memory: impl Fn(&str) -> bool,
    ) -> Outcome<BTreeMap<String, Domain>> {
        let listing = virsh.list().await?;
        let autostarted = virsh.names("--autostart").await?;
        let mut saved = match listing.values().all(|listed| listed.state.is_active()) {
            true => BTreeSet::new(),
            false => virsh.names("--with-managed-save").await?,
        };
        let inactive = listing.iter().filter(|(_, it)| !it.state.is_active());
        saved.extend(
            inactive
                .map(|(vm, _)| vm)
                .filter(|vm| has_memory(vm))
                .cloned(),
        );
        (self.0).retain(|vm, known| {
            listing
                .get(vm)
                .is_some_and(|it| it.uuid == known.listed.uuid)
        });
        let oldest = self.0.iter().min_by_key(|(_, known)| known.read_at);
        let oldest = oldest.map(|(vm, _)| vm.clone());
        for (vm, listed) in listing {
            let is_known = self.0.get(&vm).is_some_and(|known| known.listed == listed);
            let virsh = virsh.about(&vm, Some(&listed.uuid));
            // A snapshot changes the stored definition together with the running domain.
            if is_known
                && oldest.as_ref() != Some(&vm)
                && self.0[&vm].changed_at == ends::last_change(&vm)
            {
                continue;
            }
            let text = virsh.definition(&vm).await;
            let xml = match text.and_then(|text| DomainXml::parse(&text, vhost_dir)) {
                Ok(xml) => Some(xml),
                // The domain may have migrated away since it was listed.
                Err(_) if virsh.state(&vm).await?.is_none() => {
                    self.0.remove(&vm);
                    continue;
                }
                Err(error) => {
                    if !is_known {
                        tracing::warn!(vm, error, "cannot read a domain's definition");
                    }
                    self.0.get_mut(&vm).and_then(|known| known.xml.take())
                }
            };
            let mut known = Known {
                listed,
                xml,
                read_at: Instant::now(),
                exported: self.0.remove(&vm).map(|it| it.exported).unwrap_or_default(),
                running_disks: None,
                mobility: Mobility::default(),
                changed_at: None,
            };
            known
                .read_active(&virsh, &vm, vhost_dir, migrate_options)
                .await;
            self.0.insert(vm, known);
        }
        let describe = |(vm, known): (&String, &Known)| {
            let stored = known.xml.as_ref();
            let domain = Domain {
                state: known.listed.state,
                memory_bytes: stored.map_or(0, |xml| xml.memory_bytes),
                vcpus: stored.and_then(|xml| xml.vcpus),
                tie: match known.listed.state.is_active() {
                    true => known.mobility.tie.clone(),
                    false => {
                        stored.and_then(|xml| mobility::tie_while_off(vm, xml, saved.contains(vm)))
                    }
                },
                prerequisites: (known.mobility.prerequisites.iter().map(Prerequisite::id))
                    .collect(),
                uuid: Some(known.listed.uuid.clone()),
                is_unread: known.xml.is_none(),
                autostart: autostarted.contains(vm),
                is_saved: saved.contains(vm),
                disks: known.xml.iter().flat_map(DomainXml::disk_names).collect(),
            };
            (vm.clone(), domain)
        };
        Ok(self.0.iter().map(describe).collect())
    }

    /// The disks that the stored definitions of the active domains use through vhost-user.
    pub(crate) fn on_vhost_user(&self) -> Vec<DiskName> {
        let active = self.0.values().filter(|it| it.listed.state.is_active());
        let disks = active
            .flat_map(|known| &known.xml)
            .flat_map(|xml| &xml.disks);
        let sockets = disks.filter(|(_, source)| matches!(source, Source::VhostUser(_)));
        sockets.map(|(disk, _)| disk.clone()).collect()
    }

    /// The disks of each guest that runs or is saved, if they are not those of its stored definition.
    pub(crate) fn guest_disks(&self, host: &Host) -> BTreeMap<String, Vec<DiskName>> {
        let differing = self.0.iter().filter_map(|(vm, known)| {
            let disks = match known.listed.state.is_active() {
                true => BTreeSet::from_iter(known.running_disks.clone()?),
                false => handovers::unused_save(host, vm)?.into_keys().collect(),
            };
            let stored = BTreeSet::from_iter(known.xml.iter().flat_map(DomainXml::disk_names));
            (disks != stored).then(|| (vm.clone(), Vec::from_iter(disks)))
        });
        differing.collect()
    }

    /// The disks that the stored definitions have under overlays.
    pub(crate) fn under_overlays(&self) -> BTreeSet<DiskName> {
        let stored = self.0.values().flat_map(|known| &known.xml);
        stored.flat_map(|xml| xml.under_overlays.clone()).collect()
    }

    /// The active domains that have any of Tidewater's disks.
    pub(crate) fn guests(&self) -> impl Iterator<Item = &String> {
        let has_disks = |known: &Known| known.running_disks.iter().flatten().next().is_some();
        (self.0.iter()).filter_map(move |(vm, known)| has_disks(known).then_some(vm))
    }

    /// What the active domains need of their destinations.
    pub(crate) fn prerequisites(&self) -> BTreeMap<PrerequisiteId, Prerequisite> {
        let all = self.0.values().flat_map(|it| &it.mobility.prerequisites);
        all.map(|it| (it.id(), it.clone())).collect()
    }

    /// The attachments that the active domains have on NBD.
    pub(crate) fn on_nbd(&self) -> BTreeSet<(DiskName, AttachmentNumber)> {
        let exports = self.0.values().flat_map(|known| known.exported.clone());
        exports.collect()
    }

    /// The stored XML of each domain that has any of Tidewater's disks, as it was last read.
    pub(crate) fn definitions(&self) -> BTreeMap<String, DomainXml> {
        let read = (self.0.iter()).filter_map(|(vm, known)| Some((vm, known.xml.as_ref()?)));
        let ours = read.filter(|(_, xml)| !xml.disks.is_empty());
        ours.map(|(vm, xml)| (vm.clone(), xml.clone())).collect()
    }
}
