//! The tasks of a migration, at its source and at its destination.
//!
//! The source's libvirt drives the migration itself (`--p2p`), so it goes on if this service dies. Nothing here
//! concludes where the machine runs. The controller does that, from the reports of both hosts.

use std::io;
use std::path::Path;
use std::pin::pin;
use std::time::Duration;

use tidewater_api::libvirt::{DomainState, PAST_THE_SWITCH, Task, ran_after};
use tidewater_ownership::HostName;
use tokio::time::{Instant, sleep, timeout};

use super::Run;
use crate::virsh::{Outcome, Virsh, field};
use crate::xml::DomainXml;

/// How often libvirt is asked whether a domain is still busy.
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// How often a migration's progress is read, and its reasons to stop are checked.
const WATCH_INTERVAL: Duration = Duration::from_secs(1);
/// A migrated guest's first read and first write wait for a controller. So a migration is aborted once none has
/// answered for this long, which outlasts an election, and the guest carries on where it is.
const SILENCE_MAX: Duration = Duration::from_secs(10);
/// A migration is aborted once it has had this long, plus the time to send the memory [`PASSES_MAX`] times.
/// By then libvirt has slowed the guest as far as it can. Both values are judgements.
const DURATION_MIN: Duration = Duration::from_secs(300);
const PASSES_MAX: u64 = 10;
/// The bytes per second that this limit assumes if the link's rate is not known.
const ASSUMED_RATE: u64 = 100_000_000;
/// How long the destination's libvirt may take to list its domains. It answers nobody while a hook runs, so
/// this outlasts the hook.
const PEER_TIMEOUT: Duration = Duration::from_secs(20);
/// Where libvirt keeps definitions and marks for autostart. It syncs neither directory.
const STORED_DIRECTORIES: [&str; 2] = ["/etc/libvirt/qemu", "/etc/libvirt/qemu/autostart"];

/// Migrates `vm` to the host `to`, whose address is `address`.
pub(super) async fn migrate(
    run: &Run,
    vm: &str,
    to: &HostName,
    address: &str,
    bytes_per_second: Option<u64>,
) -> Outcome {
    let (config, virsh) = (&run.service.config, &run.virsh);
    // An agent chooses its own address, and a URI's parameters can make libvirt run any command as root.
    if !address
        .chars()
        .all(|c| c.is_ascii_alphanumeric() || ".-:[]".contains(c))
    {
        return Err(format!("{address:?} is not an address"));
    }
    // An earlier run of the service may have begun this migration.
    run.unless_cancelled(await_idle(virsh, vm)).await?;
    let state = virsh
        .state(vm)
        .await?
        .ok_or("libvirt no longer has the domain")?;
    let xml = DomainXml::parse(&virsh.definition(vm).await?, &config.host.vhost_dir)?;

    let peer = (config.peer_uri.replace("{address}", address)).replace("{host}", to.as_str());
    run.unless_cancelled(expect_answer(&config.virsh, &peer, to))
        .await?;
    let data_uri = format!("tcp://{address}");
    let mib_per_second = bytes_per_second.map(|rate| (rate >> 20).max(1).to_string());
    let mut args = vec!["migrate", "--domain", vm, "--desturi", &peer, "--p2p"];
    if virsh.names("--persistent").await?.contains(vm) {
        args.extend(["--persistent", "--undefinesource"]);
    }
    if state == DomainState::ShutOff {
        expect_nothing_local(virsh, vm, &xml).await?;
        args.push("--offline");
    } else {
        args.extend(["--live", "--auto-converge", "--migrateuri", &data_uri]);
        args.extend(mib_per_second.iter().flat_map(|rate| ["--bandwidth", rate]));
        args.extend(config.migrate_options.iter().map(String::as_str));
    }
    let seconds_per_pass = xml.memory_bytes / bytes_per_second.unwrap_or(ASSUMED_RATE).max(1);
    let limit = DURATION_MIN + Duration::from_secs(seconds_per_pass.saturating_mul(PASSES_MAX));
    let outcome = supervise(run, vm, &args, limit).await;
    match outcome {
        Ok(_) => (run.service.outlived).send_modify(|tasks| _ = tasks.remove(vm)),
        Err(_) => note_if_running(run, vm).await,
    }
    outcome
}

/// Fails if the libvirt at the URI `peer` hangs. A migration cannot be aborted while it is connecting, and
/// would hold the domain for as long as that lasts. Any other failure is left for the migration to report.
async fn expect_answer(program: &Path, peer: &str, host: &HostName) -> Outcome<()> {
    let virsh = Virsh::new(program.to_owned(), peer.to_owned());
    let answer = timeout(PEER_TIMEOUT, virsh.run_for_long(&["list"], "")).await;
    (answer.map(drop)).map_err(|_| format!("libvirt on {host} gave no answer in {PEER_TIMEOUT:?}"))
}

/// Refuses a domain that is shut off, if it would lose something by migrating in that state.
async fn expect_nothing_local(virsh: &Virsh, vm: &str, xml: &DomainXml) -> Outcome<()> {
    let is_saved = virsh.names("--with-managed-save").await?.contains(vm);
    match is_saved.then_some("saved memory").or(xml.local_state) {
        Some(state) => Err(format!(
            "it is shut off, and has {state} on this host, which libvirt would leave behind. Start it \
             with `virsh start {vm}`"
        )),
        None => Ok(()),
    }
}

