//! A stand-in for `virsh`, which keeps each host's domains as files and runs no guest.
//!
//! The URI is the path of a host's directory. In it, `hook` is the program that libvirt would run, and
//! each domain is a directory with some of these files:
//!
//! | file | meaning |
//! | --- | --- |
//! | `stored`, `live` | the domain's definition, and the XML that it runs with |
//! | `stamp` | the note that `virsh metadata` has put in the running domain |
//! | `autostart` | the domain is marked for autostart |
//! | `saved`, `snapshot` | the domain has saved its memory, or has a snapshot. An empty `saved` makes `destroy` save it |
//! | `file` | memory that libvirt does not manage, which `restore` loads |
//! | `connecting` | a migration has yet to reach its destination, and cannot be aborted |
//! | `stopped` | a migration has left the guest paused |
//! | `ended` | why the domain's latest hypervisor has ended |
//! | `locked` | a command waits for the guest's requests, and libvirt answers no question about its jobs |
//! | `suspended` | an operator has paused the guest, or it has arrived paused |
//! | `incoming`, `outgoing` | a migration is under way |
//!
//! A test steers the migrations from a host with files in the host's directory. While `stall` exists they do
//! not end. With `fail` they fail. With `lose-reply` the domain runs on both hosts afterwards, and they fail.
//! With `break-tunnel` the destination of one that fails goes on waiting for memory.
//! With `crash` they end the source's guest, and libvirt then restarts before it has removed that domain.
//! With `no-release` the hook is not told that a hypervisor has ended, and with `no-reason` it is not told why.
//! With `truncated` saved memory fails to load.
//! With `one-at-a-time` each command waits for the last, as libvirt answers nothing about a domain during its hook.
//! While `stall-early` exists they do not reach the destination.
//! While `down` exists, every new command fails.
//! While `hang` exists, a host without active domains answers no other host, and notes their calls in `called`.
//! The arguments of each migration are appended to `migrations`. Each domain's log is in `logs`.

use std::fs;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode, Stdio};
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};

