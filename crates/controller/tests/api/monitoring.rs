//! Tests of alerts, events and metrics, and of the OpenAPI description.

use std::io::Write;
use std::path::Path;
use std::process::{Command, Stdio};

use reqwest::Method;
use tidewater_api::agent::CopyState;
use tidewater_api::*;
use tidewater_ownership::Change;

use crate::cluster::{Cluster, Kind, name, patiently, until};

on_both_registries! {
    events_tell_a_moves_story_and_admit_to_gaps,
    a_disk_that_is_rebuilt_in_place_is_not_said_to_have_moved,
    alerts_say_what_to_do_and_reach_the_metrics,
    a_host_that_is_down_is_listed_before_the_alerts_that_it_causes,
    a_disk_on_a_host_that_is_down_shows_no_write_rate,
    a_finished_moves_figures_do_not_change_once_they_have_been_shown,
}

fn repository() -> &'static Path {
    Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../.."))
}

fn promtool(arguments: &[&str], input: &str) {
    let mut command = Command::new("promtool");
    command
        .args(arguments)
        .current_dir(repository().join("deploy"))
        .stdin(Stdio::piped());
    let mut child = command.spawn().expect("promtool, from Debian's prometheus");
    child
        .stdin
        .take()
        .unwrap()
        .write_all(input.as_bytes())
        .unwrap();
    assert!(child.wait().unwrap().success(), "promtool {arguments:?}");
}

async fn events_tell_a_moves_story_and_admit_to_gaps(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    let cursor = cluster.client.events(None).await.unwrap().cursor;
    let id = cluster.relocate("db", "birch").await.id;
    let news = cluster.client.events(Some(&cursor)).await.unwrap();
    assert!(!news.missed);
    assert!(
        news.events
            .iter()
            .any(|event| event.move_id == Some(id) && event.state == "completed")
    );
    assert!(
        news.events
            .iter()
            .any(|event| event.kind == EventKind::Disk && event.host == Some(name("birch")))
    );

    cluster.replace_leader().await;
    assert!(
        cluster
            .client
            .events(Some(&news.cursor))
            .await
            .unwrap()
            .missed
    );
}

async fn a_disk_that_is_rebuilt_in_place_is_not_said_to_have_moved(cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.protect("db", Some("birch"), true).await;
    cluster.decline_handoffs(true);
    let cursor = cluster.client.events(None).await.unwrap().cursor;
    let record = cluster.record("db").await;
    cluster.agents["ash"].script(move |report| {
        let owner = report
            .copies
            .iter_mut()
            .filter(|copy| copy.copy == record.owner.copy);
        owner.for_each(|copy| copy.state = CopyState::Missing);
    });
    let copy = until(async || cluster.record("db").await.rebuilding)
        .await
        .copy;
    let record = cluster.record("db").await;
    let supplant = Change::PromoteRebuilt {
        copy,
        from: record.epoch,
    };
    assert!(
        cluster.agents["ash"]
            .compare_and_swap(&record, supplant)
            .await
            .unwrap()
            .won
    );

    let event = until(async || {
        let events = cluster.client.events(Some(&cursor)).await.unwrap().events;
        events
            .into_iter()
            .find(|event| event.kind == EventKind::Disk)
    });
    assert_eq!(event.await.state, "rebuilt");
}

async fn alerts_say_what_to_do_and_reach_the_metrics(cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.protect("db", Some("birch"), false).await;
    cluster.agents["ash"].script(|report| {
        report.copies[0].state = CopyState::Quarantined;
        report.certificate_expires_at =
            Some(jiff::Timestamp::now().as_second().unsigned_abs() + 3600);
    });
    let alert = until(async || cluster.alert(AlertKind::CopyQuarantined).await).await;
    assert!(alert.message.contains("disk recover db"));
    assert!(cluster.alert(AlertKind::CertificateExpiry).await.is_some());

    let metrics = cluster
        .request(Method::GET, "/metrics")
        .send()
        .await
        .unwrap()
        .text()
        .await
        .unwrap();
    assert!(
        metrics.contains("tidewater_alerts{kind=\"copy_quarantined\"} 1"),
        "{metrics}"
    );
    assert!(
        metrics.contains("tidewater_standby_lag_seconds{disk=\"db\"}"),
        "{metrics}"
    );
    promtool(&["check", "metrics"], &metrics);
}

async fn a_host_that_is_down_is_listed_before_the_alerts_that_it_causes(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.protect("db", Some("birch"), false).await;
    cluster.stop_until_down("ash").await;
    until(async || cluster.alert(AlertKind::StandbyLag).await).await;

    let alerts = cluster.client.alerts().await.unwrap();
    let kinds: Vec<_> = alerts.iter().map(|alert| alert.kind).collect();
    assert_eq!(kinds, [AlertKind::HostDown, AlertKind::StandbyLag]);
}

