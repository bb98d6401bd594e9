//! A connection that records every request and its answer.

use std::{
    io,
    ops::Range,
    sync::{Arc, Weak, atomic::Ordering},
    time::Duration,
};

use anyhow::{Context, Result, ensure};

use crate::{
    attachment::AttachMode,
    harness::{Harness, Subject},
    history::{Action, Answer, Connection, Content, Export, NEVER, Outcome, Request},
    nbd::{Client, Header, Verb},
    sector::{SECTOR_BYTES, islands},
};

/// How long a successor's guest waits for an answer while there has been no handover. None may ever
/// come, and a request in flight keeps the disk from being idle for those who need that.
const SUCCESSOR_PATIENCE: Duration = Duration::from_secs(1);

/// An open NBD connection. Its requests are added to the disk's history when it is dropped.
pub(crate) struct Session<'a> {
    harness: &'a Harness<'a>,
    subject: &'a Subject,
    client: Client,
    connection: Connection,
    is_broken: bool,
    first_pass: Weak<()>,
}

pub(crate) fn read(sectors: Range<u32>) -> Action {
    Action::Read {
        sectors,
        found: Vec::new(),
    }
}

pub(crate) fn write(subject: &Subject, sectors: Range<u32>, fua: bool) -> Action {
    let stamp = subject.next_stamp.fetch_add(1, Ordering::Relaxed);
    Action::Write {
        sectors,
        content: Content::Stamp(stamp),
        fua,
    }
}

/// What became of the requests that were in flight when a connection failed with `error`.
fn unanswered(error: &io::Error) -> Answer {
    match error.kind() {
        io::ErrorKind::WouldBlock | io::ErrorKind::TimedOut => Answer::Abandoned,
        _ => Answer::Dropped,
    }
}

impl<'a> Session<'a> {
    /// Connects to an export on `host`. A host's own copy is recorded as `Frozen` if the server
    /// offers it read-only and as `Copy` otherwise, whichever the caller asked for.
    pub(crate) fn open(
        harness: &'a Harness<'a>,
        subject: &'a Subject,
        host: &str,
        export: Export,
        timeout: Duration,
    ) -> Result<Self> {
        let name = match export {
            Export::Follow | Export::Recovered => format!("follow/{}", subject.name),
            Export::Copy | Export::Frozen => subject.name.clone(),
            Export::Backup(index) => harness.record(&subject.name, |history| {
                history.backups[index].export.clone()
            }),
            Export::Snapshot(index) => harness.record(&subject.name, |history| {
                history.snapshots[index].export.clone()
            }),
            Export::Attached(command) => harness
                .record(&subject.name, |history| {
                    history.attachment_commands[command].export.clone()
                })
                .context("the command printed no export")?,
        };
        let pass = harness.doors.lock().enter(host)?;
        let address = *harness
            .hosts
            .get(host)
            .with_context(|| format!("no address for {host}"))?;
        let span = harness.since(harness.now());
        let tls = subject.tls.lock().clone();
        let client = Client::connect(address, &name, tls.as_ref(), timeout)
            .inspect_err(|refusal| {
                if let Some(renewed) = harness.heed(&subject.name, refusal) {
                    *subject.tls.lock() = Some(renewed);
                }
            })
            .with_context(|| format!("cannot open {name} on {host}"))?;
        subject.note_socket(client.socket());
        let export = match export {
            Export::Copy | Export::Frozen if client.is_read_only() => Export::Frozen,
            Export::Copy | Export::Frozen => Export::Copy,
            other => other,
        };
        let connection = Connection {
            host: host.into(),
            export,
            span,
            requests: Vec::new(),
        };
        Ok(Self {
            harness,
            subject,
            client,
            connection,
            is_broken: false,
            first_pass: Arc::downgrade(&pass),
        })
    }

    pub(crate) fn is_broken(&self) -> bool {
        self.is_broken
    }

    /// Whether guests have left its host for a rollout.
    pub(crate) fn must_leave(&self) -> bool {
        self.pass().is_err()
    }

    fn pass(&self) -> Result<Arc<()>> {
        (self.harness.doors.lock()).reenter(&self.connection.host, &self.first_pass)
    }

    /// Whether this is a successor's connection, and no `disk handover` to its host has exited 0.
    pub(crate) fn awaits_handover(&self) -> bool {
        let Export::Attached(position) = self.connection.export else {
            return false;
        };
        self.harness.record(&self.subject.name, |history| {
            let commands = &history.attachment_commands[position..];
            commands[0].has_mode(AttachMode::Successor)
                && !commands.iter().any(|command| {
                    command.hands_over_to(&self.connection.host) && command.outcome == Outcome::Done
                })
        })
    }

    /// Takes the requests that were recorded so far. The caller must add them to a history.
    pub(crate) fn take_record(&mut self) -> Connection {
        let requests = std::mem::take(&mut self.connection.requests);
        let span = self.harness.since(self.connection.span.start);
        Connection {
            requests,
            span,
            ..self.connection.clone()
        }
    }

