//! Hosts that are emptied of running VMs, rebooted, and given their VMs back.

use anyhow::{Result, ensure};
use tidewater_hypervisors::Site;
use tidewater_rig::{TIMEOUT, wait_until};

use crate::checks::{
    FAST_MBIT, SLOW_MBIT, await_home, ensure_uninterrupted, evacuation, home_of, is_migrating,
    limit_links, operate,
};

#[test]
fn a_host_is_prepared_evacuated_rebooted_and_given_its_vms_back() -> Result<()> {
    Site::run(|site| {
        let vms = [
            site.start_vm("web", "ash", &["web"])?,
            site.start_vm("db", "ash", &["db-root", "db-data"])?,
            site.start_vm("mail", "ash", &["mail"])?,
        ];

        let id = evacuation(site, "evacuate --host ash --prepare --wait")?;
        for vm in &vms {
            ensure!(home_of(site, vm)? == "ash", "preparing moved {}", vm.name());
        }

        operate(site, &format!("evacuation start {id} --wait"))?;
        operate(site, "host wait ash --safe")?;
        for vm in &vms {
            ensure!(home_of(site, vm)? != "ash", "{} has stayed", vm.name());
        }

        site.host("ash").reboot()?;
        vms.iter().try_for_each(ensure_uninterrupted)?;
        site.await_hosts()?;

        operate(site, &format!("evacuation return {id} --wait"))?;
        for vm in &vms {
            await_home(site, vm, |host| host == "ash")?;
            ensure_uninterrupted(vm)?;
        }

        // The domains were set to start with their host, and must still do so.
        site.containers().cut_power(site.host("ash"))?;
        site.containers().restore_power(site.host("ash"))?;
        vms.iter().try_for_each(|vm| vm.wait_for_boot(2))
    })
}

#[test]
fn an_evacuation_and_its_return_outlive_agents_that_are_killed_during_migrations() -> Result<()> {
    // The first migration loses its source's agent, and the second its destination's.
    evacuate_and_return_despite(|site, _| {
        let ash = site.host("ash");
        ash.shell("systemctl kill --signal=KILL tidewater-agent")
            .map(drop)
    })
}

#[test]
fn an_evacuation_and_its_return_outlive_migrations_that_end_with_one_agent_dead() -> Result<()> {
    evacuate_and_return_despite(|site, source| {
        let ash = site.host("ash");
        ash.shell("systemctl kill --signal=KILL tidewater-agent; systemctl stop tidewater-agent")?;
        limit_links(site, FAST_MBIT)?;
        wait_until("the migration to end", TIMEOUT, || {
            Ok(!is_migrating(site, source, "web"))
        })?;
        ash.shell("systemctl start tidewater-agent").map(drop)
    })
}

#[test]
fn an_evacuation_and_its_return_outlive_libvirt_services_that_are_killed() -> Result<()> {
    evacuate_and_return_despite(|site, _| {
        site.on_every_host("systemctl kill --signal=KILL tidewater-libvirt")
    })
}

#[test]
fn an_evacuation_and_its_return_outlive_migrations_that_end_with_no_controller() -> Result<()> {
    evacuate_and_return_despite(|site, source| {
        site.on_every_host(
            "systemctl kill --signal=KILL tidewater-controller; systemctl stop tidewater-controller",
        )?;
        limit_links(site, FAST_MBIT)?;
        wait_until("the migration to end", TIMEOUT, || {
            Ok(!is_migrating(site, source, "web"))
        })?;
        site.on_every_host("systemctl start tidewater-controller")
    })
}

/// Evacuates ash, reboots it and returns its VM. `fault` is called in the middle of both migrations,
/// with the host that the VM is leaving. The migration then runs on at full speed.
fn evacuate_and_return_despite(fault: impl Fn(&Site, &str) -> Result<()>) -> Result<()> {
    Site::run(|site| {
        let web = site.start_vm("web", "ash", &["web-root", "web-data"])?;
        let interrupt = |source| {
            wait_until("the migration to be under way", TIMEOUT, || {
                Ok(is_migrating(site, source, "web"))
            })?;
            fault(site, source)?;
            limit_links(site, FAST_MBIT)
        };

        let id = evacuation(site, "evacuate --host ash --prepare --wait")?;
        limit_links(site, SLOW_MBIT)?;
        operate(site, &format!("evacuation start {id}"))?;
        interrupt("ash")?;
        let refuge = await_home(site, &web, |host| host != "ash")?;
        operate(site, "host wait ash --safe")?;
        site.host("ash").reboot()?;
        site.await_hosts()?;

        limit_links(site, SLOW_MBIT)?;
        operate(site, &format!("evacuation return {id}"))?;
        interrupt(refuge)?;
        await_home(site, &web, |host| host == "ash")?;
        ensure_uninterrupted(&web)?;
        site.check_after_cold_boot(&web)
    })
}
