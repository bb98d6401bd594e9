//! A copy from drive to drive over plain TCP, with no TLS, checksums, order or syncs. No contender can
//! be expected to use less CPU time on the same links.

use std::{
    io::{ErrorKind, Read, Write},
    net::{TcpListener, TcpStream},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::{Duration, Instant},
};

use anyhow::Result;
use rustix::time::{ClockId, clock_gettime};
use tidewater_device::Buffer;
use tidewater_rig::{Place, TIMEOUT};

use crate::{
    direct,
    units::{GIB, index},
};

/// This many connections keep a pair of drives busy.
const CONNECTIONS: u64 = 8;
const PIECE_BYTES: u64 = 512 << 10;
/// Headers take 4.4% of a link whose packets have 1,500 bytes.
const GOODPUT_PERCENT: u64 = 94;

/// A file that is all data, and the host that has it.
pub(super) type End<'a> = (&'a Place, PathBuf);

/// The figures of the plain copy.
#[derive(Clone, Copy, Debug)]
pub(super) struct PlainCopy {
    pub(super) bytes_per_second: f64,
    /// At both ends together.
    pub(super) cpu_seconds_per_gib: f64,
}

impl PlainCopy {
    /// Copies the first file of each pair over the second, all pairs at once and again and again
    /// until `meanwhile` has returned.
    ///
    /// It keeps just under `link_mbit`, because a queue at the rig's cap would double its CPU time.
    pub(super) fn measure<T>(
        pairs: &[[End; 2]],
        link_mbit: u64,
        meanwhile: impl FnOnce() -> T,
    ) -> Result<(Self, T)> {
        let mut ends = Vec::new();
        for [(source, from), (destination, to)] in pairs {
            let address = (destination.address(), 0);
            let listener = destination.within(|| Ok(TcpListener::bind(address)?))?;
            let from_here = |[from, _]: &&[End; 2]| from.0.address() == source.address();
            let sharing = CONNECTIONS * pairs.iter().filter(from_here).count() as u64;
            let bits = sharing * PIECE_BYTES * 8 * 100 / GOODPUT_PERCENT;
            let interval = Duration::from_nanos((1000 * bits).checked_div(link_mbit).unwrap_or(0));
            for number in 0..CONNECTIONS {
                let socket = source.connect(listener.local_addr()?, TIMEOUT)?;
                ends.push((Some(interval), socket, from, number));
                ends.push((None, listener.accept()?.0, to, number));
            }
        }
        let started = Instant::now();
        let is_over = AtomicBool::new(false);
        let copy = || {
            direct::in_parallel(ends, |(interval, socket, path, number)| {
                let bytes = run_end(interval, socket, path, number, started, &is_over)?;
                let cpu = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime))?;
                Ok((bytes, cpu))
            })
        };
        let (outcomes, result) = std::thread::scope(|scope| {
            let copying = scope.spawn(copy);
            let result = meanwhile();
            is_over.store(true, Relaxed);
            (copying.join().expect("the copy panicked"), result)
        });
        let outcomes = outcomes?;
        let bytes = outcomes.iter().map(|(bytes, _)| bytes).sum::<u64>() as f64;
        let cpu: Duration = outcomes.iter().map(|(_, cpu)| cpu).sum();
        let figures = Self {
            bytes_per_second: bytes / started.elapsed().as_secs_f64(),
            cpu_seconds_per_gib: cpu.as_secs_f64() * GIB as f64 / bytes,
        };
        Ok((figures, result))
    }
}

/// Runs one end of connection `number`, and returns how much it has written to its file. The sending
/// end has an `interval` between its pieces.
fn run_end(
    interval: Option<Duration>,
    mut socket: TcpStream,
    path: &Path,
    number: u64,
    started: Instant,
    is_over: &AtomicBool,
) -> Result<u64> {
    let file = direct::open(path)?;
    let size_bytes = file.metadata()?.len();
    // Like the product's, the buffer lies in a huge page, which is far cheaper to hand to a drive.
    let buffer = &mut *Buffer::new(index(PIECE_BYTES));
    let mut written_bytes = 0;
    for piece in (number..).step_by(index(CONNECTIONS)) {
        let offset = piece * PIECE_BYTES % size_bytes;
        if let Some(interval) = interval {
            let due = started + interval.mul_f64(piece as f64 / CONNECTIONS as f64);
            std::thread::sleep(due.saturating_duration_since(Instant::now()));
            file.read_exact_at(buffer, offset)?;
            socket.write_all(buffer)?;
            if is_over.load(Relaxed) {
                break;
            }
        } else {
            match socket.read_exact(buffer) {
                Err(error) if error.kind() == ErrorKind::UnexpectedEof => break,
                result => result?,
            }
            file.write_all_at(buffer, offset)?;
            written_bytes += PIECE_BYTES;
        }
    }
    Ok(written_bytes)
}