async fn a_disk_on_a_host_that_is_down_shows_no_write_rate(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.agents["ash"].script(|report| report.copies[0].write_bytes_per_second = 1000);
    cluster
        .disk_until("db", |disk| disk.write_bytes_per_second == 1000)
        .await;
    cluster.stop_until_down("ash").await;
    assert_eq!(
        cluster
            .client
            .disk(&name("db"))
            .await
            .unwrap()
            .write_bytes_per_second,
        0
    );
}

async fn a_finished_moves_figures_do_not_change_once_they_have_been_shown(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    let shown = cluster.relocate("db", "birch").await;
    cluster.agents["ash"].script(|report| {
        report.free_bytes = 7;
        report
            .moves
            .iter_mut()
            .for_each(|late| late.move_stats.bytes_sent += 1);
    });
    until(async || (cluster.host("ash").await.free_bytes == 7).then_some(())).await;
    assert_eq!(cluster.client.show_move(shown.id).await.unwrap(), shown);

    cluster.replace_leader().await;
    assert_eq!(
        cluster.move_until(shown.id, MoveState::Completed).await,
        shown
    );
}

#[test]
fn the_shipped_rules_fire_as_described() {
    promtool(&["check", "rules", "prometheus-rules.yml"], "");
    promtool(&["test", "rules", "prometheus-rules.test.yml"], "");
}

#[test]
fn every_kind_of_alert_has_a_rule_and_an_entry_in_the_runbook() {
    let read = |path| std::fs::read_to_string(repository().join(path)).unwrap();
    let (rules, runbook) = (read("deploy/prometheus-rules.yml"), read("docs/runbook.md"));
    let in_rules: Vec<_> = rules
        .split("tidewater_alerts{kind=")
        .skip(1)
        .flat_map(|selector| selector.split('"').nth(1).unwrap().split('|'))
        .collect();
    for kind in tidewater_api::AlertKind::ALL {
        let kind = kind.to_string();
        // The rule for lag reads the gauge, which also names the disk.
        let has_rule = match kind.as_str() {
            "standby_lag" => rules.contains("tidewater_standby_lag_alert"),
            kind => in_rules
                .iter()
                .any(|pattern| match pattern.strip_suffix(".*") {
                    Some(prefix) => kind.starts_with(prefix),
                    None => *pattern == kind,
                }),
        };
        assert!(
            has_rule,
            "deploy/prometheus-rules.yml has no rule for {kind}"
        );
        let is_entry = |line: &str| line.starts_with("| `") && line.contains(&format!("`{kind}`"));
        assert!(
            runbook.lines().any(is_entry),
            "the table in docs/runbook.md has no row for {kind}"
        );
    }
}

#[test]
fn the_checked_in_description_is_that_of_the_api() {
    let path = repository().join("docs/openapi.json");
    let actual = tidewater_controller::openapi_json() + "\n";
    if std::env::var_os("UPDATE_OPENAPI").is_some() {
        std::fs::write(&path, &actual).unwrap();
    }
    assert!(
        std::fs::read_to_string(path).unwrap() == actual,
        "run this test with UPDATE_OPENAPI=1"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_alertmanager_is_told_when_an_alert_fires_and_when_it_clears() {
    patiently(async {
        let mut cluster = Cluster::start(Kind::Embedded).await;
        let directory = cluster.directory.path();
        let address = format!("{}:29093", cluster.addresses[0].ip());
        std::fs::write(
            directory.join("config.yml"),
            "route: {receiver: nobody}\nreceivers: [{name: nobody}]",
        )
        .unwrap();
        let _alertmanager = tokio::process::Command::new("prometheus-alertmanager")
            .args([
                "--config.file=config.yml",
                "--storage.path=.",
                "--cluster.listen-address=",
            ])
            .arg(format!("--web.listen-address={address}"))
            .current_dir(directory)
            .stderr(Stdio::null())
            .kill_on_drop(true)
            .spawn()
            .expect("Debian's prometheus-alertmanager");
        cluster.kill_controllers().await;
        cluster
            .flags
            .push(format!("--alertmanager=http://{address}"));
        cluster.start_controllers().await;
        cluster.create("db", "ash").await;
        cluster.protect("db", Some("birch"), false).await;

        let http = wire::http_client(&cluster.security);
        let is_firing = async || {
            let answer = http
                .get(format!("http://{address}/api/v2/alerts"))
                .send()
                .await
                .ok()?;
            let alerts: Vec<serde_json::Value> = answer.json().await.ok()?;
            Some(alerts.iter().any(|alert| {
                alert["labels"]["kind"] == "standby_lag" && alert["labels"]["disk"] == "db"
            }))
        };
        cluster.agents["ash"].script(|report| report.standbys[0].lag_seconds = None);
        until(async || is_firing().await.filter(|firing| *firing)).await;
        cluster.agents["ash"].script(|_| ());
        until(async || is_firing().await.filter(|firing| !firing)).await;
    })
    .await;
}
