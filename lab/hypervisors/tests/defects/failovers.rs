//! Failovers, and the return of the failed host.

use anyhow::{Result, ensure};
use tidewater_guests::make_boot_files;
use tidewater_hypervisors::{Site, Storage};
use tidewater_rig::{StandbyState, TIMEOUT, wait_until};

use crate::tools::*;

/// Gives the stored definition of `web` on ash one more disk, and boots the VM with it.
fn reboot_with_disk(site: &Site, kind: &str, source: &str) -> Result<()> {
    site.host("ash").shell(&format!(
        "virsh destroy web
         echo \"<disk type='{kind}' device='disk'><driver name='qemu' type='raw'/>{source}\
           <target dev='vdb' bus='virtio'/></disk>\" | virsh attach-device web /dev/stdin --config
         virsh start web"
    ))?;
    ensure!(writes_within(site, "web", "vdb", 60));
    // The registry gets the new definition.
    pause(4);
    Ok(())
}

/// The guest's complaints.
fn complaints(site: &Site) -> Vec<String> {
    let text = console(site, "web");
    let is_complaint = |line: &&str| line.contains("FAILED") || line.contains("EXT4-fs error");
    Vec::from_iter(text.lines().filter(is_complaint).map(|it| it.trim().into()))
}

/// The VM has a second disk on network storage, which Tidewater cannot fence. docs/protection.md says
/// that a failover is safe if the host is only cut off.
#[test]
#[ignore = "scripts/defects runs it"]
fn no_second_guest_starts_on_a_disk_that_cannot_be_fenced() -> Result<()> {
    Site::run(|site| {
        let (ash, birch, cedar) = (site.host("ash"), site.host("birch"), site.host("cedar"));
        site.start_vm("web", "ash", &["web"])?;
        // A fourth machine stands for iSCSI or Ceph.
        let storage = site.containers().boot("storage")?;
        storage.shell(
            "mkfs.ext4 -q -b 4096 /srv/data.raw 64M
             systemd-run qemu-nbd -f raw --persistent --shared 0 /srv/data.raw; sleep 1",
        )?;
        let address = storage.place().address();
        let source =
            format!("<source protocol='nbd'><host name='{address}' port='10809'/></source>");
        reboot_with_disk(site, "network", &source)?;
        protect(site, "web", &["web"])?;

        cut_off(site, "ash")?;
        pause(8);
        let others = [birch, cedar].map(|it| format!("{}:7400", it.place().address()));
        let cli = site.cli().through(others.join(","));
        let failed_over = cli.run(&["failover", "--host", "ash", "--wait"]);
        eprintln!("the failover: {failed_over:?}");
        pause(30);
        // Both guests print to one log. With one writer the versions never fall.
        let text = console(site, "web");
        let versions = (text.lines()).filter_map(|it| it.trim().strip_prefix("synced vdb "));
        let versions = Vec::from_iter(versions.filter_map(|it| it.parse::<u64>().ok()));
        let falls = versions.windows(2).filter(|it| it[1] < it[0]).count();
        let states = [state(ash, "web"), state(cedar, "web")];
        let checked = storage.shell("cp /srv/data.raw /tmp/x; e2fsck -fy /tmp/x 2>&1 | head -n 12");
        eprintln!("{:?}\n{}", complaints(site), checked?);
        ensure!(
            falls == 0,
            "DEFECT: two guests sync files to the same ext4 on the network disk, and have taken {falls} \
             turns at it. On ash and cedar the VM is {states:?}"
        );
        Ok(())
    })
}

/// The VM has a second disk in a local file, and cedar has another VM's file at the same path. An
/// evacuation refuses to move the definition of such a domain.
#[test]
#[ignore = "scripts/defects runs it"]
fn a_vm_does_not_boot_on_another_hosts_file_of_the_same_name() -> Result<()> {
    Site::run(|site| {
        let cedar = site.host("cedar");
        site.start_vm("web", "ash", &["web"])?;
        let path = site.make_image("ash", "data", "raw")?;
        site.make_image("cedar", "data", "raw")?;
        let before = cedar.shell(&format!("md5sum {path}"))?;
        reboot_with_disk(site, "file", &format!("<source file='{path}'/>"))?;
        protect(site, "web", &["web"])?;
        site.containers().cut_power(site.host("ash"))?;
        let code = attempt(site, "failover --host ash --wait", 60);
        pause(15);
        ensure!(
            cedar.shell(&format!("md5sum {path}"))? == before,
            "DEFECT: the failover exited {code}, and the VM has booted on and written to cedar's own {path}"
        );
        Ok(())
    })
}

