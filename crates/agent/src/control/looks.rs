//! Looks at the machine's network again and again, away from the main thread. The kernel holds such a look up for
//! as long as any interface is being made or removed, which can be many seconds.

use std::time::Duration;

use tidewater_volume::unblock;
use tokio::sync::watch;

/// How long the first look may hold up the agent's first report. It leaves most of the five seconds after which a
/// host counts as down.
const FIRST_LOOK_TIMEOUT: Duration = Duration::from_millis(500);

/// Returns what `find` finds, which is kept up to date until the receiver is dropped. While the first look is held up,
/// that is the `worst` that it could find.
pub(super) async fn watch<T>(interval: Duration, find: fn() -> T, worst: T) -> watch::Receiver<T>
where
    T: PartialEq + Send + Sync + 'static,
{
    let (sender, mut receiver) = watch::channel(worst);
    tokio::spawn(async move {
        sender.send_replace(unblock(find).await);
        while !sender.is_closed() {
            tokio::time::sleep(interval).await;
            let found = unblock(find).await;
            if *sender.borrow() != found {
                sender.send_replace(found);
            }
        }
    });
    tokio::time::timeout(FIRST_LOOK_TIMEOUT, receiver.changed())
        .await
        .ok();
    receiver
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn no_look_runs_on_the_callers_thread() {
        let find = || Some((std::thread::current().id(), std::time::Instant::now()));
        let mut looks = watch(Duration::ZERO, find, None).await;
        for _ in 0..2 {
            looks.changed().await.unwrap();
            assert_ne!(looks.borrow().unwrap().0, std::thread::current().id());
        }
    }

    #[tokio::test]
    async fn a_first_look_that_is_held_up_gives_the_worst_until_it_ends() {
        static KERNEL: std::sync::Barrier = std::sync::Barrier::new(2);
        let find = || {
            KERNEL.wait();
            "found"
        };
        let mut looks = watch(Duration::from_secs(3600), find, "worst").await;
        assert_eq!(*looks.borrow(), "worst");
        KERNEL.wait();
        looks.wait_for(|it| *it == "found").await.unwrap();
    }
}
