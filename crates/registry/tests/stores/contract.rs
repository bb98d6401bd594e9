//! What holds of every store.

use futures_util::future::{join, join_all};
use tidewater_registry::{Change, Entry, Error, Outcome, Relist, Revision, Transaction, backup};

use crate::support::{Store, changes_until, commit, increment, open, parse, put, with_timeout};

macro_rules! on_both_stores {
    ($($name:ident),* $(,)?) => {$(
        mod $name {
            use crate::support::{open, with_timeout};

            #[tokio::test]
            async fn embedded() {
                let directory = tempfile::tempdir().unwrap();
                with_timeout(super::$name(&open(directory.path().to_str().unwrap()).await)).await;
            }

            #[tokio::test]
            async fn etcd() {
                let etcd = tidewater_rig::Etcd::start(1);
                with_timeout(super::$name(&open(&etcd.url()).await)).await;
            }
        }
    )*};
}

on_both_stores! {
    a_transaction_applies_whole_or_not_at_all,
    a_version_never_comes_back,
    many_keys_are_read_in_the_order_asked,
    racing_compare_and_swaps_have_one_winner_each,
    the_limits_are_the_same_everywhere,
    a_long_listing_is_of_one_instant,
    a_watch_gives_every_change_under_its_prefix_in_order,
    a_watch_from_a_revision_that_never_was_must_list_again,
    a_sole_candidate_leads_until_it_resigns,
    a_backup_has_the_same_contents_and_another_identity,
}

async fn value(store: &Store, key: &str) -> Option<Vec<u8>> {
    store
        .get(key)
        .await
        .expect("read")
        .map(|entry| entry.value.into())
}

async fn a_transaction_applies_whole_or_not_at_all(store: &Store) {
    let version = commit(
        store,
        Transaction::new().if_absent("a").put("a", "1").put("b", ""),
    )
    .await;
    let expected = Entry {
        key: "a".into(),
        value: "1".into(),
        version,
    };
    assert_eq!(store.get("a").await, Ok(Some(expected)));

    let change = Transaction::new()
        .if_unchanged("a", Some(version))
        .put("a", "2")
        .delete("b");
    assert_eq!(
        store.commit(change.clone().if_absent("b")).await,
        Ok(Outcome::Conflict)
    );
    assert_eq!(
        store.list("").await.map(|listing| listing.revision),
        Ok(version)
    );
    assert_eq!(value(store, "b").await, Some(Vec::new()));

    let latest = commit(store, change.if_absent("c")).await;
    assert_eq!(
        (value(store, "a").await, value(store, "b").await),
        (Some(b"2".into()), None)
    );
    assert_eq!(
        commit(store, Transaction::new().delete("b")).await,
        latest,
        "nothing changed"
    );
    assert_eq!(commit(store, Transaction::new()).await, latest);
}

async fn many_keys_are_read_in_the_order_asked(store: &Store) {
    let keys = Vec::from_iter((0..300).rev().map(|index| format!("key-{index}")));
    let mut expected = Vec::new();
    for (index, key) in keys.iter().enumerate() {
        if index % 7 == 0 {
            commit(store, Transaction::new().put(key, key.clone())).await;
        }
        expected.push(store.get(key).await.expect("read"));
    }
    assert_eq!(store.get_each(&keys).await, Ok(expected));
    assert_eq!(store.get_each(&[]).await, Ok(Vec::new()));
}

async fn a_version_never_comes_back(store: &Store) {
    let first = put(store, "a", "same").await;
    commit(store, Transaction::new().delete("a")).await;
    let stale = Transaction::new()
        .if_unchanged("a", Some(first))
        .put("a", "stale");
    assert_eq!(store.commit(stale.clone()).await, Ok(Outcome::Conflict));
    assert!(put(store, "a", "same").await > first);
    assert_eq!(store.commit(stale).await, Ok(Outcome::Conflict));
}

async fn racing_compare_and_swaps_have_one_winner_each(store: &Store) {
    let racers = (0..16).map(|_| async {
        for _ in 0..5 {
            while increment(store, "racer").await == Ok(Ok(Outcome::Conflict)) {}
        }
    });
    join_all(racers).await;
    assert_eq!(
        value(store, "counter")
            .await
            .map(|counter| parse(&counter).0),
        Some(80)
    );
}

