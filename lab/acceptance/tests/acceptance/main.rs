//! Stories told with the real binary: a process for each host, real sockets, and raw files.

/// Tells each story twice: with the embedded registry, and with two controllers on etcd.
macro_rules! on_both_registries {
    ($($story:ident),+ $(,)?) => {$(
        mod $story {
            #[test]
            fn embedded() -> anyhow::Result<()> {
                crate::stage::play(crate::stage::three_hosts()?, super::$story)
            }

            #[test]
            fn etcd() -> anyhow::Result<()> {
                let store = tidewater_rig::Store::Etcd { members: 1 };
                let cluster = crate::stage::three_hosts()?.store(store).controllers(2);
                crate::stage::play(cluster, super::$story)
            }
        }
    )+};
}

mod attachments;
mod bad_input;
mod clients;
mod clocks;
mod command_line;
mod dead_guests;
mod disks;
mod evacuation;
mod failing_devices;
mod forwarding;
mod full_disks;
mod full_hosts;
mod handoff;
mod holding;
mod hosts;
mod imports;
mod kept_copies;
mod monitoring;
mod moves;
mod old_disks;
mod package;
mod patience;
mod progress;
mod registries;
mod resizing;
mod restored_owners;
mod rollbacks;
mod security;
mod stage;
mod standbys;
mod verifying;
mod versions;
