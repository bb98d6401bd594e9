//! The subcommands. Each module holds the flags of a group of commands, and the code that runs
//! them.

mod adoption;
mod archive_times;
mod archives;
mod attachments;
mod backups;
mod dashboard;
mod disk_io;
mod disks;
mod evacuations;
mod events;
mod failover;
mod hook;
mod hosts;
mod manual;
mod moves;
mod rebalance;
mod registry;
mod revocation;
mod rollouts;
mod snapshots;
mod tls;
mod top;
mod upgrades;
mod values;
mod vms;

use clap::Subcommand;
use tidewater_api::Client;

pub(crate) use self::archives::ArchiveCommand;
pub(crate) use self::dashboard::Dashboard;
pub(crate) use self::manual::ManualCommand;
pub(crate) use self::registry::RegistryCommand;
pub(crate) use self::rollouts::RolloutCommand;
pub(crate) use self::tls::TlsCommand;
use crate::output::Output;

// The commands that talk to a controller.
#[derive(Debug, Subcommand)]
pub(crate) enum OperatorCommand {
    /// Show the cluster at a glance
    Status,
    /// Watch the slowest disks, what their guests wait for, and what limits the moves
    Top(top::Watch),
    /// List, cordon and remove hosts
    #[command(subcommand)]
    Host(hosts::HostCommand),
    /// List racks, and cap what they send
    #[command(subcommand)]
    Rack(hosts::RackCommand),
    /// Create, inspect and delete disks
    #[command(subcommand)]
    Disk(disks::DiskCommand),
    /// Work with a whole VM: its disks, and the machine that uses them
    #[command(subcommand)]
    Vm(vms::VmCommand),
    /// Move a disk to another host, while its guest keeps writing
    #[command(subcommand)]
    Move(moves::MoveCommand),
    /// Move every VM, disk and standby off some hosts
    Evacuate(evacuations::Evacuate),
    /// Follow, pause and cancel evacuations
    #[command(subcommand)]
    Evacuation(evacuations::EvacuationCommand),
    /// Move a few VMs, so that the hosts are about equally full and no rule of placement is broken
    Rebalance(rebalance::Rebalance),
    /// Keep a second copy of a disk current, and fail over to it
    #[command(subcommand)]
    Standby(disks::StandbyCommand),
    /// Export one instant of a disk or a VM, with the blocks changed since an earlier one
    #[command(subcommand)]
    Backup(backups::BackupCommand),
    /// Keep instants of a disk or a VM, to read or to copy later
    #[command(subcommand)]
    Snapshot(snapshots::SnapshotCommand),
    /// Promote the standbys of a failed host's disks, fence its guests, and restart its VMs elsewhere
    Failover(failover::FailOver),
    /// Follow and finish an upgrade of the controllers and agents
    #[command(subcommand)]
    Upgrade(upgrades::UpgradeCommand),
    /// List the alerts that are firing now
    Alerts {
        // Off by default, because a silent fleet has 40,000 of those. Turn it on to find the disks behind that alert.
        /// Also list each host and standby for which a `hosts_silent` stands
        #[arg(long)]
        all: bool,
    },
    /// Print what happens in the cluster, or what has happened
    Events(events::Follow),
}

impl OperatorCommand {
    pub(crate) async fn run(self, client: &Client, output: &Output) -> anyhow::Result<()> {
        match self {
            Self::Status => output.show(&client.status().await?),
            Self::Top(command) => command.run(client, output).await,
            Self::Host(command) => command.run(client, output).await,
            Self::Rack(command) => command.run(client, output).await,
            Self::Disk(command) => command.run(client, output).await,
            Self::Vm(command) => command.run(client, output).await,
            Self::Move(command) => command.run(client, output).await,
            Self::Evacuate(command) => command.run(client, output).await,
            Self::Evacuation(command) => command.run(client, output).await,
            Self::Rebalance(command) => command.run(client, output).await,
            Self::Standby(command) => command.run(client, output).await,
            Self::Snapshot(command) => command.run(client, output).await,
            Self::Backup(command) => command.run(client, output).await,
            Self::Failover(command) => command.run(client, output).await,
            Self::Upgrade(command) => command.run(client, output).await,
            Self::Alerts { all: false } => output.show(&client.alerts().await?),
            Self::Alerts { all: true } => output.show(&client.all_alerts().await?),
            Self::Events(command) => command.run(client, output).await,
        }
    }
}
