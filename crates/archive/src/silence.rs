//! Gives a host up only once it has answered nothing for a while. A request may wait for any time behind others that are answered.

use std::pin::pin;
use std::time::Duration;

use anyhow::{Result, bail};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

/// How long a host may take to restart, or to answer anything. It is a judgement.
pub(crate) const SILENCE_MAX: Duration = Duration::from_secs(60);

/// When a host has last answered one of the requests that share this.
#[derive(Debug, Default)]
pub(crate) struct Silence(Mutex<Option<Instant>>);

impl Silence {
    pub(crate) async fn bound<T>(&self, request: impl Future<Output = T>) -> Result<T> {
        let (mut request, mut since) = (pin!(request), Instant::now());
        loop {
            let answer = timeout_at(since + SILENCE_MAX, &mut request).await;
            let mut answered_at = self.0.lock();
            match (answer, *answered_at) {
                (Ok(answer), _) => {
                    *answered_at = Some(Instant::now());
                    return Ok(answer);
                }
                (Err(_), Some(at)) if at > since => since = at,
                (Err(_), _) => bail!("its host has gone silent"),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_request_waits_for_as_long_as_others_are_answered() {
        let silence = Silence::default();
        let request = |seconds| silence.bound(sleep(Duration::from_secs(seconds)));
        let answers = join_all([50, 100, 150, 250].map(request)).await;
        assert_eq!(
            Vec::from_iter(answers.iter().map(Result::is_ok)),
            [true, true, true, false]
        );
    }
}
