//! The owner's part in [`PlainWriter`], which lets one address at a time write through a disk's plain exports.
//!
//! A connection has a [`Seat`] at each owner that it reaches, for as long as its route to that one lasts.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_device::{Error, Reply, Request};
use tidewater_ownership::{
    ConnectionId, CopyId, Epoch, Place, PlainClient, PlainConnection, PlainPeriod, PlainWriter,
    Requester, Rivalry, Seating, Ticket, WriterNote,
};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use super::callers::Caller;
use crate::copy::{Keeping, LocalCopy};

/// While a rival waits, the agent of a writer on another host is reminded of that this often. It is half of the time for
/// which that agent then watches its client.
const REMINDER_INTERVAL: Duration = Duration::from_secs(30);

/// What the owner in this epoch says to a client. There is nothing if no rival can be why its writes are refused.
pub(crate) type Answer = Option<(Epoch, Rivalry)>;

/// The [`Writers`] of this host's copies. A copy that is opened anew on another drive finds its own again.
#[derive(Debug, Default)]
pub(crate) struct AllWriters(Mutex<HashMap<CopyId, Weak<Writers>>>);

/// Who writes to one copy through the plain exports.
#[derive(Debug)]
pub(crate) struct Writers {
    pub rule: Mutex<PlainWriter>,
    /// How far the rule's note has been stored and sent.
    pub keeping: watch::Sender<Keeping>,
    seated: Mutex<Vec<Weak<Seat>>>,
}

/// One connection's place among the writers of one copy.
#[derive(Debug)]
pub(crate) struct Seat {
    writers: Arc<Writers>,
    caller: Arc<Caller>,
    /// Whether an owner had taken a write of the connection before this seat was made.
    has_written: bool,
    is_seated: AtomicBool,
    /// Whether [`Seat::resume`] has been tried at a copy that serves.
    has_looked: AtomicBool,
    /// Whether the note that lists the connection would outlast this owner.
    is_kept: AtomicBool,
    /// For a client on another host, what ends its session, and when that host has last been told of a rival.
    relay: Option<(CancellationToken, Mutex<Option<Instant>>)>,
}

impl AllWriters {
    /// Returns the writers of `copy`, which has `stored` a note.
    pub(crate) fn of(&self, copy: CopyId, stored: WriterNote) -> Arc<Writers> {
        let mut all = self.0.lock();
        all.retain(|_, it| it.strong_count() > 0);
        all.get(&copy).and_then(Weak::upgrade).unwrap_or_else(|| {
            let writers = Arc::new(Writers {
                rule: PlainWriter::new(stored).into(),
                keeping: watch::Sender::default(),
                seated: Mutex::default(),
            });
            all.insert(copy, Arc::downgrade(&writers));
            writers
        })
    }
}

impl Writers {
    /// Calls `change`, and has the note stored if that has changed it.
    pub(crate) fn change<T>(&self, change: impl FnOnce(&mut PlainWriter) -> T) -> T {
        let mut rule = self.rule.lock();
        let before = rule.note().serial();
        let outcome = change(&mut rule);
        if rule.note().serial() != before {
            self.keeping.send_modify(|_| {});
        }
        outcome
    }

    /// Has it found out soon whether the writer's machine has vanished, which otherwise takes two minutes.
    fn watch(&self) {
        let seated = Vec::from_iter(self.seated.lock().iter().filter_map(Weak::upgrade));
        for seat in seated {
            seat.caller.watch();
            // The response that opens the next session tells of the rival.
            if let Some((stop, told_at)) = &seat.relay
                && (told_at.lock()).is_none_or(|at| at.elapsed() >= REMINDER_INTERVAL)
            {
                stop.cancel();
            }
        }
    }
}

