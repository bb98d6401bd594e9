//! One order reboots every host, although each runs VMs, a controller and a member of etcd.

use anyhow::{Context, Result, ensure};
use tidewater_hypervisors::{HOSTS, Site};
use tidewater_rig::{Run, TIMEOUT};

use crate::checks::{await_home, ensure_uninterrupted, operate};

#[test]
fn every_host_patches_and_reboots_itself_from_one_order_while_the_vms_keep_running() -> Result<()> {
    Site::run(|site| {
        let web = site.start_vm("web", "ash", &["web-root", "web-data"])?;
        let db = site.start_vm("db", "birch", &["db"])?;
        operate(site, "standby add db --to cedar --sync")?;
        let boot_ids = || HOSTS.map(|host| site.host(host).boot_id().ok());
        let (before, generation) = (boot_ids(), operate(site, "status")?["generation"].clone());
        site.on_every_host(
            r#"printf '#!/bin/sh -e\n[ -z "$(virsh list --name)" ]\necho patched >>/root/patches\n' >/etc/tidewater/patch
               chmod +x /etc/tidewater/patch
               systemctl enable --now tidewater-patcher"#,
        )?;

        // Only the rule for etcd keeps these hosts from going down together.
        let rollout = operate(
            site,
            "rollout start --no-reboot --all --max-out 3 --canary 0 --return",
        )?;
        let id = rollout["id"].as_str().context("no id")?;
        site.cli()
            .with_timeout(5 * TIMEOUT)
            .run(&["rollout", "show", id, "--wait"])?;

        let after = boot_ids();
        ensure!(
            (before.iter().zip(&after)).all(|(before, after)| after.is_some() && before != after)
        );
        site.on_every_host(r#"[ "$(cat /root/patches)" = patched ]"#)?;

        // This command returns before its reboot has begun.
        let again = ". /etc/profile; tidewater rollout start --host cedar --max-out 1 --keep-standbys --return \
            --expect-reboot --exec 'ssh $TIDEWATER_HOST systemd-run sh -c \\\"sleep 2\\; reboot\\\"'";
        let workstation = site.boot_workstation()?;
        workstation
            .command("timeout")?
            .args(["600", "sh", "-c", again])
            .run()?;
        ensure!(
            Some(site.host("cedar").boot_id()?) != after[2],
            "cedar was done before its reboot"
        );

        ensure!(
            operate(site, "status")?["generation"] == generation,
            "etcd has lost its majority"
        );
        for (vm, home) in [(&web, "ash"), (&db, "birch")] {
            await_home(site, vm, |host| host == home)?;
            ensure_uninterrupted(vm)?;
            site.check_after_cold_boot(vm)?;
        }
        Ok(())
    })
}
