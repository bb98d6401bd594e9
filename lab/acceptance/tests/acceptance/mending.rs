//! Disks that lose their standbys, and get new ones without an operator.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tidewater_acceptance::{Guest, Layout, Pattern};
use tidewater_rig::{
    Builder, Cluster, Role, StandbyState, TIMEOUT, built_binary, have_root, wait_for,
};

use crate::harness::{ClusterExt, GIB, MIB, finish, run_scenario, three_hosts};
use crate::kept_copies::{await_alert, read_mark, write_mark};

fn mending_after(hosts: Builder, delay: &str) -> Builder {
    // A drive that stalled for `delay` would have a sound standby replaced.
    hosts
        .under("/dev/shm")
        .args(Role::Controller, &["--replace-standby-after", delay])
}

/// Hosts that take about 10 s to send [`large_disk`].
fn slow_hosts() -> Result<Builder> {
    Ok(mending_after(three_hosts()?, "1s").args(Role::Agent, &["--uplink", "3MB"]))
}

fn protect(cluster: &Cluster, disk: &str, flags: &str) -> Result<()> {
    cluster.operate(&format!("standby add {disk} {flags}"))?;
    (cluster.cli().wait_for_standby(disk, StandbyState::Current)).map(drop)
}

/// Makes `db` on `ash`, with 32 MiB of data and a sync standby on `birch`.
fn large_disk(cluster: &Cluster) -> Result<Guest> {
    let guest = cluster.disk_with("db", "ash", Layout::scattered(GIB, 32 * MIB))?;
    protect(cluster, "db", "--to birch --sync")?;
    Ok(guest)
}

/// Waits until the standby of `disk`, as `disk show` prints it, meets `condition`.
fn await_standby(
    cluster: &Cluster,
    disk: &str,
    condition: impl Fn(&Value) -> bool,
) -> Result<Value> {
    wait_for("the standby to change", 2 * TIMEOUT, || {
        let standby = cluster.operate(&format!("disk show {disk}"))?["standby"].take();
        ensure!(condition(&standby), "{standby}");
        Ok(standby)
    })
}

fn is_current_on(standby: &Value, host: &str) -> bool {
    standby["host"] == host && standby["state"] == "current" && standby["moving_to"].is_null()
}

#[test]
fn the_standbys_of_a_vm_are_replaced_together_and_can_be_failed_over_to() -> Result<()> {
    let hosts = mending_after(three_hosts()?.host("elm", "south"), "1s");
    run_scenario(hosts, |cluster| {
        let disks = ["root", "data", "logs"];
        let mut guests = Vec::new();
        for disk in disks {
            cluster.operate(&format!("disk create {disk} --size 1G --host ash --vm web"))?;
            let uri = cluster.node("ash").copy_uri(disk);
            let guest = Guest::install(Layout::scattered(GIB, 4 * MIB), &uri)?;
            protect(cluster, disk, "--to birch --sync")?;
            guests.push((guest.start(&uri, Pattern::FlushHeavy)?, guest));
        }
        cluster.node("birch").kill();
        let first = await_standby(cluster, "root", |it| it["host"] != "birch")?;
        let host = first["host"].as_str().context("no host")?;
        for disk in disks {
            await_standby(cluster, disk, |it| {
                is_current_on(it, host) && it["mode"] == "sync"
            })?;
        }

        let stop =
            |(writing, guest): (tidewater_acceptance::Writing, _)| writing.stop().map(|()| guest);
        let guests = guests.into_iter().map(stop).collect::<Result<Vec<_>>>()?;
        cluster.node("ash").kill();
        cluster.operate("failover --host ash")?;
        (disks.iter().zip(guests))
            .try_for_each(|(disk, guest)| cluster.ensure_owner(disk, host, &guest))
    })
}

#[test]
fn a_vm_that_is_protected_as_a_unit_gets_a_common_point_on_a_new_host() -> Result<()> {
    run_scenario(mending_after(three_hosts()?, "1s"), |cluster| {
        let disks = ["root", "data"];
        for disk in disks {
            cluster.operate(&format!("disk create {disk} --size 1G --host ash --vm web"))?;
            write_mark(cluster, disk, "ash", 1)?;
        }
        cluster.operate("vm protect web --to birch")?;
        for disk in disks {
            await_standby(cluster, disk, |it| is_current_on(it, "birch"))?;
        }
        cluster.node("birch").kill();
        for disk in disks {
            await_standby(cluster, disk, |it| is_current_on(it, "cedar"))?;
        }

        cluster.node("ash").kill();
        let (_, result) = finish(cluster.begin("failover --host ash")?)?;
        ensure!(
            result["refused"].to_string().contains("vm recover web"),
            "{result}"
        );
        cluster.operate("vm recover web --as new")?;
        assert_eq!(read_mark(cluster, "new-data", "cedar")?, 1);
        Ok(())
    })
}

#[test]
fn a_standby_that_is_away_for_less_than_the_delay_is_left_alone() -> Result<()> {
    run_scenario(mending_after(three_hosts()?, "10m"), |cluster| {
        cluster.small_disk("db", "ash")?;
        protect(cluster, "db", "--to birch")?;
        cluster.node("birch").kill();
        await_alert(cluster, "host_down", "birch")?;
        // Part of the fault: the host stays down for several of the controller's rounds.
        std::thread::sleep(Duration::from_secs(3));
        ensure!(cluster.cli().disk("db")?.copy_on("cedar").is_none());
        cluster.node("birch").start()?;
        await_standby(cluster, "db", |it| is_current_on(it, "birch")).map(drop)
    })
}

