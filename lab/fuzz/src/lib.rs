//! Feeds arbitrary bytes to everything that reads a socket or a disk.
//!
//! A target fails by panicking, by hanging, or by allocating too much. Most take their input as a
//! script, and add the checksums themselves, since an attacker would.

mod allocator;
mod compressed;
mod copies;
mod nbd;
mod peer;
mod registry;
mod stored;
mod stream;

use std::sync::LazyLock;

pub use compressed::compressed;
pub use nbd::{nbd_client, nbd_server};
pub use peer::{frames, greeting};
pub use registry::{registry_entries, registry_file};
use serde::de::DeserializeOwned;
pub use stored::volume_files;
pub use stream::{inbound, outbound};
use tokio::runtime::{Builder, Runtime};

fn block_on<T>(work: impl Future<Output = T>) -> T {
    static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
        Builder::new_current_thread()
            .enable_all()
            .build()
            .expect("a runtime")
    });
    RUNTIME.block_on(work)
}

/// Marks a step that may return an error, as it should for bad input. Only a panic, a hang or a huge
/// allocation is a failure of a target.
fn may_fail<T, E>(_outcome: Result<T, E>) {}

/// The steps that `input` begins with.
fn script<Step: DeserializeOwned>(mut input: &[u8]) -> impl Iterator<Item = Step> {
    const STEPS_MAX: usize = 64;
    let next = move || {
        let (step, rest) = postcard::take_from_bytes(input).ok()?;
        input = rest;
        Some(step)
    };
    std::iter::from_fn(next).take(STEPS_MAX)
}
