//! When an agent can go back to an earlier version, and when it is refused.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tidewater_acceptance::{Connection, Pattern};
use tidewater_device::Request;
use tidewater_rig::{
    Node, StandbyState, TIMEOUT, built_binary, previous_binary, wait_for, wait_until,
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

#[test]
fn a_common_point_that_the_image_has_passed_survives_an_upgrade_and_its_undoing() -> Result<()> {
    run_scenario(old_cluster()?, |cluster| {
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

        for (blocks, version, file) in
            [(2, NEW, "layer.0"), (4, OLD, "undo.0"), (7, NEW, "layer.0")]
        {
            fill(blocks, blocks)?;
            run_as(cluster, cedar, version)?;
            await_cut()?;
            ensure!(cedar.data_files()?.iter().any(|it| it.ends_with(file)));
        }
        // After a crash the last release finds layers, and gives the point up before it changes the image.
        for version in [OLD, NEW] {
            cedar.kill();
            run_as(cluster, cedar, version)?;
            fill(8, u8::try_from(version)?)?;
            ensure!(read().is_err());
        }
        ensure!(!cedar.data_files()?.iter().any(|it| it.ends_with("layer.0")));
        Ok(())
    })
}
