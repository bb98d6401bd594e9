//! Stores a copy's [`WriterNote`], and gives it to the copies that may own the disk next.
//!
//! Invariant: no handoff ends before its destination has stored the note. No write is said to be durable before its
//! connection is in the note of this copy's file, and of each standby that guests wait for.
//!
//! So a connection costs one sync as it first flushes, and one after its end. Its other requests cost nothing.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use tidewater_api::agent::this_boot;
use tidewater_device::Error;
use tidewater_ownership::{
    ClientAddress, ConnectionId, CopyId, CopyLocation, HandoffAbort, PlainClient, PlainConnection,
    PlainNumber, PlainWriter, Tickets, WRITER_SILENCE_MAX, WriterNote,
};
use tidewater_version::Version;
use tidewater_volume::unblock;
use tokio::time::timeout;

use super::handle::LocalCopy;
use crate::context::Backoff;
use crate::export::seats::period;
use crate::peer::handshake::{DialError, PeerRequest, PeerResponse, dial};

/// The longest pause between two tries. It is a judgement, kept short because a client's flush may wait.
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(1);
/// How often a flush that waits looks whether its standby is still awaited. It is a judgement.
const LOOK_INTERVAL: Duration = Duration::from_millis(100);
/// A standby that takes the stream and no note is dropped after this long. It allows for two handshakes' timeouts.
const TELLING_MAX: Duration = Duration::from_secs(10);

/// The [serials](WriterNote::serial) of the notes that have got to each place.
#[derive(Debug, Default)]
pub(crate) struct Keeping {
    stored: u64,
    /// The drive has refused this one. A full or failing drive does not stop a client for the note's sake.
    failed: u64,
    /// The replicas that have been told in this copy's epoch, and whether each has stored its note.
    told: BTreeMap<CopyId, (u64, bool)>,
}

/// Keeps the note in the copy's file and with its standbys, for as long as the copy is open.
pub(super) async fn keep_writer(copy: &LocalCopy) {
    copy.writers.keeping.send_replace(Keeping::default());
    tokio::join!(keep_stored(copy), keep_standbys_told(copy));
}

async fn keep_stored(copy: &LocalCopy) {
    let (writers, mut backoff) = (&copy.writers, Backoff::up_to(RETRY_PAUSE_MAX));
    let (mut changes, mut has_warned) = (writers.keeping.subscribe(), false);
    loop {
        changes.mark_unchanged();
        let note = writers.rule.lock().note().clone();
        let (serial, volume) = (note.serial(), Arc::clone(&copy.volume));
        if note == volume.plain_writer().get() {
            (writers.keeping)
                .send_if_modified(|it| std::mem::replace(&mut it.stored, serial) != serial);
            changes.changed().await.expect("the copy has the sender");
        } else if let Err(error) = unblock(move || volume.plain_writer().store(&note)).await {
            if !std::mem::replace(&mut has_warned, true) {
                tracing::warn!(%error, "cannot store who writes through the plain exports");
            }
            writers.keeping.send_modify(|it| it.failed = serial);
            backoff.pause().await;
        } else {
            writers.keeping.send_modify(|it| it.stored = serial);
            (backoff, has_warned) = (Backoff::up_to(RETRY_PAUSE_MAX), false);
        }
    }
}

async fn keep_standbys_told(copy: &LocalCopy) {
    copy.context.await_version(Version::ADDITIONS).await;
    (copy.await_local_role(|it| matches!(it, super::LocalRole::Owner { .. }))).await;
    let (mut changes, mut records) = (
        copy.writers.keeping.subscribe(),
        copy.record_cache.subscribe(),
    );
    let mut backoff = Backoff::up_to(5 * RETRY_PAUSE_MAX);
    while !copy.volume.gate().is_refusing() {
        changes.mark_unchanged();
        records.mark_unchanged();
        let untold = copy.untold_standbys(copy.writer_serial());
        let has_stream = |at: &&CopyLocation| copy.mirror(at.copy).is_some();
        let telling = untold
            .iter()
            .filter(has_stream)
            .map(|to| copy.tell_writer(to, None, false));
        // Dialling is rare, so its future is kept out of that of every copy.
        if !untold.is_empty() && Box::pin(join_all(telling)).await.contains(&true) {
            backoff = Backoff::up_to(5 * RETRY_PAUSE_MAX);
            continue;
        }
        tokio::select! {
            _ = changes.changed() => {}
            changed = records.changed() => if changed.is_err() { return },
            () = backoff.pause(), if !untold.is_empty() => {}
        }
    }
}

