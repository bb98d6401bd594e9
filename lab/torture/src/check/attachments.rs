//! Works out, from commands and their outcomes, what was certain about a disk's attachments.
//!
//! A command with an unknown outcome proves nothing, and ends every certainty that it could have
//! ended. `fences` holds the guests' requests against what remains.

use std::collections::BTreeMap;

use super::{activity::Activity, restores::Restores};
use crate::{
    attachment::{AttachMode, AttachmentCommand, AttachmentOrder, LATE_EFFECT},
    history::{Connection, DiskHistory, Export, History, NEVER, Order, Outcome, Span, Time},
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
    /// What its guests did.
    activity: Activity,
    /// From the proof that its guest is a second boot, until a command may have changed what
    /// follows from that.
    pub(super) second_boot: Option<Span>,
    /// The earliest proof that it had been fenced.
    pub(super) fence: Option<Fence>,
    /// The positions of the attachments that are known to have come after it.
    pub(super) successors: Vec<usize>,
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
    /// A later attachment's write was acknowledged.
    NewcomerWrote,
    /// `disk attach` made a new attachment with no flag.
    Replaced,
    /// It was refused a write as a second boot.
    SecondBoot,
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

    /// The fence that is proved by the first write that it was refused as a second boot.
    fn fence_as_second_boot(&self) -> Option<Fence> {
        let second_boot = self.second_boot?;
        let refusals = self.activity.refused_writes.iter();
        let as_second_boot = refusals.filter(|write| second_boot.contains(**write));
        Some(Fence {
            since: as_second_boot.map(|write| write.end).min()?,
            cause: FenceCause::SecondBoot,
        })
    }

    /// The first moment from `read` on at which one of its writes may have outdated another guest's cache. Only
    /// those count that were `sent_after` a time, and were not sent while it was fenced or known to be a second boot.
    fn first_outdating_write(&self, read: Time, sent_after: Time) -> Time {
        let may_land = |write: &&Span| {
            self.fence.is_none_or(|it| it.since > write.start.max(read))
                && self.second_boot.is_none_or(|it| !it.contains(**write))
        };
        let writes = self.activity.writes.iter().filter(may_land);
        let later = writes.filter(|write| write.start > sent_after && write.end >= read);
        let starts = later.map(|write| write.start.max(read));
        starts.min().unwrap_or(NEVER)
    }

    /// Whether `command` is a `disk attach --force` that did not print this attachment.
    fn may_be_forced_out_by(&self, command: &AttachmentCommand) -> bool {
        command.has_mode(AttachMode::Force) && command.printed() != Some((self.host, self.name))
    }

    fn is_older_than(&self, other: &Self) -> bool {
        self.first_command.span.end < other.made_after
    }

    /// When a write of `other` first proved that `other` had taken this attachment's place.
    /// Where unknown outcomes hide which is older, the one that wrote first is.
    fn overtaken_by(&self, other: &Self) -> Option<Time> {
        if other.is_older_than(self) {
            return None;
        }
        let has_written = self
            .activity
            .acknowledged_writes
            .iter()
            .map(|write| write.end)
            .min();
        let since = if self.is_older_than(other) {
            0
        } else {
            has_written?
        };
        let later = other
            .activity
            .acknowledged_writes
            .iter()
            .filter(|write| write.start > since);
        later.map(|write| write.end).min()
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
                attachments.all[position].activity.add(connection);
            }
        }
        attachments.find_second_boots();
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
                    activity: Activity::default(),
                    second_boot: None,
                    fence: None,
                    successors: Vec::new(),
                    live: Vec::new(),
                });
            }
        }
    }

    /// The start of the earliest command that may have made the attachment which the command at
    /// `index` was the first to print. It was made after the host's previous one was first printed.
    fn earliest_making(&self, index: usize, host: &str) -> Time {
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

    /// A guest is a second boot if an older attachment's write was sent after the guest had read
    /// beyond the disk's first 4 KiB, and was acknowledged. The interface does not say what it may
    /// do once that older attachment has ended, or once its own host has been attached again.
    fn find_second_boots(&mut self) {
        for position in 0..self.all.len() {
            let newcomer = &self.all[position];
            let older = self
                .all
                .iter()
                .filter(|other| other.is_older_than(newcomer));
            let proof = older
                .flat_map(|other| &other.activity.acknowledged_writes)
                .filter(|write| write.start > newcomer.activity.first_full_read.end)
                .min_by_key(|write| write.end);
            let Some(proof) = proof else { continue };
            let may_matter = |command: &&AttachmentCommand| match &command.order {
                AttachmentOrder::Attach(host, mode) => {
                    host == newcomer.host || *mode == AttachMode::Force
                }
                AttachmentOrder::Detach(_) => true,
                AttachmentOrder::Delete => false,
            };
            let mut effects = self
                .commands
                .iter()
                .filter(may_matter)
                .filter_map(AttachmentCommand::effect);
            let change = effects.find(|effect| effect.end >= proof.start);
            self.all[position].second_boot = Some(Span {
                start: proof.end,
                end: change.map_or(NEVER, |change| change.start),
            });
        }
    }

    fn find_fences(&mut self) {
        for position in 0..self.all.len() {
            let attachment = &self.all[position];
            let mut fences = Vec::new();
            let mut successors = Vec::new();
            for (other_position, other) in self.all.iter().enumerate() {
                if other_position == position {
                    continue;
                }
                if let Some(since) = attachment.overtaken_by(other) {
                    fences.push(Fence {
                        since,
                        cause: FenceCause::NewcomerWrote,
                    });
                    successors.push(other_position);
                }
                if other.is_made_exclusively() && other_position > position {
                    let since = other.first_command.span.end;
                    fences.push(Fence {
                        since,
                        cause: FenceCause::Replaced,
                    });
                }
            }
            for command in self.by_command.keys().map(|index| &self.commands[*index]) {
                if attachment.may_be_forced_out_by(command)
                    && command.span.start > attachment.first_command.span.end
                {
                    fences.push(Fence {
                        since: command.span.end,
                        cause: FenceCause::Forced,
                    });
                }
            }
            fences.extend(attachment.fence_as_second_boot());
            fences.extend(self.fences_by_migrations_back(position));
            self.all[position].fence = fences.into_iter().min();
            self.all[position].successors = successors;
        }
    }

    /// A migration to a host that has a leftover attachment may print that attachment again. Its
    /// guest is a newcomer all the same, and fences the attachment at `position` by writing.
    fn fences_by_migrations_back(&self, position: usize) -> impl Iterator<Item = Fence> {
        let attached = self.all[position].first_command.span.end;
        self.by_command.iter().filter_map(move |(&index, &other)| {
            let command = &self.commands[index];
            if other == position
                || !command.has_mode(AttachMode::Migrating)
                || command.span.start < attached
            {
                return None;
            }
            let writes = self.all[other].activity.acknowledged_writes.iter();
            let later = writes.filter(|write| write.start > command.span.end);
            Some(Fence {
                since: later.map(|write| write.end).min()?,
                cause: FenceCause::NewcomerWrote,
            })
        })
    }

    /// An attachment is known to be live once it has been made, forced or first printed with no flag, since no attachment from
    /// before then can fence it. That lasts until a command or a newcomer's write may have
    /// ended it, or until it may have been taken for a second boot.
    fn find_live_times(&mut self) {
        for (&index, &position) in &self.by_command {
            let command = &self.commands[index];
            let attachment = &self.all[position];
            let host = attachment.host;
            let is_made = attachment.is_made_by_first_command()
                && command.span.start == attachment.made_after;
            // This one may have replaced another at a forced start. It is the disk's newest all the same.
            let is_newest = std::ptr::eq(command, attachment.first_command)
                && command.has_mode(AttachMode::Exclusive);
            if !is_made && !is_newest && !command.has_mode(AttachMode::Force) {
                continue;
            }
            let detach = AttachmentOrder::Detach(host.into());
            let by_command = self.first_effect(command, |other| {
                other.order == detach || attachment.may_be_forced_out_by(other)
            });
            let end = by_command
                .min(self.earliest_takeover(position, command.span.start))
                .min(self.earliest_second_boot(attachment))
                .min(self.earliest_replacement(command));
            self.all[position].live.push(Span {
                start: command.span.end,
                end,
            });
        }
    }

    /// The first moment at which the attachment at `position` may have been fenced by the write of
    /// a guest that was attached after `since`.
    fn earliest_takeover(&self, position: usize, since: Time) -> Time {
        let takeovers = self.by_command.iter().filter_map(|(&index, &other)| {
            let (command, newcomer) = (&self.commands[index], &self.all[other]);
            let is_new = std::ptr::eq(command, newcomer.first_command);
            let is_arrival = is_new || command.has_mode(AttachMode::Migrating);
            // A second boot's writes fence nobody else.
            let harmless_until = newcomer
                .second_boot
                .map_or(0, |second_boot| second_boot.end);
            let first_write = newcomer.activity.first_write_sent_after(command.span.start);
            (other != position && is_arrival && command.span.start > since)
                .then_some(first_write.max(harmless_until))
        });
        takeovers.min().unwrap_or(NEVER)
    }

    /// The first moment at which another guest may have written since `newcomer` first read beyond the disk's
    /// first 4 KiB, or counted as having done so. An acknowledged write of its own proves that this never happened.
    fn earliest_second_boot(&self, newcomer: &Attachment) -> Time {
        if !newcomer.activity.acknowledged_writes.is_empty() {
            return NEVER;
        }
        let rivals = |at: Time| {
            self.all.iter().filter(move |other| {
                !std::ptr::eq(*other, newcomer)
                    && !newcomer.is_older_than(other)
                    && other.fence.is_none_or(|fence| fence.since > at)
            })
        };
        // A VM that has migrated brings a cache along, so it counts as having read once its source has left. For a new
        // boot it must be connected. After a vacancy, any guest of the disk on its host will do.
        let (made, connected) = (newcomer.made_after, newcomer.activity.first_connection);
        let after_boots = rivals(connected).filter_map(|old| {
            let left = (old.activity).earliest_goodbye_before_boot(old.made_after, connected)?;
            let booted = left.max(connected);
            // Any older guest's write then bars the newcomer, which is wider than it should be (review 600).
            let others = rivals(booted).filter(|it| !std::ptr::eq(*it, old));
            let writes = others.map(|it| it.first_outdating_write(booted, 0));
            writes
                .chain([old.first_outdating_write(booted, left)])
                .min()
        });
        let after_vacancies = rivals(made).filter_map(|old| {
            let left = old.activity.earliest_vacancy(old.made_after, made)?;
            Some(old.first_outdating_write(left.max(made), left))
        });
        let read = newcomer.activity.first_full_read.start;
        let after_read = rivals(read).map(|other| other.first_outdating_write(read, 0));
        let all = after_boots.chain(after_vacancies).chain(after_read);
        all.min().unwrap_or(NEVER)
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
