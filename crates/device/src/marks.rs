//! The arithmetic of the *mark* that a vhost-user guest carries in its memory, to say which disk, write session
//! and attachment it relies on. The server writes marks, and the controller chooses disks' ids to suit them.

/// The number of different marks of one kind. It is the largest prime that a ring has room for.
pub const MARKS: u64 = 8191;
/// This is about the square root of [`MARKS`]. Two guests of a disk thus have different marks if their
/// attachments are less than 90 apart, and so are their sessions.
const STRIDE: u64 = 90;

/// Returns the mark of a guest, which is below [`MARKS`]. `disk` is taken from the disk's id.
pub fn mark(disk: u64, session: u64, attachment: u32) -> u16 {
    let sum = (disk % MARKS + session % MARKS + u64::from(attachment) * STRIDE) % MARKS;
    u16::try_from(sum).expect("it is below the modulus")
}

/// Returns what a later disk's `disk` must be, modulo [`MARKS`], for its marks to follow those of a disk
/// that has reached `session` and `attachment`.
pub fn mark_after(disk: u64, session: u64, attachment: u32) -> u16 {
    mark(disk, session - session % STRIDE, attachment)
}
