//! The registry's entries about where VMs may be, and the catalog's table of them.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidewater_api::{Apart, ApartScope, Labels};

use super::entries::Versioned;

/// The rules of one VM. A VM without rules has no entry, and the entry goes with the VM's last disk.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RulesEntry {
    /// The name of its group.
    pub apart: Option<String>,
    pub require: Labels,
}

/// A group of VMs that are kept apart. It is written again whenever a member comes, goes or is sent to a host.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct GroupEntry {
    pub scope: ApartScope,
}

/// Every [`RulesEntry`] and [`GroupEntry`].
#[derive(Debug, Default)]
pub(crate) struct Rules {
    vms: BTreeMap<String, Versioned<RulesEntry>>,
    pub groups: BTreeMap<String, Versioned<GroupEntry>>,
    /// Each pair of a group and one of its members.
    members: BTreeSet<(String, String)>,
}

impl Rules {
    /// Stores or deletes the entry of `vm`.
    pub(super) fn set(&mut self, vm: &str, after: Option<Versioned<RulesEntry>>) {
        if let Some(group) = self.vms.remove(vm).and_then(|before| before.value.apart) {
            self.members.remove(&(group, vm.to_owned()));
        }
        if let Some(after) = after {
            (self.members).extend(after.apart.clone().map(|group| (group, vm.to_owned())));
            self.vms.insert(vm.to_owned(), after);
        }
    }

    pub(crate) fn of_vm(&self, vm: &str) -> Option<&Versioned<RulesEntry>> {
        self.vms.get(vm)
    }

    /// The VMs that have any rule.
    pub(crate) fn vms(&self) -> impl Iterator<Item = &String> {
        self.vms.keys()
    }

    /// The group that `vm` is in.
    pub(crate) fn apart(&self, vm: &str) -> Option<Apart> {
        let group = self.of_vm(vm)?.apart.clone()?;
        let scope = self.groups.get(&group)?.scope;
        Some(Apart { group, scope })
    }

    pub(crate) fn members<'a>(&'a self, group: &'a str) -> impl Iterator<Item = &'a String> {
        let pairs = self.members.range((group.to_owned(), String::new())..);
        pairs.map_while(move |(its_group, vm)| (its_group == group).then_some(vm))
    }
}
