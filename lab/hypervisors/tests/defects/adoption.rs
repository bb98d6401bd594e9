//! Adoptions that lose a guest's synced writes, or hang it.

use anyhow::{Result, ensure};
use tidewater_hypervisors::Site;

use crate::tools::*;

/// Reading the adopted disk here does not compete with QEMU for its attachment.
const PLAIN_EXPORT: &str = "nbd+unix:///follow/web-vda?socket=/var/lib/tidewater/vhost/web-vda.nbd";

const ADOPT: &str = "vm adopt web --host ash --wait";

#[test]
fn a_libvirt_that_has_missed_the_hook_is_reloaded_before_a_guest_relies_on_that() -> Result<()> {
    Site::run(|site| {
        let ash = site.host("ash");
        // libvirt ignores the package's request to reload if that comes while it starts.
        ash.shell(
            "systemctl stop tidewater-libvirt
             mv /etc/libvirt/hooks/qemu.d/tidewater /root/hook
             systemctl restart libvirtd
             virsh list
             mv /root/hook /etc/libvirt/hooks/qemu.d/tidewater
             systemctl disable tidewater-libvirt
             systemctl start tidewater-libvirt",
        )?;
        let web = start_on_qcow2(site, 1)?;
        operate(site, ADOPT)?;
        ash.shell(
            "systemctl stop tidewater-libvirt
             virsh blockcopy web vda /srv/images/copy.raw --format raw --transient-job --pivot",
        )?;
        web.wait_for_more()?;
        let refusal = ash.shell("virsh destroy web; virsh start web 2>&1 || true")?;
        ensure!(refusal.contains("web-vda lacks"), "DEFECT: {refusal}");
        Ok(())
    })
}

/// The stored definition has the same image under another target than the running domain. That is
/// so after the advice "change the bus", which renames sda or hda to vda, until the VM is restarted.
/// This guest has drivers only for virtio, so here vda is renamed to vdb.
#[test]
#[ignore = "scripts/defects runs it"]
fn a_renamed_target_is_not_left_stale() -> Result<()> {
    Site::run(|site| {
        let web = start_on_qcow2(site, 1)?;
        site.host("ash").shell(
            "virsh dumpxml --inactive web | sed \"s/dev='vda'/dev='vdb'/\" | virsh define /dev/stdin",
        )?;
        let code = attempt(site, ADOPT, 60);
        web.wait_for_more()?;
        web.wait_for_more()?;
        let what = format!("`vm adopt` exited {code}, and the next boot used the stale original");
        or_defect(site.check_after_cold_boot(&web), &what)
    })
}

/// The same with a real change of the bus, after the refusal that asks for it. The guest does not
/// see the IDE disk, so QEMU's monitor writes and flushes in its place.
#[test]
#[ignore = "scripts/defects runs it"]
fn a_bus_that_was_changed_after_a_refusal_is_not_left_stale() -> Result<()> {
    Site::run(|site| {
        let ash = site.host("ash");
        let web = start_on_qcow2(site, 1)?;
        ash.shell(
            "qemu-img create -q -f raw /srv/images/data.raw 64M; virsh destroy web
             virsh attach-disk web /srv/images/data.raw hda --targetbus ide --subdriver raw --config
             virsh start web",
        )?;
        web.wait_for_boot(2)?;
        ensure!(attempt(site, ADOPT, 60) == 1);
        ash.shell(
            "virsh detach-disk web hda --config
             virsh attach-disk web /srv/images/data.raw vdb --targetbus virtio --subdriver raw --config",
        )?;
        if attempt(site, ADOPT, 60) != 0 {
            return Ok(());
        }
        let qemu_io = |command: &str| {
            let said = ash.shell(&format!(
                "virsh qemu-monitor-command web --hmp 'qemu-io -d ide0-0-0 \"{command}\"'"
            ))?;
            ensure!(!said.contains("rror"), said);
            Ok(())
        };
        qemu_io("write -P 7 1M 1M")?;
        qemu_io("flush")?;
        let stored = ash.shell("virsh dumpxml --inactive web")?;
        ash.shell("virsh destroy web")?;
        let has_write = |image: &str| {
            let read = format!("qemu-io -f raw -r -U -c 'read -P 7 1M 1M' {image}");
            ash.shell(&read).is_ok()
        };
        let copy = site.cli().disk("web-hda")?;
        let copy = copy.copy_on("ash").map(|it| it.path.display().to_string());
        ensure!(has_write(&copy.unwrap_or_default()));
        ensure!(
            !stored.contains("data.raw") || has_write("/srv/images/data.raw"),
            "DEFECT: `vm adopt` exited 0 and moved the running VM off data.raw, but the stored \
             definition still names that image, which lacks a flushed write"
        );
        Ok(())
    })
}

