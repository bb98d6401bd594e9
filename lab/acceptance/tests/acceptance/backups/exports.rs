//! Who serves an open backup, what it shows while the guest writes, and how it ends.

use std::process::Command;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use tidewater_acceptance::{Connection, Pattern};
use tidewater_rig::{Run, TIMEOUT, wait_until};

use super::{Export, KnownDisk, SIZE_BYTES, every_block};
use crate::harness::{ClusterExt, MIB, with_cluster};

#[test]
fn a_backup_keeps_its_instant_on_the_owner_and_on_either_kind_of_standby() -> Result<()> {
    with_cluster(|cluster| {
        let sources = [
            ("alone", None, "ash"),
            ("async", Some("--to birch"), "birch"),
            ("sync", Some("--to cedar --sync"), "cedar"),
        ];
        for (name, standby, host) in sources {
            let disk = KnownDisk::create(cluster, name, "")?;
            standby.map_or(Ok(()), |flags| disk.protect(flags))?;
            disk.change()?;
            disk.marked_since("nothing", "base")?;
            let (first, first_content) = (disk.begin("--name first")?, disk.content());
            let changed = disk.change()?;
            let second = disk.begin("--name second --since base")?;
            let second_content = disk.content();
            disk.change()?;
            // This makes a standby apply those writes.
            disk.marked_since("base", "third")?;

            assert_eq!([&first.host, &second.host], [host; 2]);
            first.ensure_holds(&first_content)?;
            second.ensure_holds(&second_content)?;
            assert_eq!(second.marked("base")?, changed);
        }
        Ok(())
    })
}

#[test]
fn an_export_is_read_only_and_offers_both_contexts_at_once() -> Result<()> {
    with_cluster(|cluster| {
        let disk = KnownDisk::create(cluster, "db", "")?;
        disk.begin("--name old")?;
        cluster.operate("backup end db --name old")?;
        disk.write([(MIB, MIB)].into_iter())?;
        let Export { uri, .. } = disk.begin("--name new --since old")?;
        let info = Command::new("nbdinfo").args(["--json", &uri]).run()?;
        let export = &serde_json::from_str::<Value>(&info)?["exports"][0];
        assert_eq!(export["is_read_only"], true);
        let contexts = ["base:allocation", "qemu:dirty-bitmap:old"];
        assert_eq!(export["contexts"], json!(contexts));
        assert!(Connection::open(&uri)?.write(0, &[1; 512]).is_err());

        let script = format!(
            "import nbd\nh = nbd.NBD()\nfor context in {contexts:?}: h.add_meta_context(context)\n\
             h.connect_uri('{uri}')\n\
             h.block_status({SIZE_BYTES}, 0, lambda context, _, extents, __: print(context, extents))"
        );
        let status = Command::new("/usr/bin/python3")
            .args(["-c", &script])
            .run()?;
        let (half, rest) = (SIZE_BYTES / 2, SIZE_BYTES - 2 * MIB);
        let expected = format!(
            "base:allocation [{half}, 0, {half}, 3]\nqemu:dirty-bitmap:old [{MIB}, 0, {MIB}, 1, {rest}, 0]"
        );
        assert_eq!(status.trim(), expected);
        Ok(())
    })
}

#[test]
fn the_owner_serves_a_backup_while_the_standby_is_down_and_keeps_it_through_a_move() -> Result<()> {
    with_cluster(|cluster| {
        let disk = KnownDisk::create(cluster, "db", "")?;
        disk.protect("--to cedar")?;
        cluster.node("cedar").kill();
        disk.change()?;
        let (export, content) = (disk.begin("--name first")?, disk.content());
        assert_eq!(export.host, "ash");
        let mut changed = disk.change()?;
        cluster.move_to("db", "birch")?;
        changed.extend(disk.change()?);
        export.ensure_holds(&content)?;
        cluster.operate("backup end db --name first")?;
        assert_eq!(disk.marked_since("first", "second")?, changed);
        Ok(())
    })
}

