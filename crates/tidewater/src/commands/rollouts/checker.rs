//! `--check`, which runs an operator's command for each host that is back, again and again until the rollout ends.
//!
//! The controller waits for a pass before it calls a host done, and again at the end of its soak. So a rollout stands still if
//! this process dies. Of all other checks it hears only those that fail.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

use jiff::Timestamp;
use tidewater_api::units::show_seconds;
use tidewater_api::{CheckedHost, Client, ClientError, Rollout, RolloutHost, RolloutHostState};
use tidewater_ownership::HostName;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::{RETRY_DELAY, shell_for};
use crate::script::failure_of;

/// How many checks run at once. Like the next values, it is a judgement. Half are kept for those that the rollout waits for.
const CHECKS_MAX: usize = 64;
/// A host is checked again after this share of the time since its first check, within the next two bounds.
const REST_SHARE: f64 = 0.1;
const REST_MIN: Duration = Duration::from_secs(1);
const REST_MAX: Duration = Duration::from_mins(1);
/// Each look lists every host, so the pause between two grows by this much for each.
const PAUSE_PER_HOST: Duration = Duration::from_micros(500);

/// When a host was first checked, and when last.
#[derive(Clone, Copy, Debug)]
struct Checked {
    first: Instant,
    last: Instant,
}

impl Checked {
    fn next(self) -> Instant {
        self.last + ((self.last - self.first).mul_f64(REST_SHARE)).clamp(REST_MIN, REST_MAX)
    }
}

/// Checks the hosts of the rollout `id` until it is dropped.
pub(super) async fn keep_checking(client: Client, id: String, command: String) {
    let (mut checks, mut running) = (JoinSet::<HostName>::new(), BTreeSet::new());
    let mut checked = BTreeMap::<HostName, Checked>::new();
    loop {
        // A result that is taken in after the look could be one that the look does not show yet.
        while let Some(Ok(host)) = checks.try_join_next() {
            running.remove(&host);
            let now = Instant::now();
            let first = checked.get(&host).map_or(now, |it| it.first);
            checked.insert(host, Checked { first, last: now });
        }
        let Ok(rollout) = client.rollout(&id).await else {
            sleep(RETRY_DELAY).await;
            continue;
        };
        let next = |host: &RolloutHost| checked.get(&host.name).map(|it| it.next());
        let mut due = Vec::from_iter(rollout.hosts.iter().filter_map(|host| {
            let is_due = host.state == RolloutHostState::Done && next(host) < Some(Instant::now());
            let since = host.check_due.or(host.times.ended_at.filter(|_| is_due))?;
            (!running.contains(&host.name)).then_some((host, since))
        }));
        due.sort_by_key(|(host, _)| (host.check_due.is_none(), next(host)));
        for (host, since) in due {
            if running.len() < CHECKS_MAX / (2 - usize::from(host.check_due.is_some())) {
                running.insert(host.name.clone());
                checks.spawn(check(&client, &rollout, &command, host, since));
            }
        }
        let hosts = u32::try_from(rollout.hosts.len()).unwrap_or(u32::MAX);
        sleep(RETRY_DELAY + PAUSE_PER_HOST * hosts).await;
    }
}

/// Runs one check, and reports it if that matters.
fn check(
    client: &Client,
    rollout: &Rollout,
    command: &str,
    host: &RolloutHost,
    since: Timestamp,
) -> impl Future<Output = HostName> + use<> {
    let (client, id, seconds) = (
        client.clone(),
        rollout.id.clone(),
        rollout.options.host_timeout_seconds,
    );
    let (is_awaited, host) = (host.check_due.is_some(), host.name.clone());
    let mut shell = shell_for(command, &id, &host);
    async move {
        let run = failure_of(shell.kill_on_drop(true), "its check", io::sink());
        let overdue = || format!("its check did not end within {}", show_seconds(seconds));
        let ended = timeout(Duration::from_secs_f64(seconds), run).await;
        let failure = ended.unwrap_or_else(|_| Some(overdue()));
        let result = CheckedHost { since, failure };
        while (is_awaited || result.failure.is_some())
            && let Err(ClientError::Unknown(_)) = client.report_check(&id, &host, &result).await
        {
            sleep(RETRY_DELAY).await;
        }
        host
    }
}
