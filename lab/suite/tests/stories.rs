//! Shows the stories of `scripts/defects --suite` and the OpenStack scenario to nextest, so that they share its queue.
//!
//! `scripts/defects` alone chooses and judges the stories. It lists one as `fixed::vms::audit/libvirt/story.py`, with
//! the state of its defect and what it starts, and `.config/nextest.toml` picks the lane by that name.

use std::process::{Command, ExitCode};

use libtest_mimic::{Arguments, Failed, Trial};

fn script(name: &str) -> Command {
    let project = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
    let mut command = Command::new(format!("{project}/scripts/{name}"));
    command.current_dir(project);
    command
}

fn run(command: &mut Command) -> Result<(), Failed> {
    match command.status()? {
        status if status.success() => Ok(()),
        status => Err(format!("{command:?} has ended with {status}").into()),
    }
}

fn listed_stories() -> Vec<String> {
    let listed = script("defects").args(["--suite", "--list"]).output();
    let listed = listed.expect("scripts/defects can be started");
    let complaint = String::from_utf8_lossy(&listed.stderr);
    assert!(listed.status.success(), "{complaint}");
    let names = String::from_utf8_lossy(&listed.stdout);
    names.lines().map(String::from).collect()
}

fn story(name: String) -> Trial {
    let story = name.splitn(3, "::").last().unwrap_or_default().to_owned();
    Trial::test(
        name,
        move || run(script("defects").args(["--play", &story])),
    )
}

fn main() -> ExitCode {
    let arguments = Arguments::from_args();
    // nextest starts this once for each story, and the name says all that is needed to play it.
    let names = match &arguments.filter {
        Some(name) if arguments.exact && name.contains("::") => vec![name.clone()],
        _ => listed_stories(),
    };
    let openstack = Trial::test("openstack", || run(&mut script("test-openstack")));
    // They need root, and the programs that scripts/test names.
    let is_prepared = std::env::var_os("SUITE_PLAYS_STORIES").is_some();
    let trials = names.into_iter().map(story).chain([openstack]);
    let trials = trials.map(|trial| trial.with_ignored_flag(!is_prepared));
    libtest_mimic::run(&arguments, trials.collect()).exit_code()
}
