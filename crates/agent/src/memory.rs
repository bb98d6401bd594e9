//! Keeps glibc's allocator from holding on to the memory that moves have used. `journal/footprint.md` has the figures.

use std::sync::Arc;
use std::time::Duration;

use tidewater_device::Buffer;
use tokio::time::sleep;

use crate::chores;
use crate::host::Host;

/// How long after new orders the agent looks whether its moves are over. The value is a judgement.
const TRIM_DELAY: Duration = Duration::from_secs(5);
/// A page is freed once it has been unused for between one and two of these. The value is a judgement.
const PAGES_INTERVAL: Duration = Duration::from_secs(2);

/// Gives free pages back to the kernel whenever the host's work has changed, and it has no move. A trim locks each
/// heap in turn, so it must not come during a handoff.
pub(crate) async fn keep_trimmed(host: Arc<Host>) {
    let mut orders = host.has_orders.subscribe();
    let mut trimmed_at = Vec::new();
    while orders.changed().await.is_ok() {
        sleep(TRIM_DELAY).await;
        let mut copies = Vec::from_iter(host.copies().iter().map(|it| (it.id(), it.may_own())));
        copies.sort_unstable();
        if copies != trimmed_at && host.records().all(|(_, it)| it.foreground_move().is_none()) {
            trimmed_at = copies;
            chores::run(trim).await;
        }
    }
}

/// Frees the buffers that a burst of guests' writes has left behind.
pub(crate) async fn keep_freeing_pages() {
    loop {
        sleep(PAGES_INTERVAL).await;
        chores::run(Buffer::free_unused_pages).await;
    }
}

/// Gives the cache of checksums its budget, which is `bytes` if the operator has chosen that.
pub(crate) fn limit_checksum_cache(bytes: Option<u64>) {
    let host = rustix::system::sysinfo();
    let share_bytes = host.totalram * u64::from(host.mem_unit) / 64;
    tidewater_volume::set_checksum_cache_bytes(bytes.unwrap_or(share_bytes.min(1 << 30)));
}

fn trim() {
    #[cfg(target_env = "gnu")]
    // SAFETY: the call touches only memory that is free.
    unsafe {
        libc::malloc_trim(0);
    }
}
