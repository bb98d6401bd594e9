//! The `backup` commands.

use anyhow::bail;
use clap::{Args, Subcommand};
use tidewater_api::units::parse_size;
use tidewater_api::{BackupSubject, BeginBackup, Client, EndBackup};
use tidewater_ownership::{BackupName, DiskName};

use crate::output::{ForPeople, Output, remark};

#[derive(Debug, Subcommand)]
pub(crate) enum BackupCommand {
    /// Export one instant of a disk or a VM over NBD, for a backup program to read
    ///
    /// The instant has every write that was flushed before this command. It is served by the standby if
    /// there is one that is current, and otherwise by the owner.
    Begin {
        #[command(flatten)]
        of: Subject,
        /// The name of the new backup
        #[arg(long)]
        name: BackupName,
        /// Mark the blocks written since this backup, in the NBD context qemu:dirty-bitmap:NAME. If they
        /// are not known, every block is marked
        #[arg(long, value_name = "NAME")]
        since: Option<BackupName>,
        /// Give a disk's export up rather than keep more overwritten data than this [default: 16G]
        #[arg(long, value_name = "SIZE", value_parser = parse_size)]
        max_space: Option<u64>,
    },
    /// Close a backup's exports. Exits 1 if one of them had been given up
    End {
        #[command(flatten)]
        of: Subject,
        /// The name of the backup
        #[arg(long)]
        name: BackupName,
        // Off by default. The owner then stops recording changes since this backup, and no later one builds on it.
        // There is no gain to measure. It is off because the next backup would have more to read. Turn it on if
        // this backup was not stored whole. See journal/backups.md.
        /// Also forget the backup, even if it has ended before, so that no later one can follow it
        #[arg(long)]
        abandon: bool,
    },
    /// List a disk's backups that are open, or that --since can name
    List {
        /// The disk's name
        disk: DiskName,
    },
}

#[derive(Debug, Args)]
#[group(required = true, multiple = false)]
pub(crate) struct Subject {
    /// The disk's name
    disk: Option<DiskName>,
    /// All the disks of this VM, at one instant
    #[arg(long)]
    vm: Option<String>,
}

impl From<Subject> for BackupSubject {
    fn from(Subject { disk, vm }: Subject) -> Self {
        (disk.map(Self::Disk).or(vm.map(Self::Vm))).expect("clap requires one of the two")
    }
}

impl BackupCommand {
    pub(super) async fn run(self, client: &Client, output: &Output) -> anyhow::Result<()> {
        match self {
            Self::Begin {
                of,
                name,
                since,
                max_space,
            } => {
                let request = BeginBackup {
                    of: of.into(),
                    name,
                    since,
                    pinned_bytes_max: max_space,
                };
                begin(client, output, &request).await
            }
            Self::End { of, name, abandon } => {
                let of = of.into();
                end(client, output, &EndBackup { of, name, abandon }).await
            }
            Self::List { disk } => output.show(&client.backups(&disk).await?),
        }
    }
}

async fn begin(client: &Client, output: &Output, request: &BeginBackup) -> anyhow::Result<()> {
    let begun = client.begin_backup(request).await?;
    for export in &begun.disks {
        if let (Some(since), None) = (&request.since, export.changed_bytes) {
            remark(format_args!(
                "The changes to {} since {since} are not known, so every block is marked as changed.",
                export.disk
            ));
        }
    }
    output.answer(&begun, begun.disks.for_people())
}

async fn end(client: &Client, output: &Output, request: &EndBackup) -> anyhow::Result<()> {
    let ended = client.end_backup(request).await?;
    let name = &request.name;
    let how = if request.abandon {
        "abandoned"
    } else {
        "ended"
    };
    output.answer(&ended, format_args!("Backup {name} has been {how}."))?;
    if let Some(export) = ended.given_up.first() {
        bail!(
            "the export of {} had been given up, because {}. Discard the copy, and begin \
             again. A backup with --since {name} would mark every block",
            export.disk,
            export.reason
        );
    }
    Ok(())
}
