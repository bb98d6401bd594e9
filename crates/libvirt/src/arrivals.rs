//! Looks after a domain that a migration has brought here, for as long as it lacks its disks.
//!
//! Invariant: such a guest runs only until this service has seen it, and one that the service has paused is resumed once
//! this host holds its disks. A file in the run directory says so, in case the service restarts in between.
//!
//! Say that the last reply of a plain `virsh migrate` is lost. The guest runs here, and its source will resume too. A
//! second later it has no disks yet, so it is paused. The source then says that it has kept its guest, and the controller
//! has this one removed. Had the source only been slow, the handover would have come, and the guest been resumed.
//!
//! None of that needs a controller. The hook notes each arrival, and while no controller answers, the service tries a
//! read in the guest's name through this host's agent. The disk's owner answers that only after the handover.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use tidewater_api::libvirt::{Arriving, DomainState, Orders, Stamp, TRIAL_EXPORTS};
use tidewater_device::Request;
use tidewater_nbd::Client;
use tidewater_transport::Security;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};

use crate::config::Host;
use crate::marks::{Mark, names_in, read_json};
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
/// After this long without a report that was taken, the orders are not expected to bring a handover.
const CONTACT_TIMEOUT: Duration = Duration::from_secs(5);
/// How long the note of an arrival outlasts a domain that libvirt does not list. It is a judgement.
const NOTE_LIFETIME: Duration = Duration::from_secs(60);
/// A read that a disk's owner answers only for its holder.
const HOLDERS_READ: Request = Request::Read {
    offset: 4096,
    length: 512,
};

fn notes(host: &Host) -> PathBuf {
    host.run_dir.join("without-disks")
}

/// Notes that a migration is about to bring `vm` here, to the successors in `stamp`.
pub(crate) fn note(host: &Host, vm: &str, stamp: &Stamp) -> Outcome<()> {
    let write = || {
        fs::create_dir_all(notes(host))?;
        fs::write(notes(host).join(vm), serde_json::to_vec(stamp)?)
    };
    write().map_err(|why| format!("cannot write in {}: {why}", notes(host).display()))
}

/// Forgets the arrival of `vm`, because it has its disks or has ended.
pub(crate) fn forget(host: &Host, vm: &str) {
    let _absent = fs::remove_file(notes(host).join(vm));
}

/// Whether the successors in `stamp` are served their disks, unless this host's agent cannot say.
async fn is_served(host: &Host, stamp: &Stamp) -> Option<bool> {
    for (disk, name) in stamp {
        let socket = host.vhost_dir.join(format!("{disk}.nbd"));
        let (number, socket) = (name.run.attachment, socket.display());
        let uri = format!("nbd+unix:///{TRIAL_EXPORTS}{disk}/{number}?socket={socket}");
        let client = timeout(ANSWER_TIMEOUT, Client::connect(&uri, &Security::insecure())).await;
        let client = client.ok()?.ok()?;
        let read = timeout(HANDOVER_TIME, client.execute(HOLDERS_READ)).await;
        if !matches!(read, Ok(Ok(_))) {
            return Some(false);
        }
    }
    (!stamp.is_empty()).then_some(true)
}

/// Runs one task for each such domain, since libvirt may hold a command about one for a long time.
pub(crate) async fn keep_watching(service: &Arc<Service>) {
    let mut orders = service.orders.subscribe();
    let mut tasks = BTreeMap::<String, JoinHandle<()>>::new();
    let mut changed = Ok(());
    while changed.is_ok() {
        tasks.retain(|_, task| !task.is_finished());
        let arriving = Vec::from_iter(orders.borrow_and_update().arriving.keys().cloned());
        let noted = [directory(service), notes(&service.config.host)].map(|it| names_in(&it));
        for vm in arriving.into_iter().chain(noted.concat()) {
            let watch = |vm: &String| tokio::spawn(watch(Arc::clone(service), vm.clone()));
            tasks.entry(vm).or_insert_with_key(watch);
        }
        // A task may have been on its way out as its domain was named again.
        changed = (timeout(LOOK_INTERVAL, orders.changed()).await).unwrap_or(Ok(()));
    }
}

fn directory(service: &Service) -> PathBuf {
    service.config.host.run_dir.join("paused")
}

async fn watch(service: Arc<Service>, vm: String) {
    let mut arrival = Arrival {
        paused: Mark(directory(&service).join(&vm)),
        service,
        vm,
        running_since: None,
    };
    while arrival.standing().is_some()
        || arrival.successors().is_some()
        || arrival.paused.is_set() == Ok(true)
    {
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

    /// The stamp that the hook has noted, until this host is known to have been handed those disks.
    fn successors(&self) -> Option<Stamp> {
        let host = &self.service.config.host;
        let stamp: Stamp = read_json(&notes(host).join(&self.vm)).ok()??;
        let latest = &self.service.orders.borrow().latest;
        if (stamp.iter()).any(|(disk, own)| {
            (latest.get(disk))
                .is_some_and(|it| it.disk == own.disk && it.run.attachment >= own.run.attachment)
        }) {
            forget(host, &self.vm);
            return None;
        }
        Some(stamp)
    }

    /// Asks this host's agent whether the guest has its disks.
    async fn ask_agent(&self) -> Option<bool> {
        is_served(&self.service.config.host, &self.successors()?).await
    }

    /// Whether the running guest with this `id` lacks its disks now.
    async fn lacks_disks(&self, virsh: &Virsh, id: u64) -> Outcome<bool> {
        let silence = match self.confirm(virsh, id).await {
            Ok(standing) => return Ok(standing.is_some()),
            Err(silence) => silence,
        };
        let is_served = self.ask_agent().await.ok_or(silence)?;
        if is_served {
            forget(&self.service.config.host, &self.vm);
        }
        Ok(!is_served && self.is_same(virsh, id).await?)
    }

    async fn resume(&self, virsh: &Virsh) -> Outcome<()> {
        (virsh.run_for_long(&["resume", "--domain", &self.vm], "")).await?;
        self.service.survey_due.notify_one();
        forget(&self.service.config.host, &self.vm);
        self.paused.clear()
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
            // The hook has missed that end, or the domain is about to be listed.
            let host = &self.service.config.host;
            let noted_at = fs::metadata(notes(host).join(vm)).and_then(|it| it.modified());
            if noted_at.is_ok_and(|at| at.elapsed().is_ok_and(|age| age > NOTE_LIFETIME)) {
                forget(host, vm);
            }
            return self.paused.clear();
        };
        let note = fs::read_to_string(&self.paused.0);
        let is_paused_here = note.is_ok_and(|note| note.trim() == id.to_string());
        if is_paused_here
            && state == DomainState::Paused
            && self.service.silence() > CONTACT_TIMEOUT
            && self.ask_agent().await == Some(true)
        {
            return self.resume(&virsh).await;
        }
        let standing = orders.arriving.get(vm);
        match (standing, state) {
            (_, DomainState::Running) if standing.is_some() || self.successors().is_some() => {
                let since = *self.running_since.get_or_insert_with(Instant::now);
                if since.elapsed() >= HANDOVER_TIME && self.lacks_disks(&virsh, id).await? {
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
                    self.resume(&virsh).await?;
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
        let is_same = self.is_same(virsh, id).await?;
        Ok(arriving.remove(&self.vm).filter(|_| is_same))
    }

    async fn is_same(&self, virsh: &Virsh, id: u64) -> Outcome<bool> {
        Ok((virsh.list().await?.get(&self.vm)).is_some_and(|it| it.id == Some(id)))
    }
}
