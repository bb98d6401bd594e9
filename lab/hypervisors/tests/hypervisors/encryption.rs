//! What somebody on the network sees of a VM that migrates.

use std::fs;

use anyhow::{Result, ensure};
use tidewater_hypervisors::Site;
use tidewater_rig::{TIMEOUT, wait_until};

use crate::checks::{await_home, await_stamp, ensure_uninterrupted, operate};

/// The guest keeps thousands of copies of this in its memory.
const PATTERN: &str = "vda holds version";
/// The guest's kernel alone takes more of its memory.
const MIGRATED_MIB_MIN: usize = 20;

#[test]
fn a_guests_memory_is_encrypted_by_default() -> Result<()> {
    Site::run(|site| {
        let web = site.start_vm("web", "ash", &["web"])?;
        let mut capture = site.host("birch").place().command("/usr/bin/python3");
        capture.args(["-c", include_str!("capture.py"), PATTERN]);
        let capture = site.containers().sandbox().spawn("capture", &mut capture)?;
        let count = |word| fs::read_to_string(capture.log()).map(|it| it.matches(word).count());
        wait_until("the capture to begin", TIMEOUT, || {
            Ok(count("listening")? > 0)
        })?;

        operate(site, "vm move web --to birch --wait")?;
        await_home(site, &web, |host| host == "birch")?;
        wait_until("the capture of the memory", TIMEOUT, || {
            Ok(count("MiB")? >= MIGRATED_MIB_MIN)
        })?;
        ensure_uninterrupted(&web)?;
        let found = count("found")?;
        ensure!(found == 0, "{found} packets showed the guest's memory");

        // The capture does find the pattern in a migration that libvirt makes in its own way.
        await_stamp(site, &web, "birch")?;
        (site.host("birch"))
            .shell("virsh migrate --live --p2p web qemu+ssh://ash/system tcp://ash")?;
        wait_until(
            "the pattern to be seen",
            TIMEOUT,
            || Ok(count("found")? > 0),
        )
    })
}
