//! The space that checksums may take on a drive that is full.
//!
//! A log that cannot grow costs every checksum at the next restart, and damage that nobody has read then becomes data.
//! So checksums may use the headroom and the upper half of the reserve, and keep their log short enough for that.

use std::io;
use std::sync::Arc;

use crate::storage::{Directory, Reserve};

/// Returns the reserve, if checksums may take from it. What a withheld one frees would be of no use to them.
pub(super) fn reserve(directory: &dyn Directory) -> Option<Arc<Reserve>> {
    Some(directory.reserve()).filter(|it| !it.is_half_spent() && !it.is_withheld())
}

/// Like [`Reserve::spend`], if checksums may take from the reserve.
pub(super) fn spend<T>(
    directory: &dyn Directory,
    bytes: u64,
    mut operation: impl FnMut() -> io::Result<T>,
) -> io::Result<T> {
    match reserve(directory) {
        Some(reserve) => reserve.spend(bytes, operation),
        None => operation(),
    }
}

/// Returns how much checksums may still write, unless the drive has more than its headroom free.
pub(super) fn left_bytes(directory: &dyn Directory) -> Option<u64> {
    let free_bytes = directory.free_bytes().ok()?;
    (free_bytes < directory.reserve().headroom_bytes()).then(|| free_bytes + spare_bytes(directory))
}

/// Fails unless checksums may write `bytes` more.
pub(super) fn expect(directory: &dyn Directory, bytes: u64) -> io::Result<()> {
    match bytes
        <= directory
            .free_bytes()?
            .saturating_add(spare_bytes(directory))
    {
        true => Ok(()),
        false => crate::storage::expect_room(directory, bytes),
    }
}

fn spare_bytes(directory: &dyn Directory) -> u64 {
    reserve(directory).map_or(0, |it| {
        it.held_bytes().saturating_sub(it.wanted_bytes() / 2)
    })
}
