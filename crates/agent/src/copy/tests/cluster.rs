//! Three hosts in one process, each with one copy of the same disk.

use std::future::pending;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tempfile::TempDir;
use tidewater_api::Client;
use tidewater_device::{Error, Reply, Request};
use tidewater_ownership::{
    Change, CopyId, CopyLocation, DiskId, DiskRecord, Mode, Move, MoveId, Origin, Requester,
};
use tidewater_transport::Security;
use tidewater_volume::storage::{LocalDirectory, Reserve};
use tidewater_volume::{Identity, Volume};
use tokio::net::TcpListener;
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};

use super::device::{Device, OnDevice};
use super::registry::Registry;
use crate::config::Config;
use crate::context::Context;
use crate::control::orders::apply_orders;
use crate::copy::{self, LocalCopy};
use crate::drives::drive::Candidate;
use crate::host::Host;
use crate::peer;

pub(super) const SIZE_BYTES: u64 = 4 << 20;
pub(super) const MOVE: MoveId = MoveId(1);

/// The longest that a guest's request may take. One fault costs a guest at most a drain and a
/// commit, or the detection of a stuck stream, or a promotion's 4 s. The rest is room for a loaded
/// machine, and stays under the 10 s after which a silent stream ends by itself.
const GUEST_WAIT_MAX: Duration = Duration::from_secs(9);
/// How long a test waits for anything else.
const TIMEOUT: Duration = Duration::from_secs(60);

/// The first owner is `ash`. The other copies do nothing until the record gives them a role.
pub(super) struct Cluster {
    pub registry: Arc<Registry>,
    pub ash: Node,
    pub birch: Node,
    pub cedar: Node,
}

/// One host, with the real task of its copy and its real listener for peers.
pub(super) struct Node {
    pub location: CopyLocation,
    pub copy: Arc<LocalCopy>,
    pub device: Arc<Device>,
    pub host: Arc<Host>,
    /// The task that applies the registry's orders.
    pub orders: AbortHandle,
    _data: TempDir,
}

fn location(host: &str, copy: u64) -> CopyLocation {
    CopyLocation {
        host: host.parse().unwrap(),
        copy: CopyId(copy),
    }
}

/// Waits until `condition` holds.
pub(super) async fn until(what: &str, condition: impl Fn() -> bool) {
    let started = Instant::now();
    while !condition() {
        assert!(started.elapsed() < TIMEOUT, "waited in vain until {what}");
        sleep(Duration::from_millis(2)).await;
    }
}

impl Cluster {
    /// Returns a cluster in which `ash` serves.
    pub(super) async fn start() -> Self {
        Self::start_with(|_, _| {}).await
    }

    /// Like [`Cluster::start`], but `prepare` sees each replica's volume before it is opened anew.
    pub(super) async fn start_with(prepare: impl Fn(&Volume, &Device)) -> Self {
        let name = "db".parse().unwrap();
        let owner = location("ash", 1);
        let record = DiskRecord::new(
            DiskId::nil(),
            name,
            SIZE_BYTES,
            Origin::Zeroes,
            owner.clone(),
        );
        let registry = Registry::start(record).await;
        let cluster = Self {
            ash: Node::start(&registry, owner, |_, _| {}).await,
            birch: Node::start(&registry, location("birch", 2), &prepare).await,
            cedar: Node::start(&registry, location("cedar", 3), &prepare).await,
            registry,
        };
        until("ash serves", || cluster.ash.is_serving()).await;
        cluster
    }

    /// Returns a move to `to` that is free to hand the disk over.
    pub(super) fn job(to: &Node) -> Move {
        Move {
            id: MOVE,
            to: to.location.clone(),
            successor: CopyId(4),
            admitted: true,
            held: false,
            may_fail_over: false,
            has_left_standby: false,
            limit_bytes_per_second: None,
            give_up_seconds: 600,
            evacuation: None,
            rank: 0,
            started_at: 0,
            background: false,
            is_return: false,
            is_round_trip: false,
            may_go_elsewhere: false,
        }
    }

    /// Starts a held move, and waits until its destination has caught up.
    pub(super) async fn hold_move(&self, to: &Node) {
        self.registry.order(&Change::StartMove(Move {
            held: true,
            ..Self::job(to)
        }));
        until("the destination has caught up", || {
            let mirror = self.ash.copy.mirror(to.copy.id());
            mirror.is_some_and(|mirror| mirror.status().borrow().is_caught_up)
        })
        .await;
    }

