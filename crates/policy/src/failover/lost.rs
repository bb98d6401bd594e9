//! Says which hosts one decision gives up together.
//!
//! Those are the hosts of its order, and any host that was to be failed over earlier and has been silent ever since. Say that a
//! VM's disks are on two dead hosts of different racks. The failover of the first refuses it, and that of the second takes it whole.

use tidewater_cluster::Cluster;
use tidewater_cluster::fleet::Seconds;
use tidewater_cluster::store::FailoverEntry;
use tidewater_ownership::HostName;

/// Who orders a failover, and what it may cost. Terms that allow more compare as greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Terms {
    /// The controllers order it for a silent host.
    Automatic,
    /// An operator does.
    Lossless,
    /// An operator does, and lets each disk lose the writes of this many seconds.
    Losing(u64),
}

impl Terms {
    fn of(entry: &FailoverEntry) -> Self {
        match entry.loss_seconds_max {
            Some(seconds) => Self::Losing(seconds),
            None if entry.is_automatic => Self::Automatic,
            None => Self::Lossless,
        }
    }

    /// How many seconds of writes each disk may lose, if any.
    pub(crate) fn loss_seconds_max(self) -> Option<u64> {
        match self {
            Self::Losing(seconds) => Some(seconds),
            Self::Automatic | Self::Lossless => None,
        }
    }
}

/// The hosts that are given up, by an order that has been stored or by one that is only considered.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Lost<'a> {
    named: Named<'a>,
    pub terms: Terms,
    /// Only a report that was made after this moment shows that a host is alive.
    pub asked_at: Seconds,
}

#[derive(Clone, Copy, Debug)]
enum Named<'a> {
    /// The hosts whose entries have this id.
    Stored(uuid::Uuid),
    Listed(&'a [HostName]),
    SilentFor(Seconds),
}

impl<'a> Lost<'a> {
    /// Those of the order whose entry for `host` is `entry`.
    pub(crate) fn stored(cluster: &Cluster, host: &HostName, entry: &FailoverEntry) -> Self {
        Self {
            named: Named::Stored(entry.id),
            terms: Terms::of(entry),
            asked_at: cluster.fleet.failovers.seen_at(host),
        }
    }

    /// Those of an order for `hosts`, if that had been given at `asked_at`.
    pub(crate) fn planned(hosts: &'a [HostName], terms: Terms, asked_at: Seconds) -> Self {
        Self {
            named: Named::Listed(hosts),
            terms,
            asked_at,
        }
    }

    /// Those that the controllers give up after `limit` seconds of silence.
    pub(super) fn silent(cluster: &Cluster, limit: Seconds) -> Self {
        Self {
            named: Named::SilentFor(limit),
            terms: Terms::Automatic,
            asked_at: cluster.now,
        }
    }

    /// Whether the order itself is for `host`.
    pub(crate) fn names(&self, cluster: &Cluster, host: &HostName) -> bool {
        match self.named {
            Named::Stored(id) => {
                (cluster.catalog.failovers.get(host)).is_some_and(|it| it.id == id)
            }
            Named::Listed(hosts) => hosts.contains(host),
            Named::SilentFor(limit) => cluster.seconds_silent(host) >= limit,
        }
    }

    /// The terms on which `host` is given up, if it is. An earlier order never allows more than the present one.
    pub(crate) fn terms_of(&self, cluster: &Cluster, host: &HostName) -> Option<Terms> {
        if self.names(cluster, host) {
            return Some(self.terms);
        }
        let (soft, earlier) = (
            &cluster.fleet.failovers,
            cluster.catalog.failovers.get(host)?,
        );
        let has_returned =
            (cluster.host_status(host)).is_some_and(|it| it.received > soft.seen_at(host));
        (soft.has_seen(host, earlier.id) && !has_returned)
            .then(|| Terms::of(earlier).min(self.terms))
    }

    pub(crate) fn includes(&self, cluster: &Cluster, host: &HostName) -> bool {
        self.terms_of(cluster, host).is_some()
    }

    /// Whether `host` has neither reported since the order, nor been silent for long enough to count as down.
    pub(super) fn awaits(&self, cluster: &Cluster, host: &HostName) -> bool {
        !cluster.has_reported_since(host, self.asked_at) && !cluster.is_known_down(host)
    }
}
