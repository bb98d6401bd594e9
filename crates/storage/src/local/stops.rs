//! Makes the stop of a drive outlast the process, for just as long as its file systems stay mounted.
//!
//! Each stopped [`Mounting`] has an empty file in `/dev/shm`, which needs neither the drive nor any room. If the
//! mounting 8000000000004d2a fails a flush, every later agent finds `tidewater-stopped-8000000000004d2a-*`. After a
//! replay the file system has another number, and after a reboot there is no file.

use std::collections::BTreeSet;
use std::path::Path;

use parking_lot::Mutex;

use super::Mounting;
use super::shared_memory::{DIRECTORY, open_own, remove_unused};

const PREFIX: &str = "tidewater-stopped-";

/// The stopped file systems. It is `None` in a process that is no agent, and so neither leaves nor heeds any file.
static STOPPED: Mutex<Option<BTreeSet<Mounting>>> = Mutex::new(None);

/// Returns the file systems that have failed a flush, under this agent or an earlier one. It asks no drive.
pub fn stopped_file_systems() -> BTreeSet<Mounting> {
    let mut stopped = STOPPED.lock();
    (stopped.get_or_insert_with(|| load(Path::new(DIRECTORY)))).clone()
}

pub(super) fn is_stopped(mounting: Mounting) -> bool {
    (STOPPED.lock().as_ref()).is_some_and(|stopped| stopped.contains(&mounting))
}

pub(super) fn is_any_stopped() -> bool {
    (STOPPED.lock().as_ref()).is_some_and(|stopped| !stopped.is_empty())
}

pub(super) fn add(mounting: Mounting) {
    if let Some(stopped) = &mut *STOPPED.lock()
        && stopped.insert(mounting)
    {
        store(Path::new(DIRECTORY), mounting);
    }
}

fn store(directory: &Path, mounting: Mounting) {
    // Any user may take a name that can be foreseen.
    let name = format!(
        "{PREFIX}{:x}-{:x}",
        mounting.0,
        getrandom::u64().unwrap_or(0)
    );
    if let Err(error) = open_own(&directory.join(name), true) {
        tracing::error!(%error, "cannot use {DIRECTORY}, so do not restart the agent before the machine is reset");
    }
}

/// Returns what the files say, and removes those whose file systems have gone.
fn load(directory: &Path) -> BTreeSet<Mounting> {
    let mounting_of = |name: &std::ffi::OsStr| {
        let (number, _) = name.to_str()?.strip_prefix(PREFIX)?.split_once('-')?;
        Some(Mounting(u64::from_str_radix(number, 16).ok()?))
    };
    remove_unused(directory, PREFIX, |name, _| {
        Ok(mounting_of(name).is_none_or(Mounting::has_ended))
    });
    let entries = std::fs::read_dir(directory).into_iter().flatten().flatten();
    let stop_in = |entry: std::fs::DirEntry| {
        mounting_of(&entry.file_name()).filter(|_| open_own(&entry.path(), false).is_ok())
    };
    entries.filter_map(stop_in).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stop_is_found_for_as_long_as_its_file_system_may_be_mounted() {
        let directory = tempfile::tempdir().unwrap();
        let present = Mounting::of(&std::fs::File::open(directory.path()).unwrap()).unwrap();
        let ended = Mounting(u64::MAX);
        store(directory.path(), present);
        store(directory.path(), ended);
        for _ in 0..2 {
            let found = load(directory.path());
            assert!(found.contains(&present));
            assert_eq!(found.contains(&ended), !ended.has_ended());
        }
    }
}