fn main() -> ExitCode {
    match run(&Vec::from_iter(std::env::args())) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

fn run(args: &[String]) -> Result<()> {
    let after = |flag| {
        let place = args.iter().position(|arg| arg == flag)?;
        Some(&args[place + 1..])
    };
    let has = |flag| after(flag).is_some();
    let Some([host, command, ..]) = after("--connect") else {
        bail!("give --connect and a command");
    };
    let host = Path::new(host);
    ensure!(!host.join("down").exists(), "failed to connect");
    // A host's own service lists its active domains only if it has any.
    if command == "list" && !has("--all") {
        answer_peer(host)?;
    }
    let lock = fs::File::open(host.join("one-at-a-time"));
    lock.iter().try_for_each(fs::File::lock)?;
    if command == "list" {
        let filters = [
            ("--autostart", "autostart"),
            ("--persistent", "stored"),
            ("--with-managed-save", "saved"),
        ];
        return list(
            host,
            &has,
            filters
                .into_iter()
                .find(|(flag, _)| has(flag))
                .map(|it| it.1),
        );
    } else if command == "define" {
        let xml = io::read_to_string(io::stdin())?;
        let name = xml.split(['<', '>']).skip_while(|it| *it != "name").nth(1);
        return Domain::on(host, name.context("it has no name")?).put("stored", &xml);
    }
    let wanted = &after("--domain").context("give --domain")?[0];
    let domain = (domains(host)?.into_iter()).find(|domain| domain.uuid() == *wanted);
    let domain = domain.unwrap_or_else(|| Domain::on(host, wanted));
    ensure!(domain.exists(), "failed to get domain '{}'", domain.name);
    match command.as_str() {
        "dumpxml" if has("--inactive") && domain.has("stored") => {
            print!("{}", domain.get("stored")?)
        }
        "dumpxml" => print!("{}", domain.running().or_else(|_| domain.get("stored"))?),
        "metadata" if !domain.has("live") => bail!("domain is not running"),
        "metadata" => domain.put("stamp", &after("--set").context("give --set")?[0])?,
        "domstate"
            if domain.has("stopped") || (domain.has("incoming") && domain.has("stranded")) =>
        {
            println!("paused (migrating)")
        }
        "suspend" => domain.put("suspended", "")?,
        "resume" => {
            domain.remove("stopped");
            domain.remove("suspended");
        }
        "domstate" if !domain.has("live") => {
            let reason = domain.get("ended");
            println!("shut off ({})", reason.as_deref().unwrap_or("unknown"));
        }
        "domstate" => println!("{}", domain.state()),
        "domjobinfo" if domain.has("locked") => bail!("cannot acquire state change lock"),
        "domjobinfo" if domain.has("incoming") => bail!("statistics are only on the source"),
        "domjobinfo" if domain.has("outgoing") => {
            println!("Job type: Unbounded\nOperation: Outgoing migration\nData remaining: 1 MiB");
        }
        "domjobinfo" => println!("Job type: None"),
        "domjobabort" if domain.has("connecting") => {}
        "domjobabort" => domain.remove("outgoing"),
        "autostart" if has("--disable") => domain.remove("autostart"),
        "autostart" => domain.put("autostart", "")?,
        "managedsave-remove" => domain.remove("saved"),
        "destroy" if domain.get("saved").is_ok_and(|xml| xml.is_empty()) => {
            domain.put("saved", &domain.running()?)?;
            domain.stop("saved")?;
        }
        "destroy" if domain.has("stranded") => {
            domain.stop("destroyed")?;
            domain.remove("incoming");
            domain.remove("stranded");
        }
        "destroy" => domain.stop("destroyed")?,
        "undefine" if domain.has("snapshot") && !has("--snapshots-metadata") => {
            bail!("cannot delete inactive domain with 1 snapshots")
        }
        "undefine" => domain.undefine(),
        "start" if domain.has("saved") => {
            let saved = Some(domain.get("saved")?).filter(|xml| !xml.is_empty());
            let xml = saved.map_or_else(|| domain.get("stored"), Ok)?;
            // libvirt 11.3 takes a failure of this hook for a success, and so discards the memory.
            if let Ok(edited) = domain.edit("restore", &xml) {
                domain.start(&edited)?;
            }
            domain.remove("saved");
        }
        "restore" => domain.start(&domain.edit("restore", &domain.get("file")?)?)?,
        "start" => domain.start(&domain.get("stored")?)?,
        "migrate" => {
            let log = fs::File::options()
                .create(true)
                .append(true)
                .open(host.join("migrations"));
            log?.write_all(format!("{}\n", args.join(" ")).as_bytes())?;
            let there = Path::new(&after("--desturi").context("give --desturi")?[0]);
            let copy = Domain::on(there, &domain.name);
            let stored = has("--persistent")
                .then(|| domain.get("stored"))
                .transpose()?;
            // libvirt reads the XML first, and then looks whether the guest is paused.
            let xml = domain.running();
            let is_paused = domain.has("live") && (has("--suspend") || domain.has("suspended"));
            let define = |stored: &Option<String>| {
                if is_paused {
                    copy.put("suspended", "")?;
                }
                stored.iter().try_for_each(|xml| copy.put("stored", xml))
            };
            match has("--offline") {
                true => define(&Some(copy.edit("migrate", &domain.get("stored")?)?))?,
                false => migrate_live(&domain, &copy, &xml?, || define(&stored))?,
            }
            domain.stop("migrated")?;
            if domain.host.join("crash").exists() {
                domain.remove("ended");
                domain.remove("outgoing");
                bail!("End of file while reading data");
            }
            if has("--undefinesource") {
                domain.undefine();
            }
            domain.remove("outgoing");
        }
        other => bail!("unknown command '{other}'"),
    }
    Ok(())
}

/// Waits for as long as `host` hangs.
fn answer_peer(host: &Path) -> Result<()> {
    while host.join("hang").exists() {
        fs::write(host.join("called"), "")?;
        sleep(Duration::from_millis(20));
    }
    Ok(())
}

fn domains(host: &Path) -> Result<Vec<Domain>> {
    let mut domains = Vec::new();
    for entry in fs::read_dir(host)? {
        domains.push(Domain::on(host, &entry?.file_name().to_string_lossy()));
    }
    domains.retain(Domain::exists);
    Ok(domains)
}

/// Prints the domains that have the file `filter`, in the form that the flags ask for.
fn list(host: &Path, has: &dyn Fn(&'static str) -> bool, filter: Option<&str>) -> Result<()> {
    for domain in domains(host)? {
        let (name, state) = (&domain.name, domain.state());
        let id = (state != "shut off").then(|| domain.number().to_string());
        if filter.is_some_and(|file| !domain.has(file)) || (id.is_none() && !has("--all")) {
            continue;
        }
        let id = id.as_deref().unwrap_or("-");
        match (has("--uuid"), has("--name")) {
            (true, _) => println!("{} {id} {name}", domain.uuid()),
            (false, true) => println!("{name}"),
            (false, false) => println!(" {id}   {name}   {state}"),
        }
    }
    Ok(())
}

/// Makes `copy` run, and calls `define` before that shows. The caller ends `domain` and its job.
fn migrate_live(
    domain: &Domain,
    copy: &Domain,
    xml: &str,
    define: impl Fn() -> Result<()>,
) -> Result<()> {
    ensure!(
        !copy.has("live"),
        "domain is already active at the destination"
    );
    // libvirt lets a domain have one job at a time.
    let job = fs::File::create_new(domain.path("outgoing"));
    job.context("cannot acquire state change lock")?;
    let (mut is_received, mut has_started) = (false, false);
    let mut send = || {
        domain.put("connecting", "")?;
        answer_peer(&copy.host)?;
        domain.remove("connecting");
        while domain.host.join("stall-early").exists() {
            sleep(Duration::from_millis(20));
        }
        let edited = copy.edit("migrate", xml)?;
        // Another migration may have come during that hook. libvirt then refuses this one, and spares that domain.
        ensure!(!copy.has("live"), "domain is already active");
        copy.put("incoming", "")?;
        is_received = true;
        copy.start(&edited)?;
        has_started = true;
        while domain.host.join("stall").exists() && domain.has("outgoing") {
            sleep(Duration::from_millis(20));
        }
        ensure!(
            domain.has("outgoing"),
            "operation aborted: canceled by client"
        );
        ensure!(!domain.host.join("fail").exists(), "the link has broken");
        define()
    };
    let sent = send();
    // The end of a tunnel does not reach the destination's hypervisor.
    if is_received && domain.host.join("break-tunnel").exists() {
        copy.put("stranded", "")?;
    } else if is_received {
        if sent.is_err() && has_started && copy.has("incoming") {
            copy.remove("live");
        }
        copy.remove("incoming");
    }
    let outcome = sent.and_then(|()| match domain.host.join("lose-reply").exists() {
        true => bail!("End of file while reading data"),
        false => Ok(()),
    });
    outcome.inspect_err(|_| domain.remove("outgoing"))
}

struct Domain {
    host: PathBuf,
    name: String,
}

impl Domain {
    fn on(host: &Path, name: &str) -> Self {
        Self {
            host: host.to_owned(),
            name: name.to_owned(),
        }
    }

    /// A number that depends only on the domain's name. It is its id, and the end of its UUID.
    fn number(&self) -> u64 {
        let mut hasher = DefaultHasher::new();
        self.name.hash(&mut hasher);
        hasher.finish() >> 16
    }

    fn uuid(&self) -> String {
        format!("00000000-0000-0000-0000-{:012x}", self.number())
    }

    fn path(&self, file: &str) -> PathBuf {
        self.host.join(&self.name).join(file)
    }

    fn has(&self, file: &str) -> bool {
        self.path(file).exists()
    }

    fn exists(&self) -> bool {
        self.has("live") || self.has("stored")
    }

    fn get(&self, file: &str) -> Result<String> {
        Ok(fs::read_to_string(self.path(file))?)
    }

    fn put(&self, file: &str, text: &str) -> Result<()> {
        fs::create_dir_all(self.path(""))?;
        let draft = self.path(&std::process::id().to_string());
        fs::write(&draft, text)?;
        Ok(fs::rename(draft, self.path(file))?)
    }

    fn remove(&self, file: &str) {
        let _absent = fs::remove_file(self.path(file));
    }

    fn undefine(&self) {
        self.remove("stored");
        self.remove("autostart");
    }

    fn state(&self) -> &str {
        match (
            self.has("incoming") || self.has("stopped") || self.has("suspended"),
            self.has("live"),
        ) {
            (true, true) => "paused",
            (_, true) => "running",
            (_, false) => "shut off",
        }
    }

    /// The XML of the running domain.
    fn running(&self) -> Result<String> {
        let xml = self.get("live")?;
        let Ok(stamp) = self.get("stamp") else {
            return Ok(xml);
        };
        let stamp = stamp.replacen("<runs>", "<runs xmlns='urn:tidewater:runs'>", 1);
        let rest = xml.split_once("</metadata>").or(xml.split_once("<domain>"));
        Ok(format!(
            "<domain><metadata>{stamp}</metadata>{}",
            rest.context("no domain")?.1
        ))
    }

    fn start(&self, xml: &str) -> Result<()> {
        ensure!(!self.has("live"), "Domain is already active");
        let begin = || {
            self.run_hook("prepare", "-", xml)?;
            self.log("starting up")?;
            let is_truncated = self.has("saved") && self.host.join("truncated").exists();
            ensure!(!is_truncated, "load of migration failed");
            self.run_hook("started", "-", xml)
        };
        if let Err(refusal) = begin() {
            self.log("shutting down, reason=failed")?;
            if self.exists() {
                self.put("ended", "failed")?;
            }
            self.release("failed", xml);
            return Err(refusal);
        }
        self.remove("stamp");
        self.put("live", xml)
    }

    fn stop(&self, reason: &str) -> Result<()> {
        if let Ok(xml) = self.running() {
            self.log(&format!("shutting down, reason={reason}"))?;
            self.put("ended", reason)?;
            self.release(reason, &xml);
            self.remove("live");
            self.remove("suspended");
        }
        Ok(())
    }

    fn release(&self, reason: &str, xml: &str) {
        let is_on = |switch| self.host.join(switch).exists();
        if !is_on("crash") && !is_on("no-release") {
            let reason = if is_on("no-reason") { "-" } else { reason };
            let _ignored = self.run_hook("release", reason, xml);
        }
    }

    /// Returns `xml` as the hook of a migration or a restore wants it.
    fn edit(&self, operation: &str, xml: &str) -> Result<String> {
        let edited = self.run_hook(operation, "-", xml)?;
        Ok(if edited.is_empty() { xml } else { &edited }.to_owned())
    }

    fn log(&self, event: &str) -> Result<()> {
        let directory = self.host.join("logs");
        fs::create_dir_all(&directory)?;
        let path = directory.join(format!("{}.log", self.name));
        let mut log = fs::File::options().create(true).append(true).open(path)?;
        Ok(log.write_all(format!("2027-01-05 00:00:00.000+0000: {event}\n").as_bytes())?)
    }

    fn run_hook(&self, operation: &str, extra: &str, xml: &str) -> Result<String> {
        let mut hook = Command::new("sh")
            .arg(self.host.join("hook"))
            .args([&self.name, operation, "begin", extra])
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .spawn()?;
        (hook.stdin.take().context("no stdin")?).write_all(xml.as_bytes())?;
        let output = hook.wait_with_output()?;
        let message = String::from_utf8_lossy(&output.stderr);
        ensure!(
            output.status.success(),
            "Hook script execution failed: {message}"
        );
        Ok(String::from_utf8(output.stdout)?)
    }
}
