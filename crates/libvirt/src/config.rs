//! The command-line flags of the service and of the hook. The doc comments on the fields are the help text.

use std::path::PathBuf;

use tidewater_api::units::parse_size;
use tidewater_ownership::HostName;

/// The settings that the service and the hook share.
#[derive(Clone, Debug, clap::Args)]
pub struct Host {
    /// This host's name in the cluster
    #[arg(long, value_name = "HOST")]
    pub name: HostName,
    /// Where the agent puts its sockets. It must be the same on every host
    #[arg(long, value_name = "DIR", default_value = "/var/lib/tidewater/vhost")]
    pub vhost_dir: PathBuf,
    /// Where the hook leaves notes for the service
    #[arg(long, value_name = "DIR", default_value = "/run/tidewater-libvirt")]
    pub run_dir: PathBuf,
    /// Where the hook and the service keep what they know of adopted disks
    #[arg(long, value_name = "DIR", default_value = "/var/lib/tidewater-libvirt")]
    pub state_dir: PathBuf,
}

/// The settings of the libvirt service.
#[derive(Clone, Debug, clap::Args)]
#[group(id = "libvirt")]
pub struct Config {
    /// The settings that the hook has too.
    #[command(flatten)]
    pub host: Host,
    /// The URI of this host's libvirt
    #[arg(long, value_name = "URI", default_value = "qemu:///system")]
    pub connect: String,
    /// The URI of another host's libvirt. {address} stands for its agent's address, and {host} for its name
    #[arg(
        long,
        value_name = "URI",
        default_value = "qemu+ssh://{address}/system"
    )]
    pub peer_uri: String,
    // Off by default. Migrations can then use libvirt's own options, such as encryption. The gain was not measured.
    // There are none by default, because they depend on how libvirt is set up. Add those that you would give `virsh
    // migrate` by hand. See journal/machines.md.
    /// One more option for `virsh migrate --live`, such as --tls. It may be given several times
    #[arg(
        long = "migrate-option",
        value_name = "OPTION",
        allow_hyphen_values = true
    )]
    pub migrate_options: Vec<String>,
    // Off by default. QEMU then sends memory directly, and not through libvirt's connection. The gain was not measured.
    // It is off because anybody on the network could read that memory. Turn it on where the network itself encrypts.
    // See journal/bugs/guests-memory-migrated-in-the-clear.md.
    /// Let a guest's memory cross the network unencrypted, although the cluster has TLS
    #[arg(long)]
    pub unencrypted_migration: bool,
    /// How much memory the VMs on this host may have together [default: fifteen sixteenths of the host's]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    pub memory: Option<u64>,
    /// How many vCPUs the VMs on this host may have together [default: 16 for each logical processor]
    #[arg(long, value_name = "N")]
    pub vcpus: Option<u32>,
    // Off by default. A migration then copies no disks. The gain was not measured. It is off because the guest's
    // requests are forwarded to its old host for as long as its disks stay there. Turn it on if something else
    // decides where disks live. See journal/machines.md.
    /// Leave a VM's disks where they are when its machine comes to this host
    #[arg(long)]
    pub no_follow: bool,
    /// Where libvirt keeps its log of each domain, which says whether a migration has succeeded
    #[arg(
        long,
        value_name = "DIR",
        env = "TIDEWATER_LIBVIRT_LOG_DIR",
        default_value = "/var/log/libvirt/qemu"
    )]
    pub log_dir: PathBuf,
    /// The virsh program
    #[arg(long, value_name = "PATH", default_value = "virsh")]
    pub virsh: PathBuf,
}

/// The settings of the hook, and the arguments that libvirt gives it.
#[derive(Clone, Debug, clap::Args)]
pub struct HookConfig {
    /// The settings that the service has too.
    #[command(flatten)]
    pub host: Host,
    /// The domain's name
    pub domain: String,
    /// What libvirt is doing, such as prepare or migrate
    pub operation: String,
    /// The rest of libvirt's arguments
    pub rest: Vec<String>,
}

/// The default limit on vCPUs is meant to stop only absurd crowding, because a host that is over it takes no VM.
/// It was OpenStack's default for ten years.
const VCPUS_PER_PROCESSOR: u32 = 16;

/// How many logical processors are online. The service itself may be confined to a few of them.
pub(crate) fn processors() -> Option<u32> {
    let statistics = std::fs::read_to_string("/proc/stat").ok()?;
    let each = (statistics.lines()).filter(|it| it.starts_with("cpu") && !it.starts_with("cpu "));
    each.count().try_into().ok().filter(|count| *count > 0)
}

impl Config {
    /// How many vCPUs the host's domains may have together.
    pub(crate) fn vcpus(&self) -> Option<u32> {
        (self.vcpus).or_else(|| Some(processors()?.saturating_mul(VCPUS_PER_PROCESSOR)))
    }

    /// How much memory the host's domains may have together.
    pub(crate) fn memory_bytes(&self) -> u64 {
        self.memory.unwrap_or_else(|| {
            let host = rustix::system::sysinfo();
            host.totalram.saturating_mul(host.mem_unit.into()) / 16 * 15
        })
    }
}
