//! Attaches the drive at each path in the flags, keeps its label current, and notices when it fails.
//!
//! Each path has a task of its own, so that a drive which hangs holds up no other. The rules are in
//! [`crate::drives`].

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use rustix::io::Errno;
use tidewater_volume::storage::{LocalDirectory, RESERVE_FILE};
use tidewater_volume::{Identity, unblock};
use tokio::time::{sleep, timeout};

use super::disk::Disk;
use super::{Host, reserve};
use crate::chores;
use crate::context::Context;
use crate::drives::Drive;
use crate::drives::drive::{Candidate, Problem};

/// How often each path is looked at. The value is a judgement.
const INTERVAL: Duration = Duration::from_secs(1);
/// A drive that takes longer than this to answer is reported, and an agent that is starting goes on
/// without it. The value is a judgement.
const HUNG_AFTER: Duration = Duration::from_secs(10);
/// A request that has waited through this many looks has waited for [`HUNG_AFTER`].
const HUNG_LOOKS: u32 = 10;
/// A drive that a move is leaving is probed once in this many looks. The value is a judgement.
const MOVE_LOOKS: u32 = 5;
/// The number of the path of `--data`.
const DATA: usize = 0;

/// Attaches the drives that are there as the agent starts. Returns their copies, and those that the
/// index lists on the missing drives. It fails only for a `--data` that cannot be read.
pub(crate) async fn attach_all(context: &Arc<Context>) -> io::Result<Vec<Identity>> {
    context.drives.learn_index(context.index().load()?);
    let mounts = DATA..context.drives.paths().len();
    // All labels are read first, because one may say that another drive is retired or is its twin.
    let inspect = async |mount| drop(timeout(HUNG_AFTER, inspect(context, mount)).await);
    join_all(mounts.clone().map(inspect)).await;
    let attach = async |mount| {
        let limit = if mount == DATA {
            Duration::MAX
        } else {
            HUNG_AFTER
        };
        let attached = timeout(limit, attach(context, mount)).await;
        (mount, attached.unwrap_or(Err(Problem::Hung)))
    };
    let mut found = Vec::new();
    for (mount, result) in join_all(mounts.map(attach)).await {
        match result {
            Ok(identities) => found.extend(identities),
            Err(Problem::Io(error)) if mount == DATA => return Err(error),
            Err(problem) => publish(context, mount, Some(problem)),
        }
    }
    found.extend(context.drives.copies_on_missing_drives());
    Ok(found)
}

/// Waits for the copies that were found at start-up to be opened, so that the first report describes them.
///
/// The wait ends once no copy has been opened for a while, because one drive or imported volume that hangs
/// would keep the host silent, and so stop its other disks. A copy that is still being opened is then
/// reported as unreadable, and only the roll call of its own disk waits for it.
pub(crate) async fn await_opened(disks: &[Arc<Disk>]) {
    let mut opening = FuturesUnordered::from_iter(disks.iter().map(|disk| disk.opened.cancelled()));
    while !opening.is_empty() {
        if timeout(HUNG_AFTER, opening.next()).await.is_err() {
            tracing::warn!("some copies are still being opened; the agent goes on without them");
            return;
        }
    }
}

/// Watches one path for as long as the agent runs.
pub(crate) async fn watch(host: Arc<Host>, mount: usize) {
    let is_slow = AtomicBool::new(false);
    tokio::join!(
        watch_requests(&host, mount, &is_slow),
        watch_path(&host, mount, &is_slow)
    );
}

/// Notices the guests' requests that the drive's copies leave waiting. That may be the fault of the drive or
/// of an imported image's volume, so it sets `is_slow`, which has the drive itself probed. So does a copy
/// that is slow to be made, a fill that makes no progress, and now and then a move, which may be stuck while
/// no guest waits.
async fn watch_requests(host: &Host, mount: usize, is_slow: &AtomicBool) {
    let (mut was_making, mut move_looks) = (false, 0);
    let mut earlier_fills = Vec::new();
    loop {
        sleep(INTERVAL).await;
        let Some(drive) = host.context.drives.attached_at(mount) else {
            continue;
        };
        let is_making = Arc::strong_count(&drive.making) > 1;
        is_slow.fetch_or(is_making && was_making, Ordering::Relaxed);
        was_making = is_making;
        let mut has_move = false;
        let mut fills = Vec::new();
        for disk in host.disks() {
            if *disk.chosen_drive.lock() == drive.id() {
                fills.extend(disk.filling.lock().clone());
            }
            let copies = disk.copies.borrow().clone();
            for copy in copies.values().filter(|it| Arc::ptr_eq(&it.drive, &drive)) {
                is_slow.fetch_or(copy.look_for_stall(HUNG_LOOKS) > 0, Ordering::Relaxed);
                has_move |= copy.is_being_moved();
            }
        }
        move_looks = if has_move {
            move_looks % MOVE_LOOKS + 1
        } else {
            0
        };
        is_slow.fetch_or(move_looks == MOVE_LOOKS, Ordering::Relaxed);
        let is_stuck = !fills.is_empty() && fills.iter().all(|it| earlier_fills.contains(it));
        is_slow.fetch_or(is_stuck, Ordering::Relaxed);
        earlier_fills = fills;
    }
}

