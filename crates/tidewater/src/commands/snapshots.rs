//! The `snapshot` commands.

use clap::{Args, Subcommand};
use tidewater_api::{Client, NamedSnapshot};
use tidewater_ownership::SnapshotName;

use super::backups::Subject;
use crate::output::Output;
use crate::present::snapshots::table;

#[derive(Debug, Subcommand)]
pub(crate) enum SnapshotCommand {
    /// Keep one instant of a disk, or of all the disks of a VM, until it is deleted
    ///
    /// The instant has every write that was acknowledged before this command. A disk can have 256 snapshots.
    Create(Named),
    /// List the snapshots of a disk or a VM, with their read-only NBD exports
    List {
        #[command(flatten)]
        of: Subject,
    },
    /// Delete a snapshot, and free the space that only it needs
    Delete(Named),
}

#[derive(Debug, Args)]
pub(crate) struct Named {
    #[command(flatten)]
    of: Subject,
    /// The snapshot's name
    #[arg(long)]
    name: SnapshotName,
}

impl From<Named> for NamedSnapshot {
    fn from(Named { of, name }: Named) -> Self {
        let of = of.into();
        Self { of, name }
    }
}

impl SnapshotCommand {
    pub(super) async fn run(self, client: &Client, output: &Output) -> anyhow::Result<()> {
        match self {
            Self::Create(named) => {
                let snapshot = client.create_snapshot(&named.into()).await?;
                output.answer(&snapshot, table(std::slice::from_ref(&snapshot)))
            }
            Self::List { of } => {
                let snapshots = client.snapshots(&of.into()).await?;
                output.answer(&snapshots, table(&snapshots))
            }
            Self::Delete(named) => {
                let request = NamedSnapshot::from(named);
                client.delete_snapshot(&request).await?;
                let name = &request.name;
                output.answer(&(), format_args!("Snapshot {name} has been deleted."))
            }
        }
    }
}
