//! A chain of incremental backups, with faults during each backup and changes of owner between them.

use std::collections::BTreeMap;

use anyhow::{Context, Result};

use crate::{
    Claim,
    faults::FATAL_FAULTS,
    record::{Bitmap, Command, Floor, Image},
    tools,
    trial::{Trial, host_besides, pick},
};

pub(super) struct Chain {
    disks: &'static [&'static str],
    attempts: u32,
    /// The name of the last backup that was read, and the index of its image in the record.
    last: Option<(String, usize)>,
}

impl Chain {
    pub(super) fn new(disks: &'static [&'static str]) -> Self {
        Self {
            disks,
            attempts: 0,
            last: None,
        }
    }

    pub(super) fn round(&mut self, trial: &Trial) -> Result<()> {
        let [owner, standby] = trial.hosts_of(self.disks[0])?;
        trial.under_faults(&[&owner, &standby], 1500, || self.back_up(trial))?;
        self.back_up(trial);
        trial.await_recovery(self.disks)?;
        self.back_up(trial);
        self.change_owner(trial)?;
        self.back_up(trial);
        Ok(())
    }

    fn is_vm(&self) -> bool {
        self.disks.len() > 1
    }

    fn change_owner(&self, trial: &Trial) -> Result<()> {
        let [owner, standby] = trial.hosts_of(self.disks[0])?;
        let to = host_besides(&[&owner, &standby]);
        let line = match (self.is_vm(), fastrand::u8(..3)) {
            (true, _) => format!("vm move web --to {to} --wait"),
            (false, 0) => format!("move start db --to {to} --wait"),
            (false, 1) => "standby promote db".into(),
            (false, _) => {
                trial.inflict(pick(&FATAL_FAULTS), &owner)?;
                trial.command("standby promote db");
                return trial.heal();
            }
        };
        let hosts = [&owner, &standby, to];
        trial
            .under_faults(&hosts, 1000, || trial.command(&line))
            .map(drop)
    }

    /// Takes one backup. A backup may fail under faults, and is then abandoned, as the manual says.
    fn back_up(&mut self, trial: &Trial) {
        self.attempts += 1;
        let subject = if self.is_vm() { "--vm web" } else { "db" };
        let name = format!("backup-{}", self.attempts);
        let since = self
            .last
            .as_ref()
            .map(|(last, _)| format!("--since {last}"));
        let since = since.unwrap_or_default();
        let begin = trial.command(&format!("backup begin {subject} --name {name} {since}"));
        let end = format!("backup end {subject} --name {name}");
        match self.read(trial, &begin) {
            Ok(index) if trial.command(&end).is_done() => self.last = Some((name, index)),
            _ => {
                trial.count("backups abandoned");
                trial.command(&format!("{end} --abandon"));
            }
        }
    }

    /// Records the backup's image and bitmaps, and returns the image's index.
    fn read(&self, trial: &Trial, begin: &Command) -> Result<usize> {
        let exports = begin.output["disks"]
            .as_array()
            .context("it did not begin")?;
        let (mut disks, mut marks) = (BTreeMap::new(), Vec::new());
        for export in exports {
            let disk = export["disk"].as_str().context("an export has no disk")?;
            let uri = export["uri"].as_str().context("an export has no URI")?;
            if let Some((since, older)) = &self.last {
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
}
