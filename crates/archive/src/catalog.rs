//! Lists an archive's points, and finds the one to restore.

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use jiff::Timestamp;
use serde::Serialize;
use tidewater_api::BackupSubject;
use tidewater_ownership::{DiskId, DiskName};

use crate::bucket::Damage;
use crate::point::Point;
use crate::runs::{Run, Runs, Series};
use crate::{Archive, REQUESTS_IN_FLIGHT};

/// One disk of one point.
#[derive(Debug, Serialize)]
pub struct ListedPoint {
    /// The disk's name at that time.
    pub disk: DiskName,
    /// Tells it from other disks that have had that name.
    pub id: DiskId,
    /// Its VM's label.
    pub vm: Option<String>,
    /// The point's instant is no later than this.
    pub at: Timestamp,
    /// The disk's size.
    pub size_bytes: u64,
    /// What a restore writes.
    pub data_bytes: u64,
}

impl Archive {
    /// Returns every point of `subject`, or else of the archive, by disk and time.
    pub async fn list(&self, subject: Option<&BackupSubject>) -> Result<Vec<ListedPoint>> {
        let all = match subject {
            Some(subject) => self.series_with(subject).await?,
            None => Vec::from_iter(Runs::of_every_series(&self.bucket).await?),
        };
        let list = async |(series, runs): (Series, Runs)| {
            let read = async |runs: &Runs| self.list_series(&series, runs, subject).await;
            runs.read_steadily(&self.bucket, &series, read).await
        };
        let mut listed: Vec<_> = (stream::iter(all).map(list).buffered(REQUESTS_IN_FLIGHT))
            .try_concat()
            .await?;
        listed.sort_by(|one, other| (&one.disk, one.at).cmp(&(&other.disk, other.at)));
        Ok(listed)
    }

    async fn list_series(
        &self,
        series: &Series,
        runs: &Runs,
        subject: Option<&BackupSubject>,
    ) -> Result<Vec<ListedPoint>> {
        let mut points = (stream::iter(runs.points()).map(|run| Point::read(self, series, run)))
            .buffered(REQUESTS_IN_FLIGHT);
        let mut listed = Vec::new();
        while let Some(mut point) = points.try_next().await? {
            subject.inspect(|it| narrow(&mut point, it));
            listed.extend(point.disks.into_iter().map(|disk| ListedPoint {
                data_bytes: disk.data_bytes(),
                disk: disk.name,
                id: disk.id,
                vm: disk.vm,
                at: point.at,
                size_bytes: disk.size_bytes,
            }));
        }
        Ok(listed)
    }

    /// Returns the newest point of `subject` that is no later than `at`, with only that subject's disks. A point that cannot
    /// be read is an error, unless a later one can. It is never passed over for an older one.
    pub(crate) async fn find(
        &self,
        subject: &BackupSubject,
        at: Option<Timestamp>,
    ) -> Result<(Series, Point)> {
        let mut found = Vec::new();
        for (series, mut runs) in self.series_with(subject).await? {
            found.extend(loop {
                let newest = self.newest(&series, &runs, subject, at).await?;
                let is_damaged = newest.as_ref().is_some_and(|it| it.point.is_err());
                if !is_damaged || !runs.has_lost_a_point(&self.bucket, &series).await? {
                    break newest;
                }
            });
        }
        let is_outdone = Vec::from_iter(
            found
                .iter()
                .map(|it| found.iter().any(|other| other.outdoes(it))),
        );
        let left = found
            .into_iter()
            .zip(is_outdone)
            .filter(|(_, is_outdone)| !is_outdone);
        let points = left.map(|(it, _)| Ok((it.series, it.point?)));
        (points.collect::<Result<Vec<_>>>()?.into_iter().max_by_key(|(_, point)| point.at)).with_context(|| {
            let when = at.map_or(String::new(), |at| format!(" from {at} or earlier"));
            format!("the archive has no backup of {subject}{when}. `tidewater archive list` shows those that it has")
        })
    }

    async fn newest(
        &self,
        series: &Series,
        runs: &Runs,
        subject: &BackupSubject,
        at: Option<Timestamp>,
    ) -> Result<Option<Candidate>> {
        let latest = at.unwrap_or(Timestamp::MAX);
        for run in runs.points().rev().filter(|it| it.began_at <= latest) {
            let mut point = match Point::read(self, series, run).await {
                Err(error) if !error.is::<Damage>() => return Err(error),
                point => point,
            };
            point.iter_mut().for_each(|it| narrow(it, subject));
            if !point
                .as_ref()
                .is_ok_and(|it| it.at > latest || it.disks.is_empty())
            {
                let (series, run) = (series.clone(), run.clone());
                return Ok(Some(Candidate { series, run, point }));
            }
        }
        Ok(None)
    }

    /// A disk's points are in its own series, and in those of the VMs that it has belonged to.
    pub(crate) async fn series_with(&self, subject: &BackupSubject) -> Result<Vec<(Series, Runs)>> {
        let names = match subject {
            BackupSubject::Disk(disk) => Series::all_with(&self.bucket, disk).await?,
            BackupSubject::Vm(_) => [Series::of(subject)?].into(),
        };
        let mut all = Vec::new();
        for series in names {
            let runs = Runs::list(&self.bucket, &series).await?;
            all.push((series, runs));
        }
        Ok(all)
    }
}

/// The newest point of one series that may be the one to restore.
struct Candidate {
    series: Series,
    run: Run,
    point: Result<Point>,
}

impl Candidate {
    /// Whether this can be read, and is later than `other`. Only the clock can place a point of an earlier release.
    fn outdoes(&self, other: &Self) -> bool {
        self.point.as_ref().is_ok_and(|point| {
            point.follows(&other.series, &other.run)
                || (point.follows.is_none()
                    && other.point.is_err()
                    && self.run.began_at > other.run.began_at)
        })
    }
}

fn narrow(point: &mut Point, subject: &BackupSubject) {
    if let BackupSubject::Disk(disk) = subject {
        point.disks.retain(|it| it.name == *disk);
    }
}
