//! An index of the registered hosts, by rack and by number.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use tidewater_ownership::HostName;

/// See the module's documentation.
#[derive(Debug, Default)]
pub(crate) struct Hosts {
    sorted: Vec<HostName>,
    /// Each host's rack. Finding it among 10,000 sorted names took a third of a check of the alerts.
    racks: HashMap<HostName, String>,
    by_rack: BTreeMap<String, BTreeSet<HostName>>,
}

impl Hosts {
    /// Every host, in order.
    pub(crate) fn all(&self) -> &[HostName] {
        &self.sorted
    }

    /// Every host, in a random order. That costs time only for those that are taken.
    pub(crate) fn shuffled(&self) -> impl Iterator<Item = &HostName> {
        let (count, mut swapped) = (self.sorted.len(), HashMap::new());
        (0..count).map(move |place| {
            let (own, other) = (
                *swapped.get(&place).unwrap_or(&place),
                fastrand::usize(place..count),
            );
            &self.sorted[swapped.insert(other, own).unwrap_or(other)]
        })
    }

    /// The hosts of `rack`, in order.
    pub(crate) fn in_rack(&self, rack: &str) -> impl Iterator<Item = &HostName> + use<'_> {
        self.by_rack.get(rack).into_iter().flatten()
    }

    pub(super) fn rack_of(&self, host: &HostName) -> Option<&str> {
        Some(self.racks.get(host)?)
    }

    pub(super) fn rack_count(&self) -> usize {
        self.by_rack.len()
    }

    /// Notes that `host` is in `rack` now, or has been removed.
    pub(super) fn set(&mut self, host: &HostName, rack: Option<&String>) {
        if let Some(former) = self.racks.remove(host)
            && (self.by_rack.get_mut(&former)).is_some_and(|it| it.remove(host) && it.is_empty())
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
