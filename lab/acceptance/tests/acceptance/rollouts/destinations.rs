//! Rollouts whose disks cannot go where they were first sent.

use anyhow::{Context, Result};
use tidewater_rig::{Cluster, built_binary};

use crate::harness::{ClusterExt, active_move, finish, run_scenario};

#[test]
fn a_disk_goes_elsewhere_if_its_destination_dies_for_good() -> Result<()> {
    let hosts = Cluster::builder(built_binary()?)
        .host("ash", "north")
        .hosts(["birch", "cedar"]);
    run_scenario(hosts, |cluster| {
        let guest = cluster.small_disk("db", "ash")?;
        // At this rate the move cannot end before the fault.
        cluster.operate("rack set north --uplink 100Kbit")?;
        let order =
            cluster.begin("rollout start --host ash --max-out 1 --no-reboot --exec true --wait")?;
        let first = active_move(cluster)?.to.context("no destination")?;
        cluster.node(&first).kill();
        cluster.operate("rack set north --uplink 10Gbit")?;

        let (code, rollout) = finish(order)?;
        assert_eq!(code, Some(0), "{rollout}");
        let disk = cluster.cli().disk("db")?;
        assert_ne!(disk.owner, first);
        guest.verify(&disk.attach_uri)
    })
}
