//! Decides whether two versions of the types can read each other's data.

use crate::retired::{self, Retirements};
use crate::schema::{KEYS, Schema, Shape};

/// Which of a version's two schemas is compared.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Family {
    /// What programs send each other, and what the registry stores.
    Protocol,
    /// What a host stores in its files.
    Files,
}

/// Describes each change from `old` to `new` that the rules forbid.
pub fn violations(
    family: Family,
    old: &Schema,
    new: &Schema,
    retirements: &Retirements,
) -> Vec<String> {
    let stored = old.with_contents(|name| family == Family::Files || name == KEYS);
    let held = Vec::from_iter(old.0.keys().flat_map(|name| old.contents(name)));
    let of_type = |(name, old): (&String, &Shape)| {
        let found = match new.0.get(name) {
            Some(new) => {
                let is_retired = |member: &str| retirements.has_member(name, member);
                violations_within(old, new, stored.contains(name), is_retired)
            }
            // The rules are then applied to the members that held it.
            None if held.contains(name) || retirements.has_type(name) => Vec::new(),
            None => vec!["it is gone, and retired.txt does not list it".to_owned()],
        };
        Vec::from_iter(found.iter().map(|what| format!("{name}: {what}")))
    };
    old.0.iter().flat_map(of_type).collect()
}

