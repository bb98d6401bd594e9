//! Runs `virsh`, and reads what it prints.
//!
//! The command line is used in place of libvirt's C library, so that the one executable also runs on hosts
//! without libvirt, and works with every version of it.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use tidewater_api::libvirt::DomainState;
use tokio::io::AsyncWriteExt;
use tokio::process::Command;
use tokio::time::timeout;

/// How long a question may take. libvirt answers none about a domain while that domain's hook runs, so this
/// outlasts the hook.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(20);
/// The longest error that is passed on. Errors are stored in the registry.
const ERROR_CHARS_MAX: usize = 600;

/// What a command printed, or why it failed, in words for an operator.
pub(crate) type Outcome<T = String> = Result<T, String>;

/// The way to one host's libvirt.
#[derive(Clone, Debug)]
pub(crate) struct Virsh {
    pub program: PathBuf,
    pub uri: String,
}

/// One line of `virsh list`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Listed {
    /// The number that libvirt gives the domain each time that it starts.
    pub id: Option<u64>,
    pub state: DomainState,
}

impl Virsh {
    /// Runs a command that should end soon.
    pub(crate) async fn run(&self, args: &[&str]) -> Outcome {
        self.run_with_input(args, "").await
    }

    /// Like [`Virsh::run`], with `input` on the command's stdin.
    pub(crate) async fn run_with_input(&self, args: &[&str], input: &str) -> Outcome {
        let outcome = timeout(ANSWER_TIMEOUT, self.run_for_long(args, input)).await;
        outcome.map_err(|_| format!("`virsh {}` got no answer in {ANSWER_TIMEOUT:?}", args[0]))?
    }

    /// Runs a command for as long as it takes. Dropping the future kills the command.
    pub(crate) async fn run_for_long(&self, args: &[&str], input: &str) -> Outcome {
        let cannot_run = |error| format!("cannot run {}: {error}", self.program.display());
        let mut child = Command::new(&self.program)
            .args(["--quiet", "--connect", &self.uri])
            .args(args)
            .env("LC_ALL", "C")
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .kill_on_drop(true)
            .spawn()
            .map_err(cannot_run)?;
        let mut stdin = child.stdin.take().expect("stdin is a pipe");
        // A command that does not read its input has failed, and its own error says why.
        let feed = async move { stdin.write_all(input.as_bytes()).await };
        let (_, output) = tokio::join!(feed, child.wait_with_output());
        let output = output.map_err(cannot_run)?;
        if output.status.success() {
            return Ok(String::from_utf8_lossy(&output.stdout).into_owned());
        }
        let stderr = String::from_utf8_lossy(&output.stderr);
        let lines = stderr
            .lines()
            .map(|line| line.trim_start_matches("error: ").trim());
        let message = Vec::from_iter(lines.filter(|line| !line.is_empty())).join(": ");
        Err(match message.is_empty() {
            true => format!("`virsh {}` ended with {}", args[0], output.status),
            false => message.chars().take(ERROR_CHARS_MAX).collect(),
        })
    }

    /// Runs `virsh COMMAND --domain VM OPTIONS`.
    pub(crate) async fn on(&self, vm: &str, command: &str, options: &[&str]) -> Outcome {
        self.run(&[&[command, "--domain", vm], options].concat())
            .await
    }

    /// Every domain, by name.
    pub(crate) async fn list(&self) -> Outcome<BTreeMap<String, Listed>> {
        let table = self.run(&["list", "--all"]).await?;
        let lines = table.lines().filter(|line| !line.trim().is_empty());
        let parse = |line| parse_row(line).ok_or_else(|| format!("virsh listed {line:?}"));
        lines.map(parse).collect()
    }

    /// The state of one domain, or `None` if there is no such domain.
    pub(crate) async fn state(&self, vm: &str) -> Outcome<Option<DomainState>> {
        Ok(self.list().await?.get(vm).map(|listed| listed.state))
    }

    /// The names of the domains that pass a `filter` of `virsh list`, such as `--autostart`.
    pub(crate) async fn names(&self, filter: &str) -> Outcome<BTreeSet<String>> {
        let names = self.run(&["list", "--all", "--name", filter]).await?;
        Ok(names
            .lines()
            .filter(|name| !name.is_empty())
            .map(str::to_owned)
            .collect())
    }

    /// The stored XML of a domain, in a form that another host can define. It includes passwords, because a
    /// console would otherwise be open to anyone after a failover.
    pub(crate) async fn definition(&self, vm: &str) -> Outcome {
        (self.on(
            vm,
            "dumpxml",
            &["--inactive", "--migratable", "--security-info"],
        ))
        .await
    }

    /// Stores a domain's XML. A running domain changes only when it next boots.
    pub(crate) async fn define(&self, xml: &str) -> Outcome {
        self.run_with_input(&["define", "--file", "/dev/stdin"], xml)
            .await
    }

    /// Starts a domain. That takes as long as its memory takes to allocate.
    pub(crate) async fn start(&self, vm: &str) -> Outcome {
        self.run_for_long(&["start", "--domain", vm], "").await
    }
}

/// The value of one line of the `NAME: VALUE` lines that `virsh domjobinfo` prints.
pub(crate) fn field<'a>(text: &'a str, name: &str) -> Option<&'a str> {
    let mut fields = text.lines().filter_map(|line| line.split_once(':'));
    fields.find_map(|(found, value)| (found == name).then(|| value.trim()))
}

/// Reads ` ID  NAME  STATE`. Both a name and a state may have spaces in them.
fn parse_row(line: &str) -> Option<(String, Listed)> {
    let (id, rest) = line.trim().split_once(' ')?;
    let mut two_words = ["shut off", "in shutdown", "no state"].into_iter();
    let name = match two_words.find_map(|state| rest.strip_suffix(state)) {
        Some(name) => name,
        None => rest.rsplit_once(' ')?.0,
    };
    let id = id.parse().ok();
    let state = match id {
        None => DomainState::ShutOff,
        Some(_) if rest.ends_with("paused") => DomainState::Paused,
        Some(_) => DomainState::Running,
    };
    Some((name.trim().to_owned(), Listed { id, state }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_are_read_whatever_the_name_and_the_state() {
        for (line, name, id, state) in [
            (
                " 12   web        running",
                "web",
                Some(12),
                DomainState::Running,
            ),
            (
                " -    my old vm  shut off ",
                "my old vm",
                None,
                DomainState::ShutOff,
            ),
            (
                " 3    paused     in shutdown",
                "paused",
                Some(3),
                DomainState::Running,
            ),
            (
                " 4    db         paused",
                "db",
                Some(4),
                DomainState::Paused,
            ),
        ] {
            assert_eq!(
                parse_row(line),
                Some((name.to_owned(), Listed { id, state }))
            );
        }
    }
}
