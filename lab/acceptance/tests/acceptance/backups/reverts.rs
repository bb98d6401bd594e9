//! Taking a disk back to a snapshot.

use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Result, ensure};
use serde_json::Value;
use tidewater_acceptance::Connection;
use tidewater_device::Request;
use tidewater_rig::{Cluster, FileSystem, TIMEOUT, have_root, wait_for, wait_until};

use super::snapshots::{Known, snapshots};
use super::vms::create_vm;
use super::{Export, KnownDisk, SIZE_BYTES, index};
use crate::harness::{ClusterExt, MIB, finish, run_scenario, three_hosts, with_cluster};

impl KnownDisk<'_> {
    fn revert(&self, (name, content): &Known) -> Result<()> {
        let line = format!("snapshot revert {} --name {name}", self.name);
        // A client that has just left may still be counted, and a standby may have yet to get the snapshot.
        wait_for("the revert", TIMEOUT, || self.cluster.operate(&line))?;
        self.content.replace(content.clone());
        Ok(())
    }

    fn ensure_current(&self, host: &str) -> Result<()> {
        let (uri, host) = (
            self.cluster.node(host).follow_uri(self.name),
            host.to_owned(),
        );
        Export { uri, host }.ensure_holds(&self.content())
    }
}

#[test]
fn a_disk_goes_back_and_forth_and_its_next_backup_marks_what_has_changed() -> Result<()> {
    with_cluster(|cluster| {
        let disk = KnownDisk::create(cluster, "db", "")?;
        let known = snapshots(&disk, 3)?;
        disk.begin("--name 0")?;
        cluster.operate("backup end db --name 0")?;
        for (round, place) in [1, 0, 2, 2].into_iter().enumerate() {
            let before = disk.content();
            disk.revert(&known[place])?;
            disk.ensure_current("birch")?;
            let marked = disk.marked_since(&round.to_string(), &(round + 1).to_string())?;
            let after = disk.content();
            let blocks = (0..).zip(before.chunks(4096).zip(after.chunks(4096)));
            ensure!(
                blocks
                    .filter(|(_, (one, two))| one != two)
                    .all(|(it, _)| marked.contains(&it))
            );
            disk.ensure_snapshots("ash", &known)?;
        }
        Ok(())
    })
}

#[test]
fn a_revert_whose_holes_do_not_fit_changes_nothing_until_there_is_room() -> Result<()> {
    if !have_root() {
        return Ok(());
    }
    let hosts = three_hosts()?.file_systems(FileSystem::Ext4, 640 * MIB);
    run_scenario(hosts, |cluster| {
        cluster.operate("disk create db --size 256M --host ash")?;
        let connect = || Connection::open(&cluster.node("ash").follow_uri("db"));
        let (guest, ones) = (wait_for("the disk", TIMEOUT, connect)?, vec![1; index(MIB)]);
        (0..256).try_for_each(|piece| guest.write(piece * MIB, &ones))?;
        cluster.operate("snapshot create db --name full")?;
        let (offset, length, fua) = (0, 256 * MIB, true);
        guest.execute(Request::Zero {
            offset,
            length,
            fua,
        })?;
        drop(guest);
        let filler = cluster.node("ash").data_dir().join("ballast");
        fs::write(&filler, vec![1; index(120 * MIB)])?;

        let line = "snapshot revert db --name full";
        // A client that has just left may still be counted.
        wait_until("the refusal", TIMEOUT, || {
            Ok(cluster.refusal(line)?.contains("is too full"))
        })?;
        let first_byte = || wait_for("a read", TIMEOUT, || Ok(connect()?.read(0, 512)?[0]));
        ensure!(first_byte()? == 0);
        fs::remove_file(filler)?;
        wait_for("the revert", TIMEOUT, || cluster.operate(line))?;
        ensure!(first_byte()? == 1);
        Ok(())
    })
}

