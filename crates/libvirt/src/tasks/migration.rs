//! The tasks of a migration, at its source and at its destination.
//!
//! The source's libvirt drives the migration itself (`--p2p`), so it goes on if this service dies. Nothing here
//! concludes where the machine runs. The controller does that, from what the source says of its guest's end.
//!
//! A source that does not hear of the migration's success resumes its guest. So a guest that runs is made to arrive
//! paused, and is resumed only once its source has ended.

use std::io;
use std::path::Path;
use std::pin::pin;
use std::time::Duration;

use tidewater_api::libvirt::{
    DomainState, MARKED, MIGRATED, PAST_THE_SWITCH, RESUMED, RUNNING, SUSPENDED, Task, UNMARKED,
};
use tidewater_ownership::HostName;
use tokio::time::{Instant, sleep, timeout};

use super::Run;
use super::pauses::{self, PauseWatch};
use super::tunnel::{DirectConnections, Tunnel};
use crate::deferred::Deferred;
use crate::transport::Transport;
use crate::virsh::{Listed, Outcome, Virsh, field};
use crate::xml::DomainXml;
use crate::{ends, handovers, lives, stamps};

/// How often libvirt is asked whether a domain is still busy.
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// How often a migration's progress is read, and its reasons to stop are checked.
const WATCH_INTERVAL: Duration = Duration::from_secs(1);
/// A migrated guest's requests wait for a controller to hand its disks over. So a migration is aborted once none has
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
/// How often a migration that has sent nothing is told to abort before its connection is closed. It is a judgement.
const ABORTS_MAX: u32 = 5;
/// Where libvirt keeps definitions and marks for autostart. It syncs neither directory.
const STORED_DIRECTORIES: [&str; 2] = [ends::DEFINITION_DIRECTORY, "/etc/libvirt/qemu/autostart"];
const DOMAIN_HAS_GONE: &str = "libvirt no longer has the domain";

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
    // This comes before the guest's state is read, so that no pause falls between the two.
    let pause_watch = PauseWatch::start(virsh, vm).await;
    run.unless_cancelled(await_stored_mark(run, vm)).await?;
    let stored = run
        .cancelled
        .run_until_cancelled(await_stored_state(run, vm));
    let is_held = stored.await.ok_or("it was called off")??;
    let Listed { state, uuid, .. } = (virsh.list().await?.remove(vm)).ok_or(DOMAIN_HAS_GONE)?;
    let xml = DomainXml::parse(&virsh.definition(vm).await?, &config.host.vhost_dir)?;

    let peer = (config.peer_uri.replace("{address}", address)).replace("{host}", to.as_str());
    run.unless_cancelled(expect_answer(&config.virsh, &peer, to))
        .await?;
    let destination = Virsh::new(config.virsh.clone(), peer.clone()).about(vm, Some(&uuid));
    let peer = Tunnel::of(vm).uri(&peer);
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
        args.extend(["--live", "--auto-converge"]);
        match run.service.transport.clone()? {
            Transport::Direct => args.extend(["--migrateuri", &data_uri]),
            Transport::Tunnelled => args.push("--tunnelled"),
        }
        args.extend(is_held.then_some("--suspend"));
        args.extend(mib_per_second.iter().flat_map(|rate| ["--bandwidth", rate]));
        args.extend(config.migrate_options.iter().map(String::as_str));
    }
    let seconds_per_pass = xml.memory_bytes / bytes_per_second.unwrap_or(ASSUMED_RATE).max(1);
    let limit = DURATION_MIN + Duration::from_secs(seconds_per_pass.saturating_mul(PASSES_MAX));
    let migration = supervise(run, vm, &args, limit);
    let own_pause = live_time(&config.migrate_options).map(|time| Instant::now() + time);
    let (output, is_suspended) = match is_held {
        true => pauses::watching(pause_watch, own_pause, migration).await?,
        false => (migration.await?, false),
    };
    if is_suspended {
        return Ok(SUSPENDED.to_owned());
    } else if !is_held {
        return Ok(output);
    }
    match destination.on(vm, "resume", &[]).await {
        Ok(_) => Ok(RESUMED.to_owned()),
        Err(error) => {
            tracing::warn!(
                vm,
                error,
                "cannot resume a guest that has migrated, so its new host will"
            );
            Ok(output)
        }
    }
}

/// The time after which virsh itself pauses a guest that migrates with these `options`.
fn live_time(options: &[String]) -> Option<Duration> {
    let mut words = options.iter().flat_map(|it| it.split('='));
    words.find(|it| *it == "--timeout")?;
    words.next()?.parse().ok().map(Duration::from_secs)
}

