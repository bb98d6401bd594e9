//! Deletes old points, and the objects that no other point needs.
//!
//! A series keeps the newest point of each disk that it has had, and nothing of a later run is touched. A running backup needs no more.
//! For example, point 7 is the newest while run 8 is under way. Points 1 to 6 may go, with each object of theirs that 7
//! does not name. Any step may be cut short, or be taken by two processes at once.

use std::collections::{BTreeSet, HashSet};
use std::future::ready;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use jiff::Timestamp;
use serde::Serialize;
use tidewater_api::BackupSubject;

use crate::bucket::Damage;
use crate::map::Map;
use crate::point::Point;
use crate::runs::{Marker, Run, Runs, Series};
use crate::{Archive, REQUESTS_IN_FLIGHT};

/// How long the marker `begun` of a dead run stays. If that run was only asleep, the point that it writes on waking would
/// otherwise look like a damaged one. It is a judgement.
const DEAD_RUN_KEPT: Duration = Duration::from_secs(7 * 24 * 3600);

/// What a pruning has deleted.
#[derive(Debug, Default, Serialize)]
pub struct Pruned {
    /// The number of points.
    pub points: u64,
    /// The number of maps and chunks.
    pub objects: u64,
    /// Why some disks or VMs have kept all their data.
    pub problems: Vec<String>,
}

impl Archive {
    /// Deletes the points whose backups began longer ago than `keep`, of `only` those subjects if any are given.
    pub async fn prune(&self, keep: Duration, only: &[BackupSubject]) -> Result<Pruned> {
        let oldest = Timestamp::now().checked_sub(keep).unwrap_or(Timestamp::MIN);
        let only = only.iter().map(Series::of).collect::<Result<Vec<_>>>()?;
        let mut pruned = Pruned::default();
        for (series, runs) in Runs::of_every_series(&self.bucket).await? {
            if only.is_empty() || only.contains(&series) {
                let result = self.prune_series(&series, &runs, oldest, &mut pruned).await;
                let result = result.with_context(|| format!("cannot prune {}", series.0));
                pruned
                    .problems
                    .extend(result.err().map(|error| format!("{error:#}")));
            }
        }
        Ok(pruned)
    }

    async fn prune_series(
        &self,
        series: &Series,
        runs: &Runs,
        oldest: Timestamp,
        pruned: &mut Pruned,
    ) -> Result<()> {
        let Some(newest) = runs.points().next_back() else {
            return Ok(());
        };
        let (mut spent, mut disks) = (Vec::new(), HashSet::new());
        for (run, _) in runs.0.range(..=newest).rev() {
            let mut is_last_of_a_disk = false;
            if runs.has_made_point(run) {
                match Point::read(&self.bucket, series, run).await {
                    Ok(point) => point
                        .disks
                        .iter()
                        .for_each(|it| is_last_of_a_disk |= disks.insert(it.id)),
                    Err(error) if error.is::<Damage>() && run < newest => {}
                    Err(error) => return Err(error),
                }
            }
            if !is_last_of_a_disk && (run.began_at < oldest || !runs.has_made_point(run)) {
                spent.push(run);
            }
        }
        if spent.is_empty() {
            return Ok(());
        }
        // No older point is given up for one that cannot be read.
        self.needed_by(series, [newest]).await?;
        for run in &spent {
            // From the second step on, the run looks like one that has died.
            self.bucket
                .put(&series.marker(run, Marker::Begun), Vec::new())
                .await?;
            self.bucket
                .delete(&series.marker(run, Marker::Done))
                .await?;
            self.bucket
                .delete(&series.marker(run, Marker::Point))
                .await?;
            pruned.points += u64::from(runs.has_made_point(run));
        }

        let left = Runs::list(&self.bucket, series).await?;
        let has_point = |run: &&Run| left.has_made_point(run) || left.has(run, Marker::Point);
        let needed = self
            .needed_by(series, left.0.keys().filter(has_point))
            .await?;
        let is_garbage = |name: &String| {
            Run::of(name).is_some_and(|run| run < *newest) && !needed.contains(name)
        };
        let garbage = self
            .bucket
            .list(&series.data_folder())
            .try_filter(|name| ready(is_garbage(name)));
        pruned.objects += self
            .bucket
            .delete_all(garbage.map_ok(|name| series.data(&name)))
            .await?;
        // These go last, so that a pruning which is cut short is taken up again.
        let long_ago = Timestamp::now() - DEAD_RUN_KEPT;
        let markers = (spent
            .iter()
            .filter(|run| runs.has_made_point(run) || run.began_at < long_ago))
        .map(|run| Ok(series.marker(run, Marker::Begun)));
        self.bucket.delete_all(stream::iter(markers)).await?;
        Ok(())
    }

    /// The names of the maps and chunks that the points of `runs` need.
    async fn needed_by(
        &self,
        series: &Series,
        runs: impl IntoIterator<Item = &Run>,
    ) -> Result<HashSet<String>> {
        let mut maps = BTreeSet::new();
        for run in runs {
            maps.extend(
                Point::read(&self.bucket, series, run)
                    .await?
                    .maps()
                    .cloned(),
            );
        }
        let mut needed = HashSet::from_iter(maps.iter().cloned());
        let mut read = stream::iter(&maps)
            .map(|it| Map::read(&self.bucket, series, it))
            .buffer_unordered(REQUESTS_IN_FLIGHT);
        while let Some(map) = read.try_next().await? {
            needed.extend(map.chunks.into_iter().map(|it| it.name));
        }
        Ok(needed)
    }
}
