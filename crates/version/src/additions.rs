//! Finds what the previous release could not read in a value that is about to be stored or sent.
//!
//! Invariant: whatever `previous-types.txt` does not list counts as new, so nobody has to remember to declare an addition.
//!
//! Suppose that a command sets a new field of a disk's record before `upgrade finish`. The field's name is not listed for
//! that type, so the update is refused, and no older controller ever reads it. A type that is not listed at all is either
//! another crate's, or is held by a member that has been refused already.

use std::collections::{HashMap, HashSet};
use std::sync::LazyLock;

use serde::ser::{self, Serialize};

/// Each line has a type of the previous release and its members, as [`plain`] spells them. `lab/formats` writes the file.
const PREVIOUS_TYPES: &str = include_str!("../previous-types.txt");

/// The name under which the prefixes of the registry's keys are listed, as if they were the variants of an enum.
pub const KEYS: &str = "keys";

static MEMBERS: LazyLock<HashMap<&str, HashSet<&str>>> = LazyLock::new(|| {
    let lines = PREVIOUS_TYPES.lines().map(|line| line.split(' '));
    (lines.filter_map(|mut words| Some((words.next()?, words.collect())))).collect()
});

/// A field or a variant that the previous release does not know.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this needs `tidewater upgrade finish`, because the previous release cannot read `{0}`")]
pub struct Addition(String);

impl Addition {
    /// Finds a new field or variant in `value`. The previous release refuses either in the registry and in a frame.
    pub fn find(value: &(impl Serialize + ?Sized)) -> Option<Self> {
        Search::in_value(value, true)
    }

    /// Finds a new variant in `value`, for a reader that skips the fields which it does not know.
    pub fn find_variant(value: &(impl Serialize + ?Sized)) -> Option<Self> {
        Search::in_value(value, false)
    }

    /// Says whether `member` of the type `name` is new. A variant's field is written `Variant.field`.
    pub fn of_member(name: &str, member: &str) -> Option<Self> {
        let is_known = MEMBERS.get(name)?.contains(plain(member).as_str());
        (!is_known).then(|| Self(format!("{name}.{member}")))
    }
}

/// Spells a member's name in the same way, whichever case an encoding gives it.
pub fn plain(member: &str) -> String {
    let kept = member.chars().filter(|it| !matches!(it, '_' | '-'));
    kept.map(|it| it.to_ascii_lowercase()).collect()
}

/// A serializer that writes nothing, and fails at the first addition.
#[derive(Clone, Copy)]
struct Search {
    counts_fields: bool,
    /// The struct or enum whose fields come next, and their variant.
    within: (&'static str, Option<&'static str>),
}

/// Why a search has ended early. A value that cannot be serialized is left to its real encoder.
#[derive(Debug, thiserror::Error)]
#[error("the search has ended")]
struct End(Option<Addition>);

impl ser::Error for End {
    fn custom<T: std::fmt::Display>(_: T) -> Self {
        Self(None)
    }
}

type Searched = Result<(), End>;

impl Search {
    fn in_value(value: &(impl Serialize + ?Sized), counts_fields: bool) -> Option<Addition> {
        let search = Self {
            counts_fields,
            within: ("", None),
        };
        value.serialize(search).err()?.0
    }

    fn variant(self, name: &'static str, variant: &'static str) -> Result<Self, End> {
        match Addition::of_member(name, variant) {
            None => Ok(Self {
                within: (name, Some(variant)),
                ..self
            }),
            found => Err(End(found)),
        }
    }

    fn field(self, field: &str, value: &(impl Serialize + ?Sized)) -> Searched {
        let found = match self.within {
            (name, None) => Addition::of_member(name, field),
            (name, Some(variant)) => Addition::of_member(name, &format!("{variant}.{field}")),
        };
        match found {
            None => value.serialize(self),
            Some(_) if !self.counts_fields => Ok(()),
            found => Err(End(found)),
        }
    }
}

macro_rules! skip {
    ($($method:ident($($argument:ty),*))*) => {$(
        fn $method(self, $(_: $argument),*) -> Searched {
            Ok(())
        }
    )*};
}

macro_rules! enter {
    ($($method:ident($($argument:ty),*))*) => {$(
        fn $method(self, $(_: $argument),*) -> Result<Self, End> {
            Ok(self)
        }
    )*};
}

type Name = &'static str;

impl ser::Serializer for Search {
    type Ok = ();
    type Error = End;
    type SerializeSeq = Self;
    type SerializeTuple = Self;
    type SerializeTupleStruct = Self;
    type SerializeTupleVariant = Self;
    type SerializeMap = Self;
    type SerializeStruct = Self;
    type SerializeStructVariant = Self;

