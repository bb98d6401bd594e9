//! Says where a rollout's time has gone.
//!
//! A rollout has `max_hosts_out` places, and lasts as long as all that is done in them, divided by their number. Suppose that three
//! hosts may be out, and that one waits 6 s for room. That has cost the rollout 2 s.

use std::ops::Range;

use anyhow::{Context, Result};
use jiff::Timestamp;
use serde_json::Value;

use super::description::{Description, GOODPUT, MIB, mib_per_second};

const USES: [&str; 6] = [
    "sending, at the speed of the link",
    "moves under way, and slower than that",
    "no move, for lack of room or of a standby",
    "empty, until it was handed out",
    "rebooting",
    "started, until it counted as back",
];

/// One host's turn, in seconds since the order.
#[derive(Debug)]
pub(super) struct Turn {
    pub out: f64,
    empty: f64,
    down: f64,
    back: f64,
    /// How long each of [`USES`] took.
    uses: [f64; USES.len()],
}

/// The turn of each host of `fleet`, from the `rollout` that has ended and the list of its `moves`.
pub(super) fn turns(fleet: &Description, rollout: &Value, moves: &[Value]) -> Result<Vec<Turn>> {
    let at = |time: &Value| seconds_in(rollout, time);
    let turns = fleet.hosts.iter().map(|host| {
        let mut shown = rollout["hosts"].as_array().into_iter().flatten();
        let times = &shown
            .find(|it| it["name"] == host.name)
            .context("a host is missing")?["times"];
        let (out, down, back) = (
            at(&times["out_at"])?,
            at(&times["down_at"])?,
            at(&times["ended_at"])?,
        );
        let (mut spans, mut bytes) = (Vec::new(), 0.0);
        for job in moves.iter().filter(|it| it["from"] == host.name) {
            let span = at(&job["started_at"])?..at(&job["ended_at"])?;
            if (out..down).contains(&span.start) {
                bytes += job["bytes_sent"].as_f64().context("no bytes_sent")?;
                spans.push(span);
            }
        }
        let empty = spans.iter().map(|it| it.end).fold(out, f64::max);
        let (wire, moving) = (
            bytes / MIB as f64 / (GOODPUT * mib_per_second(host.link_mbit)),
            covered(spans),
        );
        let uses = [
            wire,
            moving - wire,
            empty - out - moving,
            down - empty,
            host.reboot_s,
            back - down - host.reboot_s,
        ];
        Ok(Turn {
            out,
            empty,
            down,
            back,
            uses,
        })
    });
    turns.collect()
}

/// How long after the start of `rollout` this `time` is.
fn seconds_in(rollout: &Value, time: &Value) -> Result<f64> {
    let parse = |it: &Value| {
        anyhow::Ok(
            it.as_str()
                .context("a time is missing")?
                .parse::<Timestamp>()?,
        )
    };
    Ok(parse(time)?
        .duration_since(parse(&rollout["started_at"])?)
        .as_secs_f64())
}

/// For how long any of `spans` lasts.
fn covered(mut spans: Vec<Range<f64>>) -> f64 {
    spans.sort_by(|one, other| one.start.total_cmp(&other.start));
    let add = |(sum, end): (f64, f64), span: &Range<f64>| {
        (
            sum + (span.end - span.start.max(end)).max(0.0),
            end.max(span.end),
        )
    };
    spans.iter().fold((0.0, f64::MIN), add).0
}

/// Prints what each use of a place has cost a rollout of this many `seconds`, and when the hosts ended each phase.
pub(super) fn print(fleet: &Description, turns: &[Turn], seconds: f64) {
    let quantiles = |figure: &dyn Fn(&Turn) -> f64| {
        let mut all = Vec::from_iter(turns.iter().map(figure));
        all.sort_by(f64::total_cmp);
        let at = |tenths: usize| all[(all.len() * tenths).div_ceil(10) - 1];
        format!("{:.2}, {:.2}, {:.2}", at(5), at(9), at(10))
    };
    println!(
        "\n| the hosts' time | cost to the rollout, s | a host's median, 90% and worst, s |\n| --- | --- | --- |"
    );
    let mut used = 0.0;
    for (index, name) in USES.iter().enumerate() {
        let cost = turns.iter().map(|it| it.uses[index]).sum::<f64>() / fleet.max_hosts_out as f64;
        println!(
            "| {name} | {cost:.2} | {} |",
            quantiles(&|it| it.uses[index])
        );
        used += cost;
    }
    let last = turns.iter().map(|it| it.back).fold(0.0, f64::max);
    println!("| a place stood empty | {:.2} | |", last - used);
    println!("| after the last host | {:.2} | |", seconds - last);
    println!(
        "| when the hosts were empty | | {} |",
        quantiles(&|it| it.empty)
    );
    println!("| when they went down | | {} |", quantiles(&|it| it.down));
    println!("| when they were back | | {} |", quantiles(&|it| it.back));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn moves_that_overlap_count_once() {
        assert_eq!(covered(vec![5.0..6.0, 0.0..3.0, 1.0..2.0, 2.0..4.0]), 5.0);
    }
}
