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
//! A power cut may come before either has looked, and `watermark` covers that.
//!
//! Any other disk on NBD is in the same position while the two definitions differ, and `renamed` lists those.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::time::{Duration, SystemTime};

use tidewater_api::libvirt::DomainState;
use tidewater_ownership::DiskName;
use tokio::time::{Instant, sleep};

use super::definition::{ADOPTED_NAMESPACE, Definition};
use super::switch::stored_xml;
use super::watermark::{self, Watermark};
use super::{renamed, running_xml};
use crate::config::Host;
use crate::ends::{self, last_change};
use crate::lives;
use crate::marks::Mark;
use crate::service::Service;
use crate::virsh::{Outcome, Virsh};
use crate::xml::DomainXml;

/// How often libvirt's files of the running domains are looked at. Until then the controllers know nothing of a snapshot.
const WATCH_INTERVAL: Duration = Duration::from_millis(50);
/// How often a domain is read if it has no such file, or if it could not be read. It is a judgement.
const FALLBACK_INTERVAL: Duration = Duration::from_secs(2);
/// The text of a mark that was set in doubt.
const UNSEEN_CHANGE: &str = "The domain changed, and its host stopped before that was looked at.";

/// What is added to a mark once its VM has been given to another host.
const OUTLIVED: &str = "The VM has since been given to another host, without those writes.";

fn mark(host: &Host, disk: &DiskName) -> Mark {
    Mark(host.state_dir.join("bypassed").join(disk.as_str()))
}

/// The disks whose marks can be listed, whether or not a domain still names them.
pub(crate) fn marked_disks(host: &Host) -> BTreeSet<DiskName> {
    let files = fs::read_dir(host.state_dir.join("bypassed"))
        .into_iter()
        .flatten();
    files
        .filter_map(|file| file.ok()?.file_name().to_str()?.parse().ok())
        .collect()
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
    let text = fs::read_to_string(&mark.0).unwrap_or_default();
    if text.contains(OUTLIVED) {
        return Err(format!(
            "an earlier guest of {disk} left writes on other storage here, and its VM was then given to another \
             host without them. If it has run since, copying them to {disk} would corrupt that. Save what you \
             need of them elsewhere, and remove {}",
            mark.0.display()
        ));
    } else if text.trim() == UNSEEN_CHANGE {
        return Err(format!(
            "{disk} may lack the guest's latest writes, because the domain was changed shortly before \
             this host stopped, or while tidewater-libvirt was down. If that was a snapshot or a block \
             copy, the writes are in its file: copy them to {disk}. Then remove {}",
            mark.0.display()
        ));
    }
    Err(format!(
        "{disk} lacks the guest's latest writes, because a snapshot or a block copy has put the guest \
         on other storage, which {path} names. Copy those writes to {disk} and remove {path}, or give \
         the domain that storage with `virsh edit`. But if {disk} was unplugged, and that storage was \
         plugged in in its place, copy nothing and only remove {path}",
        path = mark.0.display()
    ))
}

/// Notes that the VM of `disk` has been given to another host, so that any writes which bypassed it here no longer fit it.
pub(crate) fn note_departure(host: &Host, disk: &DiskName) -> Outcome<()> {
    let mark = mark(host, disk);
    match fs::read_to_string(&mark.0) {
        Ok(text) if !text.contains(OUTLIVED) => mark.set(&format!("{} {OUTLIVED}", text.trim())),
        _ => Ok(()),
    }
}

/// Brings the marks up to date with a `domain` that is running, or has just stopped. Returns its watched disks.
fn note_bypasses(host: &Host, vm: &str, domain: &Definition) -> Outcome<Vec<DiskName>> {
    let note = |(disk, bypass)| {
        let mark = mark(host, &disk);
        match bypass {
            None if lives::has_started(host, vm) => mark.clear()?,
            // The XML of a start that was refused does not show where any guest has written.
            None => {}
            Some(storage) => mark.set(&format!("The guest's latest writes are in {storage}."))?,
        }
        Ok(disk)
    };
    let mut watched = renamed::read(host, vm)?;
    // The stored definition may have been edited just before the snapshot, or while the service was down.
    let mut unseen = domain.buried_disks();
    unseen.retain(|target, disk| {
        let stored =
            ends::definition(vm).and_then(|it| DomainXml::parse(&it, &host.vhost_dir).ok());
        !watched.contains_key(target) && stored.is_some_and(|it| it.disk_names().contains(disk))
    });
    if !unseen.is_empty() {
        watched.extend(unseen);
        renamed::write(host, vm, &watched)?;
    }
    domain.bypasses(&watched).into_iter().map(note).collect()
}

