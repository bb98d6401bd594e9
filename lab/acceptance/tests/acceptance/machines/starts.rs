//! What the hook does when an operator, or a host that boots, starts or migrates a domain.

use std::fs;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tidewater_rig::{Role, StandbyState, TIMEOUT, wait_for, wait_until};

use super::{Libvirt, run_with_libvirt, with_libvirt};
use crate::harness::{ClusterExt, three_hosts};

impl Libvirt<'_> {
    /// Defines a domain whose only disk has its name, and is on vhost-user.
    pub(super) fn define_on_vhost(&self, vm: &str, host: &str) -> Result<()> {
        let socket = self
            .cluster
            .node(host)
            .data_dir()
            .join(format!("vhost/{vm}.sock"));
        let disk = format!(
            "<disk type='vhostuser'><source path='{}'/></disk>",
            socket.display()
        );
        self.put_definition(vm, host, &disk)
    }

    pub(super) fn refused_start(&self, vm: &str, host: &str) -> Result<String> {
        let refusal = self.virsh(host, &format!("start --domain {vm}")).err();
        Ok(refusal.context("the domain started")?.to_string())
    }
}

#[test]
fn a_plain_start_attaches_the_disks_and_is_refused_while_the_vm_runs_elsewhere() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        cluster.operate("disk create web --size 64M --host cedar")?;
        libvirt.define_on_vhost("web", "ash")?;
        libvirt.define_on_vhost("web", "birch")?;
        libvirt.virsh("ash", "start --domain web")?;
        let refusal = libvirt.refused_start("web", "birch")?;
        ensure!(refusal.contains("web is already running on ash"), refusal);
        ensure!(cluster.operate("disk show web")?["attached"] == json!(["ash"]));
        libvirt.await_shown("web", |shown| shown["disk_hosts"] == json!(["ash"]))?;

        libvirt.save("web", "ash")?;
        let refusal = libvirt.refused_start("web", "birch")?;
        ensure!(refusal.contains("has saved its memory on ash"), refusal);
        libvirt.virsh("ash", "managedsave-remove --domain web")?;
        libvirt.virsh("birch", "start --domain web")?;
        let disk = cluster.operate("disk show web")?;
        ensure!(disk["attached"] == json!(["birch"]) && disk["fenced"] == json!([]));
        libvirt.await_shown("web", |shown| shown["disk_hosts"] == json!(["birch"]))?;

        libvirt.kill_service("birch");
        cluster.node("birch").kill();
        wait_until("birch to be down", TIMEOUT, || {
            Ok(libvirt
                .refused_start("web", "ash")?
                .contains("may still be running there"))
        })
    })
}

#[test]
fn saved_memory_is_never_resumed_after_the_vm_has_run_elsewhere() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        cluster.operate("disk create web --size 64M --host cedar")?;
        libvirt.define_on_vhost("web", "ash")?;
        libvirt.define_on_vhost("web", "birch")?;
        libvirt.virsh("ash", "start --domain web")?;
        libvirt.save("web", "ash")?;
        // The state is also unknown until the first report that has this domain.
        libvirt.await_shown("web", |shown| shown["machine"]["state"] != "unknown")?;
        libvirt.kill_service("ash");
        libvirt.await_shown("web", |shown| shown["machine"]["state"] == "unknown")?;
        let refusal = libvirt.refused_start("web", "birch")?;
        ensure!(refusal.contains("may have saved its memory"), refusal);

        cluster.operate("disk attach web --host birch --force")?;
        libvirt.virsh("birch", "start --domain web")?;
        libvirt.start_service("ash", "--memory 4G")?;
        wait_until("the old domain to be removed", TIMEOUT, || {
            Ok(!libvirt.has("web", "ash", "stored"))
        })
    })
}

#[test]
fn a_vm_whose_domain_has_vanished_does_not_boot_while_its_last_host_cannot_be_asked() -> Result<()>
{
    with_libvirt(|cluster, libvirt| {
        cluster.operate("disk create web --size 64M --host cedar")?;
        libvirt.define_on_vhost("web", "ash")?;
        libvirt.define_on_vhost("web", "birch")?;
        libvirt.virsh("ash", "start --domain web")?;
        libvirt.await_shown("web", |shown| shown["machine"]["has_definition"] == true)?;
        libvirt.virsh("ash", "undefine --domain web")?;
        libvirt.virsh("ash", "destroy --domain web")?;
        libvirt.await_shown("web", |shown| shown["machine"]["state"] == "undefined")?;
        // Another VM shows when the service is missed.
        libvirt.boot("db", "ash", &["db"], "ash")?;
        libvirt.kill_service("ash");
        libvirt.await_shown("db", |shown| shown["machine"]["state"] == "unknown")?;

        let refusal = libvirt.refused_start("web", "birch")?;

        ensure!(refusal.contains("does not report"), refusal);
        libvirt.start_service("ash", "--memory 4G")?;
        // The hook waits only a second after a start that it has put off, and says to try again.
        wait_for("the start", TIMEOUT, || {
            libvirt.virsh("birch", "start --domain web")
        })
    })
}

#[test]
fn of_two_starts_at_the_same_moment_at_most_one_succeeds() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        for host in ["ash", "birch"] {
            libvirt.set(host, "one-at-a-time", true)?;
        }
        for vm in ["a", "b", "c", "d"] {
            cluster.operate(&format!("disk create {vm} --size 64M --host cedar"))?;
            libvirt.define_on_vhost(vm, "ash")?;
            libvirt.define_on_vhost(vm, "birch")?;
            let start = |host| {
                libvirt
                    .command(host)
                    .args(["start", "--domain", vm])
                    .spawn()
            };
            let (mut one, mut other) = (start("ash")?, start("birch")?);
            ensure!(one.wait()?.success() != other.wait()?.success());
        }
        Ok(())
    })
}

