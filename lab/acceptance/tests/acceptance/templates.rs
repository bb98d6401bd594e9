//! `disk create`, with a template to copy or without a host.

use std::fs;
use std::process::Child;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tidewater_acceptance::{Connection, Guest, Layout, Pattern};
use tidewater_device::Request;
use tidewater_rig::image::ensure_identical;
use tidewater_rig::{Cluster, FileSystem, PowerLoss, TIMEOUT, have_root, wait_for, wait_until};

use crate::harness::{ClusterExt, GIB, MIB, finish, run_scenario, three_hosts, with_cluster};

/// A template of this many MiB has a counter at the start of each.
const COUNTERS: u64 = 96;
const STALL: Duration = Duration::from_secs(2);

fn on_file_systems(kind: FileSystem, scenario: impl FnOnce(&Cluster) -> Result<()>) -> Result<()> {
    if !have_root() {
        return Ok(());
    }
    run_scenario(three_hosts()?.file_systems(kind, GIB), scenario)
}

fn template(cluster: &Cluster) -> Result<Guest> {
    cluster.disk_with("base", "ash", Layout::scattered(GIB + 512, 64 * MIB))
}

/// Starts to copy `base` as `disk`, and returns once `host` has stalled in the middle of that.
fn begin_and_stall(cluster: &Cluster, disk: &str, host: &str, stall: Duration) -> Result<Child> {
    let node = cluster.node(host);
    node.stall_at("while-filling", stall)?;
    let command = cluster.begin(&format!("disk create {disk} --from base --host {host}"))?;
    wait_until("the copy to stall", TIMEOUT, || {
        Ok(!node.is_stall_pending("while-filling"))
    })?;
    Ok(command)
}

#[test]
fn a_half_filled_image_is_deleted_although_the_registry_has_forgotten_it() -> Result<()> {
    with_cluster(|cluster| {
        let birch = cluster.node("birch");
        template(cluster)?;
        let mut command = begin_and_stall(cluster, "db", "birch", TIMEOUT)?;
        command.kill()?;
        command.wait()?;
        birch.kill();
        let count = || anyhow::Ok(fs::read_dir(birch.data_dir().join("copies"))?.count());
        ensure!(count()? == 1);

        cluster.replace_registry(None)?;
        birch.start()?;
        wait_until("the image to be deleted", TIMEOUT, || Ok(count()? == 0))
    })
}

#[test]
fn a_complete_copy_is_kept_although_it_has_the_mark_of_a_half_filled_one() -> Result<()> {
    with_cluster(|cluster| {
        let birch = cluster.node("birch");
        cluster.cli().disk_create("db", MIB, "birch")?;
        let connect = || Connection::open(&birch.follow_uri("db"));
        let guest = connect()?;
        guest.write(0, &[7; 4096])?;
        guest.execute(Request::Flush)?;
        drop(guest);
        birch.kill();
        let image = cluster.image("db", "birch")?;
        fs::write(image.with_file_name("filling"), "")?;
        birch.start()?;
        wait_until("the mark to be removed", TIMEOUT, || {
            Ok(!image.with_file_name("filling").exists())
        })?;
        let found = wait_for("the disk to be served", TIMEOUT, || {
            connect()?.read(0, 4096)
        })?;
        ensure!(found[..] == [7; 4096]);
        Ok(())
    })
}

fn ensure_created(command: Child) -> Result<()> {
    let (code, answer) = finish(command)?;
    ensure!(code == Some(0), "it exited with {code:?}: {answer}");
    Ok(())
}

/// Makes `base`, and runs `scenario` while a guest sets each counter in turn to the number of its round.
/// It trims the block behind each counter in even rounds, and fills it in odd ones.
fn while_counting(cluster: &Cluster, scenario: impl FnOnce() -> Result<()>) -> Result<()> {
    cluster.cli().disk_create("base", COUNTERS * MIB, "ash")?;
    let connection = Connection::open(&cluster.node("cedar").follow_uri("base"))?;
    let filler = vec![1; 1 << 20];
    (0..COUNTERS).try_for_each(|at| connection.write(at * MIB, &filler))?;
    let count = |round: u64| {
        (0..COUNTERS).try_for_each(|at| {
            let (offset, length) = (at * MIB + 4096, 4096);
            connection.write(at * MIB, &round.to_le_bytes().repeat(512))?;
            match round % 2 {
                0 => (connection.execute(Request::Zero {
                    offset,
                    length,
                    fua: false,
                }))
                .map(drop),
                _ => connection.write(offset, &filler[..4096]),
            }
        })
    };
    count(1)?;
    let is_over = AtomicBool::new(false);
    thread::scope(|scope| {
        let guest = scope.spawn(|| {
            let mut rounds = (2..).take_while(|_| !is_over.load(Ordering::Relaxed));
            rounds.try_for_each(count)
        });
        let outcome = scenario();
        is_over.store(true, Ordering::Relaxed);
        outcome.and(guest.join().expect("the guest ends"))
    })
}

