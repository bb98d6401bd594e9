//! An operator's proof that its disk works again after a round of faults, with no restart.

use std::{sync::atomic::Ordering, thread, time::Duration};

use anyhow::{Error, Result, bail, ensure};
use tidewater_rig::{Disk, Move, MoveState, StandbyState, wait_for};

use super::{Operator, TIMEOUT};
use crate::{
    harness::{Aftermath, may_fail, sleep_ms},
    history::{Action, Export, Order, RECOVERY, Recovery},
    rivals,
    session::{self, Session},
    snapshots, waits,
};

/// What became of a disk in a round of faults.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Fate {
    /// It works again.
    Recovered,
    /// Its owner's storage was destroyed, and it may have had writes that no other device held.
    Lost,
}

impl Operator<'_> {
    /// Records whether the disk works again in time. Returns false if it does not, or if it was
    /// lost with its owner's storage.
    pub(super) fn prove_recovery(&self, aftermath: &Aftermath) -> bool {
        let name = &self.subject.name;
        let elapsed = Duration::from_micros(self.harness.now() - aftermath.ended);
        let fate = wait_for("recovery", RECOVERY.saturating_sub(elapsed), || {
            self.learn_fate(aftermath)
        });
        let span = self.harness.since(aftermath.ended);
        let fate = fate.and_then(|fate| match fate {
            Fate::Recovered => Ok(fate),
            Fate::Lost => {
                self.write_off()?;
                // The operator needs its next disk for the next proof, which its guests' timeouts must not delay.
                self.subject.hang_up();
                Ok(fate)
            }
        });
        self.harness.history.lock().recoveries.push(Recovery {
            span,
            disk: Some(name.clone()),
            still_wrong: fate.as_ref().err().map(|error| format!("{error:#}")),
        });
        matches!(fate, Ok(Fate::Recovered))
    }

    /// Fails for as long as the disk has neither recovered nor been reported as lost.
    fn learn_fate(&self, aftermath: &Aftermath) -> Result<Fate> {
        let name = &self.subject.name;
        if !aftermath.lost_disks.contains(name) {
            let view = self.harness.view(name)?;
            if !aftermath.destroyed.contains(&view.owner) {
                if aftermath.may_need_operator
                    || (aftermath.may_have_started_cold
                        && self.waits_for_lost_replica(&view, aftermath))
                {
                    waits::ensure_no_wait(self.harness, &view, None)?;
                }
                ensure!(view.waiting.is_none(), "it still waits: {:?}", view.waiting);
                return self
                    .ensure_healthy(&view, aftermath)
                    .map(|()| Fate::Recovered);
            }
            self.harness
                .record(name, |history| history.destroyed_epoch = Some(view.epoch));
        }
        self.ensure_loss_is_not_silent().map(|()| Fate::Lost)
    }

    /// Whether the disk had a replica on a destroyed host, and gives that as its reason for waiting.
    /// An operator may have removed the replica since the wait began.
    fn waits_for_lost_replica(&self, view: &Disk, aftermath: &Aftermath) -> bool {
        let Some(waiting) = &view.waiting else {
            return false;
        };
        let history = self.harness.history.lock();
        aftermath.destroyed.iter().any(|host| {
            let reason = format!("the replica on {host} is gone");
            waiting.reason.contains(&reason) && history.had_replica_when_destroyed(&view.name, host)
        })
    }

    fn ensure_healthy(&self, view: &Disk, aftermath: &Aftermath) -> Result<()> {
        self.list_moves()?;
        for id in self.open_moves() {
            let job = match self.show_move(&id) {
                Err(error) if self.may_be_forgotten(&id, &error, aftermath) => {
                    self.forgotten_moves.borrow_mut().insert(id);
                    continue;
                }
                shown => shown?,
            };
            if job.state == MoveState::Ready {
                self.complete(&id)?;
            } else if self.awaits_verification(&job) {
                self.order(Order::Verify, |cli| cli.disk_verify(&job.disk))?;
            }
            ensure!(job.state.is_final(), "a move is stuck: {job:?} of {view:?}");
        }
        if view.standby.as_ref().is_some_and(|it| {
            it.state != StandbyState::Current
                && !crate::rollouts::is_kept_and_close(self.harness, it)
        }) {
            bail!("the standby is stuck: {view:?}");
        }
        self.ensure_every_host_serves(view)?;
        waits::ensure_no_alert(self.harness, &view.name)?;
        if self.harness.has_snapshots {
            snapshots::ensure_no_silent_loss(self.harness, view, aftermath.ended)?;
        }
        self.audit()
    }

    /// Whether `job` is held, and its comparison met a standby that could not be read. Such a move does not fail,
    /// but waits until its operator has verified the disk.
    fn awaits_verification(&self, job: &Move) -> bool {
        let waiting = job.other.get("waiting").and_then(|it| it.as_str());
        let history = self.harness.history.lock();
        job.to.as_ref().is_some_and(|to| {
            let finding = format!("found that the copy on {to} differs");
            waiting.is_some_and(|it| it.contains(&finding))
                && (history.faults.iter()).any(|fault| fault.may_fail_reads_on(to))
        })
    }

    /// Writes and reads through every host. The hosts are tried at the same time, so that the time
    /// this takes is that of the slowest one, and does not grow with their number.
    fn ensure_every_host_serves(&self, view: &Disk) -> Result<()> {
        let (harness, subject) = (self.harness, self.subject);
        let write = |host: &str| {
            rivals::open_for_writing(harness, subject, view, host, TIMEOUT)?
                .submit(vec![session::write(subject, 0..1, false), Action::Flush])
        };
        // Only one host can write to a disk that is attached, but all can read it.
        let is_attached = rivals::is_attached(view);
        if is_attached {
            write(&view.owner)?;
        }
        let probe = |host: &str| {
            if !is_attached {
                write(host)?;
            }
            Session::open(harness, subject, host, Export::Follow, TIMEOUT)?
                .submit(vec![session::read(0..1)])
        };
        thread::scope(|scope| {
            let hosts = harness.hosts.keys();
            let probes: Vec<_> = hosts.map(|host| scope.spawn(|| probe(host))).collect();
            probes
                .into_iter()
                .try_for_each(|probe| probe.join().expect("a probe panicked"))
        })
    }

    /// Whether `error` says that the move does not exist, and a roll call was right to forget it.
    /// That takes a cold start, and the loss of the storage of its source or its destination in this round.
    /// The move is still shown after that loss, until the roll call is complete.
    fn may_be_forgotten(&self, id: &str, error: &Error, aftermath: &Aftermath) -> bool {
        let seen = self.harness.record(&self.subject.name, |history| {
            let sightings = || history.moves.iter().filter(|seen| seen.value.id == id);
            Some((
                sightings().next()?.span.start,
                sightings().next_back()?.value.clone(),
            ))
        });
        let Some((first_seen, job)) = seen else {
            return false;
        };
        let history = self.harness.history.lock();
        let round_began = history.calms.last().map_or(0, |calm| calm.end);
        let parties = job.to.iter().chain([&job.from]);
        let mut destructions = parties.filter_map(|host| history.last_destruction(host));
        aftermath.may_have_started_cold
            && format!("{error:#}").contains(&format!("there is no move {id}"))
            && destructions.any(|destruction| destruction.end > first_seen.max(round_began))
    }

    /// A disk whose owner's storage was destroyed may stay unavailable, but an alert must say so.
    fn ensure_loss_is_not_silent(&self) -> Result<()> {
        let alerts = self.harness.ask(|cli| cli.alerts()).value?;
        let is_reported = alerts.iter().any(|alert| {
            alert.disk.as_ref() == Some(&self.subject.name) && !alert.kind.starts_with("standby_")
        });
        if !is_reported && let Err(error) = self.audit() {
            bail!("it is unavailable ({error:#}), and no alert says so: {alerts:?}");
        }
        Ok(())
    }

    /// Shows that a lost disk serves no older data by itself, or after a promotion. Then it ends the
    /// disk's history, and gives any command that an alert names, after which the disk must serve.
    fn write_off(&self) -> Result<()> {
        let name = &self.subject.name;
        sleep_ms(2000);
        may_fail(self.order(Order::Promote, |cli| cli.standby_promote(name)));
        may_fail(self.audit());
        let standby = self.harness.last_view(name).and_then(|view| view.standby);
        self.harness.record(name, |history| {
            history.written_off = Some(self.harness.now())
        });
        self.subject.retired.store(true, Ordering::Relaxed);
        // Its deletion may take long, and the next round must not depend on it meanwhile.
        self.harness.forget(name);
        if waits::alerted_command(self.harness, name)?.is_none() {
            return Ok(());
        }
        let chosen = waits::end_wait(self.harness, name, None)?;
        let image = wait_for(
            "the disk to serve after the alert's command",
            RECOVERY,
            || {
                let owner = self.harness.view(name)?.owner;
                let mut session = Session::open(
                    self.harness,
                    self.subject,
                    &owner,
                    Export::Recovered,
                    TIMEOUT,
                )?;
                let read = session.read_all();
                let image = session.take_record();
                read.map(|()| image)
            },
        )?;
        // Only a standby is promised to be a point that respects flush order.
        if standby.is_some_and(|standby| {
            standby.state != StandbyState::Seeding && chosen == Some(standby.host)
        }) {
            self.harness
                .record(name, |history| history.connections.push(image));
        }
        Ok(())
    }
}
