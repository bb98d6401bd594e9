//! Works out, from commands and their outcomes, what was certain about a disk's attachments.
//!
//! A command with an unknown outcome proves nothing, and ends every certainty that it could have
//! ended. `fences` holds the guests' requests against what remains.

use std::collections::BTreeMap;

use super::restores::Restores;
use crate::{
    attachment::{AttachMode, AttachmentCommand, AttachmentOrder, LATE_EFFECT},
    history::{
        Answer, Connection, DiskHistory, Export, History, NEVER, Order, Outcome, Span, Time,
    },
};

/// One attachment, however often `disk attach` printed it.
pub(super) struct Attachment<'a> {
    pub(super) host: &'a str,
    /// The last part of its export's name.
    pub(super) name: &'a str,
    /// The first command that printed it.
    pub(super) first_command: &'a AttachmentCommand,
    /// The start of the earliest command that may have made it.
    made_after: Time,
    /// Its successful requests of the kinds that only a holder is served.
    served: Vec<Span>,
    /// The first moment at which it may have been the holder. For a successor that is the start of
    /// a handover, and [`NEVER`] if there was none.
    pub(super) may_hold_from: Time,
    /// The earliest proof that it is the holder, or has been.
    held_since: Time,
    /// The earliest proof that it had been fenced.
    pub(super) fence: Option<Fence>,
    /// The positions of the attachments that are known to have held the disk after it.
    pub(super) later_holders: Vec<usize>,
    /// The times in which nothing can have fenced or detached it.
    live: Vec<Span>,
}

/// The proof that an attachment may never write again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Fence {
    pub(super) since: Time,
    pub(super) cause: FenceCause,
}

/// What proved a fence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum FenceCause {
    /// `disk attach --force` exited 0, and printed another attachment.
    Forced,
    /// `disk handover` exited 0, and gave the disk to another attachment.
    HandedOver,
    /// A later attachment was served as the holder.
    Overtaken,
    /// `disk attach` made a new attachment with no flag.
    Replaced,
}

impl Attachment<'_> {
    /// Whether nothing can have fenced or detached it at any time in `span`.
    pub(super) fn is_live(&self, span: Span) -> bool {
        self.live.iter().any(|live| live.contains(span))
    }

    /// Whether the first command that printed it is certainly the one that made it.
    pub(super) fn is_made_by_first_command(&self) -> bool {
        self.made_after == self.first_command.span.start
    }

    /// Whether it was certainly made, with no flag, by the first command that printed it.
    pub(super) fn is_made_exclusively(&self) -> bool {
        self.is_made_by_first_command()
            && self.first_command.attach() == Some((self.host, AttachMode::Exclusive))
    }

    /// Until when its requests may wait for a handover.
    pub(super) fn waits_until(&self) -> Time {
        let ended = self.fence.map_or(NEVER, |fence| fence.since);
        self.held_since.min(ended)
    }

    fn began_as_successor(&self) -> bool {
        self.first_command.has_mode(AttachMode::Successor)
    }

    /// Whether `command` is a `disk attach --successor` that may have made a later attachment than this.
    fn may_be_followed_by(&self, command: &AttachmentCommand) -> bool {
        command.has_mode(AttachMode::Successor)
            && !std::ptr::eq(command, self.first_command)
            && command.effect().is_some_and(|it| it.end >= self.made_after)
    }

    /// Whether `command` is a `disk attach --force` that did not print this attachment.
    fn may_be_forced_out_by(&self, command: &AttachmentCommand) -> bool {
        command.has_mode(AttachMode::Force) && command.printed() != Some((self.host, self.name))
    }

    fn is_older_than(&self, other: &Self) -> bool {
        self.first_command.span.end < other.made_after
    }

    /// When an answer to `other` first proved that `other` had taken this attachment's place.
    /// Where unknown outcomes hide which is older, the one that was served first is.
    fn overtaken_by(&self, other: &Self) -> Option<Time> {
        if other.is_older_than(self) {
            return None;
        }
        let since = if self.is_older_than(other) {
            0
        } else {
            self.served.iter().map(|request| request.end).min()?
        };
        let later = other.served.iter().filter(|request| request.start > since);
        later.map(|request| request.end).min()
    }
}

