//! What a host keeps about memory that is on its way from one hypervisor to the next.
//!
//! | file | from | until |
//! | --- | --- | --- |
//! | `arrivals/VM` in the run directory | the admission of a migration or a restore | its hypervisor has started |
//! | `handovers/VM` in the state directory | a guest has migrated away or been restored | a controller has answered |
//! | `saved/VM` there | a guest has been ended in order to save its memory | the domain next starts |
//! | `saved-to-file/VM` there | the same, if that was no managed save | the next managed save |
//! | `unloaded/VM` there | a restore has been given its disks before it has loaded its memory | the domain next starts |
//! | `trusted/VM` there | an operator vouches for saved memory | the domain next starts, leaves or arrives |

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewater_api::libvirt::{Handover, Orders, SavedMemory, Stamp};
use tidewater_api::{Client, ClientError};
use tokio::time::{sleep, timeout};

use crate::config::Host;
use crate::marks::{Mark, names_in, read_json, write_json};
use crate::service::Service;
use crate::stamps;
use crate::virsh::Outcome;
use crate::xml::DomainXml;

pub(crate) const MANAGED_SAVE_DIRECTORY: &str = "/var/lib/libvirt/qemu/save";
/// How long the hook holds libvirt up for a handover, before it leaves that to the service.
const PATIENCE: Duration = Duration::from_secs(2);
/// How long it waits for a controller after a restore has failed. This outlasts an election.
const FAILURE_PATIENCE: Duration = Duration::from_secs(10);
/// How often the service looks for such handovers. A guest is waiting for each.
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// A migration or a restore that has been admitted. libvirt starts its hypervisor just as it does for a boot, and a
/// stamp alone does not tell the two apart, because an operator may define a domain from a running one's XML.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Arrival {
    /// The runs of its successors.
    pub stamp: Stamp,
    /// What a restore has yet to send.
    pub handover: Option<Handover>,
    /// The stamp that the memory came with.
    #[serde(default, skip_serializing_if = "Stamp::is_empty")]
    pub memory: Stamp,
}

impl Arrival {
    pub(crate) fn note(&self, host: &Host, vm: &str) -> Outcome<()> {
        let directory = host.run_dir.join("arrivals");
        let write = || {
            fs::create_dir_all(&directory)?;
            fs::write(directory.join(vm), serde_json::to_vec(self)?)
        };
        write().map_err(|why| format!("cannot write in {}: {why}", directory.display()))
    }

    /// Removes and returns the note of the arrival that has this `stamp`.
    pub(crate) fn take(host: &Host, vm: &str, stamp: &Stamp) -> Option<Self> {
        let path = host.run_dir.join("arrivals").join(vm);
        let noted = read_json::<Self>(&path).ok()?;
        noted.filter(|it| it.stamp == *stamp && fs::remove_file(&path).is_ok())
    }
}

/// Saved memory whose restore has been given the disks, and whose guest has not run. QEMU writes nothing until it has
/// loaded the memory, so that is as good for the runs of this restore as it was for its own.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Unloaded {
    /// The stamp in the memory.
    pub memory: Stamp,
    /// The runs that the restore was to have.
    pub successors: Stamp,
    /// The disks' latest runs when its hypervisor had ended. That may never have connected, and another process would
    /// then get its run. This is empty if no controller could say, and only an operator's word then restores the memory.
    pub latest: Stamp,
}

impl Unloaded {
    pub(crate) fn read(host: &Host, vm: &str) -> Option<Self> {
        read_json(&host.state_dir.join("unloaded").join(vm)).ok()?
    }

    pub(crate) fn note(&self, host: &Host, vm: &str) -> Outcome<()> {
        write_json(host, &host.state_dir.join("unloaded"), vm, self)
    }

    /// Forgets the note, because a guest of `vm` is about to run.
    pub(crate) fn forget(host: &Host, vm: &str) -> Outcome<()> {
        let mark = Mark(host.state_dir.join("unloaded").join(vm));
        if mark.is_set()? { mark.clear() } else { Ok(()) }
    }

    /// Notes the runs that the failed restore has left behind.
    pub(crate) async fn note_failure(
        mut self,
        host: &Host,
        client: Client,
        vm: &str,
    ) -> Outcome<()> {
        let orders = timeout(FAILURE_PATIENCE, client.libvirt_orders(&host.name, None)).await;
        let orders = orders.map_err(|_| "no controller has answered")?;
        self.latest = orders.map_err(|why| why.to_string())?.latest;
        self.latest.retain(|disk, latest| {
            let mut first = *latest;
            first.run.count = latest.run.count.max(1);
            self.successors.get(disk) == Some(&first)
        });
        self.note(host, vm)
    }
}

