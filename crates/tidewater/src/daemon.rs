//! What the controller and the agent both need from their process.

use std::io::{self, IsTerminal};
use std::{panic, process};

use clap::{Args, ValueEnum};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};
use tracing::level_filters::LevelFilter;
use tracing_subscriber::EnvFilter;

#[derive(Debug, Args)]
pub(crate) struct Daemon<Config: Args> {
    #[command(flatten)]
    config: Config,
    /// How to log to stderr. RUST_LOG says how much
    #[arg(
        long,
        env = "TIDEWATER_LOG_FORMAT",
        value_name = "FORMAT",
        default_value = "text"
    )]
    log_format: LogFormat,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

impl<Config: Args> Daemon<Config> {
    /// Sets the process up, and gives back the daemon's own flags.
    pub(crate) fn prepare(self) -> Config {
        log_to_stderr(self.log_format);
        abort_on_panic();
        // Each disk, guest and peer holds descriptors, and the usual 1,024 are soon gone.
        let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
        if let Err(error) = setrlimit(
            Resource::Nofile,
            Rlimit {
                current: maximum,
                maximum,
            },
        ) {
            tracing::warn!(%error, "cannot raise the limit on open files");
        }
        self.config
    }
}

fn log_to_stderr(format: LogFormat) {
    let filter = EnvFilter::builder().with_default_directive(LevelFilter::INFO.into());
    let logger = tracing_subscriber::fmt()
        .with_env_filter(filter.from_env_lossy())
        .with_writer(io::stderr)
        // Reporting that stderr is full or closed, to stderr, would panic.
        .log_internal_errors(false);
    match format {
        LogFormat::Text => logger
            .with_ansi(io::stderr().is_terminal())
            .with_target(false)
            .init(),
        LogFormat::Json => logger.json().flatten_event(true).init(),
    }
}

/// As in release builds: recovery from a crash is tested, and a process that has lost a task is not.
fn abort_on_panic() {
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |details| {
        report(details);
        process::abort();
    }));
}

/// Ends at SIGTERM or SIGINT. Both are caught from this call on, not from the first poll.
pub(crate) fn stop_requested() -> io::Result<impl Future<Output = ()> + Send + use<>> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
        tracing::info!("stopping");
    })
}
