//! Disks in memory, and servers that offer them.

use std::collections::{BTreeMap, HashMap};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tempfile::TempDir;
use tidewater_device::{BlockDevice, Error, Extent, Reply, Request};
use tidewater_nbd::{Client, Exports, Peer, Refusal, serve};
use tidewater_transport::{Role, Security, authority};
use tokio::net::{TcpListener, UnixListener};
use tokio::sync::watch;

pub(crate) const DISK_BYTES: u64 = 64 << 20;
pub(crate) const TIMEOUT: Duration = Duration::from_secs(120);
pub(crate) const STALLING_OFFSET: u64 = 48 << 20;
const SECTOR_BYTES: usize = 512;

#[derive(Clone, Default)]
pub(crate) struct Disk(Arc<State>);

#[derive(Default)]
pub(crate) struct State {
    read_only: bool,
    pub is_sparse: std::sync::atomic::AtomicBool,
    sectors: Mutex<BTreeMap<u64, Bytes>>,
    /// Requests at these offsets fail.
    pub faults: Mutex<HashMap<u64, Error>>,
    /// While set, flushes wait, and so do reads at [`STALLING_OFFSET`].
    pub stalled: watch::Sender<bool>,
    pub started: Counter,
    pub hang_ups: Counter,
    pub finished: Counter,
    pub flushes: Counter,
    pub forced_writes: Counter,
}

#[derive(Default)]
pub(crate) struct Counter(AtomicUsize);

impl Counter {
    pub(crate) fn get(&self) -> usize {
        self.0.load(Ordering::SeqCst)
    }

    fn count(&self, happened: bool) {
        self.0.fetch_add(happened.into(), Ordering::SeqCst);
    }
}

impl std::ops::Deref for Disk {
    type Target = State;

    fn deref(&self) -> &State {
        &self.0
    }
}

impl Disk {
    pub(crate) fn read(&self, offset: u64, length: u32) -> Vec<u8> {
        let mut data = vec![0; length as usize];
        for (at, sector) in self
            .sectors
            .lock()
            .range(offset..offset + u64::from(length))
        {
            data[usize::try_from(at - offset).unwrap()..][..SECTOR_BYTES].copy_from_slice(sector);
        }
        data
    }

    fn extents(&self, offset: u64, length: u64) -> Vec<Extent> {
        let sectors = self.sectors.lock();
        let holes: Vec<bool> = (offset..offset + length)
            .step_by(SECTOR_BYTES)
            .map(|at| !sectors.contains_key(&at))
            .collect();
        let extent = |run: &[bool]| Extent {
            length: (run.len() * SECTOR_BYTES) as u64,
            hole: run[0],
        };
        holes.chunk_by(bool::eq).map(extent).collect()
    }

    fn apply(&self, request: Request) -> Result<Reply, Error> {
        let fault = |offset| self.faults.lock().get(&offset).cloned().map_or(Ok(()), Err);
        match request {
            Request::Read { offset, length } => {
                fault(offset)?;
                return Ok(Reply::Data(self.read(offset, length).into()));
            }
            Request::Extents { offset, length } => {
                return Ok(Reply::Extents(self.extents(offset, length)));
            }
            Request::Write { offset, data, fua } => {
                fault(offset)?;
                let sectors = data
                    .chunks(SECTOR_BYTES)
                    .map(|sector| data.slice_ref(sector));
                self.sectors
                    .lock()
                    .extend((offset..).step_by(SECTOR_BYTES).zip(sectors));
                self.forced_writes.count(fua);
            }
            Request::Zero { offset, length, .. } => {
                self.sectors
                    .lock()
                    .extract_if(offset..offset + length, |_, _| true)
                    .for_each(drop);
            }
            Request::Flush => self.flushes.count(true),
        }
        Ok(Reply::Done)
    }
}

impl BlockDevice for Disk {
    fn size_bytes(&self) -> u64 {
        DISK_BYTES
    }

    async fn zero_in_place(&self, bytes: std::ops::Range<u64>, fua: bool) -> Result<Reply, Error> {
        tidewater_device::zero_in_place(self, bytes, fua, !self.is_sparse.load(Ordering::SeqCst))
            .await
    }

    fn is_read_only(&self) -> bool {
        self.read_only
    }

    async fn execute(&self, request: Request) -> Result<Reply, Error> {
        request
            .check(self)
            .expect("the server checks every request");
        self.started.count(true);
        if let Request::Flush
        | Request::Read {
            offset: STALLING_OFFSET,
            ..
        } = request
        {
            self.stalled
                .subscribe()
                .wait_for(|stalled| !stalled)
                .await
                .unwrap();
        }
        let outcome = self.apply(request);
        self.finished.count(true);
        outcome
    }

