//! How short of space each host is.

use tidewater_api::AlertKind;
use tidewater_ownership::CopyLocation;

use crate::cluster::Cluster;

/// A host is low on space below this share of free space. Kubernetes evicts at the same figure.
const LOW_PERCENT: u64 = 10;

/// The alert ends only at this share, so that a host near the limit does not raise it again and again.
const RECOVERED_PERCENT: u64 = 12;

/// With less than this, or than a hundredth of a small file system, a host counts as full. A file
/// system refuses writes before its last block is gone, and XFS does so with about a megabyte left.
const FULL_BYTES: u64 = 16 << 20;

/// A drive that is low on space and has less than this is not relied on for a standby's journal or an
/// owner's logs. The value is a judgement.
const NEARLY_FULL_BYTES: u64 = 1 << 30;

/// The alert that a file system's figures call for. `was_short` says whether one is firing already.
pub(crate) fn shortage(free_bytes: u64, capacity_bytes: u64, was_short: bool) -> Option<AlertKind> {
    let percent = if was_short {
        RECOVERED_PERCENT
    } else {
        LOW_PERCENT
    };
    // A capacity of zero means that the agent could not measure it, and raises neither alert.
    if free_bytes < FULL_BYTES.min(capacity_bytes / 100) {
        Some(AlertKind::HostFull)
    } else {
        (free_bytes < capacity_bytes / 100 * percent).then_some(AlertKind::HostSpaceLow)
    }
}

/// Whether the copy's drive was low on space, or full, when its host last reported. If that drive is not
/// known, this is whether any of the host's drives was.
pub(crate) fn is_short_of_space(cluster: &Cluster, location: &CopyLocation) -> bool {
    free_bytes_if_short(cluster, location).is_some()
}

/// Like [`is_short_of_space`], but only if there may not even be room for the copy's logs.
pub(crate) fn is_nearly_full(cluster: &Cluster, location: &CopyLocation) -> bool {
    free_bytes_if_short(cluster, location).is_some_and(|free_bytes| free_bytes < NEARLY_FULL_BYTES)
}

fn free_bytes_if_short(cluster: &Cluster, location: &CopyLocation) -> Option<u64> {
    let status = cluster.host_status(&location.host)?;
    let own = cluster.copy_report(location).and_then(|copy| copy.drive);
    let drives = status.drives.iter();
    drives
        .filter(|drive| own.is_none() || drive.id == own)
        .map(|drive| (drive.free_bytes, drive.capacity_bytes))
        .chain((status.drives.is_empty()).then_some((status.free_bytes, status.capacity_bytes)))
        .filter(|(free_bytes, capacity)| shortage(*free_bytes, *capacity, false).is_some())
        .map(|(free_bytes, _)| free_bytes)
        .min()
}

#[cfg(test)]
mod tests {
    use super::*;

    const GIB: u64 = 1 << 30;

    #[test]
    fn a_host_is_low_on_space_before_it_is_full_and_recovers_with_a_margin() {
        assert_eq!(shortage(110 * GIB, 1000 * GIB, false), None);
        assert_eq!(
            shortage(90 * GIB, 1000 * GIB, false),
            Some(AlertKind::HostSpaceLow)
        );
        assert_eq!(
            shortage(1 << 20, 1000 * GIB, true),
            Some(AlertKind::HostFull)
        );
        assert_eq!(
            shortage(110 * GIB, 1000 * GIB, true),
            Some(AlertKind::HostSpaceLow)
        );
        assert_eq!(shortage(130 * GIB, 1000 * GIB, true), None);
    }

    #[test]
    fn space_that_could_not_be_measured_raises_no_alert() {
        assert_eq!(shortage(0, 0, false), None);
    }
}
