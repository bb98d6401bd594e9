//! The serialized types are as their golden files say, and have changed only as the rules allow.

use std::fs;

use tidewater_formats::{
    Family, Retirements, Schema, Schemas, bless, expect_golden, golden_path, violations,
};
use tidewater_version::{FILE_FORMAT, FILE_FORMAT_MIN, Version};

const TYPES: &str = "types.txt";

fn expect_no_violations(family: Family, old: &str, new: &Schema) {
    let violations = violations(family, &Schema::parse(old), new, &Retirements::read()).join("\n");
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

#[test]
fn the_protocol_extends_the_previous_one() {
    let previous = golden_path("protocol", Version::CURRENT.0 - 1, TYPES);
    let previous = fs::read_to_string(previous).unwrap();
    expect_no_violations(Family::Protocol, &previous, &Schemas::read().protocol);
}

#[test]
fn the_file_format_extends_every_older_one_that_is_still_read() {
    let files = Schemas::read().files;
    for format in FILE_FORMAT_MIN..FILE_FORMAT {
        if let Ok(older) = fs::read_to_string(golden_path("files", format, TYPES)) {
            expect_no_violations(Family::Files, &older, &files);
        }
    }
}
