//! Applies the cluster's revocations, and keeps a copy of them in the data directory.
//!
//! Without that copy, a restarted agent would accept revoked certificates until its first orders.
//! It could even take those orders from a revoked controller.
//!
//! A revocation cannot be undone, so the list only grows. If the registry has gone back to a time before one,
//! the agent reports that. The registry takes it back only with its proof, because a host could otherwise revoke anyone.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::path::Path;
use std::time::Duration;
use std::{fs, mem};

use tidewater_api::Revocation;
use tidewater_transport::{Role, Security};
use tidewater_volume::storage::sync_plain;
use tidewater_volume::unblock;
use tokio::sync::watch;

use crate::context::{Backoff, Context};

const FILE_NAME: &str = "revocations.json";
/// A write fails mostly because the file system is full, which takes a while to change.
const RETRY_DELAY_MAX: Duration = Duration::from_secs(5);

/// The revocations that this agent enforces.
#[derive(Debug)]
pub(crate) struct Revocations(watch::Sender<Vec<Revocation>>);

impl Revocations {
    /// Enforces the revocations that were stored under `data`. Call this before any connection is
    /// made or accepted.
    pub(crate) fn load(data: &Path, security: &Security) -> Self {
        let path = data.join(FILE_NAME);
        let stored = read(&path).unwrap_or_else(|error| {
            // Refusing to start would freeze every guest, and the first orders repair the file.
            tracing::error!(path = %path.display(), %error, "cannot read the stored revocations");
            Vec::new()
        });
        security.set_revoked(stored.iter().map(Into::into));
        Self(watch::Sender::new(stored))
    }

    /// Enforces the revocations that came with new orders of this `generation`, as well as the earlier ones.
    pub(crate) fn add(&self, context: &Context, generation: u64, mut revocations: Vec<Revocation>) {
        self.0.send_if_modified(|current| {
            let lost = lacking(&revocations, current);
            let news = (Some(generation), lost.clone());
            if mem::replace(&mut *context.lost_revocations.lock(), news.clone()) != news {
                context.report_due.notify_one();
            }
            revocations.extend(lost);
            if *current == revocations {
                return false;
            }
            context
                .security
                .set_revoked(revocations.iter().map(Into::into));
            let earlier = mem::replace(current, revocations);
            if !of_controllers(&earlier).eq(of_controllers(current)) {
                // A certificate is checked only in a handshake, and idle connections are reused.
                context.client.reconnect();
            }
            true
        });
    }

    /// Returns a task that stores the revocations under `data` each time that they change. It is
    /// separate so that a slow or full disk never delays orders.
    pub(crate) fn keep_stored(&self, data: &Path) -> impl Future<Output = ()> + use<> {
        let mut changes = self.0.subscribe();
        let data = data.to_owned();
        async move {
            while changes.changed().await.is_ok() {
                let mut backoff = Backoff::up_to(RETRY_DELAY_MAX);
                loop {
                    let newest = changes.borrow_and_update().clone();
                    let directory = data.clone();
                    match unblock(move || write(&directory, &newest)).await {
                        Ok(()) => break,
                        Err(error) => tracing::warn!(%error, "cannot store the revocations"),
                    }
                    backoff.pause().await;
                }
            }
        }
    }
}

/// Returns those of the `known` revocations that `ordered` does not include.
fn lacking(ordered: &[Revocation], known: &[Revocation]) -> Vec<Revocation> {
    let mut by_name = BTreeMap::<_, Vec<_>>::new();
    for revocation in ordered {
        by_name
            .entry(&revocation.name)
            .or_default()
            .push(revocation);
    }
    let is_lacking = |old: &&Revocation| {
        let mut namesakes = by_name.get(&old.name).into_iter().flatten();
        !namesakes.any(|new| new.includes(old))
    };
    known.iter().filter(is_lacking).cloned().collect()
}

fn of_controllers(revocations: &[Revocation]) -> impl Iterator<Item = &Revocation> {
    revocations
        .iter()
        .filter(|revocation| revocation.role == Role::Controller)
}

fn read(path: &Path) -> io::Result<Vec<Revocation>> {
    match fs::read(path) {
        Ok(json) => Ok(serde_json::from_slice(&json)?),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        Err(error) => Err(error),
    }
}

/// After a crash the file has either its old contents or its new ones.
fn write(data: &Path, revocations: &[Revocation]) -> io::Result<()> {
    let path = data.join(FILE_NAME);
    let draft_path = path.with_extension("new");
    let mut draft = fs::File::create(&draft_path)?;
    draft.write_all(&serde_json::to_vec(revocations)?)?;
    sync_plain(&draft)?;
    fs::rename(draft_path, path)?;
    sync_plain(&fs::File::open(data)?)
}
