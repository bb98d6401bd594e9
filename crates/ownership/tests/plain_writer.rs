//! Tries every short history of two clients of a plain export, whose disk moves between two hosts.

use std::time::Instant;

use tidewater_ownership::{ClientAddress, PlainClient, PlainWriter, WRITER_LINGER};

#[derive(Clone, Copy, Debug)]
enum Step {
    /// The client writes, or asks again if it has a write waiting.
    Write(usize),
    Exit(usize),
    /// Its agent's connection to the owner ends, or is made again.
    Break(usize),
    Dial(usize),
    Handoff,
    /// Time passes. Every agent has connected again by then.
    Linger,
}

#[derive(Clone, Copy, Default)]
struct Client {
    has_written: bool,
    is_routed: bool,
    has_joined: bool,
    /// The epoch and the count that its waiting write has seen first, and whether the other client has written since.
    waiting: Option<((usize, u64), bool)>,
}

#[derive(Clone)]
struct World {
    hosts: [PlainWriter; 2],
    epoch: usize,
    clients: [Client; 2],
    now: Instant,
    /// Without this, a handoff's destination is told nothing.
    inherits: bool,
}

fn name(client: usize) -> PlainClient {
    PlainClient {
        address: ClientAddress::Machine(client as u64),
        through: "cedar".parse().unwrap(),
    }
}

impl World {
    fn owner(&mut self) -> &mut PlainWriter {
        &mut self.hosts[self.epoch % 2]
    }

    fn join(&mut self, id: usize) -> bool {
        let now = self.now;
        self.clients[id].has_joined =
            self.clients[id].has_joined || self.owner().join(&name(id), now);
        self.clients[id].has_joined
    }

    fn dial(&mut self, id: usize) {
        if !std::mem::replace(&mut self.clients[id].is_routed, true) && self.clients[id].has_written
        {
            self.join(id);
        }
    }

    fn hang_up(&mut self, id: usize) {
        let now = self.now;
        self.clients[id].is_routed = false;
        if std::mem::take(&mut self.clients[id].has_joined) {
            self.owner().leave(true, now);
        }
    }

    fn write(&mut self, id: usize) -> Result<(), &'static str> {
        self.dial(id);
        let now = self.now;
        let rivalry = self.owner().rivalry(name(id).address, now);
        let seen = (self.epoch, rivalry.others_writes);
        let waiting = self.clients[id].waiting.take();
        if waiting.is_some_and(|(first, _)| first != seen) {
            return Ok(());
        } else if !self.join(id) {
            self.clients[id].waiting = waiting.or(Some((seen, false)));
            return match self.clients[id].has_written {
                true => Err("the first client is kept waiting"),
                false => Ok(()),
            };
        }
        self.owner().note_write();
        self.clients[id].has_written = true;
        let other = &mut self.clients[1 - id];
        other.waiting = other.waiting.map(|(first, _)| (first, true));
        match waiting {
            _ if other.has_written => Err("two live clients have written"),
            Some((_, true)) => Err("a write has landed late"),
            _ => Ok(()),
        }
    }

    fn step(&mut self, step: Step) -> Result<(), &'static str> {
        match step {
            Step::Write(id) => self.write(id)?,
            Step::Exit(id) => {
                self.hang_up(id);
                self.clients[id] = Client::default();
            }
            Step::Break(id) => self.hang_up(id),
            Step::Dial(id) => self.dial(id),
            Step::Handoff => {
                let now = self.now;
                let writer = self.owner().writer(now).map(|(client, _)| client.clone());
                (0..2).for_each(|id| self.hang_up(id));
                self.epoch += 1;
                if let Some(writer) = writer.filter(|_| self.inherits) {
                    self.owner().inherit(writer);
                }
            }
            Step::Linger => {
                (0..2).for_each(|id| self.dial(id));
                self.now += WRITER_LINGER;
            }
        }
        Ok(())
    }

    /// Once the other client has gone, a client gets to write.
    fn check_progress(mut self) -> Result<(), &'static str> {
        use Step::{Exit, Linger, Write};
        [Exit(0), Write(1), Linger, Write(1), Write(1)]
            .into_iter()
            .try_for_each(|it| self.step(it))?;
        (self.clients[1].has_written.then_some(())).ok_or("a client waits for nobody")
    }

    fn search(&self, depth: usize) -> Result<(), String> {
        use Step::{Break, Dial, Exit, Handoff, Linger, Write};
        self.clone().check_progress()?;
        let of_clients = (0..2).flat_map(|id| [Write(id), Exit(id), Break(id), Dial(id)]);
        for step in of_clients.chain([Handoff, Linger]).filter(|_| depth > 0) {
            let mut next = self.clone();
            let outcome = next
                .step(step)
                .map_err(String::from)
                .and_then(|()| next.search(depth - 1));
            outcome.map_err(|rest| format!("{step:?}, {rest}"))?;
        }
        Ok(())
    }
}

fn search(inherits: bool) -> Result<(), String> {
    let (hosts, clients, now) = (Default::default(), Default::default(), Instant::now());
    World {
        hosts,
        epoch: 0,
        clients,
        now,
        inherits,
    }
    .search(6)
}

#[test]
fn one_address_writes_at_a_time_and_no_write_lands_late() {
    assert_eq!(search(true), Ok(()));
}

#[test]
fn a_destination_that_is_not_told_of_the_writer_lets_a_second_one_in() {
    assert!(
        search(false)
            .unwrap_err()
            .ends_with("two live clients have written")
    );
}
