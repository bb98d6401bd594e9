//! Keeps one service from pruning what another is to keep.
//!
//! Each service stores its retention in the archive before it prunes, and prunes by the longest that covers a series. For example,
//! one keeps all disks for 90 days, and another backs one VM up more often and keeps that for a day. The VM's points stay for 90 days.
//! A retention that is no longer renewed counts until the last point that it was meant for has become too old.

use std::time::Duration;

use anyhow::Result;
use futures_util::TryStreamExt;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use crate::bucket::Bucket;
use crate::runs::Series;

const FOLDER: &str = "retentions";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Retention {
    /// The series that it covers, or all if it is empty.
    pub(crate) series: Vec<String>,
    pub(crate) keep: Duration,
    /// Its service will have renewed it by this time.
    pub(crate) renewed_by: Timestamp,
}

impl Retention {
    pub(crate) fn covers(&self, series: &Series) -> bool {
        self.series.is_empty() || self.series.contains(&series.0)
    }

    /// The time before which a run must have begun, if its point is to go.
    pub(crate) fn oldest(&self, now: Timestamp) -> Timestamp {
        now.checked_sub(self.keep).unwrap_or(Timestamp::MIN)
    }

    /// Stores this, and returns all that still count `now`. A full store takes nothing, and must be pruned all the same.
    pub(crate) async fn share(&self, bucket: &Bucket, now: Timestamp) -> Result<Vec<Self>> {
        let digest = blake3::hash(&serde_json::to_vec(&(&self.series, self.keep))?).to_hex();
        let own = format!("{FOLDER}/{}", &digest[..16]);
        if let Err(error) = bucket.put(&own, serde_json::to_vec(self)?).await {
            tracing::error!("{error:#}");
        }
        let (mut all, mut names) = (vec![self.clone()], bucket.list(FOLDER));
        while let Some(name) = names.try_next().await? {
            let name = format!("{FOLDER}/{name}");
            let Some(found) = bucket.get_if_any(&name).await? else {
                continue;
            };
            let found: Self = serde_json::from_slice(&found)?;
            match found.oldest(now) < found.renewed_by {
                true => {
                    if found.renewed_by < now && found.keep > self.keep {
                        tracing::warn!(
                            "points stay for {:#}, as a service that has stopped had asked. Delete {} to end that",
                            jiff::SignedDuration::try_from(found.keep)?,
                            bucket.url_of(&name)
                        );
                    }
                    all.push(found);
                }
                false => bucket.delete(&name).await?,
            }
        }
        Ok(all)
    }
}
