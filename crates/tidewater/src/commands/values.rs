//! Flags and values that several commands share.

use std::str::FromStr;
use std::time::Duration;

use clap::Args;
use tidewater_api::units::{BadQuantity, parse_duration, parse_rate};
use tidewater_api::{Label, Labels};

/// A rate limit in bytes per second, or `None` for no limit, which the operator writes as `none`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Cap(pub(super) Option<u64>);

impl FromStr for Cap {
    type Err = BadQuantity;

    fn from_str(text: &str) -> Result<Self, BadQuantity> {
        if text == "none" {
            Ok(Self(None))
        } else {
            parse_rate(text).map(Some).map(Self)
        }
    }
}

#[derive(Clone, Copy, Debug, Args)]
pub(crate) struct GiveUp {
    /// Fail a move whose source and destination have been out of touch for this long [default: 10m]
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    give_up: Option<Duration>,
}

impl GiveUp {
    pub(super) fn seconds(self) -> Option<u64> {
        // Rounded up, so that a move is never given up early.
        self.give_up
            .map(|time| time.as_secs() + u64::from(time.subsec_nanos() > 0))
    }
}

#[derive(Clone, Copy, Debug, Args)]
pub(crate) struct Waiting {
    // Off by default. The exit code then says how the job ended. There is no gain to measure. It is off because a
    // job can take hours. Turn it on when the next step depends on the job. No journal entry concerns it.
    /// Show progress until the end, and exit 0 only if it completed
    #[arg(long)]
    pub(super) wait: bool,
    #[command(flatten)]
    pub(super) patience: Patience,
}

#[derive(Clone, Copy, Debug, Args)]
pub(crate) struct Patience {
    /// While waiting, exit 3 if no controller has answered for this long
    #[arg(long = "patience", value_name = "TIME", default_value = "90s", value_parser = parse_duration)]
    pub(super) silence_timeout: Duration,
}

/// Collects the labels of a repeated flag, unless two of them contradict each other.
pub(super) fn by_key(given: Vec<Label>) -> anyhow::Result<Labels> {
    let mut labels = Labels::new();
    for Label { key, value } in given {
        let earlier = labels.insert(key.clone(), value.clone());
        anyhow::ensure!(
            earlier.is_none_or(|earlier| earlier == value),
            "the label {key} is given twice, and can have only one value"
        );
    }
    Ok(labels)
}
