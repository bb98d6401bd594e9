//! How much of the hosts' space may be used and promised.

use std::str::FromStr;

use tidewater_space::FillMax;

/// Without a limit, this is how often a host may be overcommitted before an alert says so. It is Cinder's default.
const NOTICED_OVERCOMMIT: Overcommit = Overcommit(20.0);

/// The controller's options about space.
#[derive(Clone, Copy, Debug, Default)]
pub struct Policy {
    pub fill_max: FillMax,
    pub overcommit_max: Option<Overcommit>,
}

/// The sum of the sizes of a host's disks, over the size of its drives.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Overcommit(pub f64);

impl FromStr for Overcommit {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let text = text.trim();
        let (number, unit) = match text.strip_suffix('%') {
            Some(percent) => (percent, 100.0),
            None => (text.strip_suffix(['x', 'X', '×']).unwrap_or(text), 1.0),
        };
        let times = number.trim_end().parse().map(|it: f64| it / unit);
        (times
            .ok()
            .filter(|it| it.is_finite() && *it > 0.0)
            .map(Self))
        .ok_or("give a factor above zero, such as 3, 1.5x or 150%")
    }
}

impl Policy {
    /// The overcommitment past which a host is avoided, and raises an alert.
    pub fn overcommit(self) -> Overcommit {
        self.overcommit_max.unwrap_or(NOTICED_OVERCOMMIT)
    }
}
