//! Backups, restores and prunings that meet faults, or each other.

use anyhow::{Result, ensure};
use tidewater_acceptance::Connection;
use tidewater_rig::{Role, Run, StandbyState, TIMEOUT, wait_until};

use super::s3::Treatment;
use super::{Contents, ensure_succeeds, with_vault};
use crate::harness::{ClusterExt, three_hosts};

#[test]
fn throttled_and_unanswered_requests_are_tried_again() -> Result<()> {
    with_vault(three_hosts()?, |vault| {
        let contents = Contents::create(vault.cluster, "db", "")?;
        // Each request is throttled once. The first chunk's answer is then lost, when it is written and when it is read.
        let (mut seen, mut lost) = (
            std::collections::HashSet::new(),
            std::collections::HashSet::new(),
        );
        vault
            .s3
            .treat(move |line| match seen.insert(line.to_owned()) {
                true => Treatment::Throttle,
                false if line.ends_with(".chunk") && lost.insert(line[..3].to_owned()) => {
                    Treatment::LoseAnswer
                }
                false => Treatment::Serve,
            });
        for line in ["push db", "restore db --as new"] {
            (vault
                .command(vault.cluster.cli(), line)?
                .env("AWS_TIMEOUT", "5s"))
            .run()?;
        }
        ensure!(
            vault.s3.count("", Treatment::LoseAnswer) == 2
                && vault.s3.count("", Treatment::Throttle) > 20
        );
        contents.ensure_in(vault.cluster, "new")
    })
}

#[test]
fn a_backup_holds_one_instant_through_writes_moves_failovers_and_kills() -> Result<()> {
    with_vault(three_hosts()?, |vault| {
        let cluster = vault.cluster;
        let mut contents = Contents::create(cluster, "db", "")?;
        let faults: [&dyn Fn() -> Result<()>; 5] = [
            &|| Ok(()),
            &|| cluster.move_to("db", "birch").map(drop),
            &|| cluster.node("birch").restart(),
            &|| {
                cluster
                    .with_role(Role::Controller)
                    .try_for_each(|it| it.restart())
            },
            &|| {
                cluster.operate("standby add db --to cedar --sync")?;
                wait_until("the standby to be in sync", TIMEOUT, || {
                    cluster
                        .cli()
                        .wait_for_standby("db", StandbyState::Current)?;
                    Ok(cluster.operate("disk show db")?["standby"]["can_promote"] == true)
                })?;
                cluster.node("birch").kill();
                cluster.cli().standby_promote("db")?;
                cluster.node("birch").start()
            },
        ];
        for fault in faults {
            vault.s3.hold_first("PUT", ".chunk");
            let (mut push, before) = (vault.begin("push db")?, contents.clone());
            vault.s3.await_held()?;
            contents.change(cluster, "db")?;
            fault()?;
            vault.s3.release();
            ensure_succeeds(&mut push)?;
            // A backup whose export was lost has been begun again.
            let is_later = std::fs::read_to_string(push.log())?.contains("begun again");
            vault.ensure_restores("db", if is_later { &contents } else { &before })?;
            contents.change(cluster, "db")?;
        }
        ensure!(vault.run("verify")?["points"] == 5);
        Ok(())
    })
}

#[test]
fn a_backup_goes_on_where_it_was_after_its_agent_has_restarted() -> Result<()> {
    with_vault(three_hosts()?, |vault| {
        let contents = Contents::create(vault.cluster, "db", "--vm shop")?;
        let mut later = Contents::create(vault.cluster, "later", "--vm shop")?;
        vault.s3.hold_first("PUT", ".chunk");
        let (mut push, before) = (vault.begin("push --vm shop")?, later.clone());
        vault.s3.await_held()?;
        vault.cluster.node("ash").restart()?;
        later.change(vault.cluster, "later")?;
        vault.s3.release();
        ensure_succeeds(&mut push)?;
        vault.ensure_restores("db", &contents)?;
        vault.ensure_restores("later", &before)
    })
}

#[test]
fn a_backup_that_is_killed_at_any_step_spoils_nothing() -> Result<()> {
    with_vault(three_hosts()?, |vault| {
        let mut contents = Contents::create(vault.cluster, "db", "")?;
        vault.run("push db")?;
        for step in [".chunk", ".map", ".point", ".done"] {
            let (last, points) = (contents.clone(), vault.times("db")?);
            contents.change(vault.cluster, "db")?;
            vault.s3.hold_first("PUT", step);
            let push = vault.begin("push db")?;
            vault.s3.await_held()?;
            drop(push);
            ensure!(vault.times("db")? == points, "{step}");
            vault.ensure_restores("db", &last)?;
            ensure!(
                vault.run("push db")?["bytes_read"].as_u64() < Some(super::DATA_BYTES / 2),
                "{step}"
            );
            vault.run("prune --keep 1ms")?;
            vault.run("verify")?;
            vault.ensure_restores("db", &contents)?;
        }
        ensure!(
            vault
                .objects()?
                .iter()
                .filter(|it| it.0.ends_with(".point"))
                .count()
                == 1
        );
        ensure!(
            vault
                .cluster
                .operate("backup list db")?
                .as_array()
                .map(Vec::len)
                == Some(1)
        );
        Ok(())
    })
}

