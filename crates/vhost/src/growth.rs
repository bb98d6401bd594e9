//! Tells a hypervisor that its disk has grown.
//!
//! The hypervisor may give the server a second socket, for messages in the other direction. The server
//! sends a *configuration change* there. The hypervisor then reads the device's configuration again,
//! and interrupts the guest. QEMU ignores the message while the device is stopped, and does not read the
//! configuration when it reconnects. So the message is sent each time the device starts, until the
//! hypervisor has read the present size on this connection.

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
    /// The hypervisor has read the present size.
    Known,
}

impl SizeNotifier {
    pub(crate) fn set_channel(&mut self, channel: Option<OwnedFd>) {
        self.channel = channel;
    }

    pub(crate) fn note_growth(&mut self) {
        self.stage = Stage::Due;
    }

    pub(crate) fn note_configuration_read(&mut self) {
        self.stage = Stage::Known;
    }

    /// Sends a configuration change if one is due. It never blocks.
    pub(crate) fn notify_if_due(&mut self, guest_state: GuestState) {
        match (self.stage, guest_state, &self.channel) {
            (Stage::Sent, GuestState::Stopped, _) => self.stage = Stage::Due,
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
