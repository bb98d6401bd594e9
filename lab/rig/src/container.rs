//! Containers that boot Debian with systemd, for testing what is installed as a package.
//!
//! Each container has an overlay of the root that `scripts/fetch-root` caches, an address on a
//! private bridge, and a cgroup. Its mounts and processes are in namespaces whose first process
//! belongs to the sandbox, so the kernel removes them when the sandbox ends, however it ends.
//! Only the cgroup has a name on the machine, and a janitor process removes that.

use std::{
    fs,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
};

use anyhow::{Context, Result, ensure};

use crate::{
    network::Network,
    place::Place,
    process::{Process, Run},
    sandbox::Sandbox,
    wait::{TIMEOUT, wait_for},
};

/// Runs as the first process of new mount and process namespaces, and becomes systemd-nspawn.
/// It takes that program and its libraries from the cached root, so the machine needs no systemd.
const BOOT: &str = r#"
name=$1 base=$2 directory=$3 shared=$4
shift 4
for cgroup; do echo 0 >"$cgroup/cgroup.procs"; done
cd "$directory"
mount -t tmpfs -o mode=755 layers layers
mkdir layers/upper layers/work layers/root
mount -t overlay -o "lowerdir=$base,upperdir=layers/upper,workdir=layers/work" root layers/root
mkdir -p /run/systemd
mount -t tmpfs run /run/systemd
libraries=$(echo "$base"/usr/lib/*-linux-gnu)
exec "$libraries"/ld-linux*.so.? --library-path "$libraries:$libraries/systemd" \
  "$base/usr/bin/systemd-nspawn" --boot --directory=layers/root --machine="$name" \
  --register=no --keep-unit --resolv-conf=off --link-journal=no --console=passive \
  --network-namespace-path=/proc/self/ns/net --bind="$shared" --bind="$directory/srv:/srv"
"#;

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

/// A network of containers, and a directory that they share. It needs root.
#[derive(Debug)]
pub struct Containers {
    network: Network,
    /// The cached root file system, which is never written.
    base: PathBuf,
    sandbox: Sandbox,
}

/// One booted container. Dropping it kills everything in it.
#[derive(Debug)]
pub struct Container {
    place: Place,
    /// The id of the container's systemd, as this machine sees it.
    init: u32,
    // The fields are dropped in this order, and the cgroup can go only after its processes.
    _nspawn: Process,
    _cgroup: Cgroup,
}

impl Containers {
    /// Builds the root file system if it is not cached yet, which takes about half a minute.
    pub fn new() -> Result<Self> {
        let script = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scripts/fetch-root");
        let base = Command::new(script).run()?.trim_end().into();
        let sandbox = Sandbox::new(&std::env::temp_dir())?;
        let containers = Self {
            network: Network::bridged()?,
            base,
            sandbox,
        };
        fs::create_dir(containers.shared_directory())?;
        Ok(containers)
    }

    /// The sandbox that holds the containers' files and logs.
    pub fn sandbox(&self) -> &Sandbox {
        &self.sandbox
    }

    /// A directory that has the same path on this machine and in every container.
    pub fn shared_directory(&self) -> PathBuf {
        self.sandbox.path("shared")
    }

    /// Adds an address on the containers' network, from which a test can reach them.
    pub fn add_client(&self) -> Result<Place> {
        self.network.add(0)
    }

    /// Boots a container with the host name `name`, and waits until systemd has started it up.
    ///
    /// Its `/srv` is on the sandbox's file system. All its other changes are kept in memory. Its
    /// journal is copied to the sandbox's log of the same name.
    pub fn boot(&self, name: &str) -> Result<Container> {
        let directory = self.sandbox.path(name);
        for part in ["layers", "srv"] {
            fs::create_dir_all(directory.join(part))?;
        }
        let place = self.network.add(0)?;
        let cgroup = Cgroup::create(&format!("tidewater-{name}-{:016x}", fastrand::u64(..)))?;
        let mut boot = place.command("unshare");
        boot.args([
            "--mount",
            "--pid",
            "--mount-proc",
            "--kill-child",
            "sh",
            "-ec",
            BOOT,
            "boot",
        ]);
        boot.arg(name)
            .args([&self.base, &directory, &self.shared_directory()]);
        let mut nspawn = self
            .sandbox
            .spawn(&format!("{name}-boot"), boot.args(&cgroup.paths))?;

        let init = wait_for(&format!("systemd to run in {name}"), TIMEOUT, || {
            if nspawn.exit_status()?.is_some() {
                Ok(None)
            } else {
                cgroup.init_process().map(Some)
            }
        })?;
        let init = init.with_context(|| format!("{name} did not boot"))?;
        let container = Container {
            place,
            init,
            _nspawn: nspawn,
            _cgroup: cgroup,
        };
        wait_for(&format!("{name} to start up"), TIMEOUT, || {
            container.shell("systemctl is-active multi-user.target")
        })?;
        // The shell exits at once, and the container's systemd adopts the reader.
        let mut journal = container.command("sh");
        journal.args(["-c", "journalctl --follow --lines=all &"]);
        self.sandbox.spawn(name, &mut journal)?.wait()?;
        Ok(container)
    }
}

impl Container {
    /// The container's place on the network.
    pub fn place(&self) -> &Place {
        &self.place
    }

    /// A command that runs in the container as root, with none of this process's environment.
    pub fn command(&self, program: &str) -> Command {
        let mut command = Command::new("nsenter");
        command.arg(format!("--target={}", self.init));
        command.args([
            "--mount", "--uts", "--ipc", "--net", "--pid", "--root", "--wd",
        ]);
        command.args([
            "env",
            "--ignore-environment",
            "PATH=/usr/sbin:/usr/bin",
            program,
        ]);
        command
    }

    /// Runs a shell script in the container, stops at its first failure, and returns its output.
    pub fn shell(&self, script: &str) -> Result<String> {
        self.command("sh").args(["-ec", script]).run()
    }

    /// One property of a systemd unit, such as its `ActiveState`.
    pub fn unit_property(&self, unit: &str, property: &str) -> Result<String> {
        let value = self.shell(&format!(
            "systemctl show --value --property={property} {unit}"
        ))?;
        Ok(value.trim_end().into())
    }
}

/// A new child of this process's cgroup, in each hierarchy that systemd tracks processes with.
#[derive(Debug)]
struct Cgroup {
    paths: Vec<PathBuf>,
    janitor: Child,
}

impl Cgroup {
    fn create(name: &str) -> Result<Self> {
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

    /// Finds the container's systemd, which moves itself to `init.scope` early in its start.
    fn init_process(&self) -> Result<u32> {
        let members = fs::read_to_string(self.paths[0].join("payload/init.scope/cgroup.procs"))?;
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

impl Drop for Cgroup {
    fn drop(&mut self) {
        // Waiting closes the janitor's stdin first, which tells it to start.
        if let Err(error) = self.janitor.wait() {
            eprintln!("the cgroups {:?} may be left behind: {error}", self.paths);
        }
    }
}
