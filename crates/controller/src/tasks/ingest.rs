//! Applies the hosts' reports, one after another.
//!
//! If each report's handler did that itself, a burst of reports would have every thread wait for its turn, and would
//! leave none to renew the leader's lease.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use tidewater_api::agent::{Arrival, Receipt, Report, Standing};
use tidewater_api::pulse::{Heartbeat, Pulse};
use tidewater_cluster::State;
use tidewater_cluster::store::HostEntry;
use tidewater_cluster::turns::ITEMS_PER_TURN;
use tidewater_ownership::HostName;
use tidewater_policy::facts::proofs;
use tidewater_policy::reconciler::{Subject, wakeups};
use tidewater_policy::{capacity, reminders, roll_call};
use tokio::sync::oneshot;
use tokio::time::sleep;

use crate::controller::Controller;
use crate::inbox::{IngestResult, WaitingReport};
use crate::live_state::{blocking, lengthy};
use crate::reading::is_fleet_large;

/// A large fleet's reports are applied this long apart, so that each does not wake a thread whose caches are cold.
const GATHER_TIME: Duration = Duration::from_millis(4);
/// Readers wait this long during a backlog. After each view, the next reports must copy the nodes that they change.
const BACKLOG_TURN: Duration = Duration::from_millis(4);
/// A host waits for up to two batches, and then for a second. With longer batches than this, it may count as down.
const BEHIND_AFTER: Duration = Duration::from_secs(2);
/// Applying a report costs about as much as looking at this many records.
const ITEMS_PER_REPORT: usize = 16;
/// So many receipts are sent together, so that a batch from a follower is woken once and not for each.
const RECEIPTS_AT_ONCE: usize = 128;

/// Runs for as long as the controller does.
pub(super) async fn run(controller: &Controller) {
    loop {
        controller.inbox.arrived.notified().await;
        if controller.is_fleet_large() {
            // Even one report may have to wait for the alerts' batch, or for a warm start's pass over every disk.
            blocking(|| receive_all(controller));
            sleep(GATHER_TIME).await;
        } else {
            let count = controller.inbox.waiting.lock().len();
            lengthy(count * ITEMS_PER_REPORT, || receive_all(controller));
        }
    }
}

pub(crate) fn receive_all(controller: &Controller) {
    let _applying = controller.inbox.applying.lock();
    let (mut state, began) = (controller.state.write(), Instant::now());
    let waiting = std::mem::take(&mut *controller.inbox.waiting.lock());
    let (count, mut paused_at) = (waiting.len(), began);
    let is_behind = || controller.is_fleet_large() && began.elapsed() > BEHIND_AFTER;
    let (mut answers, had_heard_all) = (Vec::new(), state.fleet.has_heard_all());
    for waiting in waiting {
        let WaitingReport {
            host,
            report,
            reply,
        } = waiting;
        if count <= ITEMS_PER_TURN || paused_at.elapsed() >= BACKLOG_TURN {
            state.take_turns();
            paused_at = Instant::now();
            controller.inbox.is_behind.fetch_or(is_behind(), Relaxed);
        }
        // The leader's loops may all be busy for seconds. If that counted as a pause, they would look at everything again.
        state.fleet.notice_pause();
        let apply = |state: &mut State| match report {
            Heartbeat::Pulse(pulse) => receive_pulse(controller, state, &host, *pulse),
            Heartbeat::Report(report) => receive(controller, state, &host, *report),
        };
        match reply {
            Some(reply) => answers.push((reply, apply(&mut state))),
            None if state.leading => drop(apply(&mut state)),
            None => (controller.warm_start).change(&mut state, |next| drop(apply(next))),
        }
        if answers.len() >= RECEIPTS_AT_ONCE {
            answer(&mut answers);
        }
    }
    if !had_heard_all && state.fleet.has_heard_all() && is_fleet_large(&state.catalog) {
        tracing::info!("every host has reported");
    }
    if state.catalog.rollouts.has_hosts_out() {
        controller.rollouts.news.notify_one();
    }
    drop(state);
    controller.inbox.is_behind.store(is_behind(), Relaxed);
    answer(&mut answers);
    if count > ITEMS_PER_TURN {
        let seconds = began.elapsed().as_secs_f64();
        tracing::debug!(count, seconds, "a backlog of reports is applied");
    }
}

fn answer(answers: &mut Vec<(oneshot::Sender<IngestResult>, IngestResult)>) {
    for (reply, result) in answers.drain(..) {
        // A host that has given up no longer wants its receipt.
        reply.send(result).ok();
    }
}

