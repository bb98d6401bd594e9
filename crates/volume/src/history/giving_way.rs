//! Gives back the space of the instants that can be taken again, when [their drive](crate::storage::Rank) asks for it.
//!
//! Invariant: an instant that a snapshot or a pin keeps is left alone, and so are its readers, since failing those frees nothing.

use std::sync::Arc;
use std::time::Duration;

use super::chain::Link;
use super::view::Opener;
use super::{FrozenView, History};
use crate::error::VolumeError;
use crate::image::Image;
use crate::storage::{Borrower, Rank};

/// How long a request for space waits for a save or for a step of a merge, whose drive may hang. It is a judgement.
pub(super) const GIVE_WAY_TIMEOUT: Duration = Duration::from_secs(10);

impl History {
    /// Returns the layers that take space and would give way, oldest first. This never waits for I/O.
    fn borrowed_layers(&self, views: &[Arc<FrozenView>]) -> Vec<(Link, Rank)> {
        let shown = self.shown.lock();
        let (mut borrowed, mut later_bytes) = (Vec::new(), 0);
        for link in shown.links.iter().rev() {
            later_bytes += link.layer.data_bytes();
            let readers = || (views.iter()).filter(|it| it.serial() == Some(link.layer.serial));
            let takes_space = later_bytes > 0 || readers().any(|it| it.pinned_bytes() > 0);
            let is_anchor = shown.has_incoming && readers().any(|it| it.opener() == Opener::Backup);
            let rank = match link.holders.as_slice() {
                holders if holders.iter().any(|it| it.is_precious()) => None,
                [_, ..] => takes_space.then_some(Rank::Backup),
                [] if is_anchor => Some(Rank::IncomingLayer),
                [] => (takes_space && readers().next().is_some()).then_some(Rank::View),
            };
            borrowed.extend(rank.map(|rank| (link.clone(), rank)));
        }
        borrowed.reverse();
        borrowed
    }

    fn has_borrowed(&self) -> bool {
        if !self.is_active() {
            return false;
        }
        let views = self.views();
        self.shown.lock().has_incoming
            || views.iter().any(|it| it.has_private_blocks())
            || !self.borrowed_layers(&views).is_empty()
    }

    fn give_back(&self, image: &Image, rank: Rank) -> bool {
        if !self.is_active() {
            return false;
        } else if rank == Rank::UnwantedLayer {
            return self.merge_some(image);
        } else if rank == Rank::Index {
            let mut indexes = self.views().into_iter().flat_map(|it| it.indexes());
            return indexes.any(|it| {
                it.try_lock_for(GIVE_WAY_TIMEOUT)
                    .is_some_and(|mut it| it.give_way())
            });
        }
        let (views, why) = (self.views(), VolumeError::FrozenViewWithoutRoom.to_string());
        if let Some(view) = (views.iter()).find(|it| rank == Rank::View && it.has_private_blocks())
        {
            tracing::warn!(
                why,
                "cannot keep a frozen view, so its reader is disconnected"
            );
            return view.disconnect_within(GIVE_WAY_TIMEOUT, &why);
        }
        let oldest = || (self.borrowed_layers(&views).into_iter()).find(|(_, it)| *it == rank);
        let is_incoming = rank == Rank::IncomingLayer && self.shown.lock().has_incoming;
        if !is_incoming && oldest().is_none() {
            return false;
        }
        let chain = self.chain.try_lock_for(GIVE_WAY_TIMEOUT);
        let Some(mut chain) = chain.filter(|it| !it.is_closed()) else {
            return false;
        };
        // The instant may have become a snapshot meanwhile.
        if let Some((link, _)) = oldest() {
            tracing::warn!(
                why,
                "cannot keep a frozen view, so its reader is disconnected"
            );
            chain.release(|holder| link.holders.contains(&holder));
            self.fail_views(&[link], &why);
        }
        if is_incoming {
            chain.empty_incoming();
        }
        self.prune(&mut chain);
        // The dropped layers free their space only once nothing shows them.
        self.show(&chain);
        if let Err(error) = chain.store_if_changed() {
            tracing::debug!(%error, "a frozen view's space stays in use for now");
        }
        self.show(&chain);
        true
    }
}

impl Borrower for Image {
    fn has_borrowed(&self) -> bool {
        self.history().has_borrowed()
    }

    fn give_back(&self, rank: Rank) -> bool {
        self.history().give_back(self, rank)
    }
}
