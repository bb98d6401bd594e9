//! Reads libvirt's own files about a domain: which process runs it, and why its last one has ended.
//!
//! libvirt starts a domain even if it cannot write to the log, as when that file system is full. The log's last
//! lines are then about an earlier hypervisor. So the log's length is noted at each start, in two places. The run
//! directory does not fill up with the log, but is emptied by a reboot. An extended attribute of the log outlasts that, and needs no new block on ext4
//! or XFS if it fits in the inode.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use rustix::fs::{XattrFlags, fsetxattr, getxattr};

use crate::config::Host;

/// libvirt keeps each running domain's state and process id in this directory.
const STATUS_DIRECTORY: &str = "/run/libvirt/qemu";
/// Where libvirt keeps the domains' stored definitions.
pub(crate) const DEFINITION_DIRECTORY: &str = "/etc/libvirt/qemu";
/// Where libvirt keeps the domains' logs, unless it has been told otherwise.
const USUAL_LOG_DIRECTORY: &str = "/var/log/libvirt/qemu";
/// The link in the state directory that leads to any other directory of logs.
const LINK: &str = "logs";
const ATTRIBUTE: &str = "user.tw.start";

/// The stored definition of `vm`, for the hook, which cannot ask libvirt.
pub(crate) fn definition(vm: &str) -> Option<String> {
    fs::read_to_string(format!("{DEFINITION_DIRECTORY}/{vm}.xml")).ok()
}

/// When libvirt last changed the running domain `vm`.
pub(crate) fn last_change(vm: &str) -> Option<SystemTime> {
    let status = fs::metadata(format!("{STATUS_DIRECTORY}/{vm}.xml"));
    status.ok()?.modified().ok()
}

/// The id of the hypervisor's process.
pub(crate) fn hypervisor(vm: &str) -> Option<u32> {
    let pid = fs::read_to_string(format!("{STATUS_DIRECTORY}/{vm}.pid"));
    pid.ok()?.trim().parse().ok()
}

/// Whether the hypervisor of `vm` is known to have been started in order to load a guest's memory.
pub(crate) fn loads_memory(vm: &str) -> bool {
    let arguments = hypervisor(vm).and_then(|pid| fs::read(format!("/proc/{pid}/cmdline")).ok());
    arguments.is_some_and(|all| all.split(|byte| *byte == 0).any(|it| it == b"-incoming"))
}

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
pub(crate) fn note_start(run_dir: &Path, log_dir: &Path, vm: &str) -> io::Result<()> {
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
fn earlier_bytes(run_dir: &Path, vm: &str, log: &Path) -> Option<usize> {
    let Ok(note) = fs::read_to_string(run_dir.join("starts").join(vm)) else {
        let mut length = [0; 8];
        getxattr(log, ATTRIBUTE, &mut length).ok()?;
        return u64::from_le_bytes(length).try_into().ok();
    };
    let (inode, bytes) = note.split_once(' ')?;
    (inode.parse() == Ok(fs::metadata(log).ok()?.ino())).then_some(bytes.parse().ok()?)
}

/// Why the latest hypervisor of `vm` has ended, such as `migrated`, according to its log in `directory`. That
/// outlives the domain and libvirt's process. The result is empty if the log has no such end.
///
/// Only the first end after the latest start counts. libvirt logs another for each start that the hook refuses, and
/// if it restarts before it has cleared up.
pub(crate) fn logged(directory: &Path, run_dir: &Path, vm: &str) -> String {
    let mut end = String::new();
    // The log may just have been rotated.
    for file in [format!("{vm}.log"), format!("{vm}.log.0")] {
        let path = directory.join(file);
        let log = match fs::read(&path) {
            Ok(log) => log,
            Err(error) => {
                tracing::warn!(%error, path = %path.display(), "cannot find out how a domain has ended");
                break;
            }
        };
        let latest = earlier_bytes(run_dir, vm, &path).and_then(|bytes| log.get(bytes..));
        for line in String::from_utf8_lossy(latest.unwrap_or(&log))
            .lines()
            .rev()
        {
            // libvirt's own lines begin with the time, and QEMU's have its name after that.
            let event = line.split_once(": ").filter(|it| it.0.ends_with("+0000"));
            let event = event.map_or("", |it| it.1);
            if let Some(reason) = event.strip_prefix("shutting down, reason=") {
                end = reason.to_owned();
            } else if event.starts_with("starting up") {
                return end;
            }
        }
        if latest.is_some() {
            break;
        }
    }
    end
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
        note_start(&run, logs, "web").unwrap();
        fs::remove_dir_all(&run).unwrap();
        assert_eq!(earlier_bytes(&run, "web", &log), Some(7));
    }

    #[test]
    fn only_the_end_of_the_latest_hypervisor_counts() {
        const START: &str = "2027-01-05 10:00:00.000+0000: starting up libvirt version: 11.3.0\n";
        const END: &str = "2027-01-05 10:00:09.000+0000: shutting down, reason=migrated\n";
        const QEMU: &str = "2027-01-05T10:00:09.1Z qemu-system-x86_64: terminating on signal 15\n";
        let destroyed = END.replace("migrated", "destroyed");
        let failed = END.replace("migrated", "failed");
        for (rotated, log, expected) in [
            ("", vec![START, END, QEMU, &failed], "migrated"),
            ("", vec![START, END, START, &failed], "failed"),
            ("", vec![START, END, QEMU], "migrated"),
            (END, vec![QEMU], "migrated"),
            (END, vec![START, &destroyed], "destroyed"),
            ("", vec![START, END, START], ""),
            ("", vec![], ""),
        ] {
            let directory = tempfile::tempdir().unwrap();
            fs::write(directory.path().join("web.log.0"), rotated).unwrap();
            fs::write(directory.path().join("web.log"), log.concat()).unwrap();
            let path = directory.path();
            assert_eq!(logged(path, path, "web"), expected);
            assert_eq!(logged(path, path, "db"), "");
        }
    }

    #[test]
    fn an_end_from_before_a_start_that_was_not_logged_does_not_count() {
        const END: &str = "2027-01-05 10:00:09.000+0000: shutting down, reason=migrated\n";
        let destroyed = END.replace("migrated", "destroyed");
        for (added, expected) in [
            ("", ""),
            (destroyed.as_str(), "destroyed"),
            (END, "migrated"),
        ] {
            let directory = tempfile::tempdir().unwrap();
            let (path, log) = (directory.path(), directory.path().join("web.log"));
            fs::write(path.join("web.log.0"), END).unwrap();
            fs::write(&log, END).unwrap();
            note_start(path, path, "web").unwrap();
            fs::write(&log, [END, added].concat()).unwrap();
            assert_eq!(logged(path, path, "web"), expected);
        }
    }
}
