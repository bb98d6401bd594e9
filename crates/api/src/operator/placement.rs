//! Hosts' labels, and the rules for where a VM may be.

use std::collections::BTreeMap;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The labels that a host has, or that a VM requires, by key.
pub type Labels = BTreeMap<String, String>;

/// The most labels that a host may have, or that a VM may require.
pub const LABELS_MAX: usize = 32;
/// The longest key or value of a label, and the longest name of a group.
const WORD_BYTES_MAX: usize = 128;

/// One label, which an operator writes as `KEY=VALUE`. The value may be empty.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Label {
    /// The text before the equals sign.
    pub key: String,
    /// The text after it.
    pub value: String,
}

impl Label {
    /// Says what is wrong with a label, if anything is.
    pub fn check(key: &str, value: &str) -> Result<(), String> {
        check_word("a label's key", key)?;
        match value {
            "" => Ok(()),
            _ => check_word("a label's value", value),
        }
    }
}

impl FromStr for Label {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (key, value) =
            (text.split_once('=')).ok_or("write a label as KEY=VALUE, such as drives=nvme")?;
        let (key, value) = (key.trim().to_owned(), value.trim().to_owned());
        Self::check(&key, &value).map(|()| Self { key, value })
    }
}

fn check_word(what: &str, text: &str) -> Result<(), String> {
    if text.is_empty() || text.len() > WORD_BYTES_MAX {
        return Err(format!("{what} must have 1 to {WORD_BYTES_MAX} characters"));
    }
    match (text.chars()).find(|it| !it.is_ascii_alphanumeric() && !"._-+:/".contains(*it)) {
        Some(odd) => Err(format!(
            "{what} may not contain {odd:?}. Use ASCII letters, digits and . _ - + : /"
        )),
        None => Ok(()),
    }
}

/// What the members of a group may not share.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ApartScope {
    /// No two are on one host.
    #[default]
    Host,
    /// No two are in one rack.
    Rack,
}

impl FromStr for ApartScope {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match &*text.trim().to_ascii_lowercase() {
            "host" => Ok(Self::Host),
            "rack" => Ok(Self::Rack),
            _ => Err("a scope is `host` or `rack`"),
        }
    }
}

/// A group of VMs that are kept apart.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Apart {
    /// The group's name.
    pub group: String,
    /// What its members may not share.
    pub scope: ApartScope,
}

/// A request to change a host's labels.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct SetLabels {
    /// The labels to set. An empty value removes its label, and labels that are not named stay.
    #[schema(value_type = BTreeMap<String, String>)]
    pub labels: Labels,
}

/// A request to change where a VM may be. What is left out stays as it is.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct SetRules {
    /// The group that the VM is to be in, in place of any other. An empty name takes it out of its group.
    pub apart: Option<String>,
    /// What the members of that group may not share. It holds for all of them. A new group's is `host`.
    pub scope: Option<ApartScope>,
    /// The labels that the VM's hosts must have. An empty value removes its requirement.
    #[schema(value_type = BTreeMap<String, String>)]
    pub require: Labels,
}

impl SetRules {
    /// Says what is wrong with the group or its scope, if anything is.
    pub fn check_group(&self) -> Result<(), String> {
        match (self.apart.as_deref(), self.scope) {
            (None | Some(""), None) => Ok(()),
            (None | Some(""), Some(_)) => Err("a scope needs the name of a group".to_owned()),
            (Some(group), _) => check_word("a group's name", group),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_label_is_read_as_people_type_it_or_is_refused_with_the_cause() {
        let read = |text: &str| text.parse::<Label>().map(|it| (it.key, it.value));
        assert_eq!(read(" zone = eu-1 "), Ok(("zone".into(), "eu-1".into())));
        assert_eq!(read("zone="), Ok(("zone".into(), String::new())));
        for (text, cause) in [
            ("zone", "KEY=VALUE"),
            ("=eu", "1 to 128"),
            ("a=1,b=2", "','"),
            (&format!("a={}", "x".repeat(129)), "1 to 128"),
        ] {
            assert!(read(text).unwrap_err().contains(cause), "{text}");
        }
    }
}
