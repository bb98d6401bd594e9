//! A migration whose last reply is lost, so that libvirt runs the VM on both hosts.

use anyhow::{Result, ensure};
use tidewater_guests::make_boot_files;
use tidewater_hypervisors::{HOSTS, Site};

use crate::tools::*;

/// Begins a plain `virsh migrate` from ash to birch. Unlike `vm move`, that lets the new guest run before the
/// source has heard of the success.
fn migrate_by_hand(site: &Site) -> Result<()> {
    await_definition(site, "web")?;
    let migrate = "systemd-run virsh migrate --live --p2p --persistent --undefinesource web \
                   qemu+ssh://birch/system";
    site.host("ash").shell(migrate).map(drop)
}

/// Waits until the migration has ended on birch, where the guest runs unless it was made to arrive paused.
fn await_arrival(site: &Site) -> Result<()> {
    let has_arrived = |state: String| state.starts_with("running") || state == "paused (user)";
    ensure!(within(15, || has_arrived(state(site.host("birch"), "web"))));
    Ok(())
}

/// The last reply of a migration that Tidewater has ordered is lost. The guest must not have run on birch when it
/// resumes on ash, and no guest may get an error.
#[test]
#[ignore = "scripts/defects runs it"]
fn a_vm_that_is_moved_does_not_run_on_both_hosts() -> Result<()> {
    lose_the_last_reply(order_migration)
}

/// The same after a plain `virsh migrate`.
#[test]
#[ignore = "scripts/defects runs it"]
fn a_vm_that_is_migrated_by_hand_does_not_run_on_both_hosts() -> Result<()> {
    lose_the_last_reply(migrate_by_hand)
}

fn lose_the_last_reply(begin: impl FnOnce(&Site) -> Result<()>) -> Result<()> {
    Site::run(|site| {
        let (ash, birch) = (site.host("ash"), site.host("birch"));
        let web = site.start_vm("web", "ash", &["web"])?;
        limit_links(site, 30)?;
        begin(site)?;
        await_migrating(site, "ash")?;
        // The pauses only aim the loss of the reply.
        birch.shell("systemctl kill --kill-whom=main --signal=STOP libvirtd")?;
        limit_links(site, 100_000)?;
        ensure!(within(20, || state(ash, "web").starts_with("paused")));
        pause(1);
        let ssh =
            ash.shell("pgrep --parent $(systemctl show --value -p MainPID libvirtd) -x ssh")?;
        ash.shell(&format!("kill -STOP {ssh}"))?;
        birch.shell("systemctl kill --kill-whom=main --signal=CONT libvirtd")?;
        let has_run = || state(birch, "web").starts_with("running");
        ensure!(within(15, || has_run() || state(birch, "web") == "paused (user)"));
        let has_run = has_run();
        ash.shell(&format!("kill -KILL {ssh}"))?;
        ensure!(within(30, || state(ash, "web").starts_with("running")));
        let has_errors = || console(site, "web").contains("I/O error");
        ensure!(
            !has_run,
            "DEFECT: the guest resumed on ash after it had run on birch. One of the two got I/O errors: {}",
            within(10, has_errors)
        );

        ensure!(within(90, || state(ash, "web") == "absent"));
        ensure!(writes_within(site, "web", "vda", 30) && !has_errors());
        web.wait_for_boot(1)
    })
}

/// The only fault is that the source, which also owns the disk, is cut off in the migration's last step. The
/// verdict gives the disk to the new guest, which can reach nothing. libvirt resumes the old guest after
/// 30 s, and its agent has not heard of the verdict, so that guest goes on syncing files. When the network
/// heals, the old guest is destroyed, and the new one writes from the cache that it had before all that.
#[test]
#[ignore = "scripts/defects runs it"]
fn a_source_that_is_cut_off_in_the_last_step_loses_no_synced_file() -> Result<()> {
    cut_the_source_off(migrate_by_hand)
}

/// The same in a migration that Tidewater has ordered.
#[test]
#[ignore = "scripts/defects runs it"]
fn a_source_that_is_cut_off_at_the_end_of_a_move_loses_no_synced_file() -> Result<()> {
    cut_the_source_off(order_migration)
}

