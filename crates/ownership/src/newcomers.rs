//! Tells a guest's host whether another host's guest has begun to use a disk's plain exports.
//!
//! Such a *newcomer* may have replaced the guest, which must then show that it is alive before it writes again. NBD has
//! room for few such checks, so a change of route alone must not cost one. The owner therefore keeps a [`Stamp`] that
//! changes with each newcomer, and hands it over with the disk. An owner that lacks it makes a new one.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::ids::{Epoch, HostName};

/// A random number. If a host is given the same one twice, no other host has had a newcomer in between.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stamp(pub u64);

/// The stamps for all hosts. A host orders its own guests, so those do not change its stamp.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stamps {
    common: Stamp,
    /// The host of the latest newcomer, and the stamp that it keeps.
    except: Option<(HostName, Stamp)>,
}

/// What one host knows of the newcomers of one disk. It does no I/O.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Newcomers {
    /// The hosts whose newcomers no stamp reflects yet.
    pending: BTreeSet<HostName>,
    /// The stamps of an epoch that this host has won.
    own: Option<(Epoch, Stamps)>,
    /// The stamps with which another host has ended an epoch.
    inherited: Option<(Epoch, Stamps)>,
    /// The latest epoch that this host has ended.
    ended: Option<Epoch>,
}

impl Stamps {
    fn of(&self, host: &HostName) -> Stamp {
        match &self.except {
            Some((latest, kept)) if latest == host => *kept,
            _ => self.common,
        }
    }
}

impl Newcomers {
    /// Notes that a guest on `host` is making its first request.
    pub fn note(&mut self, host: HostName) {
        self.pending.insert(host);
    }

    /// The stamp for `host`, as the owner in the epoch `won` knows it. `random` must never repeat itself.
    pub fn stamp(
        &mut self,
        won: Epoch,
        host: &HostName,
        random: impl FnMut() -> Stamp,
    ) -> Option<Stamp> {
        if Some(won) > self.ended {
            return Some(self.update(won, random)?.of(host));
        }
        // A newcomer that came too late for this epoch may be served in this host's next one.
        let (_, stamps) = self.own.as_ref()?;
        self.pending.is_empty().then(|| stamps.of(host))
    }

    /// Returns the stamps to hand over. No request may be served in the epoch `won` any more.
    pub fn end(&mut self, won: Epoch, random: impl FnMut() -> Stamp) -> Option<Stamps> {
        let stamps = self.update(won, random)?.clone();
        self.ended = Some(won);
        Some(stamps)
    }

    /// Takes what [`Newcomers::end`] has returned on another host, for the epoch `ended`.
    pub fn inherit(&mut self, ended: Epoch, stamps: Stamps) {
        self.inherited = Some((ended, stamps));
    }

    fn update(&mut self, won: Epoch, mut random: impl FnMut() -> Stamp) -> Option<&Stamps> {
        if self.own.as_ref().is_some_and(|(epoch, _)| *epoch > won) {
            return None;
        }
        // No other host can have served between two consecutive epochs.
        let own = (self.own.take()).filter(|(epoch, _)| epoch.next() >= won);
        let known = own.or(self.inherited.take_if(|(epoch, _)| epoch.next() == won));
        let mut stamps = match known {
            Some((_, stamps)) => stamps,
            None => Stamps {
                common: random(),
                except: None,
            },
        };
        for host in std::mem::take(&mut self.pending) {
            let kept = stamps.of(&host);
            stamps = Stamps {
                common: random(),
                except: Some((host, kept)),
            };
        }
        Some(&self.own.insert((won, stamps)).1)
    }
}
