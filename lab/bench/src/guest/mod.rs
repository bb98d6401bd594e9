//! Guests, and the records that they leave. A guest on NBD is fio, and one on vhost-user-blk is a
//! thread that drives libblkio, because Debian 12's fio has no engine for that.

mod fio;
mod job;
mod load;
mod read_back;
mod vhost;

use std::path::PathBuf;

use anyhow::{Result, bail};
use tidewater_rig::{Place, Sandbox};

pub(crate) use self::job::Job;
use crate::{content::Content, ledger::Ledger, timeline::Timeline};

/// How guests reach their disks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub(crate) enum Protocol {
    /// fio, over TCP
    Nbd,
    /// fio, over the agent's --nbd-socket, which has no TLS
    NbdSocket,
    /// libblkio, over vhost-user-blk
    Vhost,
}

/// What a guest connects to.
#[derive(Clone, Debug)]
pub(crate) struct Attachment {
    pub(crate) endpoint: Endpoint,
    /// A server may ignore trims. Tidewater promises not to.
    pub(crate) trims_are_hints: bool,
}

#[derive(Clone, Debug)]
pub(crate) enum Endpoint {
    /// An NBD export, and the place where its guest runs.
    Nbd { place: Place, uri: String },
    /// A vhost-user-blk socket.
    Vhost(PathBuf),
    /// A file that fio uses with direct I/O, with no server in between.
    File(PathBuf),
}

/// A guest whose every request is recorded, and whose every block says which write it is from.
#[derive(Debug)]
pub(crate) enum Guest {
    Fio(fio::Guest),
    Vhost(vhost::Guest),
}

/// All that a recorded guest did.
#[derive(Debug)]
pub(crate) struct Record {
    /// The error that stopped the guest, if one did.
    error: Option<String>,
    pub(crate) timeline: Timeline,
    pub(crate) ledger: Ledger,
}

/// What a guest got that kept no record. Flushes are not counted among its requests.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Speed {
    pub(crate) requests: f64,
    pub(crate) bytes: f64,
    pub(crate) seconds: f64,
    /// The latencies at each of `RANKS`, or NaN if there were no such requests.
    pub(crate) latency_seconds: [f64; 2],
    pub(crate) flush_seconds: [f64; 2],
}

/// The percentiles of latency that a `Speed` has.
pub(crate) const RANKS: [usize; 2] = [50, 99];

impl Guest {
    pub(crate) fn recorded(
        sandbox: &Sandbox,
        at: &Attachment,
        job: &Job,
        content: &Content,
    ) -> Result<Self> {
        match &at.endpoint {
            Endpoint::Vhost(socket) => {
                vhost::Guest::recorded(socket, at.trims_are_hints, job, content).map(Self::Vhost)
            }
            _ => fio::Guest::recorded(sandbox, at, job, content).map(Self::Fio),
        }
    }

    /// Runs `job` for `seconds` with incompressible data, and with no record to slow it.
    pub(crate) fn measure(
        sandbox: &Sandbox,
        at: &Attachment,
        job: &Job,
        seconds: u64,
    ) -> Result<Speed> {
        Self::measure_then(sandbox, at, job, seconds, || Ok(()))
    }

    /// Like `measure`, and calls `at_end` when the time is up. After that a guest on vhost-user-blk reads back all that it wrote.
    pub(crate) fn measure_then(
        sandbox: &Sandbox,
        at: &Attachment,
        job: &Job,
        seconds: u64,
        at_end: impl FnOnce() -> Result<()>,
    ) -> Result<Speed> {
        match &at.endpoint {
            Endpoint::Vhost(socket) => vhost::measure(socket, job, seconds, at_end),
            _ => {
                let speed = fio::Guest::measure(sandbox, at, job, seconds)?;
                at_end().map(|()| speed)
            }
        }
    }

    /// Tells the guest to finish the requests that are in flight. It does not wait for that.
    pub(crate) fn stop(&mut self) -> Result<()> {
        match self {
            Self::Fio(guest) => guest.stop()?,
            Self::Vhost(guest) => guest.stop(),
        }
        Ok(())
    }

    /// Stops the guest, and returns as soon as its last request has been answered.
    pub(crate) fn drain(&mut self) -> Result<()> {
        match self {
            Self::Fio(guest) => guest.drain(),
            Self::Vhost(guest) => guest.drain(),
        }
    }

    pub(crate) fn finish(self) -> Result<Record> {
        match self {
            Self::Fio(guest) => guest.finish(),
            Self::Vhost(guest) => guest.finish(),
        }
    }
}

impl Attachment {
    pub(crate) fn to_file(path: PathBuf) -> Self {
        Self {
            endpoint: Endpoint::File(path),
            trims_are_hints: true,
        }
    }
}

impl Record {
    pub(crate) fn ensure_no_error(&self) -> Result<()> {
        match &self.error {
            Some(error) => bail!("a guest got {error}"),
            None => Ok(()),
        }
    }
}

impl Speed {
    pub(crate) fn requests_per_second(&self) -> f64 {
        self.requests / self.seconds
    }

    pub(crate) fn bytes_per_second(&self) -> f64 {
        self.bytes / self.seconds
    }
}
