//! Evacuations that are returned, and what their hosts may go through in between.
//!
//! A return sends the blocks that its owner has recorded, and audits the rest. If it has no such record, it compares hashes,
//! which are a 256th of the data, and sends the blocks that differ.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tidewater_acceptance::{Connection, Guest, Layout, Pattern};
use tidewater_device::Request;
use tidewater_rig::{
    Builder, Cluster, Evacuation, FileSystem, MoveState, PowerLoss, Role, StandbyState, TIMEOUT,
    have_root, wait_for, wait_until,
};

use crate::harness::{
    ClusterExt, MIB, active_move, finish, run_scenario, three_hosts, with_cluster,
};
use crate::in_sync::{InSync, with_sync_standbys};

const SIZE_BYTES: u64 = 64 * MIB;
/// What a move of an idle disk may send besides hashes and data.
const FRAMING_BYTES: u64 = 12 << 10;
/// What it may send to say where each block of data belongs.
const SPAN_BYTES: u64 = 16;

fn layout() -> Layout {
    Layout::scattered(SIZE_BYTES, 16 * MIB)
}

/// Runs `scenario` on hosts that can lose power and be reverted, with their devices' caches.
fn with_devices(scenario: impl FnOnce(&Cluster) -> Result<()>) -> Result<()> {
    if !have_root() {
        return Ok(());
    }
    run_scenario(on_devices()?, scenario)
}

fn on_devices() -> Result<Builder> {
    let hosts = three_hosts()?.namespaces();
    Ok(hosts
        .file_systems(FileSystem::Ext4, 512 * MIB)
        .faulty_devices())
}

/// Imports an image on ash as the disk `db`, and returns its path and its guest.
fn import(cluster: &Cluster) -> Result<(PathBuf, Guest)> {
    let path = cluster.node("ash").import_dir().join("db.raw");
    File::create(&path)?.set_len(SIZE_BYTES)?;
    File::open(cluster.node("ash").import_dir())?.sync_all()?;
    let disk = cluster.cli().disk_import("db", &path, "ash")?;
    Ok((path, Guest::install(layout(), &disk.attach_uri)?))
}

/// Empties ash while `guest` writes without flushing, and returns the evacuation's id.
fn evacuate(cluster: &Cluster, guest: &Guest) -> Result<String> {
    let writing = guest.start(&cluster.node("cedar").follow_uri("db"), Pattern::Random)?;
    let evacuation = cluster.cli().evacuate(&["--host", "ash", "--wait"])?;
    writing.stop()?;
    Ok(evacuation.id)
}

fn owner(cluster: &Cluster) -> Result<String> {
    Ok(cluster.cli().disk("db")?.owner)
}

/// Has `guest` write and trim for a moment, and flushes that.
fn change(cluster: &Cluster, guest: &Guest) -> Result<()> {
    let uri = cluster.node(&owner(cluster)?).copy_uri("db");
    let connection = wait_for("the owner", TIMEOUT, || Connection::open(&uri))?;
    guest.start(&uri, Pattern::Overlapping)?.stop()?;
    connection.execute(Request::Flush).map(drop)
}

fn return_and_wait(cluster: &Cluster, id: &str) -> Result<Evacuation> {
    cluster.wait_until_up()?;
    Ok(cluster
        .cli()
        .json(&["evacuation", "return", id, "--wait"])?)
}

/// Brings a copy of the idle disk `db` back to ash by `bring_back`, which returns how many bytes that took.
/// Those must be no more than the blocks that differed, and the hashes of the disk's data.
fn ensure_only_changes_are_sent(
    cluster: &Cluster,
    bring_back: impl FnOnce() -> Result<u64>,
) -> Result<()> {
    let old = fs::read(cluster.image("db", "ash")?)?;
    ensure_only_changes_to(&[old], cluster, bring_back)
}

/// Like [`ensure_only_changes_are_sent`], for the blocks that differ from any of the `old` contents.
///
/// The record of a retired standby begins at its last checkpoint, up to a second before it was retired. If a guest was
/// writing then, the contents from before that guest began are therefore among them.
fn ensure_only_changes_to(
    old: &[Vec<u8>],
    cluster: &Cluster,
    bring_back: impl FnOnce() -> Result<u64>,
) -> Result<()> {
    let source = cluster.image("db", &owner(cluster)?)?;
    let source = File::open(source)?;
    let owner = cluster.node(&owner(cluster)?);
    let audits = || anyhow::Ok(owner.log()?.matches("has passed its audit").count());
    let audits_before = audits()?;
    let sent = bring_back()?;
    let new = fs::read(cluster.image("db", "ash")?)?;
    let differs = |(number, new): &(usize, &[u8])| {
        (old.iter()).any(|old| old.chunks(4096).nth(*number).unwrap_or(&[0; 4096]) != *new)
    };
    let changed = new.chunks(4096).enumerate().filter(differs).count() as u64;
    let hashes = source.metadata()?.blocks() * 512 / 256;
    let allowed = changed * (4096 + SPAN_BYTES) + hashes + FRAMING_BYTES;
    println!("{sent} of {allowed} bytes were sent, for {changed} blocks that differed");
    ensure!(sent <= allowed, "more than the changes were sent");
    let is_checked = sent >= hashes / 2 || audits()? > audits_before;
    ensure!(is_checked, "the old image was neither compared nor audited");
    Ok(())
}

