//! Migrations whose verdicts harm a guest, or that never end.

use anyhow::{Result, ensure};
use tidewater_hypervisors::{HOSTS, Site};

use crate::tools::*;

/// A data disk is taken from `web` and plugged into `db` on the same host, as docs/libvirt.md says. It
/// keeps its label, so the verdict on a migration of `web` detaches it from the host on which `db` runs.
#[test]
#[ignore = "scripts/defects runs it"]
fn another_vm_that_was_given_one_of_the_disks_is_not_fenced() -> Result<()> {
    Site::run(|site| {
        let ash = site.host("ash");
        site.start_vm("web", "ash", &["web", "data"])?;
        let db = site.start_vm("db", "ash", &["db"])?;
        ash.shell("virsh destroy web; virsh detach-disk web vdb --config; virsh start web")?;
        operate(site, "disk attach data --host ash")?;
        ash.shell(
            "echo \"<disk type='vhostuser' device='disk'><driver name='qemu' type='raw'/><source \
             type='unix' path='/var/lib/tidewater/vhost/data.sock'><reconnect enabled='yes' \
             timeout='1'/></source><target dev='vdb' bus='virtio'/></disk>\" |
             virsh attach-device db /dev/stdin --live --config",
        )?;
        // This guest looks for disks only as it boots. A reset keeps its QEMU, and runs no hook.
        ash.shell("virsh reset db")?;
        ensure!(writes_within(site, "db", "vdb", 60));
        let alerts = site.cli().alerts()?.len();

        let code = attempt(site, "vm move web --to birch --wait", 60);
        pause(5);
        let what = format!(
            "with {alerts} alerts before, `vm move web` exited {code} and has fenced a disk of db"
        );
        or_defect(db.boots().map(drop), &what)
    })
}

/// The destination's libvirtd hangs just before the migration is ordered.
#[test]
#[ignore = "scripts/defects runs it"]
fn a_migration_to_a_libvirt_that_hangs_can_be_called_off() -> Result<()> {
    Site::run(|site| {
        let (ash, birch) = (site.host("ash"), site.host("birch"));
        let web = site.start_vm("web", "ash", &["web"])?;
        birch.shell("systemctl kill --kill-whom=main --signal=STOP libvirtd")?;
        let id = operate(site, "vm move web --to birch")?["id"].clone();
        let id = id.as_str().unwrap_or_default().to_owned();
        pause(15);
        eprintln!("{}", operate(site, "vm show web")?["machine"]);
        attempt(site, &format!("evacuation cancel {id}"), 15);
        pause(5);
        let code = attempt(site, "vm move web --to cedar --wait", 75);
        let shown = operate(site, "vm show web")?;
        eprintln!(
            "{:?}",
            ash.shell("virsh domjobinfo web; pgrep -a 'ssh|virsh'")
        );
        ensure!(
            code == 0,
            "DEFECT: the cancelled migration to birch has not ended, and a move to cedar exited \
             {code} (124 means that it did not end). `vm show` says {}",
            shown["machine"]
        );
        web.wait_for_boot(1)
    })
}

/// The destination's libvirtd hangs just after it has answered the source's probe.
#[test]
#[ignore = "scripts/defects runs it"]
fn a_migration_to_a_libvirt_that_hangs_after_its_answer_can_be_called_off() -> Result<()> {
    call_off_a_migration_that_is_connecting("true")
}

/// The same, where the hosts' libvirt daemons connect to each other directly.
#[test]
#[ignore = "scripts/defects runs it"]
fn a_migration_without_ssh_to_a_libvirt_that_hangs_can_be_called_off() -> Result<()> {
    call_off_a_migration_that_is_connecting(
        r#"echo 'auth_tcp = "none"' >>/etc/libvirt/libvirtd.conf
        echo 'LIBVIRT_OPTIONS=--unencrypted-migration --peer-uri qemu+tcp://{address}/system' >>/etc/tidewater/agent.conf
        systemctl stop tidewater-libvirt libvirtd
        systemctl start libvirtd-tcp.socket libvirtd tidewater-libvirt"#,
    )
}

/// Runs `setup` on every host first.
fn call_off_a_migration_that_is_connecting(setup: &str) -> Result<()> {
    Site::run(|site| {
        site.on_every_host(setup)?;
        let (ash, birch) = (site.host("ash"), site.host("birch"));
        let web = site.start_vm("web", "ash", &["web"])?;
        hold_before(ash, "migrate", 1)?;
        let id = operate(site, "vm move web --to birch")?["id"].clone();
        let id = id.as_str().unwrap_or_default().to_owned();
        await_held(ash)?;
        birch.shell("systemctl kill --kill-whom=main --signal=STOP libvirtd")?;
        release(ash)?;
        pause(5);
        attempt(site, &format!("evacuation cancel {id}"), 15);
        pause(5);
        let code = attempt(site, "vm move web --to cedar --wait", 75);
        ensure!(
            code == 0,
            "DEFECT: the cancelled migration to birch has not ended, and a move to cedar exited \
             {code} (124 means that it did not end). `vm show` says {}",
            operate(site, "vm show web")?["machine"]
        );
        web.wait_for_boot(1)
    })
}

