//! A VM that goes back to a snapshot.

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tidewater_hypervisors::Site;
use tidewater_rig::{TIMEOUT, wait_for};

const DISKS: [&str; 2] = ["web-root", "web-data"];

#[test]
fn a_guest_whose_files_were_overwritten_boots_from_its_reverted_disks() -> Result<()> {
    Site::run(|site| {
        let (ash, cli) = (site.host("ash"), site.cli());
        let web = site.start_vm("web", "ash", &DISKS)?;
        let before = web.versions()?;
        cli.run(&["snapshot", "create", "--vm", "web", "--name", "good"])?;
        web.wait_for_more()?;
        let after = web.versions()?;
        // The guest has sixteen files, and each wait overwrites four.
        (0..4).try_for_each(|_| web.wait_for_more())?;

        let revert = || Ok(cli.run(&["snapshot", "revert", "--vm", "web", "--name", "good"])?);
        ensure!(revert().is_err_and(|it: anyhow::Error| it.to_string().contains("a guest on ash")));
        ash.shell("virsh managedsave web")?;
        wait_for("the revert", TIMEOUT, revert)?;
        web.forget_history()?;
        ensure!(
            ash.shell("virsh start web").is_err(),
            "the saved memory was restored"
        );
        ash.shell("virsh managedsave-remove web; virsh start web")?;
        web.wait_for_boot(1)?;
        let found = web.found_versions()?;
        let is_right = |disk: usize| (before[disk]..after[disk]).contains(&found[disk]);
        ensure!(
            (0..DISKS.len()).all(is_right),
            "{before:?}, {found:?}, {after:?}"
        );

        ash.shell("virsh destroy web")?;
        for disk in DISKS {
            let attachment: Value = cli.json(&["disk", "attach", disk, "--host", "ash"])?;
            let text = |field| attachment[field].as_str().context(field);
            let (export, socket) = (
                text("nbd_export")?,
                text("socket")?.replace(".sock", ".nbd"),
            );
            wait_for("the disk to be read", TIMEOUT, || {
                ash.shell(&format!(
                    "qemu-img convert -f raw 'nbd+unix:///{export}?socket={socket}' /srv/copy.raw"
                ))
            })?;
            ash.shell("e2fsck -p -E journal_only /srv/copy.raw; e2fsck -fn /srv/copy.raw")?;
        }
        Ok(())
    })
}
