//! Standbys that are current raise no alerts, while daemons restart or moves fill their links.

use std::time::Instant;

use anyhow::{Result, ensure};
use tidewater_acceptance::{Connection, Layout, Pattern};
use tidewater_rig::{
    Cluster, MoveState, Role, StandbyState, Store, TIMEOUT, have_root, wait_until,
};

use crate::harness::{ClusterExt, GIB, MIB, hosts_in_memory, run_scenario};

fn protect(cluster: &Cluster, disk: &str, host: &str) -> Result<()> {
    cluster.cli().standby_add(disk, &["--to", host])?;
    (cluster.cli().wait_for_standby(disk, StandbyState::Current)).map(drop)
}

/// Data that does not compress.
fn noise(bytes: usize) -> Vec<u8> {
    let mut data = vec![0; bytes];
    fastrand::fill(&mut data);
    data
}

fn ensure_no_lag_alert(cluster: &Cluster) -> Result<()> {
    for controller in cluster.with_role(Role::Controller) {
        let has_fired = controller.log()?.contains("kind=standby_lag");
        ensure!(!has_fired, "{} raised a lag alert", controller.name());
    }
    Ok(())
}

#[test]
fn restarting_every_controller_and_agent_in_turn_raises_no_lag_alert() -> Result<()> {
    let builder = hosts_in_memory()?.controllers(3);
    run_scenario(builder.store(Store::Etcd { members: 1 }), |cluster| {
        cluster.small_disk("db", "ash")?;
        protect(cluster, "db", "cedar")?;
        let controllers = cluster.with_role(Role::Controller);
        for node in controllers.chain(cluster.with_role(Role::Agent)) {
            node.stop()?;
            node.start()?;
            cluster.wait_until_up()?;
            cluster
                .cli()
                .wait_for_standby("db", StandbyState::Current)?;
        }
        ensure_no_lag_alert(cluster)
    })
}

#[test]
fn a_standby_advances_while_the_mirrored_writes_of_moves_fill_its_owners_link() -> Result<()> {
    let builder = hosts_in_memory()?.args("ash", &["--uplink", "2MB"]);
    run_scenario(builder, |cluster| {
        cluster.small_disk("db", "ash")?;
        protect(cluster, "db", "cedar")?;
        let mut writers = Vec::new();
        for disk in ["busy-1", "busy-2", "busy-3"] {
            let guest = cluster.disk_with(disk, "ash", Layout::scattered(GIB, MIB))?;
            cluster.hold(disk, "birch")?;
            writers.push((guest, cluster.node("ash").copy_uri(disk)));
        }
        let writers = (writers.iter()).map(|(guest, uri)| guest.start(uri, Pattern::Random));
        let mut writers = writers.collect::<Result<Vec<_>>>()?;

        let owner = Connection::open(&cluster.node("ash").copy_uri("db"))?;
        for _ in 0..8 {
            let data = noise(256 << 10);
            owner.write(0, &data)?;
            wait_until("the standby to have the write", TIMEOUT, || {
                let standby = Connection::open(&cluster.node("cedar").copy_uri("db"))?;
                Ok(standby.read(0, 256 << 10)? == data)
            })?;
        }
        for writer in &mut writers {
            writer.wait_for_more()?;
        }
        ensure_no_lag_alert(cluster)
    })
}

#[test]
fn a_standby_keeps_up_while_moves_from_many_hosts_fill_its_own_hosts_link() -> Result<()> {
    const SOURCES: [&str; 5] = ["elm", "fir", "oak", "pine", "yew"];
    if !have_root() {
        return Ok(());
    }
    let builder = hosts_in_memory()?.hosts(SOURCES).namespaces();
    run_scenario(
        builder.args(Role::Agent, &["--uplink", "16Mbit"]),
        |cluster| {
            let cli = cluster.cli();
            cli.disk_create("db", GIB, "ash")?;
            protect(cluster, "db", "cedar")?;
            for host in SOURCES {
                cli.disk_create(host, GIB, host)?;
                Connection::open(&cluster.node(host).copy_uri(host))?.write(0, &noise(5 << 20))?;
            }
            (cluster.network()).limit_ingress(cluster.node("cedar").place(), 16)?;
            for host in SOURCES {
                cli.move_start(host, &["--to", "cedar"])?;
            }

            // The guest writes two fifths of the link, where TCP alone would give its standby a sixth.
            let owner = Connection::open(&cluster.node("ash").copy_uri("db"))?;
            let started = Instant::now();
            let mut writes = 0;
            wait_until("the moves to complete", TIMEOUT, || {
                while u128::from(writes) < started.elapsed().as_millis() / 80 {
                    owner.write(writes << 16, &noise(64 << 10))?;
                    writes += 1;
                }
                Ok((cli.moves()?.iter()).all(|job| job.state == MoveState::Completed))
            })?;
            ensure_no_lag_alert(cluster)
        },
    )
}
