//! Runs the manual's steps for a renewal and for a lost registry as they are written, on the cluster of the guide.

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tidewater_rig::{Container, TIMEOUT, wait_for};

use crate::guide::{after_the_guide, await_health};

const RUNBOOK: &str = include_str!("../../../../docs/runbook.md");
const BACKUP: &str = include_str!("../../../../docs/registry.md");

/// The first block of commands below `heading`, with the addresses of `machines` in the place of the examples.
fn block(page: &str, heading: &str, machines: &[Container]) -> Result<String> {
    let script = page
        .split_once(heading)
        .and_then(|(_, rest)| rest.split("```").nth(1)?.strip_prefix("sh\n"));
    let script = script.with_context(|| format!("no commands follow {heading:?}"))?;
    Ok(
        (machines.iter().zip(1..)).fold(script.to_owned(), |script, (machine, n)| {
            script.replace(
                &format!("10.0.0.{n}"),
                &machine.place().address().to_string(),
            )
        }),
    )
}

fn ask(machine: &Container, command: &str) -> Result<Value> {
    Ok(serde_json::from_str(
        &machine.shell(&format!("tidewater {command} --json"))?,
    )?)
}

/// Waits until `certificate_expiry` says `holder` or, without one, until it has ended.
fn await_expiry_alert(ash: &Container, holder: Option<&str>) -> Result<()> {
    wait_for(&format!("the alert for {holder:?}"), TIMEOUT, || {
        let alerts = ask(ash, "alerts")?.to_string();
        let said = holder.map_or("certificate_expiry".to_owned(), |it| {
            format!("the certificate of {it}")
        });
        ensure!(alerts.contains(&said) == holder.is_some(), alerts);
        Ok(())
    })
}

/// The runbook's example is about birch, and pipes a token through ssh.
fn renew(machines: &[Container], machine: &Container) -> Result<()> {
    let script = block(RUNBOOK, "## Renewing certificates", &[])?.replace("birch", machine.name());
    let (here, there) = script
        .split_once(" | ssh root@10.0.0.2 ")
        .context("no ssh")?;
    let token = machines[0].shell(here)?;
    machine
        .shell(&format!("echo {} | {there}", token.trim()))
        .map(drop)
}

#[test]
fn a_renewal_leaves_no_certificate_to_expire_even_on_a_machine_that_was_down() -> Result<()> {
    after_the_guide(|containers, _, machines| {
        let (ash, cedar) = (&machines[0], &machines[2]);
        // This stands for a year's wait.
        for machine in machines {
            let (name, address) = (machine.name(), machine.place().address());
            let files = ash.shell(&format!(
                "tidewater tls issue /var/lib/tidewater-authority --role controller --name {name} \
                 --address {address} --valid-for 1d --out /root/aged >&2; tar -C /root/aged -c . | base64 -w0"
            ))?;
            machine.shell(&format!(
                "cd $(mktemp -d); echo {files} | base64 -d | tar -x
                 cp *.pem /etc/tidewater/controller; cp *.pem /etc/etcd/tidewater; sync -f /etc/etcd"
            ))?;
        }
        await_expiry_alert(ash, Some(""))?;
        containers.cut_power(cedar)?;
        machines[..2]
            .iter()
            .try_for_each(|it| renew(machines, it))?;
        wait_for("a leader without cedar", TIMEOUT, || ask(ash, "status"))?;
        containers.restore_power(cedar)?;
        await_expiry_alert(ash, Some(&format!("etcd at {}", cedar.place().address())))?;
        renew(machines, cedar)?;
        await_expiry_alert(ash, None)?;
        machines.iter().try_for_each(await_health)
    })
}

/// Backs the registry up, moves a disk from one of `up` to another, and restores the backup on those machines.
fn lose_a_move(machines: &[Container], up: &[Container], disk: &str) -> Result<()> {
    up[0].shell(&format!(
        "cd /root; tidewater disk create {disk} --size 4M --host ash; tidewater registry backup registry.json
         tidewater move start {disk} --to birch --wait"
    ))?;
    for step in block(BACKUP, "## A lost registry", machines)?.split("\n\n") {
        let count = if step.contains("On one machine") {
            1
        } else {
            up.len()
        };
        for machine in &up[..count] {
            machine.shell(&format!("cd /root\n{step}"))?;
        }
    }
    await_one_owner(up, disk)
}

/// Waits until the controllers of `machines` have one leader, and have `disk` served by the host that it had moved to.
fn await_one_owner(machines: &[Container], disk: &str) -> Result<()> {
    wait_for("the controllers to agree", TIMEOUT, || {
        let leader = ask(&machines[0], "status")?["leader"].take();
        for machine in machines {
            let there = |command| {
                ask(
                    &machines[0],
                    &format!(
                        "{command} --tls /etc/tidewater/operator --controller {}:7400",
                        machine.place().address()
                    ),
                )
            };
            let shown = there(format!("disk show {disk}"))?;
            ensure!(
                shown["owner"] == "birch" && shown["serving"] == true,
                "{shown}"
            );
            ensure!(there("status".to_owned())?["leader"] == leader);
        }
        Ok(())
    })
}

#[test]
fn a_lost_registry_is_restored_and_again_while_a_machine_is_down() -> Result<()> {
    after_the_guide(|containers, _, machines| {
        let (ash, cedar) = (&machines[0], &machines[2]);
        lose_a_move(machines, machines, "first")?;
        machines.iter().try_for_each(await_health)?;

        containers.cut_power(cedar)?;
        lose_a_move(machines, &machines[..2], "second")?;
        containers.restore_power(cedar)?;
        wait_for("the old member to be kept out", TIMEOUT, || {
            cedar.shell("journalctl -b -u etcd | grep 'has been replaced'")
        })?;
        let etcdctl = containers.shared_directory().join("etcdctl");
        std::fs::copy("/usr/bin/etcdctl", &etcdctl)?;
        ash.shell(&format!("cp {} /usr/bin", etcdctl.display()))?;
        let steps = block(BACKUP, "## A machine that was down", machines)?;
        for (step, machine) in steps.split("\n\n").zip([ash, cedar]) {
            machine.shell(step)?;
        }
        machines.iter().try_for_each(await_health)?;
        wait_for("the registry to be whole", TIMEOUT, || {
            let alerts = ask(ash, "alerts")?.to_string();
            ensure!(!alerts.contains("registry_unhealthy"), alerts);
            Ok(())
        })?;
        await_one_owner(machines, "second")
    })
}
