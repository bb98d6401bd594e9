//! Samples a standby's reported lag, and reads its whole image straight afterwards.

use std::time::Duration;

use fastrand::Rng;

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
        let Some(standby) = harness
            .view(&subject.name)
            .ok()
            .and_then(|view| view.standby)
        else {
            continue;
        };
        if standby.lag_seconds > 5.0 {
            note_alerts(harness, &subject.name);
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

fn note_alerts(harness: &Harness, disk: &str) {
    if let Seen {
        span,
        value: Ok(alerts),
    } = harness.ask(|cli| cli.alerts())
    {
        let mut about_lag = alerts.iter().filter(|alert| alert.kind == "standby_lag");
        let value = about_lag.any(|alert| alert.disk.as_deref() == Some(disk));
        harness.record(disk, |history| {
            history.lag_alerts.push(Seen { span, value })
        });
    }
}
