//! Keeps the writes of a plain client waiting while another address has the right to write.
//!
//! Invariant: a write that waits for another address is nowhere but in its own agent's memory. The owner only refuses it,
//! as read-only. Were it to wait there, it would count as begun, and would hold up every newer connection, even a reader's.
//!
//! So a second client's write meets a [`Seat`](super::seats::Seat) at the owner, and comes back refused. Its [`Queue`] then asks
//! the owner four times a second, and either fails it, or sends it again by a seat that carries its ticket.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_device::{BlockDevice, ChangeExtent, Error, Reply, Request};
use tidewater_ownership::{Epoch, Rivalry, Ticket};
use tokio::sync::{OnceCell, OwnedMutexGuard};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::callers::Caller;
use super::connections::Ordered;
use super::nbd::Export;
use super::seats::Answer;

/// How often a client that waits asks the owner. It is a judgement.
const ASK_INTERVAL: Duration = Duration::from_millis(250);

/// How long an owner that speaks version 12 keeps the place of a writer that has no route to it.
const VERSION_12_LINGER: Duration = Duration::from_secs(3);

/// The error for a write that has met `refusal`, after a try that may have landed. A refusal promises that none has.
pub(super) fn unsure(refusal: Error) -> Error {
    Error::Io(refusal.to_string())
}

/// How a wait for another address has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Turn {
    /// The other has gone, and has not written meanwhile.
    Free,
    /// There was none.
    NoRival,
    /// It has written, or may have.
    Overtaken,
}

/// What the writes of one connection share while they wait together, and until the last of them has ended.
#[derive(Debug, Default)]
struct Wait {
    /// There is nothing if the owner's first answer named no rival.
    claim: OnceCell<Option<Claim>>,
    /// How often the owner has said that the place is free, unless the ticket is void. The write that asks holds the lock.
    turns: tokio::sync::Mutex<Option<u64>>,
    /// Whether a turn has come, after which no new write joins.
    is_closed: AtomicBool,
}

/// Keeps a ticket with a connection's writes.
#[derive(Debug)]
struct Claim {
    caller: Arc<Caller>,
    epoch: Epoch,
    ticket: Ticket,
    /// A later wait's ticket would let this one's writes in, so that wait does not begin before they have ended.
    _only: OwnedMutexGuard<()>,
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.caller.set_ticket(None);
    }
}

/// One NBD connection's device. Its writes wait here while another address has the right to write.
#[derive(Debug)]
pub(crate) struct Queue {
    pub(super) device: Ordered<Export>,
    wait: Mutex<Weak<Wait>>,
    claiming: Arc<tokio::sync::Mutex<()>>,
    hung_up: CancellationToken,
}

impl Queue {
    pub(super) fn new(device: Ordered<Export>) -> Self {
        Self {
            device,
            wait: Mutex::default(),
            claiming: Arc::default(),
            hung_up: CancellationToken::new(),
        }
    }

    /// Has `send` make a write, and make it again once the address that has kept it out has gone.
    async fn write<F: Future<Output = Result<Reply, Error>>>(
        &self,
        send: impl Fn() -> F,
    ) -> Result<Reply, Error> {
        let Some(caller) = self.device.inner().caller() else {
            return send().await;
        };
        let (mut wait, mut turns) = (open_wait(&self.wait.lock()), 0);
        let (mut last_turn, mut may_have_landed) = (None, false);
        loop {
            // A new write joins those that wait.
            if last_turn.is_some() || wait.is_none() {
                let (sent_at, is_named) = (Instant::now(), self.device.inner().is_named());
                let reply = send().await;
                // If a try whose answer was cut off had landed, the connection would be the writer, or be barred. So this refusal is
                // from an earlier rival. The write waits for that, but is never said not to have landed.
                let is_unsure = matches!(reply, Err(Error::Io(_)))
                    && reply == Err(unsure(Error::ReadOnly))
                    && (is_named || sent_at.elapsed() < VERSION_12_LINGER);
                may_have_landed |= is_unsure;
                if is_unsure {
                    tracing::info!("a write that had no answer has been refused by the next owner");
                } else if reply != Err(Error::ReadOnly) || last_turn == Some(Turn::NoRival) {
                    return reply;
                }
            }
            let wait = wait.get_or_insert_with(|| self.join_wait());
            let turn = self.await_turn(caller, wait, &mut turns);
            last_turn = Box::pin(self.hung_up.run_until_cancelled(turn)).await;
            wait.is_closed.store(true, Ordering::Relaxed);
            match last_turn {
                Some(Turn::NoRival) if may_have_landed => return Err(unsure(Error::ReadOnly)),
                Some(Turn::Free | Turn::NoRival) => {}
                Some(Turn::Overtaken) => {
                    tracing::info!(
                        "a write that has waited fails, because another may have come after it"
                    );
                    return Err(Error::Io(
                        "a client at another address is writing to this disk".into(),
                    ));
                }
                None => return Err(Error::MustDisconnect("the guest has gone".into())),
            }
        }
    }

