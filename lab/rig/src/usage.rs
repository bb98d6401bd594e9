//! What a process has used, from `/proc`.

use std::{fs, time::Duration};

use anyhow::{Context, Result};

/// The resources that one process has used since it started.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    /// User and system time of all its threads.
    pub cpu: Duration,
    /// Resident memory now, with shared pages divided among their sharers.
    pub pss_bytes: u64,
    /// The most that was ever resident.
    pub peak_rss_bytes: u64,
    /// The number of threads that it has now.
    pub threads: u64,
    /// Fetched from storage; page-cache hits and holes are not counted.
    pub storage_read_bytes: u64,
    /// Sent to storage, or dirtied in the page cache.
    pub storage_written_bytes: u64,
    /// Returned by `read` and its kin, from cache or not. io_uring and `recv` are not counted.
    pub syscall_read_bytes: u64,
}

impl Usage {
    /// Reads the figures of a running process.
    pub fn of(process_id: u32) -> Result<Self> {
        let read = |name: &str| {
            let path = format!("/proc/{process_id}/{name}");
            fs::read_to_string(&path).context(path)
        };
        let stat = read("stat")?;
        let status = read("status")?;
        let io = read("io")?;
        // The name may hold spaces. After it, user and system time are the 12th and 13th fields.
        let (_, fields) = stat.rsplit_once(')').context("no name in stat")?;
        let times = fields.split_whitespace().skip(11).take(2);
        let ticks = times.map(str::parse::<u64>).sum::<Result<u64, _>>()?;
        Ok(Self {
            cpu: Duration::from_millis(ticks * 1000 / rustix::param::clock_ticks_per_second()),
            pss_bytes: field(&read("smaps_rollup")?, "Pss:")? << 10,
            peak_rss_bytes: field(&status, "VmHWM:")? << 10,
            threads: field(&status, "Threads:")?,
            storage_read_bytes: field(&io, "read_bytes:")?,
            storage_written_bytes: field(&io, "write_bytes:")?,
            syscall_read_bytes: field(&io, "rchar:")?,
        })
    }
}

fn field(text: &str, label: &str) -> Result<u64> {
    let value = text
        .lines()
        .find_map(|line| line.strip_prefix(label)?.split_whitespace().next());
    Ok(value
        .with_context(|| format!("no {label} in /proc"))?
        .parse()?)
}
