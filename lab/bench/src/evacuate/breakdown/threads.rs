//! What each kind of an agent's threads spends its time on, from where the kernel says that they sleep.

use std::{collections::BTreeMap, fmt::Write, fs};

use anyhow::Result;

use crate::lane_workers::numbered_entries;

/// Each wait, with parts of the names of the kernel's functions in which it takes place. Any other counts as the drive's.
const WAITS: [(&str, &[&str]); 6] = [
    ("drive", &[]),
    ("file's lock", &["rwsem", "inode_dio_wait"]),
    ("journal", &["jbd2", "wait_transaction_locked"]),
    ("pacing", &["nanosleep"]),
    ("another thread", &["futex", "io_wq_worker"]),
    ("socket or no work", &["ep_poll", "epoll"]),
];
/// A kind of thread that computes or waits for its drive on fewer cores than this is left out.
const BUSY_THREADS_MIN: f64 = 0.05;

/// The looks at one side's agents.
#[derive(Debug, Default)]
pub(super) struct ThreadTimes {
    looks: u32,
    kinds: BTreeMap<String, Kind>,
    /// Each thread's nanoseconds on a processor and in the queue for one, at the last look.
    last: BTreeMap<i32, [u64; 2]>,
}

#[derive(Debug, Default)]
struct Kind {
    nanos: [u64; 2],
    /// How often one of them was found in each of the [`WAITS`].
    waits: [u32; WAITS.len()],
}

impl ThreadTimes {
    pub(super) fn look_at(&mut self, processes: &[u32]) {
        for process in processes {
            for thread in numbered_entries(format!("/proc/{process}/task").as_ref()) {
                // A thread may end at any time.
                self.look_at_thread(*process, thread);
            }
        }
        self.looks += 1;
    }

    fn look_at_thread(&mut self, process: u32, thread: i32) -> Option<()> {
        let read = |file| fs::read_to_string(format!("/proc/{process}/task/{thread}/{file}")).ok();
        let (name, place, times) = (read("comm")?, read("wchan")?, read("schedstat")?);
        let name = name.trim_end_matches(|it: char| !it.is_alphabetic());
        let kind = self.kinds.entry(name.to_owned()).or_default();
        let mut times = times.split(' ').map(str::parse);
        let nanos = [times.next()?.ok()?, times.next()?.ok()?];
        let at_start = if self.looks == 0 { nanos } else { [0; 2] };
        let before = self.last.insert(thread, nanos).unwrap_or(at_start);
        for (sum, (now, before)) in kind.nanos.iter_mut().zip(nanos.iter().zip(before)) {
            *sum += now.saturating_sub(before);
        }
        if place != "0" {
            let is_here = |(_, parts): &(_, &[&str])| parts.iter().any(|it| place.contains(it));
            kind.waits[WAITS.iter().position(is_here).unwrap_or(0)] += 1;
        }
        Some(())
    }
}

/// Returns how many threads of each kind were doing what, on average over `seconds`.
pub(super) fn table(sides: [(&str, &ThreadTimes); 2], seconds: f64) -> Result<String> {
    let names = WAITS.map(|(name, _)| name).join(" | ");
    let mut text = format!("| threads, on average | computing | no free core | {names} |\n");
    writeln!(text, "{}|", "| --- ".repeat(WAITS.len() + 3))?;
    for (side, times) in sides {
        for (name, kind) in &times.kinds {
            let running = kind.nanos.map(|nanos| nanos as f64 / 1e9 / seconds);
            let waiting = (kind.waits).map(|count| f64::from(count) / f64::from(times.looks));
            if running[0] + waiting[..3].iter().sum::<f64>() >= BUSY_THREADS_MIN {
                let cells = running.iter().chain(&waiting).map(|it| format!("{it:.2}"));
                let cells = Vec::from_iter(cells).join(" | ");
                writeln!(text, "| {side} `{name}` | {cells} |")?;
            }
        }
    }
    Ok(text)
}
