//! A bound on the connections that have not yet said who they are and what they want.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;

/// When full, it evicts whoever has waited longest. Turning newcomers away instead would let
/// idle sockets lock out real clients, which need only a few round trips.
#[derive(Clone, Debug)]
pub struct Lobby {
    capacity: usize,
    patience: Duration,
    waiting: Arc<Mutex<Waiting>>,
}

#[derive(Debug, Default)]
struct Waiting {
    arrivals: u64,
    /// By order of arrival. Dropping a sender evicts its handshake.
    seats: BTreeMap<u64, oneshot::Sender<()>>,
}

struct Seat {
    number: u64,
    waiting: Arc<Mutex<Waiting>>,
}

impl Lobby {
    pub fn new(capacity: usize, patience: Duration) -> Self {
        Self { capacity, patience, waiting: Arc::default() }
    }

    /// Takes a seat now, and runs `handshake` until it ends, times out or is evicted.
    pub fn admit<T, Handshake: Future<Output = io::Result<T>>>(
        &self,
        handshake: Handshake,
    ) -> impl Future<Output = io::Result<T>> + use<T, Handshake> {
        let (evict, evicted) = oneshot::channel();
        let mut waiting = self.waiting.lock();
        if waiting.seats.len() >= self.capacity {
            waiting.seats.pop_first();
        }
        waiting.arrivals += 1;
        let seat = Seat { number: waiting.arrivals, waiting: self.waiting.clone() };
        waiting.seats.insert(seat.number, evict);
        let patience = self.patience;
        async move {
            let _seat = seat;
            tokio::select! {
                biased;
                outcome = handshake => outcome,
                _ = evicted => {
                    Err(io::Error::new(ErrorKind::ConnectionAborted, "evicted by newer handshakes"))
                }
                () = tokio::time::sleep(patience) => {
                    Err(io::Error::new(ErrorKind::TimedOut, format!("no handshake in {patience:?}")))
                }
            }
        }
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.waiting.lock().seats.remove(&self.number);
    }
}
