//! Machines that a failover must not start or remove, and those that it must not forget.

use std::fs;

use anyhow::{Result, ensure};
use tidewater_rig::{Cluster, TIMEOUT, wait_for, wait_until};

use super::failovers::{fail_ash, protect};
use super::{LOCAL_DISK, Libvirt, NO_OVERLAYS, text, with_libvirt};
use crate::harness::{ClusterExt, finish};

pub(super) const NETWORK_DISK: &str =
    "<disk type='network'><source protocol='rbd' name='data'/></disk>";

/// Fails ash over, and returns the reason why `web` is not running afterwards.
fn refused_failover(cluster: &Cluster) -> Result<String> {
    let (code, result) = finish(cluster.begin("failover --host ash --wait")?)?;
    ensure!(code == Some(1), "{result}");
    Ok(text(&result["vms"][0]["error"]).to_owned())
}

/// Boots `web` on ash with a `foreign` device beside its own disk, and fails ash over to cedar, where the
/// VM is not started because of `reason`.
pub(super) fn fail_over_with(
    cluster: &Cluster,
    libvirt: &Libvirt,
    foreign: &str,
    reason: &str,
) -> Result<()> {
    let disks = libvirt.create_disks("web", "ash", &["web"], "ash")?;
    libvirt.put_definition("web", "ash", &(disks + foreign))?;
    libvirt.virsh("ash", "autostart --domain web")?;
    libvirt.await_vm("web", "ash", "shut_off")?;
    libvirt.virsh("ash", "start --domain web")?;
    libvirt.write("web", "ash", 1)?;
    protect(cluster, "web", "--to cedar --sync")?;
    fail_ash(cluster, libvirt);
    let refusal = refused_failover(cluster)?;
    ensure!(refusal.contains(reason), refusal);
    ensure!(!libvirt.has("web", "cedar", "live") && !libvirt.has("web", "cedar", "autostart"));
    Ok(())
}

pub(super) fn bring_ash_back(cluster: &Cluster, libvirt: &Libvirt) -> Result<()> {
    cluster.node("ash").start()?;
    libvirt.start_service("ash", "--memory 4G")?;
    cluster.wait_until_up()
}

#[test]
fn only_an_operator_starts_a_vm_with_a_disk_that_cannot_be_fenced() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        fail_over_with(cluster, libvirt, NETWORK_DISK, "is not Tidewater's")?;
        libvirt.virsh("cedar", "start --domain web")?;
        libvirt.await_vm("web", "cedar", "running")?;
        ensure!(libvirt.has("web", "cedar", "autostart"));
        libvirt.write("web", "cedar", 2)
    })
}

#[test]
fn a_vm_that_was_not_started_elsewhere_goes_back_once_its_old_guest_has_ended() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        fail_over_with(cluster, libvirt, LOCAL_DISK, "is not Tidewater's")?;
        bring_ash_back(cluster, libvirt)?;
        wait_until("the refusal", TIMEOUT, || {
            let refusal = cluster.refusal("vm restart web --host ash")?;
            Ok(refusal.contains("an old guest of it still runs on ash"))
        })?;
        libvirt.virsh("ash", "destroy --domain web")?;
        wait_for("the move", TIMEOUT, || {
            cluster.operate("vm move web --to ash")
        })?;
        libvirt.await_only_on("web", "ash", "running")?;
        libvirt.write("web", "ash", 2)
    })
}

#[test]
fn a_vm_with_a_tpm_is_started_only_on_the_host_that_has_its_keys() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        let tpm = "<tpm><backend type='emulator'/></tpm>";
        fail_over_with(cluster, libvirt, tpm, "a TPM")?;
        libvirt.virsh("ash", "destroy --domain web")?;
        bring_ash_back(cluster, libvirt)?;
        wait_for("the move", TIMEOUT, || {
            cluster.operate("vm move web --to ash")
        })?;
        libvirt.await_only_on("web", "ash", "running")?;
        libvirt.write("web", "ash", 2)
    })
}

