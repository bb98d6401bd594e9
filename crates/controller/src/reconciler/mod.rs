//! The loops that ask [`tidewater_policy::reconciler`] for the next steps, and commit them.
//!
//! 1. A report or a change in the registry puts the groups, hosts and intents that it affects on the
//!    [`Agenda`](crate::agenda::Agenda).
//! 2. `stepping` commits the next change for each of those, and sets a deadline for whatever waits. What is at rest is not
//!    looked at again, except by the slow `sweep`.
//! 3. `planning` allots hosts and links to the goals that are not fulfilled. That can take long, and has a task of its own.

pub(crate) mod planning;
pub(crate) mod stepping;
mod sweep;
