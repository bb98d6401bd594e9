//! Evacuations that are prepared ahead, and hosts that must stay on after an evacuation.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use tidewater_acceptance::{Connection, Guest, Layout, Pattern};
use tidewater_rig::{
    Builder, Cluster, CopyRole, Evacuation, FileSystem, MoveState, PowerLoss, Role, StandbyState,
    TIMEOUT, have_root, image, wait_for, wait_until,
};

use crate::evacuation::host;
use crate::harness::{
    ClusterExt, GIB, MIB, finish, run_scenario, three_hosts, with_cluster, words,
};

/// Prepares the evacuation of `what`, such as `--host ash`, and waits until all has been copied once.
fn prepare(cluster: &Cluster, what: &str) -> Result<Evacuation> {
    let line = format!("{what} --prepare --wait");
    let prepared = cluster.cli().evacuate(&words(&line))?;
    ensure!(prepared.other["state"] == "prepared", "{prepared:?}");
    Ok(prepared)
}

fn show(cluster: &Cluster, id: &str) -> Result<Evacuation> {
    Ok(cluster.cli().json(&["evacuation", "show", id])?)
}

fn start(cluster: &Cluster, id: &str) -> Result<Evacuation> {
    Ok(cluster.cli().json(&["evacuation", "start", id, "--wait"])?)
}

/// Waits until the disk has been copied once to a host other than `not_to`, and returns that host.
fn await_other_destination(cluster: &Cluster, id: &str, not_to: &str) -> Result<String> {
    wait_for("the disk to be prepared elsewhere", TIMEOUT, || {
        let shown = show(cluster, id)?;
        let to = shown.moves.first().and_then(|job| job.to.clone());
        ensure!(shown.other["state"] == "prepared", "{shown:?}");
        to.filter(|to| to != not_to).context("it is still there")
    })
}

fn destination(evacuation: &Evacuation) -> Result<String> {
    evacuation.moves[0].to.clone().context("it goes nowhere")
}

/// Checks that the disk has left ash with all that its guest wrote.
fn ensure_left(cluster: &Cluster, disk: &str, guest: &Guest) -> Result<()> {
    let owner = cluster.cli().disk(disk)?.owner;
    ensure!(owner != "ash", "{disk} is still on ash");
    cluster.ensure_owner(disk, &owner, guest)
}

/// Three hosts, of which ash sends only 4 MB a second.
fn slow_ash() -> Result<Builder> {
    Ok(three_hosts()?.args("ash", &["--uplink", "4MB"]))
}

on_both_registries!(
    nothing_is_cordoned_or_handed_over_until_the_start,
    a_preparation_survives_the_crash_of_every_process_and_copies_nothing_twice,
);

fn nothing_is_cordoned_or_handed_over_until_the_start(cluster: &Cluster) -> Result<()> {
    let mut machines = Vec::new();
    for (disk, pattern) in [("a", Pattern::Random), ("b", Pattern::FlushHeavy)] {
        let guest = cluster.small_disk(disk, "ash")?;
        let writing = guest.start(&cluster.node("cedar").follow_uri(disk), pattern)?;
        machines.push((disk, guest, writing));
    }
    let id = prepare(cluster, "--host ash")?.id;
    assert_eq!(prepare(cluster, "--host ash")?.id, id);
    for (disk, _, writing) in &mut machines {
        writing.wait_for_more()?;
        cluster.cli().disk_verify(disk)?;
        assert_eq!(cluster.cli().disk(disk)?.owner, "ash");
    }
    assert_eq!(host(cluster, "ash")?["cordoned"], false);

    let started = start(cluster, &id)?;
    assert!((started.moves.iter()).all(|job| job.state == MoveState::Completed));
    assert_eq!(host(cluster, "ash")?["cordoned"], true);
    assert_eq!(start(cluster, &id)?.moves.len(), 2);
    for (disk, guest, writing) in machines {
        writing.stop()?;
        ensure_left(cluster, disk, &guest)?;
    }
    Ok(())
}

fn a_preparation_survives_the_crash_of_every_process_and_copies_nothing_twice(
    cluster: &Cluster,
) -> Result<()> {
    let guest = cluster.disk_with("db", "ash", Layout::scattered(GIB, 32 * MIB))?;
    let id = prepare(cluster, "--host ash")?.id;
    for role in [Role::Agent, Role::Controller] {
        cluster.with_role(role).for_each(|node| node.kill());
        cluster.with_role(role).try_for_each(|node| node.start())?;
    }
    cluster.wait_until_up()?;
    cluster.operate(&format!("evacuation show {id} --wait"))?;
    assert_eq!(cluster.cli().disk("db")?.owner, "ash");

    let sent = start(cluster, &id)?.moves[0].bytes_sent;
    assert!(sent < guest.layout.filled_bytes() * 5 / 4, "it sent {sent}");
    ensure_left(cluster, "db", &guest)
}