    skip! {
        serialize_bool(bool) serialize_char(char) serialize_str(&str) serialize_bytes(&[u8])
        serialize_i8(i8) serialize_i16(i16) serialize_i32(i32) serialize_i64(i64) serialize_i128(i128)
        serialize_u8(u8) serialize_u16(u16) serialize_u32(u32) serialize_u64(u64) serialize_u128(u128)
        serialize_f32(f32) serialize_f64(f64) serialize_none() serialize_unit() serialize_unit_struct(Name)
    }

    enter! {
        serialize_seq(Option<usize>) serialize_map(Option<usize>) serialize_tuple(usize) serialize_tuple_struct(Name, usize)
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Searched {
        value.serialize(self)
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: Name, value: &T) -> Searched {
        value.serialize(self)
    }

    fn serialize_struct(self, name: Name, _: usize) -> Result<Self, End> {
        let within = (name, None);
        Ok(Self { within, ..self })
    }

    fn serialize_unit_variant(self, name: Name, _: u32, variant: Name) -> Searched {
        self.variant(name, variant).map(drop)
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        name: Name,
        _: u32,
        variant: Name,
        value: &T,
    ) -> Searched {
        value.serialize(self.variant(name, variant)?)
    }

    fn serialize_tuple_variant(
        self,
        name: Name,
        _: u32,
        variant: Name,
        _: usize,
    ) -> Result<Self, End> {
        self.variant(name, variant)
    }

    fn serialize_struct_variant(
        self,
        name: Name,
        _: u32,
        variant: Name,
        _: usize,
    ) -> Result<Self, End> {
        self.variant(name, variant)
    }
}

/// Implements serde's traits for the parts of a value. Those whose methods take a name are given as `method(name)`.
macro_rules! search_parts {
    ($($of:ident { $($method:ident $(($field:ident))?),+ })*) => {$(
        impl ser::$of for Search {
            type Ok = ();
            type Error = End;

            $(fn $method<T: Serialize + ?Sized>(&mut self, $($field: Name,)? value: &T) -> Searched {
                search_parts!(@ self, value $(, $field)?)
            })+

            fn end(self) -> Searched {
                Ok(())
            }
        }
    )*};
    (@ $search:ident, $value:ident) => { $value.serialize(*$search) };
    (@ $search:ident, $value:ident, $field:ident) => { $search.field($field, $value) };
}

search_parts! {
    SerializeSeq { serialize_element }
    SerializeTuple { serialize_element }
    SerializeTupleStruct { serialize_field }
    SerializeTupleVariant { serialize_field }
    SerializeMap { serialize_key, serialize_value }
    SerializeStruct { serialize_field(field) }
    SerializeStructVariant { serialize_field(field) }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use serde::Serialize;

    use super::*;

    /// These stand for later forms of the types that have their names.
    #[derive(Serialize)]
    struct DiskRecord {
        origin: Origin,
        #[serde(skip_serializing_if = "Option::is_none")]
        colour: Option<Origin>,
    }

    #[derive(Serialize)]
    #[serde(rename_all = "snake_case")]
    enum Origin {
        Upload {
            data_bytes: u64,
            #[serde(skip_serializing_if = "Option::is_none")]
            speed: Option<u64>,
        },
        Telepathy,
    }

    fn upload(speed: Option<u64>) -> Origin {
        Origin::Upload {
            data_bytes: 1,
            speed,
        }
    }

    /// Returns what each of the two searches finds in a record that lies deep within other values.
    fn found(origin: Origin, colour: Option<Origin>) -> [Option<String>; 2] {
        let value = (
            1,
            vec![BTreeMap::from([(
                "db",
                Some(DiskRecord { origin, colour }),
            )])],
        );
        [Addition::find(&value), Addition::find_variant(&value)].map(|it| Some(it?.0))
    }

    #[test]
    fn a_value_that_uses_nothing_new_has_no_addition() {
        assert_eq!(found(upload(None), None), [None, None]);
        assert_eq!(
            Addition::find(&(0..std::time::Duration::ZERO.as_secs())),
            None
        );
    }

    #[test]
    fn every_reader_minds_a_new_variant() {
        let name = Some("Origin.telepathy".to_owned());
        assert_eq!(found(Origin::Telepathy, None), [name.clone(), name]);
    }

    #[test]
    fn only_a_strict_reader_minds_a_new_field_or_what_that_holds() {
        let name = |it: &str| [Some(it.to_owned()), None];
        assert_eq!(
            found(upload(None), Some(Origin::Telepathy)),
            name("DiskRecord.colour")
        );
        assert_eq!(found(upload(Some(1)), None), name("Origin.upload.speed"));
    }
}
