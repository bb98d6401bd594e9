//! The `upgrade` commands, which follow and finish an upgrade of the cluster's daemons.

use clap::Subcommand;
use tidewater_api::{Client, FinishUpgrade};

use crate::output::Output;

#[derive(Debug, Subcommand)]
pub(crate) enum UpgradeCommand {
    /// Show the cluster's version, and which daemons have yet to be upgraded
    Status,
    /// Turn on the new version's features, once every daemon runs it. No daemon can go back afterwards
    Finish {
        // Off by default. An upgrade then need not wait for a broken host. There is no gain to measure. It is off
        // because such a host cannot serve its disks until it is upgraded too. Turn it on for hosts that will be
        // away for long. See journal/upgrades.md.
        /// Go ahead without the hosts that are down. Each is then refused until it has been upgraded
        #[arg(long)]
        skip_down_hosts: bool,
    },
}

impl UpgradeCommand {
    pub(crate) async fn run(self, client: &Client, output: &Output) -> anyhow::Result<()> {
        output.show(&match self {
            Self::Status => client.upgrade().await?,
            Self::Finish { skip_down_hosts } => {
                let request = FinishUpgrade { skip_down_hosts };
                client.finish_upgrade(&request).await?
            }
        })
    }
}
