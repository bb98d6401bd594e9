//! Runs one contender's evacuation: it starts the guests, orders the evacuation, takes the figures
//! and checks every byte. A contender is one build of Tidewater or one configuration of QEMU.

use std::{collections::BTreeMap, ops::Range};

use anyhow::{Context, Result};
use tidewater_rig::image;

use super::{
    felt::report_guests, meter::Reading, mover::Mover, plain_copy::PlainCopy,
    preparation::Preparation,
};
use crate::{
    drives::{Activity, Ballast, Drive, available_memory_bytes},
    guest::{Guest, Record},
    ledger::Ledger,
    report::Figures,
    units::{highest, mib, now, sleep},
    workload::DiskPlan,
};

/// What all contenders in a round share.
#[derive(Debug)]
pub(super) struct Trial<'a> {
    pub(super) plan: &'a [DiskPlan],
    /// Both are empty if hosts share the machine's disk.
    pub(super) source_drives: &'a [Drive],
    pub(super) destination_drives: &'a [Drive],
    /// The memory that ballast leaves, if any is taken.
    pub(super) cache_mib: Option<u64>,
    pub(super) warm_up_seconds: f64,
    pub(super) baseline_seconds: f64,
    /// How long a prepared evacuation waits for the order, if it is to be prepared.
    pub(super) prepared_seconds: Option<f64>,
    pub(super) timeout_seconds: f64,
    pub(super) wire_limit_seconds: f64,
    /// The most data that one source's link can carry in a second.
    pub(super) tcp_bytes_per_second: f64,
    /// NaN if it was not measured.
    pub(super) machine_limit_seconds: f64,
    /// A plain copy, and the share that the worst guest keeps beside it. They are measured only on drives.
    pub(super) plain_copy: Option<(PlainCopy, f64)>,
    /// The bytes a second that each disk's guest gets from the bare drive, or NaN.
    pub(super) bare_guest_rates: Vec<f64>,
    /// Whether guests keep running after their disks have left.
    pub(super) keep_guests: bool,
    /// Whether they are also measured until the end, and not only until their handoffs.
    pub(super) guests_stay: bool,
}

/// When things happened, in Unix time.
#[derive(Debug)]
pub(super) struct Course {
    pub(super) baseline_began: f64,
    /// The order follows at once, unless there is a preparation.
    pub(super) baseline_ended: f64,
    pub(super) preparation: Option<Preparation>,
    pub(super) ordered: f64,
    /// `None` for a disk that stays, or that was given up on.
    pub(super) handed_over: Vec<Option<f64>>,
    /// False if the evacuation was given up on.
    is_finished: bool,
    pub(super) ended: f64,
    /// At the order, and at the end.
    readings: [Reading; 2],
    /// What the sources' drives did during the baseline.
    sources_before: Activity,
    /// What the sources' drives and the destinations' did during the evacuation.
    sources: Activity,
    destinations: Activity,
}

