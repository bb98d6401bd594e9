//! The table of the `snapshot` commands.

use tidewater_api::units::show_size;
use tidewater_api::{Snapshot, SnapshotDisk};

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
