//! The `events` command, which prints the controller's event stream.

use std::time::Duration;

use clap::Args;
use jiff::Timestamp;
use jiff::civil::DateTime;
use jiff::tz::Offset;
use tidewater_api::units::parse_time_with_units;
use tidewater_api::{Client, ClientError, EventPeriod};

use crate::output::{ForPeople, Output, remark};

/// The pause before asking again when no controller responds.
const RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Debug, Args)]
pub(crate) struct Follow {
    /// List the past from this time on, and exit. It is an age such as 2h, or a UTC time such as "2027-01-08 14:00"
    #[arg(long, value_name = "TIME", value_parser = parse_since, conflicts_with_all = ["after"])]
    since: Option<Timestamp>,
    /// Start from a cursor that --once gave, instead of from now
    #[arg(long, value_name = "CURSOR")]
    after: Option<String>,
    // Off by default. The command then ends by itself. There is no gain to measure. It is off because people want
    // to follow events. Turn it on in a script that polls. No journal entry concerns it.
    /// Print one batch of events and a cursor, then exit. Otherwise --json prints one value per
    /// line until interrupted
    #[arg(long)]
    once: bool,
}

impl Follow {
    pub(super) async fn run(self, client: &Client, output: &Output) -> anyhow::Result<()> {
        if let since @ Some(_) = self.since {
            let events = client.past_events(&EventPeriod { since }).await?;
            let text = match Vec::from_iter(events.iter().map(ForPeople::for_people)) {
                lines if lines.is_empty() => "No events since then.".to_owned(),
                lines => lines.join("\n"),
            };
            return output.answer(&events, text);
        }
        let mut batch = client.events(self.after.as_deref()).await?;
        if self.once {
            return output.show(&batch);
        }
        loop {
            if batch.missed {
                remark("Some events were missed: list again what you are keeping track of.");
            }
            for event in &batch.events {
                if !output.stream(event)? {
                    return Ok(());
                }
            }
            batch = loop {
                match client.events(Some(&batch.cursor)).await {
                    Err(ClientError::Unknown(reason)) => remark(reason),
                    answer => break answer?,
                }
                tokio::time::sleep(RETRY_DELAY).await;
            };
        }
    }
}

fn parse_since(text: &str) -> Result<Timestamp, &'static str> {
    let text = text.trim();
    let in_utc = || {
        Offset::UTC
            .to_timestamp(text.parse::<DateTime>().ok()?)
            .ok()
    };
    let ago = || {
        let age = parse_time_with_units(text.trim_end_matches("ago").trim_end()).ok()?;
        Some(Timestamp::now().checked_sub(age).unwrap_or_default())
    };
    (text.parse().ok().or_else(in_utc).or_else(ago))
        .ok_or("give an age such as 90m or 7d, or a time such as \"2027-01-08 14:00\"")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_is_read_as_it_is_printed_or_typed() {
        let midnight = parse_since("2027-01-08T00:00:00Z").unwrap();
        for text in ["2027-01-08", " 2027-01-08 00:00", "2027-01-08T01:00+01:00"] {
            assert_eq!(parse_since(text), Ok(midnight), "{text}");
        }
        assert!(parse_since("7d").unwrap() < parse_since("2h ago").unwrap());
        assert!(parse_since("noon").is_err());
    }
}
