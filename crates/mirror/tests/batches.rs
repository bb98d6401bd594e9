//! The receiver applies together whatever frames have queued up. That must change nothing.

use std::sync::Arc;

use bytes::Bytes;
use tidewater_mirror::{Content, Inbound, Message, Span};
use tidewater_ownership::{CopyId, DiskId};
use tidewater_volume::storage::LocalDirectory;
use tidewater_volume::{BLOCK_BYTES, Identity, Runs, Volume};

const BLOCKS: u64 = 32;
const KEY: [u8; 32] = [1; 32];

type Frames = Vec<(Vec<Span>, Bytes)>;

/// Data mostly continues the last, as a sequential guest's does. The hashes are those of zeroes.
fn frames(random: &mut fastrand::Rng) -> Frames {
    let zeroes_hash = blake3::keyed_hash(&KEY, &[0; 4096]);
    let mut next = 0;
    let frame = |mark: u8| {
        let content = random
            .choice([Content::Data, Content::Hashes, Content::Zeroes])
            .unwrap();
        let is_next = content == Content::Data && random.u8(..4) > 0;
        let block = if is_next { next } else { random.u64(..BLOCKS) };
        let payload = match content {
            Content::Data => vec![mark; 4096],
            Content::Hashes => zeroes_hash.as_bytes()[..16].to_vec(),
            _ => Vec::new(),
        };
        next = if content == Content::Data {
            (block + 1) % BLOCKS
        } else {
            next
        };
        let bytes = block * BLOCK_BYTES..(block + 1) * BLOCK_BYTES;
        (vec![Span { bytes, content }], payload.into())
    };
    (1..100).map(frame).collect()
}

/// The image and the answers.
fn outcome(frames: &Frames, at_once: usize) -> (Vec<u8>, Vec<Runs>) {
    let folder = tempfile::tempdir().unwrap();
    let name = "db".parse().unwrap();
    let identity = Identity {
        disk: DiskId::nil(),
        name,
        copy: CopyId(1),
        image: "image".into(),
    };
    let directory = LocalDirectory(folder.path().into());
    let size_bytes = BLOCKS * BLOCK_BYTES;
    let volume = Arc::new(Volume::create(Arc::new(directory), &identity, size_bytes).unwrap());
    let (mut inbound, _) = Inbound::open(&volume, 0).unwrap();
    let start = Message::Start {
        lineage: 1,
        resumes: false,
        key: KEY,
        bytes_sent: 0,
        size_bytes,
    };
    inbound.apply(start, Bytes::new()).unwrap();
    let apply = |batch: &[_]| inbound.apply_blocks(batch.to_vec()).unwrap();
    let differing = frames.chunks(at_once).flat_map(apply).collect();
    (volume.image().read(0..size_bytes).unwrap(), differing)
}

#[test]
fn frames_that_are_applied_together_have_the_effect_of_one_after_the_other() {
    for seed in 0..20 {
        let frames = frames(&mut fastrand::Rng::with_seed(seed));
        assert!(outcome(&frames, 9) == outcome(&frames, 1), "seed {seed}");
    }
}
