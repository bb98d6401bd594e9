//! Runs `virsh`, and reads what it prints.
//!
//! The command line is used in place of libvirt's C library, so that the one executable also runs on hosts
//! without libvirt, and works with every version of it.
//!
//! Callers know a domain by its name, but `virsh` is only ever given its UUID. It would take a name that is a
//! number for the id of another domain.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use tidewater_api::libvirt::{DomainState, Identity};
use tokio::io::AsyncWriteExt;
use tokio::process::{Child, Command};
use tokio::time::timeout;

use crate::xml::DomainXml;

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
    program: PathBuf,
    uri: String,
    /// A name, and the UUID of the only domain that it may stand for. Any other of that name is hidden.
    subject: Option<(String, Option<String>)>,
}

/// One line of `virsh list`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Listed {
    pub uuid: String,
    /// The number that libvirt gives the domain each time that it starts.
    pub id: Option<u64>,
    pub state: DomainState,
}

impl Virsh {
    pub(crate) fn new(program: PathBuf, uri: String) -> Self {
        let subject = None;
        Self {
            program,
            uri,
            subject,
        }
    }

    /// A view of libvirt in which `vm` is the domain with this `uuid`, or is absent.
    pub(crate) fn about(&self, vm: &str, uuid: Option<&str>) -> Self {
        Self {
            subject: Some((vm.to_owned(), uuid.map(str::to_owned))),
            ..self.clone()
        }
    }

    /// A view of libvirt in which `vm` is the domain that has this `identity`, and never a namesake.
    pub(crate) async fn recognise(
        &self,
        vm: &str,
        identity: &Identity,
        vhost_dir: &Path,
    ) -> Outcome<Self> {
        let expected = self.about(vm, identity.uuid.as_deref());
        let Some(Listed { uuid, .. }) = self.listing(&[]).await?.remove(vm) else {
            // The domain may be about to arrive, or to be defined.
            return Ok(if identity.uuid.is_some() {
                expected
            } else {
                self.clone()
            });
        };
        let found = self.about(vm, Some(&uuid));
        let disks = match found.definition(vm).await {
            Ok(text) => DomainXml::parse(&text, vhost_dir)?.disk_names(),
            Err(_) if identity.uuid.as_ref() == Some(&uuid) => Vec::new(),
            Err(_) if found.state(vm).await?.is_none() => return Ok(expected),
            Err(error) => return Err(error),
        };
        Ok(match identity.matches(Some(&uuid), &disks) {
            true => found,
            false if identity.uuid == Some(uuid) => self.about(vm, None),
            false => expected,
        })
    }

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
    /// The name that follows `--domain` is replaced by that domain's UUID.
    pub(crate) async fn run_for_long(&self, args: &[&str], input: &str) -> Outcome {
        let Some(flag) = args.iter().position(|arg| *arg == "--domain") else {
            return self.execute(args, input).await;
        };
        let uuid = self.uuid_of(args[flag + 1]).await?;
        let mut args = args.to_vec();
        args[flag + 1] = &uuid;
        self.execute(&args, input).await
    }

    async fn uuid_of(&self, vm: &str) -> Outcome {
        let uuid = match &self.subject {
            Some((name, uuid)) if name == vm => uuid.clone(),
            _ => self.listing(&[]).await?.remove(vm).map(|it| it.uuid),
        };
        uuid.ok_or_else(|| format!("libvirt does not have the domain {vm}"))
    }

    /// Starts `virsh COMMAND --domain VM OPTIONS`, whose output the caller reads as it comes. Dropping the result kills it.
    pub(crate) async fn follow(&self, vm: &str, command: &str, options: &[&str]) -> Outcome<Child> {
        let uuid = self.uuid_of(vm).await?;
        self.spawn(&[&[command, "--domain", &uuid], options].concat())
    }

    fn cannot_run(&self, error: &std::io::Error) -> String {
        format!("cannot run {}: {error}", self.program.display())
    }

    fn spawn(&self, args: &[&str]) -> Outcome<Child> {
        Command::new(&self.program)
            .args(["--quiet", "--connect", &self.uri])
            .args(args)
            .env("LC_ALL", "C")
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .kill_on_drop(true)
            .spawn()
            .map_err(|error| self.cannot_run(&error))
    }

    async fn execute(&self, args: &[&str], input: &str) -> Outcome {
        let mut child = self.spawn(args)?;
        let mut stdin = child.stdin.take().expect("stdin is a pipe");
        // A command that does not read its input has failed, and its own error says why.
        let feed = async move { stdin.write_all(input.as_bytes()).await };
        let (_, output) = tokio::join!(feed, child.wait_with_output());
        let output = output.map_err(|error| self.cannot_run(&error))?;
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
        // Only the table has the states, and it garbles some names. So the two are joined by their ids.
        loop {
            let mut domains = self.listing(&[]).await?;
            if domains.values().all(|listed| listed.id.is_none()) {
                return Ok(domains);
            }
            let table = self.run(&["list"]).await?;
            let states = BTreeMap::from_iter(table.lines().filter_map(parse_row));
            let mut ids = domains.values().filter_map(|listed| listed.id);
            // Otherwise a domain has stopped in between, and may have gone or started again.
            if ids.all(|id| states.contains_key(&id)) {
                for listed in domains.values_mut() {
                    listed.state = listed.id.map_or(listed.state, |id| states[&id]);
                }
                return Ok(domains);
            }
        }
    }

