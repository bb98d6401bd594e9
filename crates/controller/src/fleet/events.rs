//! The latest events, for readers that follow them with a cursor.

use std::collections::VecDeque;

use jiff::Timestamp;
use tidewater_api::{Event, EventKind, Events};

const EVENTS_KEPT: usize = 20_000;
const EVENTS_PER_ANSWER: usize = 1000;

#[derive(Debug)]
pub(crate) struct EventLog {
    /// Tells this log's cursors from another leader's.
    id: u64,
    dropped: usize,
    events: VecDeque<Event>,
}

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

    pub(crate) fn push(&mut self, event: Event) {
        if self.events.len() == EVENTS_KEPT {
            self.events.pop_front();
            self.dropped += 1;
        }
        self.events.push_back(event);
    }

    /// Whether `cursor` has the form of one that this or another leader's log gave out.
    pub(crate) fn is_cursor(cursor: &str) -> bool {
        cursor.split_once('-').is_some_and(|(id, index)| {
            u64::from_str_radix(id, 16).is_ok() && index.parse::<usize>().is_ok()
        })
    }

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
