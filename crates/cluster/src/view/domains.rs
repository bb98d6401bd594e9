//! Finds a VM's domain in the hosts' reports.
//!
//! libvirt's names are unique only on one host, so a domain of the VM's name may be a *namesake* that has
//! nothing to do with it. A namesake is no evidence about the VM, is never removed, and keeps the VM off its host.

use tidewater_api::libvirt::{Domain, DomainState, Identity};
use tidewater_ownership::HostName;

use super::Cluster;

impl Cluster<'_> {
    /// How to recognise the domain of `vm` on `host`, if the VM has a machine.
    pub fn identity(&self, host: &HostName, vm: &str) -> Option<Identity> {
        let entry = (self.catalog.machines.stored(vm))
            .filter(|entry| !entry.is_absent || entry.leftovers.contains_key(host))?;
        let is_unknown = entry.uuid.is_none() && entry.disks.is_empty();
        let disks =
            (self.catalog.of_vm(vm)).filter(|it| is_unknown || entry.disks.contains(&it.id));
        Some(Identity {
            uuid: entry.uuid.clone(),
            disks: disks.map(|record| record.name.clone()).collect(),
            is_resident: entry.host == *host && entry.restart.is_none(),
        })
    }

    /// The domain of `vm` on `host`, unless the host has none or its libvirt service does not report.
    pub fn domain(&self, host: &HostName, vm: &str) -> Option<&Domain> {
        let domain = self.libvirt(host)?.report.domains.get(vm)?;
        let is_own = |it: Identity| it.matches(domain.uuid.as_deref(), &domain.disks);
        self.identity(host, vm).is_none_or(is_own).then_some(domain)
    }

    /// The state of [`Cluster::domain`].
    pub fn domain_state(&self, host: &HostName, vm: &str) -> Option<DomainState> {
        self.domain(host, vm).map(|domain| domain.state)
    }

    /// Whether `host` reports a hypervisor's process for the domain of `vm`.
    pub fn is_domain_active(&self, host: &HostName, vm: &str) -> bool {
        self.domain_state(host, vm)
            .is_some_and(DomainState::is_active)
    }

    /// The names that the domains on `host` have in common with the machines of other VMs.
    pub fn namesakes(&self, host: &HostName) -> impl Iterator<Item = &String> {
        let names = (self.libvirt(host).into_iter()).flat_map(|it| it.report.domains.keys());
        names.filter(|vm| self.has_namesake(host, vm))
    }

    /// Whether `host` has a domain of the name `vm` that is not that VM's.
    pub fn has_namesake(&self, host: &HostName, vm: &str) -> bool {
        let is_named = (self.libvirt(host)).is_some_and(|it| it.report.domains.contains_key(vm));
        is_named && (self.domain(host, vm).is_none() || self.has_running_clone(host, vm))
    }

    /// Whether `host` runs a domain that has the name and the UUID of `vm` but none of its disks, although the VM
    /// has no business there. libvirt takes the two for one, so a migration would fail, and leave it to be removed.
    pub fn has_running_clone(&self, host: &HostName, vm: &str) -> bool {
        let is_elsewhere = (self.catalog.machines.get(vm))
            .is_some_and(|entry| !entry.disks.is_empty() && entry.hosts().all(|it| it != host));
        let is_clone = |it: &Domain| it.state.is_active() && !it.is_unread && it.disks.is_empty();
        is_elsewhere && self.domain(host, vm).is_some_and(is_clone)
    }
}

/// Why `vm` cannot go to a `host` that has a namesake.
pub fn namesake_problem(host: &HostName, vm: &str) -> String {
    format!("{host} has another domain that is named {vm}. Rename that, or choose another host")
}