/// Returns a disk with a snapshot, of which the owner's layer has block 0 with a wrong byte.
fn with_damaged_snapshot<'a>(
    cluster: &'a Cluster,
    standby: Option<&str>,
) -> Result<(KnownDisk<'a>, Known)> {
    let disk = KnownDisk::create(cluster, "db", "")?;
    disk.write([(0, 8192)].into_iter())?;
    standby.map(|flags| disk.protect(flags)).transpose()?;
    cluster.operate("snapshot create db --name good")?;
    let known = ("good".to_owned(), disk.content());
    disk.write([(0, 8192)].into_iter())?;
    let path = cluster.image("db", "ash")?.with_file_name("layer.0");
    let (layer, mut first) = (
        fs::File::options().read(true).write(true).open(path)?,
        [0; 4096],
    );
    wait_until("the old block", TIMEOUT, || {
        Ok(layer.read_exact_at(&mut first, 4096).is_ok() && first == known.1[..4096])
    })?;
    layer.write_all_at(&[!first[0]], 4096)?;
    layer.sync_all()?;
    Ok((disk, known))
}

#[test]
fn a_revert_gets_a_block_that_its_snapshot_has_lost_from_the_standby() -> Result<()> {
    with_cluster(|cluster| {
        let (disk, known) = with_damaged_snapshot(cluster, Some("--to birch"))?;
        disk.revert(&known)?;
        disk.ensure_current("ash")
    })
}

#[test]
fn a_lone_disk_goes_back_to_all_of_a_snapshot_but_the_block_that_this_has_lost() -> Result<()> {
    with_cluster(|cluster| {
        let (disk, known) = with_damaged_snapshot(cluster, None)?;
        disk.revert(&known)?;
        let guest = Connection::open(&cluster.node("ash").follow_uri("db"))?;
        ensure!(guest.read(4096, 4096)? == known.1[4096..8192]);
        ensure!(guest.read(0, 4096).is_err());
        Ok(())
    })
}

#[test]
fn a_disk_that_has_grown_keeps_its_size_and_none_of_its_later_data() -> Result<()> {
    with_cluster(|cluster| {
        let disk = KnownDisk::create(cluster, "db", "")?;
        let known = snapshots(&disk, 1)?;
        cluster.operate(&format!("disk resize db --size {}", 2 * SIZE_BYTES))?;
        disk.content.borrow_mut().resize(index(2 * SIZE_BYTES), 0);
        disk.write([(SIZE_BYTES - 512, 1024), (2 * SIZE_BYTES - MIB, MIB)].into_iter())?;
        disk.revert(&known[0])?;
        disk.content.borrow_mut().resize(index(2 * SIZE_BYTES), 0);
        disk.ensure_current("ash")
    })
}

#[test]
fn a_revert_is_refused_under_a_guest_and_then_outdates_its_memory() -> Result<()> {
    with_cluster(|cluster| {
        let disk = KnownDisk::create(cluster, "db", "")?;
        let known = snapshots(&disk, 1)?;
        let guest = disk.connect()?;
        ensure!(
            cluster
                .refusal("snapshot revert db --name day-0")?
                .contains("a guest on ash")
        );
        drop(guest);

        let attach = || {
            let attached = cluster.operate("disk attach db --host birch")?;
            anyhow::Ok(attached["nbd_uri"].as_str().unwrap_or_default().to_owned())
        };
        let old = attach()?;
        Connection::open(&old)?.write(0, &[7; 512])?;
        disk.revert(&known[0])?;
        ensure!(
            Connection::open(&old)
                .and_then(|it| it.read(0, 512))
                .is_err()
        );
        ensure!(
            cluster
                .refusal("disk attach db --host cedar")?
                .contains("birch")
        );
        ensure!(Connection::open(&attach()?)?.read(0, 512)? == known[0].1[..512]);
        Ok(())
    })
}

