//! How often disks are to be backed up to an archive.

use std::collections::BTreeMap;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};

/// The schedules of one archive.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScheduleEntry {
    /// The schedule of all disks.
    pub all: Option<Period>,
    /// The schedules of VMs, by name.
    pub vms: BTreeMap<String, Period>,
}

/// One schedule.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Period {
    /// The time between backups.
    pub every_seconds: u64,
    /// When the schedule was first set.
    pub since: Timestamp,
}
