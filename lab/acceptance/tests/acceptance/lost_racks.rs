//! `failover --rack`, its dry run, and losses that an operator accepts.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use tidewater_acceptance::{Connection, Guest, Layout, Pattern};
use tidewater_rig::{
    Builder, Cluster, Node, StandbyState, TIMEOUT, built_binary, wait_for, wait_until,
};

use crate::harness::{ClusterExt, MIB, finish, hosts_in_memory, run_scenario};
use crate::in_sync::{InSync, run_with_sync_standbys};
use crate::kept_copies::await_alert;

const LOST: [&str; 8] = ["a", "b", "c", "d", "e", "f", "g", "h"];

fn two_racks() -> Result<Builder> {
    let builder = Cluster::builder(built_binary()?).under("/dev/shm");
    let builder = LOST.iter().fold(builder, |it, host| it.host(*host, "lost"));
    Ok(builder
        .host("x", "safe")
        .host("y", "safe")
        .host("z", "safe"))
}

fn attach(cluster: &Cluster, disk: &str, host: &str) -> Result<String> {
    let attachment = cluster.operate(&format!("disk attach {disk} --host {host}"))?;
    Ok(attachment["nbd_uri"].as_str().context("no URI")?.to_owned())
}

fn names(list: &Value, field: &str) -> Vec<String> {
    let items = list.as_array().into_iter().flatten();
    let mut names = Vec::from_iter(
        items
            .filter_map(|it| it.get(field).unwrap_or(it).as_str())
            .map(str::to_owned),
    );
    names.sort_unstable();
    names
}

#[test]
fn a_rack_of_eight_dies_under_load_and_one_command_serves_its_disks_within_five_seconds()
-> Result<()> {
    run_with_sync_standbys(two_racks, |cluster| {
        let mut disks = Vec::new();
        for (index, host) in LOST.into_iter().enumerate() {
            for part in ["data", "root"] {
                let disk = format!("{host}-{part}");
                cluster.operate(&format!(
                    "disk create {disk} --size 16M --host {host} --vm {host}"
                ))?;
                // Half of the guests run on a neighbour, whose failover must wait for that of their disks.
                let uri = attach(cluster, &disk, LOST[index | 1])?;
                let guest = Guest::install(Layout::scattered(16 * MIB, 2 * MIB), &uri)?;
                cluster.operate(&format!("disk limit {disk} --iops 200"))?;
                cluster.operate(&format!("standby add {disk} --sync"))?;
                disks.push((disk, guest, uri));
            }
        }
        let all = Vec::from_iter(disks.iter().map(|(disk, ..)| disk.as_str()));
        let in_sync = InSync::reach(cluster, &all)?;
        let writers = disks
            .iter()
            .map(|(_, guest, uri)| guest.start(uri, Pattern::FlushHeavy));
        let writers = writers.collect::<Result<Vec<_>>>()?;
        LOST.iter().for_each(|host| cluster.node(host).kill());

        let began = Instant::now();
        let answer = finish(cluster.begin("failover --rack lost")?)?;
        let took = began.elapsed();
        let (code, result) = in_sync.unless_given_up(answer)?;
        println!("the failover took {took:?}");
        ensure!(
            code == Some(0) && took < Duration::from_secs(5),
            "{took:?}: {result}"
        );
        ensure!(
            names(&result["promoted"], "") == all && names(&result["fenced"], "") == all,
            "{result}"
        );
        writers.into_iter().for_each(|it| drop(it.stop()));
        for (disk, guest, _) in &disks {
            guest.verify(&cluster.node("x").follow_uri(disk))?;
        }
        ensure!(cluster.operate("status")?["unserved_disks"] == 0);
        Ok(())
    })
}

