//! The serialized types are as their golden files say, and have changed only as the rules allow.

use std::fs;
use std::path::Path;

use tidewater_formats::{
    Family, Retirements, Schema, Schemas, bless, expect_golden, golden_path, serialized_name,
    violations,
};
use tidewater_version::{Addition, FILE_FORMAT, FILE_FORMAT_MIN, Version};

const TYPES: &str = "types.txt";

fn previous(name: &str) -> String {
    fs::read_to_string(golden_path("protocol", Version::FIRST.0, name)).unwrap()
}

fn expect_no_violations(family: Family, old: &str, new: &Schema, retirements: &Retirements) {
    let violations = violations(family, &Schema::parse(old), new, retirements).join("\n");
    assert!(
        violations.is_empty(),
        "{violations}\nSee \"Changing a format\" in CONTRIBUTING.md."
    );
}

#[test]
fn the_types_are_those_of_the_present_version() {
    let Schemas { protocol, files } = Schemas::read();
    for (path, schema) in [
        (golden_path("protocol", Version::CURRENT.0, TYPES), protocol),
        (golden_path("files", FILE_FORMAT, TYPES), files),
    ] {
        bless(&path, || schema.to_string().into());
        expect_golden(&path, &schema.to_string());
    }
}

/// A member goes only if the previous release has already done without it. One that this release stops using must still
/// be written until `upgrade finish`, since its replacement may not be written before.
#[test]
fn the_protocol_extends_the_previous_one() {
    let retirements = Retirements::parse(&previous("retired.txt"));
    let present = Schemas::read().protocol;
    expect_no_violations(Family::Protocol, &previous(TYPES), &present, &retirements);
}

#[test]
fn the_product_knows_the_members_of_the_previous_protocol() {
    let path = "../../crates/version/previous-types.txt";
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(path);
    let listed = Schema::parse(&previous(TYPES)).list_members();
    if std::env::var_os("TIDEWATER_BLESS").is_some() {
        fs::write(&path, &listed).unwrap();
    }
    expect_golden(&path, &listed);
}

#[test]
fn the_product_can_tell_each_addition_from_what_the_previous_protocol_has() {
    let old = Schema::parse(&previous(TYPES)).members();
    for (name, member) in Schemas::read().protocol.members().difference(&old) {
        let is_new_type = !old.iter().any(|(it, _)| it == name);
        assert!(
            is_new_type || Addition::of_member(serialized_name(name), member).is_some(),
            "another type of the same name has `{member}` too. Give that of {name} another name"
        );
    }
}

#[test]
fn the_file_format_extends_every_older_one_that_is_still_read() {
    let files = Schemas::read().files;
    for format in FILE_FORMAT_MIN..FILE_FORMAT {
        if let Ok(older) = fs::read_to_string(golden_path("files", format, TYPES)) {
            expect_no_violations(Family::Files, &older, &files, &Retirements::read());
        }
    }
}
