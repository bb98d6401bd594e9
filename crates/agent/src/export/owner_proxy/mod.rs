//! Passes one connection's requests to the disk's current owner, on this host or on another.
//!
//! A request that the owner refuses or does not answer is tried again on a new route. Two rules
//! make that safe. First, the earlier try cannot land later: a former owner's gate refuses for
//! good, and an unchanged owner ends the revoked session before it serves the next. The same holds
//! for a write whose guest has gone. Second, the guest is disconnected if the owner may have lost
//! acknowledged writes, so no flush hides that loss.
//!
//! A guest on a plain export may have been replaced by one on another host, which only the owner sees. So
//! such a guest must show that it is alive before it writes on a new route, unless the owner's stamp shows that no
//! other has begun. The owner refuses its writes on a route that is older than another guest's first request.
//!
//! A guest must not depend on a controller for its next request. So it has a route even while it is idle,
//! and a former owner both ends its sessions and says where the disk has gone.

mod farewell;

use std::io;
use std::net::Shutdown;
use std::ops::Deref;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Once, OnceLock, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use socket2::SockRef;
use tidewater_device::{BlockDevice, Error, Reply, Request};
use tidewater_nbd::{Client, ClientError};
use tidewater_ownership::{
    Attachment, ConnectionNumber, CopyId, DiskId, DiskRecord, Epoch, PlainNumber, Requester, Stamp,
    Ticket, WRITER_SILENCE_MAX, WriteSession,
};
use tidewater_transport::ClientCertProof;
use tidewater_version::Version;
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};

pub(super) use self::farewell::Farewell;
use super::callers::Caller;
use super::connections::{Client as Guest, Group};
use super::own_copy::OwnCopy;
use super::seats::{self, Answer, Seat};
use super::second_writers::unsure;
use super::silence::{Outstanding, SocketWatch};
use crate::context::{Backoff, CachedRecord, RecordCache};
use crate::copy::LocalCopy;
use crate::health::Search;
use crate::host::Host;
use crate::peer::forwarding::Pacer;
use crate::peer::handshake::{
    PeerHello, PeerRequest, PeerResponse, Redirect, Session, Standing, dial_at,
};
use crate::peer::newcomers;
use crate::peer::socket_route::overhead;

/// After this long without a reply, the registry is asked whether the owner has changed. It is a
/// judgement.
const OWNER_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// After this long without a reply, a request is also given up if the record shows that its guest has been
/// fenced. An owner that serves refuses it far sooner, and so shows that it did not land. It is a judgement.
const FENCE_CHECK_AFTER: Duration = Duration::from_secs(8);
/// The longest pause between two tries to make a route. It is a judgement.
const RETRY_MAX: Duration = Duration::from_millis(250);
/// A search follows redirects without a pause only in its first tries, which bounds what a liar can cause.
const PROMPT_REDIRECTS_MAX: u32 = 8;
/// A write is sent anyway once its owner has given it this many routes, and no answer to a question. It is a judgement.
const ASKS_MAX: u8 = 4;

/// An [`OwnerProxy`] that can keep its route up while its guest is idle.
#[derive(Debug)]
pub(crate) struct Follower(Arc<OwnerProxy>);

/// A block device that follows a disk from owner to owner, for one guest's connection.
///
/// All requests share one route. The first request to find it broken searches for the next, and the
/// others wait for that search.
#[derive(Debug)]
pub(crate) struct OwnerProxy {
    host: Arc<Host>,
    record_cache: RecordCache,
    /// The size that the guest may have been told.
    size_bytes: AtomicU64,
    /// The size that the owner stated when the latest route was made, or zero before the first.
    stated_size_bytes: AtomicU64,
    /// The period without lost writes that the guest relies on. It is the one that was current when
    /// the guest connected, unless a reconnecting guest named an earlier one.
    write_session: WriteSession,
    /// For a plain client, what had happened to the disk when it came.
    number: OnceLock<PlainNumber>,
    requester: Requester,
    group: Arc<Group>,
    cert_proof: Option<ClientCertProof>,
    /// The guest, if it uses a plain export.
    plain_guest: OnceLock<Arc<Guest>>,
    /// That guest's connection, as the disk's owners know it.
    caller: OnceLock<Arc<Caller>>,
    /// When the latest route was made before which another guest may have begun unseen.
    routed_at: AtomicU64,
    /// The epoch and the stamp of the latest route, if its owner has given them.
    stamp: Mutex<Option<(Epoch, Stamp)>>,
    /// The latest owner that has answered a read or a write on a route that has ended, even with a refusal.
    known_to: Mutex<Option<CopyId>>,
    /// Whether any owner has served a read or a write, so that the guest is no newcomer to those that follow.
    is_served: AtomicBool,
    /// Whether a plain write is likely to be refused, because the last one was, or the disk was attached when the guest came.
    expects_refusal: AtomicBool,
    /// Whether an owner has refused a plain client's writes for good. One that was still sent could lose its answer, and get EIO.
    is_barred: AtomicBool,
    /// Held by the write that asks the owner whether that is still so. It has the number of the last question to which the owner said yes.
    asking: tokio::sync::Mutex<u64>,
    /// How many of those questions have been begun.
    questions: AtomicU64,
    /// Each write holds a reference to this until it has ended.
    writes: Arc<()>,
    /// How many writes have begun, and how many had when a flush last covered them all. Nothing is known of earlier connections.
    writes_begun: AtomicU64,
    writes_flushed: AtomicU64,
    /// The owner when the guest connected.
    first_owner: CopyId,
    /// Logs only the first time that an owner forbids this connection.
    forbidden_warning: Once,
    route: Mutex<Option<Arc<Route>>>,
    /// What a former owner has said since a controller last answered.
    redirect: Mutex<Option<Redirect>>,
    /// Tells [`OwnerProxy::keep_route`] to let go of a route that a request has given up.
    route_dropped: Notify,
    outstanding: Outstanding,
    /// Held by the request that is looking for the owner.
    searching: tokio::sync::Mutex<()>,
    /// Tells the controller if the owner cannot be reached.
    search: Mutex<Weak<Search>>,
    /// The group of threads that suits the latest route.
    thread_group: watch::Sender<Option<u64>>,
    /// Ends [`OwnerProxy::keep_route`] once the guest has hung up, or has left the thread.
    tenure: Mutex<CancellationToken>,
    hung_up: CancellationToken,
}

