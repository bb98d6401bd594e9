//! Boots the containers of an OpenStack cloud, and runs one command on its control host.
//!
//! `scripts/test-openstack` runs this. The arguments are a directory with the Python environments `control` and
//! `compute`, and then the command. `cloud/install.py` sets each container up.

use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use tidewater_guests::{make_boot_disk, make_boot_files};
use tidewater_rig::{Authority, Container, Containers, Run, built_binary};

const CONTROL: &str = "control";
const HOSTS: [&str; 4] = [CONTROL, "ash", "birch", "cedar"];

fn main() -> Result<()> {
    let mut arguments = std::env::args().skip(1);
    let usage = "run this through scripts/test-openstack";
    let environments = arguments.next().context(usage)?;
    let program = arguments.next().context(usage)?;

    let containers = Containers::with_root("openstack")?;
    let (shared, binary) = (containers.shared_directory(), built_binary()?);
    share(Path::new(env!("CARGO_MANIFEST_DIR")), &shared.join("lab"))?;
    share(&binary, &shared.join("tidewater"))?;
    for kind in [CONTROL, "compute"] {
        share(&Path::new(&environments).join(kind), &shared.join(kind))?;
    }
    make_boot_files(&shared.join("guest"), include_str!("init.sh"))?;
    make_boot_disk(&shared.join("guest"), "console=ttyS0 quiet no_timer_check")?;
    let mut key = Command::new("ssh-keygen");
    key.args(["-q", "-t", "ed25519", "-N", "", "-f"])
        .arg(shared.join("ssh-key"))
        .run()?;

    let hosts = HOSTS.iter().map(|name| containers.boot(name));
    let hosts = hosts.collect::<Result<Vec<_>>>()?;
    introduce(&hosts, &binary, &shared)?;
    let outcome = install(&hosts, &shared).and_then(|()| {
        let status = hosts[0].command(&program)?.args(arguments).status()?;
        ensure!(status.success(), "{program} has ended with {status}");
        Ok(())
    });
    outcome.inspect_err(|_| containers.sandbox().keep_logs())
}

/// Shows a file or a directory at `to`, read-only. The sandbox unmounts it.
fn share(from: &Path, to: &Path) -> Result<()> {
    match from.is_dir() {
        true => fs::create_dir(to)?,
        false => fs::write(to, "")?,
    }
    let mut mount = Command::new("mount");
    mount
        .args(["--bind", "--read-only"])
        .args([from, to])
        .run()
        .map(drop)
}

/// Writes the hosts' addresses and certificates into the shared directory.
fn introduce(hosts: &[Container], binary: &Path, shared: &Path) -> Result<()> {
    let root = shared.join("ca");
    Command::new(binary)
        .args(["tls", "init"])
        .arg(&root)
        .run()?;
    let authority = Authority::adopt(binary, &root, shared.join("tls"))?;
    let mut lines = vec!["127.0.0.1 localhost\n".to_owned()];
    for host in hosts {
        let (name, address) = (host.name(), host.place().address());
        lines.push(format!("{address} {name}\n"));
        let roles: &[&str] = match name {
            CONTROL => &["controller", "operator", "cinder", "bridge"],
            _ => &["host", "nova"],
        };
        for role in roles {
            authority.issue(role, name, Some(address))?;
        }
    }
    Ok(fs::write(shared.join("hosts"), lines.concat())?)
}

fn install(hosts: &[Container], shared: &Path) -> Result<()> {
    hosts.iter().try_for_each(|host| {
        let mut command = host.command("python3")?;
        command.arg(shared.join("lab/cloud/install.py")).arg(shared);
        command.run().map(drop)
    })
}
