//! Stopping, rebooting and removing hosts.

use std::time::Duration;

use anyhow::{Result, ensure};
use tidewater_acceptance::{Connection, Layout, Pattern};
use tidewater_rig::{
    Cluster, FileSystem, Node, PowerLoss, StandbyState, TIMEOUT, have_root, wait_for, wait_until,
};

use crate::harness::{ClusterExt, GIB, MIB, run_scenario, three_hosts, with_cluster};

/// The file system is mounted anew and the link is renewed, so nothing outlives it but files.
fn reboot(node: &Node, is_clean: bool) -> Result<()> {
    if is_clean {
        ensure!(node.stop()?.success(), "{} did not exit 0", node.name());
    }
    node.cut_power(PowerLoss::Total)?;
    node.start()
}

fn with_power_switches(scenario: impl FnOnce(&Cluster) -> Result<()>) -> Result<()> {
    if !have_root() {
        return Ok(());
    }
    run_scenario(three_hosts()?.file_systems(FileSystem::Ext4, GIB), scenario)
}

#[test]
fn sigterm_under_load_makes_every_acknowledged_write_durable() -> Result<()> {
    with_power_switches(|cluster| {
        let guest = cluster.small_disk("db", "ash")?;
        // This guest never flushes, and any error ends it.
        let mut writing = guest.start(&cluster.node("birch").follow_uri("db"), Pattern::Random)?;
        reboot(cluster.node("ash"), true)?;
        writing.wait_for_more()?;
        cluster.operate("standby add db --to cedar")?;
        cluster
            .cli()
            .wait_for_standby("db", StandbyState::Current)?;
        reboot(cluster.node("ash"), true)?;
        writing.wait_for_more()?;
        writing.stop()?;
        cluster.ensure_owner("db", "ash", &guest)
    })
}

/// Even comparing by hash would send 1/256 of the data, so the bound rules that out too.
#[test]
fn neither_a_reboot_nor_growth_reseeds_a_standby() -> Result<()> {
    with_power_switches(|cluster| {
        let guest = cluster.disk_with("db", "ash", Layout::scattered(GIB, 256 * MIB))?;
        cluster.operate("standby add db --to cedar")?;
        let ash = cluster.node("ash");
        let cedar = cluster.node("cedar");
        let mut stamps = 1..;
        let mut pass_a_write = || {
            let sector = [stamps.next().unwrap_or_default(); 512];
            // Between two of the guest's pieces.
            let write = || Connection::open(&ash.copy_uri("db"))?.write(MIB / 2, &sector);
            wait_for("the owner to serve", TIMEOUT, write)?;
            wait_until("the standby to have a new write", TIMEOUT, || {
                Ok(Connection::open(&cedar.copy_uri("db"))?.read(MIB / 2, 512)? == sector[..])
            })?;
            cluster.cli().wait_for_standby("db", StandbyState::Current)
        };
        pass_a_write()?;
        // A standby is current before the checkpoint that ends its seeding has been saved. This waits for that.
        cluster.operate("disk verify db")?;

        let grow = || cluster.operate("disk resize db --size 2T").map(drop);
        let upsets: [(&Node, &dyn Fn() -> Result<()>); 5] = [
            (cedar, &|| reboot(ash, true)),
            (ash, &|| reboot(cedar, true)),
            (cedar, &|| reboot(ash, false)),
            (ash, &|| reboot(cedar, false)),
            (ash, &grow),
        ];
        for (number, (survivor, upset)) in upsets.into_iter().enumerate() {
            let traffic = || {
                let traffic = survivor.place().traffic()?;
                anyhow::Ok(traffic.sent_bytes + traffic.received_bytes)
            };
            let before = traffic()?;
            upset()?;
            assert_ne!(
                cluster.operate("disk show db")?["standby"]["state"],
                "seeding"
            );
            pass_a_write()?;
            let bytes = traffic()? - before;
            println!("upset {number} cost {bytes} bytes");
            ensure!(
                bytes < guest.layout.filled_bytes() / 256,
                "upset {number} cost {bytes} bytes"
            );
        }
        guest.verify(&cedar.copy_uri("db"))
    })
}

#[test]
fn a_stale_copy_that_was_lost_is_not_offered_and_alarms_nobody() -> Result<()> {
    with_cluster(|cluster| {
        let guest = cluster.small_disk("db", "ash")?;
        cluster.move_to("db", "birch")?;
        cluster.node("ash").wipe()?;
        cluster.node("ash").start()?;
        wait_until("the copy to be struck off", TIMEOUT, || {
            Ok(cluster.cli().disk("db")?.copy_on("ash").is_none())
        })?;
        ensure!(
            cluster
                .refusal("disk recover db --as old --from ash")?
                .contains("no stale copy")
        );
        assert_eq!(cluster.cli().alerts()?.len(), 0);
        ensure!(!cluster.node("ash").log()?.contains("ERROR"));
        cluster.move_to("db", "ash")?;
        cluster.ensure_owner("db", "ash", &guest)
    })
}

#[test]
fn a_command_finds_out_that_its_controller_lost_power_under_it() -> Result<()> {
    with_power_switches(|cluster| {
        // The order must reach the paused host, so that must already be asking for orders.
        cluster.cli().disk_create("first", GIB, "ash")?;
        cluster.node("ash").pause()?;
        // Left to itself, the client's TCP would first ask after 15 s.
        let hasty = cluster.cli().with_timeout(Duration::from_secs(14));
        std::thread::scope(|scope| {
            let creating = scope.spawn(|| hasty.disk_create("db", GIB, "ash"));
            wait_for("the request to arrive", TIMEOUT, || {
                Ok(cluster.cli().disk("db")?)
            })?;
            reboot(cluster.node("controller-0"), false)?;
            cluster.node("ash").resume()?;
            assert_eq!(creating.join().expect("it does not panic")?.owner, "ash");
            Ok(())
        })
    })
}

#[test]
fn a_host_is_removed_only_once_it_is_down_and_owns_nothing() -> Result<()> {
    with_cluster(|cluster| {
        let guest = cluster.small_disk("db", "ash")?;
        cluster.operate("standby add db --to cedar --sync")?;
        cluster
            .cli()
            .wait_for_standby("db", StandbyState::Current)?;
        ensure!(cluster.refusal("host remove ash")?.contains("is up"));
        cluster.node("ash").kill();
        wait_until("ash to be missed", TIMEOUT, || {
            Ok(cluster.refusal("host remove ash")?.contains("still owns"))
        })?;

        cluster.operate("standby promote db")?;
        cluster.operate("host remove ash")?;
        assert!(cluster.cli().hosts()?.iter().all(|host| host.name != "ash"));
        assert!(cluster.cli().disk("db")?.copy_on("ash").is_none());
        assert_eq!(cluster.alert_kinds()?, ["standby_lost"]);

        // If it turns up after all, it joins as any host would, and its old copy serves nobody.
        cluster.node("ash").start()?;
        cluster.wait_until_up()?;
        cluster.ensure_owner("db", "cedar", &guest)?;
        cluster.move_to("db", "ash")?;
        cluster.ensure_owner("db", "ash", &guest)
    })
}