/// Boots `web` on ash with this `<nvram>` element, protects it on cedar, and fails ash.
fn fail_with_nvram(cluster: &Cluster, libvirt: &Libvirt, nvram: &str) -> Result<()> {
    let disks = libvirt.create_disks("web", "ash", &["web"], "ash")?;
    libvirt.put_definition(
        "web",
        "ash",
        &format!("{disks}</devices><os>{nvram}</os><devices>"),
    )?;
    libvirt.await_vm("web", "ash", "shut_off")?;
    libvirt.virsh("ash", "start --domain web")?;
    libvirt.await_vm("web", "ash", "running")?;
    protect(cluster, "web", "--to cedar --sync")?;
    fail_ash(cluster, libvirt);
    Ok(())
}

#[test]
fn uefi_variables_go_with_a_failover() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        let path = cluster.sandbox().path("web.fd");
        let variables = [&b"boot entry"[..], &[0xff; 1 << 19]].concat();
        fs::write(&path, &variables)?;
        fail_with_nvram(
            cluster,
            libvirt,
            &format!("<nvram>{}</nvram>", path.display()),
        )?;
        // The hosts share their files here, so this makes the file cedar's.
        fs::write(&path, "from an earlier stay")?;
        cluster.operate("failover --host ash --wait")?;
        ensure!(libvirt.has("web", "cedar", "live"));
        ensure!(fs::read(&path)? == variables, "the variables were lost");
        Ok(())
    })
}

#[test]
fn only_an_operator_starts_a_vm_whose_uefi_variables_could_not_be_copied() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        let nvram = "<nvram type='block'><source dev='/dev/web'/></nvram>";
        fail_with_nvram(cluster, libvirt, nvram)?;
        let refusal = refused_failover(cluster)?;
        ensure!(refusal.contains("UEFI variables"), refusal);
        Ok(())
    })
}

/// The stand-in for `virsh` gives all domains of one name the same UUID.
#[test]
fn a_running_clone_with_the_uuid_of_a_vm_is_not_removed_by_a_move_to_its_host() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        libvirt.boot("web", "ash", &["web"], "ash")?;
        libvirt.put_definition("web", "birch", LOCAL_DISK)?;
        libvirt.virsh("birch", "start --domain web")?;
        // The report that has this VM has the clone too.
        libvirt.define("mail", "birch", &["mail"], "birch")?;
        let (code, _) = finish(cluster.begin("vm move web --to birch --wait")?)?;
        ensure!(
            libvirt.has("web", "birch", "live") && code == Some(1),
            "the clone was replaced"
        );
        libvirt.write("web", "ash", 2)
    })
}

#[test]
fn a_domain_is_left_alone_if_the_registry_has_no_definition_of_it() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        cluster.operate("disk create web --size 64M --host ash")?;
        protect(cluster, "web", "--to cedar --sync")?;
        libvirt.kill_service("ash");
        libvirt.define_on_vhost("web", "ash")?;
        libvirt.virsh("ash", "start --domain web")?;
        fail_ash(cluster, libvirt);
        let refusal = refused_failover(cluster)?;
        ensure!(refusal.contains("no definition"), refusal);

        bring_ash_back(cluster, libvirt)?;
        libvirt.await_vm("web", "ash", "running").map(drop)
    })
}

#[test]
fn a_failover_says_so_if_a_disk_on_a_third_host_keeps_it_from_starting_a_vm() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        libvirt.boot("web", "ash", &["web"], "birch")?;
        cluster.operate("disk create spare --size 64M --host birch --vm web")?;
        cluster.operate("disk attach spare --host cedar")?;
        fail_ash(cluster, libvirt);
        let refusal = refused_failover(cluster)?;
        ensure!(refusal.contains("spare is attached to cedar"), refusal);
        Ok(())
    })
}

