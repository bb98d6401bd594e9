//! Counts how much happened in a run, because a run in which too little happened proves nothing.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    iter::Sum,
    str::FromStr,
};

use anyhow::Context;
use tidewater_rig::MoveState;

use super::{
    attachments::{Attachments, FenceCause},
    restores::Restores,
};
use crate::attachment::AttachmentOrder;
use crate::history::{
    Action, Answer, Connection, DiskHistory, Export, Fault, FaultKind, History, NEVER, Order,
    Outcome, SECTORS, Span,
};
use crate::vms::history::VmHistory;

/// The number of events of each kind, by name. It can be parsed from `NAME=COUNT,...`.
#[derive(Clone, Debug, Default)]
pub struct Counts(BTreeMap<String, u64>);

impl Counts {
    /// The counts that every run must reach, however short it is.
    pub fn least() -> Self {
        let least = "writes=1000,flushes=100,reads=100,writes-refused=10,handoffs=5,\
                     standby-images=5,promotions=1,fences=1,faults=3,power-cuts=1";
        least.parse().expect("it is well formed")
    }

    /// Like [`Counts::least`], for a run that has VMs instead of single disks.
    pub fn least_for_vms() -> Self {
        let least = "vm-writes=1000,vm-images=20,vm-moves=2,faults=3,power-cuts=1";
        least.parse().expect("it is well formed")
    }

    /// Like [`Counts::least`], for a run that has rollouts.
    pub fn least_for_rollouts() -> Self {
        let least = "writes=1000,handoffs=5,patches=4,rollouts=1,faults=3";
        least.parse().expect("it is well formed")
    }

    /// The same counts, except the one of this name.
    pub fn without(mut self, name: &str) -> Self {
        self.0.remove(name);
        self
    }

    /// Counts the events in a history.
    pub fn of(history: &History) -> Self {
        let mut counts = Self::default();
        // A fault that is only assumed never ends.
        let faults: Vec<_> = history
            .faults
            .iter()
            .filter(|fault| fault.span.end != NEVER)
            .collect();
        for fault in &faults {
            let is_cut = matches!(
                fault.kind,
                FaultKind::PowerCut | FaultKind::RegistryPowerCut
            );
            counts.add(&format!("faults:{:?}", fault.kind), 1);
            if fault.kind == FaultKind::RegistryRolledBack {
                continue;
            }
            counts.add("faults", 1);
            counts.add("faults:aimed", fault.detail.contains("aimed").into());
            counts.add(
                "faults:at-crash-points",
                fault.detail.starts_with("at ").into(),
            );
            counts.add(
                "faults:at-commits",
                fault.detail.starts_with("at batch-after-commit").into(),
            );
            counts.add(
                "faults:stalled-lanes",
                fault.detail.contains("-lane").into(),
            );
            counts.add(
                "faults:late-peers",
                fault.detail.contains("late peer").into(),
            );
            if fault.kind.destroys_storage() || fault.kind.replaces_registry() {
                let is_other = |other: &&&Fault| {
                    other.node != fault.node && other.kind != FaultKind::ClockJump
                };
                let is_combined = faults
                    .iter()
                    .filter(is_other)
                    .any(|other| other.span.overlaps(fault.span));
                counts.add("faults:losses-during-others", is_combined.into());
            }
            counts.add("rollbacks", fault.kind.is_rollback().into());
            counts.add("power-cuts", is_cut.into());
        }
        counts.add("lanes", history.lanes_seen);
        (history.controllers_work.iter()).for_each(|(name, count)| counts.add(name, *count));
        for rollout in history.rollouts.values() {
            let is_completed = (rollout.sightings.iter()).any(|it| it.value.state == "completed");
            counts.add("rollouts", is_completed.into());
            counts.add("patches", rollout.patches.len() as u64);
        }
        (history.rebalancings.iter()).for_each(|_| counts.add("rebalancings", 1));
        for vm in history.vms.values() {
            counts.add_vm(vm, &faults);
        }
        for revert in &history.reverts {
            counts.add("reverts", revert.value.is_confirmed.into());
            counts.add("reverts:early-reads", (!revert.value.is_confirmed).into());
        }
        let restores = Restores::new(history);
        for disk in history.disks.values() {
            counts.add("disks", 1);
            counts.add("snapshots", disk.snapshots.len() as u64);
            counts.add("disks:2TiB", (disk.size_bytes >= 2 << 40).into());
            counts.add("disks:written-off", disk.written_off.is_some().into());
            for backup in disk.backups.iter().filter(|backup| backup.since.is_some()) {
                let unmarked = backup.unmarked.iter().map(|range| range.len() as u64);
                counts.add("backups:unmarked-sectors", unmarked.sum());
                counts.add("backups:changes-lost", (!backup.is_incremental).into());
            }
            counts.add_commands(disk, &faults);
            counts.add_attachments(disk, history, &faults, &restores);
            disk.connections
                .iter()
                .for_each(|connection| counts.add_requests(connection));
        }
        counts
    }

