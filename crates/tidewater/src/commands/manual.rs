//! Hidden commands with which a package's build generates shell completions and man pages.

use std::path::PathBuf;
use std::{fs, io};

use anyhow::Context;
use clap::Subcommand;
use clap_complete::Shell;

#[derive(Debug, Subcommand)]
pub(crate) enum ManualCommand {
    /// Print a shell's completion script
    #[command(hide = true)]
    Completions { shell: Shell },
    /// Write a man page for each command
    #[command(hide = true)]
    ManPages { directory: PathBuf },
}

impl ManualCommand {
    pub(crate) fn run(self, mut definition: clap::Command) -> anyhow::Result<()> {
        match self {
            Self::Completions { shell } => {
                let mut script = Vec::new();
                clap_complete::generate(shell, &mut definition, "tidewater", &mut script);
                Ok(io::Write::write_all(&mut io::stdout(), &script)?)
            }
            Self::ManPages { directory } => fs::create_dir_all(&directory)
                .and_then(|()| clap_mangen::generate_to(definition, &directory))
                .with_context(|| format!("cannot write man pages to {}", directory.display())),
        }
    }
}
