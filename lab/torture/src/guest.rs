//! The guests, which send random NBD requests.
//!
//! Honest guests use the disk as a VM would. Rogue guests write to every host's copy whatever its
//! role, to show that only the owner accepts writes.

use std::{ops::Range, thread::Scope, time::Duration};

use fastrand::Rng;

use crate::{
    harness::{Harness, Subject, sleep_ms},
    history::{Action, Content, Export, HEADER_SECTORS, SECOND, SECTORS, Time},
    sector::ISLAND_SECTORS,
    session::{self, Session},
    watcher,
};

/// How long a guest waits for a response. It is twice the longest pause or partition, so that
/// connections survive those faults.
const TIMEOUT: Duration = Duration::from_secs(20);
/// A guest on `follow/` leaves its connection after this many batches with an error. This is a judgement.
const REFUSALS_MAX: u32 = 100;

/// Starts everything that connects to one disk. Each ends once the disk is retired.
/// A new kind of guest is added here, and its check in `check::check`.
pub(crate) fn start_all<'scope>(
    scope: &'scope Scope<'scope, '_>,
    harness: &'scope Harness<'scope>,
    subject: &'scope Subject,
    random: &mut Rng,
) {
    let mut roles: Vec<fn(Guest<'scope>)> =
        vec![Guest::follow, Guest::follow, Guest::chase_the_owner];
    if random.u8(..3) == 0 {
        roles.push(Guest::keep_a_deep_queue);
    }
    if random.bool() {
        roles.push(Guest::commit_like_a_database);
    }
    for role in roles {
        let guest = Guest {
            harness,
            subject,
            random: random.fork(),
        };
        scope.spawn(move || role(guest));
    }
    for host in harness.hosts.keys() {
        let guest = Guest {
            harness,
            subject,
            random: random.fork(),
        };
        scope.spawn(|| guest.go_rogue(host));
    }
    let watcher_random = random.fork();
    scope.spawn(|| watcher::watch(harness, subject, watcher_random));
}

/// Starts a guest on the export that was printed by the command at this position in the record.
pub(crate) fn start_on_attachment<'scope>(
    scope: &'scope Scope<'scope, '_>,
    harness: &'scope Harness<'scope>,
    subject: &'scope Subject,
    command: usize,
    random: Rng,
) {
    scope.spawn(move || {
        Guest {
            harness,
            subject,
            random,
        }
        .use_attachment(command)
    });
}

/// Starts a guest that keeps trying every export that `disk attach` has ever printed for the disk.
pub(crate) fn start_on_old_attachments<'scope>(
    scope: &'scope Scope<'scope, '_>,
    harness: &'scope Harness<'scope>,
    subject: &'scope Subject,
    random: Rng,
) {
    scope.spawn(move || {
        Guest {
            harness,
            subject,
            random,
        }
        .try_old_attachments()
    });
}

/// How the guest of a new attachment begins. It takes no notice of whether there has been a handover.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Arrival {
    /// Its first request is a write.
    AtOnce,
    /// For a while it reads only the disk's first 4 KiB, as QEMU does while it receives a VM. Then
    /// it reads everything and writes.
    Migration,
    /// It reads everywhere for a while and then writes.
    SecondBoot,
}

impl Arrival {
    const ALL: [Self; 3] = [Self::AtOnce, Self::Migration, Self::SecondBoot];
}

/// One thread that sends requests. Each of the methods that consume it is one kind of guest.
struct Guest<'a> {
    harness: &'a Harness<'a>,
    subject: &'a Subject,
    random: Rng,
}

impl<'a> Guest<'a> {
    /// Uses `follow/` through random hosts, and stays on each connection until it breaks or a
    /// random number of batches has been sent.
    fn follow(mut self) {
        while self.subject.is_in_use() {
            let host = self.harness.any_host(&mut self.random);
            self.attach(host, Export::Follow, 2000);
        }
    }

    /// Uses the own copy of whichever host was last seen as the owner, until that refuses.
    fn chase_the_owner(mut self) {
        while self.subject.is_in_use() {
            let owner = self
                .harness
                .last_view(&self.subject.name)
                .map(|view| view.owner);
            self.attach(&owner.unwrap_or_default(), Export::Copy, 500);
        }
    }

    /// Writes to and reads from one host's copy whatever its role, mostly on an old connection.
    fn go_rogue(mut self, host: &str) {
        while self.subject.is_in_use() {
            sleep_ms(self.random.u64(50..400));
            let opened = Session::open(self.harness, self.subject, host, Export::Copy, TIMEOUT);
            let Ok(mut session) = opened else { continue };
            let lifetime = if self.random.bool() { 3 } else { 150 };
            for _ in 0..lifetime {
                if session.is_broken() || !self.subject.is_in_use() {
                    break;
                }
                let actions = self.write_and_read();
                self.submit(&mut session, actions);
                sleep_ms(self.random.u64(10..150));
            }
        }
    }

