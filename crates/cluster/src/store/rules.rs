//! The registry's entries about where VMs may be, and the catalog's table of them.

use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};
use tidewater_api::{Apart, ApartScope, Labels};

use super::catalog::Catalog;
use super::edit::RegistryUpdate;
use super::entries::Versioned;

/// The rules of one VM. A VM without rules has no entry, and the entry goes with the VM's last disk.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RulesEntry {
    /// The name of its group.
    pub apart: Option<String>,
    pub require: Labels,
}

/// A group of VMs that are kept apart. It is written again whenever a member comes, goes or is sent to a host.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GroupEntry {
    pub scope: ApartScope,
}

/// Every [`RulesEntry`] and [`GroupEntry`].
#[derive(Clone, Debug, Default)]
pub struct Rules {
    vms: OrdMap<String, Versioned<RulesEntry>>,
    pub groups: OrdMap<String, Versioned<GroupEntry>>,
    /// Each pair of a group and one of its members.
    members: OrdSet<(String, String)>,
}

impl Rules {
    /// Stores or deletes the entry of `vm`.
    pub fn set(&mut self, vm: &str, after: Option<Versioned<RulesEntry>>) {
        if let Some(group) = self.vms.remove(vm).and_then(|before| before.value.apart) {
            self.members.remove(&(group, vm.to_owned()));
        }
        if let Some(after) = after {
            (self.members).extend(after.apart.clone().map(|group| (group, vm.to_owned())));
            self.vms.insert(vm.to_owned(), after);
        }
    }

    pub fn of_vm(&self, vm: &str) -> Option<&Versioned<RulesEntry>> {
        self.vms.get(vm)
    }

    /// The VMs that have any rule.
    pub fn vms(&self) -> impl Iterator<Item = &String> {
        self.vms.keys()
    }

    /// The group that `vm` is in.
    pub fn apart(&self, vm: &str) -> Option<Apart> {
        let group = self.of_vm(vm)?.apart.clone()?;
        let scope = self.groups.get(&group)?.scope;
        Some(Apart { group, scope })
    }

    pub fn members<'a>(&'a self, group: &'a str) -> impl Iterator<Item = &'a String> {
        let pairs = self.members.range((group.to_owned(), String::new())..);
        pairs.map_while(move |(its_group, vm)| (its_group == group).then_some(vm))
    }
}

/// Adds to `update` the deletion of the rules of `vm`, and of its group if that has no other member.
pub fn forget_rules(catalog: &Catalog, update: RegistryUpdate, vm: &str) -> RegistryUpdate {
    let (rules, entry) = (&catalog.rules, catalog.rules.of_vm(vm));
    let update = update.expect(vm, entry).delete::<RulesEntry>(vm);
    let group = entry.and_then(|it| rules.groups.get_key_value(it.apart.as_ref()?));
    let Some((name, group)) = group else {
        return update;
    };
    let update = update.replace(name.as_str(), Some(group), &group.value);
    match rules.members(name).all(|member| member == vm) {
        true => update.delete::<GroupEntry>(name),
        false => update,
    }
}