#[test]
fn a_running_backup_is_neither_pruned_nor_replaced_and_one_that_sleeps_makes_no_point() -> Result<()>
{
    with_vault(three_hosts()?, |vault| {
        let mut contents = Contents::create(vault.cluster, "db", "")?;
        for _ in 0..2 {
            vault.run("push db")?;
            contents.change(vault.cluster, "db")?;
        }
        vault.s3.hold_first("PUT", ".map");
        let mut push = vault.begin("push db")?;
        vault.s3.await_held()?;
        ensure!(vault.run("prune --keep 1ms")?["points"] == 1);
        vault.ensure_refused("push db", "under way")?;
        vault.s3.release();
        ensure_succeeds(&mut push)?;
        vault.ensure_restores("db", &contents)?;

        for step in [".point", ".done"] {
            contents.change(vault.cluster, "db")?;
            vault.s3.hold_first("PUT", step);
            let mut sleeper = vault.begin("push db")?;
            vault.s3.await_held()?;
            contents.change(vault.cluster, "db")?;
            vault.run("push db")?;
            vault.run("prune --keep 1ms")?;
            vault.s3.release();
            ensure!(sleeper.wait()?.code() == Some(1));
            ensure!(vault.run("verify")?["points"] == 1);
            vault.ensure_restores("db", &contents)?;
        }
        Ok(())
    })
}

#[test]
fn a_pruning_that_is_killed_at_any_step_is_taken_up_again() -> Result<()> {
    with_vault(three_hosts()?, |vault| {
        let mut contents = Contents::create(vault.cluster, "db", "")?;
        vault.run("push db")?;
        for step in 0..6 {
            contents.write(
                vault.cluster,
                "db",
                [(0, 0, super::WINDOW_BYTES)].into_iter(),
            )?;
            vault.run("push db")?;
            let mut changes = 0;
            vault.s3.treat(move |line| {
                changes += u32::from(!line.starts_with("GET"));
                if changes > step {
                    Treatment::Hold
                } else {
                    Treatment::Serve
                }
            });
            let prune = vault.begin("prune --keep 1ms")?;
            vault.s3.await_held()?;
            drop(prune);
            vault.s3.treat(|_| Treatment::Serve);
            vault.run("verify")?;
            vault.run("prune --keep 1ms")?;
            let left = vault.objects()?;
            ensure!(
                left.iter().filter(|it| it.0.ends_with(".chunk")).count() <= 8,
                "{step}: {left:?}"
            );
        }
        vault.ensure_restores("db", &contents)
    })
}

#[test]
fn a_disk_that_is_half_restored_is_never_served() -> Result<()> {
    with_vault(three_hosts()?, |vault| {
        let cluster = vault.cluster;
        let contents = Contents::create(cluster, "db", "")?;
        vault.run("push db")?;
        let begin = |name: &str| {
            vault.s3.hold_first("GET", ".chunk");
            let restore = vault.begin(&format!("restore db --as {name} --host birch"))?;
            wait_until("a part to be restored", TIMEOUT, || {
                Ok(
                    cluster.operate(&format!("disk show {name}"))?["filling"]["bytes_copied"]
                        .as_u64()
                        > Some(0),
                )
            })?;
            anyhow::Ok(restore)
        };

        let mut restore = begin("restarted")?;
        cluster.node("birch").restart()?;
        vault.s3.release();
        ensure_succeeds(&mut restore)?;
        contents.ensure_in(cluster, "restarted")?;

        let mut restore = begin("stopped")?;
        restore.terminate()?;
        ensure!(!restore.wait()?.success() && cluster.cli().disk("stopped").is_err());

        drop(begin("killed")?);
        let (birch, id) = (
            cluster.node("birch"),
            cluster.operate("disk show killed")?["id"].clone(),
        );
        let upload = birch.copy_uri(&format!(
            "upload/killed/{}",
            id.as_str().unwrap_or_default()
        ));
        ensure!(
            Connection::open(&upload)?
                .execute(tidewater_device::Request::Flush)
                .is_err()
        );
        birch.restart()?;
        cluster.wait_until_up()?;
        for uri in [birch.follow_uri("killed"), birch.copy_uri("killed")] {
            ensure!(
                Connection::open(&uri)
                    .and_then(|it| it.read(0, 512))
                    .is_err(),
                "{uri}"
            );
        }
        cluster.refusal("disk attach killed --host birch")?;
        cluster.operate("disk delete killed").map(drop)
    })
}
