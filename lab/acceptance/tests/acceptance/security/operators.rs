//! The API, and the registry behind it.

use std::path::Path;
use std::process::Command;

use anyhow::{Result, ensure};
use tidewater_rig::{Role, Run, Store};

use super::{boot_and_play, refused, reissue, tenant, under_tls};
use crate::harness::{three_hosts, words};

/// Has curl or etcdctl show the certificate in its directory.
const OWN: &str = "--cert client-cert.pem --key client-key.pem";
const CHANGES: [&str; 8] = [
    "disk create new --size 1G --host ash",
    "standby add db --to birch",
    "standby remove db",
    "move start db --to cedar --wait",
    "rack set north --uplink 10Gbit",
    "disk delete new",
    "host cordon birch",
    "host revoke birch",
];

fn curl(directory: &Path, line: &str) -> Result<String> {
    let common = words("--fail --noproxy * --cacert ca-cert.pem");
    Command::new("curl")
        .current_dir(directory)
        .args(common)
        .args(words(line))
        .run()
}

#[test]
fn only_an_operator_changes_anything_and_each_change_is_logged_with_its_name() -> Result<()> {
    under_tls(|cluster| {
        tenant(cluster, "db", "ash")?;
        let cli = |role, name| anyhow::Ok(cluster.cli().with_identity(&cluster.issue(role, name)?));
        let viewer = cli("viewer", "vera")?;
        let others = [
            "evacuate --host ash",
            "standby promote db",
            "disk recover db --as copy",
        ];
        for outsider in [&viewer, &cli("guest", "db")?, &cli("host", "ash")?] {
            for line in CHANGES.iter().chain(&others) {
                refused(outsider.run(&words(line)), "may not")?;
            }
        }
        refused(cli("guest", "db")?.disks(), "may not")?;
        assert_eq!((viewer.disks()?.len(), viewer.moves()?.len()), (1, 0));

        let olga = cli("operator", "olga")?;
        let logged = || {
            anyhow::Ok(
                cluster
                    .node("controller-0")
                    .log()?
                    .matches("operator olga")
                    .count(),
            )
        };
        for line in CHANGES {
            let before = logged()?;
            olga.run(&words(line))?;
            ensure!(logged()? > before, "`{line}` was not logged");
        }
        Ok(())
    })
}

#[test]
fn the_api_answers_nobody_without_a_certificate() -> Result<()> {
    under_tls(|cluster| {
        let address = cluster.node("controller-0").listen_address();
        let viewer = cluster.issue("viewer", "vera")?;
        for path in ["/", "/v1/disks", "/metrics", "/healthz", "/openapi.json"] {
            curl(&viewer, &format!("{OWN} https://{address}{path}"))?;
            for scheme in ["https", "http"] {
                refused(curl(&viewer, &format!("{scheme}://{address}{path}")), "")?;
            }
        }
        Ok(())
    })
}

#[test]
fn another_sites_page_cannot_act_with_the_certificate_in_an_operators_browser() -> Result<()> {
    under_tls(|cluster| {
        let address = cluster.node("controller-0").listen_address();
        let olga = cluster.issue("operator", "olga")?;
        let post = |flags: &str| {
            let url = format!("https://{address}/v1/hosts/ash/cordon");
            curl(&olga, &format!("{OWN} -X POST {flags} {url}"))
        };
        refused(post("-H Origin:https://example.com"), "403")?;
        post("").map(drop)
    })
}

#[test]
fn a_restore_into_etcd_needs_a_controllers_certificate_and_advises_no_harm_without() -> Result<()> {
    let builder = three_hosts()?.tls(true).store(Store::Etcd { members: 1 });
    super::run_scenario(builder, |cluster| {
        cluster.cli().disk_create("db", 1 << 20, "ash")?;
        let backup = cluster.sandbox().path("registry.json");
        cluster.back_up_registry(&backup)?;
        let (file, store) = (backup.to_string_lossy(), cluster.store());
        let refusal = (cluster.cli()).run(&["registry", "restore", &file, "--store", &store]);
        let refusal = refusal.expect_err("etcd refuses an operator").to_string();
        ensure!(
            refusal.contains("a controller's certificate") && !refusal.contains("Empty the store"),
            "{refusal}"
        );

        cluster.node("ash").kill();
        cluster.replace_registry(Some(&backup))?;
        tidewater_rig::wait_for("the restored record", tidewater_rig::TIMEOUT, || {
            Ok(cluster.cli().disk("db").map(drop)?)
        })
    })
}

/// With `--client-cert-auth` alone, etcd would take any certificate of the authority, a guest's too.
#[test]
fn etcd_set_up_as_the_manual_says_lets_in_only_controllers() -> Result<()> {
    let name = "controllers.tidewater.internal";
    let builder = three_hosts()?.tls(true).store(Store::Etcd { members: 1 });
    let flags = ["--client-cert-auth", "--client-cert-allowed-hostname", name];
    let cluster = builder.args(Role::Etcd, &flags).build()?;
    let controller = reissue(
        &cluster,
        "controller",
        "controller-0",
        &format!("--address {name}"),
    )?;
    boot_and_play(&cluster, || {
        tenant(&cluster, "db", "ash")?;
        let list = |directory: &Path, flags: &str| {
            let mut etcdctl = Command::new("etcdctl");
            etcdctl.arg(format!(
                "--endpoints=https://{}",
                cluster.node("etcd-0").listen_address()
            ));
            etcdctl
                .current_dir(directory)
                .args(words("--cacert ca-cert.pem"))
                .args(words(flags));
            etcdctl.args(["get", "", "--prefix", "--keys-only"]).run()
        };
        refused(list(&controller, "--command-timeout 2s"), "")?;
        for directory in [cluster.issue("guest", "db")?, cluster.issue("host", "ash")?] {
            refused(list(&directory, &format!("{OWN} --command-timeout 2s")), "")?;
        }
        ensure!(list(&controller, &format!("{OWN} --command-timeout 120s"))?.contains("disk/"));
        Ok(())
    })
}