/// What an owner says of its disk. Unlike this host's record, it cannot be out of date.
#[derive(Debug)]
pub(super) struct OwnerStatement {
    pub write_session: WriteSession,
    /// It is zero if the disk has been deleted.
    pub size_bytes: u64,
}

/// A way to reach the owner, with the epoch since which that owner has lost no writes.
#[derive(Debug)]
enum Route {
    Local(Arc<LocalCopy>, Epoch, Option<Arc<Seat>>),
    Remote(Box<Remote>, Epoch),
}

impl Route {
    /// Returns the epoch since which no writes were lost, as the owner gave it when the route was
    /// made.
    fn no_loss_since(&self) -> Epoch {
        let (Self::Local(_, since, _) | Self::Remote(_, since)) = self;
        *since
    }
}

/// An NBD connection to an owner on another host.
#[derive(Debug)]
struct Remote {
    owner: CopyId,
    /// Whether the owner has been told of a plain client as version 12 does that.
    is_unnamed: bool,
    session_number: u64,
    /// The owner lets in a write on this connection only while this is valid.
    ticket: Option<Ticket>,
    client: Client,
    socket: Arc<OwnedFd>,
    pacer: Pacer,
    /// When the last reply to a guest's request came.
    heard_at: Mutex<Instant>,
    /// Whether the owner has answered a read or a write, and so has given the guest its place in the order.
    is_known: AtomicBool,
    /// Whether the owner has refused the write of a guest on a plain export. The connection is then sound, so its other
    /// requests wait for their answers. A write that was abandoned could not truthfully be refused afterwards.
    has_refused: AtomicBool,
    /// Held by the one slow request that watches the connection for all of them.
    watch: tokio::sync::Mutex<SocketWatch>,
    abandoned: CancellationToken,
    /// Ends the task that watches for the revocation of the owner's certificate.
    _watcher: DropGuard,
}

/// Abandons a route once its owner is revoked. The guest then waits for an owner that is trusted.
async fn abandon_when(revoked: impl Future<Output = ()>, abandoned: CancellationToken) {
    if abandoned.run_until_cancelled(revoked).await.is_some() {
        tracing::warn!("the owner's certificate was revoked, so a guest's requests will wait");
        abandoned.cancel();
    }
}

fn must_disconnect(why: &str) -> Error {
    Error::MustDisconnect(why.into())
}

impl OwnerProxy {
    pub(crate) fn new(host: &Arc<Host>, cached_record: CachedRecord, requester: Requester) -> Self {
        let is_attached = !cached_record.record.attachments.live().is_empty();
        let size_bytes = cached_record.record.size_bytes;
        let write_session = cached_record.record.write_session();
        let group = (host.connections).group(cached_record.record.id, requester);
        let first_owner = cached_record.record.owner.copy;
        let record_cache = RecordCache::default();
        record_cache.learn(cached_record);
        Self {
            host: Arc::clone(host),
            record_cache,
            size_bytes: size_bytes.into(),
            stated_size_bytes: 0.into(),
            write_session,
            number: OnceLock::new(),
            requester,
            group,
            cert_proof: None,
            plain_guest: OnceLock::new(),
            caller: OnceLock::new(),
            routed_at: 0.into(),
            stamp: None.into(),
            known_to: None.into(),
            is_served: false.into(),
            expects_refusal: is_attached.into(),
            is_barred: false.into(),
            asking: Default::default(),
            questions: 0.into(),
            writes: Arc::default(),
            writes_begun: 1.into(),
            writes_flushed: 0.into(),
            first_owner,
            forbidden_warning: Once::new(),
            route: None.into(),
            redirect: None.into(),
            route_dropped: Notify::new(),
            outstanding: Outstanding::default(),
            searching: tokio::sync::Mutex::new(()),
            search: Mutex::default(),
            thread_group: watch::Sender::default(),
            tenure: Mutex::default(),
            hung_up: CancellationToken::new(),
        }
    }

