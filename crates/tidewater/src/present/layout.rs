//! Tables, lists of fields, and the cells that go in them.

use std::collections::BTreeSet;
use std::fmt::Display;

use comfy_table::{Table, presets};
use jiff::Timestamp;
use tidewater_api::units::show_seconds;

use crate::output::ForPeople;

/// The width of an ordinary terminal.
const COLUMNS: usize = 80;
/// The space between two columns.
const GAP: usize = 2;

/// A type that is listed as a table, with one row for each value.
pub(super) trait Row {
    const HEADINGS: &[&str];
    /// The columns that a narrow terminal does without, in the order in which they are left out.
    const MINOR: &[&str] = &[];
    /// The sentence that is printed in place of an empty table.
    const WHEN_NONE: &str;

    fn cells(&self) -> Vec<String>;
}

impl<R: Row> ForPeople for Vec<R> {
    fn for_people(&self) -> String {
        if self.is_empty() {
            return wrap("", R::WHEN_NONE);
        }
        fit(R::HEADINGS, R::MINOR, self.iter().map(R::cells).collect())
    }
}

/// Converts each value to a string, to make one row of a table.
macro_rules! cells {
    ($($value:expr),+ $(,)?) => { vec![$($value.to_string()),+] };
}
pub(super) use cells;

/// The width that output must fit. Output to a pipe or a file has none, so that each row stays one line,
/// unless `COLUMNS` is set.
fn terminal_width() -> Option<usize> {
    let chosen = std::env::var("COLUMNS")
        .ok()
        .and_then(|text| text.parse().ok());
    chosen.or_else(|| Some(console::Term::stdout().size_checked()?.1.into()))
}

/// Aligns the rows in columns, without borders, and fits them to the terminal. `headings` may be empty.
pub(crate) fn table(headings: &[&str], rows: impl IntoIterator<Item = Vec<String>>) -> String {
    fit(headings, &[], rows.into_iter().collect())
}

/// While a table is too wide, the `minor` columns are left out. After that the widest column is moved to
/// lines of its own, below each row. No name, id or path is ever cut, so that it can be copied.
fn fit(headings: &[&str], minor: &[&str], rows: Vec<Vec<String>>) -> String {
    let Some(limit) = terminal_width() else {
        return align(headings, rows);
    };
    let heading = |column: usize| headings.get(column).copied().unwrap_or_default();
    let column_count = rows.iter().map(Vec::len).max().unwrap_or_default();
    let width_of = |column: usize| {
        let cells = rows
            .iter()
            .filter_map(|row| Some(row.get(column)?.as_str()));
        let widths = cells
            .chain([heading(column)])
            .map(|text| text.chars().count());
        widths.max().unwrap_or_default() + GAP
    };
    let widths: Vec<_> = (0..column_count).map(width_of).collect();
    let fits =
        |kept: &[usize]| kept.iter().map(|column| widths[*column]).sum::<usize>() <= limit + GAP;
    let mut kept: Vec<_> = (0..column_count).collect();
    for minor in minor {
        if !fits(&kept) {
            kept.retain(|column| heading(*column) != *minor);
        }
    }
    let mut below = BTreeSet::new();
    while !fits(&kept)
        && let Some(widest) = (1..kept.len()).max_by_key(|at| widths[kept[*at]])
    {
        below.insert(kept.remove(widest));
    }

    let cell = |row: &[String], column: usize| row.get(column).cloned().unwrap_or_default();
    let pad = |column: usize, text: String| format!("{text:0$}", widths[column]);
    let line = |row: &[String]| {
        let cells = kept.iter().map(|column| pad(*column, cell(row, *column)));
        cells.collect::<String>().trim_end().to_owned()
    };
    let titles: Vec<_> = headings.iter().map(ToString::to_string).collect();
    let mut lines = Vec::from_iter((!headings.is_empty()).then(|| line(&titles)));
    for row in &rows {
        lines.push(line(row));
        for &column in below
            .iter()
            .filter(|column| !["", "-"].contains(&&*cell(row, **column)))
        {
            let label = match heading(column) {
                "" => "  ".to_owned(),
                title => format!("  {}: ", title.to_lowercase()),
            };
            lines.push(wrap(&label, &cell(row, column)));
        }
    }
    lines.join("\n")
}

fn align(headings: &[&str], rows: Vec<Vec<String>>) -> String {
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

/// Puts `text` after `label`, and breaks it between words into lines that fit the terminal. Later lines
/// are indented as far as the first, except that a word too long for that starts at the margin.
pub(crate) fn wrap(label: &str, text: &str) -> String {
    let limit = terminal_width().unwrap_or(COLUMNS);
    let indent = label.chars().count();
    let mut lines = vec![label.to_owned()];
    for word in text.split_whitespace() {
        let line = lines.last_mut().expect("there is always a line");
        let width = line.chars().count();
        let length = word.chars().count();
        if indent + length > limit {
            lines.push(word.to_owned());
        } else if width == indent {
            *line += word;
        } else if width + 1 + length <= limit {
            *line += &format!(" {word}");
        } else {
            lines.push(format!("{:indent$}{word}", ""));
        }
    }
    lines.join("\n")
}

/// Renders names and values in two columns, and leaves out the fields that have no value.
pub(super) fn fields<const COUNT: usize>(fields: [(&str, Option<String>); COUNT]) -> String {
    let present = fields
        .iter()
        .filter_map(|(name, value)| Some((*name, value.as_ref()?)));
    if terminal_width().is_none() {
        return table(&[], present.map(|(name, value)| cells![name, value]));
    }
    let width = present
        .clone()
        .map(|(name, _)| name.len())
        .max()
        .unwrap_or_default()
        + GAP;
    let lines = present.map(|(name, value)| wrap(&format!("{name:width$}"), value));
    lines.collect::<Vec<_>>().join("\n")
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
