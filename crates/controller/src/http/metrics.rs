//! The controller's Prometheus metrics, computed afresh for each scrape. The number of series does
//! not grow with the fleet.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::atomic::Ordering;

use tidewater_api::metrics::{Scrape, count};
use tidewater_api::{
    AlertKind, BottleneckKind, DiskStandby, MoveState, RolloutHostState, RolloutState,
    StandbyState, Standbys, TopOrder,
};
use tidewater_cluster::Cluster;
use tidewater_cluster::fleet::UP_SECONDS;
use tidewater_policy::disks::load;
use tidewater_policy::facts::bottleneck;
use tidewater_policy::{capacity, moves, rollout, views};

use crate::agenda::Agenda;

/// Encodes the metrics. A follower has no reports, so it gives only those about itself.
pub(super) fn render(cluster: &Cluster, space: capacity::FleetSpace, agenda: &Agenda) -> String {
    let mut scrape = Scrape::new("tidewater");
    scrape.gauge(
        "controller_leader",
        "Whether this controller leads",
        f64::from(cluster.leading),
    );
    let revision = cluster.catalog.revision.0 as f64;
    scrape.gauge(
        "registry_revision",
        "The latest revision that this controller has seen",
        revision,
    );
    if cluster.leading {
        let missed = agenda.missed_wakeups.load(Ordering::Relaxed) as f64;
        scrape.gauge(
            "missed_wakeups",
            "Steps that only the reconciler's slow sweep has found",
            missed,
        );
        fleet(cluster, &mut scrape);
        alerts(cluster, &mut scrape);
        space.add_to(&mut scrape);
        kernels(cluster, &mut scrape);
        moves(cluster, &mut scrape);
        slowness(cluster, &mut scrape);
        rollouts(cluster, &mut scrape);
        standbys(cluster, &mut scrape);
    }
    scrape.finish()
}

fn fleet(cluster: &Cluster, scrape: &mut Scrape) {
    let catalog = &cluster.catalog;
    let states = catalog
        .hosts
        .keys()
        .map(|host| if cluster.is_up(host) { "up" } else { "down" });
    scrape.family("hosts", "Hosts", "state", count(["up", "down"], states));
    scrape.gauge("disks", "Disks", catalog.names.len() as f64);
    let unserved = tidewater_policy::views::unserved(cluster).len();
    scrape.gauge(
        "unserved_disks",
        "Disks that no copy serves now",
        unserved as f64,
    );
    scrape.gauge(
        "evacuations",
        "Evacuations under way",
        catalog
            .intents
            .active()
            .filter(|it| it.is_operators())
            .count() as f64,
    );
}

/// The shipped rules read only these, so that they agree with `tidewater alerts`.
fn alerts(cluster: &Cluster, scrape: &mut Scrape) {
    const DISKS_MAX: usize = 100;
    let all = || cluster.fleet.alerts.values();
    let kinds = || AlertKind::ALL.iter().copied();
    let firing = count(kinds(), all().map(|it| it.kind));
    scrape.family("alerts", "Alerts that are firing", "kind", firing);
    let planned = all().filter(|it| it.is_planned).count();
    let help = "Those of the alerts that a rollout has caused on purpose";
    scrape.gauge("planned_alerts", help, planned as f64);
    let lagging = all().filter(|it| it.kind == AlertKind::StandbyLag && !it.is_planned);
    let mut lagging = Vec::from_iter(lagging);
    lagging.sort_by_key(|it| it.since);
    let disks = lagging.iter().flat_map(|it| &it.disk).take(DISKS_MAX);
    let help = "The disks with the oldest lag alerts that are not planned";
    scrape.family(
        "standby_lag_alert",
        help,
        "disk",
        disks.map(|disk| (disk, 1.0)),
    );
    let failing = cluster.fleet.pushes_succeed.values().filter(|it| !**it);
    let help = "Alertmanagers that the last push has not reached";
    scrape.gauge("alertmanagers_failing", help, failing.count() as f64);
}

/// Shows how far a patch has got. Each agent's own metrics have its host's kernel and time of boot.
fn kernels(cluster: &Cluster, scrape: &mut Scrape) {
    const KERNELS_MAX: usize = 32;
    let systems = || cluster.fleet.hosts.values().flat_map(|it| &it.system);
    let mut hosts = BTreeMap::<_, u32>::new();
    systems().for_each(|it| *hosts.entry(&it.kernel).or_default() += 1);
    let mut hosts = Vec::from_iter(hosts);
    hosts.sort_by_key(|(_, count)| Reverse(*count));
    let commonest = hosts.into_iter().take(KERNELS_MAX);
    let commonest = commonest.map(|(kernel, count)| (kernel, count.into()));
    scrape.family(
        "hosts_by_kernel",
        "Hosts that run each of the commonest kernels",
        "kernel",
        commonest,
    );
    if let Some(oldest) = systems().map(|it| it.booted_at).min() {
        let help = "When the host booted that has been up for longest";
        scrape.gauge("oldest_boot_time_seconds", help, oldest as f64);
    }
}