/// Orders a revert of all of a disk, and runs `interrupt` once the copy on `host` has a part of it. A limit on the disk's I/O keeps
/// the revert from ending until then. Returns the snapshot, and what the command has said.
fn interrupted(
    disk: &KnownDisk,
    host: &str,
    interrupt: impl FnOnce() -> Result<()>,
) -> Result<(Known, Result<Value>)> {
    let cluster = disk.cluster;
    let overwrite = || disk.write((0..SIZE_BYTES / MIB).map(|piece| (piece * MIB, MIB)));
    overwrite()?;
    let known = snapshots(disk, 1)?.remove(0);
    overwrite()?;
    wait_until("every copy to hold the snapshot", TIMEOUT, || {
        let hosts = &cluster.operate("snapshot list db")?[0]["disks"][0]["hosts"];
        Ok(hosts.as_array().map(Vec::len) == Some(cluster.cli().disk("db")?.copies.len()))
    })?;
    cluster.operate("disk limit db --bandwidth 500KB")?;
    let starts_with = |content: &[u8]| match host {
        "ash" => Ok(fs::read(cluster.image("db", host)?)?[..512] == content[..512]),
        _ => Ok(
            Connection::open(&cluster.node(host).copy_uri("db"))?.read(0, 512)? == content[..512],
        ),
    };
    wait_until("the last writes", TIMEOUT, || starts_with(&disk.content()))?;
    let answer = thread::scope(|scope| {
        let revert = scope.spawn(|| cluster.operate("snapshot revert db --name day-0"));
        // A reader of the standby counts as a guest, and would have the order refused.
        wait_until("the order", TIMEOUT, || {
            Ok(cluster.operate("disk show db")?["reverting_to"] == "day-0")
        })?;
        wait_until("the revert to begin", TIMEOUT, || starts_with(&known.1))?;
        for line in [
            "disk attach db --host ash --force",
            "snapshot delete db --name day-0",
            "snapshot create db --name halfway",
            "backup begin db --name halfway",
        ] {
            ensure!(cluster.refusal(line)?.contains("being reverted"));
        }
        ensure!(cluster.operate("disk show db")?["reverting_to"] == "day-0");
        interrupt()?;
        lift_limit(cluster)?;
        Ok(revert.join().expect("it does not panic"))
    })?;
    disk.content.replace(known.1.clone());
    Ok((known, answer))
}

fn lift_limit(cluster: &Cluster) -> Result<()> {
    wait_for("the limit to be lifted", TIMEOUT, || {
        cluster.operate("disk limit db --bandwidth none").map(drop)
    })
}

/// Checks that the first read that `host` answers finds the end of the disk reverted, and then checks all of it.
fn ensure_first_read(disk: &KnownDisk, host: &str) -> Result<()> {
    let (uri, offset) = (disk.cluster.node(host).follow_uri("db"), SIZE_BYTES - 512);
    let last = wait_for("a read", TIMEOUT, || {
        Connection::open(&uri)?.read(offset, 512)
    })?;
    ensure!(last == disk.content()[index(offset)..]);
    disk.ensure_current(host)
}

/// Like [`interrupted`], where the revert must end well on `host` all the same.
fn ends_on(disk: &KnownDisk, host: &str, interrupt: impl FnOnce() -> Result<()>) -> Result<()> {
    let (known, answer) = interrupted(disk, "ash", interrupt)?;
    answer?;
    ensure_first_read(disk, host)?;
    disk.ensure_snapshots(host, &[known])
}

#[test]
fn a_revert_goes_on_after_crashes() -> Result<()> {
    with_cluster(|cluster| {
        ends_on(&KnownDisk::create(cluster, "db", "")?, "ash", || {
            let nodes = ["ash", "controller-0"].map(|it| cluster.node(it));
            nodes.iter().for_each(|it| it.kill());
            nodes.iter().rev().try_for_each(|it| it.start())
        })
    })
}

#[test]
fn a_revert_goes_on_after_a_move() -> Result<()> {
    with_cluster(|cluster| {
        ends_on(&KnownDisk::create(cluster, "db", "")?, "birch", || {
            cluster.move_to("db", "birch").map(drop)
        })
    })
}