#[test]
fn a_standby_that_returns_before_its_replacement_is_ready_stays() -> Result<()> {
    run_scenario(slow_hosts()?, |cluster| {
        let guest = large_disk(cluster)?;
        cluster.node("birch").kill();
        await_standby(cluster, "db", |it| it["moving_to"] == "cedar")?;
        cluster.node("birch").start()?;
        await_standby(cluster, "db", |it| is_current_on(it, "birch"))?;
        guest.verify(&cluster.node("birch").copy_uri("db"))
    })
}

#[test]
fn the_only_point_of_an_owner_that_dies_during_the_mending_survives() -> Result<()> {
    run_scenario(slow_hosts()?, |cluster| {
        let guest = large_disk(cluster)?;
        cluster.node("birch").kill();
        await_standby(cluster, "db", |it| it["moving_to"] == "cedar")?;
        cluster.node("ash").kill();
        await_alert(cluster, "host_down", "ash")?;

        cluster.node("birch").start()?;
        let rescued = wait_for("birch to be back", TIMEOUT, || {
            Ok(cluster.cli().disk_recover("db", "rescued", &[])?)
        })?;
        guest.verify(&rescued.attach_uri)
    })
}

#[test]
fn a_replaced_standby_that_has_the_only_flushed_writes_is_kept() -> Result<()> {
    run_scenario(mending_after(three_hosts()?, "1s"), |cluster| {
        let (ash, birch) = (cluster.node("ash"), cluster.node("birch"));
        cluster.cli().disk_create("db", GIB, "ash")?;
        protect(cluster, "db", "--to birch --sync")?;
        write_mark(cluster, "db", "ash", 1)?;
        ash.stop()?;
        let saved_state = ash.save_state()?;
        ash.start()?;
        write_mark(cluster, "db", "ash", 1)?;
        cluster
            .cli()
            .wait_for_standby("db", StandbyState::Current)?;
        write_mark(cluster, "db", "ash", 2)?;

        // An owner that outlived its standby by a second would rightly be given a new one.
        ash.kill();
        birch.kill();
        ash.roll_back(&saved_state)?;
        ash.start()?;
        await_alert(cluster, "disk_waiting", "db")?;
        // Part of the fault: the disk waits for longer than the delay.
        std::thread::sleep(Duration::from_secs(3));
        ensure!(cluster.cli().disk("db")?.copy_on("cedar").is_none());
        cluster.operate("disk force-start db")?;
        await_standby(cluster, "db", |it| is_current_on(it, "cedar"))?;

        birch.start()?;
        await_alert(cluster, "copy_kept", "--from birch")?;
        cluster
            .cli()
            .disk_recover("db", "again", &["--from", "birch"])?;
        assert_eq!(read_mark(cluster, "again", "birch")?, 2);
        Ok(())
    })
}

#[test]
fn a_disk_whose_standby_was_on_a_removed_host_gets_one_of_the_same_mode() -> Result<()> {
    run_scenario(mending_after(three_hosts()?, "1s"), |cluster| {
        let guest = cluster.small_disk("db", "ash")?;
        protect(cluster, "db", "--to birch --sync")?;
        cluster.operate("host cordon cedar")?;
        cluster.node("birch").kill();
        await_alert(cluster, "standby_lost", "no host can take it")?;
        await_alert(cluster, "host_down", "birch")?;
        cluster.operate("host remove birch")?;
        await_standby(cluster, "db", Value::is_null)?;

        cluster.operate("host uncordon cedar")?;
        await_standby(cluster, "db", |it| {
            is_current_on(it, "cedar") && it["mode"] == "sync"
        })?;
        ensure!(!cluster.alert_kinds()?.contains(&"standby_lost".into()));
        guest.verify(&cluster.node("cedar").copy_uri("db"))
    })
}

#[test]
fn a_host_that_returns_after_a_failover_is_sent_only_what_has_changed() -> Result<()> {
    if !have_root() {
        return Ok(());
    }
    let hosts = Cluster::builder(built_binary()?).hosts(["ash", "birch"]);
    run_scenario(mending_after(hosts.namespaces(), "1s"), |cluster| {
        large_disk(cluster)?;
        cluster.node("ash").kill();
        cluster.operate("failover --host ash")?;
        write_mark(cluster, "db", "birch", 7)?;
        await_alert(cluster, "standby_lost", "no host can take it")?;

        let bytes_sent = || anyhow::Ok(cluster.node("birch").place().traffic()?.sent_bytes);
        let before = bytes_sent()?;
        cluster.node("ash").start()?;
        await_standby(cluster, "db", |it| is_current_on(it, "ash"))?;
        let sent = bytes_sent()? - before;
        ensure!(sent < 4 * MIB, "{sent} bytes were sent");
        assert_eq!(read_mark(cluster, "db", "ash")?, 7);
        Ok(cluster.cli().disk_verify("db")?)
    })
}
