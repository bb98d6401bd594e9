//! Silences a host, and has it failed over by an operator or by the controllers themselves.
//!
//! The history gets a promotion for each disk that the failover may have promoted, and a detachment for each
//! guest that it may have fenced. So every other check applies unchanged.

use std::{collections::BTreeMap, thread, time::Duration};

use anyhow::Result;
use fastrand::Rng;
use serde::Deserialize;
use tidewater_rig::{Cluster, Disk, Node, Role, StandbyMode, StandbyState, wait_until};

use super::Nemesis;
use crate::{
    attachment::{AttachmentCommand, AttachmentOrder},
    harness::{Aftermath, Harness, may_fail, sleep_ms},
    history::{Command, FaultKind, Order, Outcome, Span},
};

/// The controllers' flags in this mix. No other round keeps a host silent for as long as the first.
pub(crate) const CONTROLLER_FLAGS: [&str; 3] = [
    "--failover-after=20s",
    "--replace-standby-after=1s",
    "--scrub-interval=2s",
];
/// How long an automatic failover may take from the start of the fault.
const AUTOMATIC_TIMEOUT: Duration = Duration::from_secs(35);
/// How long the round waits for new standbys, or to remove its labels. It goes on in any case.
const SETUP_TIMEOUT: Duration = Duration::from_secs(4);

/// What `failover` prints.
#[derive(Deserialize)]
struct Printed {
    promoted: Vec<String>,
    refused: Vec<Refused>,
    fenced: Vec<String>,
}

#[derive(Deserialize)]
struct Refused {
    disk: String,
    reason: String,
}

