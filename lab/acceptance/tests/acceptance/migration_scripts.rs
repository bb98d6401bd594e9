//! What the command line does about the mistakes of scripts that migrate and restore VMs.

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use tidewater_acceptance::Connection;
use tidewater_rig::Cluster;

use crate::attachments::{NEW, attach, ensure_cannot_write, first_guest};
use crate::harness::{ClusterExt, finish, with_cluster};

fn holder(cluster: &Cluster, disk: &str) -> Result<Value> {
    Ok(cluster.operate(&format!("disk show {disk}"))?["holder"].take())
}

#[test]
fn an_old_script_is_told_the_new_steps_before_it_migrates() -> Result<()> {
    with_cluster(|cluster| {
        first_guest(cluster, "ash")?;
        let (code, answer) = finish(cluster.begin("disk attach db --host birch --migrating")?)?;
        let says = |step| answer.to_string().contains(step);
        ensure!(code == Some(2), "{code:?}");
        ensure!(says("--successor") && says("disk handover"), "{answer}");
        ensure!(cluster.operate("disk show db")?["attached"] == json!(["ash"]));
        Ok(())
    })
}

#[test]
fn a_vm_is_handed_over_only_with_every_disk_that_it_uses() -> Result<()> {
    with_cluster(|cluster| {
        let (_, old) = first_guest(cluster, "ash")?;
        cluster.operate("disk set db --vm web")?;
        for disk in ["log", "spare"] {
            cluster.operate(&format!("disk create {disk} --size 1G --vm web"))?;
        }
        let log = cluster.operate("disk attach log --host ash")?;
        Connection::open(log["nbd_uri"].as_str().unwrap_or_default())?.write(0, &NEW)?;
        let arrived = Connection::open(&attach(cluster, "--host birch --successor")?)?;
        for disks in ["--vm web", "db log"] {
            let refusal = cluster.refusal(&format!("disk handover {disks} --to birch"))?;
            ensure!(refusal.contains("log has no successor"), refusal);
            old.write(0, &NEW)?;
        }

        cluster.operate("disk attach log --host birch --successor")?;
        for _ in 0..2 {
            cluster.operate("disk handover --vm web --from ash --to birch")?;
        }
        ensure!(holder(cluster, "log")?["host"] == "birch");
        ensure_cannot_write(&old)?;
        arrived.write(0, &NEW)
    })
}

#[test]
fn a_guest_that_was_fenced_cannot_be_named_as_a_source() -> Result<()> {
    with_cluster(|cluster| {
        first_guest(cluster, "ash")?;
        let fenced = holder(cluster, "db")?["run"].take();
        let running = Connection::open(&attach(cluster, "--host birch --force")?)?;
        attach(cluster, "--host cedar --successor --from birch")?;
        for source in ["ash", fenced.as_str().unwrap_or_default()] {
            for command in ["attach db --successor --host", "handover db --to"] {
                let refusal = cluster.refusal(&format!("disk {command} cedar --from {source}"))?;
                ensure!(refusal.contains(&format!("not by {source}")), refusal);
            }
        }
        running.write(0, &NEW)
    })
}

#[test]
fn a_new_attachment_fences_a_client_on_tcp_and_only_force_restores_its_memory() -> Result<()> {
    with_cluster(|cluster| {
        let (_, old) = first_guest(cluster, "ash")?;
        let saved = holder(cluster, "db")?["run"].take();
        let resume = format!("--host ash --resume {}", saved.as_str().unwrap_or_default());
        Connection::open(&attach(cluster, "--host ash --new")?)?.write(0, &NEW)?;
        ensure_cannot_write(&old)?;

        let refusal = cluster.refusal(&format!("disk attach db {resume}"))?;
        ensure!(refusal.contains("not from the disk's latest run"), refusal);
        let restored = Connection::open(&attach(cluster, &format!("{resume} --force"))?)?;
        cluster.operate("disk handover db --to ash")?;
        restored.write(0, &NEW)
    })
}
