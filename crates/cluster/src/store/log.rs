//! The registry's entries that hold events, and the catalog's table of them.

use std::ops::RangeBounds;

use imbl::OrdMap;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use tidewater_api::{Event, EventKind};
use tidewater_ownership::MoveId;

use super::entries::MoveEntry;

/// An operator's order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OrderEntry(pub Event);

/// A batch of other events.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EventsEntry(pub Vec<Event>);

/// The id of an entry whose first event happened `at` that nanosecond.
pub fn log_entry_id(at: Timestamp) -> String {
    format!("{:020}", at.as_nanosecond())
}

/// The stored events and the ends of moves, by their times.
#[derive(Clone, Debug, Default)]
pub struct Log {
    events: OrdMap<Timestamp, Vec<Event>>,
    ended_moves: OrdMap<Timestamp, Vec<MoveId>>,
    pub orders: LogEntries,
    pub batches: LogEntries,
}

/// The entries of one type, each with the times of its events.
#[derive(Clone, Debug, Default)]
pub struct LogEntries {
    times: OrdMap<String, Vec<Timestamp>>,
    events: usize,
}

impl Log {
    /// Replaces the events of the entry `id` among `entries`. An entry that is deleted has none.
    pub fn set(&mut self, entries: fn(&mut Self) -> &mut LogEntries, id: &str, events: Vec<Event>) {
        let entries = entries(self);
        let former = entries.times.remove(id).unwrap_or_default();
        entries.events = entries.events + events.len() - former.len();
        if !events.is_empty() {
            (entries.times).insert(id.to_owned(), events.iter().map(|it| it.at).collect());
        }
        for at in former {
            if (self.events.get_mut(&at))
                .is_some_and(|same| same.pop().is_some() && same.is_empty())
            {
                self.events.remove(&at);
            }
        }
        for event in events {
            // Two events hardly ever share a nanosecond.
            let same = self.events.entry(event.at);
            same.or_insert_with(|| Vec::with_capacity(1)).push(event);
        }
    }

    /// Follows the change of a move's entry.
    pub(super) fn set_move(
        &mut self,
        id: MoveId,
        before: Option<&MoveEntry>,
        after: Option<&MoveEntry>,
    ) {
        let end = |entry: Option<&MoveEntry>| Some(entry?.ending.as_ref()?.at);
        if let Some((at, mut ids)) =
            end(before).and_then(|at| self.ended_moves.remove_with_key(&at))
        {
            ids.retain(|other| *other != id);
            self.ended_moves
                .extend((!ids.is_empty()).then_some((at, ids)));
        }
        if let Some(at) = end(after) {
            self.ended_moves.entry(at).or_default().push(id);
        }
    }

    pub fn during(
        &self,
        period: impl RangeBounds<Timestamp>,
    ) -> impl DoubleEndedIterator<Item = &Event> {
        self.events.range(period).flat_map(|(_, events)| events)
    }

    pub fn moves_ended_during(
        &self,
        period: impl RangeBounds<Timestamp>,
    ) -> impl DoubleEndedIterator<Item = &MoveId> {
        self.ended_moves.range(period).flat_map(|(_, ids)| ids)
    }
}

impl LogEntries {
    /// The ids of the oldest entries, without which at most `events_max` events are left.
    pub fn beyond(&self, events_max: usize) -> Vec<&str> {
        let mut left = self.events;
        let oldest = self.times.iter().take_while(|(_, times)| {
            let is_excess = left > events_max;
            left -= times.len();
            is_excess
        });
        oldest.map(|(id, _)| id.as_str()).collect()
    }
}

/// An event that happens now, and is not yet about any particular disk, host or move.
pub fn event(kind: EventKind, state: impl ToString, message: String) -> Event {
    Event {
        at: Timestamp::now(),
        kind,
        state: state.to_string(),
        disk: None,
        host: None,
        move_id: None,
        vm: None,
        evacuation: None,
        by: None,
        message,
    }
}

#[cfg(test)]
mod tests {
    use tidewater_api::EventKind;

    use super::event;
    use super::*;

    #[test]
    fn the_oldest_batches_expire_and_take_no_order_with_them() {
        let at = |second| Event {
            at: Timestamp::from_second(second).unwrap(),
            ..event(EventKind::Host, "up", String::new())
        };
        let mut log = Log::default();
        log.set(|log| &mut log.orders, "0", vec![at(0)]);
        for (id, seconds) in [("1", [1, 2]), ("3", [3, 4]), ("5", [5, 6]), ("5", [5, 6])] {
            log.set(|log| &mut log.batches, id, seconds.map(at).to_vec());
        }
        assert!(log.batches.beyond(6).is_empty() && log.orders.beyond(1).is_empty());
        assert_eq!(log.batches.beyond(3), ["1", "3"]);
        log.set(|log| &mut log.batches, "1", Vec::new());
        let left = Vec::from_iter(log.during(..).map(|it| it.at.as_second()));
        assert_eq!(left, [0, 3, 4, 5, 6]);
    }
}
