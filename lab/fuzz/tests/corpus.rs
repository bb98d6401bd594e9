//! Replays what the fuzzers have kept: inputs that reach far, and every one that found a bug.

use std::fs;
use std::path::Path;

use tidewater_api::agent::CasRequest;
use tidewater_ownership::{Change, DiskRecord};

fn replay(target: &str, run: fn(&[u8])) {
    let corpus = Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("corpus")
        .join(target);
    let inputs: Vec<_> = fs::read_dir(corpus)
        .unwrap()
        .map(|entry| entry.unwrap().path())
        .collect();
    assert!(!inputs.is_empty(), "{target} has no corpus");
    for input in inputs {
        println!("{}", input.display());
        run(&fs::read(input).unwrap());
    }
}

macro_rules! survives_its_corpus {
    ($($target:ident),+ $(,)?) => {$(
        #[test]
        fn $target() {
            replay(stringify!($target), tidewater_fuzz::$target);
        }
    )+};
}

survives_its_corpus! {
    nbd_server, nbd_client, greeting, frames, inbound, outbound, volume_files, registry_entries,
    registry_file, compressed,
}

/// An input that a change of format has made undecodable still survives, but tests nothing.
#[test]
fn the_seeds_of_registry_entries_are_in_the_current_format() {
    let changes = include_bytes!("../corpus/registry_entries/changes");
    let (mut record, changes): (DiskRecord, Vec<Change>) = serde_json::from_slice(changes).unwrap();
    for change in changes {
        record = record.apply(&change, 0).unwrap().record;
    }
    let request = include_bytes!("../corpus/registry_entries/swap");
    serde_json::from_slice::<CasRequest>(request).unwrap();
}