/// Backup scripts take an external snapshot, copy the base, and commit. libvirt puts the overlay in
/// the stored definition only if that names the same storage as the running domain, which it does not
/// between an adoption and the next boot.
#[test]
#[ignore = "scripts/defects runs it"]
fn an_external_snapshot_afterwards_is_used_by_the_next_boot() -> Result<()> {
    Site::run(|site| {
        let ash = site.host("ash");
        let web = start_on_qcow2(site, 1)?;
        let snapshot = |name: &str| {
            ash.shell(&format!(
                "virsh snapshot-create-as web --disk-only --atomic --no-metadata \
                 --diskspec vda,snapshot=external,file=/srv/images/{name}.qcow2"
            ))
        };
        // Without Tidewater the same steps lose nothing.
        snapshot("control")?;
        web.wait_for_more()?;
        site.check_after_cold_boot(&web)?;

        operate(site, ADOPT)?;
        if let Err(refusal) = snapshot("overlay") {
            eprintln!("{refusal}");
            return Ok(());
        }
        web.wait_for_more()?;
        web.wait_for_more()?;
        let boots = web.boots()?;
        if ash.shell("virsh destroy web; virsh start web").is_err() {
            return Ok(());
        }
        or_defect(
            web.wait_for_boot(boots + 1),
            "the boot has lost all that was synced since the snapshot",
        )
    })
}

/// docs/adoption.md: "A disk that it has switched over is never overwritten, even if the domain has been
/// given a file in its place since." Here a control plane restarts the VM from its own records while
/// the second disk is being copied, and the host's libvirt service restarts too, as after a reboot.
#[test]
#[ignore = "scripts/defects runs it"]
fn a_switched_disk_is_never_overwritten() -> Result<()> {
    Site::run(|site| {
        let ash = site.host("ash");
        let web = start_on_qcow2(site, 2)?;
        ash.shell("virsh dumpxml --inactive web >/root/web.xml")?;
        hold_before(ash, "blockcopy", 2)?;
        operate(site, "vm adopt web --host ash")?;
        await_held(ash)?;
        await_definition(site, "web")?;
        pause(10);
        web.wait_for_more()?;
        let synced = last_synced(site, "web", "vda");

        // It starts paused, so that it adds no versions of its own to the stale original.
        ash.shell(
            "systemctl stop tidewater-libvirt
             virsh destroy web; virsh define /root/web.xml; virsh start web --paused",
        )?;
        ensure!(newest_version(ash, "raw", PLAIN_EXPORT)? >= synced);
        ash.shell("systemctl start tidewater-libvirt")?;
        within(60, || {
            operate(site, "vm show web").is_ok_and(|it| it["adoption"]["state"] != "running")
        });
        let found = newest_version(ash, "raw", PLAIN_EXPORT)?;
        ensure!(
            found >= synced,
            "DEFECT: web-vda had the only copy of synced version {synced}, and the adoption has \
             overwritten it with the stale original, which ends at version {found}"
        );
        Ok(())
    })
}

/// The same without the restart of the service. The adoption never looks at the first disk again.
#[test]
#[ignore = "scripts/defects runs it"]
fn it_is_not_completed_while_a_disk_is_on_its_original() -> Result<()> {
    Site::run(|site| {
        let ash = site.host("ash");
        start_on_qcow2(site, 2)?;
        ash.shell("virsh dumpxml --inactive web >/root/web.xml")?;
        hold_before(ash, "blockcopy", 2)?;
        operate(site, "vm adopt web --host ash")?;
        await_held(ash)?;
        ash.shell("virsh destroy web; virsh define /root/web.xml; virsh start web --paused")?;
        let code = std::thread::scope(|scope| {
            let waiting = scope.spawn(|| attempt(site, ADOPT, 90));
            pause(2);
            release(ash)?;
            anyhow::Ok(waiting.join().expect("it does not panic"))
        })?;
        let disks = ash.shell("virsh domblklist web")?;
        ensure!(
            code != 0 || !disks.contains("web0.qcow2"),
            "DEFECT: `vm adopt --wait` exited 0 while the VM runs on the stale original of vda"
        );
        Ok(())
    })
}

