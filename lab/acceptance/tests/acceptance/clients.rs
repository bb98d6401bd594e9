//! Other people's NBD clients, on both kinds of export.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;

use anyhow::{Result, ensure};
use serde_json::Value;
use tidewater_rig::{Cluster, Run, TIMEOUT, image, wait_until};

use crate::harness::{ClusterExt, GIB, MIB, run_scenario, three_hosts, with_cluster, words};

fn tool(line: &str) -> Result<String> {
    Command::new("timeout").arg("300").args(words(line)).run()
}

/// Runs `scenario` on three exports of an empty disk: the owner's own copy, `follow/` on the owner,
/// and `follow/` on another host.
fn on_every_export(size_bytes: u64, tale: impl Fn(&str, &Path) -> Result<()>) -> Result<()> {
    with_cluster(|cluster| {
        let ash = cluster.node("ash");
        let birch = cluster.node("birch");
        let exports = [
            ("own", ash.copy_uri("own")),
            ("near", ash.follow_uri("near")),
            ("far", birch.follow_uri("far")),
        ];
        for (disk, uri) in exports {
            cluster.cli().disk_create(disk, size_bytes, "ash")?;
            let scratch = cluster.sandbox().path(disk);
            fs::create_dir(&scratch)?;
            tale(&uri, &scratch)?;
        }
        Ok(())
    })
}

fn sparse_file(path: &Path) -> Result<()> {
    let file = File::create(path)?;
    file.set_len(GIB)?;
    for offset in [0, 300 * MIB + 512, GIB - 2 * MIB] {
        let mut data = vec![0; 2 << 20];
        fastrand::Rng::with_seed(offset).fill(&mut data);
        file.write_all_at(&data, offset)?;
    }
    Ok(())
}

#[test]
fn nbdinfo_sees_every_capability_and_the_holes() -> Result<()> {
    on_every_export(GIB, |uri, _| {
        let info: Value = serde_json::from_str(&tool(&format!("nbdinfo --json {uri}"))?)?;
        let export = &info["exports"][0];
        assert_eq!(export["export-size"], GIB);
        assert_eq!(export["is_read_only"], false);
        for ability in [
            "can_flush",
            "can_fua",
            "can_trim",
            "can_zero",
            "can_multi_conn",
        ] {
            assert_eq!(export[ability], true, "{ability} of {uri}");
        }

        Command::new("qemu-io")
            .args(["-f", "raw", "-c", "write 64M 1M", uri])
            .run()?;
        let map: Vec<Value> = serde_json::from_str(&tool(&format!("nbdinfo --json --map {uri}"))?)?;
        let data = map.iter().filter(|extent| extent["type"] == 0);
        let data: Vec<_> = data
            .map(|extent| [&extent["offset"], &extent["length"]])
            .collect();
        assert_eq!(data, [[64 * MIB, MIB].each_ref()], "{uri}");
        Ok(())
    })
}

#[test]
fn a_host_lists_its_disks() -> Result<()> {
    with_cluster(|cluster| {
        cluster.cli().disk_create("db", GIB, "ash")?;
        let list = tool(&format!(
            "nbdinfo --list nbd://{}",
            cluster.node("ash").nbd_address()
        ))?;
        ensure!(list.contains("export=\"db\""), "{list}");
        ensure!(
            tool(&format!(
                "nbdinfo {}",
                cluster.node("ash").follow_uri("nope")
            ))
            .is_err()
        );
        Ok(())
    })
}

#[test]
fn qemu_io_reads_back_every_size_of_write_and_trim() -> Result<()> {
    let script = "write -P 1 0 32M; write -f -P 2 512 512; flush; read -P 1 0 512; \
        read -P 2 512 512; read -P 1 1024 33553408; discard 8704 1536; read -P 0 8704 1536; \
        read -P 1 8192 512; read -P 1 10240 512; write -z -u 1M 4M; read -P 0 1M 4M; \
        write -z 6M 512; read -P 0 6M 512; read -P 0 1023M 1M";
    on_every_export(GIB, |uri, _| {
        let commands = script.split("; ").flat_map(|command| ["-c", command]);
        Command::new("qemu-io")
            .args(["-f", "raw", "-d", "unmap", uri])
            .args(commands)
            .run()
            .map(drop)
    })
}

#[test]
fn qemu_img_converts_an_image_in_and_finds_it_equal() -> Result<()> {
    on_every_export(GIB, |uri, scratch| {
        let original = scratch.join("original.raw");
        sparse_file(&original)?;
        tool(&format!(
            "qemu-img convert -n -W -f raw -O raw {} {uri}",
            original.display()
        ))?;
        tool(&format!(
            "qemu-img compare -f raw -F raw {} {uri}",
            original.display()
        ))
        .map(drop)
    })
}

