//! The ledgers as operators and Prometheus see them.

use std::collections::BTreeMap;

use tidewater_api::Space;
use tidewater_api::metrics::Scrape;
use tidewater_cluster::{Cluster, has_drives};
use tidewater_ownership::HostName;
use tidewater_planner::DriveKey;
use tidewater_space::Account;

use super::accounts::ledger;

fn show(account: Account, room_bytes: u64, provisioned_bytes: u64) -> Space {
    Space {
        used_bytes: account.used_bytes,
        reclaimable_bytes: account.reclaimable_bytes,
        promised_bytes: account.promised_bytes,
        reserved_bytes: account.reserved_bytes,
        room_bytes,
        provisioned_bytes,
    }
}

/// The space of all of the drives of `host` together.
pub(crate) fn host_space(cluster: &Cluster, host: &HostName) -> Space {
    let ledger = ledger(cluster, host);
    show(
        ledger.total(),
        ledger.room_bytes(),
        cluster.catalog.index.loads.provisioned_bytes(host),
    )
}

/// The space of each drive of `host`, if it has several.
pub(crate) fn drive_spaces(cluster: &Cluster, host: &HostName) -> BTreeMap<DriveKey, Space> {
    if !has_drives(cluster, host) {
        return BTreeMap::new();
    }
    let ledger = ledger(cluster, host);
    let spaces = ledger.accounts().into_iter().map(|(drive, account)| {
        let live =
            (cluster.catalog.live_copies_on(host)).filter_map(|(at, _)| cluster.copy_report(at));
        let sizes = live.filter(|it| it.drive == drive).map(|it| it.size_bytes);
        (
            drive,
            show(
                account,
                account.room_bytes(ledger.fill_max),
                sizes.fold(0, u64::saturating_add),
            ),
        )
    });
    spaces.collect()
}

/// The sums over all hosts that are up.
#[derive(Debug, Default)]
pub struct FleetSpace(BTreeMap<&'static str, f64>);

impl FleetSpace {
    pub fn measure(cluster: &Cluster) -> Self {
        let mut sums = Self::default();
        for host in cluster
            .catalog
            .hosts
            .keys()
            .filter(|host| cluster.is_up(host))
        {
            let space = host_space(cluster, host);
            for (kind, bytes) in [
                (
                    "capacity",
                    cluster.host_status(host).map_or(0, |it| it.capacity_bytes),
                ),
                ("used", space.used_bytes),
                ("reclaimable", space.reclaimable_bytes),
                ("promised", space.promised_bytes),
                ("reserved", space.reserved_bytes),
                ("room", space.room_bytes),
                ("provisioned", space.provisioned_bytes),
            ] {
                *sums.0.entry(kind).or_default() += bytes as f64;
            }
        }
        sums
    }

    pub fn add_to(self, scrape: &mut Scrape) {
        scrape.family(
            "space_bytes",
            "The space of the hosts that are up",
            "kind",
            self.0,
        );
    }
}
