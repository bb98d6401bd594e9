//! When an agent can go back to the previous version, whose file format is older, and when it is refused.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tidewater_acceptance::Pattern;
use tidewater_rig::{Node, StandbyState, TIMEOUT, built_binary, previous_binary, wait_for};

use super::{NEW, OLD, leader, old_cluster, run_as};
use crate::harness::{ClusterExt, run_scenario};

/// Starts a node with the previous version, which must fail. Returns the last line that it logged.
pub(super) fn refusal_of_old(node: &Node) -> Result<String> {
    node.install(&previous_binary()?);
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

#[test]
fn a_new_agent_converts_nothing_until_a_controller_has_admitted_it() -> Result<()> {
    run_scenario(old_cluster()?, |cluster| {
        let (ash, controller) = (cluster.node("ash"), leader(cluster)?);
        let guest = cluster.small_disk("db", "ash")?;
        controller.kill();
        ash.stop()?;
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
        controller.start()?;
        run_as(cluster, ash, OLD)?;
        cluster.ensure_owner("db", "ash", &guest)
    })
}

#[test]
fn an_old_agent_refuses_files_that_a_new_one_has_used_and_changes_none() -> Result<()> {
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

        let before = describe_files(&ash.data_dir())?;
        let refusal = refusal_of_old(ash)?;
        ensure!(refusal.contains("run that version again"), "{refusal}");
        ensure!(describe_files(&ash.data_dir())? == before);

        // Without the file that marks the whole directory, each copy is still refused by itself.
        let copies = ash.data_dir().join("copies");
        let before = describe_files(&copies)?;
        fs::remove_file(ash.data_dir().join("host"))?;
        run_as(cluster, ash, OLD)?;
        wait_for("both copies to be refused", TIMEOUT, || {
            let alerts = cluster.cli().alerts()?;
            let is_refused = |disk: &str| {
                let mut of_disk = alerts.iter().filter(|it| it.disk.as_deref() == Some(disk));
                of_disk.any(|alert| alert.message.contains("run that version again"))
            };
            ensure!(is_refused("db") && is_refused("other"), "{alerts:?}");
            Ok(())
        })?;
        ash.stop()?;
        let after = describe_files(&copies)?;
        ensure!(after == before, "{before:#?} became {after:#?}");

        run_as(cluster, ash, NEW)?;
        (cluster.cli()).wait_for_standby("other", StandbyState::Current)?;
        cluster.cli().disk_verify("other")?;
        cluster.ensure_owner("db", "ash", &guest)
    })
}
