//! A guest that knows every byte of its disk, in four bytes for each block.
//!
//! It has one write in flight, and repeats that until it is acknowledged or refused. So each block
//! holds exactly its last acknowledged version.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use fastrand::Rng;
use tidewater_device::{Error, Reply, Request};
use tidewater_nbd::{Client, ClientError};
use tidewater_transport::Security;
use tokio::time::{Instant, sleep, sleep_until};

pub(crate) const BLOCK_BYTES: usize = 16 << 10;
/// Data lies in islands, spread evenly over the disk.
const ISLAND_BYTES: usize = 1 << 20;
/// A guest that commits flushes after this many writes.
const WRITES_PER_FLUSH: u64 = 8;
/// Its writes follow Zipf's law with this exponent.
const SKEW: f64 = 1.1;
/// A guest that was delayed catches up on at most this much of its schedule.
const CATCH_UP_MAX: Duration = Duration::from_millis(200);
const RECONNECT_DELAY: Duration = Duration::from_millis(200);

#[derive(Clone, Debug)]
pub(crate) struct Guest {
    seed: u64,
    size_bytes: u64,
    block_bytes: usize,
    versions: Vec<u32>,
    security: Security,
}

/// A write that was acknowledged.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Write {
    pub block: usize,
    pub version: u32,
    pub acknowledged_at: Instant,
}

/// What all the guests of a trial share.
#[derive(Debug, Default)]
pub(crate) struct Crowd {
    pub is_stopping: AtomicBool,
    pub written_bytes: AtomicU64,
}

#[derive(Debug, Default)]
pub(crate) struct Experience {
    pub longest_write: Duration,
    /// Errors and lost connections, apart from the refusal that ends its stay.
    pub disturbances: usize,
}

async fn read(client: &Client, offset: u64, length: usize) -> Result<impl AsRef<[u8]>> {
    match client
        .execute(Request::Read {
            offset,
            length: length.try_into()?,
        })
        .await?
    {
        Reply::Data(data) => Ok(data),
        other => bail!("a read was answered with {other:?}"),
    }
}

impl Guest {
    pub(crate) fn new(seed: u64, size_bytes: u64, data_bytes: usize, security: Security) -> Self {
        Self {
            seed,
            size_bytes,
            block_bytes: BLOCK_BYTES,
            versions: vec![0; data_bytes.div_ceil(BLOCK_BYTES)],
            security,
        }
    }

    /// A guest whose disk is full of data, in blocks of 4 KiB.
    pub(crate) fn full(seed: u64, size_bytes: u64, security: Security) -> Self {
        Self {
            block_bytes: 4096,
            versions: (0..size_bytes / 4096).map(|_| 0).collect(),
            ..Self::new(seed, size_bytes, 0, security)
        }
    }

    fn island_blocks(&self) -> usize {
        ISLAND_BYTES / self.block_bytes
    }

    async fn connect(&self, uri: &str) -> Result<Client> {
        Ok(Client::connect(uri, &self.security).await?)
    }

    /// Writes all its data, and flushes it.
    pub(crate) async fn install(&self, uri: &str) -> Result<()> {
        let client = self.connect(uri).await?;
        for (offset, data) in self.islands() {
            client
                .execute(Request::Write {
                    offset,
                    data: data.into(),
                    fua: false,
                })
                .await?;
        }
        Ok(client.execute(Request::Flush).await.map(drop)?)
    }

    /// Writes to one host's own copy, four times in five to a fifth of its data, until the crowd
    /// stops or the disk leaves. It tells `record` of each write.
    pub(crate) async fn work(
        &mut self,
        uri: &str,
        rate: f64,
        crowd: &Crowd,
        record: impl Fn(Write),
    ) -> Experience {
        let mut random = Rng::with_seed(self.seed ^ crowd.written_bytes.load(Relaxed));
        let interval = Duration::from_secs_f64(self.block_bytes as f64 / rate);
        let mut due = Instant::now() + interval.mul_f64(random.f64());
        let mut experience = Experience::default();
        let mut client = None;
        while !crowd.is_stopping.load(Relaxed) {
            sleep_until(due).await;
            let block = random.usize(..self.versions.len());
            let block = if random.u8(..4) > 0 {
                block - block % 5
            } else {
                block
            };
            let started = Instant::now();
            let has_landed = self.write(block, uri, &mut client, &mut experience).await;
            experience.longest_write = experience.longest_write.max(started.elapsed());
            if !has_landed {
                break;
            }
            record(Write {
                block,
                version: self.versions[block],
                acknowledged_at: Instant::now(),
            });
            crowd
                .written_bytes
                .fetch_add(self.block_bytes as u64, Relaxed);
            due = (due + interval).max(Instant::now() - CATCH_UP_MAX);
        }
        experience
    }

