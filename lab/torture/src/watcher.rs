//! Samples a standby's reported lag, and reads its whole image straight afterwards.

use std::time::Duration;

use fastrand::Rng;

use crate::{
    history::{Export, Seen},
    session::Session,
    stage::{Stage, Subject, may_fail, sleep_ms},
};

pub(crate) fn watch(stage: &Stage, subject: &Subject, mut random: Rng) {
    // Read again much later, to see that its point stayed frozen.
    let mut lingering: Option<Session> = None;
    while subject.is_in_use() {
        sleep_ms(random.u64(100..700));
        let Some(standby) = stage.view(&subject.name).ok().and_then(|view| view.standby) else {
            continue;
        };
        if standby.lag_seconds > 5.0 {
            note_alerts(stage, &subject.name);
        }
        let timeout = Duration::from_secs(2);
        let Ok(mut session) = Session::open(stage, subject, &standby.host, Export::Frozen, timeout)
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

fn note_alerts(stage: &Stage, disk: &str) {
    if let Seen {
        span,
        value: Ok(alerts),
    } = stage.ask(|cli| cli.alerts())
    {
        let mut about_lag = alerts.iter().filter(|alert| alert.kind == "standby_lag");
        let value = about_lag.any(|alert| alert.disk.as_deref() == Some(disk));
        stage.record(disk, |history| {
            history.lag_alerts.push(Seen { span, value })
        });
    }
}
