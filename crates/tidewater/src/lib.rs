//! The `tidewater` program: the controller and agent daemons, the operator's commands, and the
//! demo.
//!
//! `arguments` defines the top of the command line, and each module in `commands` defines and runs
//! a group of subcommands. Most of them make one call to a controller's API. `output` prints the
//! result as JSON, or as the text that `present` renders, and `exit` chooses the exit code.
//!
//! Doc comments on clap's types and fields become help text and man pages, so notes for maintainers
//! on those types are ordinary comments.

mod access;
mod arguments;
mod commands;
mod daemon;
mod demo;
mod doctor;
mod exit;
mod output;
mod patcher;
mod present;
mod replayer;
mod script;
mod setup;
mod wait;

use std::io::{self, Write};
use std::process::ExitCode;
use std::time::Duration;

use clap::{CommandFactory, Parser};
use tidewater_api::Client;
use tokio::runtime::Builder;

use crate::arguments::{Arguments, Command};
use crate::daemon::stop_requested;
use crate::output::Output;

/// How long an idle thread of the blocking pool is kept. It is longer than the second between an
/// agent's reports, so that each report reuses the threads of the last one.
const HELPER_KEEP_ALIVE: Duration = Duration::from_millis(1500);

/// Runs the command that the process was started with.
pub fn main() -> ExitCode {
    let arguments = match Arguments::try_parse() {
        Ok(arguments) => arguments,
        Err(error) => exit::unparsed(&error),
    };
    let output = Output::new(arguments.json);
    let outcome = run(arguments, &output);
    exit::conclude(outcome, &output)
}

fn run(arguments: Arguments, output: &Output) -> anyhow::Result<()> {
    let Arguments {
        command, access, ..
    } = arguments;
    let access = match command {
        Command::Operate(_)
        | Command::Rollout(_)
        | Command::Archive(_)
        | Command::Dashboard(_)
        | Command::Registry(_)
        | Command::Tls(_) => access.or_this_machine(),
        _ => access,
    };
    match command {
        Command::Init(command) => command.run(output),
        Command::Token(command) => command.run(output),
        Command::Join(command) => run_on(Builder::new_current_thread(), command.run(output)),
        Command::Doctor(command) => run_on(Builder::new_current_thread(), command.run(output)),
        Command::Authority(daemon) => {
            let config = daemon.prepare();
            let serve = async { tidewater_join::serve(config, stop_requested()?).await };
            run_on(Builder::new_current_thread(), serve)
        }
        Command::Operate(command) => {
            let client = access.client()?;
            run_on(Builder::new_current_thread(), command.run(&client, output))
        }
        Command::Controller(daemon) => {
            let security = access.security()?;
            let config = daemon.prepare();
            let serve =
                async { Ok(tidewater_controller::run(config, security, stop_requested()?).await?) };
            run_on(Builder::new_multi_thread(), serve)
        }
        Command::EtcdGuard(daemon) => {
            let security = access.security()?;
            let guard = daemon.prepare();
            let serve = async { guard.run(&security, stop_requested()?).await };
            run_on(Builder::new_current_thread(), serve)
        }
        Command::Agent(daemon) => {
            let controllers = access.controllers()?;
            let security = access.security()?;
            let config = daemon.prepare();
            let serve = async {
                Ok(tidewater_agent::run(config, controllers, security, stop_requested()?).await?)
            };
            run_on(Builder::new_current_thread(), serve)
        }
        Command::Libvirt(daemon) => {
            let client = Client::for_host(access.controllers()?, &access.security()?);
            let (has_tls, config) = (access.security()?.is_tls(), daemon.prepare());
            let serve = async {
                tidewater_libvirt::run(config, client, has_tls, stop_requested()?).await;
                Ok(())
            };
            run_on(Builder::new_current_thread(), serve)
        }
        Command::Patcher(daemon) => {
            let client = Client::for_host(access.controllers()?, &access.security()?);
            let serve = async { daemon.prepare().run(client, stop_requested()?).await };
            run_on(Builder::new_current_thread(), serve)
        }
        Command::Replayer(daemon) => {
            let replayer = daemon.prepare();
            let serve = async { replayer.run(stop_requested()?).await };
            run_on(Builder::new_current_thread(), serve)
        }
        Command::Rollout(command) => {
            run_on(Builder::new_current_thread(), command.run(&access, output))
        }
        Command::LibvirtHook(config) => run_on(Builder::new_current_thread(), async {
            let xml = io::read_to_string(io::stdin())?;
            let edited = tidewater_libvirt::run_hook(&config, &xml, || access.client()).await?;
            Ok(io::stdout().write_all(edited.unwrap_or_default().as_bytes())?)
        }),
        Command::Archive(command) => {
            run_on(Builder::new_multi_thread(), command.run(&access, output))
        }
        Command::Demo(demo) => run_on(Builder::new_multi_thread(), demo.run(output)),
        Command::Dashboard(command) => {
            run_on(Builder::new_current_thread(), command.run(&access, output))
        }
        Command::Registry(command) => {
            run_on(Builder::new_current_thread(), command.run(&access, output))
        }
        Command::Tls(command) => {
            run_on(Builder::new_current_thread(), command.run(&access, output))
        }
        Command::Manual(command) => command.run(Arguments::command()),
    }
}

/// Builds a runtime, and runs `work` on it to the end.
fn run_on(
    mut runtime: Builder,
    work: impl Future<Output = anyhow::Result<()>>,
) -> anyhow::Result<()> {
    let runtime = runtime
        .thread_keep_alive(HELPER_KEEP_ALIVE)
        .enable_all()
        .build()?;
    let outcome = runtime.block_on(work);
    // Do not wait for blocking tasks, such as a slow DNS lookup, before exiting.
    runtime.shutdown_background();
    outcome
}
