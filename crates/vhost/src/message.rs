//! Waits until the hypervisor's next message can be handled without blocking.
//!
//! The `vhost` crate reads a message and writes its reply with blocking calls. A hypervisor that
//! stopped halfway through either would stall the other guests of the same thread.

use std::io::{self, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{ioctl_fionread, retry_on_intr};
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recv, recvmsg};
use tokio::io::unix::AsyncFd;
use vhost::vhost_user::message::MAX_MSG_SIZE;

use crate::error::HypervisorError;

/// A header holds the message's type, its flags and the size of its body, in four bytes each.
const HEADER_BYTES: usize = 12;
/// How often [`until_closed`] looks at the socket. It is a judgement.
const CLOSE_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// Waits until the hypervisor has closed the socket. No event shows that while a message is unread.
pub(crate) async fn until_closed(socket: &OwnedFd) {
    loop {
        tokio::time::sleep(CLOSE_CHECK_INTERVAL).await;
        let mut watched = [PollFd::new(socket, PollFlags::empty())];
        if poll(&mut watched, Some(&Timespec::default())) == Ok(1) {
            return;
        }
    }
}

/// Returns the type of the next message, and leaves the message in the socket. It also returns if the
/// socket has been closed, which the handler then finds.
pub(crate) async fn next_message(socket: &AsyncFd<OwnedFd>) -> io::Result<u32> {
    loop {
        let mut readable = socket.readable().await?;
        let mut header = [0; HEADER_BYTES];
        let peeked_bytes = match recv(socket, &mut header, RecvFlags::PEEK | RecvFlags::DONTWAIT) {
            Err(rustix::io::Errno::AGAIN) => 0,
            peeked => peeked?.0,
        };
        let [k0, k1, k2, k3, _, _, _, _, size @ ..] = header;
        // The handler refuses a larger size before it reads the body.
        let body_bytes = MAX_MSG_SIZE.min(u32::from_ne_bytes(size) as usize);
        let is_whole = peeked_bytes == HEADER_BYTES
            && ioctl_fionread(socket)? >= (HEADER_BYTES + body_bytes) as u64;
        if is_whole || readable.ready().is_read_closed() {
            check_room_for_reply(socket.get_ref())?;
            return Ok(u32::from_ne_bytes([k0, k1, k2, k3]));
        }
        readable.clear_ready();
    }
}

/// Returns a duplicate of the descriptor that comes with the next message, and leaves the message in
/// the socket. This is for a descriptor that the `vhost` crate would keep to itself.
pub(crate) fn peek_descriptor(socket: &OwnedFd) -> io::Result<Option<OwnedFd>> {
    let mut header = [0; HEADER_BYTES];
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let flags = RecvFlags::PEEK | RecvFlags::DONTWAIT | RecvFlags::CMSG_CLOEXEC;
    recvmsg(
        socket,
        &mut [IoSliceMut::new(&mut header)],
        &mut control,
        flags,
    )?;
    Ok(control.drain().find_map(|message| match message {
        RecvAncillaryMessage::ScmRights(mut descriptors) => descriptors.next(),
        _ => None,
    }))
}

/// A hypervisor waits for each reply, so the socket is full only if it has stopped reading them.
fn check_room_for_reply(socket: &OwnedFd) -> io::Result<()> {
    let mut watched = [PollFd::new(socket, PollFlags::OUT)];
    match retry_on_intr(|| poll(&mut watched, Some(&Timespec::default())))? {
        0 => Err(HypervisorError::RepliesUnread.into()),
        _ => Ok(()),
    }
}
