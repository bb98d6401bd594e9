//! The `disk` and `standby` commands.

use std::path::{self, PathBuf};

use anyhow::ensure;
use clap::{Args, Subcommand};
use tidewater_api::units::parse_size;
use tidewater_api::{
    AddStandby, Client, ClientError, CreateDisk, DiskFilter, ForceStart, ImportDisk, ProvisionDisk,
    RecoverDisk, SetVm, VerifyOptions,
};
use tidewater_ownership::{DiskName, HostName, Provisioning};

use super::{attachments, disk_io};
use crate::output::{ForPeople, Output};
use crate::wait::until_created;

#[derive(Debug, Subcommand)]
pub(crate) enum DiskCommand {
    /// Make a disk that reads as zeroes and takes no space yet, or a copy of another disk
    Create {
        /// The disk's name
        disk: DiskName,
        /// Such as 200G or 2T [default with --from: the size of that disk]
        #[arg(long, value_parser = parse_size, required_unless_present = "from")]
        size: Option<u64>,
        /// The disk's first owner [default: the host of its VM, or else one of the emptiest]
        #[arg(long)]
        host: Option<HostName>,
        #[command(flatten)]
        label: VmLabel,
        /// Copy this disk as it is at one instant. It may be in use, and on another host
        #[arg(long, value_name = "DISK")]
        from: Option<DiskName>,
        /// Copy this snapshot of that disk instead
        #[arg(long, value_name = "NAME", requires = "from")]
        snapshot: Option<tidewater_ownership::SnapshotName>,
        #[command(flatten)]
        provisioning: ProvisioningFlags,
    },
    /// Make a disk of a raw or qcow2 image that is on a host, by copying it
    Import {
        /// The disk's name
        disk: DiskName,
        /// The image, under one of that agent's --allow-import directories
        #[arg(long, value_name = "FILE")]
        path: PathBuf,
        /// `qcow2` copies the disk inside the file. `raw` takes the file as it is even
        /// if it looks like another format, because a guest has written such a header to its own disk
        #[arg(long, value_parser = ["raw", "qcow2"])]
        format: Option<String>,
        // Off by default. It saves the time and the space of a copy. It is off because the file is gone afterwards.
        // Turn it on for a large image that nothing else needs. See journal/own-images.md.
        /// Take the raw file itself, so that it is gone afterwards. This is instant if the file is on
        /// the file system of one of the host's drives
        #[arg(long = "move")]
        is_moved: bool,
        /// The host that has the file, and is to own the disk
        #[arg(long)]
        host: HostName,
        #[command(flatten)]
        label: VmLabel,
    },
    /// Show a disk, its copies, and where to attach it
    Show {
        /// The disk's name
        disk: DiskName,
    },
    /// List the disks
    List {
        /// Only those with a copy on this host
        #[arg(long)]
        host: Option<HostName>,
        /// Only those of this VM
        #[arg(long)]
        vm: Option<String>,
        /// Only those with a standby, or only those without
        #[arg(long, value_name = "true|false", hide_possible_values = true)]
        standby: Option<bool>,
        // It is a filter, so there is no gain to measure.
        /// Only those that no copy serves now
        #[arg(long)]
        unserved: bool,
        /// Only those whose names start with this prefix
        #[arg(long)]
        prefix: Option<String>,
    },
    /// Say which VM a disk belongs to
    Set {
        /// The disk's name
        disk: DiskName,
        /// The disk's VM. Under libvirt, this is the domain's name
        #[arg(long, value_name = "VM", required_unless_present = "no_vm")]
        vm: Option<String>,
        // Off by default. There is no gain to measure. It is off because the disk then no longer moves with its VM.
        // Turn it on once the VM has stopped using the disk. No journal entry concerns it.
        /// Take the disk out of its VM
        #[arg(long, conflicts_with = "vm")]
        no_vm: bool,
    },
    /// Make a host's guest the disk's only writer, and print the hypervisor's configuration
    Attach(attachments::Attach),
    /// Make a successor the disk's only writer, once the old guest has stopped for good
    Handover(attachments::Handover),
    /// End a host's attachment permanently. Refused while a guest there uses the disk. It never hands over
    Detach(attachments::Detach),
    /// Grow a disk, and its standby. A guest on vhost-user-blk sees that at once, and one on NBD once its hypervisor has been restarted
    Resize {
        /// The disk's name
        disk: DiskName,
        /// The new size
        #[arg(long, value_parser = parse_size)]
        size: u64,
    },
    /// Make a disk thick, thin or sparse, also while it is in use
    #[command(mut_group("provisioning", |group| group.required(true)))]
    Provision {
        /// The disk's name
        disk: DiskName,
        #[command(flatten)]
        provisioning: ProvisioningFlags,
    },
    /// Limit a disk's IOPS or bandwidth, also while it is in use. The limits follow the disk
    Limit(disk_io::Limit),
    /// Show the reads, writes and flushes that a disk has served, and their latency
    Stats(disk_io::Stats),
    /// Delete a disk and its copies
    Delete {
        /// The disk's name
        disk: DiskName,
        // Off by default. There is no gain to measure. It is off because it can destroy a running VM's disk. Turn
        // it on when the attachment belongs to a guest that is gone for good. See journal/fencing.md.
        /// Delete it even if it is attached, or a guest is connected
        #[arg(long)]
        force: bool,
    },
    /// Compare the copies that should be equal, and exit 1 if they differ
    Verify {
        /// The disk's name
        disk: DiskName,
        // Off by default. A replica that differs is then mended without a new seeding. The gain was not measured.
        // It is off because a comparison cannot tell which copy is wrong. Turn it on once you know that the owner's
        // is right. See journal/verification.md.
        /// Overwrite each block that differs with the owner's, and keep the replica's version in a file.
        /// Without this, no copy is changed
        #[arg(long)]
        repair: bool,
    },
    /// End a disk's wait. It may then lack flushed writes, and any copy that may hold them is kept
    ///
    /// A copy from before the end of the disk's last revert does that revert again, and so loses what it has from before. To
    /// keep that, run `disk recover` first.
    ForceStart {
        /// The disk's name
        disk: DiskName,
        /// Serve this host's copy instead of the owner's. `disk show` lists the candidates
        #[arg(long = "use", value_name = "HOST")]
        host: Option<HostName>,
        // It is off because the disk may then not fit its VM's others. It keeps the disk's name and needs no space, so
        // turn it on if the guest does not mind that. See journal/remains.md.
        /// Start a protected VM's standby from its own point, and give up the VM's common point
        #[arg(long)]
        own_point: bool,
    },
    /// Give a disk that is listed as NAME.ID its name back, after another disk has claimed that too
    RestoreName {
        /// The disk's name as it is listed
        disk: DiskName,
    },
    /// Make a new disk from the standby's last recovery point, or from an old copy
    Recover {
        /// The disk's name
        disk: DiskName,
        /// The new disk's name
        #[arg(long = "as", value_name = "NEW")]
        new_name: DiskName,
        /// Use this host's standby, or its stale, unfinished, quarantined or kept copy
        #[arg(long, value_name = "HOST")]
        from: Option<HostName>,
    },
    /// Delete the old copy that a move left behind, or one that the `copy_kept` alert names
    DiscardCopy {
        /// The disk's name
        disk: DiskName,
        /// The host that has the copy
        #[arg(long)]
        host: HostName,
        /// Discard a stale copy even if the disk's owner is lost or damaged, which may lose data
        #[arg(long)]
        force: bool,
        /// Discard the copy that `copy_kept` names. This is needed if a move has left another on that host since
        #[arg(long, conflicts_with = "force")]
        kept: bool,
    },
}