#[test]
fn nbdcopy_copies_in_and_out_on_several_connections() -> Result<()> {
    on_every_export(GIB, |uri, scratch| {
        let original = scratch.join("original.raw");
        let copy = scratch.join("copy.raw");
        sparse_file(&original)?;
        tool(&format!(
            "nbdcopy --connections=4 --threads=4 --flush {} {uri}",
            original.display()
        ))?;
        tool(&format!(
            "nbdcopy --connections=4 --threads=4 {uri} {}",
            copy.display()
        ))?;
        ensure!(
            image::allocated_bytes(&copy)? < 16 * MIB,
            "the holes were copied as data"
        );
        image::ensure_identical(&original, &copy)
    })
}

/// Writes blocks of many sizes, and checks each soon afterwards.
fn fio(uri: &str) -> String {
    format!(
        "fio --name=guest --ioengine=nbd --uri={uri} --rw=randwrite --bsrange=512-64k --size=32M \
         --iodepth=16 --verify=crc32c --verify_backlog=256 --verify_fatal=1 --verify_state_save=0"
    )
}

#[test]
fn fio_verifies_what_it_wrote() -> Result<()> {
    on_every_export(GIB, |uri, _| tool(&fio(uri)).map(drop))
}

on_both_registries!(fio_verifies_through_twenty_moves_without_an_error);

fn fio_verifies_through_twenty_moves_without_an_error(cluster: &Cluster) -> Result<()> {
    let uri = cluster.cli().disk_create("db", GIB, "ash")?.attach_uri;
    let trigger = cluster.sandbox().path("stop");
    let report = cluster.sandbox().path("fio.json");
    let line = format!(
        "{} --time_based --runtime=1h --trigger-file={} --output-format=json --output={}",
        fio(&uri),
        trigger.display(),
        report.display()
    );
    // The trigger makes fio save its state in its working directory.
    let mut command = Command::new("env");
    command
        .args(words(&line))
        .current_dir(cluster.sandbox().path(""));
    let mut guest = cluster.sandbox().spawn("fio", &mut command)?;
    let image = cluster.image("db", "ash")?;
    wait_until("fio to write", TIMEOUT, || {
        Ok(image::allocated_bytes(&image)? > MIB)
    })?;

    for host in ["birch", "ash"].repeat(10) {
        cluster.move_to("db", host)?;
        ensure!(
            guest.exit_status()?.is_none(),
            "fio ended during the move to {host}"
        );
    }
    File::create(trigger)?;
    ensure!(guest.wait()?.success(), "fio failed");
    let report = fs::read_to_string(report)?;
    let report: Value = serde_json::from_str(&report[report.find('{').unwrap_or_default()..])?;
    assert_eq!(report["jobs"][0]["error"], 0);
    assert_ne!(
        report["jobs"][0]["read"]["io_bytes"], 0,
        "nothing was verified"
    );
    Ok(())
}

#[test]
fn under_tls_a_guest_opens_its_own_disk_wherever_it_is_and_no_other() -> Result<()> {
    run_scenario(three_hosts()?.tls(true), |cluster| {
        for disk in ["mine", "theirs"] {
            cluster.cli().disk_create(disk, GIB, "ash")?;
        }
        let original = cluster.sandbox().path("original.raw");
        let ash = cluster.node("ash");
        let uri = cluster.guest_uri(&ash.follow_uri("mine"), "mine")?;
        sparse_file(&original)?;
        tool(&format!("nbdcopy {} {uri}", original.display()))?;
        cluster.move_to("mine", "birch")?;

        let certificates = cluster.issue("guest", "mine")?;
        let host = ash.nbd_address().ip();
        let port = ash.nbd_address().port();
        tool(&format!(
            "qemu-img compare --object tls-creds-x509,id=tls,endpoint=client,dir={} --image-opts \
             driver=file,filename={} driver=nbd,host={host},port={port},export=follow/mine,tls-creds=tls",
            certificates.display(),
            original.display(),
        ))?;
        for other in [ash.copy_uri("theirs"), ash.follow_uri("theirs")] {
            ensure!(tool(&format!("nbdinfo {}", cluster.guest_uri(&other, "mine")?)).is_err());
            ensure!(
                tool(&format!("nbdinfo {other}")).is_err(),
                "it was opened without TLS"
            );
        }
        Ok(())
    })
}
