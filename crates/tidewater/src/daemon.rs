//! The process setup that the controller and the agent share: logging, panics, limits and signals.

use std::io::{self, IsTerminal};
use std::{panic, process};

use clap::{Args, ValueEnum};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};
use tracing::level_filters::LevelFilter;
use tracing_subscriber::EnvFilter;

/// How many heaps the threads share. The default is eight for each core. Short-lived threads come to use them all,
/// and each heap keeps a megabyte or two at its top, which not even a trim gives back (`journal/footprint.md`).
const ARENAS_MAX: i32 = 16;

#[derive(Debug, Args)]
pub(crate) struct Daemon<Config: Args> {
    #[command(flatten)]
    config: Config,
    /// The format of the log on stderr. RUST_LOG sets the level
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
    /// Sets up logging, the panic hook and the limit on open files. Returns the daemon's own flags.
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
        grow_descriptor_table();
        limit_arenas();
        self.config
    }
}

/// Makes the kernel's table of descriptors large enough for a busy host now. Whenever a process with threads
/// outgrows that table, all of them that open anything wait for tens of milliseconds (`journal/lanes-that-write.md`).
fn grow_descriptor_table() {
    let can_open = |number| rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), number).is_ok();
    if ![8191, 1023].into_iter().any(can_open) {
        tracing::debug!("cannot grow the table of descriptors");
    }
}

/// Must be called before the daemon starts its threads. It leaves alone a limit that the environment sets.
fn limit_arenas() {
    if std::env::var_os("MALLOC_ARENA_MAX").is_none() {
        #[cfg(target_env = "gnu")]
        // SAFETY: the call only stores a number, under the allocator's lock.
        unsafe {
            libc::mallopt(libc::M_ARENA_MAX, ARENAS_MAX);
        }
    }
}

fn log_to_stderr(format: LogFormat) {
    let filter = EnvFilter::builder().with_default_directive(LevelFilter::INFO.into());
    let logger = tracing_subscriber::fmt()
        .with_env_filter(filter.from_env_lossy())
        .with_writer(io::stderr)
        // If stderr is full or closed, the logger would report that to stderr, and panic.
        .log_internal_errors(false);
    match format {
        LogFormat::Text => logger
            .with_ansi(io::stderr().is_terminal())
            .with_target(false)
            .init(),
        LogFormat::Json => logger.json().flatten_event(true).init(),
    }
}

/// Makes a panic abort the process, as it does in release builds. Recovery from a crash is tested,
/// whereas a process that has lost one of its tasks is not.
fn abort_on_panic() {
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |details| {
        report(details);
        process::abort();
    }));
}

/// Returns a future that ends at SIGTERM or SIGINT. The signals are caught from this call onward,
/// even before the future is first polled.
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
