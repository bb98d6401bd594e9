//! Reads what only earlier releases have stored.
//!
//! Invariant: whatever is found here is converted as its copy is opened, and is never written again. Suppose that an agent
//! of version 9 was killed with writes in its staging log. [`old_logs`] reads them, recovery puts them into the image, and
//! the log is removed before the first guest is served.
//!
//! `old_journal` needs a standby's private state, so `replica/standby` declares it as a module of its own.

pub(crate) mod in_place;
pub(crate) mod old_logs;
