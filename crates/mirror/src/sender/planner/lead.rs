//! Takes a guest's lead over its peer away without stopping it.

/// How far a guest and its peer had got at one moment, on the scale of `Backpressure::written`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Lead {
    pub written: u64,
    pub arrived: u64,
}

impl Lead {
    /// Returns the limit that lets the guest write one byte for every two that have arrived since that moment.
    pub(crate) fn limit(self, arrived_now: u64) -> u64 {
        self.written + arrived_now.saturating_sub(self.arrived) / 2
    }
}