    /// Adds a sync standby, and waits until the record lists it as in sync.
    pub(super) async fn protect(&self, standby: &Node) {
        self.registry.order(&Change::AddStandby {
            location: standby.location.clone(),
            mode: Mode::Sync,
        });
        let is_in_sync = || self.registry.record().in_sync().is_some();
        until("the standby is in sync", is_in_sync).await;
    }

    pub(super) fn promote(&self, standby: &Node) {
        self.registry.order(&Change::StartMove(Move {
            may_fail_over: true,
            ..Self::job(standby)
        }));
    }
}

impl Node {
    async fn start(
        registry: &Arc<Registry>,
        location: CopyLocation,
        prepare: impl Fn(&Volume, &Device),
    ) -> Self {
        let data = TempDir::new().unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let name = location.host.clone();
        let path = data.path().display();
        let flags = format!(
            "agent --name={name} --rack=a --data={path} --listen={address} --nbd={address}"
        );
        let command = <Config as clap::Args>::augment_args(clap::Command::new("agent"));
        let matches = command.get_matches_from(flags.split(' '));
        let context = Arc::new(Context::new(
            clap::FromArgMatches::from_arg_matches(&matches).unwrap(),
            Security::insecure(),
            Client::new(vec![registry.address.clone()], &Security::insecure()),
            Reserve::default(),
        ));
        // No reports are sent, and the host counts as in touch for the whole test.
        *context.reported_at.lock() = Some(Instant::now() + 10 * TIMEOUT);
        registry.peers.lock().insert(name, address);

        let record = registry.record();
        let identity = Identity {
            disk: record.id,
            name: record.name,
            copy: location.copy,
            image: "image.raw".into(),
        };
        let device = Arc::<Device>::default();
        let directory = Arc::new(OnDevice(LocalDirectory(data.path().into()), device.clone()));
        let created = Volume::create(directory.clone(), &identity, SIZE_BYTES).unwrap();
        prepare(&created, &device);
        drop(created);
        let volume = Volume::open(directory).unwrap().unwrap();

        let host = Host::new(Arc::clone(&context));
        let disk = host.ensure_disk(record.id);
        let candidate = Candidate::inspect(data.path(), context.name(), false).unwrap();
        let drive = Arc::new(candidate.open(None).unwrap());
        let copy = copy::start(&context, &disk.record_cache, volume, drive);
        disk.copies.send_modify(|copies| {
            copies.insert(copy.id(), Arc::clone(&copy));
        });
        tokio::spawn(peer::serve(listener.into(), Arc::clone(&host)));
        let registry = Arc::clone(registry);
        let ordered = Arc::clone(&host);
        let orders = tokio::spawn(async move {
            let mut records = registry.record.subscribe();
            loop {
                apply_orders(&ordered, registry.orders());
                records.changed().await.unwrap();
            }
        });
        Self {
            location,
            copy,
            device,
            host,
            orders: orders.abort_handle(),
            _data: data,
        }
    }

    pub(super) fn is_serving(&self) -> bool {
        self.copy.volume.gate().is_open()
    }

    /// Serves a guest's request, and fails the test if that takes longer than [`GUEST_WAIT_MAX`].
    pub(super) async fn execute(&self, request: Request) -> Result<Reply, Error> {
        let reply = self.copy.execute(Requester::Plain, request, pending());
        let reply = timeout(GUEST_WAIT_MAX, reply).await;
        reply.expect("a guest waits for a bounded time")
    }

    /// Fills the disk's first MiB with `byte`.
    pub(super) async fn write(&self, byte: u8) -> Result<Reply, Error> {
        self.execute(Request::Write {
            offset: 0,
            data: vec![byte; 1 << 20].into(),
            fua: false,
        })
        .await
    }

    /// Returns the disk's first byte.
    pub(super) async fn read(&self) -> u8 {
        let (offset, length) = (0, 512);
        match self.execute(Request::Read { offset, length }).await {
            Ok(Reply::Data(data)) => data[0],
            other => panic!("a read was answered with {other:?}"),
        }
    }
}

impl Drop for Node {
    /// The runtime cannot end while one of its threads waits for a hung device.
    fn drop(&mut self) {
        self.device.repair();
    }
}
