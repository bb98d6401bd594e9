//! Migrations after which two guests of one VM exist, of which only one may write.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tidewater_acceptance::Connection;
use tidewater_rig::{Cluster, Role, TIMEOUT, built_binary, wait_for, wait_until};

use super::{Libvirt, text, with_libvirt};
use crate::harness::ClusterExt;
use crate::hypervisor::Attached;

/// Begins to migrate `web` from ash to birch. Returns the old guest's disks once birch has its domain.
fn begin_migration(cluster: &Cluster, libvirt: &Libvirt) -> Result<Vec<Connection>> {
    let old = libvirt.connect("web", "ash")?;
    libvirt.set("ash", "stall", true)?;
    cluster.operate("vm move web --to birch")?;
    libvirt.await_incoming("web")?;
    Ok(old)
}

/// Leaves `web` running on both hosts, with the libvirt service on ash silent. The old guest writes once more.
fn resume_a_silent_source(cluster: &Cluster, libvirt: &Libvirt) -> Result<Vec<Connection>> {
    let old = begin_migration(cluster, libvirt)?;
    libvirt.kill_service("ash");
    libvirt.set("ash", "lose-reply", true)?;
    libvirt.set("ash", "stall", false)?;
    libvirt.await_shown("web", |shown| {
        text(&shown["machine"]["note"]).contains("it is not known where it runs")
    })?;
    old[0].write(8192, &[2; 512])?;
    Ok(old)
}

/// Checks that the guest of `web` on birch gets no answer from any of its disks.
fn ensure_waiting(libvirt: &Libvirt) -> Result<()> {
    for disk in libvirt.connect("web", "birch")? {
        let read = disk.read_within(8192, 512, Duration::from_secs(1));
        ensure!(read.is_err_and(|it| it.is::<tokio::time::error::Elapsed>()));
    }
    Ok(())
}

#[test]
fn a_guest_whose_silent_source_has_resumed_never_writes() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        libvirt.boot("web", "ash", &["web"], "ash")?;
        let old = resume_a_silent_source(cluster, libvirt)?;
        ensure_waiting(libvirt)?;

        let new = libvirt.connect("web", "birch")?;
        std::thread::scope(|scope| {
            let outdated = scope.spawn(move || new[0].write(8192, &[9; 512]));
            let moving = cluster.operate("vm show web")?["moving"].clone();
            cluster.operate(&format!("evacuation cancel {}", text(&moving)))?;
            libvirt.start_service("ash", "--memory 4G")?;
            ensure!(outdated.join().is_ok_and(|outcome| outcome.is_err()));
            Ok(())
        })?;
        libvirt.await_only_on("web", "ash", "running")?;
        drop(old);
        libvirt.write("web", "ash", 3)
    })
}

#[test]
fn a_guest_whose_source_has_resumed_unnoticed_never_writes() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        libvirt.boot("web", "ash", &["web"], "ash")?;
        // For as long as the migration stalls, the registry hears of no failure.
        let old = begin_migration(cluster, libvirt)?;
        old[0].write(8192, &[2; 512])?;
        let new = libvirt.connect("web", "birch")?;
        let outdated = std::thread::spawn(move || new[0].write(8192, &[9; 512]));
        ensure_waiting(libvirt)?;
        let moving = cluster.operate("vm show web")?["moving"].clone();
        cluster.operate(&format!("evacuation cancel {}", text(&moving)))?;
        ensure!(outdated.join().is_ok_and(|outcome| outcome.is_err()));
        libvirt.await_only_on("web", "ash", "running")?;
        drop(old);
        libvirt.write("web", "ash", 3)
    })
}

#[test]
fn a_guest_whose_source_has_resumed_and_been_paused_unnoticed_never_writes() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        libvirt.boot("web", "ash", &["web"], "ash")?;
        let old = begin_migration(cluster, libvirt)?;
        old[0].write(8192, &[2; 512])?;
        libvirt.set("ash", "web/suspended", true)?;
        let new = libvirt.connect("web", "birch")?;
        let outdated = std::thread::spawn(move || new[0].write(8192, &[9; 512]));
        ensure_waiting(libvirt)?;
        let moving = cluster.operate("vm show web")?["moving"].clone();
        cluster.operate(&format!("evacuation cancel {}", text(&moving)))?;
        ensure!(outdated.join().is_ok_and(|outcome| outcome.is_err()));
        libvirt.await_only_on("web", "ash", "paused")
    })
}

#[test]
fn a_source_that_was_paused_after_it_had_resumed_is_kept() -> Result<()> {
    with_libvirt(|_, libvirt| {
        libvirt.boot("web", "ash", &["web"], "ash")?;
        libvirt.set("ash", "lose-reply", true)?;
        libvirt.set("ash", "stall", true)?;
        std::thread::scope(|scope| {
            let migration = scope.spawn(|| libvirt.migrate("web", "ash", "birch"));
            let paused = (libvirt.await_incoming("web"))
                .and_then(|_| libvirt.write("web", "ash", 2))
                .and_then(|()| libvirt.set("ash", "web/suspended", true));
            libvirt.set("ash", "stall", false)?;
            ensure!(migration.join().is_ok_and(|outcome| outcome.is_err()));
            paused
        })?;
        libvirt.await_only_on("web", "ash", "paused")
    })
}

