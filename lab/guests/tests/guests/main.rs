//! What a real Linux guest lives through.

/// Runs each scenario twice: on vhost-user-blk, and on QEMU's NBD client.
macro_rules! on_both_protocols {
    ($($scenario:ident),+ $(,)?) => {$(
        mod $scenario {
            #[test]
            fn vhost() -> anyhow::Result<()> {
                super::$scenario(crate::harness::Protocol::Vhost)
            }

            #[test]
            fn nbd() -> anyhow::Result<()> {
                super::$scenario(crate::harness::Protocol::Nbd)
            }
        }
    )+};
}

mod attachments;
mod evacuation;
mod fencing;
mod firmware;
mod growth;
mod harness;
mod limits;
mod moves;
mod power;
mod saved_memory;
mod second_boots;
mod upgrades;
