//! `archive serve`, its alert, and its role.

use anyhow::{Context, Result, ensure};
use tidewater_acceptance::Connection;
use tidewater_rig::{Role, TIMEOUT, wait_until};

use super::{Contents, with_vault};
use crate::harness::{ClusterExt, three_hosts, words};

#[test]
fn two_services_keep_a_schedule_and_its_alert_fires_once_both_are_gone() -> Result<()> {
    with_vault(three_hosts()?, |vault| {
        let cluster = vault.cluster;
        let overdue = || {
            let alerts = cluster.cli().alerts()?.into_iter();
            anyhow::Ok(alerts.filter(|it| it.kind == "backup_overdue").count())
        };
        let db = Contents::create(cluster, "db", "")?;
        let services = [
            vault.begin("serve --all --every 3s --keep 1ms")?,
            vault.begin("serve --all --every 3s --keep 1ms")?,
        ];
        let root = Contents::create(cluster, "root", "--vm shop")?;
        wait_until("the first points to have been pruned", 2 * TIMEOUT, || {
            let objects = vault.objects()?;
            let is_renewed = |series| {
                let mut points = objects
                    .iter()
                    .filter(|it| it.0.contains(series) && it.0.ends_with(".done"));
                points.clone().count() > 0
                    && points.all(|it| !it.0.contains("/000001-") && !it.0.contains("/000002-"))
            };
            Ok(is_renewed("disk-db") && is_renewed("vm-shop") && overdue()? == 0)
        })?;

        drop(services);
        cluster
            .with_role(Role::Controller)
            .try_for_each(|it| it.restart())?;
        wait_until("both disks to be overdue", TIMEOUT, || Ok(overdue()? == 2))?;
        vault.run("verify")?;
        vault.ensure_restores("db", &db)?;
        vault.ensure_restores("root", &root)?;
        let archive = vault.run("init")?["archive"]
            .as_str()
            .context("no name")?
            .to_owned();
        cluster.refusal(&format!("archive unschedule {archive} --vm shop"))?;
        cluster.operate(&format!("archive unschedule {archive}"))?;
        wait_until("the alerts to end", TIMEOUT, || Ok(overdue()? == 0))
    })
}

#[test]
fn the_role_backup_makes_and_reads_backups_and_nothing_else() -> Result<()> {
    with_vault(three_hosts()?.tls(true), |vault| {
        let cluster = vault.cluster;
        let contents = Contents::create(cluster, "db", "--vm shop")?;
        let certificate = cluster.issue("backup", "nightly")?;
        let cli = cluster.cli().with_identity(&certificate);
        for _ in 0..2 {
            vault.run_in(&cli, "push --all")?;
        }
        vault.ensure_restores("db", &contents)?;

        ensure!(
            vault
                .run_in(&cli, "restore db --as new")
                .is_err_and(|it| format!("{it:#}").contains("may not"))
        );
        for line in [
            "disk delete db",
            "disk attach db --host ash",
            "move start db",
            "host list",
            "registry backup /dev/null",
        ] {
            ensure!(
                cli.run(&words(line))
                    .is_err_and(|it| it.to_string().contains("may not")),
                "{line}"
            );
        }
        let ash = cluster.node("ash");
        for uri in [ash.follow_uri("db"), ash.copy_uri("db")] {
            let uri = format!(
                "{}?tls-certificates={}",
                uri.replace("nbd:", "nbds:"),
                certificate.display()
            );
            ensure!(
                Connection::open(&uri).is_err_and(|it| format!("{it:#}").contains("only a guest")),
                "{uri}"
            );
        }
        Ok(())
    })
}