#[test]
fn a_revert_is_ended_by_the_standby_that_takes_over_halfway() -> Result<()> {
    with_cluster(|cluster| {
        let disk = KnownDisk::create(cluster, "db", "")?;
        disk.protect("--to birch --sync")?;
        ends_on(&disk, "birch", || {
            cluster.node("ash").kill();
            cluster.operate("standby promote db").map(drop)
        })
    })
}

/// Has an async standby on birch die halfway through a revert, which ends without it. Then the owner dies, and birch returns.
fn strand_standby(disk: &KnownDisk, meanwhile: impl FnOnce() -> Result<()>) -> Result<()> {
    let [ash, birch] = ["ash", "birch"].map(|it| disk.cluster.node(it));
    let kill = || {
        birch.kill();
        Ok(())
    };
    interrupted(disk, "birch", kill)?.1?;
    disk.ensure_current("ash")?;
    ash.kill();
    meanwhile()?;
    birch.start()
}

/// Runs `line`, which must give the disk to birch, exit 3, and keep guests out until an operator has chosen.
fn start_halted(disk: &KnownDisk, line: &str) -> Result<()> {
    let (cluster, advice) = (disk.cluster, "tidewater snapshot revert db --abandon");
    wait_until("the start", TIMEOUT, || {
        let output = cluster.begin(line)?.wait_with_output()?;
        ensure!(!output.status.success(), "it has exited 0");
        Ok(output.status.code() == Some(3)
            && String::from_utf8_lossy(&output.stdout).contains(advice))
    })?;
    ensure!(cluster.cli().disk("db")?.owner == "birch");
    ensure!(cluster.operate("disk list --unserved")?[0]["name"] == "db");
    ensure!(
        cluster
            .refusal("disk attach db --host birch --force")?
            .contains("half reverted")
    );
    wait_until("the alert", TIMEOUT, || {
        Ok((cluster.cli().alerts()?.iter()).any(|it| it.message.contains(advice)))
    })
}

#[test]
fn a_standby_with_half_of_a_revert_keeps_guests_out_until_it_is_reverted_again() -> Result<()> {
    with_cluster(|cluster| {
        let disk = KnownDisk::create(cluster, "db", "")?;
        disk.protect("--to birch")?;
        strand_standby(&disk, || Ok(()))?;
        let copy = wait_for("a recovery", TIMEOUT, || {
            cluster.operate("disk recover db --as copy")
        })?;
        ensure!(copy["recovered_from"]["is_unfinished"] == true);
        wait_until("the dry run's warning", TIMEOUT, || {
            let (code, plan) =
                finish(cluster.begin("failover --host ash --accept-loss 1h --dry-run")?)?;
            ensure!(code == Some(1), "{plan}");
            Ok(plan["blocked"].to_string().contains("--abandon"))
        })?;
        start_halted(&disk, "failover --host ash --accept-loss 1h")?;
        wait_for("the revert", TIMEOUT, || {
            cluster.operate("snapshot revert db --name day-0")
        })?;
        ensure_first_read(&disk, "birch")
    })
}

#[test]
fn a_standby_with_half_of_a_revert_to_a_deleted_snapshot_can_be_taken_as_it_is() -> Result<()> {
    with_cluster(|cluster| {
        let disk = KnownDisk::create(cluster, "db", "")?;
        disk.protect("--to birch")?;
        strand_standby(&disk, || disk.delete_snapshot("day-0"))?;
        let read_all = |uri: &str| Connection::open(uri)?.read(0, u32::try_from(SIZE_BYTES)?);
        let birch = cluster.node("birch");
        let held = wait_for("the standby", TIMEOUT, || read_all(&birch.copy_uri("db")))?;
        start_halted(&disk, "failover --host ash --accept-loss 1h")?;
        cluster.operate("snapshot revert db --abandon")?;
        ensure!(wait_for("a read", TIMEOUT, || read_all(&birch.follow_uri("db")))? == held);
        Ok(())
    })
}

