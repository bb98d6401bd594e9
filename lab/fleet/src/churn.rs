//! Moves a few hosts' disks among them again and again, to show whether agents grow with the moves that they have made.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tidewater_api::{Client, MoveState, StartMove};
use tidewater_ownership::{DiskName, HostName};
use tidewater_rig::Cluster;
use tokio::time::{Instant, sleep};

use crate::figures::Figures;
use crate::population::{Population, for_each, until};

/// The agents' memory is measured after each of this many equal parts of the moves.
const PARTS: usize = 4;
/// How long the agents rest before that.
const REST: Duration = Duration::from_secs(8);
/// Their memory after the last part may be this many times that after the first.
const GROWTH_MAX: f64 = 1.25;

/// Makes about `moves` moves among `hosts`, under writing guests.
pub(crate) async fn run(
    cluster: &Cluster,
    hosts: &[HostName],
    moves: usize,
    population: &mut Population,
    figures: &Figures,
) -> Result<()> {
    population.fill(hosts).await?;
    let client = population.client.clone();
    let disks = Vec::from_iter(population.tenants.keys().cloned());
    let mean_mib = || {
        let usages = hosts.iter().map(|host| cluster.node(host.as_str()).usage());
        let bytes: Result<u64> = usages.map(|usage| Ok(usage?.pss_bytes)).sum();
        anyhow::Ok(bytes? as f64 / f64::from(1 << 20) / hosts.len() as f64)
    };
    let (laps, mut sizes) = (moves.div_ceil(PARTS * disks.len()), Vec::new());
    for part in 1..=PARTS {
        let guests = population.start_following_guests(disks.len(), |disk, tenant| {
            cluster.node(tenant.home.as_str()).follow_uri(disk.as_str())
        });
        let started = Instant::now();
        let moved = for_each(&disks, async |disk| {
            for _ in 0..laps {
                move_once(&client, disk, hosts).await?;
            }
            Ok(())
        });
        moved.await?;
        let after = format!("after {} moves", part * laps * disks.len());
        figures.note(
            &format!("{after}: time, s"),
            started.elapsed().as_secs_f64(),
        );
        figures.note(&format!("{after}: agent: mean PSS, MiB"), mean_mib()?);
        population.stop_guests(guests, figures).await?;
        sleep(REST).await;
        sizes.push(mean_mib()?);
        figures.note(&format!("{after}: the same at rest"), sizes[part - 1]);
    }
    let growth = sizes[PARTS - 1] / sizes[0];
    figures.at_most("the last of those over the first", growth, GROWTH_MAX);
    population.await_standbys().await
}

async fn move_once(client: &Client, disk: &DiskName, hosts: &[HostName]) -> Result<()> {
    let owner = client.disk(disk).await?.owner;
    let others = Vec::from_iter(hosts.iter().filter(|host| **host != owner));
    let request = StartMove {
        disk: disk.clone(),
        to: Some(fastrand::choice(others).context("no other host")?.clone()),
        limit_bytes_per_second: None,
        hold: false,
        give_up_seconds: None,
    };
    // A disk refuses to move while too many of its old copies have yet to be deleted.
    let started = until("a move to start", async || {
        Ok(client.start_move(&request).await?)
    });
    let id = started.await?.id;
    let ended = until("a move to end", async || {
        let job = client.show_move(id).await?;
        ensure!(job.state.is_final(), "{job:?}");
        Ok(job)
    });
    let job = ended.await?;
    ensure!(job.state == MoveState::Completed, "{job:?}");
    Ok(())
}
