//! How a drive's space is shared out. Agents enforce these rules, and the controller plans by them.
//!
//! ```text
//! |<--------------------------------- capacity ---------------------------------->|
//! |<----------- used ------------>|          |      |<-------- reserved --------->|
//! | live, kept, other | reclaimable | promised | .... |   headroom   |   reserve   |
//! ```
//!
//! The *reserve* is a file that lets disks be served and moved away once their drive is full. The *headroom*
//! is free space that only guests may take, because a replica can wait for space and a guest cannot. Both
//! are [`Margins`]. An [`Account`] adds up the rest. `journal/capacity.md` has the reasons for the figures.

mod account;
mod margins;

pub use account::{Account, FillMax};
pub use margins::Margins;

const KIB: u64 = 1 << 10;
const MIB: u64 = 1 << 20;

/// The space that a copy takes beside an image of `data_bytes`: its small files, its logs, and the file
/// system's map of the image.
///
/// The longest logs are a standby's two segments of 16 MiB. A disk of under 4 GiB may have longer logs than are
/// counted here, but only on a drive with plenty of free space.
pub fn overhead_bytes(data_bytes: u64) -> u64 {
    48 * KIB + (data_bytes / 128).min(32 * MIB) + data_bytes / 4096
}

/// The space that a stale copy gives up beside an image of `data_bytes`. It has no logs, and its small files were measured at 72 to
/// 92 KiB on ext4.
pub fn stale_files_bytes(data_bytes: u64) -> u64 {
    overhead_bytes(data_bytes).min(72 * KIB)
}

/// The space that a copy takes in all, if its image takes `data_bytes`.
pub fn copy_bytes(data_bytes: u64) -> u64 {
    data_bytes.saturating_add(overhead_bytes(data_bytes))
}
