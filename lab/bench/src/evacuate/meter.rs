//! What an evacuation costs its hosts.

use anyhow::Result;
use tidewater_rig::{Place, Usage};

use crate::{
    limits::stolen_seconds,
    report::Figures,
    units::{GIB, mib},
};

/// All hosts' counters at one moment.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Reading {
    cpu_seconds: f64,
    stolen_seconds: f64,
    wire_bytes: u64,
    /// The fullest host's, and the most of any reading so far.
    host_memory_bytes: u64,
    process_peak_bytes: u64,
}

impl Reading {
    pub(super) fn next(&self, hosts: &[(Place, Vec<Usage>)]) -> Result<Self> {
        let mut next = Self {
            cpu_seconds: 0.0,
            stolen_seconds: stolen_seconds()?,
            wire_bytes: 0,
            ..*self
        };
        for (place, processes) in hosts {
            next.wire_bytes += place.traffic()?.sent_bytes;
            let memory_bytes = processes.iter().map(|usage| usage.pss_bytes).sum();
            next.host_memory_bytes = next.host_memory_bytes.max(memory_bytes);
            for usage in processes {
                next.cpu_seconds += usage.cpu.as_secs_f64();
                next.process_peak_bytes = next.process_peak_bytes.max(usage.peak_rss_bytes);
            }
        }
        Ok(next)
    }

    /// Reports what the hosts used in each of the `seconds` since `start`, under names with `prefix`.
    pub(super) fn report_rates_since(
        &self,
        start: &Self,
        prefix: &str,
        seconds: f64,
        figures: &mut Figures,
    ) {
        let wire_mb = (self.wire_bytes - start.wire_bytes) as f64 / 1e6;
        figures.cost(format!("{prefix}_wire_mb_s"), wire_mb / seconds);
        let cpu_seconds = self.cpu_seconds - start.cpu_seconds;
        figures.cost(format!("{prefix}_cores"), cpu_seconds / seconds);
    }

    pub(super) fn report_since(&self, start: &Self, data_bytes: u64, figures: &mut Figures) {
        let wire_bytes = self.wire_bytes - start.wire_bytes;
        figures.cost("wire_mib", mib(wire_bytes));
        figures.cost("wire_over_data", wire_bytes as f64 / data_bytes as f64);
        let data_gib = data_bytes as f64 / GIB as f64;
        figures.cost(
            "cpu_s_per_gib",
            (self.cpu_seconds - start.cpu_seconds) / data_gib,
        );
        figures.cost("stolen_cpu_s", self.stolen_seconds - start.stolen_seconds);
        figures.cost("host_memory_mib", mib(self.host_memory_bytes));
        figures.cost("process_peak_mib", mib(self.process_peak_bytes));
    }
}
