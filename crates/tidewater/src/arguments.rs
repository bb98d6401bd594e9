//! The top level of the command line: the global flags and the list of commands.

use std::sync::LazyLock;

use clap::{Parser, Subcommand};
use tidewater_version::{FILE_FORMAT, Version};

use crate::access::{Access, EVERY_COMMAND};
use crate::commands::{
    ArchiveCommand, Dashboard, ManualCommand, OperatorCommand, RegistryCommand, RolloutCommand,
    TlsCommand,
};
use crate::daemon::Daemon;
use crate::demo::Demo;
use crate::doctor::Doctor;
use crate::patcher::Patcher;
use crate::replayer::Replayer;
use crate::setup::{EtcdGuard, Init, Join, TokenCommand};

const CONVENTIONS: &str = "\
Sizes are powers of two (4K, 512M, 2T). Rates are decimal, per second (25Gbit, 300MB).
Exit 0: done. 1: refused, or failed for good. 2: bad usage. 3: the outcome is unknown.";

/// What `--version` prints after the program's name.
static VERSION: LazyLock<String> = LazyLock::new(|| {
    let (release, protocol) = (env!("CARGO_PKG_VERSION"), Version::CURRENT);
    format!("{release} (protocol version {protocol}, file format {FILE_FORMAT})")
});

#[derive(Debug, Parser)]
#[command(version = VERSION.as_str(), about, after_help = CONVENTIONS, max_term_width = 100)]
pub(crate) struct Arguments {
    #[command(subcommand)]
    pub(crate) command: Command,
    #[command(flatten)]
    pub(crate) access: Access,
    // Off by default. It changes only the output, so there is no gain to measure. It is off because people read
    // tables. Turn it on in scripts. No journal entry concerns it.
    /// Print the result as one JSON value
    #[arg(long, global = true, help_heading = EVERY_COMMAND)]
    pub(crate) json: bool,
}

#[derive(Debug, Subcommand)]
pub(crate) enum Command {
    /// Start a cluster on this machine, and evacuate a host while its guests write
    Demo(Demo),
    /// Set this machine up as the first of a new cluster. It needs root
    Init(Init),
    /// Let another machine join. Run this as root where `init` was run
    #[command(subcommand)]
    Token(TokenCommand),
    /// Set this machine up as a host of an existing cluster. It needs root
    Join(Join),
    /// Check this host, and say how to mend what is wrong. Exit 1 if any check fails
    Doctor(Doctor),
    /// Run the service that gives certificates to machines which join with a token
    Authority(Daemon<tidewater_join::Config>),
    /// Run a controller: the API, placement and alerts
    Controller(Daemon<tidewater_controller::Config>),
    /// Run a member of etcd, and hold it back at each start until it is safe for it to vote
    EtcdGuard(Daemon<EtcdGuard>),
    /// Run an agent: one host's disks, guests and mirrors
    Agent(Daemon<tidewater_agent::Config>),
    /// Run the service that reports a host's libvirt domains, and migrates them. It needs root
    Libvirt(Daemon<tidewater_libvirt::Config>),
    /// Run the service that patches and reboots this host when a rollout gives it its turn. It needs root
    Patcher(Daemon<Patcher>),
    /// Run the service that mounts an agent's drive anew after it has failed a flush. It needs root
    Replayer(Daemon<Replayer>),
    /// Attach a domain's disks as libvirt starts it. libvirt runs this, with the domain's XML on stdin
    #[command(hide = true)]
    LibvirtHook(tidewater_libvirt::HookConfig),
    #[command(flatten)]
    Operate(OperatorCommand),
    /// Patch a fleet, a few hosts at a time, while its VMs keep running
    #[command(subcommand)]
    Rollout(RolloutCommand),
    /// Back disks up to S3 or a directory, and restore them into any cluster
    #[command(subcommand)]
    Archive(ArchiveCommand),
    /// Serve the dashboard to a browser on this machine, which then needs no certificate
    Dashboard(Dashboard),
    /// Back up and restore the registry
    #[command(subcommand)]
    Registry(RegistryCommand),
    /// Create the cluster's certificate authority, and issue and revoke certificates
    #[command(subcommand)]
    Tls(TlsCommand),
    #[command(flatten)]
    Manual(ManualCommand),
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    use super::*;

    #[test]
    fn the_definitions_are_consistent() {
        Arguments::command().debug_assert();
    }

    #[test]
    fn global_flags_go_before_or_after_the_command() {
        for line in [
            "tidewater --json --insecure --controller a:1,b:2 disk list",
            "tidewater disk --insecure list --controller a:1,b:2 --json",
        ] {
            let arguments = Arguments::parse_from(line.split(' '));
            assert!(
                arguments.json && arguments.access.client().is_ok(),
                "{line}"
            );
        }
    }
}
