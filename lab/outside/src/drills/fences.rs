//! Attached guests, and the fencing of one whose host does not hear of that.

use std::{
    sync::atomic::{AtomicBool, Ordering::SeqCst},
    thread,
};

use anyhow::Result;

use crate::{
    faults::Fault,
    guest,
    trial::{HOSTS, Trial, host_besides, pick, sleep_ms},
};

/// Fences a guest, and then moves or promotes the disk under faults. The fence must follow the disk.
pub(super) fn round(trial: &Trial) -> Result<()> {
    let [owner, standby] = trial.hosts_of("db")?;
    let old = host_besides(&[&owner, &standby]);
    let new = host_besides(&[old]);
    with_attached_guest(trial, &["db"], old, || {
        trial.inflict(Fault::CutOffFromControllers, old)?;
        let attachment = trial.insist(&format!("disk attach db --host {new} --force"))?;
        sleep_ms(200..1000);
        let to = host_besides(&[&owner, &standby, old]);
        let line = pick(&[
            "standby promote db",
            &format!("move start db --to {to} --wait"),
        ])
        .to_owned();
        trial.under_faults(&HOSTS, 1500, || trial.command(&line))?;
        Ok(Some(attachment.span.end))
    })?;
    detach(trial, &["db"], new)?;
    trial.await_moves()
}

/// Runs `work` while a guest uses `disks` through attachments to `host`, and keeps reconnecting to them.
/// `work` returns the time from which that guest is fenced, if it is.
pub(super) fn with_attached_guest(
    trial: &Trial,
    disks: &[&str],
    host: &str,
    work: impl FnOnce() -> Result<Option<f64>>,
) -> Result<()> {
    let mut uris = Vec::new();
    for disk in disks {
        let attachment = trial.insist(&format!("disk attach {disk} --host {host}"))?;
        uris.push(attachment.text("nbd_uri").to_owned());
    }
    let is_over = AtomicBool::new(false);
    let stays = || !is_over.load(SeqCst);
    let fenced = thread::scope(|scope| {
        for (disk, uri) in disks.iter().zip(&uris) {
            for writer in 0..guest::WRITERS {
                scope.spawn(move || {
                    while stays() {
                        guest::work(trial, disk, writer, (host, uri), stays);
                    }
                });
            }
        }
        sleep_ms(500..1500);
        let fenced = work();
        // The guest gets some time with every fault ended.
        sleep_ms(1500..2500);
        is_over.store(true, SeqCst);
        fenced
    })?;
    let fences = uris.into_iter().filter_map(|uri| Some((fenced?, uri)));
    trial.record().fences.extend(fences);
    detach(trial, disks, host)
}

/// A disk is not detached from a host through which any guest uses it, so all guests leave that host.
fn detach(trial: &Trial, disks: &[&str], host: &str) -> Result<()> {
    *trial.closed_host.lock() = Some(host.into());
    for disk in disks {
        trial.insist(&format!("disk detach {disk} --host {host}"))?;
    }
    *trial.closed_host.lock() = None;
    Ok(())
}
