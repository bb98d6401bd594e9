//! VMs that run, idle and sleep through an upgrade from the last release.

use std::fs;

use anyhow::Result;
use tidewater_guests::Firmware;
use tidewater_hypervisors::{HOSTS, Site};
use tidewater_rig::{TIMEOUT, built_binary, previous_binary, wait_for};

use crate::checks::{await_home, await_stamp, each, evacuation, operate};

#[test]
fn vms_from_before_an_upgrade_are_migrated_and_restored_during_and_after_it() -> Result<()> {
    Site::run_with(previous_binary, |site| {
        let [ash, birch, cedar] = HOSTS.map(|host| site.host(host));
        let kinds = [
            ("idle", "ash", true),
            ("busy", "birch", false),
            ("saved", "cedar", false),
        ];
        let vms = each(&kinds, |(name, host, is_on_nbd)| {
            site.start_vm_from_disk(name, host, Firmware::SeaBios, *is_on_nbd)
        })?;
        let (idle, busy, saved) = (&vms[0], &vms[1], &vms[2]);
        ash.shell("virsh suspend idle")?;
        cedar.shell("virsh managedsave saved")?;

        let new = site.containers().shared_directory().join("tidewater");
        fs::copy(built_binary()?, &new)?;
        site.on_every_host(&format!("install {} /usr/bin/tidewater", new.display()))?;
        for units in ["tidewater-controller", "tidewater-agent tidewater-libvirt"] {
            for host in [ash, birch, cedar] {
                host.shell(&format!("systemctl restart {units}"))?;
                site.await_hosts()?;
            }
        }

        cedar.shell("virsh start saved")?;
        busy.wait_for_boot(1)?;
        site.check_after_cold_boot(busy)?;
        evacuation(site, "evacuate --host ash")?;
        operate(site, "host wait ash --safe")?;

        let operator = site.authority().issue("operator", "upgrader", None)?;
        let finish = format!(
            "tidewater upgrade finish --controller {}:7400 --tls {}",
            ash.place().address(),
            operator.display()
        );
        wait_for("the upgrade", TIMEOUT, || ash.shell(&finish))?;

        site.host(site.host_of(idle)?).shell("virsh resume idle")?;
        await_home(site, idle, |host| host != "ash")?;
        await_stamp(site, busy, "birch")?;
        birch.shell("virsh managedsave busy; virsh start busy")?;
        [(idle, 1), (busy, 2), (saved, 1)]
            .iter()
            .try_for_each(|(vm, boots)| vm.wait_for_boot(*boots))
    })
}
