//! The `events` command, which prints the controller's event stream.

use std::time::Duration;

use clap::Args;
use tidewater_api::{Client, ClientError};

use crate::output::{Output, remark};

/// The pause before asking again when no controller responds.
const RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Debug, Args)]
pub(crate) struct Follow {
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
