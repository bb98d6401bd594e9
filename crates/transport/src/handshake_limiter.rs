//! A bound on the connections that have not yet said who they are and what they want.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::io::{self, ErrorKind};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;

/// When full, it evicts the longest waiter of the address that has the most. Turning newcomers away
/// would let idle sockets lock out real clients, which need only a few round trips. Evicting
/// regardless of address would let one machine do that by connecting fast enough.
#[derive(Clone, Debug)]
pub struct HandshakeLimiter {
    capacity: usize,
    timeout: Duration,
    waiting: Arc<Mutex<Waiting>>,
}

#[derive(Debug, Default)]
struct Waiting {
    arrivals: u64,
    count: usize,
    /// By address, and then by order of arrival. Dropping a sender evicts its handshake.
    by_address: HashMap<Option<IpAddr>, BTreeMap<u64, oneshot::Sender<()>>>,
}

struct HandshakePermit {
    from: Option<IpAddr>,
    number: u64,
    waiting: Arc<Mutex<Waiting>>,
}

impl HandshakeLimiter {
    pub fn new(capacity: usize, timeout: Duration) -> Self {
        Self {
            capacity,
            timeout,
            waiting: Arc::default(),
        }
    }

    /// Takes a seat now, and runs `handshake` until it ends, times out or is evicted.
    pub fn admit<T, Handshake: Future<Output = io::Result<T>>>(
        &self,
        from: Option<IpAddr>,
        handshake: Handshake,
    ) -> impl Future<Output = io::Result<T>> + use<T, Handshake> {
        let (evict, evicted) = oneshot::channel();
        let mut waiting = self.waiting.lock();
        if waiting.count >= self.capacity {
            waiting.evict();
        }
        waiting.arrivals += 1;
        waiting.count += 1;
        let permit = HandshakePermit {
            from,
            number: waiting.arrivals,
            waiting: self.waiting.clone(),
        };
        waiting
            .by_address
            .entry(from)
            .or_default()
            .insert(permit.number, evict);
        let timeout = self.timeout;
        async move {
            let _permit = permit;
            tokio::select! {
                biased;
                _ = evicted => {
                    Err(io::Error::new(ErrorKind::ConnectionAborted, "evicted by newer handshakes"))
                }
                outcome = handshake => outcome,
                () = tokio::time::sleep(timeout) => {
                    Err(io::Error::new(ErrorKind::TimedOut, format!("no handshake in {timeout:?}")))
                }
            }
        }
    }
}

impl Waiting {
    fn evict(&mut self) {
        let longest_waiters = self.by_address.iter().filter_map(|(from, handshakes)| {
            let (oldest, _) = handshakes.first_key_value()?;
            Some((Reverse(handshakes.len()), *oldest, *from))
        });
        if let Some((_, number, from)) = longest_waiters.min() {
            self.remove(from, number);
        }
    }

    fn remove(&mut self, from: Option<IpAddr>, number: u64) {
        let Some(handshakes) = self.by_address.get_mut(&from) else {
            return;
        };
        self.count -= usize::from(handshakes.remove(&number).is_some());
        if handshakes.is_empty() {
            self.by_address.remove(&from);
        }
    }
}

impl Drop for HandshakePermit {
    fn drop(&mut self) {
        self.waiting.lock().remove(self.from, self.number);
    }
}
