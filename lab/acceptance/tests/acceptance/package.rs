//! The Debian package, installed in containers and run by systemd from the units that it ships.

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use tidewater_acceptance::{Guest, Layout, Pattern};
use tidewater_rig::{
    Authority, Cli, Container, Containers, MoveState, Run, TIMEOUT, built_binary, have_root,
    wait_until,
};

use crate::harness::MIB;

const AGENT: &str = "tidewater-agent";
const CONTROLLER: &str = "tidewater-controller";
/// By default systemd gives up on a unit after five starts in ten seconds.
const KILLS: u32 = 10;

#[test]
fn the_installed_package_moves_a_disk_and_comes_back_from_ten_kills_in_a_row() -> Result<()> {
    if !have_root() {
        return Ok(());
    }
    let containers = Containers::new()?;
    containers
        .sandbox()
        .explain(install_move_and_kill(&containers))
}

#[test]
fn the_installed_package_runs_the_demo_for_a_plain_user_without_the_checkout() -> Result<()> {
    if !have_root() {
        return Ok(());
    }
    let containers = Containers::new()?;
    containers.sandbox().explain(install_and_demo(&containers))
}

fn install_and_demo(containers: &Containers) -> Result<()> {
    let package = build_package(containers)?;
    let report = containers.boot_with_data_drive("ash")?.shell(&format!(
        "test ! -e {}/Cargo.toml
         dpkg --install {} >&2
         cd /tmp
         setpriv --reuid nobody --regid nogroup --clear-groups tidewater demo --json",
        env!("CARGO_MANIFEST_DIR"),
        package.display()
    ))?;
    let report: serde_json::Value = serde_json::from_str(&report)?;
    let disks = report["disks"].as_array().context("it lists no disks")?;
    let has_left = |disk: &serde_json::Value| disk["owner"] != "ash" && disk["writes"] != 0;
    ensure!(disks.len() == 3 && disks.iter().all(has_left), "{report}");
    Ok(())
}

fn install_move_and_kill(containers: &Containers) -> Result<()> {
    let shared = containers.shared_directory();
    let package = build_package(containers)?;
    let ash = containers.boot_with_data_drive("ash")?;
    let birch = containers.boot_with_data_drive("birch")?;
    let controller = format!("{}:7400", ash.place().address());
    for host in [&ash, &birch] {
        host.shell(&format!(
            "dpkg --install {}
             {MOUNT_DATA}
             mkdir /srv/images
             sed -i 's|^OPTIONS=|&\"--allow-import /srv/images\"|' /etc/tidewater/agent.conf",
            package.display()
        ))?;
        ensure!(
            host.unit_property(AGENT, "ActiveState")? == "inactive",
            "installing started it"
        );
    }
    // The first try fails in its very last step. The second must still finish.
    ash.shell(&format!(
        r#"mkdir /root/bin
           printf '#!/bin/sh\n[ $1 != start ] && exec /bin/systemctl "$@"\n' >/root/bin/systemctl
           chmod +x /root/bin/systemctl
           PATH=/root/bin:$PATH tidewater init ash={} --rack north && exit 9
           [ -e /etc/tidewater/authority.conf ]"#,
        ash.place().address()
    ))?;
    let token = ash.shell(&format!(
        "tidewater init ash={} --rack north >&2
         cp --recursive /var/lib/tidewater-authority {}/ca
         tidewater token create birch",
        ash.place().address(),
        shared.display()
    ))?;
    birch.shell(&format!("tidewater join --rack north {token}"))?;

    containers.add_client()?.enter()?;
    let authority = Authority::adopt(&built_binary()?, &shared.join("ca"), shared.join("tls"))?;
    let cli = Cli::outside(built_binary()?, &controller, Some(&authority))?;
    wait_until("both hosts to be up", TIMEOUT, || {
        Ok(cli.hosts()?.iter().filter(|host| host.up).count() == 2)
    })?;

    renew_under_the_same_address(&ash, &birch)?;
    wait_until("the agent's unit to start the replayer", TIMEOUT, || {
        Ok((ash.shell("test -S /run/tidewater-replayer/socket")).is_ok())
    })?;

    // An import and an attachment use system calls that the unit's sandbox could forbid.
    ash.shell("truncate --size=32M /srv/images/db.raw; chown tidewater /srv/images/db.raw")?;
    cli.disk_import("db", Path::new("/srv/images/db.raw"), "ash")?;
    cli.disk_create("other", MIB, "ash")?;
    let attachment: serde_json::Value = cli.json(&["disk", "attach", "other", "--host", "ash"])?;
    ash.shell(&format!("test -S {}", attachment["socket"]))?;

    let certificates = authority.issue("guest", "db", None)?;
    let uri_through = |host: &Container| {
        let address = host.place().address();
        format!(
            "nbds://{address}:10809/follow/db?tls-certificates={}",
            certificates.display()
        )
    };
    let guest = Guest::install(Layout::scattered(32 * MIB, 16 * MIB), &uri_through(&ash))?;
    let mut writing = guest.start(&uri_through(&ash), Pattern::Overlapping)?;
    let job = cli.move_start("db", &["--to", "birch", "--wait"])?;
    ensure!(job.state == MoveState::Completed, "{job:?}");
    writing.wait_for_more()?;
    writing.stop()?;
    guest.verify_whole_disk(&uri_through(&birch))?;

    let mut writing = guest.start_reconnecting(&uri_through(&birch), Pattern::Overlapping)?;
    for kill in 1..=KILLS {
        kill_and_await_restarts(&[(&birch, AGENT), (&ash, CONTROLLER)], kill)?;
        writing
            .wait_for_more()
            .with_context(|| format!("after kill {kill}"))?;
    }
    writing.stop()?;
    guest.verify_whole_disk(&uri_through(&birch))?;

    back_up_on_a_schedule(&ash, &controller)?;

    // On a slow machine the kills are too far apart to reach a limit, so ask systemd as well.
    for unit in [AGENT, CONTROLLER] {
        ensure!(
            ash.unit_property(unit, "StartLimitIntervalUSec")? == "0",
            "{unit} can give up"
        );
        ash.shell(&format!("systemctl stop {unit}"))?;
        ensure!(
            ash.unit_property(unit, "Result")? == "success",
            "{unit} did not stop cleanly"
        );
    }
    ensure!(
        ash.unit_property(AGENT, "NRestarts")? == "0",
        "the agent on ash crashed"
    );
    Ok(())
}

