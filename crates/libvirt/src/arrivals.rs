//! Looks after a domain that a migration has brought here, for as long as it lacks its disks.
//!
//! Invariant: such a guest runs only until this service has seen it, and one that the service has paused is resumed once
//! this host holds its disks. A file in the run directory says so, in case the service restarts in between.
//!
//! Say that the last reply of a plain `virsh migrate` is lost. The guest runs here, and its source will resume too. A
//! second later it has no disks yet, so it is paused. The source then says that it has kept its guest, and the controller
//! has this one removed. Had the source only been slow, the handover would have come, and the guest been resumed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidewater_api::libvirt::{Arriving, DomainState, Orders};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};

use crate::marks::{Mark, names_in};
use crate::service::Service;
use crate::tasks::is_incoming;
use crate::virsh::{Outcome, Virsh};

/// How often such a domain is looked at. It is a judgement.
const LOOK_INTERVAL: Duration = Duration::from_millis(500);
/// A guest that has arrived soundly runs without its disks while its source's hypervisor ends. It is left alone for this
/// long, which spares nearly all of those a second pause.
const HANDOVER_TIME: Duration = Duration::from_secs(1);
/// How long a controller has to confirm the orders.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

/// Runs one task for each such domain, since libvirt may hold a command about one for a long time.
pub(crate) async fn keep_watching(service: &Arc<Service>) {
    let mut orders = service.orders.subscribe();
    let mut tasks = BTreeMap::<String, JoinHandle<()>>::new();
    let mut changed = orders.changed().await;
    while changed.is_ok() {
        tasks.retain(|_, task| !task.is_finished());
        let arriving = Vec::from_iter(orders.borrow_and_update().arriving.keys().cloned());
        for vm in arriving.into_iter().chain(names_in(&directory(service))) {
            let watch = |vm: &String| tokio::spawn(watch(Arc::clone(service), vm.clone()));
            tasks.entry(vm).or_insert_with_key(watch);
        }
        // A task may have been on its way out as its domain was named again.
        changed = (timeout(LOOK_INTERVAL, orders.changed()).await).unwrap_or(Ok(()));
    }
}

fn directory(service: &Service) -> std::path::PathBuf {
    service.config.host.run_dir.join("paused")
}

async fn watch(service: Arc<Service>, vm: String) {
    let mut arrival = Arrival {
        paused: Mark(directory(&service).join(&vm)),
        service,
        vm,
        running_since: None,
    };
    while arrival.standing().is_some() || arrival.paused.is_set() == Ok(true) {
        if let Err(error) = arrival.look().await {
            tracing::debug!(
                vm = arrival.vm,
                error,
                "cannot look after a domain that lacks its disks"
            );
        }
        let mut orders = arrival.service.orders.subscribe();
        match arrival.paused.is_set() {
            Ok(true) => drop(timeout(LOOK_INTERVAL, orders.changed()).await),
            _ => sleep(LOOK_INTERVAL).await,
        }
    }
}

struct Arrival {
    service: Arc<Service>,
    vm: String,
    /// It holds the id that libvirt gave the domain as it started, if this service has paused that.
    paused: Mark,
    running_since: Option<Instant>,
}

impl Arrival {
    fn standing(&self) -> Option<Arriving> {
        self.service.orders.borrow().arriving.get(&self.vm).copied()
    }

    async fn look(&mut self) -> Outcome<()> {
        let (vm, orders) = (&self.vm, self.service.orders.borrow().clone());
        // Reading the domain would tell it from a namesake better, but libvirt holds that up while it waits for memory.
        let identity = orders.identities.get(vm).cloned().unwrap_or_default();
        let virsh = match &identity.uuid {
            Some(uuid) => self.service.virsh.about(vm, Some(uuid)),
            None => self.service.virsh.clone(),
        };
        let listed = virsh.list().await?.remove(vm);
        let Some((id, state)) = listed.and_then(|it| Some((it.id?, it.state))) else {
            self.running_since = None;
            return self.paused.clear();
        };
        let note = std::fs::read_to_string(&self.paused.0);
        let is_paused_here = note.is_ok_and(|note| note.trim() == id.to_string());
        match (orders.arriving.get(vm), state) {
            (Some(_), DomainState::Running) => {
                let since = *self.running_since.get_or_insert_with(Instant::now);
                if since.elapsed() >= HANDOVER_TIME && self.confirm(&virsh, id).await?.is_some() {
                    tracing::warn!(
                        vm,
                        "pausing a guest that has arrived, and has not been handed its disks"
                    );
                    self.paused.set(&id.to_string())?;
                    virsh.run_for_long(&["suspend", "--domain", vm], "").await?;
                }
            }
            // Its source has given the migration up, but a tunnel's end does not reach the hypervisor.
            (Some(Arriving::InVain), _) if !is_paused_here => {
                if is_incoming(&virsh, vm).await?
                    && self.confirm(&virsh, id).await? == Some(Arriving::InVain)
                {
                    tracing::warn!(
                        vm,
                        "ending a hypervisor that waits for a migration which has failed"
                    );
                    virsh.on(vm, "destroy", &[]).await?;
                    self.service.survey_due.notify_one();
                }
            }
            (Some(_), _) => {}
            (None, DomainState::Paused) if is_paused_here => {
                if identity
                    .disks
                    .iter()
                    .any(|disk| orders.latest.contains_key(disk))
                {
                    virsh.run_for_long(&["resume", "--domain", vm], "").await?;
                    self.service.survey_due.notify_one();
                    self.paused.clear()?;
                }
            }
            (None, _) => self.paused.clear()?,
        }
        Ok(())
    }

    /// Asks a controller how the domain with this `id` stands, because the orders may be from before a handover.
    async fn confirm(&self, virsh: &Virsh, id: u64) -> Outcome<Option<Arriving>> {
        let asked = (self.service.client).libvirt_orders(&self.service.config.host.name, None);
        let answer =
            (timeout(ANSWER_TIMEOUT, asked).await).map_err(|_| "no controller has answered")?;
        let Orders { mut arriving, .. } = answer.map_err(|why| why.to_string())?;
        let is_same = virsh
            .list()
            .await?
            .get(&self.vm)
            .is_some_and(|it| it.id == Some(id));
        Ok(arriving.remove(&self.vm).filter(|_| is_same))
    }
}
