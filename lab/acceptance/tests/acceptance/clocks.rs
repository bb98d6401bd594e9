//! Wall clocks that are wrong, or that jump. Nothing that is promised may depend on them.

use std::fs;
use std::os::unix::fs::FileExt;
use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tidewater_acceptance::Connection;
use tidewater_rig::{Cluster, MoveState, Run, Standby, StandbyState, TIMEOUT, wait_until};

use crate::harness::{ClusterExt, active_move, run_scenario, three_hosts};

fn standby(cluster: &Cluster) -> Result<Standby> {
    cluster
        .cli()
        .disk("db")?
        .standby
        .context("db has no standby")
}

/// Restarts `node` with its wall clock `seconds` ahead.
fn restart_with_clock(cluster: &Cluster, node: &str, seconds: i64) -> Result<()> {
    cluster.node(node).kill();
    cluster.node(node).set_clock_offset(seconds)?;
    cluster.node(node).start()
}

#[test]
fn lag_is_an_upper_bound_under_a_new_controller_while_an_owner_with_a_fast_clock_is_cut_off()
-> Result<()> {
    run_scenario(three_hosts()?.adjustable_clocks(), |cluster| {
        restart_with_clock(cluster, "ash", 600)?;
        cluster.wait_until_up()?;
        cluster.small_disk("db", "ash")?;
        cluster.operate("standby add db --to cedar")?;
        cluster
            .cli()
            .wait_for_standby("db", StandbyState::Current)?;
        cluster.node("ash").pause()?;
        let silent_since = Instant::now();
        wait_until("ash to be down", TIMEOUT, || {
            Ok(!cluster.cli().hosts()?[0].up)
        })?;
        cluster.node("cedar").set_clock_offset(-600)?;
        restart_with_clock(cluster, "controller-0", -600)?;

        let silent_seconds = silent_since.elapsed().as_secs_f64();
        let shown = standby(cluster)?;
        ensure!(
            shown.lag_seconds >= silent_seconds,
            "{shown:?} after {silent_seconds} s"
        );
        ensure!(
            shown.other["lag_is_known"] == true,
            "cedar should have kept the lag: {shown:?}"
        );
        ensure!(
            cluster
                .cli()
                .alerts()?
                .iter()
                .any(|alert| alert.kind == "standby_lag")
        );
        let recovered = cluster.operate("disk recover db --as rescued")?;
        let age = recovered["recovered_from"]["age_seconds"].as_f64();
        ensure!(age >= Some(silent_seconds), "{recovered}");
        Ok(())
    })
}

#[test]
fn a_new_standby_does_not_show_the_age_of_its_disk_as_lag() -> Result<()> {
    run_scenario(three_hosts()?.adjustable_clocks(), |cluster| {
        cluster.small_disk("db", "ash")?;
        restart_with_clock(cluster, "controller-0", 3600)?;
        cluster.wait_until_up()?;
        let started = Instant::now();
        let added = cluster.cli().standby_add("db", &["--to", "cedar"])?.standby;
        let added = added.context("db has no standby")?;
        ensure!(
            added.lag_seconds <= started.elapsed().as_secs_f64() + 1.0,
            "{added:?}"
        );
        Ok(())
    })
}

#[test]
fn an_evacuation_knows_a_disks_latest_move_after_the_controllers_clock_is_set_back() -> Result<()> {
    run_scenario(three_hosts()?.adjustable_clocks(), |cluster| {
        cluster.small_disk("db", "ash")?;
        cluster.operate("host cordon cedar")?;
        let evacuation = cluster
            .cli()
            .evacuate(&["--host", "ash", "--hold", "--give-up", "5s"])?;
        let first = cluster
            .cli()
            .wait_for_move(&evacuation.moves[0].id, MoveState::Ready)?;
        cluster.node("controller-0").set_clock_offset(-600)?;
        cluster.node("birch").kill();
        cluster.cli().wait_for_move(&first.id, MoveState::Failed)?;
        cluster.node("birch").start()?;

        let second = active_move(cluster)?;
        cluster.cli().move_complete(&second.id, &["--wait"])?;
        let ended = cluster.operate(&format!("evacuation show {} --wait", evacuation.id))?;
        ensure!(ended["moves"][0]["id"] == second.id, "{ended}");
        Ok(())
    })
}

#[test]
fn an_alertmanager_keeps_the_alerts_of_a_controller_with_a_slow_clock() -> Result<()> {
    run_scenario(three_hosts()?.adjustable_clocks(), |cluster| {
        let address = format!("{}:17406", cluster.client().address());
        let directory = cluster.sandbox().path("");
        let config = "route: {receiver: nobody}\nreceivers: [{name: nobody}]";
        fs::write(directory.join("alertmanager.yml"), config)?;
        let mut command = Command::new("prometheus-alertmanager");
        command
            .args([
                "--config.file=alertmanager.yml",
                "--storage.path=.",
                "--cluster.listen-address=",
            ])
            .arg(format!("--web.listen-address={address}"))
            .current_dir(directory);
        let _alertmanager = cluster.sandbox().spawn("alertmanager", &mut command)?;
        let controller = cluster.node("controller-0");
        controller.kill();
        controller.set_clock_offset(-600)?;
        controller.start_with(|command| {
            command.arg(format!("--alertmanager=http://{address}"));
        })?;

        let is_firing = || {
            let url = format!("http://{address}/api/v2/alerts");
            let alerts = Command::new("curl")
                .args(["-fsS", "--noproxy", "*", &url])
                .run()?;
            Ok(alerts.contains("host_down"))
        };
        cluster.node("birch").kill();
        wait_until("the alert to fire", TIMEOUT, is_firing)?;
        cluster.node("birch").start()?;
        wait_until("the alert to clear", TIMEOUT, || Ok(!is_firing()?))
    })
}

