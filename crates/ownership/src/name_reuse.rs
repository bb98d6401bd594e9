//! When a disk's name may last have belonged to another disk.
//!
//! A guest's certificate names a disk, so one that is older than that time may be another tenant's. The time must never
//! be lost while the disk exists, even if the registry is. So it is a part of the disk's id, which every copy stores.
//!
//! For example, the registry is restored at 10:00, and `db` is made at 10:05. Its id says 10:00. A certificate from 09:00
//! does not open that disk, and one from 10:02 does.
//!
//! The time fills the 42 bits that lie between the id's own time and its last four bytes, apart from the UUID's version
//! and variant. Its variant is 3. The ids that version 11 made have variant 2, and random bits there.

use crate::ids::DiskId;

const VARIANT: u128 = 0b11 << 62;
/// The time's lower part follows the variant, and its upper part follows the version.
const LOWER_BITS: u32 = 30;
const LOWER: u128 = ((1 << LOWER_BITS) - 1) << 32;
const UPPER: u128 = 0xfff << 64;
/// This is in the year 2109. As the time in an id, it refuses every certificate that does not name that id.
pub const NAME_NEVER_FREED: u64 = (1 << 42) - 1;

/// Returns `id` with the Unix time in milliseconds at which its disk's name was last freed.
pub fn with_name_freed_at(id: DiskId, millis: u64) -> DiskId {
    let millis = u128::from(millis.min(NAME_NEVER_FREED));
    let time = ((millis >> LOWER_BITS) << 64) | ((millis << 32) & LOWER);
    DiskId::from_u128((id.as_u128() & !(UPPER | LOWER)) | VARIANT | time)
}

/// The time that [`with_name_freed_at`] has put into `id`, if it has.
pub fn name_freed_at(id: DiskId) -> Option<u64> {
    let id = id.as_u128();
    let millis = (((id & UPPER) >> 64) << LOWER_BITS) | ((id & LOWER) >> 32);
    u64::try_from(millis)
        .ok()
        .filter(|_| id & VARIANT == VARIANT)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::with_own_serial;

    #[test]
    fn an_id_keeps_the_time_beside_its_own_time_and_its_serial_number() {
        let old: DiskId = "01a0f2c4-7b3e-7fff-bfff-ffff1234abcd".parse().unwrap();
        assert_eq!(name_freed_at(old), None);
        let long = "a-name-that-is-too-long-for-virtio".parse().unwrap();
        for millis in [0, 1, 1_800_000_000_123, NAME_NEVER_FREED] {
            let id = with_name_freed_at(old, millis);
            assert_eq!(id.as_u128() >> 76, old.as_u128() >> 76);
            assert_eq!(id.as_bytes()[12..], old.as_bytes()[12..]);
            assert_eq!(name_freed_at(id), Some(millis));
            assert_eq!(name_freed_at(with_own_serial(id, &long)), Some(millis));
        }
    }
}