/// At any instant the first counters are one round ahead of the rest, and only the last of those may
/// still be waiting for the block behind it.
fn ensure_one_instant(cluster: &Cluster, disk: &str) -> Result<()> {
    let connection = Connection::open(&cluster.cli().disk(disk)?.attach_uri)?;
    let mut rounds = Vec::new();
    let mut unfinished = Vec::new();
    for at in 0..COUNTERS {
        let data = connection.read(at * MIB, 1 << 20)?;
        ensure!(
            data[8192..].iter().all(|byte| *byte == 1),
            "MiB {at} is wrong"
        );
        let round = u64::from_le_bytes(data[..8].try_into()?);
        if u64::from(data[4096]) != round % 2 {
            unfinished.push(rounds.len());
        }
        rounds.push(round);
    }
    let ahead = rounds.partition_point(|round| *round == rounds[0]);
    let is_instant = rounds[..ahead].iter().all(|round| *round == rounds[0])
        && rounds[ahead..].iter().all(|round| round + 1 == rounds[0])
        && unfinished.iter().all(|at| at + 1 == ahead);
    ensure!(
        is_instant,
        "{disk} has {rounds:?}, and {unfinished:?} unfinished"
    );
    Ok(())
}

#[test]
fn a_copy_on_any_host_equals_its_template_and_is_independent_of_it() -> Result<()> {
    with_cluster(|cluster| {
        let guest = template(cluster)?;
        for host in ["ash", "cedar"] {
            let disk = cluster.operate(&format!("disk create {host} --from base --host {host}"))?;
            assert_eq!(disk["size_bytes"], GIB + 512);
            ensure_identical(&cluster.image("base", "ash")?, &cluster.image(host, host)?)?;
        }
        let larger = cluster.operate("disk create larger --from base --size 2G")?;
        assert_eq!(larger["size_bytes"], 2 * GIB);
        cluster.refusal("disk create smaller --from base --size 1G")?;
        cluster.refusal("disk create orphan --from nothing")?;

        cluster.operate("disk delete base --force")?;
        guest.verify(&cluster.cli().disk("larger")?.attach_uri)?;
        guest.verify(&cluster.cli().disk("cedar")?.attach_uri)?;
        let writing = guest.start(&cluster.node("ash").follow_uri("ash"), Pattern::Random)?;
        cluster.move_to("ash", "birch")?;
        writing.stop()?;
        cluster.ensure_owner("ash", "birch", &guest)
    })
}

#[test]
fn a_host_copies_a_template_under_tls_without_holding_any_part_of_it() -> Result<()> {
    run_scenario(three_hosts()?.tls(true), |cluster| {
        let path = cluster.node("ash").import_dir().join("base.raw");
        fs::write(&path, vec![7; 3 << 20])?;
        cluster.cli().disk_import("base", &path, "ash")?;
        cluster.operate("disk create db --from base --host cedar")?;
        ensure_identical(&path, &cluster.image("db", "cedar")?)
    })
}

#[test]
fn a_copy_to_another_host_keeps_to_the_uplink_of_the_templates_host() -> Result<()> {
    run_scenario(
        three_hosts()?.args("ash", &["--uplink", "20MB"]),
        |cluster| {
            let data_bytes = template(cluster)?.layout.filled_bytes();
            let started = Instant::now();
            cluster.operate("disk create db --from base --host birch")?;
            let rate = data_bytes as f64 / started.elapsed().as_secs_f64();
            ensure!(rate < 22e6, "it was copied at {rate} bytes a second");
            Ok(())
        },
    )
}

fn copies_of_a_busy_template_are_instants(cluster: &Cluster) -> Result<()> {
    while_counting(cluster, || {
        for host in ["ash", "birch"] {
            ensure_created(begin_and_stall(cluster, host, host, STALL)?)?;
            ensure_one_instant(cluster, host)?;
        }
        Ok(())
    })?;
    let directory = cluster.image("base", "ash")?.with_file_name("");
    wait_until("the template's writes to go untracked", TIMEOUT, || {
        Ok(!directory.join("log").exists())
    })
}

#[test]
fn a_template_that_is_being_written_is_copied_as_it_was_at_one_instant() -> Result<()> {
    with_cluster(copies_of_a_busy_template_are_instants)
}

#[test]
fn a_template_that_is_being_written_shares_only_the_blocks_of_one_instant() -> Result<()> {
    on_file_systems(FileSystem::Xfs, copies_of_a_busy_template_are_instants)
}

