//! What guests and their standbys go through in a rollout.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use tidewater_acceptance::{Guest, Pattern, Writing};
use tidewater_rig::{Builder, Cluster, Role, StandbyState, TIMEOUT, wait_for, wait_until};

use super::*;
use crate::harness::{finish, run_scenario, three_hosts, with_cluster};

const HOSTS: &str = "--rack north --rack south";
const DISKS: [(&str, &str); 4] = [
    ("db", "ash"),
    ("web", "birch"),
    ("mail", "cedar"),
    ("logs", "dogwood"),
];

/// Four hosts to patch, and a gateway through which the guests reach their disks.
fn fleet() -> Result<Builder> {
    Ok(three_hosts()?.host("dogwood", "south").host("gate", "west"))
}

fn start_guests(cluster: &Cluster) -> Result<Vec<(Guest, Writing)>> {
    cluster.operate("host cordon gate")?;
    let start = |(disk, host)| {
        let guest = cluster.small_disk(disk, host)?;
        cluster.operate(&format!("disk limit {disk} --iops 100"))?;
        let writing = guest.start(&cluster.node("gate").follow_uri(disk), Pattern::FlushHeavy)?;
        Ok((guest, writing))
    };
    let guests = DISKS.into_iter().map(start).collect::<Result<_>>()?;
    cluster.operate("standby add db --to cedar --sync")?;
    cluster.operate("standby add logs --to birch")?;
    await_standbys(cluster).map(|()| guests)
}

fn await_standbys(cluster: &Cluster) -> Result<()> {
    let current = |disk| {
        cluster
            .cli()
            .wait_for_standby(disk, StandbyState::Current)
            .map(drop)
    };
    ["db", "logs"].into_iter().try_for_each(current)
}

/// Checks that the rollout has completed with one command for each host, and that no guest has noticed.
fn conclude(patches: &Patches, worker: Child, guests: Vec<(Guest, Writing)>) -> Result<()> {
    let (cluster, (code, rollout)) = (patches.cluster, finish(worker)?);
    ensure!(
        code == Some(0) && hosts_in(&rollout, &["done"]).len() == 4,
        "{rollout}"
    );
    ensure!(rollout["state"] == "completed" && rollout["bytes_sent"].as_u64() > Some(0));
    let begun = patches.begun()?;
    ensure!(
        begun.len() == 4 && BTreeSet::from_iter(&begun).len() == 4,
        "{begun:?}"
    );
    ensure!(hosts_that_are(cluster, "cordoned")? == ["gate"]);
    await_standbys(cluster)?;
    for ((guest, mut writing), (disk, _)) in guests.into_iter().zip(DISKS) {
        writing.wait_for_more()?;
        writing.stop()?;
        cluster.ensure_owner(disk, &cluster.cli().disk(disk)?.owner, &guest)?;
    }
    Ok(())
}

#[test]
fn each_host_is_empty_when_it_is_patched_and_every_disk_returns() -> Result<()> {
    run_scenario(fleet()?, |cluster| {
        let (guests, patches) = (start_guests(cluster)?, Patches::new(cluster)?);
        let order = format!("start {HOSTS} --max-out 2 --max-down 1 --return");
        let plan = cluster.operate(&format!("rollout {order} --dry-run"))?;
        ensure!(
            plan["seconds_left"].is_number() && latest(cluster).is_err(),
            "{plan}"
        );

        let worker = patches.worker(&order)?;
        for number in 0..4 {
            let (host, rollout) = (patches.nth(number)?, latest(cluster)?);
            ensure!(
                hosts_in(&rollout, &["ready", "down"]) == [&host],
                "{rollout}"
            );
            ensure!(hosts_in(&rollout, &["draining"]).len() <= 1, "{rollout}");
            for disk in cluster.cli().disks()? {
                ensure!(
                    disk.owner != host && disk.standby.as_ref().is_none_or(|it| it.host != host),
                    "{disk:?}"
                );
            }
            cluster.node(&host).restart()?;
            patches.end(&host, 0)?;
        }
        conclude(&patches, worker, guests)?;
        for (disk, home) in DISKS {
            ensure!(
                cluster.cli().disk(disk)?.owner == home,
                "{disk} has not returned"
            );
        }
        Ok(())
    })
}

