//! The `snapshot` commands.

use clap::{Args, Subcommand};
use tidewater_api::{AbandonRevert, Client, NamedSnapshot, Snapshot};
use tidewater_ownership::SnapshotName;

use super::backups::Subject;
use crate::exit::Unprotected;
use crate::output::Output;
use crate::present::snapshots::table;

#[derive(Debug, Subcommand)]
pub(crate) enum SnapshotCommand {
    /// Keep one instant of a disk, or of all the disks of a VM, until it is deleted
    ///
    /// The instant has every write that was acknowledged before this command. A disk can have 256 snapshots.
    /// Exits 3 if it has been taken, and a standby does not hold it yet.
    Create(Named),
    /// List the snapshots of a disk or a VM, with their read-only NBD exports
    List {
        #[command(flatten)]
        of: Subject,
    },
    /// Delete a snapshot, and free the space that only it needs
    Delete(Named),
    /// Take a disk, or all the disks of a VM, back to a snapshot
    ///
    /// All that has been written since is lost, unless a later snapshot has it. Stop the guest first. If this command is
    /// interrupted the revert goes on, and no guest can start until it has ended.
    Revert {
        #[command(flatten)]
        of: Subject,
        /// The snapshot's name
        #[arg(long, required_unless_present = "abandon")]
        name: Option<SnapshotName>,
        /// Give up a revert that cannot end. The disks may then be a mixture of before and after
        #[arg(long, conflicts_with = "name")]
        abandon: bool,
    },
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

fn expect_protected(snapshot: &Snapshot) -> Result<(), Unprotected> {
    let mut missing =
        (snapshot.disks.iter()).filter_map(|it| Some((&it.disk, it.missing_on.as_ref()?)));
    missing.next().map_or(Ok(()), |(disk, host)| {
        Err(Unprotected(format!(
            "{} has been taken, but the standby of {disk} on {host} lacks it so far, so a failover would lose it. \
             `tidewater snapshot list {disk}` shows when it has arrived",
            snapshot.name
        )))
    })
}

impl SnapshotCommand {
    pub(super) async fn run(self, client: &Client, output: &Output) -> anyhow::Result<()> {
        match self {
            Self::Create(named) => {
                let snapshot = client.create_snapshot(&named.into()).await?;
                output.answer(&snapshot, table(std::slice::from_ref(&snapshot)))?;
                Ok(expect_protected(&snapshot)?)
            }
            Self::List { of } => {
                let snapshots = client.snapshots(&of.into()).await?;
                output.answer(&snapshots, table(&snapshots))
            }
            Self::Revert { of, name: None, .. } => {
                client
                    .abandon_revert(&AbandonRevert { of: of.into() })
                    .await?;
                let warning = "It may be half done, so check the file systems.";
                output.answer(&(), format_args!("The revert has been given up. {warning}"))
            }
            Self::Revert {
                of,
                name: Some(name),
                ..
            } => {
                let request = NamedSnapshot::from(Named { of, name });
                client.revert_to_snapshot(&request).await?;
                let name = &request.name;
                output.answer(&(), format_args!("The revert to snapshot {name} is done."))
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
