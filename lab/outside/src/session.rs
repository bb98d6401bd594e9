//! An NBD connection that notes each request and its answer.

use std::{
    io,
    ops::Range,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};

use crate::{
    libnbd::{Handle, Operation},
    record::{Action, Answer, Connection, Request, Span},
    sector::{DISK_SECTORS, SECTOR_BYTES, Stamp},
    trial::Trial,
};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// This outlasts most faults, so that guests also see the answers that come after one.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(8);
const SECTORS_PER_READ: usize = 2048;

pub(crate) struct Session<'a> {
    trial: &'a Trial,
    handle: Handle,
    connection: Connection,
}

impl<'a> Session<'a> {
    /// Connects to `uri` on `host`. The calling thread must be at the clients' place.
    pub(crate) fn open(trial: &'a Trial, disk: &str, host: &str, uri: &str) -> Result<Self> {
        let handle = Handle::connect(&trial.cluster.guest_uri(uri, disk)?, CONNECT_TIMEOUT)?;
        let connection = Connection {
            disk: disk.into(),
            host: host.into(),
            uri: uri.into(),
            is_own_copy: !uri.contains("/follow/"),
            ..Connection::default()
        };
        Ok(Self {
            trial,
            handle,
            connection,
        })
    }

    pub(crate) fn is_read_only(&self) -> bool {
        self.handle.is_read_only()
    }

    /// Sends all of `batch` at once, and waits for the answers. Returns the worst of them.
    pub(crate) fn exchange(&mut self, batch: Vec<(Action, Range<usize>)>) -> Answer {
        let requests = &mut self.connection.requests;
        let (first, mut cookies) = (requests.len(), Vec::new());
        for (action, sectors) in batch {
            let operation = operation(&action, &sectors);
            let is_fua = matches!(action, Action::Write { is_fua: true, .. });
            let span = self.trial.since(self.trial.now());
            cookies.push(self.handle.send(operation, is_fua));
            requests.push(Request {
                action,
                sectors,
                span,
                answer: Answer::Unknown,
            });
        }
        let (requests, deadline) = (&mut requests[first..], Instant::now() + REQUEST_TIMEOUT);
        while let Some((cookie, completion)) = self.handle.receive(deadline) {
            let index = cookies.iter().position(|&it| it == cookie);
            let request = &mut requests[index.expect("the cookie is of this batch")];
            request.span = Span {
                end: self.trial.now(),
                ..request.span
            };
            request.answer = match &completion {
                Ok(_) => Answer::Done,
                Err(errno) if is_refusal(*errno) => Answer::Refused,
                Err(errno) => {
                    self.connection.failure = Some((request.span.end, *errno));
                    Answer::Unknown
                }
            };
            if let (Action::Read(stamps), Ok(data)) = (&mut request.action, completion) {
                *stamps = Stamp::decode(&data, request.sectors.start);
            }
        }
        if !self.handle.is_alive() {
            self.connection.failure.get_or_insert((self.trial.now(), 0));
        }
        let has = |answer| requests.iter().any(|request| request.answer == answer);
        let worst = [Answer::Unknown, Answer::Refused]
            .into_iter()
            .find(|&it| has(it));
        worst.unwrap_or(Answer::Done)
    }

    /// Reads the whole disk, a piece at a time.
    pub(crate) fn read_all(&mut self) -> Result<Vec<Stamp>> {
        let mut image = Vec::new();
        for first in (0..DISK_SECTORS).step_by(SECTORS_PER_READ) {
            let read = (Action::Read(Vec::new()), first..first + SECTORS_PER_READ);
            let answer = self.exchange(vec![read]);
            ensure!(answer == Answer::Done, "a read ended as {answer:?}");
            let last = self.connection.requests.last();
            if let Some(Action::Read(stamps)) = last.map(|request| &request.action) {
                image.extend(stamps);
            }
        }
        Ok(image)
    }

    /// Closes a connection to the live disk, and adds its requests to the record.
    pub(crate) fn file(self) {
        self.trial.record().connections.push(self.connection);
    }
}

fn is_refusal(errno: i32) -> bool {
    io::Error::from_raw_os_error(errno).kind() == io::ErrorKind::PermissionDenied
}

fn operation(action: &Action, sectors: &Range<usize>) -> Operation {
    let offset = (sectors.start * SECTOR_BYTES) as u64;
    let length = sectors.len() * SECTOR_BYTES;
    match action {
        Action::Read(_) => Operation::Read { offset, length },
        Action::Write { stamp, .. } if *stamp == Stamp::ZERO => Operation::Trim {
            offset,
            length: length as u64,
        },
        Action::Write { stamp, .. } => Operation::Write {
            offset,
            data: stamp.encode(sectors.clone()),
        },
        Action::Flush => Operation::Flush,
    }
}
