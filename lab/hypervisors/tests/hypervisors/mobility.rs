//! A VM that cannot migrate is found out before any of its disks is copied.

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tidewater_hypervisors::Site;
use tidewater_rig::{TIMEOUT, wait_for};

use crate::checks::{await_home, operate};

/// Waits until the dry run gives `cause`, and checks that `vm move` then does.
fn ensure_blocked(site: &Site, cause: &str) -> Result<()> {
    let gives_cause = |command: &str| {
        let refusal = operate(site, command).err().context("it was accepted")?;
        ensure!(
            format!("{refusal:#}").contains(cause),
            "{command}: {refusal:#}"
        );
        Ok(())
    };
    wait_for(cause, TIMEOUT, || {
        gives_cause("evacuate --host ash --dry-run")
    })?;
    gives_cause("vm move web --to birch")
}

#[test]
fn a_processor_an_image_or_a_device_in_the_way_is_named_before_anything_is_copied() -> Result<()> {
    Site::run(|site| {
        let (web, ash) = (site.start_vm("web", "ash", &["web"])?, site.host("ash"));
        // The hosts share one processor, so birch is made to believe that the guest's model has more features.
        site.host("birch").shell(
            "sed -i \"s|<feature name='sse2'/>|&<feature name='avx512f'/>|\" /usr/share/libvirt/cpu_map/x86_qemu64.xml
             systemctl restart libvirtd && systemctl restart tidewater-libvirt",
        )?;
        operate(site, "host cordon cedar")?;
        ensure_blocked(site, "lacks the processor features")?;
        operate(site, "host uncordon cedar")?;

        let make_image = "truncate -s 1M /var/lib/libvirt/images/seed.iso";
        ash.shell(make_image)?;
        ash.shell("virsh attach-disk web /var/lib/libvirt/images/seed.iso vdy --mode readonly")?;
        ensure_blocked(site, "lacks /var/lib/libvirt/images/seed.iso")?;

        // QEMU refuses to migrate this device, as it does one that is passed through.
        ash.shell(
            "echo \"<shmem name='peer' role='peer'><model type='ivshmem-plain'/></shmem>\" >/tmp/device.xml
             virsh attach-device web /tmp/device.xml",
        )?;
        ensure_blocked(site, "with which QEMU cannot migrate it")?;
        let begun = operate(site, "evacuate --host ash")?;
        ensure!(
            begun["blocked"].to_string().contains("QEMU cannot migrate"),
            "{begun}"
        );
        ensure!(operate(site, "move list")? == json!([]));

        ash.shell("virsh detach-device web /tmp/device.xml")?;
        let id = begun["id"].as_str().context("no id")?;
        wait_for("the image to hold the evacuation up", TIMEOUT, || {
            let blocked = operate(site, &format!("evacuation show {id}"))?["blocked"].to_string();
            ensure!(
                blocked.contains("lacks /var/lib/libvirt/images/seed.iso"),
                blocked
            );
            Ok(())
        })?;
        ensure!(operate(site, "move list")? == json!([]));
        site.host("cedar").shell(make_image)?;
        wait_for("a plan", TIMEOUT, || {
            operate(site, "evacuate --host ash --dry-run")
        })?;
        operate(site, "evacuate --host ash --wait")?;
        await_home(site, &web, |host| host == "cedar").map(drop)
    })
}
