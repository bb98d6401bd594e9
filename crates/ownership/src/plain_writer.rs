//! Lets one address at a time write through a disk's plain exports.
//!
//! Invariant: while a client that has written is connected, no write from another address is let in. A write that has
//! waited is let in only if no other address has written since its wait began.
//!
//! Say that a VM at 10.0.0.5 has written, and is booted a second time at 10.0.0.6. The owner refuses that one's write, and
//! its agent gets a [`Ticket`]. Once the first VM has gone, the write is sent again with the ticket. Any write from another
//! address has voided that, so the second VM's write fails instead of landing on top. A client's connection to the owner may
//! be made anew at any time, so its place *lingers* for a moment. A handoff's destination is told of the place beforehand,
//! and gets the tickets once the source's gate has closed.

use std::fmt;
use std::net::IpAddr;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use crate::attachments::AttachmentNumber;
use crate::ids::{Epoch, HostName};

/// How long a writer's place is kept for an agent that connects again. That takes two handshakes, and a pause of at
/// most 250 ms. It is a judgement.
pub const WRITER_LINGER: Duration = Duration::from_secs(3);

/// A handoff passes on the tickets that were asked for within this time, since that lengthens its pause. It is a judgement.
const WAITER_SILENCE_MAX: Duration = Duration::from_secs(60);

/// Beyond this many addresses, the ticket that was asked for longest ago is void. It is a judgement.
const WAITERS_MAX: usize = 64;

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

/// A random number that is valid for one address, until a client at another has written or may have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket(pub u64);

/// A period in which one agent sees every write to a disk, and none comes through an attachment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlainPeriod {
    /// The epoch that the agent's copy has won.
    pub epoch: Epoch,
    /// The number of the disk's latest attachment, which has ended.
    pub issued: AttachmentNumber,
}

/// What an owner tells a client whose write it has refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rivalry {
    /// Whether another address has the right to write.
    pub is_taken: bool,
    /// The ticket that is valid for the client's address.
    pub ticket: Ticket,
}

/// The tickets that were valid as a handoff's source stopped serving.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tickets {
    ended: PlainPeriod,
    valid: Vec<(ClientAddress, Ticket)>,
}

/// Who may write, as one host knows it. It does no I/O.
#[derive(Clone, Debug, Default)]
pub struct PlainWriter {
    place: Option<Place>,
    /// The one that has asked last comes last.
    waiters: Vec<Waiter>,
    /// The period in which their tickets are valid.
    period: PlainPeriod,
    /// Whether its epoch has no more writes, so that the tickets are valid in the next one too.
    has_ended: bool,
}

#[derive(Clone, Debug)]
struct Waiter {
    address: ClientAddress,
    ticket: Ticket,
    asked_at: Instant,
}

#[derive(Clone, Debug)]
struct Place {
    client: PlainClient,
    /// How many of its connections have written, and are open.
    connections: usize,
    /// The place is kept until then, even with no connection. For one that is inherited, that is set by the first look.
    kept_until: Option<Instant>,
    /// For how long after that look.
    inherited: Duration,
}

impl PlainWriter {
    fn place(&mut self, now: Instant) -> Option<&mut Place> {
        (self.place).take_if(|it| {
            *it.kept_until.get_or_insert(now + it.inherited) <= now && it.connections == 0
        });
        self.place.as_mut()
    }