/// All of one disk's attachments that `disk attach` printed.
pub(super) struct Attachments<'a> {
    commands: &'a [AttachmentCommand],
    restores: &'a Restores,
    /// The times in which an operator's word may have started the disk without some flushed writes.
    overrulings: Vec<Span>,
    /// In the order in which they were first printed.
    pub(super) all: Vec<Attachment<'a>>,
    /// For the position of each command that printed an attachment, that attachment's position.
    by_command: BTreeMap<usize, usize>,
    /// The times in which the disk was certainly attached to some host. They don't overlap.
    attached: Vec<Span>,
    /// For each `disk attach` that may have taken effect, how long its attachment may have existed.
    possibly_attached: Vec<Span>,
}

impl<'a> Attachments<'a> {
    pub(super) fn new(disk: &'a DiskHistory, history: &History, restores: &'a Restores) -> Self {
        let mut attachments = Self {
            commands: &disk.attachment_commands,
            restores,
            overrulings: overrulings(disk, history),
            all: Vec::new(),
            by_command: BTreeMap::new(),
            attached: Vec::new(),
            possibly_attached: Vec::new(),
        };
        attachments.identify();
        for connection in &disk.connections {
            if let Some(position) = attachments.position_of(connection) {
                let served = (connection.requests.iter())
                    .filter(|request| request.answer == Answer::Done && request.needs_the_holder());
                (attachments.all[position].served).extend(served.map(|request| request.span));
            }
        }
        attachments.find_holders();
        attachments.find_fences();
        attachments.find_live_times();
        attachments.find_attached_times();
        attachments.find_possibly_attached_times();
        attachments
    }

    /// The position in `all` of the attachment that a connection used.
    pub(super) fn position_of(&self, connection: &Connection) -> Option<usize> {
        let Export::Attached(command) = connection.export else {
            return None;
        };
        self.by_command.get(&command).copied()
    }

