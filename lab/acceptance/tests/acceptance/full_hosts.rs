//! A host whose file system another program has filled: its alerts, its guests, and the way out.

use std::fs::{self, File};
use std::os::unix::net::UnixStream;

use anyhow::{Context, Result, ensure};
use tidewater_acceptance::{Connection, Guest, Pattern};
use tidewater_device::Request;
use tidewater_rig::{
    Cluster, FileSystem, Role, StandbyState, TIMEOUT, have_root, http, image, wait_for, wait_until,
};

use crate::harness::{ClusterExt, GIB, MIB, run_scenario, three_hosts};
use crate::kept_copies::{await_no_alerts, write_mark};

/// XFS cannot be much smaller.
const DRIVE_BYTES: u64 = 320 * MIB;
/// The guest of [`ClusterExt::small_disk`] never writes to the 16 MiB from here on.
const UNUSED: u64 = GIB / 2 + MIB;
/// Where the scenarios keep 4 MiB of their own data.
const USED: u64 = UNUSED + 8 * MIB;

fn on_drives(kind: FileSystem, scenario: impl FnOnce(&Cluster) -> Result<()>) -> Result<()> {
    if !have_root() {
        return Ok(());
    }
    run_scenario(three_hosts()?.file_systems(kind, DRIVE_BYTES), scenario)
}

/// Makes the disk `db` on `ash`, with data at [`USED`].
fn disk_with_data(cluster: &Cluster) -> Result<Guest> {
    let guest = cluster.small_disk("db", "ash")?;
    write(cluster, "db", USED, 4 * MIB, 1)?;
    Ok(guest)
}

fn write(cluster: &Cluster, disk: &str, offset: u64, bytes: u64, fill: u8) -> Result<()> {
    let uri = cluster.node("ash").follow_uri(disk);
    let connection = wait_for("the disk to serve", TIMEOUT, || Connection::open(&uri))?;
    connection.write(offset, &vec![fill; usize::try_from(bytes)?])?;
    connection.execute(Request::Flush).map(drop)
}

/// Waits for an alert of this kind, and returns its message.
fn alert(cluster: &Cluster, kind: &str) -> Result<String> {
    wait_for(kind, TIMEOUT, || {
        let alerts = cluster.cli().alerts()?;
        let found = alerts.iter().find(|alert| alert.kind == kind);
        Ok(found
            .with_context(|| format!("{alerts:?}"))?
            .message
            .clone())
    })
}

/// Fills the file system of `host`, and then frees `bytes` again.
fn fill_all_but(cluster: &Cluster, host: &str, bytes: u64) -> Result<()> {
    let spared = cluster.node(host).import_dir().join("spared");
    fs::write(&spared, vec![1; usize::try_from(bytes)?])?;
    File::open(&spared)?.sync_all()?;
    cluster.node(host).fill_file_system()?;
    Ok(File::create(&spared)?.sync_all()?)
}

/// The other program takes whatever is free again before each step.
fn evacuate_a_full_host(cluster: &Cluster) -> Result<()> {
    let ash = cluster.node("ash");
    let guest = disk_with_data(cluster)?;
    ash.fill_file_system()?;
    let job = cluster.hold("db", "birch")?;

    ash.fill_file_system()?;
    let connection = Connection::open(&ash.copy_uri("db"))?;
    let refusal = connection
        .write(UNUSED, &vec![2; 1 << 20])
        .err()
        .context("no room, yet taken")?;
    ensure!(format!("{refusal:#}").contains("space"), "{refusal:#}");
    write(cluster, "db", USED, 4 * MIB, 3)?;
    connection.execute(Request::Zero {
        offset: USED,
        length: MIB,
        fua: true,
    })?;

    ash.fill_file_system()?;
    connection.write(USED + MIB, &[4; 4096])?;
    ash.kill();
    ash.fill_file_system()?;
    ash.start()?;
    let read = || Connection::open(&ash.copy_uri("db"))?.read(USED + MIB, 4096);
    let last_write = wait_for("the owner to serve", TIMEOUT, read)?;
    ensure!(last_write == [4; 4096][..], "a kill lost a write");
    guest.verify(&ash.copy_uri("db"))?;

    ash.fill_file_system()?;
    let source = cluster.image("db", "ash")?;
    cluster.cli().move_complete(&job.id, &["--wait"])?;
    image::ensure_identical(&source, &cluster.image("db", "birch")?)?;
    cluster.ensure_owner("db", "birch", &guest)?;

    cluster.operate("disk discard-copy db --host ash")?;
    wait_until("the old copy to be deleted", TIMEOUT, || {
        Ok(!source.exists())
    })
}

