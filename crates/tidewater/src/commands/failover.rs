//! The `failover` command.

use std::time::Duration;

use anyhow::ensure;
use clap::Args;
use tidewater_api::{Client, ClientError, Failover, FailoverState};
use tidewater_ownership::HostName;
use tokio::time::{Instant, sleep};

use super::values::Patience;
use crate::output::Output;

/// The time between two polls. A failover takes a second or two, and its guests are down meanwhile.
const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Debug, Args)]
pub(crate) struct FailOver {
    /// The host that has failed
    #[arg(long)]
    host: HostName,
    // Off by default. The exit code then covers the VMs too. There is no gain to measure. It is off because only
    // VMs that the libvirt service knows are started. Turn it on when the next step needs them running. See
    // journal/host-failover.md.
    /// Wait for its VMs to start on their new hosts too. The command always waits for the disks
    #[arg(long)]
    wait: bool,
    #[command(flatten)]
    patience: Patience,
}

impl FailOver {
    pub(super) async fn run(self, client: &Client, output: &Output) -> anyhow::Result<()> {
        let ordered = client.start_failover(&self.host).await?;
        let failover = self.follow(client, ordered).await?;
        output.show(&failover)?;
        let (host, count) = (&self.host, failover.refused.len());
        let (promoted, fenced) = (failover.promoted.len(), failover.fenced.len());
        let changed = format!("{promoted} of its disks have been promoted, and {fenced} fenced");
        ensure!(
            count == 0,
            "{count} of the disks of {host} were refused. {changed}"
        );
        let count = failover.vms.iter().filter(|vm| vm.error.is_some()).count();
        ensure!(
            count == 0 || !self.wait,
            "{count} of the VMs of {host} have not started. {changed}"
        );
        Ok(())
    }

    /// Polls the failover until it has got as far as the operator wants to wait.
    async fn follow(
        &self,
        client: &Client,
        mut failover: Failover,
    ) -> Result<Failover, ClientError> {
        let mut answered_at = Instant::now();
        let is_awaited = |state| match state {
            FailoverState::Promoting => true,
            FailoverState::Restarting => self.wait,
            FailoverState::Ended => false,
        };
        while is_awaited(failover.state) {
            if let Some(why) = &failover.blocked {
                let why = format!("the failover goes on as soon as it can, but {why}");
                return Err(ClientError::Unknown(why));
            }
            sleep(POLL_INTERVAL).await;
            match client.failover(&self.host).await {
                Ok(latest) => (failover, answered_at) = (latest, Instant::now()),
                Err(ClientError::Unknown(_))
                    if answered_at.elapsed() < self.patience.silence_timeout => {}
                Err(error) if error.is_not_found() => {
                    let why = "a registry that was restored has forgotten the failover";
                    return Err(ClientError::Unknown(why.to_owned()));
                }
                // The failover goes on, even if the poll was refused.
                Err(error) => return Err(ClientError::Unknown(error.to_string())),
            }
        }
        Ok(failover)
    }
}
