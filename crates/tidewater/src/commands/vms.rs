//! The `vm` commands.

use clap::Subcommand;
use tidewater_api::Client;

use crate::output::Output;

#[derive(Debug, Subcommand)]
pub(crate) enum VmCommand {
    /// List the VMs, and where they run
    List,
    /// Show a VM and its disks
    Show {
        /// The VM's name, which is the --vm label of its disks
        vm: String,
    },
}

impl VmCommand {
    pub(super) async fn run(self, client: &Client, output: &Output) -> anyhow::Result<()> {
        match self {
            Self::List => output.show(&client.vms().await?),
            Self::Show { vm } => output.show(&client.vm(&vm).await?),
        }
    }
}
