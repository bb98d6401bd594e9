//! Whatever the last release has stored opens whole: the hosts' files, the registry, and its backups.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tidewater_acceptance::{Connection, Guest, Layout, Pattern};
use tidewater_rig::{
    Cli, Cluster, MoveState, Role, Run, StandbyState, TIMEOUT, built_binary, wait_for, wait_until,
};

use super::going_back::describe_files;
use super::{attach, finish_upgrade, old_cluster};
use crate::harness::{ClusterExt, MIB, run_scenario, with_cluster, words};

const DISK_BYTES: u64 = 64 * MIB;
/// The block that is written after the first backup.
const CHANGED_AT: u64 = 16 * MIB;

/// What an old cluster held when all its daemons were killed.
struct Remains {
    guests: BTreeMap<&'static str, Guest>,
    /// The URIs of the attachment that holds `attached`, and of the one that it has fenced.
    holder: String,
    fenced: String,
}

/// Gives the cluster a disk in each state, and kills its daemons while guests write.
fn fill_and_crash(cluster: &Cluster) -> Result<Remains> {
    let cli = cluster.cli();
    let layout = Layout::scattered(DISK_BYTES, 8 * MIB);
    let (mut guests, mut uris) = (BTreeMap::new(), BTreeMap::new());
    for disk in [
        "plain", "sync", "async", "moved", "copying", "held", "attached",
    ] {
        guests.insert(disk, cluster.disk_with(disk, "ash", layout.clone())?);
    }
    let file = cluster.node("ash").import_dir().join("imported.raw");
    File::create(&file)?.set_len(DISK_BYTES)?;
    let imported = cli.disk_import("imported", &file, "ash")?;
    guests.insert("imported", Guest::install(layout, &imported.attach_uri)?);
    for disk in guests.keys().filter(|disk| **disk != "copying") {
        uris.insert(*disk, cluster.node("dogwood").follow_uri(disk));
    }

    let backed_up = cli
        .disk_create("backed-up", DISK_BYTES, "birch")?
        .attach_uri;
    let backed_up = Connection::open(&backed_up)?;
    backed_up.write(0, &[1; 4096])?;
    for (disk, flags) in [
        ("sync", "--to cedar --sync"),
        ("async", "--to cedar"),
        ("imported", "--to cedar"),
        ("backed-up", "--to cedar"),
    ] {
        cli.standby_add(disk, &words(flags))?;
        cli.wait_for_standby(disk, StandbyState::Current)?;
    }
    cluster.operate("backup begin backed-up --name first")?;
    cluster.operate("backup end backed-up --name first")?;
    backed_up.write(CHANGED_AT, &[2; 4096])?;

    let fenced = attach(cluster, "attached", "--host ash")?;
    guests["attached"].start(&fenced, Pattern::Random)?.stop()?;
    let holder = attach(cluster, "attached", "--host birch --force")?;
    uris.insert("attached", holder.clone());
    cluster.move_to("moved", "birch")?;
    cluster.hold("held", "cedar")?;
    let copying = cli.move_start("copying", &words("--to dogwood --limit 500KB --hold"))?;
    wait_until("the slow move to send data", TIMEOUT, || {
        Ok(cli.move_show(&copying.id)?.bytes_sent > MIB / 4)
    })?;
    cluster.operate(&format!(
        "registry backup {}",
        backup_file(cluster).display()
    ))?;

    let patterns = [Pattern::FlushHeavy, Pattern::Overlapping]
        .into_iter()
        .cycle();
    let writing = (uris.iter().zip(patterns))
        .map(|((disk, uri), pattern)| guests[disk].start_reconnecting(uri, pattern));
    let writing = writing.collect::<Result<Vec<_>>>()?;
    cluster.nodes().iter().for_each(|node| node.kill());
    writing.into_iter().try_for_each(|it| it.stop())?;
    Ok(Remains {
        guests,
        holder,
        fenced,
    })
}

fn backup_file(cluster: &Cluster) -> PathBuf {
    cluster.sandbox().path("registry.json")
}

/// Checks every sector of each disk and of its standby, and who may write.
fn ensure_whole(cluster: &Cluster, cli: &Cli, remains: &Remains) -> Result<()> {
    for (disk, guest) in &remains.guests {
        let uri = cluster.node("dogwood").follow_uri(disk);
        wait_for("the owner to serve", TIMEOUT, || {
            Connection::open(&uri)?.read(0, 512)
        })?;
        guest.verify_whole_disk(&uri)?;
        let uri = if *disk == "attached" {
            &remains.holder
        } else {
            &uri
        };
        guest.start(uri, Pattern::FlushHeavy)?.stop()?;
    }
    for disk in ["sync", "async", "imported"] {
        let uri = cluster.node("cedar").copy_uri(disk);
        wait_for("the standby to have it all", TIMEOUT, || {
            remains.guests[disk].verify_whole_disk(&uri)
        })?;
        cli.wait_for_standby(disk, StandbyState::Current)?;
        cli.disk_verify(disk)?;
    }
    for uri in [&remains.fenced, &cluster.node("ash").copy_uri("attached")] {
        let write = Connection::open(uri).and_then(|it| it.write(0, &[3; 512]));
        ensure!(write.is_err(), "{uri} can write");
    }
    Ok(())
}

