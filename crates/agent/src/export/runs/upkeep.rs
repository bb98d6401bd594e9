//! Keeps the runs in each attached disk's record in line with the processes on this host.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use tidewater_ownership::{Attachment, Change, DiskRecord};
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use super::processes::has_exited;
use super::{LOOK_INTERVAL_MAX, Runs, is_connected};
use crate::context::Backoff;
use crate::host::Host;

/// Runs one task for each disk that the orders attach to this host.
pub(crate) async fn keep_runs(host: Arc<Host>) {
    let mut orders = host.has_orders.subscribe();
    let mut tasks = HashMap::new();
    loop {
        let attached = host.attached.lock().clone();
        tasks.retain(|id, _| attached.contains_key(id));
        (host.runs.lock()).retain(|_, runs| Arc::strong_count(runs) > 1);
        for known in attached.values().filter_map(|it| it.cached_record()) {
            tasks.entry(known.record.id).or_insert_with(|| {
                let keeping = Runs::of(&host, known).keep(Arc::clone(&host));
                AbortOnDropHandle::new(tokio::spawn(keeping))
            });
        }
        orders.changed().await.expect("the host keeps the sender");
    }
}

impl Runs {
    async fn keep(self: Arc<Self>, host: Arc<Host>) {
        let mut orders = host.has_orders.subscribe();
        let mut backoff = Backoff::up_to(10 * LOOK_INTERVAL_MAX);
        let mut learned = None;
        loop {
            let record = self.cached_record(&host).record;
            if !(learned.replace(Arc::clone(&record))).is_some_and(|it| Arc::ptr_eq(&it, &record)) {
                host.guest_list.learn(&record, host.context.name());
            }
            if let Some(change) = self.due_change(&host, &record) {
                // The next round judges by the record, whatever the answer was.
                self.ask(&host, change).await.ok();
                backoff.pause().await;
                continue;
            }
            backoff = Backoff::up_to(10 * LOOK_INTERVAL_MAX);
            let is_awaiting_exit = self.unconnected(&host, &record).next().is_some();
            tokio::select! {
                () = self.changed.notified() => {}
                _ = orders.changed() => {}
                () = sleep(LOOK_INTERVAL_MAX), if is_awaiting_exit => {}
            }
        }
    }

    /// The attachments to this host that have a local process with no connection.
    fn unconnected<'a>(
        &'a self,
        host: &'a Host,
        record: &'a DiskRecord,
    ) -> impl Iterator<Item = &'a Attachment> {
        record.attachments.live().iter().filter(|it| {
            let process = it.process().filter(|_| it.has_local_process());
            it.host == *host.context.name()
                && process.is_some_and(|process| !is_connected(&self.users.lock(), process))
        })
    }

    /// Returns the change that ends a run whose process has gone.
    pub(super) fn due_end(&self, host: &Host, record: &DiskRecord) -> Option<Change> {
        let mut unconnected = self.unconnected(host, record);
        let ended = unconnected.find(|it| it.process().is_some_and(has_exited))?;
        let (run, process) = (ended.run(), ended.process()?);
        let last_stop = host.guest_list.last_stop(record, run, process);
        let host = host.context.name().clone();
        Some(match last_stop {
            Some(last_stop) => Change::EndRunAt {
                host,
                run,
                last_stop,
            },
            None => Change::EndRun { host, run },
        })
    }

    /// Returns a change that `record` needs.
    fn due_change(&self, host: &Host, record: &DiskRecord) -> Option<Change> {
        let (here, list) = (host.context.name(), &record.attachments);
        if let Some(change) = due_reliance(host, record).or_else(|| self.due_end(host, record)) {
            return Some(change);
        }
        let mut users = self.users.lock();
        users.retain(|it| it.is_connected() || !list.is_fenced(it.run.attachment));
        let holder = (users.iter()).find(|it| list.holder().map(Attachment::run) == Some(it.run));
        let size_bytes = holder.map_or(0, |it| it.told_size_bytes.load(Ordering::SeqCst));
        if record.told_size_bytes.is_some_and(|it| it < size_bytes) {
            let host = here.clone();
            return Some(Change::NoteToldSize { host, size_bytes });
        }
        let forgotten = (users.iter()).find(|it| list.has_forgotten(it.run) && it.is_in_sight())?;
        Some(Change::Bind {
            host: here.clone(),
            run: forgotten.run,
            process: forgotten.process,
        })
    }
}

/// Returns the change that tells a later successor what the holder's guest relies on. Only a loss or a refusal needs one.
fn due_reliance(host: &Host, record: &DiskRecord) -> Option<Change> {
    let holder = (record.attachments.holder()).filter(|it| it.host == *host.context.name())?;
    let (run, process) = (holder.run(), holder.process()?);
    let reliance =
        (host.guest_list.borrow().get(record, run, process))?.reliance_to_hand_over(record)?;
    let is_due = reliance != record.reliance;
    let host = holder.host.clone();
    is_due.then_some(Change::NoteReliance {
        host,
        run,
        reliance,
    })
}
