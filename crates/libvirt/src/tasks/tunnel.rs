//! Ends a migration that libvirt cannot abort, because it is still connecting to a libvirtd that hangs.
//!
//! That connection has no time limit until it has been opened. Over ssh it is a process of its own, and libvirt
//! gives the migration up when that process ends.

use std::fs;

use rustix::process::{Pid, Signal, kill_process};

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
        for process in fs::read_dir("/proc").into_iter().flatten().flatten() {
            let id = process.file_name().to_str().and_then(|it| it.parse().ok());
            let Some(id) = id.and_then(Pid::from_raw) else {
                continue;
            };
            let line = fs::read(process.path().join("cmdline")).unwrap_or_default();
            let line = String::from_utf8_lossy(&line);
            let program = line.split('\0').next().and_then(|it| it.rsplit('/').next());
            if program == Some("ssh") && line.contains(&self.0) {
                let killed = kill_process(id, Signal::KILL);
                tracing::warn!(
                    ?killed,
                    "ending the connection of a migration that cannot be aborted"
                );
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::CommandExt;
    use std::process::{Command, Stdio};

    use super::*;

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