#[test]
fn a_silent_source_whose_guest_has_ended_is_not_taken_for_a_migration_that_succeeded() -> Result<()>
{
    with_libvirt(|cluster, libvirt| {
        libvirt.boot("web", "ash", &["web"], "ash")?;
        drop(resume_a_silent_source(cluster, libvirt)?);
        libvirt.virsh("ash", "destroy --domain web")?;
        let new = libvirt.connect("web", "birch")?;
        let outdated = std::thread::spawn(move || new[0].write(8192, &[9; 512]));
        ensure_waiting(libvirt)?;
        libvirt.start_service("ash", "--memory 4G")?;
        ensure!(outdated.join().is_ok_and(|outcome| outcome.is_err()));
        Ok(())
    })
}

#[test]
fn a_resumed_source_that_was_undefined_is_not_taken_for_a_migration_that_succeeded() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        libvirt.boot("web", "ash", &["web"], "ash")?;
        let old = begin_migration(cluster, libvirt)?;
        let new = libvirt.connect("web", "birch")?;
        // The verdict waits for birch, while the old guest resumes, writes and is removed.
        libvirt.kill_service("birch");
        libvirt.set("ash", "lose-reply", true)?;
        libvirt.set("ash", "stall", false)?;
        wait_until("the migration to fail", TIMEOUT, || {
            let log = std::fs::read_to_string(cluster.sandbox().log_path("libvirt-ash"))?;
            Ok(log.contains("a task has failed"))
        })?;
        old[0].write(8192, &[2; 512])?;
        drop(old);
        libvirt.virsh("ash", "destroy --domain web")?;
        libvirt.virsh("ash", "undefine --domain web")?;
        libvirt.start_service("birch", "--memory 4G")?;
        ensure!(new[0].write(8192, &[9; 512]).is_err());
        Ok(())
    })
}

#[test]
fn a_source_that_resumed_and_was_undefined_while_its_service_was_down_is_no_success() -> Result<()>
{
    with_libvirt(|cluster, libvirt| {
        libvirt.boot("web", "ash", &["web"], "ash")?;
        drop(resume_a_silent_source(cluster, libvirt)?);
        let new = libvirt.connect("web", "birch")?;
        libvirt.virsh("ash", "destroy --domain web")?;
        libvirt.virsh("ash", "undefine --domain web")?;
        ensure_waiting(libvirt)?;
        libvirt.start_service("ash", "--memory 4G")?;
        ensure!(new[0].write(8192, &[9; 512]).is_err());
        Ok(())
    })
}

#[test]
fn a_migration_that_succeeded_while_its_sources_service_was_down_keeps_its_guest() -> Result<()> {
    with_libvirt(|_, libvirt| {
        libvirt.boot("web", "ash", &["web"], "ash")?;
        libvirt.set("ash", "no-release", true)?;
        libvirt.kill_service("ash");
        libvirt.migrate("web", "ash", "birch")?;
        let new = libvirt.connect("web", "birch")?;
        libvirt.start_service("ash", "--memory 4G")?;
        libvirt.await_only_on("web", "birch", "running")?;
        new[0].write(8192, &[2; 512])
    })
}

#[test]
fn a_migrated_guest_is_kept_if_the_sources_libvirt_crashes_after_ending_the_old_one() -> Result<()>
{
    with_libvirt(|cluster, libvirt| {
        libvirt.boot("web", "ash", &["web"], "ash")?;
        drop(begin_migration(cluster, libvirt)?);
        let new = libvirt.connect("web", "birch")?;
        libvirt.set("ash", "crash", true)?;
        libvirt.set("ash", "stall", false)?;

        libvirt.await_only_on("web", "birch", "running")?;
        new[0].write(8192, &[2; 512])
    })
}

#[test]
fn a_migrated_guest_is_kept_if_a_start_is_refused_on_its_source() -> Result<()> {
    with_libvirt(|_, libvirt| {
        libvirt.boot("web", "ash", &["web"], "ash")?;
        // The handover waits for this service.
        libvirt.set("ash", "no-release", true)?;
        libvirt.kill_service("ash");
        let peer = libvirt.path("birch", "");
        let migrate = format!("migrate --domain web --desturi {}", peer.display());
        libvirt.virsh("ash", &migrate)?;
        let new = libvirt.connect("web", "birch")?;
        ensure!(libvirt.virsh("ash", "start --domain web").is_err());

        libvirt.start_service("ash", "--memory 4G")?;

        new[0].write(8192, &[2; 512])
    })
}

#[test]
fn a_migration_gets_its_verdict_once_the_sources_libvirt_is_back() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        libvirt.boot("web", "ash", &["web"], "ash")?;
        drop(begin_migration(cluster, libvirt)?);
        libvirt.set("ash", "down", true)?;
        libvirt.set("ash", "crash", true)?;
        libvirt.set("ash", "stall", false)?;
        wait_until("the last question to fail", TIMEOUT, || {
            let log = std::fs::read_to_string(cluster.sandbox().log_path("libvirt-ash"))?;
            Ok(log.contains("AwaitIdle"))
        })?;

        libvirt.set("ash", "down", false)?;

        wait_until("a verdict", TIMEOUT, || {
            Ok(cluster.operate("vm show web")?["machine"]["migrating_to"].is_null())
        })
    })
}

#[test]
fn a_failover_does_not_keep_a_guest_whose_source_may_have_resumed() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        libvirt.boot("web", "ash", &["web"], "cedar")?;
        let _old = resume_a_silent_source(cluster, libvirt)?;
        let new = libvirt.connect("web", "birch")?;
        cluster.node("ash").kill();
        cluster.operate("failover --host ash --wait")?;
        ensure!(new[0].write(8192, &[9; 512]).is_err());
        Ok(())
    })
}

