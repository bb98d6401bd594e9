//! The `failover` command. A rack's failover is one order, and is followed on each of its hosts.

use std::time::Duration;

use anyhow::ensure;
use clap::{ArgGroup, Args};
use futures_util::future::join_all;
use tidewater_api::units::parse_duration;
use tidewater_api::{AcceptLoss, Client, ClientError, Failover, FailoverQuery, FailoverState};
use tidewater_ownership::HostName;
use tokio::time::{Instant, sleep};

use super::values::Patience;
use crate::output::Output;
use crate::present::RackFailover;

/// The time between two polls. A failover takes a second or two, and its guests are down meanwhile.
const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Debug, Args)]
#[command(group = ArgGroup::new("what").required(true))]
pub(crate) struct FailOver {
    /// The host that has failed
    #[arg(long, group = "what")]
    host: Option<HostName>,
    /// The rack whose hosts have all failed
    #[arg(long, group = "what")]
    rack: Option<String>,
    // Off by default. Disks with asynchronous standbys then serve again under their own names. It is off because it gives up
    // flushed writes. Turn it on when the host is dead, and will not be back in time. See journal/accepted-losses.md.
    /// Let a standby take over if it has every write that is older than this. Power the host off first
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    accept_loss: Option<Duration>,
    // Off by default, because the command then brings no disk back. There is no gain to measure. Turn it on before you accept
    // a loss. See journal/accepted-losses.md.
    /// Show what would happen and what each disk would lose, and change nothing. Exits 1 if a disk would be refused
    #[arg(long)]
    dry_run: bool,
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
        let ordered = self.order(client).await?;
        let all = RackFailover::of(self.follow(client, ordered).await?);
        let what = match &self.rack {
            Some(rack) => output.show(&all).map(|()| format!("rack {rack}"))?,
            None => (output.show(&all.hosts[0])).map(|()| all.hosts[0].host.to_string())?,
        };
        if let Some(why) = all.hosts.iter().find_map(|it| it.blocked.as_ref()) {
            ensure!(!self.dry_run, "the failover would not end by itself. {why}");
            let why = format!("the failover goes on as soon as it can, but {why}");
            return Err(ClientError::Unknown(why).into());
        }
        let (count, promoted, fenced) = (all.refused.len(), all.promoted.len(), all.fenced.len());
        ensure!(
            count == 0 || !self.dry_run,
            "{count} of the disks of {what} would be refused"
        );
        let changed = format!("{promoted} of its disks have been promoted, and {fenced} fenced");
        ensure!(
            count == 0,
            "{count} of the disks of {what} were refused. {changed}"
        );
        let count = all.vms.iter().filter(|vm| vm.error.is_some()).count();
        ensure!(
            count == 0 || !self.wait,
            "{count} of the VMs of {what} have not started. {changed}"
        );
        Ok(())
    }

    async fn order(&self, client: &Client) -> Result<Vec<Failover>, ClientError> {
        // Rounded down, so that no more is lost than was accepted.
        let loss_seconds = self.accept_loss.map(|time| time.as_secs());
        let query = FailoverQuery { loss_seconds };
        let loss = loss_seconds.map(|loss_seconds| AcceptLoss { loss_seconds });
        let Some(host) = &self.host else {
            let rack = self.rack.as_ref().expect("one of the two is required");
            let mut answer = match self.dry_run {
                true => client.plan_rack_failover(rack, &query).await,
                false => client.start_rack_failover(rack, loss).await,
            };
            if let Err(ClientError::Refused { message, .. }) = &mut answer
                && message.contains("no such call")
            {
                *message = "the leading controller is of the previous release, which cannot fail a rack over as a whole. \
                    Upgrade it, or give `failover --host` for each host"
                    .to_owned();
            }
            return answer;
        };
        Ok(vec![match loss {
            _ if self.dry_run => client.plan_failover(host, &query).await?,
            Some(loss) => client.accept_loss(host, &loss).await?,
            None => client.start_failover(host).await?,
        }])
    }

    /// Polls the failovers until they have got as far as the operator wants to wait, or until all the others are blocked.
    async fn follow(
        &self,
        client: &Client,
        mut all: Vec<Failover>,
    ) -> Result<Vec<Failover>, ClientError> {
        let is_awaited = |failover: &Failover| match failover.state {
            FailoverState::Promoting => true,
            FailoverState::Restarting => self.wait,
            FailoverState::Ended => false,
        };
        let (mut answered_at, mut was_blocked) = (Instant::now(), all.len() == 1);
        while all.iter().any(is_awaited) {
            // One host's failover may wait for a disk that another's brings back. The answers are not of one instant, so only
            // a second round shows that none of them can advance.
            let is_blocked =
                (all.iter().filter(|it| is_awaited(it))).all(|it| it.blocked.is_some());
            if is_blocked && was_blocked {
                break;
            }
            was_blocked = is_blocked || all.len() == 1;
            sleep(POLL_INTERVAL).await;
            match Result::from_iter(join_all(all.iter().map(|it| client.failover(&it.host))).await)
            {
                Ok(latest) => (all, answered_at) = (latest, Instant::now()),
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
        Ok(all)
    }
}