async fn watch_path(host: &Arc<Host>, mount: usize, is_slow: &AtomicBool) {
    let context = &host.context;
    let mut changed = context.drives.subscribe();
    loop {
        let mut visit = pin!(visit(host, mount, is_slow.swap(false, Ordering::Relaxed)));
        let result = match timeout(HUNG_AFTER, &mut visit).await {
            Ok(result) => result,
            Err(_) => {
                publish(context, mount, Some(Problem::Hung));
                visit.await
            }
        };
        publish(context, mount, result.err());
        tokio::select! {
            _ = changed.changed() => {}
            () = sleep(INTERVAL) => {}
        }
    }
}

fn publish(context: &Context, mount: usize, problem: Option<Problem>) {
    let text = problem.as_ref().map(ToString::to_string);
    if context.drives.set_problem(mount, text) {
        let path = &context.drives.paths()[mount];
        match problem {
            Some(problem) => tracing::error!(?path, %problem, "a drive cannot be used"),
            None => tracing::info!(?path, "a drive can be used again"),
        }
        context.report_due.notify_one();
    }
}

async fn visit(host: &Arc<Host>, mount: usize, must_probe: bool) -> Result<(), Problem> {
    let context = &host.context;
    let Some(drive) = context.drives.attached_at(mount) else {
        // There is no `await` between the two steps, so no report has the drive without its copies.
        host.add_found(attach(context, mount).await?);
        return Ok(());
    };
    if drive.cache.is_stopped() {
        return Err(Problem::Stopped);
    }
    super::last_points::keep_on(&drive, host);
    if context.drives.is_on_trial.load(Ordering::Relaxed) {
        let drive = Arc::clone(&drive);
        // A lack of room or of direct I/O is no failure of the drive.
        let probed = unblock(move || drive.probe_both_ways()).await;
        if let Some(error) = probed
            .err()
            .filter(|it| Errno::from_io_error(it) == Some(Errno::IO))
        {
            return Err(error.into());
        }
    } else if must_probe || drive.meter.wants_exercise() {
        let probe = if must_probe {
            Drive::probe_both_ways
        } else {
            Drive::exercise
        };
        let drive = Arc::clone(&drive);
        // Only the time matters here. The copies report their own errors.
        if let Err(error) = unblock(move || probe(&drive)).await {
            tracing::debug!(%error, "cannot probe a slow drive");
        }
    }
    let needs_label = drive.id().is_none();
    if needs_label && !context.drives.may_label() {
        return chores::run(move || drive.check()).await;
    }
    let saved = chores::run({
        let (context, drive) = (Arc::clone(context), Arc::clone(&drive));
        move || save(&context, &drive)
    });
    let result = saved.await;
    if needs_label && drive.id().is_some() {
        context.drives.attach(mount, &drive);
    }
    result
}

/// Reads what is at a path, and fails unless that may be attached.
async fn inspect(context: &Context, mount: usize) -> Result<Candidate, Problem> {
    let path = context.drives.paths().swap_remove(mount);
    let host = context.name().clone();
    let candidate = unblock(move || Candidate::inspect(&path, &host, mount == DATA)).await;
    let label = candidate.as_ref().ok().and_then(|it| it.label.as_ref());
    context.drives.learn_label(mount, label)?;
    candidate
}

/// Attaches the drive at a path, and returns its copies. An empty directory may be left for later.
async fn attach(context: &Arc<Context>, mount: usize) -> Result<Vec<Identity>, Problem> {
    let candidate = inspect(context, mount).await?;
    if candidate.is_new && !context.drives.may_adopt()? {
        return Ok(Vec::new());
    }
    let shared = Arc::clone(context);
    let opened = unblock(move || -> Result<_, Problem> {
        let needs_saving = candidate.is_new || candidate.label.is_some();
        let drive = candidate.open((mount == DATA).then(|| Arc::clone(&shared.reserve)))?;
        let is_stopped = drive.cache.is_stopped();
        if !is_stopped && let Err(error) = reserve::prepare(&shared.config, &drive) {
            tracing::warn!(path = ?drive.path, %error, "cannot set space aside; will try again");
        }
        if needs_saving && !is_stopped {
            save(&shared, &drive)?;
            // The drive may have come back old, with a label that is current all the same.
            shared.index().update(&drive)?;
        }
        warn_of_slow_storage(&drive);
        let identities = drive.identities()?;
        identities.iter().for_each(|found| drive.remember(found));
        Ok((identities, Arc::new(drive)))
    });
    let (identities, drive) = opened.await?;
    context.drives.attach(mount, &drive);
    context.report_due.notify_one();
    Ok(identities)
}

/// Checks the drive, and stores the host's list of drives on it if that has changed. A drive that has no
/// label gets one. This blocks.
fn save(context: &Context, drive: &Drive) -> Result<(), Problem> {
    // A new directory has no file to check yet.
    if drive.id().is_some() {
        drive.check()?;
    }
    let list = context.drives.list();
    if !drive.has_stored(&list) {
        drive.store_label(context.name(), list)?;
        context.index().update(drive)?;
    }
    Ok(())
}

fn warn_of_slow_storage(drive: &Drive) {
    if let Ok(false) = LocalDirectory(drive.path.clone()).has_direct_io(RESERVE_FILE.as_ref()) {
        tracing::warn!(
            path = ?drive.path,
            "this file system has no direct I/O, so every write is synced, which is slow"
        );
    }
}
