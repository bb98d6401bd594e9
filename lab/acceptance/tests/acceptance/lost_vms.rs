//! `failover --accept-loss` for a protected VM, whose disks all go back to their common point.

use std::fs;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use tidewater_acceptance::Connection;
use tidewater_rig::{Cluster, StandbyState, TIMEOUT, wait_for, wait_until};

use crate::harness::{ClusterExt, MIB, finish, hosts_in_memory, run_scenario};

const DISKS: [&str; 2] = ["data", "root"];
const FAIL_OVER: &str = "failover --host ash --accept-loss 1h";
const STALL: &str = "standby-before-rewind";
/// The link takes a minute for this.
const NOISE_MIB: u64 = 14;

fn first_byte(uri: &str) -> Result<u8> {
    Ok(Connection::open(uri)?.read(0, 512)?[0])
}

/// Runs `scenario` once ash has died. The VM's common point has ones, the standby of `root` has gone on to twos, and that of
/// `data` is in a catch-up. The scenario is given the time of the first write after the common point.
fn with_dead_owner(scenario: impl FnOnce(&Cluster, Instant) -> Result<()>) -> Result<()> {
    run_scenario(hosts_in_memory()?.namespaces().egress_mbit(2), |cluster| {
        let (ash, cedar) = (cluster.node("ash"), cluster.node("cedar"));
        let write = |disk, offset, data: &[u8]| {
            Connection::open(&ash.follow_uri(disk))?.write(offset, data)
        };
        for disk in DISKS {
            cluster.operate(&format!(
                "disk create {disk} --size 16M --host ash --vm web"
            ))?;
            write(disk, 0, &[1; 4096])?;
        }
        cluster.operate("vm protect web --to cedar")?;
        for disk in DISKS {
            (cluster.cli()).wait_for_standby(disk, StandbyState::Current)?;
        }
        cedar.kill();
        write("root", 0, &[2; 8192])?;
        let first_lost_at = Instant::now();
        write("data", 0, &[2; 8192])?;
        let mut noise = vec![0; usize::try_from(MIB)?];
        for offset in 1..=NOISE_MIB {
            fastrand::fill(&mut noise);
            write("data", offset * MIB, &noise)?;
        }
        cedar.start()?;
        wait_until("the standby of root to go on alone", TIMEOUT, || {
            cluster.operate("disk recover root --as own")?;
            let found = first_byte(&cedar.follow_uri("own"))?;
            cluster.operate("disk delete own --force")?;
            Ok(found == 2)
        })?;
        ash.kill();
        wait_for("a dry run that passes", TIMEOUT, || {
            cluster.operate(&format!("{FAIL_OVER} --dry-run"))
        })?;
        scenario(cluster, first_lost_at)
    })
}

fn ensure_common_point(cluster: &Cluster) -> Result<()> {
    for disk in DISKS {
        let uri = cluster.node("cedar").follow_uri(disk);
        let guest = wait_for("the disk", TIMEOUT, || Connection::open(&uri))?;
        ensure!(guest.read(0, 4096)? == [1; 4096][..], "{disk}");
        for offset in (1..=NOISE_MIB).map(|it| it * MIB).chain([4096]) {
            ensure!(guest.read(offset, 4096)? == [0; 4096][..], "{disk}");
        }
    }
    Ok(())
}

/// Orders the failover, and returns once one standby has gone back while the other is stalled.
fn stop_halfway(cluster: &Cluster) -> Result<()> {
    let cedar = cluster.node("cedar");
    cedar.stall_at(STALL, Duration::from_secs(3600))?;
    let mut command = cluster.begin(FAIL_OVER)?;
    wait_until("one standby to go back", TIMEOUT, || {
        Ok(!cedar.is_stall_pending(STALL) && cedar.log()?.contains("has gone back"))
    })?;
    command.kill()?;
    command.wait()?;
    ensure!(cluster.operate("status")?["unserved_disks"] == 2);
    Ok(())
}

#[test]
fn a_protected_vm_starts_under_its_own_names_from_its_common_point() -> Result<()> {
    with_dead_owner(|cluster, first_lost_at| {
        let serials = || {
            DISKS.map(|it| Some(cluster.operate(&format!("disk show {it}")).ok()?["serial"].take()))
        };
        let (before, lost) = (serials(), first_lost_at.elapsed());
        let plan = cluster.operate(&format!("{FAIL_OVER} --dry-run"))?;
        let done = cluster.operate(FAIL_OVER)?;
        let point = plan["losses"][0]["point_taken_at"]
            .as_str()
            .context("no point")?;
        for shown in [&plan, &done] {
            let losses = shown["losses"].as_array().context("no losses")?;
            let is_true = |it: &Value| {
                it["point_taken_at"] == point && it["loss_seconds"].as_u64() > Some(lost.as_secs())
            };
            ensure!(
                losses.len() == 2 && losses.iter().all(is_true),
                "{lost:?}: {shown}"
            );
        }
        ensure_common_point(cluster)?;
        ensure!(before.iter().all(Option::is_some) && serials() == before);
        ensure!(cluster.operate("status")?["unserved_disks"] == 0);

        cluster.operate("vm protect web --to birch")?;
        for disk in DISKS {
            (cluster.cli()).wait_for_standby(disk, StandbyState::Current)?;
        }
        Ok(())
    })
}

