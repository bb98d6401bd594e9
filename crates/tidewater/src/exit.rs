//! The exit codes, and how a command's result is turned into one.

use std::process::ExitCode;

use tidewater_api::{ClientError, ProblemKind};

use crate::output::{Output, Unprinted, remark};

/// The command was refused, or it failed and will not succeed by itself later.
const REFUSED: u8 = 1;
const BAD_USAGE: u8 = 2;
/// No controller confirmed the result, or it could not be printed, so the command may or may not have taken effect.
const OUTCOME_UNKNOWN: u8 = 3;

/// A mistake on the command line that clap cannot detect. It gives exit code 2.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(crate) struct BadUsage(pub(crate) String);

/// What a command has made is on one host so far, and would be lost with that. It gives exit code 3.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(crate) struct Unprotected(pub(crate) String);

/// Exits after clap has declined the command line, and prints the help, the version or the error.
pub(crate) fn unparsed(error: &clap::Error) -> ! {
    if error.use_stderr() {
        let json = std::env::args_os().any(|argument| argument == "--json");
        Output::new(json).print_error_as_json(error.to_string().trim());
    }
    error.exit()
}

/// Prints the command's error, if it failed, and returns its exit code.
pub(crate) fn conclude(outcome: anyhow::Result<()>, output: &Output) -> ExitCode {
    crate::daemon::finish_log();
    let Err(error) = outcome else {
        return ExitCode::SUCCESS;
    };
    remark(format_args!("error: {error:#}"));
    output.print_error_as_json(&format!("{error:#}"));
    ExitCode::from(match error.downcast_ref() {
        Some(ClientError::Unknown(_)) => OUTCOME_UNKNOWN,
        _ if error.is::<tidewater_join::Unanswered>() || error.is::<Unprinted>() => OUTCOME_UNKNOWN,
        _ if error.is::<Unprotected>() => OUTCOME_UNKNOWN,
        _ if error.is::<BadUsage>() || is_superseded(&error) => BAD_USAGE,
        _ => REFUSED,
    })
}

/// Whether this is an agent whose name has been given to another. Like any bad usage, that does not get
/// better if systemd starts it again.
fn is_superseded(error: &anyhow::Error) -> bool {
    matches!(
        error.downcast_ref(),
        Some(tidewater_agent::Error::Refused(ClientError::Refused {
            kind: ProblemKind::Superseded,
            ..
        }))
    )
}
