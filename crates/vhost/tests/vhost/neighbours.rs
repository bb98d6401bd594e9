//! A hypervisor that stops halfway does not stall another that is served on the same thread.

use std::io::{Read, Write};
use std::os::unix::net::UnixStream;
use std::thread;
use std::time::Duration;

use tokio::runtime::Builder;

use crate::disk::Ram;

/// `GET_FEATURES`, which has no body, and `SET_FEATURES` without its body.
const GET_FEATURES: [u32; 3] = [1, 1, 0];
const SET_FEATURES: [u32; 3] = [2, 1, 8];

fn bytes(header: [u32; 3]) -> Vec<u8> {
    header.into_iter().flat_map(u32::to_ne_bytes).collect()
}

/// One hypervisor sends `sent` and then does nothing. The other must still get its answers.
fn a_neighbour_is_answered_after(sent: &[u8]) {
    let [(mut stalled, first), (mut sound, second)] = [(); 2].map(|()| UnixStream::pair().unwrap());
    stalled.write_all(sent).unwrap();
    thread::spawn(move || {
        let runtime = Builder::new_current_thread().enable_all().build().unwrap();
        let disk = std::sync::Arc::new(Ram::new());
        let serve = |socket| tidewater_vhost::serve(socket, &disk);
        runtime.block_on(async { tokio::join!(serve(first), serve(second)) })
    });
    let limit = Duration::from_secs(20);
    sound.set_read_timeout(Some(limit)).unwrap();
    for _ in 0..100 {
        sound.write_all(&bytes(GET_FEATURES)).unwrap();
        sound.read_exact(&mut [0; 20]).unwrap();
    }
}

#[test]
fn part_of_a_header_stalls_nobody() {
    a_neighbour_is_answered_after(&bytes(GET_FEATURES)[..5]);
}

#[test]
fn a_header_without_its_body_stalls_nobody() {
    a_neighbour_is_answered_after(&bytes(SET_FEATURES));
}

#[test]
fn replies_that_are_never_read_stall_nobody() {
    a_neighbour_is_answered_after(&bytes(GET_FEATURES).repeat(2000));
}
