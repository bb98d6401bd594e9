//! Raises every kind of alert at once, and compares the API, the metrics, the history, and a real Prometheus and
//! Alertmanager, before and after a change of leader.

use std::collections::{BTreeMap, BTreeSet};
use std::process::Stdio;
use std::time::{Duration, Instant};

use jiff::Timestamp;
use reqwest::Method;
use serde_json::{Value, json};
use tidewater_api::agent::{CopyState, Report};
use tidewater_api::drives::DriveReport;
use tidewater_api::health::{DriveHealth, Outage, PathHealth, Spread};
use tidewater_api::*;
use tidewater_ownership::{AttachMode, ClientAddress, CopyId, PlainClient};
use tokio::process::{Child, Command};
use tokio::time::sleep;

use crate::agent::Agent;
use crate::cluster::{Cluster, Kind, move_to, name, until};
use crate::events::{past, stored};
use crate::rollouts::{host_in, start};

const PROMETHEUS: u16 = 29090;
const ALERTMANAGER: u16 = 29093;
/// These die. They are more than a quarter of the hosts, which holds failovers back.
const DYING: [&str; 4] = ["dead-1", "dead-2", "dead-3", "dead-4"];
/// These die too, and are a whole rack.
const RACK: [&str; 5] = ["dark-1", "dark-2", "dark-3", "dark-4", "dark-5"];
const LIVING: [&str; 7] = [
    "full", "low", "slow", "reset", "rebooted", "failed", "untaken",
];
/// A new leader has judged nearly every kind of alert by then.
const WATCH: Duration = Duration::from_secs(40);

type Key = (String, Option<String>, Option<String>);

fn key(kind: &str, disk: Option<impl ToString>, host: Option<impl ToString>) -> Key {
    (
        kind.to_owned(),
        disk.map(|it| it.to_string()),
        host.map(|it| it.to_string()),
    )
}

fn start_monitors(cluster: &Cluster) -> [Child; 2] {
    let rules = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/../../deploy/prometheus-rules.yml"
    );
    let scraping = json!({
        "global": {"scrape_interval": "1s"},
        "rule_files": [rules],
        "scrape_configs": [{"job_name": "tidewater", "static_configs": [{"targets": cluster.addresses}]}],
    });
    let routing = json!({"route": {"receiver": "nobody"}, "receivers": [{"name": "nobody"}]});
    let alone = ["--storage.path=alerts", "--cluster.listen-address="];
    [
        (
            "prometheus",
            PROMETHEUS,
            scraping,
            &["--storage.tsdb.path=series"][..],
        ),
        ("prometheus-alertmanager", ALERTMANAGER, routing, &alone),
    ]
    .map(|(program, port, config, flags)| {
        std::fs::write(cluster.directory.path().join(program), config.to_string()).unwrap();
        Command::new(program)
            .args(flags)
            .arg(format!("--config.file={program}"))
            .arg(format!(
                "--web.listen-address={}:{port}",
                cluster.addresses[0].ip()
            ))
            .current_dir(cluster.directory.path())
            .stderr(Stdio::null())
            .kill_on_drop(true)
            .spawn()
            .expect("Debian's prometheus and prometheus-alertmanager")
    })
}

