//! Ends a migration that libvirt cannot abort, because it is still connecting to a libvirtd that hangs.
//!
//! That connection has no time limit until it has been opened. Over ssh it is a process of its own, and libvirt
//! gives the migration up when that process ends. Over TCP or TLS it is one of libvirtd's sockets, which root can shut down.

use std::fs;
use std::net::{Shutdown, TcpStream};
use std::path::PathBuf;

use rustix::process::{
    Pid, PidfdFlags, PidfdGetfdFlags, Signal, kill_process, pidfd_getfd, pidfd_open,
};

/// The programs that carry out a migration.
const DAEMONS: [&str; 2] = ["libvirtd", "virtqemud"];
/// libvirt's usual ports.
const TCP_PORT: u16 = 16509;
const TLS_PORT: u16 = 16514;

/// The ssh process of one migration. libvirt passes a URI's unknown parameters on in ssh's arguments, and the
/// destination ignores them, so one of those tells the process from all others.
pub(super) struct Tunnel(String);

impl Tunnel {
    /// The tunnel of a migration of `vm`, which a later run of the service finds too.
    pub(super) fn of(vm: &str) -> Self {
        let name = String::from_iter(vm.bytes().map(|byte| format!("{byte:02x}")));
        Self(format!("tidewater={name}z"))
    }

    /// The URI with which the migration is to reach `peer`.
    pub(super) fn uri(&self, peer: &str) -> String {
        match (peer.contains("+ssh://"), peer.contains('?')) {
            (false, _) => peer.to_owned(),
            (true, false) => format!("{peer}?{}", self.0),
            (true, true) => format!("{peer}&{}", self.0),
        }
    }

    /// Kills the process, if there is one.
    pub(super) fn close(&self) {
        for (id, directory) in processes(&["ssh"]) {
            let line = fs::read(directory.join("cmdline")).unwrap_or_default();
            if String::from_utf8_lossy(&line).contains(&self.0) {
                let killed = kill_process(id, Signal::KILL);
                tracing::warn!(
                    ?killed,
                    "ending the connection of a migration that cannot be aborted"
                );
            }
        }
    }
}

/// The processes that run one of these programs, each with its directory in `/proc`.
fn processes(programs: &[&str]) -> impl Iterator<Item = (Pid, PathBuf)> {
    let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
    entries.filter_map(|entry| {
        let id = Pid::from_raw(entry.file_name().to_str()?.parse().ok()?)?;
        let line = fs::read(entry.path().join("cmdline")).ok()?;
        let line = String::from_utf8_lossy(&line);
        let program = line.split('\0').next()?.rsplit('/').next()?;
        programs.contains(&program).then(|| (id, entry.path()))
    })
}

/// The connections that this host's libvirt has made directly to those of other hosts. Nothing says which migration
/// each belongs to.
pub(super) struct DirectConnections(Vec<TcpStream>);

impl DirectConnections {
    /// Finds those that go to the port of `peer_uri`. There are none if that uses another transport.
    pub(super) fn find(peer_uri: &str) -> Self {
        let Some(port) = direct_port(peer_uri) else {
            return Self(Vec::new());
        };
        let sockets = processes(&DAEMONS).flat_map(|(id, directory)| {
            let process = pidfd_open(id, PidfdFlags::empty()).ok();
            let entries = fs::read_dir(directory.join("fd")).into_iter().flatten();
            entries.flatten().filter_map(move |entry| {
                let target = fs::read_link(entry.path()).ok()?;
                target.to_str()?.strip_prefix("socket:")?;
                let number = entry.file_name().to_str()?.parse().ok()?;
                let copy = pidfd_getfd(process.as_ref()?, number, PidfdGetfdFlags::empty());
                let warn =
                    |error: &_| tracing::warn!(%error, "cannot look at a socket of libvirt's");
                copy.inspect_err(warn).ok().map(TcpStream::from)
            })
        });
        let goes_to_libvirt = |it: &TcpStream| it.peer_addr().is_ok_and(|to| to.port() == port);
        Self(sockets.filter(goes_to_libvirt).collect())
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn close(self) {
        for socket in self.0 {
            let (peer, closed) = (socket.peer_addr(), socket.shutdown(Shutdown::Both));
            tracing::warn!(
                ?peer,
                ?closed,
                "ending a connection of libvirt's, for a migration that cannot be aborted"
            );
        }
    }
}

fn direct_port(uri: &str) -> Option<u16> {
    let (scheme, rest) = uri.split_once("://")?;
    let usual = match scheme {
        "qemu+tcp" => TCP_PORT,
        "qemu+tls" | "qemu" => TLS_PORT,
        _ => return None,
    };
    let named = rest.split('/').next()?.rsplit_once(':');
    Some(
        named
            .and_then(|(_, port)| port.parse().ok())
            .unwrap_or(usual),
    )
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::CommandExt;
    use std::process::{Command, Stdio};

    use super::*;

    #[test]
    fn only_libvirts_connections_to_the_port_of_its_peers_are_ended() {
        let [(port, mut daemons, mut ended), (_, mut others, mut kept)] = [(); 2].map(|()| {
            let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
            let address = listener.local_addr().unwrap();
            let socket = std::os::fd::OwnedFd::from(TcpStream::connect(address).unwrap());
            let mut command = Command::new("sh");
            command
                .arg0("/usr/sbin/libvirtd")
                .args(["-c", "echo >&0; read line"]);
            let process = command.stdin(socket).spawn().unwrap();
            let mut far_end = listener.accept().unwrap().0;
            std::io::Read::read_exact(&mut far_end, &mut [0]).unwrap();
            (address.port(), process, far_end)
        });
        assert!(DirectConnections::find(&format!("qemu+ssh://birch:{port}/system")).is_empty());
        let found = DirectConnections::find(&format!("qemu+tls://birch:{port}/system"));
        assert!(!found.is_empty());
        found.close();
        assert_eq!(std::io::Read::read(&mut ended, &mut [0]).unwrap(), 0);
        std::io::Write::write_all(&mut kept, b"\n").unwrap();
        assert!(!daemons.wait().unwrap().success() && others.wait().unwrap().success());
    }

    #[test]
    fn only_the_ssh_of_that_migration_is_ended() {
        let vm = format!("web{}", fastrand::u64(..));
        let (ours, other) = (Tunnel::of(&vm), Tunnel::of(&format!("{vm}2")));
        let processes = [("/usr/bin/ssh", &ours), ("ssh", &other), ("virsh", &ours)];
        let processes = processes.map(|(program, tunnel)| {
            let uri = tunnel.uri("qemu+ssh://birch/system");
            let mut command = Command::new("sh");
            command
                .arg0(program)
                .args(["-c", "echo; read line; true", &uri]);
            let mut process = command
                .stdin(Stdio::piped())
                .stdout(Stdio::piped())
                .spawn()
                .unwrap();
            std::io::Read::read_exact(process.stdout.as_mut().unwrap(), &mut [0]).unwrap();
            process
        });
        ours.close();
        let have_lived = processes.map(|mut process| process.wait().unwrap().success());
        assert_eq!(have_lived, [false, true, true]);
    }
}