/// Sets the archive's service up as the manual says, and waits for its first points.
fn back_up_on_a_schedule(host: &Container, controller: &str) -> Result<()> {
    let (url, key) = (
        "file:///var/lib/tidewater-archive",
        "--key /etc/tidewater/archive.key",
    );
    host.shell(&format!(
        "tidewater archive init {url} {key}
         tidewater tls issue /var/lib/tidewater-authority --role backup --name nightly --out /etc/tidewater/backup
         printf '%s\n' URL={url} CONTROLLERS={controller} 'OPTIONS=--all --every 10s --keep 1h' >/etc/tidewater/archive.conf
         systemctl start tidewater-archive"
    ))?;
    wait_until("the service to back db up", TIMEOUT, || {
        Ok(host
            .shell(&format!("tidewater archive list {url} {key} db"))?
            .contains("db"))
    })?;
    host.shell("systemctl stop tidewater-archive")?;
    ensure!(host.unit_property("tidewater-archive", "Result")? == "success");
    Ok(())
}

/// A renewal asks for the address in the host's settings, and not for the one that leads to the authority.
fn renew_under_the_same_address(ash: &Container, birch: &Container) -> Result<()> {
    let token = ash.shell("tidewater token create birch --replace")?;
    let join = format!("tidewater join --rack north {}", token.trim());
    birch.shell("sed -i 's|^ADDRESS=.*|ADDRESS=192.0.2.1|' /etc/tidewater/agent.conf")?;
    let said = birch.shell(&format!("{join} 2>&1 || true"))?;
    ensure!(said.contains("192.0.2.1 is not an address"), "{said}");
    let address = birch.place().address();
    birch
        .shell(&format!("{join} --address {address}"))
        .map(drop)
}

/// Builds the package, and returns its path, which is the same in every container.
pub(crate) fn build_package(containers: &Containers) -> Result<PathBuf> {
    let package = containers.shared_directory().join("tidewater_test.deb");
    let script = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scripts/package");
    Command::new(script)
        .arg(built_binary()?)
        .arg(&package)
        .run()?;
    Ok(package)
}

/// Puts a container's disks on its data drive, whose top directory belongs to root as a new one's does.
pub(crate) const MOUNT_DATA: &str = "
    mkdir -p /srv/data /var/lib/tidewater
    echo '/srv/data /var/lib/tidewater none bind' >>/etc/fstab
    mount /var/lib/tidewater";

/// Kills each unit's process, and waits until systemd has restarted each `restarts` times in all.
fn kill_and_await_restarts(units: &[(&Container, &str)], restarts: u32) -> Result<()> {
    for (host, unit) in units {
        host.shell(&format!(
            "systemctl kill --signal=KILL --kill-whom=main {unit}"
        ))?;
    }
    for (host, unit) in units {
        wait_until(&format!("restart {restarts} of {unit}"), TIMEOUT, || {
            let state = host.unit_property(unit, "ActiveState")?;
            ensure!(state == "active", "it is {state}");
            Ok(host.unit_property(unit, "NRestarts")? == restarts.to_string())
        })?;
    }
    Ok(())
}
