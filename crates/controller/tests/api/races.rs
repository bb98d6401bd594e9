//! Tests of requests whose compare-and-swap loses to another change of the registry.

use std::sync::Arc;

use async_trait::async_trait;
use parking_lot::Mutex;
use tidewater_api::{EvacuationState, ReturnEvacuation};
use tidewater_registry::{
    Campaign, Entry, Error, Listing, Outcome, Registry, Revision, Status, Transaction, Watch,
};

use crate::cluster::Cluster;
use crate::evacuations::{evacuation_until, of};

on_both_registries! {
    a_return_is_repeated_if_its_host_changes_while_it_is_being_uncordoned,
}

/// A registry in which one entry is written again just ahead of the next transaction that names it.
#[derive(Debug)]
struct Racing {
    inner: Arc<dyn Registry>,
    key: Mutex<Option<&'static str>>,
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
        self.inner.list(prefix).await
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
        self.inner.status().await
    }

    async fn troubles(&self) -> Vec<String> {
        self.inner.troubles().await
    }
}

async fn a_return_is_repeated_if_its_host_changes_while_it_is_being_uncordoned(
    mut cluster: Cluster,
) {
    cluster.kill_controllers().await;
    let registry = Arc::new(Racing {
        inner: Arc::clone(&cluster.registry),
        key: Mutex::default(),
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
