//! VMs of several disks that are protected as a unit, for the mix `vms`.
//!
//! Each VM has one [`guest`], which makes one durable write at a time to any of its disks. So an image of
//! the VM must hold exactly the writes up to some number. An operator moves the disks one by one, moves
//! the standbys and verifies them, while a reader keeps taking images.

mod guest;
pub mod history;
mod images;

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{sync::Arc, thread, time::Duration};

use anyhow::{Context, Error, Result, bail, ensure};
use fastrand::Rng;
use rustls::ClientConfig;
use serde_json::Value;
use tidewater_rig::{CliError, Disk, StandbyState, wait_for};

use self::history::VmHistory;
use crate::{
    harness::{Aim, Harness, Phase, may_fail, sleep_ms},
    history::{FaultKind, RECOVERY, Recovery, Time},
    nbd::{Client, tls_config},
};

/// How long a request may go unanswered before its connection is given up.
const TIMEOUT: Duration = Duration::from_secs(5);

/// One VM under test.
struct Vm<'a> {
    harness: &'a Harness<'a>,
    name: String,
    /// Each disk's name, and the certificates of its guest.
    disks: Vec<(String, Option<Arc<ClientConfig>>)>,
    is_over: AtomicBool,
}

/// Makes a VM, and keeps it under load until the run ends.
pub(crate) fn operate(harness: &Harness, name: &str, mut random: Rng) -> Result<()> {
    let disk = |index| {
        let disk = format!("{name}-{index}");
        certificates(harness, &disk).map(|tls| (disk, tls))
    };
    let vm = Vm {
        harness,
        name: name.into(),
        disks: (0..random.usize(2..=4)).map(disk).collect::<Result<_>>()?,
        is_over: false.into(),
    };
    vm.create(&mut random)?;
    thread::scope(|scope| {
        let (writer, reader) = (random.fork(), random.fork());
        scope.spawn(|| guest::keep_writing(&vm, writer));
        scope.spawn(|| images::keep_taking(&vm, reader));
        let mut proven = None;
        loop {
            let (phase, _permit) = harness.await_permit();
            match phase {
                Phase::Over => break,
                Phase::Recovering(aftermath)
                    if proven.replace(aftermath.ended) != Some(aftermath.ended) =>
                {
                    vm.prove_recovery(aftermath.ended);
                }
                Phase::Working => may_fail(vm.give_command(&mut random)),
                _ => {}
            }
            sleep_ms(random.u64(100..1500));
        }
        vm.is_over.store(true, Relaxed);
    });
    Ok(())
}

fn certificates(harness: &Harness, disk: &str) -> Result<Option<Arc<ClientConfig>>> {
    let directory = (harness.issuer)(disk)?;
    directory
        .map(|directory| tls_config(&directory))
        .transpose()
}

