//! Has a member refuse the controllers' certificates that the registry lists as revoked.
//!
//! etcd reads its revocation list for each new connection. The list only grows, because whoever has a controller's key
//! can also delete its revocation from the registry. A copy lies beside the data directory, which a restore replaces.

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::Result;
use tidewater_api::Revocation;
use tidewater_registry::OwnMember;
use tidewater_transport::Serial;
use tidewater_transport::authority::{PUBLIC_MODE, revocation_list, write_atomically};
use tokio::process::Command;

use super::POLL_INTERVAL;
use super::settings::{Settings, variable_of};

const FILE: &str = "tidewater-revoked.crl";
/// The flags with which etcd is given a list, for each of its ports.
const FLAGS: [&str; 2] = ["client-crl-file", "peer-crl-file"];

/// The list of one member.
pub(super) struct RevocationList {
    directory: PathBuf,
    /// The copy that outlasts the data.
    spare: PathBuf,
    /// The lists that an operator has given etcd. This one takes their place, and so includes them.
    operators: Vec<PathBuf>,
    /// What the file has, once that is known to exist.
    stored: Option<BTreeSet<Serial>>,
}

impl RevocationList {
    /// Makes the list of the member that has these `settings` and `data`, and gives it to `etcd`, which is to run that.
    pub(super) fn install(data: &Path, settings: Settings, etcd: &mut Command) -> Self {
        let directory = data.join("member");
        let path = directory.join(FILE);
        let mut list = Self {
            operators: Vec::from_iter(FLAGS.iter().filter_map(|flag| settings.path(flag))),
            stored: read(&path),
            spare: data.with_added_extension("revoked.crl"),
            directory,
        };
        list.extend(read(&list.spare).into_iter().flatten());
        // etcd refuses every connection if its list is missing.
        for flag in FLAGS.into_iter().filter(|_| list.stored.is_some()) {
            match settings.has_flag(flag) {
                true => etcd.arg(format!("--{flag}")).arg(&path),
                false => etcd.env(variable_of(flag), &path),
            };
        }
        list
    }

    /// Returns once the list has grown.
    pub(super) async fn until_grown(&mut self, member: &OwnMember) {
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            let entries = member
                .entries(&tidewater_controller::revoked_controllers_prefix())
                .await;
            let revocations = (entries.iter().flatten())
                .filter_map(|it| serde_json::from_slice::<Revocation>(&it.value).ok());
            let enforced = Vec::from_iter(revocations.map(|it| (&it).into()));
            if self.extend(
                enforced
                    .iter()
                    .flat_map(tidewater_transport::Revocation::numbered),
            ) {
                return;
            }
        }
    }

    /// Stores `more` serial numbers, and those of the operator's lists. Returns whether any was new.
    fn extend(&mut self, more: impl Iterator<Item = Serial>) -> bool {
        let mut all = self.stored.clone().unwrap_or_default();
        all.extend(more.chain(self.operators.iter().filter_map(|it| read(it)).flatten()));
        if self.stored.as_ref() == Some(&all) {
            return false;
        } else if let Err(error) = self.write(&all) {
            tracing::error!(%error, "cannot store the revoked certificates, so etcd accepts them");
            return false;
        }
        !self.stored.insert(all).is_empty()
    }

    fn write(&self, serials: &BTreeSet<Serial>) -> Result<()> {
        DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(&self.directory)?;
        let list = revocation_list::unsigned(serials)?;
        write_atomically(&self.directory, FILE, &list, PUBLIC_MODE)?;
        let place = self.spare.parent().zip(self.spare.file_name());
        if let Some((directory, name)) = place.filter(|_| !serials.is_empty())
            && let Err(error) =
                write_atomically(directory, &name.to_string_lossy(), &list, PUBLIC_MODE)
        {
            tracing::error!(%error, "the revoked certificates will not outlast a restore");
        }
        Ok(())
    }
}

fn read(path: &Path) -> Option<BTreeSet<Serial>> {
    revocation_list::serials(&fs::read(path).ok()?)
}
