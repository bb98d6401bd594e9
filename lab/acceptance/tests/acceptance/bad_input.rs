//! Bad input gets an error that says what to do, and changes nothing.

use std::fs::{self, File};
use std::io::Write;
use std::net::TcpListener;
use std::path::Path;
use std::process::Command;

use anyhow::{Result, ensure};
use serde_json::Value;
use tidewater_acceptance::Layout;
use tidewater_rig::{Cluster, FileSystem, TIMEOUT, built_binary, have_root, wait_until};

use crate::harness::{ClusterExt, GIB, MIB, run_scenario, three_hosts, with_cluster, words};

/// Returns everything that the registry decides, so that a test can see that none of it has
/// changed.
fn decisions(cluster: &Cluster) -> Result<String> {
    let disks = cluster.cli().disks()?.into_iter().map(|disk| {
        let copies: Vec<_> = disk
            .copies
            .into_iter()
            .map(|copy| (copy.host, copy.role))
            .collect();
        (disk.name, disk.size_bytes, disk.owner, disk.epoch, copies)
    });
    let moves = cluster
        .cli()
        .moves()?
        .into_iter()
        .map(|job| (job.id, job.to));
    let hosts = cluster
        .cli()
        .hosts()?
        .into_iter()
        .map(|host| (host.name, host.other["cordoned"].clone()));
    Ok(format!(
        "{:?}",
        (
            Vec::from_iter(disks),
            Vec::from_iter(moves),
            Vec::from_iter(hosts)
        )
    ))
}

/// `line` exits with `code`, prints one JSON value, mentions all of `hints`, and changes nothing.
fn turned_down(cluster: &Cluster, line: &str, code: i32, hints: &[&str]) -> Result<()> {
    let before = decisions(cluster)?;
    let output = cluster.cli().command(&words(line)).arg("--json").output()?;
    let said = String::from_utf8_lossy(&output.stderr);
    println!("{line}\n  {}", said.trim());
    ensure!(
        output.status.code() == Some(code),
        "`{line}` ended with {}: {said}",
        output.status
    );
    ensure!(
        hints.iter().all(|hint| said.contains(hint)),
        "`{line}` lacks {hints:?}: {said}"
    );
    ensure!(serde_json::from_slice::<Value>(&output.stdout)?["error"].is_string());
    assert_eq!(decisions(cluster)?, before, "after `{line}`");
    Ok(())
}

on_both_registries!(a_mistake_is_explained_and_changes_nothing);

fn a_mistake_is_explained_and_changes_nothing(cluster: &Cluster) -> Result<()> {
    cluster.cli().disk_create("db", GIB, "ash")?;
    let mistakes: [(&str, i32, &[&str]); _] = [
        ("disk show nope", 1, &["nope", "disk list"]),
        ("disk delete nope", 1, &["nope", "disk list"]),
        ("move start nope", 1, &["nope", "disk list"]),
        ("standby add nope", 1, &["nope", "disk list"]),
        (
            "disk create new --size 1G --host nope",
            1,
            &["nope", "host list"],
        ),
        ("move start db --to nope", 1, &["nope", "host list"]),
        ("evacuate --host ash --host nope", 1, &["nope", "host list"]),
        ("evacuate --rack nope", 1, &["nope"]),
        ("disk list --host nope", 1, &["nope", "host list"]),
        ("disk list --vm nope", 1, &["nope", "disk list"]),
        ("disk detach db --host nope", 1, &["nope", "host list"]),
        (
            "disk recover db --as new --from nope",
            1,
            &["nope", "host list"],
        ),
        ("host list --rack nope", 1, &["nope", "host list"]),
        ("host cordon nope", 1, &["nope", "host list"]),
        ("host remove nope", 1, &["nope", "host list"]),
        ("rack set nope --uplink 1Gbit", 1, &["nope", "host list"]),
        ("rack set nope --uplink none", 1, &["nope", "host list"]),
        ("move list --disk nope", 1, &["nope", "disk list"]),
        ("move list --host nope", 1, &["nope", "host list"]),
        (
            "move list --evacuation nope",
            1,
            &["nope", "evacuation list"],
        ),
        ("evacuation show nope", 1, &["nope", "evacuation list"]),
        ("standby add db --to nope", 1, &["nope", "host list"]),
        ("events --once --after nope", 1, &["nope", "cursor"]),
        ("move start db --limit 100", 2, &["unit", "300MB"]),
        ("move show nope", 1, &["nope", "move list"]),
        (
            "move abort 0123456789abcdef",
            1,
            &["0123456789abcdef", "move list"],
        ),
        ("move start db --to ash", 1, &["ash"]),
        ("standby promote db", 1, &["standby"]),
        ("disk create db --size 1G --host birch", 1, &["db", "name"]),
        ("disk create new --size 0 --host ash", 1, &["512"]),
        ("disk create new --size 1000 --host ash", 1, &["512"]),
        (
            "disk import new --path /nowhere/image.raw --host ash",
            1,
            &["/nowhere/image.raw"],
        ),
        (
            "disk create ../x --size 1G --host ash",
            2,
            &["../x", "letters"],
        ),
        ("disk create new --size big --host ash", 2, &["512M"]),
        ("move start db --limit 300M", 2, &["300MB"]),
        ("evacuate", 2, &["--host", "--rack"]),
    ];
    mistakes
        .into_iter()
        .try_for_each(|(line, code, hints)| turned_down(cluster, line, code, hints))
}

