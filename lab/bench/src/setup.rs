//! The options that all benchmarks share, and how they set Tidewater up.

use std::{
    path::{self, PathBuf},
    sync::OnceLock,
    time::Duration,
};

use anyhow::{Context, Result};
use serde_json::Value;
use tidewater_rig::{Builder, Cluster, Node, Role, Run, built_binary, wait_until};

use crate::{
    content::Content,
    drives::{Drive, Drives, Make},
    guest::{Attachment, Endpoint, Protocol},
    units::{MIB, whole},
};

#[derive(Debug, clap::Args)]
pub(crate) struct Setup {
    /// The binary to measure; give several to alternate them [default: this checkout's]
    #[arg(long, global = true, value_name = "[LABEL=]PATH")]
    binary: Vec<String>,
    /// Mutual TLS everywhere, guests included; `both` alternates with and without. QEMU runs without
    #[arg(long, global = true, value_enum, default_value = "off")]
    #[arg(num_args = 0..=1, require_equals = true, default_missing_value = "on")]
    tls: Tls,
    /// How guests reach their disks, in `evacuate`, `serving`, `mirroring`, `handoff` and `standby`
    #[arg(long, global = true, value_enum, default_value = "nbd")]
    pub(crate) guests: Protocol,
    /// Give the binary with this label `nbd-socket` guests, since it cannot serve libblkio
    #[arg(long, global = true, value_name = "LABEL")]
    nbd_for: Vec<String>,
    /// The agents' `--compression`; give several, such as `auto,lz4,off`, to alternate them
    #[arg(long, global = true, value_delimiter = ',', value_name = "MODE")]
    compression: Vec<String>,
    /// The agents' `--compression-cpus`, for a machine that is too busy to spare any
    #[arg(long, global = true, value_name = "COUNT")]
    compression_cpus: Option<u16>,
    /// Leave the agents to find the link's rate
    #[arg(long, global = true)]
    no_uplink: bool,
    /// Where images and agents' data go
    #[arg(long, global = true, default_value_os_t = std::env::temp_dir())]
    pub(crate) dir: PathBuf,
    /// Multiplies the sizes of disks and drives, and a workload's warm-up, for a quick look
    #[arg(long, global = true, default_value_t = 1.0)]
    pub(crate) scale: f64,
    #[command(flatten)]
    make: Make,
    #[arg(skip)]
    drives: OnceLock<Drives>,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Tls {
    Off,
    On,
    Both,
}

/// One build of Tidewater, with or without TLS.
#[derive(Debug)]
pub(crate) struct Product {
    pub(crate) label: String,
    pub(crate) guests: Protocol,
    builder: Builder,
    no_uplink: bool,
}

impl Setup {
    pub(crate) fn products(&self) -> Result<Vec<Product>> {
        let mut binaries = Vec::new();
        for given in &self.binary {
            let unlabelled = if self.binary.len() == 1 {
                "tidewater"
            } else {
                given
            };
            let (label, path) = given.split_once('=').unwrap_or((unlabelled, given));
            binaries.push((label, path::absolute(path)?));
        }
        if binaries.is_empty() {
            binaries.push(("tidewater", built_binary()?));
        }
        let securities: &[bool] = match self.tls {
            Tls::Off => &[false],
            Tls::On => &[true],
            Tls::Both => &[false, true],
        };
        let mut products = Vec::new();
        for (label, path) in binaries {
            let guests = match self.nbd_for.iter().any(|given| given == label) {
                true => Protocol::NbdSocket,
                false => self.guests,
            };
            let builder = Cluster::builder(&path)
                .under(&self.dir)
                .nbd_sockets(guests == Protocol::NbdSocket);
            products.extend(securities.iter().map(|&tls| Product {
                label: if tls {
                    format!("{label}+tls")
                } else {
                    label.into()
                },
                guests,
                builder: builder.clone().tls(tls),
                no_uplink: self.no_uplink,
            }));
        }
        Ok(self.with_compression(products))
    }

    /// Returns each of the `products` once for each mode of compression that was asked for.
    fn with_compression(&self, mut products: Vec<Product>) -> Vec<Product> {
        if let Some(cpus) = self.compression_cpus {
            let flag = ["--compression-cpus", &cpus.to_string()];
            for product in &mut products {
                product.builder = product.builder.clone().args(Role::Agent, &flag);
            }
        }
        if self.compression.is_empty() {
            return products;
        }
        let mut variants = Vec::new();
        for product in &products {
            variants.extend(self.compression.iter().map(|mode| Product {
                label: format!("{} {mode}", product.label),
                builder: (product.builder.clone()).args(Role::Agent, &["--compression", mode]),
                ..*product
            }));
        }
        variants
    }