/// The next backup marks the block that was written after the old build's, and not the whole disk.
fn ensure_backups_go_on(cluster: &Cluster, cli: &Cli) -> Result<()> {
    cli.wait_for_standby("backed-up", StandbyState::Current)?;
    let begun: Value = cli.json(&words("backup begin backed-up --name second --since first"))?;
    let uri = begun["disks"][0]["uri"].as_str().context("no URI")?;
    let export = Connection::open(uri)?;
    ensure!(export.read(0, 4096)?[..] == [1; 4096]);
    ensure!(export.read(CHANGED_AT, 4096)?[..] == [2; 4096]);
    let mut map = cluster.client().command("nbdinfo");
    let map = map
        .args(["--json", "--map=qemu:dirty-bitmap:first", uri])
        .run()?;
    let extents: Vec<Value> = serde_json::from_str(&map)?;
    let is_dirty = |offset| {
        let mut before = extents
            .iter()
            .filter(|it| it["offset"].as_u64() <= Some(offset));
        before.next_back().is_some_and(|it| it["type"] == 1)
    };
    ensure!(is_dirty(CHANGED_AT) && !is_dirty(2 * CHANGED_AT), "{map}");
    Ok(cli.run(&words("backup end backed-up --name second"))?)
}

/// Where the new version gets the old cluster's registry from.
#[derive(Clone, Copy, PartialEq)]
enum Registry {
    Store,
    Backup,
}

fn all_opens_whole(registry: Registry) -> Result<()> {
    run_scenario(old_cluster()?, |cluster| {
        let remains = fill_and_crash(cluster)?;
        let cli = cluster.cli().with_binary(&built_binary()?);
        if registry == Registry::Backup {
            let (file, store) = (
                backup_file(cluster),
                cluster.node("controller-0").data_dir(),
            );
            fs::remove_dir_all(&store)?;
            let (file, store) = (file.display(), store.display());
            cli.run(&words(&format!("registry restore {file} --store {store}")))?;
        }
        cluster.cli().install(&built_binary()?);
        for node in cluster.nodes() {
            node.install(&built_binary()?);
            node.start()?;
        }
        cluster.wait_until_up()?;
        ensure_whole(cluster, &cli, &remains)?;
        ensure_backups_go_on(cluster, &cli)?;

        finish_upgrade(cluster)?;
        // A restore forgets the moves that were under way.
        let mut moves = cli.moves()?;
        moves.retain(|job| !job.state.is_final());
        ensure!(
            moves.len() == if registry == Registry::Store { 2 } else { 0 },
            "{moves:?}"
        );
        for job in moves {
            cli.wait_for_move(&job.id, MoveState::Ready)?;
            cli.move_complete(&job.id, &["--wait"])?;
        }
        ensure_whole(cluster, &cli, &remains)?;

        for node in cluster.with_role(Role::Agent) {
            node.restart()?;
        }
        cluster.wait_until_up()?;
        ensure_whole(cluster, &cli, &remains)
    })
}

#[test]
fn the_last_releases_disks_and_registry_open_whole() -> Result<()> {
    all_opens_whole(Registry::Store)
}

#[test]
fn the_last_releases_disks_and_backup_open_whole() -> Result<()> {
    all_opens_whole(Registry::Backup)
}

/// The archive has what a killed agent of 94616d9 left: its data directory `ash`, and a file that it served in
/// place. In both disks, every fifth block is filled with its own number.
#[test]
fn a_directory_of_format_1_is_refused_unchanged_and_its_images_are_imported() -> Result<()> {
    let golden = Path::new(env!("CARGO_MANIFEST_DIR")).join("../formats/golden/files-1");
    let unpack = |directory: &Path, arguments: &[&str]| {
        let mut tar = Command::new("tar");
        tar.args(["--extract", "--no-same-owner", "--file"]);
        tar.arg(golden.join("crashed-host.tar.gz"));
        tar.arg("--directory").arg(directory).args(arguments).run()
    };
    with_cluster(|cluster| {
        let (ash, birch) = (cluster.node("ash"), cluster.node("birch"));
        ash.wipe()?;
        fs::create_dir_all(ash.data_dir())?;
        unpack(&ash.data_dir(), &["--strip-components=1", "ash"])?;
        let before = describe_files(&ash.data_dir())?;
        ash.start()?;
        wait_until("the agent to stop", TIMEOUT, || {
            Ok(ash.exit_status().is_some())
        })?;
        ash.kill();
        ensure!(ash.log()?.contains("has format 1"));
        ensure!(describe_files(&ash.data_dir())? == before);

        unpack(&birch.import_dir(), &[])?;
        let block = |number: u8| [if number.is_multiple_of(5) { number } else { 0 }; 4096];
        let expected = Vec::from_iter((0..=u8::MAX).flat_map(block));
        for (disk, image) in [
            ("created", "ash/copies/4a1c5bb8f6c6dd75/image.raw"),
            ("in-place", "images/imported.raw"),
        ] {
            let path = birch.import_dir().join(image);
            let uri = cluster.cli().disk_import(disk, &path, "birch")?.attach_uri;
            ensure!(Connection::open(&uri)?.read(0, 1 << 20)? == expected);
        }
        Ok(())
    })
}
