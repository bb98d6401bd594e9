//! Where disks and machines were when an evacuation began, which is where its return takes them.

use std::collections::BTreeMap;

use imbl::{HashMap, OrdMap, OrdSet};
use serde::{Deserialize, Serialize};
use tidewater_ownership::{DiskId, HostName};

use super::catalog::enter_under;

/// What an evacuation has found on one of its hosts. See [`HomesEntry::id`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HomesEntry {
    pub disks: BTreeMap<DiskId, Home>,
    pub machines: BTreeMap<String, HostName>,
}

/// The hosts on which one disk belongs. A part that is not to move is left out.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Home {
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub owner: Option<HostName>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub standby: Option<HostName>,
}

impl HomesEntry {
    pub fn id(evacuation: &str, host: &HostName) -> String {
        format!("{evacuation}/{host}")
    }

    pub fn is_empty(&self) -> bool {
        self.disks.is_empty() && self.machines.is_empty()
    }
}

impl FromIterator<Self> for HomesEntry {
    fn from_iter<T: IntoIterator<Item = Self>>(parts: T) -> Self {
        let mut all = Self::default();
        for part in parts {
            all.disks.extend(part.disks);
            all.machines.extend(part.machines);
        }
        all
    }
}

impl Home {
    pub fn hosts(&self) -> impl Iterator<Item = &HostName> {
        self.owner.iter().chain(&self.standby)
    }

    pub fn unless_empty(self) -> Option<Self> {
        (self.owner.is_some() || self.standby.is_some()).then_some(self)
    }
}

/// Every [`HomesEntry`], with indexes. An intent that is stored in the old form has all its homes under its own id.
#[derive(Clone, Debug, Default)]
pub struct Homes {
    entries: OrdMap<String, HomesEntry>,
    by_intent: HashMap<String, OrdSet<String>>,
    by_disk: HashMap<DiskId, OrdSet<String>>,
    by_machine: HashMap<String, OrdSet<String>>,
}

/// The id of the intent that the entry `id` belongs to.
pub(super) fn intent_of(id: &str) -> &str {
    id.split_once('/').map_or(id, |(intent, _)| intent)
}

impl Homes {
    pub fn set(&mut self, id: &str, after: Option<HomesEntry>) {
        if let Some(before) = self.entries.remove(id) {
            self.enter(id, &before, false);
        }
        if let Some(after) = after {
            self.enter(id, &after, true);
            self.entries.insert(id.to_owned(), after);
        }
    }

    fn enter(&mut self, id: &str, entry: &HomesEntry, present: bool) {
        let intent = intent_of(id).to_owned();
        enter_under(&mut self.by_intent, &intent, id.to_owned(), present);
        for disk in entry.disks.keys() {
            enter_under(&mut self.by_disk, disk, id.to_owned(), present);
        }
        for vm in entry.machines.keys() {
            enter_under(&mut self.by_machine, vm, id.to_owned(), present);
        }
    }

    pub fn contains(&self, id: &str) -> bool {
        self.entries.contains_key(id)
    }

    /// The entries of `intent`, with their ids.
    pub fn of_intent(
        &self,
        intent: &str,
    ) -> impl Iterator<Item = (&String, &HomesEntry)> + use<'_> {
        let ids = self.by_intent.get(intent).into_iter().flatten();
        ids.filter_map(|id| self.entries.get_key_value(id))
    }

    /// The ids of the intents that have any entry.
    pub fn intents(&self) -> impl Iterator<Item = &String> {
        self.by_intent.keys()
    }

    pub fn of_disk(&self, intent: &str, disk: DiskId) -> Option<&Home> {
        let mut ids = self.by_disk.get(&disk)?.iter();
        let id = ids.find(|id| intent_of(id) == intent)?;
        self.entries.get(id)?.disks.get(&disk)
    }

    pub fn of_machine(&self, intent: &str, vm: &str) -> Option<&HostName> {
        let mut ids = self.by_machine.get(vm)?.iter();
        let id = ids.find(|id| intent_of(id) == intent)?;
        self.entries.get(id)?.machines.get(vm)
    }

    /// The ids of the intents that have a home for `disk`, or for the machine of `vm`.
    pub fn noted_by(
        &self,
        disk: DiskId,
        vm: Option<&String>,
    ) -> impl Iterator<Item = &str> + use<'_> {
        let lists = [
            self.by_disk.get(&disk),
            vm.and_then(|vm| self.by_machine.get(vm)),
        ];
        (lists.into_iter().flatten().flatten()).map(|id| intent_of(id))
    }
}
