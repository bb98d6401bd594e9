//! The `archive` commands.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use jiff::Timestamp;
use serde_json::json;
use tidewater_api::units::show_size;
use tidewater_api::{ArchiveId, BackupSubject, DiskFilter, SetSchedule};
use tidewater_archive::{Archive, Cluster, Progress, Pushed, Restore};
use tidewater_ownership::{DiskName, Epoch, HostName};

use super::archive_times::{moment, period, retention};
use super::backups::Subject;
use crate::access::Access;
use crate::daemon::{Daemon, stop_requested};
use crate::output::{Output, remark};
use crate::present::table;
use crate::wait::showing_progress;

#[derive(Debug, Subcommand)]
pub(crate) enum ArchiveCommand {
    /// Make an archive, and its key if that file is missing. Keep a copy of the key elsewhere
    Init(Place),
    /// Back disks up. Every backup after the first sends only what has changed
    Push {
        #[command(flatten)]
        place: Place,
        #[command(flatten)]
        of: Pushes,
    },
    /// List the points that can be restored. It needs no cluster
    List {
        #[command(flatten)]
        place: Place,
        /// Only this disk's
        #[arg(conflicts_with = "vm")]
        disk: Option<DiskName>,
        /// Only this VM's
        #[arg(long)]
        vm: Option<String>,
    },
    /// Make a disk, or all the disks of a VM, from a backup
    Restore {
        #[command(flatten)]
        place: Place,
        #[command(flatten)]
        of: Subject,
        /// Take the newest backup up to this time, such as "2027-01-09 12:00", which is local unless it has an offset
        #[arg(long, value_name = "TIME", value_parser = moment)]
        at: Option<Timestamp>,
        /// Another name for the disk, or for the VM, whose disks are then called NEW-DISK
        #[arg(long = "as", value_name = "NEW")]
        new_name: Option<DiskName>,
        /// The host for the new disks [default: chosen as by `disk create`]
        #[arg(long)]
        host: Option<HostName>,
    },
    /// Read all that the points need. Exit 1 if anything is missing or damaged. It needs no cluster
    Verify(Place),
    /// Delete old points, but never the newest of a disk or a VM. It needs no cluster
    Prune {
        #[command(flatten)]
        place: Place,
        /// How long a point is kept, such as 30d
        #[arg(long, value_name = "TIME", value_parser = retention)]
        keep: Duration,
    },
    /// Run the service that backs disks up on a schedule, and prunes. Several may share one
    Serve(Daemon<Serve>),
    /// End a schedule, so that backup_overdue stops. First stop the services that keep it
    Unschedule {
        /// The archive's name, as the alert gives it
        archive: ArchiveId,
        /// End this VM's schedule, and not that of all disks. May be repeated
        #[arg(long = "vm", value_name = "VM")]
        vms: Vec<String>,
    },
}

#[derive(Debug, Args)]
pub(crate) struct Place {
    /// s3://BUCKET/PREFIX, with the usual AWS_ variables, or file:///DIR
    url: String,
    /// The file with the archive's key
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
}

#[derive(Debug, Args)]
#[group(required = true, multiple = false)]
pub(crate) struct Pushes {
    /// The disk's name
    disk: Option<DiskName>,
    /// All the disks of this VM, at one instant
    #[arg(long)]
    vm: Option<String>,
    // It selects what to back up, so there is no gain to measure.
    /// Every VM, and every disk that belongs to none
    #[arg(long)]
    all: bool,
}

#[derive(Debug, Args)]
pub(crate) struct Serve {
    #[command(flatten)]
    place: Place,
    /// Back this VM up. May be repeated
    #[arg(
        long = "vm",
        value_name = "VM",
        required_unless_present = "all",
        conflicts_with = "all"
    )]
    vms: Vec<String>,
    // It selects what to back up, so there is no gain to measure.
    /// Back up every VM, and every disk that belongs to none
    #[arg(long)]
    all: bool,
    /// The time between backups, such as 6h
    #[arg(long, value_name = "TIME", value_parser = period)]
    every: Duration,
    /// How long a point is kept, such as 30d
    #[arg(long, value_name = "TIME", value_parser = retention)]
    keep: Duration,
}

impl Place {
    async fn open(&self) -> Result<Archive> {
        Archive::open(&self.url, &self.key).await
    }
}

fn cluster(access: &Access) -> Result<Cluster> {
    Ok(Cluster {
        client: access.client()?,
        security: access.security()?,
    })
}

