//! The answer on stdout: text for people, or exactly one JSON value.

use std::cell::Cell;
use std::fmt::Display;
use std::io::{self, Write};

use serde::Serialize;

/// How a value looks without `--json`.
pub(crate) trait ForPeople {
    fn for_people(&self) -> String;
}

#[derive(Debug)]
pub(crate) struct Output {
    json: bool,
    answered: Cell<bool>,
}

impl Output {
    pub(crate) fn new(json: bool) -> Self {
        Self {
            json,
            answered: Cell::new(false),
        }
    }

    pub(crate) fn show(&self, value: &(impl Serialize + ForPeople)) -> anyhow::Result<()> {
        self.answer(value, value.for_people())
    }

    /// Prints `value` for a script, or else `text`.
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
            written => Ok(written?),
        }
    }

    /// Prints one of a stream of values, and says whether anyone is still reading.
    pub(crate) fn stream(&self, value: &(impl Serialize + ForPeople)) -> anyhow::Result<bool> {
        self.answered.set(true);
        let line = if self.json {
            serde_json::to_string(value)?
        } else {
            value.for_people()
        };
        Ok(writeln!(io::stdout(), "{line}").is_ok())
    }

    /// A script that has had no answer gets the error as its one value.
    pub(crate) fn print_error_as_json(&self, message: &str) {
        if self.json && !self.answered.get() {
            let value = serde_json::json!({ "error": message });
            if let Err(error) = self.answer(&value, "") {
                remark(format_args!("cannot write to stdout: {error}"));
            }
        }
    }
}

/// A line for whoever is watching. If nobody is, the work goes on.
pub(crate) fn remark(text: impl Display) {
    // A failure to write to stderr has nowhere to be reported, and `eprintln!` would panic on it.
    let _unreportable = writeln!(io::stderr(), "{text}");
}
