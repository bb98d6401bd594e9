//! Whether a host may be promised a new disk, or a larger one.
//!
//! A host is *overcommitted* by as many times as the sizes of its disks exceed its drives. The limit on that
//! binds only what promises a guest more. A move or a standby is never refused for it, because a host must be
//! able to be emptied, and a disk to be protected.

use std::fmt::Display;

use tidewater_api::units::show_size;
use tidewater_cluster::{ApiError, ApiResult, Cluster, Overcommit};
use tidewater_ownership::{DiskId, DiskRecord, HostName, Role};
use tidewater_planner::{Ledger, Need};
use tidewater_space::copy_bytes;

use super::accounts::{ledger, ledger_without_stalled, thick_bytes};

/// Whether `host` would be past `Policy::overcommit` with disks of `more_bytes` beside those that it has.
pub(crate) fn is_overcommitted_by(cluster: &Cluster, host: &HostName, more_bytes: u64) -> bool {
    let capacity_bytes = cluster.host_status(host).map_or(0, |it| it.capacity_bytes);
    let bytes = (cluster.catalog.index.loads.provisioned_bytes(host)).saturating_add(more_bytes);
    capacity_bytes > 0 && bytes as f64 > capacity_bytes as f64 * cluster.space_policy.overcommit().0
}

/// Refuses to add `more_bytes` to the sizes of the disks on `host`, if an operator's limit forbids that.
pub fn expect_may_provision(cluster: &Cluster, host: &HostName, more_bytes: u64) -> ApiResult<()> {
    match cluster.space_policy.overcommit_max {
        Some(Overcommit(times)) if is_overcommitted_by(cluster, host, more_bytes) => {
            Err(ApiError::conflict(format!(
                "the disks on {host} would add up to more than {times} times its space, which the controller's \
             --overcommit-max forbids. Choose another host or a smaller size, or move disks away"
            )))
        }
        _ => Ok(()),
    }
}

/// Refuses new images of these sizes on `host`, unless they all fit. They are for `what`.
pub(crate) fn expect_room(
    cluster: &Cluster,
    host: &HostName,
    what: impl Display,
    sizes: &[u64],
) -> ApiResult<()> {
    let ledger = ledger(cluster, host);
    bytes_if_too_many(&ledger, sizes)
        .map_or(Ok(()), |bytes| Err(no_room(&ledger, host, what, bytes)))
}

/// Refuses `what`, a recovery that writes `data_bytes` on `host`, if that host would stop it for lack of room.
pub fn expect_room_to_recover(
    cluster: &Cluster,
    host: &HostName,
    what: impl Display,
    data_bytes: u64,
) -> ApiResult<()> {
    let ledger = ledger_without_stalled(cluster, host);
    match !ledger.drives.is_empty() && data_bytes > ledger.largest_room_bytes() {
        true => Err(no_room(&ledger, host, what, data_bytes)),
        false => Ok(()),
    }
}

/// What new images of these sizes need in all, unless `ledger` can take them.
fn bytes_if_too_many(ledger: &Ledger, sizes: &[u64]) -> Option<u64> {
    let need = |(number, &data_bytes)| {
        (
            DiskId::from_u128(number),
            Need {
                data_bytes,
                size_bytes: data_bytes,
                is_active: true,
            },
        )
    };
    let needed_bytes = (sizes.iter().map(|bytes| copy_bytes(*bytes))).fold(0, u64::saturating_add);
    (!ledger.can_take((0..).zip(sizes).map(need))).then_some(needed_bytes)
}

/// The refusal of `what`, which needs `needed_bytes` that the `ledger` of `host` does not have.
pub fn no_room(
    ledger: &Ledger,
    host: &HostName,
    what: impl Display,
    needed_bytes: u64,
) -> ApiError {
    let room = show_size(ledger.largest_room_bytes());
    let room = match ledger.drives.len() {
        0 | 1 => format!("{host} can take {room}"),
        _ => format!("none of its drives can take more than {room}"),
    };
    ApiError::conflict(format!(
        "{host} has no room for {what}: it needs {}, and {room}, with what is promised there and --fill-max {}. \
         Free some space, or choose another host",
        show_size(needed_bytes),
        ledger.fill_max
    ))
}

/// Refuses to turn the disk `before` into `after`, which may be larger or thick, unless the host of each live
/// copy can bear that.
pub fn expect_room_to_become(
    cluster: &Cluster,
    before: &DiskRecord,
    after: &DiskRecord,
) -> ApiResult<()> {
    let live = before
        .copies()
        .filter(|(_, role)| !matches!(role, Role::Retired | Role::Discarded));
    for (location, _) in live {
        let host = &location.host;
        if after.size_bytes > before.size_bytes {
            expect_may_provision(cluster, host, after.size_bytes - before.size_bytes)?;
        }
        let counted_bytes = thick_bytes(before).max(cluster.allocated_bytes(location));
        let more_bytes = thick_bytes(after).saturating_sub(counted_bytes);
        let ledger = ledger(cluster, host);
        let own =
            (cluster.copy_report(location)).and_then(|copy| ledger.accounts().remove(&copy.drive));
        let room_bytes = own.map_or_else(
            || ledger.largest_room_bytes(),
            |it| it.opened().room_bytes(ledger.fill_max),
        );
        if more_bytes > room_bytes {
            return Err(ApiError::conflict(format!(
                "{host} has no room for all of the thick disk {}: that needs {} more, and its drive can take {}. \
                 Free some space there, or move that copy first",
                before.name,
                show_size(more_bytes),
                show_size(room_bytes)
            )));
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_factor_is_read_as_people_write_it() {
        for text in ["1.5", "1.5x", " 1.5 X", "150%"] {
            assert_eq!(text.parse(), Ok(Overcommit(1.5)));
        }
        for text in ["0", "-1", "inf", "NaN", "x", ""] {
            assert!(text.parse::<Overcommit>().is_err(), "{text}");
        }
    }
}
