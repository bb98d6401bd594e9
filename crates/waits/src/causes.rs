//! The names of what a request or a move can wait for.

use std::fmt;

use serde::{Deserialize, Serialize};

/// What a guest's request waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// The owner's drive. The owner's own work on the request counts too.
    Drive,
    /// The network between the guest's host and the owner.
    Path,
    /// A sync standby, or the network to it.
    Standby,
    /// The disk's own limits.
    Limit,
    /// A move, which slows the guest's writes or is handing the disk over.
    Move,
    /// The rate that a host's `--uplink` allows.
    Uplink,
    /// The cap on what a rack sends.
    RackCap,
    /// An owner that does not serve, or a handover to this guest.
    Owner,
    /// The figures do not tell. It must stay the last variant.
    #[serde(other)]
    Unknown,
}

impl Cause {
    /// Every cause, in order.
    pub const ALL: [Self; Self::Unknown as usize + 1] = [
        Self::Drive,
        Self::Path,
        Self::Standby,
        Self::Limit,
        Self::Move,
        Self::Uplink,
        Self::RackCap,
        Self::Owner,
        Self::Unknown,
    ];
}

/// What keeps a disk from being copied faster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BottleneckKind {
    /// The move's own `--limit`.
    Limit,
    /// The rate that the source's `--uplink` allows.
    Uplink,
    /// The cap on what the source's rack sends.
    RackCap,
    /// The drive that is read.
    SourceDrive,
    /// The drive that is written.
    DestinationDrive,
    /// The network between the two hosts.
    Path,
    /// The processors of one of them.
    Processor,
    /// The guest, which makes new data about as fast as that is sent.
    GuestWrites,
    /// Other copies, which go first.
    Turn,
}

impl BottleneckKind {
    /// Every kind.
    pub const ALL: [Self; 9] = [
        Self::Limit,
        Self::Uplink,
        Self::RackCap,
        Self::SourceDrive,
        Self::DestinationDrive,
        Self::Path,
        Self::Processor,
        Self::GuestWrites,
        Self::Turn,
    ];
}

impl fmt::Display for Cause {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.serialize(formatter)
    }
}

impl fmt::Display for BottleneckKind {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.serialize(formatter)
    }
}
