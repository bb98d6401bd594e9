//! Hosts that run a domain which has none of Tidewater's disks.

use anyhow::{Context, Result, ensure};
use tidewater_rig::{Role, TIMEOUT, http};

use super::run_with_libvirt;
use crate::harness::{ClusterExt, three_hosts};

#[test]
fn a_host_is_safe_only_if_its_libvirt_service_has_just_found_no_running_domain() -> Result<()> {
    run_with_libvirt(three_hosts()?.tls(false), |cluster, libvirt| {
        let controller = cluster.with_role(Role::Controller).next().context("none")?;
        let is_safe = |host: &str| {
            let request = format!("GET /v1/hosts/{host}");
            let shown = http(controller.listen_address(), &request, "", TIMEOUT)?;
            ensure!(shown.contains("safe_to_power_off"), shown);
            Ok(shown.contains(r#""safe_to_power_off":true"#))
        };
        cluster.operate("host wait ash --safe")?;
        libvirt.kill_service("ash");
        libvirt.put_definition("foreign", "ash", "")?;
        libvirt.virsh("ash", "start --domain foreign")?;
        ensure!(!is_safe("ash")?, "an old report was believed");

        controller.restart()?;
        cluster.operate("host wait birch --safe")?;
        ensure!(!is_safe("ash")?, "a new leader took silence for no domain");

        libvirt.virsh("ash", "destroy --domain foreign")?;
        libvirt.start_service("ash", "")?;
        cluster.operate("host wait ash --safe").map(drop)
    })
}
