//! A tenant who takes snapshots, reads them again and again, and deletes them, while the disk's operator moves and promotes it.

use std::time::Duration;

use anyhow::{Context, Result};
use fastrand::Rng;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::{
    harness::{Harness, Phase, Subject, may_fail, sleep_ms},
    history::{Export, Order, Span},
    session::Session,
};

/// How long the tenant waits for an NBD response. This is a judgement.
const TIMEOUT: Duration = Duration::from_secs(5);
/// The tenant deletes one whenever it finds more than these.
const KEPT_MAX: usize = 4;

/// A snapshot that `snapshot create` has given out.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Snapshot {
    /// The period in which that command ran.
    pub span: Span,
    /// The name of its NBD export.
    pub export: String,
}

struct Tenant<'a> {
    harness: &'a Harness<'a>,
    subject: &'a Subject,
}

/// Uses snapshots for as long as the disk is in use.
pub(crate) fn keep_taking(harness: &Harness, subject: &Subject, mut random: Rng) {
    let tenant = Tenant { harness, subject };
    while subject.is_in_use() {
        let (phase, permit) = harness.await_permit();
        if phase == Phase::Over {
            return;
        }
        may_fail(tenant.act(&mut random));
        drop(permit);
        sleep_ms(random.u64(..600));
    }
}

/// The name of the export in a snapshot as the commands show it, unless no host has that.
fn export_of(shown: &Value) -> Option<&str> {
    shown["disks"][0]["uri"].as_str()?.splitn(4, '/').last()
}

impl Tenant<'_> {
    fn order(&self, verb: &str, flags: &[&str]) -> Result<Value> {
        let disk = &self.subject.name;
        let arguments = [&["snapshot", verb, disk], flags].concat();
        let order = Order::Other(arguments.join(" "));
        self.harness.order(disk, order, |cli| cli.json(&arguments))
    }

    fn act(&self, random: &mut Rng) -> Result<()> {
        let listed = self.order("list", &[])?;
        let listed = listed.as_array().context("no list")?;
        let Some(chosen) = random.choice(listed) else {
            return self.take(random);
        };
        let name = chosen["name"].as_str().context("no name")?;
        match random.u8(..6) {
            roll if roll == 0 || listed.len() > KEPT_MAX => {
                self.order("delete", &["--name", name]).map(drop)
            }
            1 | 2 => self.take(random),
            _ => self.read(chosen, random),
        }
    }

    fn take(&self, random: &mut Rng) -> Result<()> {
        // Names are used again, so no snapshot must be found by its name alone.
        let (name, start) = (random.u8(..12).to_string(), self.harness.now());
        let shown = self.order("create", &["--name", &name])?;
        let snapshot = Snapshot {
            span: self.harness.since(start),
            export: export_of(&shown).context("no export")?.into(),
        };
        (self.harness).record(&self.subject.name, |history| {
            history.snapshots.push(snapshot)
        });
        self.read(&shown, random)
    }

    /// Reads all of a snapshot on one of the hosts that hold it.
    fn read(&self, shown: &Value, random: &mut Rng) -> Result<()> {
        let (harness, disk) = (self.harness, &self.subject.name);
        let export = export_of(shown).context("no host has it")?;
        let index = harness.record(disk, |history| {
            history.snapshots.iter().position(|it| it.export == export)
        });
        let export = Export::Snapshot(index.context("its command was cut short")?);
        let hosts = shown["disks"][0]["hosts"].as_array().context("no hosts")?;
        let host = random
            .choice(hosts)
            .and_then(Value::as_str)
            .context("no host")?;
        let mut session = Session::open(harness, self.subject, host, export, TIMEOUT)?;
        let read = session.read_all();
        let image = session.take_record();
        harness.record(disk, |history| history.add_connection(image));
        read.map(drop)
    }
}