    fn hang_up(&self) {
        self.hang_ups.count(true);
    }
}

/// `db` and `web` are writable, and `frozen` is not. A guest's certificate opens only its disk.
pub(crate) struct Disks(pub BTreeMap<&'static str, Disk>);

impl Disks {
    pub(crate) fn new() -> Arc<Self> {
        let disk = |name| {
            (
                name,
                Disk(
                    State {
                        read_only: name == "frozen",
                        ..State::default()
                    }
                    .into(),
                ),
            )
        };
        Arc::new(Self(["db", "web", "frozen"].map(disk).into()))
    }
}

fn may_open(peer: &Peer, name: &str) -> bool {
    peer.identity()
        .is_none_or(|identity| identity.is(Role::Guest, name))
}

impl Exports for Disks {
    type Device = Disk;

    fn list(&self, peer: &Peer) -> Vec<String> {
        self.0
            .keys()
            .filter(|name| may_open(peer, name))
            .map(ToString::to_string)
            .collect()
    }

    async fn open(&self, name: &str, peer: &Peer) -> Result<Disk, Refusal> {
        if !may_open(peer, name) {
            return Err(Refusal::Forbidden(format!("{name} is not yours")));
        }
        self.0
            .get(name)
            .cloned()
            .ok_or_else(|| Refusal::NotFound(format!("no disk is {name}")))
    }
}

/// Listens on TCP and on a Unix socket, for as long as the test's runtime lasts.
pub(crate) struct Server {
    pub address: SocketAddr,
    pub security: Security,
    disks: Arc<Disks>,
    directory: TempDir,
}

impl Server {
    pub(crate) async fn insecure() -> Self {
        Self::start(TempDir::new().unwrap(), Security::insecure()).await
    }

    pub(crate) async fn with_tls() -> Self {
        let directory = TempDir::new().unwrap();
        authority::init(&directory.path().join("authority")).unwrap();
        let security = Security::load(issue(&directory, Role::Host, "ash")).unwrap();
        Self::start(directory, security).await
    }

    async fn start(directory: TempDir, security: Security) -> Self {
        let disks = Disks::new();
        let tcp = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = tcp.local_addr().unwrap();
        let unix = UnixListener::bind(directory.path().join("socket")).unwrap();
        tokio::spawn(serve(tcp, security.clone(), disks.clone()));
        tokio::spawn(serve(unix, security.clone(), disks.clone()));
        Self {
            address,
            security,
            disks,
            directory,
        }
    }

    pub(crate) fn disk(&self, name: &str) -> &Disk {
        &self.disks.0[name]
    }

    pub(crate) fn path(&self, name: &str) -> String {
        self.directory.path().join(name).display().to_string()
    }

    pub(crate) fn uri(&self, export: &str) -> String {
        format!("nbd://{}/{export}", self.address)
    }

    pub(crate) fn unix_uri(&self, export: &str) -> String {
        format!("nbd+unix:///{export}?socket={}", self.path("socket"))
    }

    pub(crate) fn guest_certificate(&self, disk: &str) -> String {
        issue(&self.directory, Role::Guest, disk)
            .display()
            .to_string()
    }

    pub(crate) async fn client(&self, export: &str) -> Client {
        Client::connect(&self.uri(export), &Security::insecure())
            .await
            .unwrap()
    }
}

fn issue(directory: &TempDir, role: Role, name: &str) -> PathBuf {
    let authority = directory.path().join("authority");
    let out = directory.path().join(name);
    authority::issue(
        &authority,
        role,
        name,
        &[],
        authority::DEFAULT_VALIDITY,
        &out,
    )
    .unwrap();
    out
}

pub(crate) fn seeded() -> fastrand::Rng {
    let seed =
        std::env::var("SEED").map_or_else(|_| fastrand::u64(..), |seed| seed.parse().unwrap());
    println!("SEED={seed}");
    fastrand::Rng::with_seed(seed)
}

pub(crate) fn noise(random: &mut fastrand::Rng, length: u32) -> Bytes {
    let mut data = vec![0; length as usize];
    random.fill(&mut data);
    data.into()
}

pub(crate) async fn until(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let polling = async {
        while !holds().await {
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, polling)
        .await
        .unwrap_or_else(|_| panic!("never saw {what}"));
}

/// Writes noise to the start of the disk, and reads it back.
pub(crate) async fn assert_usable(client: &Client, length: u32) {
    let data = noise(&mut seeded(), length);
    let write = Request::Write {
        offset: 0,
        data: data.clone(),
        fua: false,
    };
    assert_eq!(client.execute(write).await, Ok(Reply::Done));
    let read = client.execute(Request::Read { offset: 0, length }).await;
    assert!(read == Ok(Reply::Data(data)), "read back something else");
}
