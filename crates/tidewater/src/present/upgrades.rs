//! The progress of an upgrade.

use std::collections::BTreeSet;

use tidewater_api::{DaemonVersion, Upgrade};

use super::layout::{cells, joined, table};
use crate::output::ForPeople;

/// How many of the daemons that have yet to be upgraded are named. `--json` lists all of them.
const NAMED_MAX: usize = 20;

impl ForPeople for Upgrade {
    fn for_people(&self) -> String {
        let daemons = self.controllers.iter().chain(&self.hosts);
        let versions = BTreeSet::from_iter(daemons.map(|daemon| daemon.version));
        let rows = versions.into_iter().map(|version| {
            let count =
                |all: &[DaemonVersion]| all.iter().filter(|it| it.version == version).count();
            cells![version, count(&self.controllers), count(&self.hosts)]
        });
        let counts = table(&["VERSION", "CONTROLLERS", "HOSTS"], rows);
        let remaining = Vec::from_iter(self.remaining().map(|daemon| &daemon.name));
        let next_step = match remaining.len() {
            0 if self.target() == self.cluster_version => "Every daemon runs it.".to_owned(),
            0 => format!(
                "Every daemon runs version {}. Run `tidewater upgrade finish`.",
                self.target()
            ),
            1..=NAMED_MAX => format!("Still to be upgraded: {}.", joined(&remaining)),
            count => format!(
                "Still to be upgraded: {} and {} more.",
                joined(&remaining[..NAMED_MAX]),
                count - NAMED_MAX
            ),
        };
        let version = self.cluster_version;
        format!("{counts}\n\nThe cluster has version {version}. {next_step}")
    }
}
