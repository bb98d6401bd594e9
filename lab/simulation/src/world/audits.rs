//! Audits that a test runs by hand, of a peer that need not be sound.

use tidewater_mirror::{VerifyAction, VerifyMode};

use super::{Peer, World};

impl World {
    /// Audits `peer` on its running stream, and returns whether it passes. `meanwhile` is called between any two steps.
    pub fn audit(&mut self, peer: Peer, mut meanwhile: impl FnMut(&mut Self)) -> bool {
        for _ in 0..self.guest.current.len() + 20 {
            let (now, allowance) = (self.now, self.allowance);
            let action = self.on_stream(peer, |stream| {
                Ok((stream.outbound).verify(VerifyMode::Audit, now, 0, &allowance)?)
            });
            meanwhile(self);
            match action.expect("the stream runs") {
                VerifyAction::Wait => {}
                VerifyAction::Read(reader) => self.always(peer, |it| it.unhashed = Some(reader)),
                VerifyAction::Finish(result) => {
                    return result.vouches_for_peer(VerifyMode::Audit);
                }
            }
            self.hash_step(peer);
            meanwhile(self);
            (self.owner.volume.apply_staged()).expect("the disk is sound");
            self.exchange(peer);
        }
        panic!("an audit ends");
    }
}
