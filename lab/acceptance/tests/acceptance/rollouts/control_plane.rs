//! Hosts that also run a member of etcd or a controller.

use anyhow::{Result, ensure};
use tidewater_rig::wait_until;

use super::*;
use crate::harness::{finish, run_scenario, three_hosts, with_cluster};

const MACHINES: [(&str, &str); 3] = [("ash", "etcd-0"), ("birch", "etcd-1"), ("cedar", "etcd-2")];

/// Has `host` give the address of `node` as its own. No peer ever dials it, because these tests have no disks.
fn share_machine(cluster: &Cluster, host: &str, node: &str) -> Result<()> {
    let address = format!("{}:7401", cluster.node(node).listen_address().ip());
    cluster.node(host).kill();
    cluster
        .node(host)
        .start_with(|agent| _ = agent.args(["--advertise", &address]))?;
    wait_until("the new address", TIMEOUT, || {
        Ok(cluster.operate("host list")?.to_string().contains(&address))
    })
}

fn until_safe(cluster: &Cluster, hosts: &[&str]) -> Result<()> {
    wait_for("other hosts to be safe", TIMEOUT, || {
        let safe = hosts_that_are(cluster, "safe_to_power_off")?;
        ensure!(safe == hosts, "{safe:?}");
        Ok(())
    })
}

#[test]
fn only_one_of_three_hosts_with_etcd_is_ever_safe_or_down() -> Result<()> {
    run_scenario(
        three_hosts()?.store(tidewater_rig::Store::Etcd { members: 3 }),
        |cluster| {
            MACHINES
                .iter()
                .try_for_each(|(host, member)| share_machine(cluster, host, member))?;
            // A host that is only cordoned gives way to one that is asked about, and that one to no other.
            cluster.operate("host cordon birch")?;
            until_safe(cluster, &["birch"])?;
            cluster.operate("host wait cedar --safe")?;
            let ash = tidewater_rig::http(
                cluster.node("controller-0").listen_address(),
                "GET /v1/hosts/ash",
                "",
                TIMEOUT,
            )?;
            ensure!(ash.contains("cedar was called safe first"), ash);
            until_safe(cluster, &["cedar"])?;
            cluster.node("etcd-1").kill();
            until_safe(cluster, &["birch"])?;
            cluster.node("etcd-1").start()?;
            until_safe(cluster, &["cedar"])?;

            let patches = Patches::new(cluster)?;
            let worker = patches.worker("start --all --max-out 3 --canary 0")?;
            for number in 0..3 {
                let host = patches.nth(number)?;
                let (_, member) = MACHINES
                    .iter()
                    .find(|it| it.0 == host)
                    .context("no such host")?;
                cluster.node(member).kill();
                patches.end(&host, 0)?;
                until(cluster, "the member to be missed", |it| {
                    it.to_string().contains("does not answer") || it["state"] == "completed"
                })?;
                ensure!(
                    patches.begun()?.len() == number + 1,
                    "a second member was taken down"
                );
                cluster.node(member).start()?;
            }
            ensure!(finish(worker)?.0 == Some(0));

            // What has failed may yet reboot its host.
            let worker = patches.worker("start --all --max-out 3 --canary 0 --max-failures 3")?;
            patches.end(&patches.nth(3)?, 1)?;
            until_blocked(cluster, "has failed its patch")?;
            steer(cluster, "cancel")?;
            ensure!(finish(worker)?.0 == Some(1) && patches.begun()?.len() == 4);

            // That outlasts its rollout, and so the next one begins with that host.
            let worker = patches.worker("start --all --max-out 1")?;
            ensure!(patches.nth(4)? == patches.nth(3)?);
            (4..7).try_for_each(|number| patches.end(&patches.nth(number)?, 0))?;
            ensure!(finish(worker)?.0 == Some(0));
            Ok(())
        },
    )
}

#[test]
fn a_member_counts_as_gone_whichever_order_has_let_it_go() -> Result<()> {
    run_scenario(
        three_hosts()?.store(tidewater_rig::Store::Etcd { members: 3 }),
        |cluster| {
            MACHINES
                .iter()
                .try_for_each(|(host, member)| share_machine(cluster, host, member))?;
            cluster.operate("rollout start --no-reboot --host ash --max-out 1")?;
            until(cluster, "ash", |it| hosts_in(it, &["ready"]) == ["ash"])?;
            steer(cluster, "skip --host ash")?;
            cluster.operate("rollout start --no-reboot --host birch,cedar --max-out 1")?;
            until_blocked(cluster, "ash has failed its patch or was skipped")?;

            cluster.operate("host uncordon ash")?;
            let shown = until(cluster, "a host", |it| hosts_in(it, &["ready"]).len() == 1)?;
            let first = hosts_in(&shown, &["ready"])[0];
            steer(cluster, "pause")?;
            steer(cluster, &format!("done --host {first}"))?;
            until(cluster, "its end", |it| hosts_in(it, &["done"]) == [first])?;
            ensure!(!hosts_that_are(cluster, "safe_to_power_off")?.contains(&first.to_owned()));
            cluster.operate(&format!("host cordon {first}"))?;
            cluster.operate(&format!("host wait {first} --safe"))?;
            steer(cluster, "resume")?;
            until_blocked(cluster, &format!("{first} was called safe first")).map(drop)
        },
    )
}

