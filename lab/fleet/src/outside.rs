//! Evacuations of a cluster that someone else runs, such as one on separate machines.

use std::path::PathBuf;

use anyhow::{Context, Result};
use tidewater_api::{Client, HostFilter};
use tidewater_ownership::HostName;
use tidewater_transport::Security;

use crate::evacuation::{Faults, Trial};
use crate::figures::Figures;
use crate::population::{Load, Population, STANDBY_STRIDE, for_each};
use crate::residents;

#[derive(Debug, clap::Args)]
pub(crate) struct Options {
    #[arg(
        long,
        value_name = "IP:PORT[,...]",
        value_delimiter = ',',
        required = true
    )]
    controller: Vec<String>,
    /// An operator's certificate. Without it: insecure.
    #[arg(long, value_name = "DIR")]
    tls: Option<PathBuf>,
    /// The hosts that may be evacuated. They are cordoned, so all others are the destinations.
    #[arg(long, value_name = "HOST[,...]", value_delimiter = ',')]
    sources: Vec<HostName>,
    /// How many of them each trial evacuates. By default one trial evacuates them all.
    #[arg(long, value_name = "N[,...]", value_delimiter = ',')]
    evacuate: Vec<usize>,
    /// Give every host its disks, and one disk in eight a standby. They stay for later runs.
    #[arg(long)]
    whole_fleet: bool,
    /// Evacuate with admission off.
    #[arg(long)]
    all_at_once: bool,
    /// The sources are this rack. Its uplink is capped at half of what they can send.
    #[arg(long)]
    rack: Option<String>,
    /// What is done to the cluster from outside during each trial.
    #[arg(long, default_value = "none")]
    faults: Faults,
}

pub(crate) async fn run(options: &Options, load: Load, figures: &Figures) -> Result<()> {
    let security = match &options.tls {
        Some(directory) => Security::load(directory)?,
        None => Security::insecure(),
    };
    let client = Client::new(options.controller.clone(), &security);
    let hosts = client.hosts(&HostFilter::default()).await?.into_iter();
    let hosts = Vec::from_iter(hosts.map(|host| host.name));
    let mut population = Population::new(client.clone(), security, load);
    if options.whole_fleet {
        residents::establish(&mut population, &hosts, &options.sources, figures).await?;
    }
    for_each(&options.sources, async |host| {
        Ok(client.cordon_host(host).await?)
    })
    .await?;
    let all = [options.sources.len()];
    let counts = match options.evacuate.is_empty() {
        true => &all,
        false => &options.evacuate[..],
    };
    for &count in counts.iter().filter(|count| **count > 0) {
        figures.begin(&format!("Evacuating {count} hosts"));
        let sources = options
            .sources
            .get(..count)
            .context("there are too few --sources")?;
        population.settle(sources).await?;
        if options.whole_fleet {
            population.protect(sources, STANDBY_STRIDE).await?;
        }
        let mut trial = match &options.rack {
            Some(rack) => Trial::of_capped_rack(&client, rack, sources, load.link).await?,
            None => Trial::of_hosts(sources, load.link),
        };
        trial.order.all_at_once = options.all_at_once;
        trial.faults = options.faults;
        let restarted = match options.faults {
            Faults::Restarts | Faults::Kills => hosts.clone(),
            Faults::None | Faults::Leaders => Vec::new(),
        };
        trial
            .run(&mut population, figures, async |_| Ok(restarted))
            .await?;
        if let Some(rack) = &options.rack {
            client.set_rack_uplink(rack, None).await?;
        }
        population.evict(sources).await?;
    }
    if options.whole_fleet {
        population.verify(|_, _| true).await?;
        let others = population.tenants.len() as f64;
        figures.note(
            "other disks read back and right, with their standbys",
            others,
        );
    }
    Ok(())
}
