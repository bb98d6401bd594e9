//! Gives light hosts their disks by writing straight to the registry, which takes seconds where 200,000 requests take
//! minutes. Each record is modelled on that of a disk which was made, and given its standby, in the ordinary way.

use anyhow::{Context, Result};
use tidewater_api::AddStandby;
use tidewater_ownership::{CopyId, CopyLocation, DiskId, DiskRecord, HostName};
use tidewater_registry::Transaction;
use tidewater_transport::Security;

use super::HOSTS_PER_RACK;
use crate::guest::{BLOCK_BYTES, Guest};
use crate::population::{Population, STANDBY_STRIDE, Tenant, for_each, until};

/// The controllers catch up after each so many hosts' disks.
const HOSTS_AT_ONCE: usize = 100;

/// Gives each of `hosts` its disks, and one disk in [`STANDBY_STRIDE`] a standby in another rack. The `store` admits
/// only a `controller`.
pub(crate) async fn stock(
    population: &mut Population,
    store: &str,
    controller: &Security,
    hosts: &[HostName],
) -> Result<()> {
    let client = population.client.clone();
    let registry = tidewater_registry::open(store, controller.store_client_config()).await?;
    let first = population.disks_for(&hosts[..1])?.swap_remove(0);
    client.create_disk(&first).await?;
    client
        .add_standby(&first.name, &AddStandby::default())
        .await?;
    population.await_standbys().await?;
    let model = client.locate(&first.name).await?.record;
    let standby = model.standby.clone().context("the model has no standby")?;
    let place = |index: usize| CopyLocation {
        host: hosts[index % hosts.len()].clone(),
        copy: CopyId(fastrand::u64(..)),
    };
    let mut transactions = Vec::new();
    for index in 0..hosts.len() {
        let mut transaction = Transaction::new().put("head", "");
        for request in population.disks_for(&hosts[index..=index])? {
            let is_protected = population.tenants.len().is_multiple_of(STANDBY_STRIDE);
            let far =
                HOSTS_PER_RACK + fastrand::usize(..=hosts.len().saturating_sub(2 * HOSTS_PER_RACK));
            let record = DiskRecord {
                id: DiskId::now_v7(),
                name: request.name,
                size_bytes: request.size_bytes.unwrap_or(model.size_bytes),
                owner: place(index),
                standby: is_protected.then(|| {
                    let mut standby = standby.clone();
                    standby.location = place(index + far);
                    standby
                }),
                ..model.clone()
            };
            if record.name != model.name {
                transaction = transaction
                    .put(format!("disk/{}", record.id), serde_json::to_vec(&record)?)
                    .put(
                        format!("name/{}", record.name),
                        serde_json::to_vec(&record.id)?,
                    );
            }
            let tenant = Tenant {
                home: record.owner.host,
                is_protected,
                guest: Guest::new(
                    0,
                    record.size_bytes,
                    BLOCK_BYTES,
                    population.security.clone(),
                ),
            };
            population.tenants.insert(record.name, tenant);
        }
        transactions.push(transaction);
        if transactions.len() == HOSTS_AT_ONCE || index + 1 == hosts.len() {
            for_each(transactions.drain(..), async |it| {
                Ok(registry.commit(it).await?)
            })
            .await?;
            until("the controllers", async || {
                Ok(client.disk(&model.name).await?)
            })
            .await?;
        }
    }
    println!("    the controllers have every record");
    population.await_standbys().await
}
