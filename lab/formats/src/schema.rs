//! A list of serialized types, and its form as text.
//!
//! ```text
//! json struct ownership::Standby
//!     location: CopyLocation
//!     background_replacement: bool #[default, skip_serializing_if = "std::ops::Not::not"]
//! ```

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

/// The shape of each type, by its crate and name.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Schema(pub(crate) BTreeMap<String, Shape>);

/// Everything about one type that decides how it is encoded.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Shape {
    /// Whether the type is somewhere encoded by the positions of its members, and not as JSON.
    pub is_positional: bool,
    pub is_enum: bool,
    /// The type's own `serde` attributes.
    pub attributes: String,
    /// Each field or variant in order, with its types and its `serde` attributes.
    pub members: Vec<String>,
}

/// The name under which the registry's keys are listed, as if they were the variants of an enum.
pub(crate) const KEYS: &str = "controller::keys";

const INDENT: &str = "    ";

impl Schema {
    /// Reads the text that `Display` writes, and panics on any other.
    pub fn parse(text: &str) -> Self {
        let mut shapes: Vec<(String, Shape)> = Vec::new();
        for line in text.lines() {
            if let Some(member) = line.strip_prefix(INDENT) {
                let (_, shape) = shapes.last_mut().expect("a member follows its type");
                shape.members.push(member.to_owned());
                continue;
            }
            let mut words = line.splitn(4, ' ');
            let mut word = || words.next().unwrap_or_default();
            let (encoding, kind, name, attributes) = (word(), word(), word(), word());
            let shape = Shape {
                is_positional: encoding == "positional",
                is_enum: kind == "enum",
                attributes: attributes.to_owned(),
                members: Vec::new(),
            };
            shapes.push((name.to_owned(), shape));
        }
        Self(shapes.into_iter().collect())
    }

    /// Returns the types that `is_chosen` accepts, and every type that they contain other than as JSON.
    pub(crate) fn with_contents(&self, is_chosen: impl Fn(&str) -> bool) -> BTreeSet<String> {
        let mut pending = Vec::from_iter(self.0.keys().filter(|name| is_chosen(name)).cloned());
        let mut found = BTreeSet::new();
        while let Some(name) = pending.pop() {
            if found.insert(name.clone()) {
                pending.extend(self.contents(&name));
            }
        }
        found
    }

    /// Returns the types that the members of `name` hold directly, and other than as JSON.
    pub(crate) fn contents(&self, name: &str) -> Vec<String> {
        let (own_crate, _) = name.split_once("::").expect("a name begins with its crate");
        let shape = &self.0[name];
        let members = shape.members.iter().filter(|it| !it.contains("as_json"));
        // A variant's own name comes first, and is not that of a type.
        let types = members.map(|member| match shape.is_enum {
            true => member.split_once(['(', '>']).unwrap_or_default().1,
            false => member,
        });
        let crates = [
            own_crate,
            "ownership",
            "volume",
            "mirror",
            "transport",
            "api",
        ];
        let resolve = |word| {
            let mut candidates = crates.iter().map(|it| format!("{it}::{word}"));
            candidates.find(|it| self.0.contains_key(it))
        };
        let words = types.flat_map(|text| text.split(|it: char| !it.is_alphanumeric()));
        words.filter_map(resolve).collect()
    }
}

impl fmt::Display for Schema {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        for (name, shape) in &self.0 {
            let encoding = if shape.is_positional {
                "positional"
            } else {
                "json"
            };
            let kind = if shape.is_enum { "enum" } else { "struct" };
            let heading = format!("{encoding} {kind} {name} {}", shape.attributes);
            writeln!(formatter, "{}", heading.trim_end())?;
            for member in &shape.members {
                writeln!(formatter, "{INDENT}{member}")?;
            }
        }
        Ok(())
    }
}
