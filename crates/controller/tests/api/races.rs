//! Tests of controllers that lose a race with another change of the registry.

use std::sync::Arc;

use async_trait::async_trait;
use parking_lot::Mutex;
use tidewater_api::{EvacuationState, HostFilter, ReturnEvacuation};
use tidewater_registry::{
    Campaign, Entry, Error, Listing, Outcome, Registry, Revision, Status, Transaction, Watch,
};

use crate::cluster::{Cluster, until};
use crate::evacuations::{evacuation_until, of};

on_both_registries! {
    a_return_is_repeated_if_its_host_changes_while_it_is_being_uncordoned,
    a_controller_forgets_a_lost_commit_although_another_has_begun_the_next_generation,
}

/// A registry in which one entry is written again just ahead of the next transaction that names it.
#[derive(Debug)]
struct Racing {
    inner: Arc<dyn Registry>,
    key: Mutex<Option<&'static str>>,
    /// An entry that only listings have, as if its commit were about to be lost.
    doomed: Mutex<Option<Entry>>,
    /// The name of the run, if that is not the store's own.
    run: Mutex<Option<String>>,
    /// What is said to be wrong with the store.
    troubles: Vec<String>,
}

/// A registry that works, but needs repair.
pub(crate) fn troubled(inner: Arc<dyn Registry>) -> Arc<dyn Registry> {
    Arc::new(Racing {
        inner,
        key: Mutex::default(),
        doomed: Mutex::default(),
        run: Mutex::default(),
        troubles: vec!["a member is down".to_owned()],
    })
}

#[async_trait]
impl Registry for Racing {
    async fn commit(&self, transaction: Transaction) -> Result<Outcome, Error> {
        let names = |key: &mut &str| format!("{transaction:?}").contains(&format!("{key:?}"));
        let key = self.key.lock().take_if(names);
        if let Some(key) = key {
            let stored = self.get(key).await?.expect("the entry exists");
            let again = Transaction::new().put("head", "").put(key, stored.value);
            let _unconditional = self.inner.commit(again).await?;
        }
        self.inner.commit(transaction).await
    }

    async fn get(&self, key: &str) -> Result<Option<Entry>, Error> {
        self.inner.get(key).await
    }

    async fn list(&self, prefix: &str) -> Result<Listing, Error> {
        let mut listing = self.inner.list(prefix).await?;
        let doomed = self.doomed.lock().clone();
        (listing.entries).extend(doomed.filter(|entry| entry.key.starts_with(prefix)));
        Ok(listing)
    }

    fn watch(&self, prefix: &str, after: Revision) -> Watch {
        self.inner.watch(prefix, after)
    }

    fn campaign(&self, advertised: &str) -> Campaign {
        self.inner.campaign(advertised)
    }

    async fn leader(&self) -> Result<Option<String>, Error> {
        self.inner.leader().await
    }

    async fn status(&self) -> Result<Status, Error> {
        let mut status = self.inner.status().await?;
        let stored = self.inner.get("generation/current").await?;
        let has_begun = |run: &String| {
            (stored.as_ref()).is_some_and(|it| String::from_utf8_lossy(&it.value).contains(run))
        };
        if let Some(run) = self.run.lock().clone().filter(has_begun) {
            status.identity = run;
        }
        Ok(status)
    }

    async fn troubles(&self) -> Vec<String> {
        self.troubles.clone()
    }
}

async fn a_return_is_repeated_if_its_host_changes_while_it_is_being_uncordoned(
    mut cluster: Cluster,
) {
    cluster.kill_controllers().await;
    let registry = Arc::new(Racing {
        inner: Arc::clone(&cluster.registry),
        troubles: Vec::new(),
        key: Mutex::default(),
        doomed: Mutex::default(),
        run: Mutex::default(),
    });
    cluster.registry = registry.clone();
    cluster.start_controllers().await;
    cluster.create("db", "ash").await;
    let id = cluster.client.evacuate(&of("ash")).await.unwrap().id;
    evacuation_until(&cluster, &id, |it| it.state == EvacuationState::Completed).await;

    *registry.key.lock() = Some("host/ash");
    let request = ReturnEvacuation { hold: false };
    let returned = cluster.client.return_evacuation(&id, &request).await;
    let id = returned.unwrap().id;
    assert!(registry.key.lock().is_none(), "the race has happened");
    evacuation_until(&cluster, &id, |it| it.state == EvacuationState::Completed).await;
    assert_eq!(cluster.record("db").await.owner.host.as_str(), "ash");
}

async fn a_controller_forgets_a_lost_commit_although_another_has_begun_the_next_generation(
    mut cluster: Cluster,
) {
    cluster.kill_controllers().await;
    let store = Arc::clone(&cluster.registry);
    let lost = Entry {
        key: "host/lost".to_owned(),
        ..store.get("host/ash").await.unwrap().unwrap()
    };
    let registry = Arc::new(Racing {
        troubles: Vec::new(),
        inner: Arc::clone(&store),
        key: Mutex::default(),
        doomed: Mutex::new(Some(lost)),
        run: Mutex::new(Some("a later run".to_owned())),
    });
    cluster.registry = registry.clone();
    cluster.start_controllers().await;
    let has_hosts = async |count| {
        let hosts = cluster.client.hosts(&HostFilter::default()).await.ok()?;
        (hosts.len() == count).then_some(())
    };
    until(async || has_hosts(5).await).await;

    // The watch brings the next generation before the controller has noticed the new run.
    *registry.doomed.lock() = None;
    let key = "generation/current";
    let stored = store.get(key).await.unwrap().unwrap();
    let mut generation: serde_json::Value = serde_json::from_slice(&stored.value).unwrap();
    generation["identity"] = "a later run".into();
    generation["number"] = (generation["number"].as_u64().unwrap() + 1).into();
    let next = Transaction::new().put("head", "");
    let _unconditional = (store.commit(next.put(key, generation.to_string())).await).unwrap();
    until(async || has_hosts(4).await).await;
}