    pub(super) fn requester(&self) -> Requester {
        self.requester
    }

    /// Gives a plain client the record's number, which must be current. Otherwise its first route does that.
    pub(super) fn take_number(&self) {
        (self.number).get_or_init(|| self.record().attachments.plain_number());
    }

    /// The name under which the requests pass an owner's gate.
    fn numbered(&self) -> Requester {
        let number = self
            .number
            .get()
            .filter(|_| self.requester == Requester::Plain);
        number.map_or(self.requester, |it| Requester::Numbered(*it))
    }

    /// Names the guest, whose signs of life the owner needs if it uses a plain export.
    pub(super) fn set_guest(&self, guest: Arc<Guest>) {
        if self.requester == Requester::Plain {
            self.plain_guest.get_or_init(|| guest);
        }
    }

    /// Says where the client of a plain export is. This must be done before the first route is made.
    pub(super) fn set_caller(&self, caller: Arc<Caller>) {
        self.caller.get_or_init(|| caller);
    }

    /// Asks the owner what keeps that client from writing. Returns `None` if the owner cannot be asked just now.
    pub(super) async fn ask(&self) -> Option<Answer> {
        match self.ask_once().await {
            None => self.refresh().await.is_err().then_some(None),
            answer => answer,
        }
    }

    async fn ask_once(&self) -> Option<Answer> {
        let (context, record, owner) = (&self.host.context, self.record(), self.owner());
        let is_open =
            record.attachments.live().is_empty() && !record.has_session_ended(self.write_session);
        let Some(caller) = self.caller.get().filter(|_| is_open) else {
            return Some(None);
        };
        if owner.host == *context.name() {
            let copy = self.host.disk(record.id)?.copy(owner.copy)?;
            return seats::answer(&copy, &caller.connection.client);
        }
        self.ask_remote(caller).await
    }

    /// Returns what keeps a plain write from being forwarded, if anything. One that is sent and gets no answer may have landed,
    /// and can then only be failed. So one that is likely to be refused is not sent while the owner says that the disk is attached.
    ///
    /// Each question takes a new connection. So one answer serves all the writes that came before it was asked for, and none that
    /// came later, since the disk may have been detached in between.
    async fn foresee_refusal(&self, tries_left: &mut u8) -> Option<Error> {
        let may_ask = self.ticket().is_none();
        let caller = self.caller.get().filter(|_| may_ask && *tries_left > 0)?;
        let earlier_questions = self.questions.load(Ordering::SeqCst);
        let mut confirmed = self.asking.lock().await;
        self.expects_refusal.load(Ordering::Relaxed).then_some(())?;
        if *confirmed > earlier_questions {
            return Some(Error::ReadOnly);
        }
        let question = self.questions.fetch_add(1, Ordering::SeqCst) + 1;
        match self
            .hung_up
            .run_until_cancelled(self.ask_remote(caller))
            .await
            .flatten()
        {
            Some(None) => {
                *confirmed = question;
                Some(Error::ReadOnly)
            }
            Some(Some(_)) => {
                self.expects_refusal.store(false, Ordering::Relaxed);
                None
            }
            None => {
                *tries_left -= 1;
                Some(Error::NotOwner)
            }
        }
    }

    async fn ask_remote(&self, caller: &Caller) -> Option<Answer> {
        let (context, owner) = (&self.host.context, self.owner());
        let hello = PeerHello {
            disk: self.record().id,
            copy: owner.copy,
            request: PeerRequest::Rivalry {
                client: caller.connection.client.clone(),
                cert_proof: self.cert_proof.clone(),
            },
        };
        match dial_at(context, &owner.host, self.address_of(&owner)?, &hello).await {
            Ok((_, PeerResponse::Rivalry(answer), _)) => Some(answer),
            _ => None,
        }
    }

    /// Whether a flush has covered every write that the guest has made.
    pub(super) fn is_flushed(&self) -> bool {
        self.writes_flushed.load(Ordering::SeqCst) == self.writes_begun.load(Ordering::SeqCst)
    }

    /// Accepts requests up to a larger size, which the owner must have reached.
    pub(super) fn grow(&self, size_bytes: u64) {
        self.size_bytes.fetch_max(size_bytes, Ordering::Relaxed);
    }

    /// Adds any proof that the guest showed a valid certificate. The owner then accepts its requests
    /// even if this host has no part in the disk.
    pub(super) fn with_cert_proof(self, cert_proof: Option<ClientCertProof>) -> Self {
        Self { cert_proof, ..self }
    }

    /// Sets the write session, for a guest whose writes may have been acknowledged on an earlier
    /// connection.
    pub(super) fn relying_on(self, write_session: WriteSession) -> Self {
        Self {
            write_session,
            ..self
        }
    }

    /// Lets requests through whatever writes the owner has lost.
    pub(super) fn relying_on_nothing(mut self) -> Self {
        self.write_session.since = Epoch(u64::MAX);
        self
    }