#[test]
fn an_accepted_loss_is_within_the_dry_runs_and_the_disk_stays_what_it_was() -> Result<()> {
    run_scenario(hosts_in_memory()?.namespaces(), |cluster| {
        for (disk, vm) in [("db", "db"), ("root", "web"), ("data", "web")] {
            cluster.operate(&format!(
                "disk create {disk} --size 8M --host ash --vm {vm}"
            ))?;
        }
        cluster.operate("disk limit db --iops 500")?;
        cluster.operate("standby add db --to cedar")?;
        cluster.operate("vm protect web --to cedar")?;
        for disk in ["db", "root", "data"] {
            (cluster.cli()).wait_for_standby(disk, StandbyState::Current)?;
        }
        let uri = attach(cluster, "db", "ash")?;
        let (before, old_guest) = (cluster.operate("disk show db")?, Connection::open(&uri)?);

        // The guest counts in its first sector, and goes on for eight seconds after its rack's switch has failed.
        let mut written_at = Vec::new();
        let mut count_for = |seconds| {
            let end = Instant::now() + Duration::from_secs(seconds);
            while Instant::now() < end {
                old_guest.write(0, &(written_at.len() as u64 + 1).to_le_bytes().repeat(64))?;
                written_at.push(Instant::now());
            }
            anyhow::Ok(())
        };
        count_for(1)?;
        cluster.partition(&["ash"], &["cedar", "controller-0"])?;
        count_for(8)?;
        cluster.node("ash").pause()?;
        let died_at = Instant::now();

        let plan = |flags: &str| {
            finish(cluster.begin(&format!("failover --rack north --dry-run{flags}"))?)
        };
        let (code, refusal) = plan("")?;
        ensure!(
            code == Some(1) && names(&refusal["losses"], "disk") == ["db"],
            "{refusal}"
        );
        let seconds = refusal["losses"][0]["loss_seconds"]
            .as_u64()
            .context("no loss")?;
        ensure!(refusal["refused"].to_string().contains("--accept-loss 3m"));
        ensure!(names(&cluster.operate("disk list --unserved")?, "name") == ["data", "db", "root"]);
        let (_, stingy) = finish(cluster.begin(&format!(
            "failover --host ash --accept-loss {}s",
            seconds - 1
        ))?)?;
        ensure!(stingy["promoted"] == json!([]), "{stingy}");
        let (_, planned) = plan(" --accept-loss 3m")?;

        let (code, done) = finish(cluster.begin("failover --rack north --accept-loss 3m")?)?;
        ensure!(
            code == Some(1) && done["promoted"] == json!(["db"]),
            "{done}"
        );
        for field in [
            "/promoted",
            "/losses/0/point_taken_at",
            "/fenced",
            "/refused",
        ] {
            ensure!(
                done.pointer(field)
                    .is_some_and(|it| !it.is_null() && Some(it) == planned.pointer(field)),
                "{done} differs from {planned}"
            );
        }
        // Each disk's own point would tear the protected VM.
        ensure!(
            done["refused"].to_string().contains("vm recover web"),
            "{done}"
        );
        ensure!(cluster.operate("status")?["unserved_disks"] == 2);
        let after = cluster.operate("disk show db")?;
        ensure!(
            after["owner"] == "cedar" && after["fenced"] == json!(["ash"]),
            "{after}"
        );
        for field in ["id", "serial", "vm", "limits"] {
            ensure!(
                !before[field].is_null() && after[field] == before[field],
                "{field} of {after}"
            );
        }
        let new_guest = Connection::open(&attach(cluster, "db", "cedar")?)?;
        let kept = u64::from_le_bytes(new_guest.read(0, 512)?[..8].try_into()?);
        let lost = died_at - written_at[usize::try_from(kept)?];
        ensure!(
            (7..seconds).contains(&lost.as_secs()),
            "{lost:?} were lost, and {seconds} s accepted"
        );

        new_guest.write(0, &[0xff; 512])?;
        cluster.heal()?;
        cluster.node("ash").resume()?;
        await_alert(cluster, "copy_kept", "ash")?;
        wait_until("the old guest's end", TIMEOUT, || {
            Ok(old_guest.write(0, &[1; 512]).is_err())
        })?;
        ensure!(new_guest.read(0, 512)? == [0xff; 512][..]);
        Ok(())
    })
}

#[test]
fn no_loss_is_accepted_while_the_owner_still_streams_to_its_standby() -> Result<()> {
    run_scenario(hosts_in_memory()?.namespaces(), |cluster| {
        cluster.small_disk("db", "ash")?;
        cluster.operate("standby add db --to cedar")?;
        (cluster.cli()).wait_for_standby("db", StandbyState::Current)?;
        cluster.partition(&["ash"], &["controller-0"])?;
        let (code, result) = finish(cluster.begin("failover --host ash --accept-loss 1h")?)?;
        ensure!(
            code == Some(1) && result["refused"].to_string().contains("still streams"),
            "{result}"
        );

        cluster.node("ash").kill();
        wait_until("the standby's word", TIMEOUT, || {
            Ok(finish(cluster.begin("failover --host ash --accept-loss 1h")?)?.0 == Some(0))
        })?;
        ensure!(cluster.cli().disk("db")?.owner == "cedar");
        Ok(())
    })
}

#[test]
fn a_loss_is_accepted_after_a_cold_start_and_a_waiver() -> Result<()> {
    run_scenario(hosts_in_memory()?, |cluster| {
        cluster.small_disk("db", "ash")?;
        Connection::open(&cluster.node("ash").follow_uri("db"))?.write(0, &[7; 512])?;
        cluster.operate("standby add db --to cedar")?;
        (cluster.cli()).wait_for_standby("db", StandbyState::Current)?;
        // The standby's host keeps the lag for the next leader, and is told of it in the answers to its reports.
        cluster.node("ash").kill();
        await_alert(cluster, "host_down", "ash")?;
        cluster.node("controller-0").restart()?;

        wait_for("the waiver", TIMEOUT, || cluster.operate("host waive ash"))?;
        cluster.operate("failover --host ash --accept-loss 1h")?;
        let disk = Connection::open(&cluster.node("cedar").follow_uri("db"))?;
        ensure!(disk.read(0, 512)? == [7; 512][..]);
        Ok(())
    })
}

