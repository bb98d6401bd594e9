//! Shorthand for the tests of both stores.

use std::{sync::Arc, time::Duration};

use tidewater_registry::{Changes, Error, Outcome, Registry, Revision, Transaction, Watch};

pub(crate) type Store = Arc<dyn Registry>;

pub(crate) async fn open(location: &str) -> Store {
    tidewater_registry::open(location, None)
        .await
        .expect("open the store")
}

/// Turns a hang into a failure. It is no claim about speed.
pub(crate) async fn with_timeout<T>(work: impl Future<Output = T>) -> T {
    tokio::time::timeout(Duration::from_secs(120), work)
        .await
        .expect("waited two minutes")
}

pub(crate) async fn commit(store: &Store, transaction: Transaction) -> Revision {
    match store.commit(transaction).await {
        Ok(Outcome::Committed(revision)) => revision,
        other => panic!("not committed: {other:?}"),
    }
}

pub(crate) async fn put(store: &Store, key: &str, value: &'static str) -> Revision {
    commit(store, Transaction::new().put(key, value)).await
}

pub(crate) async fn changes_until(watch: &mut Watch, revision: Revision) -> Changes {
    let mut changes = Changes::new();
    while changes
        .last()
        .is_none_or(|change| change.revision < revision)
    {
        changes.extend(
            with_timeout(watch.next())
                .await
                .expect("the history is whole"),
        );
    }
    changes
}

/// Adds one to the counter with a compare-and-swap that also records `author`. The outer error is
/// the read's, and the inner one is the commit's.
pub(crate) async fn increment(
    store: &Store,
    author: &str,
) -> Result<Result<Outcome, Error>, Error> {
    let counter = store.get("counter").await?;
    let next = counter
        .as_ref()
        .map_or(0, |counter| parse(&counter.value).0)
        + 1;
    let cas = Transaction::new()
        .if_unchanged("counter", counter.map(|counter| counter.version))
        .put("counter", format!("{next} {author}"));
    Ok(store.commit(cas).await)
}

/// A counter's number and author.
pub(crate) fn parse(value: &[u8]) -> (u64, String) {
    let text = String::from_utf8_lossy(value);
    let (number, author) = text.split_once(' ').expect("a counter");
    (number.parse().expect("a number"), author.to_owned())
}
