//! Measures what the fleet's processes use over a period.

use std::collections::BTreeMap;

use anyhow::Result;
use tidewater_api::wire::{base_url, http_client};
use tidewater_rig::{Cluster, Node, Role, TIMEOUT, Usage, percentile};
use tidewater_transport::Security;
use tokio::time::Instant;

use crate::figures::Figures;

const MIB: f64 = (1 << 20) as f64;

/// Each process's usage at the start of the period.
#[derive(Debug)]
pub(crate) struct Baseline<'a>(Vec<(&'a Node, Usage, Instant)>);

/// What one process used over the period.
#[derive(Debug)]
pub(crate) struct Cost {
    cores: f64,
    mib: f64,
    threads: f64,
}

impl<'a> Baseline<'a> {
    pub(crate) fn take(cluster: &'a Cluster, roles: &[Role]) -> Result<Self> {
        let nodes = cluster
            .nodes()
            .iter()
            .filter(|node| roles.contains(&node.role()));
        nodes
            .map(|node| Ok((node, node.usage()?, Instant::now())))
            .collect::<Result<_>>()
            .map(Self)
    }

    fn costs(&self, role: Role) -> Result<Vec<Cost>> {
        let cost = |(node, before, since): &(&Node, Usage, Instant)| {
            let now = node.usage()?;
            Ok(Cost {
                cores: now
                    .cpu
                    .saturating_sub(before.cpu)
                    .div_duration_f64(since.elapsed()),
                mib: now.pss_bytes as f64 / MIB,
                threads: now.threads as f64,
            })
        };
        self.0
            .iter()
            .filter(|(node, ..)| node.role() == role)
            .map(cost)
            .collect()
    }

    /// Agents are judged on their mean, since the kernel counts a process's time in ticks of 10 ms.
    pub(crate) fn describe_agents(&self, figures: &Figures, are_idle: bool) -> Result<()> {
        let costs = self.costs(Role::Agent)?;
        if costs.is_empty() {
            return Ok(());
        }
        let mean = |of: fn(&Cost) -> f64| costs.iter().map(of).sum::<f64>() / costs.len() as f64;
        let percent = 100.0 * mean(|cost| cost.cores);
        let mib = worst(&costs, |cost| cost.mib);
        match are_idle {
            true => figures.at_most("agent: mean CPU, % of a core", percent, 0.2),
            false => figures.note("agent: mean CPU, % of a core", percent),
        }
        figures.at_most("agent: largest PSS, MiB", mib, 20.0);
        figures.note("agent: mean PSS, MiB", mean(|cost| cost.mib));
        // A helper that a slow call has started may still be there.
        let threads_max = if are_idle { 2.1 } else { 10.0 };
        figures.at_most(
            "agent: mean threads",
            mean(|cost| cost.threads),
            threads_max,
        );
        let mut by_name = BTreeMap::<_, f64>::new();
        for (node, ..) in self.0.iter().filter(|it| it.0.role() == Role::Agent) {
            for thread in node.threads().unwrap_or_default() {
                let name = thread.name.trim_end_matches(|it: char| !it.is_alphabetic());
                *by_name.entry(name.to_owned()).or_default() += 1.0 / costs.len() as f64;
            }
        }
        println!("    {by_name:.1?}");
        Ok(())
    }

    pub(crate) fn describe_controllers(&self, figures: &Figures) -> Result<()> {
        let costs = self.costs(Role::Controller)?;
        let etcd = self.costs(Role::Etcd)?;
        figures.at_most(
            "controller: most CPU, cores",
            worst(&costs, |cost| cost.cores),
            2.0,
        );
        figures.note(
            "controller: all together, cores",
            costs.iter().map(|cost| cost.cores).sum(),
        );
        figures.at_most(
            "controller: largest PSS, MiB",
            worst(&costs, |cost| cost.mib),
            1024.0,
        );
        figures.note("etcd: most CPU, cores", worst(&etcd, |cost| cost.cores));
        figures.note("etcd: largest PSS, MiB", worst(&etcd, |cost| cost.mib));
        Ok(())
    }
}

fn worst(costs: &[Cost], of: fn(&Cost) -> f64) -> f64 {
    percentile(costs.iter().map(of), 100).unwrap_or_default()
}

/// The series that a controller or a member of etcd shows.
pub(crate) async fn metrics(node: &Node, security: &Security) -> Result<Vec<String>> {
    let url = base_url(&node.listen_address().to_string(), security) + "/metrics";
    let response = http_client(security).get(url).timeout(TIMEOUT).send();
    let page = response.await?.error_for_status()?.text().await?;
    Ok(page
        .lines()
        .filter(|line| !line.starts_with('#'))
        .map(str::to_owned)
        .collect())
}