#[derive(Debug, Args)]
// The flag that `disk create` and `disk import` share.
pub(crate) struct VmLabel {
    /// The disk's VM. Disks with the same label are evacuated to one host, and handed off together
    #[arg(long, value_name = "LABEL")]
    vm: Option<String>,
}

#[derive(Debug, Args)]
#[group(id = "provisioning", multiple = false)]
// The flags that `disk create` and `disk provision` share.
pub(crate) struct ProvisioningFlags {
    /// Take space as the guest writes. This is a new disk's default
    #[arg(long)]
    thin: bool,
    // Off by default. The guest then never meets a full drive. It is off because space that is never written is lost
    // to other disks. Turn it on for a disk whose writes must not fail. See journal/thick-disks.md.
    /// Take the disk's whole size on every copy, and free none of it
    #[arg(long)]
    thick: bool,
    // Off by default. It saves the space and the time of writing zeroes. It is off because NBD's specification asks for
    // that space. Turn it on under a QEMU without `discard=unmap`. See journal/thick-disks.md.
    /// Like --thin, but zeroing takes no space even if the client asks for that
    #[arg(long)]
    sparse: bool,
}

impl From<ProvisioningFlags> for Provisioning {
    fn from(flags: ProvisioningFlags) -> Self {
        match flags {
            ProvisioningFlags { thick: true, .. } => Self::Thick,
            ProvisioningFlags { sparse: true, .. } => Self::Sparse,
            _ => Self::Thin,
        }
    }
}

