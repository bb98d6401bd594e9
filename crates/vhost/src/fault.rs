//! The error for a guest that breaks the rules of virtio.

/// A mistake in what the guest put in its memory. It fails one request or disables one ring, and
/// never ends the process.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Fault {
    /// The guest broke the rule that the text describes.
    #[error("{0}")]
    Rule(&'static str),
    /// The guest gave an address that is outside its memory.
    #[error(transparent)]
    Memory(#[from] vm_memory::GuestMemoryError),
}

/// Fails with [`Fault::Rule`] unless `condition` holds.
pub(crate) fn require(condition: bool, broken_rule: &'static str) -> Result<(), Fault> {
    if condition {
        Ok(())
    } else {
        Err(Fault::Rule(broken_rule))
    }
}