/// Like [`return_and_wait`], for a return that must send only what has changed.
fn return_with_only_changes(cluster: &Cluster, id: &str) -> Result<()> {
    cluster.wait_until_up()?;
    ensure_only_changes_are_sent(cluster, || {
        let job = return_and_wait(cluster, id)?.moves.pop();
        Ok(job.context("the return has no move")?.bytes_sent)
    })
}

/// Returns the standby of `db` to its old `image` on ash, which must be sent only what has changed, and promotes it.
fn return_standby_with_only_changes(
    cluster: &Cluster,
    id: &str,
    image: &Path,
    before: Vec<u8>,
) -> Result<()> {
    cluster.wait_until_up()?;
    ensure_only_changes_to(&[before, fs::read(image)?], cluster, || {
        ensure!(return_and_wait(cluster, id)?.moves.is_empty());
        ensure!(standby_host(cluster)? == "ash");
        (cluster.cli()).wait_for_standby("db", StandbyState::Current)?;
        let received = bytes_from_peers(cluster, "ash")?;
        // This also brings into the image what the standby has only staged.
        cluster.operate("standby promote db")?;
        Ok(received)
    })
}

/// Asks the kernel what `host` has received on its open connections from other agents. No report counts
/// a standby's bytes.
fn bytes_from_peers(cluster: &Cluster, host: &str) -> Result<u64> {
    let address = cluster.node(host).listen_address().to_string();
    let sockets = Command::new("ss")
        .args(["-tni", "src", &address])
        .output()?;
    let sockets = String::from_utf8(sockets.stdout)?;
    let words = sockets.split_whitespace();
    let counts = words.filter_map(|word| word.strip_prefix("bytes_received:"));
    counts.map(|count| Ok(count.parse::<u64>()?)).sum()
}

/// Checks that ash owns the disk and has every byte right.
fn ensure_returned(cluster: &Cluster, guest: &Guest) -> Result<()> {
    cluster.ensure_owner("db", "ash", guest)?;
    guest.verify_whole_disk(&cluster.node("ash").copy_uri("db"))
}

/// Kills ash, and waits until it is shown as down.
fn kill_ash(cluster: &Cluster) -> Result<()> {
    cluster.node("ash").kill();
    wait_until("ash to be down", TIMEOUT, || {
        Ok(cluster.cli().hosts()?.iter().any(|host| !host.up))
    })
}

fn is_cordoned(cluster: &Cluster, name: &str) -> Result<bool> {
    let hosts = cluster.cli().hosts()?;
    let host = hosts.iter().find(|host| host.name == name);
    Ok(host.context("no such host")?.other["cordoned"] == true)
}

fn is_tracked(cluster: &Cluster) -> Result<bool> {
    let files = cluster.node(&owner(cluster)?).data_files()?;
    Ok(files.iter().any(|path| path.ends_with("log")))
}

fn standby_host(cluster: &Cluster) -> Result<String> {
    let standby = cluster.cli().disk("db")?.standby;
    Ok(standby.context("the disk has no standby")?.host)
}

on_both_registries!(a_vm_returns_under_its_guests_with_only_its_changes);

fn a_vm_returns_under_its_guests_with_only_its_changes(cluster: &Cluster) -> Result<()> {
    let mut guests = Vec::new();
    for disk in ["db", "log", "deleted"] {
        cluster.operate(&format!(
            "disk create {disk} --size 64M --host ash --vm shop"
        ))?;
        let uri = cluster.node("ash").copy_uri(disk);
        guests.push((disk, Guest::install(layout(), &uri)?));
    }
    let old = File::open(cluster.image("db", "ash")?)?;
    let id = cluster.cli().evacuate(&["--host", "ash", "--wait"])?.id;
    cluster.node("ash").restart()?;
    guests.pop();
    cluster.operate("disk delete deleted --force")?;
    let uri = cluster.node("cedar").follow_uri("db");
    let writing = guests[0].1.start(&uri, Pattern::Overlapping)?;

    let returned = return_and_wait(cluster, &id)?;
    writing.stop()?;
    assert!(!is_cordoned(cluster, "ash")?);
    assert_eq!(returned.moves.len(), 2);
    let idle = returned.moves.iter().find(|job| job.disk == "log");
    let hashes_bytes = layout().filled_bytes() / 256;
    let sent = idle.context("log has no move")?.bytes_sent;
    ensure!(sent < hashes_bytes + FRAMING_BYTES, "{sent} bytes");
    // This guest may write more than its disk holds. The next test limits the bytes of a busy disk.
    let new = fs::metadata(cluster.image("db", "ash")?)?;
    ensure!(
        new.ino() == old.metadata()?.ino(),
        "the old image is not used"
    );
    for (disk, guest) in &guests {
        cluster.ensure_owner(disk, "ash", guest)?;
    }
    ensure_returned(cluster, &guests[0].1)?;
    wait_until("tracking to end", TIMEOUT, || Ok(!is_tracked(cluster)?))
}

