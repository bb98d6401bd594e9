//! A VM that is booted a second time must not take the disk from the one that runs.
//!
//! These guests are NBD connections. `lab/guests` takes the same routes with real QEMU.

use std::io::{Read, Write};
use std::mem::MaybeUninit;
use std::net::TcpListener;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use blkio::{Blkio, Blkioq, ReqFlags};
use serde_json::json;
use tidewater_acceptance::Connection;
use tidewater_device::Request;
use tidewater_rig::{Cluster, Run, StandbyState, TIMEOUT, wait_for};

use crate::attachments::{NEW, OLD, attach, ensure_cannot_write, ensure_holds, first_guest};
use crate::harness::{ClusterExt, run_scenario, three_hosts, with_cluster, words};
use crate::registries::back_up;
use crate::relay::relay;

/// Connects and reads what a hypervisor reads when it starts, whether or not its guest runs.
fn start_hypervisor(uri: &str) -> Result<Connection> {
    let guest = Connection::open(uri)?;
    guest.read(0, 4096)?;
    Ok(guest)
}

/// Connects and reads as a guest does that is booting, or has arrived by migration.
fn boot(uri: &str) -> Result<Connection> {
    let guest = start_hypervisor(uri)?;
    guest.read(4096, 512)?;
    Ok(guest)
}

/// The running guest writes, and the second boot is then fenced by its own first write.
fn ensure_keeps_disk(cluster: &Cluster, running: &Connection, second: &Connection) -> Result<()> {
    running.write(0, &OLD)?;
    ensure_cannot_write(second)?;
    ensure!(second.read(0, 512).is_err(), "the second boot still reads");
    running.write(512, &OLD)?;
    ensure_holds(cluster, &OLD)
}

/// Migrates `source` to `host`. It goes on writing after the new hypervisor has started.
fn migrate(cluster: &Cluster, source: &Connection, host: &str) -> Result<Connection> {
    let arrived = start_hypervisor(&attach(cluster, &format!("--host {host} --migrating"))?)?;
    source.write(0, &OLD)?;
    arrived.read(4096, 512)?;
    source.execute(Request::Flush)?;
    arrived.write(0, &NEW)?;
    ensure_cannot_write(source)?;
    Ok(arrived)
}

