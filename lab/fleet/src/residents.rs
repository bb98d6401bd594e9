//! The disks of the hosts that are not evacuated, in a cluster that outlives one run.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use tidewater_api::{AddStandby, Client, Disk, DiskFilter, HostFilter};
use tidewater_ownership::{DiskName, HostName};
use tokio::time::Instant;

use crate::figures::Figures;
use crate::guest::{BLOCK_BYTES, Guest};
use crate::light::{HOSTS_PER_RACK, is_light};
use crate::population::{Population, STANDBY_STRIDE, Tenant, disk_name, for_each};

/// Leaves the `sources` with no disks, and every other host with its own and their standbys.
///
/// A host that still has all its disks from an earlier run keeps them. The protected ones on real hosts
/// get new data, so that they can have guests and be read back.
pub(crate) async fn establish(
    population: &mut Population,
    hosts: &[HostName],
    sources: &[HostName],
    figures: &Figures,
) -> Result<()> {
    let started = Instant::now();
    let client = population.client.clone();
    set_cordons(&client, sources).await?;
    let disks = client.disks(&DiskFilter::default()).await?.into_iter();
    let mut found = BTreeMap::from_iter(disks.map(|disk| (disk.name.clone(), disk)));
    let (light, real): (Vec<_>, Vec<_>) = hosts.iter().cloned().partition(is_light);
    let on_light_hosts = found
        .extract_if(.., |_, disk| is_light(&disk.owner))
        .collect();
    let mut kept = Vec::new();
    let mut bare = Vec::new();
    for host in real.iter().filter(|host| !sources.contains(host)) {
        let names = (0..population.load.disks_per_host).map(|index| disk_name(host, index));
        let names = names.collect::<Result<BTreeSet<_>>>()?;
        let is_home = |name| found.get(name).is_some_and(|disk| disk.owner == *host);
        match names.iter().all(is_home) {
            true => kept.extend(names.iter().filter_map(|name| found.remove(name))),
            false => bare.push(host.clone()),
        }
    }
    for_each(found.keys(), async |name| {
        Ok(client.force_delete_disk(name).await?)
    })
    .await?;

    population.settle(&bare).await?;
    population.protect(&bare, STANDBY_STRIDE).await?;
    settle_light_hosts(population, &light, &on_light_hosts).await?;
    (population.untouched).extend(kept.iter().map(|disk| disk.name.clone()));
    kept.retain(|disk| disk.standby.is_some());
    let adopted = for_each(kept, async |disk| {
        let security = population.security.clone();
        let guest = Guest::new(fastrand::u64(..), disk.size_bytes, BLOCK_BYTES, security);
        guest.install(&disk.attach_uri).await?;
        let tenant = Tenant {
            home: disk.owner,
            is_protected: true,
            guest,
        };
        Ok((disk.name, tenant))
    });
    let adopted = adopted.await?;
    population.tenants.extend(adopted);

    let status = client.status().await?;
    figures.begin(&format!(
        "{} of {} hosts are up, with {} disks and {} standbys besides the sources'",
        status.hosts_up, status.hosts, status.disks, status.standbys
    ));
    figures.note("setting that up, s", started.elapsed().as_secs_f64());
    Ok(())
}

/// Cordons the light hosts, which cannot take a move, and the `sources`, which are empty and would get nearly every
/// standby. Uncordons all others.
async fn set_cordons(client: &Client, sources: &[HostName]) -> Result<()> {
    let hosts = client.hosts(&HostFilter::default()).await?.into_iter();
    let wrong = hosts
        .filter(|host| host.cordoned != (is_light(&host.name) || sources.contains(&host.name)));
    let set = for_each(wrong, async |host| match host.cordoned {
        true => Ok(client.uncordon_host(&host.name).await?),
        false => Ok(client.cordon_host(&host.name).await?),
    });
    set.await.map(drop)
}

/// Gives light `hosts` the disks that were not `found` there. The standbys go on those of the next racks.
async fn settle_light_hosts(
    population: &mut Population,
    hosts: &[HostName],
    found: &BTreeMap<DiskName, Disk>,
) -> Result<()> {
    let requests = population.disks_for(hosts)?;
    let client = &population.client;
    let made = for_each(requests.into_iter().enumerate(), async |(number, disk)| {
        let is_protected = match found.get(&disk.name) {
            Some(found) => found.standby.is_some(),
            None => client.create_disk(&disk).await?.standby.is_some(),
        };
        let (round, home) = (number / hosts.len(), number % hosts.len());
        let to = (home + HOSTS_PER_RACK * (1 + round / STANDBY_STRIDE)) % hosts.len();
        if (home + round).is_multiple_of(STANDBY_STRIDE) && to != home && !is_protected {
            let standby = AddStandby {
                to: Some(hosts[to].clone()),
                ..AddStandby::default()
            };
            client.add_standby(&disk.name, &standby).await?;
        }
        Ok(disk.name)
    });
    let made = made.await?;
    population.untouched.extend(made);
    Ok(())
}
