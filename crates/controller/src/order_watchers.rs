//! Wakes the requests that wait for a host's orders.

use std::collections::HashMap;

use parking_lot::Mutex;
use tidewater_ownership::HostName;
use tokio::sync::watch;

/// A channel for each host that has a [`Subscription`]. The host need not be registered yet.
#[derive(Debug, Default)]
pub(crate) struct OrderWatchers(Mutex<HashMap<HostName, watch::Sender<()>>>);

/// One request's wait for the orders of a host.
pub(crate) struct Subscription<'a> {
    watchers: &'a OrderWatchers,
    host: HostName,
    /// This is `None` only as the subscription ends.
    receiver: Option<watch::Receiver<()>>,
}

impl OrderWatchers {
    pub(crate) fn subscribe(&self, host: &HostName) -> Subscription<'_> {
        Subscription {
            watchers: self,
            host: host.clone(),
            receiver: Some(self.0.lock().entry(host.clone()).or_default().subscribe()),
        }
    }

    pub(crate) fn notify<'a>(&self, hosts: impl Iterator<Item = &'a HostName>) {
        let channels = self.0.lock();
        (hosts.filter_map(|host| channels.get(host))).for_each(|it| it.send_replace(()));
    }

    pub(crate) fn notify_all(&self) {
        self.0.lock().values().for_each(|it| it.send_replace(()));
    }
}

impl Subscription<'_> {
    /// Returns once the orders may have changed since the last call, or since the subscription began.
    pub(crate) async fn changed(&mut self) {
        if let Some(receiver) = &mut self.receiver {
            (receiver.changed().await).expect("a channel outlasts its subscriptions");
        }
    }
}

impl Drop for Subscription<'_> {
    fn drop(&mut self) {
        let mut channels = self.watchers.0.lock();
        self.receiver = None;
        if channels
            .get(&self.host)
            .is_some_and(watch::Sender::is_closed)
        {
            channels.remove(&self.host);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn a_hosts_channel_lasts_exactly_as_long_as_any_of_its_subscriptions() {
        let (watchers, host) = (OrderWatchers::default(), "ash".parse().unwrap());
        let (first, mut second) = (watchers.subscribe(&host), watchers.subscribe(&host));
        drop(first);
        assert!(second.changed().now_or_never().is_none());
        watchers.notify([&host].into_iter());
        assert!(second.changed().now_or_never().is_some());
        drop(second);
        assert!(watchers.0.lock().is_empty());
    }
}
