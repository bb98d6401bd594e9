//! What is sent, what is restored, and what is pruned.

use std::fs;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use tidewater_rig::Run;

use super::s3::Treatment;
use super::{Contents, DATA_BYTES, Vault, WINDOW_BYTES, with_vault};
use crate::harness::{ClusterExt, MIB, three_hosts};

#[test]
fn a_vm_comes_back_in_an_empty_cluster_as_it_was_at_each_point() -> Result<()> {
    const LONG: &str = "a-name-too-long-for-a-serial-number";
    with_vault(three_hosts()?.tls(true), |vault| {
        let cluster = vault.cluster;
        let mut disks = [
            ("root", Contents::create(cluster, "root", "--vm shop")?),
            (LONG, Contents::create(cluster, LONG, "--vm shop")?),
        ];
        cluster.operate(&format!("disk limit {LONG} --iops 5000"))?;
        let mut points = Vec::new();
        for _ in 0..3 {
            vault.run("push --all")?;
            points.push(disks.clone());
            for (disk, contents) in &mut disks {
                contents.change(cluster, disk)?;
            }
        }
        let times = vault.times("root")?;
        ensure!(times.len() == 3 && times == vault.times(LONG)?, "{times:?}");

        let empty = three_hosts()?.tls(true).start()?;
        vault.run_in(empty.cli(), "restore --vm shop")?;
        for (disk, contents) in &points[2] {
            contents.ensure_in(&empty, disk)?;
            let [old, new] = [cluster, &empty].map(|it| it.operate(&format!("disk show {disk}")));
            let (old, new) = (old?, new?);
            ensure!(
                ["serial", "vm", "limits"]
                    .iter()
                    .all(|it| old[it] == new[it]),
                "{old} {new}"
            );
        }
        vault.run_in(
            empty.cli(),
            &format!("restore --vm shop --at {} --as old --host cedar", times[0]),
        )?;
        for (disk, contents) in &points[0] {
            contents.ensure_in(&empty, &format!("old-{disk}"))?;
        }
        vault.ensure_restores(&format!("root --at {}", times[1]), &points[1][0].1)?;
        vault.ensure_refused("restore root", "already exists")?;
        vault.ensure_refused(
            "restore root --as new --at 2001-01-01T00:00",
            "no backup of root from",
        )?;
        disks[0].1.ensure_in(cluster, "root")
    })
}

#[test]
fn only_changes_are_read_and_sent_and_holes_cost_nothing() -> Result<()> {
    with_vault(three_hosts()?, |vault| {
        let push = || {
            let pushed = vault.run("push db")?;
            pushed["bytes_read"]
                .as_u64()
                .zip(pushed["bytes_sent"].as_u64())
                .context("no figures")
        };
        let mut contents = Contents::create(vault.cluster, "db", "")?;
        let (read, sent) = push()?;
        ensure!(read.max(sent) < DATA_BYTES + MIB / 8, "{read} {sent}");
        // This is 1% of the data.
        contents.write(
            vault.cluster,
            "db",
            (0..4).map(|run| (0, run * MIB, 64 << 10)),
        )?;
        let (read, sent) = push()?;
        ensure!(read == 256 << 10 && sent < read + 4096, "{read} {sent}");
        ensure!(push()?.0 == 0);
        ensure!(
            vault
                .cluster
                .operate("backup list db")?
                .as_array()
                .map(Vec::len)
                == Some(1)
        );
        for (name, file) in vault.objects()? {
            ensure!(
                !fs::read(file)?
                    .windows(16)
                    .any(|it| *it == contents.0[1][..16]),
                "{name} is not encrypted"
            );
        }
        vault.ensure_restores("db", &contents)
    })
}

#[test]
fn a_later_disk_of_the_same_name_builds_on_nothing_of_the_first() -> Result<()> {
    with_vault(three_hosts()?, |vault| {
        let first = Contents::create(vault.cluster, "db", "")?;
        vault.run("push db")?;
        vault.cluster.operate("disk delete db --force")?;
        vault
            .cluster
            .operate(&format!("disk create db --size {}", super::SIZE_BYTES))?;
        vault.run("push db")?;
        vault.run("push db")?;
        ensure!(vault.run("prune --keep 1ms")?["points"] == 1);
        vault.ensure_restores("db", &Contents(first.0.clone().map(|it| vec![0; it.len()])))?;
        vault.ensure_restores(&format!("db --at {}", vault.times("db")?[0]), &first)
    })
}