fn slowness(cluster: &Cluster, scrape: &mut Scrape) {
    const DISKS_MAX: usize = 20;
    let slowest = load::busiest(cluster, TopOrder::Latency, DISKS_MAX, None).first;
    let parts = slowest.iter().flat_map(|load| {
        load.causes.iter().map(|(cause, share)| {
            let labels = vec![
                ("disk", load.disk.to_string()),
                ("cause", cause.to_string()),
            ];
            (labels, share * load.mean_seconds.unwrap_or(0.0))
        })
    });
    let help = "Each cause's part of the mean latency, for the guests that wait longest";
    scrape.gauges_by("guest_latency_seconds", help, parts);
    let found = (cluster.moves_under_way())
        .filter_map(|(record, job)| bottleneck::bottleneck(cluster, record, job));
    let help = "Moves that each kind of bottleneck limits";
    scrape.family(
        "moves_limited",
        help,
        "by",
        count(BottleneckKind::ALL, found.map(|it| it.kind)),
    );
}

fn rollouts(cluster: &Cluster, scrape: &mut Scrape) {
    use RolloutState::{Halted, Paused, Running};
    let unfinished = cluster
        .catalog
        .rollouts
        .all()
        .filter(|it| !it.entry.state.is_final());
    let all = Vec::from_iter(unfinished.map(|it| rollout::summary(cluster, it)));
    let states = count([Running, Paused, Halted], all.iter().map(|it| it.state));
    scrape.family("rollouts", "Rollouts that have not ended", "state", states);
    let hosts = RolloutHostState::ALL.map(|state| {
        (
            state,
            all.iter()
                .filter_map(|it| it.counts.get(&state))
                .sum::<u64>() as f64,
        )
    });
    scrape.family("rollout_hosts", "Their hosts", "state", hosts);
    let sent = all.iter().map(|it| (&it.id, it.bytes_sent as f64));
    scrape.family("rollout_sent_bytes", "What each has sent", "rollout", sent);
    let left = all.iter().filter_map(|it| Some((&it.id, it.seconds_left?)));
    scrape.family(
        "rollout_remaining_seconds",
        "The time that each has left",
        "rollout",
        left,
    );
}

fn moves(cluster: &Cluster, scrape: &mut Scrape) {
    use MoveState::{Copying, Mirroring, Queued, Ready, Switching};
    let entries = cluster
        .moves_under_way()
        .filter_map(|(_, job)| cluster.catalog.moves.get(&job.id));
    let moves: Vec<_> = entries
        .map(|entry| moves::show_move(cluster, entry))
        .collect();
    let states = count(
        [Queued, Copying, Mirroring, Ready, Switching],
        moves.iter().map(|job| job.state),
    );
    scrape.family("moves", "Moves under way", "state", states);
    let sum = |of: fn(&tidewater_api::Move) -> u64| {
        moves.iter().fold(0.0, |sum, job| sum + of(job) as f64)
    };
    scrape.gauge(
        "moves_remaining_bytes",
        "What moves have left to send",
        sum(|job| job.bytes_remaining),
    );
    scrape.gauge(
        "moves_copy_bytes_per_second",
        "What moves send",
        sum(|job| job.copy_bytes_per_second),
    );
    scrape.gauge(
        "moves_dirty_bytes_per_second",
        "What their guests dirty",
        sum(|job| job.dirty_bytes_per_second),
    );
    scrape.gauge(
        "moves_throttling",
        "Moves that slow their guests",
        sum(|job| u64::from(job.throttled > 0.0)),
    );
}

fn standbys(cluster: &Cluster, scrape: &mut Scrape) {
    use StandbyState::{Behind, Current, Seeding};
    let Standbys {
        seeding,
        current,
        behind,
        worst,
    } = views::standbys(cluster);
    let states = [(Seeding, seeding), (Current, current), (Behind, behind)];
    scrape.family(
        "standbys",
        "Standbys",
        "state",
        states.map(|(state, count)| (state, count as f64)),
    );
    // A new leader knows no lag until the hosts have had time to report.
    let has_listened = cluster.seconds_listening() >= UP_SECONDS;
    let seeded = worst.into_iter().filter(|DiskStandby { standby, .. }| {
        standby.state != Seeding && (standby.lag_is_known || has_listened)
    });
    let worst = seeded.map(|entry| (entry.disk, entry.standby.lag_seconds));
    scrape.family(
        "standby_lag_seconds",
        "The lag of the seeded standbys that lag most",
        "disk",
        worst,
    );
}
