//! Sums over the whole fleet, with which one drive or path is compared.
//!
//! Each report takes its host's old share out of them and puts the new one in. So no question looks at another host.

use std::borrow::Borrow;
use std::collections::HashMap;
use std::hash::Hash;

use tidewater_api::health::DriveHealth;
use tidewater_ownership::HostName;

use super::rule::{self, Company};

/// A service time is rounded down to this many leading bits, which is less than an eighth off.
const SIGNIFICANT_BITS: u32 = 4;

/// Whether a share is put into the sums, or taken out of them.
#[derive(Clone, Copy, Debug)]
pub(super) enum Sign {
    Plus,
    Minus,
}

/// A sum for each key. A key whose sum is zero takes no memory.
#[derive(Clone, Debug)]
struct Tally<Key>(HashMap<Key, u128>);

impl<Key> Default for Tally<Key> {
    fn default() -> Self {
        Self(HashMap::new())
    }
}

impl<Key: Clone + Eq + Hash> Tally<Key> {
    fn get<Like: Eq + Hash + ?Sized>(&self, key: &Like) -> u128
    where
        Key: Borrow<Like>,
    {
        self.0.get(key).copied().unwrap_or(0)
    }

    fn change(&mut self, key: &Key, sign: Sign, amount: u128) {
        let sum = sign.apply(self.get(key), amount);
        match sum {
            0 => self.0.remove(key),
            _ => self.0.insert(key.clone(), sum),
        };
    }
}

impl Sign {
    fn apply(self, sum: u128, amount: u128) -> u128 {
        match self {
            Self::Plus => sum + amount,
            Self::Minus => sum - amount,
        }
    }
}

/// How many drives of each kind have each service time.
#[derive(Clone, Debug, Default)]
pub(super) struct DrivePeers(Tally<(bool, u32)>);

impl DrivePeers {
    fn class(drive: &DriveHealth) -> (bool, u32) {
        let micros = drive.service_micros.high;
        let dropped = (u32::BITS - micros.leading_zeros()).saturating_sub(SIGNIFICANT_BITS);
        (drive.spins, micros >> dropped << dropped)
    }

    pub(crate) fn count(&mut self, drives: &[DriveHealth], sign: Sign) {
        for drive in drives {
            self.0.change(&Self::class(drive), sign, 1);
        }
    }

    /// The median among the other drives of the kind of `drive`, which must have been counted. Of two in the
    /// middle, it is the slower.
    pub(super) fn median_beside(&self, drive: &DriveHealth) -> Option<u32> {
        let own = Self::class(drive);
        let alike = (self.0.0.iter()).filter(|((spins, _), _)| *spins == drive.spins);
        let mut counts = Vec::from_iter(alike.map(|(it, n)| (it.1, n - u128::from(*it == own))));
        counts.sort_unstable();
        let (total, mut passed) = (counts.iter().map(|it| it.1).sum::<u128>(), 0);
        let middle = counts.into_iter().find(|(_, count)| {
            passed += count;
            passed > total / 2
        });
        Some(middle?.0)
    }
}

/// One troubled path's share in [`PathPeers`].
#[derive(Clone, Debug)]
pub(super) struct Flow {
    pub ends: [HostName; 2],
    pub racks: [String; 2],
    pub rates: Company,
    pub is_lossy: bool,
    pub is_late: bool,
    /// Whether it keeps data waiting, while its sender gets out only a small part of what it should, over all paths together.
    pub is_starved: bool,
}

/// How many paths have one kind of trouble, and how many hosts have shown that they are free of it. Sound paths are
/// not counted one by one, because most carry too little to meet any trouble.
#[derive(Clone, Debug, Default)]
pub(super) struct Census {
    ailing_at: Tally<HostName>,
    ailing: u128,
    sound: u128,
}

impl Census {
    fn count_ailing(&mut self, flow: &Flow, sign: Sign) {
        self.ailing = sign.apply(self.ailing, 1);
        for host in &flow.ends {
            self.ailing_at.change(host, sign, 1);
        }
    }

    pub(super) fn count_sound(&mut self, is_sound: bool, sign: Sign) {
        self.sound = sign.apply(self.sound, is_sound.into());
    }

    /// Whether the trouble is common among the paths that avoid the worse end of `flow`.
    pub(super) fn is_common_beside(&self, flow: &Flow) -> bool {
        rule::is_common(self.ailing_beside(flow), self.sound)
    }

    /// Whether it would be so even without one of those, which may ail by chance.
    pub(super) fn is_widespread_beside(&self, flow: &Flow) -> bool {
        rule::is_common(self.ailing_beside(flow).saturating_sub(1), self.sound)
    }

    fn ailing_beside(&self, flow: &Flow) -> u128 {
        let [from, to] = flow.ends.each_ref().map(|host| self.ailing_at.get(host));
        self.ailing.saturating_sub(from.max(to))
    }
}

/// What the troubled paths deliver out of and into each rack, and how widespread their trouble is.
#[derive(Clone, Debug, Default)]
pub(super) struct PathPeers {
    troubled: [Tally<String>; 2],
    narrow: [Tally<String>; 2],
    pub losses: Census,
    pub lateness: Census,
    /// Its sound hosts are those that fill their links.
    pub rates: Census,
}

impl PathPeers {
    pub(crate) fn count(&mut self, flow: &Flow, sign: Sign) {
        for (end, rack) in flow.racks.iter().enumerate() {
            self.troubled[end].change(rack, sign, flow.rates.troubled);
            self.narrow[end].change(rack, sign, flow.rates.narrow);
        }
        // Where all links are narrower than they were said to be, whichever gets the most traffic loses packets.
        if flow.is_lossy || flow.is_starved {
            self.losses.count_ailing(flow, sign);
        }
        if flow.is_late {
            self.lateness.count_ailing(flow, sign);
        }
        if flow.is_starved {
            self.rates.count_ailing(flow, sign);
        }
    }

    /// The traffic that leaves the rack of the flow's sender or enters that of its receiver, whichever is more.
    pub(super) fn company(&self, flow: &Flow) -> Company {
        let [from, to] = &flow.racks;
        let most = |[out, into]: &[Tally<String>; 2]| out.get(from).max(into.get(to));
        Company {
            troubled: most(&self.troubled),
            narrow: most(&self.narrow),
        }
    }
}
