//! The leader's memory of the latest events, which clients follow with a cursor, and of those that it has yet
//! to store.

use std::collections::BTreeMap;
use std::sync::Arc;

use imbl::{HashMap, Vector};
use tidewater_api::{Alert, Event, EventKind, Events};
use tidewater_ownership::HostName;

use super::AlertKey;
use crate::store::{Catalog, event};

/// How many events are kept. The value bounds memory, and was not tuned.
const EVENTS_KEPT: usize = 20_000;
/// The most events in one response. The value bounds its size, and was not tuned.
const EVENTS_PER_ANSWER: usize = 1000;
/// The most that one batch adds to the registry. That is about 130 events, or as much as 30 disk records.
const BATCH_BYTES_MAX: usize = 32 << 10;
/// How many events may wait to be stored. It is enough for 2,000 hosts to go down at once, each with an alert.
const UNSTORED_MAX: usize = 5000;
/// How much of a message is stored. An alert's may quote whatever a host has said.
const MESSAGE_CHARS_MAX: usize = 1000;

/// The latest events, oldest first. A cursor is the log's id and the index of the next event to
/// read.
#[derive(Clone, Debug)]
pub struct EventLog {
    /// A random number that tells this log's cursors from those of another leader.
    id: u64,
    /// How many events have been dropped from the front, which is the index of the first that is
    /// left.
    dropped: usize,
    events: Vector<Arc<Event>>,
    /// The events that are to be stored, oldest first.
    unstored: Vector<Arc<Event>>,
    /// What was last said of each host. A new leader says it all again, and that is not stored.
    conditions: HashMap<Option<HostName>, String>,
}

/// Whether the event is one of those that every move has on its way. Its end says all that matters later.
fn is_fleeting(event: &Event) -> bool {
    match event.kind {
        EventKind::Move => !matches!(&*event.state, "completed" | "aborted" | "failed"),
        EventKind::Disk => event.state == "moved",
        EventKind::Vm => event.state == "migrating",
        _ => false,
    }
}

impl EventLog {
    /// An empty log that goes on from the events in `catalog`.
    pub fn new(id: u64, catalog: &Catalog) -> Self {
        let mut log = Self {
            id,
            dropped: 0,
            events: Vector::new(),
            unstored: Vector::new(),
            conditions: HashMap::new(),
        };
        for event in catalog.log.during(..) {
            log.note_condition(event);
        }
        log
    }

    /// Takes over what `former` could not store. An outage of the registry ends a leader's term too.
    pub(crate) fn inherit(&mut self, former: &Self, catalog: &Catalog) {
        let is_stored = |it: &Event| catalog.log.during(it.at..=it.at).any(|stored| stored == it);
        for event in former.unstored().filter(|it| !is_stored(it)) {
            self.keep(event);
        }
    }

    /// Adds an event, and drops the oldest if the log is full.
    pub fn push(&mut self, event: Event) {
        if !is_fleeting(&event) && !matches!(event.kind, EventKind::Move | EventKind::Order) {
            self.keep(&event);
        }
        if self.events.len() == EVENTS_KEPT {
            self.events.pop_front();
            self.dropped += 1;
        }
        self.events.push_back(event.into());
    }

    /// Queues `event` to be stored, if it is news. A queue that is full ends with an event that says so.
    fn keep(&mut self, new: &Event) {
        if self.unstored.len() == UNSTORED_MAX {
            let message = "events came faster than they are stored, so some are missing here";
            (self.unstored).push_back(event(EventKind::Alert, "missed", message.to_owned()).into());
        } else if self.unstored.len() < UNSTORED_MAX && self.note_condition(new) {
            let message = new.message.chars().take(MESSAGE_CHARS_MAX).collect();
            self.unstored.push_back(
                Event {
                    message,
                    ..new.clone()
                }
                .into(),
            );
        }
    }

    /// Returns false if `event` only repeats the condition of a host.
    fn note_condition(&mut self, event: &Event) -> bool {
        event.kind != EventKind::Host
            || (self
                .conditions
                .insert(event.host.clone(), event.message.clone()))
            .is_none_or(|former| former != event.message)
    }

    pub fn unstored(&self) -> impl DoubleEndedIterator<Item = &Event> {
        self.unstored.iter().map(Arc::as_ref)
    }

    /// The events that no later leader will know of.
    pub fn fleeting(&self) -> impl DoubleEndedIterator<Item = &Event> {
        self.events
            .iter()
            .map(Arc::as_ref)
            .filter(|event| is_fleeting(event))
    }