/// Marks the adopted disks of `vm`, which is not running, if it had changed unseen before it stopped.
pub(crate) fn note_unseen_change(host: &Host, vm: &str) -> Outcome<()> {
    let Some(Watermark { stored_at, disks }) = Watermark::read(host, vm)? else {
        return Ok(());
    };
    if stored_at != watermark::stored_at(vm) {
        for disk in disks.iter().filter(|disk| !is_bypassed(host, disk)) {
            mark(host, disk).set(UNSEEN_CHANGE)?;
        }
    }
    Watermark::remove(host, vm)
}

/// Judges the domains that were running when the host stopped, before an edit can be taken for a snapshot.
pub(crate) fn note_unseen_changes(host: &Host) {
    for vm in watermark::domains(host) {
        if last_change(&vm).is_none()
            && let Err(error) = note_unseen_change(host, &vm)
        {
            tracing::warn!(vm, error, "cannot note a bypassed disk");
        }
    }
}

/// Handles a domain that is about to migrate here or to be restored, and whose `xml` the hook has given new exports.
pub(crate) fn note_renaming(host: &Host, vm: &str, xml: &str) -> Outcome<()> {
    renamed::write(host, vm, &Definition::parse(xml)?.nbd_disks())
}

/// Forgets the renamed disks that a domain which is about to start does not have. They are those of an earlier guest.
pub(crate) fn forget_earlier_renaming(host: &Host, vm: &str, xml: &str) -> Outcome<()> {
    let disks = Definition::parse(xml)?.nbd_disks();
    renamed::retain(host, vm, |target, disk| disks.get(target) == Some(disk)).map(drop)
}

/// Watches the disks that `vm` runs with on NBD, because its stored definition is about to get other exports. The
/// caller holds the service's `editing`.
pub(crate) async fn note_redefinition(host: &Host, virsh: &Virsh, vm: &str) -> Outcome<()> {
    if !virsh.state(vm).await?.is_some_and(DomainState::is_active) {
        return Ok(());
    }
    let mut disks = Definition::parse(&running_xml(virsh, vm).await?)?.nbd_disks();
    disks.extend(renamed::read(host, vm)?);
    renamed::write(host, vm, &disks)
}

/// Watches just those disks on NBD in which the stored definition differs from `xml`. That is the running domain, as
/// the marks have it. Returns whether the domain has to be looked at again.
pub(super) async fn compare_definitions(
    service: &Service,
    virsh: &Virsh,
    vm: &str,
    xml: &str,
) -> Outcome<bool> {
    let (host, running) = (&service.config.host, Definition::parse(xml)?);
    let mut disks = running.nbd_disks();
    if disks.is_empty() && renamed::read(host, vm)?.is_empty() {
        return Ok(false);
    }
    let Ok(_editing) = service.editing.try_lock() else {
        return Ok(true);
    };
    // libvirt shows a transient domain's running XML in place of the stored one.
    let stored = match virsh.names("--persistent").await?.contains(vm) {
        true => stored_xml(virsh, vm).await?,
        false => "<domain/>".to_owned(),
    };
    // A snapshot may have come just before the definition was given its new exports.
    if running_xml(virsh, vm).await? != xml {
        return Ok(true);
    }
    let stored = Definition::parse(&stored)?;
    // A snapshot that came just after it has changed both, and so has bypassed nothing.
    let is_shared = |target: &str| running.shares_overlay_with(&stored, target);
    let watched = renamed::read(host, vm)?;
    for (_, disk) in watched.iter().filter(|(target, _)| is_shared(target)) {
        mark(host, disk).clear()?;
    }
    disks.extend(watched.clone());
    disks.retain(|target, _| !running.agrees_with(&stored, target) && !is_shared(target));
    match disks == watched {
        true => Ok(false),
        false => renamed::write(host, vm, &disks).map(|()| true),
    }
}

/// Handles a domain that is about to start. It has adopted disks if it migrates here, or is restored.
pub(crate) fn note_start(host: &Host, vm: &str, xml: &str) -> Outcome<()> {
    let watched = Definition::parse(xml)?.bypasses(&renamed::read(host, vm)?);
    let disks = watched.into_iter().map(|(disk, _)| disk).collect();
    let stored_at = watermark::stored_at(vm);
    Watermark { stored_at, disks }.write(host, vm)
}

/// Handles a domain that has just stopped, or whose start has failed.
pub(crate) fn note_stop(host: &Host, vm: &str, xml: &str) -> Outcome<()> {
    match note_bypasses(host, vm, &Definition::parse(xml)?)?.is_empty() {
        true => note_unseen_change(host, vm)?,
        false => Watermark::remove(host, vm)?,
    }
    renamed::retain(host, vm, |_, _| false).map(drop)
}

