//! Describes a cluster, works out each node's command line, and starts the nodes.

use std::{collections::HashMap, env, ffi::OsString, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Result, ensure};

use crate::{
    cli::Cli,
    cluster::Cluster,
    etcd::MemberConfig,
    file_system::{FileSystem, MountOptions},
    network::Network,
    node::{Launch, Machine, Node, Role},
    sandbox::Sandbox,
    security::{Authority, security_args},
    wait::{TIMEOUT, wait_for},
};

/// Where the controllers keep the registry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Store {
    /// The store that is built into the controller, which allows only one controller.
    Embedded,
    /// An etcd cluster that the rig starts.
    Etcd {
        /// The number of etcd processes.
        members: usize,
    },
}

/// The nodes that an option applies to. Callers pass a [`Role`] or a node's name, which convert to
/// this.
#[derive(Clone, Debug)]
pub enum NodeSelector {
    /// Every node that has this role.
    All(Role),
    /// The node that has this name.
    Named(String),
}

impl From<Role> for NodeSelector {
    fn from(role: Role) -> Self {
        Self::All(role)
    }
}

impl From<&str> for NodeSelector {
    fn from(name: &str) -> Self {
        Self::Named(name.into())
    }
}

impl NodeSelector {
    fn includes(&self, node: &Node) -> bool {
        match self {
            Self::All(role) => *role == node.role(),
            Self::Named(name) => name == node.name(),
        }
    }
}

/// The description of a cluster that has not been started yet.
///
/// By default a cluster has one controller with an embedded store, uses no TLS, and runs on
/// loopback. Faults of the network or of storage need options that must be chosen here.
#[derive(Clone, Debug)]
#[must_use]
pub struct Builder {
    binary: PathBuf,
    parent: PathBuf,
    /// Each host's name and rack.
    hosts: Vec<(String, String)>,
    controllers: usize,
    store: Store,
    tls: bool,
    has_nbd_sockets: bool,
    namespaces: bool,
    egress_mbit: u64,
    /// The hosts whose link, in Mbit/s, and whose device, in bytes, are not like the others'.
    sizes: HashMap<String, (u64, u64)>,
    are_agents_nice: bool,
    file_systems: Option<(FileSystem, u64)>,
    has_faulty_devices: bool,
    has_faulty_registry: bool,
    has_import_volumes: bool,
    /// For each controller or etcd member that shares an agent's machine, the agent's name.
    machines: HashMap<String, String>,
    /// The machines whose files are not in the sandbox, and the directory that holds them.
    drives: HashMap<String, PathBuf>,
    /// The agents that are given a `--drive`.
    with_second_drive: Vec<String>,
    has_adjustable_clocks: bool,
    args: Vec<(NodeSelector, OsString)>,
    env: Vec<(NodeSelector, (String, String))>,
}

impl Cluster {
    /// Begins to describe a cluster whose nodes run `binary`.
    pub fn builder(binary: impl Into<PathBuf>) -> Builder {
        Builder {
            binary: binary.into(),
            parent: env::temp_dir(),
            hosts: Vec::new(),
            controllers: 1,
            store: Store::Embedded,
            tls: false,
            has_nbd_sockets: false,
            namespaces: false,
            egress_mbit: 0,
            sizes: HashMap::new(),
            are_agents_nice: false,
            file_systems: None,
            has_faulty_devices: false,
            has_faulty_registry: false,
            has_import_volumes: false,
            machines: HashMap::new(),
            drives: HashMap::new(),
            with_second_drive: Vec::new(),
            has_adjustable_clocks: false,
            args: Vec::new(),
            // Tests make huge sparse disks on whatever file system their machine has. A flag overrides this.
            env: vec![(
                Role::Controller.into(),
                ("TIDEWATER_OVERCOMMIT_MAX".into(), "1e12".into()),
            )],
        }
    }
}

impl Builder {
    /// Adds a host, which runs one agent.
    pub fn host(mut self, name: impl Into<String>, rack: impl Into<String>) -> Self {
        self.hosts.push((name.into(), rack.into()));
        self
    }

    /// Adds several hosts, all in the rack `rack-0`.
    pub fn hosts(self, names: impl IntoIterator<Item = impl Into<String>>) -> Self {
        names
            .into_iter()
            .fold(self, |builder, name| builder.host(name, "rack-0"))
    }

    /// Sets the number of controllers. More than one needs [`Store::Etcd`].
    pub fn controllers(self, controllers: usize) -> Self {
        Self {
            controllers,
            ..self
        }
    }

