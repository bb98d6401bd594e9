//! Tries every short history of two clients of a plain export, whose disk moves between two hosts.

use std::time::Instant;

use tidewater_ownership::{
    ClientAddress, Epoch, PlainClient, PlainPeriod, PlainWriter, Ticket, Tickets, WRITER_LINGER,
};

#[derive(Clone, Copy, Debug)]
enum Step {
    /// The client writes. If it has a write waiting, it asks again, or that write arrives if its turn has come.
    Write(usize),
    Exit(usize),
    /// Its agent's connection to the owner ends, or is made again.
    Break(usize),
    Dial(usize),
    Handoff,
    /// A handoff whose tickets are delayed, and their arrival.
    SlowHandoff,
    LateTickets,
    /// A handoff whose source wins the next epoch.
    Abort,
    /// A guest is attached, writes, and is detached.
    Attachment,
    /// Time passes. Every agent has connected again by then.
    Linger,
}

/// A part of the protocol that is left out, to show that it is needed.
#[derive(Clone, Copy, PartialEq)]
enum Omitted {
    InheritedPlace,
    InheritedTickets,
    TicketWithTheWrite,
}

#[derive(Clone, Copy, Default)]
struct Client {
    has_written: bool,
    is_routed: bool,
    has_joined: bool,
    waiting: Option<Waiting>,
}

#[derive(Clone, Copy)]
struct Waiting {
    ticket: Ticket,
    has_turn: bool,
    /// Whether somebody else has written since the wait began.
    is_overtaken: bool,
    /// Whether a new owner had no way to know.
    is_excused: bool,
}

#[derive(Clone)]
struct World {
    hosts: [PlainWriter; 2],
    won: [Epoch; 2],
    owner: usize,
    period: PlainPeriod,
    delayed: Option<(usize, Tickets)>,
    clients: [Client; 2],
    tickets_drawn: u64,
    now: Instant,
    omitted: Option<Omitted>,
}

fn name(client: usize) -> PlainClient {
    PlainClient {
        address: ClientAddress::Machine(client as u64),
        through: "cedar".parse().unwrap(),
    }
}

impl World {
    fn join(&mut self, id: usize) -> bool {
        self.clients[id].has_joined =
            self.clients[id].has_joined || self.hosts[self.owner].join(&name(id), self.now);
        self.clients[id].has_joined
    }

    fn dial(&mut self, id: usize) {
        if !std::mem::replace(&mut self.clients[id].is_routed, true) && self.clients[id].has_written
        {
            self.join(id);
        }
    }

    fn hang_up(&mut self, id: usize, may_return: bool) {
        self.clients[id].is_routed = false;
        if std::mem::take(&mut self.clients[id].has_joined) {
            self.hosts[self.owner].leave(may_return, self.now);
        }
    }

    fn waits(&mut self) -> impl Iterator<Item = &mut Waiting> {
        self.clients.iter_mut().filter_map(|it| it.waiting.as_mut())
    }

