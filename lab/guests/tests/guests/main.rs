//! What a real Linux guest lives through.

/// Tells each story twice: on vhost-user-blk, and on QEMU's NBD client.
macro_rules! on_both_protocols {
    ($($story:ident),+ $(,)?) => {$(
        mod $story {
            #[test]
            fn vhost() -> anyhow::Result<()> {
                super::$story(crate::stage::Protocol::Vhost)
            }

            #[test]
            fn nbd() -> anyhow::Result<()> {
                super::$story(crate::stage::Protocol::Nbd)
            }
        }
    )+};
}

mod attachments;
mod evacuation;
mod fencing;
mod moves;
mod power;
mod stage;
