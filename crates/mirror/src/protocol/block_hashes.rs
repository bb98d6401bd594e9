//! The keyed hashes by which two copies compare their blocks.
//!
//! Invariant: a block's hash is the start of its keyed BLAKE3 hash, however it is computed. BLAKE3 cuts a block into four
//! chunks, and joins their results in a tree of three parents. Hashing one block therefore fills four of a processor's
//! sixteen lanes at best. Here each node of that tree is computed for sixteen blocks at once.
//!
//! The library calls `hash_many` unstable. The test below fails if a new version changes its meaning.

use blake3::platform::{Platform, words_from_le_bytes_32};
use blake3::{BLOCK_LEN, CHUNK_LEN, IncrementCounter, OUT_LEN};

use super::message::{HASH_BYTES, Key};

const BLOCK_BYTES: usize = 4096;
/// How many blocks are hashed together. That fills AVX-512.
const WIDTH: usize = 16;
/// The flags that the specification of BLAKE3 defines.
const CHUNK_START: u8 = 1;
const CHUNK_END: u8 = 2;
const PARENT: u8 = 4;
const ROOT: u8 = 8;
const KEYED_HASH: u8 = 16;

/// One node of the tree of each block of a group.
type Nodes = [[u8; OUT_LEN]; WIDTH];

/// Returns the hash of each block of `data`.
pub(crate) fn hashes(key: &Key, data: &[u8]) -> impl Iterator<Item = [u8; HASH_BYTES]> {
    let (groups, rest) = data.as_chunks();
    let together = groups.iter().flat_map(|group| hash_group(key, group));
    let singly = (rest.chunks(BLOCK_BYTES)).map(|block| *blake3::keyed_hash(key, block).as_bytes());
    (together.chain(singly)).map(|hash| *hash.first_chunk().expect("BLAKE3 has 32 bytes"))
}

fn hash_group(key: &Key, group: &[u8; WIDTH * BLOCK_BYTES]) -> Nodes {
    let key = words_from_le_bytes_32(key);
    let (chunks, _) = group.as_chunks::<CHUNK_LEN>();
    let leaves = |index: usize| {
        let inputs = std::array::from_fn(|block| &chunks[4 * block + index]);
        hash_nodes(&key, inputs, index as u64, [0, CHUNK_START, CHUNK_END])
    };
    let parents = |left: Nodes, right: Nodes, flags| {
        let pairs: [_; WIDTH] = std::array::from_fn(|block| [left[block], right[block]]);
        let (pairs, _) = pairs.as_flattened().as_flattened().as_chunks::<BLOCK_LEN>();
        let inputs = std::array::from_fn(|block| &pairs[block]);
        hash_nodes(&key, inputs, 0, [PARENT | flags, 0, 0])
    };
    let left = parents(leaves(0), leaves(1), 0);
    parents(left, parents(leaves(2), leaves(3), 0), ROOT)
}

fn hash_nodes<const N: usize>(
    key: &[u32; 8],
    inputs: [&[u8; N]; WIDTH],
    counter: u64,
    [flags, first, last]: [u8; 3],
) -> Nodes {
    let mut nodes = Nodes::default();
    let (same, flags, out) = (
        IncrementCounter::No,
        KEYED_HASH | flags,
        nodes.as_flattened_mut(),
    );
    Platform::detect().hash_many(&inputs, key, counter, same, flags, first, last, out);
    nodes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocks_that_are_hashed_together_get_their_own_blake3_hashes() {
        let key = std::array::from_fn(|_| fastrand::u8(..));
        let data = Vec::from_iter((0..35 * BLOCK_BYTES + 512).map(|_| fastrand::u8(..)));
        let singly = (data.chunks(BLOCK_BYTES)).map(|block| blake3::keyed_hash(&key, block));
        let singly = singly.map(|hash| *hash.as_bytes().first_chunk().unwrap());
        assert!(hashes(&key, &data).eq(singly), "with the key {key:?}");
    }
}
