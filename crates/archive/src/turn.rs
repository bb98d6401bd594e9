//! Lets one run at a time add to a series, with no lock and no clock.
//!
//! A run makes its point only if no later run has begun, and its base has not been pruned. For example, run 7 is paused
//! for an hour, and run 8 takes over. When 7 wakes, it writes its point, lists the series, sees 8, and gives up.
//!
//! The heartbeat decides only whether a run is waited for or replaced. Replacing a live one loses only its work.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::TryStreamExt;
use tokio::time::sleep;

use crate::bucket::Bucket;
use crate::point::Point;
use crate::runs::{Marker, Run, Runs, Series};

/// How often a run rewrites its marker `begun`. These are judgements.
const BEAT: Duration = Duration::from_secs(2);
/// A run counts as dead once its marker has been the same in this many looks, a second apart.
const SILENT_LOOKS: u32 = 10;

/// Another process is backing the same disk or VM up.
#[derive(Debug, thiserror::Error)]
#[error("another backup of it to this archive is under way")]
pub(crate) struct Busy;

pub(crate) struct Turn<'a> {
    bucket: &'a Bucket,
    pub(crate) series: &'a Series,
    pub(crate) run: Run,
    /// The series' newest point.
    pub(crate) base: Option<Run>,
}

impl<'a> Turn<'a> {
    pub(crate) async fn take(bucket: &'a Bucket, series: &'a Series) -> Result<Self> {
        let runs = Runs::list(bucket, series).await?;
        if let Some(last) = runs.last().filter(|it| !runs.has_made_point(it)) {
            expect_silence(bucket, &series.marker(last, Marker::Begun)).await?;
        }
        let mut turn = Self {
            bucket,
            series,
            run: Run::after(runs.last()),
            base: None,
        };
        turn.mark_begun().await?;
        let runs = Runs::list(bucket, series).await?;
        if runs.last() != Some(&turn.run) {
            turn.give_up().await;
            return Err(Busy.into());
        }
        turn.base = runs.points().next_back().cloned();
        Ok(turn)
    }

    async fn mark_begun(&self) -> Result<u64> {
        let beat = fastrand::u64(..).to_le_bytes().to_vec();
        self.bucket.put(&self.marker(Marker::Begun), beat).await
    }

    fn marker(&self, marker: Marker) -> String {
        self.series.marker(&self.run, marker)
    }

    pub(crate) async fn beat(&self) -> Infallible {
        loop {
            sleep(BEAT).await;
            // The run's own writes report a bucket that fails.
            _ = self.mark_begun().await;
        }
    }

    /// Stores `point`, whose data is all stored, and returns the bytes that this has sent. After an error the point may
    /// or may not have been made, so nothing may be deleted.
    pub(crate) async fn commit(&self, point: &Point) -> Result<u64> {
        let bytes = (self
            .bucket
            .put(&self.marker(Marker::Point), serde_json::to_vec(point)?))
        .await?;
        // A pruning unmarks the base before it lists. So it has either been seen here, or sees this point and spares its data.
        let runs = Runs::list(self.bucket, self.series).await?;
        let has_base = self.base.as_ref().is_none_or(|it| runs.has_made_point(it));
        if !has_base || runs.last() != Some(&self.run) {
            if self
                .bucket
                .delete(&self.marker(Marker::Point))
                .await
                .is_ok()
            {
                self.give_up().await;
            }
            return Err(Busy.into());
        }
        let bytes = bytes
            + self
                .bucket
                .put(&self.marker(Marker::Done), Vec::new())
                .await?;
        // A run that has slept since its listing may have been replaced and pruned meanwhile.
        if !Runs::list(self.bucket, self.series)
            .await?
            .has(&self.run, Marker::Point)
        {
            self.bucket.delete(&self.marker(Marker::Done)).await?;
            return Err(Busy.into());
        }
        // This only tidies up, and a key that may not delete leaves it to a pruning.
        _ = self.bucket.delete(&self.marker(Marker::Begun)).await;
        Ok(bytes)
    }

    /// Deletes what a run has stored that has no point. A later pruning deletes whatever this cannot.
    pub(crate) async fn give_up(&self) {
        let folder = self.series.data(&self.run.to_string());
        let names = self
            .bucket
            .list(&folder)
            .map_ok(|name| format!("{folder}/{name}"));
        if self.bucket.delete_all(names).await.is_ok() {
            _ = self.bucket.delete(&self.marker(Marker::Begun)).await;
        }
    }
}

async fn expect_silence(bucket: &Bucket, marker: &str) -> Result<()> {
    // A marker that cannot be read must not stop all backups.
    let look = async || bucket.get_if_any(marker).await.ok().flatten();
    let Some(first) = look().await else {
        return Ok(());
    };
    for _ in 0..SILENT_LOOKS {
        sleep(Duration::from_secs(1)).await;
        let Some(beat) = look().await else { break };
        ensure!(beat == first, Busy);
    }
    Ok(())
}