#[test]
fn a_backup_that_would_pin_too_much_is_given_up_and_says_so() -> Result<()> {
    with_cluster(|cluster| {
        for (name, standby) in [("alone", None), ("protected", Some("--to birch"))] {
            let disk = KnownDisk::create(cluster, name, "")?;
            standby.map_or(Ok(()), |flags| disk.protect(flags))?;
            let export = disk.begin("--name small --max-space 2M")?;
            let open = Connection::open(&export.uri)?;
            disk.write((0..3).map(|piece| (piece * MIB, MIB)))?;
            disk.marked_since("small", "next")?;

            let error = open.read(0, 512).err().context("a read succeeded")?;
            ensure!(error.to_string().contains("given up"), error);
            let error = Connection::open(&export.uri).err().context("it opened")?;
            ensure!(error.to_string().contains("overwritten"), error);
            let message = cluster.refusal(&format!("backup end {name} --name small"))?;
            ensure!(message.contains("overwritten"), message);
        }
        Ok(())
    })
}

#[test]
fn a_backup_that_has_failed_is_no_base_and_never_ends_well() -> Result<()> {
    with_cluster(|cluster| {
        let disk = KnownDisk::create(cluster, "db", "--vm shop")?;
        let sibling = KnownDisk::create(cluster, "idle", "--vm shop")?;
        cluster.operate("backup begin --vm shop --name full")?;
        cluster.operate("backup end --vm shop --name full")?;
        sibling.change()?;

        cluster.operate("backup begin --vm shop --name full --max-space 2M")?;
        disk.write((0..3).map(|piece| (piece * MIB, MIB)))?;
        assert_eq!(disk.marked_since("full", "early")?, every_block());
        for _ in 0..2 {
            let message = cluster.refusal("backup end --vm shop --name full")?;
            ensure!(message.contains("given up"), message);
        }
        for disk in [disk, sibling] {
            assert_eq!(disk.marked_since("full", "daily")?, every_block());
        }
        Ok(())
    })
}

#[test]
fn a_backup_keeps_its_instant_and_its_bitmap_through_restarts_and_a_promotion() -> Result<()> {
    with_cluster(|cluster| {
        let disk = KnownDisk::create(cluster, "db", "")?;
        disk.begin("--name nightly")?;
        cluster.operate("backup end db --name nightly")?;
        let restart = |host| cluster.node(host).restart();
        let kill = |host| {
            cluster.node(host).kill();
            cluster.node(host).start()
        };
        let promote = |_| cluster.operate("standby promote db").map(drop);
        let events: [(_, &dyn Fn(_) -> Result<()>); 5] = [
            ("ash", &restart),
            ("ash", &kill),
            ("birch", &restart),
            ("birch", &kill),
            ("birch", &promote),
        ];
        let mut since = "nightly".to_owned();
        for (number, (host, event)) in events.into_iter().enumerate() {
            if number == 2 {
                disk.protect("--to birch")?;
            }
            let (changed, name) = (disk.change()?, format!("backup-{number}"));
            let (export, content) = (
                disk.begin(&format!("--name {name} --since {since}"))?,
                disk.content(),
            );
            assert_eq!(export.host, host);
            let marked = export.marked(&since)?;
            assert!(marked.is_superset(&changed));
            disk.change()?;
            event(host)?;
            disk.change()?;
            if number >= 2 {
                disk.await_standby()?;
            }
            export.ensure_holds(&content)?;
            assert_eq!(export.marked(&since)?, marked);
            cluster.operate(&format!("backup end db --name {name}"))?;
            since = name;
        }
        Ok(())
    })
}