async fn the_limits_are_the_same_everywhere(store: &Store) {
    let wide = (0..Transaction::OPERATIONS_MAX).fold(Transaction::new(), |wide, n| {
        wide.if_absent(n.to_string()).put(n.to_string(), "")
    });
    let large = Transaction::new().put("k", vec![7; Transaction::BYTES_MAX - 1]);
    for at_limit in [wide, large] {
        let refused = store.commit(at_limit.clone().put("more", "")).await;
        assert!(matches!(refused, Err(Error::Refused(_))), "{refused:?}");
        commit(store, at_limit).await;
    }
    assert_eq!(value(store, "more").await, None);
}

async fn a_long_listing_is_of_one_instant(store: &Store) {
    let keys: Vec<_> = (0..40_000).map(|n| format!("disk/{n:05}")).collect();
    for keys in keys.chunks(125) {
        let record = || vec![0; 400];
        commit(
            store,
            keys.iter()
                .fold(Transaction::new(), |all, key| all.put(key, record())),
        )
        .await;
    }
    commit(store, Transaction::new().put("disk", "").put("disk0", "")).await;

    // The first and last keys always change together, and are pages apart.
    let rewrite_ends = async {
        loop {
            commit(
                store,
                Transaction::new().put(&keys[0], "").put(&keys[39_999], ""),
            )
            .await;
        }
    };
    let list = async {
        for _ in 0..3 {
            let listing = store.list("disk/").await.expect("list");
            assert!(listing.entries.iter().map(|entry| &entry.key).eq(&keys));
            let first = listing.entries[0].version;
            let last = listing.entries[39_999].version;
            assert!(
                first == last && first <= listing.revision,
                "{first}, {last}"
            );
        }
    };
    commit(
        store,
        Transaction::new().put(&keys[0], "").put(&keys[39_999], ""),
    )
    .await;
    tokio::select! {
        () = rewrite_ends => {}
        () = list => {}
    }
}

async fn a_watch_gives_every_change_under_its_prefix_in_order(store: &Store) {
    let change = |key: &str, value: Option<&'static str>, revision| Change {
        key: key.into(),
        value: value.map(Into::into),
        revision,
    };
    put(store, "p/listed", "0").await;
    let listing = store.list("p/").await.expect("list");
    let before = put(store, "p/é", "1").await;
    let mut watch = store.watch("p/", listing.revision);
    assert_eq!(
        watch.next().await,
        Ok(vec![change("p/é", Some("1"), before)])
    );

    let write = async {
        put(store, "q/elsewhere", "2").await;
        commit(
            store,
            Transaction::new()
                .put("p/a", "")
                .delete("p/é")
                .delete("p/never"),
        )
        .await
    };
    let (changes, after) = join(watch.next(), write).await;
    assert_eq!(
        changes,
        Ok(vec![
            change("p/a", Some(""), after),
            change("p/é", None, after)
        ])
    );

    let mut revisions = join_all((0..100).map(|_| put(store, "p/a", "3"))).await;
    revisions.sort();
    let changes = changes_until(&mut watch, revisions[99]).await;
    assert!(changes.iter().map(|change| change.revision).eq(revisions));
}

async fn a_watch_from_a_revision_that_never_was_must_list_again(store: &Store) {
    let mut watch = store.watch("", Revision(1000));
    assert_eq!(
        [watch.next().await, watch.next().await],
        [Err(Relist), Err(Relist)]
    );
}

async fn a_sole_candidate_leads_until_it_resigns(store: &Store) {
    assert_eq!(store.leader().await, Ok(None));
    let campaign = store.campaign("ash:7000");
    campaign.won().await;
    assert_eq!(store.leader().await, Ok(Some("ash:7000".into())));
    assert_eq!(
        store.list("").await.map(|listing| listing.entries),
        Ok(Vec::new())
    );

    drop(campaign);
    with_timeout(async { while store.leader().await != Ok(None) {} }).await;
}

async fn a_backup_has_the_same_contents_and_another_identity(store: &Store) {
    put(store, "a", "1").await;
    put(store, "b", "2").await;
    let listing = store.list("").await.expect("list");
    let directory = tempfile::tempdir().expect("a directory");
    backup(listing.clone(), directory.path())
        .await
        .expect("back up");
    assert!(
        backup(listing.clone(), directory.path()).await.is_err(),
        "never over a store"
    );

    let restored = open(&directory.path().to_string_lossy()).await;
    assert_eq!(restored.list("").await, Ok(listing));
    let identities = [store.status().await, restored.status().await];
    let [original, restored] = identities.map(|status| status.expect("status").identity);
    assert_ne!(original, restored);
}
