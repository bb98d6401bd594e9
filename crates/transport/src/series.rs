//! Series of serial numbers, which show without a clock that a certificate was issued after a revocation.
//!
//! Each role and name begins in series 0. Revoking the name ends its series, and the cluster then accepts only the next
//! one. The authority begins that only when it is told of the revocation, so no earlier certificate can be of it.
//!
//! For example, olga has two certificates of series 0, and nobody has a record of one. Her name is revoked, and both are
//! refused whatever their dates say. Her next certificate is of series 1, and works.
//!
//! A controller's series has few numbers. So etcd, which knows only serial numbers, can be given all that have ended.

use crate::identity::{Role, Serial};

/// How many certificates one series of a controller has room for. etcd reads its whole list for each connection. The
/// value is a judgement: weekly renewals would last as long as the authority.
pub(crate) const CONTROLLER_SERIALS: u16 = 1024;

/// One series of one role and name. It is the first eight bytes of each serial number in it.
#[derive(Clone, Copy, Debug)]
pub struct Series(u64);

impl Series {
    /// The series with this `number`, of the holder with this `role` and `name`.
    pub fn new(role: Role, name: &str, number: u32) -> Self {
        let hash = blake3::hash(format!("{role} {number} {name}").as_bytes());
        let bits = u64::from_be_bytes(*hash.as_bytes().first_chunk().expect("it has 32 bytes"));
        // A serial number must be positive, and this one has no leading zero.
        Self((bits >> 2) | (1 << 62))
    }

    /// Whether `serial` is of this series.
    pub fn has(self, serial: &Serial) -> bool {
        serial.to_bytes().starts_with(&self.0.to_be_bytes())
    }

    /// The serial number of this series that ends with `end`.
    pub(crate) fn serial(self, end: u64) -> Serial {
        let digits = format!("{:016x}{end:016x}", self.0);
        digits.parse().expect("they are hexadecimal")
    }

    /// Every serial number that a controller's certificate of this series can have.
    pub(crate) fn of_controller(self) -> impl Iterator<Item = Serial> {
        (0..CONTROLLER_SERIALS).map(move |end| self.serial(end.into()))
    }
}

impl Role {
    /// Whether a revocation by name ends a [`Series`]. It does for the roles whose names only the authority knows,
    /// because it is then at hand. The others are revoked by date.
    pub fn has_series(self) -> bool {
        !matches!(self, Self::Host | Self::Libvirt | Self::Nova | Self::Guest)
    }
}
