//! An operator who keeps one disk busy with random commands, and proves that it recovers.

mod evacuations;
mod recovery;

use std::{
    cell::RefCell,
    collections::HashSet,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, Ordering},
    },
    thread,
    time::Duration,
};

use anyhow::{Context, Result};
use fastrand::Rng;
use parking_lot::{Mutex, RwLock};
use tidewater_rig::{
    Cli, CliError, CopyRole, Disk, Move, MoveState, StandbyMode, StandbyState, wait_for, wait_until,
};

use crate::{
    backups, guest,
    harness::{Aim, Harness, Phase, Subject, may_fail, sleep_ms},
    history::{Command, Export, Order, Outcome, RECOVERY, Seen, Time},
    nbd, rivals,
    sector::{Layout, SMALLEST_DISK_BYTES},
    session::Session,
    snapshots,
};

/// How long an operator waits for an NBD response, or watches a move. This is a judgement that was
/// never measured.
const TIMEOUT: Duration = Duration::from_secs(5);

/// The sizes of disks. The largest is the size that Tidewater is meant for.
pub(crate) const SIZES: [u64; 4] = [SMALLEST_DISK_BYTES, 64 << 20, 1 << 30, 2 << 40];

/// Creates a disk and works on it until it is deleted, then the next, until the run is over.
/// With `has_rivals`, a second operator keeps attaching each of those disks to rival hosts.
/// One that `is_leisurely` mostly watches, so that a rollout gets to move the disk too.
pub(crate) fn operate(
    harness: &Harness,
    prefix: &str,
    has_rivals: bool,
    is_leisurely: bool,
    mut random: Rng,
) -> Result<()> {
    let mut recovered_since = None;
    for number in 0.. {
        let (phase, permit) = harness.await_permit();
        if phase == Phase::Over {
            break;
        }
        let size_bytes = SIZES[random.usize(..SIZES.len())];
        let layout = Layout {
            size_bytes,
            salt: random.u64(..),
        };
        let subject = Arc::new(subject(harness, format!("{prefix}-{number}"), layout)?);
        let host = harness.any_host(&mut random);
        uncordon(harness, host);
        let made = harness.ask(|cli| cli.disk_create(&subject.name, size_bytes, host));
        if made.value.is_err() {
            sleep_ms(300);
            continue;
        }
        harness.record(&subject.name, |history| history.size_bytes = size_bytes);
        harness.subjects.lock().push(Arc::clone(&subject));
        drop(permit);
        let mut operator = Operator {
            harness,
            subject: &subject,
            random: random.fork(),
            is_leisurely,
            forgotten_moves: RefCell::default(),
        };
        thread::scope(|scope| {
            guest::start_all(scope, harness, &subject, &mut random);
            if has_rivals {
                let rival_random = random.fork();
                scope.spawn(|| rivals::contest(harness, &subject, rival_random));
            }
            // A disk with backups is always tracked, so most have none.
            if random.u8(..3) == 0 {
                let backup_random = random.fork();
                scope.spawn(|| backups::keep_backing_up(harness, &subject, backup_random));
            }
            if harness.has_snapshots {
                let snapshot_random = random.fork();
                scope.spawn(|| snapshots::keep_taking(harness, &subject, snapshot_random));
            }
            operator.work(&mut recovered_since);
            subject.retired.store(true, Ordering::Relaxed);
        });
        let _permit = harness.await_permit();
        operator.wind_up();
        harness.forget(&subject.name);
    }
    Ok(())
}

/// Lets a host take disks again after an evacuation. If the command fails, the next refusal causes
/// another try.
fn uncordon(harness: &Harness, host: &str) {
    harness.ask(|cli| cli.run(&["host", "uncordon", host]));
}

