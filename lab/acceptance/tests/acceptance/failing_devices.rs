//! A device that rejects writes for a while, under a file system that stays mounted.

use anyhow::{Result, ensure};
use tidewater_acceptance::Connection;
use tidewater_device::Request;
use tidewater_rig::{DeviceFault, FileSystem, Operation, TIMEOUT, have_root, wait_until};

use crate::harness::{MIB, run_scenario, three_hosts};

#[test]
fn a_guest_is_dropped_after_a_failed_sync_that_the_state_file_could_not_record() -> Result<()> {
    if !have_root() {
        return Ok(());
    }
    let hosts = three_hosts()?
        .namespaces()
        .file_systems(FileSystem::Ext4, 512 * MIB);
    run_scenario(hosts.faulty_devices(), |cluster| {
        let ash = cluster.node("ash");
        cluster.cli().disk_create("db", 16 * MIB, "ash")?;
        let guest = Connection::open(&cluster.node("birch").follow_uri("db"))?;
        guest.write(0, &[1; 4096])?;
        guest.execute(Request::Flush)?;

        ash.break_device(DeviceFault::FailingIn(Operation::Write, ash.data_files()?))?;
        guest.write(0, &[2; 4096])?;
        ensure!(
            guest.execute(Request::Flush).is_err(),
            "the device took the write"
        );
        wait_until("the copy to be closed", TIMEOUT, || {
            Ok(ash.log()?.contains("closed uncleanly"))
        })?;
        ash.drop_caches()?;
        ash.repair_device()?;

        wait_until("ash to serve again", TIMEOUT, || {
            Ok(ash.log()?.contains("serving epoch=2"))
        })?;
        ensure!(
            guest.execute(Request::Flush).is_err(),
            "a flush hid the loss of a write"
        );
        Ok(())
    })
}
