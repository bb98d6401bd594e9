//! What a VM has reported on its serial console.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use tidewater_rig::{TIMEOUT, wait_until};

/// A line with any of these means that the guest has seen an error or wrong data.
const COMPLAINTS: [&str; 4] = ["FAILED", "I/O error", "EXT4-fs error", "Kernel panic"];

/// A VM that keeps writing to its disks. Every QEMU that runs it, on any host, appends to one log.
#[derive(Debug)]
pub struct Vm {
    pub(crate) name: String,
    pub(crate) log: PathBuf,
    pub(crate) disk_count: usize,
}

/// The state of a VM according to its whole log.
#[derive(Debug, Default)]
struct History {
    boots: usize,
    /// The last version that the guest has synced to each of its disks, or has found there.
    versions: BTreeMap<String, u64>,
}

impl Vm {
    /// The name of the libvirt domain, which is also its disks' `--vm` label.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// How often the guest has booted. Fails if it has ever seen an error or lost a synced write.
    pub fn boots(&self) -> Result<usize> {
        Ok(self.history()?.boots)
    }

    /// Waits until the guest has synced a few more files to every disk. Fails if it has ever seen an
    /// error or lost a synced write.
    pub fn wait_for_more(&self) -> Result<()> {
        let before = self.history()?.versions;
        let has_advanced = |now: History| {
            let is_past = |(disk, version): (&String, &u64)| {
                *version > before.get(disk).copied().unwrap_or_default() + 3
            };
            now.versions.len() == self.disk_count && now.versions.iter().all(is_past)
        };
        wait_until(&format!("{} to write", self.name), TIMEOUT, || {
            Ok(self.history().map_or(true, has_advanced))
        })?;
        self.history().map(drop)
    }

    /// Waits until the guest has booted `boots` times in all, has checked its disks and is writing.
    pub fn wait_for_boot(&self, boots: usize) -> Result<()> {
        wait_until(&format!("{} to boot", self.name), TIMEOUT, || {
            Ok(self.boots().map_or(true, |count| count >= boots))
        })?;
        self.wait_for_more()?;
        let count = self.boots()?;
        ensure!(count == boots, "{} has booted {count} times", self.name);
        Ok(())
    }

    /// Continues the log in a new file, so that only a QEMU which starts later is judged. Returns the old
    /// file, to which the present one goes on writing.
    pub fn disown_present_guest(&self) -> Result<PathBuf> {
        let old = self.log.with_extension("fenced.log");
        fs::rename(&self.log, &old)?;
        fs::copy(&old, &self.log)?;
        Ok(old)
    }

    /// The last version that the guest has synced to each of its disks, or has found there.
    pub fn versions(&self) -> Result<Vec<u64>> {
        Ok(self.history()?.versions.into_values().collect())
    }

    /// Empties the log of a guest that has stopped, because its disks have gone back.
    pub fn forget_history(&self) -> Result<()> {
        Ok(fs::write(&self.log, "")?)
    }

    /// The version that the guest has found on each of its disks, at each boot.
    pub fn found_versions(&self) -> Result<Vec<u64>> {
        let log = String::from_utf8_lossy(&fs::read(&self.log)?).into_owned();
        let mut found = Vec::from_iter(log.lines().filter(|it| it.starts_with("found ")));
        found.sort_unstable();
        let version = |line: &str| line.trim().rsplit(' ').next().unwrap_or_default().parse();
        Ok(found.into_iter().map(version).collect::<Result<_, _>>()?)
    }

    fn history(&self) -> Result<History> {
        let bytes = fs::read(&self.log)?;
        let text = String::from_utf8_lossy(&bytes);
        let complete = text.rsplit_once('\n').unwrap_or_default().0;
        History::parse(complete).map_err(|error| error.context(self.name.clone()))
    }
}

impl History {
    fn parse(log: &str) -> Result<Self> {
        let mut history = Self::default();
        for line in log.lines().map(str::trim) {
            if COMPLAINTS.iter().any(|complaint| line.contains(complaint)) {
                bail!("the guest says: {line}");
            }
            // A guest that was killed may have left the beginning of a line.
            history.boots += usize::from(line.ends_with("booted"));
            if let [event @ ("found" | "synced"), disk, version] =
                line.split(' ').collect::<Vec<_>>()[..]
                && let Ok(version) = version.parse::<u64>()
            {
                let last = history.versions.entry(disk.into()).or_default();
                ensure!(
                    version >= *last,
                    "the guest {event} version {version} on {disk}, after it had synced version {last}"
                );
                *last = version;
            }
        }
        Ok(history)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_boot_may_find_a_newer_version_than_was_reported_but_not_an_older_one() {
        let first_boot = "booted\nfound vda 0\nsynced vda 1\nsynced vda 2\nsync";
        let history = History::parse(&format!("{first_boot}booted\nfound vda 3")).unwrap();
        assert_eq!((history.boots, history.versions["vda"]), (2, 3));
        assert!(History::parse(&format!("{first_boot}booted\nfound vda 1")).is_err());
    }

    #[test]
    fn an_error_in_the_kernels_log_is_noticed() {
        assert!(History::parse("booted\n[ 9.1] I/O error, dev vda, sector 8").is_err());
    }
}
