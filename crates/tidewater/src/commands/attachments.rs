//! The commands `disk attach`, `disk handover` and `disk detach`.

use anyhow::{bail, ensure};
use clap::{ArgGroup, Args};
use tidewater_api::{AttachOptions, Client, Disk, DiskFilter, DiskHandover};
use tidewater_ownership::{AttachMode, DiskName, HostName, Refusal, ResumeName};

use crate::exit::BadUsage;
use crate::output::Output;

#[derive(Debug, Args)]
pub(crate) struct Attach {
    /// The disk's name
    disk: DiskName,
    /// Where the guest runs. It need not be the owner
    #[arg(long)]
    host: HostName,
    // Off by default. Two guests are then attached at once, which a live migration needs. There is no gain to
    // measure. It is off because a disk has one writer. Turn it on only for a migration's destination. See
    // journal/handover.md.
    /// For a live migration's destination. Its requests wait until `disk handover`
    #[arg(long, conflicts_with_all = ["force", "new", "resume"])]
    successor: bool,
    /// The migration's source. The successor is refused unless that holds the disk. It is required while a
    /// fenced guest may still run
    #[arg(long, value_name = "HOST|RUN", requires = "successor")]
    from: Option<String>,
    /// For saved memory. `disk show` printed this name once its hypervisor had exited. It makes a
    /// successor, and is refused if another guest has had the disk since
    #[arg(long, value_name = "ENDED_RUN")]
    resume: Option<ResumeName>,
    // Off by default. Each client on TCP then gets an export of its own. There is no gain to measure. It is off
    // because it fences the host's earlier client. Turn it on whenever such a client boots. See journal/handover.md.
    /// Replace the host's attachment, which fences any client on TCP that has used it
    #[arg(long, conflicts_with_all = ["force", "resume"])]
    new: bool,
    // Off by default. A guest can then start without waiting for the other host. There is no gain to measure.
    // It is off because it stops a guest that may be healthy. Turn it on when that host is lost. See
    // journal/fencing.md.
    /// Fence the guest on the other host at once, even if that host is silent. With --resume, accept
    /// memory that may not match the disk
    #[arg(long)]
    force: bool,
    // Scripts for earlier versions pass this, and must fail before they migrate.
    #[arg(long, hide = true)]
    migrating: bool,
}

impl Attach {
    pub(super) async fn run(self, client: &Client, output: &Output) -> anyhow::Result<()> {
        ensure!(
            !self.migrating,
            BadUsage(format!(
                "--migrating is gone, because {}",
                Refusal::Migrating
            ))
        );
        let mode = if self.force {
            AttachMode::Force
        } else if self.successor || self.resume.is_some() {
            AttachMode::Successor
        } else if self.new {
            AttachMode::New
        } else {
            AttachMode::Exclusive
        };
        let ended_run = self.resume.filter(|it| *it != it.run.into());
        let options = AttachOptions {
            mode,
            resume: self.resume.filter(|_| ended_run.is_none()).map(|it| it.run),
            ended_run,
            from: self.from,
        };
        output.show(&client.attach_with(&self.disk, &self.host, options).await?)
    }
}

#[derive(Debug, Args)]
#[command(group(ArgGroup::new("disks").required(true).args(["disk", "vm"])))]
pub(crate) struct Handover {
    /// The disks. Either all are handed over, or none
    disk: Vec<DiskName>,
    /// Hand over all the disks that this VM uses
    #[arg(long)]
    vm: Option<String>,
    /// The successor's host
    #[arg(long, value_name = "HOST")]
    to: HostName,
    /// The guest that has stopped for good. The handover is refused unless that holds the disks
    #[arg(long, value_name = "HOST|RUN")]
    from: Option<String>,
}

impl Handover {
    pub(super) async fn run(self, client: &Client, output: &Output) -> anyhow::Result<()> {
        let mut disks = Vec::new();
        for disk in &self.disk {
            disks.push(client.disk(disk).await?);
        }
        if self.vm.is_some() {
            let filter = DiskFilter {
                vm: self.vm.clone(),
                ..DiskFilter::default()
            };
            disks = client.disks(&filter).await?;
        }
        let parts = disks.iter().filter_map(|disk| self.part(disk).transpose());
        let disks = parts.collect::<anyhow::Result<Vec<_>>>()?;
        let to = &self.to;
        ensure!(
            !disks.is_empty(),
            "nothing was handed over, because no disk of that VM has a successor on {to}. `tidewater disk attach \
             --successor` makes one, before the migration"
        );
        let disks = client.hand_over(&tidewater_api::Handover { disks }).await?;
        let names = Vec::from_iter(disks.iter().map(|disk| disk.name.as_str()));
        let text = format!("The guest on {to} now holds {}.", names.join(", "));
        match (self.vm, disks.as_slice()) {
            (None, [disk]) => output.answer(disk, text),
            _ => output.answer(&disks, text),
        }
    }

    /// The part that `disk` has in the handover. A VM's disk that no guest uses has none.
    fn part(&self, disk: &Disk) -> anyhow::Result<Option<DiskHandover>> {
        let (name, to, part) = (&disk.name, &self.to, DiskHandover::to(disk, &self.to));
        let is_used = (disk.holder.as_ref()).is_some_and(|holder| holder.process.is_some());
        ensure!(
            part.is_some() || (self.vm.is_some() && !is_used),
            "nothing was handed over, because {name} has no successor on {to}. Stop any guest there, \
             attach the disks with `tidewater disk attach --successor`, and migrate again"
        );
        let Some(holder) = &disk.holder else {
            return Ok(part);
        };
        let (host, run) = (&holder.host, holder.run);
        let is_source = |part: &DiskHandover, from: &String| match part.to == holder.attachment {
            // The handover is being repeated, unless another guest has taken the disk on that host.
            true => holder.may_come_from(from),
            false => [host.to_string(), run.to_string()].contains(from),
        };
        match (&part, &self.from) {
            (Some(part), Some(from)) if !is_source(part, from) => {
                bail!(
                    "nothing was handed over, because {name} is held by the run {run} on {host}, and not \
                     by {from}. The memory on {to} is out of date, so stop that guest"
                )
            }
            _ => Ok(part),
        }
    }
}

#[derive(Debug, Args)]
pub(crate) struct Detach {
    /// The disk's name
    disk: DiskName,
    /// Where the guest ran
    #[arg(long)]
    host: HostName,
    // Off by default. There is no gain to measure. It is off because it stops a guest that may be healthy. Turn it
    // on when a hypervisor lives on without the disk, or its host is lost. See journal/handover.md.
    /// Fence a guest that still runs there. If that holds the disk, its successor ends too
    #[arg(long)]
    force: bool,
}

impl Detach {
    pub(super) async fn run(self, client: &Client, output: &Output) -> anyhow::Result<()> {
        let Self { disk, host, force } = self;
        let detached = match force {
            true => client.force_detach_disk(&disk, &host).await?,
            false => client.detach_disk(&disk, &host).await?,
        };
        output.answer(&detached, format!("Detached {disk} from {host}."))
    }
}
