//! When an agent can go back to an earlier version, and when it is refused.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tidewater_acceptance::{Connection, Pattern};
use tidewater_device::Request;
use tidewater_rig::{
    Builder, Cluster, Node, StandbyState, TIMEOUT, built_binary, previous_binary,
    version_11_binary, wait_for, wait_until,
};

use super::{NEW, OLD, leader, old_cluster, run_as};
use crate::harness::{ClusterExt, run_scenario};

/// Starts a node with an earlier `binary`, which must fail. Returns the last line that it logged.
pub(super) fn refusal_of_old(node: &Node, binary: &Path) -> Result<String> {
    node.install(binary);
    node.start()?;
    let status = wait_for("the old version to give up", TIMEOUT, || {
        node.exit_status().context("it is still running")
    })?;
    ensure!(status.code() == Some(1), "{status}");
    node.kill();
    Ok(node.log()?.lines().last().unwrap_or_default().to_owned())
}

/// Returns the size of everything under `directory`, and when it was last written.
pub(super) fn describe_files(directory: &Path) -> Result<BTreeMap<PathBuf, String>> {
    let mut files = BTreeMap::new();
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let metadata = entry.metadata()?;
        if metadata.is_dir() {
            files.append(&mut describe_files(&entry.path())?);
        }
        let description = format!("{} bytes, {:?}", metadata.len(), metadata.modified()?);
        files.insert(entry.path(), description);
    }
    Ok(files)
}

/// Gives the file that names a data directory's host another `format`. An agent goes by that file.
fn set_format(node: &Node, format: u32) -> Result<()> {
    let path = node.data_dir().join("host");
    let mut file = fs::read(&path)?;
    for copy in file.chunks_mut(8192) {
        let length = u32::from_le_bytes(copy[20..24].try_into()?) as usize;
        copy[8..12].copy_from_slice(&format.to_le_bytes());
        let check = crc_fast::crc32_iscsi(&copy[4..24 + length]);
        copy[..4].copy_from_slice(&check.to_le_bytes());
    }
    Ok(fs::write(path, file)?)
}

#[test]
fn a_new_agent_converts_nothing_until_a_controller_has_admitted_it() -> Result<()> {
    run_scenario(old_cluster()?, |cluster| {
        let (ash, controller) = (cluster.node("ash"), leader(cluster)?);
        let guest = cluster.small_disk("db", "ash")?;
        controller.kill();
        ash.stop()?;
        set_format(ash, 4)?;
        let before = describe_files(&ash.data_dir())?;
        ash.install(&built_binary()?);
        ash.start()?;
        wait_for("the agent to miss its controller", TIMEOUT, || {
            let log = ash.log()?;
            let last = log.lines().last().unwrap_or_default();
            ensure!(
                last.contains("WARN") && last.contains("a controller"),
                "{log}"
            );
            Ok(())
        })?;

        ensure!(ash.stop()?.success());
        ensure!(describe_files(&ash.data_dir())? == before);
        controller.start()?;
        ash.install(&previous_binary()?);
        ash.start()?;
        cluster.wait_until_up()?;
        cluster.ensure_owner("db", "ash", &guest)
    })
}

#[test]
fn the_last_release_opens_files_that_this_one_has_used() -> Result<()> {
    run_scenario(old_cluster()?, |cluster| {
        let ash = cluster.node("ash");
        let guest = cluster.small_disk("db", "ash")?;
        cluster.cli().standby_add("db", &["--to", "cedar"])?;
        cluster.small_disk("other", "cedar")?;
        cluster.cli().standby_add("other", &["--to", "ash"])?;
        (cluster.cli()).wait_for_standby("other", StandbyState::Current)?;
        let mut writing = guest.start_reconnecting(&ash.follow_uri("db"), Pattern::Overlapping)?;
        ash.kill();
        run_as(cluster, ash, NEW)?;
        writing.wait_for_more()?;
        ash.kill();
        writing.stop()?;

        run_as(cluster, ash, OLD)?;
        (cluster.cli()).wait_for_standby("other", StandbyState::Current)?;
        cluster.cli().disk_verify("other")?;
        cluster.ensure_owner("db", "ash", &guest)
    })
}

/// Gives `cedar` the standbys of a VM, and a common point that their images have passed. It then runs `scenario`, which gets
/// a function that writes and waits for the standby, and one that waits until the point can be read.
fn with_passed_common_point(
    hosts: Builder,
    scenario: impl FnOnce(&Cluster, &dyn Fn(u8) -> Result<()>, &dyn Fn() -> Result<()>) -> Result<()>,
) -> Result<()> {
    run_scenario(hosts, |cluster| {
        let (ash, cedar) = (cluster.node("ash"), cluster.node("cedar"));
        let fill = |blocks: u8, byte: u8| {
            let guest = Connection::open(&ash.follow_uri("root"))?;
            guest.write(0, &vec![byte; usize::from(blocks) * 4096])?;
            guest.execute(Request::Flush)?;
            let has_arrived = || {
                Ok(cedar.data_files()?.iter().any(|it| {
                    fs::read(it).is_ok_and(|it| it.windows(2048).any(|it| it == [byte; 2048]))
                }))
            };
            wait_until("the standby to have the write", TIMEOUT, has_arrived)
        };
        let read = || Connection::open(&cedar.copy_uri("root"))?.read(0, 8 * 4096);
        let at_cut = [[1; 6 * 4096].as_slice(), &[0; 2 * 4096]].concat();
        let await_cut = || {
            wait_until("the common point to be read", TIMEOUT, || {
                Ok(read().is_ok_and(|it| it == at_cut))
            })
        };
        for disk in ["root", "data"] {
            cluster.operate(&format!("disk create {disk} --size 1M --host ash --vm web"))?;
        }
        cluster.operate("vm protect web --to cedar")?;
        fill(6, 1)?;
        await_cut()?;
        // While its disks are apart, a VM gets no new common point.
        cluster.operate("move start data --to birch --wait")?;
        scenario(cluster, &|blocks| fill(blocks, blocks), &await_cut)
    })
}