impl Trial<'_> {
    pub(super) fn run(&self, mover: &mut dyn Mover) -> Result<Figures> {
        let ballast = self.cache_mib.map(Ballast::leaving).transpose()?;
        let memory_left_bytes = available_memory_bytes()?;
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
        let course = self.evacuate(mover, &mut guests)?;
        guests.iter_mut().flatten().try_for_each(Guest::stop)?;
        drop(ballast);
        let records = guests
            .into_iter()
            .map(|guest| guest.map(Guest::finish).transpose());
        let records: Vec<_> = records.collect::<Result<_>>()?;

        let mut figures = Figures::default();
        self.report_time(&course, &mut figures);
        if let Some(preparation) = &course.preparation {
            preparation.report(self, &mut figures);
        }
        report_guests(self, &course, &records, &mut figures);
        course.readings[1].report_since(&course.readings[0], self.data_bytes(), &mut figures);
        if let Some(((plain, share), ours)) = self.plain_copy.zip(figures.value("cpu_s_per_gib")) {
            let plain_seconds = self.data_bytes() as f64 / plain.bytes_per_second;
            figures.cost("plain_copy_s", plain_seconds);
            figures.merit("plain_guest_share", share);
            figures.cost("plain_cpu_s_per_gib", plain.cpu_seconds_per_gib);
            figures.cost("cpu_over_plain", ours / plain.cpu_seconds_per_gib);
        }
        if self.cache_mib.is_some() {
            figures.cost("memory_left_mib", mib(memory_left_bytes));
        }
        if !self.source_drives.is_empty() {
            self.report_drives(&course, &records, &mut figures);
        }
        mover.own_figures(&mut figures)?;
        self.check(mover, &course, &records, &mut figures)?;
        Ok(figures)
    }

    /// The data of the disks that move.
    fn data_bytes(&self) -> u64 {
        let moving = self.plan.iter().filter(|disk| !disk.stays);
        moving.map(DiskPlan::bytes_to_send).sum()
    }

    fn disks_left(&self, handed_over: &[Option<f64>]) -> usize {
        let disks = self.plan.iter().zip(handed_over);
        disks
            .filter(|(disk, time)| !disk.stays && time.is_none())
            .count()
    }

    fn evacuate(&self, mover: &mut dyn Mover, guests: &mut [Option<Guest>]) -> Result<Course> {
        let has_guests = guests.iter().any(Option::is_some);
        let let_guests_run = |seconds| sleep(if has_guests { seconds } else { 0.0 });
        let_guests_run(self.warm_up_seconds);
        let baseline_began = now();
        let sources_at_baseline = Activity::of(self.source_drives)?;
        let_guests_run(self.baseline_seconds);
        let sources_before = Activity::of(self.source_drives)?.since(sources_at_baseline);
        let preparing_from = now();
        let preparation = Preparation::run(self, mover)?;
        let first = Reading::default().next(&mover.hosts()?)?;
        let sources_at_order = Activity::of(self.source_drives)?;
        let destinations_at_order = Activity::of(self.destination_drives)?;
        let ordered = now();
        mover.order()?;
        let mut handed_over = vec![None; self.plan.len()];
        let mut reading = first;
        let mut read_at = ordered;
        loop {
            let disks = mover.poll()?;
            let ended = now();
            for disk in disks.into_iter().filter(|disk| !self.plan[*disk].stays) {
                handed_over[disk].get_or_insert(ended);
                if !self.keep_guests {
                    guests[disk].iter_mut().try_for_each(Guest::stop)?;
                }
            }
            let is_finished = self.disks_left(&handed_over) == 0 && mover.is_finished();
            let over = is_finished || ended > ordered + self.timeout_seconds;
            if over || ended > read_at + 1.0 {
                reading = reading.next(&mover.hosts()?)?;
                read_at = ended;
            }
            if over {
                mover.stop_sampling()?;
                return Ok(Course {
                    baseline_began,
                    baseline_ended: preparation.as_ref().map_or(ordered, |_| preparing_from),
                    preparation,
                    ordered,
                    handed_over,
                    is_finished,
                    ended,
                    readings: [first, reading],
                    sources_before,
                    sources: Activity::of(self.source_drives)?.since(sources_at_order),
                    destinations: Activity::of(self.destination_drives)?
                        .since(destinations_at_order),
                });
            }
        }
    }

    fn report_time(&self, course: &Course, figures: &mut Figures) {
        let left = self.disks_left(&course.handed_over);
        let seconds = if course.is_finished {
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
        let limit_seconds = self.wire_limit_seconds.max(self.machine_limit_seconds);
        figures.cost("over_limit", seconds / limit_seconds);
    }

    /// Reports what the drives did for each write of the sources' guests, and for the copy.
    fn report_drives(&self, course: &Course, records: &[Option<Record>], figures: &mut Figures) {
        let mut per_write = |suffix: &str, activity: Activity, span: Range<f64>| {
            let leaving = self
                .plan
                .iter()
                .zip(records)
                .filter(|(disk, _)| !disk.stays);
            let (writes, bytes) = leaving
                .filter_map(|(_, record)| record.as_ref())
                .flat_map(|record| record.timeline.writes(&span))
                .fold((0.0, 0.0), |(count, sum), bytes| {
                    (count + 1.0, sum + bytes as f64)
                });
            figures.cost(
                format!("syncs_per_write{suffix}"),
                activity.syncs as f64 / writes,
            );
            figures.cost(
                format!("device_bytes_per_written_byte{suffix}"),
                activity.written_bytes as f64 / bytes,
            );
        };
        per_write(
            "_before",
            course.sources_before,
            course.baseline_began..course.baseline_ended,
        );
        per_write("", course.sources, course.ordered..course.ended);
        let over_data = |bytes: u64| bytes as f64 / self.data_bytes() as f64;
        figures.cost(
            "source_read_over_data",
            over_data(course.sources.read_bytes),
        );
        figures.cost(
            "destination_written_over_data",
            over_data(course.destinations.written_bytes),
        );
        figures.cost("source_syncs", course.sources.syncs as f64);
        figures.cost("destination_syncs", course.destinations.syncs as f64);
    }

    /// Every disk that was handed over or that stays must hold its first content and its guest's
    /// writes, and nothing else. So must the standby of a disk that was handed over.
    fn check(
        &self,
        mover: &dyn Mover,
        course: &Course,
        records: &[Option<Record>],
        figures: &mut Figures,
    ) -> Result<()> {
        let mut source_bytes = BTreeMap::<usize, u64>::new();
        let mut destination_bytes = 0;
        for (number, (disk, record)) in self.plan.iter().zip(records).enumerate() {
            let moved = course.handed_over[number].is_some();
            if let (Some(record), true) = (record, mover.guests_follow() || disk.stays) {
                record
                    .ensure_no_error()
                    .with_context(|| disk.name.clone())?;
            }
            let untouched = Ledger::default();
            let ledger = record.as_ref().map_or(&untouched, |record| &record.ledger);
            if disk.stays {
                ledger.check(&disk.content, &mover.images(number)?.0)?;
            } else if moved {
                let (source, destination) = mover.images(number)?;
                let twin = (!mover.guests_follow() || record.is_none()).then_some(&*source);
                ledger.check_with_twin(&disk.content, &destination, twin)?;
                *source_bytes.entry(disk.host).or_default() += image::allocated_bytes(&source)?;
                destination_bytes += image::allocated_bytes(&destination)?;
                if disk.standby
                    && course.is_finished
                    && let Some(standby) = mover.standby_image(number)?
                {
                    ledger.check_with_twin(&disk.content, &standby, Some(&destination))?;
                }
            }
        }
        figures.cost(
            "space_over_source",
            destination_bytes as f64 / source_bytes.values().sum::<u64>() as f64,
        );
        // The wire limit leaves out what guests have added since the disks were made, and most of the headers.
        let fullest_bytes = highest(source_bytes.values().map(|bytes| *bytes as f64));
        let least_seconds = fullest_bytes / self.tcp_bytes_per_second;
        figures.cost("exact_limit_s", least_seconds);
        let seconds = figures.value("time_s").unwrap_or(f64::NAN);
        figures.cost("over_exact_limit", seconds / least_seconds);
        Ok(())
    }
}
