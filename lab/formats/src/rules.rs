//! Decides whether two versions of the types can read each other's data.

use crate::schema::{Schema, Shape};

/// Describes each change from `old` to `new` that the rules forbid.
pub fn violations(old: &Schema, new: &Schema) -> Vec<String> {
    let of_type = |(name, old): (&String, &Shape)| {
        let found = match new.0.get(name) {
            Some(new) => violations_within(old, new),
            None => vec!["it is gone".to_owned()],
        };
        Vec::from_iter(found.iter().map(|what| format!("{name}: {what}")))
    };
    old.0.iter().flat_map(of_type).collect()
}

fn violations_within(old: &Shape, new: &Shape) -> Vec<String> {
    if (old.is_enum, &old.attributes) != (new.is_enum, &new.attributes) {
        return vec!["its kind or its serde attributes have changed".to_owned()];
    }
    let gone = old.members.iter().filter(|it| !new.members.contains(it));
    let mut found = Vec::from_iter(gone.map(|it| format!("`{it}` is gone, or has changed")));
    if found.is_empty() && old.is_positional && !new.members.starts_with(&old.members) {
        found.push("its members have changed places".to_owned());
    }
    let added = new.members.iter().filter(|it| !old.members.contains(it));
    for field in added.filter(|_| !new.is_enum) {
        let (_, attributes) = field.split_once("#[").unwrap_or_default();
        let has_default = attributes.contains("default") || new.attributes.contains("default");
        if old.is_positional {
            found.push(format!(
                "`{field}` is new, but the encoding has no field names"
            ));
        } else if !has_default || !attributes.contains("skip_serializing_if") {
            found.push(format!(
                "`{field}` needs `default` and `skip_serializing_if`"
            ));
        }
    }
    found
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns whether a type with this heading may change from the members `old` to `new`.
    fn allows(heading: &str, old: &[&str], new: &[&str]) -> bool {
        let schema =
            |members: &[&str]| Schema::parse(&[&[heading], members].concat().join("\n    "));
        violations(&schema(old), &schema(new)).is_empty()
    }

    const OPTIONAL: &str = r#"b: bool #[default, skip_serializing_if = "Not::not"]"#;

    #[test]
    fn a_positional_enum_may_only_gain_variants_at_its_end() {
        let allows = |new| allows("positional enum mirror::T", &["A", "B(u8)"], new);
        assert!(allows(&["A", "B(u8)", "C"]));
        assert!(!allows(&["A", "C", "B(u8)"]));
        assert!(!allows(&["A", "B(u8, u8)"]));
        assert!(!allows(&["A"]));
    }

    #[test]
    fn a_positional_struct_may_not_change() {
        let allows = |new| allows("positional struct volume::T", &["a: u8"], new);
        assert!(allows(&["a: u8"]));
        assert!(!allows(&["a: u8", OPTIONAL]));
    }

    #[test]
    fn a_json_struct_may_gain_only_fields_that_can_be_absent() {
        let allows = |new| allows("json struct api::T", &["a: u8"], new);
        assert!(allows(&[OPTIONAL, "a: u8"]));
        assert!(!allows(&["a: u8", "b: bool #[default]"]));
        assert!(!allows(&["a: u8", "default: bool"]));
        assert!(!allows(&["a: u16"]));
    }
}
