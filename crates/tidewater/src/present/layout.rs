//! Tables, lists of fields, and the cells that go in them.

use std::fmt::Display;

use comfy_table::{Table, presets};
use jiff::Timestamp;
use tidewater_api::units::show_seconds;

use crate::output::ForPeople;

/// The width of an ordinary terminal.
pub(crate) const COLUMNS: usize = 80;

/// A type that is listed as a table, with one row for each value.
pub(super) trait Row {
    const HEADINGS: &[&str];
    /// The sentence that is printed in place of an empty table.
    const WHEN_NONE: &str;

    fn cells(&self) -> Vec<String>;
}

impl<R: Row> ForPeople for Vec<R> {
    fn for_people(&self) -> String {
        if self.is_empty() {
            return R::WHEN_NONE.to_owned();
        }
        table(R::HEADINGS, self.iter().map(R::cells))
    }
}

/// Converts each value to a string, to make one row of a table.
macro_rules! cells {
    ($($value:expr),+ $(,)?) => { vec![$($value.to_string()),+] };
}
pub(super) use cells;

/// Aligns the rows in columns, without borders. `headings` may be empty.
pub(crate) fn table(headings: &[&str], rows: impl IntoIterator<Item = Vec<String>>) -> String {
    let mut table = Table::new();
    table.load_style(presets::NOTHING).add_rows(rows);
    if !headings.is_empty() {
        table.set_header(headings);
    }
    for column in table.column_iter_mut() {
        column.set_padding((0, 2));
    }
    table.trim_fmt()
}

/// Puts `text` after `label`, and breaks it between words into lines that fit [`COLUMNS`]. Later lines
/// are indented as far as the first.
pub(crate) fn wrap(label: &str, text: &str) -> String {
    let indent = label.chars().count();
    let mut lines = vec![label.to_owned()];
    for word in text.split_whitespace() {
        let line = lines.last_mut().expect("there is always a line");
        let width = line.chars().count();
        if width == indent {
            *line += word;
        } else if width + 1 + word.chars().count() <= COLUMNS {
            *line += &format!(" {word}");
        } else {
            lines.push(format!("{:indent$}{word}", ""));
        }
    }
    lines.join("\n")
}

/// Renders names and values in two columns, and leaves out the fields that have no value.
pub(super) fn fields<const COUNT: usize>(fields: [(&str, Option<String>); COUNT]) -> String {
    table(
        &[],
        fields
            .into_iter()
            .filter_map(|(name, value)| Some(vec![name.to_owned(), value?])),
    )
}

pub(super) fn or_dash(value: Option<impl Display>) -> String {
    value.map_or("-".to_owned(), |value| value.to_string())
}

pub(super) fn joined(values: &[impl Display]) -> String {
    values
        .iter()
        .map(ToString::to_string)
        .collect::<Vec<_>>()
        .join(", ")
}

/// Renders a time in UTC, to the second.
pub(super) fn moment(at: Timestamp) -> String {
    format!("{at:.0}")
}

/// Renders the time from start to end, or returns `None` if there is no end yet.
pub(super) fn took(started_at: Timestamp, ended_at: Option<Timestamp>) -> Option<String> {
    Some(show_seconds(
        ended_at?.duration_since(started_at).as_secs_f64().max(0.0),
    ))
}
