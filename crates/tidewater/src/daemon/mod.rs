//! The process setup that the controller and the agent share: logging, panics, limits and signals.

mod log_queue;

use std::backtrace::{Backtrace, BacktraceStatus};
use std::io::{self, IsTerminal, Write};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use std::{panic, process};

use clap::{Args, ValueEnum};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};
use tracing::level_filters::LevelFilter;
use tracing_subscriber::EnvFilter;

use self::log_queue::LogQueue;

/// How many heaps the threads share. The default is eight for each core. Short-lived threads come to use them all,
/// and each heap keeps a megabyte or two at its top, which not even a trim gives back (`journal/footprint.md`).
const ARENAS_MAX: i32 = 16;
/// How long a daemon that is ending waits for its log to be read. It is a judgement.
const LOG_PATIENCE: Duration = Duration::from_secs(2);

static LOG: OnceLock<Arc<LogQueue>> = OnceLock::new();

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
        // Each disk, guest and peer holds descriptors, and the usual 1,024 are soon gone.
        let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
        let current = maximum;
        let raised = setrlimit(Resource::Nofile, Rlimit { current, maximum });
        // These two come before the first thread, which is the log's.
        let has_grown = grow_descriptor_table();
        limit_arenas();
        let log =
            LOG.get_or_init(|| LogQueue::start(io::stderr()).expect("a daemon needs threads"));
        log_to(log, self.log_format);
        abort_on_panic(log);
        if let Err(error) = raised {
            tracing::warn!(%error, "cannot raise the limit on open files");
        }
        if !has_grown {
            tracing::debug!("cannot grow the table of descriptors");
        }
        self.config
    }
}

/// Makes the kernel's table of descriptors large enough for a busy host now. Whenever a process with threads
/// outgrows that table, all of them that open anything wait for tens of milliseconds (`journal/lanes-that-write.md`).
fn grow_descriptor_table() -> bool {
    let can_open = |number| rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), number).is_ok();
    [8191, 1023].into_iter().any(can_open)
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

fn log_to(log: &Arc<LogQueue>, format: LogFormat) {
    let filter = EnvFilter::builder().with_default_directive(LevelFilter::INFO.into());
    let logger = tracing_subscriber::fmt()
        .with_env_filter(filter.from_env_lossy())
        .with_writer(Arc::clone(log))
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
fn abort_on_panic(log: &'static LogQueue) {
    panic::set_hook(Box::new(move |details| {
        let (thread, backtrace) = (std::thread::current(), Backtrace::capture());
        let mut text = format!("thread '{}' {details}\n", thread.name().unwrap_or_default());
        if backtrace.status() == BacktraceStatus::Captured {
            text += &backtrace.to_string();
        }
        { log }.write_all(text.as_bytes()).ok();
        log.drain(LOG_PATIENCE);
        process::abort();
    }));
}

/// Gives the log's reader a moment to take the last lines, if this process is a daemon.
pub(crate) fn finish_log() {
    if let Some(log) = LOG.get() {
        log.drain(LOG_PATIENCE);
    }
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
