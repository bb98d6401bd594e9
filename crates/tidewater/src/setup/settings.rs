//! The `NAME=value` files from which systemd gives the daemons their settings.

use std::fs;
use std::net::IpAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

use super::system;

/// One such file. Changing a setting leaves the comments and the other settings as they are.
#[derive(Debug)]
pub(crate) struct Settings {
    path: PathBuf,
    entries: Vec<Entry>,
}

/// A comment, or a setting with all of its lines.
#[derive(Debug, Default)]
struct Entry {
    text: String,
    name: String,
    value: String,
}

impl Settings {
    pub(crate) fn read(path: &Path) -> Result<Self> {
        let text = fs::read_to_string(path).with_context(|| {
            format!("cannot read {}. Is the package installed?", path.display())
        })?;
        Ok(Self {
            path: path.to_owned(),
            entries: entries(&text),
        })
    }

    /// The value of a setting, or nothing if it is not set. As in systemd, the last one counts.
    pub(crate) fn get(&self, name: &str) -> &str {
        let entry = self.entries.iter().rfind(|it| it.name == name);
        entry.map_or("", |it| it.value.trim())
    }

    /// The values of `flag` in a setting that holds flags, such as `OPTIONS`.
    pub(crate) fn flag_values(&self, name: &str, flag: &str) -> Vec<&str> {
        let words = self.get(name).split([' ', '\t', '\n', '=']);
        let words: Vec<_> = words.filter(|word| !word.is_empty()).collect();
        let pairs = words.windows(2).filter(|pair| pair[0] == flag);
        pairs.map(|pair| pair[1]).collect()
    }

    /// The addresses in the setting `CONTROLLERS`.
    pub(crate) fn controllers(&self) -> Vec<String> {
        let addresses = self.get("CONTROLLERS").split_terminator(',');
        addresses.map(|address| address.trim().to_owned()).collect()
    }

    /// The setting `ADDRESS`, if it is one particular IP address.
    pub(super) fn address(&self) -> Option<IpAddr> {
        let address: IpAddr = self.get("ADDRESS").trim_matches(['[', ']']).parse().ok()?;
        (!address.is_unspecified()).then_some(address)
    }

    pub(super) fn set(&mut self, name: &str, value: &str) {
        let escaped = value.replace('\\', "\\\\").replace('"', "\\\"");
        let entry = Entry {
            text: match value.contains([' ', '\'']) {
                true => format!("{name}=\"{escaped}\""),
                false => format!("{name}={escaped}"),
            },
            name: name.to_owned(),
            value: value.to_owned(),
        };
        match self.entries.iter_mut().rfind(|old| old.name == name) {
            Some(old) => *old = entry,
            None => self.entries.push(entry),
        }
    }

    /// Gives `flag` this value in a setting that holds flags, however its old value was written.
    pub(super) fn set_flag(&mut self, name: &str, flag: &str, value: &str) {
        let mut words = self.get(name).split_whitespace();
        let mut kept = Vec::new();
        while let Some(word) = words.next() {
            match word.strip_prefix(flag) {
                Some("") => _ = words.next(),
                Some(rest) if rest.starts_with('=') => {}
                _ => kept.push(word),
            }
        }
        kept.extend([flag, value]);
        self.set(name, &kept.join(" "));
    }

    pub(super) fn save(&self) -> Result<()> {
        let lines = self.entries.iter().flat_map(|it| [&it.text, "\n"]);
        system::write_public(&self.path, &String::from_iter(lines))
    }
}

/// Divides `text` as systemd does. A value goes on past its line inside quotes, or after a backslash.
fn entries(text: &str) -> Vec<Entry> {
    let (mut all, mut lines) = (Vec::new(), text.lines());
    while let Some(line) = lines.next() {
        let mut entry = Entry {
            text: line.to_owned(),
            ..Entry::default()
        };
        let is_comment = line.trim_start().starts_with(['#', ';']);
        if let Some((name, mut rest)) = line.split_once('=').filter(|_| !is_comment) {
            name.trim().clone_into(&mut entry.name);
            let mut place = Place::Before;
            while read_value(rest, &mut place, &mut entry.value)
                && let Some(next) = lines.next()
            {
                entry.text.extend(["\n", next]);
                rest = next;
            }
        }
        all.push(entry);
    }
    all
}

/// Where a character is in a value. A quote counts only before its unquoted part.
#[derive(Clone, Copy, PartialEq)]
enum Place {
    Before,
    Quoted(char),
    Unquoted,
}

/// Adds one `line` to `value`, and returns whether that goes on in the next.
fn read_value(line: &str, place: &mut Place, value: &mut String) -> bool {
    let mut characters = line.chars();
    while let Some(character) = characters.next() {
        if *place == Place::Before && !" \t\"'".contains(character) {
            *place = Place::Unquoted;
        }
        match (*place, character) {
            (Place::Before, '"' | '\'') => *place = Place::Quoted(character),
            (Place::Before, _) => {}
            (Place::Quoted(quote), _) if character == quote => *place = Place::Before,
            (Place::Quoted('"') | Place::Unquoted, '\\') => match characters.next() {
                None => return true,
                Some(next) if *place == Place::Unquoted || "\"\\`$".contains(next) => {
                    value.push(next)
                }
                Some(next) => value.extend(['\\', next]),
            },
            _ => value.push(character),
        }
    }
    let goes_on = matches!(place, Place::Quoted(_));
    value.extend(goes_on.then_some('\n'));
    goes_on
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_value_is_read_as_systemd_reads_it() {
        for form in ["A = \"a b\"", "A=\"\n a\n b\n\"", "A=a \\\n b", "A='a b'\r"] {
            let found = entries(&format!("# A=\"\n{form}\nB=c"));
            let values = Vec::from_iter(
                found
                    .iter()
                    .map(|it| (&*it.name, Vec::from_iter(it.value.split_whitespace()))),
            );
            assert_eq!(
                values,
                [("", vec![]), ("A", vec!["a", "b"]), ("B", vec!["c"])],
                "{form}"
            );
        }
    }

    #[test]
    fn a_change_keeps_the_comments_and_the_other_settings() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("agent.conf");
        fs::write(&path, "# NAME=x\nNAME=\nNAMES=y\nOPTIONS=\n").unwrap();
        let mut settings = Settings::read(&path).unwrap();
        settings.set("NAME", "ash");
        settings.set("OPTIONS", "--drive /a --drive=/b");
        settings.save().unwrap();

        let expected = "# NAME=x\nNAME=ash\nNAMES=y\nOPTIONS=\"--drive /a --drive=/b\"\n";
        assert_eq!(fs::read_to_string(&path).unwrap(), expected);
        assert_eq!(settings.flag_values("OPTIONS", "--drive"), ["/a", "/b"]);
        assert!(settings.controllers().is_empty());
    }

    #[test]
    fn a_flag_is_replaced_however_it_was_written() {
        for old in ["", "--uplink 1Gbit", "--uplink=1Gbit", "--uplink  1Gbit"] {
            let entries = entries(&format!("OPTIONS=\"{old} --drive /a\""));
            let path = PathBuf::new();
            let mut settings = Settings { path, entries };
            settings.set_flag("OPTIONS", "--uplink", "25Gbit");
            assert_eq!(settings.get("OPTIONS"), "--drive /a --uplink 25Gbit");
        }
    }
}
