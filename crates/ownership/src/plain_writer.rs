//! Lets one address at a time write through a disk's plain exports.
//!
//! Invariant: a connection that has written is served only as long as no other address has. A write that has waited is let
//! in only if no other address has written since its wait began.
//!
//! Say that a VM at 10.0.0.5 has written, and is booted a second time at 10.0.0.6. The owner refuses that one's write, and
//! its agent gets a [`Ticket`]. Once the first VM has gone, the write is sent again with the ticket. Any write from another
//! address has voided that, so the second VM's write fails instead of landing on top.
//!
//! The writer's connections are in a [`WriterNote`], which outlasts the owner. Each also has a *seat* at the present owner,
//! for as long as its route lasts. If none has had one for some time, a rival takes the disk, and they get only errors.

use std::fmt;
use std::net::IpAddr;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use crate::attachments::AttachmentNumber;
use crate::ids::{Epoch, HostName};
use crate::writer_note::{ConnectionId, PlainConnection, WriterNote};

/// A writer that another client waits for loses the disk once it has been out of reach for this long. Each owner counts
/// anew. It is a judgement, and a writer that is only slow gets errors, but never the other's data.
pub const WRITER_SILENCE_MAX: Duration = Duration::from_secs(5);

/// A handoff passes on the tickets that were asked for within this time, since that lengthens its pause. It is a judgement.
const WAITER_SILENCE_MAX: Duration = Duration::from_secs(60);

/// Beyond this many addresses, the ticket that was asked for longest ago is void. It is a judgement.
const WAITERS_MAX: usize = 64;

/// Where a client of a plain export is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ClientAddress {
    /// It has come over the network.
    Ip(IpAddr),
    /// It has come over loopback or a Unix socket, on the machine with this boot id.
    Machine(u64),
}

/// A client of a plain export.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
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
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ticket(pub u64);

/// A period in which one agent sees every write to a disk, and none comes through an attachment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PlainPeriod {
    /// The epoch that the agent's copy has won.
    pub epoch: Epoch,
    /// The number of the disk's latest attachment, which has ended.
    pub issued: AttachmentNumber,
}

/// What an owner tells a client whose write it has refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Rivalry {
    /// Whether another address has the right to write.
    pub is_taken: bool,
    /// The ticket that is valid for the client's address.
    pub ticket: Ticket,
}

/// The tickets that were valid as a handoff's source stopped serving.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Tickets {
    ended: PlainPeriod,
    valid: Vec<(ClientAddress, Ticket)>,
}

/// A connection that wants to write, or that has written and has found a new route.
#[derive(Clone, Copy, Debug)]
pub struct Place<'a> {
    /// The connection.
    pub connection: &'a PlainConnection,
    /// Whether any owner has taken a write of it.
    pub has_written: bool,
    /// Whether it has a seat for its present route.
    pub is_seated: bool,
    /// The ticket of the writes that have waited.
    pub ticket: Option<Ticket>,
}

/// What becomes of a [`Place`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Seating {
    /// It may write, and has a seat until it calls [`PlainWriter::rise`].
    Seated,
    /// Another address has the right to write, or has voided the ticket.
    Taken,
    /// It has lost the disk for good.
    Barred,
    /// Its address has too many connections.
    Full,
}

/// Who may write, as one copy knows it. It does no I/O.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct PlainWriter {
    note: WriterNote,
    seats: Vec<PlainConnection>,
    /// Whether anybody has had a seat since the note was read or inherited.
    has_seen_writer: bool,
    /// Since when this owner has seen the writer without a seat.
    absent_since: Option<Instant>,
    /// The one that has asked last comes last.
    waiters: Vec<Waiter>,
    /// The period in which their tickets are valid.
    period: PlainPeriod,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Waiter {
    address: ClientAddress,
    ticket: Ticket,
    asked_at: Instant,
}

impl PlainWriter {
    /// The state of a copy that has just been opened, with the note that it last stored.
    pub fn new(note: WriterNote) -> Self {
        Self {
            note,
            ..Self::default()
        }
    }

