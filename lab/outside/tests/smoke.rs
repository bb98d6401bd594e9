//! One round of some drills, which shows that the check still runs and still tests something.

use std::time::Duration;

use anyhow::{Result, ensure};
use tidewater_outside::{Claim, Drill, Plan, check};
use tidewater_rig::{TIMEOUT, built_binary, have_root};

fn one_round(drill: Drill, aim: Claim) -> Result<()> {
    if !have_root() {
        return Ok(());
    }
    let (record, cluster) = drill.run(&Plan {
        binary: built_binary()?,
        duration: Duration::ZERO,
        recovery_limit: TIMEOUT,
    })?;
    let verdict = check(&record);
    let judge = || {
        ensure!(verdict.broken().is_empty(), "\n{verdict}");
        ensure!(
            verdict.has_tested(aim),
            "{aim:?} was not tested:\n{verdict}"
        );
        Ok(())
    };
    cluster.sandbox().explain(judge())
}

#[test]
fn a_host_that_is_called_safe_can_lose_power_at_once() -> Result<()> {
    one_round(Drill::Evacuations, Claim::SafeHostCanBePoweredOff)
}

#[test]
fn a_protected_disk_has_whole_points_and_backups_under_faults() -> Result<()> {
    one_round(Drill::Standbys, Claim::StandbyIsAPoint)
}