/// A VM with a local second disk cannot start on cedar. Its old host returns, and loses the domain.
/// docs/libvirt.md says that `vm move` then brings the VM back.
#[test]
#[ignore = "scripts/defects runs it"]
fn a_vm_that_cannot_start_elsewhere_can_go_back() -> Result<()> {
    Site::run(|site| {
        let ash = site.host("ash");
        site.start_vm("web", "ash", &["web"])?;
        let path = site.make_image("ash", "data", "raw")?;
        reboot_with_disk(site, "file", &format!("<source file='{path}'/>"))?;
        protect(site, "web", &["web"])?;
        ash.shell("virsh dumpxml --inactive web >/root/web.xml; sync -f /srv")?;
        site.containers().cut_power(ash)?;
        attempt(site, "failover --host ash --wait", 30);
        site.containers().restore_power(ash)?;
        site.await_hosts()?;
        pause(10);
        eprintln!("on ash the domain is {}", state(ash, "web"));
        let moved = attempt(site, "vm move web --to ash --wait", 45);
        attempt(site, "vm restart web --host ash", 15);
        let started = ash.shell("virsh define /root/web.xml; virsh start web");
        eprintln!("by hand: {started:?}\n{}", operate(site, "vm show web")?);
        ensure!(
            writes_within(site, "web", "vdb", 20),
            "DEFECT: the VM runs nowhere. `vm move --wait` exited {moved} (124 means that it did not \
             end), and both `vm restart` and `virsh start` on ash are refused"
        );
        Ok(())
    })
}

/// An adoption was cancelled before it had switched anything, and its disk has a standby. The host's
/// agent is then down for long enough to be failed over. The VM runs on its original and needs no agent.
#[test]
#[ignore = "scripts/defects runs it"]
fn a_domain_that_uses_none_of_the_disks_is_not_removed() -> Result<()> {
    Site::run(|site| {
        let ash = site.host("ash");
        let web = start_on_qcow2(site, 1)?;
        hold_before(ash, "blockcopy", 1)?;
        operate(site, "vm adopt web --host ash")?;
        await_held(ash)?;
        operate(site, "vm protect web --to cedar --sync")?;
        site.cli()
            .wait_for_standby("web-vda", StandbyState::Current)?;
        operate(site, "vm adopt web --cancel")?;
        release(ash)?;
        pause(5);
        web.wait_for_more()?;

        ash.shell("systemctl stop tidewater-agent")?;
        attempt(site, "failover --host ash --wait", 40);
        pause(5);
        let shown = operate(site, "vm show web")?;
        let states = ["ash", "birch", "cedar"].map(|host| state(site.host(host), "web"));
        ensure!(
            states.iter().any(|it| it != "absent"),
            "DEFECT: the VM ran on its own qcow2 image, and is now destroyed. No host has its \
             definition, and the registry has none: {}",
            shown["machine"]
        );
        Ok(())
    })
}

