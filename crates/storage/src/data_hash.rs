//! The hash that tells one version of a guest's data from another.

use tidewater_device::xxh3;

/// Returns the hash of `data`.
///
/// A CRC would not do. Guests' file systems end blocks with their own CRC, and all such blocks then have the same one.
#[expect(
    clippy::cast_possible_truncation,
    reason = "any half of the hash will do"
)]
pub fn data_hash(data: &[u8]) -> u32 {
    xxh3(0, data) as u32
}
