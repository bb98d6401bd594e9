//! The members that an earlier version has and this one no longer uses, and what each must leave behind.

use crate::schema::Shape;

/// The types and members that `retired.txt` lists.
#[derive(Debug)]
pub struct Retirements(Vec<String>);

impl Retirements {
    /// Reads this checkout's `retired.txt`.
    pub fn read() -> Self {
        Self::parse(include_str!("../retired.txt"))
    }

    /// Reads the text of such a file.
    pub fn parse(text: &str) -> Self {
        let lines = (text.lines()).filter(|line| !line.is_empty() && !line.starts_with('#'));
        let subject = |line: &str| match line.split_once(": ") {
            Some((subject, _reason)) => subject.to_owned(),
            None => panic!("`{line}` in retired.txt gives no reason"),
        };
        Self(lines.map(subject).collect())
    }

    pub(crate) fn has_type(&self, name: &str) -> bool {
        self.0.iter().any(|it| it == name)
    }

    pub(crate) fn has_member(&self, of_type: &str, member: &str) -> bool {
        self.0.contains(&format!("{of_type}.{}", name(member)))
    }
}

/// The name of a field or a variant.
pub(crate) fn name(member: &str) -> &str {
    member.split([':', '(', ' ']).next().unwrap_or_default()
}

/// The types that a field or a variant holds, without any name.
fn held_types(member: &str, is_variant: bool) -> Vec<&str> {
    let (member, _attributes) = member.split_once(" #[").unwrap_or((member, ""));
    let held = match is_variant {
        true => member.split_once('(').unwrap_or_default().1,
        false => member,
    };
    let words = held.split([' ', ',', '(', ')']);
    (words.filter(|word| !word.is_empty() && !word.ends_with(':'))).collect()
}

/// Says why `successor`, which is what `new` has in the place of the retired `member` of `old`, would
/// leave some data unreadable. `is_stored` says whether the registry or a file may hold the type.
pub(crate) fn fault(
    old: &Shape,
    new: &Shape,
    is_stored: bool,
    member: &str,
    successor: Option<&str>,
) -> Option<&'static str> {
    let held = successor.map(|it| held_types(it, new.is_enum));
    let holds_the_same = held == Some(held_types(member, old.is_enum));
    let is_ignored = held == Some(vec!["Ignored"]);
    let (is_allowed, fault) = match (old.is_positional, old.is_enum) {
        (true, true) if !is_stored => (
            holds_the_same || held == Some(Vec::new()),
            "must keep its place, with the same contents or with none",
        ),
        (true, _) => (
            holds_the_same,
            "must keep its place and its types. Only its name may change",
        ),
        (false, true) => {
            let alias = format!("alias = \"{}\"", name(member).to_lowercase());
            let is_alias = |other: &String| {
                other.to_lowercase().replace('_', "").contains(&alias)
                    && held_types(other, true) == held_types(member, true)
            };
            (
                !is_stored || holds_the_same || is_ignored || new.members.iter().any(is_alias),
                "may be in the registry, so it must stay, hold `Ignored`, or be another variant's alias",
            )
        }
        (false, false) => {
            let is_optional = |member: &str| {
                let (_, attributes) = member.split_once("#[").unwrap_or_default();
                attributes.contains("default")
                    || old.attributes.contains("default")
                    || member.contains(": Option<")
            };
            let is_unwritten = |it: &str| it.contains("skip_serializing");
            if !is_optional(member) {
                (
                    holds_the_same && !successor.is_some_and(is_unwritten),
                    "is required by the earlier version, so it must still be written. Give it `default`",
                )
            } else if successor.is_none() {
                (
                    !is_stored && !new.attributes.contains("deny_unknown_fields"),
                    "would be refused as unknown. Keep it as `Ignored`, with `default` and `skip_serializing`",
                )
            } else {
                let is_placeholder = is_ignored && successor.is_some_and(is_unwritten);
                (
                    (holds_the_same || is_placeholder) && successor.is_some_and(is_optional),
                    "must keep its type, or be `Ignored` with `default` and `skip_serializing`",
                )
            }
        }
    };
    (!is_allowed).then_some(fault)
}
