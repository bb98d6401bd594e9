//! Snapshots and their schedules, for people.

use tidewater_api::units::{show_seconds, show_size};
use tidewater_api::{Snapshot, SnapshotDisk, SnapshotSchedule};

use super::layout::{Row, cells, moment, or_dash};
use crate::output::ForPeople;

/// One disk's part of a snapshot.
struct Part<'a>(&'a Snapshot, &'a SnapshotDisk);

impl Row for Part<'_> {
    const HEADINGS: &'static [&'static str] = &["NAME", "TAKEN", "DISK", "SIZE", "HELD ON", "URI"];
    const WHEN_NONE: &'static str = "No snapshots.";

    fn cells(&self) -> Vec<String> {
        let Self(snapshot, part) = self;
        let hosts = Vec::from_iter(part.hosts.iter().map(|it| it.as_str())).join(",");
        let hosts = or_dash(Some(hosts).filter(|it| !it.is_empty()));
        let (taken, size) = (moment(snapshot.taken_at), show_size(part.size_bytes));
        cells![
            snapshot.name,
            taken,
            part.disk,
            size,
            hosts,
            or_dash(part.uri.as_ref())
        ]
    }
}

/// A table with one row for each disk of each snapshot.
pub(crate) fn table(snapshots: &[Snapshot]) -> String {
    let parts =
        (snapshots.iter()).flat_map(|whole| whole.disks.iter().map(move |it| Part(whole, it)));
    Vec::from_iter(parts).for_people().to_string()
}

/// A schedule, as a line of `disk show`.
pub(super) fn schedule(schedule: &SnapshotSchedule) -> String {
    let [every, keep] =
        [schedule.every_seconds, schedule.keep_seconds].map(|it| show_seconds(it as f64));
    let place = if schedule.on_standby {
        " on the standby"
    } else {
        ""
    };
    let vm = (schedule.vm.as_ref()).map_or(String::new(), |vm| format!(", with all of {vm}"));
    let error = (schedule.error.as_ref())
        .map_or(String::new(), |why| format!(". The last has failed: {why}"));
    format!("every {every}, kept for {keep}{place}{vm}{error}")
}
