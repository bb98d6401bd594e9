//! VMs on a cluster without libvirt, where a VM is only a label.

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use tidewater_acceptance::Pattern;
use tidewater_rig::{Cluster, Role, TIMEOUT, wait_until};

use crate::harness::{ClusterExt, active_move, with_cluster, words};

fn create_web(cluster: &Cluster) -> Result<()> {
    cluster.operate("disk create web-root --size 1G --host ash --vm web")?;
    cluster.operate("disk create web-data --size 1G --host ash")?;
    let labelled = cluster.operate("disk set web-data --vm web")?;
    ensure!(labelled["vm"] == "web", "{labelled}");
    Ok(())
}

#[test]
fn a_vm_is_the_disks_with_its_label_and_runs_where_they_are_attached() -> Result<()> {
    with_cluster(|cluster| {
        ensure!(cluster.operate("vm list")? == json!([]));
        create_web(cluster)?;
        let vm = cluster.operate("vm show web")?;
        ensure!(vm["disks"] == json!(["web-data", "web-root"]), "{vm}");
        ensure!(vm["host"] == Value::Null, "{vm}");

        cluster.operate("disk attach web-root --host birch")?;
        let listed = cluster.operate("vm list")?;
        ensure!(listed[0]["name"] == "web" && listed[0]["host"] == "birch");

        cluster.operate("disk set web-root --no-vm")?;
        cluster.operate("disk set web-data --vm db")?;
        ensure!(cluster.refusal("vm show web")?.contains("no disk belongs"));
        cluster.refusal("disk set web-data --vm a/b")?;
        Ok(())
    })
}

#[test]
fn moving_one_disk_of_a_vm_warns_unless_it_joins_the_others() -> Result<()> {
    with_cluster(|cluster| {
        create_web(cluster)?;
        let warns = |line| {
            let output = cluster.cli().command(&words(line)).output()?;
            ensure!(output.status.success(), "{output:?}");
            Ok(String::from_utf8_lossy(&output.stderr).contains("tidewater vm move web"))
        };
        ensure!(warns("move start web-root --to cedar --wait")?);
        ensure!(!warns("move start web-data --wait")?);
        let vm = cluster.operate("vm show web")?;
        ensure!(vm["disk_hosts"] == json!(["cedar"]), "{vm}");
        Ok(())
    })
}

#[test]
fn vm_move_hands_all_the_disks_over_to_one_host_while_a_guest_writes() -> Result<()> {
    with_cluster(|cluster| {
        create_web(cluster)?;
        let guest = cluster.small_disk("web-log", "birch")?;
        cluster.operate("disk set web-log --vm web")?;
        let mut writing = guest.start(
            &cluster.node("ash").follow_uri("web-log"),
            Pattern::Overlapping,
        )?;
        let moved = cluster.operate("vm move web --wait")?;
        let moves = moved["moves"].as_array().context("no moves")?;
        ensure!(moves.len() == 3, "{moved}");
        ensure!(
            moves
                .iter()
                .all(|it| it["state"] == "completed" && it["to"] == "cedar")
        );

        cluster.operate("standby add web-root --to birch")?;
        cluster.operate("vm move web --to birch --wait")?;
        writing.wait_for_more()?;
        writing.stop()?;
        cluster.ensure_owner("web-log", "birch", &guest)?;
        ensure!(cluster.operate("vm show web")?["disk_hosts"] == json!(["birch"]));
        ensure!(cluster.operate("evacuation list")? == json!([]));
        cluster.refusal("vm move web --to birch")?;
        cluster.refusal("vm move db").map(drop)
    })
}

#[test]
fn vm_move_outlasts_its_controller_and_ends_when_one_of_its_moves_is_aborted() -> Result<()> {
    with_cluster(|cluster| {
        create_web(cluster)?;
        cluster.node("birch").pause()?;
        let ordered = cluster.operate("vm move web --to birch")?;
        let wait = format!(
            "evacuation show {} --wait",
            ordered["id"].as_str().context("no id")?
        );
        cluster
            .cli()
            .run(&["move", "abort", &active_move(cluster)?.id])?;
        cluster.refusal(&wait)?;
        cluster.node("birch").resume()?;
        ensure!(cluster.operate("vm show web")?["disk_hosts"] == json!(["ash"]));

        cluster.operate("vm move web --to cedar")?;
        for controller in cluster.with_role(Role::Controller) {
            controller.restart()?;
        }
        wait_until("the disks to arrive", TIMEOUT, || {
            Ok(cluster.operate("vm show web")?["disk_hosts"] == json!(["cedar"]))
        })
    })
}
