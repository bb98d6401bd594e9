//! The registry's entries for intents, and the catalog's table of them. `policy/intents/` says what they mean.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use imbl::{HashMap, OrdMap, OrdSet};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use tidewater_api::EvacuationState;
use tidewater_ownership::{DiskId, DiskRecord, DriveId, HostName};

use super::catalog::{Catalog, enter_under};
use super::entries::Versioned;

/// A statement of where copies should be. It names hosts or one group, and so does not grow with their disks.
///
/// The API shows an operator's intent as a [`tidewater_api::Evacuation`], which describes most of the fields.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Intent {
    pub id: String,
    pub wish: Wish,
    pub producer: Producer,
    /// Running or paused, or else how the intent has ended.
    pub state: EvacuationState,
    /// Whether the intent only copies ahead, and has yet to be started.
    pub is_preparing: bool,
    /// Whether its moves stop short of their handoffs until an operator completes them.
    pub hold: bool,
    pub all_at_once: bool,
    pub give_up_seconds: u64,
    pub started_at: Timestamp,
    pub ended_at: Option<Timestamp>,
    pub error: Option<String>,
    /// The latest return of this intent.
    pub returned_by: Option<String>,
    /// Once the intent has ended, how much data its new standbys had been given.
    pub bytes_seeded: Option<u64>,
}

/// What an intent asks for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Wish {
    Avoid(Avoid),
    Put(Put),
    /// Whatever the evacuation with this id has taken away is to be at home again.
    Return {
        of: String,
    },
}

/// Copies and machines are to leave some hosts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Avoid {
    pub hosts: BTreeSet<HostName>,
    /// Set if only this drive is to be emptied. Its host stays open.
    pub drive: Option<DriveId>,
    /// Whether standbys stay.
    pub keep_standbys: bool,
    /// The only hosts that copies may go to. If it is empty, any will do.
    pub to: BTreeSet<HostName>,
    /// Whether the intent only closes the hosts, and its producer moves everything with intents of its own.
    pub is_directed: bool,
}

/// One group is to have its owners or its standbys on a given host.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Put {
    pub group: Group,
    pub owner: Option<HostName>,
    /// The host for the standbys of the disks that have one.
    pub standby: Option<HostName>,
    /// The disks that have hosts of their own to go to instead.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub disks: BTreeMap<DiskId, super::Home>,
    /// Whether the disks move without the VM's machine.
    pub leaves_machine: bool,
    /// Whether an operator has asked for it and named no host, so that another `owner` may be chosen.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_go_elsewhere: bool,
    /// Of the groups that are queued in one round, those with lower ranks go first.
    pub rank: u64,
}

/// Who has stated an intent. Any but an operator also withdraws it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Producer {
    Operator,
    Rollout(String),
    Rebalance(String),
}

/// Disks that belong on one host, and are handed over together.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Group {
    Vm(String),
    /// A disk that belongs to no VM, or is deleted.
    Disk(DiskId),
}

impl Intent {
    pub fn avoid(&self) -> Option<&Avoid> {
        match &self.wish {
            Wish::Avoid(avoid) => Some(avoid),
            Wish::Put(_) | Wish::Return { .. } => None,
        }
    }

    pub fn put(&self) -> Option<&Put> {
        match &self.wish {
            Wish::Put(put) => Some(put),
            Wish::Avoid(_) | Wish::Return { .. } => None,
        }
    }

    /// For a return, the id of the evacuation that it undoes.
    pub fn returns(&self) -> Option<&String> {
        match &self.wish {
            Wish::Return { of } => Some(of),
            Wish::Avoid(_) | Wish::Put(_) => None,
        }
    }

    /// The VM that the intent moves, and its destination.
    pub fn moved_vm(&self) -> Option<(&String, &HostName)> {
        let put = self.put()?;
        put.group.vm().zip(put.owner.as_ref())
    }

    /// The hosts that the intent empties wholly, or prepares to.
    pub fn hosts(&self) -> impl Iterator<Item = &HostName> {
        let whole = self.avoid().filter(|avoid| avoid.drive.is_none());
        whole.into_iter().flat_map(|avoid| &avoid.hosts)
    }

    /// The only hosts that the intent lets copies go to, or none if any will do.
    pub fn only_to(&self) -> Arc<BTreeSet<HostName>> {
        Arc::new(self.avoid().map(|it| it.to.clone()).unwrap_or_default())
    }

    pub fn is_active(&self) -> bool {
        !self.state.is_final()
    }

    pub fn is_paused(&self) -> bool {
        self.state == EvacuationState::Paused
    }

    pub fn is_operators(&self) -> bool {
        self.producer == Producer::Operator
    }

    /// The state to announce, which does not tell whether a preparation has copied everything.
    pub fn announced_state(&self) -> EvacuationState {
        match self.state {
            EvacuationState::Running if self.is_preparing => EvacuationState::Preparing,
            state => state,
        }
    }
}

/// Names the intent as an operator knows it.
impl fmt::Display for Intent {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match &self.producer {
            Producer::Operator => write!(formatter, "evacuation {}", self.id),
            Producer::Rollout(id) => write!(formatter, "rollout {id}"),
            Producer::Rebalance(id) => write!(formatter, "rebalancing {id}"),
        }
    }
}

impl Group {
    pub fn of(record: &DiskRecord) -> Self {
        match &record.vm {
            Some(vm) if !record.deleted => Self::Vm(vm.clone()),
            _ => Self::Disk(record.id),
        }
    }

