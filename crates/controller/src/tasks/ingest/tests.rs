//! What a leader makes of pulses.

use std::time::Duration;

use futures_util::FutureExt;
use serde_json::{Value, json};
use tidewater_api::agent::{LagBound, Receipt, Report, Standing};
use tidewater_api::pulse::{Heartbeat, Pulse};
use tidewater_api::reporting::Abridger;
use tidewater_cluster::State;
use tidewater_ownership::DiskRecord;
use tidewater_policy::monitoring::events;
use tidewater_registry::Revision;
use tidewater_version::Version;

use super::receive_all;
use crate::controller::Controller;
use crate::inbox::IngestResult;
use crate::tasks::alerting::tests::{host, host_entry, leader, record, report};

/// One host, whose guest writes.
struct Agent {
    from: u64,
    report: Report,
    abridger: Abridger,
}

impl Agent {
    fn new(controller: &Controller, from: u64) -> Self {
        let standing = Standing {
            cluster_version: Version::CURRENT,
            tenure: 0,
            proof: 0,
            last_stop: None,
        };
        let report = Report {
            protocol_version: Version(10),
            standing: Some(standing),
            number: 0,
            ..report(controller, from)
        };
        let abridger = Abridger::default();
        Self {
            from,
            report,
            abridger,
        }
    }

    fn write(&mut self, controller: &Controller) {
        self.report.number += 1;
        self.report.echo = Some((controller.read(|it| it.fleet.stamp()), 0));
        self.report.copies[0].durable.sequence.0 += 1;
    }

    /// Sends the least that it can. Returns the receipt, and whether that was a pulse.
    fn beat(&mut self, controller: &Controller) -> (Receipt, bool) {
        let json = serde_json::to_vec(&self.abridger.heartbeat(self.report.clone())).unwrap();
        let report = || Heartbeat::Report(serde_json::from_slice(&json).unwrap());
        let heartbeat = Pulse::parse(&json).map_or_else(report, Heartbeat::Pulse);
        let is_pulse = matches!(heartbeat, Heartbeat::Pulse(_));
        (send(controller, self.from, heartbeat), is_pulse)
    }
}

fn send(controller: &Controller, from: u64, heartbeat: Heartbeat) -> Receipt {
    let host = host(from);
    let mut answer = tokio::task::unconstrained(controller.inbox.submit(&host, heartbeat)).boxed();
    assert!((&mut answer).now_or_never().is_none());
    receive_all(controller);
    match answer.now_or_never() {
        Some(Ok(IngestResult::Answered(receipt))) => receipt,
        other => panic!("{other:?}"),
    }
}

fn skip(controller: &Controller, millis: u64) {
    (controller.state.write().fleet).skip_time(Duration::from_millis(millis));
}

/// All of the soft state, in an order that does not depend on any hash.
fn describe(controller: &Controller) -> Vec<String> {
    let text = controller.read(|it| format!("{:#?}", it.fleet));
    let mut lines = Vec::from_iter(text.lines().map(str::to_owned));
    lines.sort();
    lines
}

/// Changes something about a host. Most changes are of numbers.
fn change(report: &mut Report, random: &mut fastrand::Rng) {
    let (copy, disk) = (report.copies[0].copy, report.copies[0].name.clone());
    match (random.u8(..24), report.standbys.first_mut()) {
        (0, _) => report.free_bytes = random.u64(..1 << 44),
        (1, _) => report.copies[0].writes_per_second = random.u64(..9),
        (2, _) => report.copies[0].open_id += 1,
        (3, _) => report.guests = random.bool().then_some((disk, 1)).into_iter().collect(),
        (4, _) => report.forwarders = [(disk, vec![host(random.u64(..4))])].into(),
        (5, _) => report.forwarding_demand = [(host(1), random.u64(..99))].into(),
        (6, _) => report.seen.revision += 1,
        (7, _) => report.echo = None,
        (8, _) => report.health.has_sound_path = random.bool(),
        (9, _) => report.is_shutting_down = random.bool(),
        (10, _) => report.forwarded_bytes_per_second = random.u64(..99),
        (11, _) => {
            let guests = json!({"counts": [1, 2, random.u64(..)], "bytes": 4, "waiting": 5, "mean_micros": 6,
                "longest_micros": 7, "waited_micros": 8});
            let disk = json!({"guests": random.bool().then_some(guests), "causes": {"path": random.u64(..)}});
            let activity = json!({"period": random.u64(..99), "lacks_processors": random.bool(),
                "disks": {report.copies[0].disk.to_string(): disk}});
            report.activity = serde_json::from_value(activity).unwrap();
        }
        (12..16, Some(standby)) => {
            standby.lag_seconds = random.bool().then(|| f64::from(random.u8(..8)) / 2.0);
            (standby.caught_up, standby.is_limping) = (random.bool(), random.u8(..4) == 0);
            standby.durable.sequence.0 += 1;
            standby.bytes_remaining = random.u64(..99);
        }
        (12..16, None) => {
            let bound = LagBound {
                seconds: f64::from(random.u8(..8)),
                open_id: 1,
                durable: report.copies[0].durable,
            };
            report.lag_bounds = [(copy, bound)].into();
        }
        _ => {}
    }
}