impl Seat {
    /// Makes a seat at `copy`, which serves. A caller that has written takes its place again, unless it has fallen silent.
    pub(crate) fn new(
        copy: &LocalCopy,
        caller: Arc<Caller>,
        requester: Requester,
        session: Option<CancellationToken>,
    ) -> Arc<Self> {
        let is_named = caller.connection.id != ConnectionId::UNNAMED;
        let seat = Arc::new(Self {
            writers: Arc::clone(&copy.writers),
            has_written: caller.has_written(),
            caller,
            is_seated: false.into(),
            has_looked: copy.has_opened().into(),
            is_kept: false.into(),
            relay: (session.filter(|_| is_named)).map(|stop| (stop, None.into())),
        });
        if seat.has_written && seat.caller.is_in_sight() {
            copy.writers.change(|rule| {
                let period = period_for(copy, requester)?;
                Some(seat.sit(rule, period, None))
            });
        } else if !seat.has_written {
            seat.resume(copy, requester);
        }
        seat
    }

    /// Takes the writer's place for a client that may be that writer, back from a lost connection.
    fn resume(self: &Arc<Self>, copy: &LocalCopy, requester: Requester) {
        if !self.caller.reconnects || !copy.has_opened() {
            return;
        }
        self.writers.change(|rule| {
            let period =
                period_for(copy, requester).filter(|it| rule.resume(&self.caller.connection, *it));
            if period.is_some_and(|it| self.sit(rule, it, None) == Seating::Seated) {
                self.caller.note_write();
            }
        });
    }

    /// Returns whether another address waits, in order to tell that to the client's host.
    pub(crate) fn tell_of_rival(&self) -> bool {
        let (address, now) = (self.caller.connection.client.address, Instant::now());
        let has_rival = self.writers.rule.lock().has_rival(address, now);
        if let Some((_, told_at)) = &self.relay {
            *told_at.lock() = has_rival.then_some(now);
        }
        has_rival
    }

    fn sit(
        self: &Arc<Self>,
        rule: &mut PlainWriter,
        period: PlainPeriod,
        ticket: Option<Ticket>,
    ) -> Seating {
        let place = Place {
            connection: &self.caller.connection,
            has_written: self.has_written,
            is_seated: self.is_seated.load(Ordering::Relaxed),
            ticket,
        };
        let seating = rule.sit(place, period, Instant::now());
        if seating == Seating::Seated && !self.is_seated.swap(true, Ordering::Relaxed) {
            let mut seated = self.writers.seated.lock();
            seated.retain(|it| it.strong_count() > 0);
            seated.push(Arc::downgrade(self));
        }
        seating
    }

    /// Call this before `request` goes to `copy`.
    fn admit(
        self: &Arc<Self>,
        copy: &LocalCopy,
        requester: Requester,
        request: &Request,
    ) -> Result<(), Error> {
        let (connection, ticket) = (&self.caller.connection, self.caller.ticket());
        let is_seated = self.is_seated.load(Ordering::Relaxed);
        if !request.is_write() {
            // An own export can be opened before its copy serves.
            if !self.has_looked.load(Ordering::Relaxed)
                && !self.has_looked.swap(true, Ordering::Relaxed)
                && !is_seated
            {
                self.resume(copy, requester);
            }
            let is_barred = self.has_written
                && !is_seated
                && period_for(copy, requester).is_some()
                && self.writers.rule.lock().bars(connection);
            return if is_barred {
                Err(Error::Fenced)
            } else {
                Ok(())
            };
        } else if is_seated && ticket.is_none() && self.writers.rule.lock().is_alone(connection) {
            return Ok(());
        }
        self.caller.note_try();
        self.writers.change(|rule| {
            let Some(period) = period_for(copy, requester) else {
                return Ok(());
            };
            match self.sit(rule, period, ticket) {
                Seating::Seated => rule.note_write(connection),
                Seating::Taken => return Err(Error::ReadOnly),
                Seating::Barred => return Err(Error::Fenced),
                Seating::Full => return Err(Error::Io("too many connections write".into())),
            }
            Ok(())
        })
    }

