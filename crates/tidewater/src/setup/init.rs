//! `tidewater init`, which sets up the first machine of a cluster.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::net::{IpAddr, SocketAddr, TcpListener};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use clap::Args;
use serde_json::json;
use tidewater_join::{Authority, Controllers};
use tidewater_ownership::HostName;
use tidewater_transport::{AUTHORITY_FILE, Role, authority};

use super::token::LIFETIME;
use super::{AUTHORITY_DIRECTORY, AUTHORITY_PORT, HostOptions, credentials_of, etcd, host, system};
use crate::exit::BadUsage;
use crate::output::Output;

/// The last file that `init` writes. The command may be run again until this exists without [`UNFINISHED`].
const AUTHORITY_SETTINGS: &str = "/etc/tidewater/authority.conf";
/// This exists while `init` starts the authority's service, which needs its settings first.
const UNFINISHED: &str = "/etc/tidewater/init-unfinished";

#[derive(Debug, Args)]
pub(crate) struct Init {
    /// The name and address of each controller's machine, beginning with this one. Give one, or
    /// three or five with etcd-server installed
    #[arg(value_name = "HOST=IP", required = true, value_parser = parse_machine)]
    machines: Vec<(HostName, IpAddr)>,
    #[command(flatten)]
    host: HostOptions,
}

impl Init {
    pub(crate) fn run(self, output: &Output) -> Result<()> {
        self.check()?;
        let (name, address) = &self.machines[0];
        let directory = Path::new(AUTHORITY_DIRECTORY);
        let authority = Authority::at(directory);
        let service = SocketAddr::new(*address, AUTHORITY_PORT);
        authority.initialize(service, self.machines.iter().cloned().collect())?;

        let keys = host::generate_keys()?;
        let requests = (keys.iter()).map(|(role, key)| (*role, key.signing_request.clone()));
        let mut grant = authority.grant(name, *address, &requests.collect(), true)?;
        // An earlier run may have been interrupted, but the cluster is still new.
        grant.is_replacement = false;
        let (operator, validity) = (credentials_of(Role::Operator), authority::DEFAULT_VALIDITY);
        let holder = format!("root@{name}");
        authority::issue(directory, Role::Operator, &holder, &[], validity, &operator)?;
        system::give(&operator, "root")?;
        system::give(directory, "tidewater-authority")?;
        self.host.install(&grant, &keys)?;

        let mut text =
            format!("{name} is set up. Back up {AUTHORITY_DIRECTORY}, and keep it secret.");
        let mut tokens = BTreeMap::new();
        for (other, _) in &self.machines[1..] {
            let token = authority.create_token(other, LIFETIME, false)?;
            write!(
                text,
                "\n\nOn {other}, within an hour:\n  tidewater join {token} --rack RACK"
            )?;
            tokens.insert(other, token.to_string());
        }
        text += "\n\n`tidewater token create HOST` lets a further host join.";
        system::run("systemctl", &["enable", "tidewater-authority"])?;
        let settings = format!("# Read by tidewater-authority.service.\nLISTEN={service}\n");
        system::write_public(UNFINISHED.as_ref(), "Run `tidewater init` again.\n")?;
        system::write_public(AUTHORITY_SETTINGS.as_ref(), &settings)?;
        system::run("systemctl", &["start", "tidewater-authority"])?;
        std::fs::remove_file(UNFINISHED).with_context(|| format!("cannot remove {UNFINISHED}"))?;
        output.answer(&json!({ "host": name, "tokens": tokens }), text)
    }

    /// Finds the mistakes that can be found before anything is changed.
    fn check(&self) -> Result<()> {
        let controllers: Controllers = self.machines.iter().cloned().collect();
        let addresses: BTreeMap<_, _> = controllers.iter().map(|(name, at)| (at, name)).collect();
        if addresses.len() != self.machines.len() || addresses.len() % 2 == 0 {
            let advice = "give an odd number of machines, each with its own name and address";
            return Err(BadUsage(advice.to_owned()).into());
        }
        let (name, address) = &self.machines[0];
        host::check(name, &self.host)?;
        let has_joined = credentials_of(Role::Host).join(AUTHORITY_FILE).exists();
        let has_begun = Path::new(AUTHORITY_DIRECTORY).exists();
        let has_ended = Path::new(AUTHORITY_SETTINGS).exists() && !Path::new(UNFINISHED).exists();
        ensure!(
            !has_ended && (has_begun || !has_joined),
            "this machine already belongs to a cluster. `tidewater doctor` checks it"
        );
        TcpListener::bind((*address, 0)).with_context(|| {
            format!("{address} is not an address of this machine, which must be listed first")
        })?;
        if controllers.len() > 1 {
            etcd::check()?;
        }
        Ok(())
    }
}

fn parse_machine(text: &str) -> Result<(HostName, IpAddr), &'static str> {
    let parse = || {
        let (name, address) = text.split_once('=')?;
        let address = address
            .parse()
            .ok()
            .filter(|at: &IpAddr| !at.is_unspecified());
        name.parse().ok().zip(address)
    };
    parse().ok_or("write a host's name and its IP address, such as ash=10.0.0.1")
}
