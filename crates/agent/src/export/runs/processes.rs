//! Names the process at the other end of a Unix socket, and tells when it has exited.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::LazyLock;

use rustix::io::Errno;
use rustix::process::{Pid, test_kill_process};
use tidewater_api::agent::this_boot;
use tidewater_ownership::Process;

/// The inode of the machine's own PID namespace, which the kernel fixes.
const FIRST_NAMESPACE: u64 = 0xefff_fffc;
/// The bit of [`BOOT`] which says that the agent runs in that namespace.
const SEES_ALL: u64 = 1;

static BOOT: LazyLock<u64> = LazyLock::new(|| {
    let namespace = fs::metadata("/proc/self/ns/pid").map(|it| it.ino());
    this_boot() & !SEES_ALL | u64::from(namespace.is_ok_and(|it| it == FIRST_NAMESPACE))
});

/// What the agent can see of the process that has an id now.
#[derive(Debug, PartialEq, Eq)]
enum Sight {
    /// It has run since this time, in clock ticks since the boot.
    Since(u64),
    Gone,
    Hidden,
}

fn look_at(pid: u32) -> Sight {
    let Some(id) = pid.try_into().ok().and_then(Pid::from_raw) else {
        return Sight::Hidden;
    };
    // The `/proc` of another namespace would describe a stranger.
    let own_id = std::process::id().to_string();
    let is_own_proc = fs::read_link("/proc/self").is_ok_and(|it| it == Path::new(&own_id));
    let stat = is_own_proc.then(|| fs::read(format!("/proc/{pid}/stat")).ok());
    match stat.flatten().and_then(|stat| parse(&stat)) {
        Some(sight) => sight,
        None if test_kill_process(id) == Err(Errno::SRCH) => Sight::Gone,
        None => Sight::Hidden,
    }
}

/// Reads a line of `/proc/PID/stat`. Its second field is the program's name, which may hold any bytes.
fn parse(stat: &[u8]) -> Option<Sight> {
    let rest = stat.rsplit(|byte| *byte == b')').next()?;
    let fields = Vec::from_iter(str::from_utf8(rest).ok()?.split_whitespace());
    let field = |number: usize| fields.get(number - 3).copied();
    let (state, threads, started) = (field(3)?, field(20)?, field(22)?);
    Some(match (state, threads) {
        ("Z" | "X", "0" | "1") => Sight::Gone,
        _ => Sight::Since(started.parse().ok()?),
    })
}

/// Returns the process that has connected with this id, unless it is hidden from the agent. One that has exited
/// may have left its connection to a child, so its run lasts as long as that connection.
pub(in crate::export) fn identify(pid: Option<u32>) -> Option<Process> {
    let (boot, pid) = (*BOOT, pid?);
    let started = match look_at(pid) {
        Sight::Since(started) => started,
        Sight::Gone => 0,
        Sight::Hidden => return None,
    };
    Some(Process::Local { boot, pid, started })
}

/// Whether `process` ran on this host before its last boot.
pub(super) fn is_of_earlier_boot(process: Process) -> bool {
    matches!(process, Process::Local { boot, .. } if boot | SEES_ALL != *BOOT | SEES_ALL)
}

/// Whether `process` is known to have exited. That is never known of a remote one.
pub(super) fn has_exited(process: Process) -> bool {
    let Process::Local { boot, pid, started } = process else {
        return false;
    };
    // An agent that has since been put into a container has only lost sight of the process.
    let is_in_sight = boot & SEES_ALL <= *BOOT & SEES_ALL;
    is_of_earlier_boot(process)
        || (is_in_sight && ![Sight::Since(started), Sight::Hidden].contains(&look_at(pid)))
}

/// Whether `process` has been running for longer than this agent.
pub(super) fn is_older_than_agent(process: Process) -> bool {
    matches!(
        (process, look_at(std::process::id())),
        (Process::Local { started, .. }, Sight::Since(own)) if started < own
    )
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use rustix::process::{WaitId, WaitIdOptions, waitid};

    use super::*;

    #[test]
    fn a_process_has_exited_before_it_is_reaped_and_is_not_the_next_with_its_id() {
        let mut child = Command::new("sleep").arg("600").spawn().unwrap();
        let process = identify(Some(child.id())).unwrap();
        assert!(!has_exited(process));
        let Process::Local { boot, pid, started } = process else {
            panic!("{process:?}");
        };
        for (boot, started) in [(boot, started + 1), (boot ^ 2, started)] {
            assert!(has_exited(Process::Local { boot, pid, started }));
        }

        child.kill().unwrap();
        let unreaped = WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
        waitid(WaitId::Pid(Pid::from_child(&child)), unreaped).unwrap();
        assert!(has_exited(process));
        child.wait().unwrap();
        assert!(has_exited(process));
    }

    #[test]
    fn a_programs_name_cannot_pass_for_other_fields() {
        let stat = b"7 (\xff) Z 1 (x) S 1 7 7 0 -1 0 0 0 0 0 0 0 0 0 20 0 4 0 123 0 0";
        assert_eq!(parse(stat), Some(Sight::Since(123)));
    }

    #[test]
    fn a_process_of_another_namespace_has_no_name() {
        assert_eq!(identify(Some(0)), None);
    }
}
