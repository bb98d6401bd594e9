//! What an operator does about a disk that waits.
//!
//! The operator never thinks of a command itself. It gives the one in the `disk_waiting` alert, and
//! only if that does not overrule a host which could still answer. Giving it excuses nothing.

use anyhow::{Context, Result, bail, ensure};
use tidewater_rig::Disk;

use crate::{harness::Harness, history::Order};

/// Fails if the disk waits, after giving the alert's command if [`end_wait`] allows it. The caller
/// looks again later.
pub(crate) fn ensure_no_wait(harness: &Harness, view: &Disk, gone: Option<&str>) -> Result<()> {
    let Some(waiting) = &view.waiting else {
        return Ok(());
    };
    end_wait(harness, &view.name, gone)
        .with_context(|| format!("{} waits: {waiting:?}", view.name))?;
    bail!(
        "{} still waited, and was given the alert's command: {waiting:?}",
        view.name
    )
}

/// Gives the command that the alert about `disk` names. `gone` is the host that the operator knows
/// to be gone for good, if there is one.
///
/// Returns the host whose copy that command
/// chose, if it chose one. Fails if there is no such alert, if the command must not be given, or if
/// it does not exit 0.
pub(crate) fn end_wait(
    harness: &Harness,
    disk: &str,
    gone: Option<&str>,
) -> Result<Option<String>> {
    let hosts = harness.ask(|cli| cli.hosts()).value?;
    for name in harness
        .hosts
        .keys()
        .filter(|name| Some(name.as_str()) != gone)
    {
        let is_up = hosts.iter().any(|host| host.up && host.name == *name);
        ensure!(is_up, "{name} is down, but it is not gone");
    }
    let line = alerted_command(harness, disk)?.context("no `disk_waiting` alert names the disk")?;
    let words: Vec<_> = line.split_whitespace().collect();
    let (order, chosen) = match words[..] {
        ["tidewater", "host", "waive", ref waived @ ..] => {
            let is_gone =
                |&host: &&str| gone.is_some_and(|gone| [gone, "--silent"].contains(&host));
            ensure!(
                waived.iter().all(is_gone),
                "`{line}` names a host that is not gone"
            );
            (Order::Waive, None)
        }
        ["tidewater", "disk", "force-start", name] if name == disk => (Order::ForceStart, None),
        ["tidewater", "disk", "force-start", name, "--use", host] if name == disk => {
            (Order::ForceStart, Some(host.to_owned()))
        }
        _ => {
            harness.surprise(format!("the alert about {disk} gives the command `{line}`"));
            bail!("`{line}` does not end a wait");
        }
    };
    harness.order(disk, order, |cli| cli.run(&words[1..]))?;
    Ok(chosen)
}

/// The command in the `disk_waiting` alert about `disk`, if there is such an alert and the leader has checked it.
pub(crate) fn alerted_command(harness: &Harness, disk: &str) -> Result<Option<String>> {
    let mut alerts = harness.ask(|cli| cli.alerts()).value?.into_iter();
    let alert =
        alerts.find(|alert| alert.kind == "disk_waiting" && alert.disk.as_deref() == Some(disk));
    let checked = alert.filter(|it| !it.message.ends_with("this one cannot check it yet"));
    Ok(checked.map(|alert| alert.command.unwrap_or_default()))
}

/// Fails if an alert says that `disk` waits, even one that the leader has only taken over. The exception is
/// a disputed name, which a new leader needs 35 s to check.
pub(crate) fn ensure_no_alert(harness: &Harness, disk: &str) -> Result<()> {
    let alerts = harness.ask(|cli| cli.alerts()).value?;
    let alert = alerts.iter().find(|it| {
        it.kind == "disk_waiting"
            && it.disk.as_deref() == Some(disk)
            && (it.command.is_some() || !it.message.contains("have both been called"))
    });
    ensure!(alert.is_none(), "an alert still fires: {alert:?}");
    Ok(())
}
