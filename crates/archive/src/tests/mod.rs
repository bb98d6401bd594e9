//! Steps two pushers, a pruner and a reader through one store that fails, fills, and leaves names out of its listings.
//!
//! The pushers use the real turns, and make up their data. Each point builds on its base, and replaces a few of its chunks.

mod store;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use jiff::Timestamp;
use tidewater_api::{ArchiveId, ArchivedBackup, BackupSubject};
use tidewater_ownership::DiskId;

use self::store::FaultyStore;
use crate::bucket::{Bucket, Damage};
use crate::key::Key;
use crate::map::{Chunk, Map};
use crate::point::{Point, Region, StoredDisk};
use crate::runs::{Run, Runs, Series};
use crate::store::Store;
use crate::turn::Turn;
use crate::{Archive, Progress};

const HOUR: Duration = Duration::from_secs(3600);

fn db() -> BackupSubject {
    BackupSubject::Disk("db".parse().unwrap())
}

fn archive_in(store: &FaultyStore, id: u32) -> Archive {
    let store = Store {
        objects: Box::new(store.clone()),
        owner: None,
    };
    Archive::new(
        Bucket::new(store, "memory:", Key::for_tests()),
        ArchiveId(id),
    )
}

/// Makes a point of `db` in the series of `subject`, and returns its run.
async fn push(
    archive: &Archive,
    subject: &BackupSubject,
    change: impl FnOnce(&mut Point),
) -> Result<Run> {
    let (bucket, series) = (&archive.bucket, Series::of(subject)?);
    let turn = Turn::take(bucket, &series).await?;
    let mut map = Map::default();
    if let Some(base) = &turn.base {
        let base = Point::read(archive, &series, base).await?;
        map = Map::read(bucket, &series, &base.disks[0].regions[&0].map).await?;
    }
    map.chunks.retain(|_| fastrand::u8(..3) > 0);
    let [chunk, name] = ["0.chunk", "1.map"].map(|it| format!("{}/{it}", turn.run));
    bucket.put(&series.data(&chunk), Vec::new()).await?;
    map.chunks.push(Chunk {
        name: chunk,
        bytes: 0,
        pieces: Vec::new(),
    });
    bucket
        .put(&series.data(&name), postcard::to_stdvec(&map)?)
        .await?;
    let disk = StoredDisk {
        name: "db".parse()?,
        id: DiskId::nil(),
        size_bytes: 1 << 20,
        serial: String::new(),
        vm: None,
        limits: Default::default(),
        provisioning: Default::default(),
        regions: [(
            0,
            Region {
                map: name,
                data_bytes: 0,
            },
        )]
        .into(),
    };
    for mention in series.mentions(&disk.name) {
        bucket.put(&mention, Vec::new()).await?;
    }
    let at = Timestamp::now();
    let mut point = Point {
        at,
        backup: ArchivedBackup::new(archive.id, subject, at).name(0),
        backup_id: Some(turn.run.to_string()),
        follows: Some(BTreeMap::new()),
        disks: vec![disk],
    };
    change(&mut point);
    turn.commit(&point).await?;
    Ok(turn.run)
}

/// Runs `work` until it ends, or its process dies at a random moment.
async fn mortally<T>(work: impl Future<Output = Result<T>>) -> Option<Result<T>> {
    let life = Duration::from_secs(fastrand::u64(1..200));
    tokio::time::timeout(life, work).await.ok()
}

/// Plays one history, in which the first four points are old. Returns how many later points were confirmed.
async fn play(lies: bool) -> Result<usize> {
    let store = FaultyStore::default();
    let (archive, series) = (archive_in(&store, 1), Series::of(&db())?);
    for _ in 0..4 {
        push(&archive, &db(), |_| {}).await?;
    }
    std::thread::sleep(Duration::from_millis(2));
    let (young_since, confirmed) = (Timestamp::now(), RefCell::new(Vec::new()));
    std::thread::sleep(Duration::from_millis(2));
    store.set_faults(true, lies);
    let pusher = async || {
        for _ in 0..4 {
            if let Some(Ok(run)) = mortally(push(&archive, &db(), |_| {})).await {
                confirmed.borrow_mut().push(run);
            }
        }
    };
    let pruner = async {
        for _ in 0..3 {
            tokio::time::sleep(Duration::from_secs(fastrand::u64(..30))).await;
            mortally(archive.prune_before(|_| Some(young_since))).await;
        }
    };
    let reader = async {
        for _ in 0..6 {
            let newest = confirmed.borrow().iter().max().cloned();
            match archive.find(&db(), None).await {
                Ok((_, point)) => {
                    ensure!(lies || point.backup_id.and_then(|it| Run::of(&it)) >= newest)
                }
                Err(error) => ensure!(lies || !error.is::<Damage>(), "{error:#}"),
            }
        }
        Ok(())
    };
    tokio::join!(pusher(), pusher(), pruner, reader).3?;

    store.set_faults(false, false);
    ensure!(
        archive
            .prune_before(|_| Some(young_since))
            .await?
            .problems
            .is_empty()
    );
    let runs = Runs::list(&archive.bucket, &series).await?;
    for run in confirmed.borrow().iter() {
        ensure!(runs.has_made_point(run), "the point of {run} has gone");
    }
    let problems = archive.verify(&Progress::default()).await?.problems;
    ensure!(problems.is_empty(), "{problems:?}");
    Ok(confirmed.into_inner().len())
}

#[tokio::test(start_paused = true)]
async fn each_confirmed_point_within_the_retention_stays_whole() {
    let mut confirmed = 0;
    for seed in 0..200 {
        fastrand::seed(seed);
        confirmed +=
            (play(seed % 2 == 1).await).unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
    }
    assert!(confirmed > 200, "only {confirmed} points were made");
}

#[tokio::test(start_paused = true)]
async fn a_point_of_another_archive_with_the_same_key_is_damage() -> Result<()> {
    let store = FaultyStore::default();
    push(&archive_in(&store, 1), &db(), |_| {}).await?;
    let error = archive_in(&store, 2).find(&db(), None).await.unwrap_err();
    ensure!(error.to_string().contains("another archive"), "{error}");
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn the_later_series_is_found_whatever_the_clocks_say_and_whichever_other_object_is_lost()
-> Result<()> {
    let (store, vm) = (FaultyStore::default(), BackupSubject::Vm("shop".to_owned()));
    let archive = archive_in(&store, 1);
    let first = push(&archive, &db(), |it| it.at += HOUR).await?;
    let follows = [("disk-db".to_owned(), first.to_string())].into();
    push(&archive, &vm, |it| it.follows = Some(follows)).await?;
    for lost in store.names().await {
        let restore = store.lose(&lost).await;
        match archive.find(&db(), None).await {
            Ok((series, _)) => ensure!(series.0 == "vm-shop", "without {lost}"),
            Err(error) => {
                ensure!(lost.starts_with("runs/vm-shop") && error.to_string().contains(&lost))
            }
        }
        restore.await;
    }
    Ok(())
}
