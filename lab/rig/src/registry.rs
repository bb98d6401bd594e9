//! Backing up a cluster's registry, and losing it.

use std::{fs, path::Path};

use anyhow::Result;

use crate::{
    cluster::Cluster,
    node::{Node, Role},
    wait::{TIMEOUT, wait_for},
};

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
    /// on a store that is filled from `backup`, or on the empty store and with a new generation.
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
            wait_for("the restore", TIMEOUT, || Ok(self.cli.run(&arguments)?))?;
        }
        self.with_role(Role::Controller).try_for_each(Node::start)?;
        if backup.is_none() {
            let arguments = ["registry", "new-generation"];
            wait_for("a new generation", TIMEOUT, || {
                Ok(self.cli.run(&arguments)?)
            })?;
        }
        Ok(())
    }

    /// The controllers' `--store`.
    fn store(&self) -> String {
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
