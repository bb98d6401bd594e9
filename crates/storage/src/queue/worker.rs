//! The few threads on which the background tasks of a drive's disks run.
//!
//! Each drive has its own, so a file system that hangs stops no other drive's disks. A thread starts
//! when a task needs it, and ends with its last task.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

/// One thread writes about 150,000 scattered blocks a second, so this many keep up with a fast drive.
const WORKERS_PER_DRIVE: usize = 4;
/// The most threads that make one worker's blocking calls, which are mostly syncs. A disk makes at
/// most two syncs at a time. The value is a judgement.
const HELPERS_MAX: usize = 8;
/// How long an idle helper is kept. The value is a judgement.
const HELPER_KEEP_ALIVE: Duration = Duration::from_millis(300);

/// A device's major and minor number.
type Drive = (u32, u32);

static WORKERS: Mutex<BTreeMap<Drive, Vec<Weak<Worker>>>> = Mutex::new(BTreeMap::new());

/// A thread that runs tasks. Each of its tasks holds a reference to this.
#[derive(Debug)]
pub struct Worker {
    runtime: Handle,
    _stop_on_drop: oneshot::Sender<Infallible>,
}

impl Worker {
    /// Runs `task` on the least busy thread of `drive`. With `None` it gets a thread of its own.
    pub fn spawn(
        drive: Option<Drive>,
        task: impl Future<Output = ()> + Send + 'static,
    ) -> io::Result<()> {
        let worker = drive.map_or_else(Self::start, Self::least_busy)?;
        worker.runtime.clone().spawn(async move {
            task.await;
            drop(worker);
        });
        Ok(())
    }

    fn least_busy(drive: Drive) -> io::Result<Arc<Self>> {
        let mut drives = WORKERS.lock();
        let workers = drives.entry(drive).or_default();
        workers.retain(|worker| worker.strong_count() > 0);
        let least_busy = workers.iter().min_by_key(|worker| worker.strong_count());
        match least_busy.and_then(Weak::upgrade) {
            Some(worker) if workers.len() >= WORKERS_PER_DRIVE => Ok(worker),
            _ => Self::start().inspect(|worker| workers.push(Arc::downgrade(worker))),
        }
    }

    fn start() -> io::Result<Arc<Self>> {
        let (stop, stopped) = oneshot::channel();
        let (started, has_started) = std::sync::mpsc::channel();
        // The thread makes its own runtime, because the caller's might not be allowed to drop one.
        let run = move || {
            let runtime = Builder::new_current_thread()
                .thread_name("tracker-helper")
                .max_blocking_threads(HELPERS_MAX)
                .thread_keep_alive(HELPER_KEEP_ALIVE)
                .enable_all()
                .build();
            match runtime {
                Ok(runtime) => {
                    started.send(Ok(runtime.handle().clone())).ok();
                    runtime.block_on(stopped).ok();
                }
                Err(error) => drop(started.send(Err(error))),
            }
        };
        std::thread::Builder::new()
            .name("tracker".into())
            .spawn(run)?;
        Ok(Arc::new(Self {
            runtime: has_started.recv().map_err(io::Error::other)??,
            _stop_on_drop: stop,
        }))
    }
}
