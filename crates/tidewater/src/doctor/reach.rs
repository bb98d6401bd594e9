//! The checks that use the network: each controller, this host's clock against theirs, and every other
//! host that is up. They use the agent's own certificate, so they also show that it is accepted.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use jiff::{SignedDuration, Timestamp};
use tidewater_api::{Client, wire};
use tidewater_ownership::HostName;
use tidewater_transport::Security;
use tokio::time::timeout;

use super::Finding;

const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
/// With this many at once, 2,000 hosts that all drop packets take 40 seconds.
const PROBES_AT_ONCE: usize = 256;
/// How many unreachable hosts are named.
const EXAMPLES_MAX: usize = 3;
/// A controller tells its time in whole seconds, and the answer may take a while.
const SKEW_WARNING: SignedDuration = SignedDuration::from_secs(5);
/// Certificates are backdated by an hour. A clock that is further behind refuses new ones.
const SKEW_MAX: SignedDuration = SignedDuration::from_mins(30);

pub(super) async fn check(
    host: &HostName,
    controllers: Vec<String>,
    security: &Security,
) -> Vec<Finding> {
    // This call waits for controllers that are still starting, so it comes first.
    let peers = Client::new(controllers.clone(), security).peers(host).await;
    let probes = join_all(
        controllers
            .iter()
            .map(|address| clock_skew(address, security)),
    )
    .await;
    let mut findings = Vec::new();
    for (address, probe) in controllers.iter().zip(&probes) {
        findings.push(match probe {
            Ok(_) => Finding::ok("controller", format!("{address} answers")),
            Err(error) => Finding::ok("controller", format!("{address}: {}", error.root_cause())).fail(
                "Check `systemctl status tidewater-controller` there, and that no firewall blocks the \
                 port. If a certificate is refused, check both clocks and `tidewater tls revoked`.",
            ),
        });
    }
    let skews = probes.into_iter().flatten();
    findings.extend(skews.max_by_key(|skew| skew.abs()).map(judge_clock));
    match peers {
        Ok(mut peers) => {
            findings.push(match peers.remove(host) {
                Some(address) => Finding::ok("agent", format!("{host} is up, at {address}")),
                None => Finding::ok("agent", format!("{host} does not report to the controllers"))
                    .fail("`journalctl -u tidewater-agent` says why."),
            });
            findings.push(check_peers(&peers, security).await);
        }
        Err(error) => findings.push(Finding::ok("peers", format!("cannot list them: {error}")).fail(
            "More than half of the controllers' machines must have joined, and their etcd must run.",
        )),
    }
    findings
}

/// Asks a controller for the time, and returns how far this machine's clock is ahead of it.
async fn clock_skew(address: &str, security: &Security) -> Result<SignedDuration> {
    let url = format!("{}/healthz", wire::base_url(address, security));
    let request = wire::http_client(security).get(url).timeout(PROBE_TIMEOUT);
    let response = request.send().await?;
    let date = response.headers().get("date").context("it sent no date")?;
    let theirs = jiff::fmt::rfc2822::DateTimeParser::new().parse_timestamp(date)?;
    Ok(Timestamp::now().duration_since(theirs))
}

fn judge_clock(skew: SignedDuration) -> Finding {
    if skew.abs() < SKEW_WARNING {
        return Finding::ok("clock", "agrees with the controllers");
    }
    let side = if skew.is_negative() {
        "behind"
    } else {
        "ahead of"
    };
    let finding = Finding::ok(
        "clock",
        format!("{} s {side} a controller", skew.abs().as_secs()),
    );
    let advice =
        "Certificates depend on the time. Run `timedatectl set-ntp true` on both machines.";
    match skew.abs() < SKEW_MAX {
        true => finding.warn(advice),
        false => finding.fail(advice),
    }
}

async fn check_peers(peers: &BTreeMap<HostName, String>, security: &Security) -> Finding {
    let probe = async |(name, address): (&HostName, &String)| {
        let reason = match timeout(PROBE_TIMEOUT, security.connect(address, name.as_str())).await {
            Ok(Ok(_)) => return None,
            Ok(Err(error)) => error.to_string(),
            Err(_) => "no answer".to_owned(),
        };
        Some(format!("{name} at {address} ({reason})"))
    };
    let probes = stream::iter(peers)
        .map(probe)
        .buffer_unordered(PROBES_AT_ONCE);
    let mut failures: Vec<_> = probes.filter_map(async |failure| failure).collect().await;
    let reached = format!(
        "reached {} of the {} other hosts that are up",
        peers.len() - failures.len(),
        peers.len()
    );
    if failures.is_empty() {
        return Finding::ok("peers", reached);
    }
    failures.sort();
    failures.truncate(EXAMPLES_MAX);
    Finding::ok("peers", format!("{reached}, but not {}", failures.join(", ")))
        .fail("Disks cannot move to those hosts. Check the routes and firewalls between them and this one.")
}

#[cfg(test)]
mod tests {
    use super::super::Verdict;
    use super::*;

    #[test]
    fn a_clock_is_judged_by_its_distance_in_either_direction() {
        let verdict = |seconds| judge_clock(SignedDuration::from_secs(seconds)).verdict;
        assert_eq!(
            [1, -60, 60, -7200].map(verdict),
            [
                Verdict::Ok,
                Verdict::Warning,
                Verdict::Warning,
                Verdict::Failed
            ]
        );
    }
}