#[test]
fn power_cuts_at_both_ends_of_a_prepared_move_lose_no_flushed_write() -> Result<()> {
    if !have_root() {
        return Ok(());
    }
    let hosts = three_hosts()?.file_systems(FileSystem::Ext4, GIB);
    run_scenario(hosts, |cluster| {
        let guest = cluster.small_disk("db", "ash")?;
        let prepared = prepare(cluster, "--host ash")?;
        for host in [&destination(&prepared)?, "ash"] {
            let uri = cluster.node("ash").follow_uri("db");
            guest.start(&uri, Pattern::Overlapping)?.stop()?;
            Connection::open(&uri)?.execute(tidewater_device::Request::Flush)?;
            cluster.node(host).cut_power(PowerLoss::Total)?;
            cluster.node(host).restore_power()?;
            cluster.node(host).start()?;
        }
        start(cluster, &prepared.id)?;
        ensure_left(cluster, "db", &guest)
    })
}

#[test]
fn guests_that_outrun_the_link_are_never_slowed_and_every_disk_is_copied_once() -> Result<()> {
    run_scenario(slow_ash()?, |cluster| {
        let mut machines = Vec::new();
        for disk in ["a", "b", "c", "d"] {
            let guest = cluster.disk_with(disk, "ash", Layout::scattered(GIB, 4 * MIB))?;
            let uri = cluster.node("ash").follow_uri(disk);
            machines.push((disk, guest.start(&uri, Pattern::Sequential)?, guest));
        }
        let id = cluster.cli().evacuate(&["--host", "ash", "--prepare"])?.id;
        let mut was_slowed = false;
        wait_until(
            "all to be copied, and the guests to be ahead",
            TIMEOUT,
            || {
                let shown = show(cluster, &id)?;
                was_slowed |= shown.moves.iter().any(|job| job.other["throttled"] != 0.0);
                let estimate = shown.other["seconds_left"].as_f64();
                Ok(shown.other["state"] == "prepared" && estimate > Some(2.0))
            },
        )?;
        assert!(!was_slowed);

        start(cluster, &id)?;
        for (disk, writing, guest) in machines {
            writing.stop()?;
            ensure_left(cluster, disk, &guest)?;
        }
        Ok(())
    })
}

#[test]
fn a_later_move_and_a_later_standby_go_ahead_of_a_preparation() -> Result<()> {
    run_scenario(slow_ash()?, |cluster| {
        cluster.disk_with("large", "ash", Layout::scattered(GIB, 128 * MIB))?;
        let prepared = cluster.cli().evacuate(&["--host", "ash", "--prepare"])?;
        let sent = || anyhow::Ok(cluster.cli().move_show(&prepared.moves[0].id)?.bytes_sent);
        let filled_bytes = cluster.small_disk("moved", "ash")?.layout.filled_bytes();
        cluster.small_disk("protected", "ash")?;
        wait_until("the preparation to send", TIMEOUT, || Ok(sent()? > 0))?;

        cluster.operate("standby add protected")?;
        let job = cluster.cli().move_start("moved", &["--hold"])?;
        wait_until("the move to send", TIMEOUT, || {
            Ok(cluster.cli().move_show(&job.id)?.bytes_sent > 0)
        })?;
        let before = sent()?;
        cluster.cli().wait_for_move(&job.id, MoveState::Ready)?;
        // The standby's seeding follows the move, and keeps the link busy until this is read.
        let meanwhile = sent()? - before;
        assert!(meanwhile < filled_bytes / 3, "it sent {meanwhile} bytes");
        (cluster.cli()).wait_for_standby("protected", StandbyState::Current)?;
        Ok(())
    })
}

