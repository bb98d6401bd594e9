//! What a host had before its first patch, and must have again to be done.

use std::collections::BTreeSet;
use std::net::IpAddr;

use serde::{Deserialize, Serialize};
use tidewater_ownership::DriveId;

/// What works on a host at one moment. It is stored, because the next leader will not have heard it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Baseline {
    /// The [`tidewater_api::agent::AgentId::boot`] in which the host was last handed out, or zero if that is unknown.
    pub boot: u64,
    /// How many of its drives did not work.
    pub faulty_drives: usize,
    /// How many controllers and members of etcd worked on it.
    pub seats: usize,
    /// The addresses of the controllers and members of etcd that may be on it.
    pub addresses: Vec<IpAddr>,
    /// The id of its data directory.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub directory: Option<u64>,
    /// The drives that worked.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub drives: BTreeSet<DriveId>,
    /// Whether the leader could connect to its port for other agents. A firewall may rightly forbid that.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_port_open: bool,
    /// How many of its standbys had an error, if any had.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub faulty_standbys: Option<usize>,
}

impl Baseline {
    /// The baseline of a host that is handed out as it is `now`. It demands no less than this one.
    pub fn renewed(&self, now: &Self) -> Self {
        let identity = if self.directory.is_some() { self } else { now };
        Self {
            boot: now.boot,
            faulty_drives: self.faulty_drives.min(now.faulty_drives),
            seats: self.seats.max(now.seats),
            addresses: now.addresses.clone(),
            directory: identity.directory,
            drives: identity.drives.clone(),
            is_port_open: self.is_port_open || now.is_port_open,
            faulty_standbys: self.faulty_standbys.min(now.faulty_standbys),
        }
    }

    /// What the host lacks of its storage `now`. It need not have the drives that an operator has `retired`.
    pub fn lack_of_storage(&self, now: &Self, retired: &BTreeSet<DriveId>) -> Option<&'static str> {
        if self.directory.is_some() && self.directory != now.directory {
            Some(
                "its --data is not the directory that it had, so its drive may be blank or not mounted",
            )
        } else if now.faulty_drives > self.faulty_drives
            || !(self.drives.difference(retired)).all(|it| now.drives.contains(it))
        {
            Some("one of its drives is missing or has failed")
        } else {
            None
        }
    }

    /// All that the host lacks `now`.
    pub fn lack(&self, now: &Self, retired: &BTreeSet<DriveId>) -> Option<&'static str> {
        if let Some(lack) = self.lack_of_storage(now, retired) {
            Some(lack)
        } else if now.seats < self.seats {
            Some("its controller or its member of etcd does not answer")
        } else if self.is_port_open && !now.is_port_open {
            Some("its port for other agents takes no connection")
        } else {
            None
        }
    }
}
