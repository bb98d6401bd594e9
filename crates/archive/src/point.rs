//! One instant of a disk, or of all the disks of a VM.

use std::collections::BTreeMap;

use anyhow::Result;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use tidewater_ownership::{BackupName, DiskId, DiskName, IoLimits, Provisioning};

use crate::bucket::Bucket;
use crate::runs::{Marker, Run, Series};

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Point {
    /// The instant is no later than this.
    pub(crate) at: Timestamp,
    /// The cluster's name for the backup. No other has had it, so changes since that one are changes since this point.
    pub(crate) backup: BackupName,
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
    pub(crate) async fn read(bucket: &Bucket, series: &Series, run: &Run) -> Result<Self> {
        Ok(serde_json::from_slice(
            &bucket.get(&series.marker(run, Marker::Point)).await?,
        )?)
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