    /// Chooses where the registry is kept.
    pub fn store(self, store: Store) -> Self {
        Self { store, ..self }
    }

    /// Chooses whether every connection uses mutual TLS, with certificates from a new authority.
    pub fn tls(self, tls: bool) -> Self {
        Self { tls, ..self }
    }

    /// Chooses whether each agent also serves NBD at `Node::nbd_socket`.
    pub fn nbd_sockets(self, has_nbd_sockets: bool) -> Self {
        Self {
            has_nbd_sockets,
            ..self
        }
    }

    /// Keeps the cluster's files under `parent` rather than the temporary directory.
    pub fn under(self, parent: impl Into<PathBuf>) -> Self {
        Self {
            parent: parent.into(),
            ..self
        }
    }

    /// Gives each node a network namespace, for partitions and counters. Ask `have_root` first.
    pub fn namespaces(self) -> Self {
        Self {
            namespaces: true,
            ..self
        }
    }

    /// Gives each node a namespace, and limits what each agent sends to this many Mbit/s. Zero
    /// means no limit. The agents are not told the limit.
    pub fn egress_mbit(self, egress_mbit: u64) -> Self {
        Self {
            egress_mbit,
            ..self.namespaces()
        }
    }

    /// Gives each node a namespace and a sparse, loop-mounted file system. Power cuts need both.
    pub fn file_systems(self, kind: FileSystem, size_bytes: u64) -> Self {
        Self {
            file_systems: Some((kind, size_bytes)),
            ..self.namespaces()
        }
    }

    /// With `file_systems`, gives the agent `host` a limit on its egress and a size of device of its own.
    pub fn sized(mut self, host: &str, egress_mbit: u64, device_bytes: u64) -> Self {
        self.sizes.insert(host.into(), (egress_mbit, device_bytes));
        self
    }

    /// With `file_systems`, serves each agent's device through FUSE, so that it can be slow, fail,
    /// lose unflushed direct writes in a power cut, or be snapshotted while in use.
    pub fn faulty_devices(self) -> Self {
        Self {
            has_faulty_devices: true,
            ..self
        }
    }

    /// Like `faulty_devices`, but for the machines of controllers and etcd members too.
    pub fn faulty_devices_everywhere(self) -> Self {
        Self {
            has_faulty_registry: true,
            ..self.faulty_devices()
        }
    }

    /// With `file_systems`, puts each agent's `Node::import_dir` on a file system of its own.
    pub fn import_volumes(self) -> Self {
        Self {
            has_import_volumes: true,
            ..self
        }
    }

    /// Puts the `others`, such as `controller-0` and `etcd-0`, on the machine of the agent `host`.
    /// They then share its device and its power supply, but each keeps its own address.
    pub fn machine(mut self, host: &str, others: &[&str]) -> Self {
        let pairs = others.iter().map(|&other| (other.into(), host.into()));
        self.machines.extend(pairs);
        self
    }

    /// Keeps the files of the agent `host` under `directory`, which the caller cleans up.
    pub fn drive(mut self, host: &str, directory: impl Into<PathBuf>) -> Self {
        self.drives.insert(host.into(), directory.into());
        self
    }

    /// Gives the agent `host` a `--drive`. That lies inside its data directory, so that every fault and
    /// snapshot of the node covers it.
    pub fn second_drive(mut self, host: &str) -> Self {
        self.with_second_drive.push(host.into());
        self
    }

    /// Gives each agent and controller a wall clock of its own, for `Node::set_clock_offset`.
    pub fn adjustable_clocks(self) -> Self {
        Self {
            has_adjustable_clocks: true,
            ..self
        }
    }

    /// Lowers the agents' priority, so that thousands of them leave the other nodes their CPU.
    pub fn nice_agents(self) -> Self {
        Self {
            are_agents_nice: true,
            ..self
        }
    }

    /// Appends arguments to the command line of the selected nodes.
    pub fn args(mut self, which: impl Into<NodeSelector>, args: &[&str]) -> Self {
        let which = which.into();
        self.args
            .extend(args.iter().map(|arg| (which.clone(), arg.into())));
        self
    }

    /// Sets an environment variable for the selected nodes.
    pub fn env(mut self, which: impl Into<NodeSelector>, name: &str, value: &str) -> Self {
        self.env.push((which.into(), (name.into(), value.into())));
        self
    }

