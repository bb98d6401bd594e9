//! Guests that are resumed from saved memory.

use std::fs;

use anyhow::{Result, ensure};
use tidewater_rig::{Cluster, TIMEOUT, wait_for, wait_until};

use super::failovers::{fail_ash, protect};
use super::{Libvirt, with_libvirt};
use crate::harness::ClusterExt;

const OUTDATED: &str = "has been used, attached elsewhere or started from an older copy";

/// Boots `web` on ash, with its disk on birch.
fn boot(cluster: &Cluster, libvirt: &Libvirt) -> Result<()> {
    libvirt.start_service("ash", "--no-follow")?;
    libvirt.boot("web", "ash", &["web"], "birch")?;
    ensure!(cluster.operate("vm show web")?["disk_hosts"][0] == "birch");
    libvirt.await_stamp("web", "ash")
}

fn save(libvirt: &Libvirt) -> Result<()> {
    libvirt.save("web", "ash")?;
    libvirt.await_vm("web", "ash", "shut_off").map(drop)
}

/// Checks that the memory is not resumed because of `reason`, and that the VM boots without it.
fn ensure_outdated(libvirt: &Libvirt, reason: &str) -> Result<()> {
    let refusal = libvirt.refused_start("web", "ash")?;
    ensure!(
        refusal.contains(reason) && refusal.contains("managedsave-remove"),
        refusal
    );
    libvirt.virsh("ash", "managedsave-remove --domain web")?;
    wait_for("the boot", TIMEOUT, || {
        libvirt.virsh("ash", "start --domain web")
    })?;
    libvirt.connect("web", "ash")?;
    libvirt.await_stamp("web", "ash")?;
    save(libvirt)?;
    libvirt.virsh("ash", "start --domain web")
}

#[test]
fn it_is_not_resumed_over_a_disk_that_has_gone_back_in_time() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        boot(cluster, libvirt)?;
        let birch = cluster.node("birch");
        birch.kill();
        let old = birch.save_state()?;
        birch.start()?;
        libvirt.write("web", "ash", 2)?;
        save(libvirt)?;
        birch.roll_back(&old)?;
        birch.start()?;
        wait_for("the forced start", TIMEOUT, || {
            cluster.operate("disk force-start web --use birch")
        })?;
        ensure_outdated(libvirt, OUTDATED)
    })
}

#[test]
fn it_is_not_resumed_over_a_disk_that_was_attached_elsewhere_meanwhile() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        boot(cluster, libvirt)?;
        save(libvirt)?;
        for host in ["cedar", "ash"] {
            cluster.operate(&format!("disk attach web --host {host} --force"))?;
        }
        ensure_outdated(libvirt, OUTDATED)
    })
}

/// Has `web` save its memory on ash, and then boot and write on birch after a failover.
fn run_elsewhere(cluster: &Cluster, libvirt: &Libvirt) -> Result<()> {
    boot(cluster, libvirt)?;
    save(libvirt)?;
    fail_ash(cluster, libvirt);
    cluster.operate("failover --host ash --wait")?;
    libvirt.virsh("birch", "start --domain web")?;
    libvirt.write("web", "birch", 2)?;
    libvirt.virsh("birch", "destroy --domain web")?;
    libvirt.await_vm("web", "birch", "shut_off").map(drop)
}

fn give_back_to_ash(cluster: &Cluster, libvirt: &Libvirt) -> Result<()> {
    cluster.node("ash").start()?;
    wait_for("the attachment", TIMEOUT, || {
        cluster.operate("disk attach web --host ash --force")
    })?;
    libvirt.start_service("ash", "--no-follow")
}

#[test]
fn it_is_not_resumed_on_a_host_that_is_given_its_vm_back_by_hand() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        run_elsewhere(cluster, libvirt)?;
        give_back_to_ash(cluster, libvirt)?;
        let refusal = libvirt.refused_start("web", "ash")?;
        ensure!(refusal.contains(OUTDATED), refusal);
        Ok(())
    })
}

#[test]
fn it_is_not_resumed_once_the_domain_that_ran_after_it_has_been_undefined() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        run_elsewhere(cluster, libvirt)?;
        libvirt.virsh("birch", "undefine --domain web")?;
        libvirt.await_vm("web", "birch", "undefined")?;
        give_back_to_ash(cluster, libvirt)?;
        libvirt.await_vm("web", "ash", "shut_off")?;
        ensure_outdated(libvirt, OUTDATED)
    })
}

#[test]
fn it_is_resumed_if_it_was_saved_just_after_a_migration() -> Result<()> {
    with_libvirt(|_, libvirt| {
        libvirt.boot("web", "birch", &["web"], "birch")?;
        libvirt.kill_service("ash");
        libvirt.migrate("web", "birch", "ash")?;
        libvirt.connect("web", "ash")?;
        libvirt.save("web", "ash")?;
        libvirt.start_service("ash", "--no-follow")?;
        libvirt.await_vm("web", "ash", "shut_off")?;
        libvirt.virsh("ash", "start --domain web")?;
        libvirt.write("web", "ash", 2)
    })
}

