//! VMs that boot from their disks, and whose memory is migrated, saved and restored amid faults and second boots.
//!
//! Every guest of a VM prints to one log. A guest that wrote from an outdated cache would sync a lower version than
//! the one before it, or leave files that the last boot finds older than they were. Each look at the log checks that.

use anyhow::{Context, Result, ensure};
use tidewater_guests::Firmware;
use tidewater_hypervisors::{Site, Vm};
use tidewater_rig::{TIMEOUT, wait_for, wait_until};

use crate::checks::{
    FAST_MBIT, SLOW_MBIT, await_home, await_stamp, each, ensure_refused, evacuation, is_migrating,
    limit_links, operate,
};

const KILL_AGENT: &str = "systemctl kill --signal=KILL tidewater-agent";

#[test]
fn seabios_on_vhost_user_and_ovmf_on_nbd_never_write_from_an_outdated_cache() -> Result<()> {
    move_memory_amid_faults(Firmware::SeaBios, Firmware::Ovmf)
}

#[test]
fn ovmf_on_vhost_user_and_seabios_on_nbd_never_write_from_an_outdated_cache() -> Result<()> {
    move_memory_amid_faults(Firmware::Ovmf, Firmware::SeaBios)
}

/// The hook is not told where a domain comes from, and the VM's real host has it shut off.
#[test]
fn a_guest_that_has_been_replaced_cannot_migrate_onto_its_vms_disks() -> Result<()> {
    Site::run(|site| {
        let (ash, birch) = (site.host("ash"), site.host("birch"));
        let db = site.start_vm_from_disk("db", "ash", Firmware::SeaBios, true)?;
        ash.shell("virsh suspend db; systemctl stop tidewater-libvirt")?;
        for disk in ["db", "db-boot"] {
            operate(site, &format!("disk attach {disk} --host birch --force"))?;
        }
        birch.shell(
            "virsh -c qemu+ssh://ash/system dumpxml --inactive db | virsh define /dev/stdin",
        )?;
        wait_for("the boot", TIMEOUT, || birch.shell("virsh start db"))?;
        db.wait_for_boot(2)?;
        birch.shell("virsh destroy db")?;

        for host in ["birch", "cedar"] {
            let migrate = format!("virsh migrate --live db qemu+ssh://{host}/system");
            wait_for("the last check", TIMEOUT, || {
                let refusal = ash.shell(&migrate).expect_err("the old guest has migrated");
                ensure!(
                    format!("{refusal:#}").contains("is being given memory"),
                    refusal
                );
                Ok(())
            })?;
        }
        wait_for("the boot", TIMEOUT, || birch.shell("virsh start db"))?;
        db.wait_for_boot(3)
    })
}

fn move_memory_amid_faults(on_vhost_user: Firmware, on_nbd: Firmware) -> Result<()> {
    Site::run(|site| {
        let kinds = [("web", on_vhost_user, false), ("db", on_nbd, true)];
        let vms = each(&kinds, |(name, firmware, is_on_nbd)| {
            site.start_vm_from_disk(name, "ash", *firmware, *is_on_nbd)
        })?;
        each(&vms, |vm| ensure_only_guest(site, vm, "ash"))?;
        migrate_without_the_services(site, &vms)?;
        save_and_restore(site, &vms)?;
        evacuate(site, &vms)?;
        each(&vms, |vm| refuse_memory_after_a_boot(site, vm)).map(drop)
    })
}

fn ensure_no_boot(site: &Site, vm: &Vm, host: &str, reason: &str) -> Result<()> {
    let create = format!("virsh create {}", site.definition_path(vm.name()).display());
    ensure_refused(site, host, &create, reason)
}

/// Tries a second boot on cedar, and a second process on `home`. The first guest must write on.
fn ensure_only_guest(site: &Site, vm: &Vm, home: &str) -> Result<()> {
    ensure_no_boot(site, vm, "cedar", "is already running")?;
    let attached = operate(site, &format!("disk attach {} --host {home}", vm.name()))?;
    let uri = attached["nbd_socket_uri"].as_str().context("no URI")?;
    let stray = format!("qemu-io -f raw -c 'write 0 1M' '{uri}'");
    ensure_refused(site, home, &stray, "process")?;
    vm.wait_for_boot(1)
}

