//! How a list of attachments is encoded.
//!
//! Files and frames encode it by position, so it can gain no field. A revert is therefore a last entry among the attachments.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Attachment, AttachmentNumber, Stage};

#[derive(Serialize, Deserialize)]
struct Attachments {
    issued: AttachmentNumber,
    live: Vec<Attachment>,
}

impl Serialize for super::Attachments {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let revert = self.revert().map(|revert| Attachment {
            number: AttachmentNumber::NONE,
            host: "none".parse().expect("that is a valid name"),
            stage: Stage::Revert(*revert),
        });
        let stored = Attachments {
            issued: self.issued,
            live: self.live.iter().cloned().chain(revert).collect(),
        };
        stored.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for super::Attachments {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let Attachments { issued, mut live } = Attachments::deserialize(deserializer)?;
        let mut revert = None;
        live.retain(|it| {
            if let Stage::Revert(found) = it.stage {
                revert = Some(Box::new(found));
            }
            !matches!(it.stage, Stage::Revert(_))
        });
        Ok(Self {
            issued,
            live,
            revert,
        })
    }
}
