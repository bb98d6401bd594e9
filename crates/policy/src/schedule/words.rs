//! Says why a host is blocked, and what an operator can do about it.

use std::collections::BTreeMap;

use tidewater_api::units::show_size;
use tidewater_ownership::HostName;
use tidewater_schedule::{Obstacle, Slot};

use super::survey::Survey;

impl Survey {
    pub fn reasons(&self, blocked: &BTreeMap<usize, Obstacle>) -> BTreeMap<HostName, String> {
        blocked
            .iter()
            .map(|(host, why)| (self.name(*host), self.reason(why)))
            .collect()
    }

    /// Names the copies of `slot`.
    pub(crate) fn subject(&self, slot: Slot) -> String {
        let name = &self.groups[slot.group].name;
        match slot.is_owner() {
            true => name.clone(),
            false => format!("the standby of {name}"),
        }
    }

    fn reason(&self, obstacle: &Obstacle) -> String {
        match obstacle {
            Obstacle::Silent => "it is down, so its disks cannot leave".to_owned(),
            Obstacle::Quorum => {
                "the cluster cannot do without its controller or its member of etcd".to_owned()
            }
            Obstacle::Pinned(group) => self.groups[*group].pin.clone().unwrap_or_default(),
            Obstacle::NoPlace {
                slot,
                closed,
                full,
                refusal,
            } => {
                let bytes = self.fleet.groups[slot.group].places[slot.place].space_bytes;
                let others = self.hosts.len() - 1 - closed - full;
                let example = refusal
                    .as_ref()
                    .map(|(host, why)| format!("are unsuitable ({} {why})", self.name(*host)));
                format!(
                    "no host can take {}, which needs {}: of the other hosts, {closed} are down, cordoned or out, {full} \
                     have no room, and {others} {}. Add a host, free some space, or `tidewater host uncordon` one",
                    self.subject(*slot),
                    show_size(bytes.unsigned_abs()),
                    example.as_deref().unwrap_or("hold a copy already"),
                )
            }
            Obstacle::NoReturn { slot, refusal } => format!(
                "{} cannot come back, because this host {}",
                self.subject(*slot),
                refusal.as_deref().unwrap_or("is down, cordoned or full"),
            ),
        }
    }
}
