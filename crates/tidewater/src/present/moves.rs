//! Moves, and the evacuations that are made of them.

use tidewater_api::units::{show_rate, show_seconds, show_size};
use tidewater_api::{Evacuation, EvacuationState, Move, MoveState};

use super::layout::{Row, cells, fields, joined, moment, or_dash, table, took};
use super::vms::{vm_note, vm_state};
use crate::output::ForPeople;

impl Row for Move {
    const HEADINGS: &[&str] = &[
        "MOVE", "DISK", "FROM", "TO", "STATE", "SENT", "LEFT", "NOTE",
    ];
    const WHEN_NONE: &str = "No moves.";

    fn cells(&self) -> Vec<String> {
        let sent = show_sent(self.bytes_sent, self.is_unheard);
        let left = show_left(
            self.bytes_remaining,
            self.is_unheard && !self.state.is_final(),
        );
        cells![
            self.id,
            self.disk,
            self.from,
            self.to,
            self.state,
            sent,
            left,
            move_note(self)
        ]
    }
}

impl ForPeople for Move {
    fn for_people(&self) -> String {
        let running = !self.state.is_final();
        let is_sending = matches!(self.state, MoveState::Copying | MoveState::Mirroring);
        fields([
            ("Move", Some(self.id.to_string())),
            (
                "Disk",
                Some(format!("{}, from {} to {}", self.disk, self.from, self.to)),
            ),
            ("State", Some(self.state.to_string())),
            ("Sent", Some(show_sent(self.bytes_sent, self.is_unheard))),
            (
                "Left",
                running.then(|| show_left(self.bytes_remaining, self.is_unheard)),
            ),
            ("Passes", Some(self.passes.to_string())),
            ("Limit", self.limit_bytes_per_second.map(show_rate)),
            (
                "Limited by",
                (self.limited_by.as_ref().map(ToString::to_string))
                    .or(is_sending.then(|| "not known".to_owned())),
            ),
            ("Took", took(self.started_at, self.ended_at)),
            ("Evacuation", self.evacuation.clone()),
            (
                "Note",
                Some(move_note(self)).filter(|note| !note.is_empty()),
            ),
        ])
    }
}

/// Returns the most useful fact about a move besides its state, or an empty string.
pub(crate) fn move_note(job: &Move) -> String {
    if job.state == MoveState::Completed {
        return format!("the guest paused for {:.1} ms", job.pause_ms);
    }
    if let Some(obstacle) = job.error.as_ref().or(job.waiting.as_ref()) {
        return obstacle.clone();
    }
    match job.state {
        MoveState::Ready if job.held => format!("held: `tidewater move complete {}`", job.id),
        MoveState::Copying | MoveState::Mirroring => {
            let copying = job.copy_bytes_per_second;
            let dirtying = job.dirty_bytes_per_second;
            let mut note = format!("copy {}, dirty {}", show_rate(copying), show_rate(dirtying));
            note.extend(
                job.seconds_left
                    .map(|left| format!(", {} to go", show_seconds(left))),
            );
            if job.throttled >= 0.01 {
                note += &format!(", guest slowed by {:.0}%", job.throttled * 100.0);
            }
            note
        }
        _ => String::new(),
    }
}

impl Row for Evacuation {
    const HEADINGS: &[&str] = &["EVACUATION", "STATE", "STARTED", "LEFT", "HOSTS"];
    const WHEN_NONE: &str = "No evacuations.";

    fn cells(&self) -> Vec<String> {
        let left = or_dash(evacuation_left(self));
        cells![
            self.id,
            self.state,
            moment(self.started_at),
            left,
            match (&self.returns, &self.vm) {
                (Some(_), _) => format!("back to {}", joined(&self.hosts)),
                (None, Some(vm)) => format!("{vm} to {}", joined(&self.hosts)),
                (None, None) => match &self.drive {
                    Some(drive) => format!("{drive} of {}", joined(&self.hosts)),
                    None => joined(&self.hosts),
                },
            }
        ]
    }
}

