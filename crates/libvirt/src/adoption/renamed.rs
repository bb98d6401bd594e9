//! Remembers the disks that a running domain has on NBD, and that its stored definition names otherwise or not at all.
//!
//! Until the two name the same export and server, libvirt leaves the stored definition out of a snapshot, just as it
//! does after an adoption. So `bypass` watches these disks for that long. The list is a file and no note in the
//! domain, because libvirt stores the hook's XML for good if the domain migrates while it is shut off.

use std::collections::BTreeMap;
use std::path::PathBuf;

use tidewater_ownership::DiskName;

use crate::config::Host;
use crate::marks::{Mark, read_json, write_json};
use crate::virsh::Outcome;

/// The disk at each target, such as `vda`.
pub(super) type Renamed = BTreeMap<String, DiskName>;

pub(super) fn read(host: &Host, vm: &str) -> Outcome<Renamed> {
    Ok(read_json(&directory(host).join(vm))?.unwrap_or_default())
}

pub(super) fn write(host: &Host, vm: &str, disks: &Renamed) -> Outcome<()> {
    match disks.is_empty() {
        true => Mark(directory(host).join(vm)).clear(),
        false => write_json(host, &directory(host), vm, disks),
    }
}

/// Forgets the disks for which `keep` is false. Returns whether there were any.
pub(super) fn retain(
    host: &Host,
    vm: &str,
    keep: impl Fn(&str, &DiskName) -> bool,
) -> Outcome<bool> {
    let mut disks = read(host, vm)?;
    let before = disks.len();
    disks.retain(|target, disk| keep(target, disk));
    match disks.len() < before {
        true => write(host, vm, &disks).map(|()| true),
        false => Ok(false),
    }
}

fn directory(host: &Host) -> PathBuf {
    host.state_dir.join("renamed")
}
