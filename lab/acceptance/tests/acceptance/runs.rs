//! An attachment serves one process at a time, and saved memory is valid only while nothing has run since.
//!
//! `lab/guests` takes the same routes with real QEMU.

use std::io::{Read, Write};
use std::net::TcpListener;
use std::os::unix::net::UnixStream;
use std::process::Command;
use std::thread;

use anyhow::{Context, Result, ensure};
use tidewater_acceptance::Connection;
use tidewater_api::agent::this_boot;
use tidewater_rig::{
    Cluster, Run, StandbyState, TIMEOUT, built_binary, have_root, http, wait_for, wait_until,
};

use crate::attachments::{NEW, OLD, ensure_cannot_write, ensure_holds};
use crate::handovers::migrate;
use crate::harness::{ClusterExt, GIB, run_scenario, three_hosts, with_cluster};
use crate::hypervisor::{Attached, Hypervisor, Vm, first_vm, holders_run, shut_down};
use crate::in_sync::{InSync, with_sync_standbys};
use crate::registries::back_up;
use crate::relay::relay;

/// What a client is told of the process that has the attachment.
const IN_USE: &str = "process";

/// Sends the first message of vhost-user, and returns the connection if it is answered.
fn greet(hypervisor: &Hypervisor) -> Result<UnixStream> {
    const GET_FEATURES: [u32; 3] = [1, 1, 0];
    let mut socket = UnixStream::connect(&hypervisor.socket)?;
    socket.write_all(GET_FEATURES.map(u32::to_ne_bytes).as_flattened())?;
    socket.read_exact(&mut [0; 20])?;
    Ok(socket)
}

/// Restarts the agent on `host`, and waits until it listens on the disk's sockets.
fn restart(cluster: &Cluster, host: &str, attached: &Attached) -> Result<()> {
    cluster.node(host).restart()?;
    await_sockets(attached)
}

fn await_sockets(attached: &Attached) -> Result<()> {
    let plain = format!(
        "nbd+unix:///follow/db?socket={}",
        attached.socket("nbd")?.display()
    );
    wait_for("the sockets", TIMEOUT, || Connection::open(&plain)).map(drop)
}

fn is_safe(cluster: &Cluster, host: &str) -> Result<bool> {
    let hosts = cluster.cli().hosts()?;
    Ok((hosts.iter()).any(|it| it.name == host && it.other["safe_to_power_off"] == true))
}

/// Waits until birch is unsafe because it may have an idle guest.
fn await_idle_guest(cluster: &Cluster) -> Result<()> {
    let controller = cluster.node("controller-0").listen_address();
    wait_until("the guest to be awaited", TIMEOUT, || {
        Ok(http(controller, "GET /v1/hosts/birch", "", TIMEOUT)?.contains("may be idle"))
    })
}

#[test]
fn a_second_boot_is_refused_on_every_route_and_the_vm_notices_nothing() -> Result<()> {
    with_cluster(|cluster| {
        let (attached, vm) = first_vm(cluster, "birch")?;
        attached.ensure_refuses(cluster, IN_USE)?;
        ensure!(greet(&attached.launch(cluster, "sock")?).is_err());
        ensure!(Connection::open(attached.text("nbd_uri")?).is_err());
        // The VM's own process may have several connections.
        vm.hypervisor.connect()?.write(512, &NEW)?;
        vm.disk.write(0, &NEW)?;
        ensure_holds(cluster, &NEW)
    })
}

#[test]
fn the_next_process_is_let_in_as_soon_as_the_last_has_exited() -> Result<()> {
    with_cluster(|cluster| {
        let (attached, mut vm) = first_vm(cluster, "birch")?;
        for boot in 0..10 {
            let run = holders_run(cluster)?;
            drop(vm);
            vm = attached.start(cluster)?;
            vm.disk.write(0, &[boot; 512])?;
            ensure!(holders_run(cluster)? != run, "the boot is no new run");
        }
        ensure_holds(cluster, &[9; 512])
    })
}