impl ForPeople for Evacuation {
    fn for_people(&self) -> String {
        let real = self.state != EvacuationState::Planned;
        let seeded =
            Some(self.bytes_seeded).filter(|it| real && self.vm.is_none() && *it != Some(0));
        let mut parts = vec![fields([
            (
                "Evacuation",
                Some(
                    if real {
                        &self.id
                    } else {
                        "a plan: nothing changed"
                    }
                    .into(),
                ),
            ),
            ("Returns", self.returns.clone()),
            ("Moves the VM", self.vm.clone()),
            (
                self.vm.as_ref().map_or("Hosts", |_| "To"),
                Some(joined(&self.hosts)),
            ),
            ("Only the drive", self.drive.clone()),
            ("State", real.then(|| self.state.to_string())),
            (
                "Sent",
                real.then(|| show_sent(self.bytes_sent, self.is_unheard)),
            ),
            (
                "New standbys",
                seeded.map(|it| it.map_or("unknown".to_owned(), show_size)),
            ),
            ("Left", evacuation_left(self)),
            ("Limited by", super::slowness::bottlenecks(&self.limited_by)),
            (
                "Took",
                took(self.started_at, self.ended_at).filter(|_| real),
            ),
            ("Error", self.error.clone()),
            (
                "Next",
                (real && self.is_preparing)
                    .then(|| format!("`tidewater evacuation start {}`", self.id)),
            ),
        ])];
        if real && !self.moves.is_empty() {
            parts.push(self.moves.for_people());
        } else if !self.moves.is_empty() {
            let plan = self.moves.iter().map(|job| {
                let note = job.waiting.as_deref().unwrap_or_default();
                cells![
                    job.disk,
                    job.from,
                    job.to,
                    show_size(job.bytes_remaining),
                    note
                ]
            });
            parts.push(table(&["DISK", "FROM", "TO", "TO SEND"], plan));
        }
        if !self.vms_left.is_empty() {
            let vms = self.vms_left.iter().map(|vm| {
                let note = vm_note(vm).unwrap_or_default();
                cells![vm.name, or_dash(vm.host.as_ref()), vm_state(vm), note]
            });
            parts.push(table(&["VM TO MIGRATE", "HOST", "STATE", "NOTE"], vms));
        }
        if !self.blocked.is_empty() {
            let blocked = self
                .blocked
                .iter()
                .map(|blocked| cells![blocked.disk, blocked.reason]);
            parts.push(table(&["BLOCKED", "WHY"], blocked));
        }
        if !self.unsafe_hosts.is_empty() {
            let hosts = (self.unsafe_hosts.iter()).map(|it| cells![it.host, it.reasons.join("; ")]);
            parts.push(table(&["MUST STAY ON", "WHY"], hosts));
        }
        parts.join("\n\n")
    }
}

/// Describes what an evacuation still has to move. Returns `None` once it has completed.
pub(crate) fn evacuation_left(evacuation: &Evacuation) -> Option<String> {
    let counted = |count, noun| format!("{count} {noun}{}", if count == 1 { "" } else { "s" });
    let mut text = counted(evacuation.disks_left, "disk");
    if !evacuation.vms_left.is_empty() {
        text += &format!(", {}", counted(evacuation.vms_left.len() as u64, "VM"));
    }
    if evacuation.standbys_left > 0 {
        text += &format!(", {}", counted(evacuation.standbys_left, "standby"));
    }
    text += &format!(
        ", {}",
        show_left(evacuation.bytes_remaining, evacuation.is_unheard)
    );
    let when = if evacuation.is_preparing {
        " if started now"
    } else {
        ""
    };
    text.extend(
        evacuation
            .seconds_left
            .map(|left| format!(", about {}{when}", show_seconds(left))),
    );
    (evacuation.state != EvacuationState::Completed).then_some(text)
}

/// Renders the bytes that are left. If a source has not reported, the figure is only an upper bound.
pub(crate) fn show_left(bytes: u64, is_unheard: bool) -> String {
    let bound = if is_unheard { "at most " } else { "" };
    format!("{bound}{}", show_size(bytes))
}

/// Renders the bytes that have been sent. If a source has not reported, the figure is only a lower bound.
fn show_sent(bytes: u64, is_unheard: bool) -> String {
    match (is_unheard, bytes) {
        (false, bytes) => show_size(bytes),
        (true, 0) => "unknown".to_owned(),
        (true, bytes) => format!("at least {}", show_size(bytes)),
    }
}
