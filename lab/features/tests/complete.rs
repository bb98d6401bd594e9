//! Checks that this crate's manifest has kept up with the others.

use std::{collections::BTreeSet, process::Command};

/// Returns each package that Cargo would build for these `arguments`, with its features.
fn packages(arguments: &[&str]) -> BTreeSet<String> {
    let mut cargo = Command::new(env!("CARGO"));
    cargo.args(["tree", "--frozen", "--prefix=none", "--format={p} [{f}]"]);
    let output = cargo.args(arguments).output().unwrap();
    let complaint = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "{complaint}");
    let tree = String::from_utf8(output.stdout).unwrap();
    let lines = tree.lines().filter(|line| !line.is_empty());
    lines.map(|line| line.replace(" (*)", "")).collect()
}

#[test]
fn the_tests_of_one_crate_need_no_other_build_than_those_of_the_workspace() {
    let members = packages(&["--workspace", "--depth=0"]);
    // Build scripts and macros get their own builds of a package, which would hide a difference in the first view.
    for edges in ["--edges=normal,build,dev", "--edges=no-build,no-proc-macro"] {
        let built = packages(&["--workspace", edges]);
        for member in &members {
            let (name, _) = member.split_once(' ').unwrap();
            let needed = packages(&["--package", name, edges]);
            let missing = needed.difference(&built);
            let rebuilt = Vec::from_iter(missing.filter(|it| !it.starts_with("tidewater")));
            assert!(
                rebuilt.is_empty(),
                "`cargo test -p {name}` would build {rebuilt:#?} again. Give it tidewater-features as a \
                 dev-dependency, or add the missing features to lab/features/Cargo.toml."
            );
        }
    }
}

#[test]
fn the_program_gets_no_features_from_here() {
    let built = packages(&["--package=tidewater", "--edges=no-dev"]);
    let is_for_tests = |it: &&String| it.contains("tidewater-features") || it.contains("test-util");
    assert_eq!(built.iter().find(is_for_tests), None);
}