    fn ask(&mut self, id: usize, waiting: Option<Waiting>) -> Result<(), &'static str> {
        self.tickets_drawn += 1;
        let (address, fresh) = (name(id).address, Ticket(self.tickets_drawn));
        let rivalry = self.hosts[self.owner].rivalry(address, self.period, fresh, self.now);
        let mut waiting = waiting.unwrap_or(Waiting {
            ticket: rivalry.ticket,
            has_turn: false,
            is_overtaken: false,
            is_excused: false,
        });
        waiting.has_turn = !rivalry.is_taken;
        if waiting.ticket == rivalry.ticket {
            self.clients[id].waiting = Some(waiting);
        } else if !waiting.is_overtaken && !waiting.is_excused {
            return Err("a write has failed for no reason");
        }
        Ok(())
    }

    fn write(&mut self, id: usize) -> Result<(), &'static str> {
        self.dial(id);
        let (address, waiting) = (name(id).address, self.clients[id].waiting.take());
        let is_let_in = waiting.is_none_or(|it| {
            it.has_turn
                && (self.omitted == Some(Omitted::TicketWithTheWrite)
                    || self.hosts[self.owner].honours(address, it.ticket, self.period))
        });
        if !is_let_in || !self.join(id) {
            return match self.clients[id].has_written {
                true => Err("the first client is kept waiting"),
                false => self.ask(id, waiting),
            };
        }
        self.hosts[self.owner].note_write(address);
        self.clients[id].has_written = true;
        self.waits().for_each(|it| it.is_overtaken = true);
        match waiting {
            _ if self.clients[1 - id].has_written => Err("two live clients have written"),
            Some(it) if it.is_overtaken => Err("a write has landed late"),
            _ => Ok(()),
        }
    }

    /// Ends the epoch, and lets `winner` have the next.
    fn hand_over(&mut self, is_slow: bool, winner: usize) {
        let (source, to) = (&mut self.hosts[self.owner], 1 - self.owner);
        let writer = source.bequeath(self.now);
        let tickets = source.end(self.period, self.now);
        if let Some((writer, time)) =
            writer.filter(|_| self.omitted != Some(Omitted::InheritedPlace))
        {
            self.hosts[to].inherit(writer, time);
        }
        match tickets.filter(|_| self.omitted != Some(Omitted::InheritedTickets)) {
            Some(tickets) if is_slow => {
                self.delayed = Some((to, tickets));
                self.waits().for_each(|it| it.is_excused = true);
            }
            Some(tickets) => self.hosts[to].inherit_tickets(tickets, self.won[to], self.now),
            None => {}
        }
        if winner == to {
            (0..2).for_each(|id| self.hang_up(id, true));
        }
        self.period.epoch = self.period.epoch.next();
        (self.owner, self.won[winner]) = (winner, self.period.epoch);
    }

    fn step(&mut self, step: Step) -> Result<(), &'static str> {
        match step {
            Step::Write(id) => self.write(id)?,
            Step::Exit(id) => {
                self.hang_up(id, false);
                self.clients[id] = Client::default();
            }
            Step::Break(id) => self.hang_up(id, true),
            Step::Dial(id) => self.dial(id),
            Step::Handoff => self.hand_over(false, 1 - self.owner),
            Step::SlowHandoff => self.hand_over(true, 1 - self.owner),
            Step::Abort => self.hand_over(false, self.owner),
            Step::LateTickets => {
                if let Some((to, tickets)) = self.delayed.take() {
                    self.hosts[to].inherit_tickets(tickets, self.won[to], self.now);
                }
            }
            Step::Attachment => {
                self.period.issued.0 += 1;
                self.waits().for_each(|it| it.is_overtaken = true);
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
        [Exit(0), Write(1), Linger, Write(1), Write(1), Write(1)]
            .into_iter()
            .try_for_each(|it| self.step(it))?;
        (self.clients[1].has_written.then_some(())).ok_or("a client waits for nobody")
    }

    /// Whether `step` can change anything.
    fn allows(&self, step: Step) -> bool {
        let has_waiter = self.clients.iter().any(|it| it.waiting.is_some());
        match step {
            Step::Write(_) | Step::Handoff | Step::Linger => true,
            Step::Exit(id) => self.clients[id].has_written || self.clients[id].waiting.is_some(),
            Step::Break(id) => self.clients[id].has_joined,
            Step::Dial(id) => self.clients[id].has_written && !self.clients[id].is_routed,
            Step::LateTickets => self.delayed.is_some(),
            Step::SlowHandoff | Step::Abort | Step::Attachment => has_waiter,
        }
    }

    fn search(&self, depth: usize) -> Result<(), String> {
        use Step::*;
        self.clone().check_progress()?;
        let of_clients = (0..2).flat_map(|id| [Write(id), Exit(id), Break(id), Dial(id)]);
        let others = [Handoff, SlowHandoff, LateTickets, Abort, Attachment, Linger];
        for step in of_clients
            .chain(others)
            .filter(|it| depth > 0 && self.allows(*it))
        {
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

fn search(omitted: Option<Omitted>) -> Result<(), String> {
    let period = PlainPeriod {
        epoch: Epoch(1),
        ..PlainPeriod::default()
    };
    let world = World {
        hosts: Default::default(),
        won: [period.epoch, Epoch::UNINITIALIZED],
        owner: 0,
        period,
        delayed: None,
        clients: Default::default(),
        tickets_drawn: 0,
        now: Instant::now(),
        omitted,
    };
    world.search(7)
}

fn expect_failure(omitted: Omitted, failure: &str) {
    let history = search(Some(omitted)).unwrap_err();
    assert!(history.ends_with(failure), "{history}");
}

#[test]
fn one_address_writes_at_a_time_and_no_write_lands_late_or_fails_for_no_reason() {
    assert_eq!(search(None), Ok(()));
}

#[test]
fn a_destination_that_is_not_told_of_the_writer_lets_a_second_one_in() {
    expect_failure(Omitted::InheritedPlace, "two live clients have written");
}

#[test]
fn a_destination_that_lacks_the_tickets_fails_a_write_that_nobody_has_overtaken() {
    expect_failure(
        Omitted::InheritedTickets,
        "a write has failed for no reason",
    );
}

#[test]
fn a_write_that_travels_without_its_ticket_lands_late() {
    expect_failure(Omitted::TicketWithTheWrite, "a write has landed late");
}

#[test]
fn handoffs_in_quick_succession_do_not_keep_the_place_of_a_client_that_has_gone() {
    let (mut host, mut now) = (PlainWriter::default(), Instant::now());
    assert!(host.join(&name(0), now));
    host.leave(true, now);
    for _ in 0..3 {
        let (writer, time) = host.bequeath(now).expect("it lingers");
        host = PlainWriter::default();
        host.inherit(writer, time);
        assert!(!host.join(&name(1), now));
        now += WRITER_LINGER / 3;
    }
    assert!(host.join(&name(1), now));
}
