//! Tells a hypervisor that its disk has grown.
//!
//! The hypervisor may give the server a second socket, for messages in the other direction. The server
//! sends a *configuration change* there. The hypervisor then reads the device's configuration again,
//! and interrupts the guest. QEMU ignores the message while the device is stopped, and does not read the
//! configuration when it reconnects. So the message is sent each time the device starts, until the
//! hypervisor has read the present size on this connection. A read before the device starts does not count
//! for a guest that has migrated here, because that guest has its size from another hypervisor.
//!
//! QEMU 7.2 interrupts its guest only if the size differs from the one that it has read before. So a hypervisor
//! whose arriving guest has missed a growth is given that guest's size until its device starts.

use std::os::fd::OwnedFd;

use rustix::net::{SendFlags, send};
use vhost::vhost_user::message::BackendReq;

use crate::disk::GuestState;

/// A header's flags for version 1 of the protocol. No reply is asked for, so nothing waits for one.
const FLAGS: u32 = 1;

/// Whether one hypervisor knows its disk's size, and the means to tell it.
#[derive(Debug, Default)]
pub(crate) struct SizeNotifier {
    channel: Option<OwnedFd>,
    stage: Stage,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Stage {
    /// The hypervisor may have an older size.
    #[default]
    Due,
    /// The hypervisor has been told since the device last started.
    Sent,
    /// The hypervisor has read the present size while the device was stopped. A guest that boots gets that size.
    Read,
    /// The hypervisor has read the present size, and its guest has it too.
    Known,
}

impl SizeNotifier {
    pub(crate) fn set_channel(&mut self, channel: Option<OwnedFd>) {
        self.channel = channel;
    }

    pub(crate) fn can_notify(&self) -> bool {
        self.channel.is_some()
    }

    pub(crate) fn is_known(&self) -> bool {
        self.stage == Stage::Known
    }

    pub(crate) fn note_growth(&mut self) {
        self.stage = Stage::Due;
    }

    pub(crate) fn note_configuration_read(&mut self, guest_state: GuestState) {
        self.stage = match (self.stage, guest_state) {
            (Stage::Due | Stage::Read, GuestState::Stopped) => Stage::Read,
            _ => Stage::Known,
        };
    }

    /// Sends a configuration change if one is due. It never blocks. `has_migrated` is asked only while that matters.
    pub(crate) fn notify_if_due(
        &mut self,
        guest_state: GuestState,
        has_migrated: impl FnOnce() -> bool,
    ) {
        if self.stage == Stage::Read && has_migrated() {
            self.stage = Stage::Due;
        }
        match (self.stage, guest_state, &self.channel) {
            (Stage::Sent, GuestState::Stopped, _) => self.stage = Stage::Due,
            (Stage::Read, GuestState::Running(Some(_)), _) => self.stage = Stage::Known,
            (Stage::Due, GuestState::Running(_), Some(channel)) => {
                self.stage = Stage::Sent;
                // The header has the message's type, its flags, and the size of its body.
                let header = [BackendReq::CONFIG_CHANGE_MSG.into(), FLAGS, 0].map(u32::to_ne_bytes);
                let flags = SendFlags::DONTWAIT | SendFlags::NOSIGNAL;
                if let Err(error) = send(channel, header.as_flattened(), flags) {
                    tracing::warn!(%error, "cannot tell a hypervisor to read its disk's size");
                }
            }
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::os::unix::net::UnixStream;

    use super::*;

    #[test]
    fn a_read_before_the_device_starts_counts_only_for_a_guest_that_boots() {
        for has_migrated in [false, true] {
            let (ours, mut theirs) = UnixStream::pair().unwrap();
            theirs.set_nonblocking(true).unwrap();
            let mut is_told = || theirs.read(&mut [0; 12]).is_ok();
            let mut notifier = SizeNotifier::default();
            notifier.set_channel(Some(ours.into()));
            notifier.note_configuration_read(GuestState::Stopped);
            notifier.notify_if_due(GuestState::Stopped, || false);
            notifier.notify_if_due(GuestState::Running(None), || has_migrated);
            assert_eq!(is_told(), has_migrated);

            notifier.note_configuration_read(GuestState::Running(None));
            notifier.notify_if_due(GuestState::Running(Some([1, 1])), || has_migrated);
            assert!(!is_told());
        }
    }
}
