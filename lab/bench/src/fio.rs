//! Guests: fio's nbd engine, and the records that it leaves.

use std::{
    collections::BTreeMap,
    fs,
    os::unix::fs::symlink,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use serde_json::Value;
use tidewater_rig::{Place, Process, Sandbox, TIMEOUT, wait_until};

use crate::{
    content::Content,
    ledger::{Kind, Ledger, Request},
    timeline::{Completion, Timeline},
};

const DONE_LOG: &str = "done_lat.1.log";

/// Where a guest runs, and what it connects to.
#[derive(Clone, Debug)]
pub(crate) struct Attachment {
    pub(crate) place: Place,
    pub(crate) uri: String,
    /// NBD lets a server ignore trims. Tidewater promises not to.
    pub(crate) trims_are_hints: bool,
}

/// The options of one fio job, by their names in fio.
#[derive(Clone, Debug, Deserialize)]
pub(crate) struct Job(BTreeMap<String, Value>);

impl Job {
    pub(crate) fn new(pattern: &str, block_size: &str, depth: u32) -> Self {
        Self(BTreeMap::new())
            .with("rw", pattern)
            .with("bs", block_size)
            .with("iodepth", depth)
    }

    /// One write at a time, and a flush after every eight.
    pub(crate) fn flush_heavy() -> Self {
        Self::new("randwrite", "16k", 1).with("fsync", 8)
    }

    pub(crate) fn with(mut self, option: &str, value: impl Into<Value>) -> Self {
        self.0.insert(option.into(), value.into());
        self
    }

    fn text(&self, option: &str) -> Option<String> {
        let value = self.0.get(option)?;
        Some(
            value
                .as_str()
                .map_or_else(|| value.to_string(), str::to_owned),
        )
    }

    /// Runs `fio` as one process that reports in JSON, and never stops unless the job says when.
    pub(crate) fn apply(&self, fio: &mut Command) {
        fio.args([
            "--output-format=json",
            "--eta=never",
            "--name=guest",
            "--thread",
        ]);
        fio.args([
            "--clocksource=clock_gettime",
            "--time_based",
            "--runtime=1d",
        ]);
        fio.args(
            self.0
                .keys()
                .filter_map(|key| Some(format!("--{key}={}", self.text(key)?))),
        );
    }

    /// The pause between bursts, which is not a stall.
    fn think_seconds(&self) -> Result<f64> {
        let micros = self
            .text("thinktime")
            .map_or(Ok(0.0), |text| text.parse::<f64>());
        Ok(micros.context("give thinktime as a number of microseconds")? / 1e6)
    }
}

/// The totals that fio reports for a job, as JSON.
#[derive(Debug)]
pub(crate) struct Totals(Value);

impl Totals {
    pub(crate) fn parse(output: &str) -> Result<Self> {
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
    pub(crate) fn number(&self, pointer: &str) -> f64 {
        self.0
            .pointer(pointer)
            .and_then(Value::as_f64)
            .unwrap_or(f64::NAN)
    }

    pub(crate) fn ensure_no_error(&self) -> Result<()> {
        let error = self.number("/error");
        ensure!(error == 0.0, "a guest got error {error}");
        Ok(())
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

/// All that a recorded guest did.
#[derive(Debug)]
pub(crate) struct Record {
    pub(crate) totals: Totals,
    pub(crate) timeline: Timeline,
    pub(crate) ledger: Ledger,
}

impl Guest {
    /// A guest whose every request is recorded, and whose every block says which write it is from.
    pub(crate) fn recorded(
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
        if job
            .text("rw")
            .is_some_and(|rw| rw.contains("write") || rw.contains("rw"))
        {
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

    /// Runs `job` for `seconds` with incompressible data, and with no record to slow it.
    pub(crate) fn measure(
        sandbox: &Sandbox,
        at: &Attachment,
        job: &Job,
        seconds: u64,
    ) -> Result<Totals> {
        let job = job
            .clone()
            .with("runtime", seconds)
            .with("refill_buffers", 1);
        let mut guest = Self::start(sandbox, at, &job.with("norandommap", 1), "guest")?;
        guest.process.wait()?;
        let totals = Totals::parse(&guest.read("totals.json")?)?;
        totals.ensure_no_error()?;
        Ok(totals)
    }

    fn start(sandbox: &Sandbox, at: &Attachment, job: &Job, name: &str) -> Result<Self> {
        let directory = sandbox.path(&format!("{name}-{:x}", fastrand::u32(..)));
        fs::create_dir(&directory)?;
        // Once its connection is lost, fio prints errors without end. A full pipe stops it.
        let mut fio = at.place.command("bash");
        fio.args(["-c", r#"exec "$@" 2> >(head --lines=20 >&2)"#, "guest"]);
        let (uri, certificates) = at
            .uri
            .split_once("?tls-certificates=")
            .unwrap_or((&at.uri, ""));
        if !certificates.is_empty() {
            give_certificates(&mut fio, &directory, certificates)?;
        }
        job.apply(
            fio.current_dir(&directory)
                .args(["fio", "--output=totals.json"]),
        );
        fio.arg("--ioengine=nbd").arg(format!("--uri={uri}"));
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
    pub(crate) fn stop(&mut self) -> Result<()> {
        // At a second signal, fio would leave without its logs.
        if !std::mem::replace(&mut self.stopped, true) {
            self.process.terminate()?;
        }
        Ok(())
    }

    /// Stops fio, and returns as soon as its last request has been answered, which is when it
    /// starts to write its logs.
    pub(crate) fn drain(&mut self) -> Result<()> {
        self.stop()?;
        wait_until("fio to drain", TIMEOUT, || {
            Ok(self.directory.join(DONE_LOG).exists())
        })
    }

    pub(crate) fn finish(mut self) -> Result<Record> {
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
            totals,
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
