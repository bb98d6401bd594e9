//! The summary that the demo prints at its end.

use serde::Serialize;
use tidewater_api::units::{show_link_rate, show_seconds, show_size};
use tidewater_ownership::{DiskName, HostName};

use super::guest::Pattern;
use crate::output::ForPeople;
use crate::present::table;

#[derive(Debug, Serialize)]
pub(super) struct Report {
    pub(super) seconds: f64,
    /// The time that sending the host's initial data once would take at its full uplink rate.
    pub(super) wire_limit_seconds: f64,
    pub(super) data_bytes: u64,
    pub(super) uplink_bytes_per_second: u64,
    pub(super) disks: Vec<Verified>,
}

/// A disk whose new owner was found to hold every acknowledged write.
#[derive(Debug, Serialize)]
pub(super) struct Verified {
    pub(super) disk: DiskName,
    pub(super) pattern: Pattern,
    pub(super) owner: HostName,
    pub(super) bytes_sent: u64,
    pub(super) writes: u64,
    /// The guest's pause at the handoff, as the source measured it.
    pub(super) pause_ms: f64,
    /// The guest's slowest write in the whole run, as the guest measured it.
    pub(super) slowest_write_ms: f64,
}

impl ForPeople for Report {
    fn for_people(&self) -> String {
        let headings = [
            "DISK",
            "GUEST",
            "NOW ON",
            "SENT",
            "WRITES",
            "PAUSE",
            "SLOWEST WRITE",
        ];
        let rows = self.disks.iter().map(|disk| {
            vec![
                disk.disk.to_string(),
                disk.pattern.describe().to_owned(),
                disk.owner.to_string(),
                show_size(disk.bytes_sent),
                disk.writes.to_string(),
                format!("{:.1} ms", disk.pause_ms),
                format!("{:.1} ms", disk.slowest_write_ms),
            ]
        });
        format!(
            "\n{}\n\n\
             Evacuated in {}: {:.2} times the wire limit ({} at {} takes {}).\n\
             The longest pause at a handoff was {:.1} ms, and no guest saw an error.\n\
             All {} acknowledged writes were verified on the new owners.",
            table(&headings, rows),
            show_seconds(self.seconds),
            self.seconds / self.wire_limit_seconds,
            show_size(self.data_bytes),
            show_link_rate(self.uplink_bytes_per_second),
            show_seconds(self.wire_limit_seconds),
            self.disks
                .iter()
                .map(|disk| disk.pause_ms)
                .fold(0.0, f64::max),
            self.disks.iter().map(|disk| disk.writes).sum::<u64>(),
        )
    }
}
