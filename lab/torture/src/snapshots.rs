//! A tenant who takes snapshots, reads and clones them, and deletes them, while the disk's operator moves and promotes it.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tidewater_rig::Disk;

use crate::{
    harness::{Harness, Phase, Subject, may_fail, sleep_ms},
    history::{Export, Order, Span, Time},
    operator::subject,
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
    /// The name that the tenant gave it.
    pub name: String,
    /// Whether the tenant has tried to delete it.
    pub may_be_deleted: bool,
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

/// Fails if a snapshot from `before` has vanished, or if the disk's owner or standby lacks one and no alert says so.
///
/// A registry that has gone back may have forgotten a snapshot that no copy holds any more.
pub(crate) fn ensure_no_silent_loss(harness: &Harness, view: &Disk, before: Time) -> Result<()> {
    let disk = &view.name;
    let listed: Vec<Value> = (harness.ask(|cli| cli.json(&["snapshot", "list", disk]))).value?;
    let alerts = harness.ask(|cli| cli.alerts()).value?;
    let is_alerted = |host: &str| {
        let copy = format!("the copy of {disk} on {host} ");
        alerts.iter().any(|it| match &*it.kind {
            "snapshot_lost" => it.message.starts_with(&copy),
            "copy_differs" => it.disk.as_ref() == Some(disk),
            _ => false,
        })
    };
    let restored = harness.history.lock().restores().last().map(|it| it.end);
    let taken = harness.record(disk, |history| history.snapshots.clone());
    for kept in (taken.iter()).filter(|it| !it.may_be_deleted && it.span.end < before) {
        let Some(shown) = listed.iter().find(|it| it["name"] == *kept.name) else {
            ensure!(restored > Some(kept.span.start), "{kept:?} has vanished");
            continue;
        };
        let hosts = shown["disks"][0]["hosts"].as_array().context("no hosts")?;
        let lacks = |host: &&String| hosts.iter().all(|it| it != *host);
        // A standby gets its snapshots from the owner.
        let standby = view.standby.iter().map(|it| &it.host);
        if let Some(host) = [&view.owner].into_iter().chain(standby).find(lacks) {
            ensure!(
                is_alerted(host),
                "{host} lacks {shown}, and no alert says so"
            );
        }
    }
    Ok(())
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
        self.harness.order(disk, order, |cli| match verb {
            "create" => cli.snapshot_create(&arguments[2..]),
            _ => cli.json(&arguments),
        })
    }

    fn act(&self, random: &mut Rng) -> Result<()> {
        let listed = self.order("list", &[])?;
        let listed = listed.as_array().context("no list")?;
        let Some(chosen) = random.choice(listed) else {
            return self.take(random);
        };
        let name = chosen["name"].as_str().context("no name")?;
        match random.u8(..8) {
            roll if roll == 0 || listed.len() > KEPT_MAX => {
                self.harness.record(&self.subject.name, |history| {
                    let named = history.snapshots.iter_mut().filter(|it| it.name == name);
                    named.for_each(|it| it.may_be_deleted = true);
                });
                self.order("delete", &["--name", name]).map(drop)
            }
            1 | 2 => self.take(random),
            3 => self.clone(name, random),
            _ => self.read(chosen, random),
        }
    }

    fn take(&self, random: &mut Rng) -> Result<()> {
        // A command that was cut short may take effect later, so no name is used twice.
        let (name, start) = (format!("{:x}", random.u64(..)), self.harness.now());
        let shown = self.order("create", &["--name", &name])?;
        let snapshot = Snapshot {
            span: self.harness.since(start),
            export: export_of(&shown).context("no export")?.into(),
            name,
            may_be_deleted: false,
        };
        (self.harness).record(&self.subject.name, |history| {
            history.snapshots.push(snapshot)
        });
        self.read(&shown, random)
    }

    /// Makes a new disk from the snapshot `name`, and files its image as one of that snapshot.
    fn clone(&self, name: &str, random: &mut Rng) -> Result<()> {
        let (harness, disk) = (self.harness, &self.subject.name);
        let index = harness.record(disk, |history| {
            history.snapshots.iter().position(|it| it.name == name)
        });
        let export = Export::Snapshot(index.context("its command was cut short")?);
        let new = format!("{disk}-clone-{:x}", random.u32(..));
        let (new, host) = (
            subject(harness, new, self.subject.layout)?,
            harness.any_host(random),
        );
        let create = [
            "disk",
            "create",
            &new.name,
            "--from",
            disk,
            "--snapshot",
            name,
            "--host",
            host,
        ];
        if harness.ask(|cli| cli.run(&create)).value.is_ok()
            && let Ok(mut session) = Session::open(harness, &new, host, Export::Recovered, TIMEOUT)
        {
            may_fail(session.read_all());
            let mut image = session.take_record();
            image.export = export;
            harness.record(disk, |history| history.add_connection(image));
        }
        let delete = ["disk", "delete", &new.name, "--force"];
        Ok(harness.ask(|cli| cli.run(&delete)).value?)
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
