//! Writes the log on a thread of its own, so that a reader that has stalled stops no guest.

use std::io::{self, Write};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

/// How much of the log may wait. That is some thousands of lines.
const WAITING_BYTES_MAX: usize = 1 << 20;

/// The lines that have yet to be written. Each call of `write` is one line, which is dropped if too many wait.
#[derive(Debug, Default)]
pub(super) struct LogQueue {
    waiting: Mutex<Waiting>,
    changed: Condvar,
}

#[derive(Debug, Default)]
struct Waiting {
    lines: Vec<Vec<u8>>,
    /// Their size, with that of the lines which are being written.
    bytes: usize,
    dropped: u64,
}

impl LogQueue {
    /// Starts the thread that writes to `out`.
    pub(super) fn start(mut out: impl Write + Send + 'static) -> io::Result<Arc<Self>> {
        let queue = Arc::<Self>::default();
        let shared = Arc::clone(&queue);
        std::thread::Builder::new()
            .name("log".into())
            .spawn(move || {
                loop {
                    shared.write_some(&mut out);
                }
            })?;
        Ok(queue)
    }

    fn lock(&self) -> MutexGuard<'_, Waiting> {
        self.waiting.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn write_some(&self, out: &mut impl Write) {
        let waiting = self
            .changed
            .wait_while(self.lock(), |it| it.lines.is_empty());
        let lines = std::mem::take(&mut waiting.unwrap_or_else(PoisonError::into_inner).lines);
        for line in lines {
            // A log that cannot be written has nowhere to say so.
            out.write_all(&line).ok();
            self.lock().bytes -= line.len();
        }
        let lines = std::mem::take(&mut self.lock().dropped);
        if lines > 0 {
            tracing::warn!(
                lines,
                "the log was not read in time, so a part of it is missing"
            );
        }
        self.changed.notify_all();
    }

    /// Waits until every line has been written, or for at most `patience`.
    pub(super) fn drain(&self, patience: Duration) {
        drop((self.changed).wait_timeout_while(self.lock(), patience, |it| it.bytes > 0));
    }
}

impl Write for &LogQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut waiting = self.lock();
        if waiting.bytes < WAITING_BYTES_MAX {
            waiting.bytes += line.len();
            waiting.lines.push(line.to_vec());
            self.changed.notify_all();
        } else {
            waiting.dropped += 1;
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use super::*;

    #[test]
    fn a_stalled_reader_holds_up_nobody_and_gets_the_oldest_lines_later() {
        let (mut reader, writer) = io::pipe().unwrap();
        let queue = LogQueue::start(writer).unwrap();
        for number in 0..=u8::MAX {
            (&*queue).write_all(&[number; 16 << 10]).unwrap();
        }
        queue.drain(Duration::from_millis(10));
        assert!(queue.lock().bytes <= WAITING_BYTES_MAX);
        let mut read = vec![0; WAITING_BYTES_MAX];
        reader.read_exact(&mut read).unwrap();
        assert!(read.chunks(16 << 10).map(|line| line[0]).eq(0..64));
    }
}
