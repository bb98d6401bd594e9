//! Whether the figures in a host's report show a drive that is short of space.

use tidewater_api::AlertKind;
use tidewater_planner::DriveKey;
use tidewater_space::Margins;

use super::host_status::HostStatus;

/// A host is low on space below this share of free space. Kubernetes evicts at the same figure.
const LOW_PERCENT: u64 = 10;

/// The alert ends only at this share, so that a host near the limit does not raise it again and again.
const RECOVERED_PERCENT: u64 = 12;

/// With less than this, or than most of a small file system's headroom, a host counts as full. A file
/// system refuses writes before its last block is gone, and XFS does so with about a megabyte left.
const FULL_BYTES: u64 = 16 << 20;

/// The alert that a file system's figures call for. `was_short` says whether one is firing already.
pub fn shortage(free_bytes: u64, capacity_bytes: u64, was_short: bool) -> Option<AlertKind> {
    let percent = if was_short {
        RECOVERED_PERCENT
    } else {
        LOW_PERCENT
    };
    // Incoming copies may fill a drive up to its headroom, and guests can then still write.
    let headroom_bytes = Margins::new(capacity_bytes, None).headroom_bytes;
    // A capacity of zero means that the agent could not measure it, and raises neither alert.
    if free_bytes < FULL_BYTES.min(headroom_bytes * 3 / 4) {
        Some(AlertKind::HostFull)
    } else {
        (free_bytes < capacity_bytes / 100 * percent).then_some(AlertKind::HostSpaceLow)
    }
}

/// Each drive of a host, with its free space and its size.
pub fn figures(status: &HostStatus) -> impl Iterator<Item = (DriveKey, u64, u64)> {
    let whole = (None, status.free_bytes, status.capacity_bytes);
    (status
        .drives
        .iter()
        .map(|it| (it.id, it.free_bytes, it.capacity_bytes)))
    .chain(status.drives.is_empty().then_some(whole))
}

/// Whether any of the host's drives is short of space, unless stale copies give way.
pub(crate) fn may_be_short(status: &HostStatus) -> bool {
    figures(status).any(|(_, free, all)| shortage(free, all, false).is_some())
}
