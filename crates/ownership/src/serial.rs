//! The serial number by which a guest on vhost-user knows a disk.
//!
//! A guest may name the disk by it in its configuration, so it must never change, even if the registry is lost. It
//! therefore follows from the disk's name and id alone. Version 9 cut a long name short, which could give two disks
//! of a VM one number. Such disks keep theirs, and a later one is told from them by the version field of its id.
//!
//! A restored disk gets its serial number back, but nothing else that would let the deleted disk's guest in.

use crate::ids::{DiskId, DiskName};
use crate::record::DiskRecord;

/// virtio has no room for more.
const SERIAL_BYTES_MAX: usize = 20;
/// The version of an id that has no part in its serial number. The other two have the same layout.
const BY_NAME: u8 = 7;
/// The version of an id whose random end is that of its serial number.
const OWN: u8 = 8;
/// The version of a restored disk's id, whose end comes from the former serial number and so is not its own.
const BORROWED: u8 = 9;

/// Returns `id` in the form that gives a new disk of this `name` a serial number of its own.
pub fn with_own_serial(id: DiskId, name: &DiskName) -> DiskId {
    match name.as_str().len() > SERIAL_BYTES_MAX {
        true => in_version(id.as_u128(), OWN),
        false => id,
    }
}

/// Returns the `id` of a new disk in the form that gives it `serial`, if a disk of this `name` can have had that.
pub fn with_former_serial(id: DiskId, name: &DiskName, serial: &str) -> Option<DiskId> {
    let end = serial
        .rsplit_once('-')
        .and_then(|(_, end)| u32::from_str_radix(end, 16).ok());
    let with_end =
        end.map(|end| in_version((id.as_u128() >> 32 << 32) | u128::from(end), BORROWED));
    [Some(in_version(id.as_u128(), BY_NAME)), with_end]
        .into_iter()
        .flatten()
        .find(|it| serial_of(*it, name) == serial)
}

/// Whether `id` ends like that of an earlier disk. Version 12 would misread it.
pub fn has_borrowed_end(id: DiskId) -> bool {
    id.get_version_num() == usize::from(BORROWED)
}

fn in_version(bits: u128, version: u8) -> DiskId {
    DiskId::from_u128((bits & !(0xf << 76)) | (u128::from(version) << 76))
}

fn serial_of(id: DiskId, name: &DiskName) -> String {
    let end = match id.get_version_num() == usize::from(OWN) || has_borrowed_end(id) {
        true => format!("-{:08x}", id.as_u128() & u128::from(u32::MAX)),
        false => String::new(),
    };
    let beginning = name.as_str().chars().take(SERIAL_BYTES_MAX - end.len());
    beginning.chain(end.chars()).collect()
}

impl DiskRecord {
    /// The disk's name if that fits, and otherwise its beginning, perhaps with the end of the id.
    pub fn serial(&self) -> String {
        serial_of(self.id, &self.name)
    }

    /// The 32 bits by which the names of exports and runs tell this disk from another of its name.
    pub(crate) fn tag(&self) -> u32 {
        let [.., a, b, c, d] = *self.id.as_bytes();
        let end = u32::from_be_bytes([a, b, c, d]);
        if !has_borrowed_end(self.id) {
            return end;
        }
        // This is Fibonacci hashing of the id's two times. It is never 0, so the tag is never the lender's.
        let (high, low) = self.id.as_u64_pair();
        let hash = (high ^ (low >> 32)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        end ^ ((hash >> 32) as u32).max(1)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::{CopyId, CopyLocation, Origin, RunId, with_name_freed_at};

    #[test]
    fn a_restored_disk_has_the_serial_number_of_the_deleted_one_and_none_of_its_other_names() {
        let name: DiskName = "a-name-that-is-too-long-for-virtio".parse().unwrap();
        let record = |id| {
            let owner = CopyLocation {
                host: "ash".parse().unwrap(),
                copy: CopyId(1),
            };
            DiskRecord::new(id, name.clone(), 4096, Origin::Zeroes, owner)
        };
        let new_id = |millis: u128| {
            let id = in_version((1_800_000_000_000 + millis) << 80 | 0x1234_abcd, BY_NAME);
            with_own_serial(with_name_freed_at(id, 1_700_000_000_000), &name)
        };
        let deleted = record(new_id(0));
        assert_eq!(deleted.serial(), "a-name-that-1234abcd");
        assert_eq!(deleted.tag(), 0x1234_abcd);
        let mut runs = BTreeSet::from([deleted.run_name(RunId::UNKNOWN)]);
        for millis in 1..1000 {
            let id = with_former_serial(new_id(millis), &name, &deleted.serial());
            let restored = record(id.unwrap());
            assert_eq!(restored.serial(), deleted.serial());
            assert!(restored.has_session_ended(deleted.write_session()));
            assert!(runs.insert(restored.run_name(RunId::UNKNOWN)));
        }
    }
}
