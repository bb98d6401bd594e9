//! What Prometheus is told. Every series is worked out afresh for each scrape, so none goes stale.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

pub const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

#[derive(Debug)]
pub struct Scrape(Registry);

type Labelled<Metric> = Family<[(&'static str, String); 1], Metric>;

impl Scrape {
    pub fn new(prefix: &'static str) -> Self {
        Self(Registry::with_prefix(prefix))
    }

    pub fn gauge(&mut self, name: &str, help: &str, value: f64) {
        let gauge = Gauge::<f64, AtomicU64>::default();
        gauge.set(value);
        self.0.register(name, help, gauge);
    }

    /// A gauge for each value of `label`. Values that share one are added up.
    pub fn family<L: ToString>(
        &mut self,
        name: &str,
        help: &str,
        label: &'static str,
        values: impl IntoIterator<Item = (L, f64)>,
    ) {
        let family = Labelled::<Gauge<f64, AtomicU64>>::default();
        for (series, value) in values {
            family
                .get_or_create(&[(label, series.to_string())])
                .inc_by(value);
        }
        self.0.register(name, help, family);
    }

    /// Likewise for counters, whose names get `_total`.
    pub fn counters<L: ToString>(
        &mut self,
        name: &str,
        help: &str,
        label: &'static str,
        values: impl IntoIterator<Item = (L, f64)>,
    ) {
        let family = Labelled::<Counter<f64, AtomicU64>>::default();
        for (series, value) in values {
            family
                .get_or_create(&[(label, series.to_string())])
                .inc_by(value);
        }
        self.0.register(name, help, family);
    }

    pub fn finish(self) -> String {
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &self.0)
            .expect("a string takes any text");
        text
    }
}

/// How often each of `kinds` occurs, zeroes included, so that a series never vanishes.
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