#[test]
fn a_restart_does_not_take_a_guest_that_was_never_handed_its_disks_for_the_new_one() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        libvirt.boot("web", "ash", &["web"], "cedar")?;
        let _old = resume_a_silent_source(cluster, libvirt)?;
        cluster.node("ash").kill();
        wait_until("the refusal", TIMEOUT, || {
            let restart = cluster.operate("vm restart web --host birch");
            Ok(format!("{:#}", restart.unwrap_err()).contains("an old guest of it still runs"))
        })?;
        libvirt.virsh("birch", "destroy --domain web")?;
        wait_for("the restart", TIMEOUT, || {
            cluster.operate("vm restart web --host birch")
        })?;
        libvirt.await_vm("web", "birch", "running")?;
        libvirt.write("web", "birch", 3)
    })
}

#[test]
fn no_command_but_a_handover_gives_the_disk_to_a_guest_whose_source_may_have_resumed() -> Result<()>
{
    for command in ["attach web --host birch", "detach web --host ash"] {
        with_libvirt(|cluster, libvirt| {
            libvirt.boot("web", "ash", &["web"], "ash")?;
            let _old = resume_a_silent_source(cluster, libvirt)?;
            let new = libvirt.connect("web", "birch")?;
            cluster.refusal(&format!("disk {command}"))?;
            ensure_waiting(libvirt)?;
            cluster.operate(&format!("disk {command} --force"))?;
            ensure!(new[0].write(8192, &[9; 512]).is_err());
            Ok(())
        })?;
    }
    Ok(())
}

#[test]
fn a_migrated_guest_gets_all_its_disks_once_its_source_has_ended_and_none_before() -> Result<()> {
    for second_owner in ["ash", "cedar"] {
        with_libvirt(|cluster, libvirt| {
            libvirt.boot("web", "ash", &["web-root", "web-logs"], "ash")?;
            if second_owner != "ash" {
                cluster.operate(&format!("move start web-logs --to {second_owner} --wait"))?;
            }
            let old = begin_migration(cluster, libvirt)?;
            libvirt.set("ash", "web/stopped", true)?;
            ensure_waiting(libvirt)?;
            libvirt.write("web", "ash", 2)?;
            libvirt.set("ash", "stall", false)?;

            libvirt.connect("web", "birch")?[0].read(8192, 512)?;
            let shown = cluster.operate("disk show web-logs")?;
            ensure!(shown["holder"]["host"] == "birch", "{shown}");
            libvirt.write("web", "birch", 3)?;
            ensure!(old.iter().all(|disk| disk.write(8192, &[9; 512]).is_err()));
            Ok(())
        })?;
    }
    Ok(())
}

#[test]
fn a_guest_that_has_lost_one_disk_takes_no_other_and_its_vm_boots_anew() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        libvirt.boot("web", "ash", &["web-root", "web-logs"], "ash")?;
        libvirt.set("ash", "stall", true)?;
        std::thread::scope(|scope| {
            let migration = scope.spawn(|| libvirt.migrate("web", "ash", "birch"));
            let lose = || {
                libvirt.await_incoming("web")?;
                let new = libvirt.connect("web", "birch")?;
                cluster.operate("disk attach web-logs --host ash --force")?;
                libvirt.write("web", "ash", 2).map(|()| new)
            };
            let new = lose();
            libvirt.set("ash", "stall", false)?;
            ensure!(migration.join().is_ok_and(|outcome| outcome.is_ok()));
            ensure!(new?[0].write(8192, &[9; 512]).is_err());
            Ok(())
        })?;
        libvirt.await_only_on("web", "ash", "running")?;
        libvirt.write("web", "ash", 3)
    })
}

#[test]
fn the_sources_hook_hands_over_with_no_service_even_if_libvirt_gives_it_no_reason() -> Result<()> {
    with_libvirt(|_, libvirt| {
        for vm in ["new", "old"] {
            libvirt.boot(vm, "ash", &[vm], "ash")?;
            libvirt.await_stamp(vm, "ash")?;
        }
        for host in ["ash", "birch"] {
            libvirt.kill_service(host);
        }
        libvirt.migrate("new", "ash", "birch")?;
        libvirt.set("ash", "no-reason", true)?;
        libvirt.migrate("old", "ash", "birch")?;
        (["new", "old"].iter()).try_for_each(|vm| libvirt.write(vm, "birch", 2))
    })
}

#[test]
fn a_handover_that_no_controller_has_heard_is_repeated_although_the_log_is_lost() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        libvirt.boot("web", "ash", &["web"], "ash")?;
        libvirt.await_stamp("web", "ash")?;
        libvirt.kill_service("ash");
        let controller = cluster.with_role(Role::Controller).next().context("none")?;
        libvirt.set("ash", "stall", true)?;
        std::thread::scope(|scope| {
            let migration = scope.spawn(|| libvirt.migrate("web", "ash", "birch"));
            let new = (libvirt.await_incoming("web")).and_then(|_| libvirt.connect("web", "birch"));
            controller.kill();
            libvirt.set("ash", "stall", false)?;
            ensure!(migration.join().is_ok_and(|outcome| outcome.is_ok()));
            libvirt.set("ash", "logs/web.log", false)?;
            controller.start()?;
            libvirt.start_service("ash", "--memory 4G")?;
            new?[0].write(8192, &[2; 512])
        })?;
        libvirt.await_only_on("web", "birch", "running")
    })
}

