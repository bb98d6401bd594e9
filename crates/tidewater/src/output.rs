//! A command's output. Stdout carries only the result, as text for people or as exactly one JSON
//! value. Progress and errors go to stderr.

use std::cell::Cell;
use std::fmt::Display;
use std::io::{self, Write};

use serde::Serialize;

/// Renders a value as the text that is printed without `--json`.
pub(crate) trait ForPeople {
    fn for_people(&self) -> String;
}

/// A command's result could not be written. That gives exit code 3, because the command may have taken effect.
#[derive(Debug, thiserror::Error)]
#[error("cannot write the result to stdout")]
pub(crate) struct Unprinted(#[source] io::Error);

/// Prints a command's result in the format that the operator chose.
#[derive(Debug)]
pub(crate) struct Output {
    json: bool,
    /// Whether a result has been printed, after which an error must not add a second JSON value.
    answered: Cell<bool>,
}

impl Output {
    pub(crate) fn new(json: bool) -> Self {
        Self {
            json,
            answered: Cell::new(false),
        }
    }

    pub(crate) fn is_json(&self) -> bool {
        self.json
    }

    /// Prints a value that can render itself as text.
    pub(crate) fn show(&self, value: &(impl Serialize + ForPeople)) -> anyhow::Result<()> {
        self.answer(value, value.for_people())
    }

    /// Prints `value` with `--json`, and `text` otherwise.
    pub(crate) fn answer(&self, value: &impl Serialize, text: impl Display) -> anyhow::Result<()> {
        self.answered.set(true);
        let line = if self.json {
            serde_json::to_string(value)?
        } else {
            text.to_string()
        };
        match writeln!(io::stdout(), "{line}") {
            // A reader such as `head` has all that it wants, and the command itself succeeded.
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
            written => Ok(written.map_err(Unprinted)?),
        }
    }

    /// Prints one value of a stream. Returns false once the reader of stdout has closed its pipe.
    pub(crate) fn stream(&self, value: &(impl Serialize + ForPeople)) -> anyhow::Result<bool> {
        self.answered.set(true);
        let line = if self.json {
            serde_json::to_string(value)?
        } else {
            value.for_people()
        };
        match writeln!(io::stdout(), "{line}") {
            Ok(()) => Ok(true),
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(false),
            Err(error) => Err(anyhow::Error::new(error).context("cannot write to stdout")),
        }
    }

    /// With `--json`, prints the error as the command's one value, unless a result has been
    /// printed.
    pub(crate) fn print_error_as_json(&self, message: &str) {
        if self.json && !self.answered.get() {
            let value = serde_json::json!({ "error": message });
            if let Err(error) = self.answer(&value, "") {
                remark(format_args!("{error:#}"));
            }
        }
    }
}

/// Prints a line on stderr. The command continues even if stderr is closed.
pub(crate) fn remark(text: impl Display) {
    // A failure to write to stderr has nowhere to be reported, and `eprintln!` would panic on it.
    let _unreportable = writeln!(io::stderr(), "{text}");
}
