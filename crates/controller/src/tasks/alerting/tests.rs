//! The alerts of a leader whose clock the test sets.

use clap::{Args, FromArgMatches};
use futures_util::FutureExt;
use serde_json::{Value, json};
use tidewater_api::agent::Report;
use tidewater_api::pulse::Heartbeat;
use tidewater_cluster::State;
use tidewater_cluster::fleet::Fleet;
use tidewater_ownership::{
    Change, CopyId, CopyLocation, DiskId, DiskRecord, HostName, Mode, Origin,
};
use tidewater_policy::monitoring::{events, silence};
use tidewater_registry::Revision;
use tidewater_transport::Security;
use tidewater_version::Version;

use super::{CHECK_INTERVAL, refresh_alerts};
use crate::config::Config;
use crate::controller::Controller;
use crate::store::Store;

pub(crate) fn host(number: u64) -> HostName {
    format!("h{number}").parse().unwrap()
}

/// Racks have 20 hosts, which have either owners or standbys.
fn registration(number: u64) -> Value {
    let rack = format!("r{}", number / 40 * 2 + number % 2);
    json!({"rack": rack, "peer_address": "a:1", "nbd_address": "a:2", "data_directory": "/data"})
}

pub(crate) fn host_entry(number: u64) -> Value {
    json!({"registration": registration(number), "protocol_version": 10, "cordoned": false, "needs_proofs": true})
}

/// The disk of a host with an even number, whose standby is on the next host.
pub(crate) fn record(owner: u64) -> DiskRecord {
    let on = |number| CopyLocation {
        host: host(number),
        copy: CopyId(number),
    };
    let (id, name) = (DiskId::from_u128(owner.into()), format!("d{owner}"));
    let record = DiskRecord::new(id, name.parse().unwrap(), 512, Origin::Zeroes, on(owner));
    let record = DiskRecord {
        epoch: record.epoch.next(),
        ..record
    };
    let protect = Change::AddStandby {
        location: on(owner + 1),
        mode: Mode::Async,
    };
    record.apply(&protect, 0).unwrap().record
}

/// A leader of this many `hosts` that runs no task, and so applies no report by itself.
pub(crate) async fn leader(directory: &tempfile::TempDir, hosts: u64) -> Controller {
    let store = directory.path().to_str().unwrap();
    let flags = Config::augment_args(clap::Command::new("")).get_matches_from([
        "",
        "--listen=127.0.0.1:0",
        "--store",
        store,
    ]);
    let registry = tidewater_registry::open(store, None).await.unwrap();
    let config = Config::from_arg_matches(&flags).unwrap();
    let controller = Controller::new(
        config,
        Security::insecure(),
        String::new(),
        Store { registry },
    );
    let mut state = controller.state.write();
    let generation = json!({"format": Version::CURRENT, "number": 0, "identity": ""});
    for number in 0..hosts {
        let record = record(number / 2 * 2);
        for (key, value) in [
            (format!("host/{}", host(number)), host_entry(number)),
            ("generation/current".to_owned(), generation.clone()),
            (format!("disk/{}", record.id), json!(record)),
        ] {
            state
                .catalog
                .apply(&key, Some(value.to_string().as_bytes()), Revision(1));
        }
    }
    (state.fleet, state.leading) = (Fleet::new(&state.catalog), true);
    drop(state);
    controller
}

