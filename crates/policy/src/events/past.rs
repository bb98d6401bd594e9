//! Lists the events of the past, whichever leader saw them.

use std::ops::Bound::{self, Excluded, Unbounded};

use jiff::Timestamp;
use tidewater_api::{Event, EventFilter, EventKind, MoveState};
use tidewater_cluster::Cluster;
use tidewater_cluster::store::{MoveEntry, event};
use tidewater_ownership::{DiskName, HostName};

/// The most events in a list of recent ones, which a person reads.
const RECENT_EVENTS_MAX: usize = 200;

/// The first `count` events from `start` on that are stored or are about to be, oldest first.
pub fn since(cluster: &Cluster, start: Bound<Timestamp>, count: usize) -> Vec<Event> {
    let (period, all) = ((start, Unbounded), EventFilter::default());
    let stored = cluster.catalog.log.during(period).take(count);
    let unstored = (cluster.fleet.events.unstored()).filter(|it| is_during(period, it));
    let mut events = Vec::from_iter(stored.chain(unstored).cloned());
    events.extend(ended_moves(cluster, period, &all).take(count));
    events.sort_by_key(|event| event.at);
    // A batch is in the catalog a moment before the leader notes that it is stored.
    events.dedup();
    events.truncate(count);
    events
}

/// The newest events that match `filter`, newest first. Those that only this leader remembers are included.
pub fn recent(cluster: &Cluster, filter: &EventFilter) -> Vec<Event> {
    let period = (Unbounded, filter.before.map_or(Unbounded, Excluded));
    let is_wanted = |it: &&Event| {
        is_during(period, it) && matches(filter, it.disk.as_ref(), it.vm.as_ref(), it.host.as_ref())
    };
    let (live, count) = (&cluster.fleet.events, RECENT_EVENTS_MAX);
    let stored = cluster
        .catalog
        .log
        .during(period)
        .rev()
        .filter(is_wanted)
        .take(count);
    let unstored = live.unstored().rev().filter(is_wanted).take(count);
    let fleeting = live.fleeting().rev().filter(is_wanted).take(count);
    let mut events = Vec::from_iter(stored.chain(unstored).chain(fleeting).cloned());
    events.extend(ended_moves(cluster, period, filter).rev().take(count));
    events.sort_by_key(|event| std::cmp::Reverse(event.at));
    events.dedup();
    events.truncate(count);
    events
}

/// The event that says that the move of this `entry`, whose destination is `to`, is now in `state`.
pub(crate) fn move_event(entry: &MoveEntry, to: &HostName, state: MoveState) -> Event {
    let message = format!(
        "the move of {} from {} to {to} is {state}",
        entry.name, entry.from
    );
    Event {
        disk: Some(entry.name.clone()),
        host: Some(to.clone()),
        move_id: Some(entry.job.id),
        vm: entry.vm.clone(),
        evacuation: entry.job.evacuation.clone(),
        ..event(EventKind::Move, state, message)
    }
}

type Period = (Bound<Timestamp>, Bound<Timestamp>);

fn is_during(period: Period, event: &Event) -> bool {
    std::ops::RangeBounds::contains(&period, &event.at)
}

fn ended_moves(
    cluster: &Cluster,
    period: Period,
    filter: &EventFilter,
) -> impl DoubleEndedIterator<Item = Event> {
    let ids = cluster.catalog.log.moves_ended_during(period);
    ids.filter_map(move |id| {
        let entry = cluster.catalog.moves.get(id)?;
        let (ending, to) = (entry.ending.as_ref()?, &entry.job.to.host);
        matches(filter, Some(&entry.name), entry.vm.as_ref(), Some(to)).then(|| Event {
            at: ending.at,
            ..move_event(entry, to, ending.state)
        })
    })
}

fn matches(
    filter: &EventFilter,
    disk: Option<&DiskName>,
    vm: Option<&String>,
    host: Option<&HostName>,
) -> bool {
    let mut names = disk
        .map(DiskName::as_str)
        .into_iter()
        .chain(vm.map(String::as_str));
    (filter.disk.is_none() || filter.disk.as_ref() == disk)
        && (filter.host.is_none() || filter.host.as_ref() == host)
        && (filter.prefix.is_none()
            || names
                .any(|it| tidewater_api::has_prefix(it, filter.prefix.as_ref(), filter.any_case)))
}
