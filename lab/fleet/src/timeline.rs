//! Where an evacuation's time goes: when its hosts reach each phase, what they do meanwhile, and why the last are last.
//!
//! Each look at the evacuation charges the time since the look before to what every unfinished host was then doing. So a host that
//! is seen queued at 1.0 s and copying at 1.2 s has waited for 0.2 s, and no time is more exact than the gap between two looks.

use std::collections::BTreeMap;

use jiff::Timestamp;
use tidewater_api::{Evacuation, Move, MoveState};
use tidewater_ownership::HostName;
use tidewater_rig::percentile;
use tidewater_waits::BottleneckKind;

/// A host has passed a phase once its first move, or else every one, has reached that state.
const PHASES: [(&str, MoveState, bool); 4] = [
    ("its first move is admitted", MoveState::Copying, false),
    ("its first disk has left", MoveState::Completed, false),
    ("its last move is admitted", MoveState::Copying, true),
    ("its last disk has left", MoveState::Completed, true),
];
const LAST_HOSTS_SHOWN: usize = 5;

#[derive(Debug, Default)]
pub(crate) struct Timeline {
    hosts: BTreeMap<HostName, Host>,
    /// The seconds from the order to the latest look.
    looked_at: f64,
}

#[derive(Debug, Default)]
struct Host {
    /// The seconds from the order to each of [`PHASES`].
    passed_at: [Option<f64>; PHASES.len()],
    /// What it began to do, and when. `None` is its end.
    doings: Vec<(f64, Option<String>)>,
    bytes_sent: u64,
}

impl Timeline {
    pub(crate) fn take_in(&mut self, evacuation: &Evacuation) {
        let now = Timestamp::now().duration_since(evacuation.started_at);
        self.looked_at = now.as_secs_f64();
        let mut by_host = BTreeMap::<_, Vec<_>>::new();
        for job in &evacuation.moves {
            by_host.entry(&job.from).or_default().push(job);
        }
        for (name, moves) in by_host {
            let host = self.hosts.entry(name.clone()).or_default();
            host.take_in(&moves, self.looked_at);
        }
    }

    /// Prints the tables. `link` is what a host can send in a second.
    pub(crate) fn describe(&self, link: f64) {
        println!(
            "  {:<46}{:>10}{:>10}{:>10}",
            "seconds until", "half", "90%", "the last"
        );
        let passed = |phase: usize, percent| {
            let times = self.hosts.values().filter_map(|host| host.passed_at[phase]);
            percentile(times, percent).unwrap_or_default()
        };
        for (phase, (name, ..)) in PHASES.iter().enumerate() {
            let [half, most, last] = [50, 90, 100].map(|percent| passed(phase, percent));
            println!("    {name:<44}{half:>10.1}{most:>10.1}{last:>10.1}");
        }
        let most_ended_at = passed(PHASES.len() - 1, 90);
        let seconds = seconds_by_doing(self.hosts.values(), most_ended_at);
        let all: f64 = seconds.values().sum();
        println!("  until 90% have ended, the others spend their time thus");
        for (doing, seconds) in seconds {
            println!("    {doing:<64}{:>9.1}%", 100.0 * seconds / all);
        }
        let mut hosts = Vec::from_iter(&self.hosts);
        hosts.sort_by(|(_, a), (_, b)| b.ended_at().total_cmp(&a.ended_at()));
        let median = hosts.get(hosts.len() / 2);
        println!("  the last hosts, and then the median one");
        for (name, host) in hosts.iter().take(LAST_HOSTS_SHOWN).chain(median) {
            let doings = seconds_by_doing([*host], self.looked_at).into_iter();
            let doings = Vec::from_iter(doings.map(|(doing, it)| format!("{it:.1} s {doing}")));
            println!(
                "    {name} ends at {:.1} s, and its bytes need {:.1} s: {}",
                host.ended_at(),
                host.bytes_sent as f64 / link,
                doings.join("; ")
            );
        }
    }
}

impl Host {
    fn take_in(&mut self, moves: &[&Move], now: f64) {
        for ((_, state, needs_all), passed_at) in PHASES.iter().zip(&mut self.passed_at) {
            let count = moves.iter().filter(|job| job.state >= *state).count();
            if count >= if *needs_all { moves.len() } else { 1 } {
                passed_at.get_or_insert(now);
            }
        }
        if self.doings.is_empty() {
            let doing = "waiting for the order's answer".to_owned();
            self.doings.push((0.0, Some(doing)));
        }
        let doing = doing(moves);
        if self.doings.last().is_none_or(|(_, last)| *last != doing) {
            self.doings.push((now, doing));
        }
        self.bytes_sent = moves.iter().map(|job| job.bytes_sent).sum();
    }

    fn ended_at(&self) -> f64 {
        self.passed_at[PHASES.len() - 1].unwrap_or(f64::INFINITY)
    }
}

/// What a host with these moves does, unless all have ended. Copying counts first, since it is what fills the link.
fn doing(moves: &[&Move]) -> Option<String> {
    let has = |state| moves.iter().any(|job| job.state == state);
    let kinds = moves
        .iter()
        .filter_map(|job| Some(job.limited_by.as_ref()?.kind));
    if has(MoveState::Copying) {
        // A move that waits for its turn says nothing about the one that has it.
        Some(
            match kinds.min_by_key(|kind| *kind == BottleneckKind::Turn) {
                Some(kind) => format!("copying, limited by {kind:?}"),
                None => "copying, with no limit reported".to_owned(),
            },
        )
    } else if has(MoveState::Mirroring) || has(MoveState::Ready) || has(MoveState::Switching) {
        Some("only catching up and handing over".to_owned())
    } else {
        has(MoveState::Queued).then(|| "waiting for an admission".to_owned())
    }
}

fn seconds_by_doing<'a>(
    hosts: impl IntoIterator<Item = &'a Host>,
    until: f64,
) -> BTreeMap<&'a str, f64> {
    let mut seconds = BTreeMap::new();
    for host in hosts {
        let ends = host.doings.iter().skip(1).map(|(at, _)| *at).chain([until]);
        for ((began, doing), ended) in host.doings.iter().zip(ends) {
            if let Some(doing) = doing.as_deref().filter(|_| *began < until) {
                *seconds.entry(doing).or_default() += ended.min(until) - began;
            }
        }
    }
    seconds
}