    /// Waits until the owner serves at the record's size or a larger one, and returns what it states. An
    /// owner that is starting may be about to admit a loss of writes, and that should not disconnect
    /// a guest which has written nothing.
    pub(super) async fn ask_owner(
        host: &Arc<Host>,
        cached_record: CachedRecord,
        cert_proof: Option<ClientCertProof>,
    ) -> OwnerStatement {
        let known = cached_record.record.write_session();
        let probe = Self::new(host, cached_record, Requester::Plain);
        let probe = probe.relying_on_nothing().with_cert_proof(cert_proof);
        let route = probe.search(None).await;
        OwnerStatement {
            write_session: route.map_or(known, |route| WriteSession {
                since: route.no_loss_since(),
                ..known
            }),
            size_bytes: probe.stated_size_bytes.load(Ordering::Relaxed),
        }
    }

    /// Returns the newest record that this connection or this host has received.
    pub(super) fn record(&self) -> Arc<DiskRecord> {
        let known = || self.record_cache.record().expect("known from the start");
        if let Some(cached_record) = self
            .host
            .disk(known().id)
            .and_then(|disk| disk.record_cache.cached_record())
        {
            self.record_cache.learn(cached_record);
        }
        known()
    }

    /// Returns the newest owner that the record or a former owner has named.
    fn owner(&self) -> Redirect {
        let record = self.record();
        let redirect = self.redirect.lock().clone();
        let newer = redirect.filter(|redirect| redirect.epoch > record.epoch);
        newer.unwrap_or_else(|| Redirect {
            host: record.owner.host.clone(),
            copy: record.owner.copy,
            epoch: record.epoch,
            address: None,
        })
    }

    /// Makes a route, and another whenever that has ended. It stops once every request would fail.
    async fn keep_route(&self) {
        let mut failed = None;
        while let Ok(route) = self.search(failed.take()).await {
            let ended = async {
                match &*route {
                    Route::Local(copy, ..) => tokio::select! {
                        () = copy.await_replaced() => {}
                        () = copy.await_closed() => {}
                    },
                    // Once the upgrade is finished, the owner must learn the connection's number.
                    Route::Remote(remote, _) => tokio::select! {
                        () = remote.client.disconnected() => {}
                        () = self.host.context.await_version(Version::ADDITIONS), if remote.is_unnamed => {}
                    },
                }
            };
            let ended = async { tokio::join!(ended, sleep(RETRY_MAX)) };
            tokio::select! {
                _ = ended => failed = Some(Arc::downgrade(&route)),
                () = self.route_dropped.notified() => {}
            }
        }
    }

    /// Reads the record from the registry, if a controller can be reached. Fails only if the disk
    /// has been deleted.
    async fn refresh(&self) -> Result<(), Error> {
        let record = self.record();
        match self.host.context.locate(record.id, &record.name).await {
            Ok(cached_record) => {
                self.record_cache.learn(cached_record);
                *self.redirect.lock() = None;
            }
            Err(error) if !error.is_not_found() => {}
            _ => return Err(must_disconnect("the disk has been deleted")),
        }
        Ok(())
    }

    /// Whether `record` shows that the guest's attachment has ended. A number that belongs to
    /// another host was lost in a restore of the registry, and then issued again.
    fn is_fenced(&self, record: &DiskRecord) -> bool {
        let Some(number) = self.requester.attachment() else {
            return false;
        };
        let attachments = &record.attachments;
        let is_elsewhere = |attachment: &Attachment| attachment.host != *self.host.context.name();
        attachments.has_issued(number) && attachments.get(number).is_none_or(is_elsewhere)
    }

    /// Returns a route other than `failed`, and waits as long as it takes to find one. Fails if the
    /// guest has been fenced, the disk has been deleted, or the owner may have lost writes.
    async fn search(&self, failed: Option<Weak<Route>>) -> Result<Arc<Route>, Error> {
        let _searching = self.searching.lock().await;
        let is_failed =
            |route: &Arc<Route>| failed.is_some_and(|it| it.ptr_eq(&Arc::downgrade(route)));
        let current = self.route.lock().clone();
        if let Some(route) = current.filter(|route| !is_failed(route)) {
            return Ok(route);
        }
        self.drop_route();
        let search = self.join_search();
        let mut backoff = Backoff::up_to(RETRY_MAX);
        for tries in 0.. {
            let record = self.record();
            if self.is_fenced(&record) {
                return Err(Error::Fenced);
            }
            if record.has_session_ended(self.write_session) {
                break;
            }
            let tried = self.owner();
            let found = tokio::select! {
                found = self.connect(record.id, &tried, &search) => found,
                replaced = self.until_replaced(tried.copy) => replaced.map(|()| None)?,
            };
            match found {
                Some((route, _)) if route.no_loss_since() > self.write_session.since => break,
                Some((route, stamp)) => {
                    let before = std::mem::replace(&mut *self.stamp.lock(), stamp);
                    let has_seen_all = matches!(route, Route::Local(..))
                        && tried.copy == self.first_owner
                        && before.is_none()
                        && self.routed_at.load(Ordering::SeqCst) == 0;
                    if !has_seen_all
                        && before
                            .zip(stamp)
                            .is_none_or(|((_, old), (_, new))| old != new)
                    {
                        self.routed_at.store(self.group.now().0, Ordering::SeqCst);
                    }
                    self.thread_group.send_replace(Some(match &route {
                        Route::Local(copy, ..) => copy.thread_group,
                        Route::Remote(..) => crate::threads::NO_DRIVE,
                    }));
                    return Ok(Arc::clone(self.route.lock().insert(Arc::new(route))));
                }
                None if self.record().owner != record.owner => {}
                None if self.owner().copy != tried.copy && tries < PROMPT_REDIRECTS_MAX => {}
                None if tries == 0 => self.refresh().await?,
                None => {
                    let (refreshed, ()) = tokio::join!(self.refresh(), backoff.pause());
                    refreshed?;
                }
            }
        }
        tracing::warn!(disk = %self.record().name, "the owner may have lost unflushed writes; dropping a guest");
        Err(must_disconnect("the owner may have lost unflushed writes"))
    }

