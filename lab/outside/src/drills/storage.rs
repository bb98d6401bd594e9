//! Hosts that return with an old or an empty device, one at a time, in the cases that lose no data.

use anyhow::Result;

use crate::{
    faults::Fault,
    trial::{Trial, host_besides, pick, sleep_ms},
};

/// The victim is the owner of the disk with a sync standby, or the host of either standby. It never owns
/// the other disk, which would then rightly be unavailable.
pub(super) fn round(trial: &Trial, disks: &[&str]) -> Result<()> {
    let [sync_owner, sync_standby] = trial.hosts_of("sync")?;
    let [async_owner, async_standby] = trial.hosts_of("async")?;
    let victim = pick(&[&sync_owner, &sync_owner, &sync_standby, &async_standby]);
    if *victim == async_owner {
        let to = host_besides(&[victim, &async_standby]);
        trial.insist(&format!("move start async --to {to} --wait"))?;
    }
    let save_state = || trial.cluster.node(victim).save_device();
    let saved_state = (fastrand::u8(..3) > 0).then(save_state).transpose()?;
    sleep_ms(1000..9000);
    // Taking the snapshot may have held a standby up.
    trial.await_recovery(disks)?;

    trial.replace_device(victim, saved_state.as_ref())?;
    // The host that could contradict the victim is usually silent when the victim returns.
    let witness = match victim {
        _ if *victim == sync_owner => &sync_standby,
        _ if *victim == sync_standby => &sync_owner,
        _ => &async_owner,
    };
    if fastrand::u8(..4) > 0 && witness != victim {
        trial.inflict(pick(&[Fault::Kill, Fault::Pause, Fault::Isolate]), witness)?;
    }
    if fastrand::u8(..3) == 0 {
        trial.harm_control_plane()?;
    }
    // The victim returns first, and must answer nothing until those who know better are back.
    trial.cluster.node(victim).start()?;
    sleep_ms(2000..9000);
    trial.heal()
}