    fn vacant_place(client: PlainClient, kept_until: Option<Instant>) -> Place {
        Place {
            client,
            connections: 0,
            kept_until,
            inherited: Duration::ZERO,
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
        let vacant = Self::vacant_place(client.clone(), Some(now));
        let place = self.place.get_or_insert(vacant);
        let is_own = place.client.address == client.address;
        place.connections += usize::from(is_own);
        is_own
    }

    /// Call this before each write from `address`.
    pub fn note_write(&mut self, address: ClientAddress) {
        self.waiters.retain(|it| it.address == address);
    }

    /// Notes the end of a connection that has joined. It `may_return` if it was only another agent's way to this one.
    pub fn leave(&mut self, may_return: bool, now: Instant) {
        let place = self.place.as_mut().expect("a connection keeps its place");
        place.connections -= 1;
        if may_return {
            place.kept_until = Some(now + WRITER_LINGER);
        }
    }

    /// The writer that a handoff's destination must keep a place for, and for how long. A place that only lingers gets no
    /// more time, or handoffs in quick succession would keep it for ever.
    pub fn bequeath(&mut self, now: Instant) -> Option<(PlainClient, Duration)> {
        let place = self.place(now)?;
        let until = place.kept_until.filter(|_| place.connections == 0);
        Some((
            place.client.clone(),
            until.map_or(WRITER_LINGER, |it| it - now),
        ))
    }

    /// Takes what [`Self::bequeath`] has returned.
    pub fn inherit(&mut self, client: PlainClient, time: Duration) {
        let place = match &mut self.place {
            Some(place) if place.client.address == client.address => place,
            Some(place) if place.connections > 0 => return,
            vacant => vacant.insert(Self::vacant_place(client, None)),
        };
        (place.kept_until, place.inherited) = (None, time.min(WRITER_LINGER));
    }

    /// Voids the tickets, unless this host has seen or inherited all that has happened before `period`.
    fn enter(&mut self, period: PlainPeriod) {
        if period == self.period {
            return;
        }
        let follows =
            period.epoch == self.period.epoch.next() && period.issued == self.period.issued;
        if !(self.has_ended && follows) {
            self.waiters.clear();
        }
        (self.period, self.has_ended) = (period, false);
    }

    /// What keeps a client at `address` from writing. The gate must be open. The client gets the `fresh` ticket if it has
    /// no valid one.
    pub fn rivalry(
        &mut self,
        address: ClientAddress,
        period: PlainPeriod,
        fresh: Ticket,
        now: Instant,
    ) -> Rivalry {
        self.enter(period);
        let known = self.waiters.iter().position(|it| it.address == address);
        let ticket = known.map_or(fresh, |index| self.waiters.remove(index).ticket);
        if self.waiters.len() >= WAITERS_MAX {
            self.waiters.remove(0);
        }
        self.waiters.push(Waiter {
            address,
            ticket,
            asked_at: now,
        });
        let is_taken = (self.place(now)).is_some_and(|it| it.client.address != address);
        Rivalry { is_taken, ticket }
    }

    /// Whether a write from `address` that has waited with `ticket` may go on to [`Self::join`].
    #[must_use]
    pub fn honours(&mut self, address: ClientAddress, ticket: Ticket, period: PlainPeriod) -> bool {
        self.enter(period);
        (self.waiters.iter()).any(|it| (it.address, it.ticket) == (address, ticket))
    }

    fn recent_waiters(&self, now: Instant) -> impl Iterator<Item = &Waiter> {
        (self.waiters.iter()).filter(move |it| now < it.asked_at + WAITER_SILENCE_MAX)
    }

    /// Whether an address may be waiting to write.
    pub fn has_waiters(&self, now: Instant) -> bool {
        self.recent_waiters(now).next().is_some()
    }

    /// Notes that the gate has closed for good in `period`. Returns what the handoff's destination needs, if anything.
    pub fn end(&mut self, period: PlainPeriod, now: Instant) -> Option<Tickets> {
        self.enter(period);
        self.has_ended = true;
        let recent = self.recent_waiters(now);
        let valid: Vec<_> = recent.map(|it| (it.address, it.ticket)).collect();
        (!valid.is_empty()).then_some(Tickets {
            ended: period,
            valid,
        })
    }

    /// Takes what [`Self::end`] has returned. That comes too late if this host's copy has `won` a later epoch.
    pub fn inherit_tickets(&mut self, tickets: Tickets, won: Epoch, now: Instant) {
        if won > tickets.ended.epoch {
            return;
        }
        let waiter = |(address, ticket)| Waiter {
            address,
            ticket,
            asked_at: now,
        };
        self.waiters = (tickets.valid.into_iter().take(WAITERS_MAX).map(waiter)).collect();
        (self.period, self.has_ended) = (tickets.ended, true);
    }
}