#[test]
fn a_late_repeat_of_an_earlier_handover_gives_the_disk_to_no_later_guest() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        libvirt.boot("web", "ash", &["web"], "ash")?;
        let first = cluster.operate("disk show web")?["holder"]["run"].clone();
        for host in ["birch", "ash"] {
            cluster.operate(&format!("vm move web --to {host} --wait"))?;
        }
        let _old = begin_migration(cluster, libvirt)?;
        let note = libvirt.path("ash", "state/handovers/web");
        let handover = serde_json::json!({"vm": "web", "from": {"web": first}, "to": null});
        std::fs::create_dir_all(libvirt.path("ash", "state/handovers"))?;
        std::fs::write(&note, handover.to_string())?;
        wait_until("the answer", TIMEOUT, || Ok(!note.exists()))?;
        ensure_waiting(libvirt)?;
        libvirt.write("web", "ash", 2)?;
        libvirt.set("ash", "stall", false)
    })
}

#[test]
fn a_guest_that_has_been_fenced_gets_no_new_attachment_by_migrating() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        libvirt.boot("web", "ash", &["web"], "ash")?;
        for host in ["cedar", "ash"] {
            cluster.operate(&format!("disk attach web --host {host} --force"))?;
        }
        let refusal = libvirt.migrate("web", "ash", "birch").err();
        ensure!(refusal.is_some_and(|it| it.to_string().contains("is not known to hold web")));
        Ok(())
    })
}

#[test]
fn a_second_boot_is_refused_where_a_migration_is_arriving() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        libvirt.boot("web", "ash", &["web"], "ash")?;
        let _old = begin_migration(cluster, libvirt)?;
        // Neither a stamp nor the successor's export makes a boot the migration.
        let mut hook = std::process::Command::new("sh");
        (hook.arg(libvirt.path("birch", "hook")))
            .args(["web", "prepare", "begin", "-"])
            .stdin(std::fs::File::open(libvirt.path("birch", "web/live"))?);
        let refusal = String::from_utf8(hook.output()?.stderr)?;
        ensure!(refusal.contains("is already running"), "{refusal}");
        libvirt.set("ash", "stall", false)?;
        libvirt.write("web", "birch", 2)
    })
}

#[test]
fn a_domain_boots_at_once_after_an_offline_migration() -> Result<()> {
    with_libvirt(|_, libvirt| {
        libvirt.boot("web", "ash", &["web"], "ash")?;
        libvirt.virsh("ash", "destroy --domain web")?;
        // No verdict can come before the boot.
        libvirt.kill_service("birch");
        let options = "--offline --persistent --undefinesource --desturi";
        let peer = libvirt.path("birch", "");
        libvirt.virsh(
            "ash",
            &format!("migrate --domain web {options} {}", peer.display()),
        )?;
        let stored = std::fs::read_to_string(libvirt.path("birch", "web/stored"))?;
        ensure!(
            !stored
                .replace(super::NO_OVERLAYS, "")
                .contains("urn:tidewater"),
            "{stored}"
        );
        libvirt.virsh("birch", "start --domain web")?;
        libvirt.write("web", "birch", 2)?;
        libvirt.start_service("birch", "--memory 4G")?;
        libvirt.await_only_on("web", "birch", "running")
    })
}

#[test]
fn the_destination_of_a_failed_migration_keeps_its_socket_until_its_libvirt_has_answered()
-> Result<()> {
    with_libvirt(|cluster, libvirt| {
        libvirt.boot("web", "ash", &["web"], "ash")?;
        std::fs::create_dir_all(libvirt.path("birch", "web"))?;
        libvirt.set("birch", "web/locked", true)?;
        libvirt.set("ash", "lose-reply", true)?;
        ensure!(libvirt.migrate("web", "ash", "birch").is_err());

        let shown = wait_for("the successor to end", TIMEOUT, || {
            let shown = cluster.operate("disk show web")?;
            ensure!(shown["successor"].is_null(), shown);
            Ok(shown)
        })?;

        ensure!(shown["fenced"][0] == "birch", shown);
        libvirt.write("web", "ash", 2)?;
        libvirt.set("birch", "web/locked", false)?;
        libvirt.await_only_on("web", "ash", "running")
    })
}

#[test]
fn a_boot_at_the_destination_is_not_taken_for_the_migration() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        libvirt.boot("web", "ash", &["web"], "ash")?;
        // This keeps the migration from reaching birch's hook.
        libvirt.set("ash", "stall-early", true)?;
        cluster.operate("vm move web --to birch")?;
        wait_until("the order", TIMEOUT, || {
            Ok(libvirt.has("web", "ash", "outgoing"))
        })?;
        let xml = std::fs::read_to_string(libvirt.path("ash", "web").join("stored"))?;
        std::fs::create_dir_all(libvirt.path("birch", "web"))?;
        std::fs::write(libvirt.path("birch", "web").join("stored"), xml)?;

        let refusal = libvirt.virsh("birch", "start --domain web").err();
        let refusal = refusal.map(|it| it.to_string()).unwrap_or_default();
        ensure!(refusal.contains("is already running"), "{refusal}");
        libvirt.write("web", "ash", 2)?;
        libvirt.set("ash", "stall-early", false)?;
        libvirt.await_only_on("web", "birch", "running")
    })
}

#[test]
fn a_guest_does_not_run_at_its_destination_while_its_source_may_resume() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        libvirt.boot("web", "ash", &["web"], "ash")?;
        let old = resume_a_silent_source(cluster, libvirt)?;
        wait_until("the migration to fail", TIMEOUT, || {
            Ok(!libvirt.has("web", "ash", "outgoing"))
        })?;
        ensure!(libvirt.has("web", "birch", "suspended"), "it runs twice");
        drop(old);
        libvirt.set("ash", "lose-reply", false)?;
        libvirt.start_service("ash", "--memory 4G")?;
        libvirt.await_only_on("web", "birch", "running")
    })
}

