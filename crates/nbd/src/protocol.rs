//! The constants of the NBD specification, the request header, and the mapping of error numbers.
//! All integers on the wire are big-endian.

use bytes::BufMut;
use tidewater_device::Error;

pub(crate) mod magic {
    pub(crate) const GREETING: u64 = u64::from_be_bytes(*b"NBDMAGIC");
    pub(crate) const OPTION: u64 = u64::from_be_bytes(*b"IHAVEOPT");
    pub(crate) const OPTION_REPLY: u64 = 0x0003_e889_0455_65a9;
    pub(crate) const REQUEST: u32 = 0x2560_9513;
    pub(crate) const SIMPLE_REPLY: u32 = 0x6744_6698;
    pub(crate) const STRUCTURED_REPLY: u32 = 0x668e_33ef;
}

pub(crate) mod handshake_flag {
    pub(crate) const FIXED_NEWSTYLE: u16 = 1 << 0;
    pub(crate) const NO_ZEROES: u16 = 1 << 1;
    pub(crate) const ALL: u16 = FIXED_NEWSTYLE | NO_ZEROES;
}

pub(crate) mod option {
    pub(crate) const EXPORT_NAME: u32 = 1;
    pub(crate) const ABORT: u32 = 2;
    pub(crate) const LIST: u32 = 3;
    pub(crate) const STARTTLS: u32 = 5;
    pub(crate) const INFO: u32 = 6;
    pub(crate) const GO: u32 = 7;
    pub(crate) const STRUCTURED_REPLY: u32 = 8;
    pub(crate) const LIST_META_CONTEXT: u32 = 9;
    pub(crate) const SET_META_CONTEXT: u32 = 10;
}

pub(crate) mod option_reply {
    pub(crate) const ACK: u32 = 1;
    pub(crate) const SERVER: u32 = 2;
    pub(crate) const INFO: u32 = 3;
    pub(crate) const META_CONTEXT: u32 = 4;
    pub(crate) const ERROR: u32 = 1 << 31;
    pub(crate) const UNSUPPORTED: u32 = ERROR | 1;
    pub(crate) const POLICY: u32 = ERROR | 2;
    pub(crate) const INVALID: u32 = ERROR | 3;
    pub(crate) const TLS_REQUIRED: u32 = ERROR | 5;
    pub(crate) const UNKNOWN: u32 = ERROR | 6;
}

pub(crate) mod info {
    pub(crate) const EXPORT: u16 = 0;
    pub(crate) const BLOCK_SIZE: u16 = 3;
}

pub(crate) mod export_flag {
    pub(crate) const HAS_FLAGS: u16 = 1 << 0;
    pub(crate) const READ_ONLY: u16 = 1 << 1;
    pub(crate) const FLUSH: u16 = 1 << 2;
    pub(crate) const FUA: u16 = 1 << 3;
    pub(crate) const TRIM: u16 = 1 << 5;
    pub(crate) const WRITE_ZEROES: u16 = 1 << 6;
    pub(crate) const DO_NOT_FRAGMENT: u16 = 1 << 7;
    pub(crate) const MULTI_CONN: u16 = 1 << 8;
}

pub(crate) mod command {
    pub(crate) const READ: u16 = 0;
    pub(crate) const WRITE: u16 = 1;
    pub(crate) const DISCONNECT: u16 = 2;
    pub(crate) const FLUSH: u16 = 3;
    pub(crate) const TRIM: u16 = 4;
    pub(crate) const WRITE_ZEROES: u16 = 6;
    pub(crate) const BLOCK_STATUS: u16 = 7;
}

pub(crate) mod command_flag {
    pub(crate) const FUA: u16 = 1 << 0;
    pub(crate) const NO_HOLE: u16 = 1 << 1;
    pub(crate) const DO_NOT_FRAGMENT: u16 = 1 << 2;
    pub(crate) const ONE_EXTENT: u16 = 1 << 3;
}

/// The parts of a structured reply.
pub(crate) mod chunk {
    /// The flag on a reply's last chunk.
    pub(crate) const DONE: u16 = 1 << 0;

    pub(crate) const NONE: u16 = 0;
    pub(crate) const DATA: u16 = 1;
    pub(crate) const BLOCK_STATUS: u16 = 5;
    pub(crate) const ERROR: u16 = 1 << 15 | 1;
}

/// `base:allocation`, the metadata context that every export offers. It says which ranges are holes.
pub(crate) mod allocation {
    pub(crate) const NAME: &[u8] = b"base:allocation";
    pub(crate) const ID: u32 = 1;
    /// The state of an extent that is unallocated and reads as zeroes.
    pub(crate) const HOLE: u32 = 0b11;
    pub(crate) const EXTENT_BYTES: usize = 8;
}

