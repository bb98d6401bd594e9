//! Accounts for the time that guests' requests and moves spend waiting, and names what they wait for.
//!
//! Each copy of a disk has one [`Waits`], and so has each host on which a guest uses the disk. Nothing here has a
//! thread or a timer, and nothing is decided from these figures. `journal/why-is-it-slow.md` has the reasons.

mod books;
mod causes;
mod latencies;
mod waits;

pub use books::{Kind, Outcome, PERIOD, Period, Requests, Totals, Waited};
pub use causes::{BottleneckKind, Cause};
pub use latencies::{FINE_BOUNDS_MICROS, coarsen};
pub use waits::{During, Held, Timed, Waits};
