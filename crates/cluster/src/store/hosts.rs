//! An index of the registered hosts, by rack and by number.

use imbl::{HashMap, OrdMap, OrdSet};
use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};
use tidewater_ownership::HostName;

use super::entries::HostEntry;

/// See the module's documentation.
#[derive(Clone, Debug, Default)]
pub struct Hosts {
    sorted: Vec<HostName>,
    /// Each host's rack. Finding it among 10,000 sorted names took a third of a check of the alerts.
    racks: HashMap<HostName, String>,
    by_rack: OrdMap<String, OrdSet<HostName>>,
}

impl Hosts {
    /// Every host, in order.
    pub fn all(&self) -> &[HostName] {
        &self.sorted
    }

    /// Every host, in a random order. That costs time only for those that are taken.
    pub fn shuffled(&self) -> impl Iterator<Item = &HostName> {
        let (count, mut swapped) = (self.sorted.len(), std::collections::HashMap::new());
        (0..count).map(move |place| {
            let (own, other) = (
                *swapped.get(&place).unwrap_or(&place),
                fastrand::usize(place..count),
            );
            &self.sorted[swapped.insert(other, own).unwrap_or(other)]
        })
    }

    /// The hosts of `rack`, in order.
    pub fn in_rack(&self, rack: &str) -> impl Iterator<Item = &HostName> + use<'_> {
        self.by_rack.get(rack).into_iter().flatten()
    }

    pub fn rack_of(&self, host: &HostName) -> Option<&str> {
        Some(self.racks.get(host)?)
    }

    pub(super) fn rack_count(&self) -> usize {
        self.by_rack.len()
    }

    /// Notes that `host` is in `rack` now, or has been removed.
    pub fn set(&mut self, host: &HostName, rack: Option<&String>) {
        if let Some(former) = self.racks.remove(host)
            && (self.by_rack.get_mut(&former))
                .is_some_and(|it| it.remove(host).is_some() && it.is_empty())
        {
            self.by_rack.remove(&former);
        }
        if let Some(rack) = rack {
            self.racks.insert(host.clone(), rack.clone());
            (self.by_rack.entry(rack.clone()).or_default()).insert(host.clone());
        }
        match (self.sorted.binary_search(host), rack) {
            (Ok(place), None) => drop(self.sorted.remove(place)),
            (Err(place), Some(_)) => self.sorted.insert(place, host.clone()),
            _ => {}
        }
    }
}

/// That somebody has asked whether one host is safe to power off.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PowerOffQuestion {
    pub at: Timestamp,
    pub incarnation: u64,
    pub is_cordoned: bool,
}

impl PowerOffQuestion {
    /// How long the asker has to power the host off. It is a judgement of how long a patch takes to install.
    pub const LIFETIME: SignedDuration = SignedDuration::from_mins(10);
    /// How often an answer that is given again and again is stored anew.
    pub const RENEWAL: SignedDuration = SignedDuration::from_mins(1);
}

/// One reason for a cordon. A host is cordoned while it has any, and only `host uncordon` lifts another's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hold {
    /// An operator has cordoned or evacuated the host. The evacuation's return lifts this.
    Operator,
    /// A patch has failed or was given up. A rollout that has the host as done lifts this.
    Patch,
}

impl HostEntry {
    /// Whether the host is cordoned for that reason.
    pub fn has(&self, hold: Hold) -> bool {
        match hold {
            Hold::Operator => self.cordoned && !self.is_cordoned_for_patch,
            Hold::Patch => self.is_cordoned_for_patch || self.before_patch.is_some(),
        }
    }

    pub fn with_holds(&self, has: impl Fn(Hold) -> bool) -> Self {
        Self {
            cordoned: has(Hold::Operator) || has(Hold::Patch),
            is_cordoned_for_patch: has(Hold::Patch) && !has(Hold::Operator),
            is_patch_over: self.is_patch_over && has(Hold::Patch),
            before_patch: self.before_patch.clone().filter(|_| has(Hold::Patch)),
            ..self.clone()
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_host_is_listed_once_and_under_its_latest_rack() {
        let mut hosts = Hosts::default();
        let names = ["a", "b", "c", "d", "e", "f"].map(|it| it.parse::<HostName>().unwrap());
        for name in names.iter().rev() {
            hosts.set(name, Some(&"old".to_owned()));
            hosts.set(name, Some(&"new".to_owned()));
        }
        hosts.set(&names[0], None);
        assert_eq!((hosts.all(), hosts.rack_count()), (&names[1..], 1));
        assert!(hosts.in_rack("new").eq(hosts.all()));
        let mut shuffled = Vec::from_iter(hosts.shuffled().cloned());
        shuffled.sort();
        assert_eq!(shuffled, hosts.all());
    }
}
