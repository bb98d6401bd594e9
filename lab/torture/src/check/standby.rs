//! Checks promise 5: a connection to a standby shows one recovery point, that point respects the
//! order of flushes, and the reported lag is never too low.

use std::time::Duration;

use tidewater_rig::{Disk, StandbyState};

use super::{
    ledger::{Expectation, Ledger, Observer},
    reads::Reading,
    restores::Restores,
    verdict::{Breach, Findings},
};
use crate::history::{
    Connection, Content, DiskHistory, Export, Fault, SECOND, SECTORS, Seen, Span, Time,
};

/// Checks every image of a recovery point. Returns their reads, each with the times between which
/// its point must lie.
pub(super) fn check<'a>(
    disk: &'a DiskHistory,
    faults: &[Fault],
    restores: &Restores,
    ledger: &Ledger,
    findings: &mut Findings,
) -> Vec<Reading<'a>> {
    let mut readings = Vec::new();
    for connection in disk.connections.iter().filter(|one| !one.export.is_live()) {
        let image = image(connection, findings);
        let answered = connection.first_success();
        // A new guest's write to a disk that was started from its standby is not part of the point.
        let writes = image
            .iter()
            .filter_map(|(_, content)| ledger.write_of(*content));
        let newest = writes
            .filter(|write| !disk.began_after_forced_start(write.connection))
            .max_by_key(|write| write.sent);
        let mut demand = |breach, before, only_flushed, why: &dyn Fn() -> String| {
            let expectation = Expectation {
                before,
                only_flushed,
                answered,
                observer: None,
            };
            for &(sector, content) in &image {
                let origin = ledger.origin(sector, content, answered);
                if let Some(write) =
                    origin.and_then(|origin| ledger.missing(sector, origin, expectation))
                {
                    findings.add(breach, answered, || {
                        let Connection {
                            host, export, span, ..
                        } = connection;
                        let opened = span.start;
                        let found = ledger.describe(content);
                        let image = format!("{export:?} image on {host}, opened {opened}");
                        format!(
                            "{image}: sector {sector} held {found}, not {write}, yet {}",
                            why()
                        )
                    });
                }
            }
        };
        if let Some(newest) = newest {
            demand(Breach::InconsistentPoint, newest.sent, true, &|| {
                format!("it has {newest}")
            });
        }
        let began = match connection.export {
            Export::Backup(index) => Some(disk.backups[index].span.start),
            Export::Snapshot(index) => Some(disk.snapshots[index].span.start),
            _ => None,
        };
        if let Some(began) = began {
            demand(Breach::BackupTooOld, began, true, &|| {
                format!("it began at {began}")
            });
        }
        if let Some((before, view)) = reported_point(disk, faults, connection)
            && !restores.overlap(view.span)
        {
            let why = || format!("{:?} was reported at {:?}", view.value.standby, view.span);
            demand(Breach::LagUnderReported, before, false, &why);
        }
        let start = newest.map_or(0, |newest| ledger.last_flush(newest.sent));
        let span = Span {
            start,
            end: answered,
        };
        let observer = Observer::new(connection);
        let reads = connection
            .requests
            .iter()
            .filter(|request| request.is_good_read());
        readings.extend(reads.map(|request| Reading {
            span,
            observer,
            request,
        }));
    }
    readings
}

/// Returns every sector that the connection read, and reports any that changed between two reads.
fn image(connection: &Connection, findings: &mut Findings) -> Vec<(u32, Content)> {
    let mut image = vec![None; SECTORS as usize];
    for request in &connection.requests {
        for (sector, content) in request.found() {
            let first = *image[sector as usize].get_or_insert(content);
            if first != content {
                findings.add(Breach::PointNotFrozen, request.span.end, || {
                    let host = &connection.host;
                    let opened = connection.span.start;
                    format!(
                        "on {host}, opened {opened}, sector {sector}: {first:?}, then {content:?}"
                    )
                });
            }
        }
    }
    (0..)
        .zip(image)
        .filter_map(|(sector, content)| Some((sector, content?)))
        .collect()
}

