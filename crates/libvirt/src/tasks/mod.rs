//! Carries out the tasks in the orders, each once and all at the same time, and cancels those that leave them.

mod ledger;
mod migration;
mod pauses;
mod restart;
mod tunnel;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidewater_api::libvirt::{Task, TaskId, TaskState};
use tokio::time::sleep;
use tokio_util::sync::{CancellationToken, DropGuard};

pub(crate) use self::migration::is_incoming;
use crate::adoption;
use crate::service::Service;
use crate::virsh::{Outcome, Virsh};

/// How long a task that must succeed in the end waits after a failure. It is a judgement.
const RETRY_INTERVAL: Duration = Duration::from_secs(5);

/// One task that is under way.
#[derive(Clone)]
pub(crate) struct Run {
    pub service: Arc<Service>,
    /// The way to libvirt, in which the name in the task stands for no namesake of its VM.
    pub virsh: Virsh,
    id: TaskId,
    /// Fires once the task has left the orders.
    pub cancelled: CancellationToken,
}

/// Follows the orders, for as long as the service runs.
pub(crate) async fn keep_running(service: &Arc<Service>) {
    let mut orders = service.orders.subscribe();
    let mut running = BTreeMap::<TaskId, DropGuard>::new();
    while orders.changed().await.is_ok() {
        let wanted = orders.borrow_and_update().tasks.clone();
        running.retain(|id, _| wanted.contains_key(id));
        (service.tasks).send_modify(|states| states.retain(|id, _| wanted.contains_key(id)));
        for id in wanted.into_keys() {
            running.entry(id).or_insert_with(|| {
                let cancelled = CancellationToken::new();
                let run = Run {
                    service: Arc::clone(service),
                    virsh: service.virsh.clone(),
                    id,
                    cancelled: cancelled.clone(),
                };
                tokio::spawn(run.until_done());
                cancelled.drop_guard()
            });
        }
    }
}

impl Run {
    /// Tells the operator how far the task has got.
    pub(crate) fn show_progress(&self, text: String) {
        self.set_state(TaskState::Running(text));
    }

    /// The task as the latest orders have it, unless it has been cancelled.
    pub(crate) fn task(&self) -> Option<Task> {
        let task = self.service.orders.borrow().tasks.get(&self.id).cloned();
        task.filter(|_| !self.cancelled.is_cancelled())
    }

    fn set_state(&self, state: TaskState) {
        if !self.cancelled.is_cancelled() {
            (self.service.tasks).send_modify(|states| drop(states.insert(self.id, state)));
        }
    }

    async fn until_done(self) {
        // A task that is tried again is read again, because its details may have changed.
        while let Some(task) = self.task() {
            let outcome = match self.about(task.vm()).await {
                Ok(run) => run.carry_out_once(&task).await,
                // An adoption that is done promises that nothing is being copied or switched.
                Err(error) if matches!(task, Task::Adopt { .. } | Task::StopAdoption { .. }) => {
                    self.show_progress(format!("waiting for libvirt: {error}"));
                    sleep(RETRY_INTERVAL).await;
                    continue;
                }
                Err(error) => Err(error),
            };
            match &outcome {
                Ok(_) => tracing::info!(?task, "a task is done"),
                Err(error) => tracing::warn!(?task, error, "a task has failed"),
            }
            // A migration may get no verdict until both of its ends have been asked successfully.
            let must_succeed = matches!(
                task,
                Task::Restart { .. }
                    | Task::Remove { .. }
                    | Task::Settle { .. }
                    | Task::AwaitIdle { .. }
                    | Task::Receive { .. }
            );
            let is_final = outcome.is_ok() || !must_succeed;
            self.set_state(TaskState::Done(outcome));
            self.service.survey_due.notify_one();
            if is_final {
                break;
            }
            sleep(RETRY_INTERVAL).await;
        }
    }

    /// This run, once it knows which domain `vm` stands for.
    async fn about(&self, vm: Option<&str>) -> Outcome<Self> {
        let Some(vm) = vm else {
            return Ok(self.clone());
        };
        let identity = self.service.orders.borrow().identities.get(vm).cloned();
        // Orders that no longer have the identity have dropped the task too.
        let is_ordered = self.task().is_some();
        let mut run = self.clone();
        if let Some(identity) = identity {
            let vhost_dir = &self.service.config.host.vhost_dir;
            run.virsh = self.virsh.recognise(vm, &identity, vhost_dir).await?;
        }
        Ok(is_ordered.then_some(run).ok_or("it was called off")?)
    }

    /// Carries `task` out, unless it would change a domain for the second time.
    async fn carry_out_once(&self, task: &Task) -> Outcome {
        let (Task::Restart { vm, .. } | Task::Remove { vm } | Task::Settle { vm, .. }) = task
        else {
            return self.carry_out(task).await;
        };
        let done = ledger::done(&self.service.config.host, self.id);
        if !done.is_set()? {
            self.carry_out(task).await?;
            if let Err(error) = done.set(vm) {
                tracing::warn!(vm, error, "cannot note that a task is done");
            }
        }
        Ok(String::new())
    }

    async fn carry_out(&self, task: &Task) -> Outcome {
        let virsh = &self.virsh;
        match task {
            // A migration is not simply dropped when it is cancelled, because libvirt must be told.
            Task::Migrate {
                vm,
                to,
                address,
                bytes_per_second,
            } => migration::migrate(self, vm, to, address, *bytes_per_second).await,
            Task::AwaitIdle { vm } => {
                (self.unless_cancelled(migration::await_end(self, vm))).await?;
                migration::judge_end(self, vm).await
            }
            Task::Receive { vm, autostart } => {
                (self.unless_cancelled(migration::receive(self, vm, *autostart))).await
            }
            Task::Settle {
                vm,
                autostart,
                resume,
            } => (self.unless_cancelled(migration::settle(self, vm, *autostart, *resume))).await,
            Task::Restart {
                vm,
                start,
                autostart,
                exports,
            } => {
                let restart = restart::restart(self, vm, *start, *autostart, exports);
                self.unless_cancelled(restart).await
            }
            Task::Survey => Ok(String::new()),
            Task::Inspect { vm } => {
                adoption::inspect(virsh, vm, &self.service.config.host.vhost_dir).await
            }
            Task::Adopt { vm, disks } | Task::StopAdoption { vm, disks } => {
                adoption::adopt(self, vm, disks).await
            }
            Task::Remove { vm } => self.unless_cancelled(restart::remove(self, vm)).await,
        }
    }

    /// Runs `work`, but drops it if the task is cancelled first.
    pub(crate) async fn unless_cancelled(
        &self,
        work: impl Future<Output = Outcome<()>>,
    ) -> Outcome {
        let outcome = self.cancelled.run_until_cancelled(work).await;
        outcome.ok_or("it was called off")?.map(|()| String::new())
    }
}