#[test]
fn a_vm_moves_to_a_host_that_was_evacuated_before_the_controllers_clock_was_set_back() -> Result<()>
{
    run_scenario(three_hosts()?.adjustable_clocks(), |cluster| {
        cluster.operate("disk create db --size 16M --host ash --vm web")?;
        cluster.operate("evacuate --host ash --wait")?;
        cluster.operate("host uncordon ash")?;
        restart_with_clock(cluster, "controller-0", -600)?;
        cluster.wait_until_up()?;

        cluster.operate("vm move web --to ash --wait")?;

        assert_eq!(cluster.operate("disk show db")?["owner"], "ash");
        Ok(())
    })
}

#[test]
fn a_rollout_fills_hosts_that_were_evacuated_before_the_controllers_clock_was_set_back()
-> Result<()> {
    const HOMES: [(&str, &str); 2] = [("root", "ash"), ("data", "birch")];
    run_scenario(three_hosts()?.adjustable_clocks(), |cluster| {
        for host in ["ash", "birch", "cedar"] {
            cluster.operate(&format!("evacuate --host {host} --wait"))?;
            cluster.operate(&format!("host uncordon {host}"))?;
        }
        restart_with_clock(cluster, "controller-0", -3600)?;
        cluster.wait_until_up()?;
        for (disk, host) in HOMES {
            cluster.operate(&format!(
                "disk create {disk} --size 4M --host {host} --vm web"
            ))?;
        }

        cluster.operate("rollout start --host ash --max-out 1 --return --no-reboot --exec true")?;

        for (disk, host) in HOMES {
            assert_eq!(
                cluster.operate(&format!("disk show {disk}"))?["owner"],
                host
            );
        }
        Ok(())
    })
}

/// After a restore, the disk with the higher id keeps a name that two disks have had.
#[test]
fn a_disk_has_a_higher_id_than_its_deleted_namesake_although_the_clock_was_set_back() -> Result<()>
{
    run_scenario(three_hosts()?.adjustable_clocks(), |cluster| {
        let create = || cluster.operate("disk create db --size 16M --host ash");
        let deleted = create()?["id"].to_string();
        cluster.cli().disk_delete("db")?;
        restart_with_clock(cluster, "controller-0", -1200)?;
        cluster.wait_until_up()?;

        let live = create()?["id"].to_string();

        ensure!(live > deleted, "{live} follows {deleted}");
        Ok(())
    })
}

/// A library holds the owner's monotonic clock back, as the suspension of its machine would.
#[test]
fn lag_is_an_upper_bound_after_the_owners_machine_has_been_suspended() -> Result<()> {
    const SUSPENSION: Duration = Duration::from_secs(5);
    let directory = tempfile::tempdir()?;
    let [library, held_back] = ["suspend.so", "nanos"].map(|name| directory.path().join(name));
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/../defects/reports/suspend.c");
    Command::new("cc")
        .args(["-shared", "-fPIC", source, "-ldl", "-o"])
        .arg(&library)
        .run()?;
    let nanos = fs::File::create(&held_back)?;
    nanos.set_len(8)?;
    let builder = three_hosts()?
        .env("ash", "LD_PRELOAD", &library.to_string_lossy())
        .env("ash", "SUSPENDED_FOR", &held_back.to_string_lossy());
    run_scenario(builder, |cluster| {
        let (ash, cli) = (cluster.node("ash"), cluster.cli());
        cluster.small_disk("db", "ash")?;
        cluster.operate("standby add db --to cedar")?;
        cli.wait_for_standby("db", StandbyState::Current)?;
        cluster.node("cedar").kill();
        Connection::open(&ash.copy_uri("db"))?.write(0, &[1; 512])?;
        let written_at = Instant::now();

        ash.pause()?;
        wait_until("ash to be down", TIMEOUT, || Ok(!cli.hosts()?[0].up))?;
        // The clock must not go back, so it is held back by less than the pause.
        sleep(SUSPENSION);
        nanos.write_all_at(&i64::try_from(SUSPENSION.as_nanos())?.to_ne_bytes(), 0)?;
        ash.resume()?;
        wait_until("ash to be up", TIMEOUT, || Ok(cli.hosts()?[0].up))?;

        for _ in 0..10 {
            let age_seconds = written_at.elapsed().as_secs_f64();
            let shown = standby(cluster)?;
            ensure!(
                shown.lag_seconds >= age_seconds - 0.1,
                "{shown:?} after {age_seconds} s"
            );
            sleep(Duration::from_millis(200));
        }
        Ok(())
    })
}
