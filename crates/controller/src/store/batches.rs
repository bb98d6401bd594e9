//! Commits many updates, each of which succeeds or conflicts by itself.
//!
//! etcd commits about as many large transactions in a second as small ones, and an evacuation can begin
//! with thousands of updates. So independent ones share a transaction (`journal/scale.md`).

use futures_util::{StreamExt, stream};
use tidewater_cluster::ApiResult;
use tidewater_cluster::store::RegistryUpdate;
use tidewater_registry::Revision;

use super::Store;

/// How many transactions one batch of updates, or all claims together, may have in flight. The
/// value is a judgement, and was not measured.
pub(crate) const COMMITS_AT_ONCE: usize = 64;
/// The same for the shared transactions of [`Store::commit_gently`]. With two, a large order took several seconds longer.
const GENTLE_GROUPS_AT_ONCE: usize = 4;

/// What became of many updates.
#[derive(Debug, Default)]
pub(crate) struct Stored {
    /// The latest revision that any of them made.
    pub latest: Revision,
    /// How many were dropped, because an entry that they expected had changed.
    pub conflicts: usize,
}

/// Updates that share a transaction.
struct Group {
    joined: RegistryUpdate,
    members: Vec<RegistryUpdate>,
}

impl Store {
    /// Commits the updates in any order, and drops those that conflict or are held back.
    pub(crate) async fn commit_all(
        &self,
        updates: Vec<RegistryUpdate>,
        by: &str,
    ) -> ApiResult<Stored> {
        self.commit_in_groups(updates, COMMITS_AT_ONCE, by).await
    }

    /// Like [`Store::commit_all`], for updates that no guest waits for. etcd answers a read only once it has applied all
    /// that came before, so this keeps few large transactions in flight.
    pub(crate) async fn commit_gently(
        &self,
        updates: Vec<RegistryUpdate>,
        by: &str,
    ) -> ApiResult<Stored> {
        self.commit_in_groups(updates, GENTLE_GROUPS_AT_ONCE, by)
            .await
    }

    async fn commit_in_groups(
        &self,
        mut updates: Vec<RegistryUpdate>,
        groups_at_once: usize,
        by: &str,
    ) -> ApiResult<Stored> {
        let mut stored = Stored::default();
        updates.retain(|update| update.why_held_back().is_none());
        // The error of such an update must not keep the others from being committed.
        let refused = updates.extract_if(.., |it| it.addition().is_some()).last();
        if updates.len() > COMMITS_AT_ONCE {
            let groups = group(std::mem::take(&mut updates)).into_iter();
            let (joined, members): (Vec<_>, Vec<_>) =
                groups.map(|group| (group.joined, group.members)).unzip();
            let revisions = self.commit_each(joined, groups_at_once, by).await?;
            for (revision, members) in revisions.into_iter().zip(members) {
                match revision {
                    Some(revision) => stored.latest = stored.latest.max(revision),
                    // One member's conflict must not hold up the others.
                    None => updates.extend(members),
                }
            }
        }
        updates.extend(refused);
        for revision in self.commit_each(updates, COMMITS_AT_ONCE, by).await? {
            match revision {
                Some(revision) => stored.latest = stored.latest.max(revision),
                None => stored.conflicts += 1,
            }
        }
        Ok(stored)
    }

    /// Commits each update in a transaction of its own, and returns their results in order.
    async fn commit_each(
        &self,
        updates: Vec<RegistryUpdate>,
        at_once: usize,
        by: &str,
    ) -> ApiResult<Vec<Option<Revision>>> {
        let commits = Vec::from_iter(updates.into_iter().map(|update| self.commit(update, by)));
        let outcomes: Vec<_> = stream::iter(commits).buffered(at_once).collect().await;
        outcomes.into_iter().collect()
    }
}

/// Joins each update with those just before it, as far as that is possible.
fn group(updates: Vec<RegistryUpdate>) -> Vec<Group> {
    let mut groups = Vec::<Group>::new();
    for update in updates {
        let group = match groups.pop_if(|last| last.joined.can_join(&update)) {
            Some(Group {
                joined,
                mut members,
            }) => {
                members.push(update.clone());
                Group {
                    joined: joined.and(update).expect("they can be joined"),
                    members,
                }
            }
            None => Group {
                joined: update.clone(),
                members: vec![update],
            },
        };
        groups.push(group);
    }
    groups
}

#[cfg(test)]
mod tests {
    use tidewater_ownership::{DiskId, DiskName};

    use super::*;
    use tidewater_cluster::store::{Entry, Generation, NameEntry};
    use tidewater_version::Version;

    #[tokio::test]
    async fn an_update_that_conflicts_does_not_take_its_group_with_it() {
        let directory = tempfile::tempdir().unwrap();
        let registry = tidewater_registry::open(directory.path().to_str().unwrap(), None);
        let registry = registry.await.unwrap();
        let store = Store { registry };
        let name = |number| format!("disk-{number}").parse::<DiskName>().unwrap();
        let create = |number| {
            RegistryUpdate::new(None).replace(
                &name(number),
                None,
                &NameEntry(DiskId::from_u128(number)),
            )
        };
        let first = store.commit_all(vec![create(7)], "test").await.unwrap();

        let all = (0..500).chain([499]).map(create).collect();
        let stored = store.commit_all(all, "test").await.unwrap();
        assert_eq!(stored.conflicts, 2);
        // Only the group that conflicted was committed one by one.
        assert!(stored.latest.0 - first.latest.0 < 150);
        let names = Vec::from_iter((0..500).map(name));
        let read = store.read::<NameEntry, NameEntry>(&name(0), &names).await;
        assert!(read.unwrap().many.iter().all(Option::is_some));
    }

    /// Stands for a later form of a host's entry, which has an ordinary key.
    #[derive(serde::Serialize, serde::Deserialize, Clone, Debug)]
    struct HostEntry {
        colour: u8,
    }

    impl Entry for HostEntry {
        type Id = str;
        const PREFIX: &str = "host";
    }

    #[tokio::test]
    async fn an_update_that_stores_something_new_is_refused_alone_until_the_upgrade_is_finished() {
        let directory = tempfile::tempdir().unwrap();
        let registry = tidewater_registry::open(directory.path().to_str().unwrap(), None);
        let registry = registry.await.unwrap();
        let store = Store { registry };
        store.check_generation().await.unwrap();
        let generation = async || store.get::<Generation>(Generation::ID).await.unwrap();
        for (number, version) in [(1, Version::FIRST), (2, Version::ADDITIONS)] {
            store
                .raise(&generation().await.unwrap(), version)
                .await
                .unwrap();
            let begun = RegistryUpdate::new(generation().await.as_ref());
            let name = format!("disk-{number}").parse::<DiskName>().unwrap();
            let usual = begun
                .clone()
                .put(&name, &NameEntry(DiskId::from_u128(number)));
            let new = begun.put("ash", &HostEntry { colour: 1 });

            let refusal = store.commit_all(vec![new, usual], "test").await.err();
            let is_stored = store.get::<HostEntry>("ash").await.unwrap().is_some();
            assert_eq!(is_stored, version == Version::ADDITIONS);
            assert_eq!(
                refusal.is_some_and(|it| it.to_string().contains("upgrade finish")),
                !is_stored
            );
            assert!(store.get::<NameEntry>(&name).await.unwrap().is_some());
        }
    }
}
