//! The commands that set up a machine on which the package is installed: `init`, `token` and `join`.
//!
//! `init` and `join` differ only in where the certificates come from. Both then call
//! [`HostOptions::install`], which writes the daemons' settings and starts their units.

mod etcd;
mod etcd_guard;
mod host;
mod init;
mod join;
mod settings;
mod system;
mod token;

use std::path::{Path, PathBuf};

use tidewater_transport::Role;

pub(crate) use self::etcd_guard::EtcdGuard;
use self::host::HostOptions;
pub(crate) use self::init::Init;
pub(crate) use self::join::Join;
pub(crate) use self::settings::Settings;
pub(crate) use self::token::TokenCommand;

// The package's units name the same paths and ports.
const SETTINGS_DIRECTORY: &str = "/etc/tidewater";
pub(crate) const AGENT_SETTINGS: &str = "/etc/tidewater/agent.conf";
const CONTROLLER_SETTINGS: &str = "/etc/tidewater/controller.conf";
const AUTHORITY_DIRECTORY: &str = "/var/lib/tidewater-authority";
const CONTROLLER_PORT: u16 = 7400;
const AUTHORITY_PORT: u16 = 7403;

/// The `--tls` directory of this machine's certificate for `role`.
pub(crate) fn credentials_of(role: Role) -> PathBuf {
    Path::new(SETTINGS_DIRECTORY).join(role.as_str())
}
