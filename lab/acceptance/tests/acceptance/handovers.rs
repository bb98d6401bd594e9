//! A disk passes from one guest to the next only by a handover, whatever other hypervisors are started.
//!
//! `lab/guests` takes the same routes with real QEMU.

use std::net::TcpListener;
use std::thread;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use serde_json::json;
use tidewater_device::Request;
use tidewater_rig::{Cluster, StandbyState, TIMEOUT, wait_for};

use crate::attachments::{NEW, OLD, ensure_cannot_write, ensure_holds};
use crate::harness::{ClusterExt, GIB, run_scenario, three_hosts, with_cluster};
use crate::hypervisor::{Attached, Vm, ensure_held, first_vm, holders_run};
use crate::in_sync::{InSync, with_sync_standbys};
use crate::relay::relay;

/// What a hypervisor is told if the disk awaits a handover.
const AWAITS_HANDOVER: &str = "successor";

fn successor(cluster: &Cluster, host: &str) -> Result<Attached> {
    let run = holders_run(cluster)?;
    Attached::new(cluster, &format!("--host {host} --successor --from {run}"))
}

fn hand_over(cluster: &Cluster, host: &str) -> Result<()> {
    (cluster.operate(&format!("disk handover db --to {host}"))).map(drop)
}

/// Migrates `source` to `host`. It goes on writing after the new hypervisor has started.
pub(crate) fn migrate(cluster: &Cluster, source: &Vm, host: &str) -> Result<Vm> {
    let arrived = successor(cluster, host)?.start(cluster)?;
    source.disk.write(0, &OLD)?;
    hand_over(cluster, host)?;
    ensure_cannot_write(&source.disk)?;
    arrived.disk.write(0, &NEW)?;
    Ok(arrived)
}

/// `waiting` can gain no cache and write nothing, while `running` has the disk.
fn ensure_keeps_disk(cluster: &Cluster, running: &Vm, waiting: &Vm) -> Result<()> {
    running.disk.write(0, &OLD)?;
    let (offset, length, fua) = (4096, 512, false);
    let data = Bytes::from_static(&[9; 512]);
    ensure_held(&waiting.disk, Request::Read { offset, length })?;
    let length = length.into();
    ensure_held(
        &waiting.disk,
        Request::Zero {
            offset,
            length,
            fua,
        },
    )?;
    ensure_held(
        &waiting.disk,
        Request::Write {
            offset: 512,
            data,
            fua,
        },
    )?;
    waiting.disk.execute(Request::Flush)?;
    ensure!(waiting.disk.read(0, 1024)? == [OLD, [0; 512]].concat());
    running.disk.write(4096, &OLD)?;
    ensure_holds(cluster, &OLD)
}

fn add_sync_standby(cluster: &Cluster, host: &str) -> Result<()> {
    cluster.operate(&format!("standby add db --to {host} --sync"))?;
    (cluster.cli()).wait_for_standby("db", StandbyState::Current)?;
    Ok(())
}

/// Waits until exactly these hosts have an alert of this kind about the disk.
fn await_alerts(cluster: &Cluster, kind: &str, hosts: &[&str]) -> Result<()> {
    wait_for(&format!("{kind} to fire for {hosts:?}"), TIMEOUT, || {
        let alerts = cluster.operate("alerts")?;
        let firing = alerts.as_array().context("no list")?.iter();
        let firing = firing.filter(|alert| alert["kind"] == kind && alert["disk"] == "db");
        ensure!(firing.map(|alert| &alert["host"]).eq(hosts), "{alerts}");
        Ok(())
    })
}

#[test]
fn a_successors_requests_wait_for_the_handover_and_are_then_served() -> Result<()> {
    for (old_host, new_host) in [("ash", "birch"), ("birch", "ash"), ("birch", "birch")] {
        with_cluster(|cluster| {
            let (_, source) = first_vm(cluster, old_host)?;
            let arrived = successor(cluster, new_host)?.start(cluster)?;
            ensure_keeps_disk(cluster, &source, &arrived)?;
            thread::scope(|scope| {
                let reading = scope.spawn(|| arrived.disk.read(8192, 512));
                source.disk.write(8192, &NEW)?;
                hand_over(cluster, new_host)?;
                ensure!(reading.join().expect("no panic")? == NEW[..]);
                Ok(())
            })?;
            ensure_cannot_write(&source.disk)?;
            ensure!(source.hypervisor.connect().is_err());
            arrived.disk.write(0, &NEW)?;
            ensure_holds(cluster, &NEW)
        })?;
    }
    Ok(())
}