fn cut_the_source_off(begin: fn(&Site) -> Result<()>) -> Result<()> {
    Site::run(|site| {
        let (ash, birch) = (site.host("ash"), site.host("birch"));
        site.start_vm("web", "ash", &["web"])?;
        limit_links(site, 30)?;
        begin(site)?;
        await_migrating(site, "ash")?;
        // The pause of libvirtd only aims the cut.
        birch.shell("systemctl kill --kill-whom=main --signal=STOP libvirtd")?;
        limit_links(site, 100_000)?;
        ensure!(within(20, || state(ash, "web").starts_with("paused")));
        pause(1);
        cut_off(site, "ash")?;
        birch.shell("systemctl kill --kill-whom=main --signal=CONT libvirtd")?;
        await_arrival(site)?;
        let at_switch = last_synced(site, "web", "vda");
        within(65, || last_synced(site, "web", "vda") > at_switch + 50);

        site.containers().network().heal()?;
        // Both guests print to one log. With one writer the versions never fall.
        let fall = || {
            let text = console(site, "web");
            let versions = (text.lines()).filter_map(|it| it.trim().strip_prefix("synced vda "));
            let versions = Vec::from_iter(versions.filter_map(|it| it.parse::<u64>().ok()));
            let fall = versions.windows(2).find(|it| it[1] < it[0]);
            fall.map(|it| (it[0], it[1]))
        };
        within(30, || fall().is_some());
        let Some((synced, next)) = fall() else {
            ensure!(writes_within(site, "web", "vda", 30), "no guest writes");
            return Ok(());
        };
        // The rest only shows what that has done to the file system.
        pause(7);
        birch.shell("virsh destroy web")?;
        let disk = site.cli().disk("web")?;
        let image = disk
            .copy_on(&disk.owner)
            .map(|it| it.path.display().to_string());
        let checked = site.host(&disk.owner).shell(&format!(
            "cp {} /tmp/image; e2fsck -fy /tmp/image 2>&1 | grep -v '^Pass\\|^$' | head -n 12",
            image.unwrap_or_default()
        ));
        eprintln!("{}", checked.unwrap_or_default());
        let text = console(site, "web");
        let last = text.lines().rfind(|it| it.starts_with("synced vda"));
        birch.shell("virsh start web")?;
        within(60, || {
            console(site, "web").matches("found vda").count() == 2
        });
        let after = console(site, "web");
        let boot = after.rsplit("booted").next().unwrap_or_default().lines();
        let boot = boot.map(str::trim).filter(|it| !it.is_empty()).take(3);
        anyhow::bail!(
            "DEFECT: the old guest synced version {synced}. The new one then wrote from its stale cache, \
             from version {next} up to {:?}. The next boot says {:?}",
            last.unwrap_or_default().trim(),
            Vec::from_iter(boot)
        )
    })
}

/// Each disk has a fence of its own, and the new guest is busy on vda alone. If it took that disk, the old guest would
/// resume, get an error from vda, and log that to vdb, which it may still write. Neither may then go on with both disks.
#[test]
#[ignore = "scripts/defects runs it"]
fn two_guests_do_not_write_one_disk_each() -> Result<()> {
    Site::run(|site| {
        let (ash, birch) = (site.host("ash"), site.host("birch"));
        let boot = site.containers().shared_directory().join("boot");
        std::fs::remove_dir_all(&boot)?;
        make_boot_files(&boot, include_str!("two-disks.sh"))?;
        let has_said = |text: &str| console(site, "web").contains(text);
        let mut disks = Vec::new();
        for disk in ["root", "logs"] {
            let path = site.make_image("ash", disk, "raw")?;
            ash.shell(&format!("chown tidewater {path}"))?;
            let import = format!("disk import {disk} --path {path} --host ash --vm web");
            operate(site, &import)?;
            let socket = format!("/var/lib/tidewater/vhost/{disk}.sock");
            disks.push(tidewater_hypervisors::Storage::Socket(socket));
        }
        // The rig's own check waits for versions on every disk, so the second one is added afterwards.
        site.start_domain("web", "ash", &disks[..1])?;
        ash.shell(
            "virsh destroy web
             echo \"<disk type='vhostuser' device='disk'><driver name='qemu' type='raw'/><source \
             type='unix' path='/var/lib/tidewater/vhost/logs.sock'><reconnect enabled='yes' \
             timeout='1'/></source><target dev='vdb' bus='virtio'/></disk>\" |
             virsh attach-device web /dev/stdin --config
             : >/var/log/sandbox/vm-web.log; virsh start web",
        )?;
        ensure!(within(60, || has_said("vdb has synced ready")));
        pause(8);

        // The only fault is that the ssh connection dies with the last reply in it. The pauses aim it.
        limit_links(site, 30)?;
        migrate_by_hand(site)?;
        await_migrating(site, "ash")?;
        birch.shell("systemctl kill --kill-whom=main --signal=STOP libvirtd")?;
        limit_links(site, 100_000)?;
        ensure!(within(20, || state(ash, "web").starts_with("paused")));
        pause(1);
        let ssh =
            ash.shell("pgrep --parent $(systemctl show --value -p MainPID libvirtd) -x ssh")?;
        ash.shell(&format!("kill -STOP {ssh}"))?;
        birch.shell("systemctl kill --kill-whom=main --signal=CONT libvirtd")?;
        await_arrival(site)?;
        ensure!(
            !writes_within(site, "web", "vda", 10),
            "DEFECT: the new guest writes although its source may still resume"
        );
        ash.shell(&format!("kill -KILL {ssh}"))?;
        ensure!(within(60, || state(birch, "web") == "absent"));
        ensure!(writes_within(site, "web", "vda", 30));

        ash.shell(
            "qemu-img create -q -f raw /srv/images/signal.raw 1M
             virsh attach-disk web /srv/images/signal.raw vdc --subdriver raw --live",
        )?;
        ensure!(within(30, || has_said("the last write has ended")));
        let text = console(site, "web");
        let said = text.lines().filter(|it| !it.starts_with("synced vda"));
        eprintln!("the guests say: {:#?}", Vec::from_iter(said.map(str::trim)));
        ensure!(
            has_said("vdb has synced plugged") && !has_said("vdb has synced vda-has-failed"),
            "DEFECT: each guest was left with one disk"
        );
        ash.shell("virsh destroy web; virsh start web")?;
        ensure!(within(60, || {
            console(site, "web").matches("vdb has synced ready").count() == 2
        }));
        let text = console(site, "web");
        let files = text.lines().rfind(|it| it.starts_with("vdb has:"));
        let files = files.unwrap_or_default().trim();
        ensure!(
            files.contains("plugged") && !files.contains("vda-has-failed"),
            "DEFECT: both guests have written vdb. After a reboot {files}"
        );
        Ok(())
    })
}

