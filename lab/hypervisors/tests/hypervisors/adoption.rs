//! Running domains whose disks are taken over by `vm adopt`.

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tidewater_hypervisors::{Site, Storage, Vm};
use tidewater_rig::{Container, TIMEOUT, wait_for};

use crate::checks::{await_home, ensure_uninterrupted, operate};

const ADOPT: &str = "vm adopt web --host ash";

/// The arguments of the `virsh` commands with which one disk is adopted, in order.
const STEPS: [&str; 5] = ["blockcopy", "suspend", "--pivot", "define", "resume"];

#[test]
fn a_running_vm_is_adopted_from_qcow2_raw_and_a_device_and_then_migrates() -> Result<()> {
    Site::run(|site| {
        let ash = site.host("ash");
        let qcow2 = site.make_image("ash", "root", "qcow2")?;
        let raw = site.make_image("ash", "logs", "raw")?;
        let (device, _attached) = site.make_block_device("ash", "data")?;
        let checksums = format!("md5sum {qcow2} {raw} {device}");
        let disks = [
            Storage::Qcow2(qcow2),
            Storage::Raw(raw),
            Storage::Device(device),
        ];
        let web = site.start_domain("web", "ash", &disks)?;

        let adopted = operate(site, &format!("{ADOPT} --wait"))?;
        ensure!(adopted["host"] == "ash", "{adopted}");
        ensure!(adopted["disks"] == json!(["web-vda", "web-vdb", "web-vdc"]));
        let originals = ash.shell(&checksums)?;
        ensure_uninterrupted(&web)?;
        ensure!(operate(site, &format!("{ADOPT} --wait"))?["disks"] == adopted["disks"]);

        // Until its next boot the VM uses NBD, on which older versions of libvirt cannot reconnect.
        let reconnects = ash.shell("virsh dumpxml web")?.contains("<reconnect");
        ensure!(
            adopted["adoption"]["note"].is_null() == reconnects,
            "{adopted}"
        );
        if reconnects {
            ash.shell("systemctl kill --signal=KILL tidewater-agent")?;
            ensure_uninterrupted(&web)?;
        }
        operate(site, "vm move web --to birch --wait")?;
        await_home(site, &web, |host| host == "birch")?;
        ensure_uninterrupted(&web)?;

        ensure_boots_on_vhost_user(site, &web, 3)?;
        ensure!(
            ash.shell(&checksums)? == originals,
            "an original has changed"
        );
        Ok(())
    })
}

#[test]
fn an_adoption_carries_on_after_its_service_is_killed_at_each_step() -> Result<()> {
    Site::run(|site| {
        let ash = site.host("ash");
        // The first two steps leave the disk to be adopted, and each later one completes it.
        let web = start_on_qcow2(site, 4)?;
        set_trap(ash, STEPS[0])?;
        operate(site, ADOPT)?;
        for next in STEPS[1..].iter().chain(&["nothing"]) {
            await_trap(ash)?;
            set_trap(ash, next)?;
            ash.shell("systemctl kill --signal=KILL tidewater-libvirt")?;
        }
        operate(site, &format!("{ADOPT} --wait"))?;
        ensure_uninterrupted(&web)?;
        ensure_boots_on_vhost_user(site, &web, 4)
    })
}

#[test]
fn a_vm_that_an_adoption_has_paused_runs_again_although_no_controller_answers() -> Result<()> {
    Site::run(|site| {
        let ash = site.host("ash");
        let web = start_on_qcow2(site, 1)?;
        set_trap(ash, "--pivot")?;
        operate(site, ADOPT)?;
        await_trap(ash)?;
        set_controllers(site, "stop")?;
        ash.shell("systemctl kill --signal=KILL tidewater-libvirt")?;
        ensure_uninterrupted(&web)?;
        ensure!(
            ash.shell("virsh dumpxml --inactive web")?
                .contains("vhostuser")
        );

        set_controllers(site, "start")?;
        site.await_hosts()?;
        operate(site, &format!("{ADOPT} --wait"))?;
        ensure_boots_on_vhost_user(site, &web, 1)
    })
}

#[test]
fn a_power_cut_at_each_step_of_an_adoption_loses_no_synced_write() -> Result<()> {
    Site::run(|site| {
        let ash = site.host("ash");
        let web = start_on_qcow2(site, 3)?;
        for (step, boots) in STEPS.into_iter().zip(2..) {
            set_trap(ash, step)?;
            operate(site, ADOPT)?;
            await_trap(ash)?;
            if ["blockcopy", "resume"].contains(&step) {
                web.wait_for_more()?;
            }
            site.containers().cut_power(ash)?;
            site.containers().restore_power(ash)?;
            site.await_hosts()?;
            web.wait_for_boot(boots).context(step)?;
        }
        set_trap(ash, "nothing")?;
        operate(site, &format!("{ADOPT} --wait"))?;
        ensure_boots_on_vhost_user(site, &web, 3)
    })
}

