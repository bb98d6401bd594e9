//! What a disk's copies store about the client that writes through its plain exports.
//!
//! Invariant: a connection that has written stays listed until its own agent says that it has ended, another address
//! takes the disk from it, or the disk is attached.
//!
//! Say that a tool at 10.0.0.5 has written through birch, and that birch's agent is killed. Nobody says that the connection has
//! ended, so the tool may come back with its cache, and the disk is not reverted. Only an owner changes the note.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::attachments::AttachmentNumber;
use crate::ids::{Epoch, HostName};
use crate::plain_writer::{ClientAddress, PlainClient};

/// These limits keep a note within the 8 KiB that its file has for it.
const CONNECTIONS_MAX: usize = 512;
const HOSTS_MAX: usize = 16;
const OUSTED_MAX: usize = 64;
/// A request can only be a moment later than its connection's farewell, so few of those need to be remembered.
const LEFT_MAX: usize = 16;

/// A random number that stands for one connection of a client, whichever owners serve it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ConnectionId(pub u64);

impl ConnectionId {
    /// Stands for all the connections of a host that speaks version 12, which does not tell them apart.
    pub const UNNAMED: Self = Self(0);
}

/// One connection of a client to an agent.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PlainConnection {
    /// Its number.
    pub id: ConnectionId,
    /// Where it comes from, and to which host.
    pub client: PlainClient,
    /// The run of that host's agent, which it does not outlast.
    pub incarnation: u64,
}

/// The writer of a disk's plain exports.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WriterNote {
    /// The epoch of the owner that has last changed the note, or has sent it.
    epoch: Epoch,
    /// Rises with each change.
    serial: u64,
    /// The disk's latest attachment when the writer came. A later one ends its right.
    issued: AttachmentNumber,
    address: Option<ClientAddress>,
    through: BTreeMap<HostName, Through>,
    /// The connections from which another address has taken the disk, oldest first.
    ousted: Vec<ConnectionId>,
    /// Whether that list has had no room for some.
    has_forgotten: bool,
    /// The connections that have ended last.
    left: Vec<ConnectionId>,
}

/// The writer's connections to one host.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Through {
    incarnation: u64,
    open: Vec<ConnectionId>,
    /// Whether one has ended that the client had not given up.
    has_lost: bool,
}

impl WriterNote {
    /// A number that rises with each change. It is zero if no plain client has ever written.
    pub fn serial(&self) -> u64 {
        self.serial
    }

    /// The client that has written and may go on, or come back, now that the disk's latest attachment is `issued`.
    pub fn may_return(&self, issued: AttachmentNumber) -> Option<PlainClient> {
        let client = self.client_where(|it| it.has_lost || !it.open.is_empty());
        client.filter(|_| issued <= self.issued)
    }

    /// The writer, unless all its connections are known to have ended.
    pub(crate) fn holder(&self) -> Option<PlainClient> {
        self.client_where(|it| !it.open.is_empty())
    }

    fn client_where(&self, is_wanted: impl Fn(&Through) -> bool) -> Option<PlainClient> {
        let (host, _) = self.through.iter().find(|(_, it)| is_wanted(it))?;
        Some(PlainClient {
            address: self.address?,
            through: host.clone(),
        })
    }

    pub(crate) fn lists(&self, connection: &PlainConnection) -> bool {
        self.address == Some(connection.client.address)
            && (self.through.get(&connection.client.through)).is_some_and(|it| {
                it.incarnation == connection.incarnation && it.open.contains(&connection.id)
            })
    }

    /// Whether `connection` is known to have lost the disk, or to have ended.
    pub(crate) fn bars(&self, connection: &PlainConnection) -> bool {
        self.ousted.contains(&connection.id) || self.left.contains(&connection.id)
    }

    /// Whether `connection`, which has written, is missing from the note, and may have been passed. A writer that this owner has
    /// not seen may be an earlier one, whose successor a crash has kept from being stored.
    pub(crate) fn doubts(&self, connection: &PlainConnection, is_seen: bool) -> bool {
        let has_rival = (self.holder()).is_some_and(|it| it.address != connection.client.address);
        connection.id != ConnectionId::UNNAMED
            && (self.has_forgotten || (has_rival && is_seen))
            && !self.lists(connection)
    }

    /// Makes `change` on behalf of the owner in `epoch`.
    pub(crate) fn revise<T>(&mut self, epoch: Epoch, change: impl FnOnce(&mut Self) -> T) -> T {
        let before = self.clone();
        let outcome = change(self);
        if *self != before {
            (self.epoch, self.serial) = (epoch, self.serial + 1);
        }
        outcome
    }

    /// Forgets the writer if the disk has been attached since it came. The gate refuses its connections.
    pub(crate) fn note_attachments(&mut self, issued: AttachmentNumber) {
        if issued > self.issued {
            self.through.clear();
        }
    }

