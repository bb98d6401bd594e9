//! Checks that a snapshot shows one instant from within its command, to every reader and on every host. No fault excuses a difference.
//!
//! [`super::standby`] checks each image by itself, and that it lacks no write.

use std::collections::HashMap;

use super::{
    ledger::Ledger,
    verdict::{Breach, Findings},
};
use crate::history::{DiskHistory, Export, History, Request, SECTORS, Seen};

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

/// Checks that a disk is never read half reverted, and is wholly reverted once its command has said so. The rig gives these disks
/// no witness, so the loss of any host's storage excuses that.
pub(super) fn check_reverts(history: &History, findings: &mut Findings) {
    for Seen { span, value } in &history.reverts {
        let is_whole = |sectors| sectors == SECTORS as usize;
        let is_right =
            is_whole(value.reverted) || (is_whole(value.unchanged) && !value.is_confirmed);
        let mut faults = history.faults.iter();
        if !is_right && !faults.any(|it| it.kind.destroys_storage() && it.span.overlaps(*span)) {
            findings.add(Breach::HalfReverted, span.end, || format!("{value:?}"));
        }
    }
}