#[test]
fn a_full_ext4_host_serves_restarts_and_is_evacuated() -> Result<()> {
    on_drives(FileSystem::Ext4, evacuate_a_full_host)
}

#[test]
fn a_full_xfs_host_serves_restarts_and_is_evacuated() -> Result<()> {
    on_drives(FileSystem::Xfs, evacuate_a_full_host)
}

#[test]
fn a_guest_finds_its_socket_after_a_restart_on_a_full_host() -> Result<()> {
    on_drives(FileSystem::Xfs, |cluster| {
        let ash = cluster.node("ash");
        cluster.small_disk("db", "ash")?;
        let attached = cluster.operate("disk attach db --host ash")?;
        let socket = attached["socket"].as_str().context("no socket")?;
        ash.kill();
        ash.fill_file_system()?;
        ash.start()?;
        wait_for("the socket", TIMEOUT, || Ok(UnixStream::connect(socket)?)).map(drop)
    })
}

#[test]
fn a_host_raises_an_alert_before_it_is_full_and_another_when_it_is() -> Result<()> {
    on_drives(FileSystem::Ext4, |cluster| {
        fill_all_but(cluster, "ash", 16 * MIB)?;
        let message = alert(cluster, "host_space_low")?;
        ensure!(message.contains("tidewater evacuate --host ash"), message);

        cluster.node("ash").fill_file_system()?;
        let message = alert(cluster, "host_full")?;
        ensure!(message.contains("tidewater evacuate --host ash"), message);

        cluster.node("ash").free_file_system()?;
        wait_until("the alerts to clear", TIMEOUT, || {
            Ok(cluster.cli().alerts()?.is_empty())
        })
    })
}

#[test]
fn a_host_without_free_inodes_raises_an_alert_and_its_disk_can_leave() -> Result<()> {
    on_drives(FileSystem::Ext4, |cluster| {
        let guest = cluster.small_disk("db", "ash")?;
        let junk = cluster.node("ash").import_dir();
        let create = |number: u32| File::create(junk.join(number.to_string()));
        let error = (0..).find_map(|number| create(number).err());
        ensure!(error.is_some_and(|error| error.kind() == std::io::ErrorKind::StorageFull));
        alert(cluster, "host_full")?;
        cluster.move_to("db", "birch")?;
        cluster.ensure_owner("db", "birch", &guest)
    })
}

#[test]
fn a_copy_that_cannot_be_opened_is_not_called_missing() -> Result<()> {
    run_scenario(three_hosts()?, |cluster| {
        let ash = cluster.node("ash");
        let guest = cluster.small_disk("db", "ash")?;
        let state = cluster.image("db", "ash")?.with_file_name("state");
        let put_aside = state.with_extension("aside");
        ash.kill();
        fs::rename(&state, &put_aside)?;
        fs::create_dir(&state)?;
        ash.start()?;
        let message = alert(cluster, "copy_error")?;
        ensure!(
            message.contains("cannot be opened: Is a directory"),
            message
        );
        let alerts = cluster.cli().alerts()?;
        ensure!(!format!("{alerts:?}").contains("missing"), "{alerts:?}");

        fs::remove_dir(&state)?;
        fs::rename(&put_aside, &state)?;
        cluster.ensure_owner("db", "ash", &guest)
    })
}

#[test]
fn a_move_stops_short_of_filling_its_destination_so_that_the_guests_there_can_write() -> Result<()>
{
    on_drives(FileSystem::Ext4, |cluster| {
        cluster.small_disk("neighbour", "birch")?;
        let guest = cluster.small_disk("db", "ash")?;
        let job = cluster.hold("db", "birch")?;
        fill_all_but(cluster, "birch", 12 * MIB)?;
        write(cluster, "db", UNUSED, 16 * MIB, 1)?;
        wait_until("the move to wait for space", TIMEOUT, || {
            let error = cluster.cli().move_show(&job.id)?.error;
            Ok(error.is_some_and(|error| error.contains("No space")))
        })?;
        write(cluster, "neighbour", UNUSED, 2 * MIB, 1)?;

        cluster.node("birch").free_file_system()?;
        cluster.cli().move_complete(&job.id, &["--wait"])?;
        cluster.ensure_owner("db", "birch", &guest)
    })
}

#[test]
fn a_recovery_stops_short_of_filling_its_host() -> Result<()> {
    on_drives(FileSystem::Ext4, |cluster| {
        cluster.cli().disk_create("db", 32 * MIB, "ash")?;
        (0..4).try_for_each(|part| write(cluster, "db", part * 4 * MIB, 4 * MIB, 1))?;
        cluster.operate("standby add db --to birch")?;
        cluster
            .cli()
            .wait_for_standby("db", StandbyState::Current)?;
        // The image would fit, but would leave too little to the guests there.
        fill_all_but(cluster, "birch", 18 * MIB)?;
        let refusal = cluster.operate("disk recover db --as new").err();
        let refusal = format!("{:#}", refusal.context("the host has been filled")?);
        ensure!(refusal.contains("too little free space"), refusal);

        cluster.node("birch").free_file_system()?;
        cluster.operate("disk recover db --as second").map(drop)
    })
}

