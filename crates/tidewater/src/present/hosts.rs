//! Hosts and racks.

use tidewater_api::units::{show_link_rate, show_size};
use tidewater_api::{Drive, Host, Labels, Rack};

use super::layout::{Row, cells, moment, or_dash, table};
use crate::output::ForPeople;

impl Row for Host {
    const HEADINGS: &[&str] = &[
        "HOST",
        "RACK",
        "STATE",
        "DISKS",
        "STANDBYS",
        "GUESTS",
        "FREE",
        "STALE",
        "ROOM",
        "PROVISIONED",
        "UPLINK",
        "VERSION",
        "KERNEL",
        "BOOTED",
        "POWER OFF",
        "LABELS",
    ];
    const MINOR: &[&str] = &[
        "VERSION",
        "UPLINK",
        "BOOTED",
        "KERNEL",
        "LABELS",
        "STALE",
        "PROVISIONED",
        "ROOM",
    ];
    const WHEN_NONE: &str = "No hosts. Each joins when its `tidewater agent` starts.";

    fn cells(&self) -> Vec<String> {
        let state = if self.up { "up" } else { "down" };
        let cordoned = if self.cordoned { ", cordoned" } else { "" };
        let slow = if self.slow.is_empty() { "" } else { ", slow" };
        let free_on = |drive: &Drive| match drive.problem {
            Some(_) => "unavailable".to_owned(),
            None if drive.cordoned => "cordoned".to_owned(),
            None => show_size(drive.free_bytes),
        };
        cells![
            self.name,
            self.rack,
            format!("{state}{cordoned}{slow}"),
            self.disks,
            self.standbys,
            self.guests,
            match &self.drives[..] {
                [] => show_size(self.free_bytes),
                drives => Vec::from_iter(drives.iter().map(free_on)).join(" + "),
            },
            show_size(self.space.reclaimable_bytes),
            show_size(self.space.room_bytes),
            show_size(self.space.provisioned_bytes),
            or_dash(self.uplink_bytes_per_second.map(show_link_rate)),
            self.protocol_version,
            or_dash(self.kernel.as_ref()),
            or_dash(self.booted_at.map(moment)),
            if self.safe_to_power_off {
                "safe"
            } else {
                "not safe"
            },
            or_dash(labels(&self.labels)),
        ]
    }
}

/// The labels as an operator writes them, if there are any.
pub(super) fn labels(labels: &Labels) -> Option<String> {
    let each = labels.iter().map(|(key, value)| format!("{key}={value}"));
    each.reduce(|text, next| format!("{text}, {next}"))
}

impl ForPeople for Host {
    fn for_people(&self) -> String {
        vec![self.clone()].for_people()
    }
}

impl Row for Drive {
    const HEADINGS: &[&str] = &[
        "DRIVE", "PATH", "COPIES", "SIZE", "FREE", "STALE", "PROMISED", "RESERVED", "ROOM",
        "PROBLEM",
    ];
    const MINOR: &[&str] = &["RESERVED", "PROMISED", "STALE"];
    const WHEN_NONE: &str = "The host has reported no drive beside its --data.";

    fn cells(&self) -> Vec<String> {
        let size = |bytes| or_dash(self.problem.is_none().then(|| show_size(bytes)));
        cells![
            or_dash(self.id),
            self.path.display(),
            or_dash((!self.is_missing).then_some(self.copies)),
            size(self.capacity_bytes),
            size(self.free_bytes),
            size(self.space.reclaimable_bytes),
            size(self.space.promised_bytes),
            size(self.space.reserved_bytes),
            size(self.space.room_bytes),
            or_dash(
                self.problem
                    .as_deref()
                    .or(self.cordoned.then_some("cordoned"))
            ),
        ]
    }
}

impl Row for Rack {
    const HEADINGS: &[&str] = &["RACK", "HOSTS", "UPLINK"];
    const WHEN_NONE: &str = "No racks. Each agent names its own with --rack.";

    fn cells(&self) -> Vec<String> {
        cells![
            self.name,
            self.hosts,
            or_dash(self.uplink_bytes_per_second.map(show_link_rate))
        ]
    }
}

impl ForPeople for Rack {
    fn for_people(&self) -> String {
        table(Self::HEADINGS, [self.cells()])
    }
}
