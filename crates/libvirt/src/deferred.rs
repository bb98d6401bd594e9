//! Starts the domains that libvirt could not start by itself, because the cluster was not ready.
//!
//! libvirt tries each autostart once, and answers nobody until it has tried them all. After a power cut the
//! controllers may need longer than that. So the hook gives up soon, and leaves a file of the domain's
//! name. The service starts that domain later, if it is marked for autostart. A start that was to bring memory never
//! becomes a boot, which would outdate that memory.

use std::collections::BTreeSet;
use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use tidewater_api::libvirt::DomainState;
use tokio::time::sleep;

use crate::marks::names_in;
use crate::service::Service;
use crate::virsh::Outcome;

/// A start that was put off less than this long ago shows that the cluster is still not ready.
const RECENT: Duration = Duration::from_secs(3);
/// How often the service looks for starts that were put off, and how long it pauses after one that has failed
/// again. It is longer than [`RECENT`], so that one domain's trouble does not cut the next one's start short.
const RETRY_INTERVAL: Duration = Duration::from_secs(4);

/// The file of a start that was to bring memory has this text. That of a boot is empty.
const WITH_MEMORY: &str = "with memory";

/// The directory of the domains whose starts were put off.
#[derive(Debug)]
pub(crate) struct Deferred(PathBuf);

impl Deferred {
    pub(crate) fn under(run_dir: &Path) -> Self {
        Self(run_dir.join("deferred"))
    }

    pub(crate) fn add(&self, vm: &str, brings_memory: bool) -> io::Result<()> {
        fs::create_dir_all(&self.0)?;
        let draft = self.0.with_extension(vm);
        fs::write(&draft, if brings_memory { WITH_MEMORY } else { "" })?;
        fs::rename(draft, self.0.join(vm))
    }

    /// The domains whose starts were put off, and were boots.
    pub(crate) fn boots(&self) -> BTreeSet<String> {
        let is_boot = |vm: &String| fs::metadata(self.0.join(vm)).is_ok_and(|it| it.len() == 0);
        names_in(&self.0).into_iter().filter(is_boot).collect()
    }

    fn added_at(&self, vm: &str) -> Option<SystemTime> {
        fs::metadata(self.0.join(vm)).ok()?.modified().ok()
    }

    pub(crate) fn remove(&self, vm: &str) {
        // There is usually no such file.
        let _absent = fs::remove_file(self.0.join(vm));
    }

    /// Whether some start has just been put off.
    pub(crate) fn has_recent(&self) -> bool {
        let age = |file: fs::DirEntry| file.metadata().ok()?.modified().ok()?.elapsed().ok();
        self.files().filter_map(age).any(|age| age < RECENT)
    }

    fn files(&self) -> impl Iterator<Item = fs::DirEntry> {
        fs::read_dir(&self.0).into_iter().flatten().flatten()
    }
}

/// Tries the starts that were put off, whenever a controller is in reach.
pub(crate) async fn keep_starting(service: &Service) {
    let deferred = Deferred::under(&service.config.host.run_dir);
    loop {
        for vm in names_in(&deferred.0) {
            if service.silence() > RETRY_INTERVAL {
                break;
            }
            if let Err(error) = start(service, &deferred, &vm).await {
                tracing::warn!(vm, error, "a domain still cannot start");
                sleep(RETRY_INTERVAL).await;
            }
        }
        sleep(RETRY_INTERVAL).await;
    }
}

/// Starts `vm` if it is still due. The hook puts the start off again if it has to.
async fn start(service: &Service, deferred: &Deferred, vm: &str) -> Outcome<()> {
    let virsh = &service.virsh;
    let added_at = deferred.added_at(vm);
    let is_due = virsh.names("--autostart").await?.contains(vm)
        && virsh.state(vm).await? == Some(DomainState::ShutOff)
        && (deferred.boots().contains(vm)
            || virsh.names("--with-managed-save").await?.contains(vm));
    let mut outcome = Ok(());
    if is_due {
        tracing::info!(vm, "starting a domain whose start had been put off");
        outcome = virsh.start(vm).await.map(drop);
    }
    // Until now the file has told the controllers that the domain should run.
    if deferred.added_at(vm) == added_at {
        deferred.remove(vm);
    }
    outcome
}
