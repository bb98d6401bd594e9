//! What controllers store, and the JSON that they exchange with agents.

use std::fs;
use std::sync::LazyLock;

use tidewater_api::agent::{CasRequest, Orders, Report};
use tidewater_ownership::{Change, DiskRecord};
use tidewater_registry::Transaction;
use tidewater_transport::Security;

use crate::{block_on, may_fail, script};

const FILE_NAME: &str = "registry.redb";

/// `input` is JSON: a record and changes to it, a message, or a backup.
pub fn registry_entries(input: &[u8]) {
    if let Ok((mut record, changes)) = serde_json::from_slice::<(DiskRecord, Vec<Change>)>(input) {
        for change in changes {
            record = record
                .apply(&change, 0)
                .map_or(record, |applied| applied.record);
        }
    }
    may_fail(serde_json::from_slice::<Report>(input));
    may_fail(serde_json::from_slice::<Orders>(input));
    may_fail(serde_json::from_slice::<CasRequest>(input));
    if serde_json::from_slice::<serde_json::Value>(input)
        .is_ok_and(|value| value["format"].is_u64())
    {
        let directory = tempfile::tempdir().expect("a directory");
        let location = directory.path().to_string_lossy();
        may_fail(block_on(tidewater_controller::restore(
            &location,
            &Security::insecure(),
            input,
        )));
    }
}

/// `input` overwrites parts of the embedded store's file.
pub fn registry_file(input: &[u8]) {
    static SOUND: LazyLock<Vec<u8>> = LazyLock::new(|| open_and_use(&[]).expect("a new store"));
    let mut file = SOUND.clone();
    let used: Vec<_> = (0..file.len()).filter(|at| file[*at] != 0).collect();
    for (place, beyond, byte) in script::<(u16, u8, u8)>(input) {
        let at = used[usize::from(place) % used.len()] + usize::from(beyond);
        file.get_mut(at).into_iter().for_each(|old| *old = byte);
    }
    open_and_use(&file);
}

/// Returns the file as it is afterwards.
fn open_and_use(file: &[u8]) -> Option<Vec<u8>> {
    let directory = tempfile::tempdir().expect("a directory");
    let path = directory.path().join(FILE_NAME);
    fs::write(&path, file).expect("room for a file");
    block_on(async {
        let store = tidewater_registry::open(directory.path().to_str()?, None)
            .await
            .ok()?;
        store.list("").await.ok()?;
        let _outcome = store
            .commit(Transaction::new().put("disk/db", "{}"))
            .await
            .ok()?;
        Some(())
    })?;
    // The store's own thread closes it, and so gives up its lock.
    fs::File::open(&path)
        .and_then(|file| file.lock())
        .expect("the file is there");
    fs::read(&path).ok()
}
