//! Waves, their soak, and the operator's check.

use anyhow::{Result, ensure};

use super::*;
use crate::harness::{finish, run_scenario, three_hosts};

#[test]
fn no_vm_goes_to_a_canary_that_soaks_and_a_check_that_fails_late_halts_the_rollout() -> Result<()> {
    run_scenario(three_hosts()?.host("dogwood", "south"), |cluster| {
        for host in ["ash", "birch", "cedar", "dogwood"] {
            cluster.small_disk(host, host)?;
        }
        let (sick, check) = (
            cluster.sandbox().path("sick"),
            cluster.sandbox().path("check"),
        );
        fs::write(&sick, "")?;
        fs::write(&check, format!("! grep $TIDEWATER_HOST {}", sick.display()))?;
        fs::set_permissions(&check, std::os::unix::fs::PermissionsExt::from_mode(0o755))?;
        let hands = format!("--exec true --check {}", check.display());
        let worker = cluster.begin(&format!(
            "rollout start --all --max-out 2 --max-out-per-rack 1 --waves 1,50% --soak 1h --no-reboot {hands}"
        ))?;
        let soaking = until_blocked(cluster, "it is empty, but wave 1 soaks until")?;
        let canary = hosts_in(&soaking, &["done"]).concat();
        ensure!(
            soaking["seconds_left"]
                .as_f64()
                .is_none_or(|it| it > 7000.0),
            "{soaking}"
        );
        ensure!(cluster.cli().disks()?.iter().all(|it| it.owner != canary));

        fs::write(&sick, format!("{canary} has no network"))?;
        let (code, halted) = finish(worker)?;
        ensure!(
            code == Some(1) && hosts_in(&halted, &["done", "failed"]) == [&canary],
            "{halted}"
        );
        ensure!(
            halted["reason"].to_string().contains("has no network"),
            "{halted}"
        );

        fs::write(&sick, "")?;
        steer(cluster, &format!("done --host {canary}"))?;
        steer(cluster, "set --soak 1s --max-out 3")?;
        steer(cluster, "resume")?;
        until_blocked(cluster, "it waits for its check")?;
        let ended = steer(cluster, &format!("work {hands}"))?;
        ensure!(hosts_in(&ended, &["done"]).len() == 4, "{ended}");
        Ok(())
    })
}
