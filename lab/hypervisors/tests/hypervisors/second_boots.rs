//! VMs that are started on one host while they run on another.

use anyhow::{Context, Result, ensure};
use tidewater_hypervisors::Site;

use crate::checks::{await_home, await_protected_writes, ensure_uninterrupted, home_of, operate};

#[test]
fn a_second_boot_is_refused_and_leaves_libvirt_and_the_first_vm_working() -> Result<()> {
    Site::run(|site| {
        let web = site.start_vm("web", "ash", &["web-root", "web-data"])?;
        let birch = site.host("birch");
        let ensure_refused = || {
            let refusal = birch.shell("virsh start web").err();
            let refusal = refusal.context("it started twice")?.to_string();
            ensure!(refusal.contains(" ash"), "it does not say where: {refusal}");
            ensure!(site.host_of(&web)? == "ash");
            Ok(())
        };

        // The hook takes this for a live migration, so the definition that it leaves has a successor's stamp.
        (site.host("ash"))
            .shell("virsh migrate --offline --persistent web qemu+ssh://birch/system")?;
        ensure_refused()?;

        birch.shell(&format!(
            "virsh undefine web; virsh define {}",
            site.definition_path("web").display()
        ))?;
        ensure_refused()?;
        ensure_uninterrupted(&web)?;

        // A paused VM does no I/O, but its memory still holds the file system's state.
        site.host("ash").shell("virsh suspend web")?;
        ensure_refused()?;
        site.host("ash").shell("virsh resume web")?;
        ensure_uninterrupted(&web)?;

        // Once it has stopped, it may start anywhere, and its disks follow it.
        site.host("ash")
            .shell("virsh destroy web; virsh undefine web")?;
        birch.shell("virsh start web")?;
        web.wait_for_boot(2)?;
        await_home(site, &web, |host| host == "birch").map(drop)
    })
}

#[test]
fn a_vm_fails_over_is_not_booted_by_its_returning_host_and_migrates_back() -> Result<()> {
    Site::run(|site| {
        let disks = ["web-root", "web-data"];
        let web = site.start_vm("web", "ash", &disks)?;
        operate(site, "vm protect web --to cedar --sync")?;
        await_protected_writes(site, &web, &disks)?;

        site.containers().cut_power(site.host("ash"))?;
        operate(site, "failover --host ash --wait")?;
        web.wait_for_boot(2)?;
        ensure!(home_of(site, &web)? == "cedar");

        // The old host still has the domain, and is set to start it.
        site.containers().restore_power(site.host("ash"))?;
        site.await_hosts()?;
        await_home(site, &web, |host| host == "cedar")?;
        web.wait_for_boot(2)?;

        operate(site, "vm move web --to ash --wait")?;
        await_home(site, &web, |host| host == "ash")?;
        web.wait_for_boot(2)?;
        site.check_after_cold_boot(&web)
    })
}