/// Migrates from ash to birch by hand, so that the source's hook alone hands the disks over.
fn migrate_without_the_services(site: &Site, vms: &[Vm]) -> Result<()> {
    let ash = site.host("ash");
    each(vms, |vm| await_stamp(site, vm, "ash"))?;
    site.on_every_host(
        "systemctl kill --signal=KILL tidewater-libvirt; systemctl stop tidewater-libvirt",
    )?;
    each(vms, |vm| {
        let options = "--live --p2p --persistent --undefinesource";
        ash.shell(&format!(
            "virsh migrate {options} {} qemu+ssh://birch/system",
            vm.name()
        ))?;
        ensure_no_boot(site, vm, "cedar", "is already running")?;
        vm.wait_for_boot(1)
    })?;
    site.on_every_host("systemctl start tidewater-libvirt")?;
    each(vms, |vm| {
        await_home(site, vm, |host| host == "birch")?;
        ensure_only_guest(site, vm, "birch")
    })
    .map(drop)
}

/// Saves to a file on birch, and restores that once its agent has been killed and a damaged copy has failed to load.
/// Then has libvirt keep the memory, while the old file is tried again and no controller answers.
fn save_and_restore(site: &Site, vms: &[Vm]) -> Result<()> {
    let birch = site.host("birch");
    let run = |vm: &Vm, script: &str| birch.shell(&script.replace("VM", vm.name()));
    let refuse = |vm: &Vm, script: &str, reason| {
        ensure_refused(site, "birch", &script.replace("VM", vm.name()), reason)
    };
    each(vms, |vm| {
        run(
            vm,
            "virsh save VM /tmp/VM; head -c 20M /tmp/VM >/tmp/VM.cut",
        )
    })?;
    birch.shell(KILL_AGENT)?;
    each(vms, |vm| {
        refuse(vm, "virsh restore /tmp/VM.cut", "load of migration failed")?;
        run(vm, "rm /tmp/VM.cut; virsh restore /tmp/VM")?;
        ensure_only_guest(site, vm, "birch")?;
        run(vm, "virsh managedsave VM")?;
        ensure_no_boot(site, vm, "cedar", "has saved its memory on birch")?;
        refuse(vm, "virsh restore /tmp/VM", "has been used")?;
        run(vm, "rm /tmp/VM")
    })?;
    site.on_every_host(
        "systemctl kill --signal=KILL tidewater-controller; systemctl stop tidewater-controller",
    )?;
    each(vms, |vm| refuse(vm, "virsh start VM", "Try again soon"))?;
    site.on_every_host("systemctl start tidewater-controller")?;
    site.await_hosts()?;
    each(vms, |vm| {
        wait_for("the restore", TIMEOUT, || run(vm, "virsh start VM"))?;
        vm.wait_for_boot(1)
    })
    .map(drop)
}

/// Evacuates birch to ash. In the middle of the migrations, a second boot is tried and both agents are killed.
fn evacuate(site: &Site, vms: &[Vm]) -> Result<()> {
    operate(site, "host cordon cedar")?;
    let id = evacuation(site, "evacuate --host birch --prepare --wait")?;
    limit_links(site, SLOW_MBIT)?;
    operate(site, &format!("evacuation start {id}"))?;
    each(vms, |vm| {
        wait_until("the migration to be under way", TIMEOUT, || {
            Ok(is_migrating(site, "birch", vm.name()))
        })?;
        ensure_no_boot(site, vm, "cedar", "is already running")
    })?;
    for host in ["birch", "ash"] {
        site.host(host).shell(KILL_AGENT)?;
    }
    limit_links(site, FAST_MBIT)?;
    operate(site, "host wait birch --safe")?;
    each(vms, |vm| {
        await_home(site, vm, |host| host == "ash")?;
        ensure_only_guest(site, vm, "ash")
    })
    .map(drop)
}

/// Saves the guest on ash, and boots the VM, which checks every file. The memory is of no use after that.
fn refuse_memory_after_a_boot(site: &Site, vm: &Vm) -> Result<()> {
    let (ash, name) = (site.host("ash"), vm.name());
    ash.shell(&format!(
        "virsh save {name} /tmp/{name}; virsh start {name}"
    ))?;
    vm.wait_for_boot(2)?;
    let restore = format!("virsh destroy {name}; virsh restore /tmp/{name}");
    ensure_refused(site, "ash", &restore, "has been used")?;
    vm.boots().map(drop)
}