    /// Starts every node, and waits until the hosts are up.
    pub fn start(self) -> Result<Cluster> {
        let cluster = self.build()?;
        cluster.sandbox.explain(boot(&cluster))?;
        Ok(cluster)
    }

    /// Creates the cluster's directories, network and certificates, but starts no node.
    pub fn build(self) -> Result<Cluster> {
        let members = match self.store {
            Store::Embedded => 0,
            Store::Etcd { members } => members,
        };
        ensure!(
            self.controllers == 1 || members > 0,
            "several controllers need `Store::Etcd`"
        );
        let sandbox = Arc::new(Sandbox::new(&self.parent)?);
        let network = if self.namespaces {
            Network::bridged()
        } else {
            Network::loopback()
        };
        let network = Arc::new(network?);
        let create = || Authority::create(&self.binary, sandbox.path("certificates"));
        let authority = self.tls.then(create).transpose()?;

        let mut machines = HashMap::new();
        let add = |(name, role): (String, Role)| {
            let place = network.add(if role == Role::Agent {
                self.sizes.get(&name).map_or(self.egress_mbit, |it| it.0)
            } else {
                0
            })?;
            let machine_name = self.machines.get(&name).unwrap_or(&name);
            if !machines.contains_key(machine_name) {
                let machine = self.create_machine(machine_name, &sandbox, &network)?;
                machines.insert(machine_name.clone(), machine);
            }
            let machine = Arc::clone(&machines[machine_name]);
            // etcd is written in Go, which reads the clock without the C library.
            let has_own_clock = self.has_adjustable_clocks && role != Role::Etcd;
            Node::new(&name, role, place, machine, has_own_clock, sandbox.clone())
        };
        let nodes: Vec<_> = (0..members)
            .map(|index| (format!("etcd-{index}"), Role::Etcd))
            .chain((0..self.controllers).map(|i| (format!("controller-{i}"), Role::Controller)))
            .chain(
                self.hosts
                    .iter()
                    .map(|(name, _)| (name.clone(), Role::Agent)),
            )
            .map(add)
            .collect::<Result<_>>()?;
        for node in &nodes {
            node.set_launch(self.launch(node, &nodes, authority.as_ref())?);
        }
        let cli = Cli {
            binary: std::sync::Arc::new(self.binary.into()),
            place: network.add(0)?,
            controllers: list(&nodes, Role::Controller, |node| {
                node.listen_address().to_string()
            }),
            security: security_args(authority.as_ref(), "operator", "rig", None)?,
            timeout: 2 * TIMEOUT,
        };
        Ok(Cluster {
            nodes,
            cli,
            authority,
            network,
            sandbox,
        })
    }

    fn create_machine(
        &self,
        name: &str,
        sandbox: &Sandbox,
        network: &Arc<Network>,
    ) -> Result<Arc<Machine>> {
        let has_agent = self.hosts.iter().any(|(host, _)| host == name);
        let file_system = self.file_systems.map(|(kind, size_bytes)| MountOptions {
            kind,
            size_bytes: self.sizes.get(name).map_or(size_bytes, |it| it.1),
            is_faulty: self.has_faulty_devices && (has_agent || self.has_faulty_registry),
        });
        let has_import_volume = self.has_import_volumes && has_agent;
        let drive = self.drives.get(name);
        Machine::create(
            name,
            drive.map_or_else(|| sandbox.path(name), |drive| drive.join(name)),
            file_system,
            has_import_volume,
            network.clone(),
        )
    }