    /// The oldest events that are to be stored.
    pub fn next_batch(&self) -> Vec<Event> {
        let mut bytes = 0;
        let fitting = self.unstored().take_while(|event| {
            let has_room = bytes < BATCH_BYTES_MAX;
            bytes += serde_json::to_vec(event).map_or(0, |json| json.len());
            has_room
        });
        fitting.cloned().collect()
    }

    /// Notes that a [`EventLog::next_batch`] is in the registry.
    pub fn note_stored(&mut self, batch: &[Event]) {
        for event in batch {
            if self.unstored().next() == Some(event) {
                self.unstored.pop_front();
            }
        }
    }

    /// Whether `cursor` has the form of one that this or another leader's log gave out.
    pub fn is_cursor(cursor: &str) -> bool {
        cursor.split_once('-').is_some_and(|(id, index)| {
            u64::from_str_radix(id, 16).is_ok() && index.parse::<usize>().is_ok()
        })
    }

    /// The events that follow `cursor`. With no cursor, reading starts at the end. If the cursor is
    /// too old or is another leader's, reading starts at the oldest event, and the response says
    /// that some were missed.
    pub fn after(&self, cursor: Option<&str>) -> Events {
        let end = self.dropped + self.events.len();
        let prefix = format!("{:x}-", self.id);
        let wanted = cursor.map_or(Some(end), |cursor| {
            cursor.strip_prefix(&prefix)?.parse().ok()
        });
        let start = wanted.unwrap_or(0).clamp(self.dropped, end);
        let places = (start..end).take(EVENTS_PER_ANSWER);
        let events = Vec::from_iter(places.map(|it| Event::clone(&self.events[it - self.dropped])));
        let cursor = format!("{prefix}{}", start + events.len());
        Events {
            events,
            cursor,
            missed: wanted != Some(start),
        }
    }
}

/// The alerts that have begun and have not been resolved. Their advice is left out, because it may be out of date.
pub(crate) fn open_alerts(catalog: &Catalog, live: &EventLog) -> BTreeMap<AlertKey, Alert> {
    let events = catalog.log.during(..).chain(live.unstored());
    let mut events = Vec::from_iter(events.filter(|it| it.kind == EventKind::Alert));
    events.sort_by_key(|event| event.at);
    let mut open = BTreeMap::<AlertKey, Alert>::new();
    for event in events {
        let (kind, message) = event.message.split_once(": ").unwrap_or_default();
        let Ok(kind) = serde_json::from_value(kind.into()) else {
            continue;
        };
        let key = (kind, event.disk.clone(), event.host.clone());
        let planned = open.remove(&key).filter(|it| it.is_planned);
        if event.state != "resolved" {
            let problem = message.split(". ").next().unwrap_or_default();
            let alert = Alert {
                kind,
                disk: event.disk.clone(),
                host: event.host.clone(),
                since: planned.map_or(event.at, |it| it.since),
                message: format!(
                    "{problem}. An earlier leader found that, and this one cannot check it yet"
                ),
                command: None,
                is_planned: event.state == "planned",
            };
            open.insert(key, alert);
        }
    }
    open
}

#[cfg(test)]
mod tests {
    use super::*;

    fn log() -> EventLog {
        EventLog::new(1, &Catalog::default())
    }

    #[test]
    fn moves_add_nothing_to_store() {
        let mut log = log();
        for state in [
            "queued",
            "copying",
            "mirroring",
            "ready",
            "switching",
            "completed",
        ] {
            log.push(event(EventKind::Move, state, String::new()));
        }
        log.push(event(EventKind::Disk, "moved", String::new()));
        assert_eq!(log.next_batch(), []);
    }

    #[test]
    fn a_storm_is_stored_in_bounded_batches_that_end_by_admitting_the_gap() {
        let (mut log, mut stored) = (log(), Vec::new());
        for number in 0..3 * UNSTORED_MAX {
            log.push(event(
                EventKind::Disk,
                "created",
                format!("disk {number} was created"),
            ));
        }
        while let batch @ [_, ..] = &log.next_batch()[..] {
            assert!(serde_json::to_vec(batch).unwrap().len() < BATCH_BYTES_MAX + 1000);
            log.note_stored(batch);
            stored.extend_from_slice(batch);
        }
        assert_eq!(stored.len(), UNSTORED_MAX + 1);
        assert_eq!(stored[UNSTORED_MAX].state, "missed");
    }
}
