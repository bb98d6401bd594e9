//! VMs on a cluster without libvirt, where a VM is only a label.

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use tidewater_rig::Cluster;

use crate::harness::{ClusterExt, with_cluster, words};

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