#[test]
fn a_vm_that_its_returning_host_starts_gets_nothing_and_the_real_one_can_migrate_back() -> Result<()>
{
    with_cluster(|cluster| {
        drop(first_vm(cluster, "ash")?);
        add_sync_standby(cluster, "cedar")?;
        cluster.node("ash").kill();
        cluster.cli().standby_promote("db")?;
        let running = Attached::new(cluster, "--host cedar --force")?.start(cluster)?;
        cluster.operate("disk detach db --host ash")?;
        cluster.node("ash").start()?;
        cluster.wait_until_up()?;

        let attached = successor(cluster, "ash")?;
        let second = attached.start(cluster)?;
        ensure_keeps_disk(cluster, &running, &second)?;
        // The migration's own destination cannot start, so nobody hands over to the wrong one.
        attached.ensure_refuses(cluster, "process")?;
        let arrived = migrate(cluster, &running, "ash")?;
        ensure_cannot_write(&second.disk)?;
        ensure!(arrived.disk.read(512, 512)? == [0; 512][..]);
        Ok(())
    })
}

#[test]
fn a_second_boot_on_the_old_host_is_refused_before_and_after_the_handover() -> Result<()> {
    for (old_host, restarts) in [("ash", false), ("cedar", false), ("cedar", true)] {
        with_cluster(|cluster| {
            let (old, source) = first_vm(cluster, old_host)?;
            let arrived = successor(cluster, "birch")?.start(cluster)?;
            drop(source);
            if restarts {
                cluster.node(old_host).restart()?;
            }
            wait_for("the refusal", TIMEOUT, || match old.start(cluster) {
                Ok(_) => Ok(false),
                Err(error) if format!("{error:#}").contains(AWAITS_HANDOVER) => Ok(true),
                Err(error) => Err(error),
            })?
            .then_some(())
            .context("the second boot was let in")?;
            hand_over(cluster, "birch")?;
            old.ensure_refuses(cluster, "fenced")?;
            arrived.disk.write(0, &NEW)?;
            ensure_holds(cluster, &NEW)
        })?;
    }
    Ok(())
}

#[test]
fn a_stray_start_on_an_abandoned_destination_neither_writes_nor_spoils_a_migration() -> Result<()> {
    with_cluster(|cluster| {
        let (first, running) = first_vm(cluster, "ash")?;
        let abandoned = successor(cluster, "birch")?;
        drop(abandoned.start(cluster)?);
        abandoned.ensure_refuses(cluster, AWAITS_HANDOVER)?;

        let arrived = successor(cluster, "cedar")?.start(cluster)?;
        abandoned.ensure_refuses(cluster, "fenced")?;
        running.disk.write(0, &OLD)?;
        hand_over(cluster, "cedar")?;
        drop(running);

        // The VM has not written on its second host when a start on its first meets its next migration.
        let last = successor(cluster, "birch")?.start(cluster)?;
        first.ensure_refuses(cluster, "fenced")?;
        hand_over(cluster, "birch")?;
        last.disk.write(0, &NEW)?;
        ensure_cannot_write(&arrived.disk)?;
        ensure_holds(cluster, &NEW)
    })
}

#[test]
fn a_source_that_has_been_idle_since_a_restart_may_write_during_its_migration() -> Result<()> {
    with_cluster(|cluster| {
        let (_, Vm { hypervisor, .. }) = first_vm(cluster, "birch")?;
        cluster.node("birch").restart()?;
        let arrived = successor(cluster, "cedar")?.start(cluster)?;
        hypervisor.reconnect()?.write(0, &OLD)?;
        hand_over(cluster, "cedar")?;
        arrived.disk.write(0, &NEW)?;
        ensure_holds(cluster, &NEW)
    })
}

#[test]
fn a_source_that_resumes_and_then_exits_hands_nothing_over() -> Result<()> {
    with_cluster(|cluster| {
        let (_, source) = first_vm(cluster, "birch")?;
        let arrived = successor(cluster, "cedar")?.start(cluster)?;
        ensure_keeps_disk(cluster, &source, &arrived)?;
        drop(source);
        await_alerts(cluster, "handover_pending", &["cedar"])?;
        cluster.refusal("disk detach db --host birch")?;
        cluster.operate("disk detach db --host birch --force")?;
        ensure_cannot_write(&arrived.disk)?;
        ensure_holds(cluster, &OLD)
    })
}

#[test]
fn a_leftover_attachment_and_a_fenced_guest_both_raise_alerts() -> Result<()> {
    with_cluster(|cluster| {
        let (_, running) = first_vm(cluster, "ash")?;
        let leftover = successor(cluster, "birch")?;
        await_alerts(cluster, "attachment_left_behind", &["birch"])?;
        let refusal = cluster.refusal("disk attach db --host birch")?;
        ensure!(refusal.contains("attached to ash"), refusal);

        let second = leftover.start(cluster)?;
        ensure_keeps_disk(cluster, &running, &second)?;
        Attached::new(cluster, "--host ash --force")?;
        ensure_cannot_write(&second.disk)?;
        running.disk.write(0, &NEW)?;
        await_alerts(cluster, "guest_failing", &["birch"])?;
        let disk = cluster.operate("disk show db")?;
        assert_eq!(disk["writer"], "ash");
        assert_eq!(disk["failing_guests"], json!(["birch"]));

        drop(second);
        cluster.operate("disk detach db --host birch")?;
        await_alerts(cluster, "guest_failing", &[])?;
        await_alerts(cluster, "attachment_left_behind", &[])
    })
}