/// Runs the migration's command to its end, reports its progress, and aborts it if there is a reason to.
async fn supervise(run: &Run, vm: &str, args: &[&str], limit: Duration) -> Outcome {
    let virsh = &run.virsh;
    let started = Instant::now();
    let mut abort_reason = None;
    let mut command = pin!(virsh.run_for_long(args, ""));
    loop {
        let watch = async {
            sleep(WATCH_INTERVAL).await;
            if run.cancelled.is_cancelled() {
                abort_reason = Some("it was called off".to_owned());
            } else if run.service.silence() > SILENCE_MAX {
                abort_reason = Some("no controller could be reached".to_owned());
            } else if started.elapsed() > limit {
                abort_reason = Some(format!(
                    "the guest changed its memory too fast for {limit:?}"
                ));
            }
            if abort_reason.is_some() {
                // This fails if the migration has just ended or has yet to begin, and is then repeated.
                let _refused = virsh.on(vm, "domjobabort", &[]).await;
            } else if let Ok(job) = virsh.on(vm, "domjobinfo", &[]).await
                && let Some(left) = field(&job, "Data remaining")
            {
                run.show_progress(format!("{left} of memory left to send"));
            }
        };
        tokio::select! {
            outcome = &mut command => return outcome.map_err(|why| abort_reason.unwrap_or(why)),
            () = watch => {}
        }
    }
}

/// Waits until libvirt is neither starting `vm` nor migrating it, in either direction.
pub(super) async fn await_idle(virsh: &Virsh, vm: &str) -> Outcome<()> {
    // A question about the domain fails if that has just gone. The next listing shows whether it has.
    while virsh.state(vm).await?.is_some_and(DomainState::is_active) {
        if is_busy(virsh, vm).await == Ok(false) {
            break;
        }
        sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

/// Remembers that the guest of `vm` runs here although its migration has ended, if that is so. By the time a
/// controller can ask, the domain may have been destroyed and undefined, as it is after a success.
pub(super) async fn note_if_running(run: &Run, vm: &str) {
    if is_busy(&run.virsh, vm).await == Ok(false)
        && run.virsh.state(vm).await == Ok(Some(DomainState::Running))
    {
        (run.service.outlived).send_modify(|tasks| _ = tasks.insert(vm.to_owned(), run.id));
    }
}

/// Returns nothing if libvirt says that a migration has paused `vm`. Otherwise it returns [`ran_after`] if the
/// guest has outlived a migration, or else [`PAST_THE_SWITCH`].
pub(super) async fn judge_end(run: &Run, vm: &str) -> String {
    let outlived = run.service.outlived.borrow().get(vm).copied();
    match is_paused_by_migration(&run.virsh, vm).await {
        true => String::new(),
        false => outlived.map_or(PAST_THE_SWITCH.to_owned(), ran_after),
    }
}

/// Returns the domains that are migrating from this host and are stopped for the switch, one on each line.
pub(super) async fn list_paused(run: &Run) -> String {
    let tasks = run.service.orders.borrow().tasks.clone();
    let mut paused = Vec::new();
    for task in tasks.into_values() {
        if let Task::Migrate { vm, .. } | Task::AwaitIdle { vm } = task
            && is_paused_by_migration(&run.virsh, &vm).await
        {
            paused.push(vm);
        }
    }
    paused.join("\n")
}

async fn is_paused_by_migration(virsh: &Virsh, vm: &str) -> bool {
    let state = virsh.on(vm, "domstate", &["--reason"]).await;
    state.is_ok_and(|state| state.contains("(migrating)") || state.contains("(post-copy"))
}

async fn is_busy(virsh: &Virsh, vm: &str) -> Outcome<bool> {
    let state = virsh.on(vm, "domstate", &["--reason"]).await?;
    if state.contains("starting up") {
        return Ok(true);
    }
    // libvirt refuses this question at the destination of a migration that is under way.
    let job = virsh.on(vm, "domjobinfo", &[]).await?;
    let is_migration = field(&job, "Operation").is_none_or(|name| name.contains("migration"));
    Ok(field(&job, "Job type") != Some("None") && is_migration)
}

/// Waits for the end of a migration to this host, and marks the domain for autostart if it has come.
pub(super) async fn receive(virsh: &Virsh, vm: &str, autostart: bool) -> Outcome<()> {
    await_idle(virsh, vm).await?;
    keep(virsh, vm, autostart).await
}

/// Like [`receive`], once the other host has been detached. libvirt leaves a guest paused if it cannot tell
/// whether that runs elsewhere, and now it is known not to. A guest that an operator has paused stays so.
pub(super) async fn settle(virsh: &Virsh, vm: &str, autostart: bool) -> Outcome<()> {
    receive(virsh, vm, autostart).await?;
    if virsh.state(vm).await? == Some(DomainState::Paused)
        && (virsh.on(vm, "domstate", &["--reason"]).await?).contains("(migrating)")
    {
        virsh.on(vm, "resume", &[]).await?;
    }
    Ok(())
}

/// Makes the stored definition of `vm` outlast a power cut, if it has one, and marks it for `autostart`.
pub(super) async fn keep(virsh: &Virsh, vm: &str, autostart: bool) -> Outcome<()> {
    if !virsh.names("--persistent").await?.contains(vm) {
        return Ok(());
    }
    if autostart {
        virsh.on(vm, "autostart", &[]).await?;
    }
    for directory in STORED_DIRECTORIES {
        let synced = async { tokio::fs::File::open(directory).await?.sync_all().await };
        // The registry has the definition too, so the VM is not held up for this.
        if let Err(error) = synced.await
            && error.kind() != io::ErrorKind::NotFound
        {
            tracing::warn!(%error, directory, "cannot sync libvirt's definitions");
        }
    }
    Ok(())
}