#[test]
fn a_disk_that_is_written_while_it_returns_is_sent_only_hashes_and_those_writes() -> Result<()> {
    const DATA_BYTES: usize = 16 << 20;
    /// What a write may cost besides its data, since it may have a frame and a checkpoint to itself.
    const WRITE_FRAMING_BYTES: u64 = 256;
    with_cluster(|cluster| {
        cluster.operate("disk create db --size 16M --host ash")?;
        let guest = Connection::open(&cluster.node("cedar").follow_uri("db"))?;
        let mut expected = vec![0; DATA_BYTES];
        fastrand::fill(&mut expected);
        for (number, data) in (0..).zip(expected.chunks(1 << 20)) {
            guest.write(number * MIB, data)?;
        }
        let id = cluster.cli().evacuate(&["--host", "ash", "--wait"])?.id;

        let mut returning = cluster.begin(&format!("evacuation return {id} --wait"))?;
        let mut writes = 0;
        // The guest changes at most a quarter of the disk, so a whole copy cannot pass.
        for (number, block) in (0..).zip(expected.chunks_mut(4096)).step_by(4) {
            fastrand::fill(block);
            guest.write(number * 4096, block)?;
            writes += 1;
            thread::sleep(Duration::from_millis(10));
            if returning.try_wait()?.is_some() {
                break;
            }
        }
        let (_, returned) = finish(returning)?;
        let sent = returned["moves"][0]["bytes_sent"].as_u64();
        let sent = sent.with_context(|| format!("the return has no move: {returned}"))?;
        // A block may be sent once because it was written, and once because its hash differs.
        let allowed =
            2 * writes * (4096 + WRITE_FRAMING_BYTES) + DATA_BYTES as u64 / 256 + FRAMING_BYTES;
        println!("{sent} of {allowed} bytes were sent, for {writes} writes");
        ensure!(sent <= allowed, "more than the changes were sent");
        ensure!(owner(cluster)? == "ash");
        for (number, data) in (0..).zip(expected.chunks(1 << 20)) {
            ensure!(guest.read(number * MIB, 1 << 20)? == data);
        }
        Ok(())
    })
}

#[test]
fn a_return_is_refused_until_its_evacuation_ends_and_happens_only_once() -> Result<()> {
    with_cluster(|cluster| {
        let guest = cluster.disk_with("db", "ash", layout())?;
        let held = cluster.cli().evacuate(&["--host", "ash", "--hold"])?;
        let line = format!("evacuation return {}", held.id);
        assert!(cluster.refusal(&line)?.contains("has not ended"));
        assert!(is_cordoned(cluster, "ash")?);
        cluster
            .cli()
            .move_complete(&held.moves[0].id, &["--wait"])?;
        cluster.operate(&format!("evacuation show {} --wait", held.id))?;

        let old = fs::read(cluster.image("db", "ash")?)?;
        let mut orders = None;
        ensure_only_changes_to(&[old], cluster, || {
            let rivals = [cluster.begin(&line)?, cluster.begin(&line)?];
            let (_, returned) = orders.insert((rivals, return_and_wait(cluster, &held.id)?));
            Ok(returned.moves[0].bytes_sent)
        })?;
        let (rivals, returned) = orders.expect("the disk has returned");
        for rival in rivals {
            let (code, answer) = finish(rival)?;
            assert_eq!(
                (code, answer["id"].as_str()),
                (Some(0), Some(&*returned.id))
            );
        }
        ensure_returned(cluster, &guest)?;
        cluster.refusal(&format!("evacuation return {}", returned.id))?;

        cluster.move_to("db", "cedar")?;
        assert_eq!(return_and_wait(cluster, &held.id)?.id, returned.id);
        cluster.ensure_owner("db", "cedar", &guest)
    })
}

#[test]
fn a_return_waits_for_its_host_and_gives_way_to_another_evacuation_of_it() -> Result<()> {
    with_cluster(|cluster| {
        let guest = cluster.disk_with("db", "ash", layout())?;
        let id = evacuate(cluster, &guest)?;
        let away = owner(cluster)?;
        let held: Evacuation = (cluster.cli()).json(&["evacuation", "return", &id, "--hold"])?;
        cluster
            .cli()
            .wait_for_move(&held.moves[0].id, MoveState::Ready)?;
        let again = cluster.cli().evacuate(&["--host", "ash", "--wait"])?;
        cluster.operate(&format!("evacuation show {} --wait", held.id))?;
        cluster.ensure_owner("db", &away, &guest)?;

        cluster.operate("host uncordon ash")?;
        cluster.move_to("db", "ash")?;
        ensure!(again.moves.is_empty(), "{again:?}");
        let id = evacuate(cluster, &guest)?;
        kill_ash(cluster)?;
        let waiting = cluster.operate(&format!("evacuation return {id}"))?;
        let reason = waiting["blocked"][0]["reason"].as_str();
        ensure!(
            reason.is_some_and(|it| it.ends_with("is down")),
            "{waiting}"
        );
        let again: Evacuation = (cluster.cli()).json(&["evacuation", "return", &id])?;
        ensure!(waiting["id"] == again.id, "{again:?}");
        // The return goes on as soon as ash is back, so its old image must be read before then.
        ensure_only_changes_are_sent(cluster, || {
            cluster.node("ash").start()?;
            let wait = ["evacuation", "show", &again.id, "--wait"];
            let mut ended: Evacuation = cluster.cli().json(&wait)?;
            let job = ended.moves.pop().context("the return has no move")?;
            Ok(job.bytes_sent)
        })?;
        ensure_returned(cluster, &guest)
    })
}

