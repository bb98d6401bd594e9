//! Replicates a disk from its owner to a peer, which is a move's destination or a standby.
//!
//! A *stream* is one ordered connection from the owner to the peer. It carries two kinds of data.
//! *Mirrored writes* are the guest's writes, sent from memory shortly after they are made. *Copy
//! batches* are blocks that are read from the image because the peer lacks them. The *first pass*
//! copies the whole image once, and later passes copy the blocks that have become dirty since. A
//! *checkpoint* asks the peer to make everything so far durable, so that the next stream can resume
//! from there. A *recovery point* tells a standby that what it has received equals the disk at one
//! instant. A fast stream also has *lanes*, which are extra connections for its large frames.
//!
//! The crate has four parts:
//!
//! - `protocol` defines the messages and their encoding.
//! - `sender` is the owner's end. [`Outbound`] plans the frames, and [`Mirror`] runs it on a
//!   connection.
//! - `receiver` is the peer's end. [`Inbound`] applies the frames, and [`receive`] runs it on a
//!   connection.
//! - `pacing` shares links, devices and CPUs between streams and guests.
//!
//! [`Outbound`] and [`Inbound`] are not pure: both work on a volume, and so do disk I/O. But they
//! use no socket and no timer, so the simulation can run them on simulated storage.

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

mod pacing;
mod protocol;
mod receiver;
mod sender;

pub use pacing::arrivals::Arrivals;
pub use pacing::bandwidth::SocketCounters;
pub use pacing::blame::tightest_link;
pub use pacing::cpu::CpuShare;
pub use pacing::downlink::Downlink;
pub use pacing::drive_share::DriveShare;
pub use pacing::token_bucket::{Class, PriorityTokenBucket};
pub use protocol::compression::{Codec, decompress_frame};
pub use protocol::error::ProtocolError;
pub use protocol::lane::{LaneId, Placeholder};
pub use protocol::message::{Content, CutoverMessage, Frame, Message, ReceiverHello, Reply, Span};
pub use protocol::wire;
pub use receiver::driver::{HandoffTarget, ReceivedCutover, receive};
pub use receiver::early::EarlyComparison;
pub use receiver::inbound::{Inbound, Step};
pub use receiver::lanes::{IncomingLane, LaneTable};
pub use receiver::order::{Clearance, Order};
pub use sender::compressor::Compression;
pub use sender::cutover::{Cutover, OtherCopies, StandbySeed};
pub use sender::cutter::{CUT_INTERVAL, Cutter};
pub use sender::driver::{LaneDialer, OutgoingLane, Route, SocketHold, poll_lines};
pub use sender::error::{CommandError, Error};
pub use sender::handle::{Mirror, MirrorConfig, MirrorStats, Purpose, Status};
pub use sender::move_queue::{MoveQueue, Place};
pub use sender::planner::{
    IdleState, Item, LATE_AFTER, Lateness, Outbound, SATURATED_BYTES_PER_SECOND, SendAllowance,
    Settlement,
};
pub use sender::reader::Reader;
pub use sender::side_copy::SideCopy;
pub use sender::suspicion::Presence;
pub use sender::verification::{
    Comparison, HashedStep, SCRUB_PART_BYTES, StepReader, VerifyAction, VerifyMode,
};