impl DiskCommand {
    pub(super) async fn run(self, client: &Client, output: &Output) -> anyhow::Result<()> {
        match self {
            Self::Create {
                disk,
                size,
                host,
                label: VmLabel { vm },
                from,
                snapshot,
                provisioning,
            } => {
                let request = CreateDisk {
                    name: disk,
                    size_bytes: size,
                    host,
                    vm,
                    from,
                    snapshot,
                    provisioning: provisioning.into(),
                };
                let creation = client.create_disk(&request);
                output.show(&until_created(client, &request.name, creation).await?)
            }
            Self::Import {
                disk,
                path,
                format,
                is_moved,
                host,
                label: VmLabel { vm },
            } => {
                let request = ImportDisk {
                    name: disk,
                    path: path::absolute(path)?,
                    host,
                    vm,
                    is_declared_raw: format.as_deref() == Some("raw"),
                    is_qcow2: format.as_deref() == Some("qcow2"),
                    is_moved,
                };
                let import = client.import_disk(&request);
                let disk = until_created(client, &request.name, import).await?;
                output.show(&disk)
            }
            Self::Show { disk } => output.show(&client.disk(&disk).await?),
            Self::List {
                host,
                vm,
                standby,
                unserved,
                prefix,
            } => output.show(
                &client
                    .disks(&DiskFilter {
                        host,
                        vm,
                        standby,
                        unserved: unserved.then_some(true),
                        any_case: None,
                        prefix,
                    })
                    .await?,
            ),
            Self::Set { disk, vm, .. } => output.show(&client.set_vm(&disk, &SetVm { vm }).await?),
            Self::Attach(command) => command.run(client, output).await,
            Self::Handover(command) => command.run(client, output).await,
            Self::Detach(command) => command.run(client, output).await,
            Self::Resize { disk, size } => output.show(&client.resize_disk(&disk, size).await?),
            Self::Provision { disk, provisioning } => {
                let request = ProvisionDisk {
                    provisioning: provisioning.into(),
                };
                output.show(&client.provision_disk(&disk, &request).await?)
            }
            Self::Limit(command) => command.run(client, output).await,
            Self::Stats(command) => command.run(client, output).await,
            Self::Delete { disk, force } => {
                let deleted = match force {
                    true => client.force_delete_disk(&disk).await?,
                    false => client.delete_disk(&disk).await?,
                };
                output.answer(&deleted, format!("Deleted {disk}."))
            }
            Self::Verify { disk, repair } => {
                let verification = client.verify_disk(&disk, VerifyOptions { repair }).await?;
                let mut result = serde_json::to_value(&verification)?;
                if repair {
                    let differing = verification
                        .compared
                        .iter()
                        .filter(|it| it.bytes_different > 0);
                    result["overwritten_on"] = differing.map(|it| it.host.as_str()).collect();
                }
                output.answer(&result, verification.for_people())?;
                let advice = if repair {
                    "The owner is sending those blocks again, and each replica keeps its own version in the \
                     files `replaced-*` of its copy's directory. Verify again to confirm the repair"
                } else {
                    "Nothing was changed. `tidewater alerts` says what to do"
                };
                ensure!(verification.equal, "the copies of {disk} differ. {advice}");
                if let Some(copy) = verification.compared.iter().find(|it| it.is_incomplete) {
                    anyhow::bail!(
                        "the verification is incomplete, because the copy on {} has yet to be sent some blocks. \
                         Verify again when it has caught up",
                        copy.host
                    );
                }
                Ok(())
            }
            Self::ForceStart {
                disk,
                host,
                own_point,
            } => {
                let started =
                    (client.force_start_disk(&disk, &ForceStart { host, own_point })).await?;
                output.show(&started)?;
                match started.unserved.filter(|_| started.waiting.is_none()) {
                    Some(why) => Err(ClientError::Unknown(format!(
                        "{disk} has been started, but {why}"
                    ))
                    .into()),
                    None => Ok(()),
                }
            }
            Self::RestoreName { disk } => output.show(&client.restore_disk_name(&disk).await?),
            Self::DiscardCopy {
                disk,
                host,
                force,
                kept,
            } => {
                let options = tidewater_api::DiscardOptions { force, kept };
                client.discard_copy_with(&disk, &host, options).await?;
                let text = format!("Discarded the copy of {disk} on {host}.");
                output.answer(
                    &serde_json::json!({ "disk": disk, "discarded_on": host }),
                    text,
                )
            }
            Self::Recover {
                disk,
                new_name,
                from,
            } => output.show(
                &client
                    .recover_disk(&disk, &RecoverDisk { new_name, from })
                    .await?,
            ),
        }
    }
}

#[derive(Debug, Subcommand)]
pub(crate) enum StandbyCommand {
    /// Give a disk a standby
    Add {
        /// The disk's name
        disk: DiskName,
        /// Where to keep it [default: a host with room, in another rack if there is one]
        #[arg(long, value_name = "HOST")]
        to: Option<HostName>,
        // Off by default. The disk then loses no flushed write with its host. It is off because each flush waits
        // for another host: a disk made 761 flushed writes a second with a sync standby, and 2,410 with an async
        // one (docs/performance.md). Turn it on for a disk that must be failed over. See journal/standby.md.
        /// Make writes wait for the standby, so that it can be promoted when the owner is gone
        #[arg(long)]
        sync: bool,
    },
    /// Stop keeping a standby, and delete it. Also ends a `standby_lost` alert
    Remove {
        /// The disk's name
        disk: DiskName,
    },
    /// Make the standby the owner. Refused unless no flushed write can be lost
    Promote {
        /// The disk's name
        disk: DiskName,
    },
}

impl StandbyCommand {
    pub(super) async fn run(self, client: &Client, output: &Output) -> anyhow::Result<()> {
        output.show(&match self {
            Self::Add { disk, to, sync } => {
                client.add_standby(&disk, &AddStandby { to, sync }).await?
            }
            Self::Remove { disk } => client.remove_standby(&disk).await?,
            Self::Promote { disk } => client.promote_standby(&disk).await?,
        })
    }
}