    /// Counts the images of a VM that differ from the one before, since the others prove nothing new.
    fn add_vm(&mut self, vm: &VmHistory, faults: &[&Fault]) {
        self.add("vms", 1);
        self.add("vm-writes", vm.writes.len() as u64);
        self.add("vm-moves", vm.moves);
        for same in (vm.images).chunk_by(|one, next| one.value.disks == next.value.disks) {
            let is_struck = |span| {
                faults
                    .iter()
                    .any(|it| it.kind != FaultKind::ClockJump && it.span.overlaps(span))
            };
            self.add("vm-images", 1);
            self.add(
                "vm-images:recovered",
                same.iter().any(|it| it.value.is_recovered).into(),
            );
            self.add(
                "vm-images:from-exports",
                same.iter().any(|it| !it.value.is_recovered).into(),
            );
            self.add(
                "vm-images:during-faults",
                same.iter().any(|it| is_struck(it.span)).into(),
            );
        }
    }

    fn add_commands(&mut self, disk: &DiskHistory, faults: &[&Fault]) {
        for (name, state) in [
            ("handoffs", MoveState::Completed),
            ("aborts", MoveState::Aborted),
        ] {
            let ended = disk.moves.iter().filter(|seen| seen.value.state == state);
            self.add(
                name,
                ended
                    .map(|seen| &seen.value.id)
                    .collect::<BTreeSet<_>>()
                    .len() as u64,
            );
        }
        self.add(
            "handoffs:evacuated-to-standby",
            evacuations_to_standby(disk),
        );
        self.add(
            "lag-alerts",
            disk.lag_alerts.iter().filter(|seen| seen.value).count() as u64,
        );
        for command in disk
            .commands
            .iter()
            .filter(|command| command.outcome == Outcome::Done)
        {
            match &command.order {
                Order::Promote => {
                    let before = disk
                        .views
                        .iter()
                        .rfind(|view| view.span.end < command.span.start);
                    let owner = before.map(|view| &view.value.owner);
                    let mut during = faults
                        .iter()
                        .filter(|fault| fault.span.overlaps(command.span));
                    self.add("promotions", 1);
                    self.add(
                        "promotions:under-faults",
                        during.clone().next().is_some().into(),
                    );
                    let was_struck = during.any(|fault| fault.node.as_ref() == owner);
                    self.add("promotions:owner-struck", was_struck.into());
                }
                Order::Verify => self.add("verifies", 1),
                Order::Other(what) if what.starts_with("evacuate") => self.add("evacuations", 1),
                Order::Return(_) => self.add("returns", 1),
                Order::AwaitSafe(_) => self.add("safe-hosts", 1),
                Order::Prepare(_) => self.add("preparations", 1),
                Order::ForceStart => self.add("forced-starts", 1),
                Order::Waive => self.add("waivers", 1),
                _ => {}
            }
        }
    }

    /// A fence counts only once an exit status or the answer to a later guest has proved it.
    fn add_attachments(
        &mut self,
        disk: &DiskHistory,
        history: &History,
        faults: &[&Fault],
        restores: &Restores,
    ) {
        let attachments = Attachments::new(disk, history, restores);
        self.add("attachments", attachments.all.len() as u64);
        for fence in attachments
            .all
            .iter()
            .filter_map(|attachment| attachment.fence)
        {
            let name = match fence.cause {
                FenceCause::Forced => "fences:forced",
                FenceCause::HandedOver => "fences:by-handover",
                FenceCause::Overtaken => "fences:seen-by-a-guest",
                FenceCause::Replaced => continue,
            };
            let moment = Span {
                start: fence.since,
                end: fence.since,
            };
            let is_under_fault = faults.iter().any(|fault| fault.span.contains(moment));
            self.add("fences", 1);
            self.add(name, 1);
            self.add("fences:under-faults", is_under_fault.into());
        }
        for command in &disk.attachment_commands {
            let name = match (&command.order, &command.outcome) {
                (AttachmentOrder::Attach(..), Outcome::Refused(_)) => "attaches-refused",
                (AttachmentOrder::HandOver(_), Outcome::Done) => "handovers",
                (AttachmentOrder::HandOver(_), Outcome::Refused(_)) => "handovers-refused",
                (AttachmentOrder::Detach(_), Outcome::Done) => "detaches",
                (AttachmentOrder::Delete, Outcome::Refused(_)) => "deletes-refused",
                _ => continue,
            };
            self.add(name, 1);
        }
        for connection in &disk.connections {
            let attachment = attachments.of(connection);
            let fence = attachment.and_then(|attachment| attachment.fence);
            if let Some(attachment) = attachment {
                let early = connection.requests.iter().filter(|request| {
                    request.needs_the_holder() && request.span.start < attachment.may_hold_from
                });
                self.add("requests-before-handovers", early.count() as u64);
            }
            let requests = connection.requests.iter();
            let writes = requests.filter(|request| matches!(request.action, Action::Write { .. }));
            let (name, count) = if attachment.is_some() {
                let is_fenced = |sent| fence.is_some_and(|fence| fence.since < sent);
                (
                    "writes-after-fences",
                    writes.filter(|write| is_fenced(write.span.start)).count(),
                )
            } else {
                let is_attached = |span| attachments.attached_around(span).is_some();
                (
                    "writes-plain-while-attached",
                    writes.filter(|write| is_attached(write.span)).count(),
                )
            };
            self.add(name, count as u64);
        }
    }