/// Looks at a domain that a switch is about to resume. The caller holds the service's `editing`.
pub(super) async fn note_switch(host: &Host, virsh: &Virsh, vm: &str) -> Outcome<()> {
    let stored_at = watermark::stored_at(vm);
    let disks = note_bypasses(
        host,
        vm,
        &Definition::parse(&running_xml(virsh, vm).await?)?,
    )?;
    Watermark { stored_at, disks }.write(host, vm)
}

/// Gives the running domain this `note` of its adopted disks.
pub(super) async fn set_note(virsh: &Virsh, vm: &str, note: &str) -> Outcome<()> {
    let arguments = [
        ADOPTED_NAMESPACE,
        "--live",
        "--key",
        "adopted",
        "--set",
        note,
    ];
    virsh.on(vm, "metadata", &arguments).await.map(drop)
}

/// Adds one disk to the note that an earlier version has adopted, and so has not noted. Such a disk is on NBD
/// in the running domain, whose `xml` this is, and on vhost-user in the stored one. Or takes the unplugged disks out
/// of the note, because their targets may be used again. Returns whether it has changed the note.
pub(super) async fn complete_note(
    service: &Service,
    virsh: &Virsh,
    vm: &str,
    xml: &str,
) -> Outcome<bool> {
    let seen = Definition::parse(xml)?;
    if seen.unnoted_targets().is_empty() && seen.adopted_note_without_unplugged().is_none() {
        return Ok(false);
    }
    let _editing = (service.editing.try_lock()).map_err(|_| "a definition is being edited")?;
    let (xml, stored) = (running_xml(virsh, vm).await?, stored_xml(virsh, vm).await?);
    let (running, stored) = (Definition::parse(&xml)?, Definition::parse(&stored)?);
    let is_adopted = |target: &&str| {
        stored
            .socket(target)
            .is_some_and(|it| running.socket(target) == Some(it))
            && stored.adopted_note_with(target).is_none()
    };
    let target = running.unnoted_targets().into_iter().find(is_adopted);
    let completed = || running.adopted_note_with(target?);
    match running.adopted_note_without_unplugged().or_else(completed) {
        Some(note) => set_note(virsh, vm, &note).await.map(|()| true),
        None => Ok(false),
    }
}

/// Reads each running domain again whenever it has changed, for as long as the service runs.
pub(crate) async fn keep_watching(service: &Service) {
    // For each domain: the times of its files, and when to look again even if those stay the same.
    let mut seen = BTreeMap::<String, (_, Option<Instant>)>::new();
    loop {
        let active = service.active_domains();
        seen.retain(|vm, _| active.contains_key(vm));
        for (vm, uuid) in active {
            let times = (last_change(&vm), watermark::stored_at(&vm));
            let is_current = (seen.get(&vm)).is_some_and(|(known, due)| {
                *known == times && due.is_none_or(|due| Instant::now() < due)
            });
            if !is_current {
                let virsh = service.virsh.about(&vm, uuid.as_deref());
                let is_done = look(service, &virsh, &vm, times).await && times.0.is_some();
                let due = (!is_done).then(|| Instant::now() + FALLBACK_INTERVAL);
                seen.insert(vm, (times, due));
            }
        }
        sleep(WATCH_INTERVAL).await;
    }
}

/// Brings the marks and the watermark of `vm` up to date. Returns false if that has to be tried again.
async fn look(
    service: &Service,
    virsh: &Virsh,
    vm: &str,
    (changed_at, stored_at): (Option<SystemTime>, Option<SystemTime>),
) -> bool {
    let host = &service.config.host;
    // The survey warns of a libvirt that does not answer.
    let Ok(xml) = running_xml(virsh, vm).await else {
        return false;
    };
    let is_complete = complete_note(service, virsh, vm, &xml).await == Ok(false);
    let note = || {
        let running = Definition::parse(&xml)?;
        // An answer that is already out of date must not clear a mark that the hook has just set.
        if last_change(vm) != changed_at {
            return Ok(false);
        }
        let disks = note_bypasses(host, vm, &running)?;
        // A switch has the definition stored more than once, and keeps the watermark itself.
        let (Ok(_editing), None) = (service.editing.try_lock(), running.pause_note()) else {
            return Ok(false);
        };
        if last_change(vm) != changed_at {
            return Ok(false);
        }
        Watermark { stored_at, disks }.write(host, vm)?;
        Outcome::Ok(is_complete)
    };
    let noted = match note() {
        Ok(true) => (compare_definitions(service, virsh, vm, &xml).await).map(|is_due| !is_due),
        other => other,
    };
    (noted.inspect_err(|error| tracing::warn!(vm, error, "cannot note a bypassed disk")))
        == Ok(true)
}