#[test]
fn both_hosts_may_lose_power_and_the_return_still_sends_only_changes() -> Result<()> {
    with_devices(|cluster| {
        let guest = cluster.disk_with("db", "ash", layout())?;
        let id = evacuate(cluster, &guest)?;
        cluster.node("ash").cut_power(PowerLoss::Total)?;
        change(cluster, &guest)?;
        let away = cluster.node(&owner(cluster)?);
        // These writes are outside the guest's data, and may or may not survive.
        let unflushed = Connection::open(&away.copy_uri("db"))?;
        (0..64).try_for_each(|block| unflushed.write(MIB / 2 + block * 4096, &[7; 4096]))?;
        let seed = fastrand::u64(..);
        println!("the power cut has seed {seed}");
        away.cut_power(PowerLoss::PartOfDeviceCache { seed })?;
        away.start()?;
        cluster.node("ash").start()?;

        let stale = cluster.image("db", away.name())?;
        return_with_only_changes(cluster, &id)?;
        cluster.ensure_owner("db", "ash", &guest)?;
        ensure!(fs::read(stale)? == fs::read(cluster.image("db", "ash")?)?);
        Ok(())
    })
}

/// The write is durable and the file's times are not, so the image looks as it did when it was retired.
#[test]
fn a_return_repairs_an_image_whose_change_a_power_cut_has_hidden() -> Result<()> {
    with_devices(|cluster| {
        let guest = cluster.disk_with("db", "ash", layout())?;
        let path = cluster.image("db", "ash")?;
        let id = cluster.cli().evacuate(&["--host", "ash", "--wait"])?.id;
        cluster.node("ash").stop()?;
        let data = fs::read(&path)?.iter().position(|byte| *byte != 0);
        let file = File::options().write(true).open(&path)?;
        file.write_all_at(b"damaged", data.context("the image is empty")? as u64)?;
        file.sync_data()?;
        drop(file);
        cluster.node("ash").cut_power(PowerLoss::Total)?;
        cluster.node("ash").start()?;

        return_with_only_changes(cluster, &id)?;
        ensure_returned(cluster, &guest)
    })
}

#[test]
fn an_imported_disk_is_recovered_from_a_host_that_lost_power_as_soon_as_it_was_safe() -> Result<()>
{
    with_devices(|cluster| {
        let (path, guest) = import(cluster)?;
        cluster.operate("move start db --to birch --wait")?;
        cluster.operate("host wait ash --safe")?;
        cluster.node("ash").cut_power(PowerLoss::Total)?;
        cluster.node("ash").start()?;
        fs::write(path, b"an operator's own")?;
        cluster.wait_until_up()?;
        let disk = cluster.operate("disk recover db --as sound --from ash")?;
        guest.verify_whole_disk(disk["attach_uri"].as_str().context("no URI")?)
    })
}

#[test]
fn a_host_that_loses_power_before_its_image_is_final_is_compared_by_hash() -> Result<()> {
    with_devices(|cluster| {
        let guest = cluster.disk_with("db", "ash", layout())?;
        let ash = cluster.node("ash");
        ash.stall_at("source-before-retire", TIMEOUT)?;
        let writing = guest.start(&cluster.node("cedar").follow_uri("db"), Pattern::Random)?;
        let id = cluster.cli().evacuate(&["--host", "ash"])?.id;
        wait_until("the handoff", TIMEOUT, || Ok(owner(cluster)? != "ash"))?;
        ash.cut_power(PowerLoss::Total)?;
        writing.stop()?;
        cluster.operate(&format!("evacuation show {id} --wait"))?;
        ash.start()?;
        return_with_only_changes(cluster, &id)?;
        ensure_returned(cluster, &guest)
    })
}

/// Returns a disk of `size_bytes` that has `pieces` MiB of data, of which one block in 64 has changed. Returns what
/// its owner and ash have read for that from their drives, and what was sent.
fn count_return(cluster: &Cluster, size_bytes: u64, pieces: u64) -> Result<[u64; 3]> {
    cluster.operate(&format!("disk create db --size {size_bytes} --host ash"))?;
    let mut data = vec![vec![0; 1 << 20]; usize::try_from(pieces)?];
    let offsets = (0..pieces).map(|piece| piece * (size_bytes / pieces));
    let mut write = |host: &str, length: usize, step: usize| {
        let uri = cluster.node(host).copy_uri("db");
        let guest = wait_for("the owner", TIMEOUT, || Connection::open(&uri))?;
        for (offset, piece) in offsets.clone().zip(&mut data) {
            for at in (0..piece.len()).step_by(step) {
                fastrand::fill(&mut piece[at..at + length]);
                guest.write(offset + at as u64, &piece[at..at + length])?;
            }
        }
        guest.execute(Request::Flush).map(drop)
    };
    write("ash", 1 << 20, 1 << 20)?;
    let id = cluster.cli().evacuate(&["--host", "ash", "--wait"])?.id;
    let hosts = [&owner(cluster)?, "ash"].map(|host| cluster.node(host));
    write(hosts[0].name(), 4096, 64 * 4096)?;
    let read = |host: usize| anyhow::Ok(hosts[host].usage()?.storage_read_bytes);
    let before = [read(0)?, read(1)?];
    let job = return_and_wait(cluster, &id)?.moves.pop();
    let sent = job.context("the return has no move")?.bytes_sent;
    let counts = [read(0)? - before[0], read(1)? - before[1], sent];

    let (image, mut found) = (File::open(cluster.image("db", "ash")?)?, vec![0; 1 << 20]);
    for (offset, piece) in offsets.zip(&data) {
        image.read_exact_at(&mut found, offset)?;
        ensure!(found == *piece, "the image differs after {offset}");
    }
    cluster.operate("disk delete db --force")?;
    Ok(counts)
}