    /// Gives up the route, if there is one. The caller holds `searching`.
    fn drop_route(&self) {
        self.route_dropped.notify_one();
        if let Some(Route::Remote(remote, _)) = self.route.lock().take().as_deref() {
            if !remote.has_refused.load(Ordering::Relaxed) {
                self.group.revoke_sessions(remote.session_number);
                remote.abandoned.cancel();
            }
            if remote.is_known.load(Ordering::Relaxed) {
                *self.known_to.lock() = Some(remote.owner);
            }
        }
    }

    fn join_search(&self) -> Arc<Search> {
        let (outages, disk) = (&self.host.context.health.outages, self.record().id);
        outages.join(&mut self.search.lock(), disk)
    }

    /// Tries to make a route to `owner`. There is none until the owner has
    /// grown to the size that the guest was told. A guest on a plain export also gets the owner's stamp.
    async fn connect(
        &self,
        disk: DiskId,
        owner: &Redirect,
        search: &Search,
    ) -> Option<(Route, Option<(Epoch, Stamp)>)> {
        let context = &self.host.context;
        if owner.host == *context.name() {
            search.note_answer();
            let copy = self.host.disk(disk)?.copy(owner.copy)?;
            let since = copy.ownership().await?;
            if self.requester == Requester::Plain {
                self.number.get_or_init(|| copy.plain_number());
            }
            let seat = (self.caller.get())
                .map(|caller| Seat::new(&copy, Arc::clone(caller), self.numbered(), None));
            let stamp = (self.plain_guest.get())
                .and_then(|_| newcomers::stamp(&self.host, &copy, context.name()));
            return (self.accepts_size(copy.volume.size_bytes()))
                .then_some((Route::Local(copy, since, seat), stamp));
        }
        let session_number = self.group.session_number();
        let session = Session {
            through: context.name().clone(),
            incarnation: context.incarnation,
            number: session_number,
            requester: self.requester,
        };
        let cert_proof = self.cert_proof.clone();
        let is_served = self.is_served.load(Ordering::Relaxed);
        let standing = Standing {
            is_known: is_served || *self.known_to.lock() == Some(owner.copy),
            has_write: Arc::strong_count(&self.writes) > 1,
        };
        let relay = self.caller.get().map(|it| it.to_relay());
        let ticket = relay.as_ref().and_then(|it| it.ticket);
        let is_unnamed = relay.is_some() && !context.has_version(Version::ADDITIONS);
        let request = match self.plain_guest.get() {
            _ if let Some(relay) = relay.filter(|_| is_unnamed) => PeerRequest::RelayFrom {
                session,
                cert_proof,
                standing,
                address: relay.address,
                has_written: relay.has_written && relay.is_in_sight,
                ticket,
            },
            _ if let Some(relay) = relay => PeerRequest::RelayNamed {
                session,
                number: self.number.get().copied(),
                cert_proof,
                standing,
                relay,
            },
            None => PeerRequest::Forward {
                session,
                cert_proof,
            },
            Some(_) => PeerRequest::Relay {
                session,
                cert_proof,
                standing,
            },
        };
        let hello = PeerHello {
            disk,
            copy: owner.copy,
            request,
        };
        let address = self.address_of(owner)?;
        let dialled = dial_at(context, &owner.host, address.clone(), &hello).await;
        match &dialled {
            Err(error) if error.is_refusal() => search.note_answer(),
            Err(_) => search.note_failure(&owner.host),
            Ok(_) => {}
        }
        let (connection, no_loss_since) = match dialled {
            Ok((
                connection,
                PeerResponse::Forward {
                    no_loss_since,
                    size_bytes,
                },
                _,
            )) if self.accepts_size(size_bytes) => (connection, no_loss_since),
            Ok((
                connection,
                PeerResponse::RelayNamed {
                    no_loss_since,
                    size_bytes,
                    number,
                    has_rival,
                    has_written,
                },
                _,
            )) if self.accepts_size(size_bytes) => {
                self.number.get_or_init(|| number);
                self.caller
                    .get()
                    .filter(|_| has_written)
                    .inspect(|it| it.note_write());
                self.caller
                    .get()
                    .filter(|_| has_rival)
                    .inspect(|it| it.watch());
                (connection, no_loss_since)
            }
            Ok((_, PeerResponse::Moved(redirect), _)) if redirect.epoch > owner.epoch => {
                *self.redirect.lock() = Some(redirect);
                return None;
            }
            // The guest waits. An operator can still let it through, but could not undo an error.
            Err(error) if error.is_forbidden() => {
                self.forbidden_warning
                    .call_once(|| tracing::error!(%error, "a guest is kept waiting"));
                return None;
            }
            Err(error) => {
                tracing::debug!(%error, "cannot reach the owner");
                return None;
            }
            Ok(_) => return None,
        };
        let mut stamp = None;
        if self.plain_guest.get().is_some() {
            let asked = newcomers::ask(context, disk, owner, address, self.cert_proof.clone());
            stamp = Box::pin(asked).await;
            // A guest that was only refused may have come after that epoch's stamps had been handed over.
            let is_same_epoch = self
                .stamp
                .lock()
                .zip(stamp)
                .is_some_and(|((old, _), (new, _))| old == new);
            if standing.is_known && !is_served && !is_same_epoch {
                *self.known_to.lock() = None;
                return None;
            }
        }
        let socket = Arc::new(connection.as_fd().try_clone_to_owned().ok()?);
        let abandoned = CancellationToken::new();
        tokio::spawn(abandon_when(
            context.security.revoked(connection.peer()),
            abandoned.clone(),
        ));
        let remote = Remote {
            owner: owner.copy,
            is_unnamed,
            session_number,
            ticket,
            pacer: Pacer::new(context, &owner.host, overhead(&connection))
                .for_guests_of(disk, &self.record().name),
            client: Client::over(connection),
            heard_at: Instant::now().into(),
            is_known: false.into(),
            has_refused: false.into(),
            watch: SocketWatch::new(Arc::clone(&socket)).into(),
            socket,
            _watcher: abandoned.clone().drop_guard(),
            abandoned,
        };
        Some((Route::Remote(Box::new(remote), no_loss_since), stamp))
    }

