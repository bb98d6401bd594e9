//! The operator's key, and the sealing of objects with it.
//!
//! An object opens only whole, unchanged, and under the name that it was sealed for. It is a random salt, followed by
//! AES-256-GCM of a Zstandard frame. The cipher's key is derived from the salt and the name, and so is used only once.

use std::fmt;
use std::fs::{self, File};
use std::io::{ErrorKind, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use anyhow::{Context, Result};
use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};

const SALT_BYTES: usize = 32;
/// The fastest ordinary level. It passes over data that does not compress at several GB/s.
const ZSTD_LEVEL: i32 = 1;

pub(crate) struct Key([u8; 32]);

impl fmt::Debug for Key {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Key")
    }
}

impl Key {
    #[cfg(test)]
    pub(crate) fn for_tests() -> Self {
        Self([1; 32])
    }

    /// Reads 64 hexadecimal digits, which an editor may have wrapped in a byte order mark and white space.
    pub(crate) fn read(path: &Path) -> Result<Self> {
        let mut bytes = Vec::new();
        (File::open(path).and_then(|file| file.take(4096).read_to_end(&mut bytes)))
            .with_context(|| format!("cannot read the key {}", path.display()))?;
        let text = String::from_utf8_lossy(&bytes);
        let digits = String::from_iter(text.trim_start_matches('\u{feff}').split_whitespace());
        let key = blake3::Hash::from_hex(digits).ok().with_context(|| {
            format!(
                "{} is not a key, which is 64 hexadecimal digits in plain text",
                path.display()
            )
        })?;
        Ok(Self(key.into()))
    }

    /// Like [`Key::read`], but first makes a key if there is no such file. It is durable before anything depends on it.
    pub(crate) fn read_or_make(path: &Path) -> Result<Self> {
        let make = || {
            let mut key = [0; 32];
            getrandom::fill(&mut key).map_err(std::io::Error::other)?;
            let mut file = (File::options().write(true).create_new(true).mode(0o600)).open(path)?;
            writeln!(file, "{}", blake3::Hash::from(key))?;
            file.sync_all()?;
            fs::canonicalize(path)?
                .parent()
                .map_or(Ok(()), |it| File::open(it)?.sync_all())
        };
        match make() {
            Err(error) if error.kind() != ErrorKind::AlreadyExists => {
                Err(error).with_context(|| format!("cannot make the key {}", path.display()))
            }
            _ => Self::read(path),
        }
    }

    /// Returns the parts of the object `name`, which holds `contents`.
    pub(crate) fn seal(&self, name: &str, contents: &[u8]) -> [Vec<u8>; 2] {
        let mut salt = vec![0; SALT_BYTES];
        getrandom::fill(&mut salt).expect("the kernel has randomness");
        let mut body =
            Vec::with_capacity(zstd_safe::compress_bound(contents.len()) + AES_256_GCM.tag_len());
        zstd_safe::compress(&mut body, contents, ZSTD_LEVEL)
            .expect("the buffer has the largest size");
        (self
            .cipher(name, &salt)
            .seal_in_place_append_tag(only_nonce(), Aad::empty(), &mut body))
        .expect("the object is far below the cipher's limit");
        [salt, body]
    }

    /// Returns the contents of `object`, unless it is not what this key has sealed as `name`.
    pub(crate) fn open(&self, name: &str, mut object: Vec<u8>) -> Option<Vec<u8>> {
        let (salt, body) = object.split_at_mut_checked(SALT_BYTES)?;
        let frame = (self
            .cipher(name, salt)
            .open_in_place(only_nonce(), Aad::empty(), body))
        .ok()?;
        let size = zstd_safe::get_frame_content_size(frame).ok()??;
        let mut contents = Vec::with_capacity(size.try_into().ok()?);
        zstd_safe::decompress(&mut contents, frame).ok()?;
        Some(contents)
    }

    fn cipher(&self, name: &str, salt: &[u8]) -> LessSafeKey {
        let key = (blake3::Hasher::new_keyed(&self.0)
            .update(salt)
            .update(name.as_bytes()))
        .finalize();
        LessSafeKey::new(
            UnboundKey::new(&AES_256_GCM, key.as_bytes()).expect("the key has 256 bits"),
        )
    }
}

fn only_nonce() -> Nonce {
    Nonce::assume_unique_for_key([0; NONCE_LEN])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_object_opens_only_whole_under_its_own_name_and_key() {
        let (key, contents) = (Key([1; 32]), b"secret ".repeat(100));
        let object = key.seal("a", &contents).concat();
        assert!(object.len() < 100);
        assert_eq!(key.open("a", object.clone()), Some(contents));
        assert_eq!(key.open("b", object.clone()), None);
        assert_eq!(Key([2; 32]).open("a", object.clone()), None);
        for at in 0..object.len() {
            let mut changed = object.clone();
            changed[at] ^= 1;
            assert_eq!(key.open("a", changed), None);
            assert_eq!(key.open("a", object[..at].to_vec()), None);
        }
    }

    #[test]
    fn a_key_is_made_once_and_survives_an_editor() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("key");
        let key = Key::read_or_make(&path).unwrap().0;
        let digits = fs::read_to_string(&path).unwrap().trim().to_uppercase();
        fs::write(
            &path,
            format!("\u{feff} {}\r\n{}\r\n", &digits[..32], &digits[32..]),
        )
        .unwrap();
        assert_eq!(Key::read_or_make(&path).unwrap().0, key);
        fs::write(&path, &digits[1..]).unwrap();
        assert!(
            Key::read_or_make(&path)
                .unwrap_err()
                .to_string()
                .contains("is not a key")
        );
    }
}
