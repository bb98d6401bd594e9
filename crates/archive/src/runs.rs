//! The names of an archive's objects, and what a listing of them says.
//!
//! A *series* is the backups of one disk or one VM, and shares no object with another. A *run* is one try at a backup. It
//! leaves up to three markers, so that no single lost object can make a point vanish unnoticed:
//!
//! | markers | the run |
//! | --- | --- |
//! | `begun` without `done` | is under way, has died, or is being pruned |
//! | `point` and `done` | has made a point |
//! | only one of those two | has made a point, and the other object is missing |

use std::collections::BTreeMap;
use std::fmt;

use anyhow::Result;
use futures_util::TryStreamExt;
use jiff::Timestamp;
use tidewater_api::BackupSubject;
use tidewater_ownership::DiskName;

use crate::bucket::Bucket;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Series(pub(crate) String);

impl Series {
    pub(crate) fn of(subject: &BackupSubject) -> Result<Self> {
        Ok(Self(match subject {
            BackupSubject::Disk(disk) => format!("disk-{disk}"),
            BackupSubject::Vm(vm) => format!("vm-{}", vm.parse::<DiskName>()?),
        }))
    }

    pub(crate) fn marker(&self, run: &Run, marker: Marker) -> String {
        format!("runs/{}/{run}.{}", self.0, marker.suffix())
    }

    /// The folder of the series' maps and chunks. Each is named `RUN/...` within it.
    pub(crate) fn data_folder(&self) -> String {
        format!("data/{}", self.0)
    }

    pub(crate) fn data(&self, name: &str) -> String {
        format!("{}/{name}", self.data_folder())
    }

    /// The empty object by which a restore of `disk` finds this series.
    pub(crate) fn mention(&self, disk: &DiskName) -> String {
        format!("{}/{}", mentions_of(disk), self.0)
    }
}

pub(crate) fn mentions_of(disk: &DiskName) -> String {
    format!("disks/{disk}")
}

/// Runs are ordered by their numbers, so no clock decides which is the newest.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Run {
    number: u64,
    /// It is before the point's instant.
    pub(crate) began_at: Timestamp,
    random: u32,
}

impl Run {
    pub(crate) fn after(last: Option<&Self>) -> Self {
        Self {
            number: last.map_or(1, |it| it.number.saturating_add(1)),
            began_at: Timestamp::from_millisecond(Timestamp::now().as_millisecond())
                .expect("it is a time"),
            random: fastrand::u32(..),
        }
    }

    /// Reads the run with which `name` begins.
    pub(crate) fn of(name: &str) -> Option<Self> {
        let mut fields = name.split(['-', '.', '/']);
        Some(Self {
            number: fields.next()?.parse().ok()?,
            began_at: Timestamp::from_millisecond(fields.next()?.parse().ok()?).ok()?,
            random: u32::from_str_radix(fields.next()?, 16).ok()?,
        })
    }
}

impl fmt::Display for Run {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let millis = self.began_at.as_millisecond();
        write!(formatter, "{:06}-{millis}-{:08x}", self.number, self.random)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Marker {
    Begun,
    Point,
    Done,
}

impl Marker {
    fn suffix(self) -> &'static str {
        match self {
            Self::Begun => "begun",
            Self::Point => "point",
            Self::Done => "done",
        }
    }
}

/// The runs of one series, each with its markers.
#[derive(Debug, Default)]
pub(crate) struct Runs(pub(crate) BTreeMap<Run, Vec<Marker>>);

impl Runs {
    pub(crate) async fn list(bucket: &Bucket, series: &Series) -> Result<Self> {
        let (mut runs, mut names) = (Self::default(), bucket.list(&format!("runs/{}", series.0)));
        while let Some(name) = names.try_next().await? {
            runs.add(&name);
        }
        Ok(runs)
    }

    pub(crate) async fn of_every_series(bucket: &Bucket) -> Result<BTreeMap<Series, Self>> {
        let (mut all, mut names) = (BTreeMap::<_, Self>::new(), bucket.list("runs"));
        while let Some(name) = names.try_next().await? {
            if let Some((series, name)) = name.split_once('/') {
                all.entry(Series(series.to_owned())).or_default().add(name);
            }
        }
        Ok(all)
    }

    /// Notes a marker. Any other name, such as that of a file which is half written, is passed over.
    fn add(&mut self, name: &str) {
        let Some(run) = Run::of(name) else { return };
        let all = [Marker::Begun, Marker::Point, Marker::Done];
        if let Some(marker) = all
            .into_iter()
            .find(|it| name == format!("{run}.{}", it.suffix()))
        {
            self.0.entry(run).or_default().push(marker);
        }
    }

    pub(crate) fn has(&self, run: &Run, marker: Marker) -> bool {
        self.0
            .get(run)
            .is_some_and(|markers| markers.contains(&marker))
    }

    pub(crate) fn has_made_point(&self, run: &Run) -> bool {
        self.has(run, Marker::Done)
            || (self.has(run, Marker::Point) && !self.has(run, Marker::Begun))
    }

    /// The runs that have made a point, the oldest first.
    pub(crate) fn points(&self) -> impl DoubleEndedIterator<Item = &Run> {
        self.0.keys().filter(|run| self.has_made_point(run))
    }

    pub(crate) fn last(&self) -> Option<&Run> {
        self.0.keys().next_back()
    }
}