    /// Waits until `guest` has shown that it was alive after `since`. One that stays silent loses its place as the disk's
    /// writer. The owner sees only this agent, and would keep a dead guest's successor waiting until TCP gives up.
    async fn await_sign_of_life(&self, guest: &Guest, since: ConnectionNumber) -> io::Result<()> {
        let mut proved = std::pin::pin!(guest.outlive(since));
        if let Ok(outcome) = timeout(WRITER_SILENCE_MAX, &mut proved).await {
            return outcome;
        }
        let caller = self.caller.get();
        if caller.is_some_and(|it| it.set_in_sight(false) && it.has_written())
            && let Some(Route::Remote(remote, _)) = self.route.lock().as_deref()
        {
            // The seat ends with the session, and the next one does not take another.
            SockRef::from(&remote.socket).shutdown(Shutdown::Both).ok();
        }
        proved.await?;
        caller.inspect(|it| _ = it.set_in_sight(true));
        Ok(())
    }

    fn ticket(&self) -> Option<Ticket> {
        self.caller.get()?.ticket()
    }

    /// Returns the route of a writer that has gone, unless a write of it may still be on the way there.
    fn route_for_goodbye(&self) -> Option<Arc<Route>> {
        let is_idle = self.caller.get().is_some_and(|it| it.has_written())
            && Arc::strong_count(&self.writes) == 1;
        (self.route.lock().clone()).filter(|route| {
            matches!(&**route, Route::Remote(it, _) if is_idle && it.is_unnamed && it.session_number == self.group.session_number())
        })
    }

    fn address_of(&self, owner: &Redirect) -> Option<String> {
        (owner.address.clone()).or_else(|| self.host.context.address_of(&owner.host))
    }

    /// Notes the size that an owner states, and returns whether it covers what the guest was told.
    fn accepts_size(&self, stated_bytes: u64) -> bool {
        (self.stated_size_bytes).store(stated_bytes, Ordering::Relaxed);
        stated_bytes >= self.size_bytes()
    }

    /// Waits until the registry names an owner other than `owner`.
    async fn until_replaced(&self, owner: CopyId) -> Result<(), Error> {
        loop {
            sleep(OWNER_CHECK_INTERVAL).await;
            self.refresh().await?;
            if self.owner().copy != owner {
                return Ok(());
            }
        }
    }

