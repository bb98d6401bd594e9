//! One instant of a disk, or of all the disks of a VM.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use tidewater_api::ArchivedBackup;
use tidewater_ownership::{BackupName, DiskId, DiskName, IoLimits, Provisioning};

use crate::Archive;
use crate::bucket::Damage;
use crate::runs::{Marker, Run, Series};

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Point {
    /// The instant is no later than this.
    pub(crate) at: Timestamp,
    /// The cluster's name for the backup, which has the archive's id.
    pub(crate) backup: BackupName,
    /// Tells that backup from any other that takes its name. Earlier releases have stored neither this nor the next.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) backup_id: Option<String>,
    /// The newest point of each other series of these disks, just before this one's instant. It orders them without a clock.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) follows: Option<BTreeMap<String, String>>,
    pub(crate) disks: Vec<StoredDisk>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct StoredDisk {
    pub(crate) name: DiskName,
    pub(crate) id: DiskId,
    pub(crate) size_bytes: u64,
    pub(crate) serial: String,
    pub(crate) vm: Option<String>,
    pub(crate) limits: IoLimits,
    pub(crate) provisioning: Provisioning,
    /// The regions that hold any data, by their numbers.
    pub(crate) regions: BTreeMap<u64, Region>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Region {
    /// The name of its map, within the series' data.
    pub(crate) map: String,
    pub(crate) data_bytes: u64,
}

impl Point {
    pub(crate) async fn read(archive: &Archive, series: &Series, run: &Run) -> Result<Self> {
        let name = series.marker(run, Marker::Point);
        let point: Self = serde_json::from_slice(&archive.bucket.get(&name).await?)?;
        // Two archives may have one key, so the seal does not say whose an object is.
        let is_own =
            ArchivedBackup::named(&point.backup).is_some_and(|it| it.archive == archive.id);
        ensure!(is_own, Damage::Foreign(archive.bucket.url_of(&name)));
        Ok(point)
    }

    /// Whether this point is known to be later than that of `run`.
    pub(crate) fn follows(&self, series: &Series, run: &Run) -> bool {
        let last = (self.follows.as_ref()).and_then(|it| Run::of(it.get(&series.0)?));
        last.is_some_and(|last| run.is_no_later_than(&last))
    }

    pub(crate) fn maps(&self) -> impl Iterator<Item = &String> {
        (self.disks.iter()).flat_map(|disk| disk.regions.values().map(|region| &region.map))
    }
}

impl StoredDisk {
    pub(crate) fn data_bytes(&self) -> u64 {
        self.regions.values().map(|region| region.data_bytes).sum()
    }
}
