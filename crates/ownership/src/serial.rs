//! The serial number by which a guest on vhost-user knows a disk.
//!
//! A guest may name the disk by it in its configuration, so it must never change, even if the registry is lost. It
//! therefore follows from the disk's name and id alone. Version 9 cut a long name short, which could give two disks
//! of a VM one number. Such disks keep theirs, and a later one is told from them by the version field of its id.

use crate::ids::{DiskId, DiskName};
use crate::record::DiskRecord;

/// virtio has no room for more.
const SERIAL_BYTES_MAX: usize = 20;
/// The UUID version whose layout is left to its user. Here the rest is as in version 7.
const CUSTOM: uuid::Version = uuid::Version::Custom;

/// Returns `id` in the form that gives a new disk of this `name` a serial number of its own.
pub fn with_own_serial(id: DiskId, name: &DiskName) -> DiskId {
    match name.as_str().len() > SERIAL_BYTES_MAX {
        true => (uuid::Builder::from_u128(id.as_u128()).with_version(CUSTOM)).into_uuid(),
        false => id,
    }
}

/// Returns the `id` of a new disk in the form that gives it `serial`, if a disk of this `name` can have had that.
pub fn with_former_serial(id: DiskId, name: &DiskName, serial: &str) -> Option<DiskId> {
    let in_version = |bits, version| {
        uuid::Builder::from_u128(bits)
            .with_version(version)
            .into_uuid()
    };
    let end = serial
        .rsplit_once('-')
        .and_then(|(_, end)| u32::from_str_radix(end, 16).ok());
    let with_end = end.map(|end| in_version((id.as_u128() >> 32 << 32) | u128::from(end), CUSTOM));
    let forms = [
        Some(in_version(id.as_u128(), uuid::Version::SortRand)),
        with_end,
    ];
    forms
        .into_iter()
        .flatten()
        .find(|it| serial_of(*it, name) == serial)
}

fn serial_of(id: DiskId, name: &DiskName) -> String {
    let end = match id.get_version() {
        Some(CUSTOM) => format!("-{:08x}", id.as_u128() & u128::from(u32::MAX)),
        _ => String::new(),
    };
    let beginning = name.as_str().chars().take(SERIAL_BYTES_MAX - end.len());
    beginning.chain(end.chars()).collect()
}

impl DiskRecord {
    /// The disk's name if that fits, and otherwise its beginning and the end of the id.
    pub fn serial(&self) -> String {
        serial_of(self.id, &self.name)
    }
}
