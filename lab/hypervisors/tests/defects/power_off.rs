//! Hosts that are called safe to power off while libvirt runs a domain there.

use anyhow::{Result, ensure};
use tidewater_hypervisors::{HOSTS, Site};

use crate::tools::*;

#[test]
#[ignore = "scripts/defects runs it"]
fn a_host_whose_service_is_silent_is_not_safe() -> Result<()> {
    Site::run(|site| {
        let ash = site.host("ash");
        let bystander = start_bystander(ash, "accounts")?;
        pause(3);
        ensure!(attempt(site, "host wait ash --safe", 5) != 0);
        ash.shell("systemctl stop tidewater-libvirt")?;
        let code = attempt(site, "host wait ash --safe", 25);
        ensure!(state(ash, &bystander).starts_with("running"));
        ensure!(
            code != 0,
            "DEFECT: `host wait ash --safe` exited 0 while a domain runs on ash"
        );
        Ok(())
    })
}

/// Patching a rack reboots controllers, so a change of leader is part of the procedure.
#[test]
#[ignore = "scripts/defects runs it"]
fn a_new_leader_does_not_call_a_host_safe_too_soon() -> Result<()> {
    Site::run(|site| {
        let bystander = start_bystander(site.host("ash"), "accounts")?;
        pause(3);
        let code = std::thread::scope(|scope| {
            let waiting = scope.spawn(|| attempt(site, "host wait ash --safe", 70));
            for host in HOSTS.iter().cycle().take(12) {
                pause(5);
                if waiting.is_finished() {
                    break;
                }
                eprintln!("the controller on {host} restarts");
                site.host(host)
                    .shell("systemctl restart tidewater-controller")?;
            }
            anyhow::Ok(waiting.join().expect("it does not panic"))
        })?;
        ensure!(state(site.host("ash"), &bystander).starts_with("running"));
        ensure!(
            code != 0,
            "DEFECT: `host wait ash --safe` exited 0 after a change of leader, while a domain runs on ash"
        );
        Ok(())
    })
}

/// Under `LC_ALL=C`, `virsh list` prints such a name with escapes, which no other command accepts.
#[test]
#[ignore = "scripts/defects runs it"]
fn a_name_that_is_not_ascii_does_not_blind_the_service() -> Result<()> {
    Site::run(|site| {
        let (ash, cedar) = (site.host("ash"), site.host("cedar"));
        site.start_vm("web", "ash", &["web"])?;
        let bystander = start_bystander(ash, "büro")?;
        pause(3);
        let moved = attempt(site, "vm move web --to birch --wait", 30);
        eprintln!("{}", operate(site, "vm show web")?["machine"]);
        // The second half needs a host on which Tidewater has nothing.
        let second = start_bystander(cedar, "büro")?;
        pause(3);
        let safe = attempt(site, "host wait cedar --safe", 10);
        ensure!(state(ash, &bystander).starts_with("running"));
        ensure!(state(cedar, &second).starts_with("running"));
        ensure!(
            moved == 0 && safe != 0,
            "DEFECT: beside a domain named büro, `vm move --wait` exited {moved} (124 means that it \
             did not end), and `host wait --safe` exited {safe} for a host that runs such a domain"
        );
        Ok(())
    })
}
