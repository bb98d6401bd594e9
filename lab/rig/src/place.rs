//! A place is one address on a rig's network, together with the network namespace that has it.

use std::{
    ffi::OsStr,
    fs::{self, File},
    net::{Ipv4Addr, SocketAddr, TcpStream},
    os::fd::{AsFd, AsRawFd, OwnedFd},
    panic,
    process::{self, Command},
    sync::Arc,
    thread,
    time::Duration,
};

use anyhow::{Context, Result};
use parking_lot::RwLock;
use rustix::{
    io::{DupFlags, dup3},
    thread::{LinkNameSpaceType, UnshareFlags, move_into_link_name_space, unshare_unsafe},
};

/// An address at which programs, threads and sockets can run. On loopback, all places share the
/// machine's namespace.
#[derive(Clone, Debug)]
pub struct Place {
    address: Ipv4Addr,
    /// The namespace has no name, so it cannot clash with another run's or be left behind.
    namespace: Option<Arc<RwLock<OwnedFd>>>,
    aliases: Arc<RwLock<Vec<Ipv4Addr>>>,
}

/// A place's interface counters. They restart after a power cut.
#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    /// Bytes sent through the place's link, with headers.
    pub sent_bytes: u64,
    /// Bytes received through the place's link, with headers.
    pub received_bytes: u64,
}

impl Place {
    pub(crate) fn on_loopback(address: Ipv4Addr) -> Self {
        Self {
            address,
            namespace: None,
            aliases: Arc::default(),
        }
    }

    pub(crate) fn in_new_namespace(address: Ipv4Addr) -> Result<Self> {
        Ok(Self {
            address,
            namespace: Some(Arc::new(RwLock::new(new_namespace()?))),
            aliases: Arc::default(),
        })
    }

    /// Replaces the namespace, and leaves every socket behind in the old one. The result of
    /// `namespace_path` stays the same.
    pub(crate) fn renew_namespace(&self) -> Result<()> {
        let namespace = self
            .namespace
            .as_ref()
            .context("loopback has no namespaces")?;
        Ok(dup3(
            new_namespace()?,
            &mut namespace.write(),
            DupFlags::CLOEXEC,
        )?)
    }

    /// Lets programs that start here find the address of `other` among their machine's, also after a power cut.
    /// They can then no longer reach that place. This needs a namespace.
    pub fn add_alias(&self, other: &Self) -> Result<()> {
        self.namespace_path()
            .context("loopback has no namespaces")?;
        self.aliases.write().push(other.address);
        self.apply_aliases()
    }

    pub(crate) fn apply_aliases(&self) -> Result<()> {
        self.aliases.read().iter().try_for_each(|alias| {
            let script = format!("echo 1 >/proc/sys/net/ipv4/conf/all/arp_ignore; ip address replace {alias}/32 dev lo");
            crate::Run::run(self.command("sh").args(["-ec", &script])).map(drop)
        })
    }

    pub(crate) fn namespace_path(&self) -> Option<String> {
        let descriptor = self.namespace.as_ref()?.read().as_raw_fd();
        Some(format!("/proc/{}/fd/{descriptor}", process::id()))
    }

    /// The place's IP address.
    pub fn address(&self) -> Ipv4Addr {
        self.address
    }

    /// Builds a command that runs at this place. The child's process id is that of `program`
    /// itself.
    pub fn command(&self, program: impl AsRef<OsStr>) -> Command {
        let Some(path) = self.namespace_path() else {
            return Command::new(program);
        };
        let mut command = Command::new("nsenter");
        command.arg(format!("--net={path}")).arg(program);
        command
    }

    /// Moves the calling thread to this place for good, along with any threads that it starts
    /// afterwards.
    pub fn enter(&self) -> Result<()> {
        if let Some(namespace) = &self.namespace {
            move_into_link_name_space(namespace.read().as_fd(), Some(LinkNameSpaceType::Network))?;
        }
        Ok(())
    }

    /// Runs `work` on a thread at this place. Sockets that it opens stay here, whichever thread
    /// uses them later.
    pub fn within<T: Send>(&self, work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
        on_another_thread(|| self.enter().and_then(|()| work()))
    }

    /// Opens a TCP connection from this place, with Nagle's algorithm off.
    pub fn connect(&self, to: SocketAddr, timeout: Duration) -> Result<TcpStream> {
        self.within(|| {
            let stream = TcpStream::connect_timeout(&to, timeout);
            let stream = stream.with_context(|| format!("cannot connect to {to}"))?;
            stream.set_nodelay(true)?;
            Ok(stream)
        })
    }

    /// Reads the counters of the place's link. It needs a bridged network.
    pub fn traffic(&self) -> Result<Traffic> {
        let table = self.within(|| Ok(fs::read_to_string("/proc/thread-self/net/dev")?))?;
        let row = table
            .lines()
            .find_map(|line| line.trim_start().strip_prefix("uplink:"));
        let row = row.context("only a namespace that is plugged in has counters")?;
        let counters: Vec<u64> = row
            .split_whitespace()
            .map(str::parse)
            .collect::<Result<_, _>>()?;
        Ok(Traffic {
            received_bytes: counters[0],
            sent_bytes: counters[8],
        })
    }
}

fn new_namespace() -> Result<OwnedFd> {
    on_another_thread(|| {
        // SAFETY: only unsharing the descriptor table is unsound, and this unshares the network.
        unsafe { unshare_unsafe(UnshareFlags::NEWNET) }.context("network namespaces need root")?;
        Ok(File::open("/proc/thread-self/ns/net")?.into())
    })
}

fn on_another_thread<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    thread::scope(|scope| scope.spawn(work).join()).unwrap_or_else(|why| panic::resume_unwind(why))
}
