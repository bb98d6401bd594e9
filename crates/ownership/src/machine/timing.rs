//! The timeouts of a copy's state machines. No promise depends on any of them.

use std::time::Duration;

/// Every duration that a [`crate::CopyMachine`] puts into an operation.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Timing {
    /// How long the gate may be closed while the guest's last writes reach the source's image.
    pub drain: Doubling,
    /// How long the source waits after the cutover before it asks for the disk back.
    pub commit: Doubling,
    /// How long the source waits between two attempts at a handoff.
    pub handoff_backoff: Doubling,
    /// How long a sync standby has to confirm the writes made before guests began to wait for it.
    pub confirmation: Duration,
    /// How long the enrollment and the failover wait before they try a step again.
    pub retry: Duration,
    /// How long an owner must be silent before a standby that is to be promoted fences it.
    pub owner_silence: Duration,
    /// How long that standby lets an owner that is not silent try to hand the disk over.
    pub promotion: Duration,
}

impl Timing {
    /// The values that the agent uses.
    pub const DEFAULT: Self = Self {
        // The drain and the commit together keep a guest's pause under 3 s when the destination
        // dies, with time left for the compare-and-swap that takes the disk back. Both limits stay
        // under the 30 s after which a Linux guest gives up on a request. The other values are
        // judgements, for which no measurement is recorded.
        drain: Doubling {
            first: Duration::from_millis(350),
            max: Duration::from_secs(12),
        },
        commit: Doubling {
            first: Duration::from_millis(2200),
            max: Duration::from_secs(17),
        },
        handoff_backoff: Doubling {
            first: Duration::from_millis(10),
            max: Duration::from_secs(2),
        },
        // Guests wait for the standby whether or not this runs out, and the stream decides when they have
        // waited too long, which is after at most 20 s. Any standby that the stream keeps must pass.
        confirmation: Duration::from_secs(30),
        retry: Duration::from_millis(100),
        // An owner sends a heartbeat to its sync standby several times a second.
        owner_silence: Duration::from_millis(1500),
        // This leaves time for one whole attempt at a handoff, with its first timeouts.
        promotion: Duration::from_secs(4),
    };
}

/// A duration that doubles each time it has proved too short, up to a limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Doubling {
    /// The duration to begin with.
    pub first: Duration,
    /// The longest duration.
    pub max: Duration,
}

impl Doubling {
    /// Returns the duration after it has doubled `times` times.
    pub(super) fn after(self, times: u32) -> Duration {
        self.first
            .saturating_mul(2_u32.saturating_pow(times))
            .min(self.max)
    }

    /// Returns whether more doubling would still lengthen the duration.
    pub(super) fn can_grow(self, times: u32) -> bool {
        self.after(times) < self.max
    }
}
