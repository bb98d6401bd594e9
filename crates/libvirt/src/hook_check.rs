//! Makes sure that libvirt runs the hook.
//!
//! Invariant: this host's libvirt is reported as usable only once it has been seen to call the hook.
//!
//! libvirt looks for hooks only as it starts or reloads, and it ignores a reload while it is starting. Say that the package
//! is installed just then. Adoptions still work, but nothing refuses a boot from a disk that lacks its guest's writes.
//! So the service asks libvirt for a domain that the hook refuses, and has libvirt reloaded if the hook was not called.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use tokio::process::Command;
use tokio::time::{Instant, timeout};

use crate::config::Host;
use crate::metadata::REFUSAL;
use crate::virsh::{Outcome, Virsh};

/// The name of the transient domain that is asked for. Its kernel does not exist, so it never gets a hypervisor.
const DOMAIN: &str = "tidewater-hook-check";
/// The first pause between two checks, which doubles up to the second. Both are judgements.
const FIRST_PAUSE: Duration = Duration::from_millis(500);
const PAUSE_MAX: Duration = Duration::from_secs(300);
const RELOAD_TIMEOUT: Duration = Duration::from_secs(5);

fn proof(host: &Host) -> PathBuf {
    host.run_dir.join("hook-was-called")
}

/// Notes that libvirt has called the hook for `vm`, if that is the domain of a check.
pub(crate) fn note_call(host: &Host, vm: &str) {
    if vm == DOMAIN {
        let _unproved = fs::create_dir_all(&host.run_dir).and_then(|()| fs::write(proof(host), ""));
    }
}

#[derive(Debug)]
pub(crate) struct HookCheck {
    problem: Option<String>,
    /// There is none once the hook has been called. A libvirt that starts later finds the hook by itself.
    due: Option<Instant>,
    pause: Duration,
}

impl HookCheck {
    /// The check of the libvirt at `uri`. Only the driver for QEMU has this hook.
    pub(crate) fn new(uri: &str) -> Self {
        Self {
            problem: None,
            due: uri.starts_with("qemu").then(Instant::now),
            pause: FIRST_PAUSE,
        }
    }

    /// Checks again if that is due, and says what is wrong. libvirt must just have answered.
    pub(crate) async fn problem(&mut self, host: &Host, virsh: &Virsh) -> Option<String> {
        if self.due.is_some_and(|due| Instant::now() >= due) {
            let mut checked = check(host, virsh).await;
            if checked.is_err() {
                reload().await;
                checked = check(host, virsh).await;
            }
            self.problem = checked.err().map(|answer| {
                tracing::warn!(answer, "libvirt does not run Tidewater's hook");
                format!(
                    "it does not run the hook /etc/libvirt/hooks/qemu.d/tidewater. A trial ended with: {answer}"
                )
            });
            self.due = (self.problem.is_some()).then(|| Instant::now() + self.pause);
            self.pause = PAUSE_MAX.min(self.pause * 2);
        }
        self.problem.clone()
    }
}

/// Fails with libvirt's answer, unless it has called the hook.
async fn check(host: &Host, virsh: &Virsh) -> Outcome<()> {
    let mut answer = String::new();
    let _absent = fs::remove_file(proof(host));
    // A host may have only one of the two.
    for kind in ["kvm", "qemu"] {
        let xml = format!(
            "<domain type='{kind}'><name>{DOMAIN}</name><memory unit='MiB'>16</memory>\
             <os><type>hvm</type><kernel>/nonexistent</kernel></os></domain>"
        );
        let xml = REFUSAL.put(&xml, "this is only a check that libvirt runs the hook");
        let create = [
            "create",
            "--paused",
            "--autodestroy",
            "--file",
            "/dev/stdin",
        ];
        let created = (virsh.run_with_input(&create, &xml.expect("it is well formed"))).await;
        if proof(host).exists() {
            return Ok(());
        }
        answer = created.unwrap_or_else(|why| why);
    }
    Err(answer)
}

/// Has libvirt look for hooks again. That leaves its guests alone.
async fn reload() {
    tracing::info!("reloading libvirt, so that it finds the hook");
    for unit in ["libvirtd", "virtqemud"] {
        let mut command = Command::new("systemctl");
        let reloaded = command.args(["reload", unit]).kill_on_drop(true).output();
        let _not_running = timeout(RELOAD_TIMEOUT, reloaded).await;
    }
}
