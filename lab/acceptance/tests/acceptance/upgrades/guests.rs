//! The load under which clusters are upgraded.

use std::collections::BTreeMap;
use std::fs::File;

use anyhow::Result;
use serde_json::Value;
use tidewater_acceptance::{Guest, Layout, Pattern, Writing};
use tidewater_rig::{Cluster, Role, TIMEOUT, wait_for};

use super::{NEW, OLD, attach, binary};
use crate::harness::{GIB, MIB, words};

/// The guests of a cluster, each of which writes all the time, by the name of its disk.
pub(super) struct Guests<'a> {
    cluster: &'a Cluster,
    running: BTreeMap<String, (Guest, Writing)>,
}

impl<'a> Guests<'a> {
    pub(super) fn new(cluster: &'a Cluster) -> Self {
        let running = BTreeMap::new();
        Self { cluster, running }
    }

    /// Creates a disk on `owner`, and starts a guest that reaches it through the host `through`.
    pub(super) fn start(
        &mut self,
        disk: &str,
        owner: &str,
        through: &str,
        pattern: Pattern,
    ) -> Result<()> {
        self.cluster.cli().disk_create(disk, GIB, owner)?;
        self.run(disk, &self.cluster.node(through).follow_uri(disk), pattern)
    }

    /// Like [`Guests::start`], with a guest that is attached to `through`.
    pub(super) fn attach(
        &mut self,
        disk: &str,
        owner: &str,
        through: &str,
        pattern: Pattern,
    ) -> Result<()> {
        self.cluster.cli().disk_create(disk, GIB, owner)?;
        self.run(
            disk,
            &attach(self.cluster, disk, &format!("--host {through}"))?,
            pattern,
        )
    }

    /// Like [`Guests::attach`], with a disk that is imported from an empty file.
    pub(super) fn import(&mut self, disk: &str, owner: &str, pattern: Pattern) -> Result<()> {
        let file = self.cluster.node(owner).import_dir().join(disk);
        File::create(&file)?.set_len(GIB)?;
        self.cluster.cli().disk_import(disk, &file, owner)?;
        self.run(
            disk,
            &attach(self.cluster, disk, &format!("--host {owner}"))?,
            pattern,
        )
    }

    fn run(&mut self, disk: &str, uri: &str, pattern: Pattern) -> Result<()> {
        let uri = self.cluster.guest_uri(uri, disk)?;
        let guest = Guest::install(Layout::scattered(GIB, 2 * MIB), &uri)?;
        let writing = guest.start_reconnecting(&uri, pattern)?;
        self.running.insert(disk.to_owned(), (guest, writing));
        Ok(())
    }

    /// Checks that every guest is served, and that both versions of the command line can use every
    /// controller.
    pub(super) fn ensure_all_is_well(&mut self) -> Result<()> {
        for (_, writing) in self.running.values_mut() {
            writing.wait_for_more()?;
        }
        for controller in self.cluster.with_role(Role::Controller) {
            for version in [OLD, NEW] {
                let cli = self.cluster.cli().with_binary(&binary(version)?);
                let cli = cli.through(controller.listen_address());
                for line in ["host list", "disk list", "evacuation list", "alerts"] {
                    cli.json::<Value>(&words(line))?;
                }
            }
        }
        self.cluster.ensure_no_crash()
    }

    /// Stops the guests, and checks every sector of each disk's owner and standby.
    pub(super) fn stop_and_verify(self) -> Result<()> {
        let Self { cluster, running } = self;
        let mut stopped = Vec::new();
        for (disk, (guest, writing)) in running {
            writing.stop()?;
            stopped.push((disk, guest));
        }
        for (disk, guest) in stopped {
            let uri = |host: &str| cluster.guest_uri(&cluster.node(host).copy_uri(&disk), &disk);
            let shown = cluster.cli().disk(&disk)?;
            guest.verify(&uri(&shown.owner)?)?;
            if let Some(standby) = shown.standby {
                let uri = uri(&standby.host)?;
                wait_for("the standby to have it all", TIMEOUT, || guest.verify(&uri))?;
            }
        }
        Ok(())
    }
}