impl Nemesis<'_> {
    /// In half of these rounds, the host's disks belong to one VM.
    pub(super) fn fail_host_over(&self, random: &mut Rng) -> Result<Aftermath> {
        self.harness.stop_operators();
        self.harness.await_stopped_operators();
        let Some(chosen) = random.choice(self.views()) else {
            return Ok(self.aftermath(None));
        };
        let node = self.cluster.node(&chosen.owner);
        let mut owned = self.views();
        owned.retain(|view| view.owner == node.name());
        self.protect(&owned);
        // A disk that is moving cannot be labelled.
        let vm = format!("vm-{}", self.harness.now());
        let wants_vm = random.bool();
        let labelled = owned
            .iter()
            .take_while(|view| wants_vm && self.label(view, &["--vm", &vm]));
        let labelled = Vec::from_iter(labelled);
        let is_vm = !labelled.is_empty();

        let kinds = [
            FaultKind::Kill,
            FaultKind::Pause,
            FaultKind::PowerCut,
            FaultKind::Partition,
        ];
        let outage = self.begin_outage(node, kinds[random.usize(..kinds.len())], random)?;
        let start = self.harness.now();
        let before = self.views();
        let strikes_controller = random.u8(..4) == 0;
        let printed = if !strikes_controller && random.u8(..4) == 0 {
            self.await_automatic_failover(node, &vm);
            None
        } else {
            self.order_failover(node, strikes_controller, random)?
        };
        // A refusal does not show that a VM's promotions never began, nor that a lost request never lands.
        let is_exact = !is_vm && !strikes_controller;
        self.file(
            node,
            self.harness.since(start),
            &before,
            printed.as_ref(),
            is_exact,
        );
        if let Some(printed) = printed.filter(|_| !strikes_controller) {
            let of_vm = |disk: &String| labelled.iter().any(|view| view.name == *disk);
            let refused = printed.refused.iter().find(|it| of_vm(&it.disk));
            if let Some((promoted, refused)) =
                printed.promoted.iter().find(|it| of_vm(it)).zip(refused)
            {
                let Refused { disk, reason } = refused;
                (self.harness)
                    .surprise(format!("{promoted} was promoted without {disk}: {reason}"));
            }
        }
        self.views();
        sleep_ms(random.u64(..4000));
        self.end_outage(outage)?;
        let aftermath = Aftermath {
            may_have_started_cold: strikes_controller,
            ..self.aftermath(None)
        };
        // An evacuation would end the moves of all disks with one label together.
        may_fail(wait_until(
            "the labels to be removed",
            SETUP_TIMEOUT,
            || {
                Ok(labelled
                    .iter()
                    .filter(|view| !self.label(view, &["--no-vm"]))
                    .count()
                    == 0)
            },
        ));
        Ok(aftermath)
    }

    fn views(&self) -> Vec<Disk> {
        let subjects = self.harness.subjects();
        (subjects
            .iter()
            .filter_map(|it| self.harness.view(&it.name).ok()))
        .collect()
    }

    fn label(&self, disk: &Disk, flags: &[&str]) -> bool {
        let set = self
            .harness
            .ask(|cli| cli.run(&[&["disk", "set", &disk.name], flags].concat()));
        set.value.is_ok()
    }

    /// Gives a sync standby to each of `disks` that has none.
    fn protect(&self, disks: &[Disk]) {
        for Disk { name, .. } in disks.iter().filter(|view| view.standby.is_none()) {
            let order = Order::Other(format!("standby add {name} --sync"));
            may_fail(
                self.harness
                    .order(name, order, |cli| cli.standby_add(name, &["--sync"])),
            );
        }
        may_fail(wait_until("the standbys", SETUP_TIMEOUT, || {
            let mut standbys = self.views().into_iter().filter_map(|view| view.standby);
            Ok(standbys.all(|standby| standby.state == StandbyState::Current))
        }));
    }

    /// Runs `failover`, and returns what it has printed if its outcome is known. A controller may be killed
    /// meanwhile.
    fn order_failover(
        &self,
        node: &Node,
        strikes_controller: bool,
        random: &mut Rng,
    ) -> Result<Option<Printed>> {
        let mut command = self
            .harness
            .cli
            .command(&["failover", "--host", node.name(), "--json"]);
        let output = thread::scope(|scope| {
            let output = scope.spawn(move || command.output());
            let controllers = Vec::from_iter(self.cluster.with_role(Role::Controller));
            if let Some(controller) = random.choice(controllers).filter(|_| strikes_controller) {
                sleep_ms(random.u64(..2000));
                let outage = self.begin_outage(controller, FaultKind::Kill, random)?;
                sleep_ms(random.u64(..2000));
                self.end_outage(outage)?;
            }
            anyhow::Ok(output.join().expect("running a command does not panic")?)
        })?;
        let is_known = matches!(output.status.code(), Some(0 | 1));
        Ok(serde_json::from_slice(&output.stdout)
            .ok()
            .filter(|_| is_known))
    }

    /// Waits until every disk that can be promoted has left `node`, and checks that no other disk has.
    fn await_automatic_failover(&self, node: &Node, vm: &str) {
        // By then no request of the host is still on its way, and the standbys have reported.
        sleep_ms(6000);
        let mut owned = self.views();
        owned.retain(|view| view.owner == node.name());
        let can_promote = |view: &Disk| {
            (view.standby.as_ref())
                .is_some_and(|it| it.mode == StandbyMode::Sync && it.other["can_promote"] == true)
        };
        let is_of_vm = |view: &Disk| view.other["vm"] == vm;
        let can_vm_leave = owned.iter().filter(|view| is_of_vm(view)).all(can_promote);
        let must_leave = |view: &Disk| can_promote(view) && (can_vm_leave || !is_of_vm(view));
        let has_left = |view: &Disk| {
            self.harness
                .view(&view.name)
                .is_ok_and(|now| now.owner != view.owner)
        };
        let left = wait_until("an automatic failover", AUTOMATIC_TIMEOUT, || {
            sleep_ms(200);
            Ok(owned.iter().filter(|view| must_leave(view)).all(has_left))
        });
        if left.is_err() || owned.iter().any(|view| !must_leave(view) && has_left(view)) {
            let now = self.views();
            (self.harness).surprise(format!(
                "an automatic failover turned {owned:?} into {now:?}"
            ));
        }
    }

    /// Records what a failover of `node` during `span` did, or may have done, to each of `disks`.
    fn file(
        &self,
        node: &Node,
        span: Span,
        disks: &[Disk],
        printed: Option<&Printed>,
        is_exact: bool,
    ) {
        let host = node.name();
        let unknown = || Outcome::Unknown(format!("the failover of {host}"));
        for disk in disks {
            let name = &disk.name;
            let refusal = printed.and_then(|it| it.refused.iter().find(|it| it.disk == *name));
            let outcome = match (printed, refusal) {
                (Some(printed), _) if printed.promoted.contains(name) => Some(Outcome::Done),
                (_, Some(refused)) if is_exact => Some(Outcome::Refused(refused.reason.clone())),
                (Some(_), None) if is_exact => None,
                _ => disk.copy_on(host).map(|_| unknown()),
            };
            let may_be_fenced = printed.is_none_or(|it| it.fenced.contains(name));
            self.harness.record(name, |history| {
                let order = Order::Promote;
                (history.commands).extend(outcome.map(|outcome| Command {
                    span,
                    order,
                    outcome,
                }));
                if may_be_fenced && !history.attachment_commands.is_empty() {
                    history.attachment_commands.push(AttachmentCommand {
                        span,
                        order: AttachmentOrder::Detach(host.into()),
                        outcome: unknown(),
                        export: None,
                    });
                }
            });
        }
    }
}

/// Counts what the controllers' logs say that they have done by themselves. No fault of this mix changes
/// a copy's data, so a scrub that finds a difference fails the run.
pub(crate) fn count_controllers_work(cluster: &Cluster, harness: &Harness) -> Result<()> {
    let kinds = [
        ("failovers", ["is to be failed over", ""]),
        (
            "failovers:automatic",
            ["is to be failed over", "since it is silent"],
        ),
        ("failovers:held", ["ReleaseHold", "by=\"failover\""]),
        ("mendings", ["RehomeStandby(Some", "by=\"mending\""]),
        ("scrubs", ["has found no difference", ""]),
    ];
    let mut counts = BTreeMap::new();
    for controller in cluster.with_role(Role::Controller) {
        for line in controller.log()?.lines() {
            for (name, words) in kinds {
                let is_match = words.iter().all(|words| line.contains(words));
                *counts.entry(name.to_owned()).or_default() += u64::from(is_match);
            }
            if line.contains("Verified {") && line.contains("by=\"scrub\"") {
                harness.surprise(format!("a scrub found a difference: {line}"));
            }
        }
    }
    harness.history.lock().controllers_work = counts;
    Ok(())
}
