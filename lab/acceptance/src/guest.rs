//! A guest that writes in the background, and later checks every sector that it used.

use std::env;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use fastrand::Rng;
use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use tidewater_device::{Error, Request, SECTOR_BYTES};
use tidewater_nbd::{Client, ClientError};
use tidewater_rig::{TIMEOUT, wait_until};

use crate::connection::{Connection, connect, execute, runtime};
use crate::ledger::{Ledger, Outcome};
use crate::workload::{Layout, Pattern, Step};

const RECONNECT_DELAY: Duration = Duration::from_millis(20);

/// A guest that keeps a ledger of its writes, so that it can check any copy of its disk.
///
/// [`Guest::install`] makes one, [`Guest::start`] has it write in the background, and
/// [`Guest::verify`] checks a copy. Clones share the ledger, and so are the same guest.
#[derive(Clone, Debug)]
pub struct Guest {
    /// The parts of the disk that the guest uses.
    pub layout: Layout,
    ledger: Arc<Mutex<Ledger>>,
    random: Arc<Mutex<Rng>>,
}

/// The thread in which a guest writes. It ends at its first error, unless it was started with
/// [`Guest::start_reconnecting`].
#[derive(Debug)]
pub struct Writing {
    progress: Arc<Progress>,
    thread: Option<JoinHandle<Result<()>>>,
}

#[derive(Debug, Default)]
struct Progress {
    acknowledged: AtomicU64,
    stopping: AtomicBool,
}

impl Guest {
    /// Gives the empty disk at `uri` its first data, and flushes it.
    pub fn install(layout: Layout, uri: &str) -> Result<Self> {
        let seed = env::var("TIDEWATER_SEED").map_or(Ok(fastrand::u64(..)), |seed| seed.parse())?;
        println!("the guest of {uri} has seed {seed}");
        let random = Arc::new(Mutex::new(Rng::with_seed(seed)));
        let guest = Self {
            layout,
            ledger: Arc::default(),
            random,
        };
        runtime()?.block_on(async {
            let client = connect(uri).await?;
            guest
                .run_scenario(&client, guest.layout.filling(), 8, &Progress::default())
                .await?;
            anyhow::Ok(execute(&client, Request::Flush).await?)
        })?;
        Ok(guest)
    }

    /// Writes on one connection. Returns once some writes have been acknowledged.
    pub fn start(&self, uri: &str, pattern: Pattern) -> Result<Writing> {
        self.spawn(uri, pattern, false)
    }

    /// As [`Guest::start`], but after an error it connects again.
    pub fn start_reconnecting(&self, uri: &str, pattern: Pattern) -> Result<Writing> {
        self.spawn(uri, pattern, true)
    }

    /// Fails unless `uri` holds every acknowledged write, and nothing that it should not.
    pub fn verify(&self, uri: &str) -> Result<()> {
        self.verify_sectors(uri, self.layout.pieces())
    }

    /// As [`Guest::verify`], but it also reads the parts that the guest never used, which must be
    /// zeroes. It suits only small disks.
    pub fn verify_whole_disk(&self, uri: &str) -> Result<()> {
        self.verify_sectors(uri, self.layout.whole_disk())
    }

    fn verify_sectors(&self, uri: &str, pieces: impl Iterator<Item = Range<u64>>) -> Result<()> {
        let connection = Connection::open(uri)?;
        let ledger = self.ledger.lock();
        for piece in pieces {
            let length = u32::try_from((piece.end - piece.start) * SECTOR_BYTES)?;
            let data = connection.read(piece.start * SECTOR_BYTES, length)?;
            ledger
                .check(piece.start, &data)
                .with_context(|| format!("{uri} is wrong"))?;
        }
        Ok(())
    }

