//! Keeps a stamp in each running domain, which names the runs that its memory belongs to.
//!
//! libvirt saves and migrates the stamp with the memory. The hook stamps a guest that arrives with its memory. But
//! libvirt lets no hook edit a domain that boots, and calls none for a disk that is plugged in or adopted. So the
//! service adds each run of the domain's own process. A stamp that is late only has memory in a file refused.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_api::libvirt::{Stamp, Task};
use tidewater_ownership::{DiskName, Process, RunName};
use tokio::time::{Instant, sleep, timeout};

use crate::ends;
use crate::metadata::Note;
use crate::service::Service;
use crate::virsh::{Outcome, Virsh};
use crate::xml::DomainXml;

const NOTE: Note = Note {
    namespace: "urn:tidewater:runs",
    name: "runs",
};
/// A word in the stamp of a guest that has been made to arrive paused. It is removed once the guest has been resumed,
/// so a migration that has begun before that brings it along.
const HELD: &str = "held";
/// How long a change of a stamp may hold up the end of a migration. It is a judgement.
const PATIENCE: Duration = Duration::from_secs(1);
/// How often the orders and libvirt's files are looked at.
const WATCH_INTERVAL: Duration = Duration::from_millis(50);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

type Runs = BTreeMap<DiskName, (RunName, Process)>;

/// The stamp in a domain's `xml`. It is empty if there is none.
pub(crate) fn read(xml: &str) -> Stamp {
    let entry = |word: &str| {
        let (disk, run) = word.split_once('=')?;
        disk.parse().ok().zip(run.parse().ok())
    };
    let text = NOTE.read(xml).unwrap_or_default();
    text.split_whitespace().filter_map(entry).collect()
}

/// The part of `stamp` that concerns the disks of the domain `xml`, unless there is none. A stamp goes on naming a disk
/// that has been unplugged.
pub(crate) fn of_plugged_disks(stamp: &Stamp, xml: &DomainXml) -> Stamp {
    let (mut part, disks) = (stamp.clone(), xml.disk_names());
    part.retain(|disk, _| disks.contains(disk) || xml.under_overlays.contains(disk));
    if part.is_empty() { stamp.clone() } else { part }
}

/// The stamp in the stored definition of `vm`. That is never the stamp of a guest which is arriving.
pub(crate) fn stored(vm: &str) -> Stamp {
    read(&ends::definition(vm).unwrap_or_default())
}

/// Returns a domain's `xml` with this `stamp`.
pub(crate) fn put(xml: &str, stamp: &Stamp, is_held: bool) -> Option<String> {
    match is_held {
        true => NOTE.put(xml, &format!("{} {HELD}", text(stamp))),
        false => NOTE.put(xml, &text(stamp)),
    }
}

/// Whether the guest of a domain with this `xml` has arrived paused, and may have yet to be resumed.
pub(crate) fn is_held(xml: &str) -> bool {
    (NOTE.read(xml)).is_some_and(|text| text.split_whitespace().any(|word| word == HELD))
}

/// Notes that the guest of `vm` has been resumed. If that fails, it is noted once the domain is at rest.
pub(crate) async fn end_hold(virsh: &Virsh, vm: &str) {
    if let Ok(xml) = virsh.on(vm, "dumpxml", &[]).await
        && is_held(&xml)
    {
        // libvirt holds this up during a migration onward, whose hook waits for the end of the one before.
        let _late = timeout(PATIENCE, set(virsh, vm, &read(&xml))).await;
    }
}

/// Gives the running domain `vm` this `stamp`.
async fn set(virsh: &Virsh, vm: &str, stamp: &Stamp) -> Outcome {
    let Note { namespace, name } = NOTE;
    let note = format!("<{name}>{}</{name}>", text(stamp));
    let arguments = [namespace, "--live", "--key", name, "--set", &note];
    virsh.on(vm, "metadata", &arguments).await
}

fn text(stamp: &Stamp) -> String {
    Vec::from_iter(stamp.iter().map(|(disk, run)| format!("{disk}={run}"))).join(" ")
}