fn add_sync_standby(cluster: &Cluster, host: &str) -> Result<()> {
    cluster.operate(&format!("standby add db --to {host} --sync"))?;
    cluster
        .cli()
        .wait_for_standby("db", StandbyState::Current)?;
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
fn a_vm_that_its_returning_host_starts_is_fenced_and_the_real_one_can_migrate_back() -> Result<()> {
    with_cluster(|cluster| {
        drop(first_guest(cluster, "ash")?);
        add_sync_standby(cluster, "cedar")?;
        cluster.node("ash").kill();
        cluster.cli().standby_promote("db")?;
        let running = boot(&attach(cluster, "--host cedar --force")?)?;
        cluster.operate("disk detach db --host ash")?;
        cluster.node("ash").start()?;
        cluster.wait_until_up()?;

        let second = boot(&attach(cluster, "--host ash --migrating")?)?;
        ensure_keeps_disk(cluster, &running, &second)?;
        migrate(cluster, &running, "ash").map(drop)
    })
}

#[test]
fn a_second_boot_on_the_old_host_bars_a_migrated_guest_that_has_not_read() -> Result<()> {
    for old_host in ["ash", "cedar"] {
        with_cluster(|cluster| {
            let (uri, source) = first_guest(cluster, old_host)?;
            let migrated = start_hypervisor(&attach(cluster, "--host birch --migrating")?)?;
            leave(cluster, old_host, source)?;
            ensure_keeps_disk(cluster, &boot(&uri)?, &migrated)
        })?;
    }
    Ok(())
}

/// Ends the only guest on `host`, and waits until the agent there has seen its goodbye.
fn leave<G>(cluster: &Cluster, host: &str, guest: G) -> Result<()> {
    let await_guests = |count: u64| {
        wait_for("the host to count its guests", TIMEOUT, || {
            let hosts = cluster.operate("host list")?;
            let mut hosts = hosts.as_array().context("no list")?.iter();
            ensure!(hosts.any(|it| it["name"] == host && it["guests"] == count));
            Ok(())
        })
    };
    await_guests(1)?;
    drop(guest);
    await_guests(0)
}

#[test]
fn a_restored_registry_does_not_forget_a_boot_on_a_third_attachment() -> Result<()> {
    with_cluster(|cluster| {
        drop(first_guest(cluster, "ash")?);
        let third = attach(cluster, "--host birch --migrating")?;
        leave(cluster, "birch", start_hypervisor(&third)?)?;
        let migrated = start_hypervisor(&attach(cluster, "--host cedar --migrating")?)?;
        let restore = back_up(cluster)?;
        let second = boot(&third)?;
        restore()?;
        cluster.node("controller-0").start()?;
        cluster.wait_until_up()?;
        ensure_keeps_disk(cluster, &second, &migrated)
    })
}

fn socket_on(cluster: &Cluster, host: &str) -> PathBuf {
    cluster.node(host).data_dir().join("vhost/db.sock")
}

/// Restarts the agent on `host` without its socket's file, as after a reboot with the sockets under `/run`.
fn restart_without_socket(cluster: &Cluster, host: &str) -> Result<()> {
    cluster.node(host).kill();
    std::fs::remove_file(socket_on(cluster, host))?;
    cluster.node(host).start()
}

/// Connects to the vhost-user socket on `host` as a hypervisor whose guest has yet to set its disk up.
fn connect_unbooted(cluster: &Cluster, host: &str) -> Result<Blkio> {
    wait_for("the socket", TIMEOUT, || {
        let mut hypervisor = Blkio::new("virtio-blk-vhost-user")?;
        hypervisor.set_str("path", &socket_on(cluster, host).to_string_lossy())?;
        hypervisor.connect()?;
        Ok(hypervisor)
    })
}

/// Sets the disk up, and waits for the answer to the guest's first request.
fn use_disk(hypervisor: &mut Blkio) -> Result<Blkioq> {
    let mut queue = hypervisor.start()?.queues.remove(0);
    queue.flush(0, ReqFlags::empty());
    let mut patience = TIMEOUT;
    queue.do_io(&mut [MaybeUninit::uninit()], 1, Some(&mut patience), None)?;
    Ok(queue)
}

#[test]
fn a_second_boot_after_a_restart_of_the_old_host_bars_a_vm_that_has_arrived_paused() -> Result<()> {
    for old_host in ["ash", "cedar"] {
        with_cluster(|cluster| {
            let (uri, _) = first_guest(cluster, old_host)?;
            let arrived = attach(cluster, "--host birch --migrating")?;
            let _paused = connect_stopped(cluster, "birch")?;
            restart_without_socket(cluster, old_host)?;
            let mut second_boot = connect_unbooted(cluster, old_host)?;
            let queue = use_disk(&mut second_boot)?;
            // NBD makes the two guests' writes, which are easier to send that way.
            boot(&uri)?.write(0, &OLD)?;
            // A guest that still ran would bar the other by that alone.
            leave(cluster, old_host, (queue, second_boot))?;
            ensure_cannot_write(&Connection::open(&arrived)?)?;
            ensure_holds(cluster, &OLD)
        })?;
    }
    Ok(())
}

#[test]
fn the_first_vm_after_a_restart_may_begin_to_use_its_disk_while_it_migrates() -> Result<()> {
    for old_host in ["ash", "cedar"] {
        with_cluster(|cluster| {
            let (uri, _) = first_guest(cluster, old_host)?;
            let arriving = attach(cluster, "--host birch --migrating")?;
            // On a busy machine birch may answer too late. It is then rightly taken to have a hypervisor.
            let mut source = wait_for("a start that birch has answered", TIMEOUT, || {
                restart_without_socket(cluster, old_host)?;
                let source = connect_unbooted(cluster, old_host)?;
                wait_for("the agent to look for a migrated VM", TIMEOUT / 4, || {
                    let log = cluster.node(old_host).log()?;
                    ensure!(log.contains("no VM has migrated from its socket"));
                    Ok(())
                })?;
                Ok(source)
            })?;
            let _destination = connect_stopped(cluster, "birch")?;
            let queue = use_disk(&mut source)?;
            boot(&uri)?.write(0, &OLD)?;
            leave(cluster, old_host, (queue, source))?;
            Connection::open(&arriving)?.write(0, &NEW)?;
            ensure_holds(cluster, &NEW)
        })?;
    }
    Ok(())
}

/// Connects to the vhost-user socket on `host` as a hypervisor whose guest is stopped, and waits to be served.
fn connect_stopped(cluster: &Cluster, host: &str) -> Result<UnixStream> {
    const GET_FEATURES: [u32; 3] = [1, 1, 0];
    let mut socket = UnixStream::connect(socket_on(cluster, host))?;
    socket.write_all(GET_FEATURES.map(u32::to_ne_bytes).as_flattened())?;
    socket.read_exact(&mut [0; 20])?;
    Ok(socket)
}

#[test]
fn a_second_boot_on_the_old_host_bars_a_vm_that_has_arrived_paused() -> Result<()> {
    for (new_host, is_silent) in [("ash", false), ("birch", false), ("birch", true)] {
        with_cluster(|cluster| {
            let (uri, _) = first_guest(cluster, "cedar")?;
            let source = connect_stopped(cluster, "cedar")?;
            let arrived = attach(cluster, &format!("--host {new_host} --migrating"))?;
            let _paused = connect_stopped(cluster, new_host)?;
            is_silent.then(|| cluster.node(new_host).kill());
            drop(source);
            let _second_boot = connect_stopped(cluster, "cedar")?;
            // NBD makes the two guests' requests, which are easier to send that way.
            boot(&uri)?.write(0, &OLD)?;
            if is_silent {
                cluster.node(new_host).start()?;
            }
            let resumed = wait_for("the new host", TIMEOUT, || Connection::open(&arrived))?;
            ensure_cannot_write(&resumed)
        })?;
    }
    Ok(())
}

#[test]
fn a_start_that_was_abandoned_before_it_wrote_does_not_spoil_a_later_migration() -> Result<()> {
    with_cluster(|cluster| {
        let (_, running) = first_guest(cluster, "ash")?;
        let abandoned = boot(&attach(cluster, "--host birch --migrating")?)?;
        running.write(0, &OLD)?;
        attach(cluster, "--host birch --migrating")?;
        ensure_keeps_disk(cluster, &running, &abandoned)?;
        migrate(cluster, &running, "birch").map(drop)
    })
}

#[test]
fn a_fenced_vm_that_reboots_during_a_migration_to_its_host_is_fenced_again() -> Result<()> {
    with_cluster(|cluster| {
        let (_, fenced) = first_guest(cluster, "ash")?;
        let running = boot(&attach(cluster, "--host birch --force")?)?;
        ensure_cannot_write(&fenced)?;
        let rebooted = boot(&attach(cluster, "--host ash --migrating")?)?;
        ensure_keeps_disk(cluster, &running, &rebooted)
    })
}

#[test]
fn a_second_boot_on_a_leftover_attachment_is_fenced_and_both_raise_alerts() -> Result<()> {
    with_cluster(|cluster| {
        let (_, running) = first_guest(cluster, "ash")?;
        let leftover = attach(cluster, "--host birch --migrating")?;
        await_alerts(cluster, "attachment_left_behind", &["birch"])?;
        let shown = cluster.cli().command(&words("disk show db")).run()?;
        ensure!(shown.contains("only the guest on ash"), shown);

        let second = boot(&leftover)?;
        ensure_keeps_disk(cluster, &running, &second)?;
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
        first_guest(cluster, "birch")?;
        let path = cluster.node("birch").data_dir().join("vhost/db.sock");
        let hypervisor = std::os::unix::net::UnixStream::connect(path)?;
        await_alerts(cluster, "vm_stuck", &["birch"])?;
        drop(hypervisor);
        await_alerts(cluster, "vm_stuck", &[])
    })
}

/// Makes `interrupt` happen at each point between a newcomer's read and its first write, on a new
/// cluster each time. The disk is on ash, and its guests are on birch and cedar.
fn tells_boots_from_migrations_across(interrupt: fn(&Cluster) -> Result<()>) -> Result<()> {
    for (writes_before, writes_after) in [(true, false), (false, true), (false, false)] {
        with_cluster(|cluster| {
            let (_, old) = first_guest(cluster, "birch")?;
            add_sync_standby(cluster, "cedar")?;
            let newcomer = boot(&attach(cluster, "--host cedar --migrating")?)?;
            if writes_before {
                old.write(0, &OLD)?;
            }
            interrupt(cluster)?;
            // A write that is sent to a dead owner would get `EIO`, and not a plain refusal.
            for guest in [&old, &newcomer] {
                guest.execute(Request::Flush)?;
            }
            if writes_after {
                old.write(0, &OLD)?;
            }
            if writes_before || writes_after {
                ensure_cannot_write(&newcomer)?;
                old.write(0, &OLD)
            } else {
                newcomer.write(0, &NEW)?;
                ensure_cannot_write(&old)
            }
        })?;
    }
    Ok(())
}

#[test]
fn a_second_boot_is_told_from_a_migration_across_a_handoff() -> Result<()> {
    tells_boots_from_migrations_across(|cluster| cluster.move_to("db", "birch").map(drop))
}

#[test]
fn a_second_boot_is_told_from_a_migration_across_a_failover() -> Result<()> {
    tells_boots_from_migrations_across(|cluster| {
        cluster.node("ash").kill();
        cluster.cli().standby_promote("db")?;
        Ok(())
    })
}

#[test]
fn a_second_boot_is_told_from_a_migration_across_a_restart_of_the_owner() -> Result<()> {
    tells_boots_from_migrations_across(|cluster| cluster.node("ash").restart())
}

#[test]
fn a_vm_that_returns_before_it_has_written_fences_the_guest_that_it_left() -> Result<()> {
    with_cluster(|cluster| {
        drop(first_guest(cluster, "ash")?);
        let left = boot(&attach(cluster, "--host birch --migrating")?)?;
        boot(&attach(cluster, "--host ash --migrating")?)?.write(0, &NEW)?;
        ensure_cannot_write(&left)?;
        ensure_holds(cluster, &NEW)
    })
}

#[test]
fn a_leftover_attachment_does_not_let_a_plain_attach_through() -> Result<()> {
    with_cluster(|cluster| {
        first_guest(cluster, "ash")?;
        attach(cluster, "--host birch --migrating")?;
        let refusal = cluster.refusal("disk attach db --host birch")?;
        ensure!(refusal.contains("attached to ash"), refusal);
        Ok(())
    })
}

#[test]
fn a_late_write_of_the_sources_dead_agent_does_not_fence_the_vm_that_has_migrated() -> Result<()> {
    const LATE: [u8; 512] = [0xd1; 512];
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let address = listener.local_addr()?.to_string();
    let hosts = three_hosts()?.args("ash", &["--advertise", &address]);
    run_scenario(hosts, |cluster| {
        let delays = relay(listener, cluster.node("ash").listen_address(), &LATE[..64]);
        let (_, source) = first_guest(cluster, "birch")?;
        let uri = attach(cluster, "--host cedar --migrating")?;
        let writing = std::thread::spawn(move || source.write(0, &LATE));
        let delayed = delays.recv_timeout(TIMEOUT)?;
        cluster.node("birch").kill();
        ensure!(writing.join().is_ok_and(|outcome| outcome.is_err()));
        let arrived = boot(&uri)?;
        // The owner finds the write and the end of its connection together, as it would without a relay.
        cluster.node("ash").pause()?;
        delayed.deliver_and_close()?;
        cluster.node("ash").resume()?;
        delayed.await_server()?;
        arrived.write(0, &NEW)?;
        ensure_holds(cluster, &NEW)
    })
}
