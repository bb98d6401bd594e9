//! This release's commands ask the last release's controller for a rollout.

use anyhow::{Context, Result, ensure};
use tidewater_rig::built_binary;

use super::old_cluster;
use crate::harness::{run_scenario, words};

#[test]
fn an_old_leader_is_said_not_to_soak_and_a_soak_is_refused_in_plain_words() -> Result<()> {
    run_scenario(old_cluster()?, |cluster| {
        let cli = cluster.cli().with_binary(&built_binary()?);
        let start = "rollout start --all --max-out 1 --no-reboot";
        let refusal = cli.run(&words(&format!("{start} --soak 5s"))).err();
        let refusal = refusal.context("it was started")?;
        ensure!(refusal.message.contains("upgrade finish"), refusal);
        cli.run(&words(&format!("{start} --soak 0 --dry-run")))?;

        let mut command = cli.command(&words(start));
        let started = command.env_remove("TIDEWATER_SOAK").output()?;
        let remarks = String::from_utf8_lossy(&started.stderr);
        ensure!(
            started.status.success() && remarks.contains("the canary does not soak"),
            "{remarks}"
        );
        Ok(())
    })
}