/// Waits until the registry knows whether the guest of `vm` runs. Returns whether it is to arrive paused, which it
/// may only if the registry will have it resumed should this service die.
async fn await_stored_state(run: &Run, vm: &str) -> Outcome<bool> {
    loop {
        let is_running = match run.virsh.state(vm).await?.ok_or(DOMAIN_HAS_GONE)? {
            DomainState::ShutOff => return Ok(false),
            DomainState::Running => true,
            // The reason says nothing, because libvirt gives a restored guest that of a migration.
            DomainState::Paused => false,
        };
        let stored = run.service.orders.borrow().running.get(vm).copied();
        if stored.is_none_or(|stored| stored == is_running) {
            run.show_progress(String::new());
            return Ok(stored == Some(true));
        }
        run.show_progress(if is_running { RUNNING } else { SUSPENDED }.to_owned());
        run.service.survey_due.notify_one();
        sleep(POLL_INTERVAL).await;
    }
}

/// Waits until the registry knows whether `vm` is marked for autostart. That may have changed since the last survey.
async fn await_stored_mark(run: &Run, vm: &str) -> Outcome<()> {
    loop {
        let is_marked = run.virsh.names("--autostart").await?.contains(vm);
        // A domain that has migrated or has lost its definition has no mark, which says nothing of the one that it had.
        if !run.virsh.names("--persistent").await?.contains(vm) {
            return Ok(());
        }
        let stored = run.service.orders.borrow().autostart.get(vm).copied();
        if stored.is_none_or(|stored| stored == is_marked) {
            run.show_progress(String::new());
            return Ok(());
        }
        run.show_progress(if is_marked { MARKED } else { UNMARKED }.to_owned());
        run.service.survey_due.notify_one();
        sleep(POLL_INTERVAL).await;
    }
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
    crate::mobility::tie_while_off(vm, xml, is_saved).map_or(Ok(()), Err)
}

