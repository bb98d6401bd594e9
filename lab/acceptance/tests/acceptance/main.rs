//! Tests of the real binary, with a process for each host, real sockets and raw files.

/// Runs each scenario twice: with the embedded registry, and with two controllers on etcd.
macro_rules! on_both_registries {
    ($($scenario:ident),+ $(,)?) => {$(
        mod $scenario {
            #[test]
            fn embedded() -> anyhow::Result<()> {
                crate::harness::run_scenario(crate::harness::three_hosts()?, super::$scenario)
            }

            #[test]
            fn etcd() -> anyhow::Result<()> {
                let store = tidewater_rig::Store::Etcd { members: 1 };
                let cluster = crate::harness::three_hosts()?.store(store).controllers(2);
                crate::harness::run_scenario(cluster, super::$scenario)
            }
        }
    )+};
}

mod advice;
mod archives;
mod attachments;
mod backups;
mod bad_input;
mod calm;
mod capacity;
mod checksums;
mod clients;
mod clocks;
mod command_line;
mod commits;
mod common_points;
mod compression;
mod conversions;
mod dead_guests;
mod disk_io;
mod disks;
mod drives;
mod emptied_drives;
mod evacuation;
mod failing_devices;
mod fallbacks;
mod forwarding;
mod full_disks;
mod full_hosts;
mod guide;
mod handoff;
mod handovers;
mod harness;
mod holding;
mod host_failover;
mod hosts;
mod hung_drives;
mod hypervisor;
mod imports;
mod in_place;
mod in_sync;
mod kept_copies;
mod late_tries;
mod leftovers;
mod lost_racks;
mod machines;
mod mending;
mod migration_scripts;
mod missing_drives;
mod monitoring;
mod moves;
mod old_blocks;
mod old_disks;
mod package;
mod pasts;
mod preparation;
mod progress;
mod protected_disks;
mod rebalancing;
mod registries;
mod relay;
mod replacements;
mod resizing;
mod restarts;
mod restored_owners;
mod returns;
mod reverted_devices;
mod reverted_images;
mod reverted_machines;
mod reverted_registries;
mod rollbacks;
mod rollouts;
mod runbook;
mod runs;
mod scrubbing;
mod security;
mod standbys;
mod templates;
mod terminals;
mod timeouts;
mod upgrades;
mod verifying;
mod versions;
mod vms;
mod waiting_moves;
mod waits;
