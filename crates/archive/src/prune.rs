//! Deletes old points, and the objects that no other point needs.
//!
//! Invariant: a point goes only for its age, and its data only once the store has confirmed that no other point needs it.
//!
//! A series keeps the newest point of each disk that it has had, and nothing of a later run is touched. A running backup needs no more.
//! For example, point 7 is the newest while run 8 is under way. Points 1 to 6 may go, with each object of theirs that 7
//! does not name. Any step may be cut short, or be taken by two processes at once.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use jiff::Timestamp;
use serde::Serialize;

use crate::bucket::{self, Damage};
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
    /// Deletes the points whose backups began longer ago than `keep`.
    pub async fn prune(&self, keep: Duration) -> Result<Pruned> {
        let oldest = Timestamp::now().checked_sub(keep).unwrap_or(Timestamp::MIN);
        self.prune_before(|_| Some(oldest)).await
    }

    /// Deletes the points whose backups began before the `oldest` time of their series, if that has one.
    pub(crate) async fn prune_before(
        &self,
        oldest: impl Fn(&Series) -> Option<Timestamp>,
    ) -> Result<Pruned> {
        let mut pruned = Pruned::default();
        for (series, runs) in Runs::of_every_series(&self.bucket).await? {
            let Some(oldest) = oldest(&series) else {
                continue;
            };
            let prune =
                async |runs: &Runs| self.prune_series(&series, runs, oldest, &mut pruned).await;
            let result = runs.read_steadily(&self.bucket, &series, prune).await;
            let result = result.with_context(|| format!("cannot prune {}", series.0));
            (pruned.problems).extend(result.err().map(|error| format!("{error:#}")));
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
                match Point::read(self, series, run).await {
                    Ok(point) => point
                        .disks
                        .iter()
                        .for_each(|it| is_last_of_a_disk |= disks.insert(it.id)),
                    Err(error) if error.is::<Damage>() && run < newest => {}
                    Err(error) => return Err(error),
                }
            }
            // A young run without a point may be making one just now.
            if !is_last_of_a_disk && run.began_at < oldest {
                spent.push(run);
            }
        }
        if spent.is_empty() {
            return Ok(());
        }
        // No older point is given up for one that cannot be read.
        self.needed_by(series, runs, [newest]).await?;
        let mut takes_writes = true;
        for run in &spent {
            // With this marker, a run that is half deleted looks like one that has died. A full store must be pruned without it.
            let begun = series.marker(run, Marker::Begun);
            takes_writes = takes_writes && self.bucket.put(&begun, Vec::new()).await.is_ok();
            for marker in [Marker::Done, Marker::Point] {
                self.bucket.delete(&series.marker(run, marker)).await?;
            }
            pruned.points += u64::from(runs.has_made_point(run));
        }

        let left = Runs::list(&self.bucket, series).await?;
        let has_point = |run: &&Run| left.has_made_point(run) || left.has(run, Marker::Point);
        let needed = (self.needed_by(series, &left, left.0.keys().filter(has_point))).await?;
        let mut garbage: Vec<_> = self
            .bucket
            .list(&series.data_folder())
            .try_collect()
            .await?;
        let mut unlisted = BTreeSet::from_iter(garbage.iter().filter_map(|name| Run::of(name)));
        unlisted.extend(runs.0.keys().cloned());
        unlisted.retain(|run| run <= newest && !has_point(&run));
        self.expect_no_points(series, &unlisted).await?;
        garbage.retain(|name| {
            Run::of(name).is_some_and(|run| run < *newest) && !needed.contains(name)
        });
        let garbage = stream::iter(garbage).map(|name| Ok(series.data(&name)));
        pruned.objects += self.bucket.delete_all(garbage).await?;
        // These go last, so that a pruning which is cut short is taken up again.
        let long_ago = Timestamp::now() - DEAD_RUN_KEPT;
        let markers = (spent
            .iter()
            .filter(|run| runs.has_made_point(run) || run.began_at < long_ago))
        .map(|run| Ok(series.marker(run, Marker::Begun)));
        self.bucket.delete_all(stream::iter(markers)).await?;
        Ok(())
    }

    /// Asks for the point of each of these `runs`, since a listing that has wrongly left one out must not cost it its data.
    async fn expect_no_points(&self, series: &Series, runs: &BTreeSet<Run>) -> Result<()> {
        let expect = async |run: &Run| {
            let name = series.marker(run, Marker::Point);
            ensure!(
                !bucket::exists(self.bucket.store(), &name).await?,
                "the store has left {} out of a listing, so no data has been deleted",
                self.bucket.url_of(&name)
            );
            Ok(())
        };
        (stream::iter(runs)
            .map(Ok)
            .try_for_each_concurrent(REQUESTS_IN_FLIGHT, expect))
        .await
    }

    /// The names of the maps and chunks that the points of `chosen` need. A run that `runs` do not show as done may have lost
    /// its data while it slept, and will then never be done.
    async fn needed_by(
        &self,
        series: &Series,
        runs: &Runs,
        chosen: impl IntoIterator<Item = &Run>,
    ) -> Result<HashSet<String>> {
        let mut maps = BTreeMap::new();
        for run in chosen {
            let is_done = runs.has_made_point(run);
            let point = unless_excused(Point::read(self, series, run).await, is_done)?;
            for map in point.iter().flat_map(Point::maps) {
                *maps.entry(map.clone()).or_default() |= is_done;
            }
        }
        let mut needed = HashSet::from_iter(maps.keys().cloned());
        let read = async |(name, is_done): (&String, &bool)| {
            unless_excused(Map::read(&self.bucket, series, name).await, *is_done)
        };
        let mut read = stream::iter(&maps)
            .map(read)
            .buffer_unordered(REQUESTS_IN_FLIGHT);
        while let Some(map) = read.try_next().await? {
            needed.extend(map.into_iter().flat_map(|it| it.chunks).map(|it| it.name));
        }
        Ok(needed)
    }
}

fn unless_excused<T>(read: Result<T>, must_be_sound: bool) -> Result<Option<T>> {
    match read {
        Err(error) if error.is::<Damage>() && !must_be_sound => Ok(None),
        read => read.map(Some),
    }
}
