//! The top of the command line, and the flags that every command takes.

use std::env;
use std::path::PathBuf;

use clap::{Args, Parser, Subcommand};
use tidewater_api::Client;
use tidewater_transport::Security;

use crate::commands::{ManualCommand, OperatorCommand, TlsCommand};
use crate::exit::BadUsage;

const EVERY_COMMAND: &str = "For every command";

const CONVENTIONS: &str = "\
Sizes are powers of two (4K, 512M, 2T). Rates are decimal, per second (25Gbit, 300MB).
Exit 0: done. 1: refused, or failed for good. 2: bad usage. 3: the outcome is unknown.";

#[derive(Debug, Parser)]
#[command(version, about, after_help = CONVENTIONS, max_term_width = 100)]
pub(crate) struct Arguments {
    #[command(subcommand)]
    pub(crate) command: Command,
    #[command(flatten)]
    pub(crate) access: Access,
    /// Print one JSON value
    #[arg(long, global = true, help_heading = EVERY_COMMAND)]
    pub(crate) json: bool,
}

#[derive(Debug, Subcommand)]
pub(crate) enum Command {
    #[command(flatten)]
    Operate(OperatorCommand),
    /// Make the cluster's authority, and issue certificates from it
    #[command(subcommand)]
    Tls(TlsCommand),
    #[command(flatten)]
    Manual(ManualCommand),
}

/// Where the cluster is, and who we are to it.
#[derive(Debug, Args)]
#[command(next_help_heading = EVERY_COMMAND)]
pub(crate) struct Access {
    /// The controllers, with commas between
    #[arg(long = "controller", env = "TIDEWATER_CONTROLLER", global = true)]
    #[arg(value_name = "IP:PORT", value_delimiter = ',', value_parser = address)]
    controllers: Vec<String>,
    /// A directory made by `tidewater tls issue` [env: TIDEWATER_TLS]
    #[arg(long, global = true, value_name = "DIR")]
    tls: Option<PathBuf>,
    /// No TLS and no authentication [env: TIDEWATER_INSECURE=1]
    #[arg(long, global = true)]
    insecure: bool,
}

impl Access {
    pub(crate) fn client(&self) -> anyhow::Result<Client> {
        if self.controllers.is_empty() {
            let advice = "give --controller IP:PORT[,IP:PORT...], or set TIDEWATER_CONTROLLER";
            return Err(BadUsage(format!("the cluster's address is unknown: {advice}")).into());
        }
        Ok(Client::new(self.controllers.clone(), &self.security()?))
    }

    pub(crate) fn security(&self) -> anyhow::Result<Security> {
        let inherited = (
            env::var_os("TIDEWATER_TLS").filter(|value| !value.is_empty()).map(PathBuf::from),
            env::var("TIDEWATER_INSECURE").is_ok_and(|value| value == "1" || value == "true"),
        );
        Ok(match certificates((self.tls.clone(), self.insecure), inherited)? {
            Some(directory) => Security::load(directory)?,
            None => Security::insecure(),
        })
    }
}

/// A `--tls` directory, and whether `--insecure` was asked for.
type Choice = (Option<PathBuf>, bool);

/// A flag overrides the environment. Nothing is ever insecure by default, or by a tie.
fn certificates(flags: Choice, inherited: Choice) -> Result<Option<PathBuf>, BadUsage> {
    let problem = match (flags, inherited) {
        ((Some(directory), false), _) | ((None, false), (Some(directory), false)) => {
            return Ok(Some(directory));
        }
        ((None, true), _) | ((None, false), (None, true)) => return Ok(None),
        ((Some(_), true), _) => "--tls and --insecure contradict each other: give only one",
        ((None, false), (Some(_), true)) => {
            "TIDEWATER_TLS and TIDEWATER_INSECURE contradict each other: unset one"
        }
        ((None, false), (None, false)) => {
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
            assert!(arguments.json && arguments.access.insecure, "{line}");
            assert_eq!(arguments.access.controllers, ["a:1", "b:2"]);
        }
    }

    #[test]
    fn only_an_unopposed_request_turns_tls_off() {
        let directory = || Some(PathBuf::from("certificates"));
        assert_eq!(certificates((directory(), false), (None, true)).unwrap(), directory());
        assert_eq!(certificates((None, true), (directory(), false)).unwrap(), None);
        assert!(certificates((None, false), (None, false)).is_err());
        assert!(certificates((None, false), (directory(), true)).is_err());
        assert!(certificates((directory(), true), (None, false)).is_err());
    }
}
