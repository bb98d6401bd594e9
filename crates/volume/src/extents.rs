//! Describes a range of a disk as alternating holes and data, for a guest's block status request.

use std::io;

use tidewater_device::Extent;

use crate::units::ByteRange;

/// Bounds the size of one reply. The client asks again for the rest of its range.
const EXTENTS_MAX: usize = 2048;

/// Describes `bytes`, or the start of it, given its parts that hold data.
pub fn extents(
    data: impl Iterator<Item = io::Result<ByteRange>>,
    bytes: ByteRange,
) -> io::Result<Vec<Extent>> {
    let mut extents = Vec::new();
    let mut offset = bytes.start;
    for data in data.chain([Ok(bytes.end..bytes.end)]).take(EXTENTS_MAX / 2) {
        let data = data?;
        extents.push(Extent {
            length: data.start - offset,
            hole: true,
        });
        extents.push(Extent {
            length: data.end - data.start,
            hole: false,
        });
        offset = data.end;
    }
    extents.retain(|extent| extent.length > 0);
    Ok(extents)
}
