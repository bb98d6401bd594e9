//! The part of the history that says how a disk was attached and detached.

use serde::{Deserialize, Serialize};

use crate::history::{Outcome, SECOND, Span, Time};

/// How long after its end a command with an unknown outcome may still take effect. The rig's
/// longest pause or partition lasts 10 s, and TCP may wait as long again before it resends.
pub const LATE_EFFECT: Time = 20 * SECOND;

/// One command about a disk's attachments. A disk's commands never overlap each other in time.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct AttachmentCommand {
    /// From before the command was started until it had exited.
    pub span: Span,
    /// What the operator asked for.
    pub order: AttachmentOrder,
    /// How the command ended.
    pub outcome: Outcome,
    /// The export's name in the `nbd_uri` that a successful `disk attach` printed.
    pub export: Option<String>,
}

/// The commands that concern attachments.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize, Serialize)]
pub enum AttachmentOrder {
    /// `disk attach` to this host.
    Attach(String, AttachMode),
    /// `disk handover` to this host.
    HandOver(String),
    /// `disk detach` from this host.
    Detach(String),
    /// `disk delete` without `--force`.
    Delete,
}

/// The flag that `disk attach` was given.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
pub enum AttachMode {
    /// No flag.
    Exclusive,
    /// `--successor`.
    Successor,
    /// `--force`.
    Force,
}

impl AttachmentCommand {
    /// When the command may have taken effect, or `None` if it was refused.
    pub fn effect(&self) -> Option<Span> {
        match self.outcome {
            Outcome::Done => Some(self.span),
            Outcome::Unknown(_) => Some(self.span.extended(LATE_EFFECT)),
            Outcome::Refused(_) => None,
        }
    }

    /// The host and the flag, if this is a `disk attach`.
    pub fn attach(&self) -> Option<(&str, AttachMode)> {
        match &self.order {
            AttachmentOrder::Attach(host, mode) => Some((host, *mode)),
            AttachmentOrder::HandOver(_) | AttachmentOrder::Detach(_) | AttachmentOrder::Delete => {
                None
            }
        }
    }

    /// Whether this is a `disk attach` with that flag.
    pub fn has_mode(&self, mode: AttachMode) -> bool {
        self.attach().is_some_and(|(_, given)| given == mode)
    }

    /// The host that has the holder once this command has succeeded, if it says so.
    pub fn new_holder(&self) -> Option<&str> {
        match &self.order {
            AttachmentOrder::Attach(host, AttachMode::Exclusive | AttachMode::Force)
            | AttachmentOrder::HandOver(host) => Some(host),
            AttachmentOrder::Attach(_, AttachMode::Successor)
            | AttachmentOrder::Detach(_)
            | AttachmentOrder::Delete => None,
        }
    }

    /// Whether this is a `disk handover` to `host`.
    pub fn hands_over_to(&self, host: &str) -> bool {
        matches!(&self.order, AttachmentOrder::HandOver(to) if to == host)
    }

    /// The part of the printed export's name that names the disk and its write session.
    pub fn write_session(&self) -> Option<&str> {
        Some(self.export.as_ref()?.rsplit_once('/')?.0)
    }

    /// The host and the name of the attachment that this command printed. As `docs/guests.md`
    /// says, the last part of the export names the attachment. The rest changes after a power cut.
    pub fn printed(&self) -> Option<(&str, &str)> {
        let (host, _) = self.attach()?;
        let (_, name) = self.export.as_ref()?.rsplit_once('/')?;
        Some((host, name))
    }
}
