//! Makes the drives in memory, and the machine's cores, more like a real host's.
//!
//! A loop device serves each cgroup with one kernel thread. So a guest's request waits while that thread copies a whole
//! frame, where a real drive would serve both at once. A cgroup for each of the agents' lanes gives it a worker of its own.
//! Real guests also have cores that no lane runs on, whereas here all hosts and guests share one machine.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::{Path, PathBuf},
    sync::mpsc::{self, RecvTimeoutError},
    thread::{self, JoinHandle},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};

/// A lane's thread starts a few milliseconds before its first frame.
const LOOK_INTERVAL: Duration = Duration::from_millis(5);
/// The list of processes is read once in this many looks. A thread that has no lane's name after as many never gets one.
const LOOKS_PER_ROUND: u32 = 40;

#[derive(Clone, Copy, Debug, clap::Args)]
pub(crate) struct LaneOptions {
    /// Give each of the agents' lanes its own worker in the drives in memory, which otherwise have one for all
    #[arg(long, global = true)]
    lane_workers: bool,
    /// Keep the agents' lanes off this many cores, which leaves those to the guests
    #[arg(long, global = true, default_value_t = 0, value_name = "COUNT")]
    guest_cores: usize,
}

/// Places the lanes of this process's agents, until it is dropped.
#[derive(Debug)]
pub(crate) struct LaneWorkers(Option<(mpsc::Sender<()>, JoinHandle<()>)>);

struct Placer {
    /// The parent of the lanes' cgroups.
    cgroup: Option<PathBuf>,
    cores: Option<CpuSet>,
    lanes: BTreeSet<i32>,
    /// How often each thread has been looked at.
    looks: BTreeMap<i32, u32>,
}

impl LaneWorkers {
    pub(crate) fn start(options: LaneOptions) -> Result<Self> {
        if !options.lane_workers && options.guest_cores == 0 {
            return Ok(Self(None));
        }
        let mut placer = Placer {
            cores: (options.guest_cores > 0)
                .then(|| all_cores_but(options.guest_cores))
                .transpose()?,
            cgroup: options.lane_workers.then(make_cgroup).transpose()?,
            lanes: BTreeSet::new(),
            looks: BTreeMap::new(),
        };
        let (stop, stopped) = mpsc::channel();
        let run = move || {
            loop {
                let processes = descendants();
                for _ in 0..LOOKS_PER_ROUND {
                    processes.iter().for_each(|it| placer.look_at(*it));
                    if stopped.recv_timeout(LOOK_INTERVAL) != Err(RecvTimeoutError::Timeout) {
                        return;
                    }
                }
            }
        };
        Ok(Self(Some((stop, thread::spawn(run)))))
    }
}

impl Drop for LaneWorkers {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.0.take() {
            drop(stop);
            thread.join().ok();
        }
    }
}

impl Placer {
    /// Places the new lanes of `process`. Any of its threads may end meanwhile, so no error counts.
    fn look_at(&mut self, process: i32) {
        for thread in numbered_entries(format!("/proc/{process}/task").as_ref()) {
            let looks = self.looks.entry(thread).or_default();
            if *looks >= LOOKS_PER_ROUND {
                continue;
            }
            *looks += 1;
            let name = fs::read_to_string(format!("/proc/{process}/task/{thread}/comm"));
            let name = name.unwrap_or_default();
            // The kernel names a ring's helper after the thread that owns the ring.
            let owner = name
                .trim()
                .strip_prefix("iou-wrk-")
                .and_then(|it| it.parse().ok());
            let own = name.trim().ends_with("-lane").then_some(thread);
            let Some(lane) = own.or(owner.filter(|it| self.lanes.contains(it))) else {
                continue;
            };
            *looks = LOOKS_PER_ROUND;
            self.lanes.insert(lane);
            if let Some(cores) = &self.cores {
                sched_setaffinity(Pid::from_raw(thread), cores).ok();
            }
            if let Some(cgroup) = self.cgroup.as_ref().map(|it| it.join(lane.to_string())) {
                fs::create_dir(&cgroup).ok();
                fs::write(cgroup.join("tasks"), thread.to_string()).ok();
            }
        }
    }
}

impl Drop for Placer {
    /// The agents have ended by now, so their cgroups are empty.
    fn drop(&mut self) {
        let Some(cgroup) = &self.cgroup else { return };
        let lanes = self.lanes.iter().map(|lane| cgroup.join(lane.to_string()));
        for cgroup in lanes.chain([cgroup.clone()]) {
            if let Err(error) = fs::remove_dir(&cgroup) {
                eprintln!("cannot remove {}: {error}", cgroup.display());
            }
        }
    }
}

fn make_cgroup() -> Result<PathBuf> {
    let memberships = fs::read_to_string("/proc/self/cgroup")?;
    let own = (memberships.lines().find_map(|line| Some(line.split_once(":blkio:")?.1)))
        .context("--lane-workers needs the blkio controller of cgroup version 1, which can part a process's threads")?;
    let name = format!("tidewater-bench-{}", std::process::id());
    let path = PathBuf::from(format!("/sys/fs/cgroup/blkio{own}/{name}"));
    fs::create_dir(&path).with_context(|| format!("cannot make {}", path.display()))?;
    Ok(path)
}

fn all_cores_but(count: usize) -> Result<CpuSet> {
    let mut cores = sched_getaffinity(None)?;
    let allowed = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|core| cores.is_set(*core)));
    ensure!(
        count < allowed.len(),
        "--guest-cores leaves no core for the lanes"
    );
    allowed[..count].iter().for_each(|core| cores.unset(*core));
    Ok(cores)
}

pub(crate) fn numbered_entries(directory: &Path) -> impl Iterator<Item = i32> + use<> {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok())
}

/// Returns the processes that this one has started, directly or not.
fn descendants() -> Vec<i32> {
    let with_parent = |process| {
        let status = fs::read_to_string(format!("/proc/{process}/stat")).ok()?;
        let parent = status.rsplit_once(") ")?.1.split(' ').nth(1)?;
        Some((process, parent.parse().ok()?))
    };
    let parents: BTreeMap<i32, i32> = numbered_entries("/proc".as_ref())
        .filter_map(with_parent)
        .collect();
    let own = std::process::id().cast_signed();
    let is_ours = |process: &i32| {
        let ancestors = std::iter::successors(parents.get(process), |it| parents.get(it));
        ancestors.take(parents.len()).any(|it| *it == own)
    };
    parents.keys().copied().filter(is_ours).collect()
}