impl LocalCopy {
    fn writer_serial(&self) -> u64 {
        self.writers.rule.lock().note().serial()
    }

    /// Has the note sent to `replica` again. Call this as a stream begins, since that copy may have been made anew.
    pub(super) fn forget_writer_told(&self, replica: CopyId) {
        (self.writers.keeping).send_modify(|it| _ = it.told.remove(&replica));
    }

    /// The standbys that may lack the note with this `serial`.
    fn untold_standbys(&self, serial: u64) -> Vec<CopyLocation> {
        let (record, keeping) = (self.record_cache.record(), self.writers.keeping.borrow());
        let owned = record.iter().filter(|it| it.owner.copy == self.id());
        let told = |at: &CopyLocation| keeping.told.get(&at.copy).map_or(0, |(told, _)| *told);
        let standbys = owned.flat_map(|it| it.standby_locations());
        standbys.filter(|at| told(at) < serial).cloned().collect()
    }

    /// The number for a connection to a plain export that is opened now.
    pub(crate) fn plain_number(&self) -> PlainNumber {
        let gate = self.volume.gate();
        (self.record_cache.record()).inspect(|it| gate.learn_attachments(&it.attachments));
        gate.known_attachments().plain_number()
    }

    /// The plain client that has written to this copy, and may go on or come back.
    pub(super) fn plain_writer(&self) -> Option<PlainClient> {
        let issued = self.volume.gate().known_attachments().issued();
        let has_rebooted = |client: &PlainClient| {
            client.through == *self.context.name()
                && matches!(client.address, ClientAddress::Machine(boot) if boot != this_boot())
        };
        let client = self.writers.rule.lock().note().may_return(issued);
        client.filter(|it| !has_rebooted(it))
    }

    /// Waits until the present note is in this copy's file, unless the drive refuses it. Returns whether it is.
    pub(crate) async fn await_writer_stored(&self) -> bool {
        let (serial, mut keeping) = (self.writer_serial(), self.writers.keeping.subscribe());
        let tried = keeping.wait_for(|it| it.stored.max(it.failed) >= serial);
        let tried = self.stopped.run_until_cancelled(tried).await;
        tried.is_some_and(|it| it.is_ok_and(|it| it.stored >= serial))
    }

    /// Waits until any later owner would have the present note.
    pub(crate) async fn await_writer_kept(&self) -> Result<(), Error> {
        let (serial, began) = (self.writer_serial(), Instant::now());
        let kept = async {
            let awaited = || {
                let mut untold = self.untold_standbys(serial);
                untold.retain(|at| self.volume.sync_acks().awaits(at.copy));
                untold
            };
            while self.context.has_version(Version::ADDITIONS) && !awaited().is_empty() {
                let telling = awaited().into_iter().map(|to| async move {
                    let told = timeout(TELLING_MAX, self.tell_writer(&to, None, false)).await;
                    if told != Ok(true)
                        && began.elapsed() >= TELLING_MAX
                        && let Some(mirror) = self.mirror(to.copy)
                    {
                        mirror.report_lost();
                    }
                });
                let mut changes = self.writers.keeping.subscribe();
                let needless = async {
                    while !awaited().is_empty() {
                        timeout(LOOK_INTERVAL, changes.changed()).await.ok();
                    }
                };
                let retry = async {
                    tokio::time::sleep(LOOK_INTERVAL).await;
                    join_all(telling).await
                };
                tokio::select! {
                    () = needless => {}
                    _ = retry => {}
                }
            }
            self.await_writer_stored().await
        };
        tokio::select! {
            _ = kept => Ok(()),
            () = self.await_replaced() => Err(Error::MustDisconnect("another copy has taken the disk".into())),
        }
    }

