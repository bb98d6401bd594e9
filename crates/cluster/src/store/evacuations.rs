//! The form in which version 9 stores an operator's intent. It is used until an upgrade from that version has been
//! finished, and `policy/intents/storing.rs` then migrates it.

use std::collections::BTreeMap;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use tidewater_api::EvacuationState;
use tidewater_ownership::{DiskId, HostName};

use super::homes::{Home, HomesEntry};
use super::intents::{Avoid, Group, Intent, Producer, Put, Wish};

/// An [`Intent`] together with all its homes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EvacuationEntry {
    id: String,
    hosts: Vec<HostName>,
    state: EvacuationState,
    hold: bool,
    all_at_once: bool,
    give_up_seconds: u64,
    started_at: Timestamp,
    ended_at: Option<Timestamp>,
    error: Option<String>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_preparing: bool,
    /// For a return or the move of a VM, these are the destinations.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    homes: BTreeMap<DiskId, Home>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    machine_homes: BTreeMap<String, HostName>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    vm: Option<(String, HostName)>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    returns: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    returned_by: Option<String>,
}

impl EvacuationEntry {
    pub fn new(intent: &Intent, homes: HomesEntry) -> Self {
        Self {
            id: intent.id.clone(),
            hosts: intent.hosts().cloned().collect(),
            state: intent.state,
            hold: intent.hold,
            all_at_once: intent.all_at_once,
            give_up_seconds: intent.give_up_seconds,
            started_at: intent.started_at,
            ended_at: intent.ended_at,
            error: intent.error.clone(),
            is_preparing: intent.is_preparing,
            homes: homes.disks,
            machine_homes: homes.machines,
            vm: intent.moved_vm().map(|(vm, to)| (vm.clone(), to.clone())),
            returns: intent.returns().cloned(),
            returned_by: intent.returned_by.clone(),
        }
    }

    /// The intent, and its homes if it needs any.
    pub fn split(self) -> (Intent, Option<HomesEntry>) {
        let wish = match (self.vm, self.returns) {
            (Some((vm, to)), _) => Wish::Put(Put {
                group: Group::Vm(vm),
                owner: Some(to),
                standby: None,
                disks: Default::default(),
                may_go_elsewhere: false,
                leaves_machine: self.machine_homes.is_empty(),
                rank: 0,
            }),
            (None, Some(of)) => Wish::Return { of },
            (None, None) => Wish::Avoid(Avoid {
                hosts: self.hosts.into_iter().collect(),
                ..Avoid::default()
            }),
        };
        let intent = Intent {
            id: self.id,
            wish,
            producer: Producer::Operator,
            state: self.state,
            is_preparing: self.is_preparing,
            hold: self.hold,
            all_at_once: self.all_at_once,
            give_up_seconds: self.give_up_seconds,
            started_at: self.started_at,
            ended_at: self.ended_at,
            error: self.error,
            returned_by: self.returned_by,
            bytes_seeded: None,
        };
        let homes = HomesEntry {
            disks: self.homes,
            machines: self.machine_homes,
        };
        let are_needed = intent.put().is_none() && !homes.is_empty();
        (intent, are_needed.then_some(homes))
    }
}
