//! Domains that Tidewater mistakes for one of its VMs, because it knows a domain only by its name.

use anyhow::{Result, ensure};
use tidewater_hypervisors::Site;

use crate::tools::*;

/// libvirt's names are unique only on one host. birch has a domain `web` of its own, with none of
/// Tidewater's disks. libvirt refuses to migrate the other `web` there, and the verdict then takes
/// the bystander for a leftover of that migration.
#[test]
#[ignore = "scripts/defects runs it"]
fn a_move_spares_a_namesake_at_its_destination() -> Result<()> {
    Site::run(|site| {
        let birch = site.host("birch");
        let web = site.start_vm("web", "ash", &["web"])?;
        let bystander = start_bystander(birch, "web")?;
        pause(3);
        let code = attempt(site, "vm move web --to birch --wait", 60);
        let now = state(birch, &bystander);
        ensure!(
            now.starts_with("running"),
            "DEFECT: `vm move` exited {code}, and an unrelated domain that ran on birch is now {now}"
        );
        web.wait_for_boot(1)
    })
}

/// The same with a VM that is shut off. The bystander is taken for the machine that has arrived.
#[test]
#[ignore = "scripts/defects runs it"]
fn a_namesake_does_not_complete_the_move_of_a_vm_that_is_shut_off() -> Result<()> {
    Site::run(|site| {
        let (ash, birch) = (site.host("ash"), site.host("birch"));
        site.start_vm("web", "ash", &["web"])?;
        await_definition(site, "web")?;
        ash.shell("virsh destroy web")?;
        start_bystander(birch, "web")?;
        pause(3);
        let code = attempt(site, "vm move web --to birch --wait", 60);
        pause(3);
        let shown = operate(site, "vm show web")?;
        ensure!(
            code != 0 || state(ash, "web") == "absent",
            "DEFECT: the move exited 0, but the domain is still on ash, and `vm show` says {shown}"
        );
        Ok(())
    })
}

/// `virsh --domain 3` means the domain whose id is 3, and only otherwise the one of that name.
#[test]
#[ignore = "scripts/defects runs it"]
fn a_name_that_is_a_number_is_not_taken_for_an_id() -> Result<()> {
    Site::run(|site| {
        let ash = site.host("ash");
        site.start_vm("web", "ash", &["web"])?;
        ash.shell("virsh destroy web; virsh domrename web 3")?;
        operate(site, "disk set web --vm 3")?;
        if ash.shell("virsh start 3").is_err() {
            return Ok(());
        }
        let bystander = start_bystander(ash, "accounts")?;
        ensure!(ash.shell("virsh domid accounts")?.trim() == "3");
        pause(3);
        let code = attempt(site, "vm move 3 --to birch --wait", 60);
        let hosts = ["ash", "birch"].map(|host| state(site.host(host), &bystander));
        eprintln!("the bystander after the move, which exited {code}: {hosts:?}");
        ensure!(
            hosts[0].starts_with("running"),
            "DEFECT: `vm move 3` migrated the unrelated domain `accounts`, which is now {hosts:?} \
             on ash and birch"
        );
        Ok(())
    })
}

/// Two different VMs on Tidewater, one on each host, whose domains have the same name. The hook
/// gives both VMs' disks one label.
#[test]
#[ignore = "scripts/defects runs it"]
fn two_vms_of_one_name_do_not_fence_each_other() -> Result<()> {
    Site::run(|site| {
        let birch = site.host("birch");
        let web = site.start_vm("web", "ash", &["web"])?;
        let other = site.start_vm("other", "birch", &["other"])?;
        birch.shell("virsh destroy other; virsh domrename other web")?;
        operate(site, "disk set other --no-vm")?;
        if birch.shell("virsh start web").is_err() {
            return web.wait_for_boot(1);
        }
        other.wait_for_boot(2)?;
        eprintln!("{}", operate(site, "vm show web")?);
        let code = attempt(site, "evacuate --host ash --wait", 60);
        pause(5);
        let states = ["ash", "birch", "cedar"].map(|host| state(site.host(host), "web"));
        eprintln!("{states:?} {}", operate(site, "vm show web")?);
        ensure!(
            code != 0 || states[0] == "absent",
            "DEFECT: the evacuation exited 0, and has left the VM on ash"
        );
        or_defect(web.boots(), "the evacuation has harmed the VM from ash")?;
        or_defect(other.boots(), "the evacuation has harmed the VM on birch")?;
        ensure!(
            writes_within(site, "web", "vda", 15) && writes_within(site, "other", "vda", 15),
            "DEFECT: one of the two VMs was destroyed. On the three hosts `web` is now {states:?}"
        );
        Ok(())
    })
}