    /// The attachment that a connection used.
    pub(super) fn of(&self, connection: &Connection) -> Option<&Attachment<'a>> {
        self.position_of(connection)
            .map(|position| &self.all[position])
    }

    /// The whole time around `span` in which the disk was certainly attached.
    pub(super) fn attached_around(&self, span: Span) -> Option<Span> {
        self.attached
            .iter()
            .copied()
            .find(|attached| attached.contains(span))
    }

    /// Whether an attachment may have existed at any time in `span`.
    pub(super) fn may_be_attached(&self, span: Span) -> bool {
        self.possibly_attached
            .iter()
            .any(|attached| attached.overlaps(span))
    }

    fn identify(&mut self) {
        for (index, command) in self.commands.iter().enumerate() {
            let Some((host, name)) = command.printed() else {
                continue;
            };
            let known = self
                .all
                .iter()
                .position(|known| (known.host, known.name) == (host, name));
            self.by_command
                .insert(index, known.unwrap_or(self.all.len()));
            if known.is_none() {
                self.all.push(Attachment {
                    host,
                    name,
                    first_command: command,
                    made_after: self.earliest_making(index, host),
                    served: Vec::new(),
                    may_hold_from: 0,
                    held_since: NEVER,
                    fence: None,
                    later_holders: Vec::new(),
                    live: Vec::new(),
                });
            }
        }
    }

    /// The start of the earliest command that may have made the attachment which the command at
    /// `index` was the first to print. It was made after the host's previous one was first printed.
    /// A successor is always new.
    fn earliest_making(&self, index: usize, host: &str) -> Time {
        if self.commands[index].has_mode(AttachMode::Successor) {
            return self.commands[index].span.start;
        }
        let previous = self.all.iter().rfind(|previous| previous.host == host);
        let since = previous.map_or(0, |previous| previous.first_command.span.end);
        let mut of_host = self.commands[..index].iter().rev();
        let of_host = of_host.find(|it| it.printed().is_some_and(|(to, _)| to == host));
        let replaced = of_host.map_or(NEVER, |command| self.earliest_replacement(command));
        self.commands[..index]
            .iter()
            .filter(|command| command.export.is_none())
            .filter(|command| command.attach().is_some_and(|(to, _)| to == host))
            .filter_map(AttachmentCommand::effect)
            .find(|effect| effect.end > since)
            .unwrap_or(self.commands[index].span)
            .start
            .min(replaced)
    }

    /// The first moment at which the attachment that `command` printed may have been replaced by a new one
    /// on the same host. Only a forced start or a waiver does that, and only if it ends the write session.
    fn earliest_replacement(&self, command: &AttachmentCommand) -> Time {
        let may_have_replaced = |overruling: &&Span| {
            let printing = self.commands.iter().filter(|it| it.export.is_some());
            let mut earlier = printing.clone().filter(|it| it.span.end < overruling.start);
            let later = printing.filter(|it| it.span.start > overruling.end);
            // A power cut before the overruling may have ended the session that `command` printed.
            let sessions = [Some(command), earlier.next_back()];
            let has_kept_session = later.clone().next().is_some_and(|next| {
                (sessions.iter().flatten()).any(|it| it.write_session() == next.write_session())
            });
            // A restored registry may bring an attachment's name back.
            let is_printed_again = later.clone().any(|again| {
                let (start, end) = (overruling.start, again.span.end);
                again.printed() == command.printed() && !self.restores.overlap(Span { start, end })
            });
            overruling.end >= command.span.start && !has_kept_session && !is_printed_again
        };
        let overrulings = self.overrulings.iter().filter(may_have_replaced);
        overrulings.map(|span| span.start).min().unwrap_or(NEVER)
    }

    /// Only a handover makes a successor the holder. `disk attach` with no flag or with `--force` prints the holder.
    fn find_holders(&mut self) {
        for position in 0..self.all.len() {
            let attachment = &self.all[position];
            let (may_hold_from, by_command) = if attachment.began_as_successor() {
                let first = self.handovers_to(attachment).next();
                (
                    first.map_or(NEVER, |handover| handover.span.start),
                    self.certain_handover(attachment).unwrap_or(NEVER),
                )
            } else {
                (0, attachment.first_command.span.end)
            };
            let answers = attachment.served.iter().map(|request| request.end);
            self.all[position].held_since = answers.fold(by_command, Time::min);
            self.all[position].may_hold_from = may_hold_from;
        }
    }

    /// The handovers that may have made `successor` the holder. A handover names the attachment that it
    /// finds as it begins, so a late one cannot reach a later successor. A successor that has certainly been
    /// replaced or fenced is out of reach too.
    fn handovers_to(&self, successor: &Attachment) -> impl Iterator<Item = &'a AttachmentCommand> {
        let made = successor.first_command.span.end;
        let later = self.commands.iter().filter(move |it| it.span.start > made);
        let ends_it = |command: &&AttachmentCommand| {
            command.outcome == Outcome::Done
                && (command.has_mode(AttachMode::Successor) || command.has_mode(AttachMode::Force))
        };
        let ended = later.clone().find(ends_it).map_or(NEVER, |it| it.span.end);
        later.filter(move |command| {
            command.hands_over_to(successor.host)
                && command.effect().is_some()
                && command.span.start < ended
        })
    }

    /// When a handover exited 0 at which `successor` was certainly still the successor, if it was not the holder already.
    fn certain_handover(&self, successor: &Attachment) -> Option<Time> {
        let done = (self.handovers_to(successor)).find(|it| it.outcome == Outcome::Done)?;
        let end = self.earliest_end_as_successor(successor);
        (done.span.end < end).then_some(done.span.end)
    }

    /// The first moment at which `successor` may have been ended, had there been no handover. A later
    /// `disk attach` ends it, and so does a detach of its own host or of the holder's.
    fn earliest_end_as_successor(&self, successor: &Attachment) -> Time {
        let own = successor.first_command;
        let by_command = self.first_effect(own, |other| match &other.order {
            // With no flag, any other host is refused while there is a successor.
            AttachmentOrder::Attach(host, AttachMode::Exclusive) => host == successor.host,
            AttachmentOrder::Attach(..) => !std::ptr::eq(other, own),
            AttachmentOrder::Detach(host) => {
                host == successor.host || self.may_hold_at(host, other)
            }
            AttachmentOrder::HandOver(_) | AttachmentOrder::Delete => false,
        });
        let overrulings = self
            .overrulings
            .iter()
            .filter(|it| it.end >= own.span.start);
        overrulings.map(|it| it.start).fold(by_command, Time::min)
    }

    /// Whether the holder may have been on `host` when `command` took effect. It was not if an earlier command had
    /// shown it to be elsewhere, and nothing can have brought it there since.
    fn may_hold_at(&self, host: &str, command: &AttachmentCommand) -> bool {
        let shown = self.commands.iter().rfind(|it| {
            it.outcome == Outcome::Done
                && it.span.end < command.span.start
                && it.new_holder().is_some()
        });
        let Some((shown, effect)) = shown.zip(command.effect()) else {
            return true;
        };
        let since = Span {
            start: shown.span.start,
            ..effect
        };
        self.first_effect(shown, |it| it.new_holder() == Some(host)) <= since.end
            || self.restores.overlap(since)
            || self.overrulings.iter().any(|it| it.overlaps(since))
    }

    fn find_fences(&mut self) {
        for position in 0..self.all.len() {
            let attachment = &self.all[position];
            let mut fences = Vec::new();
            let mut later_holders = Vec::new();
            let mut add = |since, cause| fences.push(Fence { since, cause });
            for (other_position, other) in self.all.iter().enumerate() {
                if other_position == position {
                    continue;
                }
                if let Some(since) = attachment.overtaken_by(other) {
                    add(since, FenceCause::Overtaken);
                    later_holders.push(other_position);
                }
                if other.began_as_successor()
                    && attachment.is_older_than(other)
                    && let Some(since) = self.certain_handover(other)
                {
                    add(since, FenceCause::HandedOver);
                }
                if other.is_made_exclusively() && other_position > position {
                    add(other.first_command.span.end, FenceCause::Replaced);
                }
            }
            let done = self
                .commands
                .iter()
                .filter(|it| it.outcome == Outcome::Done);
            for command in done.filter(|it| it.span.start > attachment.first_command.span.end) {
                if attachment.may_be_forced_out_by(command) {
                    add(command.span.end, FenceCause::Forced);
                }
                if matches!(&command.order, AttachmentOrder::HandOver(to) if to != attachment.host)
                    && command.span.start > attachment.held_since
                {
                    add(command.span.end, FenceCause::HandedOver);
                }
            }
            self.all[position].fence = fences.into_iter().min();
            self.all[position].later_holders = later_holders;
        }
    }

    /// An attachment is known to be live once it has been made, forced or first printed with no flag, since no
    /// attachment from before then can fence it. Only a command ends that. No request of any guest does.
    fn find_live_times(&mut self) {
        for (&index, &position) in &self.by_command {
            let command = &self.commands[index];
            let attachment = &self.all[position];
            // This one may have replaced another at a forced start. It is the disk's newest all the same.
            let is_first = std::ptr::eq(command, attachment.first_command);
            if !is_first && !command.has_mode(AttachMode::Force) {
                continue;
            }
            let end = self.earliest_end_as_holder(attachment, command);
            let start = command.span.end;
            let mut live = vec![Span { start, end }];
            if command.has_mode(AttachMode::Successor) {
                let as_successor = self.earliest_end_as_successor(attachment);
                if as_successor < attachment.held_since {
                    live[0].end = end.min(as_successor);
                    let start = attachment.held_since;
                    live.push(Span { start, end });
                }
            }
            self.all[position].live.extend(live);
        }
    }

    /// The first moment at which `holder`, which `command` printed, may have lost the disk.
    fn earliest_end_as_holder(&self, holder: &Attachment, command: &AttachmentCommand) -> Time {
        let by_command = self.first_effect(command, |other| match &other.order {
            AttachmentOrder::Attach(..) => holder.may_be_forced_out_by(other),
            AttachmentOrder::HandOver(to) => self.commands.iter().any(|attach| {
                attach.span.start < other.span.start
                    && attach.attach().is_some_and(|(host, _)| host == to)
                    && holder.may_be_followed_by(attach)
            }),
            AttachmentOrder::Detach(host) => host == holder.host,
            AttachmentOrder::Delete => false,
        });
        by_command.min(self.earliest_replacement(command))
    }

    /// The disk stays attached until any host is detached, unless another's attachment is live.
    fn find_attached_times(&mut self) {
        let may_be_last_detach = |command: &AttachmentCommand| {
            matches!(command.order, AttachmentOrder::Detach(_))
                && command.effect().is_some_and(|effect| {
                    self.all
                        .iter()
                        .all(|attachment| !attachment.is_live(effect))
                })
        };
        let mut attached: Vec<Span> = Vec::new();
        for command in self.by_command.keys().map(|index| &self.commands[*index]) {
            if attached
                .last()
                .is_none_or(|last| last.end < command.span.end)
            {
                let end = self.first_effect(command, may_be_last_detach);
                attached.push(Span {
                    start: command.span.end,
                    end,
                });
            }
        }
        self.attached = attached;
    }

    /// An attachment may exist until it is known to be fenced, or until a later command that detaches
    /// or fences it has succeeded. A registry that is being replaced may forget such a command.
    fn find_possibly_attached_times(&mut self) {
        for (index, command) in self.commands.iter().enumerate() {
            let Some(((host, _), effect)) = command.attach().zip(command.effect()) else {
                continue;
            };
            let detach = AttachmentOrder::Detach(host.into());
            let ending = self.commands[index..].iter().find(|other| {
                other.span.start > effect.end
                    && other.outcome == Outcome::Done
                    && !self.restores.overlap(other.span)
                    && (other.order == detach || forces_out(other, host))
            });
            let fence = self
                .by_command
                .get(&index)
                .and_then(|position| self.all[*position].fence);
            let ended = ending.map_or(NEVER, |ending| ending.span.end);
            self.possibly_attached.push(Span {
                start: effect.start,
                end: fence.map_or(ended, |fence| fence.since.min(ended)),
            });
        }
    }

    /// The start of the first command that `fits` and may have taken effect after `command` began.
    fn first_effect(
        &self,
        command: &AttachmentCommand,
        fits: impl Fn(&AttachmentCommand) -> bool,
    ) -> Time {
        let is_later = |other: &&AttachmentCommand| {
            other
                .effect()
                .is_some_and(|effect| effect.end >= command.span.start)
        };
        let first = self
            .commands
            .iter()
            .filter(is_later)
            .find(|other| fits(other));
        first.map_or(NEVER, |other| other.span.start)
    }
}

/// When a forced start of `disk` may have taken effect, or any waiver. A waiver counts for every disk, and
/// lasts until its host is heard, which is before the next calm.
fn overrulings(disk: &DiskHistory, history: &History) -> Vec<Span> {
    let forced = disk.commands.iter();
    let forced = forced.filter(|command| command.order == Order::ForceStart);
    let waivers = history.disks.values().flat_map(|disk| &disk.commands);
    let waivers = waivers.filter(|command| command.order == Order::Waive);
    let effects = forced.chain(waivers).filter_map(|command| {
        let mut span = match command.outcome {
            Outcome::Done => command.span,
            Outcome::Unknown(_) => command.span.extended(LATE_EFFECT),
            Outcome::Refused(_) => return None,
        };
        if command.order == Order::Waive {
            let calms = history.calms.iter().map(|calm| calm.start);
            let next_calm = calms.filter(|start| *start >= span.end).min();
            span.end = next_calm.unwrap_or(NEVER);
        }
        Some(span)
    });
    effects.collect()
}

/// Whether this is a `disk attach --force` for another host than `host`.
fn forces_out(command: &AttachmentCommand, host: &str) -> bool {
    command
        .attach()
        .is_some_and(|(to, mode)| to != host && mode == AttachMode::Force)
}
