//! Embeds a value in a frame as JSON text.
//!
//! A disk record gains fields from one version to the next. A frame's own encoding has no field
//! names, so it could neither leave out a field nor skip one that is unknown.

use serde::de::{DeserializeOwned, Error as _};
use serde::ser::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub(super) fn serialize<S: Serializer>(value: &impl Serialize, to: S) -> Result<S::Ok, S::Error> {
    to.serialize_str(&serde_json::to_string(value).map_err(S::Error::custom)?)
}

pub(super) fn deserialize<'a, T: DeserializeOwned, D: Deserializer<'a>>(
    from: D,
) -> Result<T, D::Error> {
    serde_json::from_str(&String::deserialize(from)?).map_err(D::Error::custom)
}
