//! Compares an owner with each of its replicas, for `tidewater disk verify`, for scrubbing, and after an audit has failed.
//! An owner that has none is read, so that its blocks meet their checksums.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use tidewater_api::agent::{Comparison, ScrubSlice, Verified};
use tidewater_mirror::{SCRUB_PART_BYTES, VerifyMode};
use tidewater_ownership::{CopyId, CopyLocation, DiskRecord, HostName, Retired};
use tidewater_volume::{BLOCK_BYTES, BlockRange, BlockSet, Image, block_count, unblock};
use tokio::time::{Instant, sleep, timeout};

use super::handle::LocalCopy;

/// How long to wait for a broken stream. This is a judgement that allows several reconnections.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

/// How long a replica may come no closer to having caught up, before a verification stops waiting for it.
/// It is a judgement. The replica then still counts as different.
const SETTLE_TIMEOUT: Duration = Duration::from_secs(30);

/// How long a verification waits for the blocks that it has left out, before it calls itself incomplete. It is a judgement.
const LEFT_OUT_TIMEOUT: Duration = Duration::from_secs(10);

/// Why the copies of a disk could not be compared. The operator sees these messages.
#[derive(Debug, thiserror::Error)]
pub(crate) enum VerifyError {
    #[error("the owner is not serving yet")]
    NotServing,
    #[error("the copy on {0} is out of reach; try again when it is back")]
    Unreachable(HostName),
    #[error(
        "the copy on {0} is not catching up, so it may still differ in blocks that it has yet to be \
         sent. Try again when it has caught up"
    )]
    Unsettled(HostName),
    #[error("{}", Verified::only_unreadable(*.0))]
    Unreadable(u64),
    #[error(
        "the owner cannot read the block at byte {1}, and the copy on {0} may be damaged there, so it cannot be \
         repaired. Have the guest write that block. Or remove that copy, which is kept, and move the disk"
    )]
    BeyondRepair(HostName, u64),
    #[error("the owner cannot read its image: {0}")]
    Image(#[from] io::Error),
    #[error("it is being moved")]
    NotScrubbable,
    #[error("it was called off")]
    CalledOff,
}

/// Compares each replica with the owner, one after another. A replica that is known to differ is reported as
/// equal only once it durably has the blocks that were not compared. It gives up once `called_off` is ready.
pub(crate) async fn verify(
    copy: &LocalCopy,
    mode: VerifyMode,
    called_off: impl Future<Output = ()>,
) -> Result<Verified, VerifyError> {
    counted(copy, verify_replicas(copy, mode), called_off).await
}

/// Runs a verification, which counts as under way until it ends or `called_off` is ready.
pub(super) async fn counted(
    copy: &LocalCopy,
    work: impl Future<Output = Result<Verified, VerifyError>>,
    called_off: impl Future<Output = ()>,
) -> Result<Verified, VerifyError> {
    copy.verifications.send_modify(|count| *count += 1);
    let verified = tokio::select! {
        verified = work => verified,
        () = called_off => {
            store_differences(copy).await;
            Err(VerifyError::CalledOff)
        }
    };
    copy.verifications.send_modify(|count| *count -= 1);
    verified
}