/// Looks at each running domain whenever it or its runs have changed, for as long as the service runs.
pub(crate) async fn keep_current(service: &Service) {
    // For each domain: what it was stamped from, and when to try again if that has failed.
    let mut seen = BTreeMap::<String, (_, Option<Instant>)>::new();
    loop {
        let active = service.active_domains();
        seen.retain(|vm, _| active.contains_key(vm));
        for (vm, uuid) in active {
            let inputs = (candidates(service, &vm), ends::last_change(&vm));
            let is_current = (seen.get(&vm)).is_some_and(|(known, due)| {
                *known == inputs && due.is_none_or(|due| Instant::now() < due)
            });
            if !is_current && !inputs.0.is_empty() {
                let virsh = service.virsh.about(&vm, uuid.as_deref());
                let failure = refresh(service, &virsh, &vm, &inputs.0).await.err();
                let due = failure.map(|error| {
                    tracing::warn!(vm, error, "cannot stamp a domain");
                    Instant::now() + RETRY_INTERVAL
                });
                seen.insert(vm, (inputs, due));
            }
        }
        sleep(WATCH_INTERVAL).await;
    }
}

/// The runs that may be those of `vm`. There are none while it is in transit, when libvirt would hold up a change.
fn candidates(service: &Service, vm: &str) -> Runs {
    let (orders, hypervisor) = (service.orders.borrow(), ends::hypervisor(vm));
    let may_be_own = |process: &Process| match process {
        Process::Local { pid, .. } => hypervisor == Some(*pid),
        Process::Remote => true,
    };
    // The registry knows no domain whose only disks have been plugged in for this one boot.
    let is_at_rest = orders.residents.contains_key(vm) || !orders.identities.contains_key(vm);
    let runs = orders.runs.iter().filter(|_| is_at_rest);
    let runs = runs.filter(|(_, (_, process))| may_be_own(process));
    runs.map(|(disk, run)| (disk.clone(), *run)).collect()
}

async fn refresh(service: &Service, virsh: &Virsh, vm: &str, runs: &Runs) -> Outcome<()> {
    let xml = virsh.on(vm, "dumpxml", &[]).await?;
    let xml = DomainXml::parse(&xml, &service.config.host.vhost_dir)?;
    let stamp = completed(&xml, ends::hypervisor(vm), runs);
    let is_settling = |task: &Task| matches!(task, Task::Settle { vm: it, .. } if it == vm);
    let is_released =
        is_held(&xml.text) && !service.orders.borrow().tasks.values().any(is_settling);
    if (stamp != read(&xml.text) || is_released) && !xml.is_novas {
        set(virsh, vm, &stamp).await?;
    }
    Ok(())
}

/// The domain's stamp, with those of the `runs` that are its hypervisor's, whose process id is `hypervisor`.
/// A guest that has been fenced must never be given the stamp of the run that has replaced it.
pub(crate) fn completed(xml: &DomainXml, hypervisor: Option<u32>, runs: &Runs) -> Stamp {
    let exported = xml.exported();
    let own = runs.iter().filter(|(disk, (name, process))| match process {
        Process::Local { pid, .. } => hypervisor == Some(*pid),
        Process::Remote => exported.get(*disk) == Some(&name.run.attachment),
    });
    let mut stamp = read(&xml.text);
    stamp.extend(own.map(|(disk, (name, _))| (disk.clone(), *name)));
    stamp
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_domain_is_stamped_only_with_the_runs_of_its_own_hypervisor() {
        let xml = "<domain><devices><disk type='network'>\
                   <source protocol='nbd' name='follow/web@1-aa/3'/></disk></devices></domain>";
        let web: DiskName = "web".parse().unwrap();
        let old = Stamp::from([(web.clone(), "000000aa-3-1".parse().unwrap())]);
        let xml = DomainXml::parse(&put(xml, &old, false).unwrap(), "/vhost".as_ref()).unwrap();
        let local = |pid| Process::Local {
            boot: 1,
            pid,
            started: 1,
        };
        for (run, process, is_own) in [
            ("000000aa-3-2", local(7), true),
            ("000000aa-3-2", local(8), false),
            ("000000aa-3-2", Process::Remote, true),
            ("000000aa-4-1", Process::Remote, false),
        ] {
            let run = run.parse().unwrap();
            let stamp = completed(&xml, Some(7), &[(web.clone(), (run, process))].into());
            assert_eq!(stamp[&web], if is_own { run } else { old[&web] });
        }
    }
}