/// The newest point that this standby was reported to have, before the connection was opened.
fn reported_point<'a>(
    disk: &'a DiskHistory,
    faults: &[Fault],
    connection: &Connection,
) -> Option<(Time, &'a Seen<Disk>)> {
    let view = disk
        .views
        .iter()
        .rfind(|view| view.span.end < connection.span.start)?;
    let standby = view.value.standby.as_ref()?;
    let lag = Duration::try_from_secs_f64(standby.lag_seconds).unwrap_or_default();
    let point = view
        .span
        .start
        .saturating_sub(Time::try_from(lag.as_micros()).ok()?);
    // A report is true of the storage that the standby had at its point, not of what replaced it.
    let since_the_point = Span {
        start: point,
        end: connection.first_success(),
    };
    let was_destroyed = faults.iter().any(|fault| {
        fault.kind.destroys_storage()
            && fault.node.as_ref() == Some(&standby.host)
            && fault.span.overlaps(since_the_point)
    });
    let is_about_this = connection.export == Export::Frozen && standby.host == connection.host;
    (is_about_this && standby.state != StandbyState::Seeding && !was_destroyed)
        .then_some((point, view))
}

/// Reports each run of `alerts` that lacked the lag alert, though the lag had been over 5 s for at
/// least 2 s.
pub(super) fn check_alerts(disk: &DiskHistory, restores: &Restores, findings: &mut Findings) {
    let is_lagging = |view: &Seen<Disk>| {
        let standby = view.value.standby.as_ref();
        standby.is_some_and(|standby| {
            standby.lag_seconds > 5.0 && standby.state != StandbyState::Seeding
        })
    };
    for silence in disk.lag_alerts.iter().filter(|alert| !alert.value) {
        let from = disk
            .views
            .iter()
            .rposition(|view| view.span.end + 2 * SECOND < silence.span.start);
        let until = disk
            .views
            .iter()
            .position(|view| view.span.start > silence.span.end);
        if let Some(around) = from
            .zip(until)
            .and_then(|(from, until)| disk.views.get(from..=until))
            && around.iter().all(is_lagging)
            && let since = silence.span.start - 2 * SECOND
            && (around.windows(2)).all(|pair| has_stayed_late(&pair[0], &pair[1], since))
            && let [first, .., last] = around
            && !restores.overlap(Span {
                start: first.span.start,
                end: last.span.end,
            })
        {
            let evidence = || format!("{:?} at {:?}", around[0].value.standby, around[0].span);
            findings.add(Breach::AlertMissing, silence.span.end, evidence);
        }
    }
}

/// Whether two views, which both show a lag above 5 s, prove that it was that high all the time between
/// them, from `since` on. The standby may otherwise have caught up and fallen behind again.
///
/// A lag grows no faster than time passes, so the later view bounds what it was before. That does not
/// hold if it has jumped or is unknown, and the views must then be close together.
fn has_stayed_late(earlier: &Seen<Disk>, later: &Seen<Disk>, since: Time) -> bool {
    /// The interface shows a lag that it does not know as at least this.
    const UNKNOWN_SECONDS: f64 = 1e9;
    /// A lag is shown in whole milliseconds.
    const ROUNDING_SECONDS: f64 = 0.002;
    let Some((before, after)) = (earlier.value.standby.as_ref()).zip(later.value.standby.as_ref())
    else {
        return false;
    };
    let seconds_from = |start: Time| later.span.end.saturating_sub(start) as f64 / SECOND as f64;
    let lowest = after.lag_seconds - seconds_from(earlier.span.start.max(since));
    let highest = before.lag_seconds + seconds_from(earlier.span.start) + ROUNDING_SECONDS;
    let is_steady = after.lag_seconds <= highest && after.lag_seconds < UNKNOWN_SECONDS;
    let are_close = later.span.start < earlier.span.end + SECOND;
    before.host == after.host && lowest > 5.0 && (is_steady || are_close)
}
