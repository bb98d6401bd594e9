//! Backing up a cluster's registry, losing it, and replacing one of its etcd members.

use std::{fs, net::SocketAddr, path::Path, process::Command};

use anyhow::{Context, Result, bail, ensure};

use crate::{
    cli::Cli,
    cluster::Cluster,
    node::{Node, Role},
    process::Run,
    wait::{TIMEOUT, wait_for},
};

/// One line of `etcdctl member list`.
struct ListedMember {
    id: String,
    peer_url: String,
}

impl ListedMember {
    fn parse(line: &str) -> Result<Self> {
        match line.split(',').map(str::trim).collect::<Vec<_>>()[..] {
            [id, _status, _name, peer_url, ..] => Ok(Self {
                id: id.into(),
                peer_url: peer_url.into(),
            }),
            _ => bail!("etcdctl has listed a member as `{line}`"),
        }
    }
}

/// The port of a controller that only the rig knows of.
const READER_PORT: u16 = 17404;

impl Cluster {
    /// Saves the registry in `file`, in place of an earlier backup.
    pub fn back_up_registry(&self, file: &Path) -> Result<()> {
        if file.exists() {
            fs::remove_file(file)?;
        }
        let arguments = ["registry", "backup", &file.to_string_lossy()];
        wait_for("a backup", TIMEOUT, || Ok(self.cli.run(&arguments)?))
    }

    /// Kills the controllers, empties their store, and starts them again as an operator would:
    /// on a store that is filled from `backup`, or on the empty store.
    pub fn replace_registry(&self, backup: Option<&Path>) -> Result<()> {
        self.with_role(Role::Controller).try_for_each(Node::wipe)?;
        self.with_role(Role::Etcd).try_for_each(Node::wipe)?;
        self.with_role(Role::Etcd).try_for_each(Node::start)?;
        if let Some(backup) = backup {
            let store = self.store();
            let arguments = [
                "registry",
                "restore",
                &backup.to_string_lossy(),
                "--store",
                &store,
            ];
            // etcd admits only controllers' certificates.
            let cli = match self.authority {
                Some(_) => self
                    .cli
                    .with_identity(&self.issue("controller", "restore")?),
                None => self.cli.clone(),
            };
            wait_for("the restore", TIMEOUT, || Ok(cli.run(&arguments)?))?;
        }
        self.with_role(Role::Controller).try_for_each(Node::start)
    }

    /// Lets `read` ask what the registry holds while its controllers are stopped. The answers come
    /// from one more controller, on a port that no agent knows. It may take a moment to listen.
    pub fn read_stopped_registry<T>(&self, read: impl FnOnce(&Cli) -> Result<T>) -> Result<T> {
        let controller = self.node("controller-0");
        controller.restore_power()?;
        self.with_role(Role::Etcd).try_for_each(Node::start)?;
        let usual_address = controller.listen_address().to_string();
        let address = SocketAddr::from((controller.place().address(), READER_PORT));
        let mut launch = controller.launch();
        for argument in launch
            .args
            .iter_mut()
            .filter(|argument| **argument == *usual_address)
        {
            *argument = address.to_string().into();
        }
        let mut command = controller.place().command(&launch.program);
        command.args(&launch.args).envs(launch.env);
        let _reader = self.sandbox.spawn("registry-reader", &mut command)?;
        read(&self.cli.through(address))
    }

    /// Saves etcd's data in `file`, with `etcdctl snapshot save`.
    pub fn save_etcd_snapshot(&self, file: &Path) -> Result<()> {
        let mut etcdctl = self.etcdctl(self.with_role(Role::Etcd).take(1))?;
        etcdctl.args(["snapshot", "save"]).arg(file).run().map(drop)
    }

    /// Kills every etcd member, and starts it again on what `etcdctl snapshot restore` makes of
    /// `file`. The members keep their usual settings, and so the cluster keeps its id.
    pub fn restore_etcd_snapshot(&self, file: &Path) -> Result<()> {
        let peer_url = |member: &Node| self.peer_url(member);
        let members = self.with_role(Role::Etcd);
        let peers = Vec::from_iter(members.map(|it| format!("{}={}", it.name(), peer_url(it))));
        for member in self.with_role(Role::Etcd) {
            member.wipe()?;
            fs::remove_dir(member.data_dir())?;
            let mut etcdctl = self.client().command("etcdctl");
            etcdctl.args(["snapshot", "restore"]).arg(file);
            etcdctl.arg("--data-dir").arg(member.data_dir());
            etcdctl.args(["--name", member.name()]);
            etcdctl.args(["--initial-cluster", &peers.join(",")]);
            etcdctl.args(["--initial-advertise-peer-urls", &peer_url(member)]);
            etcdctl.run()?;
        }
        self.with_role(Role::Etcd).try_for_each(Node::start)
    }

