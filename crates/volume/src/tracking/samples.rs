//! Checksums of a few of the image's latest writes, which show whether an older image was put in its place.
//!
//! Nothing reaches a tracked image before a log lists its blocks. So once a write is durable there, the
//! image must hold it until a later batch lists one of its blocks. That depends on no clock and on no
//! attribute of the file, and stays true through any crash.

use std::io;

use crc_fast::crc32_iscsi as crc;
use serde::{Deserialize, Serialize};
use tidewater_ownership::Sequence;

use super::change_index::{Entry, file_name};
use super::recovery::{is_log_damaged, read_log};
use crate::data_hash::data_hash;
use crate::error::VolumeError;
use crate::image::Image;
use crate::provenance::FileHistory;
use crate::state::State;
use crate::storage::{Directory, Reader};
use crate::units::{BLOCK_BYTES, BlockRange, ByteRange, Runs, in_memory};
use crate::write_op::WriteOp;

/// How many durable writes are sampled. One is too few, because the guest may be rewriting it, or may
/// have written what was there before. The value is a judgement.
const SAMPLES_MAX: usize = 4;

/// The start of one write.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Sample {
    bytes: ByteRange,
    checksum: u32,
    /// It is stored in the entry's payload, which protocol version 10 neither writes nor reads.
    #[serde(skip)]
    hash: Option<u32>,
}

impl Sample {
    pub(super) fn of(write: &WriteOp) -> Option<Self> {
        let data = write.data().filter(|data| !data.is_empty())?;
        let data = &data[..data.len().min(in_memory(BLOCK_BYTES))];
        let offset = write.bytes().start;
        Some(Self {
            bytes: offset..offset + data.len() as u64,
            checksum: crc(data),
            hash: Some(data_hash(data)),
        })
    }

    /// Returns the payload of the entry that lists `samples`.
    pub(super) fn payload_of(samples: &[Self]) -> Vec<u8> {
        Vec::from_iter(
            samples
                .iter()
                .map_while(|it| it.hash)
                .flat_map(u32::to_le_bytes),
        )
    }

    fn matches(&self, data: &[u8]) -> bool {
        self.checksum == crc(data) && self.hash.is_none_or(|hash| hash == data_hash(data))
    }

    fn touches(&self, runs: &Runs) -> bool {
        let own = BlockRange::covering(self.bytes.clone());
        runs.iter().any(|run| own.overlap(*run).is_some())
    }
}

/// Chooses the samples while batches are indexed. Both lists have the oldest first.
#[derive(Debug, Default)]
pub(super) struct Sampler {
    durable: Vec<Sample>,
    unsynced: Vec<(Sequence, Sample)>,
}

impl Sampler {
    /// Call before a batch goes into the index, with the `sample` of its last write.
    pub(super) fn note_batch(&mut self, sequence: Sequence, runs: &Runs, sample: Option<Sample>) {
        self.durable.retain(|sample| !sample.touches(runs));
        self.unsynced.retain(|(_, sample)| !sample.touches(runs));
        if let Some(sample) = sample {
            // The oldest stay, or a busy guest would replace them all during each sync.
            self.unsynced.truncate(SAMPLES_MAX - 1);
            self.unsynced.push((sequence, sample));
        }
    }

    /// Takes the image for durable up to batch `synced`. Returns the entry to log, if that adds a sample.
    pub(super) fn note_synced(&mut self, synced: Sequence) -> Option<Entry> {
        let count = self.unsynced.partition_point(|(batch, _)| *batch <= synced);
        let newly_durable = self.unsynced.drain(..count).map(|(_, sample)| sample);
        self.durable.extend(newly_durable);
        (self.durable).drain(..self.durable.len().saturating_sub(SAMPLES_MAX));
        (count > 0).then(|| self.entry()).flatten()
    }

    /// Returns the entry that lists the durable samples, if there are any.
    pub(super) fn entry(&self) -> Option<Entry> {
        (!self.durable.is_empty()).then(|| Entry::Samples(self.durable.clone()))
    }
}

/// Returns the sampled writes that `image` lacks, although the logs know it to have held them durably. Call this before recovery.
/// What cannot be read proves nothing, and is left for recovery to deal with.
pub(crate) fn lacking_durable_writes(
    directory: &dyn Directory,
    state: &State,
    image: &Image,
    files: FileHistory,
) -> io::Result<Vec<ByteRange>> {
    let (mut samples, indexed) = read(directory, state).unwrap_or_default();
    samples.retain(|sample| {
        let ByteRange { start, end } = sample.bytes;
        let is_possible = start < end && end <= image.size_bytes() && end - start <= BLOCK_BYTES;
        is_possible && (image.read(start..end)).is_ok_and(|data| !sample.matches(&data))
    });
    if !samples.is_empty() {
        // Reading the log syncs it, and a failed sync must not be passed over.
        let records = read_log(directory, state, indexed, indexed)
            .and_then(|records| Ok(records.ok_or(VolumeError::LogDamaged)?));
        if files != FileHistory::Replaced || !records.as_ref().is_err_and(is_log_damaged) {
            for record in records? {
                samples.retain(|sample| !sample.touches(&record.header.blocks()));
            }
        }
    }
    Ok(samples.into_iter().map(|sample| sample.bytes).collect())
}

/// Returns the last samples in the change index, but for those that a later batch in it may have overwritten.
/// It also returns the number of its last batch.
fn read(directory: &dyn Directory, state: &State) -> io::Result<(Vec<Sample>, Sequence)> {
    let (mut samples, mut indexed) = (Vec::<Sample>::new(), Sequence::ZERO);
    if let Some(salt) = state.intents
        && let Some(file) = directory.open(&file_name(salt))?
    {
        let mut reader = Reader::new(file, salt);
        while let Some((entry, payload)) = reader.read::<Entry>()? {
            indexed = entry.last_batch().unwrap_or(indexed);
            match entry {
                Entry::Samples(latest) => {
                    samples = latest;
                    for (sample, hash) in samples.iter_mut().zip(payload.as_chunks().0) {
                        sample.hash = Some(u32::from_le_bytes(*hash));
                    }
                }
                entry => (entry.into_batches())
                    .for_each(|(_, runs)| samples.retain(|it| !it.touches(&runs))),
            }
        }
        // An index that is damaged lacks the later batches.
        reader.finish()?;
    }
    Ok((samples, indexed))
}