on_both_registries!(a_disk_has_one_move_at_a_time);

fn a_disk_has_one_move_at_a_time(cluster: &Cluster) -> Result<()> {
    cluster.small_disk("db", "ash")?;
    let first = cluster.hold("db", "birch")?;
    turned_down(
        cluster,
        "move start db --to cedar",
        1,
        &[&first.id, "abort"],
    )
}

#[test]
fn a_destination_without_room_is_refused_and_never_chosen() -> Result<()> {
    if !have_root() {
        return Ok(());
    }
    run_scenario(
        three_hosts()?.file_systems(FileSystem::Ext4, 512 * MIB),
        |cluster| {
            let layout = Layout::scattered(GIB, 64 * MIB);
            let guest = cluster.disk_with("db", "ash", layout.clone())?;
            let mut ballast = File::create(cluster.node("birch").import_dir().join("ballast"))?;
            while ballast.write_all(&[1; 1 << 16]).is_ok() {}
            ballast.set_len(ballast.metadata()?.len() - 8 * MIB)?;
            wait_until("the hosts to report their space", TIMEOUT, || {
                let free = cluster.operate("host list")?[1]["free_bytes"].as_u64();
                let used = cluster.operate("disk show db")?["allocated_bytes"].as_u64();
                Ok(free < Some(16 * MIB) && used >= Some(layout.filled_bytes()))
            })?;

            turned_down(cluster, "move start db --to birch", 1, &["birch", "room"])?;
            cluster.operate("move start db --wait")?;
            cluster.ensure_owner("db", "cedar", &guest)
        },
    )
}

/// Runs a daemon that must exit 1, and returns what it said.
fn failure_to_start(line: &str, directory: &Path) -> Result<String> {
    let mut daemon = Command::new("timeout");
    daemon
        .arg("60")
        .arg(built_binary()?)
        .arg("--insecure")
        .args(words(line))
        .arg(directory);
    let output = daemon.output()?;
    let said = String::from_utf8_lossy(&output.stderr).into_owned();
    println!("{line}\n  {}", said.trim());
    ensure!(
        output.status.code() == Some(1),
        "`{line}` ended with {}: {said}",
        output.status
    );
    Ok(said)
}

fn agent_line(cluster: &Cluster, name: &str, listen: &str, nbd: &str) -> String {
    let controller = cluster.node("controller-0").listen_address();
    let addresses = format!("--controller {controller} --listen {listen} --nbd {nbd}");
    format!("agent --name {name} --rack north {addresses} --data")
}

#[test]
fn a_directory_serves_one_daemon() -> Result<()> {
    with_cluster(|cluster| {
        let guest = cluster.small_disk("db", "ash")?;
        let before = decisions(cluster)?;
        let spare = |port: u16| format!("{}:{port}", cluster.node("ash").place().address());
        let rivals = [
            (
                "ash",
                agent_line(cluster, "ash", &spare(17501), &spare(17502)),
            ),
            (
                "ash",
                agent_line(cluster, "rival", &spare(17501), &spare(17502)),
            ),
            (
                "controller-0",
                format!("controller --listen {} --store", spare(17501)),
            ),
        ];
        for (holder, line) in rivals {
            let directory = cluster.node(holder).data_dir();
            let said = failure_to_start(&line, &directory)?;
            ensure!(said.contains(&*directory.to_string_lossy()), "{said}");
        }
        assert_eq!(decisions(cluster)?, before);
        cluster.ensure_owner("db", "ash", &guest)
    })
}

#[test]
fn a_port_in_use_is_named_and_no_host_joins() -> Result<()> {
    with_cluster(|cluster| {
        let before = decisions(cluster)?;
        let address = cluster.node("ash").place().address();
        let squatter = TcpListener::bind((address, 0))?;
        let taken = squatter.local_addr()?.to_string();
        let spare = format!("{address}:17501");
        let directory = cluster.sandbox().path("latecomer");
        for (flag, line) in [
            ("--listen", agent_line(cluster, "late", &taken, &spare)),
            ("--nbd", agent_line(cluster, "late", &spare, &taken)),
            ("--listen", format!("controller --listen {taken} --store")),
        ] {
            fs::create_dir_all(&directory)?;
            let said = failure_to_start(&line, &directory)?;
            ensure!(said.contains(&taken) && said.contains(flag), "{said}");
        }
        assert_eq!(decisions(cluster)?, before);
        Ok(())
    })
}