/// libvirt refuses to undefine a domain that has the metadata of a snapshot. Any domain that was adopted
/// from qcow2 may have some.
#[test]
#[ignore = "scripts/defects runs it"]
fn an_old_domain_with_a_snapshot_does_not_block_migrations() -> Result<()> {
    Site::run(|site| {
        let ash = site.host("ash");
        let image = site.make_image("ash", "web0", "qcow2")?;
        let web = site.start_domain("web", "ash", &[Storage::Qcow2(image)])?;
        ash.shell("virsh snapshot-create-as web before-upgrade")?;
        if attempt(site, "vm adopt web --host ash --wait", 60) != 0 {
            return Ok(());
        }
        ash.shell(
            "virsh metadata web urn:tidewater:overlays --config --key overlays --set '<overlays>never</overlays>'",
        )?;
        protect(site, "web", &["web-vda"])?;
        pause(5);
        ash.shell("sync -f /srv")?;
        site.containers().cut_power(ash)?;
        operate(site, "failover --host ash --wait")?;
        web.wait_for_boot(2)?;
        site.containers().restore_power(ash)?;
        site.await_hosts()?;
        wait_until("the standby to catch up", TIMEOUT, || {
            Ok(site.cli().alerts()?.is_empty())
        })?;

        let code = attempt(site, "vm move web --to birch --wait", 60);
        ensure!(
            code == 0,
            "DEFECT: `vm move --wait` to a third host exited {code} (124 means that it did not end), \
             with {} alerts, and `vm show` says {}",
            site.cli().alerts()?.len(),
            operate(site, "vm show web")?["machine"]["note"]
        );
        Ok(())
    })
}

/// ash saves the VM's memory as it shuts down, as libvirt-guests does with ON_SHUTDOWN=suspend, and stays
/// down. The VM is failed over, and is later defined anew on cedar, as control planes do for a hard
/// reboot. That deletes the machine's entry, and with it the order to remove the domain on ash. The VM
/// happens to be shut off when ash returns.
#[test]
#[ignore = "scripts/defects runs it"]
fn a_returning_host_does_not_restore_memory_from_before_the_failover() -> Result<()> {
    Site::run(|site| {
        let (ash, cedar) = (site.host("ash"), site.host("cedar"));
        let web = site.start_vm("web", "ash", &["web"])?;
        protect(site, "web", &["web"])?;
        ash.shell("systemctl stop tidewater-libvirt; virsh managedsave web; sync -f /srv")?;
        site.containers().cut_power(ash)?;
        operate(site, "failover --host ash --wait")?;
        web.wait_for_boot(2)?;
        cedar.shell(
            "virsh dumpxml --inactive web >/root/web.xml; virsh destroy web; virsh undefine web
             sleep 3; virsh define /root/web.xml; virsh start web",
        )?;
        web.wait_for_boot(3)?;
        pause(5);
        cedar.shell("virsh destroy web")?;

        site.containers().restore_power(ash)?;
        site.await_hosts()?;
        within(40, || web.boots().is_err());
        pause(8);
        eprintln!("{}: {:#?}", state(ash, "web"), complaints(site));
        or_defect(
            web.boots().map(drop),
            "ash has restored memory from before the failover over a disk that has changed since",
        )
    })
}

/// The VM has saved its memory when its disk's owner is lost, and the disk is started from a standby
/// that is behind. A guest that was running would get errors, but this one carries on.
#[test]
#[ignore = "scripts/defects runs it"]
fn saved_memory_is_not_restored_over_a_disk_that_has_gone_back() -> Result<()> {
    Site::run(|site| {
        let (ash, birch, cedar) = (site.host("ash"), site.host("birch"), site.host("cedar"));
        let web = site.start_vm("web", "ash", &["web"])?;
        operate(site, "move start web --to birch --wait")?;
        operate(site, "standby add web --to cedar")?;
        site.cli().wait_for_standby("web", StandbyState::Current)?;
        web.wait_for_more()?;
        cedar.shell("systemctl stop tidewater-agent")?;
        pause(8);
        ash.shell("virsh managedsave web")?;
        let synced = last_synced(site, "web", "vda");
        birch.shell("systemctl stop tidewater-agent; rm -r /var/lib/tidewater/copies/*")?;
        birch.shell("systemctl start tidewater-agent")?;
        cedar.shell("systemctl start tidewater-agent")?;
        ensure!(within(60, || {
            attempt(site, "disk force-start web --use cedar", 20) == 0
        }));

        let started = ash.shell("virsh start web");
        eprintln!("the start: {started:?}");
        pause(20);
        let text = console(site, "web");
        let has_carried_on =
            text.matches("booted").count() == 1 && last_synced(site, "web", "vda") > synced + 1;
        ensure!(
            !has_carried_on,
            "DEFECT: the guest has carried on from its saved memory, and writes to a disk that is \
             older than its cache. It says {:?}",
            Vec::from_iter(complaints(site).into_iter().take(3))
        );
        Ok(())
    })
}

