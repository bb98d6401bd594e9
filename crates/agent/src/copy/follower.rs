//! A copy's start and end, and in between, following the record.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tidewater_ownership::{Epoch, Event, Role, Standing};
use tidewater_volume::{Volume, unblock};

use super::startup::{self, Finding};
use super::state::Copy;
use super::{attachments, growth, handoff, outgoing, rebuild, standby};
use crate::context::{Briefing, Context, News};

const GROWTH_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// How long a stopping copy waits for its guests' requests.
const DRAIN_PATIENCE: Duration = Duration::from_secs(2);

pub(crate) fn start(context: &Arc<Context>, news: &News, volume: Volume) -> Arc<Copy> {
    if volume.memory().standing != Standing::Live {
        volume.refuse();
    }
    let copy = Arc::new(Copy::new(context, news, volume));
    copy.spawn(follow(Arc::clone(&copy)));
    copy.spawn(attachments::learn_from_records(Arc::clone(&copy)));
    copy.spawn(attachments::store_and_enforce(Arc::clone(&copy)));
    copy.spawn(attachments::take_over_when_asked(Arc::clone(&copy)));
    copy.spawn(standby::keep_in_step(Arc::clone(&copy)));
    copy.spawn(standby::seize_if_asked(Arc::clone(&copy)));
    copy.spawn(rebuild::rebuild_if_asked(Arc::clone(&copy)));
    copy
}

/// Ends all of a copy's work, and makes its image durable. Guests' requests are left waiting.
pub(crate) async fn stop(copy: &Copy) -> io::Result<()> {
    copy.stopped.cancel();
    let _custody = copy.custody.lock().await;
    copy.volume.gate().close();
    let is_drained =
        tokio::time::timeout(DRAIN_PATIENCE, copy.volume.gate().drained()).await.is_ok();
    copy.stop_intake().await;
    outgoing::keep_only(copy, &[]).await;
    if !is_drained {
        return Err(io::Error::other("a guest's request is still under way"));
    }
    let volume = Arc::clone(&copy.volume);
    unblock(move || volume.close()).await
}

async fn follow(copy: Arc<Copy>) {
    let (mut news, mut tenure) = (copy.news.subscribe(), copy.tenure.subscribe());
    loop {
        tenure.mark_unchanged();
        let briefing = news.borrow_and_update().clone();
        if let Some(briefing) = &briefing {
            obey(&copy, briefing).await;
        }
        let is_short = briefing.is_some_and(|briefing| growth::is_due(&copy, &briefing.record));
        tokio::select! {
            _ = news.changed() => {}
            _ = tenure.changed() => {}
            () = tokio::time::sleep(GROWTH_RETRY_INTERVAL), if is_short => {}
        }
    }
}

async fn obey(copy: &Arc<Copy>, briefing: &Briefing) {
    let record = &*briefing.record;
    if growth::is_due(copy, record) {
        growth::grow(copy, record.size_bytes).await;
    }
    let is_live = copy.volume.memory().standing == Standing::Live;
    if record.role(copy.id()) == Some(Role::Owner) && is_live && !copy.may_own() {
        match startup::check(copy, briefing).await {
            Finding::Current(grounds) => copy.volume.begin_restart(grounds),
            Finding::RolledBack => drop(copy.handle(Event::RolledBack).await),
            Finding::NeedsNewerOrders => return,
        }
    }
    copy.handle(Event::Saw(record.clone())).await;
    copy.align_notes(briefing).await;

    let memory = copy.volume.memory();
    // A record from before this copy won the disk would have it drop the standbys it inherited.
    let is_owner =
        record.owner.copy == copy.id() && record.epoch > Epoch::UNBORN && !record.deleted;
    if memory.standing != Standing::Live {
        outgoing::keep_only(copy, &[]).await;
    } else if copy.has_opened() && is_owner && !growth::is_due(copy, record) {
        outgoing::align(copy, record).await;
        handoff::align(copy, record);
    }
}