/// The destination dies in the last step of a migration, and the source's libvirtd restarts while it
/// waits for the reply. libvirt then leaves the guest paused, for whoever knows that it runs nowhere else.
#[test]
#[ignore = "scripts/defects runs it"]
fn a_guest_that_a_failed_migration_left_paused_runs_again() -> Result<()> {
    Site::run(|site| {
        let (ash, birch) = (site.host("ash"), site.host("birch"));
        let web = site.start_vm("web", "ash", &["web"])?;
        limit_links(site, 30)?;
        order_migration(site)?;
        await_migrating(site, "ash")?;
        birch.shell("systemctl kill --kill-whom=main --signal=STOP libvirtd")?;
        limit_links(site, 100_000)?;
        ensure!(within(20, || state(ash, "web").starts_with("paused")));
        pause(1);
        site.containers().cut_power(birch)?;
        ash.shell("systemctl kill --kill-whom=main --signal=KILL libvirtd")?;
        site.containers().restore_power(birch)?;
        site.await_hosts()?;

        let is_writing = writes_within(site, "web", "vda", 60);
        let states = HOSTS.map(|host| state(site.host(host), "web"));
        eprintln!("{:?}", operate(site, "evacuation list"));
        ensure!(
            is_writing,
            "DEFECT: a minute after both hosts are back, the guest is still stopped: {states:?}, with \
             {} alerts. `vm show` says {}",
            site.cli().alerts()?.len(),
            operate(site, "vm show web")?["machine"]
        );
        web.wait_for_boot(1)
    })
}

/// birch has an old definition of the VM, as a plain `virsh migrate` or a `virsh start` elsewhere leaves
/// behind. A migration to birch has been ordered, but the source's service has just died.
/// docs/libvirt.md says that the start of a VM which runs on another host is refused at once.
#[test]
#[ignore = "scripts/defects runs it"]
fn a_boot_at_the_destination_is_not_taken_for_the_migration() -> Result<()> {
    Site::run(|site| {
        let (ash, birch) = (site.host("ash"), site.host("birch"));
        let web = site.start_vm("web", "ash", &["web"])?;
        let shared = site.containers().shared_directory().join("old.xml");
        let shared = shared.display();
        ash.shell(&format!("virsh dumpxml --inactive web >{shared}"))?;
        birch.shell(&format!("virsh define {shared}"))?;
        await_definition(site, "web")?;
        ash.shell("systemctl stop tidewater-libvirt")?;
        operate(site, "vm move web --to birch")?;
        pause(12);
        eprintln!("{}", operate(site, "vm show web")?["machine"]);
        web.wait_for_more()?;
        let started = birch.shell("virsh start web");
        eprintln!("the second boot: {started:?}");
        pause(10);
        eprintln!("{}", operate(site, "vm show web")?);
        or_defect(
            web.wait_for_boot(1),
            "a second boot was let in while the VM ran on ash",
        )
    })
}

/// The mark is taken from a survey, which may be a second old.
#[test]
#[ignore = "scripts/defects runs it"]
fn a_change_to_autostart_just_before_a_move_is_kept() -> Result<()> {
    Site::run(|site| {
        site.start_vm("web", "ash", &["web"])?;
        await_definition(site, "web")?;
        for (from, to, flag) in [("ash", "birch", "--disable"), ("birch", "ash", "")] {
            pause(3);
            (site.host(from)).shell(&format!("virsh autostart web {flag}"))?;
            operate(site, &format!("vm move web --to {to} --wait"))?;
            let marked = (site.host(to)).shell("virsh list --autostart --name | grep -x web");
            ensure!(
                marked.is_ok() == flag.is_empty(),
                "DEFECT: the move has undone `virsh autostart web {flag}`"
            );
        }
        Ok(())
    })
}

