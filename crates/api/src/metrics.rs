//! Builds the response to a Prometheus scrape. Every series is computed afresh for each scrape, so
//! none goes stale.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::atomic::AtomicU64;

use prometheus_client::encoding::{EncodeMetric, MetricEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

/// The content type of the text that [`Scrape::finish`] returns.
pub const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// The metrics of one scrape. Add each metric once, and then call [`Scrape::finish`].
#[derive(Debug)]
pub struct Scrape(Registry);

/// The names and values of the labels of one series.
pub type Labels = Vec<(&'static str, String)>;

/// Observations that have already been sorted into buckets.
#[derive(Debug)]
pub struct Histogram {
    /// The sum of all observations.
    pub sum: f64,
    /// Each bucket's upper bound, and the number of observations that are in it and in no lower one.
    /// The last bound is infinity.
    pub buckets: Vec<(f64, u64)>,
}

/// The series of one metric. The library's own histograms can be filled only by single observations.
#[derive(Debug)]
struct Histograms(Vec<(Labels, Histogram)>);

impl EncodeMetric for Histograms {
    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        self.0.iter().try_for_each(|(labels, histogram)| {
            let Histogram { sum, buckets } = histogram;
            let count = buckets.iter().map(|(_, count)| count).sum();
            let mut series = encoder.encode_family(labels)?;
            series.encode_histogram::<NoLabelSet>(*sum, count, buckets, None)
        })
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}

impl Scrape {
    /// Starts a scrape in which every metric's name begins with `prefix` and an underscore.
    pub fn new(prefix: &'static str) -> Self {
        Self(Registry::with_prefix(prefix))
    }

    /// Adds a gauge without labels.
    pub fn gauge(&mut self, name: &str, help: &str, value: f64) {
        let gauge = Gauge::<f64, AtomicU64>::default();
        gauge.set(value);
        self.0.register(name, help, gauge);
    }

    /// Adds a gauge with one series for each value of `label`. Values that share a label are
    /// summed.
    pub fn family<L: ToString>(
        &mut self,
        name: &str,
        help: &str,
        label: &'static str,
        values: impl IntoIterator<Item = (L, f64)>,
    ) {
        let labelled = |(series, value): (L, f64)| (vec![(label, series.to_string())], value);
        self.gauges_by(name, help, values.into_iter().map(labelled));
    }

    /// Like [`Scrape::family`], with any number of labels.
    pub fn gauges_by(
        &mut self,
        name: &str,
        help: &str,
        values: impl IntoIterator<Item = (Labels, f64)>,
    ) {
        let family = Family::<Labels, Gauge<f64, AtomicU64>>::default();
        for (labels, value) in values {
            family.get_or_create(&labels).inc_by(value);
        }
        self.0.register(name, help, family);
    }

    /// Like [`Scrape::family`], but adds a counter, whose name gets the suffix `_total`.
    pub fn counters<L: ToString>(
        &mut self,
        name: &str,
        help: &str,
        label: &'static str,
        values: impl IntoIterator<Item = (L, f64)>,
    ) {
        let labelled = |(series, value): (L, f64)| (vec![(label, series.to_string())], value);
        self.counters_by(name, help, values.into_iter().map(labelled));
    }

    /// Like [`Scrape::counters`], with any number of labels.
    pub fn counters_by(
        &mut self,
        name: &str,
        help: &str,
        values: impl IntoIterator<Item = (Labels, f64)>,
    ) {
        let family = Family::<Labels, Counter<f64, AtomicU64>>::default();
        for (labels, value) in values {
            family.get_or_create(&labels).inc_by(value);
        }
        self.0.register(name, help, family);
    }

    /// Adds a histogram with one set of series for each of `values`, whose labels must all differ.
    pub fn histograms(
        &mut self,
        name: &str,
        help: &str,
        values: impl IntoIterator<Item = (Labels, Histogram)>,
    ) {
        let histograms = Histograms(values.into_iter().collect());
        self.0.register(name, help, histograms);
    }

    /// Encodes the metrics as OpenMetrics text.
    pub fn finish(self) -> String {
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &self.0)
            .expect("a string takes any text");
        text
    }
}

/// Counts how often each of `kinds` occurs in `seen`. Zeroes are included, so that a series never
/// vanishes.
pub fn count<K: ToString>(
    kinds: impl IntoIterator<Item = K>,
    seen: impl Iterator<Item = K>,
) -> BTreeMap<String, f64> {
    let mut counts: BTreeMap<_, _> = kinds
        .into_iter()
        .map(|kind| (kind.to_string(), 0.0))
        .collect();
    seen.for_each(|kind| *counts.entry(kind.to_string()).or_default() += 1.0);
    counts
}