#[test]
fn a_guest_without_its_disks_is_paused_and_is_resumed_only_if_it_gets_them() -> Result<()> {
    for (fault, host) in [("lose-reply", "ash"), ("no-release", "birch")] {
        with_libvirt(|_, libvirt| {
            libvirt.boot("web", "ash", &["web"], "ash")?;
            libvirt.kill_service("ash");
            libvirt.set("ash", fault, true)?;
            ensure!(libvirt.migrate("web", "ash", "birch").is_ok() == (host == "birch"));
            wait_until("the new guest to be paused", TIMEOUT, || {
                Ok(libvirt.has("web", "birch", "suspended"))
            })?;

            libvirt.kill_service("birch");
            libvirt.start_service("birch", "--memory 4G")?;
            libvirt.start_service("ash", "--memory 4G")?;
            libvirt.await_only_on("web", host, "running")?;
            libvirt.write("web", host, 2)
        })?;
    }
    Ok(())
}

#[test]
fn a_guest_without_its_disks_is_paused_although_no_controller_answers() -> Result<()> {
    for (is_lost, host) in [(true, "ash"), (false, "birch")] {
        with_libvirt(|cluster, libvirt| {
            libvirt.boot("web", "ash", &["web"], "ash")?;
            libvirt.await_stamp("web", "ash")?;
            let controller = cluster.with_role(Role::Controller).next().context("none")?;
            // The service on birch never gets orders that name this migration.
            libvirt.kill_service("birch");
            if is_lost {
                libvirt.set("ash", "lose-reply", true)?;
            }
            libvirt.set("ash", "stall", true)?;
            std::thread::scope(|scope| {
                let migration = scope.spawn(|| libvirt.migrate("web", "ash", "birch"));
                let new =
                    (libvirt.await_incoming("web")).and_then(|_| libvirt.connect("web", "birch"));
                controller.kill();
                libvirt.set("ash", "stall", false)?;
                ensure!(migration.join().is_ok_and(|it| it.is_err() == is_lost));
                new.map(drop)
            })?;
            libvirt.spawn_service(&built_binary()?, "birch", "--memory 4G")?;
            wait_until("the new guest to be paused", TIMEOUT, || {
                Ok(libvirt.has("web", "birch", "suspended"))
            })?;

            controller.start()?;
            libvirt.await_only_on("web", host, "running")
        })?;
    }
    Ok(())
}

#[test]
fn a_guest_that_has_got_its_disks_runs_although_no_controller_has_told_its_service() -> Result<()> {
    for was_paused in [false, true] {
        with_libvirt(|cluster, libvirt| {
            libvirt.boot("web", "ash", &["web"], "ash")?;
            libvirt.await_stamp("web", "ash")?;
            libvirt.kill_service("ash");
            libvirt.set("ash", "no-release", true)?;
            if !was_paused {
                libvirt.kill_service("birch");
            }
            libvirt.migrate("web", "ash", "birch")?;
            let is_paused = || libvirt.has("web", "birch", "suspended");
            wait_until("the pause", TIMEOUT, || Ok(is_paused() == was_paused))?;
            libvirt.kill_service("birch");
            libvirt.start_service("ash", "--memory 4G")?;
            let new = libvirt.connect("web", "birch")?;
            new[0].write(8192, &[2; 512])?;
            (cluster.with_role(Role::Controller)).for_each(|it| it.kill());

            libvirt.spawn_service(&built_binary()?, "birch", "--memory 4G")?;
            let note = libvirt.path("birch", "run/without-disks/web");
            wait_until("the agent's answer", TIMEOUT, || Ok(!note.exists()))?;
            ensure!(!is_paused());
            new[0].write(8192, &[3; 512])
        })?;
    }
    Ok(())
}

#[test]
fn a_hypervisor_whose_tunnel_has_broken_is_ended_and_the_move_goes_on() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        libvirt.boot("web", "ash", &["web"], "ash")?;
        drop(begin_migration(cluster, libvirt)?);
        libvirt.set("ash", "break-tunnel", true)?;
        libvirt.virsh("ash", "domjobabort --domain web")?;
        libvirt.await_shown("web", |shown| {
            text(&shown["machine"]["error"]).contains("aborted")
        })?;
        ensure!(!libvirt.has("web", "birch", "stranded"));

        libvirt.set("ash", "break-tunnel", false)?;
        libvirt.set("ash", "stall", false)?;
        libvirt.await_only_on("web", "birch", "running")
    })
}

#[test]
fn a_guest_that_its_source_has_not_resumed_is_resumed_by_its_new_host() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        libvirt.boot("web", "ash", &["web"], "ash")?;
        drop(begin_migration(cluster, libvirt)?);
        libvirt.kill_service("ash");
        libvirt.set("ash", "stall", false)?;
        wait_until("the migration to end", TIMEOUT, || {
            Ok(!libvirt.has("web", "ash", "outgoing"))
        })?;
        ensure!(libvirt.has("web", "birch", "suspended"));
        libvirt.start_service("ash", "--memory 4G")?;
        libvirt.await_only_on("web", "birch", "running")?;
        libvirt.write("web", "birch", 2)
    })
}

