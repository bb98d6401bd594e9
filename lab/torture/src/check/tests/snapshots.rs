//! A snapshot must show one instant from within its command, however often it is read.

use super::scenario::breaches;
use crate::{
    check::Breach,
    history::{Content, Export},
    snapshots::Snapshot,
};

/// Flushes write 1, takes a snapshot, flushes write 2, and then reads the snapshot once for each of `found`.
fn between_two_writes(found: &[Content]) -> Vec<Breach> {
    breaches(|scenario| {
        let guest = scenario.open("ash", Export::Follow);
        scenario.write(guest, 0, Content::Stamp(1));
        scenario.flush(guest);
        let snapshot = Snapshot {
            span: scenario.tick(),
            name: String::new(),
            export: String::new(),
            may_be_deleted: false,
        };
        scenario.disk().snapshots.push(snapshot);
        scenario.write(guest, 0, Content::Stamp(2));
        scenario.flush(guest);
        for content in found {
            scenario.read_afresh("ash", Export::Snapshot(0), &[*content]);
        }
    })
}

#[test]
fn a_snapshot_that_keeps_its_instant_is_accepted() {
    assert_eq!(between_two_writes(&[Content::Stamp(1); 2]), []);
}

#[test]
fn a_snapshot_that_lacks_a_flushed_write_is_reported() {
    assert_eq!(between_two_writes(&[Content::Zero]), [Breach::BackupTooOld]);
}

#[test]
fn a_snapshot_that_has_or_gains_a_later_write_is_reported() {
    for found in [
        &[Content::Stamp(2)][..],
        &[Content::Stamp(1), Content::Stamp(2)],
    ] {
        assert_eq!(between_two_writes(found), [Breach::SnapshotChanged]);
    }
}