#[test]
fn the_disks_follow_a_plain_migration_unless_that_is_turned_off() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        libvirt.boot("web", "ash", &["web-root", "web-data"], "ash")?;
        libvirt.migrate("web", "ash", "birch")?;
        libvirt.write("web", "birch", 2)?;
        libvirt.await_only_on("web", "birch", "running")?;

        libvirt.start_service("cedar", "--no-follow")?;
        libvirt.migrate("web", "birch", "cedar")?;
        libvirt.await_vm("web", "cedar", "running")?;

        // The stored definition named the first host's exports, and is kept valid.
        libvirt.virsh("cedar", "destroy --domain web")?;
        wait_until("the domain to boot", TIMEOUT, || {
            libvirt.virsh("cedar", "start --domain web").map(|()| true)
        })?;
        libvirt.write("web", "cedar", 3)?;
        let shown = cluster.operate("vm show web")?;
        ensure!(shown["disk_hosts"] == json!(["birch"]) && shown["moving"].is_null());
        cluster.operate("vm move web --wait")?;
        libvirt.await_only_on("web", "cedar", "running")
    })
}

#[test]
fn an_autostart_that_finds_no_controller_fails_soon_and_is_made_up_for() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        libvirt.define("web", "ash", &["web"], "ash")?;
        libvirt.virsh("ash", "autostart --domain web")?;
        libvirt.put_definition("foreign", "ash", "")?;
        let controller = cluster.with_role(Role::Controller).next().context("none")?;
        controller.kill();
        let refusal = libvirt.refused_start("web", "ash")?;
        ensure!(refusal.contains("cannot give web its disks yet"), refusal);
        libvirt.virsh("ash", "start --domain foreign")?;

        controller.start()?;
        libvirt.await_vm("web", "ash", "running")?;
        libvirt.write("web", "ash", 1)
    })
}

#[test]
fn a_vm_restarts_elsewhere_and_its_old_host_may_not_boot_it_until_it_migrates_back() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        libvirt.boot("web", "ash", &["web"], "ash")?;
        libvirt.virsh("ash", "autostart --domain web")?;
        cluster.operate("standby add web --to cedar --sync")?;
        cluster
            .cli()
            .wait_for_standby("web", StandbyState::Current)?;
        libvirt.start_service("ash", "--memory 4G")?;
        // A report does not count if its survey began before the service had its first orders.
        wait_until("the registry to have the mark", TIMEOUT, || {
            let file = cluster
                .sandbox()
                .path(&format!("backup-{}", fastrand::u64(..)));
            cluster.operate(&format!("registry backup {}", file.display()))?;
            let stored = fs::read_to_string(file)?;
            Ok(stored.contains(r#""autostart":true"#))
        })?;
        ensure!(
            cluster
                .refusal("vm restart web --host cedar")?
                .contains("is up")
        );

        libvirt.kill_service("ash");
        cluster.node("ash").kill();
        fs::remove_file(libvirt.path("ash", "web/live"))?;
        cluster.operate("standby promote web")?;
        wait_until("ash to be down", TIMEOUT, || {
            cluster.operate("vm restart web --host cedar").map(|_| true)
        })?;
        libvirt.await_vm("web", "cedar", "running")?;
        ensure!(libvirt.has("web", "cedar", "autostart"));
        libvirt.write("web", "cedar", 2)?;

        cluster.node("ash").start()?;
        let refusal = libvirt.refused_start("web", "ash")?;
        ensure!(refusal.contains("web now belongs on cedar"), refusal);
        libvirt.start_service("ash", "--memory 4G")?;
        libvirt.await_only_on("web", "cedar", "running")?;
        cluster.operate("vm move web --to ash --wait")?;
        libvirt.await_only_on("web", "ash", "running")?;
        libvirt.write("web", "ash", 3)
    })
}

#[test]
fn a_domain_that_was_started_without_the_hook_becomes_a_vm() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        cluster.operate("disk create web --size 64M --host cedar")?;
        cluster.operate("disk attach web --host ash")?;
        libvirt.define_on_vhost("web", "ash")?;
        fs::copy(
            libvirt.path("ash", "web/stored"),
            libvirt.path("ash", "web/live"),
        )?;
        libvirt.await_vm("web", "ash", "running").map(drop)
    })
}

#[test]
fn only_the_certificate_of_a_hosts_libvirt_service_attaches_disks_there() -> Result<()> {
    run_with_libvirt(three_hosts()?.tls(true), |cluster, libvirt| {
        cluster.operate("disk create web --size 64M --host cedar")?;
        libvirt.define_on_vhost("web", "ash")?;
        let hook = fs::read_to_string(libvirt.path("ash", "hook"))?;
        let own = cluster.issue("libvirt", "ash")?.display().to_string();
        for (role, name) in [("host", "ash"), ("libvirt", "birch"), ("operator", "ash")] {
            let other = cluster.issue(role, name)?.display().to_string();
            fs::write(libvirt.path("ash", "hook"), hook.replace(&own, &other))?;
            ensure!(
                libvirt
                    .refused_start("web", "ash")?
                    .contains("may not POST")
            );
        }
        let service = cluster.cli().with_identity(own.as_ref());
        ensure!(service.disks().is_err_and(|error| error.is_refusal()));

        fs::write(libvirt.path("ash", "hook"), hook)?;
        cluster.operate("host revoke ash")?;
        libvirt.refused_start("web", "ash")?;
        ensure!(cluster.operate("disk show web")?["attached"] == json!([]));
        let log = cluster.sandbox().log_path("libvirt-ash");
        wait_until("the service to be cut off", TIMEOUT, || {
            Ok(fs::read_to_string(&log)?.contains("cannot report"))
        })
    })
}