    /// Waits until the requests that are waiting on `remote` should be tried again on a new route.
    async fn until_lost(&self, remote: &Remote, search: &Search) {
        let watch = remote.watch.lock().await;
        let replaced = async {
            let began = Instant::now();
            loop {
                let silence = remote.heard_at.lock().elapsed();
                if silence >= OWNER_CHECK_INTERVAL {
                    let is_gone = self.refresh().await.is_err();
                    let record = self.record();
                    let is_over =
                        self.is_fenced(&record) || record.has_session_ended(self.write_session);
                    if is_gone
                        || self.owner().copy != remote.owner
                        || (is_over && began.elapsed() >= FENCE_CHECK_AFTER)
                    {
                        return;
                    }
                }
                sleep(OWNER_CHECK_INTERVAL).await;
            }
        };
        let note_answer = || search.note_answer();
        tokio::select! {
            () = replaced => {}
            () = watch.until_silent(&remote.client, &self.outstanding, note_answer) => {
                search.note_failure(&self.owner().host);
            }
        }
    }

    /// Sends a request to a remote owner. Returns `None` if it must be tried again on a new route.
    /// A request that is slow joins the `search`.
    async fn forward(
        &self,
        remote: &Remote,
        request: &Request,
        search: &mut Option<Arc<Search>>,
    ) -> Option<Result<Reply, Error>> {
        remote.pacer.note_request();
        if let Request::Write { data, .. } = request {
            let bytes = data.len() as u64;
            remote
                .abandoned
                .run_until_cancelled(remote.pacer.pay_for_write(bytes))
                .await?;
            self.host
                .forwarded_bytes
                .fetch_add(bytes, Ordering::Relaxed);
        }
        let mut reply = std::pin::pin!(
            remote
                .abandoned
                .run_until_cancelled(remote.client.execute(request.clone()))
        );
        let reply = match timeout(OWNER_CHECK_INTERVAL, &mut reply).await {
            Ok(reply) => reply?,
            // Few requests are this slow, so this future is kept out of that of every request.
            Err(_) => tokio::select! {
                biased;
                reply = &mut reply => reply?,
                () = Box::pin(self.until_lost(remote, search.insert(self.join_search()))) => return None,
            },
        };
        *remote.heard_at.lock() = Instant::now();
        if reply != Err(ClientError::Disconnected)
            && (request.is_write() || matches!(request, Request::Read { .. }))
        {
            remote.is_known.store(true, Ordering::Relaxed);
        }
        if reply == Err(ClientError::Device(Error::NotOwner)) && self.plain_guest.get().is_some() {
            remote.has_refused.store(true, Ordering::Relaxed);
        }
        match reply {
            Ok(reply) => Some(Ok(reply)),
            Err(ClientError::Disconnected) => None,
            Err(ClientError::Device(error)) => Some(Err(error)),
        }
    }
}

impl BlockDevice for OwnerProxy {
    fn size_bytes(&self) -> u64 {
        self.size_bytes.load(Ordering::Relaxed)
    }

    fn is_read_only(&self) -> bool {
        false
    }

