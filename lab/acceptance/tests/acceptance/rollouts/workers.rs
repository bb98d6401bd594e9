//! The three ways in which hosts are patched, and what happens when a patch or its worker fails.

use std::collections::BTreeSet;
use std::os::unix::fs::PermissionsExt;

use anyhow::{Context, Result, ensure};
use rustix::process::{
    Pid, Signal, WaitOptions, getpid, kill_process, kill_process_group, set_child_subreaper,
    waitpgid,
};

use super::*;
use crate::harness::{finish, run_scenario, three_hosts, with_cluster};

#[test]
fn a_bad_patch_halts_the_rollout_and_the_worker_waits_for_its_other_commands() -> Result<()> {
    with_cluster(|cluster| {
        let patches = Patches::new(cluster)?;
        let mut worker = patches.worker("start --all --max-out 2 --canary 0")?;
        let (bad, slow) = (patches.nth(0)?, patches.nth(1)?);
        cluster.operate(&format!("host cordon {slow}"))?;
        patches.end(&bad, 7)?;
        until(cluster, "the halt", |it| it["state"] == "halted")?;
        ensure!(cluster.alert_kinds()? == ["patch_failed", "rollout_halted"]);
        ensure!(worker.try_wait()?.is_none(), "it has left a command behind");
        patches.end(&slow, 0)?;
        let (code, halted) = finish(worker)?;
        ensure!(
            code == Some(1) && halted.to_string().contains("exit status: 7"),
            "{halted}"
        );
        ensure!(patches.begun()?.len() == 2 && hosts_that_are(cluster, "cordoned")?.contains(&bad));

        steer(cluster, &format!("retry --host {bad}"))?;
        steer(cluster, "resume")?;
        let ended = steer(cluster, "work --exec true")?;
        ensure!(hosts_in(&ended, &["done"]).len() == 3, "{ended}");
        ensure!(
            hosts_that_are(cluster, "cordoned")? == [slow] && cluster.alert_kinds()?.is_empty()
        );
        Ok(())
    })
}

#[test]
fn a_host_that_does_not_return_or_whose_command_hangs_halts_the_rollout() -> Result<()> {
    with_cluster(|cluster| {
        let patches = Patches::new(cluster)?;
        let hung = patches.worker("start --host ash --max-out 1 --host-timeout 1s")?;
        let (code, halted) = finish(hung)?;
        ensure!(
            code == Some(1) && hosts_in(&halted, &["failed"]) == ["ash"],
            "{halted}"
        );
        patches.end(&patches.nth(0)?, 0)?;

        let worker =
            patches.worker("start --host birch --host cedar --max-out 2 --host-timeout 3s")?;
        let canary = patches.nth(1)?;
        cluster.node(&canary).kill();
        patches.end(&canary, 0)?;
        let (code, halted) = finish(worker)?;
        ensure!(
            code == Some(1) && hosts_in(&halted, &["failed"]) == [&canary],
            "{halted}"
        );
        ensure!(patches.begun()?.len() == 2);
        Ok(())
    })
}

