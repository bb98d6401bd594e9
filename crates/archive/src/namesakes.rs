//! Notices that two clusters have backed up disks of one name.
//!
//! No cluster has two disks of one name at a time. So a backup of another `db`, made while this `db` existed, is from
//! another cluster. Nothing shows that if one cluster's backups had all ended before the other's disk was made.

use anyhow::{Result, ensure};
use futures_util::{StreamExt, stream};
use jiff::Timestamp;
use tidewater_api::BackupSubject;
use tidewater_ownership::DiskId;

use crate::bucket::Damage;
use crate::point::{Point, StoredDisk};
use crate::{Archive, REQUESTS_IN_FLIGHT};

fn created_at(id: DiskId) -> Timestamp {
    Timestamp::from_millisecond((id.as_u128() >> 80) as i64).unwrap_or(Timestamp::MAX)
}

impl Archive {
    /// Fails if `chosen` may be of another cluster's disk than the operator means.
    pub(crate) async fn expect_no_namesake(
        &self,
        subject: &BackupSubject,
        chosen: &Point,
    ) -> Result<()> {
        let Some(since) = chosen.disks.iter().map(|it| created_at(it.id)).min() else {
            return Ok(());
        };
        for (series, runs) in &self.series_with(subject).await? {
            let recent = runs.points().rev().filter(|run| run.began_at > since);
            let mut points = stream::iter(recent)
                .map(async |run| (run, Point::read(self, series, run).await))
                .buffered(REQUESTS_IN_FLIGHT);
            while let Some((run, point)) = points.next().await {
                let other = match point {
                    Err(error) if error.is::<Damage>() => continue,
                    point => point?,
                };
                let shares_a_disk =
                    (other.disks.iter()).any(|it| chosen.disks.iter().any(|own| own.id == it.id));
                let is_other_vm = matches!(subject, BackupSubject::Vm(_)) && !shares_a_disk;
                let has_overlapped = |own: &StoredDisk, theirs: &StoredDisk| {
                    (is_other_vm || (own.name == theirs.name && own.id != theirs.id))
                        && created_at(own.id) < run.began_at
                        && created_at(theirs.id) < chosen.at
                };
                ensure!(
                    !(chosen.disks.iter())
                        .any(|own| other.disks.iter().any(|it| has_overlapped(own, it))),
                    "{subject} has backups of different disks that existed side by side, perhaps in two clusters. Choose \
                     one with `--at {}` or `--at {}`. Each cluster needs its own archive",
                    chosen.at,
                    other.at
                );
            }
        }
        Ok(())
    }
}
