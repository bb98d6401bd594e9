//! Migrations that fail, or whose controller, agent or libvirt service dies.

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tidewater_rig::{Role, Store, TIMEOUT, wait_until};

use super::{run_with_libvirt, text, with_libvirt};
use crate::harness::{ClusterExt, finish, three_hosts};
use crate::hypervisor::Attached;

#[test]
fn a_failed_migration_leaves_the_vm_whole_says_why_and_is_tried_again() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        libvirt.boot("web", "ash", &["web-root", "web-data"], "ash")?;
        libvirt.set("ash", "fail", true)?;
        let ordered = cluster.operate("evacuate --host ash")?;
        let shown = libvirt.await_shown("web", |shown| {
            text(&shown["machine"]["error"]).contains("the link has broken")
        })?;
        ensure!(shown["host"] == "ash" && shown["disk_hosts"] == json!(["ash"]));
        libvirt.write("web", "ash", 2)?;

        wait_until("the alert", TIMEOUT, || {
            Ok(cluster.alert_kinds()?.contains(&"vm_stuck".to_owned()))
        })?;
        libvirt.set("ash", "fail", false)?;
        cluster.operate(&format!("evacuation show {} --wait", text(&ordered["id"])))?;
        let there = libvirt.host_of("web")?;
        libvirt.await_only_on("web", &there, "running")?;
        libvirt.write("web", &there, 3)
    })
}

#[test]
fn if_the_last_reply_is_lost_the_source_is_kept_even_if_the_new_guest_tries_to_write() -> Result<()>
{
    with_libvirt(|_, libvirt| {
        for (vm, is_busy) in [("busy", true), ("idle", false)] {
            libvirt.boot(vm, "ash", &[vm], "ash")?;
            libvirt.set("ash", "lose-reply", true)?;
            libvirt.set("ash", "stall", true)?;
            std::thread::scope(|scope| {
                let migration = scope.spawn(|| libvirt.migrate(vm, "ash", "birch"));
                let new = (libvirt.await_incoming(vm)).and_then(|_| libvirt.connect(vm, "birch"));
                let write = is_busy.then(|| scope.spawn(|| new?[0].write(8192, &[9; 512])));
                libvirt.set("ash", "stall", false)?;
                ensure!(migration.join().is_ok_and(|outcome| outcome.is_err()));
                ensure!(write.is_none_or(|it| it.join().is_ok_and(|outcome| outcome.is_err())));
                Ok(())
            })?;
            libvirt.await_only_on(vm, "ash", "running")?;
            libvirt.write(vm, "ash", 2)?;
        }
        Ok(())
    })
}

#[test]
fn a_migration_outlasts_the_death_of_every_process_around_it() -> Result<()> {
    let builder = three_hosts()?
        .store(Store::Etcd { members: 1 })
        .controllers(2);
    run_with_libvirt(builder, |cluster, libvirt| {
        libvirt.boot("web", "ash", &["web-root", "web-data"], "ash")?;
        libvirt.set("ash", "stall", true)?;
        let ordered = cluster.operate("evacuate --host ash")?;
        let to = libvirt.await_incoming("web")?;
        for controller in cluster.with_role(Role::Controller) {
            controller.restart()?;
        }
        for host in ["ash", to] {
            cluster.node(host).restart()?;
            libvirt.start_service(host, "--memory 4G")?;
        }
        libvirt.set("ash", "stall", false)?;
        cluster.operate(&format!("evacuation show {} --wait", text(&ordered["id"])))?;
        let there = libvirt.host_of("web")?;
        libvirt.await_only_on("web", &there, "running")?;
        libvirt.write("web", &there, 2)
    })
}

#[test]
fn a_migration_is_aborted_while_no_controller_answers_so_that_the_guest_does_not_freeze()
-> Result<()> {
    with_libvirt(|cluster, libvirt| {
        libvirt.boot("web", "ash", &["web"], "ash")?;
        libvirt.set("ash", "stall", true)?;
        let ordered = cluster.operate("vm move web --to birch")?;
        libvirt.await_incoming("web")?;
        let controller = cluster.with_role(Role::Controller).next().context("none")?;
        controller.kill();
        wait_until("the abort", TIMEOUT, || {
            Ok(!libvirt.has("web", "birch", "live"))
        })?;
        libvirt.write("web", "ash", 2)?;

        libvirt.set("ash", "stall", false)?;
        controller.start()?;
        cluster.operate(&format!("evacuation show {} --wait", text(&ordered["id"])))?;
        libvirt.await_only_on("web", "birch", "running")?;
        libvirt.write("web", "birch", 3)
    })
}

