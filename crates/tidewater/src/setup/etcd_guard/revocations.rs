//! Has a member refuse the controllers' certificates that the registry lists as revoked.
//!
//! etcd reads its revocation list for each new connection. The list only grows, because whoever has a controller's key
//! can also delete its revocation from the registry. A copy lies beside the data directory, which a restore replaces.

use std::collections::BTreeSet;
use std::env;
use std::ffi::OsString;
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

const FILE: &str = "tidewater-revoked.crl";
/// The flag and the variable with which etcd is given a list, for each of its ports.
const SETTINGS: [(&str, &str); 2] = [
    ("client-crl-file", "ETCD_CLIENT_CRL_FILE"),
    ("peer-crl-file", "ETCD_PEER_CRL_FILE"),
];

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
    /// Makes the list of the member that `command` runs on `data`, and gives it to `etcd`, which is to run that.
    pub(super) fn install(data: &Path, command: &[OsString], etcd: &mut Command) -> Self {
        let directory = data.join("member");
        let path = directory.join(FILE);
        let given = |(flag, variable)| value_of(command, flag).or_else(|| env::var_os(variable));
        let mut list = Self {
            operators: SETTINGS
                .into_iter()
                .filter_map(given)
                .map(Into::into)
                .collect(),
            stored: read(&path),
            spare: data.with_added_extension("revoked.crl"),
            directory,
        };
        list.extend(read(&list.spare).into_iter().flatten());
        // etcd refuses every connection if its list is missing.
        for (flag, variable) in SETTINGS.into_iter().filter(|_| list.stored.is_some()) {
            match value_of(command, flag) {
                Some(_) => etcd.arg(format!("--{flag}")).arg(&path),
                None => etcd.env(variable, &path),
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
            if self.extend(revocations.flat_map(|it| it.serials)) {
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

/// The value that a command line of etcd's gives `flag`.
fn value_of(command: &[OsString], flag: &str) -> Option<OsString> {
    command.iter().enumerate().rev().find_map(|(at, word)| {
        match word
            .to_str()?
            .strip_prefix('-')?
            .trim_start_matches('-')
            .strip_prefix(flag)?
        {
            "" => command.get(at + 1).cloned(),
            rest => rest.strip_prefix('=').map(Into::into),
        }
    })
}
