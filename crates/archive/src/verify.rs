//! Reads every object that any point needs, once.

use std::collections::BTreeSet;

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::Serialize;

use crate::bucket::Damage;
use crate::map::Map;
use crate::point::Point;
use crate::runs::{Marker, Runs, Series};
use crate::{Archive, CHUNKS_IN_FLIGHT, Progress};

/// What a verification has found.
#[derive(Debug, Default, Serialize)]
pub struct Verified {
    /// How many points there are.
    pub points: u64,
    /// A sentence for each object that is missing or damaged, which names it.
    pub problems: Vec<String>,
}

impl Archive {
    /// Checks that every point could be restored. An error says only that the archive could not be read.
    pub async fn verify(&self, progress: &Progress) -> Result<Verified> {
        let mut verified = Verified::default();
        for (series, mut runs) in Runs::of_every_series(&self.bucket).await? {
            // A pruning may take objects away meanwhile, which then were no longer needed.
            let problems = loop {
                let problems = self.problems_of(&series, &runs, progress).await?;
                if problems.is_empty() || !runs.has_lost_a_point(&self.bucket, &series).await? {
                    break problems;
                }
            };
            verified.points += runs.points().count() as u64;
            verified.problems.extend(problems);
        }
        Ok(verified)
    }

    async fn problems_of(
        &self,
        series: &Series,
        runs: &Runs,
        progress: &Progress,
    ) -> Result<BTreeSet<String>> {
        let (mut problems, mut maps, mut others) =
            (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
        for run in runs.points() {
            others.insert(series.marker(run, Marker::Done));
            if let Some(point) =
                unless_damaged(Point::read(self, series, run).await, &mut problems)?
            {
                maps.extend(point.maps().cloned());
                let count = if point.follows.is_some() { 2 } else { 1 };
                others.extend(
                    point
                        .disks
                        .iter()
                        .flat_map(|it| series.mentions(&it.name).into_iter().take(count)),
                );
            }
        }
        let mut maps = stream::iter(&maps)
            .map(|it| Map::read(&self.bucket, series, it))
            .buffer_unordered(CHUNKS_IN_FLIGHT);
        while let Some(map) = maps.next().await {
            for chunk in unless_damaged(map, &mut problems)?
                .unwrap_or_default()
                .chunks
            {
                if others.insert(series.data(&chunk.name)) {
                    progress.expect(chunk.bytes.into());
                }
            }
        }
        let read = |name| self.bucket.get(name);
        let mut objects = (stream::iter(others.iter().map(String::as_str))
            .map(read)
            .buffer_unordered(CHUNKS_IN_FLIGHT))
        .map_ok(|contents| progress.advance(contents.len() as u64));
        while let Some(object) = objects.next().await {
            unless_damaged(object, &mut problems)?;
        }
        Ok(problems)
    }
}

fn unless_damaged<T>(read: Result<T>, problems: &mut BTreeSet<String>) -> Result<Option<T>> {
    match read {
        Err(error) if error.is::<Damage>() => {
            problems.insert(error.to_string());
            Ok(None)
        }
        read => read.map(Some),
    }
}
