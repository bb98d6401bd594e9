//! A tenant who overwrites a small disk of its own, and reverts it while that is moved, promoted or grown.
//!
//! The other checks take it that no write is ever undone, so these disks have no history but their [`Revert`]s.

use std::{thread, time::Duration};

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use serde::{Deserialize, Serialize};
use tidewater_rig::{wait_for, wait_until};

use crate::{
    harness::{Harness, Phase, Subject, may_fail, sleep_ms},
    history::{Action, Connection, Content, Export, Request, SECTORS, Seen},
    operator::subject,
    sector::{Layout, SMALLEST_DISK_BYTES, islands},
    session::{self, Session},
};

/// How long the tenant waits for an NBD response, or for a step to become possible. This is a judgement.
const TIMEOUT: Duration = Duration::from_secs(10);

/// What was read from a disk after the order to revert it. Its span begins with the disk's creation.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Revert {
    /// The disk's name.
    pub disk: String,
    /// Whether the command had exited 0 before the read.
    pub is_confirmed: bool,
    /// How many sectors were as in the snapshot.
    pub reverted: usize,
    /// How many were as they had been overwritten.
    pub unchanged: usize,
}

/// Reverts one new disk after another, until the run is over.
pub(crate) fn keep_reverting(harness: &Harness, mut random: Rng) {
    for number in 0.. {
        if harness.await_permit().0 == Phase::Over {
            return;
        }
        let layout = Layout {
            size_bytes: SMALLEST_DISK_BYTES,
            salt: random.u64(..),
        };
        if let Ok(subject) = subject(harness, format!("reverted-{number}"), layout) {
            let tenant = Tenant { harness, subject };
            may_fail(tenant.revert(&mut random));
            may_fail(tenant.run(&["disk", "delete"], &["--force"]));
        }
        sleep_ms(random.u64(..600));
    }
}

struct Tenant<'a> {
    harness: &'a Harness<'a>,
    subject: Subject,
}

impl Tenant<'_> {
    fn run(&self, command: &[&str], flags: &[&str]) -> Result<()> {
        let arguments = [command, &[&self.subject.name], flags].concat();
        Ok(self.harness.ask(|cli| cli.run(&arguments)).value?)
    }

    fn submit(&self, host: &str, actions: Vec<Action>) -> Result<Connection> {
        let mut session =
            Session::open(self.harness, &self.subject, host, Export::Follow, TIMEOUT)?;
        let answered = session.submit(actions);
        let record = session.take_record();
        answered.map(|()| record)
    }

    /// Durably gives every sector the same stamp.
    fn overwrite(&self, host: &str, stamp: u32) -> Result<()> {
        let (content, fua) = (Content::Stamp(stamp), true);
        let writes = islands().map(|sectors| Action::Write {
            sectors,
            content,
            fua,
        });
        self.submit(host, writes.collect()).map(drop)
    }

    fn grow(&self, factor: u64) -> Result<()> {
        let size = (factor * SMALLEST_DISK_BYTES).to_string();
        self.run(&["disk", "resize"], &["--size", &size])
    }

    fn revert(&self, random: &mut Rng) -> Result<()> {
        let (harness, start) = (self.harness, self.harness.now());
        let disk = &self.subject.name;
        let [host, other] = [(); 2].map(|()| harness.any_host(random));
        (harness.ask(|cli| cli.disk_create(disk, SMALLEST_DISK_BYTES, host))).value?;
        if random.u8(..3) > 0 {
            may_fail(self.run(&["standby", "add"], &["--sync"][..random.usize(..2)]));
        }
        self.overwrite(host, 0)?;
        (harness.ask(|cli| cli.snapshot_create(&[disk, "--name", "old"]))).value?;
        if random.bool() {
            may_fail(self.grow(2));
        }
        self.overwrite(host, 1)?;
        self.run(&["disk", "limit"], &["--bandwidth", "2MB"])?;

        let look = |is_confirmed| {
            let image = wait_for("a read", TIMEOUT, || {
                self.submit(other, vec![session::read(0..SECTORS)])
            })?;
            let count = |stamp| {
                let found = image.requests.iter().flat_map(Request::found);
                found
                    .filter(|(_, content)| *content == Content::Stamp(stamp))
                    .count()
            };
            let (disk, reverted, unchanged) = (disk.clone(), count(0), count(1));
            let value = Revert {
                disk,
                is_confirmed,
                reverted,
                unchanged,
            };
            let span = harness.since(start);
            harness.history.lock().reverts.push(Seen { span, value });
            anyhow::Ok(())
        };
        thread::scope(|scope| {
            let revert = scope.spawn(|| self.run(&["snapshot", "revert"], &["--name", "old"]));
            wait_until("the order", TIMEOUT, || {
                let shown = harness.ask(|cli| cli.disk(disk)).value?;
                Ok(revert.is_finished() || shown.other.contains_key("reverting_to"))
            })?;
            if !revert.is_finished() {
                may_fail(match random.u8(..5) {
                    0 | 1 => self.run(&["move", "start"], &["--to", other]),
                    2 | 3 => self.run(&["standby", "promote"], &[]),
                    _ => self.grow(3),
                });
                may_fail(look(false));
            }
            ensure!(revert.join().ok().context("it panicked")?.is_ok());
            look(true)
        })
    }
}
