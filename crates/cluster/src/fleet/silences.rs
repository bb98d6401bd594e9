//! The hosts that have fallen silent together, and share one alert.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_ownership::HostName;

use super::Seconds;

/// Each group by its rack. The group without a rack is that of the whole fleet. No host is in two groups.
pub type SilentGroups = BTreeMap<Option<String>, SilentGroup>;

/// Hosts whose silence probably has one cause.
#[derive(Clone, Debug, Default)]
pub struct SilentGroup {
    pub hosts: BTreeSet<HostName>,
    /// When a host last left it, or joined enough others.
    pub changed_at: Seconds,
}