#[test]
fn a_start_from_the_common_point_outlasts_a_crash_and_a_restore_halfway() -> Result<()> {
    with_dead_owner(|cluster, _| {
        stop_halfway(cluster)?;
        let restore = crate::registries::back_up(cluster)?;
        cluster.node("cedar").kill();
        cluster.node("cedar").start()?;
        ensure_common_point(cluster)?;

        // The restored registry asks for the start again, which must not undo a guest's write.
        let uri = cluster.node("cedar").follow_uri("root");
        Connection::open(&uri)?.write(0, &[3; 4096])?;
        restore()?;
        cluster.node("controller-0").start()?;
        cluster.node("cedar").restart()?;
        ensure!(wait_for("the disk", TIMEOUT, || first_byte(&uri))? == 3);
        Ok(())
    })
}

#[test]
fn after_a_forgotten_start_the_disks_wait_and_their_old_owner_mends_the_standbys() -> Result<()> {
    with_dead_owner(|cluster, _| {
        let restore = crate::registries::back_up(cluster)?;
        stop_halfway(cluster)?;
        restore()?;
        cluster.node("cedar").end_stall(STALL)?;
        wait_until("the other standby to go back", TIMEOUT, || {
            Ok(cluster
                .node("cedar")
                .log()?
                .matches("has gone back")
                .count()
                == 2)
        })?;
        cluster.node("controller-0").start()?;
        cluster.node("ash").start()?;
        for disk in DISKS {
            wait_until("the disk to wait", TIMEOUT, || {
                let shown = cluster.operate(&format!("disk show {disk}"))?;
                Ok(shown.to_string().contains("must start from one host"))
            })?;
            cluster.operate(&format!("disk force-start {disk} --use ash"))?;
            ensure!(first_byte(&cluster.node("ash").follow_uri(disk))? == 2);
        }
        wait_until("the standby of root to be mended", TIMEOUT, || {
            Ok(cluster.operate("disk verify root")?["equal"] == json!(true))
        })
    })
}

#[test]
fn a_standby_that_has_lost_the_common_point_holds_its_vm_until_an_operator_decides() -> Result<()> {
    with_dead_owner(|cluster, _| {
        let cedar = cluster.node("cedar");
        stop_halfway(cluster)?;
        cedar.kill();
        let pins = cedar
            .data_files()?
            .into_iter()
            .filter(|it| it.ends_with("pins"));
        pins.map(|it| cedar.data_dir().join(it))
            .try_for_each(fs::remove_file)?;
        cedar.start()?;
        wait_until("the command to say why it cannot end", TIMEOUT, || {
            let said = finish(cluster.begin(FAIL_OVER)?)?.1;
            Ok(said.to_string().contains("--own-point"))
        })?;
        ensure!(cluster.operate("status")?["unserved_disks"] == 2);
        for disk in DISKS {
            cluster.operate(&format!("disk force-start {disk} --own-point"))?;
        }
        ensure!(first_byte(&cedar.follow_uri("data"))? == 1);
        Ok(())
    })
}

#[test]
fn if_one_disk_was_served_before_the_start_was_forgotten_the_other_is_sent_to_join_it() -> Result<()>
{
    with_dead_owner(|cluster, _| {
        let (restore, cedar) = (crate::registries::back_up(cluster)?, cluster.node("cedar"));
        cedar.stall_at("rewound-before-swap", Duration::from_secs(3600))?;
        let mut command = cluster.begin(FAIL_OVER)?;
        let late = wait_for("one disk to be served", TIMEOUT, || {
            let is_served = |disk| {
                let shown = cluster.operate(&format!("disk show {disk}"))?;
                anyhow::Ok(shown["owner"] == "cedar" && shown["serving"] == true)
            };
            let late = usize::from(is_served(DISKS[0])?);
            ensure!(is_served(DISKS[1 - late])? && !cedar.is_stall_pending("rewound-before-swap"));
            Ok(DISKS[late])
        })?;
        command.kill()?;
        command.wait()?;
        restore()?;
        cedar.kill();
        cedar.start()?;
        cluster.node("controller-0").start()?;
        cluster.node("ash").start()?;
        let advice = format!("disk force-start {late} --use cedar --own-point");
        wait_until("the advice", TIMEOUT, || {
            let shown = cluster.operate(&format!("disk show {late}"))?;
            Ok(shown["waiting"]["command"] == format!("tidewater {advice}"))
        })?;
        let refusal = cluster.refusal(&format!("disk force-start {late} --use ash"))?;
        ensure!(refusal.contains("does not fit"), "{refusal}");
        cluster.operate(&advice)?;
        ensure_common_point(cluster)
    })
}