#[test]
fn each_command_runs_once_through_the_death_of_its_worker_and_fails_if_it_dies_too() -> Result<()> {
    run_scenario(
        three_hosts()?.host("dogwood", "south").tls(true),
        |cluster| {
            // A container's first process may never reap the supervisors that lose their worker.
            set_child_subreaper(Some(getpid()))?;
            let patches = Patches::new(cluster)?;
            let mut first = patches.worker("start --all --max-out 2 --canary 0")?;
            let (survivor, victim) = (patches.nth(0)?, patches.nth(1)?);
            kill_process(Pid::from_child(&first), Signal::TERM)?;
            first.wait()?;
            let group = fs::read_to_string(patches.directory.join(format!("{victim}.group")))?;
            let group = Pid::from_raw(group.trim().parse()?).context("no group")?;
            kill_process_group(group, Signal::KILL)?;
            while waitpgid(group, WaitOptions::empty()).is_ok() {}

            let work = format!("work {}", latest_id(cluster)?);
            let witnesses = [patches.worker(&work)?, patches.worker(&work)?];
            let halted = until(cluster, "the halt", |it| it["state"] == "halted")?;
            ensure!(hosts_in(&halted, &["failed"]) == [&victim], "{halted}");
            for worker in witnesses {
                ensure!(finish(worker)?.0 == Some(1));
            }
            patches.end(&survivor, 0)?;
            until(cluster, "the survivor", |it| {
                hosts_in(it, &["done"]) == [&survivor]
            })?;
            ensure!(patches.begun()?.len() == 2);

            steer(cluster, &format!("retry --host {victim}"))?;
            steer(cluster, "resume")?;
            let workers = [patches.worker(&work)?, patches.worker(&work)?];
            (2..5).try_for_each(|number| patches.end(&patches.nth(number)?, 0))?;
            for worker in workers {
                ensure!(finish(worker)?.0 == Some(0));
            }
            let begun = patches.begun()?;
            ensure!(
                begun.len() == 5 && BTreeSet::from_iter(&begun).len() == 4,
                "{begun:?}"
            );
            Ok(())
        },
    )
}

#[test]
fn a_host_runs_its_own_script_once_in_each_turn_and_never_for_an_operators_command() -> Result<()> {
    with_cluster(|cluster| {
        let [script, state, log] =
            ["patch", "state", "runs"].map(|name| cluster.sandbox().path(name));
        fs::write(
            &script,
            format!(
                "#!/bin/sh\necho >>{0}; [ $(wc -l <{0}) = 2 ]",
                log.display()
            ),
        )?;
        fs::set_permissions(&script, fs::Permissions::from_mode(0o755))?;
        let mut patcher = cluster
            .cli()
            .command(&["patcher", "--name", "ash", "--reboot", ""]);
        patcher
            .arg("--script")
            .arg(&script)
            .arg("--state")
            .arg(&state);
        let _patcher = cluster.sandbox().spawn("patcher", &mut patcher)?;

        cluster.operate("rollout start --host ash --max-out 1 --no-reboot --exec true")?;
        let halt = cluster.refusal("rollout start --no-reboot --host ash --max-out 1 --wait")?;
        ensure!(halt.contains("patch ended with exit status: 1"), halt);
        steer(cluster, "retry --host ash")?;
        steer(cluster, "resume")?;
        steer(cluster, "show --wait")?;
        ensure!(fs::read_to_string(log)?.lines().count() == 2);
        Ok(())
    })
}

#[test]
fn a_rollout_that_has_expired_leaves_nothing_in_the_registry() -> Result<()> {
    let builder = three_hosts()?.args(tidewater_rig::Role::Controller, &["--keep-history", "1s"]);
    run_scenario(builder, |cluster| {
        cluster.small_disk("db", "ash")?;
        cluster.operate("rollout start --no-reboot --host ash --max-out 1")?;
        until(cluster, "ash to be ready", |it| {
            hosts_in(it, &["ready"]) == ["ash"]
        })?;
        let (id, backup) = (latest_id(cluster)?, cluster.sandbox().path("backup"));
        // The rollout may be gone before the answer has been made.
        steer(cluster, "done --host ash").ok();
        tidewater_rig::wait_until("its entries to be deleted", TIMEOUT, || {
            cluster.back_up_registry(&backup)?;
            let stored: Value = serde_json::from_slice(&fs::read(&backup)?)?;
            Ok(!stored["entries"]
                .as_object()
                .context("no entries")?
                .keys()
                .any(|key| key.contains(&id)))
        })
    })
}

#[test]
fn a_rollout_is_refused_unless_it_is_known_whether_a_reboot_follows() -> Result<()> {
    with_cluster(|cluster| {
        for way in ["", " --exec true"] {
            let unchosen = format!("rollout start --all --max-out 1{way}");
            let output = cluster.cli().command(&words(&unchosen)).output()?;
            ensure!(output.status.code() == Some(2) && latest(cluster).is_err());
        }
        Ok(())
    })
}
