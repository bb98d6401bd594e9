//! The containers clean up after themselves, however their test ends.

use std::io::{BufRead, BufReader, Read, stdin};
use std::path::Path;
use std::process::{Command, Stdio};
use std::{env, fs};

use anyhow::{Context, Result, ensure};
use tidewater_rig::{Containers, Run, TIMEOUT, have_root, wait_until};

/// Set for the copy of the test that boots the container and is killed. It holds the container's name.
const VICTIM: &str = "TIDEWATER_CONTAINER_VICTIM";
const BOOTED: &str = "booted in ";

#[test]
fn nothing_is_left_of_a_container_whose_test_is_killed() -> Result<()> {
    if let Ok(name) = env::var(VICTIM) {
        return boot_and_wait(&name);
    }
    if !have_root() {
        return Ok(());
    }
    let name = format!("victim{}", fastrand::u64(..));
    let mut victim = Command::new(env::current_exe()?);
    victim
        .arg("--nocapture")
        .env(VICTIM, &name)
        .stdin(Stdio::piped())
        .stdout(Stdio::piped());
    let mut victim = victim.spawn()?;
    let output = BufReader::new(victim.stdout.take().context("no output")?);
    let mut lines = output.lines().map_while(Result::ok);
    let shared = lines.find_map(|line| Some(line.split_once(BOOTED)?.1.to_owned()));
    let shared = shared.context("the container did not boot")?;
    let work = Path::new(&shared).parent().context("no sandbox")?;
    let cgroups = || {
        Command::new("find")
            .args(["/sys/fs/cgroup", "-name", &format!("*{name}*")])
            .run()
    };
    wait_until("its cgroup to be listed", TIMEOUT, || {
        Ok(!cgroups()?.is_empty())
    })?;

    victim.kill()?;
    victim.wait()?;
    // A cgroup can be removed only when it is empty, so this shows that the processes are gone too.
    wait_until("its cgroup and files to go", TIMEOUT, || {
        Ok(cgroups()?.is_empty() && !work.exists())
    })?;
    ensure!(
        !fs::read_to_string("/proc/self/mountinfo")?.contains(&name),
        "a mount is left"
    );
    // The sandbox keeps the logs of a run that was killed.
    Ok(fs::remove_dir_all(work.parent().context("no sandbox")?)?)
}

fn boot_and_wait(name: &str) -> Result<()> {
    let containers = Containers::new()?;
    let _container = containers.boot(name)?;
    println!("{BOOTED}{}", containers.shared_directory().display());
    stdin().read_to_end(&mut Vec::new())?;
    Ok(())
}
