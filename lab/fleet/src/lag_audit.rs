//! Checks during a trial that no standby is further behind than `disk show` says.
//!
//! Each check takes the last write that was acknowledged longer ago than the lag that is shown, and
//! reads that block from the standby. It must hold that write or a later one.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tidewater_api::{Client, CopyRole, StandbyState};
use tidewater_ownership::DiskName;
use tokio::time::{Instant, sleep};

use crate::figures::Figures;
use crate::guest::{Crowd, Guest, Write};

const CHECK_INTERVAL: Duration = Duration::from_millis(10);

/// A protected disk whose guest is writing.
#[derive(Debug)]
pub(crate) struct Audited {
    pub name: DiskName,
    /// A copy of the guest, which knows what each version of a block holds.
    pub guest: Guest,
    /// The guest's writes, in the order in which they were acknowledged.
    pub writes: Arc<Mutex<Vec<Write>>>,
}

/// Checks random ones of `disks` until the crowd stops.
pub(crate) async fn run(client: &Client, disks: &[Audited], crowd: &Crowd, figures: &Figures) {
    let mut checks = 0_u32;
    while let Some(disk) = fastrand::choice(disks).filter(|_| !crowd.is_stopping.load(Relaxed)) {
        // An error only means that there was nothing to check, such as while a host restarts.
        if let Ok(finding) = disk.check(client).await {
            checks += 1;
            finding.inspect(|finding| figures.breach(finding));
        }
        sleep(CHECK_INTERVAL).await;
    }
    figures.note("lags checked against the standby's data", checks.into());
}

impl Audited {
    /// Returns a description of the write that the standby lacks, if its lag was under-reported.
    async fn check(&self, client: &Client) -> Result<Option<String>> {
        let asked_at = Instant::now();
        let disk = client.disk(&self.name).await?;
        let standby = (disk.standby)
            .filter(|standby| standby.state != StandbyState::Seeding)
            .context("there is no recovery point")?;
        let copy = (disk.copies.iter())
            .find(|copy| copy.role == CopyRole::Standby && copy.host == standby.host)
            .context("there is no standby")?;
        let lag = standby.lag_seconds;
        let is_due = |write: &&Write| (asked_at - write.acknowledged_at).as_secs_f64() > lag;
        let due = self.writes.lock().iter().rfind(is_due).copied();
        let due = due.context("no write is that old")?;

        let found = self.guest.read_block(&copy.uri, due.block).await?;
        let is_same_block = |write: &&Write| write.block == due.block;
        let latest = self.writes.lock().iter().rfind(is_same_block).copied();
        // One more write may be on its way.
        let mut versions = due.version..=latest.unwrap_or(due).version + 1;
        let is_there = versions.any(|version| self.guest.content(due.block, version) == found);
        Ok((!is_there).then(|| {
            let age = asked_at - due.acknowledged_at;
            format!(
                "{} showed a lag of {lag} s, but lacks a write {age:?} old",
                copy.uri
            )
        }))
    }
}
