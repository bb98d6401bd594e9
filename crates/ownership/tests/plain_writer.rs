//! Tries every short history of a disk's plain exports, with the rules for writers, the fence and the record that ship.
//!
//! Clients at two addresses open connections, write, read and close, and their writes may come late. Their routes break, their
//! agents restart, and their farewells are delayed. The owner restarts, changes drives, fails over, and hands the disk over
//! with messages that may be lost. A guest is attached, and the disk is reverted on the word of an old report.
//! `TIDEWATER_MODEL_DEPTH` adds steps.

use std::collections::HashSet;
use std::sync::LazyLock;
use std::time::Instant;

use tidewater_ownership::{
    Access, Admission, AttachMode, Attachments, Change, ClientAddress, ConnectionId, CopyId,
    CopyLocation, DiskId, DiskRecord, Epoch, GuestFence, HostName, Origin, Place, PlainClient,
    PlainConnection, PlainNumber, PlainPeriod, PlainWriter, Position, Requester, RevertChange,
    RevertId, RevertStage, Seating, SnapshotChange, SnapshotId, Ticket, WRITER_SILENCE_MAX,
    WriterNote,
};

const STEPS: usize = 12;
const OPENINGS_MAX: u8 = 3;
const FAULTS_MAX: u8 = 3;

const LATE: &str = "a write has landed after another's, or after a revert";
const STALE: &str = "a client has read what has outdated its cache";
const PASSED: &str = "a second address has passed a writer that was in reach";
const FAILED: &str = "a request has failed for no reason";
const STUCK: &str = "a client or a revert waits for nobody";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Open(usize),
    /// A write is made, however long ago its client has sent it. One that waits asks again, or is sent again.
    Write(usize),
    Read(usize),
    Close(usize),
    /// The owner hears of that.
    Farewell(usize),
    /// The route to the owner ends, or is made again.
    Break(usize),
    Dial(usize),
    /// The client's agent is killed, and the client keeps its cache.
    Lose(usize),
    /// As much time passes as a writer may be out of reach.
    Wait,
    Restart,
    ChangeDrive,
    Failover,
    Handoff,
    /// A handoff whose messages about the writer are lost, and one whose source wins the next epoch after all.
    MuteHandoff,
    Abort,
    /// A guest is attached and writes, or is detached.
    Attach,
    Detach,
    /// The revert is ordered, which the owner learns only at its next step, and the owner's report then begins or ends it.
    Order,
    Decide,
}

