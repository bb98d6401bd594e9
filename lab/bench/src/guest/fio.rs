//! A guest that is a fio process, on NBD or on a plain file.

use std::{
    fs,
    os::unix::fs::symlink,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, Result, bail};
use serde_json::Value;
use tidewater_rig::{Process, Sandbox, TIMEOUT, wait_until};

use super::{Attachment, Endpoint, Job, RANKS, Record, Speed};
use crate::{
    content::Content,
    ledger::{Kind, Ledger, Request},
    timeline::{Completion, Timeline},
};

const DONE_LOG: &str = "done_lat.1.log";

/// The totals that fio reports for a job, as JSON.
#[derive(Debug)]
struct Totals(Value);

impl Totals {
    fn parse(output: &str) -> Result<Self> {
        // Remarks about signals and errors come first.
        let start = output
            .find("{\n")
            .with_context(|| format!("fio died, perhaps cut off: {output}"))?;
        // More of them may follow.
        let mut values = serde_json::Deserializer::from_str(&output[start..]).into_iter::<Value>();
        Ok(Self(
            values.next().context("fio printed no result")??["jobs"][0].take(),
        ))
    }

    /// The number at a JSON pointer such as `/write/iops`; NaN if there is none.
    fn number(&self, pointer: &str) -> f64 {
        self.0
            .pointer(pointer)
            .and_then(Value::as_f64)
            .unwrap_or(f64::NAN)
    }

    fn error(&self) -> Option<String> {
        let error = self.number("/error");
        (error != 0.0).then(|| format!("error {error}"))
    }

    /// Latencies are those of `direction`, which is `read` or `write`.
    fn speed(&self, direction: &str) -> Speed {
        let sum = |field| {
            let directions = ["read", "write", "trim"].into_iter();
            directions
                .map(|direction| self.number(&format!("/{direction}/{field}")))
                .sum()
        };
        let latencies = |table: &str| {
            RANKS.map(|rank| self.number(&format!("/{table}/percentile/{rank}.000000")) / 1e9)
        };
        Speed {
            requests: sum("total_ios"),
            bytes: sum("io_bytes"),
            seconds: self.number("/job_runtime") / 1e3,
            latency_seconds: latencies(&format!("{direction}/clat_ns")),
            flush_seconds: latencies("sync/lat_ns"),
        }
    }
}

#[derive(Debug)]
pub(crate) struct Guest {
    process: Process,
    directory: PathBuf,
    think_seconds: f64,
    trims_are_hints: bool,
    stopped: bool,
}

impl Guest {
    pub(super) fn recorded(
        sandbox: &Sandbox,
        at: &Attachment,
        job: &Job,
        content: &Content,
    ) -> Result<Self> {
        let mut job = job
            .clone()
            .with("randseed", content.seed + 1)
            .with("write_iolog", "issued.log")
            .with("write_lat_log", "done")
            .with("log_offset", 1)
            .with("log_unix_epoch", 1)
            .with("log_entries", 1 << 20)
            .with("disable_slat", 1)
            .with("disable_clat", 1)
            // Overlapping writes are never in flight together, as in a real guest. Otherwise nobody
            // could say which write should have won.
            .with("serialize_overlap", 1);
        // A job that only reads would look for these headers in the disk's first content.
        if job.writes() {
            job = job
                .with("verify", "crc32c")
                .with("verify_interval", 4096)
                .with("do_verify", 0);
            job = job.with("verify_state_save", 0);
        }
        if content.compressible_percent > 0 {
            job = job.with("buffer_compress_percentage", content.compressible_percent);
        }
        Self::start(sandbox, at, &job, &format!("guest-{}", content.seed))
    }

    pub(super) fn measure(
        sandbox: &Sandbox,
        at: &Attachment,
        job: &Job,
        seconds: u64,
    ) -> Result<Speed> {
        // fio's buffers compress well unless they are refilled, which matters only to a server.
        let job = job
            .clone()
            .with("runtime", seconds)
            .with(
                "refill_buffers",
                u8::from(matches!(at.endpoint, Endpoint::Nbd { .. })),
            )
            .with("randrepeat", 0)
            .with("group_reporting", 1)
            .with("norandommap", 1);
        let mut guest = Self::start(sandbox, at, &job, "guest")?;
        guest.process.wait()?;
        let totals = Totals::parse(&guest.read("totals.json")?)?;
        if let Some(error) = totals.error() {
            bail!("a guest got {error}");
        }
        let mut speed = totals.speed(if job.writes() { "write" } else { "read" });
        // fio adds up the times of a group's jobs.
        speed.seconds /= job.queues()? as f64;
        Ok(speed)
    }