/// Makes what the faults need. Each disk is named after what is to go wrong with it.
async fn prepare(cluster: &mut Cluster) {
    for host in LIVING.into_iter().chain(DYING).chain(RACK) {
        let rack = if RACK.contains(&host) { "d" } else { "c" };
        let mut agent = Agent::new(host, rack, cluster.new_client(&cluster.security));
        agent.start();
        cluster.agents.insert(host, agent);
        until(async || {
            cluster
                .client
                .host(&name(host))
                .await
                .ok()
                .filter(|it| it.up)
        })
        .await;
    }
    for disk in ["missing", "quarantined", "stale", "error", "in-place"] {
        cluster.create(disk, "aspen").await;
    }
    for (disk, host) in [
        ("differs", "aspen"),
        ("lost", "dead-1"),
        ("reseeding", "reset"),
    ] {
        cluster.create(disk, "ash").await;
        cluster.protect(disk, Some(host), false).await;
    }
    cluster.create("waiting", "rebooted").await;
    cluster.protect("waiting", Some("dead-2"), true).await;
    crate::handovers::migrating(cluster, "pending").await;
    let left = cluster.create("left", "ash").await.name;
    for (host, mode) in [
        ("birch", AttachMode::Exclusive),
        ("beech", AttachMode::Successor),
    ] {
        let host = name(host);
        let is_made = async || cluster.record("left").await.attachments.on(&host).map(drop);
        tokio::select! {
            answer = cluster.client.attach_disk(&left, &host, mode) => panic!("{answer:?}"),
            () = until(is_made) => {}
        }
    }
    for vm in ["one", "two"] {
        crate::placement::member(cluster, vm, "ash", None).await;
    }
    let every_second = tidewater_api::SetSchedule {
        vms: vec!["one".to_owned()],
        every_seconds: Some(1),
    };
    cluster
        .client
        .set_schedule(tidewater_api::ArchiveId(1), &every_second)
        .await
        .unwrap();
    let snapshot = NamedSnapshot {
        of: BackupSubject::Disk(cluster.create("snapshot", "aspen").await.name),
        name: name("monday"),
    };
    cluster.client.create_snapshot(&snapshot).await.unwrap();
    cluster.create("stuck", "ash").await;
    cluster.agents["beech"].state.lock().declines = true;
    cluster
        .client
        .start_move(&move_to("stuck", "beech"))
        .await
        .unwrap();
}

/// Has one rollout's host fail, and makes it look as if another's had been ready for a day.
async fn spoil_rollouts(cluster: &Cluster) {
    let id = start(cluster, &["failed"], RolloutOptions::default()).await;
    let host = host_in(cluster, &id, RolloutHostState::Ready).await.name;
    let failure = FinishHost {
        failure: Some("no kernel".to_owned()),
        ..Default::default()
    };
    cluster
        .client
        .finish_host(&id, &host, &failure)
        .await
        .unwrap();
    let id = start(cluster, &["untaken"], RolloutOptions::default()).await;
    host_in(cluster, &id, RolloutHostState::Ready).await;
    let entries = cluster.registry.list("").await.unwrap().entries;
    let entry = entries
        .iter()
        .find(|it| it.key.ends_with(&format!("{id}/untaken")))
        .unwrap();
    let mut turn: Value = serde_json::from_slice(&entry.value).unwrap();
    turn["ready_at"] = json!(Timestamp::now() - Duration::from_secs(86_400));
    let edit = tidewater_registry::Transaction::new().put("head", "");
    let edit = edit.put(&entry.key, turn.to_string());
    let _unconditional = cluster.registry.commit(edit).await.unwrap();
}

fn spoil_owners(report: &mut Report) {
    for copy in &mut report.copies {
        let error = Some("it is broken".to_owned());
        match copy.name.as_str() {
            "missing" => copy.state = CopyState::Missing,
            "quarantined" => copy.state = CopyState::Quarantined,
            "stale" => (copy.state, copy.error) = (CopyState::Stale, error),
            "error" => copy.error = error,
            "in-place" => {
                (copy.imported_path, copy.in_place_problem) = (Some("/a.raw".into()), error)
            }
            "snapshot" => {
                let held = std::mem::take(&mut copy.snapshots.held).into_iter();
                copy.snapshots.lost = held
                    .map(|id| (id, "its drive was full".to_owned()))
                    .collect();
            }
            "pending" => copy.awaits_handover = true,
            _ => {}
        }
    }
    let client = |machine| PlainClient {
        address: ClientAddress::Machine(machine),
        through: name("ash"),
    };
    if report.copies.iter().any(|it| it.name.as_str() == "error") {
        (report.second_writers).insert(name("error"), (client(1), client(2)));
    }
    (report.moves.iter_mut()).for_each(|it| it.peer_silent_seconds = 100.0);
    let results = report.host_tasks.iter_mut().flat_map(|(_, result)| result);
    (results.flat_map(|it| &mut it.compared)).for_each(|it| it.bytes_different = 4096);
}

fn spoil_host(report: &mut Report) {
    report.shared_drives = vec!["/data".into()];
    report.free_bytes = report.capacity_bytes / 20;
    report.certificate_expires_at = Some(Timestamp::now().as_second().unsigned_abs() + 3600);
    // A revocation that is older than the registry would be taken back without proof.
    let now = Timestamp::now().as_second();
    let revocation =
        json!({"role": "operator", "name": "eve", "at_unix_seconds": now + 3600, "serials": []});
    report.lost_revocation = Some(serde_json::from_value(revocation).unwrap());
}