/// Only the source's service knows of the change, and it restarts during the migration.
#[test]
#[ignore = "scripts/defects runs it"]
fn a_change_to_autostart_is_kept_if_the_sources_service_restarts() -> Result<()> {
    Site::run(|site| {
        site.start_vm("web", "ash", &["web"])?;
        await_definition(site, "web")?;
        for (from, to, flag) in [("ash", "birch", "--disable"), ("birch", "ash", "")] {
            pause(3);
            limit_links(site, 30)?;
            (site.host(from)).shell(&format!("virsh autostart web {flag}"))?;
            let ordered = operate(site, &format!("vm move web --to {to}"))?;
            await_migrating(site, from)?;
            (site.host(from)).shell("systemctl restart tidewater-libvirt")?;
            limit_links(site, 100_000)?;
            let id = ordered["id"].as_str().unwrap_or_default();
            operate(site, &format!("evacuation show {id} --wait"))?;
            let marked = (site.host(to)).shell("virsh list --autostart --name | grep -x web");
            ensure!(
                marked.is_ok() == flag.is_empty(),
                "DEFECT: the move has undone `virsh autostart web {flag}`"
            );
        }
        Ok(())
    })
}

/// The task that marks the domain for autostart is skipped if the destination's service is silent.
#[test]
#[ignore = "scripts/defects runs it"]
fn autostart_is_kept_if_the_destinations_service_is_away() -> Result<()> {
    Site::run(|site| {
        let birch = site.host("birch");
        site.start_vm("web", "ash", &["web"])?;
        await_definition(site, "web")?;
        pause(3);
        limit_links(site, 30)?;
        operate(site, "vm move web --to birch")?;
        await_migrating(site, "ash")?;
        birch.shell("systemctl stop tidewater-libvirt")?;
        limit_links(site, 100_000)?;
        pause(15);
        birch.shell("systemctl start tidewater-libvirt")?;
        ensure!(within(60, || state(birch, "web").starts_with("running")));
        let marked = "virsh list --autostart --name | grep -x web";
        ensure!(
            within(15, || birch.shell(marked).is_ok()),
            "DEFECT: the VM has arrived on birch without its mark for autostart"
        );
        Ok(())
    })
}

/// docs/libvirt.md: a domain with a writable disk on a block device is not moved while it is shut off.
#[test]
#[ignore = "scripts/defects runs it"]
fn a_domain_with_a_lun_is_not_moved_while_it_is_shut_off() -> Result<()> {
    Site::run(|site| {
        let ash = site.host("ash");
        site.start_vm("web", "ash", &["web"])?;
        ash.shell(
            "virsh destroy web
             virsh attach-disk web /dev/sdb sda --type lun --sourcetype block --targetbus scsi --config",
        )?;
        pause(3);
        let code = attempt(site, "vm move web --to birch --wait", 20);
        ensure!(
            state(site.host("birch"), "web") == "absent",
            "DEFECT: the move exited {code}, and the domain now names birch's /dev/sdb"
        );
        Ok(())
    })
}

/// libvirt does not sync the directory of its definitions. The destination loses power just after the
/// move, and the source has undefined the domain.
#[test]
#[ignore = "scripts/defects runs it"]
fn a_definition_outlives_a_power_cut_just_after_a_move() -> Result<()> {
    Site::run(|site| {
        let birch = site.host("birch");
        // On a real host, neither the disks nor etcd share a journal with libvirt's files.
        birch.shell("systemctl stop tidewater-controller etcd")?;
        let web = site.start_vm("web", "ash", &["web"])?;
        await_definition(site, "web")?;
        site.host("ash").shell(
            "virsh migrate --live --persistent --undefinesource web qemu+ssh://birch/system",
        )?;
        site.containers().cut_power(birch)?;
        site.containers().restore_power(birch)?;
        site.await_hosts()?;
        pause(20);
        let shown = operate(site, "vm show web")?;
        ensure!(
            !site.hosts_defining(&web)?.is_empty() || shown["machine"]["has_definition"] == true,
            "DEFECT: no host has the domain, and the registry has deleted its definition: {shown}"
        );
        Ok(())
    })
}

/// A paused VM is migrated. Before it has run, its new host saves its memory and restores it, as at a reboot of that
/// host, and it is migrated once more.
#[test]
fn a_vm_that_arrived_paused_goes_on_after_it_is_saved_and_restored() -> Result<()> {
    Site::run(|site| {
        site.start_vm("web", "ash", &["web"])?;
        site.host("ash").shell("virsh suspend web")?;
        operate(site, "vm move web --to birch --wait")?;
        (site.host("birch")).shell("virsh managedsave web && virsh start web")?;
        operate(site, "vm move web --to cedar --wait")?;
        site.host("cedar").shell("virsh resume web")?;
        ensure!(
            writes_within(site, "web", "vda", 30),
            "DEFECT: the resumed VM does not write. It says {:?}",
            console(site, "web").lines().last()
        );
        Ok(())
    })
}