#[test]
fn what_a_return_reads_and_sends_follows_its_data_and_its_changes_even_at_2_tib() -> Result<()> {
    with_devices(|cluster| {
        for (size_bytes, pieces) in [(32 * MIB, 32), (2 << 40, 32), (2 << 40, 64)] {
            let counts @ [owner_read, ash_read, sent] = count_return(cluster, size_bytes, pieces)?;
            println!("{pieces} MiB in {size_bytes} bytes: {counts:?}");
            let (data, changes) = (pieces * MIB, pieces * MIB / 64);
            ensure!(owner_read < data / 8, "the owner has read too much");
            ensure!((data - changes..data + data / 8).contains(&ash_read));
            ensure!(sent <= changes + changes / 16 + FRAMING_BYTES);
        }
        Ok(())
    })
}

#[test]
fn a_host_that_is_reverted_to_before_the_handoff_or_emptied_gets_every_byte() -> Result<()> {
    with_devices(|cluster| {
        let guest = cluster.disk_with("db", "ash", layout())?;
        let ash = cluster.node("ash");
        let as_owner = ash.save_device()?;
        let id = evacuate(cluster, &guest)?;
        ash.roll_back_device(&as_owner)?;
        ash.start()?;
        return_and_wait(cluster, &id)?;
        ensure_returned(cluster, &guest)?;

        let id = evacuate(cluster, &guest)?;
        ash.erase_device()?;
        ash.start()?;
        return_and_wait(cluster, &id)?;
        ensure_returned(cluster, &guest)
    })
}

#[test]
fn a_host_that_is_reverted_to_an_earlier_absence_is_not_given_the_later_record() -> Result<()> {
    with_devices(|cluster| {
        let guest = cluster.disk_with("db", "ash", layout())?;
        let ash = cluster.node("ash");
        let id = evacuate(cluster, &guest)?;
        let first_absence = ash.save_device()?;
        change(cluster, &guest)?;
        return_with_only_changes(cluster, &id)?;

        let id = evacuate(cluster, &guest)?;
        ash.roll_back_device(&first_absence)?;
        ash.start()?;
        return_and_wait(cluster, &id)?;
        ensure_returned(cluster, &guest)
    })
}

#[test]
fn a_new_owner_whose_directory_was_copied_while_in_use_forgets_its_record() -> Result<()> {
    with_cluster(|cluster| {
        let guest = cluster.disk_with("db", "ash", layout())?;
        let id = evacuate(cluster, &guest)?;
        change(cluster, &guest)?;
        if copy_the_owners_directory(cluster)? {
            // The old image may have more than an owner that was forced to start, so it is kept and not reused.
            cluster.wait_until_up()?;
            let old = File::open(cluster.image("db", "ash")?)?;
            return_and_wait(cluster, &id)?;
            let new = fs::metadata(cluster.image("db", "ash")?)?;
            ensure!(new.ino() != old.metadata()?.ino(), "the old image is used");
            cluster.operate("disk discard-copy db --host ash --kept")?;
        } else {
            return_without_a_record(cluster, &id)?;
        }
        ensure_returned(cluster, &guest)
    })
}

/// A forced start keeps only the last owner's image, so the one on ash is reused either way.
#[test]
fn a_later_owner_whose_directory_was_copied_while_in_use_forgets_its_record() -> Result<()> {
    with_cluster(|cluster| {
        let guest = cluster.disk_with("db", "ash", layout())?;
        let id = evacuate(cluster, &guest)?;
        change(cluster, &guest)?;
        let second = owner(cluster)?;
        cluster.move_to("db", if second == "birch" { "cedar" } else { "birch" })?;
        change(cluster, &guest)?;
        if copy_the_owners_directory(cluster)? {
            cluster.operate(&format!("disk discard-copy db --host {second} --kept"))?;
        }
        return_without_a_record(cluster, &id)?;
        ensure_returned(cluster, &guest)
    })
}

/// Restarts the owner from a copy of its files in use, and returns whether the disk had to be forced to start.
fn copy_the_owners_directory(cluster: &Cluster) -> Result<bool> {
    let away = cluster.node(&owner(cluster)?);
    let epoch = cluster.cli().disk("db")?.epoch;
    away.pause()?;
    let copied = away.save_state()?;
    away.roll_back(&copied)?;
    away.start()?;
    // The disk waits if the controller had heard of any write in its epoch.
    let was_forced = std::cell::Cell::new(false);
    wait_for("the disk to be started", TIMEOUT, || {
        let forced = cluster.operate("disk force-start db");
        was_forced.set(was_forced.get() || forced.is_ok());
        ensure!(cluster.cli().disk("db")?.epoch > epoch, "{forced:?}");
        Ok(was_forced.get())
    })
}

