//! The names that a schema's encodings give to its fields and variants, by which the product finds additions.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;

use tidewater_version::additions::plain;

use crate::retired;
use crate::schema::{KEYS, Schema};

impl Schema {
    /// Returns each member with the full name of its type. A variant's field is written `Variant.field`.
    pub fn members(&self) -> BTreeSet<(String, String)> {
        let mut all = BTreeSet::new();
        for (name, shape) in &self.0 {
            let mut add = |member: &str| all.insert((name.clone(), plain(member)));
            for member in &shape.members {
                if name == KEYS {
                    add(member
                        .split('"')
                        .nth(1)
                        .expect("a key begins with its prefix"));
                    continue;
                }
                let (held, attributes) = member.split_once(" #[").unwrap_or((member, ""));
                if !shape.is_enum && !held.contains(": ") {
                    continue;
                }
                let renamed =
                    (attributes.split_once("rename = \"")).and_then(|(_, it)| it.split('"').next());
                let own = renamed.unwrap_or(retired::name(held));
                add(own);
                let words = member.split([' ', '(']).filter(|_| shape.is_enum);
                for field in words.filter_map(|word| word.strip_suffix(':')) {
                    add(&format!("{own}.{field}"));
                }
            }
        }
        all
    }

    /// Returns the text of `crates/version/previous-types.txt`. Types of the same name share a line, because a
    /// serializer cannot tell them apart.
    pub fn list_members(&self) -> String {
        let mut by_type = BTreeMap::<_, BTreeSet<_>>::new();
        for (name, member) in self.members() {
            (by_type
                .entry(serialized_name(&name).to_owned())
                .or_default())
            .insert(member);
        }
        let mut text = String::new();
        for (name, members) in by_type {
            writeln!(text, "{name} {}", Vec::from_iter(members).join(" ")).expect("it is text");
        }
        text
    }
}

/// Returns the name by which a serializer knows the type that a schema calls `name`.
pub fn serialized_name(name: &str) -> &str {
    let own = name.rsplit("::").next().unwrap_or(name);
    let renamed = (crate::source::FORMER_SPELLINGS.iter()).find(|(_, former)| *former == own);
    renamed.map_or(own, |(present, _)| present)
}
