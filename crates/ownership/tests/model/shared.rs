//! A part of the model's state that is shared between states until one of them changes it.

use std::hash::{Hash, Hasher};
use std::ops::{Deref, DerefMut};
use std::sync::{Arc, OnceLock};

/// A copy-on-write value that remembers its hash.
///
/// Most steps change one agent and nothing else. Sharing the other parts saves copying and hashing
/// them again, which is where a search otherwise spends most of its time.
#[derive(Clone, Debug)]
pub(crate) struct Shared<T>(Arc<Hashed<T>>);

#[derive(Clone, Debug)]
struct Hashed<T> {
    value: T,
    digest: OnceLock<u64>,
}

/// Returns a 64-bit hash of `value`. The checker itself tells states apart by a hash of that size.
pub(crate) fn digest(value: &impl Hash) -> u64 {
    let mut hasher = ahash::AHasher::default();
    value.hash(&mut hasher);
    hasher.finish()
}

impl<T> Shared<T> {
    pub(crate) fn new(value: T) -> Self {
        Self(Arc::new(Hashed {
            value,
            digest: OnceLock::new(),
        }))
    }
}

impl<T> Deref for Shared<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0.value
    }
}

impl<T: Clone> DerefMut for Shared<T> {
    fn deref_mut(&mut self) -> &mut T {
        let unshared = Arc::make_mut(&mut self.0);
        unshared.digest.take();
        &mut unshared.value
    }
}

impl<T: Hash> Hash for Shared<T> {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.0
            .digest
            .get_or_init(|| digest(&self.0.value))
            .hash(hasher);
    }
}

impl<T: PartialEq> PartialEq for Shared<T> {
    fn eq(&self, other: &Self) -> bool {
        **self == **other
    }
}

impl<T: Eq> Eq for Shared<T> {}
