//! Lists an archive's points, and finds the one to restore.

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use jiff::Timestamp;
use serde::Serialize;
use tidewater_api::BackupSubject;
use tidewater_ownership::{DiskId, DiskName};

use crate::point::Point;
use crate::runs::{Runs, Series, mentions_of};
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
        let runs = all
            .iter()
            .flat_map(|(series, runs)| runs.points().map(move |run| (series, run)));
        let mut points = (stream::iter(runs)
            .map(|(series, run)| Point::read(&self.bucket, series, run)))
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
        listed.sort_by(|one, other| (&one.disk, one.at).cmp(&(&other.disk, other.at)));
        Ok(listed)
    }

    /// Returns the newest point of `subject` that is no later than `at`, with only that subject's disks. A point that cannot
    /// be read is an error, and is not passed over for an older one.
    pub(crate) async fn find(
        &self,
        subject: &BackupSubject,
        at: Option<Timestamp>,
    ) -> Result<(Series, Point)> {
        let (latest, mut found) = (at.unwrap_or(Timestamp::MAX), Vec::new());
        for (series, runs) in self.series_with(subject).await? {
            for run in runs.points().rev().filter(|it| it.began_at <= latest) {
                let mut point = Point::read(&self.bucket, &series, run).await?;
                narrow(&mut point, subject);
                if point.at <= latest && !point.disks.is_empty() {
                    found.push((series.clone(), point));
                    break;
                }
            }
        }
        found.into_iter().max_by_key(|(_, point)| point.at).with_context(|| {
            let when = at.map_or(String::new(), |at| format!(" from {at} or earlier"));
            format!("the archive has no backup of {subject}{when}. `tidewater archive list` shows those that it has")
        })
    }

    /// A disk's points are in its own series, and in those of the VMs that it has belonged to.
    async fn series_with(&self, subject: &BackupSubject) -> Result<Vec<(Series, Runs)>> {
        let mut names = vec![Series::of(subject)?];
        if let BackupSubject::Disk(disk) = subject {
            let mentions: Vec<_> = self
                .bucket
                .list(&mentions_of(disk))
                .map_ok(Series)
                .try_collect()
                .await?;
            names.extend(mentions.into_iter().filter(|it| it.0.starts_with("vm-")));
        }
        let mut all = Vec::new();
        for series in names {
            let runs = Runs::list(&self.bucket, &series).await?;
            all.push((series, runs));
        }
        Ok(all)
    }
}

fn narrow(point: &mut Point, subject: &BackupSubject) {
    if let BackupSubject::Disk(disk) = subject {
        point.disks.retain(|it| it.name == *disk);
    }
}