    fn add_requests(&mut self, connection: &Connection) {
        let [
            mut writes,
            mut refused,
            mut flushes,
            mut reads,
            mut sectors_read,
        ] = [0; 5];
        for request in &connection.requests {
            match (&request.action, request.answer) {
                (Action::Write { .. }, Answer::Done) => writes += 1,
                (Action::Write { .. }, Answer::Error(_)) => refused += 1,
                (Action::Flush, Answer::Done) => flushes += 1,
                (Action::Read { sectors, .. }, Answer::Done) => {
                    reads += 1;
                    sectors_read += sectors.len() as u64;
                }
                _ => {}
            }
        }
        let abandoned = connection
            .requests
            .iter()
            .filter(|request| request.answer == Answer::Abandoned);
        self.add("deep-queues-abandoned", (abandoned.count() >= 100).into());
        self.add("writes", writes);
        self.add("writes-refused", refused);
        self.add("flushes", flushes);
        self.add("reads", reads);
        let is_whole = sectors_read >= SECTORS.into();
        match connection.export {
            Export::Frozen => self.add("standby-images", is_whole.into()),
            Export::Recovered => self.add("recovered-images", is_whole.into()),
            Export::Snapshot(_) => self.add("snapshot-images", is_whole.into()),
            Export::Backup(_) => self.add("backups", is_whole.into()),
            Export::Follow | Export::Attached(_) | Export::Copy => {}
        }
    }

    fn add(&mut self, name: &str, count: u64) {
        *self.0.entry(name.into()).or_default() += count;
    }

    /// Describes each count that is below its value in `targets`.
    pub fn shortfalls(&self, targets: &Self) -> Vec<String> {
        let shortfall = |(name, target): (&String, &u64)| {
            let count = self.0.get(name).unwrap_or(&0);
            (count < target).then(|| format!("{count} {name}, of {target}"))
        };
        targets.0.iter().filter_map(shortfall).collect()
    }
}

/// Counts the completed moves of evacuations that went to the host on which the disk's standby was
/// last seen while their source was the owner.
fn evacuations_to_standby(disk: &DiskHistory) -> u64 {
    let mut counted = BTreeSet::new();
    let completed = disk.moves.iter().filter(|seen| {
        seen.value.state == MoveState::Completed
            && (seen.value.other.get("evacuation")).is_some_and(|id| id.is_string())
            && counted.insert(&seen.value.id)
    });
    let to_standby = completed.filter(|seen| {
        let mut earlier = (disk.views.iter()).filter(|view| view.span.end < seen.span.start);
        let last = earlier.rfind(|view| view.value.owner == seen.value.from);
        let standby = last.and_then(|view| view.value.standby.as_ref());
        standby.map(|standby| &standby.host) == seen.value.to.as_ref()
    });
    to_standby.count() as u64
}

/// `NAME=N,...`
impl FromStr for Counts {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let entry = |entry: &str| {
            let (name, count) = entry.split_once('=').context("a count is written NAME=N")?;
            Ok((name.into(), count.parse()?))
        };
        text.split(',')
            .map(entry)
            .collect::<anyhow::Result<_>>()
            .map(Self)
    }
}

impl<'a> Sum<&'a Self> for Counts {
    fn sum<I: Iterator<Item = &'a Self>>(all: I) -> Self {
        let mut total = Self::default();
        all.flat_map(|counts| &counts.0)
            .for_each(|(name, count)| total.add(name, *count));
        total
    }
}

impl fmt::Display for Counts {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        self.0
            .iter()
            .try_for_each(|(name, count)| writeln!(out, "{count:>10} {name}"))
    }
}
