//! Packs the two long lists of a pulse into one string each. Reading them as JSON took a sixth of the leader's time.
//!
//! A string is the Base64 of a list of rows, which `postcard` encodes by position. So a row can never be changed.

use std::borrow::Cow;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD as BASE64;
use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tidewater_ownership::DiskId;
use tidewater_waits::Cause;

use crate::activity::{Activity, DiskActivity, GuestRequests};
use crate::reporting::{Figures, FiguresRow};

fn pack(value: &impl Serialize) -> String {
    BASE64.encode(postcard::to_stdvec(value).expect("rows are plain data"))
}

fn unpack<T: DeserializeOwned>(text: &str) -> Option<T> {
    postcard::from_bytes(&BASE64.decode(text).ok()?).ok()
}

pub(super) fn serialize<S: Serializer>(figures: &[Figures], to: S) -> Result<S::Ok, S::Error> {
    to.serialize_str(&pack(&Vec::from_iter(figures.iter().map(|it| it.row()))))
}

pub(super) fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<Figures>, D::Error> {
    let rows: Vec<FiguresRow> = unpack(&Cow::<str>::deserialize(from)?)
        .ok_or_else(|| D::Error::custom("the figures are damaged"))?;
    Ok(rows.into_iter().map(Figures::from_row).collect())
}

/// An [`Activity`], which the leader unpacks only if somebody asks about it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PackedActivity {
    /// As in [`Activity::period`].
    pub period: u64,
    rest: String,
}

type DiskRow = (DiskId, Option<GuestRequests>, Vec<(Cause, u64)>);

impl PackedActivity {
    pub(super) fn new(activity: Activity) -> Self {
        let Activity {
            period,
            disks,
            lacks_processors,
            has_held_copies_back,
        } = activity;
        let row = |(disk, DiskActivity { guests, causes })| -> DiskRow {
            (disk, guests, Vec::from_iter(causes))
        };
        let rows = Vec::from_iter(disks.into_iter().map(row));
        let rest = pack(&(rows, lacks_processors, has_held_copies_back));
        Self { period, rest }
    }

    /// Returns the activity, which is empty if its host has sent nonsense.
    pub fn unpack(&self) -> Activity {
        let (rows, lacks_processors, has_held_copies_back): (Vec<DiskRow>, _, _) =
            unpack(&self.rest).unwrap_or_default();
        let disk = |(disk, guests, causes): DiskRow| {
            let causes = causes.into_iter().collect();
            (disk, DiskActivity { guests, causes })
        };
        Activity {
            period: self.period,
            disks: rows.into_iter().map(disk).collect(),
            lacks_processors,
            has_held_copies_back,
        }
    }
}
