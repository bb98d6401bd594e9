//! Lets one address at a time write through a disk's plain exports.
//!
//! Invariant: while a client that has written is connected, no write from another address is let in.
//!
//! Say that a VM at 10.0.0.5 has written, and is booted a second time at 10.0.0.6. The owner refuses that one's write, and
//! its agent asks for the [`Rivalry`] until the first has gone. If the count of writes has changed by then, the first VM has
//! written meanwhile, and the second's write fails instead of landing on top. A client's connection to the owner may be
//! made anew at any time, so its place *lingers* for a moment, and a handoff's destination is told of it beforehand.

use std::fmt;
use std::net::IpAddr;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use crate::ids::HostName;

/// How long a writer's place is kept for an agent that connects again. That takes two handshakes, and a pause of at
/// most 250 ms. It is a judgement.
pub const WRITER_LINGER: Duration = Duration::from_secs(3);

/// Where a client of a plain export is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClientAddress {
    /// It has come over the network.
    Ip(IpAddr),
    /// It has come over loopback or a Unix socket, on the machine with this boot id.
    Machine(u64),
}

/// A client of a plain export.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlainClient {
    /// All clients at one address count as one.
    pub address: ClientAddress,
    /// The host whose agent it has connected to.
    pub through: HostName,
}

impl fmt::Display for PlainClient {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self.address {
            ClientAddress::Ip(ip) => {
                write!(formatter, "the client at {ip} (through {})", self.through)
            }
            ClientAddress::Machine(_) => write!(formatter, "a process on {}", self.through),
        }
    }
}

/// What an owner tells a client whose write it has refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rivalry {
    /// Whether another address has the right to write.
    pub is_taken: bool,
    /// It changes with each write from another address.
    pub others_writes: u64,
}

/// Who may write, as one host knows it. It does no I/O.
#[derive(Clone, Debug, Default)]
pub struct PlainWriter {
    place: Option<Place>,
    writes: u64,
}

#[derive(Clone, Debug)]
struct Place {
    client: PlainClient,
    /// How many of its connections have written, and are open.
    connections: usize,
    /// The place is kept until then, even with no connection. For one that is inherited, that is set by the first look.
    kept_until: Option<Instant>,
    writes_before: u64,
}

impl PlainWriter {
    /// Begins the count of writes at `writes`. An agent that has just started may still name its former epoch, so its
    /// count must not be one that its predecessor has given out.
    pub fn counting_from(writes: u64) -> Self {
        Self {
            place: None,
            writes,
        }
    }

    fn place(&mut self, now: Instant) -> Option<&mut Place> {
        (self.place).take_if(|it| {
            *it.kept_until.get_or_insert(now + WRITER_LINGER) <= now && it.connections == 0
        });
        self.place.as_mut()
    }

    fn vacant_place(&self, client: PlainClient, kept_until: Option<Instant>) -> Place {
        Place {
            client,
            connections: 0,
            kept_until,
            writes_before: self.writes,
        }
    }

    /// The client that has the right to write, and whether it is connected.
    pub fn writer(&mut self, now: Instant) -> Option<(&PlainClient, bool)> {
        self.place(now).map(|it| (&it.client, it.connections > 0))
    }

    /// Lets a connection of `client` write until it calls [`Self::leave`]. Returns false if another address has that right.
    #[must_use]
    pub fn join(&mut self, client: &PlainClient, now: Instant) -> bool {
        self.place(now);
        let vacant = self.vacant_place(client.clone(), Some(now));
        let place = self.place.get_or_insert(vacant);
        let is_own = place.client.address == client.address;
        place.connections += usize::from(is_own);
        is_own
    }

    /// Call this before each write of a connection that has joined.
    pub fn note_write(&mut self) {
        self.writes += 1;
    }

    /// Notes the end of a connection that has joined. It `may_return` if it was only another agent's way to this one.
    pub fn leave(&mut self, may_return: bool, now: Instant) {
        let place = self.place.as_mut().expect("a connection keeps its place");
        place.connections -= 1;
        if may_return {
            place.kept_until = Some(now + WRITER_LINGER);
        }
    }

    /// Keeps a place for the writer that a handoff's source has.
    pub fn inherit(&mut self, client: PlainClient) {
        match &mut self.place {
            Some(place) if place.client.address == client.address => place.kept_until = None,
            Some(place) if place.connections > 0 => {}
            _ => self.place = Some(self.vacant_place(client, None)),
        }
    }

    /// What keeps a client at `address` from writing.
    pub fn rivalry(&mut self, address: ClientAddress, now: Instant) -> Rivalry {
        let others_writes = self.writes;
        match self.place(now) {
            Some(place) if place.client.address == address => Rivalry {
                is_taken: false,
                others_writes: place.writes_before,
            },
            place => Rivalry {
                is_taken: place.is_some(),
                others_writes,
            },
        }
    }
}
