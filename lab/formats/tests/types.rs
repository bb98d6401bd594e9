//! The serialized types are as their golden files say, and have changed only as the rules allow.

use std::fs;

use tidewater_formats::{Build, Schema, Schemas, bless, expect_golden, golden_path, violations};
use tidewater_version::{FILE_FORMAT, FILE_FORMAT_MIN, Version};

const TYPES: &str = "types.txt";
const PREVIOUS: u32 = Version::CURRENT.0 - 1;

fn expect_no_violations(old: &Schema, new: &Schema) {
    let violations = violations(old, new).join("\n");
    assert!(
        violations.is_empty(),
        "{violations}\nSee \"Changing a format\" in CONTRIBUTING.md."
    );
}

#[test]
fn the_types_are_those_of_the_present_version() {
    let Schemas { protocol, files } = Schemas::read(Build::Current);
    for (path, schema) in [
        (golden_path("protocol", Version::CURRENT.0, TYPES), protocol),
        (golden_path("files", FILE_FORMAT, TYPES), files),
    ] {
        bless(&path, || schema.to_string().into());
        expect_golden(&path, &schema.to_string());
    }
}

#[test]
fn the_protocol_extends_the_previous_one_and_the_previous_build_speaks_exactly_that() {
    let path = golden_path("protocol", PREVIOUS, TYPES);
    let previous_build = Schemas::read(Build::Previous).protocol;
    // The first version was never released, and is defined by the previous build.
    if PREVIOUS == Version::FIRST.0 {
        bless(&path, || previous_build.to_string().into());
    }
    let previous = Schema::parse(&fs::read_to_string(&path).unwrap());
    expect_no_violations(&previous, &Schemas::read(Build::Current).protocol);
    expect_golden(&path, &previous_build.limited_to(&previous).to_string());
}

#[test]
fn the_file_format_extends_every_older_one_that_is_still_read() {
    let files = Schemas::read(Build::Current).files;
    for format in FILE_FORMAT_MIN..FILE_FORMAT {
        if let Ok(older) = fs::read_to_string(golden_path("files", format, TYPES)) {
            expect_no_violations(&Schema::parse(&older), &files);
        }
    }
}
