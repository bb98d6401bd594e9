//! VMs.

use tidewater_api::units::{show_seconds, show_size};
use tidewater_api::{AdoptionState, Apart, StandbyState, Vm, VmProtection};
use tidewater_ownership::Mode;

use super::disks::recovered_from;
use super::layout::{Row, cells, fields, joined, or_dash};
use crate::output::ForPeople;

impl Row for Vm {
    const HEADINGS: &[&str] = &["VM", "HOST", "STATE", "DISKS", "SIZE", "DISKS ON"];
    const WHEN_NONE: &str = "No VMs. `tidewater disk set DISK --vm VM` makes a disk part of one.";

    fn cells(&self) -> Vec<String> {
        cells![
            self.name,
            or_dash(self.host.as_ref()),
            vm_state(self),
            self.disks.len(),
            show_size(self.size_bytes),
            joined(&self.disk_hosts)
        ]
    }
}

impl ForPeople for Vm {
    fn for_people(&self) -> String {
        let machine = self.machine.as_ref();
        let follow = |id| format!("`tidewater evacuation show {id} --wait` follows its move");
        let group = |it: &Apart| format!("{}, whose VMs never share a {}", it.group, it.scope);
        fields([
            ("VM", Some(self.name.clone())),
            ("Host", Some(or_dash(self.host.as_ref()))),
            ("State", machine.map(|_| vm_state(self))),
            ("Memory", machine.map(|it| show_size(it.memory_bytes))),
            ("Disks", Some(joined(&self.disks))),
            ("Disks on", Some(joined(&self.disk_hosts))),
            ("Size", Some(show_size(self.size_bytes))),
            ("Group", self.apart.as_ref().map(group)),
            ("Requires", super::hosts::labels(&self.require)),
            ("Broken rule", self.broken_rule.clone()),
            ("Standbys", self.protection.as_ref().map(protection)),
            (
                "Recovered from",
                self.recovered_from.as_ref().map(recovered_from),
            ),
            ("Moving", self.moving.as_ref().map(follow)),
            ("Adoption", adoption_state(self)),
            ("Note", machine.and_then(|it| it.note.clone())),
            ("Error", machine.and_then(|it| it.error.clone())),
        ])
    }
}

/// Says how the VM's latest adoption is going.
pub(crate) fn adoption_state(vm: &Vm) -> Option<String> {
    let adoption = vm.adoption.as_ref()?;
    Some(match (adoption.state, &adoption.note) {
        (AdoptionState::Running, note) => note.clone().unwrap_or("starting".into()),
        (AdoptionState::Completed, None) => "completed".into(),
        (AdoptionState::Completed, Some(warning)) => format!("completed, but {warning}"),
        (AdoptionState::Failed, reason) => format!("failed: {}", or_dash(reason.as_ref())),
    })
}

/// Says what the VM's machine is doing, or gives a dash if libvirt has none.
pub(crate) fn vm_state(vm: &Vm) -> String {
    or_dash(vm.machine.as_ref().map(|it| match &it.migrating_to {
        Some(to) => format!("migrating to {to}"),
        None => it.state.to_string().replace('_', " "),
    }))
}

/// Returns the most useful fact about a VM's machine besides its state.
pub(crate) fn vm_note(vm: &Vm) -> Option<String> {
    let machine = vm.machine.as_ref()?;
    let error = machine
        .error
        .clone()
        .filter(|_| machine.migrating_to.is_none());
    error.or(machine.note.clone())
}

fn protection(protection: &VmProtection) -> String {
    let VmProtection {
        host,
        mode,
        state,
        lag_seconds,
        unprotected_disks,
    } = protection;
    let mode = if *mode == Mode::Sync { "sync" } else { "async" };
    let progress = match state {
        StandbyState::Seeding => "no common point yet".to_owned(),
        _ => format!("lag {}", show_seconds(*lag_seconds)),
    };
    let mut text = format!("{} ({mode}, {state}, {progress})", or_dash(host.as_ref()));
    if !unprotected_disks.is_empty() {
        text += &format!(", without {}", joined(unprotected_disks));
    }
    text
}
