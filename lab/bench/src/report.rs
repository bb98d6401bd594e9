//! Figures from repeated runs, as a table and as JSON.

use std::fmt;

use serde_json::{Map, Value, json};

use tidewater_rig::percentile;

use crate::units::{highest, lowest};

/// What one run measured, in the order to show it. NaN stands for "doesn't apply", and is left out.
#[derive(Clone, Debug, Default)]
pub(crate) struct Figures(Vec<Figure>);

#[derive(Clone, Debug)]
struct Figure {
    name: String,
    value: f64,
    higher_is_better: bool,
}

impl Figures {
    /// A figure that is better when lower.
    pub(crate) fn cost(&mut self, name: impl Into<String>, value: f64) {
        self.push(Figure {
            name: name.into(),
            value,
            higher_is_better: false,
        });
    }

    /// A figure that is better when higher.
    pub(crate) fn merit(&mut self, name: impl Into<String>, value: f64) {
        self.push(Figure {
            name: name.into(),
            value,
            higher_is_better: true,
        });
    }

    fn push(&mut self, figure: Figure) {
        if figure.value.is_finite() {
            self.0.push(figure);
        }
    }

    /// Returns the figure with this name, if the run has it.
    pub(crate) fn value(&self, name: &str) -> Option<f64> {
        self.find(name).map(|figure| figure.value)
    }

    fn find(&self, name: &str) -> Option<&Figure> {
        self.0.iter().find(|figure| figure.name == name)
    }

    fn to_json(&self) -> Value {
        self.0
            .iter()
            .map(|figure| (figure.name.clone(), figure.value))
            .collect()
    }
}

/// A column for each contender, a row for each figure.
#[derive(Debug, Default)]
pub(crate) struct Report {
    columns: Vec<Column>,
}

#[derive(Debug)]
struct Column {
    label: String,
    runs: Vec<Figures>,
}

struct Summary {
    median: f64,
    worst: f64,
    runs: usize,
}

impl Column {
    /// Of an even number of runs, the median is the worse of the middle two.
    fn summary(&self, name: &str) -> Option<Summary> {
        let figures: Vec<_> = self.runs.iter().filter_map(|run| run.find(name)).collect();
        let values = figures.iter().map(|figure| figure.value);
        let runs = figures.len();
        let (median, worst) = if figures.first()?.higher_is_better {
            (
                percentile(values.clone(), 50).unwrap_or(f64::NAN),
                lowest(values),
            )
        } else {
            (
                -percentile(values.clone().map(|value| -value), 50).unwrap_or(f64::NAN),
                highest(values),
            )
        };
        Some(Summary {
            median,
            worst,
            runs,
        })
    }

    fn cell(&self, name: &str) -> String {
        let Some(Summary {
            median,
            worst,
            runs,
        }) = self.summary(name)
        else {
            return "-".into();
        };
        match self.runs.len() {
            1 => number(median),
            all if all == runs => format!("{} ({})", number(median), number(worst)),
            all => format!("{} ({}) in {runs} of {all}", number(median), number(worst)),
        }
    }
}

impl Report {
    pub(crate) fn add(&mut self, label: &str, figures: Figures) {
        eprintln!("measured: {label}");
        match self.columns.iter_mut().find(|column| column.label == label) {
            Some(column) => column.runs.push(figures),
            None => self.columns.push(Column {
                label: label.into(),
                runs: vec![figures],
            }),
        }
    }

    /// Lists each figure's name once, placing it after the name that it follows in its own run.
    fn names(&self) -> Vec<&str> {
        let mut names = Vec::new();
        for run in self.columns.iter().flat_map(|column| &column.runs) {
            let mut next = 0;
            for figure in &run.0 {
                let known = names.iter().position(|name| *name == figure.name);
                if known.is_none() {
                    names.insert(next, figure.name.as_str());
                }
                next = known.unwrap_or(next) + 1;
            }
        }
        names
    }

    /// `{CONTENDER: {"median": FIGURES, "worst": FIGURES, "runs": [FIGURES]}}`
    pub(crate) fn to_json(&self) -> Value {
        let describe = |column: &Column| {
            let mut median = Map::new();
            let mut worst = Map::new();
            for name in self.names() {
                if let Some(summary) = column.summary(name) {
                    median.insert(name.into(), summary.median.into());
                    worst.insert(name.into(), summary.worst.into());
                }
            }
            let runs: Value = column.runs.iter().map(Figures::to_json).collect();
            (
                column.label.clone(),
                json!({"median": median, "worst": worst, "runs": runs}),
            )
        };
        self.columns.iter().map(describe).collect()
    }
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some(first) = self.columns.first() else {
            return Ok(());
        };
        let corner = match first.runs.len() {
            1 => "one run".to_owned(),
            runs => format!("median (worst) of {runs}"),
        };
        let row = |head: &str, cell: &dyn Fn(&Column) -> String| -> Vec<String> {
            [head.to_owned()]
                .into_iter()
                .chain(self.columns.iter().map(cell))
                .collect()
        };
        let mut rows = vec![row(&corner, &|column| column.label.clone())];
        rows.push(row("---", &|_| "---".into()));
        rows.extend(
            self.names()
                .into_iter()
                .map(|name| row(name, &|column| column.cell(name))),
        );
        for row in &rows {
            for (column, cell) in row.iter().enumerate() {
                let width = rows.iter().map(|row| row[column].len()).max().unwrap_or(0);
                write!(out, "| {cell:width$} ")?;
            }
            writeln!(out, "|")?;
        }
        Ok(())
    }
}

fn number(value: f64) -> String {
    let decimals = match value.abs() {
        size if size >= 100.0 || size.fract() == 0.0 => 0,
        10.0.. => 1,
        _ => 3,
    };
    format!("{value:.decimals$}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_worst_run_and_runs_without_a_figure_are_never_hidden() {
        let mut report = Report::default();
        for (time, share) in [(3.0, 7.0), (f64::NAN, 9.0), (1.0, 8.0)] {
            let mut figures = Figures::default();
            figures.cost("time", time);
            figures.merit("share", share);
            report.add("ours", figures);
        }
        assert_eq!(report.columns[0].cell("time"), "3 (3) in 2 of 3");
        assert_eq!(report.columns[0].cell("share"), "8 (7)");
    }
}