#[test]
fn an_old_domain_stays_barred_although_a_lost_disk_is_still_attached_to_its_host() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        libvirt.boot("web", "ash", &["web", "logs"], "ash")?;
        protect(cluster, "web", "--to cedar --sync")?;
        fail_ash(cluster, libvirt);
        libvirt.virsh("ash", "destroy --domain web")?;
        cluster.operate("standby promote web")?;
        cluster.operate("disk attach web --host cedar --force")?;
        libvirt.await_shown("web", |shown| shown["machine"]["state"] == "unknown")?;
        libvirt.define_on_vhost("web", "cedar")?;
        libvirt.virsh("cedar", "start --domain web")?;
        libvirt.virsh("cedar", "destroy --domain web")?;

        cluster.node("ash").start()?;
        let refusal = libvirt.refused_start("web", "ash")?;
        ensure!(refusal.contains("web now belongs on cedar"), refusal);
        libvirt.start_service("ash", "--memory 4G")?;
        wait_until("the old domain to be removed", TIMEOUT, || {
            Ok(!libvirt.has("web", "ash", "stored"))
        })
    })
}

#[test]
fn an_old_domain_stays_barred_when_the_new_one_is_defined_anew() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        libvirt.boot("web", "ash", &["web"], "birch")?;
        libvirt.set("ash", "web/snapshot", true)?;
        fail_ash(cluster, libvirt);
        libvirt.virsh("ash", "destroy --domain web")?;
        cluster.operate("failover --host ash --wait")?;
        libvirt.virsh("birch", "destroy --domain web")?;
        libvirt.virsh("birch", "undefine --domain web")?;
        libvirt.await_shown("web", |shown| {
            shown["machine"].is_null() || shown["machine"]["state"] == "undefined"
        })?;
        cluster.node("ash").start()?;
        let refusal = libvirt.refused_start("web", "ash")?;
        ensure!(refusal.contains("left over"), refusal);

        libvirt.define_on_vhost("web", "birch")?;
        libvirt.await_vm("web", "birch", "shut_off")?;
        let refusal = libvirt.refused_start("web", "ash")?;
        ensure!(refusal.contains("left over"), refusal);
        libvirt.start_service("ash", "--memory 4G")?;
        libvirt.await_only_on("web", "birch", "shut_off")
    })
}

#[test]
fn a_vm_that_has_just_migrated_to_the_failed_host_is_restarted() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        libvirt.boot("web", "ash", &["web"], "ash")?;
        libvirt.kill_service("birch");
        libvirt.migrate("web", "ash", "birch")?;
        cluster.node("birch").kill();

        let result = cluster.operate("failover --host birch --wait")?;
        ensure!(result["vms"][0]["host"] == "ash", "{result}");
        libvirt.write("web", "ash", 2)
    })
}

#[test]
fn a_vm_whose_migration_ends_after_its_destinations_failover_boots_anew_on_its_source() -> Result<()>
{
    with_libvirt(|cluster, libvirt| {
        libvirt.boot("web", "ash", &["web"], "ash")?;
        libvirt.set("ash", "stall", true)?;
        std::thread::scope(|scope| {
            let migration = scope.spawn(|| libvirt.migrate("web", "ash", "birch"));
            let failed_over = libvirt.await_incoming("web").and_then(|_| {
                libvirt.kill_service("birch");
                cluster.node("birch").kill();
                cluster.operate("failover --host birch --wait")
            });
            libvirt.set("ash", "stall", false)?;
            ensure!(migration.join().is_ok_and(|outcome| outcome.is_ok()));
            failed_over
        })?;
        let shown = libvirt.await_vm("web", "ash", "running")?;
        ensure!(text(&shown["machine"]["error"]).contains("boots anew"));
        libvirt.write("web", "ash", 2)?;
        cluster.node("birch").start()?;
        libvirt.start_service("birch", "--memory 4G")?;
        libvirt.await_only_on("web", "ash", "running")
    })
}

#[test]
fn a_definition_outlives_a_domain_that_libvirt_has_lost() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        libvirt.boot("web", "ash", &["web"], "ash")?;
        libvirt.kill_service("ash");
        fs::remove_dir_all(libvirt.path("ash", "web"))?;
        libvirt.start_service("ash", "--memory 4G")?;
        let shown = libvirt.await_shown("web", |shown| {
            shown["machine"].is_null() || shown["machine"]["state"] == "undefined"
        })?;
        ensure!(shown["machine"]["has_definition"] == true, "{shown}");

        wait_for("the restart", TIMEOUT, || {
            cluster.operate("vm restart web --host birch")
        })?;
        libvirt.await_vm("web", "birch", "running")?;
        libvirt.write("web", "birch", 2)
    })
}

