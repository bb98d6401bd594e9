//! Certificates, made with `tidewater tls` as an operator would.

use std::{
    ffi::OsString,
    net::Ipv4Addr,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::Result;
use parking_lot::Mutex;

use crate::process::Run;

/// A cluster's certificate authority.
#[derive(Debug)]
pub struct Authority {
    binary: PathBuf,
    root: PathBuf,
    /// Locked while issuing, so that nobody is given a half-written directory.
    directory: Mutex<PathBuf>,
}

impl Authority {
    pub(crate) fn create(binary: &Path, directory: PathBuf) -> Result<Self> {
        let this = Self::adopt(binary, &directory.join("ca"), directory)?;
        Command::new(binary)
            .args(["tls", "init"])
            .arg(&this.root)
            .run()?;
        Ok(this)
    }

    /// Uses the authority that `tls init` has made in `root`. The certificates that it issues are
    /// kept under `directory`.
    pub fn adopt(binary: &Path, root: &Path, directory: PathBuf) -> Result<Self> {
        std::fs::create_dir_all(&directory)?;
        Ok(Self {
            binary: binary.into(),
            root: root.into(),
            directory: Mutex::new(directory),
        })
    }

    /// The directory that `tls init` has made.
    pub fn root(&self) -> &Path {
        &self.root
    }

    /// Issues a certificate, and returns the directory to pass to `--tls`. A server needs its
    /// address in `at`. Asking again for the same role and name returns the same directory.
    pub fn issue(&self, role: &str, name: &str, at: Option<Ipv4Addr>) -> Result<PathBuf> {
        let directory = self.directory.lock();
        let renewed = directory.join(format!("renewed-{role}-{name}"));
        match renewed.exists() {
            true => Ok(renewed),
            false => self.issue_into(
                directory.join(format!("{role}-{name}")),
                role,
                name,
                at,
                None,
            ),
        }
    }

    /// Issues a guest's certificate once more, for the disk with this `id`. [`Self::issue`] returns that one from then on.
    pub fn renew_guest(&self, disk: &str, id: &str) -> Result<PathBuf> {
        let directory = self.directory.lock();
        let out = directory.join(format!("renewed-guest-{disk}"));
        self.issue_into(out, "guest", disk, None, Some(id))
    }

    fn issue_into(
        &self,
        out: PathBuf,
        role: &str,
        name: &str,
        at: Option<Ipv4Addr>,
        disk_id: Option<&str>,
    ) -> Result<PathBuf> {
        if !out.exists() {
            let mut issue = Command::new(&self.binary);
            issue.args(["tls", "issue"]).arg(&self.root);
            issue
                .args(["--role", role, "--name", name, "--out"])
                .arg(&out);
            issue.args(disk_id.iter().flat_map(|id| ["--disk-id", id]));
            // etcd requires this name, which the previous release does not add by itself.
            if role == "controller" && at.is_some() {
                issue.args(["--address", "controllers.tidewater.internal"]);
            }
            issue
                .args(
                    at.iter()
                        .flat_map(|at| ["--address".into(), at.to_string()]),
                )
                .run()?;
        }
        Ok(out)
    }
}

/// Returns `--tls DIR` with a certificate from `authority`, or `--insecure` if there is no
/// authority.
pub(crate) fn security_args(
    authority: Option<&Authority>,
    role: &str,
    name: &str,
    at: Option<Ipv4Addr>,
) -> Result<Vec<OsString>> {
    Ok(match authority {
        Some(authority) => vec!["--tls".into(), authority.issue(role, name, at)?.into()],
        None => vec!["--insecure".into()],
    })
}
