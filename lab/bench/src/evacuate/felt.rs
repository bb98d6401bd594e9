//! What guests felt of an evacuation.

use std::ops::Range;

use super::trial::{Course, Trial};
use crate::{
    guest::Record,
    report::Figures,
    timeline::Timeline,
    units::{highest, lowest},
};

/// How long after a guest is refused the bench may take to hear of the handoff.
const NEWS_SECONDS: f64 = 0.5;
/// A guest that keeps less than this after its disk has left is named.
const SHARE_AFTERWARDS_MIN: f64 = 0.9;

/// Every figure is that of the guest for whom it is worst.
pub(super) fn report_guests(
    trial: &Trial,
    course: &Course,
    records: &[Option<Record>],
    figures: &mut Figures,
) {
    let bare_rates = &trial.bare_guest_rates;
    let mut bare_shares = Vec::new();
    let mut shares_afterwards = Vec::new();
    let mut shares_from_start = Vec::new();
    // On the source, a neighbour is the guest whose disk leaves last, until the first has left.
    let [mut source_neighbours, mut destination_neighbours] = [Vec::new(), Vec::new()];
    let handoffs = || course.handed_over.iter().flatten().copied();
    let (first_handoff, last_handoff) = (lowest(handoffs()), highest(handoffs()));
    let guests: Vec<_> = records
        .iter()
        .zip(&course.handed_over)
        .enumerate()
        .filter_map(|(disk, (record, handed_over))| {
            let timeline = &record.as_ref()?.timeline;
            let left = (handed_over.filter(|_| !trial.guests_stay)).unwrap_or(course.ended);
            let asked_rate = trial.plan[disk].guest.as_ref()?.rate();
            let before = course.baseline_began..course.baseline_ended;
            let felt_until = |end| Felt::new(timeline, asked_rate, before.clone(), end);
            let felt = felt_until(left);
            if trial.plan[disk].stays {
                destination_neighbours.push(felt.worst_share);
            } else if *handed_over == Some(last_handoff) && first_handoff < last_handoff {
                source_neighbours.push(felt_until(first_handoff).worst_share);
            }
            bare_shares.push(
                [1.0, felt.share, felt.worst_share]
                    .map(|share| share * felt.bytes_per_second_before / bare_rates[disk]),
            );
            if course.preparation.is_some() {
                let from_start = course.ordered..left.min(timeline.life.end);
                shares_from_start
                    .push(timeline.bytes_per_second(&from_start) / felt.bytes_per_second_before);
            }
            let afterwards = left..course.ended.min(timeline.life.end);
            if afterwards.end - afterwards.start >= NEWS_SECONDS {
                let share = timeline.bytes_per_second(&afterwards) / felt.bytes_per_second_before;
                if share < SHARE_AFTERWARDS_MIN {
                    let seconds = afterwards.end - afterwards.start;
                    eprintln!("disk-{disk}: share {share:.2} in the {seconds:.1} s after leaving");
                }
                shares_afterwards.push(share);
            }
            if felt.has_suffered() {
                let Felt {
                    share,
                    worst_share,
                    stall_seconds,
                    ..
                } = felt;
                eprintln!(
                    "disk-{disk}: share {share:.2}, at worst {worst_share:.2}; stall {:.0} ms; \
                     percent in each second: {:.0?}",
                    stall_seconds * 1e3,
                    felt.percent_by_second
                );
            }
            Some(felt)
        })
        .collect();
    let each = |figure: fn(&Felt) -> f64| guests.iter().map(figure);
    let before = each(|felt| felt.bytes_per_second_before).reduce(|sum, rate| sum + rate);
    figures.merit("guests_before_mb_s", before.unwrap_or(f64::NAN) / 1e6);
    figures.merit("guest_share", lowest(each(|felt| felt.share)));
    figures.merit(
        "guest_share_worst_2s",
        lowest(each(|felt| felt.worst_share)),
    );
    figures.merit("source_neighbour_worst_2s", lowest(source_neighbours));
    figures.merit(
        "destination_neighbour_worst_2s",
        lowest(destination_neighbours),
    );
    figures.merit("guest_share_from_start", lowest(shares_from_start));
    figures.merit("guest_share_after_leaving", lowest(shares_afterwards));
    let bare_sum = bare_rates
        .iter()
        .copied()
        .filter(|rate| !rate.is_nan())
        .reduce(|sum, rate| sum + rate);
    figures.merit("guests_bare_mb_s", bare_sum.unwrap_or(f64::NAN) / 1e6);
    for (position, suffix) in ["_before", "", "_worst_2s"].into_iter().enumerate() {
        let worst = lowest(bare_shares.iter().map(|shares| shares[position]));
        figures.merit(format!("guest_over_bare{suffix}"), worst);
    }
    figures.cost(
        "stall_before_ms",
        highest(each(|felt| felt.stall_seconds_before)) * 1e3,
    );
    figures.cost("stall_ms", highest(each(|felt| felt.stall_seconds)) * 1e3);
    figures.cost(
        "guest_p99_before_ms",
        highest(each(|felt| felt.p99_seconds_before)) * 1e3,
    );
    figures.cost("guest_p99_ms", highest(each(|felt| felt.p99_seconds)) * 1e3);
}

#[derive(Debug)]
struct Felt {
    bytes_per_second_before: f64,
    stall_seconds_before: f64,
    p99_seconds_before: f64,
    share: f64,
    worst_share: f64,
    percent_by_second: Vec<f64>,
    stall_seconds: f64,
    p99_seconds: f64,
}

impl Felt {
    fn has_suffered(&self) -> bool {
        self.share < 0.95 || self.worst_share < 0.85 || self.stall_seconds >= 0.1
    }

    fn new(timeline: &Timeline, asked_rate: f64, before: Range<f64>, handed_over: f64) -> Self {
        let ordered = before.end;
        // A guest that was refused at the handoff has left. One that failed earlier is stalled.
        let left = timeline.life.end;
        let end = if left > handed_over - NEWS_SECONDS {
            left.min(handed_over)
        } else {
            handed_over
        };
        let during = ordered..end;
        let before = before.start.max(timeline.life.start)..ordered;
        // A guest that is still catching up after a slow start would set the standard too high.
        let bytes_per_second_before = timeline.bytes_per_second(&before).min(asked_rate);
        let seconds = (0..)
            .map(|second| ordered + f64::from(second))
            .take_while(|at| at + 1.0 < end);
        let percent =
            |at| 100.0 * timeline.bytes_per_second(&(at..at + 1.0)) / bytes_per_second_before;
        Self {
            bytes_per_second_before,
            percent_by_second: seconds.map(percent).collect(),
            stall_seconds_before: timeline.longest_stall_seconds(&before),
            p99_seconds_before: timeline.latency_seconds(&before, 99),
            share: timeline.bytes_per_second(&during) / bytes_per_second_before,
            worst_share: timeline.worst_bytes_per_second(&during, 2.0) / bytes_per_second_before,
            stall_seconds: timeline.longest_stall_seconds(&during),
            p99_seconds: timeline.latency_seconds(&during, 99),
        }
    }
}
