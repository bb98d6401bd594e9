//! Takes a standby back to its VM's common point, before it may claim its disk.

use std::sync::Arc;
use std::time::Duration;

use tidewater_ownership::{CutId, DiskRecord};
use tidewater_volume::{crash, unblock};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::CopyTask;
use crate::copy::handle::LocalCopy;

const WORK: &str = "go back to the VM's common point";
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

impl CopyTask {
    /// Starts or ends that work, as `record` says. Returns whether the copy must not act on the record otherwise.
    pub(super) async fn reconcile_rewind(&mut self, record: &Arc<DiskRecord>) -> bool {
        let is_due = record.owner.copy == self.copy.id()
            && record.approves_owner(self.copy.doubt())
            && self.machine.ownership().epochs().won == Default::default();
        let cut = record.rewind_to.filter(|_| is_due);
        if self.rewinding != cut {
            self.inbound.end().await;
            self.rewinding = cut;
            self.copy.clear_error(WORK);
            if let Some(cut) = cut {
                self.copy.reconcile_common_point(record);
                let (copy, record) = (Arc::clone(&self.copy), Arc::clone(record));
                (self.inbound).start_local(|stop| rewind(copy, record, cut, stop));
            }
        }
        cut.is_some()
    }
}

async fn rewind(
    copy: Arc<LocalCopy>,
    record: Arc<DiskRecord>,
    cut: CutId,
    stop: CancellationToken,
) {
    while copy.status.borrow().rewound_to != Some(cut) {
        let (volume, stopped, gaps) = (
            Arc::clone(&copy.volume),
            stop.clone(),
            record.gaps.overruled(),
        );
        let attempt = unblock(move || {
            // From this a restored registry learns of the start.
            (volume.notes()).update(|notes| notes.replicas.gaps = gaps.clone())?;
            // Backlogs from a handoff that failed would miss these writes.
            volume.track_only(&[])?;
            crash::point("standby-before-rewind");
            (volume.replica()).rewind_to(cut, || stopped.is_cancelled())
        });
        let Err(error) = attempt.await else {
            tracing::info!("has gone back to its VM's common point");
            copy.status.send_modify(|it| it.rewound_to = Some(cut));
            copy.clear_error(WORK);
            return copy.context.report_due.notify_one();
        };
        if !stop.is_cancelled() {
            let disk = copy.disk_name();
            let remedy = format!(
                "None of the VM's disks is served meanwhile. If that cannot be mended, `tidewater disk force-start {disk} \
                 --own-point` takes this one as it is, which may not fit the others"
            );
            copy.set_error(WORK, format_args!("{error}. {remedy}"));
        }
        if (stop.run_until_cancelled(sleep(RETRY_INTERVAL)).await).is_none() {
            return;
        }
    }
}