/// The destination dies just after a plain `virsh migrate`, before the migration has a verdict.
#[test]
#[ignore = "scripts/defects runs it"]
fn a_vm_that_has_just_migrated_to_the_failed_host_is_restarted() -> Result<()> {
    Site::run(|site| {
        let (ash, birch) = (site.host("ash"), site.host("birch"));
        let web = site.start_vm("web", "ash", &["web"])?;
        await_definition(site, "web")?;
        // The leader must not be on birch, or its successor would be slow enough to hide this.
        birch.shell("systemctl stop tidewater-controller")?;
        pause(12);
        ash.shell(
            "virsh migrate --live --persistent --undefinesource web qemu+ssh://birch/system",
        )?;
        site.containers().cut_power(birch)?;
        let others = ["ash", "cedar"].map(|it| format!("{}:7400", site.host(it).place().address()));
        let cli = site.cli().through(others.join(","));
        let failover = cli.json::<serde_json::Value>(&["failover", "--host", "birch", "--wait"]);
        eprintln!("the failover: {failover:?}");
        let has_booted = within(40, || web.boots().is_ok_and(|boots| boots == 2));
        let shown: serde_json::Value = cli.json(&["vm", "show", "web"])?;
        eprintln!(
            "{:?}",
            cli.run(&["vm", "restart", "web", "--host", "cedar"])
        );
        ensure!(
            has_booted || failover.is_err(),
            "DEFECT: `failover --wait` exited 0, but the VM runs nowhere. Its machine is {}",
            shown["machine"]
        );
        Ok(())
    })
}

/// The runbook's "A lost host", for a VM with a sync standby of one disk and an async one of the other:
/// the first is promoted, and the second is recovered under a new name. The lost disk keeps its label and
/// its attachment to ash, so the order to remove the old domain is dropped.
#[test]
#[ignore = "scripts/defects runs it"]
fn the_old_domain_does_not_boot_after_a_disk_was_recovered_by_hand() -> Result<()> {
    Site::run(|site| {
        let (ash, cedar) = (site.host("ash"), site.host("cedar"));
        let web = site.start_vm("web", "ash", &["root", "logs"])?;
        let definition = site.containers().shared_directory().join("new.xml");
        let definition = definition.display();
        ash.shell(&format!(
            "virsh dumpxml --inactive web | sed s/logs.sock/logs-2.sock/ >{definition}"
        ))?;
        operate(site, "standby add root --to cedar --sync")?;
        operate(site, "standby add logs --to cedar")?;
        for disk in ["root", "logs"] {
            site.cli().wait_for_standby(disk, StandbyState::Current)?;
        }
        // The guest stands still, so that the recovered disk lacks nothing.
        ash.shell("virsh suspend web")?;
        pause(4);
        site.containers().cut_power(ash)?;
        ensure!(attempt(site, "failover --host ash --wait", 60) == 1);
        operate(site, "standby promote root")?;
        operate(site, "disk recover logs --as logs-2")?;
        for disk in ["root", "logs-2"] {
            operate(site, &format!("disk attach {disk} --host cedar --force"))?;
        }
        cedar.shell(&format!("virsh define {definition}; virsh start web"))?;
        web.wait_for_boot(2)?;
        web.wait_for_more()?;

        // The VM happens to be shut off when ash returns.
        cedar.shell("virsh destroy web")?;
        site.containers().restore_power(ash)?;
        site.await_hosts()?;
        within(40, || web.boots().is_err());
        eprintln!("on ash it is {}", state(ash, "web"));
        or_defect(
            web.boots().map(drop),
            "ash has booted the old domain, on the current root disk and the outdated data disk",
        )
    })
}

