//! What else happens to a disk, or on its host, while its guest is measured.

use std::{
    process::Command,
    sync::atomic::{AtomicBool, Ordering},
    thread,
};

use anyhow::{Context, Result};
use rustix::thread::{CpuSet, sched_getaffinity};
use tidewater_rig::{Cluster, MoveState, Run, StandbyState, TIMEOUT, wait_for};

use super::{DISK, HOSTS};
use crate::{
    content::Content,
    guest::{Guest, Job, Protocol},
    setup::Imported,
};

/// One column of Tidewater's.
#[derive(Clone, Copy, Debug)]
pub(super) struct Surroundings {
    pub name: &'static str,
    /// The flags of `standby add`.
    pub standby: Option<&'static [&'static str]>,
    pub moved: Moved,
    /// Other disks on the host, whose guests read one block a second.
    pub neighbours: u64,
    /// The disk is nearly all holes, and is made anew for each pattern.
    pub is_sparse: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Moved {
    Not,
    Held,
    /// The disk has been evacuated to its host.
    Before,
    /// One move after another makes its first pass, and is aborted.
    Copying,
}

pub(super) const ALONE: Surroundings = Surroundings {
    name: "alone",
    standby: None,
    moved: Moved::Not,
    neighbours: 0,
    is_sparse: false,
};
pub(super) const HELD_MOVE: Surroundings = Surroundings {
    name: "held move",
    moved: Moved::Held,
    ..ALONE
};
pub(super) const MOVING: Surroundings = Surroundings {
    name: "moving",
    moved: Moved::Copying,
    ..ALONE
};
pub(super) const ASYNC_STANDBY: Surroundings = Surroundings {
    name: "async standby",
    standby: Some(&[]),
    ..ALONE
};
pub(super) const SYNC_STANDBY: Surroundings = Surroundings {
    name: "sync standby",
    standby: Some(&["--sync"]),
    ..ALONE
};

/// The columns of `serving`.
pub(super) const SERVED: [Surroundings; 8] = [
    ALONE,
    Surroundings {
        name: "holes",
        is_sparse: true,
        ..ALONE
    },
    Surroundings {
        name: "evacuated",
        moved: Moved::Before,
        ..ALONE
    },
    MOVING,
    ASYNC_STANDBY,
    Surroundings {
        name: "async with neighbours",
        neighbours: 15,
        ..ASYNC_STANDBY
    },
    SYNC_STANDBY,
    Surroundings {
        name: "sync in a move",
        moved: Moved::Copying,
        ..SYNC_STANDBY
    },
];

impl Surroundings {
    pub(super) fn host_count(self) -> usize {
        2 + usize::from(self.standby.is_some() && self.moved != Moved::Not)
    }

    /// The host on which the disk is made.
    pub(super) fn first_host(self) -> &'static str {
        HOSTS[usize::from(self.moved == Moved::Before)]
    }

    /// Gives the disk its replicas, and returns the guests of its neighbours.
    pub(super) fn arrange(self, cluster: &Cluster, guests: Protocol) -> Result<Vec<Guest>> {
        let cli = cluster.cli();
        if let Some(flags) = self.standby {
            cli.standby_add(DISK, &[flags, &["--to", HOSTS[1]]].concat())?;
            cli.wait_for_standby(DISK, StandbyState::Current)?;
        }
        match self.moved {
            Moved::Not | Moved::Copying => {}
            Moved::Before => drop(cli.evacuate(&["--host", HOSTS[1], "--wait"])?),
            Moved::Held => drop(cli.wait_for_move(&self.start_move(cluster)?, MoveState::Ready)?),
        }
        let job = Job::new("read", "4k", 1).with("rate", 4096);
        let start_neighbour = |number| {
            let content = Content::full(1, number);
            let disk = Imported::new(cluster, &format!("neighbour-{number}"), HOSTS[0], &content)?;
            Guest::recorded(cluster.sandbox(), &disk.following(guests)?, &job, &content)
        };
        (1..=self.neighbours).map(start_neighbour).collect()
    }

    /// Runs `measure`, and keeps the disk moving meanwhile if it should be.
    pub(super) fn around<T>(
        self,
        cluster: &Cluster,
        measure: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        // A standby that fell behind must not catch up at this pattern's expense.
        if self.standby.is_some() {
            (cluster.cli()).wait_for_standby(DISK, StandbyState::Current)?;
        }
        let is_over = AtomicBool::new(self.moved != Moved::Copying);
        thread::scope(|scope| {
            let moving = scope.spawn(|| {
                while !is_over.load(Ordering::Relaxed) {
                    let id = self.start_move(cluster)?;
                    cluster.cli().wait_for_move(&id, MoveState::Ready)?;
                    cluster.cli().run(&["move", "abort", &id])?;
                }
                anyhow::Ok(())
            });
            let measured = measure();
            is_over.store(true, Ordering::Relaxed);
            moving.join().expect("the moves panicked").and(measured)
        })
    }

    /// The destination may still be deleting what an aborted move has left.
    fn start_move(self, cluster: &Cluster) -> Result<String> {
        let flags = ["--to", HOSTS[self.host_count() - 1], "--hold"];
        wait_for("a move to start", TIMEOUT, || {
            Ok(cluster.cli().move_start(DISK, &flags)?.id)
        })
    }
}

/// Gives the agent of each of `hosts` an equal share of the processors, which the others' agents do not use.
///
/// The kernel wakes the reader of a local socket on its writer's processor. An owner and its standby would then take
/// turns, where two real hosts work at once.
pub(super) fn separate_processors(cluster: &Cluster, hosts: &[&str]) -> Result<()> {
    let allowed = sched_getaffinity(None)?;
    let all = (0..CpuSet::MAX_CPU).filter(|cpu| allowed.is_set(*cpu));
    let all = Vec::from_iter(all.map(|cpu| cpu.to_string()));
    for (host, share) in hosts.iter().zip(all.chunks(all.len().div_ceil(hosts.len()))) {
        let agent = (cluster.node(host).process_id()).context("an agent has ended")?;
        // This fails if one of the agent's threads ends meanwhile.
        wait_for("an agent to get its processors", TIMEOUT, || {
            let arguments = ["-acp", &share.join(","), &agent.to_string()];
            Command::new("taskset").args(arguments).run()
        })?;
    }
    Ok(())
}