/// Runs the migration's command to its end, reports its progress, and aborts it if there is a reason to.
async fn supervise(run: &Run, vm: &str, args: &[&str], limit: Duration) -> Outcome {
    let virsh = &run.virsh;
    let started = Instant::now();
    let mut abort_reason = None;
    let mut aborts = 0;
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
                aborts += 1;
                if aborts >= ABORTS_MAX {
                    disconnect_if_unstarted(run, vm).await;
                }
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

/// Ends the connection of an ordered migration that has sent nothing. One that has got further can be aborted,
/// and near its end the loss of its connection may leave the VM running twice.
async fn disconnect_if_unstarted(run: &Run, vm: &str) {
    let direct = DirectConnections::find(&run.service.config.peer_uri);
    if !is_unstarted(&run.virsh, vm).await {
        return;
    }
    Tunnel::of(vm).close();
    // Any of these may be another migration's, so they are left alone until none has started.
    let virsh = &run.service.virsh;
    if !direct.is_empty()
        && let Ok(domains) = virsh.list().await
    {
        for (other, _) in domains.iter().filter(|(_, it)| it.state.is_active()) {
            if !is_unstarted(virsh, other).await {
                return;
            }
        }
        direct.close();
    }
}

/// Whether `vm` is known to have no migration that has sent anything.
async fn is_unstarted(virsh: &Virsh, vm: &str) -> bool {
    let job = virsh.on(vm, "domjobinfo", &[]).await;
    job.is_ok_and(|job| field(&job, "Data processed").is_none())
        && !is_paused_by_migration(virsh, vm).await
}

/// Like [`await_idle`], but does not wait for ever for a migration that an earlier run of the service has
/// begun, and that has been called off.
pub(super) async fn await_end(run: &Run, vm: &str) -> Outcome<()> {
    let mut idle = pin!(await_idle(&run.virsh, vm));
    loop {
        if let Ok(outcome) = timeout(WATCH_INTERVAL * ABORTS_MAX, &mut idle).await {
            return outcome;
        }
        let is_its_order = |task: &Task| matches!(task, Task::Migrate { vm: it, .. } if it == vm);
        if !run.service.orders.borrow().tasks.values().any(is_its_order) {
            disconnect_if_unstarted(run, vm).await;
        }
    }
}

/// Waits until libvirt is neither starting `vm` nor migrating it, in either direction.
pub(super) async fn await_idle(virsh: &Virsh, vm: &str) -> Outcome<()> {
    await_no_job(virsh, vm, "migration").await
}

/// Waits until libvirt is neither starting `vm`, nor has a job for it whose name has `operation` in it.
async fn await_no_job(virsh: &Virsh, vm: &str, operation: &str) -> Outcome<()> {
    // A question about the domain fails if that has just gone. The next listing shows whether it has.
    while virsh.state(vm).await?.is_some_and(DomainState::is_active) {
        if is_busy(virsh, vm, operation).await == Ok(false) {
            break;
        }
        sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

/// Says whether libvirt has ended the guest of `vm` because its migration from this host succeeded.
///
/// A guest that has resumed, and whose domain was then removed, leaves the same list of domains as a success
/// does. So a success needs libvirt's own word, which does not depend on anybody having watched.
pub(super) async fn judge_end(run: &Run, vm: &str) -> Outcome {
    let (service, virsh) = (&run.service, &run.virsh);
    // The hook may have heard what the log has no room for.
    handovers::deliver(&service.config.host, &service.client, vm).await?;
    let shown = match virsh.state(vm).await? {
        Some(_) => Some(virsh.on(vm, "domstate", &["--reason"]).await?),
        None => None,
    };
    let has_migrated = match shown.filter(|state| !hides_end(state)) {
        Some(state) => state.trim() == "shut off (migrated)",
        None => ends::logged(&service.config.log_dir, &service.config.host.run_dir, vm) == MIGRATED,
    };
    Ok(if has_migrated {
        MIGRATED
    } else {
        PAST_THE_SWITCH
    }
    .to_owned())
}

/// Whether `state` may have replaced the reason for which the domain's last hypervisor ended. A restart of libvirt
/// does that, and so does an attempt to start the domain, even if the hook refuses it.
fn hides_end(state: &str) -> bool {
    let reasons = [
        "(unknown)",
        "(crashed)",
        "(daemon)",
        "(failed)",
        "(starting up)",
    ];
    reasons.iter().any(|reason| state.contains(reason))
}

/// Whether libvirt still waits for the memory of `vm`. It answers no question about the job of such a domain, whereas it
/// shows that of a guest which is leaving, and none for one that was restored paused.
pub(crate) async fn is_incoming(virsh: &Virsh, vm: &str) -> Outcome<bool> {
    if !virsh
        .on(vm, "domstate", &["--reason"])
        .await?
        .contains("paused (migrating)")
    {
        return Ok(false);
    }
    let job = timeout(WATCH_INTERVAL * ABORTS_MAX, virsh.on(vm, "domjobinfo", &[])).await;
    let job = job.ok().and_then(Result::ok);
    Ok(job.is_none_or(|job| field(&job, "Operation") == Some("Incoming migration")))
}

async fn is_paused_by_migration(virsh: &Virsh, vm: &str) -> bool {
    let state = virsh.on(vm, "domstate", &["--reason"]).await;
    state.is_ok_and(|state| state.contains("(migrating)") || state.contains("(post-copy"))
}

async fn is_busy(virsh: &Virsh, vm: &str, operation: &str) -> Outcome<bool> {
    let state = virsh.on(vm, "domstate", &["--reason"]).await?;
    if state.contains("starting up") {
        return Ok(true);
    }
    // libvirt refuses this question at the destination of a migration that is under way.
    let job = virsh.on(vm, "domjobinfo", &[]).await?;
    let is_awaited = field(&job, "Operation").is_none_or(|name| name.contains(operation));
    Ok(field(&job, "Job type") != Some("None") && is_awaited)
}

/// Waits for the end of a migration to this host, and marks the domain for autostart if it has come. It does not wait
/// for a migration onward, whose hook waits for the verdict on this one.
pub(super) async fn receive(run: &Run, vm: &str, autostart: bool) -> Outcome<()> {
    await_no_job(&run.virsh, vm, "Incoming migration").await?;
    let virsh = &run.virsh;
    if virsh.state(vm).await? == Some(DomainState::Running) {
        stamps::end_hold(virsh, vm).await;
    }
    // The domain may be marked from an earlier stay.
    let is_unmarked = run.service.orders.borrow().autostart.get(vm) == Some(&false);
    if is_unmarked && virsh.names("--autostart").await?.contains(vm) {
        virsh.on(vm, "autostart", &["--disable"]).await?;
    }
    keep(run, vm, autostart).await
}

/// Like [`receive`], once the other host has been detached. libvirt leaves a guest paused if it cannot tell
/// whether that runs elsewhere, and now it is known not to. A guest that an operator has paused stays so.
/// One that `is_held` was made to arrive paused, which libvirt shows as an operator's pause.
pub(super) async fn settle(run: &Run, vm: &str, autostart: bool, is_held: bool) -> Outcome<()> {
    let virsh = &run.virsh;
    await_idle(virsh, vm).await?;
    keep(run, vm, autostart).await?;
    if virsh.state(vm).await? == Some(DomainState::Paused)
        && (is_held || (virsh.on(vm, "domstate", &["--reason"]).await?).contains("(migrating)"))
    {
        virsh.on(vm, "resume", &[]).await?;
    }
    stamps::end_hold(virsh, vm).await;
    Ok(())
}

/// Makes the stored definition of `vm` outlast a power cut, if it has one, and marks it for `autostart`.
pub(super) async fn keep(run: &Run, vm: &str, autostart: bool) -> Outcome<()> {
    let (host, virsh) = (&run.service.config.host, &run.virsh);
    if !virsh.names("--persistent").await?.contains(vm) {
        return Ok(());
    }
    if autostart {
        virsh.on(vm, "autostart", &[]).await?;
        // The host has booted before the mark was set, so libvirt has not started the domain.
        if lives::interrupted(host).contains(vm) {
            let deferred = Deferred::under(&host.run_dir).add(vm, false);
            deferred.map_err(|why| format!("cannot note that it is to start: {why}"))?;
        }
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