#[test]
fn a_standby_ends_a_revert_that_the_registry_has_forgotten() -> Result<()> {
    with_cluster(|cluster| {
        let disk = KnownDisk::create(cluster, "db", "")?;
        disk.protect("--to birch")?;
        let restore = crate::registries::back_up(cluster)?;
        strand_standby(&disk, || {
            restore().and_then(|()| cluster.node("controller-0").start())
        })?;
        wait_for("the waiver", TIMEOUT, || cluster.operate("host waive ash"))?;
        // The record does not know of the revert, and takes an attachment that no owner can confirm.
        wait_until("an attachment", TIMEOUT, || {
            let hasty = cluster.cli().with_timeout(Duration::from_secs(2));
            let _unconfirmed = hasty.run(&["disk", "attach", "db", "--host", "birch", "--force"]);
            Ok(cluster.operate("disk show db")?["writer"] == "birch")
        })?;
        cluster.node("ash").wipe()?;
        cluster.node("ash").start()?;
        wait_until("the warning", TIMEOUT, || {
            let reason = cluster.operate("disk show db")?["waiting"]["reason"].to_string();
            Ok(reason.contains("birch may lack the end of a revert"))
        })?;
        wait_for("the start", TIMEOUT, || {
            cluster.operate("disk force-start db --use birch")
        })?;
        ensure_first_read(&disk, "birch")
    })
}

#[test]
fn a_revert_whose_snapshot_is_lost_raises_an_alert_and_can_be_abandoned() -> Result<()> {
    with_cluster(|cluster| {
        let (disk, ash) = (KnownDisk::create(cluster, "db", "")?, cluster.node("ash"));
        let (_, answer) = interrupted(&disk, "ash", || {
            ash.kill();
            let is_layer = |it: &PathBuf| it.to_string_lossy().contains("/layer.");
            (ash.data_files()?.into_iter().filter(is_layer))
                .try_for_each(|it| fs::remove_file(ash.data_dir().join(it)))?;
            ash.start()?;
            wait_until("the alert", TIMEOUT, || {
                let advice = "tidewater snapshot revert db --abandon";
                Ok((cluster.cli().alerts()?.iter()).any(|it| it.message.contains(advice)))
            })?;
            cluster.operate("snapshot revert db --abandon").map(drop)
        })?;
        ensure!(answer.is_err_and(|it| format!("{it:#}").contains("given up")));
        disk.change().map(drop)
    })
}

#[test]
fn all_the_disks_of_a_protected_vm_go_back_and_get_a_new_common_point() -> Result<()> {
    with_cluster(|cluster| {
        let disks = create_vm(cluster)?;
        cluster.operate("vm protect shop --to birch")?;
        disks.iter().try_for_each(KnownDisk::await_standby)?;
        cluster.operate("snapshot create --vm shop --name monday")?;
        let contents = Vec::from_iter(disks.iter().map(KnownDisk::content));
        disks.iter().try_for_each(|it| it.change().map(drop))?;
        wait_for("the revert", TIMEOUT, || {
            cluster.operate("snapshot revert --vm shop --name monday")
        })?;

        let begun = cluster.operate("backup begin --vm shop --name after")?;
        for (place, (disk, content)) in disks.iter().zip(contents).enumerate() {
            Export::parse(&begun["disks"][place])?.ensure_holds(&content)?;
            disk.content.replace(content);
            disk.ensure_current("ash")?;
            disk.await_standby()?;
        }
        Ok(())
    })
}

#[test]
fn a_revert_is_on_an_async_standby_when_it_ends() -> Result<()> {
    with_cluster(|cluster| {
        let disk = KnownDisk::create(cluster, "db", "")?;
        disk.protect("--to birch")?;
        let known = snapshots(&disk, 2)?;
        // The second has nothing to write.
        (0..2).try_for_each(|_| disk.revert(&known[0]))?;
        cluster.node("ash").kill();
        cluster.operate("failover --host ash --accept-loss 1h")?;
        disk.ensure_current("birch")
    })
}
