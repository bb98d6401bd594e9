//! Keeps a member out of an etcd that was made anew while it was down.
//!
//! With the same settings, the new etcd has the old one's ids. Raft then takes the two logs for one, and the members
//! keep different contents for good.

use std::convert::Infallible;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use tidewater_registry::{OwnMember, Release};

use super::POLL_INTERVAL;
use crate::setup::system;

/// The file below etcd's data directory that has the [lineage](OwnMember::lineage) of its data.
const FILE: &str = "member/tidewater-lineage";
/// What that file says once the others were found to have another. A later cold start could not ask them.
const REPLACED: &str = "replaced";

/// Which etcd the data in one directory is of.
pub(super) struct Lineage<'a>(pub &'a Path);

impl Lineage<'_> {
    fn path(&self) -> PathBuf {
        self.0.join(FILE)
    }

    fn stored(&self) -> Option<String> {
        fs::read_to_string(self.path()).ok()
    }

    /// Fails if the member must not join those that have released it.
    pub(super) fn check(&self, release: &Release) -> Result<()> {
        let Some(own) = self.stored() else {
            return Ok(());
        };
        let is_foreign =
            matches!(release, Release::Quorum { lineage } if lineage.as_ref() != Some(&own));
        if is_foreign {
            system::write_public(&self.path(), REPLACED)?;
        }
        ensure!(
            !is_foreign && own != REPLACED,
            "{} has the data of an etcd that has been replaced, as in a restore of the registry. Move that \
             directory away, and remove this member and add it again as etcd's manual says",
            self.0.display()
        );
        Ok(())
    }

    /// Stores the lineage of the running `member`.
    pub(super) async fn keep_current(&self, member: &OwnMember) -> Infallible {
        loop {
            let stored = self.stored();
            if let Some(lineage) = member
                .lineage(stored.as_deref().filter(|it| *it != REPLACED))
                .await
                && stored.as_ref() != Some(&lineage)
                && let Err(error) = system::write_public(&self.path(), &lineage)
            {
                tracing::warn!(%error, "cannot note which etcd this member is of");
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}