/// docs/adoption.md: after `--cancel`, "the disks that it has not switched over yet hold nothing of
/// value, and `disk delete --force` removes them". libvirt is slow for a moment, and the service
/// switches the disk after the cancellation has been confirmed.
#[test]
#[ignore = "scripts/defects runs it"]
fn no_disk_is_switched_after_a_cancellation() -> Result<()> {
    Site::run(|site| {
        let ash = site.host("ash");
        let web = start_on_qcow2(site, 1)?;
        // The first validation is the inspection's, and the second begins the switch.
        hold_before(ash, "domxml-to-native", 2)?;
        operate(site, "vm adopt web --host ash")?;
        await_held(ash)?;
        let code = attempt(site, "vm adopt web --cancel", 15);
        let disks = ash.shell("virsh domblklist web")?;
        release(ash)?;
        if code != 0 || !disks.contains("web0.qcow2") {
            return web.wait_for_boot(1);
        }
        // The operator has seen that vda is still on its original, and now types the next command.
        pause(5);
        web.wait_for_more()?;
        let synced = last_synced(site, "web", "vda");
        attempt(site, "disk delete web-vda --force", 15);
        pause(2);
        let is_writing = writes_within(site, "web", "vda", 15);
        ash.shell("kill -KILL $(cat /run/libvirt/qemu/web.pid)")?;
        let found = newest_version(ash, "qcow2", "/srv/images/web0.qcow2")?;
        ensure!(
            is_writing && found >= synced,
            "DEFECT: the guest was switched to web-vda after the cancellation, and that disk is now \
             deleted. It had synced version {synced}, and its original ends at version {found}"
        );
        Ok(())
    })
}

/// The service is down for a moment when the adoption is cancelled, so nobody ends QEMU's copy.
#[test]
#[ignore = "scripts/defects runs it"]
fn a_cancellation_that_the_service_missed_ends_the_copy() -> Result<()> {
    Site::run(|site| {
        let ash = site.host("ash");
        let web = start_on_qcow2(site, 1)?;
        hold_before(ash, "domxml-to-native", 2)?;
        operate(site, "vm adopt web --host ash")?;
        await_held(ash)?;
        ash.shell(
            "systemctl kill --signal=KILL tidewater-libvirt; systemctl stop tidewater-libvirt",
        )?;
        let code = attempt(site, "vm adopt web --cancel", 15);
        ash.shell("systemctl start tidewater-libvirt")?;
        pause(15);
        let is_copying = ash.shell("virsh dumpxml web")?.contains("<mirror");
        if code != 0 || !ash.shell("virsh domblklist web")?.contains("web0.qcow2") {
            return web.wait_for_boot(1);
        }
        attempt(site, "disk delete web-vda --force", 15);
        pause(3);
        ensure!(
            writes_within(site, "web", "vda", 45),
            "DEFECT: the guest, which runs on its original image, has completed no write for 45 s. \
             QEMU was still mirroring 15 s after the cancellation: {is_copying}"
        );
        web.wait_for_boot(1)
    })
}

/// docs/adoption.md refuses an encrypted disk. One that was hot-plugged is not checked at all.
#[test]
#[ignore = "scripts/defects runs it"]
fn a_hot_plugged_encrypted_disk_is_not_copied_in_the_clear() -> Result<()> {
    Site::run(|site| {
        let ash = site.host("ash");
        start_on_qcow2(site, 1)?;
        ash.shell(
            r#"uuid=6f1d7b1e-0000-4000-8000-000000000001 image=/srv/images/secret.luks
            key="--object secret,id=key,data=passphrase"
            for try in 1 2 3 4 5; do qemu-img create -q $key -f luks -o key-secret=key,iter-time=10 $image 8M && break; done
            yes TOP-SECRET | head -c 8M >/tmp/plain
            qemu-img convert -n $key -f raw /tmp/plain --target-image-opts driver=luks,key-secret=key,file.filename=$image
            echo "<secret><uuid>$uuid</uuid></secret>" | virsh secret-define /dev/stdin
            virsh secret-set-value $uuid $(printf passphrase | base64) 2>/dev/null
            echo "<disk type='file' device='disk'><driver name='qemu' type='raw'/><source file='$image'>
              <encryption format='luks'><secret type='passphrase' uuid='$uuid'/></encryption></source>
              <target dev='vdb' bus='virtio'/></disk>" | virsh attach-device web /dev/stdin --live
            ! grep -q TOP-SECRET $image"#,
        )?;
        let code = attempt(site, ADOPT, 60);
        let found =
            ash.shell("grep -l TOP-SECRET /var/lib/tidewater/copies/*/image.raw || true")?;
        ensure!(
            found.is_empty(),
            "DEFECT: `vm adopt` exited {code}, and the encrypted disk's contents lie in the clear in {}",
            found.trim()
        );
        Ok(())
    })
}

