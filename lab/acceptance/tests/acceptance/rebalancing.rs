//! `rebalance`, on hosts that share one file system and so are equally large.

use anyhow::{Result, ensure};
use tidewater_acceptance::{Guest, Layout, Pattern};
use tidewater_rig::{Cluster, Evacuation, MoveState, Role, StandbyState, TIMEOUT, wait_for};

use crate::harness::{ClusterExt, MIB, run_scenario, three_hosts, with_cluster};

/// Makes a disk on each of `hosts`, as `d0` of the VM `vm0` and so on. They are thick, so that they stay equally large.
fn disks_on(cluster: &Cluster, hosts: &[&str]) -> Result<Vec<Guest>> {
    let guests = hosts.iter().enumerate().map(|(index, host)| {
        cluster.operate(&format!(
            "disk create d{index} --size 8M --thick --host {host} --vm vm{index}"
        ))?;
        Guest::install(
            Layout::scattered(8 * MIB, 4 * MIB),
            &cluster.node(host).copy_uri(&format!("d{index}")),
        )
    });
    guests.collect()
}

fn owners(cluster: &Cluster) -> Result<Vec<String>> {
    let mut owners = Vec::from_iter(cluster.cli().disks()?.into_iter().map(|it| it.owner));
    owners.sort();
    Ok(owners)
}

#[test]
fn a_new_host_gets_its_share_under_writing_guests_and_a_dry_run_moves_nothing() -> Result<()> {
    with_cluster(|cluster| {
        let before = ["ash", "ash", "ash", "birch", "birch", "birch"];
        let guests = disks_on(cluster, &before)?;
        let plan: Evacuation = cluster.cli().json(&["rebalance", "--dry-run"])?;
        assert_eq!(
            Vec::from_iter(plan.moves.iter().map(|it| it.to.as_deref())),
            [Some("cedar"); 2]
        );
        assert!(cluster.cli().moves()?.is_empty());

        let uri = |index| cluster.node("ash").follow_uri(&format!("d{index}"));
        let writing = guests
            .iter()
            .enumerate()
            .map(|(index, it)| it.start(&uri(index), Pattern::Random));
        let writing = writing.collect::<Result<Vec<_>>>()?;
        let done: Evacuation = cluster.cli().json(&["rebalance", "--wait"])?;
        writing.into_iter().try_for_each(|it| it.stop())?;
        assert_eq!(
            Vec::from_iter(done.moves.iter().map(|it| it.state)),
            [MoveState::Completed; 2]
        );
        assert_eq!(
            owners(cluster)?,
            ["ash", "ash", "birch", "birch", "cedar", "cedar"]
        );
        guests
            .iter()
            .enumerate()
            .try_for_each(|(index, it)| it.verify(&uri(index)))
    })
}

#[test]
fn vms_that_must_stay_apart_are_parted_and_a_standby_leaves_its_owners_rack() -> Result<()> {
    with_cluster(|cluster| {
        disks_on(cluster, &["ash", "ash", "birch"])?;
        cluster.operate("vm set vm0 --apart pair --scope rack")?;
        cluster.operate("vm set vm1 --apart pair --scope rack")?;
        cluster.operate("standby add d2 --to ash")?;
        cluster
            .cli()
            .wait_for_standby("d2", StandbyState::Current)?;
        cluster.operate("rebalance --wait")?;
        let pair = [
            cluster.cli().disk("d0")?.owner,
            cluster.cli().disk("d1")?.owner,
        ];
        assert_eq!(
            pair.iter().filter(|it| *it == "cedar").count(),
            1,
            "{pair:?}"
        );
        assert_eq!(cluster.cli().disk("d2")?.standby.unwrap().host, "cedar");
        Ok(())
    })
}

#[test]
fn a_rebalancing_outlives_its_controller_is_not_ordered_twice_and_can_be_cancelled() -> Result<()> {
    // At this rate no move ends within the test's time.
    let hosts = three_hosts()?.args(Role::Agent, &["--uplink", "10Kbit"]);
    run_scenario(hosts, |cluster| {
        disks_on(cluster, &["ash"; 3])?;
        let first = cluster.operate("rebalance")?;
        assert_eq!(first["steps"].as_array().map(Vec::len), Some(2), "{first}");
        cluster.node("controller-0").restart()?;
        cluster.wait_until_up()?;
        assert_eq!(cluster.operate("rebalance")?["id"], first["id"]);

        assert_eq!(cluster.operate("rebalance --cancel")?["state"], "cancelled");
        wait_for("the moves to end", TIMEOUT, || {
            let moves = cluster.cli().moves()?;
            ensure!(
                moves.iter().all(|it| it.state == MoveState::Aborted),
                "{moves:?}"
            );
            Ok(())
        })?;
        assert_eq!(owners(cluster)?, ["ash"; 3]);
        assert!(
            cluster
                .refusal("rebalance --cancel")?
                .contains("no rebalancing is running")
        );
        Ok(())
    })
}