/// The logs of the host's standbys, each with its content.
fn logs(host: &Node) -> Result<Vec<(PathBuf, Vec<u8>)>> {
    let is_log = |path: &PathBuf| path.ends_with("standby.0") || path.ends_with("standby.1");
    let paths = (host.data_files()?.into_iter().filter(is_log)).map(|it| host.data_dir().join(it));
    // A new stream replaces these files.
    Ok(Vec::from_iter(
        paths.filter_map(|it| Some((it.clone(), fs::read(it).ok()?))),
    ))
}

/// How much those logs hold, other than zeroes.
fn staged_bytes(host: &Node) -> Result<u64> {
    let logs = logs(host)?;
    let blocks = logs.iter().flat_map(|(_, log)| log.chunks_exact(4096));
    Ok(4096 * blocks.filter(|it| **it != [0; 4096]).count() as u64)
}

#[test]
fn a_standby_whose_log_is_damaged_is_not_started() -> Result<()> {
    run_scenario(hosts_in_memory()?, |cluster| {
        cluster.operate("disk create db --size 64M --host ash")?;
        cluster.operate("standby add db --to cedar")?;
        (cluster.cli()).wait_for_standby("db", StandbyState::Current)?;
        let (cedar, point) = (cluster.node("cedar"), "point-while-folding");
        cedar.kill();
        let guest = Connection::open(&cluster.node("ash").follow_uri("db"))?;
        // The start of a log is also kept in memory.
        for piece in 0..48 {
            guest.write(piece * MIB, &vec![1 + u8::from(piece == 40); 1 << 20])?;
        }
        let written_at = Instant::now();
        cedar.stall_at(point, 10 * TIMEOUT)?;
        cedar.start()?;
        wait_until("the standby to stall", TIMEOUT, || {
            Ok(!cedar.is_stall_pending(point))
        })?;
        wait_until("a point with that write", TIMEOUT, || {
            let seconds = written_at.elapsed().as_secs_f64();
            let lag = cluster.operate("disk show db")?["standby"]["lag_seconds"].as_f64();
            Ok(lag.is_some_and(|it| it < seconds))
        })?;
        let (path, block) = wait_for("the write in the log", TIMEOUT, || {
            let find = |(path, log): (PathBuf, Vec<u8>)| {
                Some((path, log.chunks(4096).position(|it| *it == [2; 4096])?))
            };
            logs(cedar)?
                .into_iter()
                .find_map(find)
                .context("it is not there")
        })?;
        cluster.node("ash").kill();
        let log = fs::OpenOptions::new().write(true).open(path)?;
        // The log can make up for one bad block, and not for this many.
        log.write_all_at(&[3; 128 << 10], 4096 * block as u64)?;
        cedar.end_stall(point)?;

        let (code, result) = finish(cluster.begin("failover --host ash --accept-loss 1h")?)?;
        ensure!(
            code == Some(1) && cluster.cli().disk("db")?.owner == "ash",
            "{result}"
        );
        Ok(())
    })
}

#[test]
fn a_standby_that_has_restarted_in_a_catch_up_takes_over_at_its_last_point() -> Result<()> {
    run_scenario(hosts_in_memory()?.namespaces().egress_mbit(20), |cluster| {
        cluster.operate("disk create db --size 64M --host ash")?;
        let guest = Connection::open(&cluster.node("ash").follow_uri("db"))?;
        guest.write(0, &[1; 4096])?;
        cluster.operate("standby add db --to cedar")?;
        (cluster.cli()).wait_for_standby("db", StandbyState::Current)?;
        cluster.node("cedar").kill();
        let mut noise = vec![0; usize::try_from(MIB)?];
        for offset in 0..16 {
            fastrand::fill(&mut noise);
            guest.write(offset * MIB, &noise)?;
        }
        // The link fails for good in the middle of the catch-up, so the standby stays there however late the test looks.
        let [ash, cedar] = ["ash", "cedar"].map(|it| cluster.node(it));
        (cluster.network()).block_after(ash.place(), cedar.place(), 12 * MIB)?;
        cedar.start()?;
        wait_until("a part of the catch-up", TIMEOUT, || {
            Ok(staged_bytes(cedar)? >= 2 * MIB)
        })?;
        cluster.node("ash").kill();
        cluster.node("cedar").kill();
        cluster.node("cedar").start()?;

        cluster.operate("failover --host ash --accept-loss 1h")?;
        let disk = Connection::open(&cluster.node("cedar").follow_uri("db"))?;
        for offset in 0..16 {
            let data = disk.read(offset * MIB, u32::try_from(MIB)?)?;
            let (head, rest) = data.split_at(4096);
            ensure!(head == [u8::from(offset == 0); 4096] && rest.iter().all(|it| *it == 0));
        }
        Ok(())
    })
}