#[test]
fn a_copy_that_is_broken_and_cancelled_is_made_again_and_keeps_nothing_of_the_first_attempt()
-> Result<()> {
    Site::run(|site| {
        let ash = site.host("ash");
        let web = start_on_qcow2(site, 1)?;
        set_trap(ash, "blockcopy")?;
        operate(site, ADOPT)?;
        await_trap(ash)?;
        ash.shell("systemctl kill --signal=KILL tidewater-agent")?;
        ensure_uninterrupted(&web)?;

        operate(site, "vm adopt web --cancel")?;
        ash.shell("! virsh dumpxml web | grep '<mirror'")?;
        ensure_uninterrupted(&web)?;

        // The first attempt leaves data where the original has a hole.
        ash.shell("virsh suspend web")?;
        operate(site, "disk detach web-vda --host ash --force")?;
        let uri = nbd_uri(site, "web-vda")?;
        ash.shell(&format!("qemu-io -f raw -c 'write -P 7 60M 1M' '{uri}'"))?;
        operate(site, &format!("{ADOPT} --wait"))?;

        // The operator paused it, so it is still paused, and equal to its original.
        let uri = "nbd+unix:///follow/web-vda?socket=/var/lib/tidewater/vhost/web-vda.nbd";
        ash.shell(&format!(
            "virsh domstate web | grep -q paused
             qemu-img compare -F raw /srv/images/web0.qcow2 '{uri}'
             virsh resume web"
        ))?;
        ensure_uninterrupted(&web)
    })
}

#[test]
fn a_copy_whose_disk_may_have_lost_writes_is_made_again_at_once() -> Result<()> {
    Site::run(|site| {
        let (ash, birch) = (site.host("ash"), site.host("birch"));
        let web = start_on_qcow2(site, 1)?;
        set_trap(ash, "blockcopy")?;
        operate(site, ADOPT)?;
        await_trap(ash)?;
        operate(site, "move start web-vda --to birch --wait")?;
        site.containers().cut_power(birch)?;
        site.containers().restore_power(birch)?;
        site.await_hosts()?;

        ash.shell("kill $(cat /run/trapped-process)")?;
        ensure_uninterrupted(&web)?;
        operate(site, &format!("{ADOPT} --wait"))?;
        ensure_uninterrupted(&web)?;
        ensure_boots_on_vhost_user(site, &web, 1)
    })
}

#[test]
fn an_unsuitable_domain_is_left_alone_and_an_adopted_one_can_leave_again() -> Result<()> {
    Site::run(|site| {
        let ash = site.host("ash");
        let web = start_on_qcow2(site, 1)?;
        let original = site.definition_path("web");
        let original = original.display();
        let ensure_refused = |command: &str, reason: &str| {
            let arguments: Vec<_> = command.split(' ').collect();
            let error = site.cli().run(&arguments).err().context("it was adopted")?;
            ensure!(error.is_refusal() && error.message.contains(reason), error);
            Ok(())
        };
        ensure_refused("vm adopt web --host birch", "web")?;
        ash.shell(
            "virsh dumpxml --inactive web >/tmp/before.xml
             sed 's|</disk>|<serial>a1</serial>&|' /tmp/before.xml | virsh define /dev/stdin",
        )?;
        ensure_refused(ADOPT, "<serial>")?;
        ash.shell("virsh define /tmp/before.xml")?;
        operate(site, "disk create web-vda --size 64M --host ash --vm web")?;
        ensure_refused(ADOPT, "already exists")?;
        operate(site, "disk delete web-vda")?;

        operate(site, &format!("{ADOPT} --wait"))?;
        ensure_uninterrupted(&web)?;

        // This is the way out that docs/adoption.md describes.
        ash.shell("virsh destroy web")?;
        let uri = nbd_uri(site, "web-vda")?;
        ash.shell(&format!(
            "qemu-img convert -f raw -O qcow2 '{uri}' /srv/images/returned.qcow2
             virsh undefine web
             sed s/web0.qcow2/returned.qcow2/ {original} | virsh define /dev/stdin"
        ))?;
        operate(site, "disk delete web-vda --force")?;
        ash.shell("virsh start web")?;
        web.wait_for_boot(2)
    })
}

