//! Lets many callers share one check, if that has begun after each of them asked.

use tokio::sync::{Mutex, watch};

/// All who share a result are woken together. If each had to wake the next, as the holders of a lock do, a busy
/// runtime would serve only one of them in each pass through its queue.
#[derive(Debug)]
pub(crate) struct SharedCheck<T> {
    /// Held by the caller that checks.
    turn: Mutex<()>,
    progress: watch::Sender<Progress<T>>,
}

#[derive(Debug)]
struct Progress<T> {
    /// How many checks have begun.
    begun: u64,
    /// The number of the last that has ended, and its result.
    last: Option<(u64, T)>,
}

impl<T: Clone> Default for SharedCheck<T> {
    fn default() -> Self {
        Self::new()
    }
}

impl<T: Clone> SharedCheck<T> {
    pub(crate) fn new() -> Self {
        let (begun, last) = (0, None);
        Self {
            turn: Mutex::new(()),
            progress: watch::Sender::new(Progress { begun, last }),
        }
    }

    /// Returns the result of `check`, or of another caller's that has begun since this call.
    pub(crate) async fn share(&self, check: impl Future<Output = T>) -> T {
        let mut progress = self.progress.subscribe();
        let too_early = progress.borrow().begun;
        let fresh = |it: &Progress<T>| {
            let (number, result) = it.last.as_ref()?;
            (*number > too_early).then(|| result.clone())
        };
        let _turn = tokio::select! {
            biased;
            _ = progress.wait_for(|it| fresh(it).is_some()) => None,
            turn = self.turn.lock() => Some(turn),
        };
        if let Some(result) = fresh(&progress.borrow()) {
            return result;
        }
        self.progress.send_if_modified(|it| {
            it.begun += 1;
            false
        });
        let result = check.await;
        (self.progress).send_modify(|it| it.last = Some((it.begun, result.clone())));
        result
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use futures_util::FutureExt;
    use tokio::sync::oneshot;

    use super::*;

    #[test]
    fn those_who_ask_during_a_check_share_the_next_without_waiting_for_each_other() {
        let checks = SharedCheck::new();
        let (end_first, first) = oneshot::channel();
        let mut first = checks.share(first.map(Result::unwrap)).boxed();
        assert_eq!((&mut first).now_or_never(), None);
        let mut later = [2, 3, 4].map(|result| checks.share(ready(result)).boxed());
        assert!(later.iter_mut().all(|it| it.now_or_never().is_none()));
        end_first.send(1).unwrap();
        assert_eq!(first.now_or_never(), Some(1));
        let [second, _not_run, fourth] = later;
        assert_eq!(second.now_or_never(), Some(2));
        assert_eq!(fourth.now_or_never(), Some(2));
    }

    #[test]
    fn a_caller_that_gives_up_leaves_the_check_to_the_next() {
        let checks = SharedCheck::new();
        let mut callers = [
            checks.share(pending()).boxed(),
            checks.share(ready(2)).boxed(),
        ];
        assert!(callers.iter_mut().all(|it| it.now_or_never().is_none()));
        let [first, second] = callers;
        drop(first);
        assert_eq!(second.now_or_never(), Some(2));
    }
}
