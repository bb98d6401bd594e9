//! A second operator, who attaches one disk to rival hosts, starts a guest on each attachment, and
//! hands the disk over to some of the successors.
//!
//! It works beside the disk's first operator, so its commands race with moves and promotions.

use std::{thread, time::Duration};

use anyhow::{Context, Result};
use fastrand::Rng;
use serde::Deserialize;
use tidewater_rig::{Cli, CliError, Disk};

use crate::{
    attachment::{AttachMode, AttachmentCommand, AttachmentOrder},
    guest,
    harness::{Harness, Phase, Subject, sleep_ms},
    history::{Export, Outcome, SECOND, Seen, Time},
    operator::outcome,
    session::Session,
};

/// Gives random commands about the disk's attachments until the disk is retired.
pub(crate) fn contest(harness: &Harness, subject: &Subject, mut random: Rng) {
    let operator = RivalOperator { harness, subject };
    thread::scope(|scope| {
        guest::start_on_old_attachments(scope, harness, subject, random.fork());
        // A handover is given when it is due, even if its successor has been ended meanwhile.
        let mut handovers: Vec<(Time, String)> = Vec::new();
        while subject.is_in_use() {
            sleep_ms(random.u64(20..700));
            let (phase, _permit) = harness.await_permit();
            if phase != Phase::Working {
                continue;
            }
            for (_, host) in handovers.extract_if(.., |(due, _)| *due <= harness.now()) {
                operator.hand_over(&host);
                sleep_ms(random.u64(..300));
            }
            if let Some(command) = operator.step(&mut random) {
                handovers.extend(operator.plan_handover(command, &mut random));
                guest::start_on_attachment(scope, harness, subject, command, random.fork());
            }
        }
    });
}

/// Connects in the way that lets a guest write: through `follow/` on `host` if `view` lists no
/// attachment, and otherwise through an attachment whose export is asked for again. While there is
/// a successor, every such request may be refused, and then the disk is attached with `--force`.
pub(crate) fn open_for_writing<'a>(
    harness: &'a Harness<'a>,
    subject: &'a Subject,
    view: &Disk,
    host: &str,
    timeout: Duration,
) -> Result<Session<'a>> {
    let attached = listed_hosts(view, "attached");
    let Some(&oldest) = attached.first() else {
        return Session::open(harness, subject, host, Export::Follow, timeout);
    };
    let has_successor = view.other.get("successor").is_some_and(|it| !it.is_null());
    let plainly = attached.iter().map(|&host| (host, AttachMode::Exclusive));
    let (host, command) = plainly
        .chain(has_successor.then_some((oldest, AttachMode::Force)))
        .find_map(|(host, mode)| {
            Some((host, RivalOperator { harness, subject }.attach(host, mode)?))
        })
        .with_context(|| format!("cannot attach to any of {attached:?} again"))?;
    Session::open(harness, subject, host, Export::Attached(command), timeout)
}

/// Whether `view` lists an attachment, which keeps the plain exports from writing.
pub(crate) fn is_attached(view: &Disk) -> bool {
    !listed_hosts(view, "attached").is_empty()
}

/// The hosts in the field `attached` or `fenced` of what `disk show` printed.
fn listed_hosts<'a>(view: &'a Disk, field: &str) -> Vec<&'a str> {
    let hosts = view.other.get(field).and_then(|hosts| hosts.as_array());
    hosts
        .into_iter()
        .flatten()
        .filter_map(|host| host.as_str())
        .collect()
}

/// What `disk attach` prints.
#[derive(Deserialize)]
struct Printed {
    nbd_uri: String,
}

/// Gives the commands and records them. Any may fail under faults, and the checker judges that.
struct RivalOperator<'a> {
    harness: &'a Harness<'a>,
    subject: &'a Subject,
}