pub(super) async fn verify_replicas(
    copy: &LocalCopy,
    mode: VerifyMode,
) -> Result<Verified, VerifyError> {
    let record = copy
        .record_cache
        .record()
        .filter(|_| copy.has_opened())
        .ok_or(VerifyError::NotServing)?;
    let mut compared = Vec::new();
    let (mut bytes_unreadable, mut is_alone) = (0, true);
    for replica in record.replica_locations() {
        // The destination of a move that waits for its turn has been sent nothing.
        let mirror = copy.mirror(replica.copy);
        if (mirror.as_ref()).is_none_or(|mirror| !mirror.stats().is_waiting) {
            is_alone = false;
            let findings = mirror.as_ref().map_or(0, |mirror| mirror.findings());
            // A promotion waits only for its own standby.
            let is_bystander = record
                .queued_promotion()
                .is_some_and(|it| it.to != *replica);
            let comparison = match compare(copy, replica, mode).await {
                Err(VerifyError::Unreachable(_)) if is_bystander => continue,
                result => result?,
            };
            bytes_unreadable = bytes_unreadable.max(comparison.bytes_unreadable);
            if comparison.bytes_unreadable > 0 && record.differs(replica.copy) {
                expect_repairable(copy, replica)?;
            }
            // A replica is called equal only if all of it was compared, or all that a repair could have sent.
            let is_repaired = (record.differences.iter())
                .any(|it| it.replica == *replica && it.repaired_in.is_some());
            let is_equal = comparison.bytes_different == 0
                && (comparison.bytes_unreadable == 0 || is_repaired);
            if comparison.bytes_different == 0 && !is_equal {
                continue;
            }
            let mut is_incomplete = false;
            if is_equal && (findings > 0 || record.differs(replica.copy)) {
                settle(copy, replica).await?;
                mirror.inspect(|mirror| mirror.forget_difference(findings));
                store_differences(copy).await;
            } else if is_equal && comparison.bytes_compared < copy.volume.size_bytes() {
                let settled = timeout(LEFT_OUT_TIMEOUT, settle(copy, replica)).await;
                is_incomplete = !matches!(settled, Ok(Ok(())));
            }
            compared.push(Comparison {
                is_incomplete,
                ..report(replica, comparison)
            });
        }
    }
    let mut from = 0;
    while is_alone && from < block_count(copy.volume.size_bytes()) {
        let part = check_part(copy, from).await?;
        (from, bytes_unreadable) = (part.end_block, bytes_unreadable + part.bytes_unreadable);
    }
    // A difference and its repair must be stored, so it comes before the bad sector, which has its own alert.
    if bytes_unreadable > 0 && compared.is_empty() {
        return Err(VerifyError::Unreadable(bytes_unreadable));
    }
    Ok(Verified {
        compared,
        bytes_unreadable: Some(bytes_unreadable).filter(|bytes| *bytes > 0),
        ..Verified::default()
    })
}

/// Fails if `replica` may differ in a block that the owner cannot read, and so can neither compare nor send.
fn expect_repairable(copy: &LocalCopy, replica: &CopyLocation) -> Result<(), VerifyError> {
    let unreadable = copy.volume.unreadable().get();
    match (copy.volume.differences()).first_suspect_in(replica.copy, &unreadable) {
        Some(run) => Err(VerifyError::BeyondRepair(
            replica.host.clone(),
            run.start * BLOCK_BYTES,
        )),
        None => Ok(()),
    }
}

/// Compares the standby with the owner, or reads an owner that has none, in small parts with pauses between them. It stops
/// early at a difference, and once `is_wanted` returns false.
pub(crate) async fn scrub(
    copy: &LocalCopy,
    slice: ScrubSlice,
    is_wanted: impl Fn() -> bool,
) -> Result<Verified, VerifyError> {
    let standby = || {
        let record = copy.record_cache.record()?;
        let standby = record.standby.as_ref().map(|it| it.location.clone());
        record.foreground_move().is_none().then_some(standby)
    };
    let replica = standby().ok_or(VerifyError::NotScrubbable)?;
    let pause =
        Duration::from_secs_f64(SCRUB_PART_BYTES as f64 / slice.bytes_per_second.max(1) as f64);
    let started = Instant::now();
    let mut total = tidewater_mirror::Comparison {
        end_block: slice.from_block,
        ..Default::default()
    };
    let has_reached_end = |block| block >= block_count(copy.volume.size_bytes());
    loop {
        let from = total.end_block;
        let part = async {
            match &replica {
                Some(replica) => compare(copy, replica, VerifyMode::Scrub { from }).await,
                None => check_part(copy, from).await,
            }
        };
        let (part, ()) = tokio::join!(part, sleep(pause));
        let part = part?;
        total = tidewater_mirror::Comparison {
            bytes_compared: total.bytes_compared + part.bytes_compared,
            ..part
        };
        let goes_on = total.bytes_different == 0
            && !has_reached_end(total.end_block)
            && started.elapsed().as_secs() < slice.seconds
            && standby().as_ref() == Some(&replica)
            && is_wanted();
        if !goes_on {
            return Ok(Verified {
                compared: Vec::from_iter(replica.iter().map(|it| report(it, total))),
                resume_at: Some(total.end_block).filter(|block| !has_reached_end(*block)),
                ..Verified::default()
            });
        }
    }
}

