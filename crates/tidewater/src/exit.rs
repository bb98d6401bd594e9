//! How an outcome becomes an exit code.

use std::process::ExitCode;

use tidewater_api::ClientError;

use crate::output::{Output, remark};

const REFUSED: u8 = 1;
const BAD_USAGE: u8 = 2;
const OUTCOME_UNKNOWN: u8 = 3;

/// A mistake on the command line that its parser cannot see.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(crate) struct BadUsage(pub(crate) String);

/// Ends with help, or with what is wrong with the command line.
pub(crate) fn unparsed(error: &clap::Error) -> ! {
    if error.use_stderr() {
        let json = std::env::args_os().any(|argument| argument == "--json");
        Output::new(json).print_error_as_json(error.to_string().trim());
    }
    error.exit()
}

pub(crate) fn conclude(outcome: anyhow::Result<()>, output: &Output) -> ExitCode {
    let Err(error) = outcome else {
        return ExitCode::SUCCESS;
    };
    remark(format_args!("error: {error:#}"));
    output.print_error_as_json(&format!("{error:#}"));
    ExitCode::from(match error.downcast_ref() {
        Some(ClientError::Unknown(_)) => OUTCOME_UNKNOWN,
        _ if error.is::<BadUsage>() => BAD_USAGE,
        _ => REFUSED,
    })
}
