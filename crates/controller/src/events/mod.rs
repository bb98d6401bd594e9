//! The log of events. `journal/event-log.md` has the reasons for its parts.
//!
//! `live` is the leader's memory of every event, which clients follow. The past outlives that leader in three
//! ways, and `past` lists them as one:
//! - An operator's order is stored in the transaction that carries it out (`orders`).
//! - The end of a move is in the history of moves already. Its earlier states are not stored.
//! - The other events are stored in batches, at a bounded rate (`storing`).

mod live;
mod orders;
mod past;
pub(crate) mod storing;

pub(crate) use live::{EventLog, event};
pub(crate) use orders::Order;
pub(crate) use past::{move_event, open_alerts, recent, since};
