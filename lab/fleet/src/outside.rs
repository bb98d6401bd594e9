//! Evacuations of a cluster that someone else runs, such as one on separate machines.

use anyhow::{Context, Result};
use tidewater_api::Client;
use tidewater_ownership::HostName;
use tidewater_transport::Security;

use crate::evacuation::Trial;
use crate::figures::Figures;
use crate::population::{Load, Population, for_each};

#[derive(Debug, clap::Args)]
pub(crate) struct Options {
    #[arg(
        long,
        value_name = "IP:PORT[,...]",
        value_delimiter = ',',
        required = true
    )]
    controller: Vec<String>,
    /// The hosts that may be evacuated. They are cordoned, so all others are the destinations.
    #[arg(
        long,
        value_name = "HOST[,...]",
        value_delimiter = ',',
        required = true
    )]
    sources: Vec<HostName>,
    /// How many of them each trial evacuates.
    #[arg(
        long,
        value_name = "N[,...]",
        value_delimiter = ',',
        default_value = "2,4,8,16"
    )]
    evacuate: Vec<usize>,
}

pub(crate) async fn run(options: &Options, load: Load, figures: &Figures) -> Result<()> {
    let client = Client::new(options.controller.clone(), &Security::insecure());
    for_each(&options.sources, async |host| {
        Ok(client.cordon_host(host).await?)
    })
    .await?;
    let mut population = Population::new(client, load);
    for &count in &options.evacuate {
        figures.begin(&format!("Evacuating {count} hosts"));
        let sources = options
            .sources
            .get(..count)
            .context("there are too few --sources")?;
        population.settle(sources).await?;
        let trial = Trial::of_hosts(sources, load.link);
        trial
            .run(&mut population, figures, async |_| Ok(Vec::new()))
            .await?;
        population.evict(sources).await?;
    }
    Ok(())
}
