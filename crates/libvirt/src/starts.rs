//! Remembers where each domain's log ended when its latest start was admitted.
//!
//! libvirt starts a domain even if it cannot write to the log, as when that file system is full. The log's last
//! lines are then about an earlier hypervisor. Each note is kept twice. The run directory does not fill up with the
//! log, but is emptied by a reboot. An extended attribute of the log outlasts that, and needs no new block on ext4
//! or XFS if it fits in the inode.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};

use rustix::fs::{XattrFlags, fsetxattr, getxattr};

use crate::config::Host;

/// Where libvirt keeps the domains' logs, unless it has been told otherwise.
const USUAL_LOG_DIRECTORY: &str = "/var/log/libvirt/qemu";
/// The link in the state directory that leads to any other directory of logs.
const LINK: &str = "logs";
const ATTRIBUTE: &str = "user.tw.start";

/// Tells the hook, which is not given the service's options, where the logs are.
pub(crate) fn publish_log_directory(host: &Host, log_dir: &Path) -> io::Result<()> {
    let (link, log_dir) = (host.state_dir.join(LINK), std::path::absolute(log_dir)?);
    if log_directory(host) == log_dir {
        return Ok(());
    }
    fs::create_dir_all(&host.state_dir)?;
    let _absent = fs::remove_file(&link);
    symlink(log_dir, link)
}

/// Where the service reads the logs.
pub(crate) fn log_directory(host: &Host) -> PathBuf {
    fs::read_link(host.state_dir.join(LINK)).unwrap_or_else(|_| USUAL_LOG_DIRECTORY.into())
}

/// Notes that all that the log of `vm` has now is about earlier hypervisors.
pub(crate) fn note(run_dir: &Path, log_dir: &Path, vm: &str) -> io::Result<()> {
    let file = File::open(log_dir.join(format!("{vm}.log")))?;
    let log = file.metadata()?;
    let length = log.len().to_le_bytes();
    let _unsupported = fsetxattr(&file, ATTRIBUTE, &length, XattrFlags::empty());
    let directory = run_dir.join("starts");
    fs::create_dir_all(&directory)?;
    fs::write(directory.join(vm), format!("{} {}", log.ino(), log.len()))?;
    file.sync_all()
}

/// How long the file `log` was at the latest start of `vm`, if it was that domain's log then.
pub(crate) fn earlier_bytes(run_dir: &Path, vm: &str, log: &Path) -> Option<usize> {
    let Ok(note) = fs::read_to_string(run_dir.join("starts").join(vm)) else {
        let mut length = [0; 8];
        getxattr(log, ATTRIBUTE, &mut length).ok()?;
        return u64::from_le_bytes(length).try_into().ok();
    };
    let (inode, bytes) = note.split_once(' ')?;
    (inode.parse() == Ok(fs::metadata(log).ok()?.ino())).then_some(bytes.parse().ok()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_note_of_a_start_outlasts_the_run_directory() {
        let directory = tempfile::tempdir().unwrap();
        let (logs, run) = (directory.path(), directory.path().join("run"));
        let log = logs.join("web.log");
        fs::write(&log, "earlier").unwrap();
        // Before Linux 6.6, tmpfs has no such attributes.
        if rustix::fs::setxattr(&log, "user.trial", b"1", XattrFlags::empty()).is_err() {
            return;
        }
        assert_eq!(earlier_bytes(&run, "web", &log), None);
        note(&run, logs, "web").unwrap();
        fs::remove_dir_all(&run).unwrap();
        assert_eq!(earlier_bytes(&run, "web", &log), Some(7));
    }
}
