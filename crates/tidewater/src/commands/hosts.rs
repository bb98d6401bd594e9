//! The `host` and `rack` commands.

use anyhow::Context;
use clap::Subcommand;
use serde_json::json;
use tidewater_api::{Client, DiskFilter, HostFilter, Label, RetireDrive, SetLabels, Waive};
use tidewater_ownership::{DriveId, HostName};

use super::values::{Cap, Patience, by_key};
use crate::output::Output;
use crate::wait;

#[derive(Debug, Subcommand)]
pub(crate) enum HostCommand {
    /// List the hosts, and say which are safe to power off
    List {
        /// Only those in this rack
        #[arg(long)]
        rack: Option<String>,
    },
    /// Change a host's labels, which `host list` shows
    Set {
        /// The host's name
        host: HostName,
        /// A label to set, or KEY= to remove one. May be repeated
        #[arg(long = "label", value_name = "KEY=VALUE", required = true)]
        labels: Vec<Label>,
    },
    /// Wait until a host may be powered off, and meanwhile say why it may not
    Wait {
        /// The host's name
        host: HostName,
        /// Wait until it has no disk, no standby and no guest
        #[arg(long, required = true)]
        safe: bool,
        #[command(flatten)]
        patience: Patience,
    },
    /// List a host's drives, and say what is wrong with any
    Drives {
        /// The host's name
        host: HostName,
    },
    /// Give up a drive for good. Its copies count as lost, and nothing on it is deleted
    RetireDrive {
        /// The host's name
        host: HostName,
        /// The drive's id, from `host drives`
        drive: DriveId,
        // Off by default. There is no gain to measure. It is off because the drive may hold a disk's only copy.
        // Turn it on for a drive that is lost for good. See journal/drives.md.
        /// Even if it may still work, and hold copies that disks need
        #[arg(long)]
        force: bool,
    },
    /// Stop placing disks and standbys on a host
    Cordon {
        /// The host's name
        host: HostName,
        /// Only this drive, as `host drives` lists it
        #[arg(long, value_name = "DIR")]
        drive: Option<String>,
    },
    /// Let disks be placed on a host again, such as after its evacuation
    Uncordon {
        /// The host's name
        host: HostName,
        /// Only this drive, as `host drives` lists it
        #[arg(long, value_name = "DIR")]
        drive: Option<String>,
    },
    /// Let no disk wait for silent hosts, until they are next heard. A disk may then lack flushed
    /// writes that only such a host holds, and that host's copy is kept when it returns
    Waive {
        /// The hosts' names
        #[arg(value_name = "HOST", required_unless_present = "silent")]
        hosts: Vec<HostName>,
        // Off by default. One command then frees the disks that wait for many hosts. With 20 hosts down they served
        // within 28 s of it, but naming each host instead was not measured. It is off because every waiver can lose
        // flushed writes. Turn it on when you know that none of the silent hosts will return soon. See
        // journal/rollback.md.
        /// Every host that is silent now
        #[arg(long, conflicts_with = "hosts")]
        silent: bool,
    },
    /// Remove a host that is permanently gone, and write off the disks that only it had
    Remove {
        /// The host's name
        host: HostName,
    },
    /// Refuse every certificate issued to a host until now. For other roles, see `tls revoke`
    Revoke {
        /// The host's name
        host: HostName,
    },
}

impl HostCommand {
    pub(super) async fn run(self, client: &Client, output: &Output) -> anyhow::Result<()> {
        match self {
            Self::List { rack } => output.show(&client.hosts(&HostFilter { rack }).await?),
            Self::Set { host, labels } => {
                let labels = by_key(labels)?;
                output.show(&client.set_labels(&host, &SetLabels { labels }).await?)
            }
            Self::Wait { host, patience, .. } => {
                let safe = wait::until_safe(client, &host, patience.silence_timeout).await?;
                output.answer(&safe, format!("{host} is safe to power off."))
            }
            Self::Drives { host } => {
                let mut hosts = client.hosts(&HostFilter::default()).await?.into_iter();
                let found = hosts.find(|found| found.name == host).with_context(|| {
                    format!("there is no host {host}. `tidewater host list` shows them all")
                })?;
                output.show(&found.drives)
            }
            Self::RetireDrive { host, drive, force } => {
                let request = RetireDrive { drive, force };
                let changed = client.retire_drive(&host, &request).await?;
                let text = format!(
                    "Retired. Before the agent of {host} next starts, mount a new drive in its \
                     place, or take its path out of the flags."
                );
                output.answer(&changed, text)
            }
            Self::Cordon {
                host,
                drive: Some(drive),
            } => {
                let request = tidewater_api::CordonDrive {
                    drive,
                    cordoned: true,
                };
                output.show(&client.cordon_drive(&host, &request).await?)
            }
            Self::Cordon { host, .. } => output.show(&client.cordon_host(&host).await?),
            Self::Uncordon {
                host,
                drive: Some(drive),
            } => {
                let request = tidewater_api::CordonDrive {
                    drive,
                    cordoned: false,
                };
                output.show(&client.cordon_drive(&host, &request).await?)
            }
            Self::Uncordon { host, .. } => output.show(&client.uncordon_host(&host).await?),
            Self::Waive { hosts, silent } => {
                let waived = client.waive_hosts(&Waive { hosts, silent }).await?;
                let names = Vec::from_iter(waived.iter().map(HostName::as_str)).join(", ");
                let text = match &waived[..] {
                    [] => "No host is silent.".to_owned(),
                    _ => format!("No disk waits for {names} now."),
                };
                output.answer(&json!({ "waived": waived }), text)
            }
            Self::Remove { host } => {
                let filter = DiskFilter {
                    host: Some(host.clone()),
                    ..DiskFilter::default()
                };
                let disks = client.disks(&filter).await?;
                let removed = client.remove_host(&host).await?;
                let owned = disks.iter().filter(|disk| disk.owner == host);
                let names: Vec<_> = owned.map(|disk| disk.name.as_str()).collect();
                let mut text = format!("Removed {host}.");
                if !names.is_empty() {
                    text += &format!(
                        " These disks are written off, and unavailable: {}. If {host} returns, its \
                         copies of them are kept for `tidewater disk recover`.",
                        names.join(", ")
                    );
                }
                output.answer(&removed, text)
            }
            Self::Revoke { host } => {
                client.revoke_host(&host).await?;
                let text = format!(
                    "Revoked. {host} can rejoin with a newly issued certificate. If that machine \
                     also ran a controller, its controller's certificate still works: see \
                     `tidewater tls revoke --help`."
                );
                output.answer(&json!({ "revoked": host }), text)
            }
        }
    }
}

#[derive(Debug, Subcommand)]
pub(crate) enum RackCommand {
    /// List the racks
    List,
    /// Limit the total rate at which a rack's hosts send to other racks
    Set {
        /// The rack's name
        rack: String,
        /// A rate such as 100Gbit, or `none`
        #[arg(long, value_name = "RATE")]
        uplink: Cap,
    },
}

impl RackCommand {
    pub(super) async fn run(self, client: &Client, output: &Output) -> anyhow::Result<()> {
        match self {
            Self::List => output.show(&client.racks().await?),
            Self::Set { rack, uplink } => {
                output.show(&client.set_rack_uplink(&rack, uplink.0).await?)
            }
        }
    }
}