#[test]
fn an_idle_guest_keeps_its_disk_and_its_host_through_restarts_of_its_agent() -> Result<()> {
    with_cluster(|cluster| {
        let (attached, Vm { hypervisor, .. }) = first_vm(cluster, "birch")?;
        let run = holders_run(cluster)?;
        for _ in 0..2 {
            restart(cluster, "birch", &attached)?;
            attached.ensure_refuses(cluster, IN_USE)?;
            cluster.wait_until_up()?;
            ensure!(!is_safe(cluster, "birch")?);
        }
        cluster.refusal("disk detach db --host birch")?;
        hypervisor.connect()?.write(0, &NEW)?;
        ensure!(holders_run(cluster)? == run);

        // Its agent does not see it exit.
        cluster.node("birch").kill();
        drop(hypervisor);
        cluster.node("birch").start()?;
        wait_until("birch to be safe", TIMEOUT, || is_safe(cluster, "birch"))?;
        attached.start(cluster)?.disk.write(0, &OLD)
    })
}

#[test]
fn a_hypervisor_that_connects_first_after_a_restart_does_not_get_a_paused_guests_socket()
-> Result<()> {
    with_cluster(|cluster| {
        cluster.cli().disk_create("db", GIB, "ash")?;
        let attached = Attached::new(cluster, "--host birch")?;
        let paused = attached.launch(cluster, "sock")?;
        let _cut_off = greet(&paused)?;
        restart(cluster, "birch", &attached)?;
        ensure!(greet(&attached.launch(cluster, "sock")?).is_err());
        attached.ensure_refuses(cluster, IN_USE)?;
        greet(&paused).map(drop)
    })
}

