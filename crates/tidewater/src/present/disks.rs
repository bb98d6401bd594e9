//! Disks, their copies and their standbys.

use tidewater_api::units::{show_seconds, show_size};
use tidewater_api::{
    AttachmentState, Disk, Filling, RecoveredFrom, Standby, StandbyState, Verification, Waiting,
};
use tidewater_ownership::Provisioning;
use tidewater_ownership::{HostName, Mode};

use super::disk_io::limits;
use super::layout::{Row, cells, fields, joined, moment, or_dash, table};
use crate::output::ForPeople;

impl Row for Disk {
    const HEADINGS: &[&str] = &[
        "DISK",
        "SIZE",
        "USED",
        "OWNER",
        "EPOCH",
        "STATE",
        "VM",
        "STANDBY",
        "PROMOTABLE",
    ];
    const MINOR: &[&str] = &["EPOCH"];
    const WHEN_NONE: &str = "No disks.";

    fn cells(&self) -> Vec<String> {
        cells![
            self.name,
            show_size(self.size_bytes),
            if self.is_allocation_unknown {
                "unknown".to_owned()
            } else {
                show_size(self.allocated_bytes)
            },
            self.owner,
            self.epoch,
            disk_state(self),
            or_dash(self.vm.as_ref()),
            or_dash(self.standby.as_ref().map(standby)),
            or_dash(self.standby.as_ref().map(promotable)),
        ]
    }
}

impl ForPeople for Disk {
    fn for_people(&self) -> String {
        let size = show_size(self.size_bytes);
        let used = match self.is_allocation_unknown {
            true => "an unknown part".to_owned(),
            false => show_size(self.allocated_bytes),
        };
        let listed = |hosts: &[HostName]| {
            let names: Vec<_> = hosts.iter().map(HostName::as_str).collect();
            (!names.is_empty()).then(|| names.join(", "))
        };
        let writer = (self.writer.as_ref()).map_or("any client".to_owned(), |host| {
            format!("only the guest on {host}")
        });
        let origin = self.recovered_from.as_ref().map(recovered_from);
        let summary = fields([
            ("Disk", Some(format!("{}, {}", self.name, disk_state(self)))),
            (
                "Size",
                Some(match self.provisioning {
                    Provisioning::Thin => format!("{size}, of which {used} is allocated"),
                    Provisioning::Sparse => format!("{size}, sparse, of which {used} is allocated"),
                    Provisioning::Thick => format!("{size}, thick, of which {used} is allocated"),
                }),
            ),
            (
                "Owner",
                Some(format!("{}, at epoch {}", self.owner, self.epoch)),
            ),
            (
                "Unserved",
                self.unserved.clone().filter(|_| self.waiting.is_none()),
            ),
            ("Checksums", self.unchecked_bytes.map(checksums)),
            ("Waiting", self.waiting.as_ref().map(waiting)),
            ("Reverting to", self.reverting_to.clone()),
            ("Filling", self.filling.as_ref().map(filling)),
            (
                "For guests",
                Some(format!("tidewater disk attach {} --host HOST", self.name)),
            ),
            ("For tools", Some(self.attach_uri.clone())),
            ("Holder", self.holder.as_ref().map(attachment)),
            ("Successor", self.successor.as_ref().map(attachment)),
            ("May write", Some(writer)),
            ("Fenced on", listed(&self.fenced)),
            ("Guest errors on", listed(&self.failing_guests)),
            ("VM", self.vm.clone()),
            (
                "Serial",
                Some(self.serial.clone()).filter(|it| !it.is_empty() && it != self.name.as_str()),
            ),
            ("Limits", limits(self.limits)),
            ("Move", self.moving.map(|id| id.to_string())),
            ("Standby", self.standby.as_ref().map(standby)),
            ("Promotable", self.standby.as_ref().map(promotable)),
            (
                "Scrubbed",
                (self.standby.as_ref()).and_then(|it| it.scrubbed_at.map(moment)),
            ),
            ("Made from", origin),
        ]);
        let copies = self.copies.iter().map(|copy| {
            let problem = copy.problem.as_deref().unwrap_or_default();
            cells![
                copy.host,
                copy.role,
                copy.epoch,
                copy.uri,
                copy.path.display(),
                problem
            ]
        });
        let leftovers = self.leftovers.iter().map(|image| {
            let size = (image.allocated_bytes).map_or("an unknown space".to_owned(), show_size);
            let note = match image.is_discarded {
                true => format!("takes {size} until its host deletes it"),
                false => format!("takes {size} until it expires or is discarded"),
            };
            cells![image.host, "leftover", "-", "-", image.path.display(), note]
        });
        format!(
            "{summary}\n\n{}",
            table(
                &["HOST", "ROLE", "EPOCH", "URI", "PATH", ""],
                copies.chain(leftovers)
            )
        )
    }
}

