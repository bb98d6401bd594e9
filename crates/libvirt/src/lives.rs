//! Notices the guests that have ended with their host.
//!
//! The hook makes the file `running/VM` as a hypervisor starts, and removes it as that ends. It does so in both
//! the state directory and the run directory, of which a reboot empties only the second. A domain that has only the
//! first file is *interrupted*: nobody has stopped its guest, and nobody has started it again.

use std::collections::BTreeSet;
use std::fs;

use crate::config::Host;
use crate::ends;
use crate::marks::{Mark, names_in};

const DIRECTORY: &str = "running";

/// Notes that `vm` has a hypervisor. A failure must not stop that, and only leaves a later crash unnoticed.
pub(crate) fn note_start(host: &Host, vm: &str) {
    let mut marks = [&host.run_dir, &host.state_dir].into_iter();
    let _unnoted = marks.try_for_each(|it| Mark(it.join(DIRECTORY).join(vm)).set(""));
}

/// Notes a guest that has got its first disk since it started, or that started under an earlier version.
pub(crate) fn note_guest(host: &Host, vm: &str) {
    if !host.run_dir.join(DIRECTORY).join(vm).exists() && ends::hypervisor(vm).is_some() {
        note_start(host, vm);
        // The hook may have looked for the note just before it was made.
        if ends::hypervisor(vm).is_none() {
            note_end(host, vm);
        }
    }
}

/// Whether `vm` has got as far as a hypervisor, and has not been released since. A refused start does not.
pub(crate) fn has_started(host: &Host, vm: &str) -> bool {
    host.run_dir.join(DIRECTORY).join(vm).exists() || ends::hypervisor(vm).is_some()
}

/// Notes that libvirt has released `vm`. It also does so after a start that has failed, which changes nothing.
pub(crate) fn note_end(host: &Host, vm: &str) {
    let of_this_boot = host.run_dir.join(DIRECTORY).join(vm);
    if of_this_boot.exists() {
        forget(host, vm);
        let _gone = fs::remove_file(of_this_boot);
    }
}

/// Forgets the last guest of `vm` on this host. This syncs nothing, because a migrated guest may be waiting.
pub(crate) fn forget(host: &Host, vm: &str) {
    let _absent = fs::remove_file(host.state_dir.join(DIRECTORY).join(vm));
}

/// The interrupted domains, whether or not libvirt still has them.
pub(crate) fn interrupted(host: &Host) -> BTreeSet<String> {
    let mut names = BTreeSet::from_iter(names_in(&host.state_dir.join(DIRECTORY)));
    names.retain(|vm| !host.run_dir.join(DIRECTORY).join(vm).exists());
    names
}
