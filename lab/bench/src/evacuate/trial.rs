//! Runs one contender's evacuation: it starts the guests, orders the evacuation, takes the figures
//! and checks every byte. A contender is one build of Tidewater or one configuration of QEMU.

use anyhow::{Context, Result};
use tidewater_rig::image;

use super::{meter::Reading, mover::Mover};
use crate::{
    fio::{Guest, Record},
    ledger::Ledger,
    report::Figures,
    timeline::Timeline,
    units::{highest, lowest, now, sleep},
    workload::DiskPlan,
};

/// What all contenders in a round share.
#[derive(Debug)]
pub(super) struct Trial<'a> {
    pub(super) plan: &'a [DiskPlan],
    pub(super) warm_up_seconds: f64,
    pub(super) timeout_seconds: f64,
    pub(super) wire_limit_seconds: f64,
    /// NaN if it was not measured.
    pub(super) machine_limit_seconds: f64,
}

/// When things happened, in Unix time.
#[derive(Debug)]
struct Course {
    ordered: f64,
    handed_over: Vec<Option<f64>>,
    ended: f64,
    readings: [Reading; 2],
}

/// How long after a guest is refused the bench may take to hear of the handoff.
const NEWS_SECONDS: f64 = 0.5;

impl Trial<'_> {
    pub(super) fn run(&self, mover: &mut dyn Mover) -> Result<Figures> {
        let start_guest = |(number, disk): (usize, &DiskPlan)| {
            let at = mover.attachment(number)?;
            let start = |job| Guest::recorded(mover.sandbox(), &at, job, &disk.content);
            disk.guest.as_ref().map(start).transpose()
        };
        let mut guests: Vec<_> = self
            .plan
            .iter()
            .enumerate()
            .map(start_guest)
            .collect::<Result<_>>()?;
        if guests.iter().any(Option::is_some) {
            sleep(self.warm_up_seconds);
        }
        let course = self.evacuate(mover, &mut guests)?;
        guests.iter_mut().flatten().try_for_each(Guest::stop)?;
        let records = guests
            .into_iter()
            .map(|guest| guest.map(Guest::finish).transpose());
        let records: Vec<_> = records.collect::<Result<_>>()?;

        let mut figures = Figures::default();
        self.report_time(&course, &mut figures);
        report_guests(&course, &records, &mut figures);
        let data_bytes = self
            .plan
            .iter()
            .map(|disk| disk.content.allocated_bytes())
            .sum();
        course.readings[1].report_since(&course.readings[0], data_bytes, &mut figures);
        mover.own_figures(&mut figures)?;
        self.check(mover, &course, &records, &mut figures)?;
        Ok(figures)
    }

    fn evacuate(&self, mover: &mut dyn Mover, guests: &mut [Option<Guest>]) -> Result<Course> {
        let first = Reading::default().next(&mover.hosts()?)?;
        let ordered = now();
        mover.order()?;
        let mut handed_over = vec![None; self.plan.len()];
        let mut reading = first;
        let mut read_at = ordered;
        loop {
            let disks = mover.poll()?;
            let ended = now();
            for disk in disks {
                handed_over[disk].get_or_insert(ended);
                guests[disk].iter_mut().try_for_each(Guest::stop)?;
            }
            let over = !handed_over.contains(&None) || ended > ordered + self.timeout_seconds;
            if over || ended > read_at + 1.0 {
                reading = reading.next(&mover.hosts()?)?;
                read_at = ended;
            }
            if over {
                return Ok(Course {
                    ordered,
                    handed_over,
                    ended,
                    readings: [first, reading],
                });
            }
        }
    }

    fn report_time(&self, course: &Course, figures: &mut Figures) {
        let left = course
            .handed_over
            .iter()
            .filter(|time| time.is_none())
            .count();
        let seconds = if left == 0 {
            course.ended - course.ordered
        } else {
            f64::NAN
        };
        figures.cost("disks_not_moved", left as f64);
        figures.cost("time_s", seconds);
        figures.cost("wire_limit_s", self.wire_limit_seconds);
        figures.cost("over_wire_limit", seconds / self.wire_limit_seconds);
        figures.cost("machine_limit_s", self.machine_limit_seconds);
        figures.cost("over_machine_limit", seconds / self.machine_limit_seconds);
    }

    /// Every disk that was handed over must hold its first content and its guest's writes, and
    /// nothing else.
    fn check(
        &self,
        mover: &dyn Mover,
        course: &Course,
        records: &[Option<Record>],
        figures: &mut Figures,
    ) -> Result<()> {
        let mut source_bytes = 0;
        let mut destination_bytes = 0;
        for (number, (disk, record)) in self.plan.iter().zip(records).enumerate() {
            let moved = course.handed_over[number].is_some();
            if let (Some(record), true) = (record, mover.guests_follow()) {
                record
                    .totals
                    .ensure_no_error()
                    .with_context(|| disk.name.clone())?;
            }
            if moved {
                let (source, destination) = mover.images(number)?;
                let untouched = Ledger::default();
                let ledger = record.as_ref().map_or(&untouched, |record| &record.ledger);
                ledger.check(&disk.content, &destination)?;
                if !mover.guests_follow() {
                    image::ensure_identical(&source, &destination).context("WRONG DATA")?;
                }
                source_bytes += image::allocated_bytes(&source)?;
                destination_bytes += image::allocated_bytes(&destination)?;
            }
        }
        figures.cost(
            "space_over_source",
            destination_bytes as f64 / source_bytes as f64,
        );
        Ok(())
    }
}

/// Every figure is that of the guest for whom it is worst.
fn report_guests(course: &Course, records: &[Option<Record>], figures: &mut Figures) {
    let guests: Vec<_> = records
        .iter()
        .zip(&course.handed_over)
        .enumerate()
        .filter_map(|(disk, (record, handed_over))| {
            let timeline = &record.as_ref()?.timeline;
            let left = handed_over.unwrap_or(course.ended);
            let felt = Felt::new(timeline, course.ordered, left);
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

    fn new(timeline: &Timeline, ordered: f64, handed_over: f64) -> Self {
        // A guest that was refused at the handoff has left. One that failed earlier is stalled.
        let left = timeline.life.end;
        let end = if left > handed_over - NEWS_SECONDS {
            left.min(handed_over)
        } else {
            handed_over
        };
        let during = ordered..end;
        // The first fifth of the warm-up is start-up.
        let before = timeline.life.start + (ordered - timeline.life.start) / 5.0..ordered;
        let bytes_per_second_before = timeline.bytes_per_second(&before);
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