#[test]
fn a_full_sync_standby_does_not_stop_the_guest_and_catches_up_when_space_returns() -> Result<()> {
    on_drives(FileSystem::Xfs, |cluster| {
        let guest = cluster.small_disk("db", "ash")?;
        cluster.operate("standby add db --to birch --sync")?;
        cluster
            .cli()
            .wait_for_standby("db", StandbyState::Current)?;
        let mut writing = guest.start(&cluster.node("ash").copy_uri("db"), Pattern::FlushHeavy)?;
        cluster.node("birch").fill_file_system()?;
        write(cluster, "db", UNUSED, 4 * MIB, 1)?;
        cluster.cli().wait_for_standby("db", StandbyState::Behind)?;
        writing.wait_for_more()?;
        writing.stop()?;

        cluster.node("birch").free_file_system()?;
        cluster
            .cli()
            .wait_for_standby("db", StandbyState::Current)?;
        cluster.cli().disk_verify("db")?;
        guest.verify(&cluster.node("birch").copy_uri("db"))
    })
}

#[test]
fn a_full_sync_standby_is_not_shown_as_promotable_and_its_promotion_gives_up() -> Result<()> {
    on_drives(FileSystem::Xfs, |cluster| {
        let guest = cluster.small_disk("db", "ash")?;
        cluster.operate("standby add db --to birch --sync")?;
        cluster
            .cli()
            .wait_for_standby("db", StandbyState::Current)?;
        let writing = guest.start(&cluster.node("ash").follow_uri("db"), Pattern::FlushHeavy)?;
        cluster.node("birch").fill_file_system()?;
        // This write returns only once the owner has dropped the standby.
        write(cluster, "db", UNUSED, 4 * MIB, 1)?;
        let shown = cluster.operate("disk show db")?;

        let mut promotion = cluster.begin("standby promote db")?;
        wait_until("the promotion to end", TIMEOUT, || {
            Ok(promotion.try_wait()?.is_some())
        })?;
        assert_eq!(promotion.wait()?.code(), Some(1));
        assert_eq!(shown["standby"]["can_promote"], false);
        writing.stop()?;
        cluster.ensure_owner("db", "ash", &guest)
    })
}

/// Fills the controller's file system, and makes changes until one fails for lack of space.
fn fill_store(cluster: &Cluster) -> Result<()> {
    cluster.node("controller-0").fill_file_system()?;
    // The store's file has some unused pages, which the first changes take.
    let failure = (0..1000)
        .find_map(|number| {
            cluster
                .operate(&format!("disk create d{number} --size 1M --host ash"))
                .err()
        })
        .context("the store never ran out of space")?;
    ensure!(format!("{failure:#}").contains("space"), failure);
    Ok(())
}

#[test]
fn a_controller_whose_store_was_full_says_so_and_recovers_by_itself() -> Result<()> {
    on_drives(FileSystem::Ext4, |cluster| {
        let guest = cluster.small_disk("db", "ash")?;
        let controller = cluster.with_role(Role::Controller).next().context("none")?;
        let health = || http(controller.listen_address(), "GET /healthz", "", TIMEOUT);
        fill_store(cluster)?;
        wait_until(
            "the health check to fail",
            TIMEOUT,
            || Ok(health().is_err()),
        )?;
        alert(cluster, "registry_unhealthy")?;

        controller.free_file_system()?;
        wait_until("the health check to pass", TIMEOUT, || Ok(health().is_ok()))?;
        cluster.move_to("db", "birch")?;
        await_no_alerts(cluster)?;
        cluster.ensure_owner("db", "birch", &guest)
    })
}

#[test]
fn a_store_that_was_full_holds_no_roll_call_which_a_dead_standby_would_block() -> Result<()> {
    on_drives(FileSystem::Ext4, |cluster| {
        cluster.small_disk("db", "ash")?;
        cluster.operate("standby add db --to birch --sync")?;
        cluster
            .cli()
            .wait_for_standby("db", StandbyState::Current)?;
        let controller = cluster.node("controller-0");
        fill_store(cluster)?;
        cluster.node("birch").kill();
        controller.free_file_system()?;
        // The owner answers this write only once the registry has dropped the standby.
        write_mark(cluster, "db", "ash", 7)
    })
}
