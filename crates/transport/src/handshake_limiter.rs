//! A limit on the connections that have been accepted and have not yet finished their handshake.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::io::{self, ErrorKind};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;

/// Bounds the number of handshakes in progress on a listener, and the time that each may take.
///
/// When the limit is reached, a new handshake evicts the oldest one from the address that has the
/// most. If new connections were refused instead, idle sockets could lock out real clients, which
/// need only a few round trips. If the address were ignored, one machine could do the same by
/// connecting fast enough. Clones share one limit.
#[derive(Clone, Debug)]
pub struct HandshakeLimiter {
    capacity: usize,
    timeout: Duration,
    waiting: Arc<Mutex<Waiting>>,
}

/// The handshakes in progress.
#[derive(Debug, Default)]
struct Waiting {
    /// The number of handshakes that were ever admitted, which gives each one its number.
    arrivals: u64,
    /// The number of handshakes in `by_address`, over all addresses.
    count: usize,
    /// The handshakes of each address, by number. Dropping a sender evicts its handshake. Unix
    /// sockets have no address, and are all under `None`.
    by_address: HashMap<Option<IpAddr>, BTreeMap<u64, oneshot::Sender<()>>>,
}

/// One handshake's entry in [`Waiting`], which is removed when the permit is dropped.
struct HandshakePermit {
    from: Option<IpAddr>,
    number: u64,
    waiting: Arc<Mutex<Waiting>>,
}

impl HandshakeLimiter {
    /// Allows `capacity` handshakes at once, each for at most `timeout`.
    pub fn new(capacity: usize, timeout: Duration) -> Self {
        Self {
            capacity,
            timeout,
            waiting: Arc::default(),
        }
    }

    /// Counts a handshake from the address `from` at once, evicting another if necessary. The
    /// returned future runs `handshake` until it ends, times out or is itself evicted.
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
    /// Evicts the oldest handshake of the address that has the most.
    fn evict(&mut self) {
        let longest_waiters = self.by_address.iter().filter_map(|(from, handshakes)| {
            let (oldest, _) = handshakes.first_key_value()?;
            Some((Reverse(handshakes.len()), *oldest, *from))
        });
        if let Some((_, number, from)) = longest_waiters.min() {
            self.remove(from, number);
        }
    }

    /// Removes a handshake, unless it has been evicted already.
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