/// Notes that the guest of `vm` has stopped for good at the memory that has just been saved. A snapshot of a guest
/// that runs on has the same stamp as its later state.
pub(crate) fn note_save(host: &Host, vm: &str, stamp: &Stamp) -> Outcome<()> {
    match fs::exists(format!("{MANAGED_SAVE_DIRECTORY}/{vm}.save")) {
        Ok(false) => saved_to_file(host, vm).set("")?,
        _ => saved_to_file(host, vm).clear()?,
    }
    write_json(host, &host.state_dir.join("saved"), vm, stamp)
}

fn saved_to_file(host: &Host, vm: &str) -> Mark {
    Mark(host.state_dir.join("saved-to-file").join(vm))
}

/// Like [`has_good_memory`], unless libvirt manages that memory, and so knows whether it has been discarded.
pub(crate) fn has_memory_in_file(host: &Host, vm: &str, orders: &Orders) -> bool {
    saved_to_file(host, vm).is_set() == Ok(true) && has_good_memory(host, vm, orders)
}

/// The stamp of the memory of `vm` that was saved last, unless a guest has started on this host since.
pub(crate) fn unused_save(host: &Host, vm: &str) -> Option<Stamp> {
    read_json(&host.state_dir.join("saved").join(vm)).ok()?
}

/// What this host knows of the memory of `vm` that was saved with this `xml`.
pub(crate) fn saved_memory(host: &Host, vm: &str, xml: &DomainXml) -> Option<SavedMemory> {
    if trust(host, vm).is_set() == Ok(true) {
        return Some(SavedMemory::Trusted);
    }
    let plugged = |stamp: Stamp| stamps::of_plugged_disks(&stamp, xml);
    (plugged(unused_save(host, vm)?) == plugged(stamps::read(&xml.text)))
        .then_some(SavedMemory::Final)
}

/// Whether a boot of `vm` would outdate saved memory that is still good, given the runs in this host's `orders`.
pub(crate) fn has_good_memory(host: &Host, vm: &str, orders: &Orders) -> bool {
    unused_save(host, vm).is_some_and(|stamp| {
        stamp.iter().all(|(disk, run)| {
            let oldest = orders.last_written.get(disk);
            (orders.latest.get(disk))
                .is_some_and(|latest| (oldest.unwrap_or(latest)..=latest).contains(&run))
        })
    })
}

/// Forgets the saved memory of `vm`, whose guest is about to run.
pub(crate) fn use_up(host: &Host, vm: &str) -> Outcome<()> {
    end_trust(host, vm)?;
    Mark(host.state_dir.join("saved").join(vm)).clear()
}

/// An operator's word holds only until the VM has started, which it may have once it has been elsewhere.
pub(crate) fn end_trust(host: &Host, vm: &str) -> Outcome<()> {
    trust(host, vm).clear()
}

fn trust(host: &Host, vm: &str) -> Mark {
    Mark(host.state_dir.join("trusted").join(vm))
}

/// Sends `handover`, or leaves it for the service. Fails if it is refused, or can be neither sent nor left.
pub(crate) async fn send(host: &Host, client: Outcome<Client>, handover: &Handover) -> Outcome<()> {
    let answer = async {
        let client = client.map_err(ClientError::Unknown)?;
        client.hand_domain_over(&host.name, handover).await
    };
    match timeout(PATIENCE, answer).await {
        Ok(Err(ClientError::Unknown(_))) | Err(_) => {
            write_json(host, &pending(host), &handover.vm, handover)
        }
        Ok(answer) => answer.map_err(|refusal| refusal.to_string()),
    }
}

/// Sends the handover that the hook has left for `vm`, if there is one. Fails unless it has got its answer.
pub(crate) async fn deliver(host: &Host, client: &Client, vm: &str) -> Outcome<()> {
    let path = pending(host).join(vm);
    let Some(handover) = read_json::<Handover>(&path)? else {
        return Ok(());
    };
    match client.hand_domain_over(&host.name, &handover).await {
        Err(ClientError::Unknown(why)) => return Err(why),
        Err(refusal) => tracing::warn!(vm, %refusal, "a handover is no longer wanted"),
        Ok(()) => tracing::info!(vm, "the disks have been handed over"),
    }
    match read_json(&path)? == Some(handover) {
        true => Mark(path).clear(),
        false => Ok(()),
    }
}

/// Sends the handovers that the hook leaves, for as long as the service runs.
pub(crate) async fn keep_delivering(service: &Service) {
    let host = &service.config.host;
    loop {
        for vm in names_in(&pending(host)) {
            if let Err(error) = deliver(host, &service.client, &vm).await {
                tracing::debug!(vm, error, "a handover has yet to be answered");
            }
        }
        sleep(RETRY_INTERVAL).await;
    }
}

fn pending(host: &Host) -> PathBuf {
    host.state_dir.join("handovers")
}