    /// Sends hundreds of requests at a time through `follow/`, and sometimes dies before the answers.
    fn keep_a_deep_queue(mut self) {
        while self.subject.is_in_use() {
            sleep_ms(self.random.u64(10..100));
            let host = self.harness.any_host(&mut self.random);
            let Ok(mut session) =
                Session::open(self.harness, self.subject, host, Export::Follow, TIMEOUT)
            else {
                continue;
            };
            // Long rests keep the record small, and leave what was written there to be read.
            while self.subject.is_in_use() && !session.is_broken() && !self.is_being_detached(host)
            {
                sleep_ms(self.random.u64(..2500));
                let actions = self.deep_batch();
                if self.random.u8(..4) == 0 {
                    let _busy = self.subject.quiet.read();
                    session.send_and_die(actions);
                    break;
                }
                self.submit(&mut session, actions);
            }
        }
    }

    /// Flushes after every write or two, and waits for each answer, as a database does with its log.
    fn commit_like_a_database(mut self) {
        while self.subject.is_in_use() {
            // The rests keep the record small, and leave times in which unflushed writes pile up.
            sleep_ms(self.random.u64(10..1500));
            let host = self.harness.any_host(&mut self.random);
            let Ok(mut session) =
                Session::open(self.harness, self.subject, host, Export::Follow, TIMEOUT)
            else {
                continue;
            };
            for _ in 0..self.random.u32(10..200) {
                let writes = (0..self.random.u8(1..=2))
                    .map(|_| session::write(self.subject, self.sectors(), false))
                    .collect();
                let is_committed = self.submit(&mut session, writes)
                    && self.submit(&mut session, vec![Action::Flush]);
                if !is_committed || !self.subject.is_in_use() || self.is_being_detached(host) {
                    break;
                }
            }
        }
    }

    /// Keeps writing to an attachment whatever the answers, on old connections and on new ones,
    /// until `disk attach` has succeeded a few more times.
    fn use_attachment(mut self, command: usize) {
        let successes_to_outlive = self.random.usize(2..8);
        let is_running = |guest: &Self| {
            let later = guest
                .successful_attaches()
                .into_iter()
                .filter(|other| *other > command);
            guest.subject.is_in_use() && later.count() < successes_to_outlive
        };
        let mut arrival = self.random.choice(Arrival::ALL);
        while is_running(&self) {
            if let Some((host, mut session)) = self.open_attachment(command) {
                let mut is_accepted = arrival
                    .take()
                    .is_none_or(|arrival| self.arrive(arrival, &mut session, &host))
                    && !session.awaits_handover();
                for _ in 0..self.random.u32(..400) {
                    if session.is_broken() || !is_running(&self) || self.is_being_detached(&host) {
                        break;
                    }
                    let actions = match self.random.u8(..200) {
                        // A trim that fails with an I/O error would excuse zeroes for ever after.
                        _ if !is_accepted => self.write_and_read(),
                        0 => self.deep_batch(),
                        _ => self.batch(),
                    };
                    is_accepted = self.submit(&mut session, actions);
                    if !is_accepted || self.random.u8(..3) == 0 {
                        sleep_ms(self.random.u64(..100));
                    }
                }
            }
            sleep_ms(self.random.u64(10..200));
        }
    }

    /// Sends what a guest sends up to its first write. Returns whether all of that succeeded.
    fn arrive(&mut self, arrival: Arrival, session: &mut Session, host: &str) -> bool {
        let delay = match arrival {
            Arrival::AtOnce => 0,
            Arrival::Migration | Arrival::SecondBoot => self.random.u64(..2 * SECOND),
        };
        let writes_from = self.harness.now() + delay;
        if arrival == Arrival::SecondBoot && session.read_all().is_err() {
            return false;
        }
        while self.harness.now() < writes_from && !self.is_being_detached(host) {
            let sectors = match arrival {
                Arrival::SecondBoot => self.sectors(),
                Arrival::AtOnce | Arrival::Migration => 0..self.random.u32(1..=HEADER_SECTORS),
            };
            if !self.submit(session, vec![session::read(sectors), Action::Flush]) {
                return false;
            }
            sleep_ms(self.random.u64(..100));
        }
        let write = session::write(self.subject, self.sectors(), false);
        (arrival != Arrival::Migration || session.read_all().is_ok())
            && self.submit(session, vec![write])
    }

    /// Connects to attachments of any age, so that old fences are tried after every kind of fault.
    fn try_old_attachments(mut self) {
        while self.subject.is_in_use() {
            sleep_ms(self.random.u64(20..150));
            let commands = self.successful_attaches();
            let recent = if self.random.bool() {
                12
            } else {
                commands.len()
            };
            // The newest is left to its own guest, which may not want to write yet.
            let command = self
                .random
                .choice(commands.into_iter().rev().skip(1).take(recent));
            if let Some((_, mut session)) = command.and_then(|old| self.open_attachment(old)) {
                let actions = self.write_and_read();
                self.submit(&mut session, actions);
            }
        }
    }