#[test]
fn a_move_from_another_host_goes_ahead_of_a_preparation_at_its_destination() -> Result<()> {
    let hosts = three_hosts()?.args(Role::Agent, &["--uplink", "8MB"]);
    run_scenario(hosts, |cluster| {
        cluster.disk_with("large", "ash", Layout::scattered(GIB, 128 * MIB))?;
        let moved = cluster.disk_with("moved", "birch", Layout::scattered(GIB, 64 * MIB))?;
        cluster.operate("host cordon birch")?;
        cluster.cli().evacuate(&["--host", "ash", "--prepare"])?;
        let image = wait_for("the prepared copy", TIMEOUT, || {
            cluster.image("large", "cedar")
        })?;
        wait_until("it to receive data", TIMEOUT, || {
            Ok(image::allocated_bytes(&image)? > MIB)
        })?;

        let before = image::allocated_bytes(&image)?;
        cluster.move_to("moved", "cedar")?;
        let meanwhile = image::allocated_bytes(&image)? - before;
        assert!(
            meanwhile < moved.layout.filled_bytes() / 2,
            "it got {meanwhile} bytes"
        );
        Ok(())
    })
}

#[test]
fn disks_may_be_made_deleted_and_resized_meanwhile() -> Result<()> {
    with_cluster(|cluster| {
        let grown = cluster.small_disk("grown", "ash")?;
        cluster.small_disk("deleted", "ash")?;
        let id = prepare(cluster, "--host ash")?.id;

        let writing = grown.start(&cluster.node("ash").follow_uri("grown"), Pattern::Random)?;
        cluster.operate("disk resize grown --size 3G")?;
        let connect = || Connection::open(&cluster.node("ash").follow_uri("grown"));
        connect()?.write(3 * GIB - 512, &[7; 512])?;
        cluster.operate("disk delete deleted --force")?;
        let made = cluster.small_disk("made", "ash")?;
        let prepared = prepare(cluster, "--host ash")?;
        assert!(prepared.moves.iter().any(|job| job.disk == "made"));

        start(cluster, &id)?;
        writing.stop()?;
        assert_eq!(connect()?.read(3 * GIB - 512, 512)?, [7; 512][..]);
        ensure_left(cluster, "grown", &grown)?;
        ensure_left(cluster, "made", &made)
    })
}

#[test]
fn a_disk_may_be_moved_by_hand_and_is_prepared_again_if_it_stays() -> Result<()> {
    with_cluster(|cluster| {
        let guest = cluster.small_disk("db", "ash")?;
        let prepared = prepare(cluster, "--host ash")?;
        let to = destination(&prepared)?;
        let image = cluster.image("db", &to)?;
        let held = cluster.hold("db", &to)?;
        assert_eq!(cluster.image("db", &to)?, image, "the copy is taken over");
        cluster.cli().move_abort(&held.id)?;

        let to = destination(&prepare(cluster, "--host ash")?)?;
        let image = cluster.image("db", &to)?;
        let other = if to == "birch" { "cedar" } else { "birch" };
        cluster.move_to("db", other)?;
        wait_until("the space to be freed", TIMEOUT, || Ok(!image.exists()))?;

        cluster.move_to("db", "ash")?;
        start(cluster, &prepared.id)?;
        ensure_left(cluster, "db", &guest)
    })
}

#[test]
fn a_destination_that_dies_is_replaced() -> Result<()> {
    with_cluster(|cluster| {
        let guest = cluster.small_disk("db", "ash")?;
        let mut writing = guest.start(&cluster.node("ash").follow_uri("db"), Pattern::Random)?;
        let prepared = prepare(cluster, "--host ash")?;
        let dead = destination(&prepared)?;
        cluster.node(&dead).kill();
        writing.wait_for_more()?;

        let to = await_other_destination(cluster, &prepared.id, &dead)?;
        start(cluster, &prepared.id)?;
        writing.stop()?;
        cluster.ensure_owner("db", &to, &guest)
    })
}

#[test]
fn a_preparation_holds_up_no_evacuation_of_its_destinations() -> Result<()> {
    with_cluster(|cluster| {
        let guest = cluster.small_disk("db", "ash")?;
        let prepared = prepare(cluster, "--host ash")?;
        let first = destination(&prepared)?;
        cluster.operate(&format!("evacuate --host {first} --wait"))?;
        let second = await_other_destination(cluster, &prepared.id, &first)?;

        cluster.operate(&format!("evacuate --host {second} --wait"))?;
        wait_until("the disk to have nowhere to go", TIMEOUT, || {
            Ok(show(cluster, &prepared.id)?.other["blocked"][0]["disk"] == "db")
        })?;
        cluster.operate(&format!("host uncordon {first}"))?;
        start(cluster, &prepared.id)?;
        cluster.ensure_owner("db", &first, &guest)
    })
}

