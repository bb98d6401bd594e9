//! Run these with `TIDEWATER_LIBVIRT_ROOT=libvirt-stock`, which has Debian 12's own libvirt and QEMU. They
//! pass with the backports.

use anyhow::{Result, ensure};
use tidewater_hypervisors::Site;

use crate::tools::*;

/// The runbook's upgrade restarts each agent.
const RESTART_WHILE_PAUSED: &str =
    "virsh suspend web; systemctl restart tidewater-agent; sleep 5; virsh resume web";

#[test]
#[ignore = "scripts/defects runs it"]
fn a_paused_vm_outlives_a_restart_of_its_agent() -> Result<()> {
    Site::run(|site| {
        let web = site.start_vm("web", "ash", &["web"])?;
        site.host("ash").shell(RESTART_WHILE_PAUSED)?;
        ensure!(
            writes_within(site, "web", "vda", 45),
            "DEFECT: the guest has completed no write for 45 s, with {} alerts",
            site.cli().alerts()?.len()
        );
        web.wait_for_boot(1)
    })
}

/// The scenario above requires that the guest goes on. This one requires that a guest which does not is named by
/// an alert, and that the advice in that alert ends the wait.
#[test]
#[ignore = "scripts/defects runs it"]
fn a_guest_that_waits_after_a_restart_of_its_agent_raises_an_alert() -> Result<()> {
    Site::run(|site| {
        let ash = site.host("ash");
        let web = site.start_vm("web", "ash", &["web"])?;
        ash.shell(RESTART_WHILE_PAUSED)?;
        if !writes_within(site, "web", "vda", 45) {
            let alerts = || Ok::<_, anyhow::Error>(operate(site, "alerts")?.to_string());
            ensure!(
                alerts()?.contains("a guest on ash cannot use web"),
                "DEFECT: the guest has completed no write for 45 s, with the alerts {}",
                alerts()?
            );
            ash.shell("virsh destroy web; virsh start web")?;
            web.wait_for_boot(2)?;
            ensure!(within(30, || alerts()
                .is_ok_and(|it| !it.contains("cannot use web"))));
            return Ok(());
        }
        web.wait_for_boot(1)
    })
}

/// The alert comes while the VM is still paused, and a migration then saves its guest.
#[test]
#[ignore = "scripts/defects runs it"]
fn a_vm_that_is_still_paused_is_saved_by_a_migration() -> Result<()> {
    Site::run(|site| {
        let web = site.start_vm("web", "ash", &["web"])?;
        (site.host("ash")).shell("virsh suspend web; systemctl restart tidewater-agent")?;
        let alerts = || operate(site, "alerts").unwrap_or_default().to_string();
        ensure!(
            within(45, || alerts().contains("a guest on ash cannot use web")),
            "DEFECT: no alert names the guest"
        );
        operate(site, "vm move web --to birch --wait")?;
        site.host("birch").shell("virsh resume web")?;
        ensure!(
            writes_within(site, "web", "vda", 45),
            "DEFECT: the guest still waits"
        );
        web.wait_for_boot(1)
    })
}

#[test]
#[ignore = "scripts/defects runs it"]
fn a_migration_outlives_a_crash_of_the_destinations_agent() -> Result<()> {
    Site::run(|site| {
        let birch = site.host("birch");
        let web = site.start_vm("web", "ash", &["web"])?;
        limit_links(site, 30)?;
        operate(site, "vm move web --to birch")?;
        await_migrating(site, "ash")?;
        birch.shell("systemctl kill --signal=KILL tidewater-agent")?;
        pause(4);
        limit_links(site, 100_000)?;
        let code = attempt(site, "vm move web --to birch --wait", 60);
        let is_writing = writes_within(site, "web", "vda", 45);
        ensure!(
            is_writing,
            "DEFECT: the move exited {code}, and the guest has completed no write for 45 s, with {} \
             alerts. `vm show` calls it {}",
            site.cli().alerts()?.len(),
            operate(site, "vm show web")?["machine"]["state"]
        );
        web.wait_for_boot(1)
    })
}

#[test]
#[ignore = "scripts/defects runs it"]
fn an_adopted_vm_outlives_a_restart_of_its_agent() -> Result<()> {
    Site::run(|site| {
        let web = start_on_qcow2(site, 1)?;
        if attempt(site, "vm adopt web --host ash --wait", 60) == 0 {
            site.host("ash")
                .shell("systemctl restart tidewater-agent")?;
        }
        or_defect(web.wait_for_boot(1), "the adopted guest gets errors")
    })
}
