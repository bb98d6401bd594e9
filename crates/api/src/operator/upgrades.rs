//! The versions that the cluster and its daemons have during an upgrade.

use serde::{Deserialize, Serialize};
use tidewater_version::Version;
use utoipa::ToSchema;

/// How far an upgrade has got.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Upgrade {
    /// The cluster's version. Features of a later version are refused, and so are older daemons.
    #[schema(value_type = u32)]
    pub cluster_version: Version,
    /// The controllers that are running.
    pub controllers: Vec<DaemonVersion>,
    /// Every host, with the version that its agent last reported.
    pub hosts: Vec<DaemonVersion>,
}

/// The version of one controller or agent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DaemonVersion {
    /// The controller's address, or the host's name.
    pub name: String,
    /// The version that the daemon runs.
    #[schema(value_type = u32)]
    pub version: Version,
    /// Whether the daemon is known to be down.
    pub is_down: bool,
}

impl Upgrade {
    /// The newest version that any daemon runs. Finishing the upgrade makes it the cluster's.
    pub fn target(&self) -> Version {
        let daemons = self.controllers.iter().chain(&self.hosts);
        let versions = daemons.map(|daemon| daemon.version);
        versions.fold(self.cluster_version, Version::max)
    }

    /// The daemons that have yet to be upgraded to the [`Upgrade::target`], controllers first.
    pub fn remaining(&self) -> impl Iterator<Item = &DaemonVersion> {
        let target = self.target();
        let daemons = self.controllers.iter().chain(&self.hosts);
        daemons.filter(move |daemon| daemon.version < target)
    }
}

/// The request of `tidewater upgrade finish`.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct FinishUpgrade {
    /// Whether to go ahead without the hosts that are down. Each of those is then refused until it
    /// has been upgraded.
    pub skip_down_hosts: bool,
}