    fn launch(&self, node: &Node, nodes: &[Node], authority: Option<&Authority>) -> Result<Launch> {
        let addresses = |role| list(nodes, role, |node| node.listen_address().to_string());
        let security =
            |role| security_args(authority, role, node.name(), Some(node.place().address()));
        let listen = ("--listen", node.listen_address().to_string());
        let data = node.data_dir().display().to_string();
        let (mut program, mut args) = match node.role() {
            Role::Etcd => ("etcd".into(), etcd_args(node, nodes, authority)?),
            Role::Controller => {
                let store = match self.store {
                    Store::Embedded => data,
                    Store::Etcd { .. } => format!("etcd://{}", addresses(Role::Etcd)),
                };
                let options = options([listen, ("--store", store)]);
                let args = [vec!["controller".into()], options, security("controller")?];
                (self.binary.clone(), args.concat())
            }
            Role::Agent => {
                let racks = self.hosts.iter().filter(|(name, _)| name == node.name());
                let options = options([
                    ("--name", node.name().into()),
                    ("--rack", racks.map(|(_, rack)| rack.as_str()).collect()),
                    ("--data", data),
                    ("--controller", addresses(Role::Controller)),
                    listen,
                    ("--nbd", node.nbd_address().to_string()),
                    ("--allow-import", node.import_dir().display().to_string()),
                ]);
                (
                    self.binary.clone(),
                    [vec!["agent".into()], options, security("host")?].concat(),
                )
            }
        };
        if self.has_nbd_sockets && node.role() == Role::Agent {
            args.extend(["--nbd-socket".into(), node.nbd_socket().into()]);
        }
        if (self.with_second_drive.iter()).any(|host| host == node.name()) {
            let drive = node.data_dir().join("second-drive");
            std::fs::create_dir(&drive)?;
            args.extend(["--drive".into(), drive.into()]);
        }
        args.extend(chosen(&self.args, node));
        if self.are_agents_nice && node.role() == Role::Agent {
            args.insert(0, std::mem::replace(&mut program, "nice".into()).into());
        }
        // A simulated drive is a file on this machine's own, and really limps whenever other tests stall that.
        // A shaped link is slow on purpose. A test that wants either to be avoided sets this variable itself.
        let is_simulated = self.file_systems.is_some() || self.namespaces;
        let setting = "TIDEWATER_AVOID_SLOW_AFTER";
        let lenience = (is_simulated && env::var_os(setting).is_none())
            .then(|| (setting.into(), "never".into()));
        let env = lenience
            .into_iter()
            .chain(chosen(&self.env, node))
            .collect();
        Ok(Launch { program, args, env })
    }
}

/// Starts etcd, the controllers and the agents in that order, and waits until each group listens.
fn boot(cluster: &Cluster) -> Result<()> {
    for role in [Role::Etcd, Role::Controller, Role::Agent] {
        cluster.with_role(role).try_for_each(Node::start)?;
        for node in cluster.with_role(role) {
            let connect = || {
                cluster
                    .client()
                    .connect(node.listen_address(), Duration::from_secs(1))
            };
            wait_for(&format!("{} to listen", node.name()), TIMEOUT, || {
                if node.is_running() {
                    connect().map(drop)
                } else {
                    Ok(())
                }
            })?;
        }
        cluster.ensure_no_crash()?;
    }
    cluster.wait_until_up()?;
    cluster.ensure_no_crash()
}

fn etcd_args(node: &Node, nodes: &[Node], authority: Option<&Authority>) -> Result<Vec<OsString>> {
    let member_config = |node: &Node| MemberConfig {
        name: node.name().into(),
        data: node.data_dir(),
        client: node.listen_address(),
        peer: node.etcd_peer_address(),
        peer_scheme: node.etcd_peer_scheme(authority.is_some()),
    };
    let all: Vec<_> = nodes
        .iter()
        .filter(|node| node.role() == Role::Etcd)
        .map(member_config)
        .collect();
    // A controller that has `--tls` uses TLS for etcd too, so etcd needs a certificate.
    let issue = |authority: &Authority| {
        authority.issue("controller", node.name(), Some(node.place().address()))
    };
    let tls = authority.map(issue).transpose()?.map(|issued| {
        ["ca-cert.pem", "client-cert.pem", "client-key.pem"].map(|name| issued.join(name))
    });
    Ok(member_config(node)
        .args(&all, tls.as_ref())
        .into_iter()
        .chain(tls.map(|_| "--client-cert-allowed-hostname=controllers.tidewater.internal".into()))
        .map(Into::into)
        .collect())
}

fn options<const N: usize>(pairs: [(&str, String); N]) -> Vec<OsString> {
    pairs
        .into_iter()
        .flat_map(|(flag, value)| [flag.into(), value.into()])
        .collect()
}

/// Describes every node that has `role`, and joins the descriptions with commas.
fn list(nodes: &[Node], role: Role, describe: impl Fn(&Node) -> String) -> String {
    nodes
        .iter()
        .filter(|node| node.role() == role)
        .map(describe)
        .collect::<Vec<_>>()
        .join(",")
}

/// Returns the options that apply to `node`.
fn chosen<T: Clone>(options: &[(NodeSelector, T)], node: &Node) -> Vec<T> {
    let mine = options.iter().filter(|(which, _)| which.includes(node));
    mine.map(|(_, option)| option.clone()).collect()
}
