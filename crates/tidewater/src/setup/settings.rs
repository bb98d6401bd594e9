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
    lines: Vec<String>,
}

impl Settings {
    pub(crate) fn read(path: &Path) -> Result<Self> {
        let text = fs::read_to_string(path).with_context(|| {
            format!("cannot read {}. Is the package installed?", path.display())
        })?;
        Ok(Self {
            path: path.to_owned(),
            lines: text.lines().map(str::to_owned).collect(),
        })
    }

    /// The value of a setting, or nothing if it is not set. As in systemd, the last one counts.
    pub(crate) fn get(&self, name: &str) -> &str {
        let value = self
            .lines
            .iter()
            .rev()
            .find_map(|line| value_in(line, name));
        value.unwrap_or_default().trim().trim_matches(['"', '\''])
    }

    /// The values of `flag` in a setting that holds flags, such as `OPTIONS`.
    pub(crate) fn flag_values(&self, name: &str, flag: &str) -> Vec<&str> {
        let words = self.get(name).split([' ', '=']);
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
        let line = match value.contains(' ') {
            true => format!("{name}=\"{value}\""),
            false => format!("{name}={value}"),
        };
        match self
            .lines
            .iter_mut()
            .rfind(|old| value_in(old, name).is_some())
        {
            Some(old) => *old = line,
            None => self.lines.push(line),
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
        system::write_public(&self.path, &(self.lines.join("\n") + "\n"))
    }
}

fn value_in<'a>(line: &'a str, name: &str) -> Option<&'a str> {
    line.trim_start().strip_prefix(name)?.strip_prefix('=')
}

#[cfg(test)]
mod tests {
    use super::*;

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
            let lines = vec![format!("OPTIONS=\"{old} --drive /a\"")];
            let path = PathBuf::new();
            let mut settings = Settings { path, lines };
            settings.set_flag("OPTIONS", "--uplink", "25Gbit");
            assert_eq!(settings.get("OPTIONS"), "--drive /a --uplink 25Gbit");
        }
    }
}
