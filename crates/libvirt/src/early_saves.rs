//! Stamps a managed save that was made before the service could stamp its running domain.
//!
//! The hook notes the runs of each hypervisor that boots, in `boots/VM` in the run directory. If that one is saved
//! without them, the note moves to `early-saves/VM` in the state directory, and names the file. Only the service can
//! then have libvirt put the stamp into that file.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};
use tidewater_api::Client;
use tidewater_api::libvirt::Stamp;
use tokio::time::{sleep, timeout};

use crate::config::Host;
use crate::handovers::MANAGED_SAVE_DIRECTORY;
use crate::marks::{Mark, names_in, read_json, write_json};
use crate::service::Service;
use crate::virsh::Outcome;
use crate::xml::DomainXml;
use crate::{ends, stamps};

/// How long a boot is held up for its note. Without one, an early save needs an operator's word.
const PATIENCE: Duration = Duration::from_secs(2);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// The inode of a managed save, and when it was written.
type FileId = (u64, SystemTime);

/// The runs of one hypervisor, and the domain's managed save at the time of the note.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Note {
    stamp: Stamp,
    file: Option<FileId>,
    /// What the domain's definition was stamped with, which may name the runs of an earlier hypervisor.
    #[serde(default)]
    inherited: Stamp,
}

impl Note {
    /// Takes in what the service has put into the domain's `stamp` since the boot, such as a disk that was plugged in.
    fn updated_by(mut self, stamp: &Stamp) -> Self {
        let later = (stamp.iter()).filter(|(disk, run)| self.inherited.get(*disk) != Some(*run));
        (self.stamp).extend(later.map(|(disk, run)| (disk.clone(), *run)));
        self
    }
}

fn managed_save(vm: &str) -> Option<FileId> {
    let file = fs::metadata(format!("{MANAGED_SAVE_DIRECTORY}/{vm}.save")).ok()?;
    Some((file.ino(), file.modified().ok()?))
}

fn pending(host: &Host) -> PathBuf {
    host.state_dir.join("early-saves")
}

/// Notes the runs of the hypervisor that has just started, if a controller names them.
pub(crate) async fn note_boot(
    host: &Host,
    client: Option<Client>,
    vm: &str,
    xml: &DomainXml,
) -> Option<()> {
    let directory = host.run_dir.join("boots");
    let _absent = fs::remove_file(directory.join(vm));
    let orders = timeout(PATIENCE, client?.libvirt_orders(&host.name, None)).await;
    let note = Note {
        stamp: stamps::completed(xml, ends::hypervisor(vm), &orders.ok()?.ok()?.runs),
        file: managed_save(vm),
        inherited: stamps::read(&xml.text),
    };
    fs::create_dir_all(&directory).ok()?;
    fs::write(directory.join(vm), serde_json::to_vec(&note).ok()?).ok()
}

/// Handles the end of a hypervisor whose domain had this `stamp`. Returns the one that its saved memory will have.
pub(crate) fn note_end(
    host: &Host,
    vm: &str,
    stamp: Stamp,
    is_saved: impl FnOnce() -> bool,
) -> Outcome<Stamp> {
    let path = host.run_dir.join("boots").join(vm);
    let boot = read_json::<Note>(&path).ok().flatten();
    let _absent = fs::remove_file(path);
    let file = managed_save(vm).filter(|_| boot.is_some() && is_saved());
    let boot = boot.map(|it| it.updated_by(&stamp));
    match boot.filter(|it| it.stamp != stamp && file.is_some() && it.file != file) {
        Some(boot) => {
            let note = Note { file, ..boot };
            write_json(host, &pending(host), vm, &note).map(|()| note.stamp)
        }
        None => Ok(stamp),
    }
}

/// Whether the managed save of `vm` has yet to be given its stamp.
pub(crate) fn is_pending(host: &Host, vm: &str) -> bool {
    let note = read_json::<Note>(&pending(host).join(vm)).ok().flatten();
    note.is_some_and(|it| it.file == managed_save(vm))
}

/// Stamps such saves, for as long as the service runs.
pub(crate) async fn keep_stamping(service: &Service) {
    loop {
        for vm in names_in(&pending(&service.config.host)) {
            if let Err(error) = stamp(service, &vm).await {
                tracing::debug!(vm, error, "cannot stamp saved memory");
            }
        }
        sleep(RETRY_INTERVAL).await;
    }
}

async fn stamp(service: &Service, vm: &str) -> Outcome<()> {
    let (path, virsh) = (pending(&service.config.host).join(vm), &service.virsh);
    let Some(note) = read_json::<Note>(&path)? else {
        return Ok(());
    };
    if note.file == managed_save(vm) {
        let xml = (virsh.on(vm, "managedsave-dumpxml", &["--security-info"])).await?;
        let stamped = stamps::put(&xml, &note.stamp, false).ok_or("its XML is unreadable")?;
        let define = ["managedsave-define", "--domain", vm, "--xml", "/dev/stdin"];
        virsh.run_for_long(&define, &stamped).await?;
    }
    match read_json(&path)? == Some(note) {
        true => Mark(path).clear(),
        false => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn stamp(entries: &[(&str, u64)]) -> Stamp {
        let entry = |(disk, run): &(&str, u64)| {
            let run = format!("000000aa-3-{run}");
            (disk.parse().unwrap(), run.parse().unwrap())
        };
        entries.iter().map(entry).collect()
    }

    #[test]
    fn a_boots_note_replaces_only_the_runs_that_its_domain_has_inherited() {
        let note = Note {
            stamp: stamp(&[("root", 2), ("replugged", 2)]),
            file: None,
            inherited: stamp(&[("root", 1), ("replugged", 1)]),
        };
        assert_eq!(
            (note.updated_by(&stamp(&[("root", 1), ("replugged", 3), ("new", 1)]))).stamp,
            stamp(&[("root", 2), ("replugged", 3), ("new", 1)])
        );
    }
}
