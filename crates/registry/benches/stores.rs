//! Times compare-and-swaps, listings and failovers: `cargo bench -p tidewater-registry`.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use futures_util::future::try_join_all;
use tidewater_registry::{Outcome, Registry, Revision, Transaction, open};
use tidewater_rig::Etcd;

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

const RECORD: &[u8] = &[7; 400];
const TRIALS: usize = 5;

async fn compare_and_swap(
    store: &dyn Registry,
    key: &str,
    version: Option<Revision>,
) -> Result<Revision> {
    match store
        .commit(
            Transaction::new()
                .if_unchanged(key, version)
                .put(key, RECORD),
        )
        .await?
    {
        Outcome::Committed(revision) => Ok(revision),
        Outcome::Conflict => Err("a conflict with nobody".into()),
    }
}

async fn throughput(name: &str, store: &dyn Registry) -> Result<()> {
    for hundred in 0..400 {
        let keys = (0..100).map(|n| format!("disk/{hundred}-{n}"));
        let transaction = keys.fold(Transaction::new(), |all, key| all.put(key, RECORD));
        assert_ne!(store.commit(transaction).await?, Outcome::Conflict);
    }
    let start = Instant::now();
    let entries = store.list("disk/").await?.entries;
    println!(
        "{name}: listed {} records in {:.0?}",
        entries.len(),
        start.elapsed()
    );

    for (writers, entries) in [(1, &entries[..1]), (64, &entries[1..65])] {
        let start = Instant::now();
        try_join_all(entries.iter().map(async |entry| {
            let mut version = entry.version;
            for _ in 0..200 {
                version = compare_and_swap(store, &entry.key, Some(version)).await?;
            }
            Result::Ok(())
        }))
        .await?;
        let rate = f64::from(writers * 200) / start.elapsed().as_secs_f64();
        println!("{name}: {rate:.0} swaps/s from {writers} at once");
    }
    Ok(())
}

/// Times one compare-and-swap that is sent first to a member that has just failed.
async fn failover(etcd: &mut Etcd, member: usize, fault: fn(&mut Etcd, usize)) -> Result<Duration> {
    let mut addresses = [0, 1, 2].map(|n| etcd.address(n).to_string());
    addresses.rotate_left(member);
    let store = open(&format!("etcd://{}", addresses.join(",")), None).await?;
    let version = store.get("failover").await?.map(|entry| entry.version);
    let version = compare_and_swap(&*store, "failover", version).await?;
    fault(etcd, member);
    let start = Instant::now();
    compare_and_swap(&*store, "failover", Some(version)).await?;
    let elapsed = start.elapsed();
    etcd.restart(member);
    etcd.wait_until_healthy();
    Ok(elapsed)
}

/// Times how long another candidate waits to lead after the leader's process has died. Shutting
/// down the leader's runtime simulates that death.
async fn succession(url: String, store: &Arc<dyn Registry>) -> Result<Duration> {
    let process = tokio::runtime::Runtime::new()?;
    let leader =
        process.spawn(async move { open(&url, None).await.map(|store| store.campaign("old")) });
    let leader = leader.await??;
    leader.won().await;
    let successor = store.campaign("new");
    process.shutdown_background();
    let start = Instant::now();
    successor.won().await;
    Ok(start.elapsed())
}

async fn trials(name: &str, mut trial: impl AsyncFnMut() -> Result<Duration>) -> Result<()> {
    let mut times = Vec::new();
    for _ in 0..TRIALS {
        times.push(trial().await?);
    }
    times.sort();
    println!("{name}: {times:.2?}");
    Ok(())
}

#[tokio::main]
async fn main() -> Result<()> {
    let directory = tempfile::tempdir()?;
    throughput(
        "embedded",
        &*open(&directory.path().to_string_lossy(), None).await?,
    )
    .await?;
    let mut etcd = Etcd::start(3);
    let store = open(&etcd.url(), None).await?;
    throughput("etcd, 3 members, no fsync", &*store).await?;

    trials("a new controller leads", async || {
        succession(etcd.url(), &store).await
    })
    .await?;
    for (role, distance) in [("follower", 1), ("leader", 0)] {
        for (name, fault) in [
            ("killed", Etcd::kill as fn(&mut _, _)),
            ("paused", Etcd::pause),
        ] {
            trials(&format!("a swap past a {name} {role}"), async || {
                let member = (etcd.leader() + distance) % 3;
                failover(&mut etcd, member, fault).await
            })
            .await?;
        }
    }
    Ok(())
}