#[test]
fn a_backup_whose_layer_is_lost_while_its_agent_is_down_is_given_up() -> Result<()> {
    with_cluster(|cluster| {
        let disk = KnownDisk::create(cluster, "db", "")?;
        let export = disk.begin("--name nightly")?;
        disk.change()?;
        cluster.node("ash").stop()?;
        let files = cluster.node("ash").data_files()?;
        std::fs::remove_file(
            files
                .iter()
                .find(|it| it.ends_with("layer.0"))
                .context("no layer")?,
        )?;
        cluster.node("ash").start()?;
        disk.change()?;
        assert!(export.read().is_err());
        let message = cluster.refusal("backup end db --name nightly")?;
        ensure!(message.contains("given up"), message);
        Ok(())
    })
}

#[test]
fn ending_closes_the_export_for_good_and_abandoning_ends_the_tracking() -> Result<()> {
    with_cluster(|cluster| {
        let disk = KnownDisk::create(cluster, "db", "")?;
        assert!((cluster.refusal("backup end db --name a")?).contains("no backup a"));
        let export = disk.begin("--name a")?;
        assert!((cluster.refusal("backup begin db --name a")?).contains("is open"));
        assert_eq!(cluster.operate("backup list db")?[0]["uri"], export.uri);
        let open = Connection::open(&export.uri)?;
        cluster.operate("backup end db --name a")?;
        cluster.operate("backup end db --name a")?;
        assert!(open.read(0, 512).is_err());

        disk.begin("--name a")?;
        assert!(export.read().is_err());
        cluster.operate("backup end db --name a --abandon")?;
        assert_eq!(cluster.operate("backup list db")?, json!([]));
        wait_until("tracking to end", TIMEOUT, || {
            let files = cluster.node("ash").data_files()?;
            Ok(!files.iter().any(|path| path.ends_with("log")))
        })
    })
}

#[test]
fn backups_are_begun_under_a_busy_guest_while_the_disk_moves() -> Result<()> {
    with_cluster(|cluster| {
        let guest = cluster.small_disk("db", "ash")?;
        let uri = cluster.node("cedar").follow_uri("db");
        let mut writing = guest.start(&uri, Pattern::Overlapping)?;
        cluster.operate("backup begin db --name 0")?;
        for (number, host) in (1..=6).zip(["birch", "ash"].into_iter().cycle()) {
            let since = number - 1;
            cluster
                .operate(&format!("backup end db --name {since}"))
                .ok();
            let moving = cluster.begin(&format!("move start db --to {host} --wait"))?;
            std::thread::sleep(std::time::Duration::from_millis(fastrand::u64(..400)));
            let line = format!("backup begin db --name {number} --since {since}");
            let begun = cluster.operate(&line)?;
            ensure!(begun["disks"][0]["changed_bytes"].is_u64(), begun);
            assert_eq!(crate::harness::finish(moving)?.0, Some(0));
            writing.wait_for_more()?;
        }
        writing.stop()?;
        guest.verify(&uri)
    })
}

#[test]
fn a_backup_that_a_restore_has_given_up_does_not_end_well_under_a_reused_name() -> Result<()> {
    with_cluster(|cluster| {
        cluster.operate("disk create db --size 1M --host ash")?;
        cluster.operate("backup begin db --name nightly")?;
        cluster.operate("backup end db --name nightly")?;
        let registry = cluster.sandbox().path("registry.json");
        cluster.back_up_registry(&registry)?;
        let await_roll_call = || {
            cluster.wait_until_up()?;
            let change = || cluster.operate("disk limit db --iops none");
            tidewater_rig::wait_for("the roll call", tidewater_rig::TIMEOUT, change)
        };

        // A restore that loses nothing leaves the command free to be repeated.
        cluster.replace_registry(Some(&registry))?;
        await_roll_call()?;
        cluster.operate("backup end db --name nightly")?;

        cluster.back_up_registry(&registry)?;
        cluster.operate("backup begin db --name nightly")?;
        cluster.node("ash").kill();
        cluster.replace_registry(Some(&registry))?;
        cluster.node("ash").start()?;
        await_roll_call()?;
        let refusal = cluster.refusal("backup end db --name nightly")?;
        assert!(refusal.contains("has been given up"), "{refusal}");
        Ok(())
    })
}