#[test]
fn it_is_resumed_after_a_promotion_that_has_lost_no_flushed_write() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        boot(cluster, libvirt)?;
        protect(cluster, "web", "--to cedar --sync")?;
        save(libvirt)?;
        cluster.node("birch").kill();
        cluster.operate("standby promote web")?;
        wait_for("the guest to resume", TIMEOUT, || {
            libvirt.virsh("ash", "start --domain web")
        })?;
        libvirt.write("web", "ash", 2)
    })
}

#[test]
fn it_outlasts_a_start_that_is_put_off() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        boot(cluster, libvirt)?;
        save(libvirt)?;
        cluster.node("birch").kill();
        wait_for("the owner to be missed", TIMEOUT, || {
            ensure!(cluster.operate("disk show web")?["serving"] == false);
            Ok(())
        })?;
        let refusal = libvirt.refused_start("web", "ash")?;
        ensure!(refusal.contains("Try again soon"), refusal);
        ensure!(libvirt.has("web", "ash", "saved"));
        cluster.node("birch").start()?;
        wait_for("the guest to resume", TIMEOUT, || {
            libvirt.virsh("ash", "start --domain web")
        })?;
        libvirt.write("web", "ash", 2)
    })
}

#[test]
fn it_is_not_resumed_over_a_disk_that_was_attached_elsewhere_before_a_later_boot() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        boot(cluster, libvirt)?;
        save(libvirt)?;
        let (saved, file) = (
            libvirt.path("ash", "web/saved"),
            libvirt.path("ash", "web/file"),
        );
        std::fs::rename(&saved, &file)?;
        for host in ["cedar", "ash"] {
            cluster.operate(&format!("disk attach web --host {host} --force"))?;
        }
        wait_for("the boot", TIMEOUT, || {
            libvirt.virsh("ash", "start --domain web")
        })?;
        libvirt.virsh("ash", "destroy --domain web")?;
        std::fs::rename(file, saved)?;
        ensure_outdated(libvirt, OUTDATED)
    })
}

/// Stops the guest, and has the next start resume `memory`, as `virsh restore` does with a file.
fn stop_and_offer(libvirt: &Libvirt, memory: &str) -> Result<()> {
    libvirt.virsh("ash", "destroy --domain web")?;
    Ok(fs::write(libvirt.path("ash", "web/saved"), memory)?)
}

fn save_to_file(libvirt: &Libvirt) -> Result<String> {
    save(libvirt)?;
    Ok(fs::read_to_string(libvirt.path("ash", "web/saved"))?)
}

#[test]
fn it_is_not_resumed_after_a_later_boot_on_the_same_host() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        boot(cluster, libvirt)?;
        let memory = save_to_file(libvirt)?;
        libvirt.virsh("ash", "managedsave-remove --domain web")?;
        libvirt.virsh("ash", "start --domain web")?;
        libvirt.write("web", "ash", 2)?;
        stop_and_offer(libvirt, &memory)?;
        ensure_outdated(libvirt, OUTDATED)
    })
}

#[test]
fn it_outlasts_a_restore_that_fails_and_is_used_up_by_one_that_succeeds() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        boot(cluster, libvirt)?;
        let memory = save_to_file(libvirt)?;
        libvirt.set("ash", "truncated", true)?;
        ensure!(libvirt.refused_start("web", "ash")?.contains("load of"));
        libvirt.set("ash", "truncated", false)?;
        libvirt.virsh("ash", "start --domain web")?;
        libvirt.write("web", "ash", 2)?;
        stop_and_offer(libvirt, &memory)?;
        ensure_outdated(libvirt, OUTDATED)
    })
}

#[test]
fn a_boot_after_a_restore_that_has_failed_outdates_it() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        boot(cluster, libvirt)?;
        let memory = save_to_file(libvirt)?;
        libvirt.set("ash", "truncated", true)?;
        libvirt.refused_start("web", "ash")?;
        libvirt.set("ash", "truncated", false)?;
        libvirt.virsh("ash", "managedsave-remove --domain web")?;
        libvirt.virsh("ash", "start --domain web")?;
        libvirt.write("web", "ash", 2)?;
        stop_and_offer(libvirt, &memory)?;
        ensure_outdated(libvirt, OUTDATED)
    })
}

