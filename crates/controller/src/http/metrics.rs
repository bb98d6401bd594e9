//! Metrics, worked out afresh for each scrape. The number of series does not grow with the fleet.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;

use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use tidewater_api::{AlertKind, MoveState, StandbyState, Standbys};

use crate::view::Cluster;

struct Scrape(Registry);

impl Scrape {
    fn gauge(&mut self, name: &str, help: &str, value: f64) {
        let gauge = Gauge::<f64, AtomicU64>::default();
        gauge.set(value);
        self.0.register(name, help, gauge);
    }

    fn family<L: ToString>(
        &mut self,
        name: &str,
        help: &str,
        label: &'static str,
        values: impl IntoIterator<Item = (L, f64)>,
    ) {
        let family = Family::<[(&str, String); 1], Gauge<f64, AtomicU64>>::default();
        for (series, value) in values {
            family.get_or_create(&[(label, series.to_string())]).set(value);
        }
        self.0.register(name, help, family);
    }
}

/// How often each of `kinds` occurs, zeroes included, so that a series never vanishes.
fn count<K: ToString>(
    kinds: impl IntoIterator<Item = K>,
    seen: impl Iterator<Item = K>,
) -> BTreeMap<String, f64> {
    let mut counts: BTreeMap<_, _> =
        kinds.into_iter().map(|kind| (kind.to_string(), 0.0)).collect();
    seen.for_each(|kind| *counts.entry(kind.to_string()).or_default() += 1.0);
    counts
}

pub(super) fn render(cluster: &Cluster) -> String {
    let mut scrape = Scrape(Registry::with_prefix("tidewater"));
    scrape.gauge("controller_leader", "Whether this controller leads", f64::from(cluster.leading));
    let revision = cluster.catalog.revision.0 as f64;
    scrape.gauge(
        "registry_revision",
        "The latest revision that this controller has seen",
        revision,
    );
    if cluster.leading {
        fleet(cluster, &mut scrape);
        moves(cluster, &mut scrape);
        standbys(cluster, &mut scrape);
    }
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &scrape.0)
        .expect("a string takes any text");
    text
}

fn fleet(cluster: &Cluster, scrape: &mut Scrape) {
    let catalog = &cluster.catalog;
    let states = catalog.hosts.keys().map(|host| if cluster.is_up(host) { "up" } else { "down" });
    scrape.family("hosts", "Hosts", "state", count(["up", "down"], states));
    scrape.gauge("disks", "Disks", catalog.names.len() as f64);
    scrape.gauge(
        "evacuations",
        "Evacuations under way",
        catalog.active_evacuations().count() as f64,
    );
    let kinds = cluster.fleet.alerts.values().map(|alert| alert.kind);
    scrape.family("alerts", "Alerts that are firing", "kind", count(AlertKind::ALL, kinds));
}

fn moves(cluster: &Cluster, scrape: &mut Scrape) {
    use MoveState::{Copying, Mirroring, Queued, Ready, Switching};
    let entries =
        cluster.moves_under_way().filter_map(|(_, job)| cluster.catalog.moves.get(&job.id));
    let moves: Vec<_> = entries.map(|entry| cluster.show_move(entry)).collect();
    let states =
        count([Queued, Copying, Mirroring, Ready, Switching], moves.iter().map(|it| it.state));
    scrape.family("moves", "Moves under way", "state", states);
    let sum =
        |of: fn(&tidewater_api::Move) -> u64| moves.iter().fold(0.0, |sum, it| sum + of(it) as f64);
    scrape.gauge(
        "moves_remaining_bytes",
        "What moves have left to send",
        sum(|it| it.bytes_remaining),
    );
    scrape.gauge(
        "moves_copy_bytes_per_second",
        "What moves send",
        sum(|it| it.copy_bytes_per_second),
    );
    scrape.gauge(
        "moves_dirty_bytes_per_second",
        "What their guests dirty",
        sum(|it| it.dirty_bytes_per_second),
    );
    scrape.gauge(
        "moves_throttling",
        "Moves that slow their guests",
        sum(|it| u64::from(it.throttled > 0.0)),
    );
}

fn standbys(cluster: &Cluster, scrape: &mut Scrape) {
    use StandbyState::{Behind, Current, Seeding};
    let Standbys { seeding, current, behind, worst } = cluster.standbys();
    let states = [(Seeding, seeding), (Current, current), (Behind, behind)];
    scrape.family(
        "standbys",
        "Standbys",
        "state",
        states.map(|(state, count)| (state, count as f64)),
    );
    let seeded = worst.into_iter().filter(|it| it.standby.state != Seeding);
    let worst = seeded.map(|it| (it.disk, it.standby.lag_seconds));
    scrape.family(
        "standby_lag_seconds",
        "The lag of the seeded standbys that lag most",
        "disk",
        worst,
    );
}