/// The source is cut off in the last step of a plain `virsh migrate`, and resumes its guest. An operator
/// finds the VM running on both hosts, and destroys the old one before the network heals. The controllers
/// are down meanwhile, so none of them sees the source fall silent.
#[test]
#[ignore = "scripts/defects runs it"]
fn a_resumed_source_that_is_destroyed_is_not_taken_for_a_success() -> Result<()> {
    Site::run(|site| {
        let controllers = |verb: &str| {
            let command = format!("systemctl {verb} tidewater-controller");
            (HOSTS.iter()).try_for_each(|host| site.host(host).shell(&command).map(drop))
        };
        let begin = || {
            migrate_by_hand(site)?;
            await_migrating(site, "ash")?;
            controllers("stop")
        };
        end_a_resumed_source(site, begin, "virsh destroy web", || controllers("start"))
    })
}

/// The controllers run, but the operator undefines the domain too.
#[test]
#[ignore = "scripts/defects runs it"]
fn a_resumed_source_that_is_undefined_is_not_taken_for_a_success() -> Result<()> {
    undefine_a_resumed_source(migrate_by_hand)
}

/// The same in a migration that Tidewater has ordered.
#[test]
#[ignore = "scripts/defects runs it"]
fn a_move_whose_resumed_source_is_undefined_is_not_taken_for_a_success() -> Result<()> {
    undefine_a_resumed_source(order_migration)
}

fn undefine_a_resumed_source(migrate: fn(&Site) -> Result<()>) -> Result<()> {
    Site::run(|site| {
        let begin = || migrate(site);
        end_a_resumed_source(site, begin, "virsh destroy web; virsh undefine web", || {
            Ok(())
        })
    })
}

/// The source's libvirt service is down too, so nothing sees the old guest resume.
#[test]
#[ignore = "scripts/defects runs it"]
fn a_source_that_resumed_unwatched_is_not_taken_for_a_success() -> Result<()> {
    resume_unwatched(migrate_by_hand)
}

/// The same in a migration that Tidewater has ordered.
#[test]
#[ignore = "scripts/defects runs it"]
fn a_move_whose_source_resumed_unwatched_is_not_taken_for_a_success() -> Result<()> {
    resume_unwatched(order_migration)
}

/// The source's log ends with an earlier migration, and its file system has been full since.
#[test]
#[ignore = "scripts/defects runs it"]
fn an_earlier_migration_in_a_full_log_is_not_taken_for_a_success() -> Result<()> {
    resume_unwatched_after(FILL_LOGS, migrate_by_hand)
}

/// The same, but the service has lost its run directory when it is back, as it has after a reboot.
#[test]
#[ignore = "scripts/defects runs it"]
fn an_earlier_migration_in_a_full_log_is_not_taken_for_a_success_after_a_reboot() -> Result<()> {
    let forget = "unit=/etc/systemd/system/tidewater-libvirt.service.d; mkdir -p $unit
        printf '[Service]\\nExecStopPost=/bin/rm -rf /run/tidewater-libvirt\\n' >$unit/forget.conf
        systemctl daemon-reload";
    resume_unwatched_after(&format!("{FILL_LOGS}\n{forget}"), migrate_by_hand)
}

