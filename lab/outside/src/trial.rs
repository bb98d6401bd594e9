//! One run's cluster and record, and what an operator can do to that cluster.

use std::{
    collections::{BTreeMap, HashMap},
    ops::Range,
    sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use parking_lot::{Mutex, MutexGuard};
use tidewater_rig::{Cli, Cluster, Disk, MoveState, StandbyState, TIMEOUT, wait_for};

use crate::{
    Claim, Record,
    record::{Command, Floor, Image, Span, Time},
    sector::Stamp,
    session::Session,
};

/// The hosts. Each is in a rack of its own.
pub(crate) const HOSTS: [&str; 4] = ["ash", "birch", "cedar", "dogwood"];
/// The exit code of a command that the rig has ended.
const TIMED_OUT: i32 = 124;

pub(crate) fn pick<T: Copy>(choices: &[T]) -> T {
    choices[fastrand::usize(..choices.len())]
}

/// Draws a host that is none of `others`.
pub(crate) fn host_besides(others: &[&str]) -> &'static str {
    pick(&Vec::from_iter(
        HOSTS.into_iter().filter(|it| !others.contains(it)),
    ))
}

pub(crate) fn sleep_ms(range: Range<u64>) {
    thread::sleep(Duration::from_millis(fastrand::u64(range)));
}

pub(crate) struct Trial {
    pub(crate) cluster: Cluster,
    /// A guest waits up to this long between its batches of requests.
    pub(crate) guest_pause_ms: u64,
    recovery_limit: Duration,
    began: Instant,
    record: Mutex<Record>,
    last_stamp: AtomicU32,
    is_running: AtomicBool,
    /// Guests stop flushing during some faults, because a flush on the new owner would hide a missing sync.
    withholds_flushes: AtomicBool,
    /// The host that guests must leave, because it is about to be powered off.
    pub(crate) closed_host: Mutex<Option<String>>,
    /// When each host's storage was last emptied or rolled back.
    pub(crate) storage_losses: Mutex<HashMap<String, Time>>,
    /// When a guest last flushed each disk.
    flushes: Mutex<HashMap<String, Time>>,
}

impl Trial {
    pub(crate) fn new(cluster: Cluster, recovery_limit: Duration) -> Self {
        Self {
            cluster,
            guest_pause_ms: pick(&[4, 20, 60]),
            recovery_limit,
            began: Instant::now(),
            record: Mutex::default(),
            last_stamp: AtomicU32::new(0),
            is_running: AtomicBool::new(true),
            withholds_flushes: AtomicBool::new(false),
            closed_host: Mutex::default(),
            storage_losses: Mutex::default(),
            flushes: Mutex::default(),
        }
    }

    pub(crate) fn now(&self) -> Time {
        self.began.elapsed().as_secs_f64()
    }

    pub(crate) fn since(&self, start: Time) -> Span {
        let end = self.now();
        Span { start, end }
    }

