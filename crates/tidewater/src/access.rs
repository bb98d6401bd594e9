//! The global flags that say where the cluster is, and whether to use TLS.

use std::env;
use std::ffi::OsString;
use std::fs::File;
use std::path::PathBuf;

use clap::Args;
use tidewater_api::Client;
use tidewater_transport::{KEY_FILE, Role, Security};

use crate::exit::BadUsage;
use crate::setup::{AGENT_SETTINGS, Settings, credentials_of};

pub(crate) const EVERY_COMMAND: &str = "For every command";

/// Where the cluster is, and who we are to it.
#[derive(Debug, Args)]
#[command(next_help_heading = EVERY_COMMAND)]
pub(crate) struct Access {
    /// The controllers' addresses, separated by commas
    #[arg(long = "controller", env = "TIDEWATER_CONTROLLER", global = true)]
    #[arg(value_name = "IP:PORT", value_delimiter = ',', value_parser = address)]
    controllers: Vec<String>,
    /// A directory made by `tidewater tls issue` [env: TIDEWATER_TLS]
    #[arg(long, global = true, value_name = "DIR")]
    tls: Option<PathBuf>,
    // Off by default. No certificates are then needed. The gain was not measured. It is off because anyone who
    // reaches a port can then read or destroy every disk. Turn it on only for a trial on one machine. See
    // journal/tls.md.
    /// Use no TLS and no authentication [env: TIDEWATER_INSECURE=1]
    #[arg(long, global = true)]
    insecure: bool,
}

impl Access {
    /// If no cluster was named, uses the one that this machine belongs to. Its operator's certificate
    /// is used too, if there is one that this user may read and no other choice was made.
    pub(crate) fn or_this_machine(mut self) -> Self {
        if !self.controllers.is_empty() {
            return self;
        }
        let Ok(settings) = Settings::read(AGENT_SETTINGS.as_ref()) else {
            return self;
        };
        self.controllers = settings.controllers();
        let is_set = |name| env::var_os(name).is_some_and(|value| !value.is_empty());
        let has_chosen = self.insecure || is_set("TIDEWATER_TLS") || is_set("TIDEWATER_INSECURE");
        let operator = credentials_of(Role::Operator);
        if !has_chosen && File::open(operator.join(KEY_FILE)).is_ok() {
            self.tls.get_or_insert(operator);
        }
        self
    }

    /// The flags that give a child process the same access, if it has the same environment.
    pub(crate) fn arguments(&self) -> Vec<OsString> {
        let mut flags = vec!["--controller".into(), self.controllers.join(",").into()];
        flags.extend(self.tls.iter().flat_map(|it| ["--tls".into(), it.into()]));
        flags.extend(self.insecure.then(|| "--insecure".into()));
        flags
    }

    pub(crate) fn client(&self) -> anyhow::Result<Client> {
        Ok(Client::new(self.controllers()?, &self.security()?))
    }

    pub(crate) fn controllers(&self) -> anyhow::Result<Vec<String>> {
        if self.controllers.is_empty() {
            let advice = "give --controller IP:PORT[,IP:PORT...], or set TIDEWATER_CONTROLLER";
            return Err(BadUsage(format!("the cluster's address is unknown: {advice}")).into());
        }
        Ok(self.controllers.clone())
    }

    /// Loads the credentials that the flags or the environment name.
    pub(crate) fn security(&self) -> anyhow::Result<Security> {
        let flags = Choice {
            tls: self.tls.clone(),
            insecure: self.insecure,
        };
        let environment = Choice {
            tls: env::var_os("TIDEWATER_TLS")
                .filter(|value| !value.is_empty())
                .map(PathBuf::from),
            insecure: env::var("TIDEWATER_INSECURE")
                .is_ok_and(|value| value == "1" || value == "true"),
        };
        match certificates(flags, environment)? {
            Some(directory) => Ok(Security::load(directory)?),
            None => Ok(Security::insecure()),
        }
    }
}

/// The choice of security that one source makes: either the flags or the environment.
struct Choice {
    tls: Option<PathBuf>,
    insecure: bool,
}

/// Returns the `--tls` directory to use, or `None` to run without TLS.
///
/// A flag overrides the environment. Making no choice, or both choices, is an error, so that a
/// command never runs without TLS unless that was clearly requested.
fn certificates(flags: Choice, environment: Choice) -> Result<Option<PathBuf>, BadUsage> {
    let has_flag = flags.tls.is_some() || flags.insecure;
    let choice = if has_flag { flags } else { environment };
    let problem = match (choice.tls, choice.insecure) {
        (Some(directory), false) => return Ok(Some(directory)),
        (None, true) => return Ok(None),
        (Some(_), true) if has_flag => "--tls and --insecure contradict each other: give only one",
        (Some(_), true) => "TIDEWATER_TLS and TIDEWATER_INSECURE contradict each other: unset one",
        (None, false) => {
            "give --tls DIR (`tidewater tls issue` makes one), or --insecure to do without TLS \
             and authentication"
        }
    };
    Err(BadUsage(problem.to_owned()))
}

fn address(text: &str) -> Result<String, &'static str> {
    let text = text.trim();
    match text.rsplit_once(':') {
        Some((host, port)) if port.parse::<u16>().is_ok() && !host.contains('/') => Ok(text.into()),
        _ => Err("write an address and a port, such as 10.0.0.1:7400"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_unopposed_request_turns_tls_off() {
        let directory = || Some(PathBuf::from("certificates"));
        let choice = |tls, insecure| Choice { tls, insecure };
        assert_eq!(
            certificates(choice(directory(), false), choice(None, true)).unwrap(),
            directory()
        );
        assert_eq!(
            certificates(choice(None, true), choice(directory(), false)).unwrap(),
            None
        );
        assert!(certificates(choice(None, false), choice(None, false)).is_err());
        assert!(certificates(choice(None, false), choice(directory(), true)).is_err());
        assert!(certificates(choice(directory(), true), choice(None, false)).is_err());
    }
}