    pub(crate) fn oust(&mut self, id: ConnectionId) {
        if id == ConnectionId::UNNAMED || self.ousted.contains(&id) || self.left.contains(&id) {
            return;
        }
        self.ousted.push(id);
        if self.ousted.len() > OUSTED_MAX {
            self.ousted.remove(0);
            self.has_forgotten = true;
        }
    }

    /// Lists `connection`, and ousts those of another address. Returns false if there is no room.
    pub(crate) fn add(&mut self, connection: &PlainConnection, issued: AttachmentNumber) -> bool {
        let PlainClient { address, through } = &connection.client;
        if self.address.replace(*address) != Some(*address) {
            let former = std::mem::take(&mut self.through).into_values();
            former.flat_map(|it| it.open).for_each(|id| self.oust(id));
        }
        let others = self.through.iter().filter(|(host, _)| *host != through);
        if others.count() >= HOSTS_MAX {
            return false;
        }
        // All the clients at one address count as one, so this is the one that had lost its connection.
        (self.through)
            .retain(|host, it| host != through || it.incarnation == connection.incarnation);
        if self.through.values().map(|it| it.open.len()).sum::<usize>() >= CONNECTIONS_MAX {
            return false;
        }
        let here = self.through.entry(through.clone()).or_default();
        (here.incarnation, here.has_lost) = (connection.incarnation, false);
        here.open.push(connection.id);
        self.issued = issued;
        true
    }

    /// Lists `connection` if it comes from the address of a writer that has not left. No lost connection is forgotten.
    pub(crate) fn resume(
        &mut self,
        connection: &PlainConnection,
        issued: AttachmentNumber,
    ) -> bool {
        let has_lost = (self.through.get(&connection.client.through))
            .is_some_and(|it| it.has_lost || it.incarnation != connection.incarnation);
        let is_writers =
            self.address == Some(connection.client.address) && !self.through.is_empty();
        let is_added = is_writers && self.add(connection, issued);
        if is_added {
            self.set_lost(connection, has_lost);
        }
        is_added
    }

    /// Whether the writer has lost a connection to the host of `connection`.
    pub(crate) fn has_lost(&self, connection: &PlainConnection) -> bool {
        (self.through.get(&connection.client.through)).is_some_and(|it| it.has_lost)
    }

    pub(crate) fn set_lost(&mut self, connection: &PlainConnection, has_lost: bool) {
        if let Some(here) = self.through.get_mut(&connection.client.through) {
            here.has_lost = has_lost;
        }
    }

    /// Notes that `connection` has ended, and whether its client `has_closed` it.
    pub(crate) fn remove(&mut self, connection: &PlainConnection, has_closed: bool) {
        let id = connection.id;
        if self.lists(connection)
            && let Some(here) = self.through.get_mut(&connection.client.through)
        {
            here.open.retain(|it| *it != id);
            here.has_lost |= !has_closed;
        }
        (self.through).retain(|_, it| it.has_lost || !it.open.is_empty());
        self.ousted.retain(|it| *it != id);
        if id != ConnectionId::UNNAMED && !self.left.contains(&id) {
            self.left.push(id);
            self.left.drain(..self.left.len().saturating_sub(LEFT_MAX));
        }
    }

    /// The note as the owner in `epoch` sends it.
    pub(crate) fn sent_in(&self, epoch: Epoch) -> Self {
        Self {
            epoch,
            ..self.clone()
        }
    }

    /// Whether this note, which has been sent to a copy that has `won` an epoch, takes the place of that one's `own`.
    pub(crate) fn replaces(&self, own: &Self, won: Epoch) -> bool {
        self.epoch > won && (self.epoch, self.serial) >= (own.epoch, own.serial)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn connection(id: usize, address: u64) -> PlainConnection {
        PlainConnection {
            id: ConnectionId(u64::MAX - id as u64),
            client: PlainClient {
                address: ClientAddress::Machine(address),
                through: format!("{:a>63}", id % HOSTS_MAX).parse().unwrap(),
            },
            incarnation: u64::MAX,
        }
    }

    #[test]
    fn a_full_note_fits_its_file_and_still_bars_the_connections_that_it_has_forgotten() {
        let (mut note, issued) = (WriterNote::default(), AttachmentNumber::NONE);
        for id in 0..CONNECTIONS_MAX {
            assert!(note.add(&connection(id, 1), issued));
        }
        assert!(!note.add(&connection(CONNECTIONS_MAX, 1), issued));
        for id in 1000..1000 + CONNECTIONS_MAX {
            assert!(note.add(&connection(id, 2), issued));
        }
        (2000..2100).for_each(|id| note.remove(&connection(id, 2), true));
        assert!(postcard::to_stdvec(&note).unwrap().len() < 8000);

        (1000..1000 + CONNECTIONS_MAX).for_each(|id| note.remove(&connection(id, 2), true));
        assert_eq!(note.may_return(issued), None);
        assert!((0..CONNECTIONS_MAX).all(|id| note.doubts(&connection(id, 1), false)));
    }
}