/// QEMU 7.2 does this if its agent has restarted while its guest was paused, and that guest hangs.
#[test]
fn a_hypervisor_that_connects_and_sets_nothing_up_raises_an_alert() -> Result<()> {
    with_cluster(|cluster| {
        cluster.cli().disk_create("db", GIB, "ash")?;
        let attached = Attached::new(cluster, "--host birch")?;
        let hypervisor = std::os::unix::net::UnixStream::connect(attached.text("socket")?)?;
        await_alerts(cluster, "vm_stuck", &["birch"])?;
        drop(hypervisor);
        await_alerts(cluster, "vm_stuck", &[])
    })
}

/// Makes `interrupt` happen while a successor's requests wait, and again after the handover, on a new
/// cluster each time. The disk is on ash, and its guests are on birch and cedar.
fn only_a_handover_counts_across(interrupt: fn(&Cluster, &InSync) -> Result<()>) -> Result<()> {
    for is_handed_over in [false, true] {
        with_sync_standbys(|cluster| {
            let (_, old) = first_vm(cluster, "birch")?;
            add_sync_standby(cluster, "cedar")?;
            let in_sync = InSync::reach(cluster, &["db"])?;
            let new = successor(cluster, "cedar")?.start(cluster)?;
            ensure_keeps_disk(cluster, &old, &new)?;
            if is_handed_over {
                hand_over(cluster, "cedar")?;
            }
            interrupt(cluster, &in_sync)?;
            if !is_handed_over {
                ensure_keeps_disk(cluster, &old, &new)?;
                hand_over(cluster, "cedar")?;
            }
            new.disk.write(0, &NEW)?;
            // A write that is sent to a dead owner would get `EIO`, and not a plain refusal.
            ensure!(old.disk.execute(Request::Flush).is_err());
            ensure_cannot_write(&old.disk)?;
            ensure_holds(cluster, &NEW)
        })?;
    }
    Ok(())
}

#[test]
fn only_a_handover_counts_across_a_handoff() -> Result<()> {
    only_a_handover_counts_across(|cluster, _| cluster.move_to("db", "birch").map(drop))
}

#[test]
fn only_a_handover_counts_across_a_failover() -> Result<()> {
    only_a_handover_counts_across(|cluster, in_sync| {
        cluster.node("ash").kill();
        in_sync.promote()
    })
}

#[test]
fn only_a_handover_counts_across_a_restart_of_the_owner() -> Result<()> {
    only_a_handover_counts_across(|cluster, _| cluster.node("ash").restart())
}

#[test]
fn a_late_write_of_the_sources_dead_agent_does_not_land_after_the_handover() -> Result<()> {
    const LATE: [u8; 512] = [0xd1; 512];
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let address = listener.local_addr()?.to_string();
    let hosts = three_hosts()?.args("ash", &["--advertise", &address]);
    run_scenario(hosts, |cluster| {
        let delays = relay(listener, cluster.node("ash").listen_address(), &LATE[..64]);
        let (_, Vm { disk, hypervisor }) = first_vm(cluster, "birch")?;
        let arrived = successor(cluster, "cedar")?.start(cluster)?;
        let writing = thread::spawn(move || disk.write(0, &LATE));
        let delayed = delays.recv_timeout(TIMEOUT)?;
        cluster.node("birch").kill();
        ensure!(writing.join().is_ok_and(|outcome| outcome.is_err()));
        drop(hypervisor);
        hand_over(cluster, "cedar")?;
        arrived.disk.write(0, &NEW)?;
        // The owner finds the write and the end of its connection together, as it would without a relay.
        cluster.node("ash").pause()?;
        delayed.deliver_and_close()?;
        cluster.node("ash").resume()?;
        delayed.await_server()?;
        ensure_holds(cluster, &NEW)?;
        arrived.disk.write(0, &NEW)
    })
}

#[test]
fn a_migration_must_name_its_source_while_a_fenced_guest_may_be_alive() -> Result<()> {
    with_cluster(|cluster| {
        let unnamed = "disk attach db --host ash --successor";
        let (_, fenced) = first_vm(cluster, "birch")?;
        cluster.node("birch").kill();
        cluster.operate("disk detach db --host birch --force")?;
        let _holder = Attached::new(cluster, "--host cedar")?.start(cluster)?;
        ensure!(cluster.refusal(unnamed)?.contains("--from"));
        cluster.node("birch").start()?;
        cluster.wait_until_up()?;
        ensure!(cluster.refusal(unnamed)?.contains("--from"));
        cluster.operate(&format!("{unnamed} --from cedar"))?;

        drop(fenced);
        wait_for("its exit to be known", TIMEOUT, || cluster.operate(unnamed)).map(drop)
    })
}
