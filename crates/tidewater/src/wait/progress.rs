//! The progress display on stderr. It draws bars on a terminal, and otherwise prints plain lines.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use console::truncate_str;
use indicatif::{MultiProgress, ProgressBar, ProgressFinish, ProgressStyle};
use tidewater_api::{Move, MoveState};

use crate::output::remark;
use crate::present::{move_note, show_left};

/// Without a terminal, how often a line is repeated for a job whose phase has not changed.
const LOG_INTERVAL: Duration = Duration::from_secs(5);
/// That interval grows to this fraction of the wait so far, because a rollout can take a week.
const LOG_INTERVALS_PER_WAIT: u32 = 100;
/// A longer subject is cut, so that 80 columns have room for the phase, the bar and what is left.
const SUBJECT_WIDTH_MAX: usize = 32;

/// The progress of one move, or of a whole evacuation.
#[derive(Debug)]
pub(crate) struct Line {
    pub(super) subject: String,
    pub(super) phase: String,
    pub(super) sent_bytes: u64,
    pub(super) remaining_bytes: u64,
    pub(super) detail: String,
}

impl From<&Move> for Line {
    fn from(job: &Move) -> Self {
        let copying = matches!(job.state, MoveState::Copying | MoveState::Mirroring);
        let left = format!("{} left, ", show_left(job.bytes_remaining, job.is_unheard));
        Self {
            subject: format!("{} -> {}", job.disk, job.to),
            phase: job.state.to_string(),
            sent_bytes: job.bytes_sent,
            remaining_bytes: job.bytes_remaining,
            detail: if copying {
                left + &move_note(job)
            } else {
                move_note(job)
            },
        }
    }
}

#[derive(Debug)]
pub(super) struct ProgressDisplay {
    screen: MultiProgress,
    bars: Vec<ProgressBar>,
    /// Each subject's phase, and when it was last written to a log.
    logged: HashMap<String, Logged>,
    last_remark: Option<&'static str>,
    began_at: Instant,
}

/// The last plain line that was printed for one subject.
#[derive(Debug)]
struct Logged {
    phase: String,
    at: Instant,
}

impl ProgressDisplay {
    pub(super) fn new(heading: String) -> Self {
        remark(heading);
        let screen = MultiProgress::new();
        Self {
            screen,
            bars: Vec::new(),
            logged: HashMap::new(),
            last_remark: None,
            began_at: Instant::now(),
        }
    }

    pub(super) fn show(&mut self, lines: Vec<Line>) {
        if self.screen.is_hidden() {
            self.log(lines)
        } else {
            self.draw(lines)
        }
    }

    /// Prints a message above the bars, unless it is the same as the last one.
    pub(super) fn remark(&mut self, text: &'static str) {
        if self.last_remark.replace(text) != Some(text) {
            self.screen.suspend(|| remark(text));
        }
    }

    fn log(&mut self, lines: Vec<Line>) {
        let interval = LOG_INTERVAL.max(self.began_at.elapsed() / LOG_INTERVALS_PER_WAIT);
        for Line {
            subject,
            phase,
            detail,
            ..
        } in lines
        {
            let is_stale = |last: &Logged| last.phase != phase || last.at.elapsed() > interval;
            if self.logged.get(&subject).is_none_or(is_stale) {
                remark(format!("{subject}: {phase}  {detail}").trim_end());
                self.logged.insert(
                    subject,
                    Logged {
                        phase,
                        at: Instant::now(),
                    },
                );
            }
        }
    }

    fn draw(&mut self, lines: Vec<Line>) {
        for spare in self.bars.drain(lines.len().min(self.bars.len())..) {
            self.screen.remove(&spare);
        }
        self.bars.resize_with(lines.len(), || {
            let style = ProgressStyle::with_template("{prefix} {bar:16.cyan/blue} {wide_msg}");
            let style = style
                .expect("the template is well formed")
                .progress_chars("━╸─");
            let bar = ProgressBar::no_length().with_style(style);
            self.screen.add(bar.with_finish(ProgressFinish::AndClear))
        });
        let width = lines
            .iter()
            .map(|line| line.subject.len())
            .max()
            .unwrap_or_default()
            .min(SUBJECT_WIDTH_MAX);
        for (bar, line) in self.bars.iter().zip(lines) {
            bar.update(|state| {
                state.set_len((line.sent_bytes + line.remaining_bytes).max(1));
                state.set_pos(line.sent_bytes);
            });
            bar.set_prefix(format!(
                "{:width$}  {:9}",
                truncate_str(&line.subject, width, "…"),
                line.phase
            ));
            bar.set_message(line.detail);
        }
    }
}