#[test]
fn cancelling_aborts_the_migration_and_leaves_no_attachment_behind() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        libvirt.boot("web", "ash", &["web"], "ash")?;
        libvirt.set("ash", "stall", true)?;
        let waiting = cluster.begin("vm move web --to birch --wait")?;
        libvirt.await_incoming("web")?;
        let shown = cluster.operate("vm show web")?;
        cluster.operate(&format!("evacuation cancel {}", text(&shown["moving"])))?;
        ensure!(finish(waiting)?.0 == Some(1));
        libvirt.await_only_on("web", "ash", "running")?;
        libvirt.write("web", "ash", 2)
    })
}

#[test]
fn an_evacuation_waits_for_a_silent_service_and_says_so() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        libvirt.boot("web", "ash", &["web"], "ash")?;
        libvirt.kill_service("ash");
        libvirt.await_shown("web", |shown| shown["machine"]["state"] == "unknown")?;
        let ordered = cluster.operate("evacuate --host ash")?;
        let note = text(&ordered["vms_left"][0]["machine"]["note"]);
        ensure!(
            note.contains("tidewater-libvirt on ash does not report"),
            "{ordered}"
        );

        libvirt.start_service("ash", "--memory 4G")?;
        cluster.operate(&format!("evacuation show {} --wait", text(&ordered["id"])))?;
        libvirt.write("web", &libvirt.host_of("web")?, 2)
    })
}

#[test]
fn a_vm_goes_to_another_host_if_its_destination_dies_during_the_migration() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        libvirt.boot("web", "ash", &["web-root", "web-data"], "ash")?;
        libvirt.set("ash", "stall", true)?;
        let ordered = cluster.operate("evacuate --host ash")?;
        let dead = libvirt.await_incoming("web")?;
        libvirt.kill_service(dead);
        cluster.node(dead).kill();
        libvirt.virsh("ash", "domjobabort --domain web")?;
        wait_until("the abort", TIMEOUT, || {
            Ok(!libvirt.has("web", dead, "incoming"))
        })?;
        libvirt.set("ash", "stall", false)?;
        libvirt.write("web", "ash", 2)?;

        cluster.operate(&format!("evacuation show {} --wait", text(&ordered["id"])))?;
        let there = libvirt.host_of("web")?;
        ensure!(there != dead);
        libvirt.await_only_on("web", &there, "running")?;
        libvirt.write("web", &there, 3)
    })
}

#[test]
fn a_registry_that_is_restored_or_lost_learns_where_the_machine_is_and_stops_nothing() -> Result<()>
{
    with_libvirt(|cluster, libvirt| {
        libvirt.boot("web", "ash", &["web"], "ash")?;
        libvirt.set("ash", "stall", true)?;
        let waiting = cluster.begin("vm move web --to birch --wait")?;
        libvirt.await_incoming("web")?;
        let backup = cluster.sandbox().path("backup.json");
        cluster.back_up_registry(&backup)?;
        libvirt.set("ash", "stall", false)?;
        ensure!(finish(waiting)?.0 == Some(0));
        libvirt.write("web", "birch", 2)?;
        cluster.operate("vm move web --to cedar --wait")?;
        libvirt.write("web", "cedar", 3)?;

        // The backup still has the order to move to birch, which may be carried out once more.
        cluster.replace_registry(Some(&backup))?;
        let shown = libvirt.await_shown("web", |shown| {
            shown["machine"]["state"] == "running" && shown["moving"].is_null()
        })?;
        let host = text(&shown["host"]);
        libvirt.write("web", host, 4)?;

        cluster.replace_registry(None)?;
        libvirt.await_vm("web", host, "running")?;
        libvirt.write("web", host, 5)
    })
}

#[test]
fn a_guest_that_a_failed_migration_has_left_paused_is_resumed() -> Result<()> {
    with_libvirt(|_, libvirt| {
        libvirt.boot("web", "ash", &["web"], "ash")?;
        libvirt.set("ash", "stall", true)?;
        libvirt.set("ash", "fail", true)?;
        std::thread::scope(|scope| {
            let migration = scope.spawn(|| libvirt.migrate("web", "ash", "birch"));
            let stopped = (libvirt.await_incoming("web"))
                .and_then(|_| libvirt.set("ash", "web/stopped", true));
            libvirt.set("ash", "stall", false)?;
            ensure!(migration.join().is_ok_and(|outcome| outcome.is_err()));
            stopped
        })?;
        wait_until("the guest to be resumed", TIMEOUT, || {
            Ok(!libvirt.has("web", "ash", "stopped"))
        })?;
        libvirt.await_vm("web", "ash", "running")?;
        libvirt.write("web", "ash", 2)
    })
}

