//! What scripts and service managers rely on.

use std::fs::File;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tidewater_rig::{MoveState, Role, Run, built_binary};

use crate::harness::{
    ClusterExt, active_move, finish, run_scenario, three_hosts, with_cluster, words,
};

/// With nothing from the environment.
fn tidewater(line: &str) -> Result<Command> {
    let mut command = Command::new(built_binary()?);
    command.env_clear().args(words(line));
    Ok(command)
}

#[test]
fn nothing_runs_without_a_choice_about_security() -> Result<()> {
    for line in [
        "host list --controller 127.0.0.1:1",
        "controller --listen 127.0.0.1:1 --store /nowhere",
        "agent --name ash --rack north --data /nowhere --controller 127.0.0.1:1 \
         --listen 127.0.0.1:2 --nbd 127.0.0.1:3",
    ] {
        let output = tidewater(line)?.output()?;
        assert_eq!(output.status.code(), Some(2), "{line}");
        assert!(
            String::from_utf8(output.stderr)?.contains("--insecure"),
            "{line}"
        );
    }
    Ok(())
}

#[test]
fn no_answer_is_exit_3() -> Result<()> {
    let mut command = tidewater("disk list --json --insecure --controller 127.0.0.1:1")?;
    let (code, answer) = finish(command.stdout(Stdio::piped()).spawn()?)?;
    assert_eq!(code, Some(3));
    assert!(answer["error"].is_string());
    Ok(())
}

#[test]
fn people_get_tables_and_the_environment_names_the_cluster() -> Result<()> {
    // The disk of 2 TiB must raise no alert, however small this machine's file system is.
    let hosts = crate::harness::three_hosts()?.args(
        tidewater_rig::Role::Controller,
        &["--overcommit-max", "10000"],
    );
    crate::harness::run_scenario(hosts, |cluster| {
        let controllers = format!(
            "127.0.0.1:1,{}",
            cluster.node("controller-0").listen_address()
        );
        let environment = [
            ("TIDEWATER_CONTROLLER", &*controllers),
            ("TIDEWATER_INSECURE", "1"),
        ];
        for (line, expected) in [
            ("host list", "cedar  south  up"),
            ("disk create db --size 2T --host ash", "follow/db"),
            ("disk list", "2 TiB"),
            ("move start db --to birch --wait", "completed"),
            ("move list", "db    ash   birch  completed"),
            ("rack set north --uplink 100Gbit", "100 Gbit/s"),
            ("alerts", "No alerts"),
            ("status", "3 of 3"),
        ] {
            let text = tidewater(line)?.envs(environment).run()?;
            ensure!(
                text.contains(expected),
                "`{line}` lacks {expected:?}:\n{text}"
            );
        }
        Ok(())
    })
}

#[test]
fn a_wait_outlasts_a_restart_of_the_controller() -> Result<()> {
    with_cluster(|cluster| {
        cluster.small_disk("db", "ash")?;
        let mut command = cluster
            .cli()
            .command(&words("move start db --hold --wait --json"));
        let mut waiting = command
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .spawn()?;
        let mut remarks = BufReader::new(waiting.stderr.take().context("it is piped")?).lines();
        let mut hear =
            |text| remarks.find(|line| line.as_ref().is_ok_and(|remark| remark.contains(text)));
        ensure!(hear("ready").is_some());

        cluster.node("controller-0").kill();
        ensure!(hear("No controller answers").is_some());
        cluster.node("controller-0").start()?;
        cluster
            .cli()
            .move_complete(&active_move(cluster)?.id, &[])?;
        let (code, job) = finish(waiting)?;
        assert_eq!((code, &job["state"]), (Some(0), &"completed".into()));
        Ok(())
    })
}

#[test]
fn a_wait_that_hears_nothing_for_too_long_is_exit_3() -> Result<()> {
    with_cluster(|cluster| {
        cluster.small_disk("db", "ash")?;
        let waiting = cluster.begin("move start db --hold --wait --patience 1s")?;
        let id = active_move(cluster)?.id;
        cluster.cli().wait_for_move(&id, MoveState::Ready)?;
        cluster.node("controller-0").kill();
        let (code, job) = finish(waiting)?;
        assert_eq!((code, &job["id"]), (Some(3), &id.into()));
        Ok(())
    })
}