    pub(crate) fn record(&self) -> MutexGuard<'_, Record> {
        self.record.lock()
    }

    pub(crate) fn test(&self, claim: Claim, holds: bool, evidence: impl FnOnce() -> String) {
        self.record().verdict.test(claim, holds, evidence);
    }

    pub(crate) fn count(&self, what: &str) {
        self.record().verdict.count(what, 1);
    }

    pub(crate) fn new_stamp(&self) -> Stamp {
        Stamp(self.last_stamp.fetch_add(1, SeqCst) + 1)
    }

    pub(crate) fn is_running(&self) -> bool {
        self.is_running.load(SeqCst)
    }

    pub(crate) fn stop_guests(&self) {
        self.is_running.store(false, SeqCst);
    }

    pub(crate) fn withhold_flushes(&self, withholds: bool) {
        self.withholds_flushes.store(withholds, SeqCst);
    }

    /// Decides whether a guest flushes now, which it does once in `period` times.
    pub(crate) fn draw_flush(&self, period: u8) -> bool {
        !self.withholds_flushes.load(SeqCst) && fastrand::u8(..period) == 0
    }

    pub(crate) fn admits_guests(&self, host: &str) -> bool {
        self.is_running() && self.closed_host.lock().as_deref() != Some(host)
    }

    pub(crate) fn has_lost_storage_since(&self, host: &str, time: Time) -> bool {
        (self.storage_losses.lock().get(host)).is_some_and(|&lost| lost > time)
    }

    pub(crate) fn note_flush(&self, disk: &str) {
        self.flushes.lock().insert(disk.into(), self.now());
    }

    /// Runs `tidewater LINE --json`, and records how it ended.
    pub(crate) fn command(&self, line: &str) -> Command {
        let (words, start) = (Vec::from_iter(line.split_whitespace()), self.now());
        let cli = self.cluster.cli().with_timeout(TIMEOUT);
        let output = cli.command(&words).arg("--json").output();
        let output = output.expect("the binary can be run");
        let message = String::from_utf8_lossy(&output.stderr);
        let command = Command {
            line: line.into(),
            span: self.since(start),
            code: output.status.code(),
            output: serde_json::from_slice(&output.stdout).unwrap_or_default(),
            message: message.lines().last().unwrap_or_default().into(),
        };
        let behaves = matches!(command.code, Some(0 | 1 | 3 | TIMED_OUT));
        self.test(Claim::ProgramsBehave, behaves, || command.describe());
        self.record().commands.push(command.clone());
        command
    }

    /// Runs a command that must succeed.
    pub(crate) fn require(&self, line: &str) -> Result<Command> {
        let command = self.command(line);
        ensure!(command.is_done(), command.describe());
        Ok(command)
    }

    /// Repeats a command until it succeeds, as an operator would after a fault.
    pub(crate) fn insist(&self, line: &str) -> Result<Command> {
        wait_for("a command", self.recovery_limit, || self.require(line))
    }

    /// An operator who does not wait long for a controller that is paused.
    pub(crate) fn quick_cli(&self) -> Cli {
        self.cluster.cli().with_timeout(Duration::from_secs(10))
    }

    /// Lists and records the disks. The list is empty if no controller answers.
    pub(crate) fn views(&self, cli: &Cli) -> Vec<Disk> {
        let (start, disks) = (self.now(), cli.disks().unwrap_or_default());
        let span = self.since(start);
        (self.record().views).extend(disks.iter().map(|disk| (span, disk.clone())));
        disks
    }

    pub(crate) fn view(&self, disk: &str) -> Result<Disk> {
        let (start, disk) = (self.now(), self.quick_cli().disk(disk)?);
        self.record().views.push((self.since(start), disk.clone()));
        Ok(disk)
    }

    /// Returns the disk's owner, and its standby's host or else the owner again.
    pub(crate) fn hosts_of(&self, disk: &str) -> Result<[String; 2]> {
        let view = wait_for("a view", self.recovery_limit, || self.view(disk))?;
        let standby = view.standby.map_or(view.owner.clone(), |it| it.host);
        Ok([view.owner, standby])
    }

    /// Reads the live disk whole, through its owner, so that every sector is checked.
    pub(crate) fn audit(&self, disk: &str) -> Result<()> {
        wait_for(&format!("{disk} to be read"), self.recovery_limit, || {
            let view = self.view(disk)?;
            let uri = self.cluster.node(&view.owner).follow_uri(disk);
            let mut session = Session::open(self, disk, &view.owner, &uri)?;
            let image = session.read_all();
            session.file();
            image.map(drop)
        })
    }

    /// Records the new disks that `command` has made, each as an image of the disk that it is paired
    /// with. They are deleted afterwards.
    pub(crate) fn collect(
        &self,
        claim: Claim,
        command: &Command,
        floor: Floor,
        pairs: &[(&str, String)],
    ) -> Result<()> {
        let mut disks = BTreeMap::new();
        for (original, new) in pairs {
            let stamps = wait_for(&format!("{new} to be read"), self.recovery_limit, || {
                let view = self.view(new)?;
                Session::open(self, new, &view.owner, &view.attach_uri)?.read_all()
            })?;
            disks.insert((*original).into(), stamps);
            self.insist(&format!("disk delete {new} --force"))?;
        }
        self.record().images.push(Image {
            claim,
            origin: command.describe(),
            disks,
            floor,
            ceiling: command.span.end,
        });
        Ok(())
    }

    /// Waits until the hosts are up, and each of `disks` is flushed by a guest and has a current standby
    /// if it has any. Then it reads them whole.
    pub(crate) fn await_recovery(&self, disks: &[&str]) -> Result<()> {
        let start = self.now();
        self.withhold_flushes(false);
        wait_for("the cluster to recover", self.recovery_limit, || {
            let hosts = self.quick_cli().hosts()?;
            ensure!(hosts.iter().all(|host| host.up), "a host is down");
            for disk in disks {
                let view = self.view(disk)?;
                let flushed = self.flushes.lock().get(*disk).copied();
                let flushed = flushed.filter(|&time| time > start);
                flushed.with_context(|| format!("{disk} takes no writes: {view:?}"))?;
                let is_current = (view.standby.iter()).all(|it| it.state == StandbyState::Current);
                ensure!(is_current, "the standby of {disk} is {:?}", view.standby);
            }
            Ok(())
        })?;
        self.test(Claim::ClusterRecovers, true, String::new);
        self.record().recoveries.push(self.now());
        disks.iter().try_for_each(|disk| self.audit(disk))
    }

    pub(crate) fn await_moves(&self) -> Result<()> {
        let moves = wait_for("the moves", self.recovery_limit, || {
            Ok(self.quick_cli().moves()?)
        })?;
        let mut unfinished = moves.iter().filter(|job| !job.state.is_final());
        unfinished.try_for_each(|job| self.await_move(&job.id).map(drop))
    }

    /// Waits for a move to end, and returns its state.
    pub(crate) fn await_move(&self, id: &str) -> Result<MoveState> {
        wait_for(&format!("move {id} to end"), TIMEOUT, || {
            let job = self.quick_cli().move_show(id)?;
            ensure!(job.state.is_final(), "{job:?}");
            Ok(job.state)
        })
    }
}