fn checksums(unchecked_bytes: u64) -> String {
    match unchecked_bytes {
        0 => "complete".to_owned(),
        bytes => format!("still missing for {}", show_size(bytes)),
    }
}

fn disk_state(disk: &Disk) -> &'static str {
    match (disk.moving, disk.serving) {
        _ if disk.waiting.is_some() => "waiting",
        _ if disk.filling.is_some() => "filling",
        _ if disk.unserved.is_some() => "not serving",
        _ if !disk.failing_guests.is_empty() => "a guest gets errors",
        (Some(_), _) => "moving",
        (None, true) => "serving",
        (None, false) => "not serving",
    }
}

fn filling(filling: &Filling) -> String {
    let [copied, left] = [filling.bytes_copied, filling.bytes_remaining].map(show_size);
    match &filling.error {
        Some(error) => format!("will try again: {error}"),
        None => format!("{copied} copied, {left} left"),
    }
}

fn waiting(wait: &Waiting) -> String {
    let subject = match &wait.hosts[..] {
        [] => "an operator".to_owned(),
        hosts => joined(hosts),
    };
    let mut text = format!(
        "for {subject}, because {}. `{}` ends the wait",
        wait.reason, wait.command
    );
    for copy in &wait.candidates {
        let (host, epoch, sequence) = (&copy.host, copy.epoch, copy.sequence);
        text += &format!(". {host} could serve from epoch {epoch}, sequence {sequence}");
    }
    text
}

/// Describes the copy and the moment that a disk or a VM was recovered from.
pub(super) fn recovered_from(from: &RecoveredFrom) -> String {
    let age = match (from.age_seconds, from.point_taken_at) {
        _ if from.is_unfinished => "which may be incomplete. Check the file system".to_owned(),
        _ if from.may_be_overtaken => {
            "which may have taken writes after its standby was promoted, and so may match \
                     no point of the disk. Check the file system"
                .to_owned()
        }
        (Some(age), _) => format!("as the disk was at most {} ago", show_seconds(age)),
        (None, Some(at)) => format!("dated {}", moment(at)),
        (None, None) => "of unknown age".to_owned(),
    };
    format!("the {} copy on {}, {age}", from.role, from.host)
}

fn standby(standby: &Standby) -> String {
    let mode = if standby.mode == Mode::Sync {
        "sync"
    } else {
        "async"
    };
    let progress = match standby.state {
        StandbyState::Seeding => "no recovery point yet".to_owned(),
        _ if standby.lag_is_known => format!("lag {}", show_seconds(standby.lag_seconds)),
        _ => "lag unknown".to_owned(),
    };
    let mut text = format!("{} ({mode}, {}, {progress})", standby.host, standby.state);
    text.extend(
        standby
            .moving_to
            .as_ref()
            .map(|host| format!(", moving to {host}")),
    );
    text.extend(standby.error.as_ref().map(|error| format!(": {error}")));
    text
}

fn promotable(standby: &Standby) -> String {
    match &standby.promotion_obstacle {
        None => "yes".to_owned(),
        Some(obstacle) => format!("no: {obstacle}"),
    }
}

impl ForPeople for Verification {
    fn for_people(&self) -> String {
        if self.compared.is_empty() {
            return format!(
                "{} has no second copy that should equal its owner's. No damaged block was found.",
                self.disk
            );
        }
        let rows = self.compared.iter().map(|copy| {
            cells![
                copy.host,
                show_size(copy.bytes_compared),
                show_size(copy.bytes_different)
            ]
        });
        table(&["HOST", "COMPARED", "DIFFERENT"], rows)
    }
}

fn attachment(state: &AttachmentState) -> String {
    let process = match state.process.as_deref() {
        None => "no process".to_owned(),
        Some("remote") => "used over TCP".to_owned(),
        Some(pid) => format!("process {pid}"),
    };
    let ended = (state.ended_run).map_or_else(String::new, |name| format!(", ended as {name}"));
    format!("{}, run {}, {process}{ended}", state.host, state.run)
}