impl Vm<'_> {
    /// Creates the disks and protects them. The first faults may already have begun.
    fn create(&self, random: &mut Rng) -> Result<()> {
        let (name, host) = (&self.name, self.harness.any_host(random));
        let sync = if random.bool() { "--sync" } else { "" };
        let (mut made, mut is_unknown) = (0, false);
        wait_for("the VM to be made", 3 * RECOVERY, || {
            for (disk, _) in &self.disks[made..] {
                self.ensure_made(disk, host, &mut is_unknown)?;
                (made, is_unknown) = (made + 1, false);
            }
            self.run(&format!("vm protect {name} {sync}")).map(drop)
        })
    }

    /// Creates `disk`, or finds out what has become of an earlier try whose outcome `is_unknown`.
    ///
    /// A cold start of the registry gives up a creation of which the host has no trace. An alert must then say
    /// so, and the disk is deleted.
    fn ensure_made(&self, disk: &str, host: &str, is_unknown: &mut bool) -> Result<()> {
        let Ok(shown) = self.run(&format!("disk show {disk}")) else {
            let vm = &self.name;
            let create = format!("disk create {disk} --size 4M --host {host} --vm {vm}");
            let is_refusal = |error: &Error| error.downcast_ref().is_some_and(CliError::is_refusal);
            return (self.run(&create).map(drop)).inspect_err(|it| *is_unknown |= !is_refusal(it));
        };
        if shown["serving"] == true {
            return Ok(());
        }
        let alerts = self.harness.ask(|cli| cli.alerts()).value?;
        let mut about_it = alerts.iter().filter(|it| it.disk.as_deref() == Some(disk));
        if *is_unknown
            && self.may_have_started_cold()
            && about_it.any(|it| it.kind == "copy_missing")
        {
            self.run(&format!("disk delete {disk} --force"))?;
        }
        bail!("its creation has not ended: {shown}, while the alerts are {alerts:?}")
    }

    /// Whether a fault that has ended may have struck the registry.
    fn may_have_started_cold(&self) -> bool {
        let history = self.harness.history.lock();
        history.faults.iter().any(|fault| {
            fault.kind != FaultKind::ClockJump
                && (fault.node.as_ref()).is_none_or(|node| history.registry_hosts.contains(node))
        })
    }

    fn run(&self, line: &str) -> Result<Value> {
        let words = Vec::from_iter(line.split_whitespace());
        Ok(self.harness.ask(|cli| cli.json(&words)).value?)
    }

    fn record<T>(&self, add: impl FnOnce(&mut VmHistory) -> T) -> T {
        add(self
            .harness
            .history
            .lock()
            .vms
            .entry(self.name.clone())
            .or_default())
    }

    fn connect(&self, host: &str, export: &str, tls: Option<&Arc<ClientConfig>>) -> Result<Client> {
        let address = self.harness.hosts.get(host).context("no such host")?;
        Client::connect(*address, export, tls, TIMEOUT)
    }

    /// Gives one random command. No disk goes to the standbys' host, since that would be a promotion.
    fn give_command(&self, random: &mut Rng) -> Result<()> {
        let views = self.views()?;
        let to = self.harness.any_host(random);
        let standbys = || views.iter().filter_map(|view| view.standby.as_ref());
        let is_rehoming =
            standbys().any(|it| it.other.get("moving_to").is_some_and(Value::is_string));
        match random.u8(..4) {
            0 => self
                .run(&format!(
                    "disk verify {}",
                    views[random.usize(..views.len())].name
                ))
                .map(drop),
            _ if is_rehoming || standbys().any(|standby| standby.host == to) => Ok(()),
            1 => self
                .run(&format!("vm protect {} --to {to}", self.name))
                .map(drop),
            _ => {
                for view in views.iter().filter(|view| view.owner != to) {
                    let (disk, from) = (view.name.clone(), view.owner.clone());
                    self.harness.offer(Aim::Handoff {
                        disk,
                        from,
                        to: to.into(),
                    });
                    self.run(&format!("move start {} --to {to} --wait", view.name))?;
                    self.record(|history| history.moves += 1);
                    sleep_ms(random.u64(..600));
                }
                Ok(())
            }
        }
    }

    /// Records whether the common point gets a write from after the faults in time.
    fn prove_recovery(&self, ended: Time) {
        let elapsed = Duration::from_micros(self.harness.now() - ended);
        let left = RECOVERY.saturating_sub(elapsed);
        let proof = wait_for("a new common point", left, || self.ensure_recovered(ended));
        let span = self.harness.since(ended);
        self.harness.history.lock().recoveries.push(Recovery {
            span,
            disk: Some(self.name.clone()),
            still_wrong: proof.err().map(|error| format!("{error:#}")),
        });
    }

    /// Brings the disks together, if a fault has interrupted their moves, and then checks the standbys.
    fn ensure_recovered(&self, ended: Time) -> Result<()> {
        let views = self.views()?;
        let to = &views[0].owner;
        for view in views.iter().filter(|view| view.owner != *to) {
            self.run(&format!("move start {} --to {to} --wait", view.name))?;
        }
        for view in &views {
            let state = view.standby.as_ref().map(|standby| standby.state);
            ensure!(
                state == Some(StandbyState::Current),
                "the standby is stuck: {view:?}"
            );
        }
        self.record(|history| {
            ensure!(
                history.has_image_of_write_after(ended),
                "no image is new. The last write is {:?}, the last image was taken in {:?}, and the last \
                 failure to take one is {:?}",
                history.writes.last(),
                history.images.last().map(|image| image.span),
                history.failures.last(),
            );
            Ok(())
        })
    }

    fn views(&self) -> Result<Vec<Disk>> {
        let view = |(disk, _): &(String, _)| Ok(self.harness.ask(|cli| cli.disk(disk)).value?);
        self.disks.iter().map(view).collect()
    }
}