    /// Reads every sector that guests use.
    pub(crate) fn read_all(&mut self) -> Result<()> {
        self.submit(islands().map(read).collect())
    }

    /// Sends all of the requests at once, and then waits for every response. Fails unless they all
    /// succeeded.
    pub(crate) fn submit(&mut self, actions: Vec<Action>) -> Result<()> {
        ensure!(!self.is_broken, "the connection is broken");
        let _pass = self.pass().inspect_err(|_| self.is_broken = true)?;
        let first = self.connection.requests.len();
        if let Err(error) = self.exchange(actions, first) {
            if error.kind() == io::ErrorKind::InvalidData {
                self.harness
                    .surprise(format!("{}: {error}", self.connection.host));
            }
            self.give_up(first, unanswered(&error));
        }
        for Request { answer, .. } in &self.connection.requests[first..] {
            ensure!(
                *answer == Answer::Done,
                "{} answered {answer:?}",
                self.connection.host
            );
        }
        Ok(())
    }

    /// Sends all of the requests at once, and closes the connection without reading any response,
    /// as a guest that dies would.
    pub(crate) fn send_and_die(mut self, actions: Vec<Action>) {
        let Ok(_pass) = self.pass() else {
            return;
        };
        let first = self.connection.requests.len();
        let answer = self
            .send(actions, first)
            .map_or_else(|error| unanswered(&error), |()| Answer::Abandoned);
        self.give_up(first, answer);
    }

    /// Marks every request from `first` on that has no answer yet.
    fn give_up(&mut self, first: usize, answer: Answer) {
        self.is_broken = true;
        let requests = self.connection.requests[first..].iter_mut();
        for request in requests.filter(|request| request.span.end == NEVER) {
            request.span.end = self.harness.now();
            request.answer = answer;
        }
    }

    fn send(&mut self, actions: Vec<Action>, first: usize) -> io::Result<()> {
        for (cookie, action) in (first as u64..).zip(actions) {
            let (header, data) = self.encode(&action, cookie);
            let span = self.harness.since(self.harness.now()).extended(NEVER);
            self.connection.requests.push(Request {
                span,
                action,
                answer: Answer::Dropped,
            });
            self.client.send(&header, &data)?;
        }
        Ok(())
    }

    fn exchange(&mut self, actions: Vec<Action>, first: usize) -> io::Result<()> {
        let count = actions.len();
        self.send(actions, first)?;
        let is_successor = self.awaits_handover();
        for _ in 0..count {
            if is_successor
                && let Err(error) = self.client.await_reply(SUCCESSOR_PATIENCE)
                && (unanswered(&error) == Answer::Dropped || self.awaits_handover())
            {
                return Err(error);
            }
            let (cookie, error) = self.client.receive()?;
            let index = usize::try_from(cookie).unwrap_or(usize::MAX);
            let request = self.connection.requests.get_mut(index);
            let request = request
                .filter(|request| request.span.end == NEVER)
                .ok_or_else(|| {
                    io::Error::new(
                        io::ErrorKind::InvalidData,
                        "a reply answers no open request",
                    )
                })?;
            if let (0, Action::Read { sectors, found }) = (error, &mut request.action) {
                let mut data = vec![0; sectors.len() * SECTOR_BYTES];
                self.client.receive_data(&mut data)?;
                *found = self.subject.layout.decode(sectors.clone(), &data);
            }
            request.span.end = self.harness.now();
            request.answer = if error == 0 {
                Answer::Done
            } else {
                Answer::Error(error)
            };
        }
        Ok(())
    }

    fn encode(&self, action: &Action, cookie: u64) -> (Header, Vec<u8>) {
        let layout = self.subject.layout;
        let header = |verb, sectors: &Range<u32>, fua| {
            let length = (sectors.end - sectors.start) * 512;
            Header {
                verb,
                fua,
                cookie,
                offset: layout.offset(sectors.start),
                length,
            }
        };
        match action {
            Action::Flush => (header(Verb::Flush, &(0..0), false), Vec::new()),
            Action::Read { sectors, .. } => (header(Verb::Read, sectors, false), Vec::new()),
            Action::Write {
                sectors,
                content: Content::Stamp(stamp),
                fua,
            } => (
                header(Verb::Write, sectors, *fua),
                layout.encode(*stamp, sectors.clone()),
            ),
            // There are three ways to zero sectors.
            Action::Write { sectors, fua, .. } => match cookie % 4 {
                0 => (
                    header(Verb::Write, sectors, *fua),
                    vec![0; sectors.len() * SECTOR_BYTES],
                ),
                1 if self.client.can_write_zeroes() => {
                    (header(Verb::WriteZeroes, sectors, *fua), Vec::new())
                }
                _ => (header(Verb::Trim, sectors, *fua), Vec::new()),
            },
        }
    }
}

impl Drop for Session<'_> {
    fn drop(&mut self) {
        let record = self.take_record();
        if !record.requests.is_empty() {
            self.harness
                .record(&self.subject.name, |history| history.add_connection(record));
        }
    }
}