#[test]
fn a_kept_standby_is_released_ahead_and_its_absence_pages_nobody() -> Result<()> {
    let eager = ["--replace-standby-after", "1s", "--failover-after", "10s"];
    run_scenario(fleet()?.args(Role::Controller, &eager), |cluster| {
        let (mut guests, patches) = (start_guests(cluster)?, Patches::new(cluster)?);
        let worker = patches.worker("start --host cedar --max-out 1 --keep-standbys --return")?;
        patches.nth(0)?;

        // Without a controller, an owner that still waited for its standby could never stop waiting.
        let controller = cluster.node("controller-0");
        controller.pause()?;
        cluster.node("cedar").kill();
        guests[0].1.wait_for_more()?;
        controller.resume()?;

        wait_until("the standby to be far behind", TIMEOUT, || {
            Ok(cluster
                .cli()
                .disk("db")?
                .standby
                .context("none")?
                .lag_seconds
                > 12.0)
        })?;
        let alerts = cluster.operate("alerts")?;
        let all = alerts.as_array().context("no list")?.iter();
        let of_cedar = Vec::from_iter(all.filter(|it| it.to_string().contains("cedar")));
        ensure!(
            of_cedar.iter().any(|it| it["disk"] == "db")
                && (of_cedar.iter())
                    .all(|it| it["kind"] == "standby_lag" && it["is_planned"] == true),
            "{alerts}"
        );
        ensure!(
            cluster.cli().disk("db")?.copies.len() == 2,
            "the standby was mended"
        );

        cluster.node("cedar").start()?;
        patches.end("cedar", 0)?;
        ensure!(finish(worker)?.0 == Some(0));
        let (guest, writing) = guests.swap_remove(0);
        writing.stop()?;
        await_standbys(cluster)?;
        cluster.node("ash").kill();
        cluster.cli().standby_promote("db")?;
        cluster.ensure_owner("db", "cedar", &guest)
    })
}

#[test]
fn a_host_stays_on_for_its_guest_and_for_the_last_copy_that_works() -> Result<()> {
    with_cluster(|cluster| {
        let guest = cluster.small_disk("db", "ash")?;
        cluster.operate("standby add db --to cedar")?;
        cluster
            .cli()
            .wait_for_standby("db", StandbyState::Current)?;
        let writing = guest.start(&cluster.node("cedar").follow_uri("db"), Pattern::FlushHeavy)?;
        cluster.operate("rollout start --no-reboot --host cedar --max-out 1 --keep-standbys")?;
        let blocked = until_blocked(cluster, "guests there are connected to db")?;
        ensure!(blocked["seconds_left"].is_null(), "{blocked}");

        steer(cluster, "pause")?;
        writing.stop()?;
        cluster.node("ash").kill();
        wait_until("ash to be missed", TIMEOUT, || {
            Ok(hosts_that_are(cluster, "up")?.len() == 2)
        })?;
        steer(cluster, "resume")?;
        until_blocked(cluster, "it keeps the standby of db")?;
        ensure!(steer(cluster, "take --host cedar").is_err());

        cluster.node("ash").start()?;
        until(cluster, "cedar to be ready", |it| {
            hosts_in(it, &["ready"]) == ["cedar"]
        })
        .map(drop)
    })
}

#[test]
fn it_completes_while_controllers_etcd_sources_and_destinations_are_killed() -> Result<()> {
    let builder = fleet()?
        .controllers(2)
        .store(tidewater_rig::Store::Etcd { members: 3 })
        .args(Role::Agent, &["--uplink", "40Mbit"]);
    run_scenario(builder, |cluster| {
        let (guests, patches) = (start_guests(cluster)?, Patches::new(cluster)?);
        let worker = patches.worker(&format!(
            "start {HOSTS} --max-out 1 --keep-standbys --patience 10m"
        ))?;
        let mut victims = Vec::new();
        for number in 0..4 {
            // Of the moves that are seen under way, the first loses its source, and the second its destination.
            let host = wait_for("the next command", TIMEOUT, || {
                let mut moves = cluster.cli().moves()?.into_iter();
                if let Some(job) = moves.find(|it| !it.state.is_final() && victims.len() < 2) {
                    let victim = if victims.is_empty() {
                        job.from
                    } else {
                        job.to.context("no destination")?
                    };
                    cluster.node(&victim).restart()?;
                    victims.push(victim);
                }
                patches
                    .begun()?
                    .into_iter()
                    .nth(number)
                    .context(latest(cluster)?)
            })?;
            // The command ends while there is nobody to tell.
            cluster.node(&host).kill();
            let killed = match number {
                0 => cluster.with_role(Role::Controller).collect(),
                2 => vec![cluster.etcd_leader()?],
                _ => Vec::new(),
            };
            killed.iter().for_each(|node| node.kill());
            patches.end(&host, 0)?;
            cluster.node(&host).start()?;
            killed.iter().try_for_each(|node| node.start())?;
        }
        ensure!(victims.len() == 2, "{victims:?}");
        conclude(&patches, worker, guests)
    })
}
