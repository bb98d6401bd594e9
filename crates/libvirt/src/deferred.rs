//! Starts the domains that libvirt could not start by itself, because the cluster was not ready.
//!
//! libvirt tries each autostart once, and answers nobody until it has tried them all. After a power cut the
//! controllers may need longer than that. So the hook gives up soon, and leaves an empty file of the domain's
//! name. The service starts that domain later, if it is marked for autostart.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use tidewater_api::libvirt::DomainState;
use tokio::time::sleep;

use crate::service::Service;
use crate::virsh::Outcome;

/// A start that was put off less than this long ago shows that the cluster is still not ready.
const RECENT: Duration = Duration::from_secs(3);
/// How often the service looks for starts that were put off, and how long it pauses after one that has failed
/// again. It is longer than [`RECENT`], so that one domain's trouble does not cut the next one's start short.
const RETRY_INTERVAL: Duration = Duration::from_secs(4);

/// The directory of the domains whose starts were put off.
#[derive(Debug)]
pub(crate) struct Deferred(PathBuf);

impl Deferred {
    pub(crate) fn under(run_dir: &Path) -> Self {
        Self(run_dir.join("deferred"))
    }

    pub(crate) fn add(&self, vm: &str) -> io::Result<()> {
        fs::create_dir_all(&self.0)?;
        fs::write(self.0.join(vm), "")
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
        let names = deferred
            .files()
            .filter_map(|it| it.file_name().into_string().ok());
        for vm in Vec::from_iter(names) {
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
    let is_due = virsh.names("--autostart").await?.contains(vm)
        && virsh.state(vm).await? == Some(DomainState::ShutOff);
    deferred.remove(vm);
    if is_due {
        virsh.start(vm).await?;
        tracing::info!(vm, "started a domain whose start had been put off");
    }
    Ok(())
}
