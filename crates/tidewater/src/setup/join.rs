//! `tidewater join`, which sets up a further machine with a token.

use std::net::IpAddr;
use std::path::Path;
use std::{fs, io};

use anyhow::{Context, Result, ensure};
use clap::Args;
use serde_json::json;
use tidewater_join::{Grant, Keys, Token, Unanswered, redeem};
use tidewater_transport::authority::{SECRET_MODE, write_atomically};
use tidewater_transport::{AUTHORITY_FILE, Role};
use tokio::time::{Duration, Instant, sleep};

use super::{AGENT_SETTINGS, HostOptions, SETTINGS_DIRECTORY, Settings, credentials_of, host};
use crate::exit::BadUsage;
use crate::output::Output;

/// Holds the new keys until the machine is set up. A token that has been used still works with the
/// same keys, so the command can be run again after any failure.
const PENDING_KEYS_FILE: &str = "pending-keys.json";
const RETRY_FOR: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(500);

#[derive(Debug, Args)]
pub(crate) struct Join {
    /// What `tidewater token create` printed, or - to read it from stdin, where other users cannot see it
    token: String,
    /// Where other hosts and guests reach this machine [default: the address that it has joined with, or
    /// else its address towards the authority]
    #[arg(long, value_name = "IP")]
    address: Option<IpAddr>,
    #[command(flatten)]
    host: HostOptions,
}

impl Join {
    pub(crate) async fn run(self, output: &Output) -> Result<()> {
        let text = match self.token.as_str() {
            "-" => io::read_to_string(io::stdin())?,
            _ => self.token,
        };
        let token: Token = text.parse().map_err(|why: &str| BadUsage(why.to_owned()))?;
        host::check(&token.host, &self.host)?;
        let trusted = credentials_of(Role::Host).join(AUTHORITY_FILE);
        ensure!(
            fs::read_to_string(&trusted)
                .ok()
                .is_none_or(|present| token.is_from(&present)),
            "this machine trusts another authority than the token's. If it is to leave that \
             cluster, remove {}",
            trusted.display()
        );

        let pending = Path::new(SETTINGS_DIRECTORY).join(PENDING_KEYS_FILE);
        let keys = match fs::read(&pending) {
            Ok(json) => serde_json::from_slice(&json)
                .with_context(|| format!("remove {}", pending.display()))?,
            Err(_) => store_new_keys()?,
        };
        // A renewal must not change the address by which guests know the host.
        let address = (self.address).or(Settings::read(AGENT_SETTINGS.as_ref())?.address());
        let grant = redeem_patiently(&token, address, &keys).await?;
        self.host.install(&grant, &keys)?;
        fs::remove_file(pending)?;

        let roles: Vec<_> = grant.certificates.keys().collect();
        let (host, address) = (&grant.host, grant.address);
        output.answer(
            &json!({ "host": host, "address": address, "roles": roles }),
            format!("{host} has joined, at {address}. `tidewater doctor` checks it."),
        )
    }
}

/// Asks again for a few seconds, because a script may run this just after the authority was started.
async fn redeem_patiently(token: &Token, address: Option<IpAddr>, keys: &Keys) -> Result<Grant> {
    let deadline = Instant::now() + RETRY_FOR;
    loop {
        match redeem(token, address, keys).await {
            Err(error) if error.is::<Unanswered>() && Instant::now() < deadline => {
                sleep(RETRY_DELAY).await
            }
            outcome => return outcome,
        }
    }
}

fn store_new_keys() -> Result<Keys> {
    let keys = host::generate_keys()?;
    let json = serde_json::to_string(&keys)?;
    write_atomically(
        SETTINGS_DIRECTORY.as_ref(),
        PENDING_KEYS_FILE,
        &json,
        SECRET_MODE,
    )?;
    Ok(keys)
}