/// A report of host `from`, made just now, that its disk's standby is current.
pub(crate) fn report(controller: &Controller, from: u64) -> Report {
    let (record, stamp) = (record(from / 2 * 2), controller.read(|it| it.fleet.stamp()));
    let at = json!({"epoch": record.epoch, "sequence": 1});
    let (state, standbys) = match from % 2 {
        0 => (
            "Serving",
            json!([{"disk": record.id, "copy": CopyId(from + 1), "epoch": record.epoch, "seeded": true,
            "caught_up": true, "lag_seconds": 0.0, "durable": at, "open_id": 1, "bytes_per_second": 0,
            "bytes_remaining": 0}]),
        ),
        _ => ("Replica", json!([])),
    };
    let copy = json!({"disk": record.id, "name": record.name, "copy": CopyId(from), "size_bytes": 512, "state": state,
        "epochs": tidewater_ownership::DurableEpochs::default(), "durable": at, "furthest": at,
        "notes": tidewater_ownership::ReplicaNotes::default(), "open_id": 1, "point_taken_at": 1,
        "allocated_bytes": 0, "write_bytes_per_second": 0, "writes_per_second": 0,
        "flushes_per_second": 0, "bytes_received": 0});
    let report = json!({"registration": registration(from), "protocol_version": 10, "incarnation": 1,
        "number": stamp.micros, "echo": [stamp, 0], "seen": {"generation": 0, "revision": 0}, "guests": {},
        "sockets": {}, "capacity_bytes": 1_u64 << 44, "free_bytes": 1_u64 << 43, "forwarded_bytes_per_second": 0,
        "failing_guests": [], "copies": [copy], "moves": [], "standbys": standbys, "host_tasks": []});
    serde_json::from_value(report).unwrap()
}

fn apply(controller: &Controller, from: u64) {
    let report = report(controller, from);
    let state = &mut *controller.state.write();
    state
        .fleet
        .apply_report(&state.catalog, &host(from), report);
}

/// Checks the alerts, and lists each by its kind and its host.
fn check(controller: &Controller) -> Vec<String> {
    refresh_alerts(controller);
    controller.read(|cluster| {
        let alerts = cluster.fleet.alerts.values();
        alerts
            .map(|it| {
                format!(
                    "{} {}",
                    it.kind,
                    it.host.as_ref().map_or("", HostName::as_str)
                )
            })
            .collect()
    })
}

fn let_time_pass(controller: &Controller) {
    let check = std::time::Duration::from_millis(1);
    (controller.state.write().fleet).skip_time(CHECK_INTERVAL + check);
}

#[tokio::test]
async fn a_report_that_waits_for_the_leader_is_neither_lag_nor_silence() {
    let directory = tempfile::tempdir().unwrap();
    let controller = leader(&directory, 4).await;
    (0..4).for_each(|from| apply(&controller, from));
    for _ in 0..20 {
        let_time_pass(&controller);
        // The owner on the third host has really fallen silent.
        for from in [0, 1, 3] {
            let (host, report) = (host(from), report(&controller, from));
            assert!(
                controller
                    .inbox
                    .submit(&host, Heartbeat::Report(Box::new(report)))
                    .now_or_never()
                    .is_none()
            );
        }
        check(&controller);
    }
    assert_eq!(check(&controller), ["host_down h2", "standby_lag h3"]);
}

#[tokio::test]
async fn a_new_leader_raises_no_lag_alert_for_want_of_a_report_while_those_pour_in() {
    let directory = tempfile::tempdir().unwrap();
    let controller = leader(&directory, 1122).await;
    let pass = |owners: u64| {
        let_time_pass(&controller);
        let heard = (0..1122).filter(|it| it % 2 == 1 || it / 2 < owners);
        heard.for_each(|from| apply(&controller, from));
    };
    for round in 1..=8 {
        pass(70 * round);
        assert_eq!(check(&controller), [""; 0]);
    }
    (0..3).for_each(|_| pass(560));
    assert!(check(&controller).contains(&"standby_lag h1121".to_owned()));
}

/// Lets `seconds` pass, in which the hosts that are `heard` report. Returns every alert that has fired meanwhile.
fn run(controller: &Controller, seconds: u32, heard: impl Fn(u64) -> bool) -> Vec<String> {
    let hosts = controller.read(|it| it.catalog.hosts.len() as u64);
    let mut fired = std::collections::BTreeSet::new();
    for _ in 0..2 * seconds {
        let_time_pass(controller);
        ((0..hosts).filter(|it| heard(*it))).for_each(|from| apply(controller, from));
        fired.extend(check(controller));
    }
    Vec::from_iter(fired)
}

fn is_outside_first_rack(host: u64) -> bool {
    host >= 40 || host % 2 == 1
}

