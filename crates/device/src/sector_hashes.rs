//! XXH3 for each sector of a block, seeded with its place. The values are those of [`crate::xxh3`].
//!
//! Every byte that is read, written or copied passes through this. A general XXH3 spends most of its time on so short an
//! input in choosing its way, so this is the algorithm for exactly 512 bytes (`journal/one-hash.md`).

use std::sync::LazyLock;

use twox_hash::xxhash3_64::{DEFAULT_SECRET_LENGTH, SecretBuffer};

const PRIME_1: u64 = 0x9E37_79B1_85EB_CA87;
/// What XXH3's eight lanes begin with.
const LANES: [u64; 8] = [
    0xC2B2_AE3D,
    PRIME_1,
    0xC2B2_AE3D_27D4_EB4F,
    0x1656_67B1_9E37_79F9,
    0x85EB_CA77_C2B2_AE63,
    0x85EB_CA77,
    0x27D4_EB2F_1656_67C5,
    0x9E37_79B1,
];

/// The parts of one seed's secret that a sector needs.
#[repr(align(64))]
struct Keys {
    /// There is one for each *stripe*, which is 64 bytes.
    stripes: [[u64; 8]; 8],
    merge: [u64; 8],
}

static KEYS: LazyLock<[Keys; 8]> = LazyLock::new(|| {
    std::array::from_fn(|place| {
        let secret = SecretBuffer::with_seed(place as u64, [0; DEFAULT_SECRET_LENGTH]);
        let secret = secret.expect("it has the default length").into_secret();
        let at = |start: usize| words(secret[start..].first_chunk().expect("it is long enough"));
        Keys {
            stripes: [0, 8, 16, 24, 32, 40, 48, 121].map(at),
            merge: at(11),
        }
    })
});

/// Returns the XOR of the hashes of the sectors of `block`.
pub fn sector_hashes(block: &[u8; 4096]) -> u64 {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx2") {
        // SAFETY: the processor has those instructions.
        return unsafe { with_avx2(block, &KEYS) };
    }
    hash_sectors(block, &KEYS, accumulate)
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2")]
fn with_avx2(block: &[u8; 4096], keys: &[Keys; 8]) -> u64 {
    use std::arch::x86_64::*;
    use std::mem::transmute;

    // SAFETY: 64 bytes are valid as either type.
    let halves = |words: [u64; 8]| unsafe { transmute::<[u64; 8], [__m256i; 2]>(words) };
    hash_sectors(block, keys, |sector, keys| {
        let (mut lanes, mut sums) = (halves(LANES), halves([0; 8]));
        for stripe in 0..8 {
            let data = halves(words(&sector.as_chunks().0[stripe]));
            for half in 0..2 {
                let keyed = _mm256_xor_si256(data[half], halves(keys.stripes[stripe])[half]);
                let product = _mm256_mul_epu32(keyed, _mm256_srli_epi64::<32>(keyed));
                lanes[half] = _mm256_add_epi64(lanes[half], product);
                sums[half] = _mm256_add_epi64(sums[half], data[half]);
            }
        }
        let whole = |half: usize| {
            let neighbours = _mm256_shuffle_epi32::<0b0100_1110>(sums[half]);
            _mm256_add_epi64(lanes[half], neighbours)
        };
        // SAFETY: as above.
        unsafe { transmute::<[__m256i; 2], [u64; 8]>([whole(0), whole(1)]) }
    })
}

#[inline(always)]
fn words(stripe: &[u8; 64]) -> [u64; 8] {
    let mut words = [0; 8];
    for (index, word) in words.iter_mut().enumerate() {
        *word = u64::from_le_bytes(stripe.as_chunks().0[index]);
    }
    words
}

/// Returns the lanes after all the stripes of `sector`.
fn accumulate(sector: &[u8; 512], keys: &Keys) -> [u64; 8] {
    let mut lanes = LANES;
    for stripe in 0..8 {
        let data = words(&sector.as_chunks().0[stripe]);
        for lane in 0..8 {
            let keyed = data[lane] ^ keys.stripes[stripe][lane];
            let product = (keyed & 0xFFFF_FFFF).wrapping_mul(keyed >> 32);
            lanes[lane] = (lanes[lane].wrapping_add(product)).wrapping_add(data[lane ^ 1]);
        }
    }
    lanes
}

#[inline(always)]
#[expect(clippy::cast_possible_truncation, reason = "both halves are used")]
fn hash_sectors(
    block: &[u8; 4096],
    keys: &[Keys; 8],
    accumulate: impl Fn(&[u8; 512], &Keys) -> [u64; 8],
) -> u64 {
    let mut all = 0;
    for (place, keys) in keys.iter().enumerate() {
        let lanes = accumulate(&block.as_chunks().0[place], keys);
        let mut hash = PRIME_1.wrapping_mul(512);
        for pair in 0..4 {
            let keyed = |lane: usize| u128::from(lanes[lane] ^ keys.merge[lane]);
            let product = keyed(2 * pair).wrapping_mul(keyed(2 * pair + 1));
            hash = hash.wrapping_add(product as u64 ^ (product >> 64) as u64);
        }
        hash = (hash ^ hash >> 37).wrapping_mul(0x1656_6791_9E37_79F9);
        all ^= hash ^ hash >> 32;
    }
    all
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_way_gives_the_values_of_the_general_algorithm() {
        for seed in 0..200 {
            let noise = |at: usize| crate::xxh3(seed, &at.to_le_bytes()).to_le_bytes()[0];
            let block = std::array::from_fn(|at| match seed {
                0 => 0,
                1 => u8::MAX,
                _ => noise(at),
            });
            let seeded = (0..)
                .zip(block.chunks(512))
                .map(|(place, sector)| crate::xxh3(place, sector));
            let expected = seeded.fold(0, |all, hash| all ^ hash);
            assert_eq!(sector_hashes(&block), expected);
            assert_eq!(hash_sectors(&block, &KEYS, accumulate), expected);
        }
    }
}
