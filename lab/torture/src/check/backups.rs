//! Checks that an incremental backup restores the disk: every sector that it does not mark holds what it
//! held in the backup before. No fault excuses a difference.
//!
//! [`super::standby`] checks each backup's image by itself.

use super::verdict::{Breach, Findings};
use crate::{
    backups::Backup,
    history::{Content, DiskHistory, Request},
};

pub(super) fn check(disk: &DiskHistory, findings: &mut Findings) {
    for backup in &disk.backups {
        let base = backup.since.map(|index| &disk.backups[index]);
        let Some((old, new)) = base.and_then(content).zip(content(backup)) else {
            continue;
        };
        for sector in backup.unmarked.iter().cloned().flatten() {
            let (old, new) = (old[sector as usize], new[sector as usize]);
            if old != new {
                findings.add(Breach::UnmarkedChange, backup.span.end, || {
                    let export = &backup.export;
                    format!("{export}: sector {sector} held {old:?}, and then {new:?}")
                });
            }
        }
    }
}

/// Returns what each sector of the backup holds, if it was read to its end.
fn content(backup: &Backup) -> Option<Vec<Content>> {
    let requests = &backup.image.as_ref()?.requests;
    let sectors = requests.iter().flat_map(Request::found);
    Some(sectors.map(|(_, content)| content).collect())
}
