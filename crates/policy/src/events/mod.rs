//! The log of events. `journal/event-log.md` has the reasons for its parts.
//!
//! The leader's [`EventLog`](tidewater_cluster::fleet::EventLog) has every event, and clients follow it. The past outlives
//! that leader in three ways, and `past` lists them as one:
//! - An operator's order is stored in the transaction that carries it out (`orders`).
//! - The end of a move is in the history of moves already. Its earlier states are not stored.
//! - The controller stores the other events in batches, at a bounded rate.

mod orders;
mod past;

pub use self::orders::Order;
pub(crate) use self::past::move_event;
pub use self::past::{recent, since};