    /// What the copy must store, and give to those that may own the disk next.
    pub fn note(&self) -> &WriterNote {
        &self.note
    }

    /// The client that has the right to write, even if it has no seat just now.
    pub fn holder(&self) -> Option<PlainClient> {
        self.note.holder()
    }

    /// That client, if it has a seat.
    pub fn seated(&self) -> Option<&PlainClient> {
        Some(&self.seats.iter().find(|it| self.note.lists(it))?.client)
    }

    /// Whether `connection`, which has a seat, may write with no further call.
    pub fn is_alone(&self, connection: &PlainConnection) -> bool {
        self.waiters.is_empty() && self.note.lists(connection) && !self.note.has_lost(connection)
    }

    /// Whether `connection`, which has written, may not even read any more.
    pub fn bars(&self, connection: &PlainConnection) -> bool {
        self.note.bars(connection) || self.note.doubts(connection, self.has_seen_writer)
    }

    fn is_taken(&mut self, client: &PlainClient, now: Instant) -> bool {
        let Some(holder) = self.holder().filter(|it| it.address != client.address) else {
            return false;
        };
        let is_machine = |it: &PlainClient| matches!(it.address, ClientAddress::Machine(_));
        let has_rebooted =
            holder.through == client.through && is_machine(&holder) && is_machine(client);
        self.seated().is_some()
            || (!has_rebooted && now < *self.absent_since.get_or_insert(now) + WRITER_SILENCE_MAX)
    }

    /// Gives a connection a seat, if it may write. The gate must not be one that refuses its writes.
    #[must_use]
    pub fn sit(&mut self, place: Place<'_>, period: PlainPeriod, now: Instant) -> Seating {
        self.enter(period);
        let (connection, epoch) = (place.connection, period.epoch);
        if self.note.bars(connection) || (place.has_written && self.bars(connection)) {
            self.note.revise(epoch, |it| it.oust(connection.id));
            return Seating::Barred;
        }
        let address = connection.client.address;
        let is_valid =
            |own| (self.waiters.iter()).any(|it| (it.address, it.ticket) == (address, own));
        if !place.ticket.is_none_or(is_valid) || self.is_taken(&connection.client, now) {
            return Seating::Taken;
        }
        if !self.note.lists(connection) {
            self.forget_unnamed(connection, epoch);
            if !(self.note).revise(epoch, |it| it.add(connection, period.issued)) {
                return Seating::Full;
            }
        }
        self.seats
            .extend((!place.is_seated).then(|| connection.clone()));
        (self.absent_since, self.has_seen_writer) = (None, true);
        Seating::Seated
    }

    /// Forgets the connections that the host of `named` has had before it began to name them, unless one has a seat.
    fn forget_unnamed(&mut self, named: &PlainConnection, epoch: Epoch) {
        let unnamed = PlainConnection {
            id: ConnectionId::UNNAMED,
            ..named.clone()
        };
        if !self.seats.contains(&unnamed) {
            self.note.revise(epoch, |it| it.remove(&unnamed, true));
        }
    }

    /// Lists a new connection if it may be the writer's own, which has lost another. Returns whether it is listed, and so
    /// counts as one that has written. Until it does write, the lost one may still come back.
    #[must_use]
    pub fn resume(&mut self, connection: &PlainConnection, period: PlainPeriod) -> bool {
        self.enter(period);
        self.note.lists(connection)
            || (self.seated().is_none()
                && !self.note.bars(connection)
                && (self.note).revise(period.epoch, |it| it.resume(connection, period.issued)))
    }

    /// Call this before each write of `connection`, which has a seat.
    pub fn note_write(&mut self, connection: &PlainConnection) {
        (self.waiters).retain(|it| it.address == connection.client.address);
        if self.note.has_lost(connection) {
            (self.note).revise(self.period.epoch, |it| it.set_lost(connection, false));
        }
    }

