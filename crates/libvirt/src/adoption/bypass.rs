//! Notices that an adopted guest has been put on other storage, and keeps it from booting without that.
//!
//! Until its next boot, an adopted domain runs on NBD while its stored definition says vhost-user. After an
//! external snapshot or a `blockcopy --pivot`, libvirt updates the stored definition only if that names the
//! same storage as the running domain. So the guest then writes to a file that its next boot would ignore.
//! The Tidewater disk is *bypassed*.
//!
//! A note in the running domain's metadata lists its adopted disks, and goes with it through migrations. The
//! service compares the note with the domain's disks whenever libvirt has changed the domain, and the hook
//! does so as the domain stops. Both set a mark for a bypassed disk, and clear it once the guest is back on
//! that disk, as it is after `blockcommit --pivot`. The hook refuses a domain that names a marked disk.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::time::{Duration, SystemTime};

use tidewater_ownership::DiskName;
use tokio::time::{Instant, sleep};

use super::definition::Definition;
use super::running_xml;
use crate::config::Host;
use crate::marks::Mark;
use crate::service::Service;
use crate::virsh::Outcome;

/// libvirt rewrites a running domain's file in this directory whenever the domain changes.
const STATUS_DIRECTORY: &str = "/run/libvirt/qemu";
/// How often those files are looked at. A power cut within this time of a snapshot would hide it.
const WATCH_INTERVAL: Duration = Duration::from_millis(50);
/// How often a domain is read if it has no such file, or if it could not be read. It is a judgement.
const FALLBACK_INTERVAL: Duration = Duration::from_secs(2);

fn mark(host: &Host, disk: &DiskName) -> Mark {
    Mark(host.state_dir.join("bypassed").join(disk.as_str()))
}

/// Whether `disk` is marked as bypassed, or may be.
pub(crate) fn is_bypassed(host: &Host, disk: &DiskName) -> bool {
    mark(host, disk).is_set() != Ok(false)
}

/// Refuses to boot from a `disk` that lacks its guest's latest writes.
pub(crate) fn expect_not_bypassed(host: &Host, disk: &DiskName) -> Outcome<()> {
    let mark = mark(host, disk);
    if !mark.is_set()? {
        return Ok(());
    }
    Err(format!(
        "{disk} lacks the guest's latest writes, because a snapshot or a block copy has put the guest \
         on other storage, which {path} names. Copy those writes to {disk} and remove {path}, or give \
         the domain that storage with `virsh edit`",
        path = mark.0.display()
    ))
}

/// Brings the marks up to date with the `xml` of a domain that is running, or has just stopped.
pub(crate) fn note_bypasses(host: &Host, xml: &str) -> Outcome<()> {
    for (disk, bypass) in Definition::parse(xml)?.bypasses() {
        let mark = mark(host, &disk);
        match bypass {
            None => mark.clear()?,
            Some(storage) => mark.set(&format!("The guest's latest writes are in {storage}."))?,
        }
    }
    Ok(())
}

/// Reads each running domain again whenever it has changed, for as long as the service runs.
pub(crate) async fn keep_watching(service: &Service) {
    let mut seen = BTreeMap::<String, (Option<SystemTime>, Instant)>::new();
    loop {
        let active = service.active_domains();
        seen.retain(|vm, _| active.contains_key(vm));
        for (vm, uuid) in active {
            let changed_at = last_change(&vm);
            let is_current = seen.get(&vm).is_some_and(|(known, read_at)| match known {
                Some(_) => *known == changed_at,
                None => read_at.elapsed() < FALLBACK_INTERVAL,
            });
            if is_current {
                continue;
            }
            let virsh = service.virsh.about(&vm, uuid.as_deref());
            let noted = match running_xml(&virsh, &vm).await {
                // An answer that is already out of date must not clear a mark that the hook has just set.
                Ok(_) if last_change(&vm) != changed_at => continue,
                Ok(xml) => note_bypasses(&service.config.host, &xml)
                    .inspect_err(|error| tracing::warn!(vm, error, "cannot note a bypassed disk")),
                // The survey warns of a libvirt that does not answer.
                Err(error) => Err(error),
            };
            seen.insert(vm, (changed_at.filter(|_| noted.is_ok()), Instant::now()));
        }
        sleep(WATCH_INTERVAL).await;
    }
}

fn last_change(vm: &str) -> Option<SystemTime> {
    let status = fs::metadata(Path::new(STATUS_DIRECTORY).join(format!("{vm}.xml")));
    status.ok()?.modified().ok()
}