fn slow_down(report: &mut Report) {
    let always = |value| Spread {
        low: value,
        high: value,
    };
    report.health.drives = vec![DriveHealth {
        drive: None,
        spins: false,
        service_micros: always(100_000),
    }];
    report.health.paths = vec![PathHealth {
        peer: name("low"),
        lost_per_mille: always(200),
        held_percent: always(0),
        bytes_per_second: 1000,
        is_late: false,
    }];
    report.drives = vec![DriveReport {
        path: "/mnt/gone".into(),
        id: None,
        capacity_bytes: 0,
        free_bytes: 0,
        file_bytes_max: None,
        problem: Some("it is not mounted".to_owned()),
    }];
}

async fn spoil(cluster: &mut Cluster) {
    let (sound, pending) = (
        cluster.record("differs").await,
        cluster.record("pending").await.id,
    );
    let agents = &cluster.agents;
    agents["aspen"].script(spoil_owners);
    agents["ash"].script(move |report| {
        spoil_owners(report);
        (report.capacity_bytes, report.free_bytes) = (1 << 38, 1 << 38);
        for standby in report.standbys.iter_mut().filter(|it| it.disk != sound.id) {
            (standby.caught_up, standby.lag_seconds) = (false, None);
            standby.error = Some("timed out".to_owned());
        }
    });
    agents["birch"].script(move |report| {
        report
            .guests
            .extend([(name("pending"), 1), (name("left"), 1)]);
        report.failing_guests.insert(name("left"));
        report.mute_guests.insert(name("left"));
        report.health.outages = vec![Outage {
            disk: pending,
            owner: name("ash"),
            seconds: 100,
        }];
    });
    agents["beech"].script(|report| {
        report.guests.insert(name("pending"), 1);
        report.sockets.insert(name("left"), Ok("/left.sock".into()));
    });
    agents["full"].script(|report| report.free_bytes = 0);
    agents["low"].script(spoil_host);
    agents["slow"].script(slow_down);
    agents["reset"].script(|report| report.copies[0].point_taken_at = None);
    let mut stray = agents["ash"].copies()[&cluster.record("one").await.owner.copy].clone();
    stray.copy = CopyId(1);
    agents["birch"]
        .state
        .lock()
        .copies
        .insert(stray.copy, stray);
    let verify = cluster.request(Method::POST, "/v1/disks/differs/verify");
    verify
        .json(&json!({}))
        .send()
        .await
        .unwrap()
        .error_for_status()
        .unwrap();
    for host in DYING.into_iter().chain(RACK) {
        cluster.agent(host).stop().await;
    }
    cluster.agent("rebooted").reboot().await;
    cluster.agents["rebooted"].script(|report| report.standbys.clear());
    cluster.agent("rebooted").start();
}

async fn ask(cluster: &Cluster, port: u16, path: &str) -> reqwest::Result<reqwest::Response> {
    let url = format!("http://{}:{port}{path}", cluster.addresses[0].ip());
    wire::http_client(&cluster.security).get(url).send().await
}

/// When each alert began, and when each of the rules' did.
#[derive(Debug, PartialEq)]
struct Beginnings(BTreeMap<Key, Timestamp>, BTreeMap<String, String>);

