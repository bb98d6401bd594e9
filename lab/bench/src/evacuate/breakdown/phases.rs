//! When each disk ended each phase of its move.

use std::fmt::Write;

use anyhow::Result;
use tidewater_rig::percentile;

use crate::{
    guest::Job,
    units::{GIB, mib},
    workload::DiskPlan,
};

/// Each phase, and the message with which a source's agent logs its end.
const PHASES: [(&str, &str); 5] = [
    ("admitted", "the move waits for its turn"),
    ("its turn", "the move has its turn"),
    ("connected", "the move is connected"),
    ("caught up", "the move has caught up"),
    ("handed over", "handed_over=true"),
];

/// Returns a table of the disks, and one of the phases, in seconds since the evacuation was `ordered`.
pub(super) fn tables(plan: &[DiskPlan], log: &str, ordered: f64) -> Result<String> {
    let ends = |disk: &DiskPlan| {
        let tag = format!("disk={} ", disk.name);
        PHASES.map(|(_, message)| {
            let lines = log.lines();
            let lines = lines.filter(|line| line.contains(&tag) && line.contains(message));
            let mut times = lines.filter_map(|line| Some(time_of(line)? - ordered));
            times.find(|time| *time >= 0.0).unwrap_or(f64::NAN)
        })
    };
    let moving = plan.iter().filter(|disk| !disk.stays);
    let mut disks = Vec::from_iter(moving.map(|disk| (disk, ends(disk))));
    disks.sort_by(|(_, one), (_, other)| one[1].total_cmp(&other[1]));

    let names = PHASES.map(|(name, _)| name).join(" | ");
    let rule = "| --- ".repeat(PHASES.len());
    let mut text = format!("| disk | GiB | data, MiB | pieces | guest | {names} | MB/s |\n");
    writeln!(text, "| --- | --- | --- | --- | --- {rule}| --- |")?;
    for (disk, ends) in &disks {
        let (content, guest) = (&disk.content, disk.guest.as_ref());
        writeln!(
            text,
            "| {} | {} | {:.0} | {} | {} | {} | {:.0} |",
            disk.name,
            content.size_bytes.div_ceil(GIB),
            mib(content.allocated_bytes()),
            content.ranges.len(),
            guest.map_or("none".into(), Job::summary),
            ends.map(|end| format!("{end:.2}")).join(" | "),
            content.allocated_bytes() as f64 / 1e6 / (ends[3] - ends[2]),
        )?;
    }
    writeln!(text, "\n| disks | {names} |\n| --- {rule}|")?;
    for (name, percent) in [
        ("the first", 0),
        ("half", 50),
        ("90%", 90),
        ("the last", 100),
    ] {
        write!(text, "| {name} |")?;
        for phase in 0..PHASES.len() {
            let end = percentile(disks.iter().map(|(_, ends)| ends[phase]), percent);
            write!(text, " {:.2} |", end.unwrap_or(f64::NAN))?;
        }
        text.push('\n');
    }
    Ok(text)
}

/// Returns the Unix time of a line of a log.
fn time_of(line: &str) -> Option<f64> {
    let time: jiff::Timestamp = line.split(' ').next()?.parse().ok()?;
    Some(time.as_duration().as_secs_f64())
}