    /// Makes the drives at the first call, and returns the same ones from then on.
    pub(crate) fn drives(&self, count: usize, size_gib: f64) -> Result<&Drives> {
        if let Some(drives) = self.drives.get() {
            return Ok(drives);
        }
        let drives = self.new_drives(count, size_gib)?;
        Ok(self.drives.get_or_init(|| drives))
    }

    pub(crate) fn new_drives(&self, count: usize, size_gib: f64) -> Result<Drives> {
        // The journal and an agent's own files do not shrink with the disks.
        let overhead_mib = whole((1.0 - self.scale).max(0.0) * 512.0);
        let size_bytes = (self.scaled_mib(size_gib * 1024.0) + overhead_mib) * MIB;
        Drives::create(&self.dir, count, size_bytes, self.make)
    }

    pub(crate) fn scaled_mib(&self, mib: f64) -> u64 {
        whole((mib * self.scale).ceil())
    }
}

impl Product {
    /// Describes hosts in namespaces. They are told their link's limit, where zero means none, and
    /// are tuned in no other way.
    pub(crate) fn cluster(&self, link_mbit: u64) -> Builder {
        let builder = self.builder.clone().egress_mbit(link_mbit);
        if link_mbit == 0 || self.no_uplink {
            return builder;
        }
        builder.args(Role::Agent, &["--uplink", &format!("{link_mbit}Mbit")])
    }

    /// Like `cluster`, with these hosts. Each keeps its files on its drive, if there are any.
    pub(crate) fn on_drives(
        &self,
        link_mbit: u64,
        hosts: &[impl AsRef<str>],
        drives: &[Drive],
    ) -> Builder {
        self.in_racks(link_mbit, hosts, drives, |_| 0)
    }

    /// Like `on_drives`. `rack` gives the number of a host's rack from its position in `hosts`.
    pub(crate) fn in_racks(
        &self,
        link_mbit: u64,
        hosts: &[impl AsRef<str>],
        drives: &[Drive],
        rack: impl Fn(usize) -> usize,
    ) -> Builder {
        let mut builder = self.cluster(link_mbit);
        for (position, host) in hosts.iter().map(AsRef::as_ref).enumerate() {
            builder = builder.host(host, format!("rack-{}", rack(position)));
            if let Some(drive) = drives.get(position) {
                builder = builder.drive(host, drive.directory());
            }
        }
        builder
    }
}

/// A disk that was made from an image and imported.
#[derive(Debug)]
pub(crate) struct Imported<'a> {
    cluster: &'a Cluster,
    pub(crate) name: String,
    pub(crate) host: &'a Node,
    pub(crate) content: Content,
    /// The image on the first host. This name of it outlasts the copy, so that it can still be checked.
    pub(crate) path: PathBuf,
}

impl<'a> Imported<'a> {
    pub(crate) fn new(
        cluster: &'a Cluster,
        name: &str,
        host: &str,
        content: &Content,
    ) -> Result<Self> {
        Self::with_flags(cluster, name, host, content, &[])
    }

    /// Like `new`, with further `flags` for `disk import`.
    pub(crate) fn with_flags(
        cluster: &'a Cluster,
        name: &str,
        host: &str,
        content: &Content,
        flags: &[&str],
    ) -> Result<Self> {
        let node = cluster.node(host);
        Self::through(&node.import_dir(), cluster, name, node, content, flags)
    }

    /// Like `with_flags`, from a file in `directory`. The disk stays on that directory's drive.
    pub(crate) fn through(
        directory: &path::Path,
        cluster: &'a Cluster,
        name: &str,
        node: &'a Node,
        content: &Content,
        flags: &[&str],
    ) -> Result<Self> {
        let host = node.name();
        let path = directory.join(name);
        content.write(&path)?;
        let file = path.to_string_lossy();
        let command = ["disk", "import", name, "--path", &file, "--host", host];
        // A release that is measured for comparison may lack `--move`, and then serves the file in place.
        let takes_files = cluster
            .cli()
            .command(&["disk", "import", "--help"])
            .run()?
            .contains("--move");
        let moving = Vec::from_iter(takes_files.then_some("--move"));
        cluster.cli().run(&[&command, flags, &moving].concat())?;
        let disk = Self {
            cluster,
            name: name.into(),
            host: node,
            content: content.clone(),
            path,
        };
        if takes_files {
            std::fs::hard_link(disk.owners_image()?, &disk.path)?;
        }
        Ok(disk)
    }

