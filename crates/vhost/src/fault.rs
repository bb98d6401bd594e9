//! What a guest can get wrong.

/// The guest broke a rule of virtio.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Fault {
    #[error("{0}")]
    Rule(&'static str),
    #[error(transparent)]
    Memory(#[from] vm_memory::GuestMemoryError),
}

pub(crate) fn require(condition: bool, broken_rule: &'static str) -> Result<(), Fault> {
    if condition {
        Ok(())
    } else {
        Err(Fault::Rule(broken_rule))
    }
}
