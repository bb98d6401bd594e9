//! Copies the data of a [`Source`] into a new image, and leaves its holes and zeroes as holes.

use std::sync::Arc;

use bytes::Bytes;
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use tidewater_api::Filling;
use tidewater_device::Extent;
use tidewater_volume::{ByteRange, NewImage, WriteOp, crash, pieces};

use super::{FillError, Filler};

/// The size of one read. The constants here are judgements, and were not tuned.
const PIECE_BYTES: u64 = 1 << 20;
/// How many reads are under way at once. As many again are written together, so a transfer holds at
/// most 16 MiB.
const PIECES_IN_FLIGHT: usize = 8;
/// The most that is shared in one step. A template's guest waits for each, and for longer the more
/// fragmented its image is.
const SHARED_BYTES_MAX: u64 = 16 << 20;
/// How much of the disk one question about extents covers.
const EXTENTS_SPAN_BYTES: u64 = 1 << 30;

/// The contents that a new disk is to have. They must not change while they are read.
pub(super) trait Source {
    fn size_bytes(&self) -> u64;

    /// Describes the data and holes in a first part of `bytes`.
    async fn extents(&self, bytes: ByteRange) -> Result<Vec<Extent>, FillError>;

    async fn read(&self, bytes: ByteRange) -> Result<Bytes, FillError>;

    /// Tries to give `image` the contents of `bytes` without copying them. If this returns false,
    /// `bytes` are still a hole.
    async fn share(&self, _bytes: ByteRange, _image: &Arc<NewImage>) -> Result<bool, FillError> {
        Ok(false)
    }

    /// Whether the source has all of its blocks, so that the image must get them too.
    fn is_thick(&self) -> bool {
        false
    }
}

impl Filler {
    /// Makes a durable image with the contents of `source`, and returns its size. If the record's size
    /// is the larger, the image ends in zeroes.
    pub(super) async fn transfer(&self, source: &impl Source) -> Result<(), FillError> {
        self.update_progress(|progress| *progress = Filling::default());
        let count = |bytes: ByteRange| {
            self.update_progress(|progress| progress.bytes_remaining += bytes.end - bytes.start);
            std::future::ready(Ok(()))
        };
        data_in(source).try_for_each(count).await?;

        let size_bytes = source.size_bytes().max(self.record.size_bytes);
        let image = self.begin_image(size_bytes).await?;
        let is_thick = source.is_thick() || self.record.provisioning.is_thick();
        let share = async |bytes: ByteRange| {
            // A write to a shared block needs free space, which a thick disk must not depend on.
            if is_thick || !source.share(bytes.clone(), &image).await? {
                return Ok(Some(bytes));
            }
            self.count_copied(bytes.end - bytes.start);
            Ok(None)
        };
        let unshared = cut(data_in(source), SHARED_BYTES_MAX).try_filter_map(share);
        self.copy(source, unshared, &image).await?;
        self.end_image(image, is_thick).await?;
        Ok(())
    }

    /// Reads each of `ranges` from `source`, and writes it to `image`.
    async fn copy(
        &self,
        source: &impl Source,
        ranges: impl Stream<Item = Result<ByteRange, FillError>>,
        image: &Arc<NewImage>,
    ) -> Result<(), FillError> {
        let read = async |piece: ByteRange| Ok((piece.start, source.read(piece).await?));
        let batches = cut(ranges, PIECE_BYTES)
            .map_ok(read)
            .try_buffered(PIECES_IN_FLIGHT)
            .ready_chunks(PIECES_IN_FLIGHT);
        let mut batches = std::pin::pin!(batches);
        while let Some(batch) = batches.next().await {
            self.write(image, batch.into_iter().collect::<Result<_, _>>()?)
                .await?;
        }
        Ok(())
    }

    /// Writes each of `pieces` at its offset, apart from its zeroes.
    pub(super) async fn write(
        &self,
        image: &Arc<NewImage>,
        pieces: Vec<(u64, Bytes)>,
    ) -> Result<(), FillError> {
        let bytes = pieces.iter().map(|(_, data)| data.len() as u64).sum();
        let image = Arc::clone(image);
        self.expect_allowance(bytes).await?;
        self.with_room(move || write_data(&image, &pieces)).await?;
        self.count_copied(bytes);
        Ok(())
    }

    fn count_copied(&self, bytes: u64) {
        self.update_progress(|progress| {
            progress.bytes_copied += bytes;
            progress.bytes_remaining = progress.bytes_remaining.saturating_sub(bytes);
        });
    }
}

fn write_data(image: &NewImage, pieces: &[(u64, Bytes)]) -> std::io::Result<()> {
    let writes = (pieces.iter()).flat_map(|(offset, data)| WriteOp::sparse(*offset, data));
    image.write(&Vec::from_iter(writes.filter(|it| it.data().is_some())))?;
    crash::point("while-filling");
    Ok(())
}

/// Cuts each of `ranges` into pieces of at most `bytes_max`.
fn cut(
    ranges: impl Stream<Item = Result<ByteRange, FillError>>,
    bytes_max: u64,
) -> impl Stream<Item = Result<ByteRange, FillError>> {
    let in_pieces = move |bytes| stream::iter(pieces(bytes, bytes_max)).map(Ok);
    ranges.map_ok(in_pieces).try_flatten()
}

/// Yields the parts of `source` that are not holes, in order.
fn data_in(source: &impl Source) -> impl Stream<Item = Result<ByteRange, FillError>> {
    let next_span = move |start: u64| async move {
        let end = source.size_bytes().min(start + EXTENTS_SPAN_BYTES);
        if start == end {
            return Ok(None);
        }
        let mut data = Vec::new();
        let mut offset = start;
        for extent in source.extents(start..end).await? {
            let bytes = offset..offset.saturating_add(extent.length).min(end);
            offset = bytes.end;
            data.extend((!extent.hole).then_some(Ok(bytes)));
        }
        match offset > start {
            true => Ok(Some((stream::iter(data), offset))),
            false => Err(FillError::Source("its source describes no extent".into())),
        }
    };
    stream::try_unfold(0, next_span).try_flatten()
}
