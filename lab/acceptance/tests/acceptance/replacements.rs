//! A standby is promoted while an evacuation is seeding its replacement.

use std::os::unix::fs::MetadataExt;
use std::thread;

use anyhow::{Result, ensure};
use tidewater_acceptance::{Connection, Layout};
use tidewater_rig::{StandbyState, TIMEOUT, have_root, wait_for, wait_until};

use crate::harness::{ClusterExt, MIB, run_scenario, three_hosts};
use crate::kept_copies::write_mark;
use crate::rollbacks::{NEW, OLD, add_standby, connect};

/// What the overtaken owner writes to the second sector. It is never acknowledged.
const LATE: [u8; 512] = [9; 512];

#[test]
fn a_standbys_replacement_serves_no_late_write_of_an_overtaken_owner() -> Result<()> {
    if !have_root() {
        return Ok(());
    }
    // The slow link keeps the replacement seeding for some seconds.
    let hosts = three_hosts()?.args("ash", &["--uplink", "80Mbit"]);
    run_scenario(hosts.namespaces(), |cluster| {
        cluster.disk_with("db", "ash", Layout::scattered(128 * MIB, 64 * MIB))?;
        write_mark(cluster, "db", "ash", OLD)?;
        add_standby(cluster, "--sync")?;
        let guest = connect(cluster, "ash", "db")?;
        cluster.cli().evacuate(&["--host", "birch"])?;
        let replacement = wait_for("the replacement to receive data", TIMEOUT, || {
            let image = cluster.image("db", "cedar")?;
            ensure!(image.metadata()?.blocks() * 512 > MIB);
            Ok(image)
        })?;
        cluster.partition(&["ash"], &["birch", "controller-0"])?;
        cluster.partition(&["birch"], &["cedar"])?;
        cluster.operate("standby promote db")?;
        write_mark(cluster, "db", "birch", NEW)?;
        let late_write = thread::spawn(move || guest.write(512, &LATE));

        let assert_no_late_write = |host: &str| {
            let copy = Connection::open(&cluster.node(host).copy_uri("db"));
            let sector = copy.and_then(|copy| copy.read(512, 512));
            assert!(
                !sector.is_ok_and(|sector| sector[..] == LATE),
                "{host} serves a point that the disk never had"
            );
        };
        wait_until("the replacement to be discarded", TIMEOUT, || {
            assert_no_late_write("cedar");
            Ok(!replacement.exists())
        })?;

        cluster.heal()?;
        let reply = late_write.join().expect("the write is answered");
        ensure!(reply.is_err(), "the overtaken owner acknowledged a write");
        let mark = wait_for("a standby that equals the disk", TIMEOUT, || {
            assert_no_late_write("cedar");
            let disk = cluster.cli().disk("db")?;
            let standby = disk.standby.as_ref();
            let is_current = standby.is_some_and(|it| it.state == StandbyState::Current);
            ensure!(is_current, "{disk:?}");
            cluster.cli().disk_verify("db")?;
            // The evacuation may move the disk at any time, so the read counts only if it has not.
            let owner = Connection::open(&cluster.node(&disk.owner).copy_uri("db"))?;
            let mark = owner.read(0, 512)?[0];
            ensure!(cluster.cli().disk("db")?.epoch == disk.epoch, "it moved");
            Ok(mark)
        })?;
        assert_eq!(mark, NEW);
        ["ash", "birch", "cedar"]
            .into_iter()
            .for_each(assert_no_late_write);
        Ok(())
    })
}
