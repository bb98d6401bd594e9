//! One evacuation among light hosts that run on other machines, in a cluster that has no disks yet.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use tidewater_api::Client;
use tidewater_transport::Security;
use tokio::time::{Instant, sleep};

use super::{host_name, stock};
use crate::evacuation::{Faults, Trial};
use crate::figures::Figures;
use crate::population::{Load, Population, until};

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
    #[arg(long, default_value_t = 300)]
    evacuate: usize,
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
    stock(&mut population, &options.store, &security, &hosts).await?;
    figures.note(
        "disks and standbys stocked, s",
        began.elapsed().as_secs_f64(),
    );
    sleep(Duration::from_secs(options.idle_seconds)).await;
    figures.begin("The evacuation");
    let stride = (hosts.len() / 2 / options.evacuate.max(1)).max(1);
    let sources = Vec::from_iter(hosts.into_iter().step_by(stride).take(options.evacuate));
    let trial = Trial {
        faults: options.faults,
        ..Trial::of_hosts(&sources, load.link)
    };
    (trial.run(&mut population, figures, async |_| Ok(Vec::new()))).await
}