#[test]
fn a_guest_that_migrates_onward_before_it_has_been_resumed_is_resumed_there() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        libvirt.boot("web", "ash", &["web"], "ash")?;
        drop(begin_migration(cluster, libvirt)?);
        libvirt.kill_service("ash");
        libvirt.set("ash", "stall", false)?;
        wait_until("the migration to end", TIMEOUT, || {
            Ok(!libvirt.has("web", "ash", "outgoing"))
        })?;
        libvirt.set("birch", "stall-early", true)?;
        std::thread::scope(|scope| {
            let onward = scope.spawn(|| libvirt.migrate("web", "birch", "cedar"));
            let end_first = || {
                wait_until("the next one", TIMEOUT, || {
                    Ok(libvirt.has("web", "birch", "outgoing"))
                })?;
                // This is what the source's service would have done by now.
                libvirt.virsh("birch", "resume --domain web")?;
                libvirt.start_service("ash", "--memory 4G")?;
                libvirt.await_only_on("web", "birch", "running")
            };
            let ended = end_first();
            libvirt.set("birch", "stall-early", false)?;
            ended.and(onward.join().expect("it does not panic"))
        })?;
        libvirt.await_vm("web", "cedar", "running").map(drop)
    })
}

#[test]
fn a_move_does_not_bring_back_the_mark_for_autostart_of_an_earlier_stay() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        libvirt.boot("web", "ash", &["web"], "ash")?;
        libvirt.define_on_vhost("web", "birch")?;
        libvirt.virsh("birch", "autostart --domain web")?;
        cluster.operate("vm move web --to birch --wait")?;
        ensure!(!libvirt.has("web", "birch", "autostart"));
        Ok(())
    })
}

#[test]
fn a_migration_onward_does_not_hold_up_the_verdict_on_the_one_before() -> Result<()> {
    with_libvirt(|_, libvirt| {
        libvirt.boot("web", "ash", &["web"], "ash")?;
        // The domain has the job of its next migration as soon as it has arrived.
        std::fs::create_dir_all(libvirt.path("birch", "web"))?;
        libvirt.set("birch", "web/outgoing", true)?;
        libvirt.migrate("web", "ash", "birch")?;
        libvirt.await_vm("web", "birch", "running").map(drop)
    })
}

#[test]
fn a_guest_that_was_paused_just_before_its_move_stays_paused() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        libvirt.boot("web", "ash", &["web"], "ash")?;
        libvirt.set("ash", "web/suspended", true)?;
        cluster.operate("vm move web --to birch --wait")?;
        cluster.operate("vm move web --to cedar --wait")?;
        libvirt.await_only_on("web", "cedar", "paused")
    })
}

#[test]
fn a_guest_whose_domain_is_held_writes_once_its_silent_source_is_back() -> Result<()> {
    with_libvirt(|_, libvirt| {
        libvirt.boot("web", "ash", &["web"], "ash")?;
        std::fs::create_dir_all(libvirt.path("birch", "web"))?;
        libvirt.set("birch", "web/locked", true)?;
        libvirt.set("ash", "no-release", true)?;
        libvirt.kill_service("ash");
        libvirt.migrate("web", "ash", "birch")?;
        let new = libvirt.connect("web", "birch")?;
        let write = std::thread::spawn(move || new[0].write(8192, &[2; 512]));
        libvirt.await_shown("web", |shown| {
            text(&shown["machine"]["note"]).contains("it is not known where it runs")
        })?;
        ensure_waiting(libvirt)?;

        libvirt.start_service("ash", "--memory 4G")?;

        wait_until("the first write", TIMEOUT, || Ok(write.is_finished()))?;
        ensure!(write.join().is_ok_and(|outcome| outcome.is_ok()));
        libvirt.set("birch", "web/locked", false)?;
        libvirt.await_only_on("web", "birch", "running")
    })
}

#[test]
fn a_moved_guest_whose_domain_is_held_writes_once_its_silent_source_is_back() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        libvirt.boot("web", "ash", &["web"], "ash")?;
        drop(begin_migration(cluster, libvirt)?);
        libvirt.set("birch", "web/locked", true)?;
        libvirt.set("ash", "no-release", true)?;
        libvirt.kill_service("ash");
        libvirt.set("ash", "stall", false)?;
        wait_until("the migration to end", TIMEOUT, || {
            Ok(!libvirt.has("web", "ash", "outgoing"))
        })?;
        libvirt.virsh("birch", "resume --domain web")?;
        let new = libvirt.connect("web", "birch")?;
        let write = std::thread::spawn(move || new[0].write(8192, &[2; 512]));
        libvirt.await_shown("web", |shown| {
            text(&shown["machine"]["note"]).contains("it is not known where it runs")
        })?;
        ensure_waiting(libvirt)?;

        libvirt.start_service("ash", "--memory 4G")?;

        wait_until("the first write", TIMEOUT, || Ok(write.is_finished()))?;
        ensure!(write.join().is_ok_and(|outcome| outcome.is_ok()));
        libvirt.set("birch", "web/locked", false)?;
        libvirt.await_only_on("web", "birch", "running")
    })
}

#[test]
fn a_guest_writes_although_a_command_that_waits_for_it_holds_its_domain() -> Result<()> {
    with_libvirt(|_, libvirt| {
        libvirt.boot("web", "ash", &["web"], "ash")?;
        std::fs::create_dir_all(libvirt.path("birch", "web"))?;
        libvirt.set("birch", "web/locked", true)?;
        libvirt.migrate("web", "ash", "birch")?;
        let new = libvirt.connect("web", "birch")?;
        let write = std::thread::spawn(move || new[0].write(8192, &[2; 512]));
        wait_until("the first write", TIMEOUT, || Ok(write.is_finished()))?;
        ensure!(write.join().is_ok_and(|outcome| outcome.is_ok()));
        libvirt.set("birch", "web/locked", false)?;
        libvirt.await_only_on("web", "birch", "running")
    })
}