    /// The domains that pass the `filters` of `virsh list`. Those that are paused are shown as running.
    async fn listing(&self, filters: &[&str]) -> Outcome<BTreeMap<String, Listed>> {
        let args = [&["list", "--all", "--uuid", "--id", "--name"], filters].concat();
        let lines = timeout(ANSWER_TIMEOUT, self.execute(&args, "")).await;
        let lines =
            lines.map_err(|_| format!("`virsh list` got no answer in {ANSWER_TIMEOUT:?}"))??;
        let mut domains = BTreeMap::from_iter(lines.lines().filter_map(parse_line));
        if domains.is_empty() && !lines.trim().is_empty() {
            return Err(format!(
                "virsh listed {:?}",
                lines.lines().next().unwrap_or_default()
            ));
        }
        if let Some((vm, uuid)) = &self.subject {
            domains.retain(|name, listed| name != vm || uuid.as_ref() == Some(&listed.uuid));
        }
        Ok(domains)
    }

    /// The state of one domain, or `None` if there is no such domain.
    pub(crate) async fn state(&self, vm: &str) -> Outcome<Option<DomainState>> {
        Ok(self.list().await?.get(vm).map(|listed| listed.state))
    }

    /// The names of the domains that pass a `filter` of `virsh list`, such as `--autostart`.
    pub(crate) async fn names(&self, filter: &str) -> Outcome<BTreeSet<String>> {
        Ok(self.listing(&[filter]).await?.into_keys().collect())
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
        // libvirt itself refuses to replace a namesake only if that has another UUID.
        if let Some((vm, None)) = &self.subject {
            return Err(format!("this host has another domain that is named {vm}"));
        }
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

/// Reads `UUID ID NAME`. The name may have spaces anywhere, and a domain that is shut off has no id.
fn parse_line(line: &str) -> Option<(String, Listed)> {
    let (uuid, rest) = line.split_once(' ')?;
    let (id, name) = rest.split_once(' ')?;
    let is_uuid = uuid.len() == 36 && uuid.chars().all(|c| c == '-' || c.is_ascii_hexdigit());
    let id = id.parse().ok();
    let state = id.map_or(DomainState::ShutOff, |_| DomainState::Running);
    let uuid = uuid.to_owned();
    is_uuid.then(|| (name.to_owned(), Listed { uuid, id, state }))
}

/// Reads the id and the state from ` ID  NAME  STATE`, which is the row of an active domain.
fn parse_row(line: &str) -> Option<(u64, DomainState)> {
    let (id, rest) = line.trim().split_once(' ')?;
    let state = match rest.ends_with("paused") {
        true => DomainState::Paused,
        false => DomainState::Running,
    };
    Some((id.parse().ok()?, state))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::survey::Survey;

    /// The domains are listed in the script.
    fn virsh() -> Virsh {
        let program = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/virsh.sh");
        Virsh::new(program.into(), "test:///".to_owned())
    }

    fn uuid(number: u8) -> String {
        format!("00000000-0000-0000-0000-00000000000{number}")
    }

    #[tokio::test]
    async fn a_name_that_is_a_number_is_not_taken_for_an_id() {
        let xml = virsh().definition("1").await.unwrap();
        assert!(xml.contains("<name>1</name>"), "{xml}");
    }

    #[tokio::test]
    async fn no_single_domain_fails_a_survey() {
        let domains = Survey::default()
            .take(&virsh(), Path::new("/vhost"), &[], |_| false)
            .await
            .unwrap();
        assert_eq!(domains["büro"].state, DomainState::Paused);
        assert_eq!(domains["büro"].disks, ["disk3".parse().unwrap()]);
        assert!(domains["broken"].is_unread && domains["broken"].state.is_active());
    }

    #[tokio::test]
    async fn a_task_sees_the_domain_of_its_vm_and_no_namesake() {
        for (number, disk, is_own) in [
            (1, "disk1", true),
            (9, "disk1", true),
            (9, "disk9", false),
            (1, "disk9", false),
        ] {
            let identity = Identity {
                uuid: Some(uuid(number)),
                disks: vec![disk.parse().unwrap()],
                is_resident: false,
            };
            let view = virsh()
                .recognise("payroll", &identity, Path::new("/vhost"))
                .await
                .unwrap();
            assert_eq!(view.state("payroll").await.unwrap().is_some(), is_own);
            assert_eq!(view.definition("payroll").await.is_ok(), is_own);
        }
    }

    #[test]
    fn rows_are_read_whatever_the_name_and_the_state() {
        const UUID: &str = "6695eb01-f6a4-8304-79aa-97f2502e193f";
        for (id, name, text, state) in [
            (12, "web", "running", DomainState::Running),
            (3, "paused", "in shutdown", DomainState::Running),
            (4, "db ", "paused", DomainState::Paused),
        ] {
            assert_eq!(
                parse_row(&format!(" {id}   {name}   {text} ")),
                Some((id, state))
            );
            let (found, listed) = parse_line(&format!("{UUID} {id} {name}")).unwrap();
            assert_eq!((&*found, &*listed.uuid, listed.id), (name, UUID, Some(id)));
        }
        let (name, listed) = parse_line(&format!("{UUID} - my old vm")).unwrap();
        assert_eq!(
            (&*name, listed.id, listed.state),
            ("my old vm", None, DomainState::ShutOff)
        );
    }
}
