//! The `rebalance` command.

use anyhow::ensure;
use clap::Args;
use tidewater_api::{Client, EvacuationState, StartRebalancing};

use super::values::Patience;
use crate::output::Output;
use crate::wait::until_ended;

#[derive(Debug, Args)]
pub(crate) struct Rebalance {
    /// Only show what would move, and why
    #[arg(long)]
    dry_run: bool,
    /// Wait until everything has moved, and fail if anything has not
    #[arg(long)]
    wait: bool,
    /// End the rebalancing that is running. What has moved stays where it is
    #[arg(long, conflicts_with_all = ["dry_run", "wait"])]
    cancel: bool,
    #[command(flatten)]
    patience: Patience,
}

impl Rebalance {
    pub(super) async fn run(self, client: &Client, output: &Output) -> anyhow::Result<()> {
        if self.cancel {
            return output.show(&client.cancel_rebalancing().await?);
        }
        let mut job = client
            .start_rebalancing(&StartRebalancing {
                dry_run: self.dry_run,
            })
            .await?;
        if !self.wait || self.dry_run {
            return output.show(&job);
        }
        until_ended(client, &mut job, self.patience.silence_timeout, |_| {}).await?;
        output.show(&job)?;
        let left = job
            .steps
            .iter()
            .filter(|it| it.state != EvacuationState::Completed)
            .count();
        ensure!(
            left == 0,
            "{left} of its steps did not complete. `tidewater rebalance` plans anew"
        );
        Ok(())
    }
}
