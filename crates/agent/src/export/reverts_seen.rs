//! Disconnects the client of a plain export once its disk has been reverted. An attached guest is fenced instead.
//!
//! A revert is refused while a client is known. Say that a client's host is cut off until the owner has forgotten its session,
//! and that the disk is reverted meanwhile. The client's cache is then outdated, and its agent must not find it a new route.

use std::sync::OnceLock;

use tidewater_device::Error;
use tidewater_ownership::Requester;

/// How many reverts had been ordered when one connection was opened.
#[derive(Debug, Default)]
pub(super) struct RevertsSeen(OnceLock<u32>);

impl RevertsSeen {
    /// Notes the present count, unless one has been noted before.
    pub(super) fn note(&self, reverts: u32) {
        self.0.get_or_init(|| reverts);
    }

    /// Fails if `requester` is a plain client, and its disk's owner counts more reverts `now` than at first.
    pub(super) fn check(&self, requester: Requester, now: impl Fn() -> u32) -> Result<(), Error> {
        if requester == Requester::Plain && *self.0.get_or_init(&now) < now() {
            return Err(Error::MustDisconnect("the disk has been reverted".into()));
        }
        Ok(())
    }
}