#[tokio::test]
async fn a_leader_that_gets_pulses_knows_just_what_one_with_full_reports_does() {
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (terse, full) = (
        leader(&directories[0], 4).await,
        leader(&directories[1], 4).await,
    );
    skip(&terse, 1);
    *full.state.write() = State::clone(&terse.state.view());
    let mut agents = [0, 1, 2, 3].map(|from| Agent::new(&terse, from));
    let (mut random, mut pulses) = (fastrand::Rng::with_seed(1), 0);
    for step in 0..600 {
        let millis = [100, 100, 100, 300, 300, 3000][random.usize(..6)];
        for controller in [&terse, &full] {
            skip(controller, millis);
            let attention = &mut controller.state.write().fleet.attention;
            attention.for_alerts.clear();
            attention.for_grants.clear();
        }
        let agent = &mut agents[random.usize(..4)];
        agent.write(&terse);
        change(&mut agent.report, &mut random);

        let (receipt, is_pulse) = agent.beat(&terse);
        let whole = Heartbeat::Report(Box::new(agent.report.clone()));
        let expected = send(&full, agent.from, whole);

        assert_eq!(json!(receipt), json!(expected), "step {step}");
        assert_eq!(describe(&terse), describe(&full), "step {step}");
        let [woken, expected] =
            [&terse, &full].map(|it| it.agenda.take(tokio::time::Instant::now()));
        assert_eq!(woken, expected, "step {step}");
        pulses += usize::from(is_pulse);
    }
    assert!(pulses > 400, "only {pulses} heartbeats were pulses");
}

/// The receipt for a calm host's pulse, which comes just after `event`.
async fn receipt_after(event: impl FnOnce(&Controller, &mut Agent)) -> Receipt {
    let directory = tempfile::tempdir().unwrap();
    let controller = leader(&directory, 2).await;
    let mut agent = Agent::new(&controller, 0);
    skip(&controller, 1);
    agent.write(&controller);
    agent.beat(&controller);
    skip(&controller, 1);
    event(&controller, &mut agent);
    agent.write(&controller);
    let (receipt, is_pulse) = agent.beat(&controller);
    assert!(is_pulse);
    let known = controller.read(|it| it.host_status(&host(0)).map(|it| it.number));
    assert_eq!(known != Some(agent.report.number), receipt.wants_every_copy);
    receipt
}

fn store(controller: &Controller, key: &str, value: Option<Value>) {
    let value = value.map(|it| it.to_string());
    (controller.state.write().catalog).apply(key, value.as_deref().map(str::as_bytes), Revision(2));
}

#[tokio::test]
async fn a_pulse_is_turned_down_unless_all_is_as_the_last_report_found_it() {
    let waiver = json!(tidewater_cluster::store::Waiver::UntilHeard);
    type Event<'a> = &'a dyn Fn(&Controller, &mut Agent);
    let events: [Event; 7] = [
        // A clone's first report is lost, and the leader has its original's under that number.
        &|_, clone| {
            clone.report.agent = Some(Default::default());
            clone
                .report
                .agent
                .iter_mut()
                .for_each(|it| it.machine = Some(2));
            let _lost = clone.abridger.heartbeat(clone.report.clone());
        },
        &|it, _| store(it, "host/h0", None),
        &|it, _| store(it, "host/h0", Some(host_entry(40))),
        &|it, _| store(it, "waiver/h0", Some(waiver.clone())),
        &|it, _| {
            let fleet = &mut it.state.write().fleet;
            fleet.generation_since = fleet.now();
        },
        &|it, _| {
            let state = &mut *it.state.write();
            state.fleet = state.fleet.renewed(&state.catalog, &state.catalog);
        },
        &|it, agent| {
            agent.write(it);
            let _lost = agent.abridger.heartbeat(agent.report.clone());
        },
    ];
    assert!(!receipt_after(|_, _| ()).await.wants_every_copy);
    for (number, event) in events.into_iter().enumerate() {
        assert!(receipt_after(event).await.wants_every_copy, "{number}");
    }
}

#[tokio::test]
async fn a_standbys_pulse_is_held_against_its_record_once_that_has_changed() {
    let directory = tempfile::tempdir().unwrap();
    let controller = leader(&directory, 2).await;
    let mut agent = Agent::new(&controller, 1);
    let mut is_unaccounted_for_after_a_write = || {
        agent.write(&controller);
        agent.beat(&controller);
        controller.read(|it| !it.fleet.roll_calls.unaccounted.is_empty())
    };
    assert!(!is_unaccounted_for_after_a_write() && !is_unaccounted_for_after_a_write());

    let smaller = DiskRecord {
        size_bytes: 0,
        ..record(0)
    };
    let (key, value) = (format!("disk/{}", smaller.id), json!(smaller).to_string());
    let mut state = controller.state.write();
    let change = (state.catalog).apply(&key, Some(value.as_bytes()), Revision(2));
    events::apply_changes(&mut state, Vec::from_iter(change));
    drop(state);

    assert!(is_unaccounted_for_after_a_write());
}

#[tokio::test]
async fn the_receipt_for_a_pulse_tells_of_a_new_arrival() {
    let receipt = receipt_after(|it, _| store(it, "arrival/h9", Some(json!(7)))).await;

    assert_eq!(
        Vec::from_iter(receipt.arrivals.iter().map(|it| &it.host)),
        [&host(9)]
    );
}
