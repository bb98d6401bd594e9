//! `top`.

use std::io::Write;
use std::time::Duration;

use clap::{Args, ValueEnum};
use console::Term;
use tidewater_api::{Client, Top, TopFilter, TopOrder};
use tidewater_ownership::HostName;
use tokio::time::{Instant, sleep, timeout};

use crate::output::{ForPeople, Output};

const INTERVAL: Duration = Duration::from_secs(1);
/// After this long without an answer, the screen says that it is out of date.
const PATIENCE: Duration = Duration::from_secs(3);
const LIMIT_MAX: u16 = 1000;

#[derive(Debug, Args)]
pub(crate) struct Watch {
    /// What to rank the disks by
    #[arg(long, value_enum, default_value = "latency", ignore_case = true)]
    by: Order,
    /// Only the disks that are owned or used on this host, and the moves from or to it
    #[arg(long)]
    host: Option<HostName>,
    /// How many disks to list, and how many moves [default: what fits the terminal, or else 20]
    #[arg(long, short = 'n', value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..=LIMIT_MAX.into()))]
    limit: Option<u16>,
    /// Print one frame, as in a pipe or with --json
    #[arg(long)]
    once: bool,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Order {
    Latency,
    Iops,
    Bandwidth,
}

impl Watch {
    pub(super) async fn run(self, client: &Client, output: &Output) -> anyhow::Result<()> {
        let mut terminal = Term::stdout();
        if self.once || output.is_json() || !terminal.is_term() {
            return output.show(&client.top(&self.filter(None)).await?);
        }
        let mut top = client.top(&self.filter(Some(terminal.size().0))).await?;
        let (mut answered_at, mut trouble) = (Instant::now(), None);
        loop {
            let (rows, columns) = terminal.size();
            // Writing over the last frame, instead of clearing it first, does not flicker.
            let mut frame = "\x1b[H".to_owned();
            for line in lines(top.clone(), trouble.take(), rows.saturating_sub(1).into()) {
                frame.extend(line.chars().take(columns.into()));
                frame += if line.chars().count() < columns.into() {
                    "\x1b[K\n"
                } else {
                    "\n"
                };
            }
            write!(terminal, "{frame}\x1b[J")?;
            sleep(INTERVAL).await;
            let why = match timeout(PATIENCE, client.top(&self.filter(Some(rows)))).await {
                Ok(Ok(next)) => {
                    (top, answered_at) = (next, Instant::now());
                    continue;
                }
                Ok(Err(error)) => error.to_string(),
                Err(_) => "no controller answers".to_owned(),
            };
            trouble = Some(format!(
                "OUT OF DATE for {} s: {why}",
                answered_at.elapsed().as_secs()
            ));
        }
    }

    fn filter(&self, rows: Option<u16>) -> TopFilter {
        TopFilter {
            by: Some(match self.by {
                Order::Latency => TopOrder::Latency,
                Order::Iops => TopOrder::Iops,
                Order::Bandwidth => TopOrder::Bandwidth,
            }),
            limit: self.limit.or(rows).map(|it| it.clamp(1, LIMIT_MAX).into()),
            host: self.host.clone(),
        }
    }
}

/// Renders `top` in at most `rows` lines, by shortening the longer of its two lists.
fn lines(mut top: Top, trouble: Option<String>, rows: usize) -> Vec<String> {
    let mut lines = Vec::from_iter(trouble);
    top.disks.truncate(rows);
    top.moves.truncate(rows);
    while lines.len() + top.for_people().lines().count() > rows {
        match (top.disks.len(), top.moves.len()) {
            (..=1, ..=1) => break,
            (disks, moves) if disks > moves => top.disks.truncate(disks - 1),
            (_, moves) => top.moves.truncate(moves - 1),
        }
    }
    lines.extend(top.for_people().lines().map(str::to_owned));
    lines.truncate(rows);
    lines
}