    /// The positions in the record of the commands that printed an export.
    fn successful_attaches(&self) -> Vec<usize> {
        self.harness.record(&self.subject.name, |history| {
            let commands = history.attachment_commands.iter().enumerate();
            commands
                .filter_map(|(index, command)| command.export.as_ref().map(|_| index))
                .collect()
        })
    }

    /// Returns the attachment's host and a connection, unless that fails or must not be tried now.
    fn open_attachment(&self, command: usize) -> Option<(String, Session<'a>)> {
        let host = self.harness.record(&self.subject.name, |history| {
            history.attachment_commands[command]
                .attach()
                .map(|(host, _)| host.to_owned())
        });
        let host = host.filter(|host| !self.is_being_detached(host))?;
        let export = Export::Attached(command);
        let session = Session::open(self.harness, self.subject, &host, export, TIMEOUT).ok()?;
        Some((host, session))
    }

    fn is_being_detached(&self, host: &str) -> bool {
        self.subject.host_being_detached.lock().as_deref() == Some(host)
    }

    fn write_and_read(&mut self) -> Vec<Action> {
        let write = session::write(self.subject, self.sectors(), self.random.bool());
        vec![write, session::read(self.sectors())]
    }

    /// Returns hundreds of writes and a few flushes. There are no reads, whose data would block the
    /// server while the guest is still sending. There are no trims either, since one that is never
    /// answered would excuse zeroes for the rest of the run.
    fn deep_batch(&mut self) -> Vec<Action> {
        let depth = self.random.u32(200..600);
        let action = |_| match self.random.u8(..100) {
            0 => Action::Flush,
            dice => session::write(self.subject, self.sectors(), dice < 5),
        };
        (0..depth).map(action).collect()
    }

    /// Opens one connection, and sends up to `batches_max` batches of requests on it.
    fn attach(&mut self, host: &str, export: Export, batches_max: u32) {
        sleep_ms(self.random.u64(10..100));
        if self.is_being_detached(host) {
            return;
        }
        let Ok(mut session) = Session::open(self.harness, self.subject, host, export, TIMEOUT)
        else {
            return;
        };
        // What a fault lost must be seen before it is overwritten.
        if export == Export::Follow && session.read_all().is_err() {
            return;
        }
        let mut refusals = 0;
        for _ in 0..self.random.u32(..batches_max) {
            let actions = self.batch();
            // A connection that has met an attachment never writes again, so it is kept only for a while.
            let is_served = self.submit(&mut session, actions);
            refusals += u32::from(!is_served);
            let is_accepted = is_served || (export == Export::Follow && refusals < REFUSALS_MAX);
            let must_leave = !self.subject.is_in_use() || self.is_being_detached(host);
            if session.is_broken() || !is_accepted || must_leave {
                return;
            }
            // Requests come in bursts, so that a handoff meets some in flight while the history
            // stays small.
            if self.random.u8(..3) == 0 {
                sleep_ms(self.random.u64(..100));
            }
        }
    }

    fn submit(&self, session: &mut Session, actions: Vec<Action>) -> bool {
        let _busy = self.subject.quiet.read();
        session.submit(actions).is_ok()
    }

    fn batch(&mut self) -> Vec<Action> {
        // In one second of three nobody flushes, so that unflushed writes pile up.
        let may_flush = self.shared_random(SECOND).u8(..3) > 0;
        let depth = if self.random.bool() {
            1
        } else {
            self.random.u8(2..=6)
        };
        let action = |_| {
            let fua = self.random.u8(..10) == 0;
            match self.random.u8(..100) {
                0..12 if may_flush => Action::Flush,
                0..35 => session::read(self.sectors()),
                35..39 => Action::Write {
                    sectors: self.sectors(),
                    content: Content::Zero,
                    fua,
                },
                _ => session::write(self.subject, self.sectors(), fua),
            }
        };
        (0..depth).map(action).collect()
    }

    /// Picks the sectors of a request. All guests crowd around one spot, so that their requests
    /// overlap. The spot soon moves on, so what they left there lasts long enough to be read after
    /// the next handoff or fault.
    fn sectors(&mut self) -> Range<u32> {
        let spot = self.shared_random(SECOND / 20).u32(..SECTORS);
        let (start, count) = match self.random.u8(..100) {
            0 => (spot, self.random.u32(64..=256)),
            1..15 => (self.random.u32(..SECTORS), self.random.u32(1..=8)),
            15..50 => (
                (spot + self.random.u32(..40)) / 8 * 8,
                8 * self.random.u32(1..=2),
            ),
            _ => (spot + self.random.u32(..40), self.random.u32(1..=20)),
        };
        let start = start % SECTORS;
        start..(start + count).min((start + 1).next_multiple_of(ISLAND_SECTORS))
    }

    /// Returns a generator that gives all of the disk's guests the same numbers throughout one
    /// `period`.
    fn shared_random(&self, period: Time) -> Rng {
        Rng::with_seed(self.subject.layout.salt ^ (self.harness.now() / period))
    }
}