    pub fn vm(&self) -> Option<&String> {
        match self {
            Self::Vm(vm) => Some(vm),
            Self::Disk(_) => None,
        }
    }

    /// The disks that are in the group now.
    pub fn records<'a>(
        &self,
        catalog: &'a Catalog,
    ) -> impl Iterator<Item = &'a Versioned<DiskRecord>> + use<'a> {
        let lone = match self {
            Self::Vm(_) => None,
            Self::Disk(id) => (catalog.disks.get(id)).filter(|it| it.vm.is_none() || it.deleted),
        };
        let of_vm = self.vm().map(|vm| catalog.of_vm(vm));
        of_vm.into_iter().flatten().chain(lone)
    }
}

impl fmt::Display for Group {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Vm(vm) => vm.fmt(formatter),
            Self::Disk(id) => id.fmt(formatter),
        }
    }
}

/// Every [`Intent`], with indexes.
#[derive(Clone, Debug, Default)]
pub struct Intents {
    entries: OrdMap<String, Versioned<Intent>>,
    active: OrdSet<String>,
    by_host: HashMap<HostName, OrdSet<String>>,
    by_group: HashMap<Group, OrdSet<String>>,
    /// Those that are stored as an [`EvacuationEntry`](crate::store::EvacuationEntry).
    in_old_form: OrdSet<String>,
}

impl Intents {
    /// Takes in a change to one of the two keys that the intent `id` can have, and returns its previous value.
    pub fn set(
        &mut self,
        id: &str,
        after: Option<Versioned<Intent>>,
        is_old_form: bool,
    ) -> Option<Intent> {
        // A migration deletes one key and writes the other, in either order.
        if after.is_none() && is_old_form != self.is_in_old_form(id) {
            return self.get(id).map(|it| it.value.clone());
        }
        let before = self.entries.remove(id).map(|entry| entry.value);
        if let Some(before) = &before {
            self.enter(before, false);
        }
        self.active.remove(id);
        self.in_old_form.remove(id);
        if let Some(after) = after {
            self.enter(&after, true);
            self.active.extend(after.is_active().then(|| id.to_owned()));
            self.in_old_form.extend(is_old_form.then(|| id.to_owned()));
            self.entries.insert(id.to_owned(), after);
        }
        before
    }

    fn enter(&mut self, intent: &Intent, present: bool) {
        for host in intent.avoid().into_iter().flat_map(|it| &it.hosts) {
            enter_under(&mut self.by_host, host, intent.id.clone(), present);
        }
        if let Some(put) = intent.put() {
            enter_under(&mut self.by_group, &put.group, intent.id.clone(), present);
        }
    }

    pub fn get(&self, id: &str) -> Option<&Versioned<Intent>> {
        self.entries.get(id)
    }

    pub fn all(&self) -> impl Iterator<Item = &Versioned<Intent>> {
        self.entries.values()
    }

    /// The intents that have not ended.
    pub fn active(&self) -> impl Iterator<Item = &Versioned<Intent>> {
        self.listed(Some(&self.active))
    }

    /// The intents of `producer`, including those that have ended.
    pub fn of_producer(&self, producer: &Producer) -> impl Iterator<Item = &Versioned<Intent>> {
        self.all().filter(move |it| it.producer == *producer)
    }

    /// The intents that avoid `host` or one of its drives, including those that have ended.
    pub fn avoiding(&self, host: &HostName) -> impl Iterator<Item = &Versioned<Intent>> + use<'_> {
        self.listed(self.by_host.get(host))
    }

    /// Those of [`Intents::avoiding`] that avoid all of `host`.
    pub fn evacuating(
        &self,
        host: &HostName,
    ) -> impl Iterator<Item = &Versioned<Intent>> + use<'_> {
        self.avoiding(host).filter(|it| it.hosts().next().is_some())
    }

    /// The intents that put `group` somewhere, including those that have ended.
    pub fn putting(&self, group: &Group) -> impl Iterator<Item = &Versioned<Intent>> + use<'_> {
        self.listed(self.by_group.get(group))
    }

    pub fn is_in_old_form(&self, id: &str) -> bool {
        self.in_old_form.contains(id)
    }

    fn listed<'a>(
        &'a self,
        ids: Option<&'a OrdSet<String>>,
    ) -> impl Iterator<Item = &'a Versioned<Intent>> {
        ids.into_iter().flatten().filter_map(|id| self.get(id))
    }
}

impl Catalog {
    /// An intent that is emptying `host`: it has been started, and has not ended.
    pub fn emptying(&self, host: &HostName) -> Option<&Versioned<Intent>> {
        (self.intents.evacuating(host)).find(|it| it.is_active() && !it.is_preparing)
    }

    /// The operator's evacuation of `host`, if one has not ended. It may be only preparing.
    pub fn evacuation_of(&self, host: &HostName) -> Option<&Versioned<Intent>> {
        (self.intents.evacuating(host)).find(|it| it.is_active() && it.is_operators())
    }

    /// The operator's move of `vm`, or that by which its disks follow it, if one has not ended.
    pub fn move_of_vm(&self, vm: &str) -> Option<&Versioned<Intent>> {
        let mut puts = self.intents.putting(&Group::Vm(vm.to_owned()));
        puts.find(|it| it.is_active() && it.is_operators())
    }
}

impl Intent {
    /// Whether an operator has chosen the destination, so that its cordon is no obstacle.
    pub fn ignores_cordon(&self) -> bool {
        self.is_operators() && self.put().is_some()
    }
}
