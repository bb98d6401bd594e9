//! What only the embedded store promises.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use tidewater_registry::{OpenError, Relist};

use crate::support::{open, put};

#[tokio::test]
async fn a_reopened_store_keeps_everything_but_its_history() {
    let directory = tempfile::tempdir().unwrap();
    let location = directory.path().join("new/store");
    let store = open(location.to_str().unwrap()).await;
    let first = put(&store, "a", "1").await;
    let second = put(&store, "b", "2").await;
    let before = store.list("").await;
    drop(store);

    let store = open(location.to_str().unwrap()).await;
    assert_eq!(store.list("").await, before);
    assert_eq!(store.watch("", first).next().await, Err(Relist));
    assert!(put(&store, "a", "3").await > second);
}

#[tokio::test]
async fn no_other_user_can_read_a_new_store_or_a_restored_one_or_one_that_was_readable() {
    let mode = |path: &Path| path.metadata().unwrap().permissions().mode() & 0o777;
    let parent = tempfile::tempdir().unwrap();
    let [new, restored] = ["new", "restored"].map(|name| parent.path().join(name));
    let listing = open(new.to_str().unwrap()).await.list("").await.unwrap();
    tidewater_registry::backup(listing, &restored)
        .await
        .unwrap();
    for directory in [&new, &restored] {
        assert_eq!(mode(directory), 0o700);
        assert_eq!(mode(&directory.join("registry.redb")), 0o600);
    }

    let file = restored.join("registry.redb");
    fs::set_permissions(&file, fs::Permissions::from_mode(0o644)).unwrap();
    open(restored.to_str().unwrap()).await;
    assert_eq!(mode(&file), 0o600);
}

/// The copy is taken while the store is open, so it is also what a crash would leave.
#[tokio::test]
async fn a_copy_of_the_file_has_every_commit_and_another_identity() {
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [original, copy] = directories.each_ref().map(|directory| directory.path());
    let store = open(original.to_str().unwrap()).await;
    put(&store, "a", "1").await;
    fs::copy(original.join("registry.redb"), copy.join("registry.redb")).unwrap();

    let copied = open(copy.to_str().unwrap()).await;
    assert_eq!(copied.list("").await, store.list("").await);
    assert_ne!(
        copied.status().await.unwrap().identity,
        store.status().await.unwrap().identity
    );
}

#[tokio::test]
async fn each_opening_is_one_run() {
    let directory = tempfile::tempdir().unwrap();
    let location = directory.path().to_str().unwrap();
    let store = open(location).await;
    let first = store.status().await.unwrap();
    put(&store, "a", "1").await;
    assert_eq!(store.status().await.unwrap(), first);
    drop(store);

    assert_ne!(open(location).await.status().await.unwrap(), first);
}

#[tokio::test]
async fn a_directory_in_use_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let location = directory.path().to_str().unwrap();
    let _first = open(location).await;
    let error = tidewater_registry::open(location, None).await.unwrap_err();
    assert!(matches!(error, OpenError::InUse(_)), "{error}");
}

#[tokio::test]
async fn a_mistyped_url_is_not_taken_for_a_directory() {
    for location in [
        "",
        "etcd://",
        "etcd://127.0.0.1",
        "etcd://127.0.0.1:1,",
        "http://127.0.0.1:1",
    ] {
        let error = tidewater_registry::open(location, None).await.unwrap_err();
        assert!(
            matches!(error, OpenError::Location(_)),
            "{location}: {error}"
        );
    }
}