/// `qemu:dirty-bitmap:NAME`, the metadata context that says which ranges have changed since a backup.
pub(crate) mod dirty_bitmap {
    pub(crate) const PREFIX: &str = "qemu:dirty-bitmap:";
    pub(crate) const ID: u32 = 2;
    /// The state of an extent that has changed.
    pub(crate) const DIRTY: u32 = 1;
}

/// The longest string that the specification allows.
pub(crate) const STRING_BYTES_MAX: usize = 4096;
/// The longest option or option reply that is accepted. Any that this crate understands fits.
pub(crate) const OPTION_BYTES_MAX: usize = 4 * STRING_BYTES_MAX;

/// The size of a connection's read buffer. One system call can fill it with 15 writes of 4 KiB, or
/// with any realistic number of reads. Larger payloads bypass the buffer.
pub(crate) const RECEIVE_BUFFER_BYTES: usize = 64 << 10;
/// The most requests that one connection has in progress, on either side. The value is a judgement,
/// well above the queue depth of 32 at which the server was measured.
pub(crate) const REQUESTS_IN_FLIGHT_MAX: usize = 256;

/// A request's header. A write's payload follows it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Command {
    pub flags: u16,
    pub kind: u16,
    /// A number that the client chooses, and that the reply repeats.
    pub cookie: u64,
    pub offset: u64,
    pub length: u32,
}

impl Command {
    pub(crate) const BYTES: usize = 28;

    pub(crate) fn encode(&self, header: &mut impl BufMut) {
        header.put_u32(magic::REQUEST);
        header.put_u16(self.flags);
        header.put_u16(self.kind);
        header.put_u64(self.cookie);
        header.put_u64(self.offset);
        header.put_u32(self.length);
    }

    pub(crate) fn has(&self, flag: u16) -> bool {
        self.flags & flag != 0
    }

    /// Returns the error for a command whose type, flags or range cannot be accepted.
    pub(crate) fn invalid(&self) -> Error {
        Error::Invalid {
            offset: self.offset,
            length: self.length.into(),
        }
    }

    /// Converts the error number and message in the reply to this command into a device error.
    pub(crate) fn error(&self, number: u32, message: &str) -> Error {
        match number {
            EPERM => Error::NotOwner,
            EROFS => Error::ReadOnly,
            ESTALE => Error::Fenced,
            EINVAL => self.invalid(),
            ENOSPC => Error::NoSpace,
            _ if message.is_empty() => Error::Io(format!("the server replied with error {number}")),
            _ => Error::Io(message.to_owned()),
        }
    }
}

/// Which of the two forms a reply has, with the fields of its header that depend on the form.
#[derive(Clone, Copy, Debug)]
pub(crate) enum ReplyForm {
    Simple { error_number: u32 },
    Chunk { kind: u16, length: usize },
}

const EPERM: u32 = 1;
const EIO: u32 = 5;
const EINVAL: u32 = 22;
const ENOSPC: u32 = 28;
/// These two are not in the NBD specification, and are sent only between agents.
const EROFS: u32 = 30;
const ESTALE: u32 = 116;

/// A guest gets `EPERM` for every refusal. An agent that forwards requests must tell refusals apart,
/// because it looks for another owner only after [`Error::NotOwner`].
pub(crate) fn error_number(error: &Error, is_for_agent: bool) -> u32 {
    match error {
        Error::ReadOnly if is_for_agent => EROFS,
        Error::Fenced if is_for_agent => ESTALE,
        Error::NotOwner | Error::ReadOnly | Error::Fenced => EPERM,
        Error::Invalid { .. } => EINVAL,
        Error::NoSpace => ENOSPC,
        Error::Io(_) | Error::MustDisconnect(_) => EIO,
    }
}

/// Converts the length of a message that this crate has built, and has already bounded.
pub(crate) fn length_field(bytes: usize) -> u32 {
    u32::try_from(bytes).expect("no message is near 4 GiB")
}

/// Returns `bytes` preceded by their length in 32 bits.
pub(crate) fn prefixed(bytes: &[u8]) -> Vec<u8> {
    [&length_field(bytes.len()).to_be_bytes(), bytes].concat()
}

/// Cuts an error message to the longest string that the protocol allows.
pub(crate) fn abridged(message: &str) -> &[u8] {
    &message.as_bytes()[..message.floor_char_boundary(STRING_BYTES_MAX)]
}