/// The firmware's variables, such as its boot entries and the keys of Secure Boot, are in a file on the
/// VM's host. The hosts have no UEFI firmware, so a BIOS in flash memory stands in for it.
#[test]
#[ignore = "scripts/defects runs it"]
fn uefi_variables_outlive_a_failover() -> Result<()> {
    const VARIABLES: &str = "/var/lib/libvirt/qemu/nvram/web.fd";
    Site::run(|site| {
        let (ash, birch, cedar) = (site.host("ash"), site.host("birch"), site.host("cedar"));
        site.on_every_host("truncate --size 128K /srv/template.fd")?;
        site.start_vm("web", "ash", &["web"])?;
        ash.shell(&format!(
            r#"virsh destroy web
            flash="<loader readonly='yes' type='pflash'>/usr/share/seabios/bios-256k.bin</loader>"
            flash="$flash<nvram template='/srv/template.fd'>{VARIABLES}</nvram>"
            virsh dumpxml web | sed "s|</os>|$flash</os>|" | virsh define /dev/stdin
            virsh start web; virsh destroy web
            echo boot-entry | dd of={VARIABLES} conv=notrunc,fsync status=none
            virsh start web"#
        ))?;
        // The registry gets the new definition.
        pause(4);
        protect(site, "web", &["web"])?;
        site.containers().cut_power(ash)?;
        pause(8);
        let others = [birch, cedar].map(|it| format!("{}:7400", it.place().address()));
        let cli = site.cli().through(others.join(","));
        cli.run(&["failover", "--host", "ash", "--wait"])?;
        ensure!(state(cedar, "web").starts_with("running"));
        let found = cedar.shell(&format!("head -c 10 {VARIABLES}"))?;
        ensure!(
            found == "boot-entry",
            "DEFECT: the failover exited 0, and has started the VM with the template's variables"
        );
        Ok(())
    })
}

/// The owner of the VM's disk loses power and returns, and the guest, which gets errors from then on, is
/// saved and restored. If it carried on, it would take its next flush to cover the writes that were lost.
fn restore_after_a_power_cut(prepare: impl FnOnce(&Site) -> Result<()>) -> Result<()> {
    Site::run(|site| {
        let (ash, birch) = (site.host("ash"), site.host("birch"));
        let boot = site.containers().shared_directory().join("boot");
        std::fs::remove_dir_all(&boot)?;
        make_boot_files(&boot, include_str!("persistent.sh"))?;
        site.start_vm("web", "ash", &["web"])?;
        prepare(site)?;
        operate(site, "move start web --to birch --wait")?;
        ensure!(writes_within(site, "web", "vda", 60));
        site.containers().cut_power(birch)?;
        site.containers().restore_power(birch)?;
        site.await_hosts()?;
        ensure!(within(60, || console(site, "web").contains("gives errors")));

        let resumed = ash.shell("virsh managedsave web && virsh start web");
        eprintln!("the save and the start: {resumed:?}");
        ensure!(
            !writes_within(site, "web", "vda", 20),
            "DEFECT: the guest has carried on from its saved memory, without its unflushed writes"
        );
        Ok(())
    })
}

#[test]
#[ignore = "scripts/defects runs it"]
fn a_guest_on_vhost_user_keeps_its_errors_when_it_is_saved_and_restored() -> Result<()> {
    restore_after_a_power_cut(|_| Ok(()))
}

#[test]
#[ignore = "scripts/defects runs it"]
fn a_guest_on_nbd_keeps_its_errors_when_it_is_saved_and_restored() -> Result<()> {
    restore_after_a_power_cut(|site| {
        let export = operate(site, "disk attach web --host ash")?["nbd_export"].clone();
        let export = export.as_str().unwrap_or_default();
        site.host("ash").shell(&format!(
            "virsh destroy web; virsh detach-disk web vda --config
             echo \"<disk type='network'><driver type='raw'/><source protocol='nbd' name='{export}'>\
               <host transport='unix' socket='/var/lib/tidewater/vhost/web.nbd'/><reconnect delay='5'/>\
               </source><target dev='vda' bus='virtio'/></disk>\" |
             virsh attach-device web /dev/stdin --config
             : >/var/log/sandbox/vm-web.log; virsh start web"
        ))?;
        Ok(())
    })
}
