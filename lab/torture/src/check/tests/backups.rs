//! A backup must have every write that was flushed before it began, and must mark what has changed.

use super::scenario::{Scenario, breaches};
use crate::{
    backups::Backup,
    check::Breach,
    history::{Content, Export},
};

/// Takes a backup that follows the last one, and whose first sector holds `found`.
fn back_up(scenario: &mut Scenario, found: Content, is_marked: bool) {
    let span = scenario.tick();
    let index = scenario.disk().backups.len();
    scenario.read_afresh("ash", Export::Backup(index), &[found]);
    let disk = scenario.disk();
    disk.backups.push(Backup {
        span,
        export: String::new(),
        since: index.checked_sub(1),
        is_incremental: true,
        image: disk.connections.last().cloned(),
        unmarked: Vec::from_iter((!is_marked).then_some(0..1)),
    });
}

fn after_a_flushed_write(found: Content, is_marked: bool) -> Vec<Breach> {
    breaches(|scenario| {
        back_up(scenario, Content::Zero, true);
        let guest = scenario.open("ash", Export::Follow);
        scenario.write(guest, 0, Content::Stamp(1));
        scenario.flush(guest);
        back_up(scenario, found, is_marked);
    })
}

#[test]
fn a_backup_that_has_and_marks_a_write_is_accepted() {
    assert_eq!(after_a_flushed_write(Content::Stamp(1), true), []);
}

#[test]
fn a_backup_that_lacks_a_flushed_write_is_reported() {
    let found = after_a_flushed_write(Content::Zero, true);
    assert_eq!(found, [Breach::BackupTooOld]);
}

#[test]
fn a_change_that_is_not_marked_is_reported() {
    let found = after_a_flushed_write(Content::Stamp(1), false);
    assert_eq!(found, [Breach::UnmarkedChange]);
}
