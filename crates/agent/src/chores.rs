//! One thread for the brief blocking calls that an agent makes every few seconds, even while it is idle.
//!
//! The runtime's pool would start a thread for each call that overlaps another, and then keep all of them
//! alive by giving them work in turn (`journal/footprint.md`).

use std::sync::LazyLock;
use std::time::Duration;

use tidewater_blocking::Jobs;
use tidewater_volume::unblock;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::Mutex;
use tokio::time::timeout;

/// How long a chore waits for others before it takes a thread of its own, so that a drive which hangs holds up no
/// other. The value is a judgement.
const PATIENCE: Duration = Duration::from_millis(200);

static TURN: Mutex<()> = Mutex::const_new(());
static JOBS: LazyLock<Jobs> = LazyLock::new(Jobs::default);
static THREAD: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = Builder::new_current_thread();
    let built = builder
        .thread_name("chores")
        .max_blocking_threads(1)
        .build();
    built.expect("a runtime without drivers needs nothing from the system")
});

/// Runs `work`, which may wait for a device but seldom does.
pub(crate) async fn run<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    let Ok(turn) = timeout(PATIENCE, TURN.lock()).await else {
        return unblock(work).await;
    };
    let done = JOBS.spawn(THREAD.handle(), move || (work(), drop(turn)).0);
    done.await.expect("a chore does not panic")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_chore_that_hangs_holds_up_no_other() {
        let (release, released) = std::sync::mpsc::channel();
        let (first, second) =
            tokio::join!(run(move || released.recv()), run(move || release.send(7)));
        assert_eq!((first, second), (Ok(7), Ok(())));
    }
}