    /// Whether the etcd member `name` answers a read, which it can only do as part of a majority.
    pub fn is_etcd_member_healthy(&self, name: &str) -> bool {
        self.etcdctl([self.node(name)])
            .and_then(|mut etcdctl| etcdctl.args(["get", "health"]).run())
            .is_ok()
    }

    /// Waits until a member of etcd leads, and returns it. This does not work under TLS.
    pub fn etcd_leader(&self) -> Result<&Node> {
        let leads = |member: &&Node| {
            let page = crate::http(member.listen_address(), "GET /metrics", "", TIMEOUT);
            page.is_ok_and(|page| page.contains("server_is_leader 1"))
        };
        wait_for("etcd to elect a leader", TIMEOUT, || {
            self.with_role(Role::Etcd).find(leads).context("none leads")
        })
    }

    /// Returns the ids of etcd's members, as the member `name` knows them.
    pub fn etcd_members_known_to(&self, name: &str) -> Result<Vec<String>> {
        let members = self.list_etcd_members([self.node(name)])?;
        Ok(members.into_iter().map(|member| member.id).collect())
    }

    /// Replaces an etcd member as its operator would, and waits until it serves. A member that has
    /// come back old or empty usually exits, and needs this. The others must be a majority.
    pub fn replace_etcd_member(&self, name: &str) -> Result<()> {
        let member = self.node(name);
        let peer_url = self.peer_url(member);
        let others = || {
            self.with_role(Role::Etcd)
                .filter(|other| other.name() != name)
        };
        let ask_the_others = |arguments: &[&str]| self.etcdctl(others())?.args(arguments).run();
        let listed_id = || -> Result<Option<String>> {
            let mut members = self.list_etcd_members(others())?.into_iter();
            let listed = members.find(|listed| listed.peer_url == peer_url);
            Ok(listed.map(|listed| listed.id))
        };
        member.wipe()?;
        wait_for("etcd to remove a member", TIMEOUT, || {
            if let Some(id) = listed_id()? {
                ask_the_others(&["member", "remove", &id])?;
            }
            Ok(())
        })?;
        wait_for("etcd to add a member", TIMEOUT, || {
            if listed_id()?.is_none() {
                ask_the_others(&["member", "add", name, "--peer-urls", &peer_url])?;
            }
            Ok(())
        })?;
        wait_for("the new etcd member to serve", TIMEOUT, || {
            // It exits if the member that it asks has not yet heard that it was added.
            member.start_with(|command| {
                command.env("ETCD_INITIAL_CLUSTER_STATE", "existing");
            })?;
            ensure!(self.is_etcd_member_healthy(name), "it does not answer");
            Ok(())
        })
    }

    fn peer_url(&self, member: &Node) -> String {
        let scheme = member.etcd_peer_scheme(self.authority.is_some());
        format!("{scheme}://{}", member.etcd_peer_address())
    }

    /// Returns etcd's members, as one of `asked` knows them.
    fn list_etcd_members<'a>(
        &self,
        asked: impl IntoIterator<Item = &'a Node>,
    ) -> Result<Vec<ListedMember>> {
        let list = self.etcdctl(asked)?.args(["member", "list"]).run()?;
        list.lines().map(ListedMember::parse).collect()
    }

    fn etcdctl<'a>(&self, members: impl IntoIterator<Item = &'a Node>) -> Result<Command> {
        let mut etcdctl = self.client().command("etcdctl");
        let mut scheme = "http";
        if self.authority.is_some() {
            scheme = "https";
            let identity = self.issue("controller", "etcdctl")?;
            etcdctl.arg("--cacert").arg(identity.join("ca-cert.pem"));
            etcdctl.arg("--cert").arg(identity.join("client-cert.pem"));
            etcdctl.arg("--key").arg(identity.join("client-key.pem"));
        }
        let url = |member: &Node| format!("{scheme}://{}", member.listen_address());
        let endpoints: Vec<_> = members.into_iter().map(url).collect();
        etcdctl.args(["--command-timeout=2s", "--endpoints", &endpoints.join(",")]);
        Ok(etcdctl)
    }

    /// The controllers' `--store`.
    pub fn store(&self) -> String {
        let members = self
            .with_role(Role::Etcd)
            .map(|member| member.listen_address().to_string());
        let members: Vec<_> = members.collect();
        if members.is_empty() {
            self.node("controller-0").data_dir().display().to_string()
        } else {
            format!("etcd://{}", members.join(","))
        }
    }
}
