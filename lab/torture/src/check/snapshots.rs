//! Checks that a snapshot shows one instant from within its command, to every reader and on every host. No fault excuses a difference.
//!
//! [`super::standby`] checks each image by itself, and that it lacks no write.

use std::collections::HashMap;

use super::{
    ledger::Ledger,
    verdict::{Breach, Findings},
};
use crate::history::{DiskHistory, Export, Request};

pub(super) fn check(disk: &DiskHistory, ledger: &Ledger, findings: &mut Findings) {
    let mut first_seen = HashMap::new();
    for connection in &disk.connections {
        let Export::Snapshot(index) = connection.export else {
            continue;
        };
        let (snapshot, host) = (&disk.snapshots[index], &connection.host);
        for (sector, content) in connection.requests.iter().flat_map(Request::found) {
            let first = *first_seen.entry((index, sector)).or_insert(content);
            let is_late = ledger
                .write_of(content)
                .is_some_and(|it| it.sent > snapshot.span.end);
            if first != content || is_late {
                findings.add(Breach::SnapshotChanged, connection.span.start, || {
                    let (export, span) = (&snapshot.export, snapshot.span);
                    let (first, now) = (ledger.describe(first), ledger.describe(content));
                    format!("{export}, taken in {span:?}: sector {sector} first held {first}, and {now} on {host}")
                });
            }
        }
    }
}
