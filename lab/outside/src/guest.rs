//! The clients that write to a disk.
//!
//! Each writer has sectors of its own, so the writes to any one sector are in a known order. The borders
//! between writers lie inside blocks of 4 KiB, so they still race for those blocks.

use std::ops::Range;

use anyhow::Result;

use crate::{
    record::{Action, Answer},
    sector::{DISK_SECTORS, Stamp},
    session::Session,
    trial::{HOSTS, Trial, pick, sleep_ms},
};

/// A disk has this many writers that follow it, and they take turns to own a stripe.
pub(crate) const WRITERS: usize = 2;
const STRIPE_SECTORS: usize = 253;
/// The sectors from here on belong to the writers that try each host's own copy.
const PROBED_SECTORS_START: usize = DISK_SECTORS - 512;
const STRIPES_PER_WRITER: usize = PROBED_SECTORS_START / STRIPE_SECTORS / WRITERS;
const PROBED_SECTORS_PER_HOST: usize = 100;

/// Writes data to nine tenths of a new disk, and flushes it.
pub(crate) fn fill(trial: &Trial, disk: &str, host: &str) -> Result<()> {
    let uri = trial.cluster.node(host).follow_uri(disk);
    let mut session = Session::open(trial, disk, host, &uri)?;
    let mut answer = Answer::Done;
    for first in (0..PROBED_SECTORS_START).step_by(512) {
        if answer == Answer::Done && fastrand::u8(..10) > 0 {
            answer = session.exchange(vec![(write(trial), first..first + 512)]);
        }
    }
    if answer == Answer::Done {
        session.exchange(vec![(Action::Flush, 0..0)]);
    }
    session.file();
    Ok(())
}

/// Uses the disk through the `follow/` exports of random hosts, until the guests are stopped.
pub(crate) fn follow(trial: &Trial, disk: &str, writer: usize) {
    while trial.is_running() {
        let host = pick(&HOSTS);
        let uri = trial.cluster.node(host).follow_uri(disk);
        let leaves_at = trial.now() + fastrand::f64() * 20.0;
        let stays = || trial.admits_guests(host) && trial.now() < leaves_at;
        work(trial, disk, writer, (host, &uri), stays);
    }
}

/// Makes one connection to an export, and keeps it busy while `stays` says so or until a request fails.
pub(crate) fn work(
    trial: &Trial,
    disk: &str,
    writer: usize,
    (host, uri): (&str, &str),
    stays: impl Fn() -> bool,
) {
    sleep_ms(20..50);
    let Some(Ok(mut session)) = stays().then(|| Session::open(trial, disk, host, uri)) else {
        return;
    };
    while stays() && session.exchange(batch(trial, writer)) == Answer::Done {
        if trial.draw_flush(6) {
            if session.exchange(vec![(Action::Flush, 0..0)]) != Answer::Done {
                break;
            }
            trial.note_flush(disk);
        }
        sleep_ms(0..trial.guest_pause_ms);
    }
    session.file();
}

/// Keeps trying to write to one host's own copy, whether or not that is the owner. A connection is kept
/// for a while after it has been refused, since it must not come back to life on a stale copy.
pub(crate) fn probe(trial: &Trial, disk: &str, host_index: usize) {
    let host = HOSTS[host_index];
    let uri = trial.cluster.node(host).copy_uri(disk);
    while trial.is_running() {
        sleep_ms(200..800);
        let open = || Session::open(trial, disk, host, &uri);
        let Some(Ok(mut session)) = trial.admits_guests(host).then(open) else {
            continue;
        };
        // A standby's export is one frozen point, so reading it says nothing about the live disk.
        let is_live = !session.is_read_only();
        let mut refusals_left = if is_live { 20 } else { 1 };
        while trial.admits_guests(host) && refusals_left > 0 {
            let first = PROBED_SECTORS_START + host_index * PROBED_SECTORS_PER_HOST;
            let sector = first + fastrand::usize(..PROBED_SECTORS_PER_HOST);
            let mut batch = vec![(write(trial), sector..sector + 1)];
            batch.extend(is_live.then(|| (Action::Read(Vec::new()), 0..64)));
            match session.exchange(batch) {
                Answer::Done => sleep_ms(5..40),
                Answer::Refused => refusals_left -= 1,
                Answer::Unknown => break,
            }
        }
        session.file();
    }
}

fn write(trial: &Trial) -> Action {
    Action::Write {
        stamp: trial.new_stamp(),
        is_fua: trial.draw_flush(20),
    }
}

/// Draws up to eight requests for different stripes. The first stripes are hot, and the last ones are so
/// seldom written that a write which is lost there stays lost until it is read.
fn batch(trial: &Trial, writer: usize) -> Vec<(Action, Range<usize>)> {
    let skewed = |_| (0..3).fold(STRIPES_PER_WRITER - 1, |top, _| fastrand::usize(..=top));
    let mut stripes: Vec<_> = (0..fastrand::usize(1..=8)).map(skewed).collect();
    stripes.sort_unstable();
    stripes.dedup();
    let request = |stripe: usize| {
        let stripe_start = (stripe * WRITERS + writer) * STRIPE_SECTORS;
        let length = pick(&[1, 3, 8, 8, 8, 8, 16, 16, 40, 128]);
        let mut start = stripe_start + fastrand::usize(..=STRIPE_SECTORS - length);
        if length >= 8 && fastrand::u8(..4) > 0 {
            start = (start / 8 * 8).max(stripe_start);
        }
        let trim = Action::Write {
            stamp: Stamp::ZERO,
            is_fua: false,
        };
        let action = match fastrand::u8(..20) {
            0 => trim,
            1..6 => Action::Read(Vec::new()),
            _ => write(trial),
        };
        (action, start..start + length)
    };
    stripes.into_iter().map(request).collect()
}
