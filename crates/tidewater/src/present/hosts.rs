//! Hosts and racks.

use tidewater_api::units::{show_link_rate, show_size};
use tidewater_api::{Host, Rack};

use super::layout::{Row, cells, or_dash, table};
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
        "UPLINK",
        "POWER OFF",
    ];
    const WHEN_NONE: &str = "No hosts. Each joins when its `tidewater agent` starts.";

    fn cells(&self) -> Vec<String> {
        let state = if self.up { "up" } else { "down" };
        cells![
            self.name,
            self.rack,
            if self.cordoned {
                format!("{state}, cordoned")
            } else {
                state.to_owned()
            },
            self.disks,
            self.standbys,
            self.guests,
            show_size(self.free_bytes),
            or_dash(self.uplink_bytes_per_second.map(show_link_rate)),
            if self.safe_to_power_off {
                "safe"
            } else {
                "not safe"
            },
        ]
    }
}

impl ForPeople for Host {
    fn for_people(&self) -> String {
        table(Self::HEADINGS, [self.cells()])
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
