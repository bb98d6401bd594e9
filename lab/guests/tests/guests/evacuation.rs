//! The VM leaves with its disks, by the example that ships.

use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::process::Command;
use std::{env, fs};

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use tidewater_guests::{Machine, repository};
use tidewater_rig::{Cluster, Process, Role, Run, TIMEOUT, built_binary, have_root, wait_until};

use crate::harness::{
    DISK, Protocol, attach, expect_no_harm, is_safe_to_power_off, run_scenario, three_hosts,
};
use crate::power::{FLUSH, WRITE, hosts_with_plugs, lose_a_write};

/// Just before the example lets a VM run on its new host, both QEMUs are paused, and their memory
/// must be equal. A page that the agent wrote and did not log would rarely show otherwise.
const COMPARE_MEMORY: &str = r#"case $2 in *\"cont\"*)
  set -- "$@" $(for pid in $(cat "$VM_DIR"/*.pid); do
    find /proc/$pid/fd -lname "*memory-backend*" -print -quit
  done)
  cmp "$3" "$4" >&2 || exit
esac"#;

/// Stands in for ssh: it runs a command in the network namespace of the host's agent.
fn ssh(cluster: &Cluster) -> String {
    let ways = cluster.with_role(Role::Agent).map(|host| {
        let command = host.place().command("sh");
        let words = [command.get_program()]
            .into_iter()
            .chain(command.get_args());
        let words: Vec<_> = words.map(|word| word.to_string_lossy()).collect();
        format!("{}) {} -c \"$2\";; ", host.name(), words.join(" "))
    });
    format!(
        "sh -c '{COMPARE_MEMORY}; case $1 in {}esac' ssh",
        ways.collect::<String>()
    )
}

fn example() -> PathBuf {
    repository().join("examples/qemu-vm")
}

/// An operator's shell, in which the example works.
fn shell(cluster: &Cluster, script: &str) -> Result<Command> {
    let mut shell = cluster.client().command("sh");
    let programs = [built_binary()?, example()].map(|program| program.with_file_name(""));
    let path = env::var_os("PATH").unwrap_or_default();
    shell.args(["-c", script]).env(
        "PATH",
        env::join_paths(programs.into_iter().chain(env::split_paths(&path)))?,
    );
    shell.env(
        "TIDEWATER_CONTROLLER",
        cluster.node("controller-0").listen_address().to_string(),
    );
    shell
        .env("TIDEWATER_INSECURE", "1")
        .env("VM_SSH", ssh(cluster))
        .env("VM_DIR", cluster.sandbox().path("web"));
    Ok(shell)
}

/// Any QEMU that it starts ends with the sandbox.
fn spawn(cluster: &Cluster, script: &str) -> Result<Process> {
    cluster
        .sandbox()
        .spawn("operator", &mut shell(cluster, script)?)
}

fn succeeds(mut process: Process) -> Result<bool> {
    wait_until("a command to end", TIMEOUT, || {
        Ok(process.exit_status()?.is_some())
    })?;
    Ok(process.wait()?.success())
}

fn qmp(cluster: &Cluster, host: &str, request: &str) -> Result<Value> {
    Ok(serde_json::from_str(
        &shell(cluster, &format!("qemu-vm qmp web {host} {request}"))?.run()?,
    )?)
}

fn start<'a>(cluster: &'a Cluster, host: &str, disks: &str) -> Result<Machine<'a>> {
    let mut guest = Machine::new(cluster.sandbox(), "web", host)?;
    fs::write(
        cluster.sandbox().path("web/web.cmd"),
        guest.command_line("{host}"),
    )?;
    ensure!(succeeds(spawn(
        cluster,
        &format!("qemu-vm start web {host} {disks}")
    )?)?);
    guest.await_boot()?;
    guest.run("open_disk && start_reading && start_writing")?;
    guest.wait_for_more()?;
    Ok(guest)
}

#[test]
fn a_vm_leaves_with_its_disks_and_stays_running_if_its_memory_cannot() -> Result<()> {
    run_scenario(three_hosts()?, |cluster| {
        let cli = cluster.cli();
        cli.run(&[
            "disk", "create", "logs", "--size", "64M", "--host", "ash", "--vm", "web",
        ])?;
        cli.run(&["host", "cordon", "cedar"])?;
        let mut guest = start(cluster, "ash", "db logs")?;
        let evacuate = || {
            spawn(
                cluster,
                "tidewater evacuate --host ash --exec 'qemu-vm migrate'",
            )
        };
        let limit = |rate| {
            qmp(
                cluster,
                "ash",
                &format!("migrate-set-parameters '{{\"max-bandwidth\":{rate}}}'"),
            )
        };
        let owners = || anyhow::Ok([cli.disk(DISK)?.owner, cli.disk("logs")?.owner]);
        let cursor = cli.json::<Value>(&["events", "--once"])?["cursor"].take();

        // So slow that the destination is sure to die halfway.
        limit(100_000)?;
        let doomed = evacuate()?;
        wait_until("the memory to be on its way", TIMEOUT, || {
            Ok(qmp(cluster, "birch", "query-migrate")?["status"] == "active")
        })?;
        guest.wait_for_more()?;
        drop(qmp(cluster, "birch", "quit"));
        ensure!(!succeeds(doomed)?, "the evacuation claims to have worked");
        ensure!(owners()? == ["ash", "ash"]);
        guest.wait_for_more()?;
        ensure!(!is_safe_to_power_off(cluster, "ash")?);

        limit(1_000_000_000)?;
        ensure!(succeeds(evacuate()?)?, "the evacuation failed");
        ensure!(owners()? == ["birch", "birch"]);
        cli.run(&["host", "wait", "ash", "--safe"])?;
        ensure!(is_safe_to_power_off(cluster, "ash")?);
        cluster.node("ash").kill();
        guest.host = "birch".into();
        guest.wait_for_more()?;
        expect_no_harm(cluster, &guest)?;

        let run: Value = cli.json(&[
            "events",
            "--once",
            "--after",
            cursor.as_str().unwrap_or_default(),
        ])?;
        let events = run["events"].as_array().into_iter().flatten();
        let of_disk = events.filter(|event| {
            event["kind"] == "move" && event["vm"] == "web" && event["disk"] == DISK
        });
        let mut states: Vec<_> = of_disk
            .filter_map(|event| event["state"].as_str())
            .collect();
        states.retain(|state| ["ready", "aborted", "completed"].contains(state));
        states.dedup();
        ensure!(
            states == ["ready", "aborted", "ready", "completed"],
            "{run}"
        );
        Ok(())
    })
}

/// Starts to migrate the VM, and not its disk.
fn begin_migration(cluster: &Cluster, from: &str, to: &str) -> Result<Process> {
    let order =
        format!("TIDEWATER_VM=web TIDEWATER_DISKS=db TIDEWATER_FROM={from} TIDEWATER_TO={to}");
    spawn(cluster, &format!("{order} qemu-vm migrate"))
}

fn migrate(cluster: &Cluster, from: &str, to: &str) -> Result<bool> {
    succeeds(begin_migration(cluster, from, to)?)
}

#[test]
fn a_vm_can_leave_ahead_of_its_disk_even_if_its_agent_is_dead_or_dies_meanwhile() -> Result<()> {
    run_scenario(three_hosts()?, |cluster| {
        let mut guest = start(cluster, "birch", DISK)?;
        cluster.node("birch").kill();
        ensure!(migrate(cluster, "birch", "cedar")?);
        guest.host = "cedar".into();
        guest.wait_for_more()?;
        cluster.node("birch").start()?;
        cluster.wait_until_up()?;

        let limit = |rate| {
            qmp(
                cluster,
                "cedar",
                &format!("migrate-set-parameters '{{\"max-bandwidth\":{rate}}}'"),
            )
        };
        limit(100_000)?;
        let migration = begin_migration(cluster, "cedar", "birch")?;
        wait_until("the memory to be on its way", TIMEOUT, || {
            Ok(qmp(cluster, "cedar", "query-migrate")?["status"] == "active")
        })?;
        guest.wait_for_more()?;
        cluster.node("cedar").kill();
        limit(1_000_000_000)?;
        ensure!(succeeds(migration)?);
        guest.host = "birch".into();
        guest.wait_for_more()?;
        expect_no_harm(cluster, &guest)
    })
}

#[test]
fn the_example_succeeds_at_once_for_a_vm_that_it_has_migrated_already() -> Result<()> {
    run_scenario(three_hosts()?, |cluster| {
        let mut guest = start(cluster, "birch", DISK)?;
        ensure!(migrate(cluster, "birch", "cedar")?);
        ensure!(migrate(cluster, "birch", "cedar")?);
        ensure!(qmp(cluster, "cedar", "query-status")?["status"] == "running");
        guest.host = "cedar".into();
        guest.wait_for_more()
    })
}

#[test]
fn the_example_starts_no_vm_twice_and_leaves_a_paused_one_paused() -> Result<()> {
    run_scenario(three_hosts()?, |cluster| {
        let _guest = start(cluster, "ash", "db")?;
        qmp(cluster, "ash", "stop")?;
        ensure!(migrate(cluster, "ash", "birch")?);
        ensure!(qmp(cluster, "birch", "query-status")?["status"] == "paused");
        ensure!(!succeeds(spawn(cluster, "qemu-vm start web birch db")?)?);
        ensure!(qmp(cluster, "birch", "query-status")?["status"] == "paused");
        Ok(())
    })
}

#[test]
fn the_example_does_not_resume_a_copy_whose_source_has_ended() -> Result<()> {
    run_scenario(three_hosts()?, |cluster| {
        let _guest = start(cluster, "cedar", DISK)?;
        qmp(cluster, "cedar", "stop")?;
        // The usual stand-in for ssh would refuse to resume a QEMU that has no twin.
        let script = r#"VM_SSH="sh -c 'sh -c \"\$2\"' ssh" TIDEWATER_VM=web TIDEWATER_DISKS=db \
            TIDEWATER_FROM=birch TIDEWATER_TO=cedar qemu-vm migrate"#;
        ensure!(!succeeds(spawn(cluster, script)?)?, "it claims a success");
        ensure!(qmp(cluster, "cedar", "query-status")?["status"] == "paused");
        Ok(())
    })
}

#[test]
fn the_example_does_not_resume_the_older_of_two_abandoned_copies() -> Result<()> {
    run_scenario(three_hosts()?, |cluster| {
        let guest = start(cluster, "ash", DISK)?;
        // The usual stand-in for ssh would refuse to resume a QEMU that has no twin.
        let plain = ssh(cluster).replace(COMPARE_MEMORY, ":");
        // This ends the script after the migration, and before its handover.
        let interrupt = "case $2 in *await_migration*) kill $PPID; esac";
        let broken = ssh(cluster).replace(COMPARE_MEMORY, interrupt);
        let run = |ssh: &str, script: &str| {
            let mut shell = shell(cluster, script)?;
            succeeds(
                cluster
                    .sandbox()
                    .spawn("operator", shell.env("VM_SSH", ssh))?,
            )
        };
        let migrate = |ssh: &str, to: &str| {
            let order = "TIDEWATER_VM=web TIDEWATER_DISKS=db TIDEWATER_FROM=ash";
            run(ssh, &format!("{order} TIDEWATER_TO={to} qemu-vm migrate"))
        };
        ensure!(!migrate(&broken, "birch")?);
        ensure!(run(&plain, "qemu-vm qmp web ash cont")?);
        guest.wait_for_more()?;
        ensure!(!migrate(&broken, "cedar")?);
        ensure!(qmp(cluster, "ash", "query-status")?["status"] == "postmigrate");

        ensure!(!migrate(&plain, "birch")?, "it has resumed the older copy");
        ensure!(qmp(cluster, "ash", "query-status")?["status"] == "running");
        guest.wait_for_more()
    })
}

#[test]
fn the_example_does_not_end_a_copy_that_has_the_disks() -> Result<()> {
    run_scenario(three_hosts()?, |cluster| {
        let _guest = start(cluster, "ash", DISK)?;
        // This loses the connection after the handover, as the new copy is to be resumed.
        let lose = r#"case $2 in *\"cont\"*) exit 255; esac"#;
        let broken = ssh(cluster).replace(COMPARE_MEMORY, lose);
        let plain = ssh(cluster).replace(COMPARE_MEMORY, ":");
        let run = |ssh: &str, script: &str| {
            let mut shell = shell(cluster, script)?;
            succeeds((cluster.sandbox()).spawn("operator", shell.env("VM_SSH", ssh))?)
        };
        let migrate = "TIDEWATER_VM=web TIDEWATER_DISKS=db TIDEWATER_FROM=ash TIDEWATER_TO=birch \
            qemu-vm migrate";
        let show = || cluster.cli().json::<Value>(&["disk", "show", DISK]);
        ensure!(!run(&broken, migrate)?);
        ensure!(show()?["holder"]["host"] == "birch");
        ensure!(run(&plain, "qemu-vm qmp web ash cont")?);

        ensure!(!run(&plain, migrate)?);
        ensure!(show()?["holder"]["host"] == "birch");
        ensure!(qmp(cluster, "birch", "query-status")?["status"] == "paused");
        Ok(())
    })
}

#[test]
fn the_example_keeps_a_disk_in_its_slot_although_its_vm_has_gained_another() -> Result<()> {
    run_scenario(three_hosts()?, |cluster| {
        let mut guest = start(cluster, "birch", DISK)?;
        let script = "tidewater disk create archive --size 4M --host ash --vm web && \
            TIDEWATER_VM=web TIDEWATER_DISKS='archive db' TIDEWATER_FROM=birch TIDEWATER_TO=cedar \
            qemu-vm migrate";
        ensure!(succeeds(spawn(cluster, script)?)?);
        let slot = r#"qom-get '{"path": "/chardevs/disk0", "property": "addr"}'"#;
        let socket = qmp(cluster, "cedar", slot)?["path"].take();
        ensure!(
            socket.as_str().is_some_and(|it| it.ends_with("/db.sock")),
            "{socket}"
        );
        guest.host = "cedar".into();
        guest.wait_for_more()
    })
}

#[test]
fn the_documented_libvirt_hook_leaves_one_attachment_and_reports_every_failure() -> Result<()> {
    run_scenario(three_hosts()?, |cluster| {
        let page = fs::read_to_string(repository().join("docs/guests.md"))?;
        let hook = page
            .split("```")
            .find_map(|block| block.strip_prefix("sh\n#!/bin/sh"));
        let hook = hook.context("docs/guests.md has no hook")?;
        let run_with = |virsh: &str, from: &str, to: &str| {
            let order = format!("TIDEWATER_DISKS=db TIDEWATER_FROM={from} TIDEWATER_TO={to}");
            let script = format!("TIDEWATER_VM=web {order}; virsh() {{ {virsh}; }}; {hook}");
            succeeds(spawn(cluster, &script)?)
        };
        let attached =
            || anyhow::Ok(cluster.cli().json::<Value>(&["disk", "show", DISK])?["attached"].take());
        attach(cluster, "birch", Protocol::Vhost)?;

        let has_succeeded = run_with("false", "birch", "cedar")?;
        ensure!(!has_succeeded, "a failed migration was called a success");
        ensure!(attached()? == json!(["birch"]));
        ensure!(run_with("true", "birch", "cedar")?);
        ensure!(attached()? == json!(["cedar"]));

        let source: Value = (cluster.cli()).json(&["disk", "attach", DISK, "--host", "cedar"])?;
        let _left_behind = UnixStream::connect(source["socket"].as_str().context("no socket")?)?;
        wait_until("its run", TIMEOUT, || {
            Ok(!is_safe_to_power_off(cluster, "cedar")?)
        })?;
        let has_succeeded = run_with("true", "cedar", "birch")?;
        ensure!(
            !has_succeeded,
            "a guest that stayed on the old host went unmentioned"
        );
        ensure!(attached()? == json!(["birch"]));
        Ok(())
    })
}

#[test]
fn the_news_of_a_lost_write_follows_an_idle_guest_that_migrates() -> Result<()> {
    if !have_root() {
        return Ok(());
    }
    run_scenario(hosts_with_plugs()?, |cluster| {
        let mut guest = start(cluster, "birch", DISK)?;
        lose_a_write(cluster, &guest, || Ok(()))?;
        ensure!(migrate(cluster, "birch", "cedar")?);
        guest.host = "cedar".into();
        ensure!(!guest.attempt(FLUSH)?.0, "a flush covered up a lost write");
        ensure!(
            !guest.attempt(WRITE)?.0,
            "a write was taken after one was lost"
        );
        // The loss was the only reason: for a guest that starts afresh, the same socket works.
        guest.reboot()?;
        guest.run(&format!("{WRITE} && {FLUSH} && open_disk"))?;
        expect_no_harm(cluster, &guest)
    })
}