#[test]
fn a_copy_is_one_instant_although_its_template_crashes_or_moves_or_its_own_host_crashes()
-> Result<()> {
    with_cluster(|cluster| {
        while_counting(cluster, || {
            let command = begin_and_stall(cluster, "first", "birch", STALL)?;
            ensure!(Connection::open(&cluster.node("cedar").follow_uri("first")).is_err());
            cluster.node("ash").kill();
            cluster.node("ash").start()?;
            ensure_created(command)?;

            let command = begin_and_stall(cluster, "second", "birch", TIMEOUT)?;
            cluster.node("birch").kill();
            cluster.node("birch").start()?;
            ensure_created(command)?;

            let command = begin_and_stall(cluster, "third", "ash", STALL)?;
            cluster.move_to("base", "birch")?;
            ensure_created(command)?;
            (["first", "second", "third"].iter()).try_for_each(|it| ensure_one_instant(cluster, it))
        })
    })
}

#[test]
fn a_copy_that_is_deleted_or_whose_host_stays_down_leaves_nothing_behind() -> Result<()> {
    with_cluster(|cluster| {
        template(cluster)?;
        let command = begin_and_stall(cluster, "db", "birch", STALL)?;
        cluster.operate("disk delete db --force")?;
        assert_eq!(finish(command)?.0, Some(1));

        let command = begin_and_stall(cluster, "db", "birch", TIMEOUT)?;
        cluster.node("birch").kill();
        assert_eq!(finish(command)?.0, Some(1));
        cluster.node("birch").start()?;
        let copies = cluster.node("birch").data_dir().join("copies");
        wait_until("the images to be deleted", TIMEOUT, || {
            Ok(fs::read_dir(&copies)?.count() == 0)
        })
    })
}

#[test]
fn copies_share_the_blocks_of_xfs_and_survive_a_power_cut() -> Result<()> {
    on_file_systems(FileSystem::Xfs, |cluster| {
        let guest = template(cluster)?;
        // Together they have more data than the file system could hold.
        let names = Vec::from_iter((0..20).map(|number| format!("db{number}")));
        for name in &names {
            cluster.operate(&format!("disk create {name} --from base --host ash"))?;
        }
        let ash = cluster.node("ash");
        ash.cut_power(PowerLoss::Total)?;
        ash.restore_power()?;
        ash.start()?;
        wait_for("the last copy", TIMEOUT, || {
            guest.verify(&ash.copy_uri("db19"))
        })
    })
}

#[test]
fn a_full_host_refuses_a_write_to_shared_blocks_instead_of_losing_it_later() -> Result<()> {
    on_file_systems(FileSystem::Xfs, |cluster| {
        let base = cluster.cli().disk_create("base", 256 * MIB, "ash")?;
        let connection = Connection::open(&base.attach_uri)?;
        (0..256).try_for_each(|at| connection.write(at * MIB, &vec![1; 1 << 20]))?;
        cluster.operate("disk create db --from base --host ash")?;
        // With a replica, a write is acknowledged before it reaches the image.
        let job = cluster.hold("db", "birch")?;
        cluster.node("ash").fill_file_system()?;

        let connection = Connection::open(&cluster.node("ash").follow_uri("db"))?;
        let write = |at: &u64| connection.write(at * MIB, &vec![2; 1 << 20]).is_ok();
        let written = Vec::from_iter((0..256).take_while(write));
        ensure!(written.len() < 256, "the file system is not full");
        connection.execute(Request::Flush)?;
        cluster.operate(&format!("move complete {} --wait", job.id))?;
        for at in written {
            ensure!(connection.read(at * MIB, 512)? == [2; 512][..]);
        }
        Ok(())
    })
}

#[test]
fn disks_without_a_host_are_spread_and_those_of_one_vm_stay_together() -> Result<()> {
    if !have_root() {
        return Ok(());
    }
    // Hosts that shared a file system with other tests could report it as more or less full.
    let hosts = (three_hosts()?.namespaces()).file_systems(FileSystem::Ext4, 512 * MIB);
    run_scenario(hosts, |cluster| {
        cluster.operate("host cordon ash")?;
        let owner_of_new = |line: &str| anyhow::Ok(cluster.operate(line)?["owner"].clone());
        let mut owners = [
            owner_of_new("disk create one --size 1G")?,
            owner_of_new("disk create two --size 1G")?,
        ];
        owners.sort_by_key(ToString::to_string);
        assert_eq!(owners, ["birch", "cedar"]);

        let create = |number| cluster.begin(&format!("disk create web{number} --size 1G --vm web"));
        let commands = (0..4).map(create).collect::<Result<Vec<_>>>()?;
        commands.into_iter().try_for_each(ensure_created)?;
        let home = cluster.cli().disk("web0")?.owner;
        for number in 1..4 {
            assert_eq!(cluster.cli().disk(&format!("web{number}"))?.owner, home);
        }
        assert_eq!(owner_of_new("disk create web4 --from one --vm web")?, home);

        cluster.operate("host cordon birch")?;
        cluster.operate("host cordon cedar")?;
        let refusal = cluster.refusal("disk create three --size 1G")?;
        ensure!(refusal.contains("3 cordoned"), refusal);
        Ok(())
    })
}
