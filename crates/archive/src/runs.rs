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

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use anyhow::Result;
use futures_util::TryStreamExt;
use futures_util::stream::select;
use jiff::Timestamp;
use tidewater_api::BackupSubject;
use tidewater_ownership::DiskName;

use crate::bucket::{Bucket, Damage};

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

    /// The two empty objects by which a restore of `disk` finds this series. Either is enough, so that no single lost object can
    /// hide its points. Earlier releases have stored only the first.
    pub(crate) fn mentions(&self, disk: &DiskName) -> [String; 2] {
        [
            format!("disks/{disk}/{}", self.0),
            format!("series/{disk}/{}/seen", self.0),
        ]
    }

    /// Returns the series that have had `disk`: its own, and those of the VMs that it has belonged to.
    pub(crate) async fn all_with(bucket: &Bucket, disk: &DiskName) -> Result<BTreeSet<Self>> {
        let [first, second] = ["disks", "series"].map(|it| bucket.list(&format!("{it}/{disk}")));
        let named =
            select(first, second).map_ok(|name| Self(name.trim_end_matches("/seen").to_owned()));
        let mut all: BTreeSet<_> = named.try_collect().await?;
        all.retain(|it| {
            it.0.strip_prefix("vm-")
                .is_some_and(|vm| vm.parse::<DiskName>().is_ok())
        });
        all.insert(Self::of(&BackupSubject::Disk(disk.clone()))?);
        Ok(all)
    }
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

    /// Whether this is `other`, or came before it. Numbers alone cannot say, since they begin anew if a series is deleted by hand.
    pub(crate) fn is_no_later_than(&self, other: &Self) -> bool {
        self.number <= other.number && self.began_at <= other.began_at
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

    /// Returns what `read` makes of these runs. A pruning may take objects away meanwhile, which is no damage. So after any damage
    /// the series is listed again, and `read` starts over if a point has gone.
    pub(crate) async fn read_steadily<T>(
        mut self,
        bucket: &Bucket,
        series: &Series,
        mut read: impl AsyncFnMut(&Self) -> Result<T>,
    ) -> Result<T> {
        loop {
            let damage = match read(&self).await {
                Err(error) if error.is::<Damage>() => error,
                result => return result,
            };
            if !self.has_lost_a_point(bucket, series).await? {
                return Err(damage);
            }
        }
    }

    /// Lists the series again, and returns whether any of these points has been pruned.
    pub(crate) async fn has_lost_a_point(
        &mut self,
        bucket: &Bucket,
        series: &Series,
    ) -> Result<bool> {
        let now = Self::list(bucket, series).await?;
        let has_lost = self.points().any(|it| !now.has_made_point(it));
        if has_lost {
            *self = now;
        }
        Ok(has_lost)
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
