//! Reads etcd's settings as etcd will: a flag on its command line, or else the variable of that name.
//!
//! The guard protects a member only if it knows where that keeps its files, and if etcd takes the list that it is given.
//! So each setting that changes either is honoured or refused. For example, with `--wal-dir /log` the guard looks for the
//! member's votes in `/log`, and with `--config-file`, which makes etcd ignore all other settings, it runs nothing.

use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::{env, fs};

use anyhow::{Result, ensure};

/// etcd's command line.
#[derive(Clone, Copy)]
pub(super) struct Settings<'a>(pub &'a [OsString]);

/// The variable that stands for `flag`.
pub(super) fn variable_of(flag: &str) -> String {
    format!("ETCD_{}", flag.to_ascii_uppercase().replace('-', "_"))
}

impl Settings<'_> {
    /// What follows the name of `flag` at its last use, and the next word.
    fn last_use(&self, flag: &str) -> Option<(&str, Option<&OsString>)> {
        self.0.iter().enumerate().rev().find_map(|(at, word)| {
            let name = word.to_str()?.strip_prefix('-')?.trim_start_matches('-');
            let rest = name.strip_prefix(flag)?;
            (rest.is_empty() || rest.starts_with('=')).then(|| (rest, self.0.get(at + 1)))
        })
    }

    /// Whether the command line has `flag`. etcd refuses its variable then.
    pub(super) fn has_flag(&self, flag: &str) -> bool {
        self.last_use(flag).is_some()
    }

    fn value(&self, flag: &str) -> Option<OsString> {
        let value = match self.last_use(flag) {
            Some(("", next)) => next.cloned(),
            Some((rest, _)) => Some(rest[1..].into()),
            None => env::var_os(variable_of(flag)),
        };
        value.filter(|it| !it.is_empty())
    }

    /// The file or directory that the setting `flag` names, if it does.
    pub(super) fn path(&self, flag: &str) -> Option<PathBuf> {
        self.value(flag).map(PathBuf::from)
    }

    /// Whether etcd is told to join the other members if it has no log, rather than to found a cluster with them.
    pub(super) fn joins(&self) -> bool {
        (self.value("initial-cluster-state")).is_some_and(|it| it == "existing")
    }

    /// Whether etcd is told to force a new cluster, by its command line or else by its `variable`.
    pub(super) fn is_forced(&self, variable: Option<&str>) -> bool {
        let flag = self.last_use("force-new-cluster");
        let value = flag.map(|(rest, _)| rest.strip_prefix('=').unwrap_or("true"));
        matches!(
            value.or(variable),
            Some("1" | "t" | "T" | "true" | "True" | "TRUE")
        )
    }

    /// Returns the directory of the log of the member whose data the guard takes to be in `data`. It fails if the guard
    /// could not protect that member.
    pub(super) fn log_directory(&self, data: &Path) -> Result<PathBuf> {
        ensure!(
            self.path("config-file").is_none(),
            "etcd is given a configuration file, and would then ignore the list of revoked certificates. Give it its \
             settings as flags or as ETCD_ variables"
        );
        let resolved = |path: &Path| fs::canonicalize(path).or_else(|_| std::path::absolute(path));
        if let Some(own) = self.path("data-dir") {
            ensure!(
                resolved(&own)? == resolved(data)?,
                "etcd is given the data directory {}, and its guard {}. Give both the same",
                own.display(),
                data.display()
            );
        }
        Ok((self.path("wal-dir")).unwrap_or_else(|| data.join("member/wal")))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_cluster_is_forced_in_every_way_that_etcd_knows() {
        for (flag, variable, expected) in [
            ("--force-new-cluster", None, true),
            ("-force-new-cluster=true", None, true),
            ("--debug", Some("1"), true),
            ("--debug", None, false),
            ("--debug", Some("false"), false),
            ("--force-new-cluster=false", None, false),
        ] {
            let command = ["etcd".into(), flag.into()];
            let is_forced = Settings(&command).is_forced(variable);
            assert_eq!(is_forced, expected, "{flag} {variable:?}");
        }
    }

    #[test]
    fn each_setting_that_moves_etcds_files_is_honoured_or_refused() {
        for (flags, expected) in [
            ("", Some("/data/member/wal")),
            ("--data-dir /data/", Some("/data/member/wal")),
            ("--wal-dir /log", Some("/log")),
            ("--wal-dir /old -wal-dir=/log", Some("/log")),
            ("--wal-dir=", Some("/data/member/wal")),
            ("--data-dir=/other", None),
            ("--config-file etcd.yml", None),
        ] {
            let command = Vec::from_iter(flags.split_whitespace().map(OsString::from));
            let found = Settings(&command).log_directory("/data".as_ref()).ok();
            assert_eq!(found, expected.map(PathBuf::from), "{flags}");
        }
    }
}