/// Reads the next part of an owner's data, from block `from` on. A block that fails is listed, as it is for any reader.
async fn check_part(
    copy: &LocalCopy,
    from: u64,
) -> Result<tidewater_mirror::Comparison, VerifyError> {
    let volume = Arc::clone(&copy.volume);
    Ok(unblock(move || read_part(volume.image(), from)).await?)
}

fn read_part(image: &Image, from: u64) -> io::Result<tidewater_mirror::Comparison> {
    let (mut rest, mut bad) = (from * BLOCK_BYTES..image.size_bytes(), BlockSet::default());
    let mut bytes_compared = 0;
    while bytes_compared < SCRUB_PART_BYTES && !rest.is_empty() {
        let Some(data) = image.data_in(rest.clone()).next().transpose()? else {
            rest.start = rest.end;
            break;
        };
        let end = data.end.min(data.start + SCRUB_PART_BYTES - bytes_compared);
        let blocks = BlockRange::covering(data.start..end);
        image.read_what_is_readable(blocks, &mut bad)?;
        bytes_compared += blocks.len_bytes();
        rest.start = blocks.end * BLOCK_BYTES;
    }
    Ok(tidewater_mirror::Comparison {
        bytes_compared,
        bytes_different: 0,
        bytes_unreadable: bad.iter().map(|run| run.len_bytes()).sum(),
        end_block: block_count(rest.start),
        is_cut_short: !rest.is_empty(),
    })
}

/// Compares a standby for which a replacement is being seeded from this copy, which may be the damaged one. A
/// standby that differs is kept once it is retired. Nothing waits for this, so the exchange may cut it short.
pub(super) async fn compare_leaving_standby(copy: &LocalCopy, standby: &CopyLocation) {
    // A standby that is failing must not be given more work, for which guests would wait.
    let is_healthy = copy.mirror(standby.copy).is_some_and(|mirror| {
        let status = *mirror.status().borrow();
        status.is_connected && !status.is_lost
    });
    if is_healthy && let Err(error) = compare(copy, standby, VerifyMode::Count).await {
        tracing::debug!(%error, "the standby has left before all of it was compared");
    }
}

pub(super) async fn compare(
    copy: &LocalCopy,
    replica: &CopyLocation,
    mode: VerifyMode,
) -> Result<tidewater_mirror::Comparison, VerifyError> {
    let unreachable = || VerifyError::Unreachable(replica.host.clone());
    let mirror = copy.mirror(replica.copy).ok_or_else(unreachable)?;
    let mut status = mirror.status();
    let connected = status.wait_for(|status| status.is_connected);
    if timeout(CONNECT_TIMEOUT, connected).await.is_err() {
        return Err(unreachable());
    }
    let comparison = mirror.verify(mode).await;
    store_differences(copy).await;
    comparison.map_err(|error| {
        tracing::debug!(%error, "the verification did not finish");
        unreachable()
    })
}