async fn calm_fleet(directory: &tempfile::TempDir) -> Controller {
    let controller = leader(directory, 200).await;
    assert_eq!(run(&controller, 6, |_| true), [""; 0]);
    controller
}

#[tokio::test]
async fn a_silent_rack_raises_one_alert_that_lists_its_standbys_on_request() {
    let directory = tempfile::tempdir().unwrap();
    let controller = calm_fleet(&directory).await;

    assert_eq!(
        run(&controller, 6, is_outside_first_rack),
        ["hosts_silent h0"]
    );

    let all = controller.read(silence::unfolded);
    let expected = "20 of the 20 hosts in rack r0 have stopped reporting, so the lag of 20 standbys is unknown";
    assert!(all[0].message.starts_with(expected), "{all:?}");
    assert_eq!(all.iter().filter(|it| it.disk.is_some()).count(), 20);
    assert_eq!(all.len(), 41);
    assert_eq!(
        run(&controller, 60, is_outside_first_rack),
        ["hosts_silent h0"]
    );
}

#[tokio::test]
async fn a_silent_fleet_raises_one_alert_and_only_the_hosts_that_stay_away_get_their_own() {
    let directory = tempfile::tempdir().unwrap();
    let controller = calm_fleet(&directory).await;

    assert_eq!(run(&controller, 35, |_| false), ["hosts_silent "]);
    for returned in [70, 140, 198] {
        assert_eq!(run(&controller, 1, |it| it < returned), ["hosts_silent "]);
    }
    run(&controller, 6, |it| it != 198);

    assert_eq!(check(&controller), ["host_down h198", "standby_lag h199"]);
}

#[tokio::test]
async fn a_silent_rack_hides_no_later_loss() {
    let directory = tempfile::tempdir().unwrap();
    let controller = calm_fleet(&directory).await;
    run(&controller, 10, is_outside_first_rack);

    let is_heard = |it| (it >= 80 || it % 2 == 1) && it != 100;

    let expected = [
        "host_down h100",
        "hosts_silent h0",
        "hosts_silent h40",
        "standby_lag h101",
    ];
    assert_eq!(run(&controller, 6, is_heard), expected);
}

#[tokio::test]
async fn a_lag_that_its_owner_measures_has_its_own_alert_in_a_silent_rack() {
    let directory = tempfile::tempdir().unwrap();
    let controller = calm_fleet(&directory).await;

    for tick in 1..=14 {
        let_time_pass(&controller);
        for from in (1..200).filter(|it| *it >= 40 || it % 2 == 0) {
            apply(&controller, from);
        }
        let mut report = report(&controller, 0);
        report.standbys[0].bytes_remaining = 4096;
        report.standbys[0].lag_seconds = Some(f64::from(tick) / 2.0);
        let mut state = controller.state.write();
        let State { catalog, fleet, .. } = &mut *state;
        fleet.apply_report(catalog, &host(0), report);
        drop(state);
        check(&controller);
    }

    assert_eq!(check(&controller), ["hosts_silent h1", "standby_lag h1"]);
}

#[tokio::test]
async fn a_new_leader_that_hears_its_last_hosts_one_by_one_raises_no_alert() {
    let directory = tempfile::tempdir().unwrap();
    let controller = leader(&directory, 200).await;

    for heard in [0, 0, 190, 196, 200] {
        assert_eq!(run(&controller, 1, |it| it < heard), [""; 0]);
    }
}

#[tokio::test]
async fn a_host_is_not_down_between_its_registration_and_its_first_report() {
    let directory = tempfile::tempdir().unwrap();
    let controller = calm_fleet(&directory).await;
    let mut state = controller.state.write();
    let entry = host_entry(200).to_string();
    let change = (state.catalog).apply("host/h200", Some(entry.as_bytes()), Revision(2));
    events::apply_changes(&mut state, Vec::from_iter(change));
    drop(state);

    assert_eq!(run(&controller, 4, |it| it < 200), [""; 0]);
    assert_eq!(run(&controller, 2, |it| it < 200), ["host_down h200"]);
}