#[test]
fn a_copy_of_the_memory_of_a_guest_that_ran_on_is_not_resumed() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        boot(cluster, libvirt)?;
        let mut dump = libvirt.command("ash");
        let saved_state = dump.args(["dumpxml", "--domain", "web"]).output()?.stdout;
        libvirt.write("web", "ash", 2)?;
        stop_and_offer(libvirt, &String::from_utf8(saved_state)?)?;
        ensure_outdated(libvirt, "may have run on")
    })
}

#[test]
fn without_a_stamp_it_is_kept_and_is_resumed_once_on_an_operators_word() -> Result<()> {
    with_libvirt(|_, libvirt| {
        libvirt.define("web", "ash", &["web"], "ash")?;
        libvirt.kill_service("ash");
        libvirt.virsh("ash", "start --domain web")?;
        libvirt.write("web", "ash", 1)?;
        libvirt.save("web", "ash")?;
        let memory = fs::read_to_string(libvirt.path("ash", "web/saved"))?;
        let ensure_refused = || {
            let refusal = libvirt.refused_start("web", "ash")?;
            ensure!(refusal.contains("trusted/web"), refusal);
            ensure!(libvirt.has("web", "ash", "saved"));
            Ok(())
        };
        ensure_refused()?;
        fs::create_dir_all(libvirt.path("ash", "state/trusted"))?;
        libvirt.set("ash", "state/trusted/web", true)?;
        libvirt.virsh("ash", "start --domain web")?;
        libvirt.write("web", "ash", 2)?;
        stop_and_offer(libvirt, &memory)?;
        ensure_refused()
    })
}

#[test]
fn a_guest_that_was_booted_while_the_service_was_down_is_stamped_once_that_is_back() -> Result<()> {
    with_libvirt(|_, libvirt| {
        libvirt.define("web", "ash", &["web"], "ash")?;
        libvirt.kill_service("ash");
        libvirt.virsh("ash", "start --domain web")?;
        libvirt.write("web", "ash", 1)?;
        libvirt.start_service("ash", "--no-follow")?;
        libvirt.await_stamp("web", "ash")?;
        // A restore needs no service, and neither does the next one.
        libvirt.kill_service("ash");
        for turn in [2, 3] {
            libvirt.save("web", "ash")?;
            libvirt.virsh("ash", "start --domain web")?;
            libvirt.write("web", "ash", turn)?;
        }
        Ok(())
    })
}

#[test]
fn an_operators_word_does_not_restore_it_once_it_is_known_to_be_outdated() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        boot(cluster, libvirt)?;
        save(libvirt)?;
        fs::create_dir_all(libvirt.path("ash", "state/trusted"))?;
        libvirt.set("ash", "state/trusted/web", true)?;
        for host in ["cedar", "ash"] {
            cluster.operate(&format!("disk attach web --host {host} --force"))?;
        }
        ensure_outdated(libvirt, OUTDATED)
    })
}

#[test]
fn a_restore_that_is_put_off_does_not_become_a_boot() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        boot(cluster, libvirt)?;
        libvirt.virsh("ash", "autostart --domain web")?;
        save(libvirt)?;
        fs::rename(
            libvirt.path("ash", "web/saved"),
            libvirt.path("ash", "web/file"),
        )?;
        let controllers = || cluster.with_role(tidewater_rig::Role::Controller);
        controllers().for_each(|node| node.kill());
        ensure!(libvirt.virsh("ash", "restore --domain web").is_err());
        controllers().try_for_each(|node| node.start())?;
        wait_until("the service to deal with the start", TIMEOUT, || {
            Ok(!libvirt.path("ash", "run/deferred/web").exists())
        })?;
        ensure!(!libvirt.has("web", "ash", "live"), "it has booted");
        wait_for("the restore", TIMEOUT, || {
            libvirt.virsh("ash", "restore --domain web")
        })?;
        libvirt.write("web", "ash", 2)
    })
}

#[test]
fn it_outlasts_a_failed_load_even_if_qemu_needs_the_disks_before_that() -> Result<()> {
    with_libvirt(|_, libvirt| {
        let disk = libvirt.create_disks("web", "ash", &["web"], "ash")?;
        let disk = disk.replace("<source", "<driver type='qcow2'/><source");
        libvirt.put_definition("web", "ash", &disk)?;
        libvirt.virsh("ash", "start --domain web")?;
        libvirt.write("web", "ash", 1)?;
        libvirt.await_stamp("web", "ash")?;
        let memory = save_to_file(libvirt)?;
        libvirt.set("ash", "truncated", true)?;
        for _ in 0..2 {
            let refusal = libvirt.refused_start("web", "ash")?;
            ensure!(refusal.contains("load of"), refusal);
        }
        libvirt.set("ash", "truncated", false)?;
        libvirt.virsh("ash", "start --domain web")?;
        libvirt.write("web", "ash", 2)?;
        stop_and_offer(libvirt, &memory)?;
        ensure_outdated(libvirt, OUTDATED)
    })
}
