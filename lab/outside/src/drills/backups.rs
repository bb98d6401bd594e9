//! A chain of incremental backups, which is taken beside whatever else a drill does.

use std::collections::BTreeMap;

use anyhow::{Context, Result};

use crate::{
    Claim,
    record::{Bitmap, Command, Floor, Image},
    tools,
    trial::{Trial, sleep_ms},
};

/// Takes one backup of `subject` after another, until the guests are stopped. A backup may fail under
/// faults, and is then abandoned, as the manual says.
pub(super) fn keep_taking(trial: &Trial, subject: &str) {
    // The name of the last backup that was read, and the index of its image in the record.
    let mut last: Option<(String, usize)> = None;
    for number in (1..).take_while(|_| trial.is_running()) {
        let name = format!("backup-{number}");
        let since = last.as_ref().map(|(name, _)| format!("--since {name}"));
        let since = since.unwrap_or_default();
        let begin = trial.command(&format!("backup begin {subject} --name {name} {since}"));
        let end = format!("backup end {subject} --name {name}");
        match read(trial, &begin, last.as_ref()) {
            Ok(index) if trial.command(&end).is_done() => last = Some((name, index)),
            _ => {
                trial.count("backups abandoned");
                while trial.command(&format!("{end} --abandon")).code == Some(3)
                    && trial.is_running()
                {}
            }
        }
        sleep_ms(200..3000);
    }
}

/// Records the backup's image and bitmaps, and returns the image's index.
fn read(trial: &Trial, begin: &Command, last: Option<&(String, usize)>) -> Result<usize> {
    let exports = begin.output["disks"]
        .as_array()
        .context("it did not begin")?;
    let (mut disks, mut marks) = (BTreeMap::new(), Vec::new());
    for export in exports {
        let disk = export["disk"].as_str().context("an export has no disk")?;
        let uri = export["uri"].as_str().context("an export has no URI")?;
        if let Some((since, older)) = last {
            marks.push((disk, *older, tools::read_bitmap(trial, disk, uri, since)?));
        }
        disks.insert(disk.into(), tools::copy_export(trial, disk, uri)?);
    }
    let mut record = trial.record();
    let index = record.images.len();
    record.images.push(Image {
        claim: Claim::BackupIsAnInstant,
        origin: begin.describe(),
        disks,
        floor: Floor::FlushedBefore(begin.span.start),
        ceiling: begin.span.end,
    });
    let bitmaps = marks.into_iter().map(|(disk, older, is_marked)| Bitmap {
        disk: disk.into(),
        images: [older, index],
        is_marked,
    });
    record.bitmaps.extend(bitmaps);
    Ok(index)
}
