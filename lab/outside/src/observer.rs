//! The clients that only look: at what the controllers say, and at the standbys' exports.

use anyhow::{Context, Result, ensure};
use tidewater_rig::{Disk, Role, StandbyState};

use crate::{
    Claim,
    record::{Floor, Image},
    session::Session,
    trial::{Trial, pick, sleep_ms},
};

/// The alert must fire within 2 s of the lag passing 5 s.
const ALERTED_LAG_SECONDS: f64 = 7.0;

/// Keeps asking each controller about the disks, the moves and the alerts.
pub(crate) fn watch_controllers(trial: &Trial) {
    let controllers = Vec::from_iter(trial.cluster.with_role(Role::Controller));
    while trial.is_running() {
        let cli = trial
            .quick_cli()
            .through(pick(&controllers).listen_address());
        let start = trial.now();
        let (before, alerts, after) = (trial.views(&cli), cli.alerts(), trial.views(&cli));
        let lag = |disk: &Disk| {
            let standby = disk.standby.as_ref();
            let standby = standby.filter(|it| it.state != StandbyState::Seeding);
            standby.map_or(0.0, |it| it.lag_seconds)
        };
        for (earlier, later) in before.iter().zip(&after) {
            // A lag that has only grown was above the limit while the alerts were listed.
            let is_overdue = earlier.name == later.name
                && (ALERTED_LAG_SECONDS..lag(later)).contains(&lag(earlier));
            if is_overdue && let Ok(alerts) = &alerts {
                let mut named = alerts.iter().filter(|it| it.kind == "standby_lag");
                let fires = named.any(|it| it.disk.as_ref() == Some(&later.name));
                trial.test(Claim::LagRaisesAnAlert, fires, || {
                    format!("at {start:.3}, {:?} with {alerts:?}", earlier.standby)
                });
            }
        }
        let start = trial.now();
        let moves = cli.moves().unwrap_or_default().into_iter();
        let span = trial.since(start);
        trial.record().moves.extend(moves.map(|job| (span, job)));
        sleep_ms(100..400);
    }
}

/// Keeps reading the standby of `disk` whole, just after asking for its lag.
pub(crate) fn watch_standby(trial: &Trial, disk: &str) {
    while trial.is_running() {
        // A standby that cannot be read now is tried again.
        read_standby(trial, disk).ok();
        sleep_ms(300..1500);
    }
}

/// Records the standby's point, with the lag that was reported just before it was opened.
pub(crate) fn read_standby(trial: &Trial, disk: &str) -> Result<()> {
    let image = read_point(trial, disk)?;
    trial.record().images.push(image);
    Ok(())
}

/// Records the standbys of `disks` as one image. Those of a VM show one instant once their streams have stopped.
pub(crate) fn read_stopped_standbys(trial: &Trial, disks: &[&str]) -> Result<()> {
    let mut image = read_point(trial, disks[0])?;
    for disk in &disks[1..] {
        let other = read_point(trial, disk)?;
        image.disks.extend(other.disks);
        (image.claim, image.floor) = (Claim::VmPointIsCommon, Floor::None);
    }
    trial.record().images.push(image);
    Ok(())
}

fn read_point(trial: &Trial, disk: &str) -> Result<Image> {
    let asked = trial.now();
    let view = trial.view(disk)?;
    let standby = view.standby.context("the disk has no standby")?;
    ensure!(trial.admits_guests(&standby.host), "its host is closed");
    let uri = trial.cluster.node(&standby.host).copy_uri(disk);
    let mut session = Session::open(trial, disk, &standby.host, &uri)?;
    let opened = trial.now();
    ensure!(session.is_read_only(), "the standby has been promoted");
    let stamps = session.read_all()?;
    drop(session);
    // The lag is that of the copy which was read only if the disk has kept its owner and its standby.
    let is_same = trial.view(disk).is_ok_and(|now| {
        now.epoch == view.epoch && now.standby.is_some_and(|it| it.host == standby.host)
    });
    let has_lag = is_same
        && standby.state != StandbyState::Seeding
        && !trial.has_lost_storage_since(&standby.host, asked);
    Ok(Image {
        claim: Claim::StandbyIsAPoint,
        origin: format!("{uri}, opened at {opened:.3}, after {asked:.3} showed {standby:?}"),
        disks: [(disk.into(), stamps)].into(),
        floor: match has_lag {
            true => Floor::Lag(asked - standby.lag_seconds),
            false => Floor::None,
        },
        ceiling: opened,
    })
}