#[test]
fn a_guest_that_was_put_on_other_storage_after_its_adoption_does_not_boot_without_that()
-> Result<()> {
    Site::run(|site| {
        let ash = site.host("ash");
        let web = start_on_qcow2(site, 1)?;
        operate(site, &format!("{ADOPT} --wait"))?;
        let await_error = |has_error: bool| {
            wait_for("the service to look at the domain", TIMEOUT, || {
                let machine = &operate(site, "vm show web")?["machine"];
                ensure!(machine["error"].is_string() == has_error, "{machine}");
                Ok(())
            })
        };

        // This is what a backup script does.
        ash.shell(
            "virsh snapshot-create-as web --disk-only --no-metadata \
               --diskspec vda,snapshot=external,file=/srv/images/overlay.qcow2",
        )?;
        await_error(true)?;
        ash.shell("virsh blockcommit web vda --active --pivot")?;
        await_error(false)?;

        // The hook needs no service in order to notice it.
        ash.shell(
            "systemctl stop tidewater-libvirt
             virsh blockcopy web vda /srv/images/copy.raw --format raw --transient-job --pivot",
        )?;
        web.wait_for_more()?;
        ash.shell("virsh destroy web; systemctl start tidewater-libvirt")?;
        let refusal = ash.shell("virsh start web 2>&1 || true")?;
        ensure!(refusal.contains("web-vda lacks"), refusal);

        // This is the remedy that docs/adoption.md describes.
        let uri = nbd_uri(site, "web-vda")?;
        ash.shell(&format!(
            "qemu-img convert -n -O raw /srv/images/copy.raw '{uri}'
             rm /var/lib/tidewater-libvirt/bypassed/web-vda
             virsh start web"
        ))?;
        web.wait_for_boot(2)
    })
}

#[test]
fn a_snapshot_that_nothing_has_seen_before_a_power_cut_keeps_an_adopted_guest_from_booting()
-> Result<()> {
    Site::run(|site| {
        let ash = site.host("ash");
        let web = start_on_qcow2(site, 1)?;
        operate(site, &format!("{ADOPT} --wait"))?;
        ash.shell(
            "systemctl stop tidewater-libvirt
             virsh snapshot-create-as web --disk-only --no-metadata \
               --diskspec vda,snapshot=external,file=/srv/images/overlay.qcow2
             sync /srv/images",
        )?;
        web.wait_for_more()?;
        site.containers().cut_power(ash)?;
        site.containers().restore_power(ash)?;
        site.await_hosts()?;
        let refusal = ash.shell("virsh start web 2>&1 || true")?;
        ensure!(refusal.contains("web-vda may lack"), refusal);

        // This is the remedy that docs/adoption.md describes. The export has a new name by now.
        let uri = nbd_uri(site, "web-vda")?;
        ash.shell(&format!(
            "qemu-img rebase -u -F raw -b '{uri}' /srv/images/overlay.qcow2
             qemu-img commit /srv/images/overlay.qcow2
             rm /var/lib/tidewater-libvirt/bypassed/web-vda
             virsh start web"
        ))?;
        web.wait_for_boot(2)
    })
}

fn start_on_qcow2(site: &Site, disk_count: usize) -> Result<Vm> {
    let image = |index| site.make_image("ash", &format!("web{index}"), "qcow2");
    let disks = (0..disk_count).map(|index| image(index).map(Storage::Qcow2));
    site.start_domain("web", "ash", &disks.collect::<Result<Vec<_>>>()?)
}

/// Boots the VM from its stored definition, which must have all its disks on vhost-user.
fn ensure_boots_on_vhost_user(site: &Site, vm: &Vm, disk_count: usize) -> Result<()> {
    site.check_after_cold_boot(vm)?;
    let running = site.host(site.host_of(vm)?).shell("virsh dumpxml web")?;
    ensure!(
        running.matches("<disk type='vhostuser'").count() == disk_count,
        running
    );
    Ok(())
}

/// Attaches the disk to ash, and returns the URI by which a program there reaches it.
fn nbd_uri(site: &Site, disk: &str) -> Result<String> {
    let attachment = operate(site, &format!("disk attach {disk} --host ash"))?;
    let export = attachment["nbd_export"].as_str().context("no export")?;
    Ok(format!(
        "nbd+unix:///{export}?socket=/var/lib/tidewater/vhost/{disk}.nbd"
    ))
}

/// Makes the host's libvirt service hang after its next `virsh` command that has `argument`.
fn set_trap(host: &Container, argument: &str) -> Result<()> {
    let script = include_str!("trap-virsh.sh");
    host.shell(&format!(
        "cat >/usr/local/bin/virsh.new <<'EOF'\n{script}EOF
         chmod +x /usr/local/bin/virsh.new; sync /usr/local/bin/virsh.new
         mv /usr/local/bin/virsh.new /usr/local/bin/virsh; sync /usr/local/bin
         printf %s {argument} >/run/trap; touch /run/may-copy"
    ))
    .map(drop)
}

fn await_trap(host: &Container) -> Result<()> {
    wait_for("the service to reach the trap", TIMEOUT, || {
        host.shell("rm /run/trapped")
    })
    .map(drop)
}

fn set_controllers(site: &Site, action: &str) -> Result<()> {
    site.on_every_host(&format!("systemctl {action} tidewater-controller"))
}
