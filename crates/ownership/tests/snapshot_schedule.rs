//! A schedule, run against a clock that the tests set.

use tidewater_ownership::{
    SNAPSHOTS_MAX, Snapshot, SnapshotId, SnapshotSchedule, Taker, Whereabouts,
};

const HOUR: u64 = 3600;
const DAY: u64 = 24 * HOUR;
const START: u64 = 20_000 * DAY;

struct Disk {
    schedule: SnapshotSchedule,
    now: u64,
    taken: Vec<Snapshot>,
    count: u64,
    /// The copies hold only this many of the newest.
    room: usize,
    others: Whereabouts,
}

fn snapshot(id: u64, name: &str, taken_at: u64) -> Snapshot {
    Snapshot {
        id: SnapshotId(id << 32),
        name: name.parse().unwrap(),
        taken_at,
        size_bytes: 0,
        disks: 1,
        listed: Default::default(),
    }
}

impl Disk {
    /// A disk that has had an hourly schedule for three days, and keeps one.
    fn new() -> Self {
        let mut disk = Self {
            schedule: SnapshotSchedule {
                every_seconds: HOUR,
                keep_seconds: DAY,
                taker: Taker::Owner,
                vm: None,
                since: START,
            },
            now: START,
            taken: vec![snapshot(0, "auto-20240101-000000-12345678", START)],
            count: 0,
            room: usize::MAX,
            others: Whereabouts::Lost,
        };
        disk.run(3 * DAY);
        disk
    }

    /// Lets time pass, with a look each minute.
    fn run(&mut self, seconds: u64) {
        for _ in 0..seconds / 60 {
            self.now += 60;
            if self.schedule.is_due(&self.taken, 0, self.now) {
                self.count += 1;
                let name = Taker::Owner.name(SnapshotId(self.count << 32), "0");
                (self.taken).push(snapshot(self.count, name.as_str(), self.now));
                assert!(self.taken.len() <= SNAPSHOTS_MAX, "the schedule is stuck");
                let held = &self.taken[self.taken.len().saturating_sub(self.room)..];
                let whereabouts = |it: &Snapshot| match held.contains(it) {
                    true => Whereabouts::Held,
                    false => self.others,
                };
                let expired = self.schedule.expired(&self.taken, self.now, whereabouts);
                self.taken.retain(|it| !expired.contains(&it.id));
            }
        }
    }

    fn is_overdue(&self) -> bool {
        self.schedule.is_overdue(&self.taken, self.now)
    }
}

#[test]
fn it_takes_one_in_each_period_and_deletes_only_its_own() {
    let disk = Disk::new();
    assert_eq!((disk.count, disk.taken.len()), (73, 25));
    assert_eq!(disk.taken[0].id, SnapshotId(0));
    assert_eq!(disk.taken[1].taken_at, disk.now - 23 * HOUR);
    assert!(!disk.is_overdue());
}

#[test]
fn a_gap_or_a_jump_of_the_clock_costs_one_snapshot_for_each_new_one() {
    for now in [START + 10 * DAY, START + 400 * DAY, START - 400 * DAY] {
        let mut disk = Disk::new();
        let before = disk.taken.clone();
        disk.now = now;
        assert!(disk.is_overdue());
        disk.run(60);
        assert_eq!(disk.taken[1..24], before[2..]);
        assert!(!disk.is_overdue());
        disk.run(2 * DAY);
        assert_eq!((disk.count, disk.taken.len()), (73 + 49, 25));
    }
}

#[test]
fn a_clock_that_goes_back_a_little_leaves_no_gap_and_never_fills_the_list() {
    let mut disk = Disk::new();
    for round in 1..400 {
        disk.now -= 2 * HOUR;
        disk.run(2 * HOUR);
        assert_eq!(disk.count, 73 + 3 * round);
    }
    assert_eq!(disk.taken[0].id, SnapshotId(0));
}

#[test]
fn a_longer_period_deletes_nothing_before_its_time() {
    let mut disk = Disk::new();
    (disk.schedule.every_seconds, disk.schedule.keep_seconds) = (DAY, 7 * DAY);
    disk.run(6 * DAY);
    assert_eq!(disk.taken.len(), 1 + 24 + 6);
}

#[test]
fn snapshots_that_cannot_be_read_displace_none() {
    let mut disk = Disk::new();
    (disk.room, disk.others) = (1, Whereabouts::Unknown);
    disk.run(2 * DAY);
    assert_eq!(disk.taken.len(), 25 + 48);
}

#[test]
fn lost_snapshots_expire_in_their_time() {
    let mut disk = Disk::new();
    disk.room = 3;
    disk.run(30 * DAY);
    assert_eq!(disk.taken.len(), 25);
}

#[test]
fn it_is_overdue_once_it_has_missed_a_whole_period() {
    let mut disk = Disk::new();
    disk.now += 2 * HOUR;
    assert!(!disk.is_overdue());
    disk.now += 1;
    assert!(disk.is_overdue());
    disk.schedule.since = disk.now;
    assert!(!disk.is_overdue());
}