/// Stores which replicas the owner's mirrors know to differ, so that a restart does not forget what the
/// registry may have forgotten too. After a failure, the next record or verification leads to another try.
pub(super) async fn store_differences(copy: &LocalCopy) {
    let Some(record) = copy.record_cache.record() else {
        return;
    };
    let mirrors = Vec::from_iter(
        record
            .replica_locations()
            .map(|at| (at.copy, copy.mirror(at.copy))),
    );
    let current = move |stored: &[CopyId]| {
        let differing = mirrors.iter().filter(|(id, mirror)| match mirror {
            Some(mirror) => mirror.findings() > 0,
            None => stored.contains(id),
        });
        let forgotten = stored.iter().filter(|id| is_forgotten(&record, **id));
        Vec::from_iter(differing.map(|(id, _)| id).chain(forgotten).copied())
    };
    let stored = copy.volume.differences().get();
    // Nearly every call changes nothing, and those need no thread.
    if current(&stored) != stored || copy.volume.differences().has_new_blocks() {
        let volume = Arc::clone(&copy.volume);
        if let Err(error) = unblock(move || volume.differences().update(current)).await {
            tracing::warn!(%error, "cannot store which replicas differ");
        }
    }
}

/// Stores whether this copy differs from its owner, for as long as `record` gives it a role. If a restore makes
/// the registry forget the copy, the owner that knew of the difference may be gone before this host is heard.
pub(super) async fn store_own_difference(copy: &LocalCopy, record: &DiskRecord) {
    let id = copy.id();
    let differs = record.differs(id);
    if differs && copy.differed_in.lock().replace(record.generation) != Some(record.generation) {
        copy.context.report_due.notify_one();
    }
    if !record.is_in_use(id) || differs == copy.volume.differences().get().contains(&id) {
        return;
    }
    if !differs && record.owner.copy != id && must_tell_own_difference(copy, record.generation) {
        return copy.context.report_due.notify_one();
    }
    let current = move |stored: &[CopyId]| {
        let others = stored.iter().copied().filter(|other| *other != id);
        Vec::from_iter(others.chain(differs.then_some(id)))
    };
    let volume = Arc::clone(&copy.volume);
    if let Err(error) = unblock(move || volume.differences().update(current)).await {
        tracing::warn!(%error, "cannot store whether this copy differs");
    }
}

/// Whether this copy has stored that it differs, and has yet to see that the registry knows so in `generation`.
///
/// A record without the difference shows that it has ended only if a record of the same generation had it. Otherwise
/// that record may be from a backup.
pub(super) fn must_tell_own_difference(copy: &LocalCopy, generation: u64) -> bool {
    *copy.differed_in.lock() < Some(generation)
        && copy.volume.differences().get().contains(&copy.id())
}

/// Whether a copy that is known to differ has lost its role without being kept, as it does when a restored
/// registry has never heard of it.
pub(super) fn is_forgotten(record: &DiskRecord, replica: CopyId) -> bool {
    let retired = record.retired_copy(replica);
    record.replica_locations().all(|at| at.copy != replica)
        && retired.is_none_or(Retired::is_expendable)
}

/// Waits until `replica` durably has every block that it lacks now, for as long as it makes progress.
async fn settle(copy: &LocalCopy, replica: &CopyLocation) -> Result<(), VerifyError> {
    let unreachable = || VerifyError::Unreachable(replica.host.clone());
    let mirror = copy.mirror(replica.copy).ok_or_else(unreachable)?;
    let mut settled = pin!(mirror.settle());
    loop {
        let remaining = mirror.stats().bytes_remaining;
        match timeout(SETTLE_TIMEOUT, &mut settled).await {
            Ok(settled) => return settled.map_err(|_| unreachable()),
            Err(_) if mirror.stats().bytes_remaining < remaining => {}
            Err(_) => return Err(VerifyError::Unsettled(replica.host.clone())),
        }
    }
}

pub(super) fn report(
    replica: &CopyLocation,
    comparison: tidewater_mirror::Comparison,
) -> Comparison {
    Comparison {
        host: replica.host.clone(),
        copy: replica.copy,
        bytes_compared: comparison.bytes_compared,
        bytes_different: comparison.bytes_different,
        is_incomplete: false,
    }
}
