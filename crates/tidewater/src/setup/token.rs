//! The `token` commands, which run on the machine that has the cluster's authority.

use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Subcommand;
use serde_json::json;
use tidewater_api::units::parse_duration;
use tidewater_join::Authority;
use tidewater_ownership::HostName;

use super::{AUTHORITY_DIRECTORY, CONTROLLER_SETTINGS, Settings, etcd};
use crate::output::Output;

/// How long a token works, unless the operator chooses otherwise.
pub(super) const LIFETIME: Duration = Duration::from_hours(1);

#[derive(Debug, Subcommand)]
pub(crate) enum TokenCommand {
    /// Print a token with which one machine can join, once. It voids that host's earlier token
    Create {
        /// The name that the machine will have
        host: HostName,
        /// How long the token works [default: 1h]
        #[arg(long, value_name = "TIME", value_parser = parse_duration)]
        valid_for: Option<Duration>,
        // Off by default. There is no gain to measure. It is off so that a mistyped name cannot give a second
        // machine the identity of a working host. Turn it on to renew a certificate or to replace a machine. See
        // journal/joining.md.
        /// Allow a name that has had a certificate, to renew it or to replace the machine
        #[arg(long)]
        replace: bool,
    },
    /// Void a token that has not been used
    Revoke {
        /// The host that the token was made for
        host: HostName,
    },
}

/// Fails if new controllers would found an etcd, while this machine's went on with its embedded store.
fn expect_one_registry(authority: &Authority) -> Result<()> {
    if authority.controllers()?.len() <= 1 {
        return Ok(());
    }
    let settings = Settings::read(CONTROLLER_SETTINGS.as_ref())?;
    ensure!(
        settings.get("ADDRESS").is_empty() || settings.get("STORE").starts_with("etcd://"),
        "the cluster has several controllers, and this one still has an embedded registry. Back that up, stop the \
         controller, and give it the new etcd as STORE in {CONTROLLER_SETTINGS}"
    );
    Ok(())
}

impl TokenCommand {
    pub(crate) fn run(self, output: &Output) -> Result<()> {
        let authority = Authority::at(AUTHORITY_DIRECTORY);
        match self {
            Self::Create {
                host,
                valid_for,
                replace,
            } => {
                expect_one_registry(&authority)?;
                let token =
                    authority.create_token(&host, valid_for.unwrap_or(LIFETIME), replace)?;
                if authority.controllers()?.contains_key(&host) && etcd::was_founded_without(&host)
                {
                    authority.mark_latecomer(&host)?;
                }
                output.answer(&json!({ "host": host, "token": token.to_string() }), &token)
            }
            Self::Revoke { host } => {
                authority.revoke_token(&host)?;
                output.answer(
                    &json!({ "revoked": host }),
                    format!("The token for {host} is void."),
                )
            }
        }
    }
}
