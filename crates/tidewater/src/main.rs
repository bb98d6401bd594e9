//! The one binary: the two daemons, the operator's commands, and the demo.

mod arguments;
mod commands;
mod exit;
mod output;
mod tables;
mod wait;

use std::process::ExitCode;

use clap::Parser;

use crate::arguments::{Arguments, Command};
use crate::output::Output;

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let output = Output::new(arguments.json);
    let outcome = run(arguments, &output);
    exit::conclude(outcome, &output)
}

fn run(Arguments { command, access, .. }: Arguments, output: &Output) -> anyhow::Result<()> {
    match command {
        Command::Operate(command) => {
            let client = access.client()?;
            single_threaded(command.run(&client, output))
        }
        Command::Tls(command) => command.run(output),
        Command::Manual(command) => command.run(<Arguments as clap::CommandFactory>::command()),
    }
}

fn single_threaded(work: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let outcome = runtime.block_on(work);
    // A name that is still being resolved must not keep the process alive.
    runtime.shutdown_background();
    outcome
}