    fn join_wait(&self) -> Arc<Wait> {
        let mut latest = self.wait.lock();
        let wait = open_wait(&latest).unwrap_or_else(|| {
            Arc::new(Wait {
                turns: Some(0).into(),
                ..Wait::default()
            })
        });
        *latest = Arc::downgrade(&wait);
        wait
    }

    async fn ask(&self) -> Answer {
        loop {
            match self.device.inner().ask_owner().await {
                Some(answer) => return answer,
                None => sleep(ASK_INTERVAL).await,
            }
        }
    }

    async fn claim(&self, caller: &Arc<Caller>) -> Option<Claim> {
        let only = Arc::clone(&self.claiming).lock_owned().await;
        let (epoch, Rivalry { ticket, .. }) = self.ask().await.filter(|(_, it)| it.is_taken)?;
        caller.set_ticket(Some(ticket));
        Some(Claim {
            caller: Arc::clone(caller),
            epoch,
            ticket,
            _only: only,
        })
    }

    /// Waits for a turn that is later than the ones that a write has `taken`.
    async fn await_turn(&self, caller: &Arc<Caller>, wait: &Wait, taken: &mut u64) -> Turn {
        let Some(claim) = wait.claim.get_or_init(|| self.claim(caller)).await else {
            return Turn::NoRival;
        };
        let mut turns = wait.turns.lock().await;
        while *turns == Some(*taken) {
            sleep(ASK_INTERVAL).await;
            *turns = match self.ask().await {
                Some((_, it)) if it.ticket == claim.ticket => {
                    Some(*taken + u64::from(!it.is_taken))
                }
                Some((epoch, _)) if epoch == claim.epoch || self.device.inner().is_named() => None,
                // The first client must find the new owner before this one's next write does.
                _ => {
                    sleep(VERSION_12_LINGER).await;
                    None
                }
            };
        }
        turns.map_or(Turn::Overtaken, |latest| {
            *taken = latest;
            Turn::Free
        })
    }
}

fn open_wait(latest: &Weak<Wait>) -> Option<Arc<Wait>> {
    (latest.upgrade()).filter(|it| !it.is_closed.load(Ordering::Relaxed))
}

impl BlockDevice for Queue {
    fn size_bytes(&self) -> u64 {
        self.device.size_bytes()
    }

    fn is_read_only(&self) -> bool {
        self.device.is_read_only()
    }

    async fn execute(&self, request: Request) -> Result<Reply, Error> {
        match request.is_write() {
            true => self.write(|| self.device.execute(request.clone())).await,
            false => self.device.execute(request).await,
        }
    }

    async fn zero_in_place(&self, bytes: Range<u64>, fua: bool) -> Result<Reply, Error> {
        self.write(|| self.device.zero_in_place(bytes.clone(), fua))
            .await
    }

    fn changes(&self, bytes: Range<u64>) -> Result<Vec<ChangeExtent>, Error> {
        self.device.changes(bytes)
    }

    fn start(&self) {
        self.device.start();
    }

    fn hang_up(&self) {
        self.hung_up.cancel();
        self.device.hang_up();
    }

    fn note_goodbye(&self) {
        self.device.note_goodbye();
    }

    fn poll_standbys(&self) -> bool {
        super::poll_standbys()
    }

    fn probe_client(&self, send: impl FnOnce()) {
        self.device.probe_client(send);
    }
}
