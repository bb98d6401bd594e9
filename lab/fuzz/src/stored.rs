//! Damages every file of a copy: its identity, state, notes, change index, log, journal,
//! spill and the spill's index.

use std::path::Path;
use std::{fmt, io};

use serde::de::{SeqAccess, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tidewater_simulation::Disk;
use tidewater_volume::storage::{Directory, Slot, Writer};

use crate::copies::{Copy, checkpoint, data, point};
use crate::may_fail;
use crate::script;

/// Stands for whatever value is encoded as these bytes.
#[derive(Debug, Default)]
pub(crate) struct Raw(pub Vec<u8>);

#[derive(Deserialize)]
enum Beginning {
    Owner,
    StandbyKeepingUp,
    StandbyCatchingUp,
}

#[derive(Deserialize)]
enum Damage {
    /// Replaces part of a slot's value, and corrects the checksum.
    Value {
        at: u8,
        removed: u8,
        added: Vec<u8>,
    },
    /// Rewrites a log with valid checksums: each record's value, and its payload's sectors.
    Records {
        salt: Option<u8>,
        records: Vec<(Vec<u8>, u8)>,
    },
    Bytes {
        at: u16,
        bytes: Vec<u8>,
    },
    Length(u32),
    VastLength,
    Removal,
}

/// `input` picks a copy, and damages its files. It may fail to open, but no more.
pub fn volume_files(input: &[u8]) {
    let Ok((beginning, damages)) = postcard::take_from_bytes(input) else {
        return;
    };
    let copy = begin(beginning).expect("the disk is sound");
    let files = copy.disk.list();
    for (file, damage) in script::<(u8, Damage)>(damages) {
        may_fail(inflict(
            &copy.disk,
            &files[usize::from(file) % files.len()].0,
            damage,
        ));
    }
    if let Ok(copy) = copy.restart() {
        may_fail(copy.put_to_use());
    }
}

fn begin(beginning: Beginning) -> io::Result<Copy> {
    if matches!(beginning, Beginning::Owner) {
        return Copy::owner();
    }
    let copy = Copy::new()?;
    let replica = copy.volume.replica();
    replica.seal_point(point(1), true)?;
    if matches!(beginning, Beginning::StandbyCatchingUp) {
        replica.begin_catch_up()?;
        replica
            .apply(data(3))
            .and_then(|()| replica.save(checkpoint(1)))?;
    } else {
        replica
            .apply(data(3))
            .and_then(|()| replica.seal_point(point(2), false))?;
    }
    replica.apply(data(9))?;
    Ok(copy)
}

fn inflict(disk: &Disk, name: &Path, damage: Damage) -> io::Result<()> {
    let file = disk.open(name)?.ok_or(io::ErrorKind::NotFound)?;
    match damage {
        Damage::Value { at, removed, added } => {
            let (_, Raw(mut value)) = Slot::open(disk, name)?.ok_or(io::ErrorKind::NotFound)?;
            let start = value.len().min(at.into());
            value.splice(start..value.len().min(start + usize::from(removed)), added);
            Slot::create(disk, name, &Raw(value)).map(drop)
        }
        Damage::Records { salt, records } => {
            let mut old_salt = [0; 8];
            file.read_at(&mut old_salt, 0)
                .and_then(|()| file.set_length(0))?;
            let mut log = Writer::new(file, salt.map_or(u64::from_le_bytes(old_salt), u64::from));
            for (value, sectors) in records.into_iter().take(32) {
                log.append(&Raw(value), &vec![7; usize::from(sectors % 16) * 512])?;
            }
            log.sync()
        }
        Damage::Bytes { at, bytes } => file.write_at(&[&bytes], at.into()),
        Damage::Length(length) => file.set_length((length % (4 << 20)).into()),
        // A log is searched to its end, which takes time but no memory.
        Damage::VastLength if name.ends_with("image") => file.set_length(u64::MAX / 2),
        Damage::VastLength => Ok(()),
        Damage::Removal => disk.remove(name),
    }
}

impl Serialize for Raw {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut bytes = serializer.serialize_tuple(self.0.len())?;
        self.0
            .iter()
            .try_for_each(|byte| bytes.serialize_element(byte))?;
        bytes.end()
    }
}

impl<'de> Deserialize<'de> for Raw {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(usize::MAX, Self::default())
    }
}

impl<'de> Visitor<'de> for Raw {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("any bytes")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut bytes: A) -> Result<Self, A::Error> {
        Ok(Self(
            std::iter::from_fn(|| bytes.next_element::<u8>().ok().flatten()).collect(),
        ))
    }
}
