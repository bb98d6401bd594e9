//! What a guest does, in fio's terms.

use std::{collections::BTreeMap, process::Command};

use anyhow::{Context, Result};
use serde::Deserialize;
use serde_json::Value;

/// The options of one fio job, by their names in fio.
#[derive(Clone, Debug, Deserialize)]
pub(crate) struct Job(BTreeMap<String, Value>);

impl Job {
    pub(crate) fn new(pattern: &str, block_size: &str, depth: u32) -> Self {
        Self(BTreeMap::new())
            .with("rw", pattern)
            .with("bs", block_size)
            .with("iodepth", depth)
    }

    /// One write at a time, and a flush after every eight.
    pub(crate) fn flush_heavy() -> Self {
        Self::new("randwrite", "16k", 1).with("fsync", 8)
    }

    pub(crate) fn with(mut self, option: &str, value: impl Into<Value>) -> Self {
        self.0.insert(option.into(), value.into());
        self
    }

    /// The same job on all of a file that stands in for its disk, and may be far smaller.
    pub(crate) fn on_whole_file(mut self) -> Self {
        self.0
            .retain(|option, _| option != "size" && option != "offset");
        self
    }

    /// Describes the job in a few words.
    pub(crate) fn summary(&self) -> String {
        let sizes = self.text("bs").unwrap_or_else(|| "mixed".into());
        format!("{} {sizes}", self.text("rw").unwrap_or_default())
    }

    pub(crate) fn writes(&self) -> bool {
        self.text("rw")
            .is_some_and(|rw| rw.contains("write") || rw.contains("rw"))
    }

    pub(crate) fn trims(&self) -> bool {
        self.text("rw").is_some_and(|rw| rw.contains("trim"))
    }

    /// The most that a paced guest asks for, in bytes a second. NaN unless the job gives a plain
    /// number for each direction that it uses.
    pub(crate) fn rate(&self) -> f64 {
        let rates = self.text("rate").unwrap_or_default();
        let pattern = self.text("rw").unwrap_or_default();
        let directions = if pattern.ends_with("rw") || pattern.ends_with("trimwrite") {
            2
        } else {
            1
        };
        if rates.split(',').count() != directions {
            return f64::NAN;
        }
        rates
            .split(',')
            .map(|rate| rate.parse().unwrap_or(f64::NAN))
            .sum()
    }

    /// How many queues of the disk each run this job.
    pub(super) fn queues(&self) -> Result<u64> {
        Ok(self.text("numjobs").map_or(Ok(1), |it| it.parse())?)
    }

    /// The names of the options that are set.
    pub(super) fn options(&self) -> impl Iterator<Item = &str> {
        self.0.keys().map(String::as_str)
    }

    pub(super) fn text(&self, option: &str) -> Option<String> {
        let value = self.0.get(option)?;
        Some(
            value
                .as_str()
                .map_or_else(|| value.to_string(), str::to_owned),
        )
    }

    /// Runs `fio` as one process that reports in JSON, and never stops unless the job says when.
    pub(super) fn apply(&self, fio: &mut Command) {
        fio.args([
            "--output-format=json",
            "--eta=never",
            "--name=guest",
            "--thread",
        ]);
        fio.args([
            "--clocksource=clock_gettime",
            "--time_based",
            "--runtime=1d",
        ]);
        fio.args(
            self.0
                .keys()
                .filter_map(|key| Some(format!("--{key}={}", self.text(key)?))),
        );
    }

    /// The pause between bursts, which is not a stall.
    pub(super) fn think_seconds(&self) -> Result<f64> {
        let micros = self
            .text("thinktime")
            .map_or(Ok(0.0), |text| text.parse::<f64>());
        Ok(micros.context("give thinktime as a number of microseconds")? / 1e6)
    }
}