    /// Writes to a few blocks far more often than to the rest, and flushes often, until the crowd stops.
    /// `uri` must follow the disk.
    pub(crate) async fn commit(&mut self, uri: &str, rate: f64, crowd: &Crowd) -> Experience {
        let mut random = Rng::with_seed(self.seed);
        let mut blocks = Vec::from_iter(0..self.versions.len());
        random.shuffle(&mut blocks);
        let weights = Vec::from_iter((1..=blocks.len()).scan(0.0, |sum, rank| {
            *sum += (rank as f64).powf(-SKEW);
            Some(*sum)
        }));
        let interval = Duration::from_secs_f64(self.block_bytes as f64 / rate);
        let (mut due, mut experience, mut client) = (Instant::now(), Experience::default(), None);
        for count in (1..).take_while(|_| !crowd.is_stopping.load(Relaxed)) {
            sleep_until(due).await;
            let drawn = random.f64() * weights[weights.len() - 1];
            let block = blocks[weights.partition_point(|sum| *sum < drawn)];
            let started = Instant::now();
            let mut is_sound = self.write(block, uri, &mut client, &mut experience).await;
            if let Some(client) = client.as_ref().filter(|_| count % WRITES_PER_FLUSH == 0) {
                is_sound &= client.execute(Request::Flush).await.is_ok();
            }
            experience.disturbances += usize::from(!is_sound);
            experience.longest_write = experience.longest_write.max(started.elapsed());
            crowd
                .written_bytes
                .fetch_add(self.block_bytes as u64, Relaxed);
            due = (due + interval).max(Instant::now() - CATCH_UP_MAX);
        }
        experience
    }

    async fn write(
        &mut self,
        block: usize,
        uri: &str,
        client: &mut Option<Client>,
        experience: &mut Experience,
    ) -> bool {
        let offset = self.offset(block);
        let version = self.versions[block] + 1;
        let mut is_in_doubt = false;
        loop {
            if client.is_none() {
                *client = self.connect(uri).await.ok();
            }
            if let Some(connected) = client {
                let data = self.content(block, version).into();
                match connected
                    .execute(Request::Write {
                        offset,
                        data,
                        fua: false,
                    })
                    .await
                {
                    Ok(_) => {
                        self.versions[block] = version;
                        return true;
                    }
                    Err(ClientError::Device(Error::NotOwner)) if !is_in_doubt => return false,
                    // An earlier try may have landed, so the write is repeated wherever the disk is
                    // now.
                    Err(ClientError::Device(Error::NotOwner)) => {
                        let (host, disk) = uri.rsplit_once('/').unwrap_or_default();
                        let follow = format!("{host}/follow/{disk}");
                        Box::pin(self.write(block, &follow, &mut None, experience)).await;
                        return false;
                    }
                    Err(_) => (*client, is_in_doubt) = (None, true),
                }
            }
            experience.disturbances += 1;
            sleep(RECONNECT_DELAY).await;
        }
    }

    /// Fails unless every block is as it was last written.
    pub(crate) async fn verify(&self, uri: &str) -> Result<()> {
        let client = self.connect(uri).await?;
        for (offset, data) in self.islands() {
            let found = read(&client, offset, data.len()).await?;
            ensure!(
                found.as_ref() == data,
                "{uri} is wrong in the island at byte {offset}"
            );
        }
        Ok(())
    }

    pub(crate) async fn read_block(&self, uri: &str, block: usize) -> Result<Vec<u8>> {
        let client = self.connect(uri).await?;
        let found = read(&client, self.offset(block), self.block_bytes).await?;
        Ok(found.as_ref().to_vec())
    }

    /// Fails unless all the rest of the disk is zeroes.
    pub(crate) async fn verify_holes(&self, uri: &str) -> Result<()> {
        let client = self.connect(uri).await?;
        let mut offset = 0;
        let blocks = self.versions.len();
        let starts: Vec<_> = (0..blocks).map(|block| self.offset(block)).collect();
        while offset < self.size_bytes {
            let request = Request::Extents {
                offset,
                length: self.size_bytes - offset,
            };
            let Reply::Extents(extents) = client.execute(request).await? else {
                bail!("no map")
            };
            extents.first().context("an empty map")?;
            for extent in extents {
                let data = offset..if extent.hole {
                    offset
                } else {
                    offset + extent.length
                };
                let pages = data.step_by(4096);
                let is_foreign = |at: &u64| {
                    starts
                        .binary_search(&(at - at % self.block_bytes as u64))
                        .is_err()
                };
                for at in pages.filter(is_foreign) {
                    let found = read(&client, at, 4096).await?;
                    ensure!(
                        found.as_ref() == [0; 4096],
                        "{uri} has stray data at byte {at}"
                    );
                }
                offset += extent.length;
            }
        }
        Ok(())
    }

    fn islands(&self) -> impl Iterator<Item = (u64, Vec<u8>)> {
        (0..)
            .step_by(self.island_blocks())
            .zip(self.versions.chunks(self.island_blocks()))
            .map(|(first, all)| {
                let blocks = (first..)
                    .zip(all)
                    .map(|(block, version)| self.content(block, *version));
                (self.offset(first), blocks.collect::<Vec<_>>().concat())
            })
    }

    fn offset(&self, block: usize) -> u64 {
        let islands = self.versions.len().div_ceil(self.island_blocks()) as u64;
        let stride = (self.size_bytes / islands) >> 20 << 20;
        (block / self.island_blocks()) as u64 * stride
            + (block % self.island_blocks() * self.block_bytes) as u64
    }

    /// Incompressible, and unlike any other disk's, block's or version's.
    pub(crate) fn content(&self, block: usize, version: u32) -> Vec<u8> {
        let mut data = vec![0; self.block_bytes];
        Rng::with_seed(self.seed ^ ((block as u64) << 32 | u64::from(version))).fill(&mut data);
        data
    }
}
