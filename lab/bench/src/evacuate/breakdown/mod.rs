//! Shows where the time of one of Tidewater's evacuations has gone, as Markdown on standard error.
//!
//! The disks' phases come from the sources' logs. All else is sampled while the evacuation runs, which takes about
//! half of a core.

mod phases;
mod threads;

use std::{
    fmt::Write,
    fs,
    sync::mpsc::{self, RecvTimeoutError},
    thread::{self, JoinHandle},
    time::Duration,
};

use anyhow::{Result, anyhow};
use tidewater_rig::Node;

use self::threads::ThreadTimes;
use crate::{limits::tcp_bytes_per_second, units::now, workload::DiskPlan};

const LOOK_INTERVAL: Duration = Duration::from_millis(20);
/// The link's use is shown for this many equal parts of the evacuation.
const SLICES: u32 = 20;

/// Samples the agents, from the order until [`Breakdown::finish`].
#[derive(Debug)]
pub(super) struct Breakdown {
    stop: mpsc::Sender<()>,
    sampler: JoinHandle<Samples>,
}

#[derive(Debug, Default)]
struct Samples {
    /// Unix times, with what the sources had sent by then.
    sent_bytes: Vec<(f64, u64)>,
    /// The sources' threads, and the destinations'.
    sides: [ThreadTimes; 2],
}

impl Breakdown {
    /// `sides` are the processes of the sources' agents, and of the destinations'.
    pub(super) fn start(sides: [Vec<u32>; 2]) -> Self {
        let (stop, stopped) = mpsc::channel();
        let sample = move || {
            let mut samples = Samples::default();
            loop {
                let sent = sides[0].iter().filter_map(|it| sent_bytes(*it)).sum();
                samples.sent_bytes.push((now(), sent));
                for (times, processes) in samples.sides.iter_mut().zip(&sides) {
                    times.look_at(processes);
                }
                if stopped.recv_timeout(LOOK_INTERVAL) != Err(RecvTimeoutError::Timeout) {
                    return samples;
                }
            }
        };
        let sampler = thread::spawn(sample);
        Self { stop, sampler }
    }

    /// Returns the tables. Each of the `sources` has a link of `link_mbit`.
    pub(super) fn finish(
        self,
        plan: &[DiskPlan],
        sources: &[&Node],
        link_mbit: u64,
    ) -> Result<String> {
        drop(self.stop);
        let samples = (self.sampler.join()).map_err(|_| anyhow!("the sampler has panicked"))?;
        let sent = &samples.sent_bytes;
        let (ordered, ended) = (sent[0].0, sent[sent.len() - 1].0);
        let logs = sources.iter().map(|it| it.log());
        let mut text = phases::tables(plan, &logs.collect::<Result<String>>()?, ordered)?;

        let rate = tcp_bytes_per_second(link_mbit) * sources.len() as f64;
        let slice_seconds = (ended - ordered) / f64::from(SLICES);
        let at = |slice| {
            let time = ordered + f64::from(slice) * slice_seconds;
            sent[sent.partition_point(|it| it.0 < time).min(sent.len() - 1)]
        };
        write!(
            text,
            "\nThe link's use in each {slice_seconds:.2} s, in percent:"
        )?;
        for (from, to) in (0..SLICES).map(|slice| (at(slice), at(slice + 1))) {
            let share = (to.1 - from.1) as f64 / (to.0 - from.0) / rate;
            write!(text, " {:.0}", 100.0 * share)?;
        }
        let [sources, destinations] = &samples.sides;
        let table = threads::table(
            [("source", sources), ("destination", destinations)],
            ended - ordered,
        )?;
        Ok(format!("{text}\n\n{table}"))
    }
}

/// Returns what the host of `process` has sent.
fn sent_bytes(process: u32) -> Option<u64> {
    let table = fs::read_to_string(format!("/proc/{process}/net/dev")).ok()?;
    let row = (table.lines()).find_map(|line| line.trim_start().strip_prefix("uplink:"))?;
    row.split_whitespace().nth(8)?.parse().ok()
}
