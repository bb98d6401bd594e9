//! The guest runs on, while every daemon under it is upgraded from the last release.

use anyhow::{Result, ensure};
use serde_json::Value;
use tidewater_rig::{
    Cluster, StandbyState, TIMEOUT, built_binary, http, previous_binary, wait_for, wait_until,
};

use crate::harness::{DISK, Protocol, attach, boot, expect_no_harm, run_scenario};

on_both_protocols!(
    files_survive_an_upgrade_that_begins_with_the_guests_host,
    files_survive_an_upgrade_that_ends_with_the_guests_host,
);

fn files_survive_an_upgrade_that_begins_with_the_guests_host(protocol: Protocol) -> Result<()> {
    upgrade_in_order(
        ["dogwood", "birch", "controller-0", "cedar", "ash"],
        protocol,
    )
}

fn files_survive_an_upgrade_that_ends_with_the_guests_host(protocol: Protocol) -> Result<()> {
    upgrade_in_order(
        ["controller-0", "ash", "cedar", "birch", "dogwood"],
        protocol,
    )
}

/// The guest is on `dogwood`. Each daemon is killed and upgraded during an evacuation of the disk's owner or
/// of its sync standby, so the new agent on `dogwood` finds the requests that the old one left unanswered.
fn upgrade_in_order(order: [&str; 5], protocol: Protocol) -> Result<()> {
    let hosts = Cluster::builder(previous_binary()?).hosts(["ash", "birch", "cedar", "dogwood"]);
    run_scenario(hosts, |cluster| {
        let cli = cluster.cli();
        let guest = boot(cluster, "dogwood", &attach(cluster, "dogwood", protocol)?)?;
        cli.run(&["host", "cordon", "dogwood"])?;
        cli.standby_add(DISK, &["--to", "cedar", "--sync"])?;
        for (name, evacuated) in order.into_iter().zip(["cedar", "ash"].into_iter().cycle()) {
            cli.wait_for_standby(DISK, StandbyState::Current)?;
            let id = cli.evacuate(&["--host", evacuated])?.id;
            let node = cluster.node(name);
            node.kill();
            node.install(&built_binary()?);
            node.start()?;
            cluster.wait_until_up()?;
            guest.wait_for_more()?;
            cli.run(&["evacuation", "show", &id, "--wait"])?;
            cli.run(&["evacuation", "return", &id, "--wait"])?;
            guest.wait_for_more()?;
        }
        let before: Value = cli.json(&["upgrade", "status"])?;
        let after: Value = cli.json(&["upgrade", "finish"])?;
        ensure!(after["cluster_version"].as_u64() > before["cluster_version"].as_u64());
        guest.wait_for_more()?;
        for host in ["dogwood", "ash"] {
            cluster.node(host).restart()?;
            guest.wait_for_more()?;
        }
        expect_no_harm(cluster, &guest)
    })
}

#[test]
fn requests_that_the_old_agent_has_taken_are_answered_by_the_new_one() -> Result<()> {
    let hosts = Cluster::builder(previous_binary()?).hosts(["ash", "birch"]);
    run_scenario(hosts, |cluster| {
        let upgrade = |name| {
            cluster.node(name).install(&built_binary()?);
            cluster.node(name).restart()
        };
        let guest = boot(
            cluster,
            "birch",
            &attach(cluster, "birch", Protocol::Vhost)?,
        )?;
        guest.run("start_reading")?;
        cluster.node("ash").pause()?;
        guest.run(
            "sleep 1 && until awk '{ exit !($1 + $2) }' /sys/block/vda/inflight; do :; done",
        )?;
        upgrade("birch")?;
        cluster.node("ash").resume()?;
        for name in ["controller-0", "ash"] {
            guest.wait_for_more()?;
            upgrade(name)?;
        }
        wait_for("the upgrade to finish", TIMEOUT, || {
            Ok(cluster.cli().run(&["upgrade", "finish"])?)
        })?;
        let controller = cluster.node("controller-0").listen_address();
        wait_until("the guest's run to be recorded", TIMEOUT, || {
            Ok(http(controller, "GET /v1/disks/db", "", TIMEOUT)?.contains(r#""process":""#))
        })?;
        guest.wait_for_more()?;
        expect_no_harm(cluster, &guest)
    })
}
