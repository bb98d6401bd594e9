//! The `vm` commands.

use clap::{ArgGroup, Subcommand};
use tidewater_api::{
    AddStandby, ApartScope, Client, Label, MoveVm, RecoverVm, RestartVm, SetRules,
};
use tidewater_ownership::{DiskName, HostName};

use super::adoption::Adopt;
use super::evacuations;
use super::values::{GiveUp, Waiting, by_key};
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
    /// Change the rules for where a VM may be, which `vm show` shows
    ///
    /// Every later placement keeps them, except a failover. Nothing is moved now. If the VM breaks a rule where it
    /// is, an alert fires until `vm move` has mended that.
    #[command(group = ArgGroup::new("rule").required(true).multiple(true))]
    Set {
        /// The VM's name
        vm: String,
        /// Keep it away from the other VMs of this group. A VM is in one group at most
        #[arg(long, value_name = "GROUP", group = "rule")]
        apart: Option<String>,
        /// What none of the group's VMs may share [default: what the group has, or else host]
        #[arg(long, value_name = "host|rack", requires = "apart")]
        scope: Option<ApartScope>,
        // Off by default. There is no gain to measure. Turn it on to end the rule. See journal/placement-rule.md.
        /// Take it out of its group
        #[arg(long, group = "rule", conflicts_with_all = ["apart", "scope"])]
        no_apart: bool,
        /// Keep it and its standbys on hosts that have this label, or KEY= to end that. May be repeated
        #[arg(long, value_name = "KEY=VALUE", group = "rule")]
        require: Vec<Label>,
    },
    /// Take over the disks that a running libvirt domain has in files or on block devices
    ///
    /// Each is copied to a new disk named DOMAIN-TARGET, such as web-vda, while the guest keeps running. The
    /// domain and its stored definition are then switched over, and the originals are left as they are. The
    /// adoption carries on if this command is interrupted.
    Adopt(Adopt),
    /// Move all of a VM's disks to one host, and migrate its machine if libvirt runs it
    ///
    /// The move carries on if this command is interrupted. It is an evacuation that empties no host, so
    /// `evacuation show`, `pause` and `cancel` take its id.
    Move {
        /// The VM's name
        vm: String,
        /// The destination [default: where the machine runs if its disks are elsewhere, or else a host
        /// with the space and the memory]
        #[arg(long, value_name = "HOST")]
        to: Option<HostName>,
        #[command(flatten)]
        give_up: GiveUp,
        #[command(flatten)]
        waiting: Waiting,
    },
    /// Start a VM on another host, after its own has failed. Its disks must be served elsewhere
    ///
    /// The old machine is fenced, and its domain is removed when its host returns. A VM that was shut off is
    /// only defined. `vm show` says how the start is going. The command also takes a VM that could not be
    /// started after a failover, and one whose domain libvirt no longer has.
    Restart {
        /// The VM's name
        vm: String,
        /// The machine's new host
        #[arg(long)]
        host: HostName,
    },
    /// Give all of a VM's disks standbys on one host, which together equal the VM at one instant
    ///
    /// Run it again to add the disks that the VM has gained since, or with --to to move the standbys.
    /// `tidewater standby remove` ends the protection of a disk.
    Protect {
        /// The VM's name
        vm: String,
        /// Where to keep the standbys [default: where they are, or else a host with room for all of them]
        #[arg(long, value_name = "HOST")]
        to: Option<HostName>,
        // Off by default. The VM then loses no flushed write with its host. It is off because each flush waits for
        // another host: a disk made 761 flushed writes a second with a sync standby, and 2,410 with an async one
        // (docs/performance.md). Turn it on for a VM that must be failed over. See journal/standby.md.
        /// Make writes wait for the standbys, so that they can be promoted when the owner is gone
        #[arg(long)]
        sync: bool,
    },
    /// Make a new VM's disks from the point that a protected VM's standbys have in common
    ///
    /// That point is up to about half a second old, even with --sync. Only a promotion loses no write.
    Recover {
        /// The VM's name
        vm: String,
        /// The label of the new disks, which are named NEW-DISK
        #[arg(long = "as", value_name = "NEW")]
        new_name: DiskName,
        // Off by default. The other disks can then be recovered. There is no gain to measure. It is off because a
        // VM that lacks a disk may not work. Turn it on once you know that it can do without the disks that the
        // refusal names. See journal/bugs/controller-9-moving-standbys-drops-common-point.md.
        /// Go on without the disks that have no part in that point
        #[arg(long)]
        partial: bool,
    },
}

impl VmCommand {
    pub(super) async fn run(self, client: &Client, output: &Output) -> anyhow::Result<()> {
        match self {
            Self::List => output.show(&client.vms().await?),
            Self::Show { vm } => output.show(&client.vm(&vm).await?),
            Self::Set {
                vm,
                apart,
                scope,
                no_apart,
                require,
            } => {
                let request = SetRules {
                    apart: (apart.map(|it| it.trim().to_owned())).or(no_apart.then(String::new)),
                    scope,
                    require: by_key(require)?,
                };
                output.show(&client.set_rules(&vm, &request).await?)
            }
            Self::Restart { vm, host } => {
                output.show(&client.restart_vm(&vm, &RestartVm { host }).await?)
            }
            Self::Adopt(adopt) => adopt.run(client, output).await,
            Self::Move {
                vm,
                to,
                give_up,
                waiting,
            } => {
                let give_up_seconds = give_up.seconds();
                let request = MoveVm {
                    to,
                    give_up_seconds,
                };
                let ordered = client.move_vm(&vm, &request).await?;
                evacuations::follow(client, ordered, waiting, None, output).await
            }
            Self::Protect { vm, to, sync } => {
                output.show(&client.protect_vm(&vm, &AddStandby { to, sync }).await?)
            }
            Self::Recover {
                vm,
                new_name,
                partial,
            } => output.show(
                &client
                    .recover_vm(&vm, &RecoverVm { new_name, partial })
                    .await?,
            ),
        }
    }
}