#[test]
fn a_restored_guest_that_is_paused_stays_so_after_a_failed_migration() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        libvirt.boot("web", "ash", &["web"], "ash")?;
        // libvirt gives such a guest the same reason as one that a migration has stopped.
        libvirt.set("ash", "web/stopped", true)?;
        libvirt.await_vm("web", "ash", "paused")?;
        libvirt.set("ash", "fail", true)?;
        ensure!(libvirt.migrate("web", "ash", "birch").is_err());
        cluster.operate("vm move web --to birch")?;
        wait_until("the move to be tried again", TIMEOUT, || {
            let tries = std::fs::read_to_string(libvirt.path("ash", "migrations"))?;
            Ok(tries.lines().count() >= 3)
        })?;
        ensure!(libvirt.has("web", "ash", "stopped"), "it was resumed");
        Ok(())
    })
}

#[test]
fn a_restored_guest_stays_paused_after_a_failed_migration_that_nobody_watched() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        // One guest is seen to be paused, and the other is restored while the service is down.
        for vm in ["seen", "unseen"] {
            libvirt.boot(vm, "ash", &[vm], "ash")?;
        }
        libvirt.set("ash", "seen/stopped", true)?;
        libvirt.await_vm("seen", "ash", "paused")?;
        libvirt.await_vm("unseen", "ash", "running")?;
        // The service reports this domain only after the report before has been dealt with.
        libvirt.define("later", "ash", &["later"], "ash")?;
        libvirt.await_stamp("unseen", "ash")?;
        libvirt.kill_service("ash");
        libvirt.await_shown("seen", |shown| shown["machine"]["state"] == "unknown")?;
        libvirt.save("unseen", "ash")?;
        libvirt.virsh("ash", "start --domain unseen")?;
        libvirt.set("ash", "unseen/stopped", true)?;
        libvirt.set("ash", "fail", true)?;
        for vm in ["seen", "unseen"] {
            ensure!(libvirt.migrate(vm, "ash", "birch").is_err());
        }

        libvirt.start_service("ash", "--memory 4G")?;
        for vm in ["seen", "unseen"] {
            libvirt.await_shown(vm, |shown| shown["machine"]["error"].is_string())?;
        }
        // The service is given this order after any that resumes a guest.
        cluster.operate("vm move later --to birch --wait")?;
        for vm in ["seen", "unseen"] {
            ensure!(libvirt.has(vm, "ash", "stopped"), "{vm} was resumed");
        }
        Ok(())
    })
}

#[test]
fn a_guest_that_was_restored_since_the_latest_report_stays_paused_after_a_failed_migration()
-> Result<()> {
    with_libvirt(|cluster, libvirt| {
        libvirt.boot("web", "ash", &["web"], "ash")?;
        libvirt.define("later", "ash", &["later"], "ash")?;
        libvirt.await_stamp("web", "ash")?;
        // The last report, which has the guest as running, is believed for some seconds more.
        libvirt.kill_service("ash");
        libvirt.save("web", "ash")?;
        libvirt.virsh("ash", "start --domain web")?;
        libvirt.set("ash", "web/stopped", true)?;
        libvirt.set("ash", "fail", true)?;
        ensure!(libvirt.migrate("web", "ash", "birch").is_err());

        libvirt.start_service("ash", "--memory 4G")?;
        libvirt.await_shown("web", |shown| shown["machine"]["error"].is_string())?;
        // The service is given this order after any that resumes a guest.
        cluster.operate("vm move later --to birch --wait")?;
        ensure!(libvirt.has("web", "ash", "stopped"), "it was resumed");
        Ok(())
    })
}

#[test]
fn an_idle_source_without_a_connection_may_write_during_its_migration() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        libvirt.define("web", "ash", &["web"], "ash")?;
        libvirt.virsh("ash", "start --domain web")?;
        libvirt.await_vm("web", "ash", "running")?;
        libvirt.set("ash", "stall", true)?;
        cluster.operate("vm move web --to birch")?;
        libvirt.await_incoming("web")?;
        let new = libvirt.connect("web", "birch")?;
        ensure_waiting(libvirt)?;
        libvirt.write("web", "ash", 1)?;
        libvirt.set("ash", "stall", false)?;
        libvirt.await_only_on("web", "birch", "running")?;
        new[0].write(8192, &[3; 512])
    })
}

#[test]
fn a_vm_with_a_format_on_its_export_migrates_only_while_it_is_shut_off() -> Result<()> {
    with_libvirt(|_, libvirt| {
        let disk = libvirt.create_disks("web", "ash", &["web"], "ash")?;
        let disk = disk.replace("</disk>", "<driver type='qcow2'/></disk>");
        libvirt.put_definition("web", "ash", &disk)?;
        libvirt.await_vm("web", "ash", "shut_off")?;
        libvirt.virsh("ash", "start --domain web")?;
        // Unlike libvirt, the stand-in answers surveys during a start, so the VM may still be reported as shut off.
        libvirt.await_vm("web", "ash", "running")?;
        let refusal = libvirt.migrate("web", "ash", "birch").err();
        ensure!(refusal.is_some_and(|it| it.to_string().contains("Shut the VM down")));
        libvirt.virsh("ash", "destroy --domain web")?;
        // libvirt calls the hook in the same way for a domain that is shut off.
        wait_until("the hook to let the domain come", TIMEOUT, || {
            let mut hook = std::process::Command::new("sh");
            (hook.arg(libvirt.path("birch", "hook")))
                .args(["web", "migrate", "begin", "-"])
                .stdin(std::fs::File::open(libvirt.path("ash", "web/stored"))?);
            Ok(hook.output()?.status.success())
        })
    })
}

