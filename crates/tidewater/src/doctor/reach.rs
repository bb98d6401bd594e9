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
use tidewater_transport::{Security, dial, dropped_packet_size};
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
            findings.extend(check_peers(&peers, security).await);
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

/// What is wrong with the way to a host.
enum Fault {
    Unreachable(String),
    /// Connections open, but packets of this size do not arrive.
    DropsPackets(u32),
}

/// Full-size packets are tried first, because a path that drops them would also make a TLS handshake hang.
async fn probe_peer(name: &HostName, address: &str, security: &Security) -> Result<(), Fault> {
    let socket = in_time(dial(address)).await?;
    match in_time(dropped_packet_size(socket)).await? {
        Some(size) => Err(Fault::DropsPackets(size)),
        None => in_time(security.connect(address, name.as_str()))
            .await
            .map(drop),
    }
}

async fn in_time<T>(step: impl Future<Output = std::io::Result<T>>) -> Result<T, Fault> {
    match timeout(PROBE_TIMEOUT, step).await {
        Ok(result) => result.map_err(|error| Fault::Unreachable(error.to_string())),
        Err(_) => Err(Fault::Unreachable("no answer".to_owned())),
    }
}

async fn check_peers(peers: &BTreeMap<HostName, String>, security: &Security) -> Vec<Finding> {
    let probe = async |(name, address): (&HostName, &String)| {
        (
            format!("{name} at {address}"),
            probe_peer(name, address, security).await,
        )
    };
    let mut probes = stream::iter(peers)
        .map(probe)
        .buffer_unordered(PROBES_AT_ONCE);
    let (mut unreachable, mut dropping) = (Vec::new(), Vec::new());
    while let Some((peer, result)) = probes.next().await {
        match result {
            Ok(()) => {}
            Err(Fault::Unreachable(why)) => unreachable.push(format!("{peer} ({why})")),
            Err(Fault::DropsPackets(size)) => dropping.push(format!("{peer} (MTU {size})")),
        }
    }
    let reached = peers.len() - unreachable.len();
    let detail = format!(
        "reached {reached} of the {} other hosts that are up",
        peers.len()
    );
    let mut findings = vec![match examples(unreachable) {
        None => Finding::ok("peers", detail),
        Some(hosts) => Finding::ok("peers", format!("{detail}, but not {hosts}")).fail(
            "Disks cannot move to those hosts. Check the routes and firewalls between them and this one.",
        ),
    }];
    findings.extend((reached > 0).then(|| match examples(dropping) {
        None => Finding::ok("packets", "full-size packets reach those hosts too"),
        Some(hosts) => {
            let detail = format!("full-size packets are dropped on the way to {hosts}");
            Finding::ok("packets", detail).fail(
                "Moves, standbys and forwarded guests hang on such a path. Raise the MTU of the switches \
                 and tunnels on it, or lower that of the hosts with `ip link set DEVICE mtu 1500`.",
            )
        }
    }));
    findings
}

/// Names the first few of `hosts`, if there are any.
fn examples(mut hosts: Vec<String>) -> Option<String> {
    hosts.sort();
    let more = hosts.len().saturating_sub(EXAMPLES_MAX);
    hosts.truncate(EXAMPLES_MAX);
    hosts.extend((more > 0).then(|| format!("and {more} more")));
    (!hosts.is_empty()).then(|| hosts.join(", "))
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
