//! Checks promise 2: each epoch has one owner, epochs only rise, and only the owner serves the live
//! disk.

use std::collections::BTreeMap;

use tidewater_rig::{CopyRole, Disk};

use super::{
    handoffs::Handoffs,
    restores::Restores,
    verdict::{Breach, Findings},
};
use crate::history::{Action, Answer, Connection, DiskHistory, Export, Seen, Span};

/// The outputs of `disk show`, which must never be stale. Those from a time when the registry was
/// being restored are left out.
pub(super) struct Owners<'a> {
    pub(super) by_start: Vec<&'a Seen<Disk>>,
    by_end: Vec<&'a Seen<Disk>>,
    of_epoch: BTreeMap<u64, &'a str>,
}

impl<'a> Owners<'a> {
    pub(super) fn new(disk: &'a DiskHistory, restores: &Restores) -> Self {
        let mut by_start: Vec<_> = disk
            .views
            .iter()
            .filter(|view| !restores.overlap(view.span))
            .collect();
        let of_epoch = by_start
            .iter()
            .map(|view| (view.value.epoch, &*view.value.owner))
            .collect();
        let mut by_end = by_start.clone();
        by_start.sort_by_key(|view| view.span.start);
        by_end.sort_by_key(|view| view.span.end);
        Self {
            by_start,
            by_end,
            of_epoch,
        }
    }

    /// Returns the last view that had ended before `span` began.
    pub(super) fn before(&self, span: Span) -> Option<&'a Seen<Disk>> {
        let count = self
            .by_end
            .partition_point(|view| view.span.end < span.start);
        self.by_end[..count].last().copied()
    }

    /// Returns the first view that began after `span` had ended.
    pub(super) fn after(&self, span: Span) -> Option<&'a Seen<Disk>> {
        let count = self
            .by_start
            .partition_point(|view| view.span.start <= span.end);
        self.by_start.get(count).copied()
    }

    /// Whether `host` may have been the owner during `span`. It is false only if every epoch that
    /// `span` could have met is known to be another host's.
    pub(super) fn may_be(&self, host: &str, span: Span) -> bool {
        let Some((before, after)) = self.before(span).zip(self.after(span)) else {
            return true;
        };
        // An epoch that falls is judged by itself.
        let mut epochs = before.value.epoch..=after.value.epoch.max(before.value.epoch);
        epochs.any(|epoch| self.of_epoch.get(&epoch).is_none_or(|owner| *owner == host))
    }

    /// Whether the connection's host may have been the standby when the connection was opened. It
    /// is false if no view has shown it as the standby since it was last shown as the owner, unless
    /// the history shows how it became one between two views.
    fn may_be_standby(&self, connection: &Connection, handoffs: &Handoffs) -> bool {
        let opening = Span {
            end: connection.first_success(),
            ..connection.span
        };
        let Some(after) = self.after(opening) else {
            return true;
        };
        // A restore may have forgotten a standby that was added after the last view.
        let since_last_view = self.before(opening).map_or(0, |before| before.span.start);
        if handoffs.restores.overlap(Span {
            start: since_last_view,
            end: opening.end,
        }) {
            return true;
        }
        // One evacuation may have sent the standby there, and another sent it on. It takes a stale
        // copy's bytes for its seed, and leaves none behind.
        if let Some(Seen {
            span: shown,
            value: before,
        }) = self.before(opening)
            && let Some(standby) = &before.standby
            && before
                .copy_on(&connection.host)
                .is_some_and(|copy| copy.role == CopyRole::Stale)
            && after.value.copy_on(&connection.host).is_none()
            && let until_served = (Span {
                start: shown.start,
                end: opening.end,
            })
            && let Some(start) = handoffs.first_evacuation(&standby.host, until_served)
            && handoffs
                .first_evacuation(
                    &connection.host,
                    Span {
                        start,
                        ..after.span
                    },
                )
                .is_some()
        {
            return true;
        }
        for view in self
            .by_start
            .iter()
            .rev()
            .filter(|view| view.span.start <= after.span.end)
        {
            if standby_hosts(&view.value).any(|host| host == connection.host) {
                return true;
            } else if view.value.owner == connection.host && view.span.end < opening.start {
                return self.may_have_become_standby(view, opening, handoffs);
            }
        }
        false
    }

    /// Whether the owner in `owned`, the last view that shows it as such, may serve a standby's
    /// point during `opening`.
    ///
    /// An owner becomes the standby by handing the disk to a standby. No view need show that, since
    /// it may be replaced at once, and it then serves its point until its host hears of that.
    fn may_have_become_standby(
        &self,
        owned: &Seen<Disk>,
        opening: Span,
        handoffs: &Handoffs,
    ) -> bool {
        let host = &owned.value.owner;
        let may_have_exchanged = |view: &Seen<Disk>, end, standby: &str| {
            let between = Span { end, ..view.span };
            handoffs.may_have_exchanged(between, host, standby)
        };
        let Some(last) = self.before(opening) else {
            return false;
        };
        if last.value.owner == *host {
            return standby_hosts(&last.value).any(|standby| {
                self.may_be(standby, opening) && may_have_exchanged(last, opening.end, standby)
            });
        }
        // The handoff has been shown, so its destination is known. A copy that is still listed is
        // listed as something other than a standby.
        last.value.copy_on(host).is_none()
            && self.after(owned.span).is_some_and(|next| {
                next.span.end < opening.start
                    && standby_hosts(&owned.value).any(|standby| standby == next.value.owner)
                    && may_have_exchanged(owned, next.span.end, &next.value.owner)
            })
    }

    pub(super) fn describe(&self, span: Span) -> String {
        let [before, after] = [self.before(span), self.after(span)]
            .map(|view| view.map(|view| (view.value.epoch, &view.value.owner, view.span)));
        format!("the epoch and owner before were {before:?}, and after {after:?}")
    }
}