impl ArchiveCommand {
    pub(crate) async fn run(self, access: &Access, output: &Output) -> Result<()> {
        let progress = Progress::default();
        match self {
            Self::Init(Place { url, key }) => {
                let id = Archive::init(&url, &key).await?.id().to_string();
                let text = format!(
                    "{url} is the archive {id}. Nothing can be restored without {}, so keep a copy of that elsewhere.",
                    key.display()
                );
                output.answer(&json!({ "archive": id, "key": key }), text)
            }
            Self::Push { place, of } => {
                push(&place.open().await?, &cluster(access)?, of, output).await
            }
            Self::List { place, disk, vm } => {
                let subject = disk.map(BackupSubject::Disk).or(vm.map(BackupSubject::Vm));
                let points = place.open().await?.list(subject.as_ref()).await?;
                let rows = points.iter().map(|it| {
                    let vm = it.vm.clone().unwrap_or_default();
                    vec![
                        it.disk.to_string(),
                        vm,
                        it.at.to_string(),
                        show_size(it.size_bytes),
                        show_size(it.data_bytes),
                    ]
                });
                output.answer(&points, table(&["DISK", "VM", "AT", "SIZE", "DATA"], rows))
            }
            Self::Restore {
                place,
                of,
                at,
                new_name,
                host,
            } => {
                let restore = Restore {
                    of: of.into(),
                    at,
                    new_name: new_name.map(|it| it.to_string()),
                    host,
                };
                let (archive, cluster) = (place.open().await?, cluster(access)?);
                let restoring = archive.restore(&cluster, &restore, &progress, stop_requested()?);
                let (at, disks) =
                    showing_progress(&restore.of, "restoring", &progress, restoring).await?;
                let names = Vec::from_iter(
                    disks
                        .iter()
                        .map(|it| format!("{} on {}", it.name, it.owner)),
                );
                output.answer(
                    &json!({ "at": at, "disks": disks }),
                    format!("Restored {}, as of {at}.", names.join(", ")),
                )
            }
            Self::Verify(place) => {
                let archive = place.open().await?;
                let verified = showing_progress(
                    &place.url,
                    "verifying",
                    &progress,
                    archive.verify(&progress),
                )
                .await?;
                output.answer(&verified, format!("Checked {} points.", verified.points))?;
                fail_with(&verified.problems)
            }
            Self::Prune { place, keep } => {
                let pruned = place.open().await?.prune(keep).await?;
                output.answer(
                    &pruned,
                    format!(
                        "Deleted {} points and {} other objects.",
                        pruned.points, pruned.objects
                    ),
                )?;
                fail_with(&pruned.problems)
            }
            Self::Serve(daemon) => {
                let (
                    Serve {
                        place,
                        vms,
                        every,
                        keep,
                        ..
                    },
                    cluster,
                ) = (daemon.prepare(), cluster(access)?);
                let archive = place.open().await?;
                tokio::select! {
                    refusal = archive.serve(&cluster, &vms, every, keep) => match refusal? {},
                    () = stop_requested()? => Ok(()),
                }
            }
            Self::Unschedule { archive, vms } => {
                let request = SetSchedule {
                    vms,
                    every_seconds: None,
                };
                access.client()?.set_schedule(archive, &request).await?;
                output.answer(
                    &json!({ "archive": archive.to_string() }),
                    "The schedule has ended.",
                )
            }
        }
    }
}

/// One disk's failure does not keep the others from their backups.
async fn push(archive: &Archive, cluster: &Cluster, of: Pushes, output: &Output) -> Result<()> {
    let mut subjects = BTreeSet::from_iter(
        of.disk
            .map(BackupSubject::Disk)
            .or(of.vm.map(BackupSubject::Vm)),
    );
    if of.all {
        let disks = cluster
            .client
            .disks(&DiskFilter::default())
            .await?
            .into_iter();
        let made = disks.filter(|it| it.epoch > Epoch::UNINITIALIZED);
        subjects.extend(made.map(|it| {
            it.vm
                .map_or(BackupSubject::Disk(it.name), BackupSubject::Vm)
        }));
    }
    let (mut points, mut problems) = (Vec::<Pushed>::new(), Vec::new());
    for subject in &subjects {
        let progress = Progress::default();
        let pushing = archive.push(cluster, subject, None, &progress);
        let pushed = showing_progress(subject, "sending", &progress, pushing).await;
        match pushed.with_context(|| format!("cannot back {subject} up")) {
            Ok(pushed) => points.extend(pushed),
            Err(error) if of.all => problems.push(format!("{error:#}")),
            Err(error) => return Err(error),
        }
    }
    points.iter().flat_map(|it| &it.remarks).for_each(remark);
    let sum = |bytes: fn(&Pushed) -> u64| points.iter().map(bytes).sum::<u64>();
    let (bytes_read, bytes_sent) = (sum(|it| it.bytes_read), sum(|it| it.bytes_sent));
    let count = sum(|it| it.disks.len() as u64);
    let text = format!(
        "Disks backed up: {count}. Read {}, and sent {}.",
        show_size(bytes_read),
        show_size(bytes_sent)
    );
    output.answer(&json!({ "bytes_read": bytes_read, "bytes_sent": bytes_sent, "points": points, "problems": problems }), text)?;
    fail_with(&problems)
}

fn fail_with(problems: &[String]) -> Result<()> {
    ensure!(problems.is_empty(), "{}", problems.join("\n"));
    Ok(())
}