    /// Whether the reply to `request` would say that a write is durable, of which the next owner may not know the writer.
    fn must_keep(&self, request: &Request) -> bool {
        let is_durable = matches!(
            request,
            Request::Flush | Request::Write { fua: true, .. } | Request::Zero { fua: true, .. }
        );
        is_durable
            && self.is_seated.load(Ordering::Relaxed)
            && !self.is_kept.load(Ordering::Relaxed)
    }

    /// Notes that a host which speaks version 12 has said goodbye on the session.
    pub(super) fn note_goodbye(&self, copy: &LocalCopy) {
        let connection = &self.caller.connection;
        if connection.id == ConnectionId::UNNAMED {
            self.writers.change(|rule| {
                if self.is_seated.swap(false, Ordering::Relaxed) {
                    rule.rise(connection, Instant::now());
                    rule.farewell(connection, true, period(copy));
                }
            });
        }
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        if *self.is_seated.get_mut() {
            (self.writers.rule.lock()).rise(&self.caller.connection, Instant::now());
        }
    }
}

/// Has `copy` serve `request`, if the client's `seat` allows that.
pub(super) async fn execute(
    seat: Option<&Arc<Seat>>,
    copy: &LocalCopy,
    requester: Requester,
    request: Request,
    hung_up: &CancellationToken,
) -> Result<Reply, Error> {
    seat.map_or(Ok(()), |it| it.admit(copy, requester, &request))?;
    let unkept = seat.filter(|it| it.must_keep(&request));
    let reply = (copy.execute(requester, request, hung_up.cancelled())).await?;
    if let Some(seat) = unkept {
        let kept = Box::pin(hung_up.run_until_cancelled(copy.await_writer_kept())).await;
        kept.unwrap_or_else(|| Err(Error::MustDisconnect("the guest has gone".into())))?;
        seat.is_kept.store(true, Ordering::Relaxed);
    }
    Ok(reply)
}

pub(crate) fn period(copy: &LocalCopy) -> PlainPeriod {
    PlainPeriod {
        epoch: copy.volume.epochs().won,
        issued: copy.volume.gate().known_attachments().issued(),
    }
}

/// There is none if the gate of `copy` refuses the writes of `requester` by itself.
fn period_for(copy: &LocalCopy, requester: Requester) -> Option<PlainPeriod> {
    // The period is read first, so it is not that after an attachment which has outdated the requester.
    let (period, gate) = (period(copy), copy.volume.gate());
    (!gate.is_refusing() && !gate.forbids_writes(requester)).then_some(period)
}

/// What keeps `client` from writing to `copy`. Returns `None` unless that serves just now.
pub(crate) fn answer(copy: &LocalCopy, client: &PlainClient) -> Option<Answer> {
    let gate = copy.volume.gate();
    if gate.forbids_writes(Requester::Plain) {
        return gate.is_open().then_some(None);
    }
    let (fresh, now) = (Ticket(fastrand::u64(..)), Instant::now());
    let (epoch, rivalry, first) = copy.writers.change(|rule| {
        // This is under the lock, so that no ticket is given out after the others have been handed over.
        let period = gate.is_open().then(|| period(copy))?;
        let rivalry = rule.rivalry(client, period, fresh, now);
        Some((period.epoch, rivalry, rule.seated().cloned()))
    })?;
    if let Some(first) = first.filter(|_| rivalry.is_taken) {
        copy.writers.watch();
        if (copy.context.guests).note_second_writer(copy.disk_name(), &first, client) {
            copy.context.report_due.notify_one();
        }
    }
    Some(Some((epoch, rivalry)))
}

/// Notes that `connection` has ended. Returns false unless `copy` serves just now, since a handoff would not pass that on.
pub(crate) fn farewell(copy: &LocalCopy, connection: &PlainConnection, has_closed: bool) -> bool {
    let is_noted = copy.writers.change(|rule| {
        let period = copy.volume.gate().is_open().then(|| period(copy));
        period.map(|period| rule.farewell(connection, has_closed, period))
    });
    copy.context.report_due.notify_one();
    is_noted.is_some()
}
