//! What an operator sees in a terminal of 80 columns, and does through `tidewater dashboard`.

use std::fs;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tidewater_rig::{Cluster, Run, TIMEOUT, built_binary, wait_for};

use crate::harness::{ClusterExt, MIB, run_scenario, three_hosts};

const DISK: &str = "customer-48213-database-volume-01";

fn command_line(cluster: &Cluster, arguments: &str) -> Result<String> {
    let controller = cluster.node("controller-0").listen_address();
    Ok(format!(
        "{} --insecure --controller {controller} {arguments}",
        built_binary()?.display()
    ))
}

/// Runs a command on a real terminal of 80 columns, and returns all that it drew, without escapes.
fn on_terminal(cluster: &Cluster, arguments: &str) -> Result<String> {
    let line = format!(
        "stty cols 80 rows 24; {}",
        command_line(cluster, arguments)?
    );
    let mut script = Command::new("script");
    script.args(["--quiet", "--return", "--command", &line, "/dev/null"]);
    let drawn = script.env("TERM", "xterm").env_remove("COLUMNS").run()?;
    let mut parts = drawn.split("\x1b[");
    let first = parts.next().unwrap_or_default();
    let after_escape = |part| {
        str::split_once(part, char::is_alphabetic)
            .unwrap_or_default()
            .1
    };
    Ok([first].into_iter().chain(parts.map(after_escape)).collect())
}

#[test]
fn tables_and_progress_fit_eighty_columns_and_cut_no_name() -> Result<()> {
    run_scenario(three_hosts()?.tls(false), |cluster| {
        cluster.operate(&format!(
            "disk create {DISK} --size 64M --host ash --vm customer-48213"
        ))?;
        cluster.operate(&format!("standby add {DISK} --to cedar"))?;
        cluster.operate("host cordon cedar")?;
        let progress = on_terminal(cluster, &format!("move start {DISK} --to birch --wait"))?;
        println!("{progress}");
        for bar in progress
            .split(['\r', '\n'])
            .filter(|line| line.contains(['━', '─']))
        {
            ensure!(bar.trim_end().chars().count() <= 80, "too wide: {bar}");
        }
        cluster.operate("evacuate --host birch --hold")?;
        let show = format!("disk show {DISK}");
        for command in [
            "status",
            "host list",
            "rack list",
            "disk list",
            &show,
            "vm list",
            "vm show customer-48213",
            "move list",
            "evacuation list",
            "alerts",
        ] {
            let drawn = on_terminal(cluster, command)?;
            println!("{drawn}");
            // A path that is longer than the line is left whole, for the terminal to wrap.
            let fits = |line: &str| line.chars().count() <= 80 || !line.contains(' ');
            ensure!(drawn.lines().all(fits), "`{command}` is too wide:\n{drawn}");
            let must_name_disk = command.starts_with("disk") || command == "move list";
            ensure!(
                !must_name_disk || drawn.contains(DISK),
                "`{command}` cut a name"
            );
        }
        let piped = Command::new("sh")
            .args(["-c", &command_line(cluster, "disk list")?])
            .env_remove("COLUMNS")
            .run()?;
        ensure!(
            piped.lines().count() == 2,
            "a row is not one line:\n{piped}"
        );
        Ok(())
    })
}

#[test]
fn the_dashboard_command_passes_on_an_evacuation_only_with_its_key() -> Result<()> {
    run_scenario(three_hosts()?.tls(true), |cluster| {
        cluster.cli().disk_create("db", MIB, "ash")?;
        let mut command = Command::new(built_binary()?);
        command.args(["dashboard", "--port=0", "--json", "--allow-changes"]);
        command.arg(format!(
            "--controller=127.0.0.1:1,{}",
            cluster.node("controller-0").listen_address()
        ));
        command.arg("--tls").arg(cluster.issue("operator", "olga")?);
        let relay = cluster.sandbox().spawn("relay", &mut command)?;
        let said: Value = wait_for("its address", TIMEOUT, || {
            Ok(serde_json::from_slice(&fs::read(relay.log())?)?)
        })?;
        let parts = said["url"].as_str().and_then(|url| url.split_once("?key="));
        let (url, key) = parts.context("the URL has no key")?;
        let request = |key: &str, path: &str, options: &[&str]| {
            let mut curl = Command::new("curl");
            curl.args([
                "-fsS",
                "--noproxy",
                "*",
                "-H",
                &format!("Tidewater-Dashboard: {key}"),
            ]);
            curl.args(options).arg(format!("{url}v1/{path}")).run()
        };
        let evacuate = ["--json", r#"{"hosts": ["ash"]}"#];
        ensure!(request("guess", "evacuations", &evacuate).is_err());
        ensure!(request(key, "hosts/ash/cordon", &["-X", "POST"]).is_err());
        ensure!(request(key, "evacuations", &evacuate)?.contains("ash"));
        ensure!(request("guess", "whoami", &[]).is_err());
        ensure!(request(key, "whoami", &[])?.contains("operator"));
        Ok(())
    })
}
