//! The alerts of a leader that is too busy to apply its reports.

use clap::{Args, FromArgMatches};
use futures_util::FutureExt;
use serde_json::{Value, json};
use tidewater_api::agent::Report;
use tidewater_cluster::fleet::Fleet;
use tidewater_ownership::{
    Change, CopyId, CopyLocation, DiskId, DiskRecord, HostName, Mode, Origin,
};
use tidewater_registry::Revision;
use tidewater_transport::Security;

use super::{CHECK_INTERVAL, refresh_alerts};
use crate::config::Config;
use crate::controller::Controller;
use crate::store::Store;

fn host(number: u64) -> HostName {
    format!("h{number}").parse().unwrap()
}

fn registration() -> Value {
    json!({"rack": "r", "peer_address": "a:1", "nbd_address": "a:2", "data_directory": "/data"})
}

/// The disk of a host with an even number, whose standby is on the next host.
fn record(owner: u64) -> DiskRecord {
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
async fn leader(directory: &tempfile::TempDir, hosts: u64) -> Controller {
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
    for number in 0..hosts {
        let entry =
            json!({"registration": registration(), "protocol_version": 10, "cordoned": false});
        let record = record(number / 2 * 2);
        for (key, value) in [
            (format!("host/{}", host(number)), entry),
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
fn report(controller: &Controller, from: u64) -> Report {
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
    let report = json!({"registration": registration(), "protocol_version": 10, "incarnation": 1,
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
            .map(|it| format!("{} {}", it.kind, it.host.as_ref().unwrap()))
            .collect()
    })
}

fn let_time_pass(controller: &Controller) {
    controller.state.write().fleet.skip_time(CHECK_INTERVAL);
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
                    .submit(&host, report)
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
    (1..1122)
        .step_by(2)
        .for_each(|standby| apply(&controller, standby));
    for round in 0..8 {
        let_time_pass(&controller);
        (0..70).for_each(|it| apply(&controller, 2 * (70 * round + it)));
        assert!(
            !check(&controller)
                .iter()
                .any(|it| it.starts_with("standby_lag"))
        );
    }
    (0..3).for_each(|_| let_time_pass(&controller));
    assert!(check(&controller).contains(&"standby_lag h1121".to_owned()));
}
