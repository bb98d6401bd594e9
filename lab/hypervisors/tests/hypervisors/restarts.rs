//! A VM that stays on its host while its disks move, and while that host's software restarts.

use anyhow::{Result, ensure};
use tidewater_hypervisors::Site;

#[test]
fn a_vm_outlives_its_agent_and_starts_again_after_a_reboot_and_a_power_cut() -> Result<()> {
    Site::run(|site| {
        let ash = site.host("ash");
        let web = site.start_vm("web", "ash", &["web-root", "web-data"])?;

        site.cli()
            .move_start("web-data", &["--to", "birch", "--wait"])?;
        ash.shell("systemctl kill --signal=KILL tidewater-agent")?;
        web.wait_for_more()?;
        ensure!(web.boots()? == 1);

        ash.shell("virsh destroy web")?;
        ash.reboot()?;
        web.wait_for_boot(2)?;

        site.containers().cut_power(ash)?;
        site.containers().restore_power(ash)?;
        web.wait_for_boot(3)
    })
}