#[test]
fn a_guest_that_has_been_idle_since_version_9_is_awaited_and_keeps_its_disk() -> Result<()> {
    with_cluster(|cluster| {
        cluster.cli().disk_create("db", GIB, "ash")?;
        let attached = Attached::new(cluster, "--host birch")?;
        let idle = attached.launch(cluster, "nbd")?;
        let (boot, id) = (this_boot(), &cluster.operate("disk show db")?["id"]);
        let list = format!(r#"{{"boot": {boot}, "attachments": {{{id}: 1}}}}"#);
        std::fs::write(cluster.node("birch").data_dir().join("guests.json"), list)?;
        // The kernel dates processes to the clock tick, and the guest must be older than its agent.
        for _ in 0..2 {
            restart(cluster, "birch", &attached)?;
            await_idle_guest(cluster)?;
        }
        attached.ensure_refuses(cluster, "--new")?;
        idle.connect()?.write(0, &NEW)?;
        ensure_holds(cluster, &NEW)
    })
}

#[test]
fn a_client_on_tcp_that_has_lost_its_connection_keeps_its_disk_until_it_is_fenced() -> Result<()> {
    with_cluster(|cluster| {
        cluster.cli().disk_create("db", GIB, "ash")?;
        let attached = Attached::new(cluster, "--host birch")?;
        let uri = attached.text("nbd_uri")?;
        let _idle = Connection::open(uri)?;
        restart(cluster, "birch", &attached)?;
        attached.ensure_refuses(cluster, "--new")?;
        Connection::open(uri)?.write(0, &OLD)?;

        let booted = Attached::new(cluster, "--host birch --new")?.start(cluster)?;
        booted.disk.write(0, &NEW)?;
        ensure!(Connection::open(uri).is_err());
        ensure_holds(cluster, &NEW)
    })
}

#[test]
fn a_host_is_not_safe_while_only_a_silent_owner_knows_of_its_run() -> Result<()> {
    with_cluster(|cluster| {
        let (attached, vm) = first_vm(cluster, "birch")?;
        shut_down(cluster, vm)?;
        let restore_registry = back_up(cluster)?;
        let _idle = attached.start(cluster)?;
        cluster.node("ash").kill();
        cluster.node("birch").kill();
        restore_registry()?;
        cluster.node("controller-0").start()?;
        cluster.node("birch").start()?;
        wait_for("the waiver", TIMEOUT, || cluster.operate("host waive ash"))?;
        await_idle_guest(cluster)
    })
}

#[test]
fn an_export_is_refused_while_only_a_silent_owner_knows_its_size() -> Result<()> {
    with_cluster(|cluster| {
        cluster.cli().disk_create("db", GIB, "ash")?;
        let restore_registry = back_up(cluster)?;
        cluster.operate("disk resize db --size 2G")?;
        cluster.node("ash").kill();
        restore_registry()?;
        cluster.node("controller-0").start()?;
        wait_for("the waiver", TIMEOUT, || cluster.operate("host waive ash"))?;
        let uri = cluster.node("birch").follow_uri("db");
        let controller = cluster.node("controller-0").listen_address();
        wait_until("a provisional record", TIMEOUT, || {
            Ok(http(controller, "GET /v1/disks/db/location", "", TIMEOUT)?.contains("provisional"))
        })?;
        ensure!(Connection::open(&uri).is_err(), "it has the old size");
        cluster.node("ash").start()?;
        wait_for("the export", TIMEOUT, || Connection::open(&uri)).map(drop)
    })
}

#[test]
fn only_a_new_process_needs_a_controller() -> Result<()> {
    with_cluster(|cluster| {
        let (attached, Vm { disk, hypervisor }) = first_vm(cluster, "birch")?;
        cluster.node("controller-0").kill();
        drop(disk);
        hypervisor.connect()?.write(0, &NEW)?;
        attached.ensure_refuses(cluster, IN_USE)?;

        drop(hypervisor);
        let next = attached.launch(cluster, "nbd")?;
        thread::scope(|scope| {
            let booting = scope.spawn(|| next.connect()?.write(0, &OLD));
            wait_until("its request for a run", TIMEOUT, || {
                Ok(cluster.node("birch").log()?.contains("has no result yet"))
            })?;
            ensure!(!booting.is_finished(), "a run has begun unrecorded");
            cluster.node("controller-0").start()?;
            booting.join().expect("no panic")
        })?;
        ensure_holds(cluster, &OLD)
    })
}

#[test]
fn an_agent_that_cannot_see_its_clients_says_so_and_lets_none_in() -> Result<()> {
    if !have_root() {
        return Ok(());
    }
    with_cluster(|cluster| {
        let (attached, Vm { hypervisor, .. }) = first_vm(cluster, "birch")?;
        let birch = cluster.node("birch");
        let (script, binary) = (cluster.sandbox().path("apart"), built_binary()?);
        let apart = "unshare --pid --fork --kill-child --mount-proc";
        let text = format!("#!/bin/sh\nexec {apart} {} \"$@\"\n", binary.display());
        // A file that this process has had open for writing may still be open in a child, and then cannot run.
        let write = r#"printf %s "$1" >"$0" && chmod +x "$0""#;
        (Command::new("sh")
            .args(["-c", write])
            .arg(&script)
            .arg(text))
        .run()?;
        birch.install(&script);
        restart(cluster, "birch", &attached)?;
        attached.ensure_refuses(cluster, "PID namespace")?;
        ensure!(greet(&attached.launch(cluster, "sock")?).is_err());
        ensure!(Connection::open(attached.text("nbd_uri")?).is_err());
        ensure!(birch.log()?.contains("PID namespace"));

        // The guest has waited, and has not been taken for dead.
        let run = holders_run(cluster)?;
        birch.kill();
        birch.install(&binary);
        wait_for("the directory to be free", TIMEOUT, || {
            Ok(std::fs::File::open(birch.data_dir())?.try_lock()?)
        })?;
        birch.start()?;
        hypervisor.reconnect()?.write(0, &NEW)?;
        ensure!(holders_run(cluster)? == run);
        Ok(())
    })
}

/// Restores the memory that was saved from `run` on `host`.
fn restore(cluster: &Cluster, run: &str, host: &str) -> Result<Vm> {
    let vm = Attached::new(cluster, &format!("--host {host} --resume {run}"))?.start(cluster)?;
    cluster.operate(&format!("disk handover db --to {host}"))?;
    Ok(vm)
}

fn ensure_outdated(cluster: &Cluster, run: &str, host: &str) -> Result<()> {
    let refusal = cluster.refusal(&format!("disk attach db --host {host} --resume {run}"))?;
    ensure!(refusal.contains("memory"), refusal);
    Ok(())
}

#[test]
fn memory_is_restored_once_although_its_vm_has_migrated_away_and_back() -> Result<()> {
    with_cluster(|cluster| {
        let (_, vm) = first_vm(cluster, "ash")?;
        let saved = shut_down(cluster, vm)?;
        let restored = restore(cluster, &saved, "ash")?;
        let away = migrate(cluster, &restored, "birch")?;
        shut_down(cluster, migrate(cluster, &away, "ash")?)?;
        ensure_outdated(cluster, &saved, "ash")
    })
}

#[test]
fn a_failed_restore_leaves_the_memory_valid_but_a_boot_after_it_does_not() -> Result<()> {
    with_cluster(|cluster| {
        let (_, vm) = first_vm(cluster, "ash")?;
        let saved = shut_down(cluster, vm)?;
        for _ in 0..2 {
            drop(Attached::new(cluster, &format!("--host ash --resume {saved}"))?.start(cluster)?);
        }
        let attached = wait_for("the failed restore's run to end", TIMEOUT, || {
            Attached::new(cluster, "--host ash")
        })?;
        shut_down(cluster, attached.start(cluster)?)?;
        ensure_outdated(cluster, &saved, "ash")
    })
}

#[test]
fn memory_does_not_suit_a_later_disk_of_the_same_name() -> Result<()> {
    with_cluster(|cluster| {
        let (_, vm) = first_vm(cluster, "ash")?;
        let saved = shut_down(cluster, vm)?;
        cluster.operate("disk delete db --force")?;
        let (_, namesake) = first_vm(cluster, "ash")?;
        let current = shut_down(cluster, namesake)?;
        ensure_outdated(cluster, &saved, "ash")?;
        restore(cluster, &current, "birch")?.disk.write(0, &NEW)
    })
}

/// With a failover, only the standby is left to remind the registry.
#[test]
fn a_restored_registry_does_not_forget_a_boot() -> Result<()> {
    for fails_over in [false, true] {
        with_sync_standbys(|cluster| {
            let (attached, vm) = first_vm(cluster, "birch")?;
            cluster.operate("standby add db --to cedar --sync")?;
            (cluster.cli()).wait_for_standby("db", StandbyState::Current)?;
            let saved = shut_down(cluster, vm)?;
            let restore_registry = back_up(cluster)?;
            let in_sync = InSync::reach(cluster, &["db"])?;
            let booted = attached.start(cluster)?;
            booted.disk.write(0, &NEW)?;
            if fails_over {
                cluster.node("ash").kill();
            }
            let latest = holders_run(cluster)?;
            if fails_over {
                in_sync.promote()?;
            }
            cluster.node("birch").kill();
            drop(booted);
            restore_registry()?;
            cluster.node("controller-0").start()?;
            cluster.node("birch").start()?;
            wait_until("the registry to learn of the boot", TIMEOUT, || {
                Ok(holders_run(cluster)? == latest)
            })?;
            ensure_outdated(cluster, &saved, "birch")
        })?;
    }
    Ok(())
}

#[test]
fn a_standby_that_cannot_be_told_of_a_run_is_dropped_and_holds_no_boot_up() -> Result<()> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let address = listener.local_addr()?.to_string();
    let hosts = three_hosts()?.args("cedar", &["--advertise", &address]);
    run_scenario(hosts, |cluster| {
        // Only a list of attachments names the guest's host, so the stream notices nothing.
        let _held = relay(listener, cluster.node("cedar").listen_address(), b"birch");
        let (attached, vm) = first_vm(cluster, "birch")?;
        cluster.operate("standby add db --to cedar --sync")?;
        (cluster.cli()).wait_for_standby("db", StandbyState::Current)?;
        let epoch = cluster.cli().disk("db")?.epoch;
        drop(vm);
        attached.start(cluster)?.disk.write(0, &NEW)?;
        ensure!(
            cluster.cli().disk("db")?.epoch > epoch,
            "it is still in sync"
        );
        Ok(())
    })
}

#[test]
fn a_process_that_is_fenced_keeps_no_new_one_from_its_host() -> Result<()> {
    with_cluster(|cluster| {
        let (_, fenced) = first_vm(cluster, "birch")?;
        cluster.operate("disk detach db --host birch --force")?;
        let next = Attached::new(cluster, "--host birch")?.start(cluster)?;
        next.disk.write(0, &NEW)?;
        ensure_cannot_write(&fenced.disk)?;
        (fenced.hypervisor.connect().err()).context("the fenced one has come back")?;
        ensure_holds(cluster, &NEW)
    })
}
