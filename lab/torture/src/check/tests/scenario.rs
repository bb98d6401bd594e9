//! Builds small histories one event at a time, for the checker's tests.

use serde_json::json;

use crate::check::{Breach, check};
use crate::history::{
    Action, Answer, Command, Connection, Content, DiskHistory, Export, Export::Follow, Fault,
    FaultKind, History, Order, Outcome, Request, Seen, Span, Time,
};

/// A history of one disk in which each event ends before the next begins.
#[derive(Default)]
pub(super) struct Scenario {
    pub history: History,
    pub now: Time,
}

impl Scenario {
    /// Adds a stale copy to the last view.
    pub(super) fn with_stale_copy(&mut self, host: &str) {
        self.with_copy(host, "stale");
    }

    /// Adds a copy to the last view.
    pub(super) fn with_copy(&mut self, host: &str, role: &str) {
        let copy = json!({"host": host, "role": role, "epoch": 0, "uri": "", "path": ""});
        let view = self.disk().views.last_mut().unwrap();
        view.value
            .copies
            .push(serde_json::from_value(copy).unwrap());
    }

    /// Records an evacuation that another disk's operator ordered.
    pub(super) fn evacuate(&mut self, host: &str) {
        let span = self.tick();
        let order = Order::Other(format!("evacuate {host}"));
        let other = self.history.disks.entry("other".into()).or_default();
        other.commands.push(Command {
            span,
            order,
            outcome: Outcome::Done,
        });
    }

    pub(super) fn tick(&mut self) -> Span {
        self.now += 10;
        Span {
            start: self.now,
            end: self.now + 5,
        }
    }

    pub(super) fn disk(&mut self) -> &mut DiskHistory {
        self.history.disks.entry("db".into()).or_default()
    }

    pub(super) fn open(&mut self, host: &str, export: Export) -> usize {
        let host = host.into();
        let span = self.tick();
        self.disk().connections.push(Connection {
            host,
            export,
            span,
            requests: Vec::new(),
        });
        self.disk().connections.len() - 1
    }

    pub(super) fn ask(&mut self, on: usize, action: Action, answer: Answer) -> &mut Request {
        let span = self.tick();
        let connection = &mut self.disk().connections[on];
        connection.span.end = span.end;
        connection.requests.push_mut(Request {
            span,
            action,
            answer,
        })
    }

    pub(super) fn write(&mut self, on: usize, sector: u32, content: Content) -> &mut Request {
        self.ask(
            on,
            Action::Write {
                sectors: sector..sector + 1,
                content,
                fua: false,
            },
            Answer::Done,
        )
    }

    pub(super) fn flush(&mut self, on: usize) {
        self.ask(on, Action::Flush, Answer::Done);
    }

    /// Reads from sector 0 on.
    pub(super) fn read(&mut self, on: usize, found: &[Content]) {
        let sectors = 0..found.len().try_into().unwrap();
        let found = found.iter().map(|content| (1, *content)).collect();
        self.ask(on, Action::Read { sectors, found }, Answer::Done);
    }

    pub(super) fn read_afresh(&mut self, host: &str, export: Export, found: &[Content]) {
        let reader = self.open(host, export);
        self.read(reader, found);
    }

    pub(super) fn fault(&mut self, kind: FaultKind) {
        let span = self.tick();
        let node = Some("ash".into());
        self.history.faults.push(Fault {
            span,
            kind,
            off_since: span.end,
            node,
            detail: String::new(),
        });
    }

    /// Records an output of `disk show`, in which the disk has a current sync standby on cedar.
    pub(super) fn show(&mut self, epoch: u64, owner: &str, lag_seconds: f64) {
        let standby = json!({"host": "cedar", "mode": "sync", "state": "current", "lag_seconds": lag_seconds});
        let view = json!({"name": "db", "size_bytes": 0, "epoch": epoch, "owner": owner,
                          "attach_uri": "", "copies": [], "standby": standby});
        let seen = Seen {
            span: self.tick(),
            value: serde_json::from_value(view).unwrap(),
        };
        self.disk().views.push(seen);
    }

    pub(super) fn show_move(&mut self, state: &str) {
        self.show_move_to("birch", state, None);
    }

    pub(super) fn show_move_to(&mut self, to: &str, state: &str, error: Option<&str>) {
        let job = json!({"id": "m", "disk": "db", "from": "ash", "to": to, "state": state, "error": error,
                         "passes": 0, "bytes_sent": 0, "bytes_remaining": 0});
        let seen = Seen {
            span: self.tick(),
            value: serde_json::from_value(job).unwrap(),
        };
        self.disk().moves.push(seen);
    }

    pub(super) fn order(&mut self, order: Order, outcome: Outcome) {
        let span = self.tick();
        self.disk().commands.push(Command {
            span,
            order,
            outcome,
        });
    }
}

/// Builds a history of a disk on ash, with a guest on connection 0, and returns the breaches that
/// the checker finds in it.
pub(super) fn breaches(build: impl FnOnce(&mut Scenario)) -> Vec<Breach> {
    let mut scenario = Scenario::default();
    scenario.show(1, "ash", 0.0);
    scenario.open("birch", Follow);
    build(&mut scenario);
    check(&scenario.history)
        .iter()
        .map(|violation| violation.breach)
        .collect()
}