fn has_file(node: &Node, name: &str) -> Result<bool> {
    Ok(node.data_files()?.iter().any(|it| it.ends_with(name)))
}

#[test]
fn a_common_point_that_the_image_has_passed_survives_an_upgrade_and_its_undoing() -> Result<()> {
    with_passed_common_point(old_cluster()?, |cluster, fill, await_cut| {
        let cedar = cluster.node("cedar");
        for (blocks, version) in [(2, NEW), (3, OLD), (4, NEW), (7, OLD), (8, NEW)] {
            fill(blocks)?;
            if blocks > 4 {
                cedar.kill();
            }
            run_as(cluster, cedar, version)?;
            await_cut()?;
            ensure!(has_file(cedar, "layer.0")?);
        }
        Ok(())
    })
}

#[test]
fn a_common_point_in_the_undo_files_of_version_11_survives_a_skipped_release() -> Result<()> {
    let hosts = Cluster::builder(version_11_binary()?).host("ash", "north");
    let hosts = hosts.host("birch", "north").host("cedar", "south");
    with_passed_common_point(hosts, |cluster, fill, await_cut| {
        let cedar = cluster.node("cedar");
        fill(2)?;
        for node in cluster.nodes() {
            ensure!(node.stop()?.success());
        }
        ensure!(has_file(cedar, "undo.0")?);
        cluster.cli().install(&built_binary()?);
        for node in cluster.nodes() {
            node.install(&built_binary()?);
            node.start()?;
        }
        cluster.wait_until_up()?;
        await_cut()?;
        fill(7)?;
        await_cut()?;
        ensure!(has_file(cedar, "layer.0")? && !has_file(cedar, "undo.0")?);
        Ok(())
    })
}

/// Each release is killed just after a deletion, which may leave a layer half merged for the other.
#[test]
fn snapshots_read_the_same_whichever_release_has_taken_sent_or_merged_them() -> Result<()> {
    const MIB: usize = 1 << 20;
    run_scenario(old_cluster()?, |cluster| {
        cluster.operate("disk create db --size 24M --host ash")?;
        cluster.operate("standby add db --to cedar")?;
        let (mut image, mut kept) = (vec![0; 24 * MIB], BTreeMap::new());
        let mut marks = 1..;
        for (round, version) in [NEW, OLD, NEW, OLD, NEW].into_iter().enumerate() {
            let [host, other] = [["ash", "cedar"], ["cedar", "ash"]][round / 2 % 2];
            for mark in marks.by_ref().take(2) {
                let guest = Connection::open(&cluster.node("birch").follow_uri("db"))?;
                for at in (usize::from(mark) % 3..24).step_by(2).map(|it| it * MIB) {
                    image[at..at + MIB].fill(mark);
                    guest.write(at as u64, &image[at..at + MIB])?;
                }
                cluster.operate(&format!("snapshot create db --name s{mark}"))?;
                kept.insert(format!("s{mark}"), image.clone());
            }
            let deleted = format!("s{}", 2 * round + 1);
            cluster.operate(&format!("snapshot delete db --name {deleted}"))?;
            kept.remove(&deleted);
            cluster.node(host).kill();
            run_as(cluster, cluster.node(host), version)?;
            if round % 2 == 1 {
                wait_for("the promotion", TIMEOUT, || {
                    match cluster.cli().disk("db")?.owner == other {
                        true => Ok(()),
                        false => cluster.operate("standby promote db").map(drop),
                    }
                })?;
            }
            wait_for("both copies to have every snapshot", TIMEOUT, || {
                let listed = cluster.operate("snapshot list db")?;
                let listed = listed.as_array().context("no list")?;
                ensure!(listed.len() == kept.len(), "{listed:?}");
                for snapshot in listed {
                    let (disk, name) = (&snapshot["disks"][0], snapshot["name"].as_str());
                    ensure!(
                        disk["hosts"].as_array().is_some_and(|it| it.len() == 2),
                        "{snapshot}"
                    );
                    let export = Connection::open(disk["uri"].as_str().context("no URI")?)?;
                    for (right, at) in kept[name.context("no name")?].chunks(MIB).zip(0..) {
                        assert!(
                            export.read(at << 20, 1 << 20)? == right,
                            "{snapshot} at {at} MiB"
                        );
                    }
                }
                Ok(())
            })?;
        }
        Ok(())
    })
}
