//! A cluster's nodes, and the operations that concern several of them.

use std::{path::PathBuf, sync::Arc};

use anyhow::{Context, Result, bail, ensure};

use crate::{
    cli::Cli,
    network::Network,
    node::{Node, Role},
    place::Place,
    sandbox::Sandbox,
    security::Authority,
    wait::{TIMEOUT, wait_for},
};

/// A set of nodes on one private network, with an operator who can reach them.
///
/// [`Cluster::builder`] makes one. Dropping it ends every process and removes every file. If that
/// happens in a panic, or after [`Sandbox::report_failure`], the logs are kept and their last lines
/// are printed.
#[derive(Debug)]
pub struct Cluster {
    pub(crate) nodes: Vec<Node>,
    pub(crate) cli: Cli,
    pub(crate) authority: Option<Authority>,
    pub(crate) network: Arc<Network>,
    pub(crate) sandbox: Arc<Sandbox>,
}

impl Cluster {
    /// The cluster's operator, whose commands run at [`Cluster::client`].
    pub fn cli(&self) -> &Cli {
        &self.cli
    }

    /// A place for operators and guests that reaches every node, and that no fault touches.
    pub fn client(&self) -> &Place {
        &self.cli.place
    }

    /// The network that joins the nodes.
    pub fn network(&self) -> &Network {
        &self.network
    }

    /// The sandbox that holds the nodes' files, logs and processes.
    pub fn sandbox(&self) -> &Sandbox {
        &self.sandbox
    }

    /// A host by its name, or `controller-N` or `etcd-N`, counting from 0.
    ///
    /// # Panics
    /// If there is none.
    pub fn node(&self, name: &str) -> &Node {
        let found = self.nodes.iter().find(|node| node.name() == name);
        found.unwrap_or_else(|| panic!("the cluster has no node named {name}"))
    }

    /// Every node: the etcd members, then the controllers, then the agents.
    pub fn nodes(&self) -> &[Node] {
        &self.nodes
    }

    /// The nodes that have `role`, whether or not they are running.
    pub fn with_role(&self, role: Role) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(move |node| node.role() == role)
    }

    /// The nodes that share a machine with the node `name`, including that one.
    pub fn machine(&self, name: &str) -> impl DoubleEndedIterator<Item = &Node> {
        let machine = self.node(name).machine_name();
        self.nodes
            .iter()
            .filter(move |node| node.machine_name() == machine)
    }

    /// Starts every node on the machine of the node `name`, and does not wait for them to answer.
    pub fn start_machine(&self, name: &str) -> Result<()> {
        self.machine(name).try_for_each(Node::start)
    }

    /// Shuts the machine of the node `name` down in good order. Its processes are stopped with
    /// SIGTERM, the agent first, and its file systems are synced and unmounted. Needs
    /// `Builder::file_systems`.
    pub fn shut_down_machine(&self, name: &str) -> Result<()> {
        for node in self.machine(name).rev().filter(|node| node.is_running()) {
            node.stop()?;
        }
        self.node(name).power_off()
    }

    /// Shuts the machine of the node `name` down in good order, and starts it again.
    pub fn reboot_machine(&self, name: &str) -> Result<()> {
        self.shut_down_machine(name)?;
        self.start_machine(name)
    }

    /// Issues a certificate, and returns the directory that holds it. A guest's `name` is the name
    /// of its disk.
    pub fn issue(&self, role: &str, name: &str) -> Result<PathBuf> {
        self.authority
            .as_ref()
            .context("the cluster is insecure")?
            .issue(role, name, None)
    }

    /// The cluster's authority, if it uses TLS.
    pub fn authority(&self) -> Option<&Authority> {
        self.authority.as_ref()
    }

    /// See [`Authority::renew_guest`].
    pub fn renew_guest(&self, disk: &str) -> Result<PathBuf> {
        let authority = self.authority.as_ref().context("the cluster is insecure")?;
        let shown: serde_json::Value = self.cli().json(&["disk", "show", disk])?;
        authority.renew_guest(disk, shown["id"].as_str().context("the disk has no id")?)
    }

    /// Returns `uri` as libnbd needs it in this cluster. Under TLS, that is an `nbds://` URI with a
    /// guest's certificate for `disk`.
    pub fn guest_uri(&self, uri: &str, disk: &str) -> Result<String> {
        if self.authority.is_none() {
            return Ok(uri.into());
        }
        let (_, rest) = uri
            .split_once("://")
            .with_context(|| format!("{uri} is no URI"))?;
        Ok(format!(
            "nbds://{rest}?tls-certificates={}",
            self.issue("guest", disk)?.display()
        ))
    }

    /// Drops what `senders` send to `receivers`, but not the reverse. Faults add up until `heal`.
    pub fn block(&self, senders: &[&str], receivers: &[&str]) -> Result<()> {
        self.network
            .block(&self.places(senders), &self.places(receivers))
    }

    /// Drops all packets between the two groups of nodes, in both directions.
    pub fn partition(&self, left: &[&str], right: &[&str]) -> Result<()> {
        self.block(left, right)?;
        self.block(right, left)
    }

    /// Ends the partition between the two groups of nodes, and leaves all others in force.
    pub fn rejoin(&self, left: &[&str], right: &[&str]) -> Result<()> {
        let (left, right) = (self.places(left), self.places(right));
        self.network.unblock(&left, &right)?;
        self.network.unblock(&right, &left)
    }

    fn places(&self, names: &[&str]) -> Vec<&Place> {
        names.iter().map(|name| self.node(name).place()).collect()
    }

    /// Ends every partition and every one-way block.
    pub fn heal(&self) -> Result<()> {
        self.network.heal()
    }

    /// Fails if any process has ended without being told to.
    pub fn ensure_no_crash(&self) -> Result<()> {
        match self
            .nodes
            .iter()
            .find_map(|node| Some((node.name(), node.exit_status()?)))
        {
            Some((name, status)) => bail!("{name} ended by itself: {status}"),
            None => Ok(()),
        }
    }

    /// Waits until every running controller answers, and lists every running agent as up.
    ///
    /// A host stays up for five seconds after its agent has stopped. So a report that is older than the
    /// running agent does not count.
    pub fn wait_until_up(&self) -> Result<()> {
        let running = |role| self.with_role(role).filter(|node| node.is_running());
        for controller in running(Role::Controller) {
            let cli = self.cli.through(controller.listen_address());
            wait_for("the hosts to be up", TIMEOUT, || {
                if controller.is_running() {
                    let ages: Vec<_> = running(Role::Agent)
                        .filter_map(|agent| Some((agent.name(), agent.age()?)))
                        .collect();
                    let hosts = cli.hosts()?;
                    for (name, age) in ages {
                        let host = (hosts.iter().find(|host| host.name == name && host.up))
                            .with_context(|| format!("{name} is down"))?;
                        let report_age = host.other.get("last_report_seconds");
                        ensure!(
                            (report_age.and_then(serde_json::Value::as_f64))
                                .is_none_or(|it| it < age.as_secs_f64()),
                            "only an earlier agent of {name} has reported"
                        );
                    }
                }
                Ok(())
            })?;
        }
        Ok(())
    }
}
