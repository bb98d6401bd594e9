//! The samples of a long move as a short table, and the picture that is drawn from that table.

use std::fmt::Write;

use anyhow::{Result, ensure};

use crate::units::highest;

/// One row of the table, with a value for each of [`COLUMNS`].
pub(super) type Sample = [f64; COLUMNS.len()];

/// Each column's heading, and its number of decimals.
const COLUMNS: [(&str, usize); 6] = [
    ("s", 0),
    ("link_mb_s", 1),
    ("source_mib", 0),
    ("destination_mib", 0),
    ("p99_ms", 2),
    ("stall_ms", 0),
];

/// Each chart's title, and the column and the label of each of its lines.
const CHARTS: [(&str, &[(usize, &str)]); 4] = [
    ("The link, MB/s", &[(1, "")]),
    (
        "The agents' memory, MiB",
        &[(2, "source"), (3, "destination")],
    ),
    ("The guest's writes, 99th percentile, ms", &[(4, "")]),
    (
        "The guest's longest stall, flushes included, ms",
        &[(5, "")],
    ),
];
const COLOURS: [&str; 2] = ["#1f6fb2", "#c8651b"];
/// The size of a chart's plotting area, and the distance from one chart to the next.
const WIDTH: f64 = 640.0;
const HEIGHT: f64 = 90.0;
const PITCH: f64 = 145.0;

pub(super) fn table(samples: &[Sample]) -> String {
    let rows = samples.iter().map(|sample| {
        let cells = sample.iter().zip(COLUMNS);
        let cells = cells.map(|(value, (_, decimals))| format!("{value:.decimals$}"));
        cells.collect::<Vec<_>>().join(" ")
    });
    let heading = COLUMNS.map(|(heading, _)| heading).join(" ");
    let lines: Vec<_> = [heading].into_iter().chain(rows).collect();
    lines.join("\n")
}

/// Draws the rows of a [`table`] that are in `text`, and ignores every other line.
pub(crate) fn plot(text: &str) -> Result<String> {
    let parse = |line: &str| {
        let cells = line.split_whitespace().map(|cell| cell.parse().ok());
        Sample::try_from(cells.collect::<Option<Vec<f64>>>()?).ok()
    };
    let samples: Vec<_> = text.lines().filter_map(parse).collect();
    ensure!(!samples.is_empty(), "there are no samples to draw");
    let (width, height) = (WIDTH + 80.0, PITCH * CHARTS.len() as f64 + 10.0);
    let mut svg = format!(
        "<svg xmlns='http://www.w3.org/2000/svg' width='{width}' height='{height}' \
         font-family='sans-serif' font-size='12'>\n<rect width='100%' height='100%' fill='white'/>\n"
    );
    for (number, (title, lines)) in CHARTS.into_iter().enumerate() {
        let top = 32.0 + PITCH * number as f64;
        writeln!(svg, "<g transform='translate(50 {top})'>")?;
        writeln!(svg, "<text y='-12' font-weight='bold'>{title}</text>")?;
        draw_chart(&mut svg, &samples, lines)?;
        writeln!(svg, "</g>")?;
    }
    Ok(svg + "</svg>\n")
}

fn draw_chart(svg: &mut String, samples: &[Sample], lines: &[(usize, &str)]) -> Result<()> {
    let highest_in = |column: usize| highest(samples.iter().map(|sample| sample[column]));
    let value_max = round_up(highest(lines.iter().map(|(column, _)| highest_in(*column))));
    let x = |seconds: f64| WIDTH * seconds / highest_in(0);
    let y = |value: f64| HEIGHT * (1.0 - value / value_max);
    for value in [0.0, value_max / 2.0, value_max] {
        let y = y(value);
        writeln!(svg, "<path d='M0 {y}h{WIDTH}' stroke='#ddd'/>")?;
        writeln!(
            svg,
            "<text x='-6' y='{y}' dy='4' text-anchor='end'>{value}</text>"
        )?;
    }
    let step = round_up(highest_in(0) / 7.0);
    let ticks = (0..).map(|tick| f64::from(tick) * step);
    for seconds in ticks.take_while(|seconds| *seconds <= highest_in(0)) {
        let (x, y) = (x(seconds), HEIGHT + 16.0);
        writeln!(
            svg,
            "<text x='{x:.0}' y='{y}' text-anchor='middle'>{seconds} s</text>"
        )?;
    }
    for (position, ((column, label), colour)) in lines.iter().zip(COLOURS).enumerate() {
        write!(
            svg,
            "<polyline fill='none' stroke='{colour}' stroke-width='2' points='"
        )?;
        for sample in samples {
            write!(svg, "{:.0},{:.1} ", x(sample[0]), y(sample[*column]))?;
        }
        let x = WIDTH - 130.0 + 60.0 * position as f64;
        writeln!(
            svg,
            "'/><text x='{x}' y='-12' fill='{colour}'>{label}</text>"
        )?;
    }
    Ok(())
}

/// Returns the lowest of 0.1, 0.2, 0.5, 1, 2, 5, 10 and so on that is at least `value`.
fn round_up(value: f64) -> f64 {
    let steps =
        (0..12).flat_map(|power| [1.0, 2.0, 5.0].map(|step| step * 10_f64.powi(power) / 10.0));
    steps
        .into_iter()
        .find(|step| *step >= value)
        .unwrap_or(value)
}
