//! Tables, lists of fields, and the cells that go in them.

use std::fmt::Display;

use comfy_table::{Table, presets};
use jiff::Timestamp;
use tidewater_api::units::show_seconds;

use crate::output::ForPeople;

/// A type that is listed one to a line.
pub(super) trait Row {
    const HEADINGS: &[&str];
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

macro_rules! cells {
    ($($value:expr),+ $(,)?) => { vec![$($value.to_string()),+] };
}
pub(super) use cells;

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

/// A line for each field that has a value.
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

pub(super) fn moment(at: Timestamp) -> String {
    format!("{at:.0}")
}

pub(super) fn took(started_at: Timestamp, ended_at: Option<Timestamp>) -> Option<String> {
    Some(show_seconds(
        ended_at?.duration_since(started_at).as_secs_f64().max(0.0),
    ))
}
