//! The state that one cluster's guests, operators and nemesis share: the clock, the history and the
//! phase of the round.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::{Shutdown, SocketAddr, TcpStream},
    path::PathBuf,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, AtomicU32, Ordering},
    },
    thread,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Result, ensure};
use parking_lot::{Condvar, Mutex, RwLock, RwLockReadGuard};
use rustls::ClientConfig;
use tidewater_rig::{Cli, CliError, Disk, Move};

use crate::{
    history::{Command, DiskHistory, History, Order, Seen, Span, Time},
    operator::outcome,
    rollouts::doors::Doors,
    sector::Layout,
};

/// How long an operator waits for a command, before it takes the outcome for unknown.
pub(crate) const COMMAND_TIMEOUT: Duration = Duration::from_secs(15);

/// Makes a guest's certificates for a disk, or none in an insecure cluster.
pub(crate) type Issuer<'a> = &'a (dyn Fn(&str) -> Result<Option<PathBuf>> + Sync);

/// What every thread of one cluster's run works through.
///
/// Every command goes through [`Harness::ask`], and every time comes from [`Harness::now`], so that
/// the whole history is on one clock.
pub(crate) struct Harness<'a> {
    pub(crate) cli: Cli,
    /// Each host's NBD address.
    pub(crate) hosts: BTreeMap<String, SocketAddr>,
    pub(crate) issuer: Issuer<'a>,
    /// Issues those again, for their disks' ids. There is one only where clocks jump.
    pub(crate) renewer: Option<Issuer<'a>>,
    /// Whether each disk has a tenant who uses snapshots.
    pub(crate) has_snapshots: bool,
    pub(crate) history: Mutex<History>,
    pub(crate) phase: Mutex<Phase>,
    /// The disks that are in use now.
    pub(crate) subjects: Mutex<Vec<Arc<Subject>>>,
    /// Operators hold this for reading while they give commands, so that the nemesis can wait for
    /// them.
    operating: RwLock<()>,
    /// Held for reading while a host is patched, and for writing while every host is needed.
    pub(crate) patching: RwLock<()>,
    pub(crate) doors: Mutex<Doors>,
    /// What time 0 was on the clock that stamps the logs.
    pub(crate) began_at: SystemTime,
    began: Instant,
    aim_slot: Mutex<AimSlot>,
    aim_slot_changed: Condvar,
}

/// What the operators must do in the current part of a round.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Phase {
    /// Operators give random commands.
    Working,
    /// Operators give no commands until the recovery, but guests carry on.
    OperatorsStopped,
    /// The faults have ended, and each operator must show that its disk has recovered.
    Recovering(Aftermath),
    /// The run has ended, and operators delete their disks.
    Over,
}

/// What a round of faults leaves behind.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Aftermath {
    /// When its last fault ended. Recovery is timed from then.
    pub(crate) ended: Time,
    /// The hosts whose storage was emptied or rolled back, if the round does not know which disks
    /// that has lost. Any disk that one of them owns may stay unavailable.
    pub(crate) destroyed: Vec<String>,
    /// The disks that may stay unavailable, because their owner's storage was destroyed while they
    /// had no current sync standby.
    pub(crate) lost_disks: BTreeSet<String>,
    /// Whether the registry or a whole machine was lost or rolled back. Otherwise
    /// only a disk whose owner was destroyed may wait for an operator.
    pub(crate) may_need_operator: bool,
    /// Whether the registry may have started cold in the round. A replica that was on a destroyed
    /// host may then have taken its disk over, for all that the registry can tell.
    pub(crate) may_have_started_cold: bool,
}

/// A handoff or promotion that an operator is about to start, at which a fault can be aimed.
#[derive(Clone, Debug)]
pub(crate) enum Aim {
    Handoff {
        disk: String,
        from: String,
        to: String,
    },
    Promotion {
        disk: String,
        owner: String,
        is_in_sync: bool,
    },
}

/// The place where an operator hands an [`Aim`] to the one fault that is waiting for it.
#[derive(Default)]
struct AimSlot {
    /// Whether a fault is waiting.
    is_set: bool,
    aim: Option<Aim>,
}