/// Like [`return_with_only_changes`], but by a comparison. Only a return by a record has its old image audited.
fn return_without_a_record(cluster: &Cluster, id: &str) -> Result<()> {
    let source = cluster.node(&owner(cluster)?);
    return_with_only_changes(cluster, id)?;
    let was_audited = source.log()?.contains("has passed its audit");
    ensure!(!was_audited, "the record of a copied owner was trusted");
    Ok(())
}

#[test]
fn a_disk_that_has_grown_moved_on_and_been_recovered_from_returns_by_a_plain_move() -> Result<()> {
    with_cluster(|cluster| {
        let guest = cluster.disk_with("db", "ash", layout())?;
        evacuate(cluster, &guest)?;
        change(cluster, &guest)?;
        cluster.operate("disk resize db --size 128M")?;
        let third = if owner(cluster)? == "birch" {
            "cedar"
        } else {
            "birch"
        };
        cluster.move_to("db", third)?;
        Connection::open(&cluster.node(third).copy_uri("db"))?.write(100 * MIB, &[9; 512])?;
        change(cluster, &guest)?;
        cluster.operate("host uncordon ash")?;
        cluster.operate("disk recover db --as rescued --from ash")?;

        ensure_only_changes_are_sent(cluster, || Ok(cluster.move_to("db", "ash")?.bytes_sent))?;
        let grown = Connection::open(&cluster.node("ash").copy_uri("db"))?;
        assert_eq!(grown.read(100 * MIB, 512)?[..], [9; 512]);
        ensure_returned(cluster, &guest)
    })
}

#[test]
fn an_expired_stale_copy_costs_the_guest_nothing_more() -> Result<()> {
    let hosts = three_hosts()?.args(Role::Controller, &["--keep-stale", "1s"]);
    run_scenario(hosts, |cluster| {
        let guest = cluster.disk_with("db", "ash", layout())?;
        let id = evacuate(cluster, &guest)?;
        wait_until("tracking to end", TIMEOUT, || Ok(!is_tracked(cluster)?))?;
        change(cluster, &guest)?;
        return_and_wait(cluster, &id)?;
        ensure_returned(cluster, &guest)
    })
}

#[test]
fn an_imported_disk_returns_with_only_its_changes_whatever_has_become_of_its_file() -> Result<()> {
    with_cluster(|cluster| {
        let (path, guest) = import(cluster)?;
        let id = evacuate(cluster, &guest)?;
        let file = File::options().write(true).open(&path)?;
        file.write_all_at(b"an operator's own", MIB / 2)?;
        let edited = fs::read(&path)?;
        change(cluster, &guest)?;
        return_with_only_changes(cluster, &id)?;
        ensure_returned(cluster, &guest)?;
        ensure!(fs::read(&path)? == edited, "the changed file was written");
        Ok(())
    })
}

#[test]
fn a_former_owner_has_a_date_only_if_the_registry_knows_of_its_move() -> Result<()> {
    with_cluster(|cluster| {
        cluster.operate("disk create db --size 4M --host ash")?;
        cluster.operate("move start db --to birch --wait")?;
        let disk = cluster.operate("disk recover db --as db-2 --from ash")?;
        ensure!(disk["recovered_from"]["point_taken_at"].is_string());

        cluster.replace_registry(None)?;
        wait_until("both copies to be listed", TIMEOUT, || {
            let disk = cluster.operate("disk show db")?;
            Ok(disk["serving"] == true && disk["copies"][1]["role"] == "stale")
        })?;
        let disk = cluster.operate("disk recover db --as db-3 --from ash")?;
        ensure!(disk["recovered_from"]["point_taken_at"].is_null(), "{disk}");
        Ok(())
    })
}

#[test]
fn a_former_owner_has_a_date_only_if_its_files_are_from_after_its_move() -> Result<()> {
    with_cluster(|cluster| {
        let ash = cluster.node("ash");
        cluster.operate("disk create db --size 4M --host ash")?;
        let save_state = || {
            ash.pause()?;
            let saved_state = ash.save_state()?;
            ash.resume().map(|()| saved_state)
        };
        // This is from the very epoch that the move ends.
        let before = save_state()?;
        cluster.operate("move start db --to birch --wait")?;
        wait_until("ash to note its retirement", TIMEOUT, || {
            let mut copies = std::fs::read_dir(ash.data_dir().join("copies"))?.flatten();
            Ok(copies.any(|copy| copy.path().join("retired").exists()))
        })?;
        let after = save_state()?;

        let mut tries = 0;
        for (saved_state, has_date) in [(after, true), (before, false)] {
            ash.kill();
            ash.roll_back(&saved_state)?;
            ash.start()?;
            cluster.wait_until_up()?;
            let disk = wait_for("a recovery", TIMEOUT, || {
                tries += 1;
                cluster.operate(&format!("disk recover db --as db-{tries} --from ash"))
            })?;
            let date = &disk["recovered_from"]["point_taken_at"];
            ensure!(date.is_string() == has_date, "{disk}");
        }
        Ok(())
    })
}