const FILL_LOGS: &str = "mount -t tmpfs -o size=4k logs /var/log/libvirt/qemu
    printf '%4034s\\n2027-01-05 10:00:09.000+0000: shutting down, reason=migrated\\n' '' \\
        >/var/log/libvirt/qemu/web.log";

fn resume_unwatched(migrate: fn(&Site) -> Result<()>) -> Result<()> {
    resume_unwatched_after("true", migrate)
}

/// `preparation` is run on ash before the VM starts.
fn resume_unwatched_after(preparation: &str, migrate: fn(&Site) -> Result<()>) -> Result<()> {
    Site::run(|site| {
        site.host("ash").shell(preparation)?;
        let service = |verb: &str| {
            let command = format!("systemctl {verb} tidewater-libvirt");
            site.host("ash").shell(&command).map(drop)
        };
        let begin = || {
            migrate(site)?;
            await_migrating(site, "ash")?;
            service("stop")
        };
        end_a_resumed_source(site, begin, "virsh destroy web; virsh undefine web", || {
            service("start")
        })
    })
}

/// The control of the last story: a migration by hand succeeds while the source's service is down. Its guest is
/// paused, so that no write of it decides the verdict, and it must not boot anew.
#[test]
#[ignore = "scripts/defects runs it"]
fn a_source_that_migrated_unwatched_is_taken_for_a_success() -> Result<()> {
    Site::run(|site| {
        let (ash, birch) = (site.host("ash"), site.host("birch"));
        let web = site.start_vm("web", "ash", &["web"])?;
        await_definition(site, "web")?;
        for (from, to, options) in [(ash, "birch", "--undefinesource"), (birch, "cedar", "")] {
            from.shell(&format!(
                "systemctl stop tidewater-libvirt; virsh suspend web
                 virsh migrate --live --p2p --persistent {options} web qemu+ssh://{to}/system
                 systemctl start tidewater-libvirt"
            ))?;
            let is_there = || operate(site, "vm show web").is_ok_and(|it| it["host"] == to);
            ensure!(
                within(60, is_there),
                "DEFECT: the migration to {to} is not believed"
            );
            site.host(to).shell("virsh resume web")?;
            ensure!(writes_within(site, "web", "vda", 30));
        }
        web.wait_for_boot(1)
    })
}

/// Cuts ash off in the last step of the migration that `begin` starts, and runs `end` there once the old
/// guest has synced more files. The new guest must not write after that, unless it has booted anew.
/// `recover` runs once the network has healed.
fn end_a_resumed_source(
    site: &Site,
    begin: impl FnOnce() -> Result<()>,
    end: &str,
    recover: impl FnOnce() -> Result<()>,
) -> Result<()> {
    let (ash, birch) = (site.host("ash"), site.host("birch"));
    let web = site.start_vm("web", "ash", &["web"])?;
    await_definition(site, "web")?;
    limit_links(site, 30)?;
    begin()?;
    await_migrating(site, "ash")?;
    // The pause of libvirtd only aims the cut.
    birch.shell("systemctl kill --kill-whom=main --signal=STOP libvirtd")?;
    limit_links(site, 100_000)?;
    ensure!(within(20, || state(ash, "web").starts_with("paused")));
    pause(1);
    cut_off(site, "ash")?;
    birch.shell("systemctl kill --kill-whom=main --signal=CONT libvirtd")?;
    await_arrival(site)?;
    let at_switch = last_synced(site, "web", "vda");
    ensure!(
        within(90, || last_synced(site, "web", "vda") > at_switch + 20),
        "the old guest has not resumed"
    );
    ash.shell(end)?;
    let synced = last_synced(site, "web", "vda");

    // Both guests print to one log. A version that comes a second time is the new guest's.
    let repeated = || {
        let text = console(site, "web");
        let line = format!("synced vda {}", at_switch + 5);
        text.lines().filter(|it| it.trim() == line).count() > 1
    };
    ensure!(!repeated(), "the new guest has written during the cut");
    site.containers().network().heal()?;
    recover()?;
    within(60, || repeated() || web.boots().is_ok_and(|it| it > 1));
    ensure!(
        !repeated(),
        "DEFECT: the old guest synced version {synced}. The new one was then kept, and wrote from the \
         cache that it had at version {at_switch}"
    );
    eprintln!("{}", operate(site, "vm show web")?);
    Ok(())
}
