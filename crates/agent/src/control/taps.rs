//! Tells from a machine's network interfaces whether it runs a VM.

use std::fs;
use std::path::Path;
use std::time::Duration;

/// The time between two looks. It is a judgement.
pub(super) const INTERVAL: Duration = Duration::from_secs(1);
/// `IFF_TAP` and `IFF_VNET_HDR`. Hypervisors set both, whereas a VPN sets at most one.
const VM_TAP_FLAGS: u32 = 0x4002;

/// Whether this machine runs a VM.
pub(super) fn find() -> bool {
    has_vm("/sys/class/net".as_ref())
}

/// Whether a hypervisor holds one of the `interfaces` open.
fn has_vm(interfaces: &Path) -> bool {
    let mut entries = fs::read_dir(interfaces).into_iter().flatten().flatten();
    entries.any(|entry| is_vms(&entry.path()))
}

fn is_vms(interface: &Path) -> bool {
    let read = |name| fs::read_to_string(interface.join(name)).unwrap_or_default();
    let flags = u32::from_str_radix(read("tun_flags").trim().trim_start_matches("0x"), 16);
    let is_tap = flags.is_ok_and(|it| it & VM_TAP_FLAGS == VM_TAP_FLAGS);
    (is_tap || interface.join("macvtap").exists()) && read("carrier").trim() == "1"
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_hypervisors_tap_that_is_in_use_counts() {
        for (flags, carrier, is_vm) in [
            ("0x5002", 1, true),
            ("0x5802", 0, false),
            ("0x1002", 1, false),
            ("0x5001", 1, false),
        ] {
            let interfaces = tempfile::tempdir().unwrap();
            let tap = interfaces.path().join("tap0");
            fs::create_dir(&tap).unwrap();
            fs::write(tap.join("tun_flags"), format!("{flags}\n")).unwrap();
            fs::write(tap.join("carrier"), format!("{carrier}\n")).unwrap();
            assert_eq!(has_vm(interfaces.path()), is_vm, "{flags}");
        }
    }
}
