//! XXH3 for each sector of a block, seeded with its place. The values are those of [`crate::xxh3`].

use std::sync::LazyLock;

use twox_hash::XxHash3_64;
use twox_hash::xxhash3_64::{DEFAULT_SECRET_LENGTH, SecretBuffer};

type Secret = [u8; DEFAULT_SECRET_LENGTH];

/// The secret that each place's seed gives. Deriving one costs almost as much as hashing its sector.
static SECRETS: LazyLock<[Secret; 8]> = LazyLock::new(|| {
    std::array::from_fn(|place| {
        let secret = SecretBuffer::with_seed(place as u64, [0; DEFAULT_SECRET_LENGTH]);
        secret.expect("it has the default length").into_secret()
    })
});

/// Returns the XOR of the hashes of the sectors of `block`.
pub fn sector_hashes(block: &[u8; 4096]) -> u64 {
    let hash = |(sector, secret): (&[u8; 512], &Secret)| {
        XxHash3_64::oneshot_with_secret(secret, sector).expect("it has the default length")
    };
    let sectors = block.as_chunks().0.iter().zip(&*SECRETS);
    sectors.map(hash).fold(0, |all, hash| all ^ hash)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_secrets_give_the_values_of_the_seeds() {
        let block = std::array::from_fn(|at| (at % 251).to_le_bytes()[0]);
        let seeded = (0..)
            .zip(block.chunks(512))
            .map(|(place, sector)| crate::xxh3(place, sector));
        assert_eq!(
            sector_hashes(&block),
            seeded.fold(0, |all, hash| all ^ hash)
        );
    }
}