    fn spawn(&self, uri: &str, pattern: Pattern, reconnects: bool) -> Result<Writing> {
        let guest = self.clone();
        let uri = uri.to_owned();
        let shared = Arc::<Progress>::default();
        let progress = shared.clone();
        let work = async move {
            let mut steps = pattern.steps(&guest.layout, guest.random.lock().fork());
            loop {
                let life = async {
                    let client = connect(&uri).await?;
                    anyhow::Ok(
                        guest
                            .run_scenario(&client, &mut steps, pattern.depth(), &shared)
                            .await?,
                    )
                };
                match life.await {
                    Err(_) if reconnects && shared.stopping.load(Relaxed) => return Ok(()),
                    Err(_) if reconnects => tokio::time::sleep(RECONNECT_DELAY).await,
                    ended => return ended.with_context(|| format!("the guest of {uri} failed")),
                }
            }
        };
        let thread = Some(thread::spawn(|| runtime()?.block_on(work)));
        let mut writing = Writing { progress, thread };
        writing.wait_for_more()?;
        Ok(writing)
    }

    /// Writes until it is stopped. After an error it sends nothing more, but still waits for every
    /// request that is in flight.
    async fn run_scenario(
        &self,
        client: &Client,
        steps: impl Iterator<Item = Step>,
        depth: usize,
        progress: &Progress,
    ) -> Result<(), ClientError> {
        let failure = Mutex::new(Ok(()));
        let steps =
            steps.take_while(|_| failure.lock().is_ok() && !progress.stopping.load(Relaxed));
        let run_scenario = async |step| match self.perform(client, step).await {
            Ok(()) => drop(progress.acknowledged.fetch_add(1, Relaxed)),
            Err(error) => *failure.lock() = Err(error),
        };
        stream::iter(steps)
            .for_each_concurrent(depth, run_scenario)
            .await;
        failure.into_inner()
    }

    async fn perform(&self, client: &Client, step: Step) -> Result<(), ClientError> {
        let Step {
            sectors,
            is_zero,
            fua,
            then_flush,
        } = step;
        let offset = sectors.start * SECTOR_BYTES;
        let end = sectors.end * SECTOR_BYTES;
        let write = self.ledger.lock().send(sectors, is_zero);
        let request = match is_zero {
            true => Request::Zero {
                offset,
                length: end - offset,
                fua,
            },
            false => Request::Write {
                offset,
                data: write.data().into(),
                fua,
            },
        };
        let answer = execute(client, request).await;
        let outcome = match &answer {
            Ok(_) => Outcome::Acknowledged,
            Err(error) if is_refusal(error) => Outcome::Refused,
            Err(_) => Outcome::Unknown,
        };
        self.ledger.lock().end(write, outcome);
        answer?;
        if then_flush {
            execute(client, Request::Flush).await?;
        }
        Ok(())
    }
}

fn is_refusal(error: &ClientError) -> bool {
    matches!(
        error,
        ClientError::Device(Error::NotOwner | Error::ReadOnly)
    )
}

impl Writing {
    /// Waits until another few dozen writes have been acknowledged.
    pub fn wait_for_more(&mut self) -> Result<()> {
        let target = self.progress.acknowledged.load(Relaxed) + 40;
        let is_reached = || self.progress.acknowledged.load(Relaxed) >= target;
        wait_until("the guest to write", TIMEOUT, || {
            Ok(is_reached() || self.has_ended())
        })?;
        if !is_reached() {
            self.join()?;
        }
        Ok(())
    }

    /// Stops the guest, and fails if it ever saw an error.
    pub fn stop(mut self) -> Result<()> {
        self.progress.stopping.store(true, Relaxed);
        self.join()
    }

    /// Waits for the guest's first error, which must say that the copy is not the owner.
    pub fn until_refused(mut self) -> Result<()> {
        wait_until("the guest to be refused", TIMEOUT, || Ok(self.has_ended()))?;
        let Err(error) = self.join() else {
            bail!("the guest stopped by itself")
        };
        ensure!(
            error.downcast_ref().is_some_and(is_refusal),
            "not a refusal: {error:#}"
        );
        Ok(())
    }

    fn has_ended(&self) -> bool {
        self.thread.as_ref().is_none_or(JoinHandle::is_finished)
    }

    fn join(&mut self) -> Result<()> {
        let thread = self.thread.take().context("the guest has already failed")?;
        thread
            .join()
            .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    }
}

impl Drop for Writing {
    fn drop(&mut self) {
        self.progress.stopping.store(true, Relaxed);
    }
}
