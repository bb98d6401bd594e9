//! Both ends of a sync standby: the owner keeping in step with it, and its taking over.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewater_mirror::Mirror;
use tidewater_ownership::{Epoch, Event, Mode, MoveId, Standby};
use tidewater_volume::unblock;
use tokio::time::{sleep, timeout};

use super::state::Copy;
use crate::context::Briefing;

/// How often what has no event of its own is looked at, while there is a sync standby to mind.
const TICK: Duration = Duration::from_millis(100);
/// A standby that is to be promoted takes the disk once its owner has been silent this long,
const OWNER_SILENCE: Duration = Duration::from_millis(1500);
/// or has not handed over within this long.
const HANDOFF_PATIENCE: Duration = Duration::from_secs(4);

/// On an owner: has guests wait for a sync standby that is level, lists it as in sync, and gets a
/// new epoch to carry on alone when it is lost.
pub(super) async fn keep_in_step(copy: Arc<Copy>) {
    let mut news = copy.news.subscribe();
    loop {
        news.mark_unchanged();
        let record = copy.news.record().filter(|record| record.owner.copy == copy.id());
        let standby = record.and_then(|it| it.standby.clone()).filter(|it| it.mode == Mode::Sync);
        let awaited = copy.volume.lockstep().standby();
        if standby.is_none() && awaited.is_none() || copy.volume.gate().is_refusing() {
            let _ = news.changed().await;
            continue;
        }
        let mirror = standby.as_ref().and_then(|standby| copy.mirror(standby.holder.copy));
        let mut status = mirror.as_ref().map(|mirror| mirror.status());
        let alive = mirror.filter(|mirror| !mirror.status().borrow().is_lost);
        match (standby, alive) {
            (Some(standby), Some(mirror)) if awaited.is_none_or(|it| it == mirror.peer()) => {
                enrol(&copy, &standby, &mirror).await;
            }
            _ if awaited.is_some() => carry_on_alone(&copy).await,
            _ => {}
        }
        match &mut status {
            Some(status) => drop(timeout(TICK, status.changed()).await),
            None => sleep(TICK).await,
        }
    }
}

/// An owner that can send but not hear would unlist the standby and never learn that it had. Then
/// neither could serve. So it first shows that it can get an answer.
async fn carry_on_alone(copy: &Arc<Copy>) {
    if let Ok(briefing) = copy.context.locate(&copy.volume.identity().name).await {
        copy.news.learn(briefing);
        copy.handle(Event::StandbyLost).await;
    }
}

async fn enrol(copy: &Arc<Copy>, standby: &Standby, mirror: &Mirror) -> Option<()> {
    let epoch = copy.custody.lock().await.serving()?;
    let is_listed = standby.in_sync_from.is_some_and(|from| from.epoch == epoch);
    // Only a controller can release guests that wait, so none are made to while it is away.
    if is_listed || !mirror.status().borrow().is_level || !copy.context.is_in_touch() {
        return None;
    }
    copy.volume.lockstep().engage(mirror.peer());
    timeout(5 * TICK, copy.volume.wait_for_standby(true)).await.ok()?.ok()?;
    let at = Some(mirror.gauges().durable).filter(|at| at.epoch == epoch)?;
    copy.handle(Event::StandbyCaughtUp { standby: mirror.peer(), at }).await;
    Some(())
}

/// On a standby: takes the disk when a promotion is wanted and the owner does not hand it over.
pub(super) async fn seize_if_asked(copy: Arc<Copy>) {
    let mut news = copy.news.subscribe();
    let mut asked_at = None;
    loop {
        let asked =
            news.borrow_and_update().as_ref().and_then(|briefing| promotion(&copy, briefing));
        let Some((from, id)) = asked else {
            asked_at = None;
            let _ = news.changed().await;
            continue;
        };
        let is_silent = copy.heard_at.lock().is_none_or(|at| at.elapsed() >= OWNER_SILENCE);
        let is_overdue = asked_at.get_or_insert_with(Instant::now).elapsed() >= HANDOFF_PATIENCE;
        if (is_silent || is_overdue) && !copy.may_own() && is_current(&copy) {
            // What an unsuccessful "go" said of other standbys is out of date.
            let volume = Arc::clone(&copy.volume);
            if unblock(move || volume.track_only(&[])).await.is_ok() {
                tracing::warn!(epoch = %from, "the owner is silent; fencing it");
                copy.handle(Event::OwnerSilent { from }).await;
                // Fencing reads the journal again, and may find that points are gone.
                if is_current(&copy) {
                    let lost_writes = copy.volume.lost_writes();
                    copy.handle(Event::OwnerFenced { from, id, lost_writes }).await;
                }
            }
        }
        sleep(TICK).await;
    }
}

fn promotion(copy: &Copy, briefing: &Briefing) -> Option<(Epoch, MoveId)> {
    let record = &briefing.record;
    let job = record.moving.as_ref().filter(|job| job.may_seize && job.to.copy == copy.id())?;
    record.standby.as_ref()?.in_sync_from.map(|_| (record.epoch, job.id))
}

/// Whether this is the copy that the record lists, and not an empty or an older one in its place.
pub(super) fn is_current(copy: &Copy) -> bool {
    let Some(Briefing { record, witnessed: Some(witnessed), .. }) = copy.news.briefing() else {
        return false;
    };
    let listed = record.standby.as_ref().and_then(|standby| standby.in_sync_from);
    let point = copy.volume.replica().point().map(|point| point.position);
    let is_as_seen = Some(&copy.volume.durable_position()) >= witnessed.get(&copy.id());
    listed.is_some() && point >= listed && is_as_seen
}
