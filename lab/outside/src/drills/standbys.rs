//! Faults of the streams to standbys, while those are relocated, or their disks are moved or promoted.

use anyhow::Result;

use crate::{
    faults::Fault,
    trial::{Trial, host_besides, pick, sleep_ms},
};

/// Several `disks` are those of the VM `web`.
pub(super) fn round(trial: &Trial, disks: &[&str]) -> Result<()> {
    let [owner, standby] = trial.hosts_of(disks[0])?;
    let third = host_besides(&[&owner, &standby]);
    let line = match (fastrand::u8(..5), disks) {
        (0, [disk]) => format!("move start {disk} --to {third} --wait"),
        (0, _) => format!("vm move web --to {third} --wait"),
        (1, [disk]) => format!("standby promote {disk}"),
        (1, _) => format!("vm protect web --to {third}"),
        (2, _) => {
            // This lasts long enough for the lag to raise its alert, and the next faults meet the catch-up.
            trial.inflict(Fault::CutOffFromHosts, pick(&[&owner, &standby]))?;
            sleep_ms(7000..10_000);
            trial.heal()?;
            "alerts".into()
        }
        _ => "alerts".into(),
    };
    let hosts = [&owner, &owner, &standby, &standby, third];
    trial.under_faults(&hosts, 1500, || trial.command(&line))?;
    trial.await_recovery(disks)?;
    let moves = trial.cluster.cli().moves()?;
    let mut unfinished = moves.iter().filter(|job| !job.state.is_final());
    unfinished.try_for_each(|job| trial.await_move(&job.id).map(drop))
}
