//! Gives each long-lived connection a thread of its own.
//!
//! Waking another thread would add half as much again to a request on a fast drive. So
//! one thread reads a connection's requests, runs them and replies. See `journal/nbd.md`.

use std::io;
use std::time::Duration;

use tokio::sync::oneshot;

use crate::connection::Connection;

/// How long an idle thread of a connection's blocking pool is kept. A host has many connections
/// that are mostly idle, so this is far below tokio's default of 10 s. The value is a judgement.
const HELPER_KEEP_ALIVE: Duration = Duration::from_millis(300);

/// Starts `work` at once, on a new thread with a runtime of its own. The socket wakes that thread
/// directly, and whatever blocks there delays no other connection.
///
/// Dropping the returned future leaves the thread running. Tasks that `work` spawns, and sockets
/// that it opens, last only as long as `work` does.
pub fn on_own_thread<Start, Work>(
    name: &str,
    mut connection: Connection,
    work: Start,
) -> impl Future<Output = io::Result<Work::Output>> + Send + use<Start, Work>
where
    Start: FnOnce(Connection) -> Work + Send + 'static,
    Work: Future<Output: Send + 'static>,
{
    let (finish, finished) = oneshot::channel();
    let span = tracing::Span::current();
    let spawned = std::thread::Builder::new()
        .name(name.replace('\0', ""))
        .spawn(move || {
            let _entered = span.enter();
            let report = |outcome| {
                if finish.send(outcome).is_err() {
                    tracing::trace!("nobody is waiting for a connection's thread");
                }
            };
            let runtime = tokio::runtime::Builder::new_current_thread()
                .thread_keep_alive(HELPER_KEEP_ALIVE)
                .enable_all()
                .build();
            // The outcome is sent before the runtime is dropped, which waits for blocking tasks.
            match runtime {
                Ok(runtime) => report(runtime.block_on(async {
                    connection.reregister()?;
                    Ok(work(connection).await)
                })),
                Err(error) => report(Err(error)),
            }
        });
    async move {
        spawned?;
        finished
            .await
            .map_err(|_| io::Error::other("the connection's thread panicked"))?
    }
}
