//! Sends one copy's changes to another, for a move or for a standby.
//!
//! A stream is one ordered connection. [`Outbound`] decides what goes on it, and [`Inbound`]
//! applies what comes off it. Neither touches a socket or reads a clock, so a simulation can run
//! them; [`Mirror`] and [`receive`] do that for them.

mod pacing;
mod protocol;
mod receiver;
mod sender;

pub use pacing::bandwidth::SocketCounters;
pub use pacing::device_throttle::DeviceThrottle;
pub use pacing::token_bucket::{Class, PriorityTokenBucket};
pub use protocol::error::ProtocolError;
pub use protocol::message::{Content, CutoverMessage, Frame, Message, ReceiverHello, Reply, Span};
pub use protocol::wire;
pub use receiver::driver::{HandoffTarget, receive};
pub use receiver::inbound::{Inbound, Step};
pub use sender::cutover::{Cutover, StandbyBacklogs, StandbySeed, export_standby_state};
pub use sender::driver::Route;
pub use sender::error::{CommandError, Error};
pub use sender::handle::{Mirror, MirrorConfig, MirrorStats, Purpose, Status};
pub use sender::planner::{IdleState, Item, Outbound, SendAllowance};
pub use sender::reader::Reader;
pub use sender::verification::{Comparison, HashedStep, StepReader, VerifyAction};
