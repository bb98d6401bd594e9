//! Stalls of an agent's threads at its documented crash points, by which faults are aimed at one step.

use std::time::{Duration, Instant};

use anyhow::Result;
use tidewater_rig::{Cluster, Node};

use crate::trial::{pick, sleep_ms};

const CRASH_POINTS: &str = include_str!("../../crash-points.md");
/// Threads pass the points of these copies all the time. The others belong to one step of an operation.
const BUSY_COPIES: [&str; 3] = ["owner", "replica", "standby"];

/// Stalls that have been asked for. A release build has no crash points, and never stalls.
pub(crate) struct Stalls<'a>(Vec<(&'a Node, &'static str)>);

impl<'a> Stalls<'a> {
    /// Asks each of `hosts` to stall at a few points, which are all busy or all rare.
    pub(crate) fn arm(cluster: &'a Cluster, hosts: &[&str]) -> Result<Self> {
        let wants_busy = fastrand::u8(..3) == 0;
        let points = CRASH_POINTS.lines().filter_map(|row| {
            let (name, rest) = row.strip_prefix("| `")?.split_once("` | ")?;
            let (copy, _) = rest.split_once(" | ")?;
            (BUSY_COPIES.contains(&copy) == wants_busy).then_some(name)
        });
        let mut stalls = Vec::new();
        let points = fastrand::choose_multiple(points, if wants_busy { 2 } else { 4 });
        for node in cluster
            .nodes()
            .iter()
            .filter(|it| hosts.contains(&it.name()))
        {
            for &point in &points {
                node.stall_at(point, Duration::from_millis(pick(&[700, 3000])))?;
                stalls.push((node, point));
            }
        }
        Ok(Self(stalls))
    }

    /// Waits for the first stall to begin, and returns its host and its point. The others are withdrawn.
    pub(crate) fn await_first(self, timeout_ms: u64) -> Result<Option<(&'a str, &'static str)>> {
        let deadline = Instant::now() + Duration::from_millis(timeout_ms);
        let first = || {
            self.0
                .iter()
                .find(|(node, point)| !node.is_stall_pending(point))
        };
        while first().is_none() && Instant::now() < deadline {
            sleep_ms(2..3);
        }
        let begun = first().map(|&(node, point)| (node.name(), point));
        for (node, point) in &self.0 {
            node.cancel_stall(point)?;
        }
        Ok(begun)
    }
}
