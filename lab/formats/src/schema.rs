//! A list of serialized types, and its form as text.
//!
//! ```text
//! json struct ownership::Standby
//!     location: CopyLocation
//!     background_replacement: bool #[default, skip_serializing_if = "std::ops::Not::not"]
//! ```

use std::collections::BTreeMap;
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

    /// Leaves out the types that `other` lacks.
    #[must_use]
    pub fn limited_to(mut self, other: &Self) -> Self {
        self.0.retain(|name, _| other.0.contains_key(name));
        self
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