/// Fails with the first difference between the outlets, or if some kind of alert does not fire.
async fn compare_outlets(cluster: &Cluster) -> Result<Beginnings, Box<dyn std::error::Error>> {
    let expect = |is_so: bool, what: String| is_so.then_some(()).ok_or(what);
    let alerts = cluster.client.alerts().await?;
    let listed = BTreeMap::from_iter(alerts.iter().map(|it| {
        (
            key(&it.kind.to_string(), it.disk.as_ref(), it.host.as_ref()),
            it.since,
        )
    }));
    let count = |kind: &AlertKind| alerts.iter().filter(|it| it.kind == *kind).count();
    let silent = Vec::from_iter(AlertKind::ALL.iter().filter(|it| count(it) == 0));
    expect(silent.is_empty(), format!("{silent:?} do not fire"))?;

    let metrics = cluster
        .request(Method::GET, "/metrics")
        .send()
        .await?
        .text()
        .await?;
    for kind in AlertKind::ALL {
        let series = format!("tidewater_alerts{{kind=\"{kind}\"}} {}.0", count(kind));
        expect(metrics.contains(&series), format!("there is no {series}"))?;
    }

    let (mut open, registry) = (BTreeMap::new(), stored(cluster, "events/").await);
    for event in past(cluster)
        .await
        .into_iter()
        .filter(|it| it.kind == EventKind::Alert)
    {
        expect(
            registry.contains(&event.at.to_string()),
            format!("{event:?} is not stored"),
        )?;
        let key = key(
            event.message.split(':').next().unwrap(),
            event.disk,
            event.host,
        );
        match &*event.state {
            "resolved" => open.remove(&key),
            _ => open.insert(key, event.at),
        };
    }
    expect(
        open == listed,
        format!("the history has {open:?}, and not {listed:?}"),
    )?;

    let pushed: Vec<Value> = ask(cluster, ALERTMANAGER, "/api/v2/alerts")
        .await?
        .json()
        .await?;
    let pushed = BTreeSet::from_iter(pushed.iter().map(|it| &it["labels"]).map(|it| {
        key(
            it["kind"].as_str().unwrap(),
            it["disk"].as_str(),
            it["host"].as_str(),
        )
    }));
    expect(
        pushed.iter().eq(listed.keys()),
        format!("Alertmanager has {pushed:?}"),
    )?;

    // The rules page once for each kind, and for lag once for each disk.
    let rules: Value = ask(cluster, PROMETHEUS, "/api/v1/alerts")
        .await?
        .json()
        .await?;
    let rules = rules["data"]["alerts"].as_array().into_iter().flatten();
    let rules = rules
        .filter(|it| it["state"] == "firing" && it["labels"]["alertname"] != "TidewaterNoLeader");
    let rules =
        BTreeMap::from_iter(rules.map(|it| (it["labels"].to_string(), it["activeAt"].to_string())));
    let pages = AlertKind::ALL.len() - 1 + count(&AlertKind::StandbyLag);
    expect(
        rules.len() == pages,
        format!("{pages} rules should fire: {rules:?}"),
    )?;
    Ok(Beginnings(listed, rules))
}

async fn until_outlets_agree(cluster: &Cluster) -> Beginnings {
    let began = Instant::now();
    loop {
        match compare_outlets(cluster).await {
            Ok(beginnings) => return beginnings,
            Err(difference) => assert!(began.elapsed().as_secs() < 100, "{difference}"),
        }
        sleep(Duration::from_millis(500)).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_kind_of_alert_is_in_every_outlet_and_keeps_its_time_under_the_next_leader() {
    let mut cluster = Cluster::start(Kind::Embedded).await;
    let _monitors = start_monitors(&cluster);
    cluster.flags = vec![
        format!(
            "--alertmanager={}:{ALERTMANAGER}",
            cluster.addresses[0].ip()
        ),
        "--failover-after=1h".to_owned(),
        "--replace-standby-after=20s".to_owned(),
    ];
    cluster.registry = crate::races::troubled(cluster.registry.clone());
    crate::cluster::patiently(async {
        cluster.replace_leader().await;
        prepare(&mut cluster).await;
        spoil(&mut cluster).await;
        spoil_rollouts(&cluster).await;
    })
    .await;
    let report = wire::http_client(&cluster.security)
        .post(format!("http://{}/v1/cinder/report", cluster.addresses[0]))
        .json(&json!({"backend": "a", "problems": {"stuck": "it is refused"}}));
    report.send().await.unwrap().error_for_status().unwrap();
    // No host is left to take the lost standby.
    for host in cluster
        .agents
        .keys()
        .filter(|it| !DYING.contains(it) && !RACK.contains(it) && **it != "failed")
    {
        cluster.client.cordon_host(&name(host)).await.unwrap();
    }
    let before = until_outlets_agree(&cluster).await;

    cluster.kill_controllers().await;
    // Prometheus is to find that nobody leads.
    sleep(Duration::from_secs(3)).await;
    cluster.start_controllers().await;
    // Whatever ends for a moment meanwhile comes back with another time.
    sleep(WATCH).await;
    assert_eq!(until_outlets_agree(&cluster).await, before);
}