fn violations_within(
    old: &Shape,
    new: &Shape,
    is_stored: bool,
    is_retired: impl Fn(&str) -> bool,
) -> Vec<String> {
    // A type may come to refuse what it does not know, since its own earlier members are known.
    let attributes = |shape: &Shape| {
        let listed = shape.attributes.trim_matches(['#', '[', ']']).split(", ");
        let others = listed.filter(|it| !["", "deny_unknown_fields"].contains(it));
        Vec::from_iter(others.map(str::to_owned))
    };
    if (old.is_enum, attributes(old)) != (new.is_enum, attributes(new)) {
        return vec!["its kind or its serde attributes have changed".to_owned()];
    }
    let mut found = Vec::new();
    let mut successors = Vec::new();
    for (place, member) in old.members.iter().enumerate() {
        // The fields of a tuple have no names, so several may look alike.
        let is_unmoved = new.members.get(place) == Some(member);
        let successor = match old.is_positional || is_unmoved {
            true => new.members.get(place),
            false => (new.members.iter()).find(|it| retired::name(it) == retired::name(member)),
        };
        successors.extend(successor);
        let is_extended = |new: &String| !old.is_positional && extends_variant(member, new);
        if successor.is_some_and(|new| new == member || is_extended(new)) {
            continue;
        }
        let fault = match is_retired(member) {
            true => retired::fault(old, new, is_stored, member, successor.map(String::as_str)),
            false => Some("is gone, has moved or has changed, and retired.txt does not list it"),
        };
        found.extend(fault.map(|fault| format!("`{member}` {fault}")));
    }
    let added = new.members.iter().filter(|it| !successors.contains(it));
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

/// Whether the variant `new` is `old` with one more field at its end, which can be absent.
fn extends_variant(old: &str, new: &str) -> bool {
    let added = (old.strip_suffix(')')).and_then(|start| new.strip_prefix(start));
    let field = added.and_then(|it| it.strip_prefix(", ")?.strip_suffix("])")?.split_once(" #["));
    field.is_some_and(|(field, attributes)| {
        field.matches(": ").count() == 1
            && attributes.starts_with("default, skip_serializing_if")
            && !attributes.contains(']')
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns whether a type with this heading may change from the members `old` to `new`, if
    /// retired.txt is `list`. The registry stores `controller::T`.
    fn allows_listed(list: &str, heading: &str, old: &[&str], new: &[&str]) -> bool {
        let keys = match heading.contains("controller::") {
            true => "json enum controller::keys\n    \"t\" / str => T,\n",
            false => "",
        };
        let schema = |members: &[&str]| {
            Schema::parse(&(keys.to_owned() + &[&[heading], members].concat().join("\n    ")))
        };
        let family = match heading.contains("volume::") {
            true => Family::Files,
            false => Family::Protocol,
        };
        violations(
            family,
            &schema(old),
            &schema(new),
            &Retirements::parse(list),
        )
        .is_empty()
    }

    fn allows(heading: &str, old: &[&str], new: &[&str]) -> bool {
        allows_listed("", heading, old, new)
    }

    fn allows_retiring(heading: &str, old: &[&str], new: &[&str]) -> bool {
        let name = heading.split(' ').nth(2).unwrap();
        assert!(!allows(heading, old, new), "it needs no listing");
        allows_listed(&format!("{name}.b: why\n{name}.B: why"), heading, old, new)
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

    #[test]
    fn only_a_json_variant_may_gain_a_field_and_only_one_that_can_be_absent() {
        let (old, new) = (["A(a: u8)"], format!("A(a: u8, {OPTIONAL})"));
        assert!(allows("json enum api::T", &old, &[&new]));
        assert!(!allows("positional enum mirror::T", &old, &[&new]));
        assert!(!allows("json enum api::T", &old, &["A(a: u8, b: bool)"]));
        let two = format!("A(a: u8, c: u8, {OPTIONAL})");
        assert!(!allows("json enum api::T", &old, &[&two]));
    }

    #[test]
    fn a_retired_positional_variant_keeps_its_place_and_in_a_file_its_contents() {
        let old = ["A", "B(x: u8, y: bool)", "C"];
        let sent = |new| allows_retiring("positional enum mirror::T", &old, new);
        assert!(sent(&["A", "RetiredB", "C"]));
        assert!(!sent(&["A", "C"]));
        assert!(!sent(&["A", "B(u8)", "C"]));
        let stored = |new| allows_retiring("positional enum volume::T", &old, new);
        assert!(stored(&["A", "RetiredB(u8, bool)", "C"]));
        assert!(!stored(&["A", "RetiredB", "C"]));
    }

    #[test]
    fn a_retired_positional_field_keeps_its_place_and_its_type() {
        let allows = |new| allows_retiring("positional struct volume::T", &["b: u8", "c: u8"], new);
        assert!(allows(&["unused: u8", "c: u8"]));
        assert!(!allows(&["unused: u16", "c: u8"]));
        assert!(!allows(&["c: u8"]));
    }

    #[test]
    fn a_retired_json_field_goes_only_if_every_reader_can_do_without_it() {
        const IGNORED: &str = "b: Ignored #[default, skip_serializing]";
        assert!(allows_retiring("json struct api::T", &[OPTIONAL], &[]));
        assert!(allows_retiring(
            "json struct api::T",
            &["b: Option<u8>"],
            &[]
        ));
        assert!(!allows_retiring("json struct api::T", &["b: u8"], &[]));
        assert!(!allows_retiring(
            "json struct api::T",
            &["b: u8"],
            &[IGNORED]
        ));
        assert!(allows_retiring(
            "json struct api::T",
            &["b: u8"],
            &["b: u8 #[default]"]
        ));
        for strict in [
            "json struct controller::T",
            "json struct api::T #[deny_unknown_fields]",
        ] {
            assert!(!allows_retiring(strict, &[OPTIONAL], &[]));
            assert!(allows_retiring(strict, &[OPTIONAL], &[IGNORED]));
        }
    }

    #[test]
    fn a_retired_json_variant_stays_readable_if_the_registry_may_hold_it() {
        assert!(allows_retiring("json enum api::T", &["A", "B(u8)"], &["A"]));
        let stored = |new| allows_retiring("json enum controller::T", &["A", "B(u8)"], new);
        assert!(!stored(&["A"]));
        assert!(!stored(&["A", "B"]));
        assert!(stored(&["A", "B(Ignored)"]));
    }
}