#[test]
fn only_an_operator_starts_a_vm_that_may_have_been_put_on_an_overlay() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        libvirt.define("web", "ash", &["web"], "birch")?;
        libvirt.kill_service("ash");
        let stored = libvirt.path("ash", "web/stored");
        fs::write(
            &stored,
            fs::read_to_string(&stored)?.replace(NO_OVERLAYS, ""),
        )?;
        libvirt.virsh("ash", "start --domain web")?;
        libvirt.write("web", "ash", 1)?;
        fail_ash(cluster, libvirt);
        let refusal = refused_failover(cluster)?;
        ensure!(refusal.contains("it was running on NBD"), refusal);
        libvirt.await_alert("the VM web should run, but the failover")?;

        wait_for("the restart", TIMEOUT, || {
            cluster.operate("vm restart web --host birch")
        })?;
        libvirt.await_vm("web", "birch", "running")?;
        libvirt.write("web", "birch", 2)
    })
}

#[test]
fn a_guest_that_has_been_given_its_disks_outlives_the_failover_of_its_source() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        libvirt.boot("web", "ash", &["web"], "birch")?;
        libvirt.await_stamp("web", "ash")?;
        libvirt.set("ash", "stall", true)?;
        cluster.operate("vm move web --to birch")?;
        libvirt.await_incoming("web")?;
        fail_ash(cluster, libvirt);
        // The migration has died with the service here, whereas libvirt would take these last steps.
        libvirt.set("birch", "web/suspended", true)?;
        fs::copy(
            libvirt.path("ash", "web/stored"),
            libvirt.path("birch", "web/stored"),
        )?;
        let mut dump = libvirt.command("ash");
        let xml = dump.args(["dumpxml", "--domain", "web"]).output()?.stdout;
        fs::write(libvirt.path("ash", "xml"), xml)?;
        let mut hook = std::process::Command::new("sh");
        hook.arg(libvirt.path("ash", "hook"));
        hook.args(["web", "release", "end", "migrated"]);
        ensure!(
            hook.stdin(fs::File::open(libvirt.path("ash", "xml"))?)
                .status()?
                .success()
        );
        libvirt.set("birch", "web/incoming", false)?;

        cluster.operate("failover --host ash --wait")?;
        libvirt.await_vm("web", "birch", "running")?;
        ensure!(
            !libvirt.path("cedar", "logs/web.log").exists(),
            "it has booted anew"
        );
        libvirt.write("web", "birch", 2)
    })
}

#[test]
fn a_disk_of_an_undefined_vm_joins_the_vm_that_it_is_plugged_into() -> Result<()> {
    with_libvirt(|_, libvirt| {
        let data = libvirt.create_disks("old", "ash", &["data"], "ash")?;
        libvirt.put_definition("old", "ash", &data)?;
        libvirt.await_vm("old", "ash", "shut_off")?;
        libvirt.virsh("ash", "undefine --domain old")?;
        let own = libvirt.create_disks("web", "ash", &["web"], "ash")?;
        libvirt.put_definition("web", "ash", &own)?;
        libvirt.virsh("ash", "start --domain web")?;
        libvirt.put_definition("web", "ash", &(own + &data))?;
        (libvirt.await_shown("web", |shown| shown["disks"][0] == "data")).map(drop)
    })
}

#[test]
fn a_definition_that_is_too_long_to_be_stored_outdates_the_one_before() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        libvirt.boot("web", "ash", &["web"], "birch")?;
        let disk = libvirt.create_disks("web", "ash", &["new"], "birch")?;
        libvirt.put_definition("web", "ash", &(disk + &" ".repeat(130 << 10)))?;
        libvirt.await_shown("web", |shown| shown["machine"]["has_definition"] == false)?;
        fail_ash(cluster, libvirt);
        let refusal = refused_failover(cluster)?;
        ensure!(refusal.contains("no definition"), refusal);
        Ok(())
    })
}