    /// Notes the end of the route for which `connection` has a seat.
    pub fn rise(&mut self, connection: &PlainConnection, now: Instant) {
        let seat = self.seats.iter().position(|it| it == connection);
        self.seats.remove(seat.expect("only who has sat can rise"));
        if self.note.lists(connection) && self.seated().is_none() {
            self.absent_since = Some(now);
        }
    }

    /// Notes that `connection` has ended, and whether its client `has_closed` it. The gate must be open.
    pub fn farewell(
        &mut self,
        connection: &PlainConnection,
        has_closed: bool,
        period: PlainPeriod,
    ) {
        self.forget_unnamed(connection, period.epoch);
        if connection.id != ConnectionId::UNNAMED {
            (self.note).revise(period.epoch, |it| it.remove(connection, has_closed));
        }
    }

    /// The note that this owner, which has `won` an epoch, sends to a replica.
    pub fn bequeath(&self, won: Epoch) -> WriterNote {
        self.note.sent_in(won)
    }

    /// Takes what [`Self::bequeath`] has returned, unless this copy has a later note, or has `won` a later epoch.
    #[must_use]
    pub fn inherit(&mut self, note: WriterNote, won: Epoch) -> bool {
        let is_later = note.replaces(&self.note, won);
        if is_later {
            self.note = note;
        }
        is_later
    }

    /// Takes the writer that the source of a handoff has named in version 12.
    pub fn inherit_unnamed(&mut self, connection: &PlainConnection, period: PlainPeriod) {
        if !self.note.lists(connection) {
            (self.note).revise(period.epoch, |it| it.add(connection, period.issued));
        }
    }

    /// Voids the tickets, unless this copy has seen or inherited all that has happened before `period`. No other copy can have
    /// served between two consecutive epochs, so call this for each epoch that the copy wins.
    pub fn enter(&mut self, period: PlainPeriod) {
        if period == self.period {
            return;
        }
        if (period.epoch, period.issued) != (self.period.epoch.next(), self.period.issued) {
            self.waiters.clear();
        }
        (self.note).revise(period.epoch, |it| it.note_attachments(period.issued));
        (self.period, self.absent_since) = (period, None);
    }

    /// What keeps `client` from writing. The gate must be open. The client gets the `fresh` ticket if it has no valid one.
    pub fn rivalry(
        &mut self,
        client: &PlainClient,
        period: PlainPeriod,
        fresh: Ticket,
        now: Instant,
    ) -> Rivalry {
        self.enter(period);
        let address = client.address;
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
        let is_taken = self.is_taken(client, now);
        Rivalry { is_taken, ticket }
    }

    fn recent_waiters(&self, now: Instant) -> impl Iterator<Item = &Waiter> {
        (self.waiters.iter()).filter(move |it| now < it.asked_at + WAITER_SILENCE_MAX)
    }

    /// Whether a client at another address may be waiting for the writer at `address`.
    pub fn has_rival(&self, address: ClientAddress, now: Instant) -> bool {
        self.holder().is_some_and(|it| it.address == address)
            && self.recent_waiters(now).any(|it| it.address != address)
    }

    /// Notes that the gate has closed for good in `period`. Returns the tickets that the handoff's destination needs, if any.
    pub fn end(&mut self, period: PlainPeriod, now: Instant) -> Option<Tickets> {
        self.enter(period);
        let recent = self.recent_waiters(now);
        let valid: Vec<_> = recent.map(|it| (it.address, it.ticket)).collect();
        (!valid.is_empty()).then_some(Tickets {
            ended: period,
            valid,
        })
    }

    /// Takes what [`Self::end`] has returned. That comes too late if this copy has `won` a later epoch.
    pub fn inherit_tickets(&mut self, tickets: &Tickets, won: Epoch, now: Instant) {
        if won > tickets.ended.epoch || self.period.epoch > tickets.ended.epoch {
            return;
        }
        let waiter = |&(address, ticket)| Waiter {
            address,
            ticket,
            asked_at: now,
        };
        self.waiters = (tickets.valid.iter().take(WAITERS_MAX).map(waiter)).collect();
        self.period = tickets.ended;
    }
}