#[test]
fn an_evacuation_of_one_host_takes_over_what_was_prepared_for_its_rack() -> Result<()> {
    with_cluster(|cluster| {
        let leaving = cluster.small_disk("leaving", "ash")?;
        let staying = cluster.small_disk("staying", "birch")?;
        let id = prepare(cluster, "--rack north")?.id;
        let image = cluster.image("leaving", "cedar")?;

        assert_ne!(cluster.cli().evacuate(&["--host", "ash", "--wait"])?.id, id);
        cluster.ensure_owner("leaving", "cedar", &leaving)?;
        assert_eq!(cluster.image("leaving", "cedar")?, image);
        cluster.ensure_owner("staying", "birch", &staying)?;
        assert_eq!(show(cluster, &id)?.other["hosts"], json!(["birch"]));

        assert_eq!(
            cluster.cli().evacuate(&["--host", "birch", "--wait"])?.id,
            id
        );
        cluster.ensure_owner("staying", "cedar", &staying)
    })
}

/// Makes a disk on birch whose standby is on ash.
fn disk_protected_on_ash(cluster: &Cluster) -> Result<Guest> {
    let guest = cluster.small_disk("protected", "birch")?;
    cluster.operate("standby add protected --to ash")?;
    (cluster.cli()).wait_for_standby("protected", StandbyState::Current)?;
    Ok(guest)
}

fn standby_host(cluster: &Cluster) -> Result<String> {
    let standby = cluster.cli().disk("protected")?.standby;
    Ok(standby.context("it has no standby")?.host)
}

#[test]
fn a_standby_is_copied_ahead_and_stays_until_the_start() -> Result<()> {
    with_cluster(|cluster| {
        let guest = disk_protected_on_ash(cluster)?;
        let uri = cluster.node("birch").follow_uri("protected");
        let mut writing = guest.start(&uri, Pattern::FlushHeavy)?;
        let id = prepare(cluster, "--host ash")?.id;
        let image = cluster.image("protected", "cedar")?;
        writing.wait_for_more()?;
        cluster.cli().disk_verify("protected")?;
        assert_eq!(standby_host(cluster)?, "ash");

        start(cluster, &id)?;
        writing.stop()?;
        assert_eq!(standby_host(cluster)?, "cedar");
        assert_eq!(cluster.image("protected", "cedar")?, image);
        wait_for("the standby to have every write", TIMEOUT, || {
            guest.verify(&cluster.node("cedar").copy_uri("protected"))
        })
    })
}

#[test]
fn a_cancelled_preparation_frees_its_space_and_cannot_be_started() -> Result<()> {
    with_cluster(|cluster| {
        let guest = cluster.small_disk("db", "ash")?;
        disk_protected_on_ash(cluster)?;
        let prepared = prepare(cluster, "--host ash")?;
        let images = [
            cluster.image("db", &destination(&prepared)?)?,
            cluster.image("protected", "cedar")?,
        ];
        cluster.operate(&format!("evacuation cancel {}", prepared.id))?;
        wait_until("the space to be freed", TIMEOUT, || {
            let copies = cluster.cli().disk("db")?.copies;
            let is_alone = copies.iter().all(|copy| copy.role == CopyRole::Owner);
            Ok(is_alone && images.iter().all(|image| !image.exists()))
        })?;
        let refusal = cluster.refusal(&format!("evacuation start {}", prepared.id))?;
        assert!(refusal.contains("cancelled"), "{refusal}");
        assert_eq!(host(cluster, "ash")?["cordoned"], false);
        assert_eq!(standby_host(cluster)?, "ash");
        cluster.ensure_owner("db", "ash", &guest)
    })
}

