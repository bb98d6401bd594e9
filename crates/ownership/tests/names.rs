//! Names end up in paths, URLs and exports' names, and ids in JSON.

use tidewater_ownership::{CopyId, DiskName, Epoch, HostName, Position, Sequence};

#[test]
fn ordinary_names_are_kept_as_given() {
    for name in ["db", "0", "Web-1.example_org", &"x".repeat(128)] {
        assert_eq!(name.parse::<DiskName>().unwrap().as_str(), name);
    }
}

#[test]
fn a_name_cannot_leave_a_directory_or_pass_for_a_flag() {
    for name in [
        "",
        "..",
        ".x",
        "-f",
        "follow/db",
        "a b",
        "a\0",
        "a%2f",
        "é",
        &"x".repeat(129),
    ] {
        assert!(name.parse::<DiskName>().is_err(), "{name:?}");
        assert!(
            serde_json::from_value::<HostName>(name.into()).is_err(),
            "{name:?}"
        );
    }
}

#[test]
fn a_huge_name_makes_a_short_error() {
    let error = "é".repeat(100_000).parse::<HostName>().unwrap_err();
    assert!(error.to_string().len() < 1000);
}

#[test]
fn ids_are_text_in_json_so_that_no_reader_rounds_them() {
    let text = serde_json::to_string(&CopyId(u64::MAX)).unwrap();
    assert_eq!(text, r#""ffffffffffffffff""#);
    assert_eq!(
        serde_json::from_str::<CopyId>(&text).unwrap(),
        CopyId(u64::MAX)
    );
}

#[test]
fn a_later_epoch_is_a_later_position_whatever_the_sequence() {
    let at = |epoch, sequence| Position {
        epoch: Epoch(epoch),
        sequence: Sequence(sequence),
    };
    assert!(at(1, 5) < at(1, 6) && at(1, 6) < at(2, 0));
}