#[test]
fn pruning_keeps_the_newest_point_and_frees_the_rest() -> Result<()> {
    with_vault(three_hosts()?, |vault| {
        let mut contents = Contents::create(vault.cluster, "db", "")?;
        for _ in 0..3 {
            vault.run("push db")?;
            contents.write(
                vault.cluster,
                "db",
                [(0, 0, WINDOW_BYTES - 4096)].into_iter(),
            )?;
            contents.change(vault.cluster, "db")?;
        }
        vault.run("push db")?;
        ensure!(vault.run("prune --keep 1h")?["points"] == 0);

        // S3 lists 1,000 objects at a time. These look like what the first run has stored for nothing.
        let objects = vault.objects()?;
        let (_, first) = objects
            .iter()
            .find(|it| it.0.starts_with("data/disk-db/000001"))
            .context("no data")?;
        (0..2500)
            .try_for_each(|number| fs::write(first.with_file_name(format!("left-{number}")), ""))?;
        vault.s3.treat(|_| Treatment::Serve);
        ensure!(vault.run("prune --keep 1ms")?["points"] == 3);
        ensure!(vault.s3.count("continuation-token", Treatment::Serve) >= 2);
        let left = vault.objects()?;
        let bytes = left
            .iter()
            .map(|it| fs::metadata(&it.1).map_or(0, |it| it.len()))
            .sum::<u64>();
        ensure!(
            left.len() < 40 && bytes < DATA_BYTES + 8 * MIB,
            "{bytes} in {left:?}"
        );
        ensure!(vault.run("verify")?["points"] == 1);
        vault.ensure_restores("db", &contents)
    })
}

#[test]
fn every_missing_cut_or_changed_object_is_named_and_never_restored() -> Result<()> {
    with_vault(three_hosts()?, |vault| {
        let mut contents = Contents::create(vault.cluster, "db", "")?;
        vault.run("push db")?;
        contents.write(vault.cluster, "db", [(1, 0, 4096)].into_iter())?;
        vault.run("push db")?;
        let objects = vault.objects()?;
        for (number, (name, file)) in objects.iter().enumerate() {
            let sound = fs::read(file)?;
            let mut changed = sound.clone();
            changed[sound.len() / 2] ^= 1;
            let other = fs::read(&objects[(number + 1) % objects.len()].1)?;
            for damage in [
                None,
                Some(&sound[..sound.len() - 1]),
                Some(&changed),
                Some(&other),
            ] {
                damage.map_or_else(|| fs::remove_file(file), |it| fs::write(file, it))?;
                vault.ensure_refused("verify", name)?;
                // Either the restore does not need this object, or it names it and leaves no disk.
                if let Err(error) = vault.ensure_restores("db", &contents) {
                    ensure!(format!("{error:#}").contains(name), "{name}: {error:#}");
                    ensure!(vault.cluster.cli().disks()?.len() == 1);
                }
            }
            fs::write(file, sound)?;
        }

        let (_, point) = objects
            .iter()
            .find(|it| it.0.contains("/000002") && it.0.ends_with(".point"))
            .context("no point")?;
        fs::remove_file(point)?;
        vault.ensure_refused("prune --keep 1ms", "is missing")?;
        ensure!(vault.run("push db")?["bytes_read"].as_u64() >= Some(DATA_BYTES));
        vault.ensure_restores("db", &contents)
    })
}

#[test]
fn a_directory_is_an_archive_too_and_only_its_own_key_opens_it() -> Result<()> {
    with_vault(three_hosts()?, |s3| {
        let sandbox = s3.cluster.sandbox();
        let vault = Vault {
            cluster: s3.cluster,
            s3: super::S3::start(sandbox.path("unused"))?,
            url: format!("file://{}/", sandbox.path("an archive").display()),
            key: sandbox.path("other key"),
        };
        vault.run("init")?;
        let contents = Contents::create(vault.cluster, "db", "")?;
        vault.run("push db")?;
        vault.run("init")?;
        vault.ensure_restores("db", &contents)?;
        vault.ensure_refused("push nothing", "nothing")?;
        vault.ensure_refused("push --vm ../..", "name")?;
        let vault = Vault {
            key: s3.key.clone(),
            ..vault
        };
        ["init", "list", "push db"]
            .iter()
            .try_for_each(|line| vault.ensure_refused(line, "another key"))
    })
}

#[test]
fn a_stored_sample_of_the_first_format_restores() -> Result<()> {
    with_vault(three_hosts()?, |vault| {
        let sample = concat!(
            env!("CARGO_MANIFEST_DIR"),
            "/../formats/samples/archive-1.tar.xz"
        );
        Command::new("tar")
            .args(["-xf", sample, "-C"])
            .arg(&vault.s3.bucket)
            .run()?;
        let (url, key) = ("s3://vault/sample".to_owned(), vault.s3.bucket.join("key"));
        let vault = Vault {
            cluster: vault.cluster,
            s3: super::S3::start(vault.cluster.sandbox().path("s3"))?,
            url,
            key,
        };
        ensure!(vault.run("verify")?["points"] == 2);
        vault.run("restore --vm shop")?;
        let mut expected = vec![0; 2 << 20];
        expected[..1 << 20].fill(1);
        expected[4096..8192].fill(2);
        ensure!(super::connect(vault.cluster, "db")?.read(0, 2 << 20)? == expected);
        Ok(())
    })
}