/// A rule that is left out, to show that it is needed. Each was once missing.
#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    NoNumbers,
    NumbersOnlyOnceDetached,
    NoteOnlyInMemory,
    StandbyUntold,
    HandoffGoesOnUntold,
    DriveChangeForgets,
    OustedReadsOn,
    TicketsStayBehind,
    WriteWithoutTicket,
    RevertIgnoresWriter,
    RevertTrustsOldReport,
    FarewellOnlyOnRoute,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Connection {
    name: PlainConnection,
    number: PlainNumber,
    has_written: bool,
    /// What it had written when its present route was made, if it has one.
    route: Option<bool>,
    is_seated: bool,
    waiting: Option<Waiting>,
    is_closed: bool,
    /// Whether another address has written since it has.
    is_passed: bool,
    /// Whether a guest has written since it was opened.
    is_superseded: bool,
    is_reverted: bool,
    /// Whether it was opened during the revert, and so has no older cache.
    is_from_revert: bool,
    /// Whether a fault or an order may rightly have ended its right to write.
    is_excused: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Waiting {
    ticket: Ticket,
    has_turn: bool,
    is_overtaken: bool,
    is_excused: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Client {
    connection: Option<Connection>,
    /// If it has written and lost its connection, whether a revert has outdated its cache since.
    cache: Option<bool>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Copy {
    rule: PlainWriter,
    stored: WriterNote,
    won: Epoch,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct World {
    owner: Copy,
    standby: Copy,
    recorded: Attachments,
    fence: GuestFence,
    clients: [Client; 2],
    openings: u8,
    faults: u8,
    /// Whether a connection has ended with no farewell.
    has_lost: bool,
    tickets: u64,
    now: Instant,
}

struct Search {
    flaw: Option<Flaw>,
}

type Outcome = Result<(), &'static str>;

static RECORD: LazyLock<DiskRecord> = LazyLock::new(|| {
    let owner = CopyLocation {
        host: host(),
        copy: CopyId(0),
    };
    let new = DiskRecord::new(
        DiskId::nil(),
        "db".parse().unwrap(),
        4096,
        Origin::Zeroes,
        owner,
    );
    let (id, name) = (SnapshotId(1), "monday".parse().unwrap());
    let confirm = SnapshotChange::Confirm {
        id,
        owner: CopyId(0),
        size_bytes: 4096,
    };
    let epoch = Epoch(1);
    [SnapshotChange::Begin { id, name, disks: 1 }, confirm]
        .into_iter()
        .fold(DiskRecord { epoch, ..new }, |record, change| {
            record.apply(&Change::Snapshot(change), 0).unwrap().record
        })
});

fn host() -> HostName {
    "ash".parse().unwrap()
}

impl World {
    fn period(&self) -> PlainPeriod {
        PlainPeriod {
            epoch: self.owner.won,
            issued: self.fence.enforced().issued(),
        }
    }

    fn writer(&self) -> Option<PlainClient> {
        self.owner.rule.note().may_return(self.period().issued)
    }

    fn connections(&mut self) -> impl Iterator<Item = &mut Connection> {
        self.clients
            .iter_mut()
            .filter_map(|it| it.connection.as_mut())
    }

    fn connection(&mut self, id: usize) -> &mut Connection {
        self.clients[id].connection.as_mut().unwrap()
    }

    fn record(&mut self, change: Change) {
        let attachments = self.recorded.clone();
        let record = DiskRecord {
            attachments,
            ..RECORD.clone()
        };
        self.recorded = record.apply(&change, 0).unwrap().record.attachments;
    }

    fn enforce(&mut self) {
        self.fence.learn(&self.recorded);
        assert!(self.fence.enforce(&self.recorded));
    }

    fn cut_route(&mut self, id: usize) {
        if let Some(it) = &mut self.clients[id].connection {
            it.route = None;
            if std::mem::take(&mut it.is_seated) {
                self.owner.rule.rise(&it.name, self.now);
            }
        }
    }

    /// Ends all routes, and has the owner take the next epoch after `epoch`.
    fn begin_epoch(&mut self, epoch: Epoch, change: impl FnOnce(&mut Self)) {
        (0..2).for_each(|id| self.cut_route(id));
        change(self);
        self.win(epoch.next());
    }

    fn win(&mut self, epoch: Epoch) {
        self.owner.won = epoch;
        self.owner.rule.enter(self.period());
    }

    fn excuse_waits(&mut self) {
        (self.connections().filter_map(|it| it.waiting.as_mut()))
            .for_each(|it| it.is_excused = true);
    }

    fn tell_standby(&mut self) {
        let note = self.owner.rule.bequeath(self.owner.won);
        assert!(self.standby.rule.inherit(note, self.standby.won));
        self.standby.stored = self.standby.rule.note().clone();
    }

    /// The standby becomes the owner, and gets a new copy as its own standby.
    fn promote(&mut self) {
        self.begin_epoch(self.owner.won, |it| {
            it.owner = std::mem::take(&mut it.standby)
        });
    }

    fn reopen(&mut self) {
        self.begin_epoch(self.owner.won, |it| {
            it.owner.rule = PlainWriter::new(it.owner.stored.clone())
        });
    }
}

impl Search {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn requester(&self, connection: &Connection) -> Requester {
        match self.has(Flaw::NoNumbers) {
            true => Requester::Plain,
            false => Requester::Numbered(connection.number),
        }
    }

    /// Stores the owner's note, and sends it to the standby.
    fn keep(&self, world: &mut World) {
        if !self.has(Flaw::NoteOnlyInMemory) {
            world.owner.stored = world.owner.rule.note().clone();
        }
        if !self.has(Flaw::StandbyUntold) {
            world.tell_standby();
        }
    }

    fn sit(&self, world: &mut World, id: usize, ticket: Option<Ticket>) -> Option<Seating> {
        let (period, it) = (world.period(), world.clients[id].connection.as_mut()?);
        if world.fence.refuses(self.requester(it), true) {
            return None;
        }
        let place = Place {
            connection: &it.name,
            has_written: it.route == Some(true),
            is_seated: it.is_seated,
            ticket,
        };
        let seating = world.owner.rule.sit(place, period, world.now);
        it.is_seated |= seating == Seating::Seated;
        Some(seating)
    }

    fn dial(&self, world: &mut World, id: usize) {
        let it = world.connection(id);
        if it.route.is_none() && *it.route.insert(it.has_written) {
            self.sit(world, id, None);
        }
    }

    fn ask(world: &mut World, id: usize, waiting: Option<Waiting>) -> Outcome {
        let (period, client) = (world.period(), world.connection(id).name.client.clone());
        let fresh = Ticket(world.tickets);
        let rivalry = world.owner.rule.rivalry(&client, period, fresh, world.now);
        world.tickets += u64::from(rivalry.ticket == fresh);
        let mut waiting = waiting.unwrap_or(Waiting {
            ticket: rivalry.ticket,
            has_turn: false,
            is_overtaken: false,
            is_excused: false,
        });
        waiting.has_turn = !rivalry.is_taken;
        if waiting.ticket == rivalry.ticket {
            world.connection(id).waiting = Some(waiting);
        } else if !waiting.is_overtaken && !waiting.is_excused {
            return Err(FAILED);
        }
        Ok(())
    }

    fn write(&self, world: &mut World, id: usize) -> Outcome {
        self.dial(world, id);
        let waiting = world.connection(id).waiting.take();
        let own = world.connection(id).clone();
        let refused = || own.is_excused.then_some(()).ok_or(FAILED);
        if world.fence.refuses(self.requester(&own), true) {
            return refused();
        } else if waiting.is_some_and(|it| !it.has_turn) {
            return Self::ask(world, id, waiting);
        }
        let ticket = (waiting.map(|it| it.ticket)).filter(|_| !self.has(Flaw::WriteWithoutTicket));
        match self.sit(world, id, ticket) {
            Some(Seating::Seated) => world.owner.rule.note_write(&own.name),
            Some(Seating::Taken) => return Self::ask(world, id, waiting),
            _ => return refused(),
        }
        assert_eq!(
            world.fence.admit(self.requester(&own), Access::Write),
            Admission::Admit
        );
        world.fence.finish_write();
        self.keep(world);
        let is_late = own.is_passed || own.is_superseded || own.is_reverted;
        if is_late || waiting.is_some_and(|it| it.is_overtaken) {
            return Err(LATE);
        }
        world.connection(id).has_written = true;
        // Once another address has written, no revert can make a lost client's cache any worse.
        let other = &mut world.clients[1 - id];
        other.cache = None;
        if let Some(other) = &mut other.connection {
            other
                .waiting
                .iter_mut()
                .for_each(|it| it.is_overtaken = true);
            other.is_passed |= other.has_written;
            if other.has_written && !other.is_excused {
                return Err(PASSED);
            }
        }
        world.clients[id].cache = None;
        Ok(())
    }

    fn read(&self, world: &mut World, id: usize) -> Outcome {
        self.dial(world, id);
        let own = world.connection(id).clone();
        let is_barred = own.route == Some(true)
            && !own.is_seated
            && !world.fence.refuses(self.requester(&own), true)
            && world.owner.rule.bars(&own.name)
            && !self.has(Flaw::OustedReadsOn);
        match world.fence.admit(self.requester(&own), Access::Read) {
            Admission::Wait => Ok(()),
            Admission::Admit if !is_barred => {
                let is_stale = own.is_reverted || (own.is_passed && !own.is_superseded);
                if is_stale { Err(STALE) } else { Ok(()) }
            }
            _ => own.is_excused.then_some(()).ok_or(FAILED),
        }
    }

    fn open(&self, world: &mut World, id: usize) {
        world.openings += 1;
        let number = match world.recorded.plain_number() {
            _ if self.has(Flaw::NumbersOnlyOnceDetached) && world.recorded.holder().is_some() => {
                let mut later = world.clone();
                later.record(Change::Detach(host()));
                later.recorded.plain_number()
            }
            number => number,
        };
        let is_attached = world.recorded.holder().is_some();
        let is_reverted = world.clients[id].cache == Some(true);
        world.clients[id].connection = Some(Connection {
            name: PlainConnection {
                id: ConnectionId(world.openings.into()),
                client: PlainClient {
                    address: ClientAddress::Ip([10, 0, 0, [5, 6][id]].into()),
                    through: ["birch", "cedar"][id].parse().unwrap(),
                },
                incarnation: world.openings.into(),
            },
            number,
            has_written: false,
            route: None,
            is_seated: false,
            waiting: None,
            is_closed: false,
            is_passed: false,
            is_superseded: is_attached,
            is_reverted,
            is_from_revert: world.recorded.reverting().is_some(),
            is_excused: is_attached || world.recorded.reverting().is_some(),
        });
    }

    fn hand_over(&self, world: &mut World, is_heard: bool, is_won: bool) {
        // The destination is a new copy.
        let standby = std::mem::take(&mut world.standby);
        let tickets = world.owner.rule.end(world.period(), world.now);
        if is_heard {
            world.tell_standby();
            if let Some(tickets) = tickets.filter(|_| !self.has(Flaw::TicketsStayBehind)) {
                (world.standby.rule).inherit_tickets(&tickets, world.standby.won, world.now);
            }
        }
        if !is_won || !(is_heard || self.has(Flaw::HandoffGoesOnUntold)) {
            world.standby = standby;
            return world.win(world.owner.won.next());
        }
        world.promote();
        self.keep(world);
    }

    fn decide(&self, world: &mut World) {
        world.enforce();
        let &revert = world.recorded.revert().unwrap();
        let trusts = self.has(Flaw::RevertIgnoresWriter) || self.has(Flaw::RevertTrustsOldReport);
        if world.writer().is_some() && !trusts {
            world.record(Change::Revert(RevertChange::CallOff(revert.id)));
        } else {
            world.record(Change::Revert(RevertChange::Begin(revert.id)));
            world.record(Change::Revert(RevertChange::End {
                copy: CopyId(0),
                count: revert.count,
                position: Position {
                    epoch: RECORD.epoch,
                    ..Position::default()
                },
            }));
            world
                .connections()
                .for_each(|it| it.is_reverted |= !it.is_from_revert);
            (world.clients.iter_mut().flat_map(|it| &mut it.cache)).for_each(|it| *it = true);
        }
        world.enforce();
        world.connections().for_each(|it| it.is_excused = true);
    }

    fn step(&self, world: &mut World, step: Step) -> Outcome {
        match step {
            Step::Open(id) => self.open(world, id),
            Step::Write(id) => self.write(world, id)?,
            Step::Read(id) => self.read(world, id)?,
            Step::Close(id) => {
                let it = world.connection(id);
                (it.is_closed, it.is_excused, it.waiting) = (true, true, None);
            }
            Step::Farewell(id) => {
                let (own, period) = (world.connection(id).clone(), world.period());
                world.cut_route(id);
                if own.route.is_some() || !self.has(Flaw::FarewellOnlyOnRoute) {
                    world.owner.rule.farewell(&own.name, true, period);
                    self.keep(world);
                }
                world.clients[id].connection = None;
            }
            Step::Break(id) => world.cut_route(id),
            Step::Dial(id) => self.dial(world, id),
            Step::Lose(id) => {
                world.cut_route(id);
                world.has_lost = true;
                let lost = world.clients[id].connection.take().unwrap();
                if !lost.is_passed && !lost.is_superseded && !lost.is_reverted {
                    world.clients[id].cache = Some(false);
                }
            }
            Step::Wait => {
                world.now += WRITER_SILENCE_MAX;
                world
                    .connections()
                    .for_each(|it| it.is_excused |= it.route.is_none());
            }
            Step::Restart => {
                world.reopen();
                world.excuse_waits();
            }
            Step::ChangeDrive if self.has(Flaw::DriveChangeForgets) => {
                world.begin_epoch(world.owner.won, |it| it.owner.rule = PlainWriter::default());
            }
            Step::ChangeDrive => world.begin_epoch(world.owner.won, |_| {}),
            Step::Failover => {
                world.promote();
                world.excuse_waits();
                self.keep(world);
            }
            Step::Handoff => self.hand_over(world, true, true),
            Step::MuteHandoff => self.hand_over(world, false, true),
            Step::Abort => self.hand_over(world, true, false),
            Step::Attach => {
                world.record(Change::Attach(host(), AttachMode::Exclusive));
                world.enforce();
                world
                    .connections()
                    .for_each(|it| (it.is_superseded, it.is_excused) = (true, true));
                // The operator thereby vouches that no lost client comes back.
                world.clients.iter_mut().for_each(|it| it.cache = None);
            }
            Step::Detach => {
                world.record(Change::Detach(host()));
                world.enforce();
            }
            Step::Order => {
                let (id, to) = (RevertId(1), SnapshotId(1));
                world.record(Change::Revert(RevertChange::Order { id, to }));
            }
            Step::Decide => self.decide(world),
        }
        Ok(())
    }

    /// Whether `step` can happen, and can change anything.
    fn allows(&self, world: &World, step: Step) -> bool {
        let of = |id: usize| world.clients[id].connection.as_ref();
        let is_live = |id| of(id).is_some_and(|it| !it.is_closed);
        let has_written = |id| is_live(id) && of(id).is_some_and(|it| it.has_written);
        let is_routed = |id| of(id).is_some_and(|it| it.route.is_some());
        let (list, is_used) = (&world.recorded, world.owner.rule.note().serial() > 0);
        let is_ordered = list
            .revert()
            .is_some_and(|it| it.stage == RevertStage::Ordered);
        match step {
            // The two clients are alike, so the first comes first.
            Step::Open(id) => {
                of(id).is_none() && ([0, 1][id]..OPENINGS_MAX).contains(&world.openings)
            }
            Step::Write(id) => is_live(id) || is_routed(id),
            Step::Read(id) => has_written(id) || of(id).is_some_and(|it| it.is_reverted),
            Step::Close(id) => has_written(id),
            Step::Farewell(id) => of(id).is_some_and(|it| it.is_closed),
            Step::Dial(id) => has_written(id) && !is_routed(id),
            Step::Break(id) => of(id).is_some_and(|it| it.is_seated),
            Step::Lose(id) => has_written(id),
            Step::Wait => {
                world.owner.rule.holder().is_some() && world.owner.rule.seated().is_none()
            }
            Step::Restart | Step::ChangeDrive | Step::Failover => is_used,
            Step::Handoff | Step::MuteHandoff | Step::Abort => is_used,
            Step::Attach => list.issued().is_none() && !is_ordered,
            Step::Detach => list.holder().is_some() && !is_ordered,
            Step::Order => {
                list.revert().is_none()
                    && (world.writer().is_none() || self.has(Flaw::RevertIgnoresWriter))
            }
            Step::Decide => is_ordered,
        }
    }

    /// Once all clients have closed their connections, a new one writes with no wait, and nothing keeps a revert back.
    fn check_progress(&self, world: &World) -> Outcome {
        let is_shut = world.recorded.holder().is_some() || world.recorded.reverting().is_some();
        if is_shut || world.has_lost {
            return Ok(());
        }
        let mut world = world.clone();
        for id in 0..2 {
            if world.clients[id].connection.is_some() {
                self.step(&mut world, Step::Farewell(id))?;
            }
        }
        let is_free = world.writer().is_none();
        [Step::Open(1), Step::Write(1)]
            .into_iter()
            .try_for_each(|it| self.step(&mut world, it))?;
        (is_free && world.connection(1).has_written)
            .then_some(())
            .ok_or(STUCK)
    }

    /// Returns the shortest history that breaks a rule.
    fn run(&self) -> Result<usize, String> {
        use Step::*;
        let of_client =
            |id| [Open, Write, Read, Close, Farewell, Break, Dial, Lose].map(|it| it(id));
        let faults = [Restart, ChangeDrive, Failover, Handoff, MuteHandoff, Abort];
        let steps = [
            &of_client(0)[..],
            &of_client(1),
            &faults,
            &[Wait, Attach, Detach, Order, Decide],
        ]
        .concat();
        let first = World {
            owner: Copy {
                won: RECORD.epoch,
                ..Copy::default()
            },
            standby: Copy::default(),
            recorded: Attachments::default(),
            fence: GuestFence::default(),
            clients: Default::default(),
            openings: 0,
            faults: 0,
            has_lost: false,
            tickets: 0,
            now: Instant::now(),
        };
        let more = std::env::var("TIDEWATER_MODEL_DEPTH").map_or(0, |it| it.parse().unwrap());
        let hasher = ahash::RandomState::with_seeds(1, 2, 3, 4);
        let (mut seen, mut frontier) = (HashSet::new(), vec![(first, Vec::new())]);
        for steps_left in (0..STEPS + more).rev() {
            for (world, history) in std::mem::take(&mut frontier) {
                for &step in steps.iter().filter(|it| self.allows(&world, **it)) {
                    let mut next = world.clone();
                    next.faults +=
                        u8::from(faults.contains(&step) || matches!(step, Break(_) | Lose(_)));
                    if next.faults > FAULTS_MAX {
                        continue;
                    }
                    let history = || [&history[..], &[step]].concat();
                    let failed = |why| format!("{:?}: {why}", history());
                    self.step(&mut next, step).map_err(failed)?;
                    if seen.insert(hasher.hash_one(&next)) {
                        self.check_progress(&next).map_err(failed)?;
                        frontier.extend((steps_left > 0).then(|| (next, history())));
                    }
                }
            }
        }
        Ok(seen.len())
    }
}

#[test]
fn no_write_lands_late_no_cache_goes_stale_and_nothing_fails_or_waits_for_no_reason() {
    let states = Search { flaw: None }.run().unwrap();
    println!("{states} states");
}

#[test]
fn each_rule_that_is_left_out_brings_its_bug_back() {
    for (flaw, bug) in [
        (Flaw::NoNumbers, LATE),
        (Flaw::NumbersOnlyOnceDetached, LATE),
        (Flaw::NoteOnlyInMemory, PASSED),
        (Flaw::StandbyUntold, PASSED),
        (Flaw::HandoffGoesOnUntold, PASSED),
        (Flaw::DriveChangeForgets, PASSED),
        (Flaw::OustedReadsOn, STALE),
        (Flaw::TicketsStayBehind, FAILED),
        (Flaw::WriteWithoutTicket, LATE),
        (Flaw::RevertIgnoresWriter, LATE),
        (Flaw::RevertTrustsOldReport, LATE),
        (Flaw::FarewellOnlyOnRoute, STUCK),
    ] {
        let history = Search { flaw: Some(flaw) }.run().unwrap_err();
        println!("{history}");
        assert!(history.ends_with(bug), "{history}");
    }
}

#[test]
fn a_writer_that_reconnects_keeps_its_place_and_only_its_write_lets_a_revert_follow() {
    let (mut rule, period, now) = (
        PlainWriter::default(),
        PlainPeriod::default(),
        Instant::now(),
    );
    let [lost, look, back, rival] =
        [(1, 5), (2, 5), (3, 5), (4, 6)].map(|(id, address)| PlainConnection {
            id: ConnectionId(id),
            client: PlainClient {
                address: ClientAddress::Ip([10, 0, 0, address].into()),
                through: host(),
            },
            incarnation: id.min(2),
        });
    let place = |connection| Place {
        connection,
        has_written: false,
        is_seated: false,
        ticket: None,
    };
    assert_eq!(rule.sit(place(&lost), period, now), Seating::Seated);
    rule.rise(&lost, now);
    assert!(rule.resume(&look, period) && !rule.resume(&rival, period));
    rule.farewell(&look, true, period);
    assert!(rule.note().may_return(period.issued).is_some());

    assert!(rule.resume(&back, period));
    assert_eq!(rule.sit(place(&back), period, now), Seating::Seated);
    assert_eq!(
        rule.sit(place(&rival), period, now + 2 * WRITER_SILENCE_MAX),
        Seating::Taken
    );
    assert!(!rule.is_alone(&back));
    rule.note_write(&back);
    rule.farewell(&back, true, period);
    assert_eq!(rule.note().may_return(period.issued), None);
}
