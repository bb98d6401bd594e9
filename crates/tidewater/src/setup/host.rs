//! Turns a machine's new certificates into running daemons. Every step may be repeated, so a command
//! that was interrupted can be run again.

use std::net::{IpAddr, SocketAddr};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use clap::Args;
use tidewater_agent::WriteCache;
use tidewater_api::units::{BadQuantity, parse_rate};
use tidewater_join::{Grant, Keys};
use tidewater_ownership::HostName;
use tidewater_transport::Role;
use tidewater_transport::authority::{self, requests};

use super::{
    AGENT_SETTINGS, CONTROLLER_PORT, CONTROLLER_SETTINGS, Settings, credentials_of, etcd, system,
};

/// The roles that a machine may be given, each with the user that runs its daemon.
const DAEMONS: [(Role, &str); 3] = [
    (Role::Libvirt, "root"),
    (Role::Host, "tidewater"),
    (Role::Controller, "tidewater-controller"),
];

// The flags that `init` and `join` share.
#[derive(Debug, Args)]
pub(super) struct HostOptions {
    /// The rack that this machine stands in. A standby is placed in another rack than its disk
    #[arg(long, value_parser = parse_rack)]
    rack: String,
    /// What its link can send, such as 25Gbit
    #[arg(long, value_name = "RATE", value_parser = check_rate)]
    uplink: Option<String>,
    // Off by default. Evacuations and failovers then move VMs as well as disks. The gain was not measured. It is
    // off because that service runs as root and needs libvirt. Turn it on for every host whose VMs libvirt runs.
    // See journal/machines.md.
    /// Also start the service that lets Tidewater migrate this machine's libvirt domains
    #[arg(long)]
    libvirt: bool,
    // Off by default. A trial then needs no second drive. It is off because such a drive can lose guests' writes.
    // Turn it on only if the disks do not matter. See journal/limits.md.
    /// Keep disks on a drive with a volatile cache that other programs write to, although one failed flush can then
    /// lose guests' writes
    #[arg(long)]
    accept_shared_drive: bool,
}

/// Fails if this machine cannot be set up as `host`. It changes nothing.
pub(super) fn check(host: &HostName, options: &HostOptions) -> Result<()> {
    ensure!(rustix::process::geteuid().is_root(), "run this as root");
    let settings = Settings::read(AGENT_SETTINGS.as_ref())?;
    let present = settings.get("NAME");
    ensure!(
        present.is_empty() || present == host.as_str(),
        "this machine is already the host {present}, according to {AGENT_SETTINGS}"
    );
    // A host that has joined before must be able to renew its certificates.
    if present.is_empty() && !options.accept_shared_drive {
        let drives = settings.flag_values("OPTIONS", "--drive");
        for directory in [settings.get("DATA")].into_iter().chain(drives) {
            ensure!(
                WriteCache::of(directory.as_ref()) != Some(WriteCache::Shared),
                "{directory} is on a drive with a volatile cache, which other programs may write to. If that drive \
                 fails one of their flushes, guests lose writes. Mount a drive of its own there, or turn the cache \
                 off. For a trial, add --accept-shared-drive"
            );
        }
    }
    Ok(())
}

/// Makes a key for each role, so that no daemon can act as another.
pub(super) fn generate_keys() -> Result<Keys> {
    let generate = |(role, _)| Ok((role, requests::generate_key()?));
    DAEMONS.into_iter().map(generate).collect()
}

impl HostOptions {
    /// Stores the certificates, fills in the settings, and starts the daemons.
    pub(super) fn install(&self, grant: &Grant, keys: &Keys) -> Result<()> {
        let is_controller = grant.certificates.contains_key(&Role::Controller);
        let has_etcd = is_controller && grant.controllers.len() > 1;
        if has_etcd {
            etcd::check()?;
            store_credentials(
                grant,
                keys,
                Role::Controller,
                etcd::CREDENTIALS.as_ref(),
                "etcd",
            )?;
            etcd::start(grant)?;
        }
        for (role, user) in DAEMONS {
            if grant.certificates.contains_key(&role) {
                store_credentials(grant, keys, role, &credentials_of(role), user)?;
            }
        }
        if is_controller {
            let mut settings = Settings::read(CONTROLLER_SETTINGS.as_ref())?;
            // A controller that was set up before may have been moved to another store since.
            if has_etcd && settings.get("ADDRESS").is_empty() {
                settings.set("STORE", &etcd::store(&grant.controllers));
            }
            settings.set("ADDRESS", &before_port(grant.address));
            settings.save()?;
            system::enable("tidewater-controller")?;
        }
        self.start_agent(grant)?;
        if self.libvirt {
            system::enable("tidewater-libvirt")?;
        }
        // The owners of the new files and the links to the units must outlast a power cut too.
        system::run("sync", &["--file-system", AGENT_SETTINGS])
    }

    fn start_agent(&self, grant: &Grant) -> Result<()> {
        let mut settings = Settings::read(AGENT_SETTINGS.as_ref())?;
        let with_port = |address: &IpAddr| SocketAddr::new(*address, CONTROLLER_PORT).to_string();
        let controllers: Vec<_> = grant.controllers.values().map(with_port).collect();
        settings.set("NAME", grant.host.as_str());
        settings.set("RACK", &self.rack);
        settings.set("ADDRESS", &before_port(grant.address));
        settings.set("CONTROLLERS", &controllers.join(","));
        if settings.get("OPTIONS").is_empty() {
            settings.set(
                "OPTIONS",
                &format!("--metrics {}:7402", before_port(grant.address)),
            );
        }
        if let Some(rate) = &self.uplink {
            settings.set_flag("OPTIONS", "--uplink", rate);
        }
        if self.accept_shared_drive {
            // An earlier release ignores this variable, and would not start with the flag in `OPTIONS`.
            settings.set("TIDEWATER_ACCEPT_SHARED_DRIVE", "true");
        }
        settings.save()?;
        // A file system that was mounted there after the package was installed belongs to root.
        system::run("chown", &["tidewater:", settings.get("DATA")])?;
        system::enable("tidewater-agent")
    }
}

fn store_credentials(
    grant: &Grant,
    keys: &Keys,
    role: Role,
    directory: &Path,
    user: &str,
) -> Result<()> {
    let (key, certificate) = (keys.get(&role).zip(grant.certificates.get(&role)))
        .with_context(|| format!("there is no key for the role {role}"))?;
    authority::install(directory, &grant.authority, &key.key, certificate)?;
    system::give(directory, user)
}

/// Writes an address so that the units can append `:PORT` to it.
pub(super) fn before_port(address: IpAddr) -> String {
    match address {
        IpAddr::V4(address) => address.to_string(),
        IpAddr::V6(address) => format!("[{address}]"),
    }
}

fn parse_rack(text: &str) -> Result<String, String> {
    let name = text
        .parse::<HostName>()
        .map_err(|error| error.to_string())?;
    Ok(name.to_string())
}

fn check_rate(text: &str) -> Result<String, BadQuantity> {
    parse_rate(text).map(|_| text.split_whitespace().collect())
}
