//! A VM that the controllers restart elsewhere, while its old host is only paused.

use std::fs;

use anyhow::{Result, ensure};
use serde_json::Value;
use tidewater_hypervisors::{HOSTS, Site};
use tidewater_rig::{StandbyState, TIMEOUT, wait_for, wait_until};

use crate::checks::await_protected_writes;

const FAIL_OVER_BY_ITSELF: &str = "
sed -i 's|^OPTIONS=.*|OPTIONS=\"--failover-after 15s\"|' /etc/tidewater/controller.conf
systemctl restart tidewater-controller";

#[test]
fn a_paused_hosts_vm_is_restarted_and_keeps_its_file_systems_when_that_host_wakes() -> Result<()> {
    Site::run(|site| {
        let disks = ["web-root", "web-data"];
        for host in HOSTS {
            site.host(host).shell(FAIL_OVER_BY_ITSELF)?;
            site.await_hosts()?;
        }
        let web = site.start_vm("web", "ash", &disks)?;
        for disk in disks {
            site.cli().standby_add(disk, &["--to", "cedar", "--sync"])?;
        }
        wait_until("the VM's definition to be stored", TIMEOUT, || {
            let shown: Value = site.cli().json(&["vm", "show", "web"])?;
            Ok(shown["machine"]["has_definition"] == true)
        })?;

        let ash = site.host("ash");
        // The service would otherwise destroy the old guest before that had tried to write.
        ash.shell("systemctl stop tidewater-libvirt")?;
        await_protected_writes(site, &web, &disks)?;
        ash.pause()?;
        let old_console = web.disown_present_guest()?;
        let restarted = web.wait_for_boot(2);
        // The old guest wakes in the middle of its writes, with its page cache of both file systems.
        ash.resume()?;
        restarted?;
        wait_until("the old guest to get errors", TIMEOUT, || {
            Ok(String::from_utf8_lossy(&fs::read(&old_console)?).contains("I/O error"))
        })?;
        ash.shell("systemctl start tidewater-libvirt")?;
        wait_for("the old guest to be removed", TIMEOUT, || {
            ensure!(site.host_of(&web)? == "cedar");
            Ok(())
        })?;
        web.wait_for_more()?;
        for disk in disks {
            let shown = site.cli().wait_for_standby(disk, StandbyState::Current)?;
            ensure!(shown.standby.is_some_and(|standby| standby.host == "ash"));
            site.cli().disk_verify(disk)?;
        }
        site.check_after_cold_boot(&web)?;

        let cedar = site.host("cedar");
        cedar.shell("virsh destroy web")?;
        for disk in disks {
            let shown = site.cli().disk(disk)?;
            let image = shown
                .copy_on("cedar")
                .map(|copy| copy.path.display().to_string());
            // The first run replays the journal, and the second checks everything.
            cedar.shell(&format!(
                "cp {} /tmp/image; e2fsck -p /tmp/image; e2fsck -fn /tmp/image",
                image.unwrap_or_default()
            ))?;
        }
        Ok(())
    })
}