#[test]
fn both_waits_name_what_keeps_a_host_on() -> Result<()> {
    with_cluster(|cluster| {
        let guest = cluster.small_disk("db", "ash")?;
        let writing = guest.start(&cluster.node("ash").follow_uri("db"), Pattern::Random)?;
        let mut command = cluster.cli().command(&words("host wait ash --safe --json"));
        let mut waiting = (command.stdout(Stdio::piped()).stderr(Stdio::piped())).spawn()?;
        let mut remarks = BufReader::new(waiting.stderr.take().context("no stderr")?).lines();
        let mut await_remark = |text: &str| {
            let found = remarks.find(|line| line.as_ref().is_ok_and(|line| line.contains(text)));
            found
                .map(drop)
                .with_context(|| format!("it never said {text:?}"))
        };
        await_remark("it owns db; guests there are connected to db")?;

        let evacuated = cluster
            .cli()
            .command(&words("evacuate --host ash --wait --json"))
            .output()?;
        let reason = "guests there are connected to db";
        assert!(evacuated.status.success());
        assert!(String::from_utf8(evacuated.stderr)?.contains(reason));
        let shown: Value = serde_json::from_slice(&evacuated.stdout)?;
        assert_eq!(
            shown["unsafe_hosts"],
            json!([{"host": "ash", "reasons": [reason]}])
        );
        await_remark(&format!("must stay on: {reason}"))?;

        // A host that is only out of reach may still have its guests.
        cluster.node("ash").pause()?;
        await_remark("it does not report")?;
        cluster.node("ash").resume()?;
        writing.stop()?;
        let (code, safe) = finish(waiting)?;
        assert_eq!((code, &safe["safe_to_power_off"]), (Some(0), &json!(true)));
        assert!(cluster.refusal("host wait elm --safe")?.contains("elm"));
        Ok(())
    })
}

#[test]
fn a_start_that_a_restored_registry_has_forgotten_is_exit_3() -> Result<()> {
    with_cluster(|cluster| {
        cluster.operate("disk create db --size 1M --host ash")?;
        let id = prepare(cluster, "--host ash --hold")?.id;
        let restore = crate::registries::back_up(cluster)?;
        let line = format!("evacuation start {id} --wait --json");
        let mut command = cluster.cli().command(&words(&line));
        let mut starting = (command.stdout(Stdio::piped()).stderr(Stdio::piped())).spawn()?;
        let mut progress = BufReader::new(starting.stderr.take().context("no stderr")?);
        progress.read_line(&mut String::new())?;
        restore()?;
        cluster.node("controller-0").start()?;
        assert_eq!(finish(starting)?.0, Some(3));
        Ok(())
    })
}

#[test]
fn a_hold_or_a_command_is_refused_for_an_evacuation_that_holds_nothing() -> Result<()> {
    with_cluster(|cluster| {
        let ensure_refused = |line: &str| {
            let message = cluster.refusal(line)?;
            ensure!(message.contains("evacuation cancel"), message);
            Ok(())
        };
        cluster.operate("disk create db --size 1M --host ash")?;
        let id = prepare(cluster, "--host ash")?.id;
        ensure_refused("evacuate --host ash --prepare --hold")?;
        ensure_refused(&format!("evacuation show {id} --exec false"))?;
        start(cluster, &id)?;

        // A return waits for a host that is down.
        cluster.node("ash").kill();
        cluster.operate(&format!("evacuation return {id}"))?;
        ensure_refused(&format!("evacuation return {id} --hold"))
    })
}

#[test]
fn a_lost_disk_is_recovered_from_a_prepared_standby_that_is_newer() -> Result<()> {
    with_cluster(|cluster| {
        cluster.operate("disk create db --size 4M --host ash")?;
        cluster.operate("standby add db --to birch")?;
        (cluster.cli()).wait_for_standby("db", StandbyState::Current)?;
        prepare(cluster, "--host birch")?;
        cluster.node("birch").stop()?;
        let guest = Connection::open(&cluster.node("ash").copy_uri("db"))?;
        guest.write(0, &[2; 512])?;
        guest.execute(tidewater_device::Request::Flush)?;
        let has_write = |disk| {
            let copy = Connection::open(&cluster.node("cedar").copy_uri(disk))?;
            Ok(copy.read(0, 512)?[0] == 2)
        };
        // A standby's image gets a write only once that is part of a durable point.
        let image = cluster.image("db", "cedar")?;
        wait_until("the write to reach cedar", TIMEOUT, || {
            Ok(std::fs::read(&image)?[0] == 2)
        })?;

        cluster.node("ash").kill();
        cluster.node("birch").start()?;
        wait_until("only ash to be down", TIMEOUT, || {
            let hosts = cluster.cli().hosts()?;
            Ok(hosts.iter().all(|host| host.up == (host.name != "ash")))
        })?;
        for (name, flags) in [("named", "--from cedar"), ("chosen", "")] {
            let disk = cluster.operate(&format!("disk recover db --as {name} {flags}"))?;
            ensure!(disk["recovered_from"]["host"] == "cedar", "{disk}");
            wait_until("the new disk to be served", TIMEOUT, || has_write(name))?;
        }
        Ok(())
    })
}