#[test]
fn the_mark_for_autostart_is_owed_until_the_destinations_service_is_back() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        libvirt.define("web", "ash", &["web"], "ash")?;
        libvirt.virsh("ash", "autostart --domain web")?;
        libvirt.virsh("ash", "start --domain web")?;
        libvirt.await_vm("web", "ash", "running")?;
        libvirt.set("ash", "stall", true)?;
        cluster.operate("vm move web --to birch")?;
        libvirt.await_incoming("web")?;
        libvirt.kill_service("birch");
        libvirt.set("ash", "stall", false)?;
        libvirt.await_vm("web", "birch", "unknown")?;

        libvirt.start_service("birch", "--memory 4G")?;
        wait_until("the mark", TIMEOUT, || {
            Ok(libvirt.has("web", "birch", "autostart"))
        })
    })
}

#[test]
fn a_guest_that_was_migrated_by_hand_writes_although_its_new_hosts_service_is_down() -> Result<()> {
    with_libvirt(|_, libvirt| {
        libvirt.boot("web", "ash", &["web-root", "web-data"], "ash")?;
        libvirt.kill_service("birch");
        libvirt.migrate("web", "ash", "birch")?;
        libvirt.write("web", "birch", 2)?;
        libvirt.await_vm("web", "birch", "unknown").map(drop)
    })
}

#[test]
fn a_migration_to_a_libvirt_that_hangs_can_be_called_off() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        libvirt.boot("web", "ash", &["web"], "ash")?;
        libvirt.set("birch", "hang", true)?;
        let ordered = cluster.operate("vm move web --to birch")?;
        libvirt.await_vm("web", "ash", "migrating")?;
        wait_until("ash to call birch", TIMEOUT, || {
            Ok(libvirt.path("birch", "called").exists())
        })?;
        cluster.operate(&format!("evacuation cancel {}", text(&ordered["id"])))?;
        let outcome = libvirt.await_vm("web", "ash", "running");
        libvirt.set("birch", "hang", false)?;
        outcome.map(drop)
    })
}

#[test]
fn a_migration_over_vhost_user_is_called_off_if_the_destinations_agent_restarts() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        cluster.operate("disk create db --size 64M --host ash")?;
        libvirt.define_on_vhost("db", "ash")?;
        libvirt.virsh("ash", "start --domain db")?;
        let _hypervisor = Attached::new(cluster, "--host ash")?.start(cluster)?;
        libvirt.await_vm("db", "ash", "running")?;
        libvirt.set("ash", "stall", true)?;
        // These agents keep their sockets in different directories.
        let socket = |host| {
            cluster
                .node(host)
                .data_dir()
                .join("vhost")
                .display()
                .to_string()
        };
        let hook = std::fs::read_to_string(libvirt.path("birch", "hook"))?;
        let edit = format!("sed 's|{}|{}|' |", socket("ash"), socket("birch"));
        std::fs::write(
            libvirt.path("birch", "hook"),
            hook.replacen("exec", &edit, 1),
        )?;
        cluster.operate("vm move db --to birch")?;
        libvirt.await_incoming("db")?;
        cluster.node("birch").restart()?;
        let outcome = libvirt.await_shown("db", |shown| {
            text(&shown["machine"]["error"]).contains("the agent on birch has restarted")
        });
        libvirt.set("ash", "stall", false)?;
        outcome.map(drop)
    })
}

#[test]
fn a_mark_for_autostart_that_is_changed_just_before_a_migration_is_kept() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        libvirt.boot("web", "ash", &["web"], "ash")?;
        for (from, to, flag) in [("ash", "birch", ""), ("birch", "cedar", " --disable")] {
            libvirt.virsh(from, &format!("autostart --domain web{flag}"))?;
            cluster.operate(&format!("vm move web --to {to} --wait"))?;
            assert_eq!(libvirt.has("web", to, "autostart"), flag.is_empty());
        }
        Ok(())
    })
}

#[test]
fn a_new_mark_for_autostart_outlasts_the_death_of_the_sources_service() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        libvirt.boot("web", "ash", &["web"], "ash")?;
        for (from, to, flag) in [("ash", "birch", ""), ("birch", "cedar", " --disable")] {
            libvirt.set(from, "stall", true)?;
            libvirt.virsh(from, &format!("autostart --domain web{flag}"))?;
            let ordered = cluster.operate(&format!("vm move web --to {to}"))?;
            wait_until("the migration to begin", TIMEOUT, || {
                Ok(libvirt.has("web", to, "live"))
            })?;
            libvirt.start_service(from, "--memory 4G")?;
            libvirt.set(from, "stall", false)?;
            cluster.operate(&format!("evacuation show {} --wait", text(&ordered["id"])))?;
            assert_eq!(libvirt.has("web", to, "autostart"), flag.is_empty());
        }
        Ok(())
    })
}