impl RivalOperator<'_> {
    /// Returns the position in the record of a `disk attach` that succeeded.
    fn step(&self, random: &mut Rng) -> Option<usize> {
        let view = self.harness.last_view(&self.subject.name)?;
        let attached = listed_hosts(&view, "attached");
        let any_host = self.harness.any_host(random);
        let attached_host = random.choice(attached.iter().copied()).unwrap_or(any_host);
        let (host, mode) = match random.u8(..100) {
            0..25 => (any_host, AttachMode::Force),
            25..50 => (any_host, AttachMode::Successor),
            50..62 => (any_host, AttachMode::Exclusive),
            62..80 => (attached_host, AttachMode::Exclusive),
            80..88 => {
                self.detach(
                    random
                        .choice(listed_hosts(&view, "fenced"))
                        .unwrap_or(any_host),
                );
                return None;
            }
            _ => {
                self.detach(attached_host);
                return None;
            }
        };
        let command = self.attach(host, mode)?;
        // The disk is certainly attached now, so the deletion must be refused.
        let is_detach = |order: &AttachmentOrder| matches!(order, AttachmentOrder::Detach(_));
        if random.u8(..8) == 0 && !self.may_still_take_effect(is_detach) {
            let delete = |cli: &Cli| cli.disk_delete(&self.subject.name).map(|()| None);
            self.give(AttachmentOrder::Delete, delete);
        }
        Some(command)
    }

    /// Returns the command's position in the record if it succeeded.
    fn attach(&self, host: &str, mode: AttachMode) -> Option<usize> {
        let mut arguments = vec!["disk", "attach", &self.subject.name, "--host", host];
        arguments.extend(match mode {
            AttachMode::Exclusive => None,
            AttachMode::Successor => Some("--successor"),
            AttachMode::Force => Some("--force"),
        });
        let view = self.harness.last_view(&self.subject.name);
        let source =
            (view.as_ref()).and_then(|view| listed_hosts(view, "attached").first().copied());
        if let Some(source) = source.filter(|_| mode == AttachMode::Successor) {
            arguments.extend(["--from", source]);
        }
        self.give(AttachmentOrder::Attach(host.into(), mode), |cli| {
            let Printed { nbd_uri } = cli.json(&arguments)?;
            let export = nbd_uri.splitn(4, '/').nth(3).map(str::to_owned);
            if export.is_none() {
                self.harness
                    .surprise(format!("`disk attach` printed no export in {nbd_uri}"));
            }
            Ok(export)
        })
    }

    /// When and where to hand over, if the command at this position has made a successor. A third
    /// of the successors get the disk at the next step, a third within 2 s, and the rest never.
    fn plan_handover(&self, command: usize, random: &mut Rng) -> Option<(Time, String)> {
        let order = self.harness.record(&self.subject.name, |history| {
            history.attachment_commands[command].order.clone()
        });
        let AttachmentOrder::Attach(host, AttachMode::Successor) = order else {
            return None;
        };
        match random.u8(..3) {
            0 => Some((0, host)),
            1 => Some((self.harness.now() + random.u64(..2 * SECOND), host)),
            _ => None,
        }
    }

    fn hand_over(&self, host: &str) {
        let arguments = ["disk", "handover", &self.subject.name, "--to", host];
        self.give(AttachmentOrder::HandOver(host.into()), |cli| {
            cli.run(&arguments).map(|()| None)
        });
    }

    /// Shuts down the honest guests on `host`, which would keep it from being detached.
    fn detach(&self, host: &str) {
        // A deletion that arrived late, after this command, would rightly delete the disk.
        if self.may_still_take_effect(|order| *order == AttachmentOrder::Delete) {
            return;
        }
        *self.subject.host_being_detached.lock() = Some(host.into());
        sleep_ms(200);
        let arguments = ["disk", "detach", &self.subject.name, "--host", host];
        self.give(AttachmentOrder::Detach(host.into()), |cli| {
            cli.run(&arguments).map(|()| None)
        });
        *self.subject.host_being_detached.lock() = None;
    }

    /// Whether a command of this kind ended with an unknown outcome a short while ago.
    fn may_still_take_effect(&self, is_of_kind: impl Fn(&AttachmentOrder) -> bool) -> bool {
        let now = self.harness.now();
        self.harness.record(&self.subject.name, |history| {
            history.attachment_commands.iter().any(|command| {
                is_of_kind(&command.order) && command.effect().is_some_and(|span| span.end > now)
            })
        })
    }

    /// Runs a command, which returns the export that it printed, and records how it ended.
    /// Returns its position in the record if it succeeded.
    fn give(
        &self,
        order: AttachmentOrder,
        run: impl FnOnce(&Cli) -> Result<Option<String>, CliError>,
    ) -> Option<usize> {
        let _one_at_a_time = self.subject.attaching.lock();
        let Seen { span, value } = self.harness.ask(run);
        let outcome = outcome(&value);
        let is_done = outcome == Outcome::Done;
        let command = AttachmentCommand {
            span,
            order,
            outcome,
            export: value.unwrap_or_default(),
        };
        self.harness.record(&self.subject.name, |history| {
            history.attachment_commands.push(command);
            is_done.then_some(history.attachment_commands.len() - 1)
        })
    }
}