    /// Sends the note to the replica `to`. Returns whether that has taken it, and has stored it if it `must_store`.
    async fn tell_writer(
        &self,
        to: &CopyLocation,
        tickets: Option<Tickets>,
        must_store: bool,
    ) -> bool {
        let note = self.writers.rule.lock().bequeath(self.volume.epochs().won);
        let (from, serial) = (self.id(), note.serial());
        let request = PeerRequest::Writer {
            from,
            note,
            tickets,
            must_store,
        };
        let answer = dial(&self.context, to, &self.hello(to, request)).await;
        let is_told = matches!(answer, Ok((_, PeerResponse::Done, ..)));
        if is_told {
            self.writers.keeping.send_modify(|it| {
                let record = self.record_cache.record();
                (it.told)
                    .retain(|copy, _| record.as_ref().is_some_and(|it| it.role(*copy).is_some()));
                let told = it.told.entry(to.copy).or_default();
                *told = (*told).max((serial, must_store));
            });
        }
        is_told
    }

    /// Has a handoff's destination store the note. Once the gate `has_closed` for good in this epoch, it also gets the
    /// tickets, without which it fails the writes that wait. If the handoff is given up instead, they stay valid here.
    pub(super) async fn hand_over_writer(
        &self,
        to: &CopyLocation,
        has_closed: bool,
    ) -> Result<(), HandoffAbort> {
        let end = |rule: &mut PlainWriter| rule.end(period(self), Instant::now());
        let tickets = has_closed.then(|| self.writers.change(end)).flatten();
        let serial = self.writer_serial();
        let told = self.writers.keeping.borrow().told.get(&to.copy).copied();
        let is_told = if !self.context.has_version(Version::ADDITIONS) {
            self.tell_version_12(to, tickets, has_closed).await
        } else {
            (tickets.is_none() && (serial == 0 || told == Some((serial, true))))
                || self.tell_writer(to, tickets, true).await
        };
        if !is_told {
            tracing::info!("the destination has not been told who writes to the disk");
        }
        is_told.then_some(()).ok_or(HandoffAbort::StreamEnded)
    }

    /// Sends what version 12 understands. A destination that refuses would do so at every attempt.
    async fn tell_version_12(
        &self,
        to: &CopyLocation,
        tickets: Option<Tickets>,
        has_closed: bool,
    ) -> bool {
        let holder = self.writers.rule.lock().holder().filter(|_| !has_closed);
        let writer = holder.map(|it| PeerRequest::InheritWriter(it, WRITER_SILENCE_MAX));
        let Some(request) = writer.or(tickets.map(PeerRequest::InheritTickets)) else {
            return true;
        };
        let answer = dial(&self.context, to, &self.hello(to, request)).await;
        answer.map_or_else(|error| error.is_refusal() || error.is_forbidden(), |_| true)
    }

    /// Gives this copy, which is being rebuilt, the note of the `standby` that has fenced the former owner.
    pub(super) async fn fetch_writer(&self, standby: &CopyLocation) -> Result<(), DialError> {
        if self.context.has_version(Version::ADDITIONS) {
            let hello = self.hello(standby, PeerRequest::WriterOf { from: self.id() });
            if let (_, PeerResponse::Writer(note)) = dial(&self.context, standby, &hello).await? {
                self.inherit_writer(Some(note), None);
                self.await_writer_stored().await;
            }
        }
        Ok(())
    }

    /// Takes what this replica's owner has sent. Returns false if that is too late.
    pub(crate) fn inherit_writer(
        &self,
        note: Option<WriterNote>,
        tickets: Option<Tickets>,
    ) -> bool {
        let is_taken = self.writers.change(|rule| {
            // The epoch is read under the lock, so that no write in a later one has been noted.
            let won = self.volume.epochs().won;
            let is_taken = note.is_none_or(|note| rule.inherit(note, won));
            tickets.inspect(|it| rule.inherit_tickets(it, won, Instant::now()));
            is_taken
        });
        if is_taken {
            // The note of a later epoch may have a lower serial.
            self.writers.keeping.send_replace(Keeping::default());
        }
        is_taken
    }

    /// Takes the writer that a source which speaks version 12 has named.
    pub(crate) fn inherit_unnamed_writer(&self, client: PlainClient) {
        let connection = PlainConnection {
            id: ConnectionId::UNNAMED,
            client,
            incarnation: 0,
        };
        if !self.has_opened() {
            (self.writers).change(|rule| rule.inherit_unnamed(&connection, period(self)));
        }
    }
}
