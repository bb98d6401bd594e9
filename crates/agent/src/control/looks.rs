//! Looks at the machine's network again and again, away from the main thread. The kernel holds such a look up for
//! as long as any interface is being made or removed, which can be many seconds.

use std::time::Duration;

use tidewater_volume::unblock;
use tokio::sync::watch;

/// Returns what `find` finds, which is kept up to date until the receiver is dropped.
pub(super) async fn watch<T>(interval: Duration, find: fn() -> T) -> watch::Receiver<T>
where
    T: PartialEq + Send + Sync + 'static,
{
    let (sender, receiver) = watch::channel(unblock(find).await);
    tokio::spawn(async move {
        while !sender.is_closed() {
            tokio::time::sleep(interval).await;
            let found = unblock(find).await;
            if *sender.borrow() != found {
                sender.send_replace(found);
            }
        }
    });
    receiver
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn no_look_runs_on_the_callers_thread() {
        let mut looks = watch(Duration::ZERO, || {
            (std::thread::current().id(), std::time::Instant::now())
        })
        .await;
        for _ in 0..2 {
            assert_ne!(looks.borrow_and_update().0, std::thread::current().id());
            looks.changed().await.unwrap();
        }
    }
}
