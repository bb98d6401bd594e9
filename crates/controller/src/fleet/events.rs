//! A bounded log of the latest events, which clients follow with a cursor. It is only in the
//! leader's memory.

use std::collections::VecDeque;

use jiff::Timestamp;
use tidewater_api::{Event, EventFilter, EventKind, Events};

/// How many events are kept. The value bounds memory, and was not tuned.
const EVENTS_KEPT: usize = 20_000;
/// The most events in one response. The value bounds its size, and was not tuned.
const EVENTS_PER_ANSWER: usize = 1000;
/// The most events in a list of recent ones, which a person reads.
const RECENT_EVENTS_MAX: usize = 200;

/// The latest events, oldest first. A cursor is the log's id and the index of the next event to
/// read.
#[derive(Debug)]
pub(crate) struct EventLog {
    /// A random number that tells this log's cursors from those of another leader.
    id: u64,
    /// How many events have been dropped from the front, which is the index of the first that is
    /// left.
    dropped: usize,
    events: VecDeque<Event>,
}

/// An event that happens now, and is not yet about any particular disk, host or move.
pub(crate) fn event(kind: EventKind, state: impl ToString, message: String) -> Event {
    Event {
        at: Timestamp::now(),
        kind,
        state: state.to_string(),
        disk: None,
        host: None,
        move_id: None,
        vm: None,
        evacuation: None,
        message,
    }
}

impl EventLog {
    pub(super) fn new(id: u64) -> Self {
        Self {
            id,
            dropped: 0,
            events: VecDeque::new(),
        }
    }

    /// Adds an event, and drops the oldest if the log is full.
    pub(crate) fn push(&mut self, event: Event) {
        if self.events.len() == EVENTS_KEPT {
            self.events.pop_front();
            self.dropped += 1;
        }
        self.events.push_back(event);
    }

    /// The newest events that match `filter`, newest first.
    pub(crate) fn recent(&self, filter: &EventFilter) -> Vec<Event> {
        let has_prefix = |event: &Event, prefix: &str| {
            let names = [
                event.disk.as_ref().map(|disk| disk.as_str()),
                event.vm.as_deref(),
            ];
            names.iter().flatten().any(|name| name.starts_with(prefix))
        };
        let matches = |event: &&Event| {
            (filter.disk.is_none() || filter.disk == event.disk)
                && (filter.host.is_none() || filter.host == event.host)
                && (filter.prefix.as_ref()).is_none_or(|prefix| has_prefix(event, prefix))
        };
        let newest = self.events.iter().rev().filter(matches);
        newest.take(RECENT_EVENTS_MAX).cloned().collect()
    }

    /// Whether `cursor` has the form of one that this or another leader's log gave out.
    pub(crate) fn is_cursor(cursor: &str) -> bool {
        cursor.split_once('-').is_some_and(|(id, index)| {
            u64::from_str_radix(id, 16).is_ok() && index.parse::<usize>().is_ok()
        })
    }

    /// The events that follow `cursor`. With no cursor, reading starts at the end. If the cursor is
    /// too old or is another leader's, reading starts at the oldest event, and the response says
    /// that some were missed.
    pub(crate) fn after(&self, cursor: Option<&str>) -> Events {
        let end = self.dropped + self.events.len();
        let prefix = format!("{:x}-", self.id);
        let wanted = cursor.map_or(Some(end), |cursor| {
            cursor.strip_prefix(&prefix)?.parse().ok()
        });
        let start = wanted.unwrap_or(0).clamp(self.dropped, end);
        let events = self
            .events
            .range(start - self.dropped..)
            .take(EVENTS_PER_ANSWER);
        let events: Vec<_> = events.cloned().collect();
        let cursor = format!("{prefix}{}", start + events.len());
        Events {
            events,
            cursor,
            missed: wanted != Some(start),
        }
    }
}
