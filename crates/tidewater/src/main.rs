//! The one binary: the two daemons, the operator's commands, and the demo.

mod access;
mod arguments;
mod commands;
mod daemon;
mod demo;
mod exit;
mod output;
mod present;
mod wait;

use std::process::ExitCode;
use std::time::Duration;

use clap::{CommandFactory, Parser};
use tokio::runtime::Builder;

use crate::arguments::{Arguments, Command};
use crate::daemon::stop_requested;
use crate::output::Output;

/// Outlasts the gap between an agent's reports, each of which may need helper threads.
const HELPER_KEEP_ALIVE: Duration = Duration::from_millis(1500);

fn main() -> ExitCode {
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
    match command {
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
        Command::Agent(daemon) => {
            let controllers = access.controllers()?;
            let security = access.security()?;
            let config = daemon.prepare();
            let serve = async {
                Ok(tidewater_agent::run(config, controllers, security, stop_requested()?).await?)
            };
            run_on(Builder::new_current_thread(), serve)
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

fn run_on(
    mut runtime: Builder,
    work: impl Future<Output = anyhow::Result<()>>,
) -> anyhow::Result<()> {
    let runtime = runtime
        .thread_keep_alive(HELPER_KEEP_ALIVE)
        .enable_all()
        .build()?;
    let outcome = runtime.block_on(work);
    // A name that is still being resolved must not keep the process alive.
    runtime.shutdown_background();
    outcome
}