#[test]
fn a_forgotten_standby_is_recovered_from_if_it_is_newer_than_the_recorded_one() -> Result<()> {
    with_cluster(|cluster| {
        let backup = cluster.sandbox().path("registry.json");
        cluster.operate("disk create db --size 4M --host ash")?;
        cluster.operate("standby add db --to cedar")?;
        (cluster.cli()).wait_for_standby("db", StandbyState::Current)?;
        cluster.back_up_registry(&backup)?;
        cluster.node("cedar").kill();
        let guest = Connection::open(&cluster.node("ash").copy_uri("db"))?;
        guest.write(0, &[2; 4096])?;
        guest.execute(Request::Flush)?;
        cluster.operate("evacuate --host cedar --wait")?;

        cluster.node("ash").kill();
        cluster.replace_registry(Some(&backup))?;
        cluster.node("cedar").start()?;
        cluster.wait_until_up()?;
        wait_until("the disk to wait for ash", TIMEOUT, || {
            let disk = cluster.operate("disk show db")?;
            Ok(disk["waiting"]["command"] == "tidewater host waive ash")
        })?;
        wait_for("the waiver", TIMEOUT, || cluster.operate("host waive ash"))?;
        wait_until("the wait to end", TIMEOUT, || {
            Ok(cluster.operate("disk show db")?["waiting"].is_null())
        })?;
        let disk = cluster.operate("disk recover db --as db-2")?;
        ensure!(disk["recovered_from"]["host"] == "birch", "{disk}");
        Ok(())
    })
}

#[test]
fn a_recovery_waits_for_a_restarted_agent_to_open_its_source() -> Result<()> {
    with_cluster(|cluster| {
        let guest = cluster.disk_with("db", "ash", layout())?;
        cluster.operate("evacuate --host ash --wait")?;
        cluster.operate("host uncordon ash")?;
        let ash = cluster.node("ash");
        ash.stall_at("copy-before-identity", TIMEOUT)?;
        let recovery = cluster.begin("disk recover db --as new --from ash")?;
        wait_until("the recovery to be under way", TIMEOUT, || {
            Ok(!ash.is_stall_pending("copy-before-identity"))
        })?;
        ash.kill();
        // The stale copy is the only one that ash has to open.
        ash.stall_at("copy-before-open", Duration::from_secs(3))?;
        ash.start()?;
        let (code, answer) = finish(recovery)?;
        // On a busy machine ash may be shown as down first. The command then ends, and the recovery goes on.
        ensure!(matches!(code, Some(0 | 3)), "{answer}");
        wait_for("the new disk to be served", TIMEOUT, || {
            guest.verify_whole_disk(&ash.copy_uri("new"))
        })?;
        ensure!(!ash.is_stall_pending("copy-before-open"));
        Ok(())
    })
}

#[test]
fn a_standby_returns_with_only_its_changes() -> Result<()> {
    let (plain, sync) = (&["--to", "ash"][..], &["--to", "ash", "--sync"][..]);
    // With a guest that is idle during the evacuation, the bound allows only the blocks that differ.
    for (flags, is_guest_busy) in [(plain, true), (sync, true), (sync, false)] {
        with_cluster(|cluster| {
            let guest = cluster.disk_with("db", "cedar", layout())?;
            cluster.cli().standby_add("db", flags)?;
            cluster
                .cli()
                .wait_for_standby("db", StandbyState::Current)?;
            let image = cluster.image("db", "ash")?;
            let before = fs::read(cluster.image("db", "cedar")?)?;
            let id = match is_guest_busy {
                true => evacuate(cluster, &guest)?,
                false => cluster.cli().evacuate(&["--host", "ash", "--wait"])?.id,
            };
            cluster.node("ash").restart()?;
            change(cluster, &guest)?;

            return_standby_with_only_changes(cluster, &id, &image, before)?;
            ensure_returned(cluster, &guest)
        })?;
    }
    Ok(())
}

#[test]
fn a_protected_disk_and_its_standby_end_where_they_began() -> Result<()> {
    for is_guest_busy in [false, true] {
        with_cluster(|cluster| {
            let (_, guest) = import(cluster)?;
            // The image is compared through this name, because the standby that takes it over is then replaced.
            let image = cluster.sandbox().path("image");
            fs::hard_link(cluster.image("db", "ash")?, &image)?;
            cluster.cli().standby_add("db", &["--to", "cedar"])?;
            (cluster.cli()).wait_for_standby("db", StandbyState::Current)?;
            let before = fs::read(&image)?;
            let id = match is_guest_busy {
                true => evacuate(cluster, &guest)?,
                false => cluster.cli().evacuate(&["--host", "ash", "--wait"])?.id,
            };
            cluster.node("ash").restart()?;
            change(cluster, &guest)?;

            ensure_only_changes_to(&[before, fs::read(image)?], cluster, || {
                // The data goes to ash as to a standby, whose connection ends with the handoff.
                cluster.wait_until_up()?;
                cluster.operate(&format!("evacuation return {id} --hold"))?;
                let job = active_move(cluster)?;
                cluster.cli().wait_for_move(&job.id, MoveState::Ready)?;
                let received = bytes_from_peers(cluster, "ash")?;
                cluster.cli().move_complete(&job.id, &["--wait"])?;
                return_and_wait(cluster, &id)?;
                Ok(received)
            })?;
            assert_eq!(standby_host(cluster)?, "cedar");
            (cluster.cli()).wait_for_standby("db", StandbyState::Current)?;
            cluster.operate("disk verify db")?;
            ensure_returned(cluster, &guest)
        })?;
    }
    Ok(())
}

