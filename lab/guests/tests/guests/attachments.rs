//! `disk attach` and `disk detach`, with no VM.

use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tidewater_rig::{Cluster, Run, TIMEOUT, wait_for, wait_until};

use crate::harness::{DISK, is_safe_to_power_off, run_scenario, three_hosts};

/// Connects to a socket once, and then stays idle.
const CONNECT: &str = "import signal, socket, sys
link = socket.socket(socket.AF_UNIX); link.connect(sys.argv[1]); signal.pause()";

fn attach(cluster: &Cluster, field: &str) -> Result<String> {
    let attachment: Value = cluster
        .cli()
        .json(&["disk", "attach", DISK, "--host", "cedar"])?;
    Ok(attachment[field]
        .as_str()
        .context("no such field")?
        .to_owned())
}

#[test]
fn a_socket_outlives_its_agent_and_holds_its_host_while_it_is_in_use() -> Result<()> {
    run_scenario(three_hosts()?, |cluster| {
        let detach = || {
            cluster
                .cli()
                .run(&["disk", "detach", DISK, "--host", "cedar"])
        };
        let socket = attach(cluster, "socket")?;
        ensure!(is_safe_to_power_off(cluster, "cedar")?);

        let mut hypervisor = Command::new("/usr/bin/python3");
        hypervisor.args(["-c", CONNECT, &socket]);
        let hypervisor = cluster.sandbox().spawn("hypervisor", &mut hypervisor)?;
        wait_until("its run", TIMEOUT, || {
            Ok(!is_safe_to_power_off(cluster, "cedar")?)
        })?;
        ensure!(detach().is_err_and(|error| error.is_refusal()));
        cluster.node("cedar").restart()?;
        wait_for("the socket", TIMEOUT, || {
            // The guest is away, and must not be forgotten meanwhile.
            assert!(!is_safe_to_power_off(cluster, "cedar")?);
            // A connection of this process could be accepted after the hypervisor's end, and begin a run.
            let mut probe = Command::new("/usr/bin/python3");
            let connect_once = CONNECT.replace("; signal.pause()", "");
            probe.args(["-c", &connect_once, &socket]).run()
        })?;

        drop(hypervisor);
        wait_until("cedar to be free", TIMEOUT, || {
            is_safe_to_power_off(cluster, "cedar")
        })?;
        detach()?;
        wait_until("the socket to go", TIMEOUT, || {
            Ok(!Path::new(&socket).exists())
        })
    })
}

#[test]
fn the_name_for_reconnecting_outlives_moves_and_restarts_but_not_the_disk() -> Result<()> {
    run_scenario(three_hosts()?, |cluster| {
        let cli = cluster.cli();
        let uri = attach(cluster, "nbd_uri")?;
        let open = |uri: &str| cluster.client().command("nbdinfo").arg(uri).run();
        cli.move_start(DISK, &["--to", "birch", "--wait"])?;
        cluster.node("birch").restart()?;
        open(&uri)?;
        ensure!(attach(cluster, "nbd_uri")? == uri);

        cli.run(&["disk", "delete", DISK, "--force"])?;
        cli.disk_create(DISK, 1 << 30, "ash")?;
        ensure!(open(&uri).is_err(), "a guest was handed another disk");
        open(&attach(cluster, "nbd_uri")?).map(drop)
    })
}
