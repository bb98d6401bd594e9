//! Chooses how a migration carries a guest's memory, so that it is encrypted wherever the disks' data is.

use crate::config::Config;

/// The beginnings of the options of `virsh migrate` that libvirt refuses in a tunnelled migration.
const NEED_OWN_CONNECTION: [&str; 7] = [
    "--copy-storage",
    "--disks-",
    "--listen-address",
    "--migrate-disks",
    "--migrateuri",
    "--parallel",
    "--postcopy",
];

/// The way that a guest's memory takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Transport {
    /// From one QEMU to the other.
    Direct,
    /// Through the connection between the two hosts' libvirt daemons. That needs no further certificates.
    Tunnelled,
}

impl Transport {
    /// Fails, with advice, if the cluster `has_tls` and nothing would encrypt the memory.
    pub(crate) fn choose(config: &Config, has_tls: bool) -> Result<Self, String> {
        let options = &config.migrate_options;
        if !has_tls || config.unencrypted_migration || options.iter().any(|it| it == "--tls") {
            return Ok(Self::Direct);
        }
        // libvirt ignores the case of the transport.
        let is_plain = |uri: &&String| uri.to_ascii_lowercase().contains("+tcp:");
        let in_the_way = (options.iter())
            .find(|option| NEED_OWN_CONNECTION.iter().any(|it| option.starts_with(it)))
            .or(Some(&config.peer_uri).filter(is_plain));
        in_the_way.map_or(Ok(Self::Tunnelled), |setting| {
            Err(format!(
                "with {setting} a guest's memory would cross the network unencrypted. Add --migrate-option=--tls to \
                 LIBVIRT_OPTIONS, or --unencrypted-migration if the network itself encrypts, and restart tidewater-libvirt"
            ))
        })
    }
}

#[cfg(test)]
mod tests {
    use clap::{Args, Command, FromArgMatches};

    use super::Transport::{Direct, Tunnelled};
    use super::*;

    #[test]
    fn memory_is_unencrypted_only_without_tls_or_on_request() {
        for (flags, has_tls, expected) in [
            ("", true, Some(Tunnelled)),
            ("", false, Some(Direct)),
            ("--peer-uri qemu+tls://{host}/system", true, Some(Tunnelled)),
            ("--peer-uri qemu+tcp://{host}/system", true, None),
            ("--peer-uri qemu+TCP://{host}/system", true, None),
            (
                "--peer-uri qemu+tcp://{host}/system --unencrypted-migration",
                true,
                Some(Direct),
            ),
            ("--migrate-option=--copy-storage-all", true, None),
            (
                "--migrate-option=--parallel --migrate-option=--tls",
                true,
                Some(Direct),
            ),
        ] {
            let words = ["libvirt", "--name", "ash"]
                .into_iter()
                .chain(flags.split_whitespace());
            let matches = Config::augment_args(Command::new("libvirt")).get_matches_from(words);
            let config = Config::from_arg_matches(&matches).unwrap();
            assert_eq!(
                Transport::choose(&config, has_tls).ok(),
                expected,
                "{flags}"
            );
        }
    }
}