    fn start(sandbox: &Sandbox, at: &Attachment, job: &Job, name: &str) -> Result<Self> {
        let directory = sandbox.path(&format!("{name}-{:x}", fastrand::u32(..)));
        fs::create_dir(&directory)?;
        let (mut fio, job) = match &at.endpoint {
            Endpoint::Nbd { place, uri } => {
                // Once its connection is lost, fio prints errors without end. A full pipe stops it.
                let mut wrapper = place.command("bash");
                wrapper.args(["-c", r#"exec "$@" 2> >(head --lines=20 >&2)"#, "guest"]);
                let (uri, certificates) = uri.split_once("?tls-certificates=").unwrap_or((uri, ""));
                if !certificates.is_empty() {
                    give_certificates(&mut wrapper, &directory, certificates)?;
                }
                wrapper.arg("fio");
                (
                    wrapper,
                    job.clone().with("ioengine", "nbd").with("uri", uri),
                )
            }
            Endpoint::File(path) => {
                // At depth 1 plain calls leave no doubt that a flush follows its write.
                let is_serial = job.text("iodepth").is_none_or(|depth| depth == "1");
                let engine = if is_serial { "psync" } else { "libaio" };
                let job = job.clone().with("ioengine", engine).with("direct", 1);
                (
                    Command::new("fio"),
                    job.with("filename", path.to_string_lossy()),
                )
            }
            Endpoint::Vhost(_) => bail!("fio does not speak vhost-user-blk"),
        };
        job.apply(fio.current_dir(&directory).arg("--output=totals.json"));
        let process = sandbox.spawn(name, &mut fio)?;
        let think_seconds = job.think_seconds()?;
        let trims_are_hints = at.trims_are_hints;
        Ok(Self {
            process,
            directory,
            think_seconds,
            trims_are_hints,
            stopped: false,
        })
    }

    /// Tells fio to finish the requests that are in flight and exit. It does not wait for that.
    pub(super) fn stop(&mut self) -> Result<()> {
        // At a second signal, fio would leave without its logs.
        if !std::mem::replace(&mut self.stopped, true) {
            self.process.terminate()?;
        }
        Ok(())
    }

    /// Stops fio, and returns as soon as its last request has been answered, which is when it
    /// starts to write its logs.
    pub(super) fn drain(&mut self) -> Result<()> {
        self.stop()?;
        wait_until("fio to drain", TIMEOUT, || {
            Ok(self.directory.join(DONE_LOG).exists())
        })
    }

    pub(super) fn finish(mut self) -> Result<Record> {
        self.stop()?;
        wait_until("fio to leave", TIMEOUT, || {
            Ok(self.process.exit_status()?.is_some())
        })?;
        let totals = Totals::parse(&self.read("totals.json")?)?;
        let issued = self
            .read("issued.log")?
            .lines()
            .filter_map(parse_issued)
            .collect();
        let log = self.read(DONE_LOG)?;
        let done: Vec<_> = log.lines().map(parse_done).collect::<Result<_>>()?;
        let binding = |request: &Request| request.kind != Kind::Trim || !self.trims_are_hints;
        let ledger = Ledger::new(
            issued,
            done.iter().map(|(request, _)| *request).filter(binding),
        )?;
        let completions = done.into_iter().map(|(_, completion)| completion).collect();
        let seconds = totals.number("/job_runtime") / 1e3;
        let timeline = Timeline::new(completions, seconds, self.think_seconds)?;
        Ok(Record {
            error: totals.error(),
            timeline,
            ledger,
        })
    }

    fn read(&self, name: &str) -> Result<String> {
        fs::read_to_string(self.directory.join(name)).with_context(|| format!("fio left no {name}"))
    }
}

/// fio doesn't let a URI name files. libnbd also looks in the home directory, but only for users
/// other than root, so fio runs in a user namespace in which root goes by another number.
fn give_certificates(wrapper: &mut Command, home: &Path, certificates: &str) -> Result<()> {
    fs::create_dir(home.join(".pki"))?;
    symlink(certificates, home.join(".pki/libnbd"))?;
    wrapper
        .args(["unshare", "--map-user=1", "--map-group=1"])
        .env("HOME", home);
    Ok(())
}

/// `[TIME] FILE ACTION OFFSET LENGTH`, among lines of other kinds.
fn parse_issued(line: &str) -> Option<Request> {
    let mut words = line.rsplit(' ');
    let length = words.next()?.parse().ok()?;
    let offset = words.next()?.parse().ok()?;
    let kind = match words.next()? {
        "write" => Kind::Write,
        "trim" => Kind::Trim,
        _ => return None,
    };
    Some(Request {
        kind,
        offset,
        length,
    })
}

/// `MILLISECONDS, NANOSECONDS_TAKEN, DIRECTION, LENGTH, OFFSET, PRIORITY`; successes only.
fn parse_done(line: &str) -> Result<(Request, Completion)> {
    let numbers: Vec<u64> = line
        .split(", ")
        .map_while(|word| word.parse().ok())
        .collect();
    let [at_ms, latency_ns, direction @ 0..=2, length, offset, ..] = numbers[..] else {
        bail!("cannot read fio's log line {line:?}");
    };
    let kind = [Kind::Read, Kind::Write, Kind::Trim][usize::try_from(direction)?];
    let at = at_ms as f64 / 1e3;
    let latency_seconds = latency_ns as f64 / 1e9;
    Ok((
        Request {
            kind,
            offset,
            length,
        },
        Completion {
            at,
            latency_seconds,
            bytes: length,
            is_write: kind == Kind::Write,
        },
    ))
}
