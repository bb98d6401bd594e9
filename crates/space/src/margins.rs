//! The parts of a drive that no incoming copy may take.

use crate::MIB;

/// On a full file system, the logs of a tracked disk took 2.7 MiB under the longest writes.
const LOG_BYTES: u64 = 4 * MIB;
/// Two disks move at a time, and a host may own them before its reserve is next resized.
const BASE_BYTES: u64 = 2 * LOG_BYTES;
/// A host stages at most 128 MiB of writes, and their reservations may take half of the reserve.
const STAGING_BYTES_MAX: u64 = 256 * MIB;
/// A smaller drive could not afford logs of the usual size. Its copies get short ones, and so need less.
const TINY_BYTES: u64 = 200 * MIB;

/// The reserve and the headroom of one drive. They do not depend on what the drive holds, so a plan that
/// fits when it is made still fits when its last copy arrives.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Margins {
    /// The size to which the reserve may grow.
    pub reserve_bytes_max: u64,
    /// The free space that every writer but a guest must leave.
    pub headroom_bytes: u64,
    is_reserve_fixed: bool,
}

impl Margins {
    /// The margins of a drive of this size, whose operator may have fixed the size of its reserve.
    pub fn new(capacity_bytes: u64, fixed_reserve_bytes: Option<u64>) -> Self {
        let (reserve_share, headroom_share) = match capacity_bytes < TINY_BYTES {
            true => (capacity_bytes / 64, capacity_bytes / 192),
            false => (capacity_bytes / 32, capacity_bytes / 64),
        };
        let reserve_bytes = reserve_share.min(2 * STAGING_BYTES_MAX + capacity_bytes / 512);
        Self {
            reserve_bytes_max: fixed_reserve_bytes.unwrap_or(reserve_bytes),
            headroom_bytes: headroom_share.min(BASE_BYTES.max(capacity_bytes / 1024)),
            is_reserve_fixed: fixed_reserve_bytes.is_some(),
        }
    }

    /// The space that no plan may count on. Half as much again as the headroom is left free, because a standby
    /// must log a write before it can apply it, and would otherwise stop as soon as the last copy had arrived.
    pub fn reserved_bytes(self) -> u64 {
        self.reserve_bytes_max
            .saturating_add(self.headroom_bytes * 3 / 2)
    }

    /// The size that the reserve should have now, given the space of each disk that is owned on the drive.
    pub fn reserve_bytes(self, disks: &[u64]) -> u64 {
        if self.is_reserve_fixed {
            return self.reserve_bytes_max;
        }
        let owned_bytes: u64 = disks.iter().sum();
        // Any disk may have a standby. On a full host its guest can only overwrite what it has.
        let log_bytes: u64 = disks.iter().map(|bytes| LOG_BYTES.min(*bytes)).sum();
        // With less than this, fast writers would often have to allocate their blocks one at a time.
        let staging_bytes = (owned_bytes / 16).min(STAGING_BYTES_MAX);
        // At worst an intent log lists every other 4 KiB block of a disk, in about ten bytes each.
        let intent_bytes = owned_bytes / 1024;
        (BASE_BYTES + log_bytes + staging_bytes + intent_bytes).min(self.reserve_bytes_max)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIB: u64 = 1 << 40;

    #[test]
    fn the_reserve_grows_with_what_a_host_owns_up_to_what_is_counted_for_it() {
        let large = Margins::new(20 * TIB, None);
        assert_eq!(large.reserve_bytes(&[]), 8 * MIB);
        assert_eq!(large.reserve_bytes(&[2 * TIB]), (8 + 4 + 256 + 2048) * MIB);
        assert!(large.reserve_bytes(&[TIB / 50; 1000]) < large.reserve_bytes_max);
        let small = Margins::new(256 * MIB, None);
        assert_eq!(small.reserve_bytes(&[200 * MIB]), 8 * MIB);
        assert_eq!(Margins::new(TIB, Some(MIB)).reserve_bytes(&[TIB]), MIB);
    }

    #[test]
    fn the_margins_are_in_proportion_on_drives_of_every_size() {
        let share = |bytes| Margins::new(bytes, None).reserved_bytes() as f64 / bytes as f64;
        assert!((20..50).all(|shift| share(1 << shift) < 0.055));
        assert!(share(74 * MIB) < 0.024);
        assert!(share(20 * TIB) < 0.004);
    }
}
