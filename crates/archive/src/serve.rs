//! Keeps a schedule: backs up whatever the cluster says is due, and prunes.
//!
//! The cluster stores the schedule, so it raises `backup_overdue` even if no such process runs. Several may serve one
//! schedule. Each takes what is due in an order of its own, and passes over what another is backing up.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use futures_util::{StreamExt, stream};
use jiff::Timestamp;
use tidewater_api::{ArchiveId, BackupSubject, ClientError, DueBackups, ProblemKind, SetSchedule};
use tokio::time::sleep;

use crate::retention::Retention;
use crate::runs::Series;
use crate::turn::Busy;
use crate::{Archive, Cluster, Progress};

/// How many disks or VMs one process backs up at once. They share its memory for chunks. These are judgements.
const PUSHES_AT_ONCE: usize = 4;
/// The longest pause before the cluster is asked again what is due.
const LOOK_INTERVAL_MAX: Duration = Duration::from_secs(30);
/// A certificate that is refused this many times in a row, with at least this pause between, has not been renewed in place.
const REFUSALS_MAX: u32 = 3;
const REFUSAL_INTERVAL: Duration = Duration::from_secs(2);

impl Archive {
    /// Backs `vms` up `every` so often, or all disks if none is given. It returns only if the cluster refuses that schedule, or its certificate.
    pub async fn serve(
        &self,
        cluster: &Cluster,
        vms: &[String],
        every: Duration,
        keep: Duration,
    ) -> Result<Infallible> {
        let schedule = SetSchedule {
            vms: vms.to_vec(),
            every_seconds: Some(every.as_secs()),
        };
        cluster.client.set_schedule(self.id, &schedule).await?;
        tracing::info!(archive = %self.id, "keeping the schedule");
        let series = vms
            .iter()
            .map(|vm| Ok(Series::of(&BackupSubject::Vm(vm.clone()))?.0));
        let series = series.collect::<Result<_>>()?;
        tokio::select! {
            never = self.keep_pushing(cluster, &schedule, every) => Ok(never),
            never = self.keep_pruning(cluster, series, every, keep) => Ok(never),
            refusal = await_refusal(cluster, self.id, every) => Err(refusal.into()),
        }
    }

    async fn keep_pushing(
        &self,
        cluster: &Cluster,
        schedule: &SetSchedule,
        every: Duration,
    ) -> Infallible {
        let push = async |subject: BackupSubject| {
            // Another process may have backed it up since the cluster was asked.
            let fresh_since = Timestamp::now().checked_sub(every / 2).ok();
            match self
                .push(cluster, &subject, fresh_since, &Progress::default())
                .await
            {
                Ok(Some(pushed)) => {
                    tracing::info!(%subject, pushed.bytes_sent, remarks = ?pushed.remarks, "backed up")
                }
                Err(error) if !error.is::<Busy>() => {
                    tracing::error!(%subject, "cannot back it up: {error:#}")
                }
                Ok(None) | Err(_) => {}
            }
        };
        let look = |_| async {
            sleep((every / 10).min(LOOK_INTERVAL_MAX)).await;
            let mut due = self.due(cluster, schedule).await.unwrap_or_else(|error| {
                tracing::error!("cannot ask what is due: {error:#}");
                Vec::new()
            });
            fastrand::shuffle(&mut due);
            stream::iter(due)
        };
        // The next look comes as soon as there is room, so one long backup holds no other up.
        stream::repeat(())
            .then(look)
            .flatten()
            .for_each_concurrent(PUSHES_AT_ONCE, push)
            .await;
        unreachable!("the looks never end")
    }

    async fn due(&self, cluster: &Cluster, schedule: &SetSchedule) -> Result<Vec<BackupSubject>> {
        let DueBackups {
            all, vms, mut due, ..
        } = cluster.client.due_backups(self.id).await?;
        let is_of_all = schedule.vms.is_empty();
        // A registry that was restored may have forgotten the schedule.
        if (is_of_all && all.is_none()) || schedule.vms.iter().any(|vm| !vms.contains_key(vm)) {
            cluster.client.set_schedule(self.id, schedule).await?;
        }
        due.retain(|it| {
            is_of_all || matches!(it, BackupSubject::Vm(vm) if schedule.vms.contains(vm))
        });
        Ok(due)
    }

    async fn keep_pruning(
        &self,
        cluster: &Cluster,
        series: Vec<String>,
        every: Duration,
        keep: Duration,
    ) -> Infallible {
        let prune = async || {
            // One clock that is a year ahead must not make every point old.
            let clusters = cluster.client.due_backups(self.id).await?.now;
            let now = Timestamp::now().min(clusters.unwrap_or(Timestamp::MAX));
            let own = Retention {
                series: series.clone(),
                keep,
                renewed_by: now.checked_add(2 * every)?,
            };
            let all = own.share(&self.bucket, now).await?;
            let oldest = |series: &Series| {
                let covering = all
                    .iter()
                    .filter(|it| own.covers(series) && it.covers(series));
                covering.map(|it| it.oldest(now)).min()
            };
            anyhow::Ok(self.prune_before(oldest).await?.problems)
        };
        loop {
            let problems =
                (prune().await).unwrap_or_else(|error| vec![format!("cannot prune: {error:#}")]);
            for problem in problems {
                tracing::error!("{problem}");
            }
            sleep(every).await;
        }
    }
}

/// Returns once the controllers keep refusing this process's certificate. Its service then starts again, with any that has replaced it.
async fn await_refusal(cluster: &Cluster, archive: ArchiveId, every: Duration) -> ClientError {
    let mut refusals = 0;
    loop {
        sleep((every / 10).clamp(REFUSAL_INTERVAL, LOOK_INTERVAL_MAX)).await;
        match cluster.client.due_backups(archive).await {
            Err(
                error @ ClientError::Refused {
                    kind: ProblemKind::Forbidden,
                    ..
                },
            ) => {
                refusals += 1;
                if refusals == REFUSALS_MAX {
                    return error;
                }
            }
            _ => refusals = 0,
        }
    }
}
