//! Sends one copy's changes to another, for a move or for a standby.
//!
//! A stream is one ordered connection. [`Outbound`] decides what goes on it, and [`Inbound`]
//! applies what comes off it. Neither touches a socket or reads a clock, so a simulation can run
//! them; [`Mirror`] and [`receive`] do that for them.

mod checkpoints;
mod compare;
mod convergence;
mod discovery;
mod flight;
mod inbound;
mod link;
mod message;
mod mirror;
mod outbound;
mod packing;
mod reader;
mod receive;
mod send;
mod sync_wait;
mod throttle;
mod verify;
pub mod wire;

pub use discovery::SocketCounters;
pub use inbound::{Inbound, Step};
pub use link::{Class, PriorityTokenBucket};
pub use message::{Content, CutoverMessage, Frame, Message, ReceiverHello, Reply, Span};
pub use mirror::{
    Cutover, Mirror, MirrorConfig, MirrorStats, Purpose, StandbyBacklogs, StandbySeed, Status,
    export_standby_state,
};
pub use outbound::{Error, IdleState, Item, Outbound, SendAllowance};
pub use reader::Reader;
pub use receive::{HandoffTarget, receive};
pub use send::Route;
pub use throttle::DeviceThrottle;
pub use verify::{Comparison, HashedStep, StepReader, VerifyAction};
