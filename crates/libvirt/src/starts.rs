//! Remembers where each domain's log ended when its latest start was admitted.
//!
//! libvirt starts a domain even if it cannot write to the log, as when that file system is full. The log's last
//! lines are then about an earlier hypervisor. The notes are in the run directory, which does not fill up with it.

use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// Where libvirt keeps the domains' logs, unless it has been told otherwise.
pub(crate) const LOG_DIRECTORY: &str = "/var/log/libvirt/qemu";

/// Notes that all that the log of `vm` has now is about earlier hypervisors.
pub(crate) fn note(run_dir: &Path, log_dir: &Path, vm: &str) -> io::Result<()> {
    let log = fs::metadata(log_dir.join(format!("{vm}.log")))?;
    let directory = run_dir.join("starts");
    fs::create_dir_all(&directory)?;
    fs::write(directory.join(vm), format!("{} {}", log.ino(), log.len()))
}

/// How long the file `log` was at the latest start of `vm`, if it was that domain's log then.
pub(crate) fn earlier_bytes(run_dir: &Path, vm: &str, log: &Path) -> Option<usize> {
    let note = fs::read_to_string(run_dir.join("starts").join(vm)).ok()?;
    let (inode, bytes) = note.split_once(' ')?;
    (inode.parse() == Ok(fs::metadata(log).ok()?.ino())).then_some(bytes.parse().ok()?)
}