/// Applies one report, and builds the receipt for it.
fn receive(
    controller: &Controller,
    state: &mut State,
    host: &HostName,
    report: Report,
) -> IngestResult {
    let is_reminder = reminders::recall(&state.current(), host, &report).is_some();
    if is_reminder {
        state.fleet.reminded_at = state.fleet.now();
    }
    let is_entry_outdated = is_reminder
        || proofs::comes_to_need_proofs(&state.current(), host, &report)
        || roll_call::forgotten_arrivals(&state.catalog, &report)
            .next()
            .is_some();
    let arrivals = roll_call::arrivals_for(
        &state.catalog,
        host,
        &report.arrivals,
        report.changed_since.is_none(),
    );
    // A waiver ends when its host is heard, unless that host still cannot answer a roll call.
    let ends_waiver = state.catalog.waivers.contains_key(host)
        && (state.fleet.can_date(&report) || !state.current().lacks_receipts(host));
    let affected = wakeups::of_report(&state.current(), host, &report);
    let State { catalog, fleet, .. } = state;
    // A report may list only the copies that have changed since an earlier report. If this leader
    // does not have that earlier report, it asks for a full one.
    let earlier = fleet.hosts.get(host);
    let lacks_base =
        report.changed_since.is_some() && earlier.is_none_or(|it| !it.is_base_of(&report));
    // An agent whose answer is slow sends the same report through another controller too.
    let is_repeat = earlier
        .is_some_and(|it| (it.incarnation, it.number) == (report.incarnation, report.number));
    let wants_every_copy = lacks_base && !is_repeat;
    let mut standing = None;
    if !lacks_base {
        standing = reminders::standing_for(catalog, host, report.standing);
        // The registry may also have forgotten that this directory has lost the name and got it back.
        let has_later_tenure = standing.is_some_and(|own| {
            reminders::proven_standing(catalog, host, &report)
                .is_some_and(|it| it.tenure > own.tenure)
        });
        let is_registered = catalog.hosts.get(host).is_some_and(|entry| {
            entry.registration == report.registration
                && entry.directory == report.agent.as_ref().map(|agent| agent.directory)
                && entry.machine == report.agent.as_ref().and_then(|agent| agent.machine)
                && entry.lock == HostEntry::lock_of(&report)
                && entry.protocol_version == report.protocol_version
        });
        if !is_registered || is_entry_outdated || has_later_tenure || ends_waiver {
            return IngestResult::Returned(Box::new(report));
        }
        if !fleet.has_heard(host) {
            controller.notify([host]);
        }
        fleet.apply_report(catalog, host, report);
        wake(controller, state, host, affected);
    }
    IngestResult::Answered(receipt(state, host, wants_every_copy, standing, arrivals))
}

/// Like [`receive`], for a pulse. That has nothing for the registry, whose entry the last report was checked against.
fn receive_pulse(
    controller: &Controller,
    state: &mut State,
    host: &HostName,
    pulse: Pulse,
) -> IngestResult {
    let State { catalog, fleet, .. } = &*state;
    let earlier = fleet.hosts.get(host);
    let Some(earlier) = earlier.filter(|_| fleet.takes_pulse(catalog, host, &pulse)) else {
        let is_repeat = earlier
            .is_some_and(|it| (it.incarnation, it.number) == (pulse.incarnation, pulse.number));
        return IngestResult::Answered(receipt(state, host, !is_repeat, None, Vec::new()));
    };
    let standing = reminders::standing_for(catalog, host, earlier.standing);
    let arrivals = roll_call::arrivals_for(catalog, host, earlier.newest_arrival.as_slice(), false);
    let affected = wakeups::of_pulse(&state.current(), host, &pulse);
    state.fleet.apply_pulse(&state.catalog, host, pulse);
    wake(controller, state, host, affected);
    IngestResult::Answered(receipt(state, host, false, standing, arrivals))
}

/// Wakes those whom the heartbeat of `host` that has just been applied concerns.
fn wake(controller: &Controller, state: &mut State, host: &HostName, affected: Vec<Subject>) {
    let State { catalog, fleet, .. } = state;
    let space = fleet.hosts.get(host).map_or(&[][..], |it| &it.space);
    if space.iter().any(|drive| drive.lacking_bytes > 0) {
        controller.may_lack_space.add(host);
    }
    // Where a drive's copies go depends on the reports.
    let is_emptying_drive = (catalog.intents.avoiding(host))
        .any(|it| it.is_active() && it.avoid().is_some_and(|it| it.drive.is_some()));
    if is_emptying_drive || space.iter().any(|it| !it.arriving.is_empty()) {
        controller.notify([host]);
    }
    controller.agenda.wake(affected);
    for judged in fleet.health.take_changed() {
        (controller.agenda).wake(wakeups::of_verdict(catalog, &judged));
    }
}

/// The receipt for a heartbeat of `host` that has not been applied.
pub(crate) fn ask_for_every_copy(state: &State, host: &HostName) -> Receipt {
    receipt(state, host, true, None, Vec::new())
}

fn receipt(
    state: &State,
    host: &HostName,
    wants_every_copy: bool,
    standing: Option<Standing>,
    arrivals: Vec<Arrival>,
) -> Receipt {
    let State { catalog, fleet, .. } = state;
    let is_filling = !catalog.index.uninitialized.is_empty();
    Receipt {
        fill_limit: is_filling
            .then(|| capacity::fill_limit(&state.current(), host))
            .flatten(),
        lag_bounds: fleet.lag_bounds(host),
        stamp: fleet.stamp(),
        wants_every_copy,
        generation: catalog.mark().generation,
        wants_fewer_reports: is_fleet_large(catalog),
        wants_relaying: false,
        verdicts: fleet.health.verdicts_for(host),
        standing,
        arrivals,
    }
}

#[cfg(test)]
mod tests;