/// The operator removes `<blockio>` from the stored definition, as the first refusal used to advise.
#[test]
#[ignore = "scripts/defects runs it"]
fn a_disk_with_large_sectors_does_not_get_small_ones() -> Result<()> {
    Site::run(|site| {
        let ash = site.host("ash");
        start_on_qcow2(site, 1)?;
        ash.shell(
            r#"qemu-img create -q -f raw /srv/images/data.raw 8M
            disk="<disk type='file' device='disk'><driver name='qemu' type='raw'/>
              <source file='/srv/images/data.raw'/><target dev='vdb' bus='virtio'/>"
            echo "$disk<blockio logical_block_size='4096' physical_block_size='4096'/></disk>" |
              virsh attach-device web /dev/stdin --live
            echo "$disk</disk>" | virsh attach-device web /dev/stdin --config"#,
        )?;
        let code = attempt(site, ADOPT, 60);
        ensure!(
            code != 0,
            "DEFECT: `vm adopt` exited 0, so the next boot finds sectors of 512 bytes in place of 4096"
        );
        ensure!(
            code == 1
                && ash
                    .shell("virsh dumpxml --inactive web")?
                    .contains("data.raw")
        );
        Ok(())
    })
}

/// An evacuation or a move begins a migration while the adoption has the guest paused for its last disk.
#[test]
#[ignore = "scripts/defects runs it"]
fn a_guest_that_migrates_during_its_switch_runs_again() -> Result<()> {
    Site::run(|site| {
        let ash = site.host("ash");
        let web = start_on_qcow2(site, 1)?;
        hold_before(ash, "resume", 1)?;
        limit_links(site, 100)?;
        operate(site, "vm adopt web --host ash")?;
        await_held(ash)?;
        if attempt(site, "vm move web --to birch", 15) == 0 {
            let job = "virsh domjobinfo web | grep 'Outgoing migration'";
            eprintln!("migrating: {}", within(12, || ash.shell(job).is_ok()));
        }
        release(ash)?;
        let is_writing = writes_within(site, "web", "vda", 70);
        ensure!(
            is_writing,
            "DEFECT: the guest is still {} on birch, with {} alerts: {}",
            state(site.host("birch"), "web"),
            site.cli().alerts()?.len(),
            operate(site, "vm show web")?
        );
        web.wait_for_boot(1)
    })
}

/// An adopted guest is put on an overlay while its host's libvirt service is down, and that host then fails.
#[test]
#[ignore = "scripts/defects runs it"]
fn a_failover_does_not_leave_an_unreported_overlay_behind() -> Result<()> {
    fail_over_after_a_snapshot("systemctl stop tidewater-libvirt")
}

/// The service hangs instead, and its host fails before any controller has missed it.
#[test]
#[ignore = "scripts/defects runs it"]
fn a_failover_does_not_leave_an_overlay_of_the_last_seconds_behind() -> Result<()> {
    fail_over_after_a_snapshot("systemctl kill --signal=STOP tidewater-libvirt")
}

/// `silence` is the command that keeps the libvirt service from seeing the snapshot.
fn fail_over_after_a_snapshot(silence: &str) -> Result<()> {
    Site::run(|site| {
        let ash = site.host("ash");
        let web = start_on_qcow2(site, 1)?;
        operate(site, ADOPT)?;
        protect(site, "web", &["web-vda"])?;
        pause(5);
        ash.shell(silence)?;
        ash.shell(
            "virsh snapshot-create-as web --disk-only --no-metadata \
               --diskspec vda,snapshot=external,file=/srv/images/overlay.qcow2",
        )?;
        web.wait_for_more()?;
        web.wait_for_more()?;
        site.containers().cut_power(ash)?;
        if attempt(site, "failover --host ash --wait", 90) != 0 {
            return Ok(());
        }
        or_defect(
            web.wait_for_boot(2),
            "the failover exited 0, and the guest has lost all that it synced since the snapshot",
        )
    })
}

