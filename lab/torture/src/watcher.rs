//! Samples a standby's reported lag, and reads its whole image straight afterwards.

use std::time::{Duration, Instant};

use fastrand::Rng;
use tidewater_rig::StandbyState;

use crate::{
    harness::{Harness, Subject, may_fail, sleep_ms},
    history::{Export, Seen},
    session::Session,
};

/// Samples the disk's standby until the disk is retired.
pub(crate) fn watch(harness: &Harness, subject: &Subject, mut random: Rng) {
    // This connection is read again much later, to check that it still shows the same recovery
    // point.
    let mut lingering: Option<Session> = None;
    while subject.is_in_use() {
        sleep_ms(random.u64(100..700));
        lingering.take_if(|session| session.must_leave());
        let Some(standby) = harness
            .view(&subject.name)
            .ok()
            .and_then(|view| view.standby)
        else {
            continue;
        };
        if standby.lag_seconds > 5.0 {
            await_alert(harness, &subject.name);
        }
        let timeout = Duration::from_secs(2);
        let Ok(mut session) =
            Session::open(harness, subject, &standby.host, Export::Frozen, timeout)
        else {
            continue;
        };
        if session.read_all().is_ok()
            && random.u8(..4) == 0
            && let Some(mut earlier) = lingering.replace(session)
        {
            // It may have been disconnected, which is allowed.
            may_fail(earlier.read_all());
        }
    }
}

/// Records `alerts` with a view straight afterwards. While the alert is missing and the lag stays high, it
/// does so again and again, until the alert's 2 s are well over. The checker then has views that are
/// close enough together to prove a late alert.
fn await_alert(harness: &Harness, disk: &str) {
    let deadline = Instant::now() + Duration::from_secs(3);
    loop {
        let is_firing = note_alerts(harness, disk);
        let standby = harness.view(disk).ok().and_then(|view| view.standby);
        let is_late = standby.is_some_and(|standby| {
            standby.lag_seconds > 5.0 && standby.state != StandbyState::Seeding
        });
        if is_firing || !is_late || Instant::now() > deadline {
            return;
        }
        sleep_ms(100);
    }
}

/// Records whether the disk's lag alert is firing, and returns true if it is known to be.
fn note_alerts(harness: &Harness, disk: &str) -> bool {
    let Seen {
        span,
        value: Ok(alerts),
    } = harness.ask(|cli| cli.alerts())
    else {
        return false;
    };
    let mut about_lag = alerts.iter().filter(|alert| alert.kind == "standby_lag");
    let value = about_lag.any(|alert| alert.disk.as_deref() == Some(disk));
    harness.record(disk, |history| {
        history.lag_alerts.push(Seen { span, value })
    });
    value
}