#[test]
fn events_tell_of_a_move_from_a_cursor_on() -> Result<()> {
    with_cluster(|cluster| {
        cluster.small_disk("db", "ash")?;
        let now = cluster.operate("events --once")?;
        let job = cluster.move_to("db", "birch")?;

        let line = format!(
            "events --json --after {}",
            now["cursor"].as_str().context("a cursor")?
        );
        let mut stream = cluster
            .cli()
            .command(&words(&line))
            .stdout(Stdio::piped())
            .spawn()?;
        let events = BufReader::new(stream.stdout.take().context("it is piped")?);
        let mut events = serde_json::Deserializer::from_reader(events)
            .into_iter::<Value>()
            .flatten();
        ensure!(events.any(|event| event["move"] == job.id && event["state"] == "completed"));

        drop(events);
        cluster.move_to("db", "ash")?;
        ensure!(
            stream.wait()?.success(),
            "it must end quietly when its reader does"
        );
        Ok(())
    })
}

#[test]
fn events_that_cannot_be_written_are_an_error() -> Result<()> {
    with_cluster(|cluster| {
        let before = cluster.operate("events --once")?;
        cluster.small_disk("db", "ash")?;
        cluster.move_to("db", "birch")?;

        let cursor = before["cursor"].as_str().context("a cursor")?;
        let outcome = cluster
            .cli()
            .command(&words(&format!("events --json --after {cursor}")))
            .stdout(File::options().write(true).open("/dev/full")?)
            .output()?;
        ensure!(outcome.status.code() == Some(1), "{outcome:?}");
        ensure!(String::from_utf8(outcome.stderr)?.contains("cannot write to stdout"));
        Ok(())
    })
}

#[test]
fn daemons_log_json_on_request_and_stop_cleanly_on_sigterm() -> Result<()> {
    let json = ["--log-format", "json"];
    run_scenario(
        three_hosts()?
            .args(Role::Agent, &json)
            .args(Role::Controller, &json),
        |cluster| {
            let guest = cluster.small_disk("db", "ash")?;
            for node in ["ash", "controller-0"].map(|name| cluster.node(name)) {
                ensure!(node.stop()?.success(), "{} did not exit 0", node.name());
                for line in node.log()?.lines() {
                    ensure!(
                        serde_json::from_str::<Value>(line)?["level"].is_string(),
                        "{line}"
                    );
                }
                node.start()?;
            }
            cluster.wait_until_up()?;
            cluster.ensure_owner("db", "ash", &guest)
        },
    )
}

#[test]
fn a_controller_serves_its_description_metrics_health_and_dashboard() -> Result<()> {
    with_cluster(|cluster| {
        let pages = [
            ("/openapi.json", "/v1/moves"),
            ("/metrics", "tidewater_"),
            ("/healthz", ""),
            ("/", "<html"),
        ];
        for (path, expected) in pages {
            let mut stream = TcpStream::connect(cluster.node("controller-0").listen_address())?;
            write!(
                stream,
                "GET {path} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n"
            )?;
            let mut page = String::new();
            stream.read_to_string(&mut page)?;
            ensure!(
                page.starts_with("HTTP/1.1 200") && page.contains(expected),
                "{path}: {page}"
            );
        }
        Ok(())
    })
}

#[test]
fn packagers_get_completions_and_man_pages() -> Result<()> {
    assert!(
        tidewater("completions bash")?
            .run()?
            .contains("--allow-import")
    );
    let directory = tempfile::tempdir()?;
    tidewater("man-pages")?.arg(directory.path()).run()?;
    assert!(directory.path().join("tidewater-move-start.1").exists());
    Ok(())
}

#[test]
fn a_result_that_cannot_be_printed_is_exit_3() -> Result<()> {
    with_cluster(|cluster| {
        let mut command = cluster.cli().command(&words("host cordon ash"));
        let status = command.stdout(File::create("/dev/full")?).status()?;
        assert_eq!(status.code(), Some(3));
        Ok(())
    })
}