/// The hosts on which `disk` has a standby. There are two while the standby is being moved, and the
/// new one may take the old one's place before the next view.
fn standby_hosts(disk: &Disk) -> impl Iterator<Item = &str> {
    let named = disk.standby.iter().map(|standby| &*standby.host);
    let listed = (disk.copies.iter()).filter(|copy| copy.role == CopyRole::Standby);
    named.chain(listed.map(|copy| &*copy.host))
}

pub(super) fn check(
    disk: &DiskHistory,
    owners: &Owners,
    handoffs: &Handoffs,
    findings: &mut Findings,
) {
    for Seen { span, value: view } in owners.by_start.iter().copied() {
        let has_fallen = owners.before(*span).is_some_and(|last| {
            // An epoch may be forgotten if both its owner's storage and the registry were lost.
            let between = Span {
                start: last.span.end,
                end: span.start,
            };
            let may_be_forgotten = disk.destroyed_epoch == Some(last.value.epoch)
                && handoffs.restores.overlap(between);
            last.value.epoch > view.epoch && !may_be_forgotten
        });
        let owning = view
            .copies
            .iter()
            .filter(|copy| copy.role == CopyRole::Owner);
        let mut named_owners = owning
            .map(|copy| &*copy.host)
            .chain([owners.of_epoch[&view.epoch]]);
        if has_fallen || named_owners.any(|host| host != view.owner) {
            findings.add(Breach::Epoch, span.end, || {
                format!("{view:?}: {}", owners.describe(*span))
            });
        }
    }
    for connection in &disk.connections {
        let host = &connection.host;
        let export = connection.export;
        let mut is_first_read = true;
        for request in connection
            .requests
            .iter()
            .filter(|request| request.answer == Answer::Done)
        {
            let span = request.span;
            let (breach, is_allowed) = match (export, &request.action) {
                (Export::Frozen, Action::Write { .. }) => (Breach::SecondWriter, false),
                (Export::Copy, Action::Write { .. }) => {
                    (Breach::SecondWriter, owners.may_be(host, span))
                }
                // An old owner has until `promote` returns to stop serving reads.
                (Export::Copy, Action::Read { .. }) => {
                    let is_in_grace = || handoffs.may_have_promoted(span);
                    (
                        Breach::StaleCopyRead,
                        owners.may_be(host, span) || is_in_grace(),
                    )
                }
                (Export::Frozen, Action::Read { .. }) if std::mem::take(&mut is_first_read) => (
                    Breach::StaleCopyRead,
                    owners.may_be_standby(connection, handoffs),
                ),
                _ => continue,
            };
            if !is_allowed {
                let opened = connection.span.start;
                let served = format!("{export:?} on {host}, opened {opened}, served {span:?}");
                findings.add(breach, span.end, || {
                    format!("{served}: {}", owners.describe(span))
                });
            }
        }
    }
}