#[test]
fn a_standby_that_takes_over_from_a_dead_owner_has_no_record() -> Result<()> {
    with_sync_standbys(|cluster| {
        let guest = cluster.disk_with("db", "ash", layout())?;
        let id = evacuate(cluster, &guest)?;
        let away = cluster.node(&owner(cluster)?);
        cluster.cli().standby_add("db", &["--sync"])?;
        let in_sync = InSync::reach(cluster, &["db"])?;
        change(cluster, &guest)?;
        away.kill();
        in_sync.promote()?;
        change(cluster, &guest)?;
        cluster
            .cli()
            .json::<Evacuation>(&["evacuation", "return", &id, "--wait"])?;
        ensure_returned(cluster, &guest)
    })
}

#[test]
fn a_return_goes_ahead_of_a_preparation_of_the_host_that_it_leaves() -> Result<()> {
    for is_standby in [false, true] {
        run_scenario(three_hosts()?.host("dogwood", "south"), |cluster| {
            let first_owner = if is_standby { "cedar" } else { "ash" };
            let guest = cluster.disk_with("db", first_owner, layout())?;
            if is_standby {
                cluster.cli().standby_add("db", &["--to", "ash"])?;
                (cluster.cli()).wait_for_standby("db", StandbyState::Current)?;
            }
            let copys_host = if is_standby { standby_host } else { owner };
            let image = cluster.image("db", "ash")?;
            let before = fs::read(cluster.image("db", first_owner)?)?;
            let id = evacuate(cluster, &guest)?;
            let away = copys_host(cluster)?;
            cluster.operate(&format!("evacuate --host {away} --prepare --wait"))?;
            change(cluster, &guest)?;

            match is_standby {
                true => return_standby_with_only_changes(cluster, &id, &image, before)?,
                false => return_with_only_changes(cluster, &id)?,
            }
            ensure_returned(cluster, &guest)
        })?;
    }
    Ok(())
}

/// Empties ash of a protected disk, which goes to its standby on cedar. Returns the evacuation's id.
fn hand_to_standby(cluster: &Cluster, guest: &Guest) -> Result<String> {
    cluster.cli().standby_add("db", &["--to", "cedar"])?;
    (cluster.cli()).wait_for_standby("db", StandbyState::Current)?;
    let id = evacuate(cluster, guest)?;
    assert_eq!(owner(cluster)?, "cedar");
    Ok(id)
}

#[test]
fn a_preparation_that_is_ordered_while_a_return_waits_makes_only_background_moves() -> Result<()> {
    run_scenario(three_hosts()?.host("dogwood", "south"), |cluster| {
        let guest = cluster.disk_with("db", "ash", layout())?;
        let id = hand_to_standby(cluster, &guest)?;
        kill_ash(cluster)?;
        cluster.operate(&format!("evacuation return {id}"))?;
        let prepared = (cluster.cli()).evacuate(&["--host", "cedar", "--prepare", "--wait"])?;
        let job = &prepared.moves[0].other;
        assert_eq!(job["evacuation"], prepared.id);
        assert_eq!(job["background"], true);

        cluster.node("ash").start()?;
        return_and_wait(cluster, &id)?;
        cluster.ensure_owner("db", "ash", &guest)
    })
}

#[test]
fn a_prepared_move_makes_way_for_a_standby_that_returns_to_its_destination() -> Result<()> {
    with_cluster(|cluster| {
        let guest = cluster.disk_with("db", "ash", layout())?;
        let id = hand_to_standby(cluster, &guest)?;
        cluster.operate("host uncordon ash")?;
        let prepared = (cluster.cli()).evacuate(&["--host", "cedar", "--prepare", "--wait"])?;
        assert_eq!(prepared.moves[0].to.as_deref(), Some("ash"));

        return_and_wait(cluster, &id)?;
        cluster.ensure_owner("db", "ash", &guest)
    })
}

#[test]
fn a_return_that_waits_for_its_host_holds_up_no_evacuation_of_the_disks_owner() -> Result<()> {
    with_cluster(|cluster| {
        let guest = cluster.disk_with("db", "ash", layout())?;
        let id = evacuate(cluster, &guest)?;
        let away = owner(cluster)?;
        kill_ash(cluster)?;
        cluster.operate(&format!("evacuation return {id}"))?;
        cluster.cli().evacuate(&["--host", &away, "--wait"])?;

        // The return begins as soon as ash is up, so its old image must be read before that.
        ensure_only_changes_are_sent(cluster, || {
            cluster.node("ash").start()?;
            let job = return_and_wait(cluster, &id)?.moves.pop();
            Ok(job.context("the return has no move")?.bytes_sent)
        })?;
        ensure_returned(cluster, &guest)
    })
}