/// QEMU begins a copy by listing the original's allocated parts, and tracks no write until it has done so.
/// It does that for a disk that discards, and this image takes a moment to list.
/// QEMU's monitor writes in the guest's place, beyond its file system.
#[test]
#[ignore = "scripts/defects runs it"]
fn a_write_just_as_the_copy_begins_is_not_lost() -> Result<()> {
    Site::run(|site| {
        let ash = site.host("ash");
        let small = site.make_image("ash", "small", "raw")?;
        let image = "/srv/images/web.qcow2";
        ash.shell(&format!(
            "qemu-img convert -O qcow2 -o cluster_size=4096 {small} {image}
             qemu-img resize -q {image} 32G
             seq -f 'write -q -z %gM 4k' 1024 2 32766 | qemu-io -t unsafe {image} >/dev/null"
        ))?;
        let disks = [tidewater_hypervisors::Storage::Qcow2(image.into())];
        let web = site.start_domain("web", "ash", &disks)?;
        ash.shell(
            "virsh destroy web
             virsh dumpxml web | sed \"s/type='qcow2'/& discard='unmap'/\" | virsh define /dev/stdin
             virsh start web",
        )?;
        web.wait_for_boot(2)?;
        ash.shell(
            r#"exec >/run/said 2>&1
               for at in $(seq 65536 64 1000000); do
                 [ -e /run/enough ] && break
                 echo "qemu-monitor-command web --hmp 'qemu-io -d virtio-disk0/virtio-backend \"write -P 7 ${at}k 4k\"'"
                 echo "echo at $at"
                 echo "domstate web"
                 sleep 0.005
               done | { virsh; touch /run/done; } &
               sleep 1"#,
        )?;
        let code = attempt(site, ADOPT, 120);
        ash.shell("touch /run/enough; until [ -e /run/done ]; do sleep 0.1; done")?;
        let errors = ash.shell("grep -i error /run/said | head -n 3")?;
        ensure!(code == 0 && errors.is_empty(), "{code}: {errors}");

        // A guest cannot write while it is paused, so only the writes between two signs of life count.
        ash.shell(
            r#"virsh suspend web
               awk '/at [0-9]+/ { at = $NF + 0 } /paused/ { ran = 0 }
                    /running/ { if (ran) print "read -P 7 " at "k 4k"; ran = 1 }' /run/said >/run/reads"#,
        )?;
        let count = |command: &str| ash.shell(command).map(|it| it.trim().to_owned());
        let all = count("wc -l </run/reads")?;
        ash.shell(&format!(
            "qemu-io -r -f raw '{PLAIN_EXPORT}' </run/reads >/run/found || true"
        ))?;
        let read = count("grep 'read 4096/4096' /run/found | wc -l")?;
        let lost = count("grep 'verification failed' /run/found | wc -l")?;
        eprintln!("of {all} writes, {read} were read back and {lost} were wrong");
        ensure!(read == all && lost != all, "the writes cannot be checked");
        ensure!(
            lost == "0",
            "DEFECT: `vm adopt` exited 0, and the disk lacks {lost} of {all} writes"
        );
        Ok(())
    })
}

/// QEMU's copy is limited to less than the guest writes, so it never catches up.
#[test]
#[ignore = "scripts/defects runs it"]
fn an_adoption_that_does_not_catch_up_raises_an_alert() -> Result<()> {
    Site::run(|site| {
        let ash = site.host("ash");
        let web = start_on_qcow2(site, 1)?;
        ash.shell(
            r#"cat >/usr/local/bin/virsh <<'END'
#!/bin/sh
case " $* " in *" blockcopy "*) exec /usr/bin/virsh "$@" --bandwidth 4096 --bytes ;; esac
exec /usr/bin/virsh "$@"
END
            chmod +x /usr/local/bin/virsh"#,
        )?;
        operate(site, "vm adopt web --host ash")?;
        let is_alerted =
            || operate(site, "alerts").is_ok_and(|it| it.to_string().contains("adoption"));
        ensure!(
            within(120, is_alerted),
            "DEFECT: the adoption has not ended after 120 s, and no alert says so"
        );
        ash.shell("virsh blockjob web vda --bandwidth 1000")?;
        ensure!(within(60, || {
            operate(site, "vm show web").is_ok_and(|it| it["adoption"]["state"] == "completed")
        }));
        ensure!(within(15, || !is_alerted()));
        web.wait_for_boot(1)
    })
}
