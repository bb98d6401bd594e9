//! One evacuation or one rollout among light hosts that run on other machines.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use tidewater_api::{Client, DiskFilter};
use tidewater_transport::Security;
use tokio::time::{Instant, sleep};

use super::{host_name, stock};
use crate::evacuation::{Faults, Trial};
use crate::figures::Figures;
use crate::patching;
use crate::population::{Load, Population, for_each, until};

#[derive(Debug, clap::Args)]
pub(crate) struct Options {
    #[arg(
        long,
        value_name = "IP:PORT[,...]",
        value_delimiter = ',',
        required = true
    )]
    controller: Vec<String>,
    /// The controllers' `--store`, to which the disks' records are written.
    #[arg(long)]
    store: String,
    /// A controller's certificate. Without it: insecure.
    #[arg(long, value_name = "DIR")]
    tls: Option<PathBuf>,
    /// How many light hosts there are, numbered from zero.
    #[arg(long)]
    hosts: usize,
    /// How many of them are emptied, or are out at once. With none, the hosts only get their disks.
    #[arg(long, default_value_t = 300)]
    evacuate: usize,
    /// How many runs this cluster has had. The first makes the disks, and each empties other hosts.
    #[arg(long, default_value_t = 0)]
    earlier_runs: usize,
    /// Patch this many hosts instead.
    #[arg(long)]
    patch: Option<usize>,
    /// How long the fleet is left alone before the order.
    #[arg(long, default_value_t = 60)]
    idle_seconds: u64,
    /// What is done to the cluster from outside during the evacuation.
    #[arg(long, default_value = "none")]
    faults: Faults,
}

pub(crate) async fn run(options: &Options, load: Load, figures: &Figures) -> Result<()> {
    let security = match &options.tls {
        Some(directory) => Security::load(directory)?,
        None => Security::insecure(),
    };
    let client = Client::new(options.controller.clone(), &security);
    let hosts = (0..options.hosts).map(host_name);
    let hosts = hosts.collect::<Result<Vec<_>>>()?;
    until("the hosts to be up", async || {
        let up = client.status().await?.hosts_up;
        ensure!(up == hosts.len() as u64, "{up} hosts are up");
        Ok(())
    })
    .await?;
    let (mut population, began) = (
        Population::new(client, security.clone(), load),
        Instant::now(),
    );
    if options.earlier_runs == 0 {
        stock(&mut population, &options.store, &security, &hosts).await?;
        let seconds = began.elapsed().as_secs_f64();
        figures.note("disks and standbys stocked, s", seconds);
    } else {
        let disks = population.disks_for(&hosts)?.into_iter();
        population.untouched.extend(disks.map(|it| it.name));
    }
    sleep(Duration::from_secs(options.idle_seconds)).await;
    if let Some(count) = options.patch {
        let hosts = &hosts[hosts.len().saturating_sub(count + 1)..];
        return patching::run(None, hosts, options.evacuate, &mut population, figures).await;
    } else if options.evacuate == 0 {
        return Ok(());
    }
    figures.begin("The evacuation");
    let stride = (hosts.len() / 2 / options.evacuate.max(1)).max(1);
    let sources = hosts.into_iter().skip(options.earlier_runs).step_by(stride);
    let sources = Vec::from_iter(sources.take(options.evacuate));
    let owned = for_each(&sources, async |host| {
        let here = DiskFilter {
            host: Some(host.clone()),
            ..DiskFilter::default()
        };
        let disks = population.client.disks(&here).await?;
        Ok(disks.iter().filter(|it| it.owner == *host).count())
    });
    let owned = owned.await?;
    let most = owned.iter().max().copied().unwrap_or(0);
    figures.note("the most disks on one source", most as f64);
    let trial = Trial {
        disks: Some(owned.iter().sum()),
        faults: options.faults,
        ..Trial::of_hosts(&sources, load.link)
    };
    (trial.run(&mut population, figures, async |_| Ok(Vec::new()))).await
}