#[test]
fn a_guest_that_was_put_on_an_overlay_as_it_arrived_does_not_boot_without_that() -> Result<()> {
    with_libvirt(|_, libvirt| {
        let target = "<target dev='vda'/></disk>";
        let disk = libvirt.create_disks("web", "ash", &["web"], "ash")?;
        libvirt.put_definition("web", "ash", &disk.replace("</disk>", target))?;
        libvirt.await_vm("web", "ash", "shut_off")?;
        libvirt.virsh("ash", "start --domain web")?;
        libvirt.await_vm("web", "ash", "running")?;
        // The stored definition keeps the old host's export for as long as this service is down.
        libvirt.kill_service("birch");
        libvirt.migrate("web", "ash", "birch")?;

        // A snapshot then changes only the running domain, which libvirt shows the hook as the guest stops.
        let live = libvirt.path("birch", "web/live");
        let overlay = format!("<disk type='file'><source file='/overlay'/>{target}");
        std::fs::write(
            &live,
            format!("<domain><name>web</name><devices>{overlay}</devices></domain>"),
        )?;
        let mut hook = std::process::Command::new("sh");
        (hook.arg(libvirt.path("birch", "hook")))
            .args(["web", "stopped", "end", "-"])
            .stdin(std::fs::File::open(&live)?);
        ensure!(hook.status()?.success());
        libvirt.virsh("birch", "destroy --domain web")?;

        let refusal = libvirt.virsh("birch", "start --domain web").err();
        let refusal = refusal.map(|it| it.to_string()).unwrap_or_default();
        ensure!(refusal.contains("web lacks the guest's"), "{refusal}");
        Ok(())
    })
}

#[test]
fn the_hook_notes_a_start_in_the_log_directory_that_the_service_was_given() -> Result<()> {
    with_libvirt(|_, libvirt| {
        libvirt.define("web", "ash", &["web"], "ash")?;
        std::fs::create_dir_all(libvirt.path("ash", "logs"))?;
        std::fs::write(libvirt.path("ash", "logs/web.log"), "earlier\n")?;
        libvirt.virsh("ash", "start --domain web")?;
        let note = std::fs::read_to_string(libvirt.path("ash", "run/starts/web"))?;
        ensure!(note.ends_with(" 8"), "{note}");
        Ok(())
    })
}

#[test]
fn a_vm_that_is_shut_off_takes_no_disk_from_a_guest_that_has_yet_to_reconnect() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        libvirt.define("db", "ash", &["db"], "ash")?;
        // This stands for another VM, which has the disk of this one's definition.
        let _idle = Attached::new(cluster, "--host ash")?.start(cluster)?;
        cluster.node("ash").kill();
        cluster.node("ash").start()?;

        // libvirt asks the destination's hook about a domain that is shut off too.
        let mut hook = std::process::Command::new("sh");
        (hook.arg(libvirt.path("birch", "hook"))).args(["db", "migrate", "begin", "-"]);
        wait_until("the hook to name the idle guest", TIMEOUT, || {
            let stored = std::fs::File::open(libvirt.path("ash", "db/stored"))?;
            let output = hook.stdin(stored).output()?;
            assert!(!output.status.success(), "the migration is admitted");
            Ok(String::from_utf8_lossy(&output.stderr).contains("a guest on ash is using db"))
        })
    })
}

#[test]
fn a_vm_that_is_shut_off_takes_no_disk_from_an_idle_guest_on_tcp() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        // The running VM keeps a disk that has passed from its definition to another's.
        let kept = libvirt.create_disks("giver", "ash", &["giver"], "ash")?;
        let given = libvirt.create_disks("giver", "ash", &["data"], "ash")?;
        libvirt.put_definition("giver", "ash", &format!("{kept}{given}"))?;
        libvirt.virsh("ash", "start --domain giver")?;
        libvirt.await_vm("giver", "ash", "running")?;
        libvirt.write("giver", "ash", 1)?;
        libvirt.put_definition("giver", "ash", &kept)?;
        cluster.operate("disk set data --vm taker")?;
        libvirt.put_definition("taker", "ash", &given)?;
        libvirt.await_vm("taker", "ash", "shut_off")?;
        cluster.node("ash").kill();
        cluster.node("ash").start()?;

        let ask_hook = || {
            let mut hook = std::process::Command::new("sh");
            (hook.arg(libvirt.path("birch", "hook"))).args(["taker", "migrate", "begin", "-"]);
            let stored = std::fs::File::open(libvirt.path("ash", "taker/stored"))?;
            anyhow::Ok(hook.stdin(stored).output()?)
        };
        let await_refusal = |reason: &str| {
            wait_until(reason, TIMEOUT, || {
                let output = ask_hook()?;
                assert!(!output.status.success(), "the migration is admitted");
                Ok(String::from_utf8_lossy(&output.stderr).contains(reason))
            })
        };
        await_refusal("a guest on ash is using data")?;
        libvirt.kill_service("ash");
        await_refusal("another VM there may be using data")?;
        libvirt.start_service("ash", "--memory 4G")?;
        libvirt.write("giver", "ash", 2)?;

        // The record keeps a run on TCP after its domain has stopped, and that must hold up nothing.
        libvirt.virsh("ash", "destroy --domain giver")?;
        wait_until("the migration to be admitted", TIMEOUT, || {
            Ok(ask_hook()?.status.success())
        })
    })
}
