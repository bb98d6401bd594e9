//! The cgroup that a container's systemd needs, and its removal.

use std::{
    collections::BTreeSet,
    fs,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};

/// Waits for its stdin to close, which the kernel does even if the rig is killed, and then removes
/// the cgroups. A cgroup can be removed only once its processes have ended, so it tries for a minute.
const CGROUP_JANITOR: &str = r#"
trap '' INT TERM HUP
read -r _
for cgroup; do
  for _ in $(seq 600); do
    [ -d "$cgroup" ] || break
    find "$cgroup" -depth -type d -exec rmdir {} + || sleep 0.1
  done
done
"#;

/// A new child of this process's cgroup, in each hierarchy that systemd tracks processes with.
#[derive(Debug)]
pub(super) struct Cgroup {
    pub(super) paths: Vec<PathBuf>,
    janitor: Child,
}

impl Cgroup {
    pub(super) fn create(name: &str) -> Result<Self> {
        let memberships = fs::read_to_string("/proc/self/cgroup")?;
        let own = |controllers: &str| {
            let found = memberships.lines().find_map(|line| {
                line.split_once(':')?
                    .1
                    .strip_prefix(controllers)?
                    .strip_prefix(":/")
            });
            found.unwrap_or_default()
        };
        // A machine has either the first of these (cgroup v2), or one or both of the others.
        let hierarchies = [
            ("/sys/fs/cgroup", own("")),
            ("/sys/fs/cgroup/unified", own("")),
            ("/sys/fs/cgroup/systemd", own("name=systemd")),
        ];
        let paths: Vec<_> = hierarchies
            .into_iter()
            .map(|(mount, own)| Path::new(mount).join(own))
            .filter(|parent| parent.join("cgroup.procs").exists())
            .map(|parent| parent.join(name))
            .collect();
        ensure!(
            !paths.is_empty(),
            "systemd needs a cgroup hierarchy under /sys/fs/cgroup"
        );

        let mut janitor = Command::new("sh");
        janitor
            .args(["-c", CGROUP_JANITOR, "janitor"])
            .args(&paths)
            .process_group(0);
        janitor
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null());
        let cgroup = Self {
            paths,
            janitor: janitor.spawn()?,
        };
        for path in &cgroup.paths {
            fs::create_dir(path).with_context(|| format!("cannot create {}", path.display()))?;
        }
        Ok(cgroup)
    }

    /// Sends `signal` to every process in this cgroup and below it, and again if more have appeared meanwhile.
    pub(super) fn signal_all(&self, signal: Signal) {
        let mut signalled = BTreeSet::new();
        loop {
            let found = processes_under(&self.paths[0]).into_iter();
            let new = Vec::from_iter(found.filter(|id| signalled.insert(*id)));
            if new.is_empty() {
                return;
            }
            for process in new.into_iter().filter_map(Pid::from_raw) {
                // A process may have ended since it was listed.
                kill_process(process, signal).ok();
            }
        }
    }

    /// Finds the container's systemd, which moves itself to `init.scope` early in its start. Each
    /// boot has a child of this cgroup to itself.
    pub(super) fn init_process(&self) -> Result<u32> {
        let boots = fs::read_dir(&self.paths[0])?.flatten();
        let members: String = boots
            .map(|boot| boot.path().join("payload/init.scope/cgroup.procs"))
            .flat_map(fs::read_to_string)
            .collect();
        let is_first_in_its_namespace = |id: &&str| {
            let status = fs::read_to_string(format!("/proc/{id}/status")).unwrap_or_default();
            status
                .lines()
                .any(|line| line.starts_with("NSpid:") && line.ends_with("\t1"))
        };
        let init = members.lines().find(is_first_in_its_namespace);
        Ok(init.context("systemd has not started")?.parse()?)
    }
}

fn processes_under(cgroup: &Path) -> Vec<i32> {
    let members = fs::read_to_string(cgroup.join("cgroup.procs")).unwrap_or_default();
    let entries = fs::read_dir(cgroup).into_iter().flatten().flatten();
    let children = entries
        .map(|entry| entry.path())
        .filter(|path| path.is_dir());
    let own = members.lines().filter_map(|id| id.parse().ok());
    own.chain(children.flat_map(|child| processes_under(&child)))
        .collect()
}

impl Drop for Cgroup {
    fn drop(&mut self) {
        // Waiting closes the janitor's stdin first, which tells it to start.
        if let Err(error) = self.janitor.wait() {
            eprintln!("the cgroups {:?} may be left behind: {error}", self.paths);
        }
    }
}