#[test]
fn a_canary_whose_member_stays_dead_fails_at_every_try() -> Result<()> {
    run_scenario(
        three_hosts()?.store(tidewater_rig::Store::Etcd { members: 3 }),
        |cluster| {
            share_machine(cluster, "ash", "etcd-0")?;
            cluster
                .operate("rollout start --no-reboot --host ash --max-out 1 --host-timeout 3s")?;
            for _ in 0..2 {
                wait_for("its turn", TIMEOUT, || steer(cluster, "take --host ash"))?;
                cluster.node("etcd-0").kill();
                // The host may have timed out already.
                steer(cluster, "done --host ash").ok();
                let shown = until(cluster, "the end", |it| it["state"] != "running")?;
                ensure!(shown["state"] == "halted", "{shown}");
                let late = format!("rollout done {} --host ash", latest_id(cluster)?);
                ensure!(cluster.refusal(&late)?.contains("member of etcd"));
                steer(cluster, "retry --host ash")?;
                steer(cluster, "resume")?;
            }
            Ok(())
        },
    )
}

/// etcd has two members while its third is being replaced.
#[test]
fn neither_of_two_members_is_safe() -> Result<()> {
    run_scenario(
        three_hosts()?.store(tidewater_rig::Store::Etcd { members: 2 }),
        |cluster| {
            for (host, member) in &MACHINES[..2] {
                share_machine(cluster, host, member)?;
            }
            for (host, _) in MACHINES {
                cluster.operate(&format!("host cordon {host}"))?;
            }
            let controller = cluster.node("controller-0").listen_address();
            wait_until("etcd to need ash", TIMEOUT, || {
                let ash = tidewater_rig::http(controller, "GET /v1/hosts/ash", "", TIMEOUT)?;
                Ok(ash.contains("etcd has no majority without it"))
            })?;
            until_safe(cluster, &["cedar"])
        },
    )
}

#[test]
fn a_new_leader_calls_no_second_member_safe_even_in_its_first_moments() -> Result<()> {
    if !tidewater_rig::have_root() {
        return Ok(());
    }
    let builder = three_hosts()?.store(tidewater_rig::Store::Etcd { members: 3 });
    run_scenario(builder.namespaces(), |cluster| {
        for (host, member) in MACHINES {
            (cluster.node(host).place()).add_alias(cluster.node(member).place())?;
            cluster.node(host).restart()?;
        }
        wait_until("the members to be found", TIMEOUT, || {
            Ok(hosts_that_are(cluster, "safe_to_power_off")?.len() == 1)
        })?;
        cluster.operate("host wait cedar --safe")?;
        for controller in cluster.with_role(tidewater_rig::Role::Controller) {
            controller.stop()?;
            controller.start()?;
        }
        let safe = wait_for("a host to be safe", TIMEOUT, || {
            let safe = hosts_that_are(cluster, "safe_to_power_off")?;
            ensure!(!safe.is_empty());
            Ok(safe)
        })?;
        ensure!(safe == ["cedar"], "{safe:?}");
        Ok(())
    })
}

#[test]
fn the_host_of_the_only_controller_is_patched_only_if_that_is_allowed_and_then_last() -> Result<()>
{
    with_cluster(|cluster| {
        share_machine(cluster, "ash", "controller-0")?;
        wait_until("the plan to be refused", TIMEOUT, || {
            Ok(cluster
                .refusal("rollout start --all --max-out 3 --dry-run")?
                .contains("the only controller"))
        })?;
        let worker = cluster.begin("rollout start --all --max-out 3 --no-reboot --exec true")?;
        until(cluster, "the others", |it| {
            hosts_in(it, &["done"]) == ["birch", "cedar"]
        })?;
        ensure!(
            hosts_in(
                &until_blocked(cluster, "the only controller")?,
                &["waiting"]
            ) == ["ash"]
        );
        steer(cluster, "skip --host ash")?;
        ensure!(finish(worker)?.0 == Some(0));

        let patches = Patches::new(cluster)?;
        let worker =
            patches.worker("start --all --max-out 3 --canary 0 --allow-controller-outage")?;
        (0..2).try_for_each(|number| patches.end(&patches.nth(number)?, 0))?;
        ensure!(patches.nth(2)? == "ash" && hosts_in(&latest(cluster)?, &["done"]).len() == 2);
        cluster.node("controller-0").kill();
        patches.end("ash", 0)?;
        cluster.node("controller-0").start()?;
        ensure!(finish(worker)?.0 == Some(0));
        Ok(())
    })
}