/// One disk under test.
pub(crate) struct Subject {
    pub(crate) name: String,
    pub(crate) layout: Layout,
    pub(crate) tls: Mutex<Option<Arc<ClientConfig>>>,
    /// The number that the next write carries in its data.
    pub(crate) next_stamp: AtomicU32,
    /// Guests hold this for reading while they have requests in flight. Whoever holds it for
    /// writing therefore has an idle disk.
    pub(crate) quiet: RwLock<()>,
    /// Set when the disk is about to be deleted, which tells its guests to stop.
    pub(crate) retired: AtomicBool,
    /// Held during each command about its attachments, so that those never overlap.
    pub(crate) attaching: Mutex<()>,
    /// The honest guests on this host hang up, so that it can be detached.
    pub(crate) host_being_detached: Mutex<Option<String>>,
    /// The sockets of its guests' connections.
    pub(crate) sockets: Mutex<Vec<Weak<TcpStream>>>,
}

impl Subject {
    pub(crate) fn is_in_use(&self) -> bool {
        !self.retired.load(Ordering::Relaxed)
    }

    pub(crate) fn note_socket(&self, socket: Weak<TcpStream>) {
        let mut sockets = self.sockets.lock();
        sockets.retain(|it| it.strong_count() > 0);
        sockets.push(socket);
    }

    /// Ends every connection to the disk, and so the wait of each guest that would get no answer.
    pub(crate) fn hang_up(&self) {
        for socket in self.sockets.lock().iter().filter_map(Weak::upgrade) {
            // This fails only if the connection has ended already.
            socket.shutdown(Shutdown::Both).ok();
        }
    }
}

/// Marks a step that may fail under faults. Its commands and requests are in the history with their
/// outcomes, so the checker judges the failure, and the caller carries on.
pub(crate) fn may_fail<T>(_outcome: Result<T>) {}

pub(crate) fn sleep_ms(milliseconds: u64) {
    thread::sleep(Duration::from_millis(milliseconds));
}

impl<'a> Harness<'a> {
    pub(crate) fn new(cli: &Cli, hosts: BTreeMap<String, SocketAddr>, issuer: Issuer<'a>) -> Self {
        Self {
            cli: cli.with_timeout(COMMAND_TIMEOUT),
            hosts,
            issuer,
            renewer: None,
            has_snapshots: false,
            history: Mutex::default(),
            phase: Mutex::new(Phase::Working),
            subjects: Mutex::default(),
            operating: RwLock::default(),
            patching: RwLock::default(),
            doors: Mutex::default(),
            began_at: SystemTime::now(),
            began: Instant::now(),
            aim_slot: Mutex::default(),
            aim_slot_changed: Condvar::new(),
        }
    }

    /// Does what a `refusal` of a guest of `disk` advises, if it is for its certificate's date, and returns the new
    /// certificate. The first one is older than its disk, and so may be refused. The second must work, whatever the clocks say.
    pub(crate) fn heed(&self, disk: &str, refusal: &anyhow::Error) -> Option<Arc<ClientConfig>> {
        let is_for_date = format!("{refusal:#}").contains("another disk may have been called");
        let renewed = self.renewer.filter(|_| is_for_date)?(disk).ok()??;
        crate::nbd::tls_config(&renewed).ok()
    }

    pub(crate) fn now(&self) -> Time {
        Time::try_from(self.began.elapsed().as_micros()).expect("runs are shorter than that")
    }

    pub(crate) fn since(&self, start: Time) -> Span {
        Span {
            start,
            end: self.now(),
        }
    }

    pub(crate) fn phase(&self) -> Phase {
        self.phase.lock().clone()
    }

    /// Keeps operators from starting anything new until the recovery.
    pub(crate) fn stop_operators(&self) {
        *self.phase.lock() = Phase::OperatorsStopped;
    }

    /// Waits until operators have finished what they had started.
    pub(crate) fn await_stopped_operators(&self) {
        drop(self.operating.write());
    }

    /// Waits until operators may give commands. The caller holds the returned guard while it gives
    /// them.
    pub(crate) fn await_permit(&self) -> (Phase, RwLockReadGuard<'_, ()>) {
        loop {
            let permit = self.operating.read();
            match self.phase() {
                Phase::OperatorsStopped => drop(permit),
                phase => return (phase, permit),
            }
            sleep_ms(20);
        }
    }