pub(crate) fn subject(harness: &Harness, name: String, layout: Layout) -> Result<Subject> {
    let tls = (harness.issuer)(&name)?
        .as_deref()
        .map(nbd::tls_config)
        .transpose()?;
    Ok(Subject {
        name,
        layout,
        tls: tls.into(),
        next_stamp: AtomicU32::new(0),
        quiet: RwLock::default(),
        retired: AtomicBool::new(false),
        attaching: Mutex::default(),
        host_being_detached: Mutex::default(),
        sockets: Mutex::default(),
    })
}

struct Operator<'a> {
    harness: &'a Harness<'a>,
    subject: &'a Subject,
    random: Rng,
    is_leisurely: bool,
    /// The ids of the unfinished moves that a roll call has rightly forgotten.
    forgotten_moves: RefCell<HashSet<String>>,
}

impl Operator<'_> {
    /// Gives random commands, and returns when the disk should be deleted.
    fn work(&mut self, recovered_since: &mut Option<Time>) {
        loop {
            let (phase, _permit) = self.harness.await_permit();
            match phase {
                Phase::Over => return,
                Phase::Recovering(aftermath) if *recovered_since != Some(aftermath.ended) => {
                    *recovered_since = Some(aftermath.ended);
                    // Now and then a healthy disk makes way, so that new ones meet faults too.
                    if !self.prove_recovery(&aftermath) || self.random.u8(..12) == 0 {
                        return;
                    }
                }
                // Any command may fail under faults. Its outcome is in the history.
                _ => {
                    may_fail(self.step());
                    sleep_ms(self.random.u64(10..60));
                }
            }
        }
    }

    /// Tends the disk's open move if it has one, and otherwise gives one random command.
    fn step(&mut self) -> Result<()> {
        let name = &self.subject.name;
        if self.is_leisurely && self.random.u8(..25) > 0 {
            return Ok(self.harness.view(name).map(drop)?);
        } else if let Some(id) = self.open_moves().first() {
            return self.tend(id);
        }
        let view = self.harness.view(name)?;
        let host = self.harness.any_host(&mut self.random);
        match (self.random.u16(..200), &view.standby) {
            (0..40, None) => {
                let mut arguments = vec!["standby", "add", name];
                arguments.extend(self.random.bool().then_some("--sync"));
                arguments.extend(["--to", host].iter().filter(|_| host != view.owner));
                self.run(&arguments)
            }
            (0..4, Some(_)) => self.run(&["standby", "remove", name]),
            (4..30, Some(standby)) => {
                let owner = view.owner.clone();
                let is_in_sync =
                    standby.mode == StandbyMode::Sync && standby.state == StandbyState::Current;
                let is_safe = standby.mode == StandbyMode::Sync || self.random.u8(..4) == 0;
                if is_safe
                    && self.harness.offer(Aim::Promotion {
                        disk: name.clone(),
                        owner,
                        is_in_sync,
                    })
                {
                    sleep_ms(self.random.u64(..600));
                    self.harness.view(name)?;
                }
                self.order(Order::Promote, |cli| cli.standby_promote(name))?;
                self.audit()
            }
            (30..36, Some(standby)) => self.evacuate_to_standby(&view.owner, &standby.host),
            (40..48, _) => self.order(Order::Verify, |cli| cli.disk_verify(name)),
            (48..54, _) => self.recover(&view),
            (54, _) => self.evacuate(&view.owner),
            (55..58, _) => self.prepare_evacuation(&view.owner),
            (58..61, _) => self.evacuate_and_return(&view.owner),
            _ => self.start_move(Some(host).filter(|host| *host != view.owner)),
        }
    }

    fn start_move(&mut self, to: Option<&str>) -> Result<()> {
        let is_held = self.random.bool();
        let mut flags = to.map_or(Vec::new(), |to| vec!["--to", to]);
        flags.extend(is_held.then_some("--hold"));
        if self.random.u8(..10) == 0 {
            flags.extend(["--limit", "4MB"]);
        }
        let Seen { span, value } = self
            .harness
            .ask(|cli| cli.move_start(&self.subject.name, &flags));
        let order = match &value {
            Ok(job) if is_held => Order::Hold(job.id.clone()),
            _ => Order::Other(format!("move start {}", flags.join(" "))),
        };
        self.file(Command {
            span,
            order,
            outcome: outcome(&value),
        });
        match value {
            Ok(job) => self.harness.saw_move(span, &job),
            // It may have started all the same, or another may be in the way.
            Err(_) => {
                to.inspect(|host| uncordon(self.harness, host));
                self.list_moves()?;
            }
        }
        Ok(())
    }

    /// Looks at an open move, and at random completes it, aborts it or leaves it alone.
    fn tend(&mut self, id: &str) -> Result<()> {
        let job = self.show_move(id)?;
        let dice = self.random.u8(..100);
        let abort = || {
            self.order(Order::Abort(id.into()), |cli| cli.move_abort(id))
                .map(drop)
        };
        match (job.state, dice) {
            (MoveState::Completed, _) => self.audit(),
            (MoveState::Ready, 0..5) | (_, 0..2) => abort(),
            (MoveState::Ready, 5..20) => self.complete(id).and_then(|()| abort()),
            (MoveState::Ready, 20..40) => self.complete_at_rest(id),
            (MoveState::Ready, _) => {
                let to = job.to.context("a ready move has a destination")?;
                // A stall is aimed with the paths of the copies, so those must be current.
                self.harness.view(&job.disk)?;
                let is_struck = self.harness.offer(Aim::Handoff {
                    disk: job.disk,
                    from: job.from,
                    to,
                });
                self.complete(id)?;
                if is_struck && self.random.u8(..4) > 0 {
                    self.watch_move(id)
                } else {
                    Ok(())
                }
            }
            _ => Ok(()),
        }
    }

    /// Leaves a move alone for a few seconds. Tending it would probably abort it before a fault
    /// that was aimed at its handoff had outlasted any timeout.
    fn watch_move(&self, id: &str) -> Result<()> {
        wait_until("the move to end", TIMEOUT, || {
            Ok(self.show_move(id)?.state.is_final())
        })?;
        self.audit()
    }

    /// Reads all of the disk on both sides of a handoff, with no write between the two.
    fn complete_at_rest(&self, id: &str) -> Result<()> {
        let _quiet = self
            .subject
            .quiet
            .try_write_for(Duration::from_secs(1))
            .context("busy")?;
        self.audit()?;
        self.order(Order::Complete(id.into()), |cli| {
            cli.move_complete(id, &["--wait"])
        })?;
        let job = self.show_move(id)?;
        if job.state != MoveState::Completed {
            self.harness
                .surprise(format!("`move complete --wait` exited 0, yet: {job:?}"));
        }
        self.audit()
    }

    fn complete(&self, id: &str) -> Result<()> {
        self.order(Order::Complete(id.into()), |cli| cli.move_complete(id, &[]))
            .map(drop)
    }

    /// Makes a new disk from the standby or a stale copy, and files its image with this disk.
    fn recover(&mut self, view: &Disk) -> Result<()> {
        let stale = view
            .copies
            .iter()
            .filter(|copy| copy.role == CopyRole::Stale);
        let stale = self
            .random
            .choice(stale.collect::<Vec<_>>())
            .filter(|_| self.random.bool());
        let flags = stale.map_or(Vec::new(), |copy| vec!["--from", &copy.host]);
        let name = format!("{}-as-{:x}", view.name, self.random.u32(..));
        let order = Order::Other(format!("recover --as {name} {}", flags.join(" ")));
        let made = self.order(order, |cli| cli.disk_recover(&view.name, &name, &flags))?;
        let new = subject(self.harness, name, self.subject.layout)?;
        // Two kinds of kept copy are no point of the disk, and the command must say so: a move's
        // destination, and an owner that a promotion has overtaken. Only a stale copy that was
        // asked for by name has those excuses.
        let was_promoted = stale.is_some_and(|copy| {
            (self.harness).record(&view.name, |history| history.was_promoted_over(&copy.host))
        });
        let is_excused = stale.is_some()
            && made.other.get("recovered_from").is_some_and(|source| {
                let is_overtaken = was_promoted && source["may_be_overtaken"] == true;
                source["role"] == "stale" && (source["is_unfinished"] == true || is_overtaken)
            });
        if !is_excused
            && let Ok(mut session) =
                Session::open(self.harness, &new, &made.owner, Export::Recovered, TIMEOUT)
        {
            may_fail(session.read_all());
            let record = session.take_record();
            self.harness
                .record(&view.name, |history| history.connections.push(record));
        }
        self.delete(&new.name)
    }

    /// Reads the whole disk from its owner.
    fn audit(&self) -> Result<()> {
        let owner = self.harness.view(&self.subject.name)?.owner;
        Session::open(self.harness, self.subject, &owner, Export::Follow, TIMEOUT)?.read_all()
    }

    /// Reads the disk for the last time, after its guests have stopped, and deletes it.
    fn wind_up(&self) {
        let name = &self.subject.name;
        if self
            .harness
            .record(name, |history| history.written_off.is_none())
        {
            may_fail(self.audit());
        }
        may_fail(wait_for("the list of moves", RECOVERY, || {
            self.list_moves()
        }));
        for id in self.open_moves() {
            may_fail(self.order(Order::Abort(id.clone()), |cli| cli.move_abort(&id)));
        }
        may_fail(self.run(&["standby", "remove", name]));
        may_fail(self.delete(name));
    }

    /// Deletes a disk whose guests have all disconnected. That takes `--force` if it is attached,
    /// or if its owner has not noticed yet.
    fn delete(&self, disk: &str) -> Result<()> {
        self.order(
            Order::Other(format!("disk delete {disk}")),
            |cli| match cli.disk_delete(disk) {
                Err(error) if error.is_refusal() && error.message.contains("--force") => {
                    cli.run(&["disk", "delete", disk, "--force"])
                }
                result => result,
            },
        )
    }

    /// The moves that were unfinished when last seen. A restore may have erased earlier ones.
    fn open_moves(&self) -> Vec<String> {
        let restored = self
            .harness
            .history
            .lock()
            .restores()
            .last()
            .map_or(0, |span| span.end);
        self.harness.record(&self.subject.name, |history| {
            let mut met = HashSet::new();
            let jobs = history
                .moves
                .iter()
                .rev()
                .filter(|seen| seen.span.start > restored);
            let jobs = jobs.map(|seen| &seen.value);
            let open = jobs.filter(|job| met.insert(&job.id) && !job.state.is_final());
            let forgotten = self.forgotten_moves.borrow();
            let remembered = open.filter(|job| !forgotten.contains(&job.id));
            remembered.map(|job| job.id.clone()).collect()
        })
    }

    fn show_move(&self, id: &str) -> Result<Move> {
        let Seen { span, value } = self.harness.ask(|cli| cli.move_show(id));
        Ok(value.inspect(|job| self.harness.saw_move(span, job))?)
    }

    fn list_moves(&self) -> Result<()> {
        let Seen { span, value } = self.harness.ask(Cli::moves);
        value?
            .iter()
            .for_each(|job| self.harness.saw_move(span, job));
        Ok(())
    }

    fn run(&self, arguments: &[&str]) -> Result<()> {
        self.order(Order::Other(arguments.join(" ")), |cli| cli.run(arguments))
    }

    fn order<T>(&self, order: Order, give: impl FnOnce(&Cli) -> Result<T, CliError>) -> Result<T> {
        self.harness.order(&self.subject.name, order, give)
    }

    fn file(&self, command: Command) {
        self.harness
            .record(&self.subject.name, |history| history.commands.push(command));
    }
}

/// What an operator can conclude from a command's ending.
pub(crate) fn outcome<T>(result: &Result<T, CliError>) -> Outcome {
    match result {
        Ok(_) => Outcome::Done,
        Err(error) if error.is_refusal() => Outcome::Refused(error.message.clone()),
        Err(error) => Outcome::Unknown(error.message.clone()),
    }
}