    /// Waits until the agent has computed the image's checksums, which it does in the background after an import.
    pub(crate) fn await_checksums(&self) -> Result<()> {
        let tag = format!("disk={} ", self.name);
        let is_done = |line: &str| {
            line.contains(&tag) && line.contains("done computing checksums bytes_left=0")
        };
        wait_until("an image's checksums", Duration::from_mins(10), || {
            Ok(self.content.ranges.is_empty() || self.host.log()?.lines().any(is_done))
        })
    }

    /// Takes a snapshot, and then writes all the disk's data again, so that the snapshot keeps as much.
    pub(crate) fn fill_snapshot(&self, name: &str) -> Result<()> {
        let command = ["snapshot", "create", &self.name, "--name", name];
        let taken: Value = self.cluster.cli().json(&command)?;
        let export = taken["disks"][0]["uri"].as_str().context("no export")?;
        let mut copy = self.host.place().command("nbdcopy");
        copy.args(["--destination-is-zero", "--flush"]);
        for uri in [export, &self.host.copy_uri(&self.name)] {
            copy.arg(self.cluster.guest_uri(uri, &self.name)?);
        }
        tidewater_rig::Run::run(&mut copy).map(drop)
    }

    /// An NBD guest on the first host that uses that host's own copy, and is refused after a
    /// handoff.
    pub(crate) fn own_copy(&self) -> Result<Attachment> {
        self.over_tcp(&self.host.copy_uri(&self.name))
    }

    /// A guest on the first host that follows the disk.
    pub(crate) fn following(&self, protocol: Protocol) -> Result<Attachment> {
        match protocol {
            Protocol::Nbd => self.over_tcp(&self.host.follow_uri(&self.name)),
            Protocol::NbdSocket => {
                let socket = self.host.nbd_socket();
                Ok(self.nbd(format!(
                    "nbd+unix:///follow/{}?socket={}",
                    self.name,
                    socket.display()
                )))
            }
            Protocol::Vhost => {
                let socket = self.attach("socket")?;
                Ok(Attachment {
                    endpoint: Endpoint::Vhost(socket.into()),
                    trims_are_hints: false,
                })
            }
        }
    }

    /// An NBD guest on the first host that uses the disk's attachment to that host.
    pub(crate) fn attached(&self) -> Result<Attachment> {
        self.over_tcp(&self.attach("nbd_uri")?)
    }

    /// The NBD URI through which a second client can write beside a guest of this kind.
    pub(crate) fn uri_beside(&self, protocol: Protocol) -> Result<String> {
        if protocol != Protocol::Vhost {
            let uri = self.host.copy_uri(&self.name);
            return self.cluster.guest_uri(&uri, &self.name);
        }
        // An attached disk takes writes only from the process of its guest, which is this one.
        let socket = self.cluster.sandbox().path(&format!("{}.nbd", self.name));
        tidewater_rig::relay_socket(&socket, self.attach("nbd_socket")?.as_ref())?;
        let export = self.attach("nbd_export")?;
        Ok(format!("nbd+unix:///{export}?socket={}", socket.display()))
    }

    /// Attaches the disk to its first host, unless it is already, and returns a field of the answer.
    fn attach(&self, field: &str) -> Result<String> {
        let command = ["disk", "attach", &self.name, "--host", self.host.name()];
        let answer: Value = self.cluster.cli().json(&command)?;
        let value = answer[field]
            .as_str()
            .with_context(|| format!("no {field} in {answer}"))?;
        Ok(value.into())
    }

    fn over_tcp(&self, uri: &str) -> Result<Attachment> {
        Ok(self.nbd(self.cluster.guest_uri(uri, &self.name)?))
    }

    fn nbd(&self, uri: String) -> Attachment {
        let place = self.host.place().clone();
        Attachment {
            endpoint: Endpoint::Nbd { place, uri },
            trims_are_hints: false,
        }
    }

    pub(crate) fn owners_image(&self) -> Result<PathBuf> {
        let disk = self.cluster.cli().disk(&self.name)?;
        let copy = disk.copy_on(&disk.owner);
        Ok(copy
            .ok_or_else(|| anyhow::anyhow!("the owner has no copy: {disk:?}"))?
            .path
            .clone())
    }
}

/// Starts a cluster, measures, and shows the logs if that fails or a process crashes.
pub(crate) fn with_cluster<T>(
    builder: Builder,
    measure: impl FnOnce(&Cluster) -> Result<T>,
) -> Result<T> {
    let cluster = builder.start()?;
    let measured = measure(&cluster);
    cluster
        .sandbox()
        .explain(cluster.ensure_no_crash().and(measured))
}
