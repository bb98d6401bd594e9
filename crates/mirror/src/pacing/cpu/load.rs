//! Measures how idle the CPUs are on which this agent may run.

use std::{fs, io};

use rustix::thread::{CpuSet, sched_getaffinity};

use super::budget::Load;

/// The kernel's counters since the host booted, summed over some CPUs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct CpuTicks {
    cpus: u32,
    idle: u64,
    total: u64,
}

impl CpuTicks {
    /// Reads the counters of the CPUs on which this thread may run. CPUs that are set aside for guests
    /// are left out, because their idle time is of no use to the agent.
    pub(super) fn read() -> io::Result<Self> {
        let allowed = sched_getaffinity(None)?;
        let is_allowed = |cpu| cpu < CpuSet::MAX_CPU && allowed.is_set(cpu);
        Ok(Self::parse(&fs::read_to_string("/proc/stat")?, is_allowed))
    }

    fn parse(stat: &str, is_allowed: impl Fn(usize) -> bool) -> Self {
        let mut sum = Self::default();
        for line in stat.lines().map_while(|line| line.strip_prefix("cpu")) {
            let (cpu, fields) = line.split_once(' ').unwrap_or_default();
            if !cpu.parse().is_ok_and(&is_allowed) {
                continue;
            }
            // The fields after the eighth are guests' time, which the first two include. The fourth
            // is idle time, and the fifth is idle time while some thread waited for a drive.
            let ticks = fields
                .split(' ')
                .take(8)
                .map(|field| field.parse().unwrap_or(0));
            sum.cpus += 1;
            sum.idle += ticks.clone().skip(3).take(2).sum::<u64>();
            sum.total += ticks.sum::<u64>();
        }
        sum
    }

    /// Returns the load between `earlier` and this reading. If the counters make no sense, as after a
    /// change of CPUs, no CPU counts as idle.
    pub(super) fn load_since(self, earlier: Self) -> Load {
        let idle = self.idle.saturating_sub(earlier.idle);
        let total = self.total.saturating_sub(earlier.total);
        let is_sound = idle <= total && total > 0 && [0, self.cpus].contains(&earlier.cpus);
        let cpus = f64::from(self.cpus);
        let idle_share = if is_sound {
            idle as f64 / total as f64
        } else {
            0.0
        };
        Load {
            cpus,
            idle_cpus: cpus * idle_share,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STAT: &str = "cpu  90 0 10 180 20 0 0 0 80 0\n\
                        cpu0 0 0 0 100 0 0 0 0 0 0\n\
                        cpu1 90 0 10 0 0 0 0 0 80 0\n\
                        cpu2 0 0 0 80 20 0 0 0 0 0\n\
                        intr 5 5\n";

    #[test]
    fn only_the_agents_cpus_count_and_guests_time_counts_once() {
        let load = CpuTicks::parse(STAT, |cpu| cpu > 0).load_since(CpuTicks::default());
        assert_eq!((load.cpus, load.idle_cpus), (2.0, 1.0));
    }

    #[test]
    fn no_cpu_counts_as_idle_right_after_a_change_of_cpus() {
        let earlier = CpuTicks::parse(STAT, |cpu| cpu > 0);
        let load = CpuTicks::parse(STAT, |_| true).load_since(earlier);
        assert_eq!(load.idle_cpus, 0.0);
    }

    #[test]
    fn this_machines_counters_can_be_read() {
        assert!(CpuTicks::read().unwrap().total > 0);
    }
}