    /// Like [`Harness::await_permit`], but it does not wait, and gives none during a recovery.
    pub(crate) fn permit(&self) -> Option<RwLockReadGuard<'_, ()>> {
        (self.operating.try_read()).filter(|_| self.phase() == Phase::Working)
    }

    pub(crate) fn subjects(&self) -> Vec<Arc<Subject>> {
        self.subjects.lock().clone()
    }

    /// Takes a disk off the list of those that are in use.
    pub(crate) fn forget(&self, disk: &str) {
        self.subjects.lock().retain(|subject| subject.name != disk);
    }

    pub(crate) fn last_view(&self, disk: &str) -> Option<Disk> {
        self.record(disk, |history| {
            history.views.last().map(|view| view.value.clone())
        })
    }

    pub(crate) fn ensure_hosts_are_up(&self) -> Result<()> {
        let hosts = self.ask(|cli| cli.hosts()).value?;
        for name in self.hosts.keys() {
            ensure!(
                hosts.iter().any(|host| host.up && host.name == *name),
                "{name} is down"
            );
        }
        Ok(())
    }

    pub(crate) fn any_host(&self, random: &mut fastrand::Rng) -> &str {
        random
            .choice(self.hosts.keys())
            .expect("a cluster has hosts")
    }

    /// Lets `add` read or extend the history of `disk`, under the history's lock.
    pub(crate) fn record<T>(&self, disk: &str, add: impl FnOnce(&mut DiskHistory) -> T) -> T {
        add(self.history.lock().disks.entry(disk.into()).or_default())
    }

    /// Records something that must never happen, which fails the run.
    pub(crate) fn surprise(&self, value: String) {
        let span = self.since(self.now());
        self.history.lock().surprises.push(Seen { span, value });
    }

    /// Times a command, and notes an ending that the interface doesn't allow.
    pub(crate) fn ask<T>(
        &self,
        command: impl FnOnce(&Cli) -> Result<T, CliError>,
    ) -> Seen<Result<T, CliError>> {
        const REFUSED_UNKNOWN_OR_CUT_SHORT: [i32; 3] = [1, 3, 124];
        let start = self.now();
        let value = command(&self.cli);
        let span = self.since(start);
        if let Err(error) = &value
            && !error
                .code
                .is_some_and(|code| REFUSED_UNKNOWN_OR_CUT_SHORT.contains(&code))
        {
            self.surprise(error.to_string());
        }
        Seen { span, value }
    }

    /// Runs `disk show`, and records its output.
    pub(crate) fn view(&self, disk: &str) -> Result<Disk, CliError> {
        let Seen { span, value } = self.ask(|cli| cli.disk(disk));
        let view = value?;
        self.saw_disk(span, &view);
        Ok(view)
    }

    /// Records a view of a disk under test, unless the disk has been written off.
    pub(crate) fn saw_disk(&self, span: Span, view: &Disk) {
        self.record(&view.name, |history| {
            if history.written_off.is_none() {
                history.views.push(Seen {
                    span,
                    value: view.clone(),
                });
            }
        });
    }

    /// Gives a command about `disk`, and records how it ended.
    pub(crate) fn order<T>(
        &self,
        disk: &str,
        order: Order,
        give: impl FnOnce(&Cli) -> Result<T, CliError>,
    ) -> Result<T> {
        let Seen { span, value } = self.ask(give);
        let outcome = outcome(&value);
        self.record(disk, |history| {
            history.commands.push(Command {
                span,
                order,
                outcome,
            })
        });
        Ok(value?)
    }

    /// Records a sighting of a move of a disk under test, unless the move is already known to have
    /// ended in that state.
    pub(crate) fn saw_move(&self, span: Span, job: &Move) {
        if let Some(history) = self.history.lock().disks.get_mut(&job.disk) {
            let last = history.moves.iter().rfind(|seen| seen.value.id == job.id);
            if !last.is_some_and(|last| last.value.state == job.state && job.state.is_final()) {
                history.moves.push(Seen {
                    span,
                    value: job.clone(),
                });
            }
        }
    }

    /// Offers a target for a fault. Returns true if a fault was waiting for one, and is now about
    /// to happen.
    pub(crate) fn offer(&self, aim: Aim) -> bool {
        let mut aim_slot = self.aim_slot.lock();
        let is_taken = aim_slot.is_set && aim_slot.aim.is_none();
        if is_taken {
            aim_slot.aim = Some(aim);
            self.aim_slot_changed.notify_one();
        }
        is_taken
    }

    /// Waits up to `timeout` for an operator to offer a target. Returns `None` at once if another
    /// fault is already waiting.
    pub(crate) fn await_aim(&self, timeout: Duration) -> Option<Aim> {
        let mut aim_slot = self.aim_slot.lock();
        if std::mem::replace(&mut aim_slot.is_set, true) {
            return None;
        }
        self.aim_slot_changed.wait_while_for(
            &mut aim_slot,
            |aim_slot| aim_slot.aim.is_none(),
            timeout,
        );
        std::mem::take(&mut *aim_slot).aim
    }
}
