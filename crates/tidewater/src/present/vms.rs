//! VMs.

use tidewater_api::Vm;
use tidewater_api::units::show_size;

use super::layout::{Row, cells, fields, joined, or_dash};
use crate::output::ForPeople;

impl Row for Vm {
    const HEADINGS: &[&str] = &["VM", "HOST", "DISKS", "SIZE", "DISKS ON"];
    const WHEN_NONE: &str = "No VMs. `tidewater disk set DISK --vm VM` makes a disk part of one.";

    fn cells(&self) -> Vec<String> {
        cells![
            self.name,
            or_dash(self.host.as_ref()),
            self.disks.len(),
            show_size(self.size_bytes),
            joined(&self.disk_hosts)
        ]
    }
}

impl ForPeople for Vm {
    fn for_people(&self) -> String {
        fields([
            ("VM", Some(self.name.clone())),
            ("Host", Some(or_dash(self.host.as_ref()))),
            ("Disks", Some(joined(&self.disks))),
            ("Disks on", Some(joined(&self.disk_hosts))),
            ("Size", Some(show_size(self.size_bytes))),
        ])
    }
}
