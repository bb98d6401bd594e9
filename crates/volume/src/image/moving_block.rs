//! Hides from an image's readers that a block is being moved off a bad sector.
//!
//! Invariant: no reader sees the hole that such a block is for a moment. Suppose that a guest writes the first sector
//! of block 5, and the drive refuses. The block is freed and written anew, and a stream reads it in between. The stream
//! gets the block's contents from here. If a move has begun or ended during its read, it reads again.

use std::future::ready;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use futures_util::FutureExt;
use parking_lot::Mutex;
use tidewater_device::Buffer;

use crate::storage::{File, Operation};
use crate::units::{ByteRange, overlap};
use crate::write_op::WriteOp;

/// The block of `file` that is being moved, if any.
#[derive(Debug)]
pub(super) struct MovingBlock {
    file: Arc<dyn File>,
    /// Rises whenever `block` changes. It is odd while there is one.
    version: AtomicU64,
    /// The write that will fill the block. The lock is never held over I/O.
    block: Mutex<Option<WriteOp>>,
}

impl MovingBlock {
    pub(super) fn new(file: Arc<dyn File>) -> Arc<Self> {
        Arc::new(Self {
            file,
            version: 0.into(),
            block: Mutex::default(),
        })
    }

    pub(super) fn set(&self, next: Option<WriteOp>) {
        let mut block = self.block.lock();
        if *block != next {
            let step = 1 + u64::from(block.is_some() && next.is_some());
            self.version.fetch_add(step, SeqCst);
            *block = next;
        }
    }

    fn get(&self) -> (u64, Option<WriteOp>) {
        let version = self.version.load(SeqCst);
        if version.is_multiple_of(2) {
            return (version, None);
        }
        let block = self.block.lock();
        (self.version.load(SeqCst), block.clone())
    }

    /// Returns the result of `search` for data in `bytes`, and the part of those that it may have taken for a hole.
    pub(super) fn search<T>(
        &self,
        bytes: &ByteRange,
        search: impl Fn() -> T,
    ) -> (T, Option<ByteRange>) {
        loop {
            let (version, block) = self.get();
            let found = search();
            if self.version.load(SeqCst) == version {
                return (found, block.and_then(|it| overlap(&it.bytes(), bytes)));
            }
        }
    }

    /// Queues a read of `bytes`.
    pub(super) fn read(
        self: Arc<Self>,
        bytes: ByteRange,
    ) -> impl Future<Output = io::Result<Buffer>> + Send + Unpin {
        let version = self.version.load(SeqCst);
        let read = Arc::clone(&self.file).submit(Operation::Read(bytes.clone()));
        read.then(move |read| {
            match version.is_multiple_of(2) && self.version.load(SeqCst) == version {
                true => ready(read).left_future(),
                false => Box::pin(self.read_again(bytes)).right_future(),
            }
        })
    }

    async fn read_again(self: Arc<Self>, bytes: ByteRange) -> io::Result<Buffer> {
        loop {
            let (version, block) = self.get();
            let read = Arc::clone(&self.file).submit(Operation::Read(bytes.clone()));
            let mut read = read.await;
            if let (Ok(data), Some(block)) = (&mut read, block) {
                block.overlay(data, bytes.start);
            }
            if self.version.load(SeqCst) == version {
                return read;
            }
        }
    }
}