    async fn execute(&self, request: Request) -> Result<Reply, Error> {
        let gone = || must_disconnect("the guest has gone");
        let requester = self.requester;
        if request.is_write() && self.is_barred.load(Ordering::Relaxed) {
            return Err(Error::Fenced);
        }
        let mut route = self.route.lock().clone();
        let mut may_have_landed = false;
        let (mut counted, mut asks_left) = (None, ASKS_MAX);
        let mut search = None;
        let _write = request.is_write().then(|| Arc::clone(&self.writes));
        if request.is_write() {
            self.writes_begun.fetch_add(1, Ordering::SeqCst);
        }
        let covered = (request == Request::Flush)
            .then(|| self.writes_begun.load(Ordering::SeqCst))
            .filter(|_| Arc::strong_count(&self.writes) == 1);
        let refusal = loop {
            let routed_at = ConnectionNumber(self.routed_at.load(Ordering::SeqCst));
            if let Some(guest) = self.plain_guest.get()
                && request.is_write()
                && route.is_some()
                && !guest.is_alive_after(routed_at)
            {
                let proved = self.await_sign_of_life(guest, routed_at);
                let proved = self.hung_up.run_until_cancelled(proved);
                Box::pin(proved)
                    .await
                    .and_then(Result::ok)
                    .ok_or_else(gone)?;
            }
            let may_be_refused = request.is_write()
                && matches!(route.as_deref(), Some(Route::Remote(..)))
                && self.expects_refusal.load(Ordering::Relaxed);
            let foreseen = match may_be_refused && requester == Requester::Plain {
                true => Box::pin(self.foresee_refusal(&mut asks_left)).await,
                false => None,
            };
            let reply = match route.as_deref() {
                _ if foreseen.is_some() => foreseen.map(Err),
                None => None,
                // A forced start can end the write session of an owner that goes on serving.
                Some(Route::Local(copy, since, _))
                    if copy.local_role().has_session_after(*since) =>
                {
                    Some(Err(Error::NotOwner))
                }
                Some(Route::Local(copy, _, seat)) => {
                    // The record may be larger than the copy, which would not track such a write.
                    if copy.volume.size_bytes() < self.size_bytes() {
                        request.check(&OwnCopy::new(Arc::clone(copy), requester))?;
                    }
                    let (seat, request) = (seat.as_ref(), request.clone());
                    Some(seats::execute(seat, copy, self.numbered(), request, &self.hung_up).await)
                }
                // A revoked write could still overtake a write that was sent on this session. A write that has waited
                // needs a session that has its ticket.
                Some(Route::Remote(remote, _))
                    if request.is_write()
                        && (remote.session_number < self.group.session_number()
                            || remote.ticket != self.ticket()) =>
                {
                    Some(Err(Error::NotOwner))
                }
                Some(Route::Remote(remote, _)) => {
                    self.caller
                        .get()
                        .filter(|_| request.is_write())
                        .inspect(|it| it.note_try());
                    counted.get_or_insert_with(|| self.outstanding.add(&request));
                    let forwarded = self.hung_up.run_until_cancelled(self.forward(
                        remote,
                        &request,
                        &mut search,
                    ));
                    let reply = Box::pin(forwarded).await.flatten();
                    if reply.is_none() && request.is_write() {
                        self.group.revoke_sessions(remote.session_number);
                    }
                    reply
                }
            };
            match reply {
                Some(Err(Error::NotOwner)) => {}
                None | Some(Err(Error::MustDisconnect(_))) => may_have_landed |= route.is_some(),
                Some(Err(refusal @ (Error::Fenced | Error::ReadOnly))) => break refusal,
                Some(reply) => {
                    if let Some(covered) = covered.filter(|_| reply.is_ok()) {
                        self.writes_flushed.fetch_max(covered, Ordering::SeqCst);
                    }
                    if reply.is_ok()
                        && self.plain_guest.get().is_some()
                        && (request.is_write() || matches!(request, Request::Read { .. }))
                    {
                        self.is_served.store(true, Ordering::Relaxed);
                        self.caller
                            .get()
                            .filter(|_| request.is_write())
                            .inspect(|it| it.note_write());
                    }
                    return reply;
                }
            }
            search.get_or_insert_with(|| self.join_search());
            let searched = self
                .hung_up
                .run_until_cancelled(self.search(route.as_ref().map(Arc::downgrade)));
            match Box::pin(searched).await.ok_or_else(gone)? {
                Ok(found) => route = Some(found),
                Err(Error::Fenced) => break Error::Fenced,
                Err(error) => return Err(error),
            }
        };
        (self.expects_refusal).fetch_or(refusal == Error::ReadOnly, Ordering::Relaxed);
        let is_barred = refusal == Error::Fenced && requester == Requester::Plain;
        self.is_barred.fetch_or(is_barred, Ordering::Relaxed);
        Err(if may_have_landed && request.is_write() {
            unsure(refusal)
        } else {
            refusal
        })
    }

    fn hang_up(&self) {
        self.hung_up.cancel();
    }
}

impl Follower {
    pub(crate) fn new(proxy: OwnerProxy) -> Self {
        Self(Arc::new(proxy))
    }

    /// Returns the group of threads that suits the route, once that is not `group`.
    pub(super) async fn next_thread_group(&self, group: u64) -> u64 {
        let mut groups = self.thread_group.subscribe();
        let next = groups.wait_for(|it| it.is_some_and(|it| it != group)).await;
        next.ok()
            .and_then(|it| *it)
            .expect("the proxy has the sender")
    }

    /// Gives up the route, which the calling thread drives. No request may be running.
    pub(super) async fn leave_thread(&self) {
        self.tenure.lock().cancel();
        let _searching = self.searching.lock().await;
        self.drop_route();
    }

    /// Makes one read, whose outcome does not matter. Unlike a request, this future may be dropped at any time.
    pub(super) async fn read_apart(self, read: Request) {
        let proxy = Arc::clone(&self.0);
        let reading = async move {
            if read.check(&*proxy).is_ok() {
                proxy.execute(read).await.ok();
            }
        };
        tokio::spawn(reading).await.ok();
    }
}

impl Deref for Follower {
    type Target = OwnerProxy;

    fn deref(&self) -> &OwnerProxy {
        &self.0
    }
}

impl Drop for Follower {
    fn drop(&mut self) {
        self.0.hang_up();
    }
}

impl BlockDevice for Follower {
    fn size_bytes(&self) -> u64 {
        self.0.size_bytes()
    }

    fn is_read_only(&self) -> bool {
        false
    }

    fn execute(&self, request: Request) -> impl Future<Output = Result<Reply, Error>> + Send {
        self.0.execute(request)
    }

    /// A route is driven by the thread that has made it, which must be the guest's own.
    fn start(&self) {
        let (proxy, tenure) = (Arc::clone(&self.0), self.hung_up.child_token());
        *self.tenure.lock() = tenure.clone();
        tokio::spawn(async move {
            tenure.run_until_cancelled(proxy.keep_route()).await;
            let has_moved = tenure.is_cancelled() && !proxy.hung_up.is_cancelled();
            let route = proxy.route_for_goodbye().filter(|_| !has_moved);
            drop(proxy);
            // An owner that speaks version 12 gets no other farewell.
            if let Some(Route::Remote(remote, _)) = route.as_deref() {
                timeout(RETRY_MAX, remote.client.say_goodbye()).await.ok();
            }
        });
    }

    fn hang_up(&self) {
        self.0.hang_up();
    }
}
